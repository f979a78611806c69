//! All that follows the loss of a group: accepting it, and what may be run, committed or called aborted afterwards.
//!
//! Invariant: nothing that a lost group may have committed runs again or is called aborted. If what is left cannot tell, the
//! outcome is unknown.
//!
//! No handle derefs to `Recovery`, so every call into it is spelled `recovery()`, and `tests/router/layers.rs` lists them all.
//! A new path for writes or commits must make the calls in `claims` and `refusals`.

mod anchored_at_loss;
mod claims;
mod doubts;
mod epochs;
mod forgotten_groups;
mod in_doubt_after_loss;
mod late_statements;
mod loss_watermarks;
mod new_numbers;
mod one_round;
mod refusals;
mod reports;
mod reserved_at_loss;
mod witnesses;

pub(crate) use self::doubts::lost_outcome;
pub(crate) use self::epochs::Epoch;
use self::epochs::Epochs;
use self::forgotten_groups::CompleteIn;
use self::loss_watermarks::LossWatermarks;
use self::new_numbers::NewNumbers;
use self::reports::Reports;
use self::witnesses::Witness;
use crate::handle::{handle, own_state};
use crate::routing::Routing;
use crate::runtime::Chores;

handle! {
    /// Epochs, loss watermarks, and what this router must report in case a group is lost.
    Recovery after Routing
}
own_state!(Recovery in recovery);

#[derive(Default)]
pub(crate) struct Shared {
    epochs: Epochs,
    loss_watermarks: LossWatermarks,
    reports: Reports,
    witness: Witness,
    new_numbers: NewNumbers,
    complete_in: CompleteIn,
}

#[derive(Default)]
pub(crate) struct Local {
    chores: Chores<Chore>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Chore {
    ReadLossWatermarks,
    SendReports,
    BearWitness,
    ReportNewNumbers,
}

impl Recovery {
    /// Whether some group has been formed again, and its loss not yet accepted.
    pub(crate) fn is_any_group_usurped(&self) -> bool {
        self.directory().groups().into_iter().any(|group| self.is_usurped(group))
    }

    /// Once a second, since an earlier try may have failed.
    pub(crate) fn resume_reports(&self) {
        self.send_reports_if_any();
        self.report_new_numbers_if_any();
    }

    /// Once a second, after the catalog's list of groups has been read.
    pub(super) fn review_losses(&self) {
        self.bear_witness();
        self.read_loss_watermarks_ahead();
    }
}
