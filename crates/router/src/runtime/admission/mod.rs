//! The *gate*: the one place where work waits under load, before it holds or claims anything. No answer rests on it.
//!
//! A new command takes a `Place`, and a transaction keeps its place until it ends. Places come from *lanes*:
//!
//! | Lane | Who passes through it | It is limited while |
//! |---|---|---|
//! | The thread's | Every new read and write | The thread's turns are long, or requests to most groups are slow in transit |
//! | A group's | Those that are expected to use that group | Its primary has a standing queue, or requests to it alone are slow in transit |
//! | A document's | Reruns of transactions that lost a conflict over it | There are any such reruns |
//! | A new kind's | The first transactions of a kind that the thread has not met | Few of them have ended, for a second at most |
//!
//! A healthy cluster limits no lane, and nobody waits. Otherwise each limit follows the delay that caused it, so that
//! what has been admitted meets only short queues. A rush that comes before any delay can be seen is let in by steps; see `ramp`.
//!
//! Invariant: the line always moves. Every lane has a few places, and each place comes back after a bounded time, whatever its holder is
//! waiting for. Only a command that holds nothing joins the line, so the gate is in no deadlock.

mod delays;
mod enter;
mod gate;
mod itineraries;
mod lane;
mod line;
mod place;
mod ramp;
mod status;

pub(crate) use self::enter::{Entrant, Rerun};
pub(super) use self::gate::Gate;
pub(crate) use self::gate::Hotspot;
pub use self::place::Place;
pub(super) use self::status::Board;
pub use self::status::{Bottleneck, GateStatus, LineStatus};
