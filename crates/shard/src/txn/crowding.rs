//! Which open transactions give way when together they hold too much of a primary's memory.
//!
//! Invariant: between requests, open transactions hold at most `open_bytes_max`, or twice what one that is spared
//! holds.
//!
//! Nothing waits for room, since those that fill it may be waiting themselves. Ordinary transactions and large ones are
//! kept apart, and whichever kind holds more gives way, so neither can crowd out the other. The oldest of each kind is
//! spared, and a rerun keeps its age, so one that is run again and again gets through in the end.

use std::time::Duration;

use waybill_protocol::{AbortReason, Attempt, Instant};

use crate::env::Env;
use crate::env::budget::KEYS_PER_ROW;
use crate::log::Log;
use crate::txn::open::OpenTransactions;
use crate::txn::{Transactions, Waiters};

const ORDINARY_BYTES_MAX: usize = 128 << 10;
/// One whose client has been quiet for this long goes first, so that those left open cannot keep new ones out.
const IDLE: Duration = Duration::from_secs(1);

impl Transactions {
    /// Not while a request runs, which may be about to wait for one of their locks.
    pub(crate) fn make_room_among_open(&mut self, env: &mut Env, log: &Log, waiters: &mut impl Waiters) {
        let bytes_max = env.config().open_bytes_max;
        if self.open.bytes() > bytes_max {
            env.charge(self.open.len() / KEYS_PER_ROW);
            // More than is needed, so that they are not all looked at again for the next request.
            for attempt in victims(&self.open, bytes_max - bytes_max / 16, env.now().instant) {
                self.abort_open(env, log, waiters, attempt, AbortReason::CrowdedOut);
            }
        }
    }
}

fn victims(transactions: &OpenTransactions, bytes_left_max: usize, now: Instant) -> Vec<Attempt> {
    let mut kinds = [false, true].map(|is_large| {
        let of_kind = transactions.iter().filter(|(_, open)| is_large == (open.counted_bytes() > ORDINARY_BYTES_MAX));
        let mut line: Vec<_> = of_kind.collect();
        let bytes: usize = line.iter().map(|(_, open)| open.counted_bytes()).sum();
        let oldest = line.iter().map(|&(attempt, open)| (open.age, attempt)).min();
        line.retain(|&(attempt, open)| Some((open.age, attempt)) != oldest);
        line.sort_unstable_by_key(|&(attempt, open)| (now - open.answered >= IDLE, open.age, attempt));
        (bytes, line)
    });
    let mut victims = Vec::new();
    while kinds[0].0 + kinds[1].0 > bytes_left_max
        && let Some((bytes, line)) = kinds.iter_mut().max_by_key(|(bytes, _)| *bytes)
        && let Some((attempt, open)) = line.pop()
    {
        *bytes -= open.counted_bytes();
        victims.push(attempt);
    }
    victims
}
