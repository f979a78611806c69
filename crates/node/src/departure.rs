//! Giving up the lead without any client noticing: the shard drains, and only then does the replica hand over.
//!
//! New transactions wait while it drains, so one that dawdles must not hold them for long. A drain that runs out of
//! time is called off, and the next is given twice as long. One that is only for balance is not begun if a transaction
//! is dawdling already, and is called off as soon as it holds up many: a busy group cannot afford to wait.
//! For the same reason, a primary that leaves only for speed goes at the end of the first drain that holds up many.

use std::time::Duration;

use waybill_protocol::{Instant, MemberId};
use waybill_shard::Shard;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Reason {
    /// A router would like this secondary to lead. That is never worth a transaction.
    Balance(MemberId),
    /// This node is to stop or be replaced, or routers cannot reach it. In the end it goes whatever is still open.
    Leaving,
    /// A secondary's machine is quicker. It goes likewise, and sooner if its drain holds up many.
    Outpaced,
}

impl Reason {
    fn is_balance(self) -> bool {
        matches!(self, Self::Balance(_))
    }
}

#[derive(Default)]
pub(crate) struct Departure {
    reason: Option<Reason>,
    stage: Stage,
    /// Drains in this term that ran out of time.
    failures: u32,
}

#[derive(Clone, Copy, Default)]
enum Stage {
    #[default]
    Serving,
    Draining {
        until: Instant,
    },
    /// If it still leads then, the handover has failed.
    HandingOver {
        until: Instant,
    },
    Resting {
        until: Instant,
    },
}

const FIRST_DRAIN: Duration = Duration::from_millis(250);
const HANDOVER: Duration = Duration::from_millis(600);
/// The drains then add up to 3.75 s.
const DRAINS_BEFORE_LEAVING: u32 = 4;
const BALANCE_DOUBLINGS_MAX: u32 = 2;
/// About a tenth of a second's worth at a group's share of the peak.
const TURNED_AWAY_MAX: u32 = 400;
/// For each failure so far, up to a minute.
const BALANCE_REST: Duration = Duration::from_secs(5);

impl Departure {
    pub(crate) fn begin(&mut self, reason: Reason) {
        match (reason, self.reason) {
            (_, Some(Reason::Leaving)) if !matches!(self.stage, Stage::HandingOver { .. }) => {}
            (Reason::Leaving, _) => *self = Self { reason: Some(reason), ..Self::default() },
            (Reason::Outpaced, _) if self.is_idle() => *self = Self { reason: Some(reason), ..Self::default() },
            (Reason::Balance(_), _) if self.is_idle() => self.reason = Some(reason),
            (Reason::Balance(_) | Reason::Outpaced, _) => {}
        }
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.reason.is_none() && matches!(self.stage, Stage::Serving)
    }

    /// It has just failed to hand over, and another group should be asked.
    pub(crate) fn is_resting(&self) -> bool {
        matches!(self.stage, Stage::Resting { .. })
    }

    /// Returns the reason at the moment to hand over.
    pub(crate) fn advance(&mut self, shard: &mut Shard, now: Instant) -> Option<Reason> {
        if matches!(self.stage, Stage::Resting { until } if until <= now) {
            self.stage = Stage::Serving;
        }
        let reason = self.reason?;
        if matches!(self.stage, Stage::Serving) {
            let doublings = if reason.is_balance() { self.failures.min(BALANCE_DOUBLINGS_MAX) } else { self.failures };
            let length = FIRST_DRAIN * (1 << doublings.min(DRAINS_BEFORE_LEAVING - 1));
            self.stage = Stage::Draining { until: now + length };
            shard.set_draining(true);
            if reason.is_balance() && shard.oldest_open_began().is_some_and(|began| began + length < now) {
                self.stage = Stage::Draining { until: now };
            }
        }
        let holds_up_many = shard.turned_away() >= TURNED_AWAY_MAX;
        if let (Stage::Draining { until }, Reason::Balance(_)) = (&mut self.stage, reason)
            && holds_up_many
        {
            *until = now;
        }
        let is_last_chance = !reason.is_balance() && self.failures + 1 >= DRAINS_BEFORE_LEAVING
            || reason == Reason::Outpaced && holds_up_many;
        match self.stage {
            Stage::Draining { until } if shard.poll_drained() || until <= now && is_last_chance => {
                self.stage = Stage::HandingOver { until: now + HANDOVER };
                return Some(reason);
            }
            Stage::Draining { until } | Stage::HandingOver { until } if until <= now => {
                shard.set_draining(false);
                self.failures += 1;
                let gives_up = reason.is_balance() || matches!(self.stage, Stage::HandingOver { .. });
                let rest = if reason.is_balance() { BALANCE_REST * self.failures.min(12) } else { FIRST_DRAIN };
                (self.reason, self.stage) = (self.reason.filter(|_| !gives_up), Stage::Resting { until: now + rest });
            }
            _ => {}
        }
        None
    }

    pub(crate) fn poll_timeout(&self) -> Option<Instant> {
        match self.stage {
            Stage::Serving => None,
            Stage::Draining { until } | Stage::HandingOver { until } | Stage::Resting { until } => Some(until),
        }
    }
}
