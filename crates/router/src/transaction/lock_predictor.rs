//! Which reads are usually followed by writes to the same documents, and so do best to lock them at once.
//!
//! It works as a processor's two-level branch predictor does. A table of counters is indexed by a hash of the query's shape, and
//! of what became of the session's last read of that shape. So readers and writers who use one filter are told apart, if
//! they keep to their sessions. No answer rests on it: a wrong guess, or two kinds that share a counter, costs only time.

use std::hash::{Hash, Hasher};
use std::ops::RangeInclusive;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI16, AtomicU16};
use std::time::Duration;

use bson::{RawBsonRef, RawDocument};
use rustc_hash::FxHasher;
use smallvec::SmallVec;
use waybill_document::{Filter, field, trusted};
use waybill_protocol::{CollectionId, Document, Instant, Locked, Query, SessionId};

const COUNTERS: usize = 4096;
const HISTORIES: usize = 1 << 16;
const FILTER_BYTES_MAX: usize = 1024;
/// As many again are watched, if each is the transaction's first of its kind.
const READS_WATCHED_MAX: usize = 16;
const SCORE_MAX: i16 = 64;
/// A needless lock holds others up, so a shape must be right about nine times in ten.
const MISS: i16 = 8;
const CONFLICT: i16 = 4;
/// Without locks, writes to other documents of the collection can pass for hits. So a shape that locks showed to be wrong
/// is tried again only after many more.
const SCORE_DISPROVED: i16 = -1000;
/// A write counts for two misses. So a contended document is locked by a kind of which a third are writers.
const HABITS: RangeInclusive<i16> = -3..=8;
const HABIT_DISPROVED: i16 = -32;
/// At the upper end, a lock is left to lapse in its group.
const GRACE_MICROS: RangeInclusive<u16> = 1000..=32_000;

pub(crate) struct LockPredictor {
    counters: Vec<Counters>,
    /// By session and shape. Each is a `History` under a tag, which tells it from another's in the same place.
    histories: Vec<AtomicU16>,
    /// The score from which a kind locks any document.
    threshold: i16,
}

struct Counters {
    score: AtomicI16,
    /// While this is positive, the kind locks a document that its group calls contended.
    habit: AtomicI16,
    /// How long its client may take to write. Each wasted lock takes an eighth off, and each write that comes too late adds
    /// a quarter. So nearly two readers are cut short for each writer that is.
    grace_micros: AtomicU16,
}

/// What became of a session's last read of a shape.
#[derive(Clone, Copy, PartialEq)]
enum History {
    WrittenOrUnknown,
    Unwritten,
    /// A write followed it, and lost a conflict. So the next is probably that transaction's rerun.
    Conflicted,
}

/// A query without its values, and its session's history.
#[derive(Clone, Copy)]
pub(crate) struct Kind {
    counters: usize,
    history: History,
    history_at: usize,
    tag: u16,
}

/// One transaction's reads, and how much of each it has yet to write.
#[derive(Default)]
pub(crate) struct WatchedReads(SmallVec<[WatchedRead; 2]>);

struct WatchedRead {
    kind: Kind,
    collection: CollectionId,
    /// Absent if it is long.
    filter: Option<Document>,
    unwritten: Unwritten,
    at: Instant,
    /// A write came after it that may have been to the same document.
    was_followed: bool,
    /// Its locks were given up when its grace was over.
    was_released: bool,
}

pub(crate) enum Unwritten {
    /// The router has not seen the whole documents, so it only counts statements.
    Count(u64),
    Locked(Vec<Document>),
}

impl LockPredictor {
    pub(crate) fn new(threshold: u8) -> Self {
        let counters = |_| Counters { score: 0.into(), habit: 0.into(), grace_micros: (*GRACE_MICROS.end()).into() };
        Self {
            counters: (0..COUNTERS).map(counters).collect(),
            histories: (0..HISTORIES).map(|_| 0.into()).collect(),
            threshold: threshold.into(),
        }
    }

    /// `traits` are whatever else tells a report's query from the same one in a move.
    pub(crate) fn kind(&self, session: SessionId, query: &Query, traits: impl Hash) -> Kind {
        let mut hasher = FxHasher::default();
        traits.hash(&mut hasher);
        if query.filter.len() <= FILTER_BYTES_MAX {
            hash_names(trusted(&query.filter), &mut hasher);
        }
        let shape = hasher.finish() as usize;
        session.hash(&mut hasher);
        let (history_at, tag) = (hasher.finish() as usize % HISTORIES, (hasher.finish() >> 32) as u16 & !3);
        let stored = self.histories[history_at].load(Relaxed);
        let history = [History::Unwritten, History::Conflicted].into_iter().find(|&it| stored == tag | it as u16);
        let history = history.unwrap_or(History::WrittenOrUnknown);
        Kind { counters: (shape ^ usize::from(history == History::Unwritten)) % COUNTERS, history, history_at, tag }
    }

    pub(crate) fn expects_writes(&self, kind: Kind, query: &Query) -> bool {
        query.filter.len() <= FILTER_BYTES_MAX && self.counters[kind.counters].score.load(Relaxed) >= self.threshold
    }

    /// Whether a read is to lock a document that others are reading and then writing.
    pub(crate) fn may_write(&self, kind: Kind) -> bool {
        let habit = self.counters[kind.counters].habit.load(Relaxed);
        habit > 0 || kind.history == History::Conflicted && HABITS.contains(&habit) || self.threshold == 0
    }

    /// Absent unless the kind has lately kept locks that it did not use.
    pub(super) fn grace(&self, kind: Kind) -> Option<Duration> {
        let micros = self.counters[kind.counters].grace_micros.load(Relaxed);
        (micros < *GRACE_MICROS.end()).then(|| Duration::from_micros(micros.into()))
    }

    /// From a transaction that its client has ended.
    pub(crate) fn learn(&self, reads: &WatchedReads, now: Instant) {
        for read in &reads.0 {
            let Counters { score, habit, grace_micros } = &self.counters[read.kind.counters];
            let is_locked = matches!(read.unwritten, Unwritten::Locked(_));
            let is_disproved = is_locked && read.was_followed;
            let is_any_written = reads.0.iter().any(|it| it.kind.counters == read.kind.counters && it.is_written());
            // With no threshold there is nothing to learn.
            if self.threshold > 0 {
                change(score, |old| match old {
                    _ if read.is_written() => SCORE_MAX.min(old + 1),
                    _ if is_disproved && old >= self.threshold && old - MISS < self.threshold => SCORE_DISPROVED,
                    _ => (old - MISS).max(old.min(0)),
                });
            }
            change(habit, |old| match old {
                _ if is_any_written => (old + 2).min(*HABITS.end()),
                _ if is_disproved => HABIT_DISPROVED,
                _ => (old - 1).max(old.min(*HABITS.start())),
            });
            let grace = grace_micros.load(Relaxed);
            if read.is_written() {
                self.lengthen_grace_if_late(read);
            } else if is_locked && now - read.at >= Duration::from_micros(grace.into()) {
                grace_micros.store((grace - grace / 8).max(*GRACE_MICROS.start()), Relaxed);
            }
            self.remember(read.kind, if is_any_written { History::WrittenOrUnknown } else { History::Unwritten });
        }
    }

    /// On a busy document, transactions that read without a lock may never get as far as a commit.
    pub(super) fn learn_from_conflict(&self, reads: &WatchedReads) {
        for read in reads.0.iter().filter(|read| read.was_followed) {
            let Counters { score, habit, .. } = &self.counters[read.kind.counters];
            match read.unwritten {
                Unwritten::Count(0..Locked::DOCUMENTS_MAX) => change(score, |old| SCORE_MAX.min(old + CONFLICT)),
                Unwritten::Locked(_) if read.is_written() => self.lengthen_grace_if_late(read),
                _ => continue,
            }
            change(habit, |old| (old + 2).min(*HABITS.end()));
            self.remember(read.kind, History::Conflicted);
        }
    }

    fn lengthen_grace_if_late(&self, read: &WatchedRead) {
        if read.was_released {
            let grace_micros = &self.counters[read.kind.counters].grace_micros;
            grace_micros.store((grace_micros.load(Relaxed) / 4 * 5).min(*GRACE_MICROS.end()), Relaxed);
        }
    }

    fn remember(&self, kind: Kind, history: History) {
        if history != kind.history {
            self.histories[kind.history_at].store(kind.tag | history as u16, Relaxed);
        }
    }
}

/// Threads should not fight over a counter that has settled. An update that another overwrites does no harm.
fn change(counter: &AtomicI16, new: impl FnOnce(i16) -> i16) {
    let old = counter.load(Relaxed);
    if let Some(new) = Some(new(old)).filter(|&new| new != old) {
        counter.store(new, Relaxed);
    }
}

fn hash_names(document: &RawDocument, hasher: &mut FxHasher) {
    for (name, value) in document.iter().flatten() {
        name.as_str().hash(hasher);
        match value {
            RawBsonRef::Document(inner) => hash_names(inner, hasher),
            RawBsonRef::Array(branches) if matches!(name.as_str(), "$and" | "$or" | "$nor") => {
                branches.into_iter().flatten().filter_map(|it| it.as_document()).for_each(|it| hash_names(it, hasher));
            }
            _ => {}
        }
    }
}

impl WatchedRead {
    fn is_written(&self) -> bool {
        match &self.unwritten {
            Unwritten::Count(count) => *count == 0,
            Unwritten::Locked(documents) => documents.is_empty(),
        }
    }
}

impl WatchedReads {
    /// Returns the read's place, if it is watched.
    pub(crate) fn note_read(
        &mut self,
        kind: Kind,
        collection: CollectionId,
        query: &Query,
        unwritten: Unwritten,
        at: Instant,
    ) -> Option<usize> {
        let unwritten = match unwritten {
            // Finding nothing says nothing.
            Unwritten::Count(0) => return None,
            Unwritten::Count(count) if count > Locked::DOCUMENTS_MAX => Unwritten::Count(u64::MAX),
            Unwritten::Locked(documents) if self.bytes() + bytes_of(&documents) > 2 * Locked::BYTES_MAX => return None,
            other => other,
        };
        let is_new = || self.0.iter().all(|read| read.kind.counters != kind.counters);
        (self.0.len() < READS_WATCHED_MAX || self.0.len() < 2 * READS_WATCHED_MAX && is_new()).then(|| {
            // A slice would keep its whole message.
            let filter = (query.filter.len() <= FILTER_BYTES_MAX).then(|| Document::copy_from_slice(&query.filter));
            let (was_followed, was_released) = (false, false);
            self.0.push(WatchedRead { kind, collection, filter, unwritten, at, was_followed, was_released });
            self.0.len() - 1
        })
    }

    /// Returns whether the read's locks are to be given up, as they are if no write has followed it.
    pub(super) fn end_grace(&mut self, place: usize) -> bool {
        let read = &mut self.0[place];
        read.was_released = !read.was_followed;
        read.was_released
    }

    fn bytes(&self) -> usize {
        let bytes = |read: &WatchedRead| {
            if let Unwritten::Locked(documents) = &read.unwritten { bytes_of(documents) } else { 0 }
        };
        self.0.iter().map(bytes).sum()
    }

    pub(crate) fn note_write(&mut self, collection: CollectionId, query: &Query) {
        for read in self.0.iter_mut().filter(|read| read.collection == collection) {
            if query.filter.len() <= FILTER_BYTES_MAX
                && read.filter.as_ref().is_some_and(|it| disagree(it, &query.filter))
            {
                continue;
            }
            read.was_followed = true;
            match &mut read.unwritten {
                Unwritten::Count(count) => *count = count.saturating_sub(1),
                Unwritten::Locked(documents) if documents.is_empty() || query.filter.len() > FILTER_BYTES_MAX => {}
                Unwritten::Locked(documents) => {
                    let Ok(filter) = Filter::parse(trusted(&query.filter)) else { return };
                    documents.retain(|document| filter.matches(trusted(document)) != Ok(true));
                }
            }
        }
    }
}

/// Whether two filters plainly ask for different values of one field.
fn disagree(one: &[u8], other: &[u8]) -> bool {
    let is_plain = |value: &RawBsonRef<'_>| !matches!(value, RawBsonRef::Document(_) | RawBsonRef::Array(_));
    one != other
        && trusted(one).iter().flatten().filter(|(_, value)| is_plain(value)).any(|(name, value)| {
            field(trusted(other), name.as_str())
                .is_some_and(|it| it.element_type() == value.element_type() && it != value)
        })
}

fn bytes_of(documents: &[Document]) -> usize {
    documents.iter().map(Document::len).sum()
}

#[cfg(test)]
mod tests {
    use bson::rawdoc;

    use super::*;

    const STOCK: CollectionId = CollectionId(1);
    /// Stands for another document, whose filter does not show that it is another.
    const BY_NAME: i32 = -1;

    fn by_id(id: i32) -> Query {
        Query { filter: rawdoc! { "_id": id }.into_bytes().into(), sort: None, hint: None }
    }

    /// The transaction reads document 0, and a second later may write one. Returns whether the read locked.
    fn run(predictor: &LockPredictor, session: u8, is_contended: bool, writes: Option<i32>) -> bool {
        let (kind, mut reads) = (predictor.kind(SessionId([session; 16]), &by_id(0), STOCK), WatchedReads::default());
        let locks = predictor.expects_writes(kind, &by_id(0)) || is_contended && predictor.may_write(kind);
        let unwritten = if locks { Unwritten::Locked(vec![by_id(0).filter]) } else { Unwritten::Count(1) };
        reads.note_read(kind, STOCK, &by_id(0), unwritten, Instant::default());
        let by_name = Query { filter: rawdoc! { "name": "a" }.into_bytes().into(), ..by_id(0) };
        writes
            .into_iter()
            .for_each(|id| reads.note_write(STOCK, &if id == BY_NAME { by_name.clone() } else { by_id(id) }));
        predictor.learn(&reads, Instant(Duration::from_secs(1)));
        locks
    }

    fn locks_among(predictor: &LockPredictor, transactions: usize, is_contended: bool, writes: Option<i32>) -> usize {
        (0..transactions).filter(|_| run(predictor, 1, is_contended, writes)).count()
    }

    #[test]
    fn only_a_read_whose_own_documents_are_written_keeps_locking() {
        assert_eq!(locks_among(&LockPredictor::new(16), 1000, false, Some(0)), 1000 - 16);
        assert_eq!(locks_among(&LockPredictor::new(16), 1000, false, Some(BY_NAME)), 1);
        assert!(locks_among(&LockPredictor::new(16), 1000, true, Some(BY_NAME)) < 130);
        assert_eq!(locks_among(&LockPredictor::new(16), 1000, true, Some(1)), 0);
    }

    #[test]
    fn a_kind_locks_a_contended_document_only_while_its_habit_is_to_write() {
        let predictor = LockPredictor::new(16);
        assert_eq!(locks_among(&predictor, 100, true, None), 0);
        assert!(locks_among(&predictor, 100, true, Some(0)) >= 97);
        assert_eq!(locks_among(&predictor, 100, true, None), 1);
    }

    #[test]
    fn sessions_that_only_read_are_told_from_those_that_write_by_the_same_filter() {
        let predictor = LockPredictor::new(16);
        let round = |_| (run(&predictor, 1, true, Some(0)), run(&predictor, 2, true, None));
        assert!((0..100).map(round).skip(2).all(|locks| locks == (true, false)));
    }
}
