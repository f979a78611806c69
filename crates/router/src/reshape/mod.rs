//! Growing and shrinking a live cluster: choosing ranges to move, spreading primaries, and removing groups.
//!
//! Invariant: the balancer keeps nothing that must survive it, and runs one job at a time for each subject. What it begins is in the
//! catalog, where its successor on any router finds it. `ddl::migration` does the moving.

mod balancer;
mod census;
mod conditions;
mod jobs;
mod load;
mod plan;
mod progress;
mod removal;
mod spread;
mod usage;

use waybill_protocol::{CollectionId, GroupId};

pub use self::progress::{BalancerStatus, MoveProgress};
pub use self::removal::{Removal, RemovalState};
use self::spread::Spread;
pub use self::usage::{CollectionShares, Share};
use crate::ddl::Ddl;
use crate::handle::{command, handle, own_state};
use crate::runtime::Chores;

handle! {
    /// Chooses ranges to move and primaries to hand over, and removes groups.
    Balancer after Ddl
}
own_state!(Balancer in reshape);

command! {
    /// An `Operation` that removes a group, or asks about or steers the balancer.
    BalancerCommand through Balancer
}

#[derive(Default)]
pub(crate) struct Shared {
    spread: Spread,
}

#[derive(Default)]
pub(crate) struct Local {
    chores: Chores<Chore>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Chore {
    ReadPrimaryZone,
    ReviewHeavyKeys(CollectionId),
    TellLaggard(GroupId),
    TellIfDropped(GroupId, CollectionId),
}
