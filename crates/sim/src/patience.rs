//! Whether clients give up on a request.
//!
//! One that gives up hangs up, and its router then drops the request. That hides a request which would never have ended,
//! so every seed of a workload has two twins whose clients wait.

use std::time::Duration;

use crate::client::frame;
use crate::dice::seconds;
use crate::world::Shape;

/// Add this to a seed for the same kinds of fault, and clients that wait for as long as their connection lasts. Once the faults
/// are over, each request must end of its own accord.
pub const PATIENT_SEEDS: u64 = 10_000_000_000;
/// Add this for such clients and no faults. Each request must end while all the other clients are still at work.
pub const CALM_SEEDS: u64 = 20_000_000_000;

/// Twice the limit, so that a request cannot be saved by the others' stopping, unless it was made late.
pub(crate) const CALM_LASTS: Duration = seconds(10);

/// These wait for moves, whose time goes by their size, and which are slow beside other work. `Shift::check_tidy` sees
/// that each move ends.
const MOVES: [&str; 4] = ["moveChunk", "moveRange", "moveCollection", "shardCollection"];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Patience {
    #[default]
    GivesUp,
    Waits,
    WaitsInCalm,
}

impl Patience {
    /// Also returns the seed whose twin this is.
    pub(crate) fn of(seed: u64) -> (Self, u64) {
        match seed {
            CALM_SEEDS.. => (Self::WaitsInCalm, seed - CALM_SEEDS),
            PATIENT_SEEDS.. => (Self::Waits, seed - PATIENT_SEEDS),
            _ => (Self::GivesUp, seed),
        }
    }

    /// Routers wait too, for as long as they would in a real cluster.
    pub(crate) fn adapt(self, mut shape: Shape) -> Shape {
        if self != Self::GivesUp {
            shape.router.election_wait = waybill_router::Config::new(Vec::new()).election_wait;
        }
        shape
    }

    /// It is a violation if the request goes unanswered for this long.
    pub(crate) fn answer_limit(self, request: &[u8]) -> Option<Duration> {
        let is_move = || frame::decode(request).is_some_and(|(_, it)| MOVES.iter().any(|name| it.contains_key(name)));
        match self {
            Self::GivesUp => None,
            _ if is_move() => None,
            Self::Waits => Some(seconds(40)),
            Self::WaitsInCalm => Some(CALM_LASTS / 2),
        }
    }
}
