//! Listing all groups' ledgers at once, so that each block is given once however many groups have commits in it.
//!
//! Invariant: each group's ledger is read in its own order, with no gap, so the listing misses nothing that a group had committed
//! when it began. The catalog's group comes last, since it takes over the ledger of any that is removed meanwhile.
//!
//! A backup lists twice: what is certain before it picks its time, and what is possible after. The first listing begins by taking a
//! *mark* in each group's outcome log, and ends by reading on from those. The second then reads only what has changed since. If a log
//! cannot vouch for that, it lists everything again.

use std::collections::BTreeMap;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use waybill_protocol::request::{LedgerPart, LedgerPlace, OutcomeChanges};
use waybill_protocol::{GroupId, Outcomes, Pack, PackedOutcomes, ReadTime, Term, Timestamp, request};

use super::AdminCommand;
use crate::error::{Cause, unexpected_reply};

/// About 3 MB of a reply.
const BLOCKS_PER_PAGE: usize = 16_384;
/// About a millisecond of merging.
const BYTES_PER_SLICE: usize = 128 << 10;

/// All the state of a listing, so that any router can go on with it.
#[derive(Serialize, Deserialize)]
pub(crate) struct MergedListing {
    stage: ListingStage,
    /// Absent if nothing will follow from them.
    marks: Option<BTreeMap<GroupId, LogMark>>,
}

#[derive(Serialize, Deserialize)]
enum ListingStage {
    Begin,
    /// The `densest` group is asked first, and the others only as far as it got.
    Groups {
        from: LedgerPlace,
        densest: Option<GroupId>,
    },
    Catalog(LedgerPlace),
    /// Of the groups that are left or, before the first page, of all. The catalog's follows them.
    Changes(Option<Vec<GroupId>>),
    Ended,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct LogMark {
    row: u64,
    /// A group that has been vouched for since may have used its rows' numbers again.
    term: Term,
}

/// What a listing at a snapshot does with the transactions that are prepared.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Prepared {
    Listed,
    LeftOut,
}

impl MergedListing {
    pub(super) const FOR_BACKUP: Self = Self { stage: ListingStage::Begin, marks: None };
    /// It begins no outcome log.
    pub(super) const ALONE: Self = Self { stage: ListingStage::FIRST_GROUPS, marks: None };

    pub(super) fn has_ended(&self) -> bool {
        matches!(self.stage, ListingStage::Ended)
    }

    /// For a listing that has left out some of what it read.
    pub(super) fn forget_marks(&mut self) {
        self.marks = None;
    }

    /// A listing of what has changed since this one.
    pub(super) fn into_sequel(self) -> Option<Self> {
        self.marks.map(|marks| Self { stage: ListingStage::Changes(None), marks: Some(marks) })
    }
}

impl ListingStage {
    const FIRST_GROUPS: Self = Self::Groups { from: LedgerPart::LiveSessions.start(), densest: None };
}

impl AdminCommand<'_> {
    /// One page of what has committed or, with a time, of all that may have by then. Each session's blocks are together, in order.
    pub(super) async fn list_merged(
        &self,
        listing: &mut MergedListing,
        time: Option<Timestamp>,
        prepared: Prepared,
    ) -> Result<Vec<Outcomes>, Cause> {
        let with_prepared = time.is_some() && prepared == Prepared::Listed;
        let (groups, mut prepared) =
            (Vec::from_iter(self.operation.worker.load_groups().await?.iter().map(|it| it.id)), Vec::new());
        if let ListingStage::Begin = listing.stage {
            let mut marks = BTreeMap::new();
            let all = groups.iter().chain(&[GroupId::CATALOG]).map(|&group| (group, None));
            for (group, answer) in self.read_logs(all, time).await? {
                let (mark, changes) = answer.ok_or_else(unexpected_reply)?;
                marks.insert(group, mark);
                prepared.extend(changes.prepared.into_iter().filter(|_| with_prepared).map(PackedOutcomes::only));
            }
            *listing = MergedListing { stage: ListingStage::FIRST_GROUPS, marks: time.is_none().then_some(marks) };
        }
        let mut blocks = self.merge(prepared, None).await.0;
        let (more, next) = match &listing.stage {
            &ListingStage::Groups { from, densest } => match self.read_ledgers(groups, densest, from).await? {
                (blocks, LedgerPlace::END, _) => (blocks, ListingStage::Catalog(LedgerPart::LiveSessions.start())),
                (blocks, from, densest) => (blocks, ListingStage::Groups { from, densest }),
            },
            &ListingStage::Catalog(from) => match self.read_ledgers(vec![GroupId::CATALOG], None, from).await? {
                (blocks, LedgerPlace::END, _) if listing.marks.is_some() => (blocks, ListingStage::Changes(None)),
                (blocks, LedgerPlace::END, _) => (blocks, ListingStage::Ended),
                (blocks, from, _) => (blocks, ListingStage::Catalog(from)),
            },
            ListingStage::Changes(left) => {
                let left = left.clone().unwrap_or(groups);
                self.read_changes(&mut listing.marks, left, time, with_prepared).await?
            }
            ListingStage::Begin | ListingStage::Ended => (Vec::new(), ListingStage::Ended),
        };
        blocks.extend(more);
        listing.stage = next;
        Ok(blocks)
    }

    /// Also gives where the next page begins, and the group that got the least far.
    async fn read_ledgers(
        &self,
        mut groups: Vec<GroupId>,
        densest: Option<GroupId>,
        from: LedgerPlace,
    ) -> Result<(Vec<Outcomes>, LedgerPlace, Option<GroupId>), Cause> {
        if from == LedgerPlace::END {
            return Ok((Vec::new(), from, None));
        }
        groups.sort_by_key(|&group| Some(group) != densest);
        let (mut packs, mut until, mut densest) = (Vec::new(), from.part.end(), densest);
        for some in <[_; 2]>::from(groups.split_at(groups.len().min(1))) {
            let mut calls = self.operation.worker.call_each(some, |_| request::ListPacks { from, until, since: 0 });
            while let Some((group, page)) = calls.next().await {
                let Some((more, next)) = self.unless_removed(group, page)? else { continue };
                packs.extend(more);
                if next < until {
                    (until, densest) = (next, Some(group));
                }
            }
        }
        packs.retain(|it| LedgerPlace::of(from.part, it.session, it.index) < until);
        let (blocks, left_from) = self.merge(packs, Some(from.part)).await;
        Ok((blocks, left_from.unwrap_or(until), densest))
    }

    /// With none `left`, it reads the catalog's.
    async fn read_changes(
        &self,
        marks: &mut Option<BTreeMap<GroupId, LogMark>>,
        left: Vec<GroupId>,
        time: Option<Timestamp>,
        with_prepared: bool,
    ) -> Result<(Vec<Outcomes>, ListingStage), Cause> {
        /// Each gives up to 500 blocks.
        const GROUPS_AT_ONCE: usize = 64;
        let (asked, later) = match left.split_at(left.len().min(GROUPS_AT_ONCE)) {
            ([], _) => (&[GroupId::CATALOG][..], &[][..]),
            both => both,
        };
        let instead = (Vec::new(), if time.is_some() { ListingStage::Begin } else { ListingStage::Ended });
        let Some(mut reached) = marks.take().filter(|it| asked.iter().all(|group| it.contains_key(group))) else {
            return Ok(instead);
        };
        let (mut packs, mut unfinished) = (Vec::new(), later.to_vec());
        let places = Vec::from_iter(asked.iter().map(|group| (*group, Some(reached[group]))));
        for (group, answer) in self.read_logs(places, time).await? {
            let Some((mark, changes)) = answer else { return Ok(instead) };
            reached.insert(group, mark);
            unfinished.extend(changes.has_more.then_some(group));
            packs.extend(changes.packs);
            packs.extend(changes.prepared.into_iter().filter(|_| with_prepared).map(PackedOutcomes::only));
        }
        *marks = Some(reached);
        let next = match (left.is_empty(), unfinished.is_empty()) {
            (true, true) => ListingStage::Ended,
            (true, false) => ListingStage::Changes(Some(Vec::new())),
            (false, _) => ListingStage::Changes(Some(unfinished)),
        };
        Ok((self.merge(packs, None).await.0, next))
    }

    /// The next mark and a page of each one's outcome log, unless the log does not reach back. It leaves out removed groups.
    async fn read_logs(
        &self,
        marks: impl IntoIterator<Item = (GroupId, Option<LogMark>)>,
        time: Option<Timestamp>,
    ) -> Result<Vec<(GroupId, Option<(LogMark, Box<OutcomeChanges>)>)>, Cause> {
        let read = async |(group, mark): (GroupId, Option<LogMark>)| {
            let answer = async {
                // Even a router that has only just started learns the group's term from this.
                match time {
                    // Whatever it prepares after this read commits at a later time.
                    Some(time) => self.operation.read_nothing(group, ReadTime::At(time)).await?,
                    None => _ = self.operation.worker.version_of(group).await?,
                }
                let (term, since) = (self.operation.worker.term(group), mark.map(|it| it.row));
                let changes = self.operation.worker.call(group, request::FollowOutcomes { since }, None).await?;
                let is_sound = mark.is_none_or(|it| !self.operation.worker.term(group).was_vouched_since(it.term));
                Ok(changes.filter(|_| is_sound).map(|changes| (LogMark { row: changes.next, term }, changes)))
            };
            Ok(self.unless_removed(group, answer.await)?.map(|answer| (group, answer)))
        };
        join_all(marks.into_iter().map(read)).await.into_iter().filter_map(Result::transpose).collect()
    }

    fn unless_removed<T>(&self, group: GroupId, answer: Result<T, Cause>) -> Result<Option<T>, Cause> {
        if answer.is_err() && self.operation.worker.directory().is_removed(group) { Ok(None) } else { answer.map(Some) }
    }

    /// Given the part of the ledger that they are from, it stops after a page's worth, and says where.
    async fn merge(
        &self,
        mut packs: Vec<PackedOutcomes>,
        part: Option<LedgerPart>,
    ) -> (Vec<Outcomes>, Option<LedgerPlace>) {
        packs.sort_by_key(|it| (it.session, it.index));
        let (mut blocks, mut last, mut bytes, mut pacer) = (Vec::new(), None, 0, self.operation.worker.pacer());
        for same in packs.chunk_by(|one, other| (one.session, one.index) == (other.session, other.index)) {
            let (session, index) = (same[0].session, same[0].index);
            let place = part.map(|part| LedgerPlace::of(part, session, index));
            if std::mem::replace(&mut last, place) != place && blocks.len() >= BLOCKS_PER_PAGE {
                return (blocks, place);
            }
            blocks
                .extend(PackedOutcomes { session, index, pack: Pack::union(same.iter().map(|it| &it.pack)) }.unpack());
            bytes += same.iter().map(|it| it.pack.as_bytes().len() + 64).sum::<usize>();
            if bytes >= BYTES_PER_SLICE {
                bytes = 0;
                pacer.pause().await;
            }
        }
        (blocks, None)
    }
}
