//! What a donor has still to send of one range: the rest of a first pass, and the documents that have changed.
//!
//! Invariant: each document in the range is ahead of the logged pass, or is logged as changed, or the recipient has it
//! as it now is. A change is logged in the entry of its write, and crossed off only once a batch with it is known to be
//! stored. So any primary, with any router, can go on from there, and repeats two batches at most.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use waybill_protocol::{
    Backlog, CollectionId, Instant, KeySpan, MoveId, Recipient, RouterId, Rule, Sending, Transferred, encode,
};
use waybill_storage::{Mutation, Scan, Store, StoreError, Table};

use crate::base::halt::{damaged, decode_row};
use crate::base::keys::{self, DocumentKey, prefix_end};
use crate::data::range_read::RangePlace;
use crate::data::walk::Walk;
use crate::log::Log;
use crate::migration::feeding::Feeding;

/// A mover that has asked for nothing in this long has given up.
const IDLE_MAX: Duration = Duration::from_secs(15);
/// A deleted range of rows slows reads near it, so fewer than this are deleted one by one.
const RANGE_DELETION_FROM: usize = 1000;

/// The first place of a document's `_id`, and its shard key.
pub(super) type Changed = (DocumentKey, Vec<u8>);

pub(super) type Outbounds = BTreeMap<(CollectionId, MoveId), Outbound>;

pub(super) struct Outbound {
    stored: Stored,
    changed: BTreeSet<Changed>,
    /// By this primary.
    changes_sent: u64,
    /// What each batch took, by its number, until it is known to be stored.
    in_flight: BTreeMap<u64, InFlight>,
    began: Instant,
    /// Something in the range has been written since a transaction last committed.
    is_newly_written: bool,
    pub(super) carrier: Option<Carrier>,
    /// From when, and until when.
    pub(super) pause: Option<(Instant, Instant)>,
}

#[derive(Serialize, Deserialize)]
struct Stored {
    collection: CollectionId,
    id: MoveId,
    keys: KeySpan,
    first_pass: Option<Walk>,
}

#[derive(Default)]
struct InFlight {
    changed: Vec<Changed>,
    /// What `Stored::first_pass` becomes.
    first_pass: Option<Option<Walk>>,
}

/// One migration attempt, as this primary has seen it.
pub(super) struct Carrier {
    pub(super) migration_attempt: u32,
    mover: RouterId,
    pub(super) recipient: Recipient,
    pub(super) asked_at: Instant,
    pub(super) has_given_up: bool,
    /// How many batches have been made, and the last, for a repeated request.
    pub(super) migration_batches: u64,
    pub(super) last: Option<Transferred>,
    /// How often in a row a worker has lacked part of the next batch.
    pub(super) misses: u8,
    pub(super) feeding: Feeding,
}

impl Carrier {
    pub(super) fn new(migration_attempt: u32, mover: RouterId, recipient: Recipient, now: Instant) -> Self {
        Self {
            migration_attempt,
            mover,
            recipient,
            asked_at: now,
            has_given_up: false,
            migration_batches: 0,
            last: None,
            misses: 0,
            feeding: Feeding::new(),
        }
    }
}

impl Outbound {
    pub(super) fn load_all(store: &dyn Store, now: Instant) -> Result<Outbounds, StoreError> {
        let [start, end] = keys::OUTBOUND;
        let mut rows = store.scan(Scan { table: Table::Records, start, end, reverse: false, one_document: false });
        let mut all = Outbounds::new();
        while rows.advance()? {
            match rows.key().get(keys::OUTBOUND_BYTES..).filter(|changed| !changed.is_empty()) {
                None => {
                    let stored: Stored = decode_row(rows.value())?;
                    all.insert((stored.collection, stored.id), Self::of(stored, now));
                }
                Some(changed) if Rule::LogChanges.holds() => {
                    let mut last = all.last_entry().ok_or_else(|| damaged("a change that belongs to no move"))?;
                    last.get_mut().changed.insert(decode_row(changed)?);
                }
                Some(_) => {}
            }
        }
        Ok(all)
    }

    pub(super) fn begin(
        log: &mut Log,
        (collection, id): (CollectionId, MoveId),
        keys: KeySpan,
        first_pass: Walk,
        now: Instant,
    ) -> Self {
        let outbound = Self::of(Stored { collection, id, keys, first_pass: Some(first_pass) }, now);
        log.append_record(&outbound.row(), &outbound.stored);
        outbound
    }

    fn of(stored: Stored, began: Instant) -> Self {
        Self {
            stored,
            changed: BTreeSet::new(),
            changes_sent: 0,
            in_flight: BTreeMap::new(),
            began,
            is_newly_written: false,
            carrier: None,
            pause: None,
        }
    }

    pub(super) fn keys(&self) -> &KeySpan {
        &self.stored.keys
    }

    pub(super) fn note_change(&mut self, log: &mut Log, changed: Changed) {
        self.is_newly_written = true;
        if !self.changed.contains(&changed) {
            log.append(Mutation::Put { table: Table::Records, key: &self.row_of(&changed), value: &[] });
            self.changed.insert(changed);
        }
    }

    /// A transaction has just committed. If it may have written to the range, its session is sent again.
    pub(super) fn note_writer(&mut self) {
        if std::mem::take(&mut self.is_newly_written)
            && let Some(carrier) = &mut self.carrier
        {
            carrier.feeding.require_latest();
        }
    }

    pub(super) fn changes(&self) -> usize {
        self.changed.len()
    }

    pub(super) fn send_change(&mut self) -> Option<&Changed> {
        let change = self.changed.pop_first()?;
        self.changes_sent += 1;
        let sent = &mut self.next_batch().changed;
        sent.push(change);
        sent.last()
    }

    pub(super) fn first_pass(&self) -> Option<&Walk> {
        let sent = self.in_flight.values().rev().find_map(|batch| batch.first_pass.as_ref());
        sent.unwrap_or(&self.stored.first_pass).as_ref()
    }

    /// Absent once the first pass is over.
    pub(super) fn place(&self) -> Option<RangePlace> {
        Some(RangePlace { walk: self.first_pass()?.clone(), changes_sent: self.changes_sent })
    }

    pub(super) fn send_up_to(&mut self, rest: Option<Walk>) {
        self.next_batch().first_pass = Some(rest);
    }

    fn next_batch(&mut self) -> &mut InFlight {
        let carrier = self.carrier.as_ref().expect("only a carrier asks for a batch");
        self.in_flight.entry(carrier.migration_batches).or_default()
    }

    /// The recipient has stored this many of the carrier's batches.
    pub(super) fn acknowledge(&mut self, log: &mut Log, batches: u64) {
        while let Some(stored) = self.in_flight.first_entry().filter(|batch| *batch.key() < batches) {
            let InFlight { changed, first_pass } = stored.remove();
            let resent = BTreeSet::from_iter(self.changes_in_flight());
            for sent in changed.iter().filter(|sent| !self.changed.contains(sent) && !resent.contains(sent)) {
                log.append(Mutation::Delete { table: Table::Records, key: &self.row_of(sent) });
            }
            if let Some(first_pass) = first_pass {
                self.stored.first_pass = first_pass;
                log.append_record(&self.row(), &self.stored);
            }
        }
    }

    fn changes_in_flight(&self) -> impl Iterator<Item = &Changed> {
        self.in_flight.values().flat_map(|batch| &batch.changed)
    }

    /// The last batches may or may not have been stored, so they are sent again.
    pub(super) fn change_carrier(&mut self, carrier: Option<Carrier>) {
        let in_flight = std::mem::take(&mut self.in_flight);
        if Rule::ResendMigrationBatch.holds() {
            self.changed.extend(in_flight.into_values().flat_map(|batch| batch.changed));
        } else if let Some(first_pass) = in_flight.into_values().rev().find_map(|batch| batch.first_pass) {
            self.stored.first_pass = first_pass;
        }
        (self.carrier, self.pause) = (carrier, None);
    }

    /// Beyond what is in flight.
    pub(super) fn left(&self) -> Backlog {
        match self.carrier.as_ref().map(|carrier| carrier.feeding.left()) {
            Some(Backlog::Changes(sessions)) if self.first_pass().is_none() => {
                Backlog::Changes(self.changed.len() + sessions)
            }
            _ => Backlog::FirstPass,
        }
    }

    pub(super) fn progress(&self, now: Instant, alive: &[RouterId]) -> Sending {
        let is_active = |carrier: &Carrier| {
            !carrier.has_given_up && alive.contains(&carrier.mover) && now - carrier.asked_at < IDLE_MAX
        };
        let is_carried = self.carrier.as_ref().is_some_and(is_active);
        Sending { id: self.stored.id, left: self.left(), elapsed: now - self.began, is_carried }
    }

    pub(super) fn end(self, log: &mut Log) {
        let (table, start) = (Table::Records, self.row());
        if self.changed.len() >= RANGE_DELETION_FROM {
            return log.append(Mutation::DeleteRange { table, start: &start, end: &prefix_end(&start) });
        }
        for changed in self.changed.iter().chain(self.changes_in_flight()) {
            log.append(Mutation::Delete { table, key: &self.row_of(changed) });
        }
        log.append(Mutation::Delete { table, key: &start });
    }

    fn row(&self) -> Vec<u8> {
        keys::outbound(self.stored.collection, self.stored.id)
    }

    fn row_of(&self, changed: &Changed) -> Vec<u8> {
        [self.row(), encode(changed)].concat()
    }
}
