//! Moves of ranges, or of a whole unsharded collection, as the catalog records them.
//!
//! Any number may be copying, while the entry keeps its layout and requests go on as before. One at a time takes the
//! *turn* to hand over. Its donor then chooses the next version, with the range or without, and any router that finds
//! the donor ahead of the entry stores that choice.
//!
//! Invariant: running moves have no key in common, each ends with a new version, and nothing else raises the version
//! during a turn. No turn is given while an index is being built.

use std::time::Duration;

use bson::spec::BinarySubtype;
use bson::{RawArrayBuf, RawBinaryRef, RawBsonRef, RawDocument, RawDocumentBuf, cstr, rawdoc};
use waybill_document::Result;
use waybill_protocol::{
    COUNT_MAX, Document, GroupId, Handovers, KeySpan, MoveId, MovesBegun, Ownership, PastMove, Placement, Timestamp,
};

use crate::fields::{array_of, group_id, list, list_if_any, malformed, number, owned, shared};
use crate::{CollectionEntry, HeavyKey, Jumbo, Layout, RangeChoice, Stage};

/// A read from before the oldest past move fails, so each is kept for as long as groups keep versions for a cursor.
const PAST_KEPT_FOR: Duration = Duration::from_secs(48 * 60 * 60);
/// Cluster time follows the fastest clock, so a longer gap between two moves may be a jump, and counts only as this.
const GAP_COUNTED_MAX: Duration = Duration::from_secs(60 * 60);
/// Groups are told of them all, and the entry must fit in one document. With short keys, this is over 10,000 moves.
const PAST_BYTES_MAX: usize = 1 << 20;
const PAST_OVERHEAD_BYTES: usize = 60;
/// Keeps the entry within one document.
const RUNNING_MAX: usize = 128;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Moves {
    pub running: Vec<Move>,
    pub turn: Option<Turn>,
    /// How many turns in a row have ended without a handover.
    pub missed_turns: u32,
    pub past: Vec<PastMove>,
    pub handovers: Handovers,
    /// Zero if none has ever begun, and so no group but an owner can have been sent documents.
    pub last: MoveId,
    /// An operator cancelled whichever moves up to this one were running.
    pub cancelled: MoveId,
    /// When an operator last moved a range, in seconds since 1970, or zero. The balancer does not undo that at once.
    pub by_hand_at: u32,
    /// Stands for the groups over which the collection was last made even. Zero while the balancer is at it.
    pub even_over: u32,
    /// The groups that are so busy otherwise that the balancer gives them a small share. In order.
    pub spared: Vec<GroupId>,
    /// The groups that the balancer has given up on. Any router can then tell that no move is to come.
    pub jumbos: Vec<Jumbo>,
    /// The values of the shard key that the balancer has found too large or too busy.
    pub heavy_keys: Vec<HeavyKey>,
    /// Why the balancer last failed to drain a group of it, if no range has moved since. Any router can then tell.
    pub failure: Option<String>,
    /// The group that it was to leave when it was last renamed, and how often in a row that has been so.
    pub renames_in_drain: Option<(GroupId, u32)>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Move {
    pub id: MoveId,
    /// Only the router that stored this number may carry the move under it.
    pub migration_attempt: u32,
    pub donor: GroupId,
    pub recipient: GroupId,
    pub min: Document,
    pub max: Document,
    pub keys: KeySpan,
    /// About how much the range held when the move began.
    pub bytes: u64,
    pub by_hand: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Turn {
    pub of: MoveId,
    /// The entry's, when the turn was taken.
    pub version: u64,
}

impl Move {
    pub fn involves(&self, group: GroupId) -> bool {
        self.donor == group || self.recipient == group
    }
}

impl Moves {
    pub fn get(&self, id: MoveId) -> Option<&Move> {
        self.running.iter().find(|running| running.id == id)
    }

    /// The move whose donor may be a version ahead of the entry.
    pub fn handing_over(&self) -> Option<&Move> {
        self.get(self.turn?.of)
    }

    pub fn in_the_way_of(&self, keys: &KeySpan) -> Option<&Move> {
        self.running.iter().find(|running| running.keys.meets(keys))
    }

    /// Lets the oldest past moves go, and gives the time of the latest of those.
    fn forget_past(&mut self, now: Timestamp) -> Option<Timestamp> {
        let (mut bytes, mut age, mut later) = (0, Duration::ZERO, now);
        let is_kept = |moved: &&PastMove| {
            bytes += PAST_OVERHEAD_BYTES + moved.keys.start.len() + moved.keys.end.as_ref().map_or(0, |end| end.len());
            let gap = std::mem::replace(&mut later, moved.time).seconds().saturating_sub(moved.time.seconds());
            age += Duration::from_secs(gap.into()).min(GAP_COUNTED_MAX);
            bytes <= PAST_BYTES_MAX && age < PAST_KEPT_FOR
        };
        let kept = self.past.iter().rev().take_while(is_kept).count().max(Ownership::MOVES_KEPT_MIN);
        self.past.drain(..self.past.len().saturating_sub(kept)).next_back().map(|moved| moved.time)
    }

    pub fn begun(&self) -> MovesBegun {
        MovesBegun { last: self.last, running: self.running.iter().map(|running| running.id).collect() }
    }
}

impl CollectionEntry {
    /// The move that would take the range to `to`, with no estimate of its size. `None` if the range is there already.
    pub fn propose_move(&self, range: &RangeChoice, to: GroupId) -> Result<Option<Move>> {
        let (layout, places) = self.layout.isolate(range)?;
        let (donor, min) = (layout.ranges[places.start].group, layout.ranges[places.start].min.clone());
        let (max, keys) = (layout.max_of(places.end - 1)?, layout.keys_at(places)?);
        let id = MoveId(self.moves.last.0 + 1);
        Ok((donor != to).then_some(Move {
            id,
            migration_attempt: 0,
            donor,
            recipient: to,
            min,
            max,
            keys,
            bytes: 0,
            by_hand: false,
        }))
    }

    /// For a move that this entry proposed. `by_hand` is the time, if an operator asked. `None` if it must wait for
    /// another move, or for a refinement.
    pub fn begin_move(&self, proposed: Move, by_hand: Option<Timestamp>) -> Result<Option<Self>> {
        let is_full = self.moves.running.len() >= RUNNING_MAX;
        if is_full || self.is_being_refined() || self.moves.in_the_way_of(&proposed.keys).is_some() {
            return Ok(None);
        }
        let mut next = Self { layout: self.layout.isolate(&self.layout.choice_of(&proposed))?.0, ..self.revised() };
        next.moves.last = proposed.id;
        next.moves.running.push(Move { by_hand: by_hand.is_some(), ..proposed });
        next.moves.even_over = by_hand.map_or(0, |_| self.moves.even_over);
        next.moves.by_hand_at = by_hand.map_or(self.moves.by_hand_at, Timestamp::seconds);
        Ok(Some(next))
    }

    pub fn with_next_migration_attempt(&self, id: MoveId) -> Self {
        let mut next = self.revised();
        next.moves
            .running
            .iter_mut()
            .filter(|running| running.id == id)
            .for_each(|running| running.migration_attempt += 1);
        next
    }

    pub fn was_evened_over(&self, groups: &[GroupId]) -> bool {
        self.moves.even_over == fingerprint(groups)
    }

    pub fn evened_over(&self, groups: &[GroupId]) -> Self {
        Self { moves: Moves { even_over: fingerprint(groups), ..self.moves.clone() }, ..self.revised() }
    }

    /// It must then be evened out afresh.
    pub fn sparing(&self, spared: Vec<GroupId>) -> Self {
        Self { moves: Moves { spared, even_over: 0, ..self.moves.clone() }, ..self.revised() }
    }

    pub fn with_failure(&self, failure: String) -> Self {
        Self { moves: Moves { failure: Some(failure), ..self.moves.clone() }, ..self.revised() }
    }

    /// Whether this entry, which is about to be stored, must wait for the turn that it still shows to be settled.
    pub fn cuts_into_turn(&self) -> bool {
        self.moves.turn.is_some_and(|turn| turn.version != self.version)
    }

    /// Whether the moves that this entry still shows must be called off before it is stored.
    pub fn disturbs_moves(&self) -> bool {
        !self.moves.running.is_empty() && self.stage != Stage::Ready
    }

    pub fn without_moves(&self, is_chosen: impl Fn(&Move) -> bool) -> Self {
        let mut next = self.redefined();
        next.moves.running.retain(|running| !is_chosen(running));
        next
    }

    pub fn cancel_moves(&self) -> Self {
        let mut next = self.without_moves(|_| true);
        next.moves.cancelled = self.moves.last;
        next
    }

    pub fn give_turn(&self, id: MoveId) -> Self {
        Self {
            moves: Moves { turn: Some(Turn { of: id, version: self.version }), ..self.moves.clone() },
            ..self.revised()
        }
    }

    /// The next version if the donor keeps the range. The move goes on, and may take another turn.
    pub fn turn_missed(&self) -> Self {
        let missed_turns = self.moves.missed_turns.saturating_add(1);
        Self { moves: Moves { turn: None, missed_turns, ..self.moves.clone() }, ..self.redefined() }
    }

    pub fn handed_over(&self, current: &Move, time: Timestamp) -> Result<Self> {
        let mut next = self.without_moves(|running| running.id == current.id);
        (next.layout, next.moves.turn, next.moves.failure) = (self.layout.after(current)?, None, None);
        next.moves.missed_turns = 0;
        next.moves.handovers = self.moves.handovers.and_one_between([current.donor, current.recipient], self.version);
        next.moves.past.push(PastMove { keys: current.keys.clone(), from: current.donor, time });
        // Not by `time`: the donor is sent this version before it chooses that, and must hold what the entry will say.
        if let Some(forgotten) = next.moves.forget_past(self.moved_at()) {
            next.placed_at = next.placed_at.max(forgotten);
        }
        Ok(next)
    }

    /// `chosen` is the donor's word on the next version.
    pub fn finish_turn(&self, current: &Move, chosen: &Placement) -> Result<Self> {
        if chosen.collection.ownership.moved_at() <= self.moved_at() {
            return Ok(self.turn_missed());
        }
        let next = self.handed_over(current, chosen.collection.ownership.moved_at())?;
        Ok(Self { retries_after: next.retries_after.max(chosen.sessions_complete_from), ..next })
    }

    pub fn moved_at(&self) -> Timestamp {
        self.moves.past.last().map_or(Timestamp::ZERO, |moved| moved.time)
    }

    /// Gives `heir` the place of a group that has closed. That group had no documents, or it would not have closed.
    pub fn without_group(&self, closed: GroupId, heir: GroupId, retries_after: Timestamp) -> Self {
        let mut next = self.without_moves(|running| running.involves(closed));
        next.retries_after = self.retries_after.max(retries_after);
        next.replace_index_shard(closed, heir);
        let Layout { ranges, receipt_groups, .. } = &mut next.layout;
        let places = ranges.iter_mut().map(|range| &mut range.group).chain(receipt_groups);
        places.filter(|group| **group == closed).for_each(|group| *group = heir);
        if let Some(view_holders) = &mut next.view_holders
            && view_holders.groups.remove(&closed)
        {
            view_holders.groups.insert(heir);
        }
        next
    }
}

/// Of groups in order. Never zero.
fn fingerprint(groups: &[GroupId]) -> u32 {
    groups.iter().fold(0x811C_9DC5_u32, |hash, group| (hash ^ group.0).wrapping_mul(0x0100_0193)).max(1)
}

impl Layout {
    pub fn keys_at(&self, places: std::ops::Range<usize>) -> Result<KeySpan> {
        let starts = self.encoded_starts()?;
        Ok(KeySpan { start: starts[places.start].clone(), end: starts.get(places.end).cloned() })
    }

    fn choice_of(&self, moving: &Move) -> RangeChoice {
        match self.shard_key {
            Some(_) => RangeChoice::Bounds { min: moving.min.clone(), max: Some(moving.max.clone()) },
            None => RangeChoice::Everything,
        }
    }

    /// The recipient has been sent all the donor's receipts, so it can also take a share of `receipt_groups`.
    pub fn after(&self, current: &Move) -> Result<Self> {
        let (mut next, places) = self.isolate(&self.choice_of(current))?;
        next.ranges[places].iter_mut().for_each(|range| range.group = current.recipient);
        let share = |group| self.receipt_groups.iter().filter(|&&other| other == group).count();
        let given = match next.groups().contains(&current.donor) {
            true => usize::from(share(current.donor) > share(current.recipient) + 1),
            false => usize::MAX,
        };
        let slots = next.receipt_groups.iter_mut().filter(|group| **group == current.donor);
        slots.take(given).for_each(|group| *group = current.recipient);
        Ok(next)
    }
}

impl Moves {
    pub(crate) fn to_document(&self) -> RawDocumentBuf {
        let past = self.past.iter().map(|PastMove { keys, from, time }| {
            let time = bson::Timestamp { time: time.seconds(), increment: time.increment() };
            with_keys(rawdoc! { "from": i64::from(from.0), "time": time }, keys)
        });
        let Handovers { after, through, ref latest } = self.handovers;
        let latest =
            latest.iter().map(|(group, &version)| rawdoc! { "group": i64::from(group.0), "version": version as i64 });
        let mut document = rawdoc! {
            "running": array_of(self.running.iter().map(Move::to_document)),
            "past": array_of(past),
            "handovers": { "after": after as i64, "through": through as i64, "latest": array_of(latest) },
            "last": self.last.0 as i64,
            "cancelled": self.cancelled.0 as i64,
            "byHandAt": i64::from(self.by_hand_at),
            "spared": self.spared.iter().map(|group| i64::from(group.0)).collect::<RawArrayBuf>(),
            "evenOver": i64::from(self.even_over),
        };
        if let Some((group, renames)) = self.renames_in_drain {
            document.append(cstr!("renamedInDrain"), rawdoc! { "of": i64::from(group.0), "times": i64::from(renames) });
        }
        if !self.jumbos.is_empty() {
            document.append(cstr!("jumbos"), array_of(self.jumbos.iter().map(Jumbo::to_document)));
        }
        if !self.heavy_keys.is_empty() {
            document.append(cstr!("heavyKeys"), array_of(self.heavy_keys.iter().map(HeavyKey::to_document)));
        }
        if self.missed_turns > 0 {
            document.append(cstr!("missedTurns"), i64::from(self.missed_turns));
        }
        if let Some(failure) = &self.failure {
            document.append(cstr!("failure"), failure.as_str());
        }
        if let Some(Turn { of, version }) = self.turn {
            document.append(cstr!("turn"), rawdoc! { "of": of.0 as i64, "version": version as i64 });
        }
        document
    }

    pub(crate) fn from_document(document: &RawDocument) -> Result<Self> {
        let renames = |it: &RawDocument| -> Result<_> { Ok((GroupId(number(it, "of")?), number(it, "times")?)) };
        let past = |value: RawBsonRef| {
            let moved = value.as_document()?;
            let time = moved.get_timestamp("time").ok()?;
            Some(PastMove {
                keys: keys_in(moved)?,
                from: GroupId(number(moved, "from").ok()?),
                time: Timestamp::new(time.time, time.increment),
            })
        };
        let turn = |turn| -> Result<_> { Ok(Turn { of: move_id(turn, "of")?, version: number(turn, "version")? }) };
        let latest = |value: RawBsonRef| {
            let latest = value.as_document()?;
            Some((GroupId(number(latest, "group").ok()?), number(latest, "version").ok()?))
        };
        let handovers = document.get_document("handovers")?;
        Ok(Self {
            handovers: Handovers {
                after: number(handovers, "after")?,
                through: number(handovers, "through")?,
                latest: list(handovers, "latest", latest)?.into_iter().collect(),
            },
            running: list(document, "running", Move::from_value)?,
            turn: document.get_document("turn").ok().map(turn).transpose()?,
            missed_turns: number(document, "missedTurns").unwrap_or(0),
            past: list(document, "past", past)?,
            last: move_id(document, "last")?,
            cancelled: move_id(document, "cancelled")?,
            by_hand_at: number(document, "byHandAt")?,
            spared: list(document, "spared", group_id)?,
            jumbos: list_if_any(document, "jumbos", Jumbo::from_value)?,
            heavy_keys: list_if_any(document, "heavyKeys", HeavyKey::from_value)?,
            even_over: number(document, "evenOver")?,
            renames_in_drain: document.get_document("renamedInDrain").ok().map(renames).transpose()?,
            failure: document.get_str("failure").ok().map(str::to_owned),
        })
    }
}

impl Move {
    fn to_document(&self) -> RawDocumentBuf {
        let document = rawdoc! {
            "id": self.id.0 as i64,
            "leg": i64::from(self.migration_attempt),
            "donor": i64::from(self.donor.0),
            "recipient": i64::from(self.recipient.0),
            "min": owned(&self.min),
            "max": owned(&self.max),
            "bytes": self.bytes as i64,
            "byHand": self.by_hand,
        };
        with_keys(document, &self.keys)
    }

    fn from_value(value: RawBsonRef) -> Option<Self> {
        let document = value.as_document()?;
        Some(Self {
            id: move_id(document, "id").ok()?,
            migration_attempt: number(document, "leg").ok()?,
            donor: GroupId(number(document, "donor").ok()?),
            recipient: GroupId(number(document, "recipient").ok()?),
            min: shared(document.get_document("min").ok()?),
            max: shared(document.get_document("max").ok()?),
            keys: keys_in(document)?,
            bytes: number(document, "bytes").ok()?,
            by_hand: document.get_bool("byHand").ok()?,
        })
    }
}

/// Groups refuse a definition that has a larger one.
fn move_id(document: &RawDocument, name: &str) -> Result<MoveId> {
    Some(number(document, name)?).filter(|&id| id < COUNT_MAX).map(MoveId).ok_or_else(|| malformed(name))
}

fn with_keys(mut document: RawDocumentBuf, keys: &KeySpan) -> RawDocumentBuf {
    let binary = |bytes| RawBinaryRef { subtype: BinarySubtype::Generic, bytes };
    document.append(cstr!("start"), binary(&keys.start));
    keys.end.iter().for_each(|end| document.append(cstr!("end"), binary(end)));
    document
}

fn keys_in(document: &RawDocument) -> Option<KeySpan> {
    let key = |name| document.get_binary(name).ok().map(|key| Document::copy_from_slice(key.bytes));
    Some(KeySpan { start: key("start")?, end: key("end") })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn past_moves_are_bounded_by_their_age_and_their_size() {
        let left_of = |count: u32, seconds_apart: u32| {
            let time = |number| Timestamp::new(number * seconds_apart, number);
            let moved = |number| PastMove { keys: KeySpan::default(), from: GroupId(0), time: time(number) };
            let mut moves = Moves { past: (1..=count).map(moved).collect(), ..Moves::default() };
            let forgotten = moves.forget_past(time(count));
            assert_eq!(forgotten, Some(count - moves.past.len() as u32).filter(|&number| number > 0).map(time));
            assert!(moves.to_document().as_bytes().len() <= PAST_BYTES_MAX);
            moves.past.len()
        };
        assert_eq!(left_of(10_000, 1), 10_000);
        assert_eq!(left_of(10_000, 60), 48 * 60);
        assert_eq!(left_of(10_000, 3600), Ownership::MOVES_KEPT_MIN);
        assert_eq!(left_of(50_000, 1), PAST_BYTES_MAX / PAST_OVERHEAD_BYTES);
    }

    #[test]
    fn a_jump_of_the_clock_does_not_age_them() {
        let moved = |second| PastMove { keys: KeySpan::default(), from: GroupId(0), time: Timestamp::new(second, 0) };
        let mut moves = Moves { past: (1..1000).chain([1_000_000]).map(moved).collect(), ..Moves::default() };
        assert_eq!(moves.forget_past(Timestamp::new(1_000_000, 0)), None);
    }

    #[test]
    fn a_record_with_an_impossible_move_is_malformed() {
        let read = |last| Moves::from_document(&Moves { last: MoveId(last), ..Moves::default() }.to_document());
        assert!(read(26).is_ok());
        assert!(read(26 << 56).is_err());
    }
}
