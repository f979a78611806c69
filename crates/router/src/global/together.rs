//! Entries that are written in the same transaction as their documents.
//!
//! A keeper of each entry votes, and logs the entry with its prepare. The commit time is at or above that prepare's, and
//! so above any lookup that missed the entry. That takes one replication round, where posting first takes two.

use std::collections::BTreeMap;

use waybill_catalog::{Groups, Phase, Route};
use waybill_protocol::{CollectionRef, GroupId, Post, Posting};

use crate::Worker;

/// More than this are posted first, which bounds a `Seal`.
const CARRIED_MAX: usize = 256;

/// The entries that a transaction's seals will carry.
#[derive(Default)]
pub(crate) struct Carried {
    unassigned: Vec<(CollectionRef, Posting)>,
    by_keeper: BTreeMap<GroupId, Vec<Post>>,
}

impl Carried {
    /// Takes all or none. A seal cannot bring a keeper up to date, so each generation must be one that they all know.
    pub(crate) fn try_add(&mut self, worker: &Worker, route: &Route, postings: &[Posting]) -> bool {
        let is_ordinary = |posting: &Posting| {
            let global = route.global_indexes().iter().find(|it| it.definition.generation == posting.generation);
            posting.entry.is_some() && global.is_some_and(|global| matches!(global.phase, Phase::Ready(_)))
        };
        let takes = worker.process().config.global_entries_together
            && self.unassigned.len() + postings.len() <= CARRIED_MAX
            && postings.iter().all(is_ordinary);
        if takes {
            self.unassigned.extend(postings.iter().map(|posting| (route.reference(), posting.clone())));
        }
        takes
    }

    /// Chooses a keeper for each entry, and adds it to `voters`: one that votes anyway, or else one that is answering.
    pub(crate) fn assign(&mut self, worker: &Worker, voters: &mut Groups) {
        let (links, now) = (worker.0.links.borrow(), worker.now().instant);
        worker.process().postings.add(self.unassigned.len() as u64);
        for (collection, posting) in self.unassigned.drain(..) {
            let cost =
                |group| (!voters.contains(&group), links.serving_term(group).is_none(), links.is_silent(now, group));
            let [first, second] = posting.keepers;
            let keeper = if cost(second) < cost(first) { second } else { first };
            if !voters.contains(&keeper) {
                voters.push(keeper);
            }
            self.by_keeper.entry(keeper).or_default().push(Post { collection, postings: vec![posting] });
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.unassigned.is_empty()
    }

    pub(crate) fn posts_for(&self, keeper: GroupId) -> Vec<Post> {
        self.by_keeper.get(&keeper).cloned().unwrap_or_default()
    }
}
