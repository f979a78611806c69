//! What an operator or a backup asks of a cluster, and the upkeep of TTL indexes.
//!
//! Invariant: nothing here has a way of its own to a document. It reads and deletes with the requests that any client's command
//! would send, so it is as safe under faults as those are. Nothing before this folder depends on it.

mod bulletin;
mod deletions;
mod directives;
mod drains;
mod expiry;
mod feeds;
mod figures;
mod inspect;
mod last_backup;
mod merged_outcomes;
mod outcome_changes;
mod outcomes;
mod primaries;
mod roster;
mod slices;
mod snapshot;
mod standby;
mod standby_listings;
mod standby_outcomes;
mod survey;

use std::cell::RefCell;
use std::sync::Mutex;

use waybill_protocol::{CollectionId, Directives, Instant};

pub use self::deletions::DeletionsPage;
pub use self::directives::Obedience;
use self::expiry::StoppedExpiry;
pub use self::feeds::{FeedList, FeedPage};
pub use self::figures::{Extent, Measured};
pub use self::inspect::{GroupPlan, GroupSize, Validation};
pub use self::last_backup::LastBackup;
pub use self::outcome_changes::{OutcomesOutline, OutcomesPage};
pub use self::outcomes::ListedOutcomes;
pub use self::roster::RouterAddress;
pub use self::slices::{SliceCuts, SlicePage};
use self::snapshot::PastRoute;
pub use self::snapshot::{SnapshotListing, SnapshotPage};
pub use self::standby::{StandbyState, StandbyStatus};
pub use self::survey::{GroupSurvey, MemberSurvey};
use crate::access::Access;
use crate::handle::{command, handle, own_state};
use crate::runtime::Chores;

handle! {
    /// Operators' questions, backups' listings, and TTL indexes.
    Admin after Access
}
own_state!(Admin in admin);

command! {
    /// An `Operation` that answers an operator's question, or serves a backup, a restore or a standby.
    AdminCommand through Admin
}

#[derive(Default)]
pub(crate) struct Shared {
    expiry_due: Mutex<Instant>,
    stopped_expiry: StoppedExpiry,
    /// The latest that it has read or written.
    directives: Mutex<Directives>,
}

#[derive(Default)]
pub(crate) struct Local {
    chores: Chores<Chore>,
    /// The one that a backup last read by.
    past_route: RefCell<Option<PastRoute>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Chore {
    StartExpiry,
    Expire(CollectionId),
    /// For the databases whose names have this hash.
    ExpireCostly(u64),
}
