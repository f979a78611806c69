//! The reservations that were open when a group was lost, and what their routers have since reported of them.

use std::collections::BTreeMap;

use waybill_protocol::{Reservation, ReservationState, Reservations, RouterId, SessionId, TransactionId};

#[derive(Default)]
pub(super) struct ReservedAtLoss(BTreeMap<SessionId, Reservations>);

impl ReservedAtLoss {
    pub(super) fn merge(&mut self, news: impl IntoIterator<Item = (SessionId, Reservation)>) {
        news.into_iter().for_each(|(session, reservation)| self.0.entry(session).or_default().merge(reservation));
    }

    /// As `merge`, but it adds none.
    pub(super) fn narrow(&mut self, ended: Vec<(SessionId, Reservation)>) {
        for (session, ended) in ended {
            if let Some(all) = self.0.get_mut(&session).filter(|all| all.iter().any(|it| it.name == ended.name)) {
                all.merge(ended);
            }
        }
    }

    pub(super) fn covers(&self, id: TransactionId, state: ReservationState) -> bool {
        self.0.get(&id.session).is_some_and(|all| all.iter().any(|it| it.state == state && id.number < it.end))
    }

    pub(super) fn highest(&self, session: SessionId) -> Option<TransactionId> {
        let number = self.0.get(&session)?.iter().map(|it| it.end).max()?.checked_sub(1)?;
        Some(TransactionId { session, number })
    }

    pub(super) fn anchored_by(&self, router: RouterId) -> Vec<(SessionId, Reservation)> {
        let all = self.0.iter().flat_map(|(&session, all)| all.iter().map(move |it| (session, it)));
        all.filter(|(_, it)| it.name.router == router && it.state == ReservationState::Anchored).collect()
    }
}
