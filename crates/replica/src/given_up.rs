//! Writes that the group gave up when an operator vouched for an old disk.
//!
//! Invariant: a member sets aside every entry that may have been acknowledged before it cuts it from its log, or
//! replaces the store that holds it.
//!
//! Raft never cuts an acknowledged entry, unless someone has vouched since it was written. So vouching begins a new
//! *era* of terms, and an entry is in doubt exactly when a primary of a later era replaces it. That takes no message
//! or record of its own, and reaches a member that was away for any number of elections. It also keeps the group from
//! using a term a second time, which the old disk has forgotten: two different entries would then look the same.
//!
//! The disk may have forgotten an earlier vouching too, and then no member that answers can tell of that era. So an
//! era is also placed by the wall clock, which puts it above the earlier one, and by chance, which keeps the two apart
//! if the clock reads the same.

use bytes::Bytes;
use waybill_protocol::{LogIndex, MemberId, Term, Timestamp};
use waybill_storage::{GivenUp, Log, LogFiles, LogPosition, MarkFile, ReplicaStore, StoreError, TermHistory};

use crate::Replica;
use crate::message::Offer;

/// With the gap, less than a second's worth, so that vouchings a second apart are in order.
const ERA_SCATTER: u64 = 800_000;
/// No wall clock begins an era above this: it has 32 bits of seconds.
pub(crate) const ERA_BY_CLOCK_MAX: u64 = (1 << 32) * 1_000_000 + Term::ERA_GAP + ERA_SCATTER;

/// One term stands for one microsecond, so that terms stay exact as floating-point numbers, in metrics.
pub(crate) fn first_of_new_era(latest: Term, wall: Timestamp, draw: u64) -> Term {
    Term(latest.0.max(wall.to_unix().as_micros() as u64) + Term::ERA_GAP + draw % ERA_SCATTER)
}

/// Where a member's history parts from the group's.
#[derive(Clone, Copy)]
pub(crate) enum Parting {
    /// This is the first entry that the group lacks.
    At(LogIndex),
    /// The two logs do not reach back far enough to tell.
    Unknown,
}

impl Parting {
    fn first(self) -> Option<LogIndex> {
        match self {
            Self::At(first) => Some(first),
            Self::Unknown => None,
        }
    }

    /// Nothing if appending these would cut no entry.
    pub(crate) fn from_append<F: LogFiles>(
        log: &Log<F>,
        previous: LogPosition,
        entries: &[(Term, Bytes)],
    ) -> Option<Self> {
        let mut overlap = (previous.index.0 + 1..=log.end().index.0).map(LogIndex).zip(entries);
        let (first, _) = overlap.find(|(index, (term, _))| log.term(*index).is_some_and(|own| own != *term))?;
        (log.term(previous.index) == Some(previous.term)).then_some(Self::At(first))
    }

    /// Nothing if the other log holds all of this one.
    pub(crate) fn from_terms<F: LogFiles>(log: &Log<F>, others: &TermHistory) -> Option<Self> {
        let (base, end) = (log.base().index.0, log.end().index.0);
        let agrees = |index: &u64| *index == 0 || others.term(LogIndex(*index)) == log.term(LogIndex(*index));
        match (base..=end).rfind(agrees) {
            Some(last) => (last < end).then_some(Self::At(LogIndex(last + 1))),
            None => Some(Self::Unknown),
        }
    }
}

impl<S: ReplicaStore, F: LogFiles, M: MarkFile> Replica<S, F, M> {
    /// Whether someone has vouched between the history from `parting` on, and that of `term`.
    pub(crate) fn is_given_up(&self, parting: Parting, term: Term) -> bool {
        let own = parting.first().and_then(|first| self.log().term(first));
        term.was_vouched_since(own.unwrap_or(self.log().base().term))
    }

    /// Whether that member's checkpoint may hold writes which were given up. Its donor need not know that they were.
    ///
    /// One from before the last vouching is trusted only if it is the primary's, or is part of this member's own history
    /// and that is not in doubt.
    pub(crate) fn may_be_given_up(&self, donor: MemberId, offer: &Offer) -> bool {
        let last = LogPosition { term: offer.terms.term(offer.applied).unwrap_or_default(), index: offer.applied };
        let is_own = self.log_holds(last) && self.following.contradicted_in.is_none();
        self.term().was_vouched_since(last.term) && self.primary() != Some(donor) && !is_own
    }

    /// A store that was put back apart from its log, or copied, would otherwise be taken to have outlived the log.
    pub(crate) fn check_store_is_not_given_up(&self, applied: LogPosition) -> Result<LogPosition, StoreError> {
        let is_beside_log = applied.index >= self.log().base().index && !self.log_holds(applied);
        match is_beside_log && self.log().end().term.was_vouched_since(applied.term) {
            true => Err(StoreError::Damaged("it holds writes that the log has since given up".to_owned())),
            false => Ok(applied),
        }
    }

    /// Says whether the history from `parting` on may now be replaced with that of `term`. If not, the disk is full or
    /// failing, and the caller's work comes round again.
    pub(crate) fn set_aside_if_given_up(&mut self, parting: Parting, term: Term) -> bool {
        !self.is_given_up(parting, term) || self.set_aside(parting)
    }

    /// For a log that was found damaged, before anything is written over it. The member cannot know yet whether anyone has vouched.
    pub(crate) fn keep_remnants(&mut self, applied: LogIndex) {
        if let Err(error) = self.store.keep_remnants(self.log().remnants(applied)) {
            tracing::error!(%error, "what is left of the damaged log cannot be kept");
        }
    }

    /// Called at each tick. A primary of the same era has every write that was acknowledged.
    pub(crate) fn settle_remnants(&mut self) {
        if self.primary().is_some()
            && std::mem::take(&mut self.may_have_remnants)
            && let Err(error) = self.store.settle_remnants(self.term())
        {
            tracing::error!(%error, "what is left of a damaged log stays in store/remnants until the next start");
        }
    }

    pub(crate) fn set_aside(&mut self, parting: Parting) -> bool {
        let log = &self.raft.store().log;
        let (first, end) = (parting.first(), log.end());
        if self.applier.full {
            return false;
        }
        // Deltas rest on earlier entries, so those that the store lacks go too.
        let unapplied = LogIndex(self.applier.applied.index.0 + 1);
        let from = first.unwrap_or(unapplied).min(unapplied);
        let given_up = GivenUp { first, end };
        let kept = self.store.set_aside(given_up, &mut log.readable_from(from));
        if self.check(kept).is_none() {
            return false;
        }
        tracing::warn!(
            first = first.map(|first| first.0),
            last = end.index.0,
            "this member holds writes that the group has gone on without, as when an operator vouches for a disk. They may \
             have been acknowledged, and have been set aside: read them with `waybill given-up`"
        );
        self.counters.histories_set_aside += 1;
        true
    }
}
