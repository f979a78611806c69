//! Letting a retryable write go straight to its group, under a block of numbers that this router has reserved.
//!
//! Invariant: before a write is sent, three claim replicas hold its claim, or a reservation from this epoch that covers it. Failing
//! that it is in `reports`. So what is left after a loss bounds the numbers that may have run. A reservation is lowered only once it
//! has been taken out of this table, and never beneath a number that was sent under it.
//!
//! A router that dies leaves its reservations wide. So only a session that keeps writing is given one, and an idle one's is ended.

use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::{StreamExt, stream};
use waybill_document::Code;
use waybill_protocol::{
    Attempt, Claim, ClaimResult, Instant, Reservation, ReservationState, Rule, SessionId, TransactionId,
};

use super::epochs::Epoch;
use super::{Chore, Coordinator};
use crate::error::Cause;
use crate::runtime::Sharded;

const BLOCK: u64 = Reservation::NUMBERS_MAX;
const IDLE_MAX: Duration = Duration::from_secs(60);
/// About 40 MB. Further sessions claim each write.
const SESSIONS_PER_SHARD_MAX: usize = 3500;
const ENDINGS_IN_FLIGHT_MAX: usize = 64;

#[derive(Default)]
pub(crate) struct Writers {
    by_session: Sharded<SessionId, Writer>,
    /// A write that is sent under a reservation just after a loss is accepted would be taken for one from before.
    is_loss_pending: AtomicBool,
    is_leaving: AtomicBool,
}

/// A session that has lately sent a retryable write through this router.
struct Writer {
    used: Instant,
    first: u64,
    block: Option<Block>,
}

struct Block {
    name: Attempt,
    began_in: Epoch,
    /// What three claim replicas are known to hold, and an epoch from before they were asked.
    held: Option<(Range<u64>, Epoch)>,
    asked_end: u64,
    highest_sent: u64,
}

enum Cover {
    Reserved { renewal: Option<Reservation> },
    MustClaim(Option<Reservation>),
}

impl Block {
    fn extend_from(&mut self, number: u64) -> Reservation {
        self.asked_end = self.asked_end.max(number.saturating_add(BLOCK));
        Reservation { name: self.name, end: self.asked_end, state: ReservationState::Open }
    }

    fn end(self) -> Reservation {
        let used = if Rule::KeepUsedNumbers.holds() { self.highest_sent } else { self.asked_end - BLOCK };
        Reservation { name: self.name, end: used.saturating_add(1), state: ReservationState::Ended }
    }
}

impl Coordinator {
    /// Comes before a retryable write is sent. It fails only if the claim replicas are asked, and the number is spent.
    pub(crate) async fn cover_write(&self, id: TransactionId) -> Result<(), Cause> {
        // Only claims can show that a number in a blind bucket is new.
        if self.config().claims_always || self.may_be_blind(id.session) {
            return Box::pin(self.claim_for_write(id, None)).await;
        }
        match self.cover(id) {
            Cover::MustClaim(reservation) => return Box::pin(self.claim_for_write(id, reservation)).await,
            Cover::Reserved { renewal: None } => {}
            Cover::Reserved { renewal } => {
                let worker = self.clone();
                self.spawn(async move { _ = worker.claim_and_reserve(id, renewal).await });
            }
        }
        Ok(())
    }

    fn cover(&self, id: TransactionId) -> Cover {
        let (writers, used) = (&self.process().writers, self.now().instant);
        let mut shard = writers.by_session.shard(&id.session);
        let is_full = shard.len() >= SESSIONS_PER_SHARD_MAX && !shard.contains_key(&id.session);
        if is_full || writers.is_loss_pending.load(Relaxed) || writers.is_leaving.load(Relaxed) {
            return Cover::MustClaim(None);
        }
        let writer = shard.entry(id.session).or_insert(Writer { used, first: id.number, block: None });
        writer.used = used;
        if id.number <= writer.first {
            return Cover::MustClaim(None);
        }
        let new = || Block {
            name: self.new_attempt(),
            began_in: self.epochs().current(),
            held: None,
            asked_end: 0,
            highest_sent: id.number,
        };
        let block = writer.block.get_or_insert_with(new);
        block.highest_sent = block.highest_sent.max(id.number);
        let is_current = |epoch| !self.epochs().has_ended(epoch);
        if !block.held.as_ref().is_some_and(|(numbers, epoch)| numbers.contains(&id.number) && is_current(*epoch)) {
            return Cover::MustClaim(Some(block.extend_from(id.number)));
        }
        Cover::Reserved { renewal: (block.asked_end - id.number < BLOCK / 2).then(|| block.extend_from(id.number)) }
    }

    async fn claim_for_write(&self, id: TransactionId, reservation: Option<Reservation>) -> Result<(), Cause> {
        let reason = match self.claim_and_reserve(id, reservation).await {
            (ClaimResult::Granted, has_majority) => {
                if !has_majority {
                    self.note_unclaimed(id);
                }
                return Ok(());
            }
            (ClaimResult::Passed, _) => "this session has started a later one",
            _ => "a transaction has used it",
        };
        let message = format!("number {} cannot name a retryable write: {reason}", id.number);
        Err(Cause::new(Code::TransactionTooOld, message))
    }

    /// Returns as `claim_briefly` does.
    async fn claim_and_reserve(&self, id: TransactionId, reservation: Option<Reservation>) -> (ClaimResult, bool) {
        let epoch = self.epochs().current();
        let answer = self.claim_briefly(Claim::for_write(id, reservation)).await;
        if let (Some(Reservation { name, end, .. }), (ClaimResult::Granted, true)) = (reservation, answer)
            && let Some(writer) = self.process().writers.by_session.shard(&id.session).get_mut(&id.session)
            && let Some(block) = writer.block.as_mut().filter(|block| block.name == name)
        {
            block.held = Some((id.number..end, epoch));
        }
        answer
    }

    /// `None` unless this router still has it.
    pub(super) fn end_reservation(&self, session: SessionId, name: Attempt) -> Option<Reservation> {
        let mut shard = self.process().writers.by_session.shard(&session);
        shard.get_mut(&session)?.block.take_if(|block| block.name == name).map(Block::end)
    }

    pub(crate) fn is_any_group_usurped(&self) -> bool {
        self.directory().groups().into_iter().any(|group| self.is_usurped(group))
    }

    /// Once a second.
    pub(crate) fn tend_reservations(&self) {
        self.process().writers.is_loss_pending.store(self.is_any_group_usurped(), Relaxed);
        self.start_chore(Chore::EndReservations, async |worker| {
            worker.end_reservations_idle_for(IDLE_MAX).await;
            Ok(())
        });
    }

    /// For a router that is about to stop. It ends every reservation, and makes no more.
    pub fn stop_reserving(&self) {
        if !self.process().writers.is_leaving.swap(true, Relaxed) {
            let worker = self.clone();
            self.spawn(async move { worker.end_reservations_idle_for(Duration::ZERO).await });
        }
    }

    async fn end_reservations_idle_for(&self, span: Duration) {
        let (now, mut blocks) = (self.now().instant, Vec::new());
        for mut shard in self.process().writers.by_session.shards() {
            let idle = shard.extract_if(|_, writer| writer.used + span <= now);
            blocks.extend(idle.filter_map(|(session, writer)| Some((session, writer.block?))));
        }
        let end = async |(session, block): (SessionId, Block)| {
            let (id, began_in, ended) =
                (TransactionId { session, number: block.highest_sent }, block.began_in, block.end());
            let (_, has_majority) = self.claim_briefly(Claim::for_write(id, Some(ended))).await;
            // An acceptance may have copied it to the catalog while it was open, or may yet.
            if !has_majority || self.epochs().has_ended(began_in) {
                self.note_ended(session, ended);
            }
        };
        stream::iter(blocks).for_each_concurrent(ENDINGS_IN_FLIGHT_MAX, end).await;
    }
}
