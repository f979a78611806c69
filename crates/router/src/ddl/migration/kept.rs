//! The ranges that donors of format 31 have kept, since a member of their recipient lacked them.
//!
//! Invariant: such a range is released only once every member has it, and the upgrade is finalised only once none is left.
//! Until then the older build can be brought back, and it alone can send one to a recipient that has been vouched for.

use std::collections::BTreeSet;

use waybill_catalog::{CollectionEntry, GroupEntry};
use waybill_document::Code;
use waybill_protocol::{Arrival, GroupId, KeptRange, VersionGate, request};

use crate::ddl::Ddl;
use crate::error::Cause;

impl Ddl {
    /// Releases those that no member needs any more, and gives the rest.
    pub(crate) async fn release_arrived(&self, donor: GroupId) -> Result<Vec<KeptRange>, Cause> {
        let (kept, mut needed) = (self.kept_by(donor).await?, Vec::<KeptRange>::new());
        if !kept.is_empty() {
            self.load_groups().await?;
        }
        for range in kept {
            let group = range.recipient.group;
            let check = async || self.unless_silent(&[group], self.transfer(group, request::CheckArrival(range))).await;
            let is_lagging = needed.iter().any(|earlier| earlier.recipient == range.recipient);
            if !self.has_recipient(range) || !is_lagging && matches!(check().await, Some(Ok(Arrival::InAllMembers))) {
                self.transfer(donor, request::ReleaseKept(range)).await?;
            } else {
                needed.push(range);
            }
        }
        Ok(needed)
    }

    /// Finalising calls this once no process has the older build, so no range can be kept afterwards.
    pub(in crate::ddl) async fn check_none_is_kept(&self) -> Result<(), Cause> {
        for donor in self.load_groups().await?.iter().filter(|listed| !listed.joining) {
            if let Some(range) = self.release_arrived(donor.id).await?.first() {
                let (from, to) = (GroupEntry::name_of(donor.id), GroupEntry::name_of(range.recipient.group));
                let message = format!(
                    "{from} keeps a range that some member of {to} lacks: let that member catch up, and repeat this. If {to} \
                     has been vouched for, {GO_BACK}"
                );
                return Err(Cause::new(Code::IllegalOperation, message));
            }
        }
        Ok(())
    }

    /// A vouched group that lacks a kept range is left unreconciled, since the older build sends ranges to no other.
    pub(in crate::ddl) async fn check_none_is_kept_for(
        &self,
        vouched: GroupId,
        entries: &[CollectionEntry],
    ) -> Result<(), Cause> {
        if self.is_open(VersionGate::WHOLE_ARRIVALS).await? {
            return Ok(());
        }
        let owned = Vec::from_iter(entries.iter().filter(|entry| entry.layout.groups().contains(&vouched)));
        let donors = BTreeSet::from_iter(owned.iter().flat_map(|entry| &entry.moves.past).map(|moved| moved.from));
        let listed = self.load_groups().await?;
        let may_keep = |it: &&GroupEntry| it.id != vouched && donors.contains(&it.id) && !self.is_usurped(it.id);
        for donor in listed.iter().filter(may_keep) {
            for range in self.kept_by(donor.id).await? {
                if range.recipient.group == vouched
                    && self.has_recipient(range)
                    && let Some(entry) = owned.iter().find(|entry| entry.id == range.collection)
                    && self.transfer(vouched, request::CheckArrival(range)).await? == Arrival::Forgotten
                {
                    let (from, namespace) = (GroupEntry::name_of(donor.id), &entry.namespace);
                    let message = format!("its disk lacks a range of {namespace}, which {from} has kept: {GO_BACK}");
                    return Err(Cause::new(Code::RangeLost, message));
                }
            }
        }
        self.transfer(vouched, request::EndRefills(self.tick())).await
    }

    async fn kept_by(&self, donor: GroupId) -> Result<Vec<KeptRange>, Cause> {
        if self.is_open(VersionGate::WHOLE_ARRIVALS).await? {
            return Ok(Vec::new());
        }
        match self.transfer(donor, request::ListKept).await {
            Err(_) if self.directory().is_removed(donor) => Ok(Vec::new()),
            kept => kept,
        }
    }

    /// Whether the group that it was handed to has been neither removed nor formed again.
    fn has_recipient(&self, range: KeptRange) -> bool {
        !self.directory().is_removed(range.recipient.group)
            && self.group_incarnations().of(range.recipient.group) == Some(range.recipient.group_incarnation)
    }
}

const GO_BACK: &str =
    "restart both groups and a router with release 0.4.0, which sends the range again, and then upgrade";
