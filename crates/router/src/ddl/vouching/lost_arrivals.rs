//! Giving up the ranges that a vouched disk is too old to have. Until then its group refuses their collections.
//!
//! Invariant: a range is on record as lost before its group serves it, so that `restore --lost-group` fills it.

use waybill_catalog::{CollectionEntry, GroupEntry, LostRanges};
use waybill_document::Code;
use waybill_protocol::{GroupId, Term, VersionGate, request};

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
