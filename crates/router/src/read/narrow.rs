//! Asking a global index which groups may hold a query's matches.
//!
//! The index never supplies a document. The query itself still runs in those groups, so a stale entry cannot give a wrong
//! answer, and counts, pipelines and a transaction's own writes need nothing special.
//!
//! A sorted page needs only its first entries. It is then cut off at the first key that was not read, since a group that
//! was not asked may hold that one, and the answer stands only if the page is full.
//! A page that merges several values of the first field is cut off at one place in each of them.

use std::cell::Cell;
use std::hash::BuildHasher;
use std::sync::Arc;

use bson::spec::BinarySubtype;
use bson::{Binary, RawArrayBuf, rawdoc};
use rustc_hash::FxBuildHasher;
use waybill_catalog::{GlobalRoute, Groups, Phase, Route};
use waybill_document::{Candidate, Filter, KeyRange, Sort, field, plan, stored_key, trusted};
use waybill_protocol::{
    Document, Entries, GlobalEntry, GroupId, IndexId, IndexShards, Lookup, Query, ReadTime, Rule, Timestamp,
};

use super::Reads;
use super::misses::QueryKind;
use super::results::shared;
use crate::error::{Fault, unexpected_reply};
use crate::operation::Operation;
use crate::runtime::try_join_all;

/// More entries than there are groups would point to most of them. This is for small clusters.
const ENTRIES_AMPLE: usize = 32;
/// Each listed value costs three requests.
const GROUPS_PER_VALUE: usize = 4;
/// Its index shard, and the group of its document.
const GROUPS_PER_UNIQUE_KEY: usize = 2;
const SECOND_TRY_GROWTH: usize = 3;

/// How one query can use one global index.
pub(crate) struct Narrowing {
    pub(super) index_name: String,
    kind: QueryKind,
    generation: IndexId,
    values: Vec<Value>,
    reverse: bool,
    /// The query's limit, if the index gives its order.
    page: Option<usize>,
    entries_max: usize,
    /// As in `Lookup`, until the first has been sent.
    spares: Cell<u32>,
}

/// One value of the index's first field.
struct Value {
    /// All that begin with it.
    keys: KeyRange,
    index_shards: IndexShards,
    ranges: Vec<KeyRange>,
}

pub(crate) struct Candidates {
    /// Every group that holds a match within `keys`, at any time up to `time`. In order.
    pub(crate) groups: Groups,
    /// For each value, ascending. Absent if it is all of them.
    pub(crate) keys: Option<Vec<KeyRange>>,
    pub(crate) time: Timestamp,
}

impl Narrowing {
    /// `targets` are the groups that the query would otherwise ask. A bad query is left for them to refuse.
    pub(crate) fn plan(
        route: &Route,
        query: &Query,
        limit: Option<u64>,
        time: ReadTime,
        targets: &[GroupId],
    ) -> Option<Self> {
        if let Some(narrowing) = Self::by_unique_keys(route, query, time, targets) {
            return Some(narrowing);
        }
        let usable =
            Vec::from_iter(usable(route, time).filter(|it| route.spanning_index(it.definition.index).is_none()));
        let [hint, min, max] = ["hint", "min", "max"].map(|name| field(trusted(query.hint.as_ref()?), name));
        if usable.is_empty() || min.is_some() || max.is_some() {
            return None;
        }
        let filter = Filter::parse(trusted(&query.filter)).ok()?;
        let sort = query.sort.as_ref().map(|sort| Sort::parse(trusted(sort))).transpose().ok()?;
        // An index shard that could have a document with an array says so, and is not used.
        let candidates: Vec<_> = usable.iter().map(|it| Candidate::without_arrays(&it.spec)).collect();
        let plan = plan(&filter, sort.as_ref(), hint, &candidates).ok()?;
        let global = usable[plan.index?];
        // The groups look for a hinted pattern among all the indexes, and may find another.
        if hint.is_some_and(|hint| hint.as_document().is_some()) {
            let indexes = &route.constraints()?.indexes;
            if indexes.iter().filter(|index| index.pattern() == global.spec.pattern()).count() > 1 {
                return None;
            }
        }

        let values = global.spec.pattern().leading_values_in(&filter)?;
        if values.is_empty() || values.len() > targets.len().div_ceil(GROUPS_PER_VALUE) {
            return None;
        }
        let kind = (route.entry().id, global.definition.generation, &values, query.filter.len(), limit);
        let kind = QueryKind(FxBuildHasher.hash_one(kind));
        let value = |value: Vec<u8>| {
            let (index_shards, keys) = (global.definition.index_shards_of(&value), KeyRange::prefixed(value));
            Value {
                index_shards,
                ranges: plan.ranges.iter().filter_map(|range| range.intersection(&keys)).collect(),
                keys,
            }
        };
        let mut values: Vec<_> = values.into_iter().map(value).collect();
        values.sort_unstable_by(|a, b| a.keys.start.cmp(&b.keys.start));
        values.dedup_by(|a, b| a.keys == b.keys);
        // The query must not come to wait for an election that it could have ignored.
        if !values.iter().flat_map(|value| value.index_shards.groups()).all(|index_shard| targets.contains(index_shard))
        {
            return None;
        }
        let entries_max = targets.len().max(ENTRIES_AMPLE);
        // If the sort has the first field too, no one place in every value ends the page.
        let is_merged = plan.merged_fields == Some(1)
            && sort.iter().flat_map(Sort::paths).all(|path| global.spec.pattern().paths().next() != Some(path));
        let is_in_order =
            (values.len() == 1 && plan.ordered || is_merged) && sort.is_some_and(|sort| sort.paths().next().is_some());
        Some(Self {
            index_name: global.spec.name().to_owned(),
            kind,
            generation: global.definition.generation,
            values,
            reverse: plan.reverse,
            page: limit.filter(|&limit| is_in_order && limit <= entries_max as u64).map(|limit| limit as usize),
            entries_max,
            spares: Cell::new(targets.len() as u32),
        })
    }

    /// For a query that gives whole keys of a spanning index, whose entries can be found by nothing less.
    pub(super) fn by_unique_keys(route: &Route, query: &Query, time: ReadTime, targets: &[GroupId]) -> Option<Self> {
        let mut spanning =
            usable(route, time).filter(|it| route.spanning_index(it.definition.index).is_some()).peekable();
        spanning.peek().filter(|_| targets.len() > GROUPS_PER_UNIQUE_KEY)?;
        let filter = Filter::parse(trusted(&query.filter)).ok()?;
        spanning.find_map(|GlobalRoute { definition, spec, .. }| {
            let plan = plan(&filter, None, None, &[Candidate { spec, multikey: true, contents: None }]).ok()?;
            let is_whole_key = |range: &KeyRange| *range == KeyRange::prefixed(range.start.clone());
            let is_few = (1..=targets.len().max(4) / GROUPS_PER_UNIQUE_KEY).contains(&plan.ranges.len());
            (plan.index.is_some() && plan.listed && is_few && plan.ranges.iter().all(is_whole_key)).then_some(())?;
            let value = |range: &KeyRange| {
                let entry = GlobalEntry::digested(&stored_key(&range.start), &Document::new());
                let keys = KeyRange::prefixed(entry.key.to_vec());
                Value { index_shards: definition.posting_of(entry).index_shards, ranges: vec![keys.clone()], keys }
            };
            let values = Vec::from_iter(plan.ranges.iter().map(value));
            values.iter().all(|value| targets.contains(&value.index_shards.groups()[0])).then(|| Self {
                index_name: spec.name().to_owned(),
                kind: QueryKind(FxBuildHasher.hash_one((
                    route.entry().id,
                    definition.generation,
                    &values[0].keys.start,
                ))),
                generation: definition.generation,
                values,
                reverse: false,
                page: None,
                entries_max: targets.len().max(ENTRIES_AMPLE),
                spares: Cell::new(0),
            })
        })
    }

    /// How many entries each try reads. A page's first try has a few to spare, for ties and for documents that are gone.
    pub(crate) fn tries(&self) -> impl Iterator<Item = usize> + use<> {
        let first = self.page.map_or(self.entries_max, |page| page + page / 16 + 1);
        let second = self.entries_max.min(SECOND_TRY_GROWTH * first);
        std::iter::once(first).chain(Some(second).filter(|&second| second >= 2 * first))
    }

    pub(super) fn is_worth_trying(&self, worker: &Reads) -> bool {
        !worker.process().misses.includes(self.kind, worker.now().instant)
    }

    pub(super) fn note_miss(&self, worker: &Reads) {
        worker.process().not_narrowed.increment();
        worker.process().misses.note(self.kind, worker.now().instant);
    }

    /// `None` if the index cannot say, or would spare few groups.
    pub(crate) async fn look_up(
        &self,
        operation: &Operation,
        route: &Arc<Route>,
        time: ReadTime,
        entries: usize,
    ) -> Result<Option<Candidates>, Fault> {
        // A deposed index shard can answer for the snapshot. But it lacks the entries of the transaction's own writes, and those
        // that lead to groups which the snapshot must catch up with.
        let lookup_time = match operation.transaction() {
            Some(transaction) => ReadTime::Fresh { floor: transaction.snapshot },
            None => time,
        };
        let Some(found) = self.ask_index_shards(operation, route, lookup_time, entries, None).await? else {
            return Ok(None);
        };
        let unread = found.iter().filter_map(|entries| entries.next.as_ref());
        let after_value = |key| self.values.iter().find_map(|value| <[u8]>::strip_prefix(key, &value.keys.start[..]));
        let unread: Vec<_> = unread.map(|key| after_value(key)).collect::<Option<_>>().ok_or_else(unexpected_reply)?;
        let keys = match if self.reverse { unread.iter().max() } else { unread.iter().min() } {
            None => None,
            Some(_) if self.page.is_none() => return Ok(None),
            Some(next) => Some(Vec::from_iter(self.values.iter().map(|value| value.keys_before(next, self.reverse)))),
        };
        let owned_at = match time {
            ReadTime::At(time) if Rule::OwnersAtReadTime.holds() => time,
            _ => Timestamp::MAX,
        };
        let mut groups = owners(route, &found, keys.as_deref(), owned_at);
        // Some group must still check the query, and the time.
        groups.extend(groups.is_empty().then_some(self.values[0].index_shards.groups()[0]));
        let time = found.iter().map(|entries| entries.time).min().ok_or_else(unexpected_reply)?;
        Ok(Some(Candidates { groups, keys, time }))
    }

    /// The groups that `candidates` lacks, for a read that has settled on a later time than theirs.
    pub(crate) async fn catch_up(
        &self,
        operation: &Operation,
        route: &Arc<Route>,
        candidates: &Candidates,
        time: Timestamp,
    ) -> Result<Option<Groups>, Fault> {
        let (keys, entries) = (candidates.keys.as_deref(), 4 * self.entries_max);
        let found = self.ask_index_shards(operation, route, ReadTime::At(time), entries, keys).await?;
        let complete = found.filter(|found| found.iter().all(|entries| entries.next.is_none()));
        let missed = |groups: Groups| groups.into_iter().filter(|group| !candidates.groups.contains(group)).collect();
        Ok(complete.map(|found| missed(owners(route, &found, None, time))))
    }

    /// Confines a group's search to these keys of the index.
    pub(super) fn hint_for(&self, keys: &[KeyRange]) -> Document {
        let binary = |bytes: &[u8]| Binary { subtype: BinarySubtype::Generic, bytes: bytes.to_vec() };
        let from: RawArrayBuf = keys.iter().map(|keys| binary(&keys.start)).collect();
        let until: RawArrayBuf = keys.iter().map(|keys| binary(&keys.end)).collect();
        shared(rawdoc! { "hint": self.index_name.as_str(), "from": from, "until": until })
    }

    async fn ask_index_shards(
        &self,
        operation: &Operation,
        route: &Arc<Route>,
        time: ReadTime,
        entries: usize,
        keys: Option<&[KeyRange]>,
    ) -> Result<Option<Vec<Entries>>, Fault> {
        let asks = self.values.iter().enumerate().flat_map(|(place, value)| {
            let keys = keys.map_or(&value.keys, |keys| &keys[place]);
            let index_shards =
                value.index_shards.groups().iter().take(if Rule::AskEveryIndexShard.holds() { usize::MAX } else { 2 });
            index_shards.map(move |&index_shard| (index_shard, &value.ranges, keys))
        });
        let asks = asks.map(async |(index_shard, ranges, keys)| {
            let lookup = Lookup {
                collection: route.reference(index_shard),
                generation: self.generation,
                ranges: ranges.iter().filter_map(|range| range.intersection(keys)).collect(),
                reverse: self.reverse,
                entries_max: entries as u32,
                time,
                spares: self.spares.take(),
            };
            operation.ask_index_shard(route, index_shard, lookup).await
        });
        let is_placed = |found: &Entries| found.entries.iter().all(GlobalEntry::has_shard_key);
        Ok(try_join_all(asks).await?.into_iter().map(|found| found.filter(is_placed)).collect())
    }
}

impl Value {
    /// Those that a scan meets before the key whose later fields are `rest`.
    fn keys_before(&self, rest: &[u8], reverse: bool) -> KeyRange {
        let key = [&self.keys.start, rest].concat();
        match reverse {
            true => KeyRange { start: KeyRange::prefixed(key).end, end: self.keys.end.clone() },
            false => KeyRange { start: self.keys.start.clone(), end: key },
        }
    }
}

fn usable(route: &Route, time: ReadTime) -> impl Iterator<Item = &GlobalRoute> {
    route.global_indexes().iter().filter(move |global| {
        matches!(global.phase, Phase::Ready(from) if from <= time.floor() || !Rule::ReadyFromFill.holds())
            && !global.spec.is_hidden()
            && !global.spec.has_doubtful_entries()
    })
}

fn owners(route: &Route, found: &[Entries], keys: Option<&[KeyRange]>, time: Timestamp) -> Groups {
    let entries = found.iter().flat_map(|found| &found.entries);
    let entries = entries.filter(|entry| keys.is_none_or(|keys| keys.iter().any(|it| it.contains(&entry.key))));
    let mut groups: Groups = entries.map(|entry| route.owner_of_key_at(&entry.shard_key, time)).collect();
    groups.sort_unstable();
    groups.dedup();
    groups
}
