//! The rows that this primary has staged, its clock, and the replies that wait for a majority.
//!
//! Invariant: no reply shows what could still be rolled back, and nothing is written at or beneath a time that has been
//! read at. Every row goes through the `overlay`, every time comes from the `timeline`, and every reply waits in the
//! `outbox` for the `Safety` that its handler named. `Log::tick`, `Log::reply` and `Log::handle_committed` assert it.

mod acknowledged;
pub(crate) mod dead_runs;
pub(crate) mod marks;
pub(crate) mod outbox;
pub(crate) mod outcome_log;
pub(crate) mod overlay;
mod recent_rows;
mod riders;
pub(crate) mod safety;
pub(crate) mod size_changes;
pub(crate) mod staged;
pub(crate) mod timeline;
pub(crate) mod view_rows;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::Serialize;
use waybill_protocol::{Instant, Now, Rule, Timestamp};
use waybill_storage::{IndexEntry, Mutation, Store, StoreError, Table};

use crate::admission::StoreLag;
use crate::base::halt::Result;
use crate::base::keys::EntryKey;
use crate::base::wait::Round;
use crate::env::Env;
use crate::log::acknowledged::Acknowledged;
use crate::log::marks::Marks;
use crate::log::outbox::{Addressed, Outbox};
use crate::log::outcome_log::{ChangedOutcome, OutcomeLog};
use crate::log::overlay::{EntryNumber, Overlay, Secrecy, View};
use crate::log::size_changes::SizeChanges;
use crate::log::staged::StagedRows;
use crate::log::timeline::Timeline;

/// How long an entry that no client is waiting for may wait for one to share its sync.
const LINGER: Duration = Duration::from_millis(10);

pub(crate) struct Log {
    overlay: Overlay,
    outbox: Outbox,
    timeline: Timeline,
    acknowledged: Acknowledged,
    marks: Marks,
    outcome_log: OutcomeLog,
    /// The latest time that has been read at in this term.
    read_through: Timestamp,
    /// When the lingering entry goes to the log regardless.
    linger_until: Option<Instant>,
    /// The latest entry with a vote or a write that a queue is waiting for.
    contended_entry: EntryNumber,
    /// The latest with a claim, a vote or a pre-commit.
    transaction_entry: EntryNumber,
}

impl Log {
    pub(crate) fn load(env: &Env, store: &dyn Store) -> Result<Self, StoreError> {
        let timeline = Timeline::load(store, env.config().ceiling_lead, env.now())?;
        Ok(Self {
            overlay: Overlay::default(),
            outbox: Outbox::default(),
            acknowledged: Acknowledged::starting_at(timeline.clock()),
            timeline,
            marks: Marks::load(store)?,
            outcome_log: OutcomeLog::load(store, env.config().outcome_log_rows)?,
            read_through: Timestamp::ZERO,
            linger_until: None,
            contended_entry: EntryNumber::NONE,
            transaction_entry: EntryNumber::NONE,
        })
    }

    pub(crate) fn acknowledged(&self) -> &Acknowledged {
        &self.acknowledged
    }

    pub(crate) fn marks(&self) -> &Marks {
        &self.marks
    }

    pub(crate) fn outcome_log(&self) -> &OutcomeLog {
        &self.outcome_log
    }

    /// Call it in the entry that has the change.
    pub(crate) fn note_changed_outcome(&mut self, changed: ChangedOutcome) {
        self.outcome_log.note_change(&mut self.overlay, changed)
    }

    pub(crate) fn note_reading_of_outcomes(&mut self, env: &Env) {
        let now = self.clock().max(env.now().wall);
        self.outcome_log.note_reading(&mut self.overlay, now)
    }

    /// Promises that nothing more will be written at or beneath `time`.
    pub(crate) fn read_at(&mut self, env: &Env, time: Timestamp) {
        self.read_through = self.read_through.max(time);
        self.timeline.read_at(&mut self.overlay, env.now(), time);
    }

    /// Sees that a successor starts above `time`.
    pub(crate) fn cover(&mut self, env: &Env, time: Timestamp) {
        self.timeline.cover(&mut self.overlay, env.now(), time);
    }

    /// Moves the horizon to where the clock was a `history` ago, or to `still_needed` if that is earlier.
    pub(crate) fn advance_horizon(&mut self, env: &Env, still_needed: Timestamp) {
        self.timeline.advance_horizon(&mut self.overlay, env.now(), env.config().history, still_needed);
    }

    /// A queue is waiting for what has just been staged.
    pub(crate) fn note_contention(&mut self) {
        self.contended_entry = self.overlay.latest();
    }

    /// A transaction is waiting for what has just been staged.
    pub(crate) fn note_round_of_transaction(&mut self, is_contended: bool) {
        self.transaction_entry = self.overlay.latest();
        if is_contended {
            self.note_contention();
        }
    }

    pub(crate) fn handle_timeout(&mut self, env: &Env) {
        self.linger_until
            .take_if(|until| *until <= env.now().instant)
            .inspect(|_| self.outbox.hurry(self.overlay.latest()));
    }

    pub(crate) fn poll_timeout(&self) -> Option<Instant> {
        self.linger_until.into_iter().chain(self.outbox.poll_timeout()).min()
    }

    /// A time for a write.
    pub(crate) fn tick(&mut self, env: &Env) -> Timestamp {
        let (time, read) = (self.timeline.tick(&mut self.overlay, env.now()), self.read_through);
        // A clock that has been sent to the end of time stands still there.
        let is_above = time > read || time == Timestamp::MAX;
        assert!(
            is_above || !Rule::ReadRaisesClock.holds(),
            "a write at {time:?} would come beneath a read at {read:?}"
        );
        time
    }

    pub(crate) fn take_entry(&mut self, now: Now) -> Option<(EntryNumber, Bytes)> {
        let next = self.overlay.next_to_take()?;
        if !self.outbox.is_urgent(next) && next == self.overlay.latest() {
            self.linger_until.get_or_insert(now.instant + LINGER);
            return None;
        }
        self.linger_until = None;
        self.overlay.take_entry().inspect(|&(entry, _)| self.acknowledged.note_proposal(entry, self.timeline.clock()))
    }

    pub(crate) fn holds_up_others(&self) -> bool {
        self.overlay.next_to_take().is_some_and(|next| next <= self.contended_entry)
    }

    pub(crate) fn holds_up_a_transaction(&self) -> bool {
        self.overlay.next_to_take().is_some_and(|next| next <= self.transaction_entry)
    }

    pub(crate) fn handle_committed(&mut self, through: EntryNumber) {
        let taken = self.overlay.next_to_take().map_or(self.overlay.latest(), |next| EntryNumber(next.0 - 1));
        assert!(through <= taken, "{through:?} is said to be committed, and only {taken:?} has been proposed");
        self.acknowledged.note_committed(through);
        self.outbox.handle_committed(through);
    }

    /// For a view on another thread.
    pub(crate) fn staged(&self) -> &Arc<StagedRows> {
        self.overlay.staged()
    }

    pub(crate) fn view<'a>(&'a self, store: &'a dyn Store) -> View<'a> {
        self.overlay.view(store)
    }

    pub(crate) fn put(&mut self, table: Table, key: &[u8], value: Bytes, secrecy: Secrecy) {
        self.overlay.put(table, key, value, secrecy)
    }

    pub(crate) fn put_entry(&mut self, entry: &EntryKey, state: IndexEntry, secrecy: Secrecy) {
        self.overlay.put_copy(Table::Indexes, entry.bytes(), &state.encode(), secrecy)
    }

    pub(crate) fn put_record(&mut self, key: impl AsRef<[u8]>, record: &impl Serialize) {
        self.overlay.put_record(key.as_ref(), record)
    }

    pub(crate) fn delete_record(&mut self, key: impl AsRef<[u8]>) {
        self.overlay.delete_record(key.as_ref())
    }

    /// Logs a change that views will not show, to rows that this primary does not read until it is applied.
    pub(crate) fn append(&mut self, mutation: Mutation<'_>) {
        self.overlay.append(mutation)
    }

    pub(crate) fn append_record(&mut self, key: &[u8], record: &impl Serialize) {
        self.overlay.append_record(key, record)
    }

    /// Logged at the end of the entry that is being filled.
    pub(crate) fn size_changes(&mut self) -> &mut SizeChanges {
        self.overlay.size_changes()
    }

    pub(crate) fn count_operation(&mut self) {
        self.overlay.count_operation()
    }

    /// Says that what is staged so far stands on its own, so that an entry may end here.
    pub(crate) fn mark_boundary(&mut self) {
        self.overlay.mark_boundary()
    }

    /// The entry that holds the last thing staged.
    pub(crate) fn latest(&self) -> EntryNumber {
        self.overlay.latest()
    }

    pub(crate) fn applied(&self) -> EntryNumber {
        self.overlay.applied()
    }

    pub(crate) fn pending_bytes(&self) -> usize {
        self.overlay.bytes()
    }

    pub(crate) fn note_seen(&self, entry: EntryNumber) {
        self.overlay.note_seen(entry)
    }

    pub(crate) fn seen(&self) -> EntryNumber {
        self.overlay.seen()
    }

    pub(crate) fn take_seen(&self) -> EntryNumber {
        self.overlay.take_seen()
    }

    pub(crate) fn handle_applied(&mut self, through: EntryNumber) {
        self.overlay.handle_applied(through)
    }

    /// The oldest entry that has not been handed to the log.
    pub(crate) fn next_to_take(&self) -> Option<EntryNumber> {
        self.overlay.next_to_take()
    }

    pub(crate) fn clock(&self) -> Timestamp {
        self.timeline.clock()
    }

    pub(crate) fn horizon(&self) -> Timestamp {
        self.timeline.horizon()
    }

    pub(crate) fn observe(&mut self, time: Timestamp) {
        self.timeline.observe(time)
    }

    pub(crate) fn note_write(&mut self, time: Timestamp) {
        self.timeline.note_write(time)
    }

    /// For a time that has been read at: the ceiling that the read's reply waits for.
    pub(crate) fn ceiling_over(&self, time: Timestamp) -> Timestamp {
        self.timeline.ceiling_over(time)
    }

    /// Keeps `time` readable for a whole `history` more, so that a backup outlives the router that was holding it.
    pub(crate) fn hold(&mut self, time: Timestamp) {
        self.timeline.hold(time)
    }

    /// The oldest time that a router may still ask to have kept: where the clock was `history_max` ago.
    pub(crate) fn pinnable_from(&mut self, now: Instant, history_max: Duration) -> Timestamp {
        self.timeline.pinnable_from(now, history_max)
    }

    /// Where the routers' clocks should have got to, for one that has just started.
    pub(crate) fn cluster_time(&self, now: Instant) -> Timestamp {
        self.timeline.cluster_time(now)
    }

    pub(crate) fn poll_message(&mut self, now: Instant) -> Option<Addressed> {
        self.outbox.poll(now)
    }

    pub(crate) fn held_replies(&self) -> usize {
        self.outbox.held()
    }

    pub(crate) fn hurry(&mut self, entry: EntryNumber) {
        self.outbox.hurry(entry)
    }

    /// A round that has not started yet. One already under way may have been answered before the request arrived.
    pub(crate) fn request_round(&mut self) -> Round {
        self.outbox.request_round()
    }

    pub(crate) fn start_round(&mut self) -> Option<Round> {
        self.outbox.start_round()
    }

    pub(crate) fn is_committed(&self, entry: EntryNumber) -> bool {
        self.outbox.is_committed(entry)
    }

    pub(crate) fn is_confirmed(&self, round: Round) -> bool {
        self.outbox.is_confirmed(round)
    }

    pub(crate) fn handle_confirmed(&mut self, through: Round) {
        self.outbox.handle_confirmed(through)
    }

    pub(crate) fn foretell(&mut self, commit_time: Timestamp) {
        self.acknowledged.note_decision(commit_time)
    }

    pub(crate) fn note_decision(&mut self, commit_time: Timestamp) {
        self.acknowledged.note_decision(commit_time)
    }

    pub(crate) fn store_lag(&self) -> StoreLag {
        StoreLag { bytes: self.pending_bytes(), staged_entry: self.latest().0, applied_entry: self.applied().0 }
    }
}
