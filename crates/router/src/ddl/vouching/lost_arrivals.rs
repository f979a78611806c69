//! Giving up the ranges that a vouched disk is too old to have. Until then its group refuses their collections.
//!
//! Invariant: a range is on record as lost before its group serves it, so that `restore --lost-group` fills it. And the group has
//! been given again the receipts that came with the range, since a write's effect may have left the range before it was lost.

use bson::rawdoc;
use waybill_catalog::{CollectionEntry, GroupEntry, LostRanges, SystemCollection};
use waybill_document::{Code, trusted};
use waybill_protocol::{GroupId, Install, Ownership, Term, Timestamp, VersionGate, request};

use crate::ddl::Ddl;
use crate::error::Cause;

impl Ddl {
    /// It may be repeated, by any router, from any point.
    pub(in crate::ddl) async fn accept_lost_ranges(&self, listed: &GroupEntry) -> Result<(), Cause> {
        let group = listed.id;
        // The answer gives the group's term.
        self.version_of(group).await?;
        if !self.term(group).was_vouched_since(Term(0)) {
            return Ok(());
        }
        self.reconcile(GroupId::CATALOG).await?;
        if !VersionGate::WHOLE_ARRIVALS.is_open_at(self.cluster_version().await?) {
            let message = "to accept the loss of a vouched group's ranges, first run `waybill cluster finalize`";
            return Err(Cause::new(Code::IllegalOperation, message));
        }
        self.restore_version(group).await?;
        let (mut lost, mut acceptances) = (Vec::new(), Vec::new());
        for listed in self.list_entries(None).await?.iter().filter(|it| it.layout.groups().contains(&group)) {
            let Some(entry) = self.whole_or_later(listed).await? else { continue };
            let keys = self.transfer(group, request::FindLostRanges(entry.definition().into())).await?;
            if let Some(ranges) = LostRanges::among(&entry.layout, group, &keys)? {
                self.pass_on_receipts_again(&entry.namespace, group).await?;
                let (group, namespace) = (GroupEntry::name_of(group), &entry.namespace);
                tracing::warn!(group, namespace, "the loss of a range is being accepted: put it back from a backup");
                let through = self.tick().max(entry.moved_at());
                acceptances.push(request::AcceptLostRanges { collection: entry.id, through });
                lost.push((entry.id, ranges));
            }
        }
        if lost.is_empty() {
            return Ok(());
        }
        self.record_partial_loss(listed, lost).await?;
        for acceptance in acceptances {
            self.transfer(group, acceptance).await?;
        }
        self.reconcile_group(group).await
    }

    pub(in crate::ddl) async fn check_no_range_is_lost(&self, entry: &CollectionEntry) -> Result<(), Cause> {
        let mut vouched = entry.layout.groups();
        vouched.retain(|&group| self.term(group).was_vouched_since(Term(0)));
        self.call_each(&vouched, |_| entry.install()).all().await
    }

    /// For a backup, whose reads name no definition that the group could refuse. `entry` is the catalog's at `time`, which is later
    /// than any vouching for the group.
    pub(crate) async fn check_had_its_ranges(
        &self,
        group: GroupId,
        entry: &CollectionEntry,
        time: Timestamp,
    ) -> Result<(), Cause> {
        if !self.term(group).was_vouched_since(Term(0)) || !entry.is_served() || entry.moves.past.is_empty() {
            return Ok(());
        }
        let held = self.call(group, Install::of(entry.definition()), None).await?.collection;
        // Only a move from before the vouching can have been lost, and a long list may have had such moves trimmed.
        let (past, reconciled_at) = (&entry.moves.past, self.reconcile(group).await?);
        if held.dropped && (past[0].time <= reconciled_at || past.len() >= Ownership::MOVES_KEPT_MIN) {
            let message = "a vouched group has dropped the collection, and cannot tell whether it had all its ranges";
            return Err(Cause::new(Code::SnapshotUnavailable, message));
        }
        // An acceptance raises that time, but so does the trimming of the list of moves.
        if held.placed_at <= time {
            return Ok(());
        }
        let then = self.read_catalog_at(SystemCollection::Groups, rawdoc! { "_id": i64::from(group.0) }, time).await?;
        let losses =
            then.first().map(|it| GroupEntry::from_document(trusted(it))).transpose()?.map_or(0, |it| it.losses);
        if self.load_groups().await?.iter().any(|listed| listed.id == group && listed.losses > losses) {
            let message = "an operator has accepted the loss of a range since this snapshot was taken";
            return Err(Cause::new(Code::SnapshotUnavailable, message));
        }
        Ok(())
    }
}

/// The refusal of one collection must not keep a group from serving the others.
pub(in crate::ddl) fn unless_range_lost<T>(group: GroupId, outcome: Result<T, Cause>) -> Result<Option<T>, Cause> {
    match outcome {
        Err(cause) if cause.code == Code::RangeLost => {
            tracing::error!(group = GroupEntry::name_of(group), %cause, "a collection cannot be served");
            Ok(None)
        }
        outcome => outcome.map(Some),
    }
}
