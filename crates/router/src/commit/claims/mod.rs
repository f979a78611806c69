//! Winning a transaction's ID, or a retryable write's number, from the session's claim replicas.
//!
//! `claim` has the protocol, `quorum` counts results, `round` asks and waits for them, `replicas` knows where they are, and
//! `shortlist` picks those that a write asks first.

mod claim;
mod quorum;
mod replicas;
mod round;
mod shortlist;

pub(crate) use self::claim::{aborted, defeat};
pub(super) use self::quorum::MAJORITY;
pub(super) use self::replicas::KnownClaimPlacement;
use super::{Chore, Coordinator};
