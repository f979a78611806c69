//! Transactions, from their first statement to their last commit record.
//!
//! Invariant: a client is told that a transaction can never commit only if this router has won its ID and will never
//! prepare it, or its claim replicas will let no router do so, or a group on its list has durably refused it. Anything less certain is
//! reported as unknown.

mod claim;
mod commit;
mod copies;
mod finish;
mod freshness_probe;
mod hold;
mod in_doubt_after_loss;
mod lock_predictor;
mod look;
mod loss_watermarks;
mod own;
mod read_set;
mod refresh;
mod retry_limiter;
mod session;
mod settle;
mod shut_out;
mod state;
mod status;
mod token;
mod unseated;

pub(crate) use commit::{Outcome, RECEIPT_MAY_BE_LOST};
pub(crate) use freshness_probe::FreshnessProbes;
pub use hold::HoldPoint;
pub(crate) use hold::Holds;
pub(crate) use lock_predictor::{LockPredictor, ReadShape, Unwritten};
pub(crate) use loss_watermarks::LossWatermarks;
pub(crate) use own::OwnAttempts;
pub(crate) use read_set::{Limit, rests_on_its_lock};
pub(crate) use retry_limiter::RetryLimiter;
pub use session::OpenTransaction;
pub(crate) use session::Sessions;
pub(crate) use shut_out::TurnedAway;
pub(crate) use state::{Company, Transaction};
pub(crate) use status::FENCED;
pub use status::{Sought, Status};
pub use token::RecoveryToken;
pub(crate) use unseated::Unseated;
