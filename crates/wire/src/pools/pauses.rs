//! How long a driver should pause, when one of its commands has been sent back.
//!
//! Left to itself it pauses for 5 ms at first, and half a second at most. Hundreds of reruns then fill its queue for
//! connections, and each statement of the holder waits behind them all. So each command that is sent back books a *slot*
//! after the last one's, and its driver pauses for a random part of the time until then, and until those who
//! are waiting have had their turns. In the long run an address's drivers are
//! sent back no more often than there are slots, however many transactions they have.

use std::ops::RangeInclusive;
use std::time::Duration;

use waybill_protocol::Instant;

use super::members::{Member, Pools};

/// About one transaction's turn at a busy document. It is also more than the slowest driver takes to be sent back and come again.
const SLOT: Duration = Duration::from_millis(4);
/// Beyond this, slots are longer. A crowd of thousands can use up its client's processor, and each router sees only part of it.
const GREAT_CROWD: Duration = Duration::from_secs(3);
/// No driver pauses for longer.
const PAUSES: RangeInclusive<Duration> = Duration::from_millis(20)..=Duration::from_secs(10);

/// For the clients at one address.
#[derive(Default)]
pub(super) struct Slots {
    booked_until: Instant,
}

/// Why a command is failing with an error after which its driver will try again.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Setback {
    GaveBack,
    Conflict,
    /// Its transaction had been aborted. Usually it has been sent back once already, and this is its driver's retry.
    Aborted,
}

impl Pools {
    /// What the driver is to be told as `baseBackoffMS`, if it is to pause.
    pub(super) fn backoff(&self, member: &Member, setback: Setback, now: Instant) -> Option<Duration> {
        let backoff = self.with_pool(member, |pool, crowd, slots| {
            // A driver doubles its backoff for its first retry, and again for its second.
            let doubled = match setback {
                Setback::Conflict | Setback::Aborted if !pool.is_exhausted(now) => return None,
                Setback::GaveBack | Setback::Conflict => 2,
                // If there is still no room, a second pause costs one request, where a rerun would cost three.
                Setback::Aborted if pool.is_full() => 4,
                Setback::Aborted => return None,
            };
            let slot = if slots.booked_until - now < GREAT_CROWD { SLOT } else { 3 * SLOT };
            slots.booked_until = (slots.booked_until.max(now) + slot).min(now + *PAUSES.end());
            let pause = slots.booked_until - now + SLOT * crowd.waiters as u32;
            Some(pause.clamp(*PAUSES.start(), *PAUSES.end()) / doubled)
        });
        backoff.flatten()
    }
}
