//! The recipient's side of the copy.
//!
//! Invariant: parcels are stored once each and in order, on a range that holds nothing else. Their count is logged with
//! them, so the copy goes on across an election here. Unique keys are not checked: a copy made over time may break
//! them for a while, but ends as the donor's, and each begins with the shard key, so none can clash with another range.

use std::time::Duration;

use waybill_document::{Code, Error, trusted};
use waybill_protocol::{CollectionRef, Document, KeySpan, Parcel, Timestamp, Transferred};
use waybill_storage::Store;

use super::custody::Inbound;
use crate::collections::{Build, CollectionState};
use crate::documents::Version;
use crate::halt::{Halt, Result, fail};
use crate::keys::DocumentKey;
use crate::locks::LockKey;
use crate::overlay::Secrecy;
use crate::read::id_of;
use crate::shard::Shard;
use crate::statement::key_of;
use crate::waiting::Wait;

/// So many at once are no passing race.
const CLASHES_MAX: usize = 100;
const RETRY_PAUSE: Duration = Duration::from_millis(5);

impl Shard {
    /// False until the last move's orphans are gone, and every index is built.
    pub(super) fn receive(&mut self, collection: CollectionRef, keys: &KeySpan) -> Result<bool> {
        self.check_not_closed()?;
        let held = self.collections.routed(&self.overlay, collection)?;
        let building = held.indexes.iter().any(|index| matches!(index.state.build, Build::Running { .. }));
        if held.custody.inbound.is_none() {
            if building || held.custody.sweep.is_some() {
                return Ok(false);
            }
            let inbound = Inbound { keys: keys.clone(), parcels: 0, clashes: Default::default() };
            self.change_custody(collection.id, |custody| custody.inbound = Some(inbound));
        }
        Ok(true)
    }

    pub(super) fn import(
        &mut self,
        store: &dyn Store,
        collection: CollectionRef,
        sequence: u64,
        parcel: &Parcel,
    ) -> Result<Transferred> {
        let held = self.collections.routed(&self.overlay, collection)?;
        let inbound = held.custody.inbound.as_ref().filter(|inbound| sequence <= inbound.parcels);
        let inbound = inbound.ok_or_else(|| fail(Code::Interrupted, "a parcel came out of turn"))?;
        let mut clashes = inbound.clashes.clone();
        if sequence == inbound.parcels {
            if self.disk_full {
                return Err(fail(Code::OutOfDiskSpace, "the recipient's disks are nearly full"));
            } else if self.overlay.bytes() > self.config.overlay_bytes_max / 4 {
                return Err(Wait::Until(self.now.instant + RETRY_PAUSE).into());
            }
            for (key, body) in &parcel.documents {
                // A document stored under another's name could never be found, changed or deleted.
                let is_its_own = |key: &DocumentKey| match body {
                    Some(body) => key_of(&held, body).is_ok_and(|own| own == *key),
                    None => key.collection() == collection.id,
                };
                let key = DocumentKey::from_row(key).filter(is_its_own);
                let key = key.ok_or_else(|| fail(Code::BadValue, "a parcel has a document under a wrong name"))?;
                // It may be one document, which a new shard key has brought here ahead of its copy. The donor will say so.
                match self.import_document(store, &held, key.clone(), body.as_ref())? {
                    Some(clash) if clashes.len() >= CLASHES_MAX => return Err(Halt::Fail(clash.into())),
                    Some(clash) => drop(clashes.insert(key, clash)),
                    None => drop(clashes.remove(&key)),
                }
            }
            self.adopt_sessions(store, &parcel.sessions)?;
            let inbound = Inbound { keys: inbound.keys.clone(), parcels: sequence + 1, clashes: clashes.clone() };
            self.change_custody(collection.id, |custody| custody.inbound = Some(inbound));
        }
        Ok(Transferred::Imported { busy: self.is_busy(), clash: clashes.into_values().next() })
    }

    /// Safe to repeat, as it is when a later document of the parcel has had to wait. Returns why it was left out, if it was.
    fn import_document(
        &mut self,
        store: &dyn Store,
        collection: &CollectionState,
        key: DocumentKey,
        body: Option<&Document>,
    ) -> Result<Option<Error>> {
        let before = self.documents.at(self.overlay.view(store), &key, Timestamp::MAX, false)?;
        let is_copy = before.body.as_ref().is_some_and(|held| collection.is_arriving(held));
        match body {
            None if !is_copy => Ok(None),
            // A prepared change of shard key may be what took it to the donor.
            Some(body) if before.body.is_some() && !is_copy && self.sealed.edit_of(&key).is_none() => {
                Ok(Some(clash(body)))
            }
            _ if before.body.as_ref() == body => Ok(None),
            _ if !self.locks.holders(&LockKey::Document(key.clone())).is_empty() => {
                Err(Wait::Until(self.now.instant + RETRY_PAUSE).into())
            }
            _ => self.write_unseen(collection, key, before, body.cloned()).map(|()| None),
        }
    }

    /// Changes a document that no request can see, without pushing those that they use out of the cache.
    pub(super) fn write_unseen(
        &mut self,
        collection: &CollectionState,
        key: DocumentKey,
        before: Version,
        after: Option<Document>,
    ) -> Result<()> {
        let edit = self.plan_edit(collection, key.clone(), before, after)?;
        let time = self.tick();
        self.stage_edit(edit.seal(self.config.deltas_max), time, Secrecy::UntilCommitted);
        self.documents.forget(&key);
        self.overlay.mark_boundary();
        Ok(())
    }
}

fn clash(body: &Document) -> Error {
    let id = id_of(body);
    let id = bson::Document::try_from(trusted(&id)).unwrap_or_default();
    Error::new(
        Code::DuplicateKey,
        format!("the recipient has another document with {id}, and an _id is unique within a group"),
    )
}
