//! Winning a transaction's ID, or a retryable write's number, from the session's claim replicas.

mod canvass;
mod claim;
mod replicas;

pub(super) use self::canvass::MAJORITY;
pub(crate) use self::claim::{aborted, defeat};
pub(super) use self::replicas::KnownClaimPlacement;
use super::{Chore, Coordinator};
