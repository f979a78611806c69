//! Deciding transactions: claims on IDs, votes, and the settling of what is in doubt. It knows nothing of sessions.
//!
//! Invariant: a router decides nothing by itself. A claim's result comes from a majority of its claim replicas, and an abort from
//! a group's refusal or loss. So any router that asks the same groups reaches the same decision, and none keeps a record.

mod abort;
mod claims;
mod commit_search;
mod ended_sessions;
mod freshness_probe;
mod hold;
mod recovery;
mod settle;
mod status;
mod token;

use waybill_protocol::{Attempt, GroupId};

pub(crate) use self::abort::Abort;
use self::claims::KnownClaimPlacement;
pub(crate) use self::claims::{aborted, defeat};
use self::freshness_probe::EarlyProbes;
pub(crate) use self::freshness_probe::Hearing;
pub use self::hold::HoldPoint;
use self::hold::Holds;
pub(crate) use self::recovery::Epoch;
use self::recovery::{CompleteIn, Epochs, LossWatermarks, NewNumbers, Reports, Witness};
pub(crate) use self::settle::{Tally, VoteRequest};
pub(crate) use self::status::lost_outcome;
pub use self::status::{Sought, Status};
pub use self::token::RecoveryToken;
use crate::handle::{handle, own_state};
use crate::routing::Routing;
use crate::runtime::Chores;
use crate::stats::{Counter, Stats};

handle! {
    /// Claims on IDs, votes, and the settling of what is in doubt.
    Coordinator after Routing
}
own_state!(Coordinator in commit);

#[derive(Default)]
pub(crate) struct Shared {
    epochs: Epochs,
    early_probes: EarlyProbes,
    claim_placement: KnownClaimPlacement,
    loss_watermarks: LossWatermarks,
    reports: Reports,
    witness: Witness,
    new_numbers: NewNumbers,
    complete_in: CompleteIn,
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
    ReadLossWatermarks,
    SendReports,
    BearWitness,
    ReportNewNumbers,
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
    pub(crate) fn epochs(&self) -> &Epochs {
        &self.process().epochs
    }

    pub(crate) fn is_any_group_usurped(&self) -> bool {
        self.directory().groups().into_iter().any(|group| self.is_usurped(group))
    }

    /// A group asks any router to settle its transactions, so every router must come to know every group.
    pub(crate) fn keep_groups_current(&self) {
        self.start_chore(Chore::LoadGroups, async |worker| {
            worker.load_groups().await?;
            worker.bear_witness();
            worker.read_loss_watermarks_ahead();
            worker.confirm_routes_ahead();
            Ok(())
        });
    }
}
