//! Finding a commit cheaply, before a status has every group refuse the ID and store that for good.
//!
//! Invariant: it only ever says that an ID has committed, on the word of a group that has. Finding nothing proves nothing,
//! so it passes over silent groups, and soon gives up.

use std::pin::pin;
use std::time::Duration;

use waybill_catalog::Groups;
use waybill_protocol::{ClaimReplica, Glimpse, GroupId, SessionId, TransactionId, request};

use super::Coordinator;
use super::status::{Shown, Sought};
use crate::runtime::Calls;

const PATIENCE: Duration = Duration::from_millis(100);

impl Coordinator {
    pub(super) async fn finds_commit(&self, id: TransactionId) -> bool {
        let search = pin!(async {
            match self.find_anchor(id).await {
                Some(anchor) => {
                    matches!(self.inquire_of(id, &[anchor], false, Sought::TransactionOrWrite).await, Ok(Shown::Commit))
                }
                None => self.has_any_group_committed(id).await,
            }
        });
        self.until(self.now().instant + PATIENCE, search).await == Some(true)
    }

    /// From those of the session's claim replicas that are not silent.
    pub(super) fn fetch_claims(&self, session: SessionId) -> Calls<'_, request::FetchClaims> {
        let placement = self.process().claim_placement.get();
        let places = ClaimReplica::bucket_of(session).into_iter().flat_map(|it| placement.places_of(it));
        let mut places: Groups = places.filter(|&group| !self.is_silent(group)).collect();
        places.sort();
        places.dedup();
        self.call_each(&places, |_| request::FetchClaims(session))
    }

    /// A claim replica knows only that of its session's latest transaction.
    async fn find_anchor(&self, id: TransactionId) -> Option<GroupId> {
        let mut calls = self.fetch_claims(id.session);
        while let Some((_, rows)) = calls.next().await {
            let mut rows = rows.into_iter().flatten().filter(|row| row.number() == id.number);
            if let Some((_, anchor)) = rows.find_map(|row| row.anchor()) {
                return self.directory().groups().contains(&anchor).then_some(anchor);
            }
        }
        None
    }

    async fn has_any_group_committed(&self, id: TransactionId) -> bool {
        let groups: Vec<_> = self.directory().groups().into_iter().filter(|&group| !self.is_silent(group)).collect();
        let mut looks = self.call_each(&groups, |_| request::Look(id));
        while let Some((_, glimpse)) = looks.next().await {
            if matches!(glimpse, Ok(Glimpse::Committed)) {
                return true;
            }
        }
        false
    }
}
