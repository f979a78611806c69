//! What a loss means for the attempts of format 29; see `one_round` in the protocol's crate.

use bson::rawdoc;
use waybill_catalog::SystemCollection;
use waybill_document::trusted;
use waybill_protocol::{Decision, GroupId, GroupIncarnation, HeldAttempts, Rule, Timestamp, request};

use super::Recovery;
use crate::error::Cause;

impl Recovery {
    /// Comes before a range moves.
    pub(crate) async fn pass_on_held_attempts(&self, donor: GroupId, recipient: GroupId) -> Result<(), Cause> {
        let mut records = self.call(donor, request::FetchOneRound, None).await?;
        if let Some(group_incarnation) = self.group_incarnations().of(donor) {
            let attempts = records.attempts.iter().map(|&(attempt, _)| attempt).collect();
            // The upgrade began a new term.
            let (term, time) = (records.term, Timestamp::ZERO);
            records.donors.push(HeldAttempts { group: donor, group_incarnation, term, time, attempts });
        }
        self.call(recipient, request::KeepHeldAttempts(records.donors), None).await
    }

    /// The incarnation that voted under format 29, if its loss has been accepted since.
    pub(super) async fn lost_since_upgrade(&self, group: GroupId) -> Result<Option<GroupIncarnation>, Cause> {
        let filter = rawdoc! { "_id": i64::from(group.0), "predecessors": { "$exists": true } };
        let Some(entry) = self.read_catalog_page(SystemCollection::Groups, filter, 1).await?.pop() else {
            return Ok(None);
        };
        Ok(Some(GroupIncarnation(trusted(&entry).get_array("predecessors")?.get_i64(0)?.cast_unsigned())))
    }

    /// Comes before the groups that are `left` are made to presume that such attempts have committed.
    pub(super) async fn abort_dropped_by(
        &self,
        lost: (GroupId, GroupIncarnation),
        left: &[GroupId],
    ) -> Result<(), Cause> {
        let (mut calls, mut records) = (self.call_each(left, |_| request::FetchOneRound), Vec::new());
        while let Some((group, answer)) = calls.next().await {
            records.push((group, answer?));
        }
        let donors = records.iter().flat_map(|(_, it)| &it.donors).filter(|_| Rule::AbortDroppedByDonor.holds());
        let lists: Vec<_> = donors.filter(|it| (it.group, it.group_incarnation) == lost).collect();
        for (group, held) in &records {
            for &(attempt, ref first_writes) in &held.attempts {
                if lists.iter().any(|list| list.has_dropped(attempt, first_writes)) {
                    self.call(*group, request::Decide { attempt, decision: Decision::Abort }, None).await?;
                }
            }
        }
        Ok(())
    }
}
