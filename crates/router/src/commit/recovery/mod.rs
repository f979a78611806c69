//! All that follows the loss of a group.

mod anchored_at_loss;
mod epochs;
mod forgotten_groups;
mod in_doubt_after_loss;
mod late_statements;
mod loss_watermarks;
mod new_numbers;
mod one_round;
mod reports;
mod reserved_at_loss;
mod witnesses;

pub(crate) use self::epochs::Epoch;
pub(super) use self::epochs::Epochs;
pub(super) use self::forgotten_groups::CompleteIn;
pub(super) use self::loss_watermarks::LossWatermarks;
pub(super) use self::new_numbers::NewNumbers;
pub(super) use self::reports::Reports;
pub(super) use self::witnesses::Witness;
use super::{Chore, Coordinator};
