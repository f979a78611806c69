//! How far back the changes go, and letting go of the oldest.
//!
//! Rows are counted in *segments*, and removed a segment at a time. Their age is the time for which the group has had a
//! primary since, by monotonic clocks, so a wall clock that jumps expires nothing.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use waybill_protocol::{ChangeHistory, ChangeRetention, Instant, Position, Term, Timestamp};
use waybill_storage::{Mutation, Store, StoreError, Table};

use crate::base::halt::decode_row;
use crate::base::keys;
use crate::env::Env;
use crate::log::Log;

/// A segment ends at this fraction of either limit.
const SEGMENTS: u32 = 64;
/// An election loses count of at most this much.
const UNSAVED_BYTES_MAX: u64 = 1 << 20;
const UNSAVED_TIME_MAX: Duration = Duration::from_secs(60);
/// A disk that is short of space keeps this much all the same, so that streams which are nearly up to date go on.
const LATEST_BYTES: u64 = 32 << 20;
/// History gives way before a disk has only this much to spare: space comes back by compaction, which takes some too.
pub(crate) const SPARE_BYTES_MIN: u64 = 256 << 20;
/// How much history each further spare byte allows.
const BYTES_PER_SPARE_BYTE: u64 = 4;

pub(super) struct History {
    row: HistoryRow,
    inheritance: Option<Inheritance>,
    aged_at: Instant,
    /// `row.age` and `row.open_bytes` as they were last logged.
    saved: Option<(Duration, u64)>,
}

#[derive(Serialize, Deserialize)]
struct HistoryRow {
    retention: ChangeRetention,
    /// Absent while transactions from before recording began are still prepared.
    complete_from: Option<Timestamp>,
    term: Term,
    age: Duration,
    /// The `age` at the last read.
    read_at: Duration,
    /// Oldest first.
    segments: VecDeque<ChangeSegment>,
    open_bytes: u64,
}

#[derive(Serialize, Deserialize)]
struct ChangeSegment {
    /// None of its rows is later.
    through: Timestamp,
    bytes: u64,
    /// The history's `age` then.
    ended_at: Duration,
}

/// What was adopted from removed groups. Each had a limit of its own, so this is allowed on top of `retention.bytes_max`.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Inheritance {
    /// None of its rows is later.
    through: Timestamp,
    bytes: u64,
}

impl History {
    pub(super) fn new(env: &Env, retention: ChangeRetention) -> Self {
        let (complete_from, age, read_at, segments, open_bytes) = Default::default();
        let row = HistoryRow { retention, complete_from, term: env.term(), age, read_at, segments, open_bytes };
        Self { row, inheritance: None, aged_at: env.now().instant, saved: None }
    }

    pub(super) fn load(env: &Env, store: &dyn Store) -> Result<Option<Self>, StoreError> {
        let Some(row) = store.get(Table::Records, keys::CHANGE_HISTORY)? else { return Ok(None) };
        let mut row: HistoryRow = decode_row(&row)?;
        // A disk that an operator has vouched for may lack changes that streams have shown.
        if env.term().was_vouched_since(row.term) {
            row.complete_from = None;
        }
        let inheritance = store.get(Table::Records, keys::INHERITANCE)?.as_deref().map(decode_row).transpose()?;
        Ok(Some(Self { saved: Some((row.age, row.open_bytes)), row, inheritance, aged_at: env.now().instant }))
    }

    pub(super) fn extent(&self) -> Option<ChangeHistory> {
        Some(ChangeHistory { complete_from: self.row.complete_from?, bytes: self.bytes() })
    }

    fn bytes(&self) -> u64 {
        self.row.open_bytes + self.row.segments.iter().map(|segment| segment.bytes).sum::<u64>()
    }

    pub(super) fn retain(&mut self, env: &Env, log: &mut Log, retention: ChangeRetention) {
        self.note_read(env);
        if self.saved.is_none() || retention.revision > self.row.retention.revision {
            self.row.retention = retention;
            self.save(env, log);
        }
    }

    /// It never goes back.
    pub(super) fn begin_at(&mut self, env: &Env, log: &mut Log, time: Timestamp) {
        self.row.complete_from = self.row.complete_from.max(Some(time));
        self.save(env, log);
    }

    pub(super) fn note_read(&mut self, env: &Env) {
        self.row.read_at = self.row.age + (env.now().instant - self.aged_at);
    }

    pub(super) fn note_row(&mut self, bytes: u64) {
        self.row.open_bytes += bytes;
    }

    /// They are counted among the rows of their own time, or making room for them would remove later ones.
    pub(super) fn note_adopted(&mut self, through: Timestamp, bytes: u64) {
        let HistoryRow { segments, retention, age, .. } = &mut self.row;
        let place = segments.partition_point(|segment| segment.through <= through);
        let ended_at = segments.get(place).map_or(*age, |next| next.ended_at);
        match place.checked_sub(1).map(|before| &mut segments[before]) {
            Some(small) if small.bytes < retention.bytes_max / u64::from(SEGMENTS) => {
                *small = ChangeSegment { through, bytes: small.bytes + bytes, ended_at };
            }
            _ => segments.insert(place, ChangeSegment { through, bytes, ended_at }),
        }
    }

    pub(super) fn allow_for_adopted(&mut self, log: &mut Log, through: Timestamp, bytes: u64) {
        let earlier = self.inheritance.unwrap_or_default();
        self.set_inheritance(
            log,
            Some(Inheritance { through: through.max(earlier.through), bytes: earlier.bytes + bytes }),
        );
    }

    /// Segments do not say whose rows they have, so the allowance shrinks only once it covers all that may be inherited.
    fn shrink_inheritance(&mut self, log: &mut Log) {
        let Some(Inheritance { through, bytes }) = self.inheritance else { return };
        let left = self.row.segments.iter().filter(|it| it.through <= through).map(|it| it.bytes).sum();
        self.set_inheritance(log, (left > 0).then_some(Inheritance { through, bytes: bytes.min(left) }));
    }

    fn set_inheritance(&mut self, log: &mut Log, inheritance: Option<Inheritance>) {
        match inheritance {
            _ if inheritance == self.inheritance => {}
            Some(inheritance) => log.append_record(keys::INHERITANCE, &inheritance),
            None => log.append(Mutation::Delete { table: Table::Records, key: keys::INHERITANCE }),
        }
        self.inheritance = inheritance;
    }

    /// False once recording has stopped, and all its rows are gone.
    pub(super) fn upkeep(&mut self, env: &Env, log: &mut Log) -> bool {
        self.row.age += env.now().instant - std::mem::replace(&mut self.aged_at, env.now().instant);
        let HistoryRow { retention, age, read_at, open_bytes, .. } = self.row;
        // The last read may have been that much later than an earlier primary logged.
        let is_unread = age.saturating_sub(read_at) > retention.age_max.saturating_add(UNSAVED_TIME_MAX);
        if is_unread && !retention.is_always_on && retention.held_from.is_none() {
            remove_before(log, keys::CHANGES[1]);
            log.append(Mutation::Delete { table: Table::Records, key: keys::CHANGE_HISTORY });
            self.set_inheritance(log, None);
            return false;
        }
        let open_for = age - self.row.segments.back().map_or(Duration::ZERO, |last| last.ended_at);
        let is_full =
            open_bytes >= retention.bytes_max / u64::from(SEGMENTS) || open_for >= retention.age_max / SEGMENTS;
        let ends_segment = open_bytes > 0 && is_full;
        if ends_segment {
            self.row.segments.push_back(ChangeSegment { through: log.clock(), bytes: open_bytes, ended_at: age });
            self.row.open_bytes = 0;
        }
        let is_unsaved = |(at, bytes)| age - at >= UNSAVED_TIME_MAX || open_bytes >= bytes + UNSAVED_BYTES_MAX;
        if let Some(through) = self.trim(env) {
            let end = Position::end_of(through);
            remove_before(log, &keys::change(&end));
            self.row.complete_from = self.row.complete_from.map(|from| from.max(end.time));
            self.shrink_inheritance(log);
            self.save(env, log);
        } else if ends_segment || self.saved.is_none_or(is_unsaved) {
            self.save(env, log);
        }
        true
    }

    /// Gives the latest time of the segments that it has let go. Any reader can turn recording on, so only what a named consumer
    /// holds may take the room that writes need.
    fn trim(&mut self, env: &Env) -> Option<Timestamp> {
        let affordable = env.spare_bytes().saturating_sub(SPARE_BYTES_MIN).saturating_mul(BYTES_PER_SPARE_BYTE);
        let (HistoryRow { retention, age, .. }, mut bytes, mut through) = (&self.row, self.bytes(), None);
        let (retention, age) = (*retention, *age);
        let bytes_max = retention.bytes_max.saturating_add(self.inheritance.map_or(0, |it| it.bytes));
        while let Some(oldest) = self.row.segments.front() {
            let is_held = retention.held_from.is_some_and(|from| from <= oldest.through);
            let has_room = bytes - oldest.bytes < affordable.max(LATEST_BYTES);
            if bytes <= bytes_max && (is_held || has_room && age - oldest.ended_at < retention.age_max) {
                break;
            }
            (bytes, through) = (bytes - oldest.bytes, through.max(Some(oldest.through)));
            self.row.segments.pop_front();
        }
        through
    }

    fn save(&mut self, env: &Env, log: &mut Log) {
        self.row.term = env.term();
        self.saved = Some((self.row.age, self.row.open_bytes));
        log.append_record(keys::CHANGE_HISTORY, &self.row);
    }
}

/// Always from the very start: a commit that was decided late may have put rows beneath the last removal.
fn remove_before(log: &mut Log, end: &[u8]) {
    log.append(Mutation::DeleteRange { table: Table::Records, start: keys::CHANGES[0], end });
}
