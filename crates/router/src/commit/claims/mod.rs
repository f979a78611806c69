//! Winning a transaction's ID, or a retryable write's number, from the session's claim replicas.
//!
//! `claim` has the protocol, `quorum` counts results, `canvass` asks and waits for them, and `replicas` knows where to ask.

mod canvass;
mod claim;
mod quorum;
mod replicas;

pub(crate) use self::claim::{aborted, defeat};
pub(super) use self::quorum::MAJORITY;
pub(super) use self::replicas::KnownClaimPlacement;
use super::{Chore, Coordinator};
