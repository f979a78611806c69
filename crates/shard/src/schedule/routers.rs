//! Which routers are alive, as far as this primary can tell. A wrong guess costs a retry, never an answer.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::time::Duration;

use waybill_protocol::{InDoubt, Instant, LinkId, NodeMessage, RouterId, Timestamp};

use crate::env::Env;
use crate::log::Log;
use crate::schedule::Scheduler;
use crate::txn::Transactions;

#[derive(Default)]
pub(crate) struct Routers {
    links: BTreeMap<LinkId, Link>,
    turn: usize,
}

struct Link {
    router: RouterId,
    heard: Instant,
    oldest_snapshot: Option<Timestamp>,
    has_had_rider: bool,
}

impl Routers {
    pub(crate) fn identify(&mut self, link: LinkId, router: RouterId, now: Instant) {
        self.links.entry(link).or_insert(Link { router, heard: now, oldest_snapshot: None, has_had_rider: false });
    }

    pub(crate) fn hear(&mut self, link: LinkId, now: Instant) {
        if let Some(link) = self.links.get_mut(&link) {
            link.heard = now;
        }
    }

    pub(crate) fn pin(&mut self, link: LinkId, oldest_snapshot: Option<Timestamp>) {
        if let Some(link) = self.links.get_mut(&link) {
            link.oldest_snapshot = oldest_snapshot;
        }
    }

    pub(crate) fn note_rider(&mut self, link: LinkId) {
        if let Some(link) = self.links.get_mut(&link) {
            link.has_had_rider = true;
        }
    }

    /// Whether its router may hold a decision back, and knows `DecisionAwaited`.
    pub(crate) fn has_had_rider(&self, link: LinkId) -> bool {
        self.links.get(&link).is_some_and(|link| link.has_had_rider)
    }

    pub(crate) fn close(&mut self, link: LinkId) {
        self.links.remove(&link);
    }

    pub(crate) fn excuse_silence(&mut self, now: Instant, excused: Duration) {
        self.links.values_mut().for_each(|link| link.heard = now.min(link.heard + excused));
    }

    pub(crate) fn close_silent(&mut self, now: Instant, silence_max: Duration) {
        self.links.retain(|_, link| now - link.heard < silence_max);
    }

    pub(crate) fn alive(&self) -> Vec<RouterId> {
        let mut alive: Vec<_> = self.links.values().map(|link| link.router).collect();
        alive.sort_unstable();
        alive.dedup();
        alive
    }

    pub(crate) fn oldest_snapshot(&self) -> Option<Timestamp> {
        self.links.values().filter_map(|link| link.oldest_snapshot).min()
    }

    /// Picks a router as if at random, since one may be cut off from the other groups that a participant list lists.
    /// Strict turns would not do: two participant lists reported alternately would each go to the same one of two
    /// routers for ever.
    pub(crate) fn next_link(&mut self) -> Option<LinkId> {
        let alive = self.alive();
        self.turn += 1;
        let scrambled = rustc_hash::FxBuildHasher.hash_one(self.turn) as usize;
        self.link_to(*alive.get(scrambled.checked_rem(alive.len())?)?)
    }

    pub(crate) fn on(&self, link: LinkId) -> Option<RouterId> {
        self.links.get(&link).map(|link| link.router)
    }

    pub(crate) fn link_to(&self, router: RouterId) -> Option<LinkId> {
        self.links
            .iter()
            .filter(|(_, link)| link.router == router)
            .max_by_key(|(_, link)| link.heard)
            .map(|(&id, _)| id)
    }
}
const TRANSACTIONS_PER_MESSAGE: usize = 1000;

impl Scheduler {
    pub(crate) fn query_open(&self, env: &Env, log: &mut Log, txns: &mut Transactions) {
        let by_router = txns.take_due_queries(env, self);
        for (router, attempts) in by_router {
            if let Some(link) = self.routers.link_to(router) {
                for attempts in attempts.chunks(TRANSACTIONS_PER_MESSAGE) {
                    log.notify(link, NodeMessage::StillOpen(attempts.to_vec()));
                }
            }
        }
    }

    pub(crate) fn report_doubts(&mut self, env: &mut Env, log: &mut Log, txns: &mut Transactions) {
        let alive = self.routers.alive();
        if alive.is_empty() {
            return txns.count_doubts(env);
        }
        let participant_lists = txns.take_doubts(env, &alive);
        for participant_lists in participant_lists.chunks(TRANSACTIONS_PER_MESSAGE) {
            if let Some(link) = self.routers.next_link() {
                log.notify(link, NodeMessage::InDoubt(InDoubt { participant_lists: participant_lists.to_vec() }));
            }
        }
    }
}
