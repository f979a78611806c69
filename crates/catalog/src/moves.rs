//! A move of a range, or of a whole unsharded collection, as the catalog records it.
//!
//! The entry keeps its layout and its version while the move runs, so requests go on as before. The donor then chooses
//! the next version, `handed_over` or `called_off`, and any router that finds it ahead of the entry stores that choice.

use bson::spec::BinarySubtype;
use bson::{RawBinaryRef, RawBsonRef, RawDocument, RawDocumentBuf, cstr, rawdoc};
use waybill_document::{Result, trusted};
use waybill_protocol::{Collection, Document, GroupId, KeySpan, PastMove, Placement, Timestamp};

use crate::fields::{array_of, list, number, owned, shared};
use crate::{CollectionEntry, Layout, RangeChoice, Stage};

/// Every group is told of these. A read from before the oldest fails.
const PAST_MOVES_MAX: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Moves {
    pub current: Option<Move>,
    pub past: Vec<PastMove>,
    /// Some group other than an owner may have been sent documents.
    pub ever_begun: bool,
    /// The version of the last move that an operator cancelled.
    pub cancelled: u64,
    /// When an operator last moved a range, in seconds since 1970, or zero. The balancer does not undo that at once.
    pub by_hand_at: u32,
    /// Stands for the groups over which the collection was last made even. Zero while the balancer is at it.
    pub even_over: u32,
    /// Why the balancer last failed to drain a group of it, if no range has moved since. Any router can then tell.
    pub failure: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Move {
    pub donor: GroupId,
    pub recipient: GroupId,
    pub min: Document,
    pub max: Document,
    /// The entry's, when the move began. Nothing else may raise it meanwhile.
    pub version: u64,
    pub by_hand: bool,
}

impl CollectionEntry {
    /// `None` if the range is there already. `by_hand` is the time, if an operator asked.
    pub fn begin_move(&self, range: &RangeChoice, to: GroupId, by_hand: Option<Timestamp>) -> Result<Option<Self>> {
        let (layout, places) = self.layout.isolate(range)?;
        let (donor, min) = (layout.ranges[places.start].group, layout.ranges[places.start].min.clone());
        let (max, version) = (layout.max_of(places.end - 1)?, self.version);
        let mut next = Self { layout, ..self.revised() };
        next.moves.current = Some(Move { donor, recipient: to, min, max, version, by_hand: by_hand.is_some() });
        next.moves.ever_begun = true;
        next.moves.even_over = by_hand.map_or(0, |_| self.moves.even_over);
        next.moves.by_hand_at = by_hand.map_or(self.moves.by_hand_at, Timestamp::seconds);
        Ok((donor != to).then_some(next))
    }

    pub fn was_evened_over(&self, groups: &[GroupId]) -> bool {
        self.moves.even_over == fingerprint(groups)
    }

    pub fn evened_over(&self, groups: &[GroupId]) -> Self {
        Self { moves: Moves { even_over: fingerprint(groups), ..self.moves.clone() }, ..self.revised() }
    }

    pub fn with_failure(&self, failure: String) -> Self {
        Self { moves: Moves { failure: Some(failure), ..self.moves.clone() }, ..self.revised() }
    }

    /// A move that this entry, which is about to be stored, would pull the ground from under.
    pub fn disturbed_move(&self) -> Option<&Move> {
        self.moves.current.as_ref().filter(|current| current.version != self.version || self.stage != Stage::Ready)
    }

    pub fn cancel_move(&self) -> Self {
        Self { moves: Moves { cancelled: self.version, ..self.moves.clone() }, ..self.revised() }
    }

    pub fn called_off(&self) -> Self {
        Self { moves: Moves { current: None, ..self.moves.clone() }, ..self.redefined() }
    }

    pub fn handed_over(&self, current: &Move, time: Timestamp) -> Result<Self> {
        let mut next = self.called_off();
        (next.layout, next.moves.failure) = (self.layout.after(current)?, None);
        next.moves.past.push(PastMove { keys: self.layout.keys_of(current)?, from: current.donor, time });
        if next.moves.past.len() > PAST_MOVES_MAX {
            next.placed_at = next.placed_at.max(next.moves.past.remove(0).time);
        }
        Ok(next)
    }

    /// `chosen` is the donor's word on the next version.
    pub fn finish_move(&self, current: &Move, chosen: &Placement) -> Result<Self> {
        if !self.was_handed_over(&chosen.collection) {
            return Ok(self.called_off());
        }
        let next = self.handed_over(current, chosen.collection.ownership.moved_at())?;
        Ok(Self { retries_after: next.retries_after.max(chosen.sessions_complete_from), ..next })
    }

    pub fn was_handed_over(&self, chosen: &Collection) -> bool {
        chosen.ownership.moved_at() > self.moved_at()
    }

    pub fn moved_at(&self) -> Timestamp {
        self.moves.past.last().map_or(Timestamp::ZERO, |moved| moved.time)
    }

    /// Gives `heir` the place of a group that has closed. That group had no documents, or it would not have closed.
    pub fn without_group(&self, closed: GroupId, heir: GroupId, retries_after: Timestamp) -> Self {
        let mut next = Self { retries_after: self.retries_after.max(retries_after), ..self.redefined() };
        next.replace_keeper(closed, heir);
        let Layout { ranges, receipt_groups, .. } = &mut next.layout;
        let places = ranges.iter_mut().map(|range| &mut range.group).chain(receipt_groups);
        places.filter(|group| **group == closed).for_each(|group| *group = heir);
        next
    }
}

/// Of groups in order. Never zero.
fn fingerprint(groups: &[GroupId]) -> u32 {
    groups.iter().fold(0x811C_9DC5_u32, |hash, group| (hash ^ group.0).wrapping_mul(0x0100_0193)).max(1)
}

impl Layout {
    pub fn keys_of(&self, current: &Move) -> Result<KeySpan> {
        let places = self.places_between(&current.min, &current.max)?;
        let starts = self.encoded_starts()?;
        Ok(KeySpan { start: starts[places.start].clone(), end: starts.get(places.end).cloned() })
    }

    /// The recipient has been sent all the donor's receipts, so it can also take a share of `receipt_groups`.
    fn after(&self, current: &Move) -> Result<Self> {
        let mut next = self.clone();
        let places = self.places_between(&current.min, &current.max)?;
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
        fn binary(bytes: &[u8]) -> RawBinaryRef<'_> {
            RawBinaryRef { subtype: BinarySubtype::Generic, bytes }
        }
        let past = self.past.iter().map(|PastMove { keys, from, time }| {
            let time = bson::Timestamp { time: time.seconds(), increment: time.increment() };
            let mut moved = rawdoc! { "from": i64::from(from.0), "time": time };
            moved.append(cstr!("start"), binary(&keys.start));
            keys.end.iter().for_each(|end| moved.append(cstr!("end"), binary(end)));
            moved
        });
        let mut document = rawdoc! {
            "past": array_of(past),
            "everBegun": self.ever_begun,
            "cancelled": self.cancelled as i64,
            "byHandAt": i64::from(self.by_hand_at),
            "evenOver": i64::from(self.even_over),
        };
        if let Some(failure) = &self.failure {
            document.append(cstr!("failure"), failure.as_str());
        }
        if let Some(current) = &self.current {
            let current = rawdoc! {
                "donor": i64::from(current.donor.0),
                "recipient": i64::from(current.recipient.0),
                "min": owned(&current.min),
                "max": trusted(&current.max).to_owned(),
                "version": current.version as i64,
                "byHand": current.by_hand,
            };
            document.append(cstr!("current"), current);
        }
        document
    }

    pub(crate) fn from_document(document: &RawDocument) -> Result<Self> {
        let past = |value: RawBsonRef| {
            let moved = value.as_document()?;
            let key = |name| moved.get_binary(name).ok().map(|key| Document::copy_from_slice(key.bytes));
            let time = moved.get_timestamp("time").ok()?;
            Some(PastMove {
                keys: KeySpan { start: key("start")?, end: key("end") },
                from: GroupId(number(moved, "from").ok()?),
                time: Timestamp::new(time.time, time.increment),
            })
        };
        let current = |current: &RawDocument| -> Result<Move> {
            Ok(Move {
                donor: GroupId(number(current, "donor")?),
                recipient: GroupId(number(current, "recipient")?),
                min: shared(current.get_document("min")?),
                max: shared(current.get_document("max")?),
                version: number(current, "version")?,
                by_hand: current.get_bool("byHand")?,
            })
        };
        Ok(Self {
            current: document.get_document("current").ok().map(current).transpose()?,
            past: list(document, "past", past)?,
            ever_begun: document.get_bool("everBegun")?,
            cancelled: number(document, "cancelled")?,
            by_hand_at: number(document, "byHandAt")?,
            even_over: number(document, "evenOver")?,
            failure: document.get_str("failure").ok().map(str::to_owned),
        })
    }
}
