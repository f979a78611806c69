//! What the rest of the router stands on: tasks, timers, a clock, and requests that find their group's primary.

mod call;
mod clock;
pub(crate) mod dating;
mod detour;
mod executor;
mod flights;
mod group;
mod links;
mod pacer;
mod queues;
mod removed;
mod sharded;
mod silence;
mod timers;

use std::sync::{Mutex, MutexGuard};

pub(crate) use call::{Call, Calls, reply_to};
pub(crate) use clock::SharedClock;
pub(crate) use executor::Executor;
pub use executor::TaskId;
pub(crate) use group::Introduction;
pub(crate) use links::{Answer, Links, Watch, cut_off, usurped};
pub use links::{Effect, NodeId};
pub(crate) use pacer::Pace;
pub use pacer::Pacer;
pub(crate) use queues::DatabaseQueues;
pub use queues::DatabaseTurn;
pub(crate) use sharded::Sharded;
pub(crate) use timers::{TimeLimit, Timers};

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("another thread of this router has panicked")
}
