//! What an operator asks of a cluster, and the upkeep that no client asks for.

mod bulletin;
mod expiry;
mod figures;
mod inspect;
mod outcomes;
mod snapshot;
mod survey;

use std::sync::Mutex;

use waybill_protocol::{CollectionId, Instant};

use self::expiry::StoppedExpiry;
pub use self::figures::{Extent, Measured};
pub use self::inspect::{GroupPlan, GroupSize, Validation};
pub use self::snapshot::{SnapshotListing, SnapshotPage};
pub use self::survey::{GroupSurvey, MemberSurvey};
use crate::access::Access;
use crate::handle::{handle, own_state};
use crate::runtime::Chores;

handle! {
    /// Operators' questions, backups' listings, and TTL indexes.
    Admin after Access
}
own_state!(Admin in admin);

#[derive(Default)]
pub(crate) struct Shared {
    expiry_due: Mutex<Instant>,
    stopped_expiry: StoppedExpiry,
}

#[derive(Default)]
pub(crate) struct Local {
    chores: Chores<Chore>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Chore {
    StartExpiry,
    Expire(CollectionId),
    /// For the databases whose names have this hash.
    ExpireCostly(u64),
}
