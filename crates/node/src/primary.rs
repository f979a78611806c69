//! One term as primary: carries the shard's entries and leadership checks to the replica, and their results back.

use std::collections::VecDeque;
use std::time::Duration;

use waybill_protocol::{Instant, LogIndex, Now, Term};
use waybill_replica::Replica;
use waybill_shard::{EntryNumber, Round, Shard};
use waybill_storage::{Batch, LogFiles, MarkFile, ReplicaStore, StoreError};

use crate::departure::Departure;
use crate::pace::Pace;

const COMMITS_TO_RISE: u32 = 32;

pub(crate) struct Primary {
    pub(crate) term: Term,
    pub(crate) shard: Shard,
    pub(crate) departure: Departure,
    /// Proposed and not yet majority-committed, oldest first.
    in_flight: VecDeque<Proposal>,
    /// Majority-committed and not yet in the store.
    unapplied: VecDeque<Proposal>,
    pace: Pace,
    /// It falls at once, and rises by degrees.
    pub(crate) commit_time: Duration,
    confirming: Option<Round>,
    /// What was majority-committed at some time, until every member has it.
    unlevel: Option<(Instant, LogIndex)>,
}

struct Proposal {
    index: LogIndex,
    number: EntryNumber,
    operations: u32,
    proposed: Instant,
    /// A leadership check that began before it was proposed. A majority that takes the entry has answered that too.
    round: Option<Round>,
}

impl Primary {
    pub(crate) fn new(term: Term, mut shard: Shard) -> Self {
        shard.set_level_at(Instant::default());
        Self {
            term,
            shard,
            departure: Departure::default(),
            in_flight: VecDeque::new(),
            unapplied: VecDeque::new(),
            pace: Pace::default(),
            commit_time: Duration::ZERO,
            confirming: None,
            unlevel: None,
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
            self.pace.note_committed(now.instant, committed.proposed, committed.operations, self.in_flight.is_empty());
            let took = now.instant - committed.proposed;
            self.commit_time = took.min(self.commit_time + took / COMMITS_TO_RISE);
            self.unapplied.push_back(committed);
        }
        // All at once, since the overlay removes many rows in one pass.
        if let Some(applied) =
            std::iter::from_fn(|| self.unapplied.pop_front_if(|it| it.index <= replica.applied())).last()
        {
            self.shard.handle_applied(applied.number);
        }
        if let Some(round) = self.confirming.take_if(|_| !replica.is_confirming()) {
            self.shard.handle_confirmed(round);
        }
        self.unlevel.get_or_insert((now.instant, replica.majority_committed()));
        if let Some((at, _)) = self.unlevel.take_if(|(_, index)| replica.is_in_every_secondary(*index)) {
            self.shard.set_level_at(at);
        }
        self.shard.set_now(now);
        self.shard.set_disk_full(replica.is_out_of_space());
        self.shard.set_room(replica.room_bytes());
        self.shard.set_spare(replica.spare_bytes());
        self.shard.set_room_for_claim_results(replica.last_room_bytes());
        if self.shard.poll_timeout().is_some_and(|due| due <= now.instant) {
            self.shard.handle_timeout(replica.store(), now)?;
        }
        self.shard.note_break();

        let is_contended = self.shard.holds_up_others();
        let is_hurried =
            is_contended || self.shard.holds_up_a_transaction() && self.pace.has_ration_to_spare(now.instant);
        if is_hurried {
            self.pace.hurry(self.in_flight.len());
        }
        if self.pace.may_propose(now.instant)
            && replica.may_propose()
            && let Some((number, entry)) = self.shard.take_entry(now)
        {
            let round = self.pace.is_brisk().then(|| self.shard.take_confirmation()).flatten();
            let (operations, proposed) = (Batch::operations(&entry), now.instant);
            // Any other entry reaches the second secondary in a batch, which halves the packets between members.
            if is_contended {
                replica.hurry_next_entry();
            }
            self.in_flight.push_back(Proposal { index: replica.propose(entry), number, operations, proposed, round });
            self.pace.note_proposed(proposed, is_hurried);
        }
        // While entries flow briskly, a check waits for the next of them and costs no messages of its own.
        if self.confirming.is_none() && !(self.pace.is_brisk() && self.pace.poll_timeout().is_some()) {
            self.confirming = self.shard.take_confirmation().inspect(|_| replica.confirm());
        }
        Ok(())
    }

    pub(crate) fn poll_timeout(&self) -> Option<Instant> {
        self.shard.poll_timeout().into_iter().chain(self.pace.poll_timeout()).chain(self.departure.poll_timeout()).min()
    }
}
