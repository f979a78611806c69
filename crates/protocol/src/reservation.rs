//! Blocks of a session's numbers that a router of format 30 could use for retryable writes, without claiming each.
//!
//! Claim replicas still hold the rows that it left. They are read when a group is lost, as a bound on the numbers that may have run there.

use serde::{Deserialize, Serialize};

use crate::Attempt;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reservation {
    /// Never used again once it has ended.
    pub name: Attempt,
    /// It covers the numbers beneath this.
    pub end: u64,
    pub state: ReservationState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ReservationState {
    Open,
    /// Only in the catalog: the number of a transaction whose anchor has been lost. Its name is the attempt.
    Anchored,
    /// Its router has given it up, and has lowered `end` to what it used.
    Ended,
}

/// One session's, by name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reservations(Vec<Reservation>);

impl Reservations {
    /// The order in which copies arrive makes no difference.
    pub fn merge(&mut self, news: Reservation) {
        match self.0.iter_mut().find(|held| held.name == news.name) {
            Some(held) if (held.state, held.end) < (news.state, news.end) => *held = news,
            Some(_) => {}
            None => self.0.push(news),
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = Reservation> {
        self.0.iter().copied()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RouterId;

    fn reservation(serial: u64, end: u64, state: ReservationState) -> Reservation {
        Reservation { name: Attempt { router: RouterId(1), serial }, end, state }
    }

    #[test]
    fn a_late_renewal_does_not_reopen_one_that_has_ended() {
        let (mut all, ended) = (Reservations::default(), reservation(1, 5, ReservationState::Ended));
        [ended, reservation(1, 2000, ReservationState::Open)].into_iter().for_each(|it| all.merge(it));
        assert!(all.iter().eq([ended]));
    }
}
