//! Which reads are usually followed by writes to the same documents, and so do best to lock them at once.
//!
//! It works as a processor's branch predictor does, with a table of counters indexed by a hash of the query's shape.
//! No answer rests on it: a wrong guess, or two shapes that share a counter, costs only time.

use std::hash::{Hash, Hasher};
use std::sync::atomic::AtomicI16;
use std::sync::atomic::Ordering::Relaxed;

use bson::{RawBsonRef, RawDocument};
use rustc_hash::FxHasher;
use smallvec::SmallVec;
use waybill_document::{Filter, trusted};
use waybill_protocol::{CollectionId, Document, Locked, Query};

const COUNTERS: usize = 4096;
const FILTER_BYTES_MAX: usize = 1024;
const READS_WATCHED_MAX: usize = 16;
const SCORE_MAX: i16 = 64;
/// A needless lock holds others up, so a shape must be right about nine times in ten.
const MISS: i16 = 8;
const CONFLICT: i16 = 4;
/// Without locks, writes to other documents of the collection pass for hits. So a shape that locks showed to be wrong
/// is tried again only after many more.
const SCORE_DISPROVED: i16 = -1000;

pub(crate) struct LockPredictor {
    scores: Vec<AtomicI16>,
    /// The score from which a shape locks.
    threshold: i16,
}

/// A query without its values.
#[derive(Clone, Copy)]
pub(crate) struct ReadShape(usize);

/// One transaction's reads, and how much of each it has yet to write.
#[derive(Default)]
pub(crate) struct WatchedReads(SmallVec<[WatchedRead; 2]>);

struct WatchedRead {
    shape: ReadShape,
    collection: CollectionId,
    unwritten: Unwritten,
    /// A write to the same collection came after it.
    was_followed: bool,
}

pub(crate) enum Unwritten {
    /// The router has not seen the whole documents, so it only counts statements.
    Count(u64),
    Locked(Vec<Document>),
}

impl LockPredictor {
    pub(crate) fn new(threshold: u8) -> Self {
        Self { scores: (0..COUNTERS).map(|_| AtomicI16::new(0)).collect(), threshold: threshold.into() }
    }

    pub(crate) fn expects_writes(&self, shape: ReadShape) -> bool {
        self.scores[shape.0].load(Relaxed) >= self.threshold
    }

    /// From a transaction that its client has ended.
    pub(crate) fn learn(&self, reads: &WatchedReads) {
        for WatchedRead { shape, unwritten, .. } in &reads.0 {
            let old = self.scores[shape.0].load(Relaxed);
            let new = match unwritten {
                Unwritten::Count(0) => old + 1,
                Unwritten::Count(_) => (old - MISS).max(old.min(0)),
                Unwritten::Locked(documents) if documents.is_empty() => old + 1,
                Unwritten::Locked(_) if old >= self.threshold && old - MISS < self.threshold => SCORE_DISPROVED,
                Unwritten::Locked(_) => (old - MISS).max(old.min(0)),
            };
            // With no threshold there is nothing to learn. And threads should not fight over a counter that has settled.
            if self.threshold > 0 && new.min(SCORE_MAX) != old {
                self.scores[shape.0].store(new.min(SCORE_MAX), Relaxed);
            }
        }
    }

    /// On a busy document, transactions that read without a lock may never get as far as a commit.
    pub(super) fn learn_from_conflict(&self, reads: &WatchedReads) {
        for read in reads.0.iter().filter(|read| read.was_followed) {
            if let Unwritten::Count(0..Locked::DOCUMENTS_MAX) = read.unwritten {
                let score = &self.scores[read.shape.0];
                score.store((score.load(Relaxed) + CONFLICT).min(SCORE_MAX), Relaxed);
            }
        }
    }
}

impl ReadShape {
    /// Whether the transaction `has_written` tells a report's query from the same one in a move.
    pub(crate) fn of(collection: CollectionId, query: &Query, projection: &[u8], has_written: bool) -> Option<Self> {
        (query.filter.len() <= FILTER_BYTES_MAX).then(|| {
            let mut hasher = FxHasher::default();
            (collection, projection, has_written).hash(&mut hasher);
            hash_names(trusted(&query.filter), &mut hasher);
            Self(hasher.finish() as usize % COUNTERS)
        })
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

impl WatchedReads {
    pub(crate) fn note_read(&mut self, shape: ReadShape, collection: CollectionId, unwritten: Unwritten) {
        let unwritten = match unwritten {
            // Finding nothing says nothing.
            Unwritten::Count(0) => return,
            Unwritten::Count(count) if count > Locked::DOCUMENTS_MAX => Unwritten::Count(u64::MAX),
            Unwritten::Locked(documents) if self.bytes() + bytes_of(&documents) > 2 * Locked::BYTES_MAX => return,
            other => other,
        };
        if self.0.len() < READS_WATCHED_MAX {
            self.0.push(WatchedRead { shape, collection, unwritten, was_followed: false });
        }
    }

    fn bytes(&self) -> usize {
        let bytes = |read: &WatchedRead| {
            if let Unwritten::Locked(documents) = &read.unwritten { bytes_of(documents) } else { 0 }
        };
        self.0.iter().map(bytes).sum()
    }

    pub(crate) fn note_write(&mut self, collection: CollectionId, query: &Query) {
        for read in self.0.iter_mut().filter(|read| read.collection == collection) {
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

fn bytes_of(documents: &[Document]) -> usize {
    documents.iter().map(Document::len).sum()
}

#[cfg(test)]
mod tests {
    use bson::rawdoc;

    use super::*;

    const STOCK: CollectionId = CollectionId(1);

    fn by_id(id: i32) -> Query {
        Query { filter: rawdoc! { "_id": id }.into_bytes().into(), sort: None, hint: None }
    }

    /// Each transaction reads one document and writes another, or the same. Returns how many of the reads locked.
    fn locks_among(transactions: i32, distance: i32) -> usize {
        let lock_predictor = LockPredictor::new(16);
        let locks = |&id: &i32| {
            let (shape, mut reads) = (ReadShape::of(STOCK, &by_id(id), &[], false).unwrap(), WatchedReads::default());
            let locks = lock_predictor.expects_writes(shape);
            reads.note_read(
                shape,
                STOCK,
                if locks { Unwritten::Locked(vec![by_id(id).filter]) } else { Unwritten::Count(1) },
            );
            reads.note_write(STOCK, &by_id(id + distance));
            lock_predictor.learn(&reads);
            locks
        };
        (0..transactions).filter(locks).count()
    }

    #[test]
    fn only_a_read_whose_own_documents_are_written_keeps_locking() {
        assert_eq!(locks_among(1000, 0), 1000 - 16);
        assert_eq!(locks_among(1000, 1), 1);
    }
}
