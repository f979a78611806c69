//! Choosing one collection's next moves, while earlier ones are still running.

use std::collections::BTreeMap;

use waybill_catalog::{CollectionEntry, Cut, Jumbo, Layout, RangeChoice, Shift, ZonePart};
use waybill_protocol::{GroupId, Instant, Sample};

use super::Balancer;
use crate::ddl::Survey;
use crate::error::Cause;

/// Less than this is not worth a pause in writes.
const MOVE_BYTES_MIN: u64 = 1 << 10;
/// A smaller collection's sizes say little about its future.
const COLLECTION_BYTES_MIN: u64 = 32 << 10;
/// A donor is surveyed for twice what is to move, or for this much, which lets a small one's best cut be found.
const SURVEY_BYTES_MIN: u64 = 64 << 20;

/// What each group will hold of a collection once its running moves have ended.
pub(super) struct Outlook {
    /// The groups that hold least of all collections come first.
    staying: Vec<(GroupId, u64)>,
    /// Those that have ranges which have not begun to move.
    leaving: Vec<(GroupId, u64)>,
    measure: Measure,
    /// In a collection that has key zones, all of this is about one of them.
    part: Option<ZonePart>,
    /// Of the donors whose runs have been surveyed to their ends.
    samples: BTreeMap<GroupId, Vec<Sample>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Measure {
    /// An unsharded collection moves whole, and only to drain its group.
    Whole,
    /// There is too little data to go by, but a hash says where it will go.
    Hashes,
    Bytes,
}

impl Outlook {
    pub(super) fn new(
        entry: &CollectionEntry,
        staying: &[GroupId],
        bytes: impl Fn(GroupId) -> u64,
    ) -> Result<Self, Cause> {
        let owners = entry.layout.groups();
        let is_small = owners.iter().map(|&group| bytes(group)).sum::<u64>() < COLLECTION_BYTES_MIN;
        let measure = match entry.layout.shard_key {
            None => Measure::Whole,
            Some(_) if is_small && !entry.layout.is_ranged() => Measure::Hashes,
            Some(_) => Measure::Bytes,
        };
        // Every round makes an outlook of every collection in a draining group, so the samples wait for `cut`.
        let shares =
            if measure == Measure::Hashes { layout_ahead(entry)?.count_expected_samples()? } else { BTreeMap::new() };
        let weigh = |group| match measure {
            Measure::Hashes => (group, shares.get(&group).copied().unwrap_or(0)),
            Measure::Whole | Measure::Bytes => (group, bytes(group)),
        };
        let mut leaving = Vec::new();
        for group in owners.into_iter().filter(|group| !staying.contains(group)) {
            leaving.extend((!entry.runs_of(group)?.is_empty()).then(|| weigh(group)));
        }
        let mut outlook = Self {
            staying: staying.iter().copied().map(weigh).collect(),
            leaving,
            measure,
            part: None,
            samples: BTreeMap::new(),
        };
        for running in entry.moves.running.iter().filter(|_| measure != Measure::Hashes) {
            outlook.transfer(running.donor, running.recipient, running.bytes);
        }
        Ok(outlook)
    }

    /// For a part of which nothing is moving. `sizes` has each of its owners.
    pub(super) fn of_part(part: ZonePart, sizes: &BTreeMap<GroupId, u64>) -> Self {
        let weigh = |group: &GroupId| (*group, sizes.get(group).copied().unwrap_or(0));
        let staying = part.takers.iter().map(weigh).collect();
        let leaving = sizes.keys().filter(|owner| !part.takers.contains(owner)).map(weigh).collect();
        Self { staying, leaving, measure: Measure::Bytes, part: Some(part), samples: BTreeMap::new() }
    }

    pub(super) fn next_shift(
        &self,
        may_give: impl Fn(GroupId) -> bool,
        may_take: impl Fn(GroupId) -> bool,
    ) -> Option<Shift> {
        self.shift_among(&self.staying, may_give, may_take)
    }

    /// As `next_shift`, but the `short` groups are given nothing, and a drain shares their part among the others.
    pub(super) fn next_shift_around(
        &self,
        short: &[GroupId],
        may_give: impl Fn(GroupId) -> bool,
        may_take: impl Fn(GroupId) -> bool,
    ) -> Option<Shift> {
        let mut staying = self.staying.clone();
        staying.retain(|(group, _)| self.leaving.is_empty() || !short.contains(group));
        self.shift_among(&staying, may_give, |group| !short.contains(&group) && may_take(group))
    }

    fn shift_among(
        &self,
        staying: &[(GroupId, u64)],
        may_give: impl Fn(GroupId) -> bool,
        may_take: impl Fn(GroupId) -> bool,
    ) -> Option<Shift> {
        match self.measure {
            Measure::Whole => {
                let (&(donor, _), &(recipient, _)) = self.leaving.first().zip(staying.first())?;
                let whole = Shift { donor, recipient, bytes: None, draining: true, bytes_max: 0 };
                (may_give(donor) && may_take(recipient)).then_some(whole)
            }
            Measure::Hashes => Shift::plan(staying, &self.leaving, 1, may_give, may_take),
            Measure::Bytes => Shift::plan(staying, &self.leaving, MOVE_BYTES_MIN, may_give, may_take),
        }
    }

    fn size_of(&self, group: GroupId) -> u64 {
        self.staying.iter().chain(&self.leaving).find(|(other, _)| *other == group).map_or(0, |(_, size)| *size)
    }

    /// Whether its group is still to be given up on. One that is leaving never is.
    pub(super) fn is_stuck_on(&self, jumbo: &Jumbo) -> bool {
        let (bytes, least) = (self.size_of(jumbo.group), self.staying.iter().map(|(_, size)| *size).min());
        self.leaving.iter().all(|(group, _)| *group != jumbo.group)
            && jumbo.still_holds(bytes, bytes.saturating_sub(least.unwrap_or(0)))
    }

    /// For a shift that `cut` has found no range for.
    pub(super) fn jumbo(&self, entry: &CollectionEntry, shift: Shift) -> Result<Jumbo, Cause> {
        let samples = self.samples.get(&shift.donor).filter(|_| self.measure == Measure::Bytes);
        let key = samples.map(|samples| entry.layout.heaviest_key(samples)).transpose()?.flatten();
        let (bytes, key_fields) = (self.size_of(shift.donor), entry.layout.key_fields());
        Ok(Jumbo { group: shift.donor, bytes, bytes_max: shift.bytes_max, key, key_fields })
    }

    /// The range that best makes the shift, if any helps. It reads about as much of the donor's listing as is to move.
    /// A drain makes do with what has been read by the `deadline`.
    pub(super) async fn cut(
        &mut self,
        worker: &Balancer,
        entry: &CollectionEntry,
        shift: Shift,
        deadline: Instant,
    ) -> Result<Option<Cut>, Cause> {
        let (runs, held) = (entry.runs_within(shift.donor, self.part.as_ref())?, self.size_of(shift.donor));
        if self.measure == Measure::Whole {
            return Ok(runs.first().map(|_| Cut { range: RangeChoice::Everything, bytes: held }));
        } else if self.measure == Measure::Hashes && self.samples.is_empty() {
            for (owner, sample) in layout_ahead(entry)?.expected_samples()? {
                self.samples.entry(owner).or_default().push(sample);
            }
        } else if self.measure == Measure::Bytes && !self.samples.contains_key(&shift.donor) {
            let enough = shift.bytes.map_or(u64::MAX, |wanted| wanted.saturating_mul(2).max(SURVEY_BYTES_MIN));
            // The start of a run may be one large key.
            let of_part = Shift { bytes: shift.bytes.or(Some(held)), ..shift };
            for (bytes_max, deadline) in [(enough, shift.draining.then_some(deadline)), (u64::MAX, None)] {
                let (mut surveyed, survey) =
                    (runs.clone(), Survey::new(worker, entry.id, shift.donor, held.min(bytes_max)));
                let samples = survey.until(deadline).of_runs(&mut surveyed, bytes_max).await?;
                if !surveyed.iter().any(|run| run.is_clipped) {
                    self.samples.insert(shift.donor, samples);
                    break;
                } else if let Some(cut) = entry.layout.choose(of_part, &surveyed, &samples)? {
                    return Ok(Some(cut));
                }
            }
        }
        entry.layout.choose(shift, &runs, self.samples.get(&shift.donor).map_or(&[], Vec::as_slice))
    }

    /// How many bytes a cut stands for.
    pub(super) fn bytes_in(&self, cut: &Cut) -> u64 {
        if self.measure == Measure::Hashes { 0 } else { cut.bytes }
    }

    /// `entry` shows the move.
    pub(super) fn note_begun(&mut self, entry: &CollectionEntry, shift: Shift, cut: &Cut) -> Result<(), Cause> {
        self.transfer(shift.donor, shift.recipient, cut.bytes);
        if entry.runs_within(shift.donor, self.part.as_ref())?.is_empty() {
            self.leaving.retain(|(group, _)| *group != shift.donor);
        }
        Ok(())
    }

    fn transfer(&mut self, donor: GroupId, recipient: GroupId, amount: u64) {
        for (group, size) in self.staying.iter_mut().chain(&mut self.leaving) {
            if *group == donor {
                *size = size.saturating_sub(amount);
            } else if *group == recipient {
                *size = size.saturating_add(amount);
            }
        }
    }
}

fn layout_ahead(entry: &CollectionEntry) -> Result<Layout, Cause> {
    entry.moves.running.iter().try_fold(entry.layout.clone(), |layout, running| layout.after(running))
}
