//! Clearing the keys that a write gains in spanning indexes with the other groups; see the protocol crate's `spanning`.
//!
//! Invariant: a gain is posted to every generation before it has its ticket, and has its ticket before any group is checked.
//! All of that goes by one route. Its own group is not checked, and so must be shown to have had that route afterwards.

use std::collections::BTreeMap;
use std::sync::Arc;

use waybill_catalog::{GlobalRoute, Groups, Phase, Route};
use waybill_document::Code;
use waybill_protocol::{
    CheckKeys, CheckedKey, CheckingTransaction, Gain, GlobalEntry, GroupId, IndexId, PostGains, Rivals, Rule, Timestamp,
};

use crate::error::{Cause, Fault, unexpected_reply};
use crate::operation::Operation;
use crate::runtime::try_join_all;

const KEYS_PER_REQUEST_MAX: usize = 128;

/// A gain's ticket, or the error that names the document which has its key.
pub(super) type Finding = Result<Timestamp, Cause>;

#[derive(Clone)]
struct Ticket {
    time: Timestamp,
    /// Where its key may be. Absent for anywhere.
    shard_keys: Option<Vec<bytes::Bytes>>,
}

impl Operation {
    pub(super) async fn clear(&self, route: &Arc<Route>, gains: &[Gain]) -> Result<Vec<Finding>, Fault> {
        let tickets = self.take_tickets(route, gains).await?;
        let mut asked = BTreeMap::<GroupId, Vec<usize>>::new();
        for (place, (gain, ticket)) in gains.iter().zip(&tickets).enumerate() {
            let own = route.owner_of_key(&gain.shard_key);
            for group in self.groups_to_check(route, ticket)? {
                if group != own {
                    asked.entry(group).or_default().push(place);
                } else if self.transaction().is_some() {
                    // Its statement ran before it had the ticket, and the rival's range may have left since.
                    asked.entry(group).or_default();
                }
            }
        }
        let time = self.worker.floor();
        let requests = asked.iter().flat_map(|(&group, places)| {
            let none = places.is_empty().then_some(&places[..]);
            places.chunks(KEYS_PER_REQUEST_MAX).chain(none).map(move |places| (group, places))
        });
        let checks = requests.map(async |(group, places)| {
            let key = |&place: &usize| CheckedKey {
                index: gains[place].index,
                key: gains[place].key.clone(),
                ticket: tickets[place].time,
            };
            let transaction = self.transaction().map(|it| CheckingTransaction {
                participation: it.writes_at(group),
                snapshot: it.snapshot,
                age: it.age,
            });
            let (collection, keys) = (route.reference(group), places.iter().map(key).collect());
            let (_, errors) = self.ask(route, group, CheckKeys { collection, keys, time, transaction }).await?;
            if errors.len() == places.len() { Ok((places, errors)) } else { Err(Fault::from(unexpected_reply())) }
        });
        let mut findings: Vec<Finding> = tickets.iter().map(|ticket| Ok(ticket.time)).collect();
        // Only a list that is known to be short has each request polled every time, and so seen to be waiting for a lock.
        for (places, errors) in try_join_all(Vec::from_iter(checks)).await? {
            places.iter().zip(errors).for_each(|(&place, it)| it.into_iter().for_each(|it| findings[place] = Err(it)));
        }
        Ok(findings)
    }

    /// One for each gain.
    async fn take_tickets(&self, route: &Arc<Route>, gains: &[Gain]) -> Result<Vec<Ticket>, Fault> {
        let mut by_index_shard = BTreeMap::<(GroupId, IndexId), Vec<(GlobalEntry, usize)>>::new();
        let mut other_postings = Vec::new();
        for (place, gain) in gains.iter().enumerate() {
            let entry = gain.entry();
            for global in route.global_indexes().iter().filter(|it| it.definition.index == gain.index) {
                let posting = global.definition.posting_of(entry.clone());
                if self.may_ask(global) {
                    let asked = (posting.index_shards.groups()[0], global.definition.generation);
                    by_index_shard.entry(asked).or_default().push((entry.clone(), place));
                } else {
                    other_postings.push(posting);
                }
            }
        }
        if !other_postings.is_empty() {
            self.poster.post(self, route, other_postings).await?;
        }
        let mut tickets = vec![Ticket { time: self.worker.tick(), shard_keys: None }; gains.len()];
        by_index_shard.values_mut().for_each(|entries| entries.sort_unstable());
        let requests =
            by_index_shard.iter().flat_map(|(&asked, all)| all.chunks(KEYS_PER_REQUEST_MAX).map(move |it| (asked, it)));
        let posts = requests.map(async |((index_shard, generation), entries)| {
            let post = PostGains {
                collection: route.reference(index_shard),
                generation,
                entries: entries.iter().map(|(entry, _)| entry.clone()).collect(),
                floor: self.worker.floor(),
            };
            let (rivals, is_whole) = self.ask_keeper_of_entries(route, index_shard, post).await?;
            self.worker.process().postings.add(entries.len() as u64);
            Ok::<_, Fault>((entries, rivals, is_whole))
        });
        for (entries, Rivals { ticket: time, shard_keys }, is_whole) in try_join_all(Vec::from_iter(posts)).await? {
            if shard_keys.len() != entries.len() {
                return Err(unexpected_reply().into());
            }
            for (&(_, place), shard_keys) in entries.iter().zip(shard_keys) {
                tickets[place] = Ticket { time, shard_keys: shard_keys.filter(|_| is_whole) };
            }
        }
        Ok(tickets)
    }

    /// A generation lacks the keys that were given up before it was filled, which an earlier snapshot still shows.
    fn may_ask(&self, global: &GlobalRoute) -> bool {
        matches!(global.phase, Phase::Ready(from) if from <= self.transaction().map_or(from, |it| it.snapshot))
    }

    fn groups_to_check(&self, route: &Route, ticket: &Ticket) -> Result<Groups, Cause> {
        // A key that has been given up since the snapshot has left its trace in the group where it then was.
        let snapshot = self.transaction().map_or(Timestamp::MAX, |it| it.snapshot);
        let has_moved = match &ticket.shard_keys {
            Some(keys) => keys.iter().any(|key| route.owner_of_key_at(key, snapshot) != route.owner_of_key(key)),
            None => route.entry().moved_at() > snapshot,
        };
        if has_moved {
            return Err(moved_meanwhile());
        }
        let mut groups: Groups = match &ticket.shard_keys {
            _ if !Rule::CheckRivals.holds() => Groups::new(),
            Some(keys) => keys.iter().map(|key| route.owner_of_key(key)).collect(),
            None => route.groups().into(),
        };
        groups.sort_unstable();
        groups.dedup();
        Ok(groups)
    }
}

pub(super) fn moved_meanwhile() -> Cause {
    Cause::new(Code::WriteConflict, "Write conflict: a range was moved while this transaction took a unique key")
}
