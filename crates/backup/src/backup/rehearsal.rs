//! Finding, with no cluster, whatever a restore would refuse.
//!
//! Each collection is defined by the catalog's own code, in the order that a restore uses, and each document is put to
//! the tests that a group puts an insert to. Views and users are read and checked by the catalog's code too.

use std::collections::BTreeMap;

use anyhow::{Context, Result, anyhow, ensure};
use bson::RawDocument;
use parking_lot::Mutex;
use waybill_catalog::{CustomRole, Layout, Role, SystemCollection, User, View, check_namespace};
use waybill_document::{
    Digest, EntryBytes, Error, IndexSpec, KeyPattern, Origin, Resources, UpdateContext, Validator, check_stored_as,
    encode_id, field, show,
};

use super::checksums::Sums;
use super::copy::{SLICES, stamps_of};
use super::folder::Folder;
use super::manifest::{Collection, DataFile, Manifest, plain};
use super::omissions::{Omissions, Omitted};
use super::unique_keys::{KeyDigest, UniqueKeys};
use super::verify::{check_if_listed, read_file};
use crate::definition::Definition;
use crate::progress::Progress;
use crate::threads::{Failure, share};

/// What a collection asks of its documents.
struct Rules {
    namespace: String,
    shard_key: Option<KeyPattern>,
    indexes: Vec<IndexSpec>,
}

/// Reads every byte, and checks every sum too. Returns what each collection should come to hold, by namespace.
pub(super) fn rehearse(
    folder: &Folder,
    sums: &Sums,
    manifest: &Manifest,
    omissions: &Omissions,
    jobs: u16,
) -> Result<BTreeMap<String, Digest>> {
    let digests = Mutex::new(BTreeMap::<String, Digest>::new());
    let progress = Progress::new(manifest.bytes(), None);
    let rehearse_one = |collection: &Collection| {
        let rules = Rules::of(&collection.definition(), omissions)?;
        let keys = UniqueKeys::new();
        let check = |_: &mut (), file: &DataFile, failure: &Failure| {
            let (mut digest, mut own_keys) = (Digest::default(), Vec::new());
            read_file(folder, sums, file, |document| {
                digest.add(&document);
                progress.add(1, document.as_bytes().len() as u64);
                let mut note = |key| {
                    own_keys.push(key);
                    true
                };
                rules.admit(&document, &mut note, omissions).map_err(plainly).with_context(|| name_of(&document))?;
                own_keys.drain(..).try_for_each(|key| keys.add(key))?;
                failure.check()
            })?;
            digests.lock().entry(rules.namespace.clone()).or_default().merge(digest);
            check_if_listed(folder, sums, &stamps_of(&file.path))
        };
        share(&collection.files, jobs, |_| Ok(()), check)?;

        // Only a second reading can name the documents whose keys repeat.
        let (repeats, mut met) = (keys.repeats()?, Vec::new());
        let mut is_first = |key| {
            let is_first = !met.contains(&key);
            met.extend(repeats.iter().filter(|&&repeat| is_first && repeat == key));
            is_first
        };
        collection.files.iter().filter(|_| !repeats.is_empty()).try_for_each(|file| {
            read_file(folder, sums, file, |document| {
                rules.admit(&document, &mut is_first, omissions).map_err(plainly).with_context(|| name_of(&document))
            })
        })
    };
    check_if_listed(folder, sums, SLICES)?;
    manifest.outcomes.iter().try_for_each(|file| read_file(folder, sums, file, |_| Ok(())))?;
    let roles = plain(&manifest.roles).iter().map(|it| CustomRole::from_document(it)).collect::<Result<Vec<_>, _>>();
    let roles = roles.map_err(plainly).context("a role cannot be restored")?;
    for role in &roles {
        let checked = role.check().map_err(plainly).and_then(|()| check_granted(&role.roles, &roles));
        checked.with_context(|| format!("the role {} cannot be restored", role.name))?;
    }
    for user in plain(&manifest.users) {
        let [name, database] = ["user", "db"].map(|field| user.get_str(field).unwrap_or_default());
        check_user(&user, &roles).with_context(|| format!("the user {name}@{database} cannot be restored"))?;
    }
    progress.show_during("Verifying", || {
        manifest.collections.iter().try_for_each(|collection| {
            let definition = collection.definition();
            let checked = if definition.is_view() { check_view(&definition) } else { rehearse_one(collection) };
            checked.with_context(|| format!("{} cannot be restored", definition.namespace()))
        })
    })?;
    Ok(digests.into_inner())
}

fn check_granted(granted: &[Role], defined: &[CustomRole]) -> Result<()> {
    for role in granted.iter().filter(|role| !role.is_built_in()) {
        ensure!(
            defined.iter().any(|it| it.name == role.name),
            "its roles include {}, which the backup lacks",
            role.name
        );
    }
    Ok(())
}

fn check_user(description: &RawDocument, roles: &[CustomRole]) -> Result<()> {
    let user = User::from_description(description).map_err(plainly)?;
    user.name.check().map_err(plainly)?;
    check_granted(&user.roles, roles)?;
    ensure!(user.roles.len() <= User::ROLES_MAX, "it has too many roles");
    ensure!(user.custom_data.unwrap_or_default().len() <= User::CUSTOM_DATA_BYTES_MAX, "its customData is too long");
    Ok(())
}

fn check_view(definition: &Definition) -> Result<()> {
    let (view, namespace) = (View::from_options(&definition.options).map_err(plainly)?, definition.namespace());
    view.check_restored(&namespace, Resources::default()).map_err(plainly)?;
    let now = bson::DateTime::now();
    let timestamp = bson::Timestamp { time: (now.timestamp_millis() / 1000) as u32, increment: 0 };
    if let Err(error) = view.check_stages(&namespace, UpdateContext { now, timestamp }, Resources::default()) {
        eprintln!("warning: the view {namespace} is kept as it was, but cannot be read: {}", error.message);
    }
    Ok(())
}

impl Rules {
    fn of(definition: &Definition, omissions: &Omissions) -> Result<Self> {
        check_namespace(&definition.namespace()).map_err(plainly)?;
        let blank = SystemCollection::Nothing.route().entry().clone();
        let mut entry = blank.with_restored_options(&definition.options).map_err(plainly)?;
        if let Err(error) = Validator::parse(&definition.options) {
            eprintln!(
                "warning: the validator of {} is kept as it was, but no write passes it until collMod replaces it: {}",
                definition.namespace(),
                error.message
            );
        }
        let mut shard_key = None;
        if let Some(key) = definition.shard_key.as_ref().map(|it| it.key()) {
            entry = entry.shard_in_place(key, &entry.layout.groups()).map_err(plainly)?;
            shard_key = Some(Layout::parse_shard_key(key).map_err(plainly)?);
        }
        let mut indexes = Vec::<IndexSpec>::new();
        // One at a time, as a restore makes them: one command's indexes share a budget of work.
        for index in definition.secondary_indexes() {
            let begin =
                |spec: IndexSpec| entry.begin_indexes(std::slice::from_ref(&spec)).map(|(next, _)| (spec, next));
            let spec = IndexSpec::parse(&IndexSpec::to_make_again(index, &definition.options));
            match spec.and_then(|spec| spec.with_latest_keys(true)).and_then(begin) {
                Ok((spec, next)) => {
                    entry = next.with_context(|| format!("its index {} repeats another", spec.name()))?;
                    indexes.push(spec);
                }
                Err(refusal) => {
                    let (namespace, name) = (definition.namespace(), index.get_str("name")?);
                    let excused = match indexes.iter().any(|it| it.name() == name) {
                        true => omissions.excuse(&namespace, Omitted::Index(name.into()), refusal),
                        false => omissions.excuse_index(&namespace, name, refusal),
                    };
                    excused.map_err(plainly)?;
                }
            }
        }
        Ok(Self { namespace: definition.namespace(), shard_key, indexes })
    }

    /// `is_first` is given each of its unique keys.
    fn admit(
        &self,
        document: &RawDocument,
        is_first: &mut impl FnMut(KeyDigest) -> bool,
        omissions: &Omissions,
    ) -> Result<(), Error> {
        check_stored_as(Origin::Restored, document, None)?;
        let id = encode_id(field(document, "_id").expect("it has just been checked"))?;
        // Documents with different shard keys may share an `_id`.
        let shard_key = self.shard_key.as_ref().map(|key| key.shard_key(document)).transpose();
        let shard_key =
            shard_key.or_else(|it| omissions.excuse(&self.namespace, Omitted::ShardKey, it).map(|()| None))?;
        if !is_first(KeyDigest::of(0, &[&id[..], &shard_key.unwrap_or_default()].concat())) {
            return Err(IndexSpec::primary().duplicate_key_error(&self.namespace, document, None));
        }
        let mut entry_bytes = EntryBytes::new(&id);
        for (number, index) in (1..).zip(&self.indexes) {
            let mut with_index = |mut entry_bytes: EntryBytes| {
                let keys = index.keys(document)?;
                entry_bytes.add(&keys)?;
                if index.is_unique()
                    && let Some(taken) = keys.keys.iter().find(|key| !is_first(KeyDigest::of(number, key)))
                {
                    return Err(index.duplicate_key_error(&self.namespace, document, Some(taken)));
                }
                Ok(entry_bytes)
            };
            match with_index(entry_bytes) {
                Ok(more) => entry_bytes = more,
                Err(refusal) => omissions.excuse(&self.namespace, Omitted::Index(index.name().into()), refusal)?,
            }
        }
        Ok(())
    }
}

fn name_of(document: &RawDocument) -> String {
    field(document, "_id").map_or("a document".to_owned(), |id| format!("the document with _id {}", show(id)))
}

fn plainly(error: Error) -> anyhow::Error {
    anyhow!(error.message)
}
