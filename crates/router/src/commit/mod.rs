//! Deciding transactions: claims, votes, and the settling of what is in doubt.

pub(crate) mod abort;
pub(crate) mod claim;
pub(crate) mod claim_replicas;
pub(crate) mod decide;
pub(crate) mod epochs;
pub(crate) mod freshness_probe;
pub(crate) mod hold;
pub(crate) mod in_doubt_after_loss;
pub(crate) mod loss_watermarks;
pub(crate) mod settle;
pub(crate) mod status;
pub(crate) mod token;
pub(crate) mod unseated;

pub(crate) use abort::{Abort, RECEIPT_MAY_BE_LOST};
pub(crate) use claim_replicas::KnownClaimPlacement;
pub(crate) use decide::Outcome;
pub(crate) use freshness_probe::FreshnessProbes;
pub use hold::HoldPoint;
pub(crate) use hold::Holds;
pub(crate) use loss_watermarks::LossWatermarks;

pub use status::{Sought, Status};
pub use token::RecoveryToken;
pub(crate) use unseated::Unseated;
