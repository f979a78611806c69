//! How a prepared transaction, and then its outcome, is stored.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use waybill_protocol::{Attempt, FirstWrite, GroupId, ParticipantList, Receipt, Timestamp, TransactionId};
use waybill_storage::{Batch, Mutation, Rows, Scan, Store, StoreError, Table};

use crate::base::halt::decode_row;
use crate::base::keys::{self, DocumentKey};
use crate::data::edit::StoredEdit;
use crate::data::increment::Increment;
use crate::log::marks::Marks;
use crate::log::overlay::View;
use crate::txn::pinned_keys::PinnedKeys;

impl From<&ParticipantList> for StoredParticipantList {
    fn from(&ParticipantList { id, attempt, ref groups, is_one_round }: &ParticipantList) -> Self {
        Self { id, attempt, groups: groups.clone(), unused: None, needs_precommitting: !is_one_round }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Record {
    pub(crate) participant_list: StoredParticipantList,
    pub(crate) prepared_at: Timestamp,
    pub(crate) stage: Stage<PrepareRecord>,
}

/// A `ParticipantList`, in the form that format 29 gave it.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoredParticipantList {
    id: TransactionId,
    attempt: Attempt,
    groups: Vec<GroupId>,
    /// Only format 29 set this.
    unused: Option<GroupId>,
    needs_precommitting: bool,
}

impl From<StoredParticipantList> for ParticipantList {
    fn from(StoredParticipantList { id, attempt, groups, needs_precommitting, .. }: StoredParticipantList) -> Self {
        Self { id, attempt, groups, is_one_round: !needs_precommitting }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Stage<P, K = Box<PinnedKeys>> {
    Prepared(P),
    Committed(Timestamp),
    PreparedWithPinnedKeys(P, K),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PrepareRecord {
    /// Its weight; see `recovery_cost`.
    pub(crate) rows: usize,
    pub(crate) edits: Vec<StoredEdit>,
    pub(crate) increments: Vec<(DocumentKey, Increment)>,
    /// Documents that it holds without changing them, and those that it has both pinned and edited.
    pub(crate) pins: Vec<DocumentKey>,
    pub(crate) receipt: Option<Receipt>,
    /// Only format 29 filled this.
    pub(crate) first_writes: Vec<FirstWrite>,
}

/// How far a commit that takes several slices has got.
#[derive(Serialize, Deserialize)]
pub(crate) struct Staged {
    pub(crate) commit_time: Timestamp,
    pub(crate) reach: Reach,
    /// The documents within that reach that it has still to increment, in order.
    pub(crate) passed_over: Vec<DocumentKey>,
}

impl Staged {
    pub(crate) fn includes(&self, key: &DocumentKey) -> bool {
        let is_reached = match &self.reach {
            Reach::Through(last) => key <= last,
            Reach::Unlocked => true,
        };
        is_reached && self.passed_over.binary_search(key).is_err()
    }

    pub(crate) fn load(view: View<'_>, prepared_at: Timestamp) -> Result<Option<Self>, StoreError> {
        view.record(&keys::staged(prepared_at))
    }
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Reach {
    /// Its writes of this document, and of those before it, are versions now.
    Through(DocumentKey),
    /// All are, and it has let go of their locks and of its pins.
    Unlocked,
}

/// How many prepared transactions a store holds, on any member.
pub fn count_prepared(store: &dyn Store) -> Result<usize, StoreError> {
    let (mut rows, mut prepared) = (rows_from(store, &first_key(&Marks::load(store)?)), 0);
    while rows.advance()? {
        // Only the start of a `Record`, whose writes may run to megabytes.
        let (_, _, stage): (StoredParticipantList, Timestamp, Stage<(), ()>) = decode_row(rows.value())?;
        prepared += usize::from(!matches!(stage, Stage::Committed(_)));
    }
    Ok(prepared)
}

/// How many undecided prepares of format 29 that commit in one round a store will hold, once it has taken these log entries.
pub fn count_one_round_prepares<'a>(
    store: &dyn Store,
    entries: impl Iterator<Item = &'a [u8]>,
) -> Result<usize, StoreError> {
    let mut held = BTreeSet::<Vec<u8>>::new();
    let note = |held: &mut BTreeSet<_>, key: &[u8], row: &[u8]| {
        let (list, _, stage): (StoredParticipantList, Timestamp, Stage<(), ()>) = decode_row(row)?;
        match list.needs_precommitting || matches!(stage, Stage::Committed(_)) {
            true => held.remove(key),
            false => held.insert(key.to_vec()),
        };
        Ok::<_, StoreError>(())
    };
    let first = first_key(&Marks::load(store)?);
    let mut rows = rows_from(store, &first);
    while rows.advance()? {
        note(&mut held, rows.key(), rows.value())?;
    }
    for mutation in entries.flat_map(Batch::mutations) {
        match mutation? {
            Mutation::Put { table: Table::Records, key, value } if (&first[..]..keys::PREPARED_END).contains(&key) => {
                note(&mut held, key, value)?;
            }
            Mutation::Delete { table: Table::Records, key } => _ = held.remove(key),
            Mutation::DeleteRange { table: Table::Records, start, end } => {
                held.retain(|key| !(start..end).contains(&&key[..]));
            }
            _ => {}
        }
    }
    Ok(held.len())
}

/// What a row holds, unless its transaction has been decided.
pub(crate) fn prepared_in(row: &[u8]) -> Result<Option<(ParticipantList, Timestamp, PrepareRecord)>, StoreError> {
    let Record { participant_list, prepared_at, stage } = decode_row(row)?;
    Ok(match stage {
        Stage::Prepared(prepare) | Stage::PreparedWithPinnedKeys(prepare, _) => {
            Some((participant_list.into(), prepared_at, prepare))
        }
        Stage::Committed(_) => None,
    })
}

/// Rows are keyed by time and a scan starts at a logged mark, or it would wade through millions of deleted ones.
pub(crate) fn first_key(marks: &Marks) -> Vec<u8> {
    keys::prepared(marks.prepared_from)
}

pub(crate) fn rows_from<'a>(store: &'a dyn Store, start: &[u8]) -> Box<dyn Rows + 'a> {
    store.scan(Scan { table: Table::Records, start, end: keys::PREPARED_END, reverse: false, one_document: false })
}
