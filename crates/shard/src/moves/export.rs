//! The donor's side of the copy: one pass over the collection and the live sessions, then whatever has changed since.
//!
//! Invariant: each document in the range is ahead of the pass, or listed as changed, or was sent as it now is. Changes
//! are noted where every write ends up, in `stage_edit`, so shared increments and inherited prepares are among them.
//! None of this is logged: if the primary changes, the move starts again.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use waybill_document::{Code, trusted};
use waybill_protocol::{
    Backlog, CollectionId, CollectionRef, Document, GroupId, Instant, KeySpan, Parcel, RouterId, Rule, Sending,
    SessionCursor, SessionId, Step, Transferred,
};
use waybill_storage::Store;

use crate::collections::CollectionState;
use crate::halt::{Result, fail};
use crate::keys::DocumentKey;
use crate::live_sessions::PAGE_BYTES;
use crate::passed_on::ChangeCount;
use crate::shard::Shard;
use crate::statement::key_of;
use crate::twins::Places;

/// A mover that has asked for nothing in this long has given up.
const IDLE_MAX: Duration = Duration::from_secs(15);
/// During the first pass, one parcel in this many carries changes. More would send busy documents over and over.
const CHANGES_EVERY: u64 = 8;
const PARCEL_BYTES_PER_ROW: usize = 2 << 10;

pub(super) struct Outbound {
    pub(super) keys: KeySpan,
    mover: RouterId,
    pub(super) recipient: GroupId,
    pub(super) offered_at: ChangeCount,
    began: Instant,
    asked_at: Instant,
    /// Where the first pass has got to, until it is over.
    next_document: Option<Bytes>,
    next_session: Option<SessionCursor>,
    /// Each by the first place of its `_id`, and its shard key.
    changed_documents: BTreeSet<(DocumentKey, Vec<u8>)>,
    changed_sessions: BTreeSet<SessionId>,
    /// The rest of a changed session whose receipts did not fit in the last parcel.
    unfinished_session: Option<SessionCursor>,
    /// How many parcels have been made, and the last, for a repeated request.
    pub(super) parcels: u64,
    last: Option<Transferred>,
    bytes_examined: u64,
    bytes_sent: u64,
    /// From when, and until when.
    pub(super) pause: Option<(Instant, Instant)>,
}

impl Outbound {
    pub(super) fn left(&self) -> Backlog {
        if self.next_document.is_some() || self.next_session.is_some() {
            Backlog::FirstPass
        } else {
            let sessions = self.changed_sessions.len() + usize::from(self.unfinished_session.is_some());
            Backlog::Changes(self.changed_documents.len() + sessions)
        }
    }

    fn next_changed_session(&mut self) -> Option<SessionCursor> {
        self.unfinished_session.take().or_else(|| self.changed_sessions.pop_first().map(SessionCursor::start_of))
    }

    pub(super) fn progress(&self, now: Instant) -> Sending {
        let Self { bytes_examined, bytes_sent, .. } = *self;
        Sending { left: self.left(), bytes_examined, bytes_sent, elapsed: now - self.began }
    }
}

impl Shard {
    pub(super) fn offer_range(
        &mut self,
        collection: CollectionRef,
        keys: &KeySpan,
        mover: RouterId,
        recipient: GroupId,
    ) -> Result<Transferred> {
        self.collections.routed(&self.overlay, collection)?;
        let now = self.now.instant;
        let outbound = self.moves.outbound.entry(collection.id).or_insert_with(|| {
            let (offered_at, news) = self.sessions.passed_on.begin(recipient);
            Outbound {
                keys: keys.clone(),
                mover,
                recipient,
                offered_at,
                began: now,
                asked_at: now,
                next_document: Some(Bytes::new()),
                next_session: news.is_none().then_some(SessionCursor::FIRST),
                changed_documents: BTreeSet::new(),
                changed_sessions: news.unwrap_or_default(),
                unfinished_session: None,
                parcels: 0,
                last: None,
                bytes_examined: 0,
                bytes_sent: 0,
                pause: None,
            }
        });
        outbound.asked_at = now;
        Ok(Transferred::Offered(self.term))
    }

    /// Called for every new version of a document.
    pub(crate) fn note_version(&mut self, key: &DocumentKey, before: Option<&Document>, after: Option<&Document>) {
        self.moves.sizes.note(&mut self.overlay, key.collection(), before, after);
        if let Some(outbound) = self.moves.outbound.get_mut(&key.collection())
            && let Some(collection) = self.collections.known(key.collection())
            && outbound.next_document.as_ref().is_none_or(|next| key.bytes() < next)
            && Rule::CatchUp.holds()
        {
            outbound.changed_documents.extend(before.iter().chain(&after).filter_map(|body| {
                let shard_key = Some(collection.shard_key_of(body)).filter(|key| outbound.keys.contains(key))?;
                Some((key_of(collection, body).ok()?, shard_key))
            }));
        }
    }

    /// Called whenever a write to the collection leaves a receipt.
    pub(crate) fn note_receipt(&mut self, collection: CollectionId, session: SessionId) {
        if let Some(outbound) = self.moves.outbound.get_mut(&collection) {
            outbound.changed_sessions.insert(session);
        }
    }

    pub(crate) fn forget_idle_movers(&mut self) {
        if !self.moves.outbound.is_empty() {
            let (now, alive) = (self.now.instant, self.routers.alive());
            self.moves
                .outbound
                .retain(|_, outbound| alive.contains(&outbound.mover) && now - outbound.asked_at < IDLE_MAX);
        }
    }

    /// The export that `step` belongs to, if this primary has had it from its start.
    pub(super) fn outbound(&mut self, step: Step) -> Result<&mut Outbound> {
        self.collections.routed(&self.overlay, step.collection)?;
        let outbound = self.moves.outbound.get_mut(&step.collection.id);
        let outbound = outbound.filter(|outbound| step.term == self.term && step.sequence <= outbound.parcels);
        let outbound = outbound.ok_or_else(|| fail(Code::Interrupted, "the donor changed primary or lost touch"))?;
        outbound.asked_at = self.now.instant;
        Ok(outbound)
    }

    pub(super) fn export(&mut self, store: &dyn Store, step: Step, first_pass_rows: usize) -> Result<Transferred> {
        let outbound = self.outbound(step)?;
        if step.sequence < outbound.parcels {
            let repeat = outbound.last.clone().filter(|_| step.sequence + 1 == outbound.parcels);
            return repeat.ok_or_else(|| fail(Code::Interrupted, "a request for a parcel came out of turn"));
        }
        let collection = self.collections.routed(&self.overlay, step.collection)?;
        // Taken out, so that an error loses the whole export and never a part of it.
        let mut outbound = self.moves.outbound.remove(&collection.id()).expect("it was just found");
        let is_first_pass = outbound.left() == Backlog::FirstPass;
        let rows = if is_first_pass { first_pass_rows } else { self.config.rows_per_turn as usize };
        let mut parcel = Parcel::default();
        if !is_first_pass || outbound.parcels % CHANGES_EVERY == CHANGES_EVERY - 1 {
            self.pack_changes(store, &collection, &mut outbound, rows.max(1), &mut parcel)?;
        } else if let Some(start) = outbound.next_document.take() {
            self.pack_documents(store, &collection, &mut outbound, &start, rows.max(1), &mut parcel)?;
        } else if let Some(from) = outbound.next_session {
            let page = self.session_page(store, from)?;
            (parcel.sessions, outbound.next_session) = (page.sessions, page.next);
        }
        if !Rule::CarryReceipts.holds() {
            parcel.sessions.clear();
        }
        outbound.bytes_sent += parcel.documents.iter().map(|it| it.len() as u64).sum::<u64>();
        outbound.parcels += 1;
        let answer = Transferred::Parcel { parcel, left: outbound.left(), busy: self.is_busy() };
        outbound.last = Some(answer.clone());
        self.moves.outbound.insert(collection.id(), outbound);
        Ok(answer)
    }

    fn pack_documents(
        &mut self,
        store: &dyn Store,
        collection: &CollectionState,
        outbound: &mut Outbound,
        start: &[u8],
        rows: usize,
        parcel: &mut Parcel,
    ) -> Result<()> {
        let stretch = self.stretch(store, collection.id(), start, rows, rows * PARCEL_BYTES_PER_ROW)?;
        outbound.next_document = stretch.next.map(|key| key.bytes().clone());
        for (_, body) in stretch.documents {
            outbound.bytes_examined += body.len() as u64;
            // One written just before its collection was sharded may have no key, and then no range could hold it.
            let shard_key = collection.shard_key.as_ref().map(|key| key.shard_key(trusted(&body))).transpose()?;
            if outbound.keys.contains(&shard_key.unwrap_or_default()) {
                parcel.documents.push(body);
            }
        }
        Ok(())
    }

    fn pack_changes(
        &mut self,
        store: &dyn Store,
        collection: &CollectionState,
        outbound: &mut Outbound,
        rows: usize,
        parcel: &mut Parcel,
    ) -> Result<()> {
        let (mut bytes, bytes_max) = (0, rows * PARCEL_BYTES_PER_ROW);
        while parcel.documents.len() + parcel.departed.len() < rows
            && bytes < bytes_max
            && let Some((first, shard_key)) = outbound.changed_documents.pop_first()
        {
            let places = Places::load(self.overlay.view(store), &mut self.documents, collection, first.clone())?;
            match places.holding(collection, &shard_key).and_then(|(_, latest)| latest.body) {
                Some(body) => {
                    bytes += body.len();
                    parcel.documents.push(body);
                }
                None => {
                    bytes += first.bytes().len() + shard_key.len();
                    parcel.departed.push((first.bytes().clone(), shard_key.into()));
                }
            }
        }
        let mut room = PAGE_BYTES;
        while parcel.sessions.len() < rows
            && room > 0
            && let Some(from) = outbound.next_changed_session()
        {
            let session = self.sessions.take(self.overlay.view(store), from.session)?;
            let (summary, rest) = session.summary(from, &mut room);
            parcel.sessions.push(summary);
            outbound.unfinished_session = rest;
            self.sessions.put_back(session);
        }
        self.effort += parcel.documents.len() + parcel.departed.len() + parcel.sessions.len();
        Ok(())
    }
}
