//! Transactions, from their first statement to their last commit record.
//!
//! Invariant: a client is told that a transaction can never commit only if this router has won its ID and will never
//! prepare it, or its claim replicas will let no router do so, or a group on its list has durably refused it. Anything less certain is
//! reported as unknown.

mod copies;
mod finish;
mod lock_predictor;
mod look;
mod own;
mod read_set;
pub(crate) mod refresh;
mod retry_limiter;
pub(crate) mod session;
mod shut_out;
mod state;

pub(crate) use lock_predictor::{LockPredictor, ReadShape, Unwritten};
pub(crate) use own::OwnAttempts;
pub(crate) use read_set::{Limit, rests_on_its_lock};
pub(crate) use retry_limiter::RetryLimiter;
pub use session::OpenTransaction;
pub(crate) use session::Sessions;
pub(crate) use shut_out::TurnedAway;
pub(crate) use state::{Company, Transaction};
