//! A group's part in moving ranges, and in leaving the cluster. The steps are in `waybill_protocol::Transfer`.
//!
//! To the store a move is ordinary writes: the recipient inserts copies, and afterwards the donor deletes its own. So
//! indexes, history and the removal of old versions need no special case. In between, `custody` hides the spare copy.

mod closing;
mod custody;
mod export;
mod handover;
mod import;
mod sizes;
mod survey;
mod sweep;

use std::collections::BTreeMap;
use std::time::Duration;

use waybill_protocol::{CollectionId, Holding, Instant, Reply, Transfer, Transferred, Usage};
use waybill_storage::{Store, StoreError, Table};

pub(crate) use self::custody::Custody;
use self::export::Outbound;
pub(crate) use self::sizes::SizeChanges;
use self::sizes::Sizes;
use crate::collections::Collections;
use crate::documents::DocumentScan;
use crate::effort::rows_in;
use crate::halt::Result;
use crate::keys::{self, DocumentKey, collection_prefix, prefix_end};
use crate::outbox::Gate;
use crate::rota::Rota;
use crate::shard::Shard;

/// Beside live traffic, whatever request arrives during a step has to wait for it.
const GENTLE_STEPS_IN_ONE: usize = 32;
/// Where a round trip takes long for everyone, a step may be larger, or a move would all but stop. This is several
/// times what a row costs, so that a step's own cost cannot make the next one grow without end.
const MICROS_PER_ROW: u128 = 150;

pub(crate) struct Moves {
    outbound: BTreeMap<CollectionId, Outbound>,
    sweeps: Rota<CollectionId>,
    sweep_due: Instant,
    primary_since: Instant,
    sizes: Sizes,
    /// The group is leaving the cluster; see `closing`.
    pub(crate) closed: bool,
}

/// Some of a collection's latest documents, in order.
struct Stretch {
    documents: Vec<(DocumentKey, waybill_protocol::Document)>,
    /// Where the rest begin, if there are any.
    next: Option<DocumentKey>,
}

impl Moves {
    pub(crate) fn load(store: &dyn Store, collections: &Collections, now: Instant) -> Result<Self, StoreError> {
        Ok(Self {
            outbound: BTreeMap::new(),
            sweeps: collections.all_live().filter(|held| held.custody.sweep.is_some()).map(|held| held.id()).collect(),
            sweep_due: now,
            primary_since: now,
            sizes: Sizes::load(store, collections)?,
            closed: store.get(Table::Records, keys::CLOSED)?.is_some(),
        })
    }

    pub(crate) fn poll_timeout(&self) -> Option<Instant> {
        (!self.sweeps.is_empty()).then_some(self.sweep_due)
    }
}

impl Shard {
    pub(crate) fn transfer(&mut self, store: &dyn Store, transfer: &Transfer) -> Result<(Reply, Gate)> {
        let answer = match transfer {
            Transfer::Offer { collection, keys, mover, recipient } => {
                self.offer_range(*collection, keys, *mover, *recipient)?
            }
            Transfer::Receive { collection, keys } => Transferred::Ready(self.receive(*collection, keys)?),
            Transfer::Export { step, gentle, last_took } => {
                self.export(store, *step, self.rows_per_step(*gentle, *last_took))?
            }
            Transfer::Import { collection, sequence, parcel } => self.import(store, *collection, *sequence, parcel)?,
            Transfer::Pause { step, lease, evict } => {
                let drained = self.pause(store, *step, *lease, *evict)?;
                return Ok((Reply::Transferred(Transferred::Ready(drained)), Gate::default()));
            }
            Transfer::HandOver { step, next, floor } => match self.hand_over(store, *step, next, *floor)? {
                Some(placement) => return Ok((Reply::Placement(placement), self.gate_on_all())),
                None => Transferred::Ready(false),
            },
            Transfer::Survey { collection, key, bytes_per_sample, last_took, resume } => {
                let rows = self.rows_per_step(false, *last_took);
                let samples = self.survey(store, *collection, key, *bytes_per_sample, rows, resume.as_deref())?;
                return Ok((Reply::Transferred(samples), Gate::default()));
            }
            Transfer::Usage => return Ok((Reply::Transferred(Transferred::Usage(self.usage())), Gate::default())),
            Transfer::Close { await_readers } => Transferred::Ready(self.close(*await_readers)),
            Transfer::ListLedger { resume } => self.list_ledger(store, resume.as_deref())?,
            Transfer::KeepLedger { of, rows } => self.keep_ledger(*of, rows)?,
        };
        Ok((Reply::Transferred(answer), self.gate_on_all()))
    }

    fn usage(&self) -> Usage {
        let holdings = self.collections.all_live().map(|held| {
            let size = self.moves.sizes.of(held.id());
            Holding {
                collection: held.definition.reference(),
                bytes: size.bytes,
                documents: size.documents,
                owns_keys: held.definition.ownership.includes(self.group),
                receiving: held.custody.inbound.is_some(),
                sweeping: held.custody.sweep.is_some(),
                sending: self.moves.outbound.get(&held.id()).map(|outbound| outbound.progress(self.now.instant)),
            }
        });
        Usage { first_router: self.routers.alive().first().copied(), collections: holdings.collect() }
    }

    pub(crate) fn tally(&self, held: &crate::collections::CollectionState) -> waybill_protocol::Tally {
        let size = self.moves.sizes.of(held.id());
        let has_orphans = held.custody.inbound.is_some() || held.custody.sweep.is_some();
        waybill_protocol::Tally { documents: size.documents, bytes: size.bytes, has_orphans }
    }

    fn is_busy(&self) -> bool {
        self.turns.rows(self.now.instant) < self.config.rows_per_turn
    }

    fn rows_per_step(&self, gentle: bool, last_took: Duration) -> usize {
        let rows = self.config.rows_per_turn as usize;
        let in_proportion = usize::try_from(last_took.as_micros() / MICROS_PER_ROW).unwrap_or(usize::MAX);
        if gentle || self.is_busy() {
            in_proportion.min(rows / 2).max(rows.div_ceil(GENTLE_STEPS_IN_ONE))
        } else {
            rows
        }
    }

    /// From the key `start`, or from the beginning if that is empty.
    fn stretch(
        &mut self,
        store: &dyn Store,
        collection: CollectionId,
        start: &[u8],
        rows_max: usize,
        bytes_max: usize,
    ) -> Result<Stretch, StoreError> {
        let prefix = collection_prefix(collection);
        let (start, latest) = (start.max(&prefix).to_vec(), waybill_protocol::Timestamp::MAX);
        let mut scan = DocumentScan::new(self.overlay.view(store), start, prefix_end(&prefix), false, latest);
        let (mut stretch, mut rows, mut bytes) = (Stretch { documents: Vec::new(), next: None }, 0, 0);
        while let Some((key, version)) = scan.next()? {
            if rows >= rows_max.max(1) || bytes >= bytes_max {
                stretch.next = Some(key);
                break;
            }
            rows += 1;
            bytes += version.body.as_ref().map_or(0, |body| body.len());
            stretch.documents.extend(version.body.map(|body| (key, body)));
        }
        self.effort += rows + rows_in(bytes);
        Ok(stretch)
    }
}
