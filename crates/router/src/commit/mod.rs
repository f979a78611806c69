//! Deciding transactions: claims on IDs, votes, and the settling of what is in doubt. It knows nothing of sessions.
//!
//! Invariant: a router decides nothing by itself. A claim's result comes from a majority of its claim replicas, and an abort from
//! a group's refusal or loss. So any router that asks the same groups reaches the same decision, and none keeps a record.

mod abort;
mod claims;
mod commit_search;
mod ended_sessions;
mod fences;
mod freshness_probe;
mod hold;
pub(crate) mod recovery;
mod settle;
mod status;
mod token;

use std::ops::Deref;

use waybill_protocol::{Attempt, GroupId};

pub(crate) use self::abort::Abort;
use self::claims::KnownClaimPlacement;
pub(crate) use self::claims::{aborted, defeat};
pub(crate) use self::fences::fenced_in;
use self::freshness_probe::EarlyProbes;
pub(crate) use self::freshness_probe::FreshnessState;
pub use self::hold::HoldPoint;
use self::hold::Holds;
pub use self::recovery::Recovery;
pub(crate) use self::recovery::{Epoch, lost_outcome};
pub(crate) use self::settle::{Tally, VoteRequest};
pub use self::status::{Sought, Status};
pub use self::token::RecoveryToken;
use crate::handle::own_state;
use crate::routing::Routing;
use crate::runtime::Chores;
use crate::stats::{Counter, Stats};

/// Claims on IDs, votes, and the settling of what is in doubt.
#[derive(Clone)]
pub struct Coordinator(Recovery);
own_state!(Coordinator in commit);

/// It passes over `Recovery`, so that no call into that is hidden.
impl Deref for Coordinator {
    type Target = Routing;

    fn deref(&self) -> &Routing {
        &self.0
    }
}

#[derive(Default)]
pub(crate) struct Shared {
    early_probes: EarlyProbes,
    claim_placement: KnownClaimPlacement,
    holds: Holds,
    settled: Counter,
}

#[derive(Default)]
pub(crate) struct Local {
    chores: Chores<Chore>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Chore {
    LoadGroups,
    LoadClaimPlacement,
    MoveClaimReplicas,
    RestateClaimReplicas(GroupId),
    Settle(Attempt),
}

impl Shared {
    pub(crate) fn report(&self, stats: &mut Stats) {
        stats.doubts_settled = self.settled.get();
    }
}

impl Coordinator {
    pub(crate) fn of(routing: &Routing) -> Self {
        Self(Recovery::of(routing))
    }

    pub fn recovery(&self) -> &Recovery {
        &self.0
    }

    /// A group asks any router to settle its transactions, so every router must come to know every group.
    pub(crate) fn keep_groups_current(&self) {
        self.start_chore(Chore::LoadGroups, async |worker| {
            worker.load_groups().await?;
            worker.recovery().review_losses();
            worker.confirm_routes_ahead();
            Ok(())
        });
    }
}
