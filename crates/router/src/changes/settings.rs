//! How much history is kept, and for which named consumers. It is one document in the catalog, which groups are sent a digest of.

use std::collections::BTreeMap;
use std::time::Duration;

use bson::{RawArrayBuf, RawDocument, RawDocumentBuf, rawdoc};
use waybill_catalog::SystemCollection::Settings;
use waybill_document::{Code, trusted};
use waybill_protocol::{ChangeRetention, Timestamp};

use super::Changes;
use crate::error::{Cause, unexpected_reply};

const ID: &str = "changes";
const CONSUMERS_MAX: usize = 1000;
const NAME_BYTES_MAX: usize = 128;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChangeSettings {
    revision: i64,
    pub retention_seconds: u32,
    /// For each group.
    pub retention_mib: u32,
    pub is_always_on: bool,
    /// The time from which each still needs the changes.
    pub consumers: BTreeMap<String, Timestamp>,
}

impl Default for ChangeSettings {
    fn default() -> Self {
        Self {
            revision: 0,
            retention_seconds: 24 * 60 * 60,
            retention_mib: 4096,
            is_always_on: false,
            consumers: BTreeMap::new(),
        }
    }
}

impl ChangeSettings {
    pub(super) fn retention(&self) -> ChangeRetention {
        ChangeRetention {
            revision: self.revision.cast_unsigned(),
            age_max: Duration::from_secs(self.retention_seconds.into()),
            bytes_max: u64::from(self.retention_mib) << 20,
            is_always_on: self.is_always_on,
            held_from: self.consumers.values().copied().min(),
        }
    }

    fn check(&self) -> Result<(), Cause> {
        let mistake = if self.consumers.len() > CONSUMERS_MAX {
            format!("there may be {CONSUMERS_MAX} named consumers")
        } else if self.consumers.keys().any(|name| !(1..=NAME_BYTES_MAX).contains(&name.len())) {
            format!("a consumer's name must have from 1 to {NAME_BYTES_MAX} bytes")
        } else {
            return Ok(());
        };
        Err(Cause::new(Code::BadValue, mistake))
    }

    fn to_document(&self) -> RawDocumentBuf {
        let consumers =
            self.consumers.iter().map(|(name, from)| rawdoc! { "name": name.as_str(), "from": from.0.cast_signed() });
        rawdoc! {
            "_id": ID,
            "revision": self.revision,
            "seconds": self.retention_seconds.cast_signed(),
            "mib": self.retention_mib.cast_signed(),
            "always": self.is_always_on,
            "consumers": consumers.collect::<RawArrayBuf>(),
        }
    }

    fn from_document(document: &RawDocument) -> Result<Self, Cause> {
        let mut consumers = BTreeMap::new();
        for consumer in document.get_array("consumers")? {
            let consumer = consumer?.as_document().ok_or_else(unexpected_reply)?;
            consumers
                .insert(consumer.get_str("name")?.to_owned(), Timestamp(consumer.get_i64("from")?.cast_unsigned()));
        }
        Ok(Self {
            revision: document.get_i64("revision")?,
            retention_seconds: document.get_i32("seconds")?.cast_unsigned(),
            retention_mib: document.get_i32("mib")?.cast_unsigned(),
            is_always_on: document.get_bool("always")?,
            consumers,
        })
    }
}

impl Changes {
    pub(crate) async fn load_change_settings(&self) -> Result<ChangeSettings, Cause> {
        let found = self.read_catalog(Settings, rawdoc! { "_id": ID }).await?;
        found.first().map_or(Ok(ChangeSettings::default()), |found| ChangeSettings::from_document(trusted(found)))
    }

    /// The groups are told afterwards. If that fails, they are told when a stream next opens.
    pub(crate) async fn alter_change_settings(&self, alter: impl Fn(&mut ChangeSettings)) -> Result<(), Cause> {
        let stored = self.store_change_settings(alter).await?;
        if self.should_record(&stored).await? {
            self.record_everywhere().await?;
        }
        Ok(())
    }

    pub(crate) async fn store_change_settings(
        &self,
        alter: impl Fn(&mut ChangeSettings),
    ) -> Result<ChangeSettings, Cause> {
        loop {
            let mut next = self.load_change_settings().await?;
            let filter = rawdoc! { "_id": ID, "revision": next.revision };
            let consumers = next.consumers.len();
            alter(&mut next);
            next.check()?;
            // History may be what has filled the catalog's disks, and only a new consumer makes this document grow.
            let worker = if next.consumers.len() > consumers { self.clone() } else { Self::of(&self.with_reserve()) };
            // Not a count: a catalog whose old disk was vouched for would give numbers again, and the groups would ignore those.
            let revision = self.tick().0.max(next.revision.cast_unsigned() + 1).cast_signed();
            let is_stored = match std::mem::replace(&mut next.revision, revision) {
                0 => worker.insert_in_catalog(Settings, next.to_document()).await?,
                _ => worker.replace_in_catalog(Settings, filter, next.to_document()).await?,
            };
            if is_stored {
                return Ok(next);
            }
        }
    }
}
