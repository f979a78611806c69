//! What a transaction's client has been shown, and so whether its snapshot may move.
//!
//! Invariant: the snapshot may move only while every reply so far is of a kind that a move checks in full. There are two:
//!
//! - A query's result is a *reading*, which is made again at the new time.
//! - A write to the only document that its filter can match rests on that document's lock.
//!
//! Anything else *fixes* the snapshot, and a newer write is then a conflict, as in MongoDB. That is what happens unless a
//! command says otherwise: see `perform` and `Operation::succeed`. The few that do say so reach the groups only through
//! `Scan::open` and `Operation::send_round`, which note here what they return.

use std::sync::Arc;

use smallvec::SmallVec;
use waybill_catalog::Route;
use waybill_document::trusted;
use waybill_protocol::{Change, Document, GroupId, IndexId, Pin, Query, StatementResult};

/// Past this, checking the reads again would cost more than running the transaction again. A read counts once,
/// however many groups it asked, since running it again would ask them all too.
const READINGS_MAX: usize = 64;
/// Of their queries together, which are kept for as long as the transaction stays open.
const READINGS_BYTES_MAX: usize = 256 << 10;

#[derive(Default)]
pub(crate) struct ReadSet {
    readings: Vec<Reading>,
    is_fixed: bool,
    /// It has been shown something that is not among the readings, and that no lock holds.
    has_unlisted: bool,
}

pub(crate) struct Reading {
    pub(crate) route: Arc<Route>,
    pub(crate) query: Query,
    /// Each group that was asked.
    pub(crate) parts: SmallVec<[(GroupId, Option<Limit>); 1]>,
    hold: Hold,
}

/// What could keep a reading true until the commit, as it must be if the transaction shares a document.
pub(crate) enum Hold {
    Nothing,
    /// A read of one document, which its group can pin.
    Pin(Pin),
    /// The same, and the document was found, and locked as it was read.
    LockedPin(Pin),
    /// A write took whichever match came first, and has its lock. Any other would have done.
    Lock,
}

/// Which documents come within a limit depends on the index that they were read by.
#[derive(Clone, Copy)]
pub(crate) struct Limit {
    pub(crate) documents: u64,
    pub(crate) index: Option<IndexId>,
}

impl ReadSet {
    /// For a reply that no move could check.
    pub(crate) fn fix_snapshot(&mut self) {
        *self = Self { readings: Vec::new(), is_fixed: true, has_unlisted: true };
    }

    /// Absent if the snapshot is fixed.
    pub(crate) fn readings(&self) -> Option<&[Reading]> {
        (!self.is_fixed).then_some(&self.readings)
    }

    pub(super) fn bytes(&self) -> usize {
        self.readings.iter().map(|reading| size_of::<Reading>() + bytes_of(&reading.query)).sum()
    }

    pub(super) fn is_all_pinned(&self) -> bool {
        !self.has_unlisted && !self.readings.iter().any(|reading| matches!(reading.hold, Hold::Nothing))
    }

    pub(super) fn pins_in(&self, group: GroupId) -> impl Iterator<Item = (&Reading, &Pin)> {
        self.readings.iter().filter_map(move |reading| match &reading.hold {
            Hold::Pin(pin) | Hold::LockedPin(pin) if reading.parts[0].0 == group => Some((reading, pin)),
            _ => None,
        })
    }

    pub(super) fn pinning_groups(&self) -> impl Iterator<Item = GroupId> {
        let pinned = self.readings.iter().filter(|it| matches!(it.hold, Hold::Pin(_) | Hold::LockedPin(_)));
        pinned.map(|reading| reading.parts[0].0)
    }

    pub(super) fn note_query(
        &mut self,
        route: &Arc<Route>,
        query: &Query,
        parts: impl IntoIterator<Item = (GroupId, Option<Limit>)>,
        hold: Hold,
    ) {
        let fits = self.readings.len() < READINGS_MAX && self.bytes() + bytes_of(query) <= READINGS_BYTES_MAX;
        if !self.has_unlisted && fits {
            // A slice would keep the client's whole message.
            let copy = |part: &Document| Document::copy_from_slice(part);
            let Query { filter, sort, hint } = query;
            let query = Query { filter: copy(filter), sort: sort.as_ref().map(copy), hint: hint.as_ref().map(copy) };
            self.readings.push(Reading { route: route.clone(), query, parts: parts.into_iter().collect(), hold });
        } else if matches!(hold, Hold::Lock) {
            self.is_fixed = true;
        } else {
            self.fix_snapshot();
        }
    }

    /// A lock protects the document that a statement found, but not the absence of one, nor its coming first.
    pub(crate) fn note_result(
        &mut self,
        route: &Arc<Route>,
        group: GroupId,
        change: &Change,
        result: &StatementResult,
    ) {
        let matched = match result {
            StatementResult::Done { matched, .. } => *matched,
            StatementResult::Departed { result, .. } => return self.note_result(route, group, change, result),
            // These are not shown as they are: the statement is run again, or its documents become a scan's page.
            StatementResult::SearchTooLong | StatementResult::Next | StatementResult::Locked(_) => return,
            StatementResult::Failed(_)
            | StatementResult::Refused(_)
            | StatementResult::Missed
            | StatementResult::Bound(..)
            | StatementResult::TentativeMiss => {
                return self.fix_snapshot();
            }
        };
        let target = match change {
            Change::Update { target, .. } | Change::Delete { target, .. } => target,
            Change::Insert(_)
            | Change::InsertTwin(_)
            | Change::InsertBeside { .. }
            | Change::PutBack { .. }
            | Change::InsertUnmatched { .. }
            | Change::Lock { .. }
            | Change::WriteAs(_)
            | Change::Replicate(_)
            | Change::Fail(_)
            | Change::Reserve(_)
            | Change::Miss
            | Change::MissTentatively => {
                return;
            }
        };
        // The scan that named the document has been noted.
        if target.only.is_some() || matched && rests_on_its_lock(route, change) {
            return;
        }
        let hold = if matched && target.query.takes_any_match() { Hold::Lock } else { Hold::Nothing };
        self.note_query(route, &target.query, [(group, None)], hold);
    }

    /// For `note_found`.
    pub(crate) fn count(&self) -> usize {
        self.readings.len()
    }

    /// The readings after the first `count` were a write's search for any one match, which it is about to lock.
    pub(crate) fn note_found(&mut self, count: usize, is_the_only_match: bool) {
        if is_the_only_match {
            self.readings.truncate(count);
        }
        self.readings.iter_mut().skip(count).for_each(|reading| reading.hold = Hold::Lock);
    }
}

impl Reading {
    /// The group whose lock on one document, while it lasts, keeps this reading true. A lock does not keep a document first
    /// among several matches.
    pub(crate) fn locked_in(&self) -> Option<GroupId> {
        let is_kept =
            matches!(self.hold, Hold::LockedPin(_)) && self.route.names_one_document(trusted(&self.query.filter));
        is_kept.then(|| self.parts[0].0)
    }
}

fn bytes_of(query: &Query) -> usize {
    query.sort.iter().chain(&query.hint).chain([&query.filter]).map(Document::len).sum()
}

/// Whether the statement, if it matches, would have the same result at any later time for as long as it has its lock.
pub(crate) fn rests_on_its_lock(route: &Route, change: &Change) -> bool {
    match change {
        Change::Insert(_)
        | Change::InsertTwin(_)
        | Change::InsertBeside { .. }
        | Change::PutBack { .. }
        | Change::InsertUnmatched { .. }
        | Change::Reserve(_) => true,
        Change::Fail(_) | Change::Miss | Change::MissTentatively | Change::WriteAs(_) | Change::Replicate(_) => false,
        Change::Update { target, .. } | Change::Delete { target, .. } | Change::Lock { target, .. } => {
            target.only.is_some() || route.names_one_document(trusted(&target.query.filter))
        }
    }
}
