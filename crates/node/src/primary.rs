//! One term as primary: carries the shard's entries and leadership checks to the replica, and their results back.

use std::collections::VecDeque;
use std::time::Duration;

use waybill_protocol::{Instant, LogIndex, Now, Term};
use waybill_replica::Replica;
use waybill_shard::{EntryNumber, Round, Shard};
use waybill_storage::{LogFiles, MarkFile, ReplicaStore, StoreError};

use crate::departure::Departure;

pub(crate) struct Primary {
    pub(crate) term: Term,
    pub(crate) shard: Shard,
    pub(crate) departure: Departure,
    /// Proposed and not yet majority-committed, oldest first.
    in_flight: VecDeque<Proposal>,
    /// Majority-committed and not yet in the store.
    unapplied: VecDeque<Proposal>,
    /// Whether the last entry was committed within `PACE`.
    is_brisk: bool,
    /// While an entry is in flight, the next waits until then.
    paced_until: Option<Instant>,
    confirming: Option<Round>,
}

struct Proposal {
    index: LogIndex,
    number: EntryNumber,
    proposed: Instant,
    /// A leadership check that began before it was proposed. A majority that takes the entry has answered that too.
    round: Option<Round>,
}

/// Each member syncs one batch at a time, so a second entry in flight would commit little sooner, and waiting for the
/// first lets entries grow with the load. But a slow network is filled, by not waiting longer than this.
const PACE: Duration = Duration::from_millis(4);
/// For a vote that a queue is waiting on. A busy document can pass only as many transactions as fit end to end.
const HURRIED_PACE: Duration = Duration::from_millis(1);
const HURRIED_IN_FLIGHT_MAX: usize = 3;

impl Primary {
    pub(crate) fn new(term: Term, shard: Shard) -> Self {
        Self {
            term,
            shard,
            departure: Departure::default(),
            in_flight: VecDeque::new(),
            unapplied: VecDeque::new(),
            is_brisk: true,
            paced_until: None,
            confirming: None,
        }
    }

    /// Only while the replica is still primary in this term, which makes its entries at these indexes ours.
    pub(crate) fn exchange<S: ReplicaStore, F: LogFiles, M: MarkFile>(
        &mut self,
        replica: &mut Replica<S, F, M>,
        now: Now,
    ) -> Result<(), StoreError> {
        while let Some(committed) = self.in_flight.pop_front_if(|it| it.index <= replica.majority_committed()) {
            self.shard.handle_committed(committed.number);
            committed.round.into_iter().for_each(|round| self.shard.handle_confirmed(round));
            self.is_brisk = now.instant - committed.proposed < PACE;
            self.unapplied.push_back(committed);
        }
        while let Some(applied) = self.unapplied.pop_front_if(|it| it.index <= replica.applied()) {
            self.shard.handle_applied(applied.number);
        }
        if let Some(round) = self.confirming.take_if(|_| !replica.is_confirming()) {
            self.shard.handle_confirmed(round);
        }
        self.shard.set_disk_full(replica.is_out_of_space());
        if self.shard.poll_timeout().is_some_and(|due| due <= now.instant) {
            self.shard.handle_timeout(replica.store(), now)?;
        }

        if self.shard.holds_up_others() && self.in_flight.len() < HURRIED_IN_FLIGHT_MAX {
            self.paced_until = self.in_flight.back().map(|last| last.proposed + HURRIED_PACE);
        }
        self.paced_until.take_if(|until| *until <= now.instant || self.in_flight.is_empty());
        if self.paced_until.is_none()
            && replica.may_propose()
            && let Some((number, entry)) = self.shard.take_entry(now)
        {
            let round = self.is_brisk.then(|| self.shard.take_confirmation()).flatten();
            self.in_flight.push_back(Proposal { index: replica.propose(entry), number, proposed: now.instant, round });
            self.paced_until = Some(now.instant + PACE);
        }
        // While entries flow briskly, a check waits for the next of them and costs no messages of its own.
        if self.confirming.is_none() && !(self.is_brisk && self.paced_until.is_some()) {
            self.confirming = self.shard.take_confirmation().inspect(|_| replica.confirm());
        }
        Ok(())
    }

    pub(crate) fn poll_timeout(&self) -> Option<Instant> {
        self.shard.poll_timeout().into_iter().chain(self.paced_until).chain(self.departure.poll_timeout()).min()
    }
}
