//! Finding whether an application has taken a lost document's `_id`, or its key in an index that has `prepareUnique`.
//!
//! An ordinary insert is refused by any holder of such a key, and one with `allowTwins` alone by none. Neither is right for a backup that
//! has twins, or duplicates from before the index was prepared. So a holder is a *rival* unless the backup has it with that key too.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result};
use bson::{RawBson, RawDocument};
use parking_lot::Mutex;
use waybill_document::{Error, field};

use super::loss::Loss;
use super::namesakes::Place;
use super::survey::Survey;
use crate::backup::unique_keys::{KeyDigest, UniqueKeys};
use crate::client::Client;
use crate::prepared_index::PreparedIndex;

/// The number of the index on `_id`. The prepared ones follow it.
const ID_INDEX: u8 = 0;

/// Passes on every document that the backup has of the collection.
pub(super) type ReadBackup<'a> = &'a (dyn Fn(&(dyn Fn(&RawDocument) -> Result<()> + Sync)) -> Result<()> + Sync);

/// The `_id`s of the backup's documents that hold keys of a lost one, by their encodings.
pub(super) type Sharers = BTreeMap<Vec<u8>, RawBson>;

pub(super) struct Rivals<'a> {
    survey: &'a Survey<'a>,
    prepared: Vec<PreparedIndex>,
    read_backup: ReadBackup<'a>,
    /// Each key that repeats in the backup, paired with each of its holders there. Most repairs never need them.
    old_duplicates: Mutex<Option<Arc<BTreeSet<KeyDigest>>>>,
}

impl<'a> Rivals<'a> {
    pub(super) fn new(
        client: &mut Client,
        loss: &Loss,
        survey: &'a Survey<'a>,
        read_backup: ReadBackup<'a>,
    ) -> Result<Self> {
        let prepared = PreparedIndex::list(client, &loss.database, &loss.name)?;
        Ok(Self { survey, prepared, read_backup, old_duplicates: Mutex::default() })
    }

    pub(super) fn knows_index(&self, name: &str) -> bool {
        self.prepared.iter().any(|index| index.name() == name)
    }

    /// Whether the backup has no twin of this `_id` in that place.
    pub(super) fn is_new_namesake(&self, name: &[u8], place: &Place) -> Result<bool> {
        Ok(!self.old_duplicates()?.contains(&holding(ID_INDEX, name, place)))
    }

    /// The error for the first of its keys that a rival holds. It adds the holders that are no rivals to `sharers`.
    pub(super) fn find_taken_key(
        &self,
        client: &mut Client,
        document: &RawDocument,
        sharers: &mut Sharers,
    ) -> Result<Option<Error>> {
        for (number, index) in (ID_INDEX + 1..).zip(&self.prepared) {
            for key in index.keys_of(document) {
                // One holder is enough: while a document of the backup holds the key, the index lets no other take it.
                let Some(holder) = index.find_holder(client, (document, &key), |_| true)? else { continue };
                let place = self.survey.place_of(&holder)?;
                if !self.old_duplicates()?.contains(&holding(number, &key, &place)) {
                    return Ok(Some(index.taken_key_error(document, &key)));
                }
                sharers.insert(place.id, field(&holder, "_id").context("a document has no _id")?.into());
            }
        }
        Ok(None)
    }

    fn old_duplicates(&self) -> Result<Arc<BTreeSet<KeyDigest>>> {
        Ok(match &mut *self.old_duplicates.lock() {
            Some(known) => known.clone(),
            unknown => unknown.insert(Arc::new(self.find_old_duplicates()?)).clone(),
        })
    }

    /// It reads the backup twice, so that only the keys that repeat are held in memory.
    fn find_old_duplicates(&self) -> Result<BTreeSet<KeyDigest>> {
        let (all, mut repeated, found) = (UniqueKeys::new(), BTreeSet::new(), Mutex::new(BTreeSet::new()));
        (self.read_backup)(&|document| {
            self.keys_of(document)?.iter().try_for_each(|(index, key)| all.add(KeyDigest::of(*index, key)))
        })?;
        all.each_repeat(|digest| _ = repeated.insert(digest))?;
        (self.read_backup)(&|document| {
            for (index, key) in self.keys_of(document)? {
                if repeated.contains(&KeyDigest::of(index, &key)) {
                    found.lock().insert(holding(index, &key, &self.survey.place_of(document)?));
                }
            }
            Ok(())
        })?;
        Ok(found.into_inner())
    }

    fn keys_of(&self, document: &RawDocument) -> Result<Vec<(u8, Vec<u8>)>> {
        let mut keys = vec![(ID_INDEX, self.survey.name_of(document)?)];
        for (number, index) in (ID_INDEX + 1..).zip(&self.prepared) {
            keys.extend(index.keys_of(document).into_iter().map(|key| (number, key)));
        }
        Ok(keys)
    }
}

fn holding(index: u8, key: &[u8], holder: &Place) -> KeyDigest {
    KeyDigest::of(index, &waybill_protocol::encode(&(key, &holder.key, &holder.id)))
}
