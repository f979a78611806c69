//! Deciding what to move, so that every group comes to hold the same amount of each collection.
//!
//! Each collection is evened out by itself. That evens out the total too, and spreads each collection's traffic.
//! A group that is *spared* counts as holding more than it does, and so ends with a small share.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use bson::RawBsonRef;
use waybill_document::{KeyPattern, Result, trusted};
use waybill_protocol::{Document, GroupId, KeySpan, Sample};

use crate::layout::{bound, fits_in_entry, place_of};
use crate::{CollectionEntry, Layout, RangeChoice, ZonePart};

/// A group may be this many hundredths above or below the mean.
const TOLERANCE_PERCENT: u64 = 6;
/// A spared group's share is this part of another's.
const SPARED_PART: u64 = 4;
const HASHES_SAMPLED: i128 = 4096;

/// A move that would help.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shift {
    pub donor: GroupId,
    pub recipient: GroupId,
    /// How much it should carry. Absent if the donor is to give all that it has.
    pub bytes: Option<u64>,
    /// The donor is being drained, so any move is better than none.
    pub draining: bool,
    /// Otherwise, a move of this much or more would hardly bring the two groups closer.
    pub bytes_max: u64,
}

impl Shift {
    /// `sizes` has every group that is staying, least loaded first, and `leaving` those that own ranges and are not.
    /// No move is planned that takes less than `bytes_min` from a group that is staying.
    pub fn plan(
        sizes: &[(GroupId, u64)],
        leaving: &[(GroupId, u64)],
        bytes_min: u64,
        may_give: impl Fn(GroupId) -> bool,
        may_take: impl Fn(GroupId) -> bool,
    ) -> Option<Self> {
        let mean = sizes.iter().chain(leaving).map(|(_, bytes)| bytes).sum::<u64>().checked_div(sizes.len() as u64)?;
        let slack = mean * TOLERANCE_PERCENT / 100;
        let takers = sizes.iter().filter(|&&(group, bytes)| may_take(group) && bytes <= mean);
        let &(recipient, least) = takers.min_by_key(|(_, bytes)| bytes)?;
        let room = mean - least;
        if !leaving.is_empty() {
            // A group with real room may only be busy.
            if room <= slack / 2 && sizes.iter().any(|&(_, bytes)| bytes < least) {
                return None;
            }
            let &(donor, bytes) = leaving.iter().find(|(group, _)| may_give(*group))?;
            let fits = bytes <= room + (slack / 2).max(bytes_min);
            return Some(Self { donor, recipient, bytes: (!fits).then_some(room), draining: true, bytes_max: 0 });
        }
        let &(donor, most) = sizes.iter().filter(|(group, _)| may_give(*group)).max_by_key(|(_, bytes)| bytes)?;
        let excess = most.checked_sub(mean)?;
        let bytes = excess.min(room);
        let worthwhile = excess.max(room) > slack && bytes >= bytes_min.max(mean / 1000).max(1);
        worthwhile.then_some(Self {
            donor,
            recipient,
            bytes: Some(bytes),
            draining: false,
            bytes_max: (most - least) * 7 / 8,
        })
    }
}

/// Neighbouring ranges of one group, none of which is moving.
#[derive(Clone, Debug)]
pub struct Run {
    min: Document,
    max: Document,
    pub keys: KeySpan,
    /// It has been sampled only some of the way from its start.
    pub is_clipped: bool,
}

/// A range to move, and about how much it holds.
#[derive(Clone, Debug)]
pub struct Cut {
    pub range: RangeChoice,
    pub bytes: u64,
}

/// A group's samples, in order of key. Those with one key are joined, since no cut can part them.
struct Weights(BTreeMap<Vec<u8>, (Document, u64)>);

impl CollectionEntry {
    /// What to count as held by each of the `staying` groups that is spared, beside its part of all the `bytes`.
    pub fn ballast(&self, staying: &[GroupId], bytes: u64) -> u64 {
        let parts = staying.iter().map(|group| if self.moves.spared.contains(group) { 1 } else { SPARED_PART });
        bytes / parts.sum::<u64>().max(1) * (SPARED_PART - 1)
    }

    pub fn runs_of(&self, group: GroupId) -> Result<Vec<Run>> {
        self.runs_within(group, None)
    }

    pub fn runs_within(&self, group: GroupId, part: Option<&ZonePart>) -> Result<Vec<Run>> {
        let (ranges, starts) = (&self.layout.ranges, self.layout.encoded_starts()?);
        let is_moving = |place: usize| self.moves.running.iter().any(|running| running.keys.contains(&starts[place]));
        let is_within = |place: usize| part.is_none_or(|part| part.contains(&starts[place]));
        let places: Vec<_> = (0..ranges.len())
            .filter(|&place| ranges[place].group == group && is_within(place) && !is_moving(place))
            .collect();
        let run = |places: &[usize]| {
            let (first, last) = (places[0], places[places.len() - 1]);
            let keys = KeySpan { start: starts[first].clone(), end: starts.get(last + 1).cloned() };
            Ok(Run { min: ranges[first].min.clone(), max: self.layout.max_of(last)?, keys, is_clipped: false })
        };
        places.chunk_by(|a, b| a + 1 == *b).map(run).collect()
    }
}

impl Layout {
    /// The beginning or the end of one of the donor's runs that comes closest to the shift's size, if any helps.
    pub fn choose(&self, shift: Shift, runs: &[Run], samples: &[Sample]) -> Result<Option<Cut>> {
        let (weights, mut best) = (self.weigh(samples)?, None::<Cut>);
        let cut = |bytes, min: &Document, max: &Document| Cut {
            range: RangeChoice::Bounds { min: min.clone(), max: Some(max.clone()) },
            bytes,
        };
        for Run { min, max, keys, is_clipped } in runs {
            let inside = weights.between(&keys.start, keys.end.as_ref());
            let total: u64 = inside.iter().map(|(_, bytes)| bytes).sum();
            let Some(wanted) = shift.bytes else { return Ok((!is_clipped).then(|| cut(total, min, max))) };
            let mut consider = |bytes: u64, min: &Document, end: &Document| {
                let is_closer = best.as_ref().is_none_or(|best| bytes.abs_diff(wanted) < best.bytes.abs_diff(wanted));
                if is_closer && bytes > 0 && !(*is_clipped && end == max) {
                    best = Some(cut(bytes, min, end));
                }
            };
            consider(total, min, max);
            let mut before = 0;
            for (bound, bytes) in inside {
                if before > 0 && self.can_start_at(bound) {
                    consider(total - before, bound, max);
                    consider(before, min, bound);
                }
                before += bytes;
            }
        }
        let wanted = shift.bytes.unwrap_or(0);
        match best.filter(|best| shift.draining || (wanted / 16..shift.bytes_max).contains(&best.bytes)) {
            None if shift.draining && shift.bytes.is_some() => {
                self.choose(Shift { bytes: None, ..shift }, runs, samples)
            }
            best => Ok(best),
        }
    }

    pub fn heaviest_key(&self, samples: &[Sample]) -> Result<Option<Document>> {
        let heaviest = self.weigh(samples)?.0.into_values().max_by_key(|(_, bytes)| *bytes);
        Ok(heaviest.map(|(key, _)| key).filter(|key| fits_in_entry(trusted(key))))
    }

    /// The values whose samples weigh more than `weight`, heaviest first. Any that is too long to store is left out.
    pub fn keys_heavier_than(&self, samples: &[Sample], weight: u64) -> Result<Vec<Document>> {
        let mut heavy = Vec::from_iter(self.weigh(samples)?.0.into_values());
        heavy.retain(|(key, own)| *own > weight && fits_in_entry(trusted(key)));
        heavy.sort_by_key(|(_, own)| Reverse(*own));
        Ok(heavy.into_iter().map(|(key, _)| key).collect())
    }

    pub fn weight_within(&self, keys: &KeySpan, samples: &[Sample]) -> Result<u64> {
        Ok(self.weigh(samples)?.between(&keys.start, keys.end.as_ref()).iter().map(|(_, weight)| weight).sum())
    }

    /// Where to split those of a group's ranges that hold more than `bytes_max`, into pieces of about half that.
    pub fn split_points(&self, group: GroupId, samples: &[Sample], bytes_max: u64) -> Result<Vec<Document>> {
        let (weights, starts, mut points) = (self.weigh(samples)?, self.encoded_starts()?, Vec::new());
        for place in (0..self.ranges.len()).filter(|&place| self.ranges[place].group == group) {
            let inside = weights.between(&starts[place], starts.get(place + 1));
            let total: u64 = inside.iter().map(|(_, bytes)| bytes).sum();
            let (piece, mut since_cut) = (total / (2 * total / bytes_max.max(1)).max(1), 0);
            for (cut, bytes) in inside.into_iter().filter(|_| total > bytes_max) {
                if since_cut >= piece && self.can_start_at(cut) {
                    points.push(cut.clone());
                    since_cut = 0;
                }
                since_cut += bytes;
            }
        }
        Ok(points)
    }

    /// The key that best halves the range at `place`, unless all its documents have one key.
    pub fn median(&self, place: usize, samples: &[Sample]) -> Result<Option<Document>> {
        let (weights, starts) = (self.weigh(samples)?, self.encoded_starts()?);
        let inside = weights.between(&starts[place], starts.get(place + 1));
        let (total, mut before) = (inside.iter().map(|(_, bytes)| bytes).sum::<u64>(), 0);
        let cuts = inside.iter().map(|&(cut, bytes)| {
            before += bytes;
            (before - bytes, cut)
        });
        let cuts = cuts.filter(|&(before, cut)| before > 0 && self.can_start_at(cut));
        Ok(cuts.min_by_key(|(before, _)| before.abs_diff(total / 2)).map(|(_, cut)| cut.clone()))
    }

    /// For a key that begins with a hash: evenly spaced samples of data yet to come, each with its owner.
    pub fn expected_samples(&self) -> Result<Vec<(GroupId, Sample)>> {
        let Some(key) = self.pattern()?.filter(Self::begins_with_hash) else { return Ok(Vec::new()) };
        let starts = self.starts(&key)?;
        let sample = |step: i128| {
            let bound = sampled_hash(&key, step)?;
            let owner = self.ranges[place_of(&starts, &key.encode_bound(trusted(&bound))?)].group;
            Ok((owner, Sample { bound, bytes: 1 }))
        };
        (0..HASHES_SAMPLED).map(sample).collect()
    }

    /// How many of those each group has, at a cost that goes by the ranges.
    pub fn count_expected_samples(&self) -> Result<BTreeMap<GroupId, u64>> {
        let mut counts = BTreeMap::new();
        let Some(key) = self.pattern()?.filter(Self::begins_with_hash) else { return Ok(counts) };
        let starts = self.starts(&key)?;
        let place_at =
            |step| -> Result<_> { Ok(place_of(&starts, &key.encode_bound(trusted(&sampled_hash(&key, step)?))?)) };
        let mut first = 0;
        while first < HASHES_SAMPLED {
            let (place, mut last, mut end) = (place_at(first)?, first, HASHES_SAMPLED);
            while last + 1 < end {
                let middle = last.midpoint(end);
                if place_at(middle)? == place { last = middle } else { end = middle }
            }
            *counts.entry(self.ranges[place].group).or_default() += (end - first) as u64;
            first = end;
        }
        Ok(counts)
    }

    fn weigh(&self, samples: &[Sample]) -> Result<Weights> {
        let (key, mut weights) = (self.required_pattern()?, BTreeMap::new());
        for Sample { bound, bytes } in samples {
            weights.entry(key.encode_bound(trusted(bound))?).or_insert_with(|| (bound.clone(), 0)).1 += bytes;
        }
        Ok(Weights(weights))
    }
}

fn sampled_hash(key: &KeyPattern, step: i128) -> Result<Document> {
    let hash = i128::from(i64::MIN) + ((2 * step + 1) << 63) / HASHES_SAMPLED;
    bound(key, RawBsonRef::Int64(hash as i64), RawBsonRef::MinKey)
}

impl Weights {
    fn between(&self, start: &[u8], end: Option<&Document>) -> Vec<(&Document, u64)> {
        let inside = self.0.range(start.to_vec()..).take_while(|(key, _)| end.is_none_or(|end| key[..] < end[..]));
        inside.map(|(_, (bound, bytes))| (bound, *bytes)).collect()
    }
}

#[cfg(test)]
mod tests {
    use bson::rawdoc;
    use waybill_protocol::{CollectionId, Timestamp};

    use super::*;
    use crate::Route;

    /// Balances a ranged collection of 6,000 keys of uneven weight, and gives the moves taken and each group's bytes.
    fn settle(entry: &mut CollectionEntry, staying: u32) -> (u64, Vec<u64>) {
        let sample = |key: i32| Sample { bound: rawdoc! { "k": key }.into_bytes().into(), bytes: 1 + key as u64 / 50 };
        let samples: Vec<_> = (0..6000).map(sample).collect();
        for moves in 0..100 {
            let (route, mut held) = (Route::new(entry.clone()).unwrap(), BTreeMap::<_, Vec<_>>::new());
            samples
                .iter()
                .for_each(|it| held.entry(route.owner(trusted(&it.bound)).unwrap()).or_default().push(it.clone()));
            let size = |group| (group, held.get(&group).map_or(0, |held| held.iter().map(|it| it.bytes).sum()));
            let sizes: Vec<_> = (0..staying).map(GroupId).map(size).collect();
            let leaving: Vec<_> = route.groups().iter().copied().filter(|group| group.0 >= staying).map(size).collect();
            let Some(shift) = Shift::plan(&sizes, &leaving, 1, |_| true, |_| true) else {
                assert!(leaving.is_empty());
                return (moves, sizes.into_iter().map(|(_, bytes)| bytes).collect());
            };
            let (runs, samples) =
                (entry.runs_of(shift.donor).unwrap(), held.get(&shift.donor).map_or(&[][..], |it| it));
            let cut = entry.layout.choose(shift, &runs, samples).unwrap().unwrap();
            let proposed = entry.propose_move(&cut.range, shift.recipient).unwrap().unwrap();
            let begun = entry.begin_move(proposed.clone(), None).unwrap().unwrap();
            *entry = begun.handed_over(&proposed, Timestamp(entry.version)).unwrap();
        }
        panic!("it never settled");
    }

    #[test]
    fn growing_and_shrinking_end_even_in_few_moves() {
        let entry = CollectionEntry::new("a.b", CollectionId(16), GroupId(0), None);
        let mut entry = entry.shard_in_place(&rawdoc! { "k": 1 }, &[GroupId(0)]).unwrap();
        for groups in [3, 6, 4, 11, 1] {
            let (moves, sizes) = settle(&mut entry, groups);
            let mean = sizes.iter().sum::<u64>() / u64::from(groups);
            assert!(sizes.iter().all(|size| size.abs_diff(mean) * 100 <= mean * 7), "{sizes:?}");
            assert!(moves <= 25, "{moves} moves to {groups} groups");
            assert!(entry.layout.receipt_groups.iter().all(|group| entry.layout.groups().contains(group)));
        }
    }

    #[test]
    fn expected_samples_are_counted_without_being_made() {
        let key = Layout::parse_shard_key(&rawdoc! { "_id": "hashed" }).unwrap();
        let layout = Layout::sharded(&key, GroupId(0), &[0, 1, 2].map(GroupId)).unwrap();
        // One range begins at a sample, and the next holds none.
        let points =
            [1_i64 << 51, (1 << 51) + 1, (1 << 51) + 2].map(|hash| rawdoc! { "_id": hash }.into_bytes().into());
        let mut layout = layout.split(&points).unwrap();
        layout.ranges.iter_mut().zip(0..).for_each(|(range, place)| range.group = GroupId(place % 5));
        let mut made = BTreeMap::new();
        layout.expected_samples().unwrap().iter().for_each(|(owner, _)| *made.entry(*owner).or_default() += 1);
        assert_eq!(layout.count_expected_samples().unwrap(), made);
    }
}
