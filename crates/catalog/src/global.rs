//! Which of a collection's indexes are global, and the life of each generation of one.
//!
//! A generation is *filling* while writers post to it and the documents that predate it are read, then *ready*, and at
//! last *retiring*. An index has two at once while one replaces the other.
//!
//! Invariant: writers post to a generation for as long as any reader can use it. Every owner is told of it before it is
//! filled, and every index shard is told that it is retiring, and so turns away routers with an older route, before it is removed.

use bson::{RawArrayBuf, RawBsonRef, RawDocumentBuf, cstr, rawdoc};
use waybill_document::{KeyPattern, Result, trusted};
use waybill_protocol::{Document, GlobalIndex, GroupId, IndexId, Timestamp};

use crate::fields::{group_id, list, number, shared};
use crate::layout::fits_in_entry;
use crate::{CollectionEntry, IndexEntry};

/// With fewer, a write that checks every group asks no more of them than one that asks an index shard.
const SPANNING_GROUPS_MIN: usize = 3;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Generation {
    pub definition: GlobalIndex,
    pub phase: Phase,
    /// While it is filling: `{_id}`, if the documents with lower ones have all been posted.
    pub filled_to: Option<Document>,
    /// How many entries a document had when it was filled, rounded up. Only a spanning index can have more than one.
    pub entries_per_document: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    Filling,
    /// It serves reads at this time or later.
    Ready(Timestamp),
    Retiring,
}

/// Why an index that could be global is not.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Withdrawal {
    /// In seconds since 1970.
    pub at: u32,
    pub reason: String,
}

/// What `review_generations` goes by, beside the entry.
#[derive(Clone, Copy, Debug)]
pub struct Circumstances<'a> {
    /// The groups that are not being removed.
    pub staying: &'a [GroupId],
    /// An index that is not pinned is global if its collection is spread over this many.
    pub groups_min: usize,
    /// Generations of which most entries are stale.
    pub worn: &'a [IndexId],
}

impl CollectionEntry {
    /// The next entry, if a generation should begin or retire.
    pub fn review_generations(&self, circumstances: Circumstances<'_>) -> Result<Option<Self>> {
        let Some(shard_key) = self.layout.pattern()? else { return Ok(None) };
        let mut index_shards = self.layout.groups();
        index_shards.retain(|group| circumstances.staying.contains(group));
        let is_sound = |it: &Generation| {
            let present = index_shards_of([it].into_iter()).len();
            // With only two index shards, two groups could hold up the writes of a third.
            index_shards.len() < 2 * present
                && present >= index_shards.len().min(3)
                && !circumstances.worn.contains(&it.definition.generation)
        };
        let suits = |it: &Generation| {
            is_sound(it) && it.definition.index_shards.iter().all(|index_shard| index_shards.contains(index_shard))
        };
        let mut next = self.redefined();
        for index in self.indexes.iter().filter(|index| !index.building) {
            let spans_groups = index.parsed()?.spans_groups(&shard_key);
            let groups_min = if spans_groups { SPANNING_GROUPS_MIN } else { circumstances.groups_min };
            // Half as many groups will do to stay global, so that removing one and adding one changes nothing.
            let groups_min = groups_min >> u32::from(self.generations_of(index.id).next().is_some());
            // Its entries would take a key zone's values to other groups.
            let is_wanted = !self.is_zoned()
                && index_shards.len() >= 2
                && index.should_be_global(&shard_key, index_shards.len() >= groups_min)?;
            // One that is ready serves until its successor is.
            next.retire(|it| {
                it.definition.index == index.id && !(is_wanted && (suits(it) || it.phase != Phase::Filling))
            });
            if is_wanted && !next.generations_of(index.id).any(suits) {
                next.last_index.0 += 1;
                let ready =
                    next.generations_of(index.id).find(|it| matches!(it.phase, Phase::Ready(_)) && is_sound(it));
                let inherited = ready.and_then(|it| {
                    Some((it.definition.stored_as, with_heirs(&it.definition.index_shards, &index_shards)?))
                });
                let (stored_as, index_shards) = inherited.unwrap_or_else(|| (next.last_index, index_shards.clone()));
                let definition = GlobalIndex { generation: next.last_index, stored_as, index: index.id, index_shards };
                next.generations.push(Generation {
                    definition,
                    phase: Phase::Filling,
                    filled_to: None,
                    entries_per_document: 1,
                });
            }
        }
        Ok((next.generations != self.generations).then_some(next))
    }

    /// `None` unless it is still filling, and the `_id` is small enough to record.
    pub fn with_fill_progress(&self, filling: &GlobalIndex, filled_to: Document) -> Option<Self> {
        let mut next = self.revised();
        let generation = next.generations.iter_mut().find(|it| it.definition == *filling && it.phase == Phase::Filling);
        let generation = generation.filter(|_| fits_in_entry(trusted(&filled_to)))?;
        generation.filled_to = Some(filled_to);
        Some(next)
    }

    /// `time` is that of the last snapshot which it was filled from. `None` unless it is still filling.
    pub fn publish_generation(&self, filled: &GlobalIndex, time: Timestamp, entries_per_document: u32) -> Option<Self> {
        let place = self.generations.iter().position(|it| it.definition == *filled && it.phase == Phase::Filling)?;
        let mut next = self.redefined();
        next.retire(|other| other.definition.index == filled.index);
        next.generations[place] =
            Generation { definition: filled.clone(), phase: Phase::Ready(time), filled_to: None, entries_per_document };
        Some(next)
    }

    /// Comes before dropping the indexes. `None` if all their generations are retiring already.
    pub fn retire_generations_of(&self, indexes: &[IndexId]) -> Option<Self> {
        let mut next = self.redefined();
        next.retire(|generation| indexes.contains(&generation.definition.index));
        (next.generations != self.generations).then_some(next)
    }

    /// For a group that has lost its disks, or gone back to an old one. `None` if all its generations are retiring already.
    pub fn retire_generations_kept_by(&self, lost: GroupId) -> Option<Self> {
        let (mut next, resting) = (self.redefined(), self.generations_resting_on(lost));
        next.retire(|generation| resting.contains(&generation.definition.generation));
        (next.generations != self.generations).then_some(next)
    }

    /// Only once `retiring_index_shards` have all installed this entry.
    pub fn without_retiring_generations(&self) -> Self {
        let mut next = self.redefined();
        next.generations.retain(|generation| generation.phase != Phase::Retiring);
        next
    }

    /// `None` lets the index be global again. Groups hear of it only with the next `review_generations`.
    pub fn with_withdrawal(&self, index: IndexId, withdrawal: Option<Withdrawal>) -> Self {
        let mut next = self.revised();
        if let Some(index) = next.indexes.iter_mut().find(|it| it.id == index) {
            index.withdrawal = withdrawal;
        }
        next
    }

    /// Not those that are retiring.
    pub fn generations_of(&self, index: IndexId) -> impl Iterator<Item = &Generation> {
        self.generations.iter().filter(move |it| it.definition.index == index && it.phase != Phase::Retiring)
    }

    /// For people. An index that is being rebuilt is still ready.
    pub fn global_state(&self, index: IndexId) -> String {
        let withdrawal = self.indexes.iter().find(|it| it.id == index).and_then(|it| it.withdrawal.as_ref());
        match (self.generations_of(index).next(), withdrawal) {
            (Some(oldest), _) => oldest.phase.name().to_owned(),
            (None, _) if self.is_zoned() => "no".to_owned(),
            (None, Some(withdrawal)) => format!("withdrawn: {}", withdrawal.reason),
            (None, None) => "no".to_owned(),
        }
    }

    pub fn retiring_index_shards(&self) -> Vec<GroupId> {
        index_shards_of(self.generations.iter().filter(|generation| generation.phase == Phase::Retiring))
    }

    pub fn index_shards(&self) -> Vec<GroupId> {
        index_shards_of(self.generations.iter())
    }

    /// For an index shard that has closed. Its entries are lost, so its generations can serve no more.
    pub(crate) fn replace_index_shard(&mut self, closed: GroupId, heir: GroupId) {
        self.retire(|generation| generation.definition.index_shards.contains(&closed));
        let index_shards = self.generations.iter_mut().flat_map(|generation| &mut generation.definition.index_shards);
        index_shards.filter(|index_shard| **index_shard == closed).for_each(|index_shard| *index_shard = heir);
    }

    pub(crate) fn retire(&mut self, is_chosen: impl Fn(&Generation) -> bool) {
        self.generations.iter_mut().filter(|it| is_chosen(it)).for_each(|it| it.phase = Phase::Retiring);
    }
}

impl IndexEntry {
    fn should_be_global(&self, shard_key: &KeyPattern, is_widely_spread: bool) -> Result<bool> {
        let spec = self.parsed()?;
        if spec.spans_groups(shard_key) {
            return Ok(spec.pinned_global().unwrap_or(is_widely_spread) && !spec.has_doubtful_entries());
        }
        // A query that lists the values of the shard key's first field goes to few groups as it is.
        let can_help = spec.is_plain()
            && !spec.has_doubtful_entries()
            && spec.pattern().paths().next() != shard_key.paths().next();
        // Expiry soon leaves most entries stale.
        let by_default = is_widely_spread && self.withdrawal.is_none() && spec.lifetime().is_none();
        Ok(can_help && spec.pinned_global().unwrap_or(by_default))
    }
}

/// Gives each place of an index shard that is leaving to the group that has fewest. `None` if some value would be left with fewer index shards.
fn with_heirs(present: &[GroupId], staying: &[GroupId]) -> Option<Vec<GroupId>> {
    let (mut index_shards, count) = (present.to_vec(), present.len());
    for place in (0..count).filter(|&place| !staying.contains(&present[place])) {
        let neighbours = [count - 2, count - 1, 1, 2].map(|step| index_shards[(place + step) % count]);
        let heirs = staying.iter().filter(|group| !neighbours.contains(group));
        index_shards[place] =
            *heirs.min_by_key(|&group| index_shards.iter().filter(|&index_shard| index_shard == group).count())?;
    }
    Some(index_shards)
}

fn index_shards_of<'a>(generations: impl Iterator<Item = &'a Generation>) -> Vec<GroupId> {
    let mut index_shards: Vec<_> = generations.flat_map(|it| it.definition.index_shards.iter().copied()).collect();
    index_shards.sort_unstable();
    index_shards.dedup();
    index_shards
}

impl Generation {
    pub(crate) fn to_document(&self) -> RawDocumentBuf {
        let GlobalIndex { generation, stored_as, index, index_shards } = &self.definition;
        let index_shards: RawArrayBuf = index_shards.iter().map(|index_shard| i64::from(index_shard.0)).collect();
        let mut document =
            rawdoc! { "id": i64::from(generation.0), "index": i64::from(index.0), "keepers": index_shards };
        document.append(cstr!("storedAs"), i64::from(stored_as.0));
        document.append(cstr!("phase"), self.phase.name());
        if let Phase::Ready(time) = self.phase {
            document.append(cstr!("from"), bson::Timestamp { time: time.seconds(), increment: time.increment() });
        }
        if let Some(filled_to) = &self.filled_to {
            document.append(cstr!("filledTo"), trusted(filled_to));
        }
        if self.entries_per_document > 1 {
            document.append(cstr!("entriesPerDocument"), i64::from(self.entries_per_document));
        }
        document
    }

    pub(crate) fn from_value(value: RawBsonRef) -> Option<Self> {
        let document = value.as_document()?;
        let phase = match (document.get_str("phase").ok()?, document.get_timestamp("from")) {
            ("filling", _) => Phase::Filling,
            ("ready", Ok(time)) => Phase::Ready(Timestamp::new(time.time, time.increment)),
            ("retiring", _) => Phase::Retiring,
            _ => return None,
        };
        let definition = GlobalIndex {
            generation: IndexId(number(document, "id").ok()?),
            stored_as: IndexId(number(document, "storedAs").ok()?),
            index: IndexId(number(document, "index").ok()?),
            index_shards: list(document, "keepers", group_id).ok().filter(|index_shards| index_shards.len() >= 2)?,
        };
        Some(Self {
            definition,
            phase,
            filled_to: document.get_document("filledTo").ok().map(shared),
            entries_per_document: number(document, "entriesPerDocument").unwrap_or(1),
        })
    }
}

impl Phase {
    fn name(self) -> &'static str {
        match self {
            Phase::Filling => "filling",
            Phase::Ready(_) => "ready",
            Phase::Retiring => "retiring",
        }
    }
}

impl Withdrawal {
    pub(crate) fn to_document(&self) -> RawDocumentBuf {
        rawdoc! { "at": i64::from(self.at), "reason": self.reason.as_str() }
    }

    pub(crate) fn from_document(document: &bson::RawDocument) -> Option<Self> {
        Some(Self { at: number(document, "at").ok()?, reason: document.get_str("reason").ok()?.to_owned() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_heir_is_never_a_neighbour_and_has_few_places() {
        let groups = |ids: &[u32]| ids.iter().copied().map(GroupId).collect::<Vec<_>>();
        let heirs = |present: &[u32], staying: &[u32]| with_heirs(&groups(present), &groups(staying));
        assert_eq!(heirs(&[0, 1, 2, 3, 4, 5], &[0, 2, 3, 4, 5]), Some(groups(&[0, 4, 2, 3, 4, 5])));
        assert_eq!(heirs(&[0, 1, 2, 3], &[0, 3, 4, 5]), Some(groups(&[0, 4, 5, 3])));
        assert_eq!(heirs(&[0, 1, 2, 3, 4], &[0, 2, 3, 4]), None);
    }
}
