//! Comparing the definitions that a cluster holds with what a backup says.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use bson::{RawBsonRef, RawDocument, RawDocumentBuf};
use waybill_document::{IndexSpec, MetaField};

use crate::client::Client;
use crate::definition::{Definition, ShardKeys};

/// The collections and views of some databases, as they were listed.
pub(in crate::backup) struct Holdings {
    by_namespace: BTreeMap<String, Definition>,
    shard_keys: Option<ShardKeys>,
}

impl Holdings {
    pub(in crate::backup) fn list<'a>(
        client: &mut Client,
        databases: impl IntoIterator<Item = &'a str>,
    ) -> Result<Self> {
        let mut by_namespace = BTreeMap::new();
        for database in databases {
            by_namespace.extend(Definition::list(client, database, None)?.into_iter().map(|it| (it.namespace(), it)));
        }
        Ok(Self { by_namespace, shard_keys: ShardKeys::list(client)? })
    }

    /// What has that one's name.
    pub(in crate::backup) fn get(&self, wanted: &Definition) -> Option<&Definition> {
        self.by_namespace.get(&wanted.namespace())
    }

    /// Fails unless it is there, with these options, this shard key and at least these indexes.
    pub(in crate::backup) fn check(&self, wanted: &Definition) -> Result<&Definition> {
        let found = self.get(wanted).context("it is missing")?;
        self.compare(found, wanted).map(|()| found)
    }

    /// For a part, which is given its lifetimes just before its real name.
    pub(super) fn check_but_for_expiry(&self, wanted: &Definition) -> Result<()> {
        self.compare(&self.get(wanted).context("it is missing")?.without_expiry(), wanted)
    }

    /// Only those of its lifetimes that have still to be started. An application may have dropped an index, or set its own.
    pub(super) fn awaiting_expiry(&self, wanted: &Definition) -> Option<Definition> {
        let (found, bare) = (self.get(wanted)?, wanted.without_expiry());
        let present = Vec::from_iter(found.indexes.iter().flat_map(|index| spelled_out(index)));
        let is_present = |index| spelled_out(index).is_ok_and(|it| present.contains(&it));
        let indexes = wanted.indexes.iter().zip(&bare.indexes).filter(|(_, bare)| is_present(bare));
        let has_options = fields(&found.options) == fields(&bare.options);
        Some(Definition {
            indexes: indexes.map(|(index, _)| index.clone()).collect(),
            options: if has_options { wanted.options.clone() } else { RawDocumentBuf::new() },
            ..wanted.clone()
        })
    }

    fn compare(&self, found: &Definition, wanted: &Definition) -> Result<()> {
        ensure!(fields(&found.options) == fields(&wanted.options), "it has other options");
        ensure!(self.shard_keys.as_ref().is_none_or(|it| it.of(found) == wanted.shard_key), "it has another shard key");
        let present = found.secondary_indexes().map(|index| spelled_out(index)).collect::<Result<Vec<_>>>()?;
        for index in wanted.secondary_indexes() {
            let (name, index) = (index.get_str("name").unwrap_or_default(), spelled_out(index)?);
            ensure!(present.contains(&index), "its index {name} is missing, or is another");
        }
        Ok(())
    }
}

/// Those that are listed.
pub(in crate::backup) fn fields(options: &RawDocument) -> BTreeMap<&str, RawBsonRef<'_>> {
    options.iter().flatten().map(|(name, value)| (name.as_str(), value)).filter(|it| it.0 != MetaField::MARK).collect()
}

/// The same for every way of writing one index.
pub(in crate::backup) fn spelled_out(index: &RawDocument) -> Result<RawDocumentBuf> {
    Ok(IndexSpec::parse(index)?.to_document())
}
