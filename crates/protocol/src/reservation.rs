//! Blocks of a session's numbers that a router of format 30 may use for retryable writes, without claiming each.
//!
//! Claim replicas only store these. They are read when a group is lost, as a bound on the numbers that may have run there.

use serde::{Deserialize, Serialize};

use crate::Attempt;

/// Of one session, in one claim replica.
const RESERVATIONS_MAX: usize = 128;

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

impl Reservation {
    /// How far one reaches past the highest number that has been sent under it.
    pub const NUMBERS_MAX: u64 = 1024;
}

impl Reservations {
    /// The order in which copies arrive makes no difference.
    pub fn merge(&mut self, news: Reservation) {
        match self.0.iter_mut().find(|held| held.name == news.name) {
            Some(held) if (held.state, held.end) < (news.state, news.end) => *held = news,
            Some(_) => {}
            None => self.0.push(news),
        }
    }

    /// Drops those that a claim of `number` covers. If there are still too many, the lowest become one that nobody can lower.
    pub fn prune(&mut self, number: u64) {
        self.0.retain(|held| match held.state {
            // It must outlast the open copy in any claim replica that has missed its end.
            ReservationState::Ended => held.end.saturating_add(Reservation::NUMBERS_MAX) > number,
            _ => held.end > number,
        });
        if self.0.len() > RESERVATIONS_MAX {
            self.0.sort_by_key(|held| (held.name != Attempt::ANY_WRITE, held.end));
            let end = self.0.drain(..2).map(|held| held.end).fold(0, u64::max);
            self.0.push(Reservation { name: Attempt::ANY_WRITE, end, state: ReservationState::Open });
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

    #[test]
    fn those_that_are_crowded_out_stay_covered_when_the_rest_end() {
        let mut all = Reservations::default();
        for serial in 0..300 {
            all.merge(reservation(serial, 1000 + serial, ReservationState::Open));
            all.prune(1);
        }
        assert_eq!(all.iter().count(), RESERVATIONS_MAX);
        (100..300).for_each(|serial| all.merge(reservation(serial, 2, ReservationState::Ended)));
        assert!(all.iter().any(|it| it.end >= 1099));
    }
}
