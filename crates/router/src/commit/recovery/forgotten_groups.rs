//! Noticing that a catalog which was vouched for has forgotten a group, which may have committed any ID.
//!
//! Invariant: a group takes no data until an earlier one has been told of it. So if the catalog has forgotten any that has data, a
//! group that it lists knows of one that it does not.
//!
//! Format 30 told nobody, so that holds only for a catalog which remembers a moment when it listed every group, and after which none
//! joined in silence. Any other catalog that has been vouched for may lack a group that nothing names.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use bson::rawdoc;
use waybill_catalog::{GroupEntry, SystemCollection};
use waybill_document::Code;
use waybill_protocol::{GroupId, Term, request};

use super::Recovery;
use crate::error::Cause;
use crate::runtime::try_join_all;

/// A counter with the catalog's term when an operator last gave up the outcomes of the groups that it lacked.
const GIVEN_UP_IN: &str = "groupsGivenUpIn";
/// A counter that is one if the catalog lists every group that joined without another being told.
const LISTS_UNTOLD: &str = "listsUntoldGroups";

/// A term of the catalog, in whose era no group is missing.
#[derive(Default)]
pub(super) struct CompleteIn(AtomicU64);

impl Recovery {
    /// For a group that is joining. Only the `elder` must answer.
    pub(crate) async fn make_groups_known(&self, elder: GroupId, newcomer: GroupId) -> Result<(), Cause> {
        let others = self.load_groups().await?.into_iter().filter(GroupEntry::takes_data).map(|it| it.id);
        let request = request::KnownGroups(self.directory().groups());
        self.call_each(&Vec::from_iter(others.chain([newcomer])), |_| request.clone()).detach();
        self.call(elder, request, None).await.map(drop)
    }

    /// For `finalize`, once no router is left that would add a group in silence. It does nothing while a group may be forgotten.
    pub(crate) async fn note_that_untold_groups_are_listed(&self) -> Result<(), Cause> {
        let note = || rawdoc! { "_id": LISTS_UNTOLD };
        // A catalog that is vouched for after the search, on a disk from before this, has no document for the last step to change.
        self.upsert_in_catalog(SystemCollection::Counters, note(), rawdoc! { "$max": { "count": 0_i64 } }).await?;
        if self.find_forgotten_group().await?.is_none() {
            self.replace_in_catalog(SystemCollection::Counters, note(), rawdoc! { "$set": { "count": 1_i64 } }).await?;
        }
        Ok(())
    }

    /// Why any ID may have committed in a group that this router has not listed. It stores nothing.
    pub(super) async fn find_forgotten_group(&self) -> Result<Option<Cause>, Cause> {
        let (term, complete_in) = (self.term(GroupId::CATALOG), &self.process().complete_in.0);
        if !term.was_vouched_since(Term(complete_in.load(SeqCst))) {
            return Ok(None);
        }
        if term.was_vouched_since(Term(self.read_counter(GIVEN_UP_IN).await?))
            && let Some(missing) = self.describe_missing_group().await?
        {
            let message = format!(
                "the transaction's outcome is unknown: it may have committed in {missing} forgotten. \
                 Repeat its addShard, or if it is gone for good or listShards lacks none, run forgetUnknownOutcomes"
            );
            return Ok(Some(Cause::new(Code::OutcomeUnknown, message)));
        }
        complete_in.fetch_max(term.0, SeqCst);
        Ok(None)
    }

    /// Gives the middle of the sentence that `find_forgotten_group` makes.
    async fn describe_missing_group(&self) -> Result<Option<String>, Cause> {
        loop {
            let listed = self.directory().groups();
            let known = listed.iter().map(|&group| self.call(group, request::KnownGroups(Vec::new()), None));
            let known = try_join_all(known).await?.concat();
            match known.into_iter().find(|group| *group != GroupId::CATALOG && !listed.contains(group)) {
                // It has just been listed, and may know of others.
                Some(group) if self.find_groups(&[group]).await? => {}
                Some(group) => return Ok(Some(format!("{}, which the catalog has", GroupEntry::name_of(group)))),
                None if listed.is_empty() => return Ok(Some("the first group, which the catalog has".to_owned())),
                None if self.lists_untold_groups().await? => return Ok(None),
                None => return Ok(Some("a group that release 0.3.0 added, which the catalog may have".to_owned())),
            }
        }
    }

    async fn lists_untold_groups(&self) -> Result<bool, Cause> {
        Ok(self.began_after_format_30().await? || self.read_counter(LISTS_UNTOLD).await? > 0)
    }

    /// On an operator's word that nobody will ask about what they have committed.
    pub(crate) async fn give_up_forgotten_groups(&self) -> Result<(), Cause> {
        if !self.may_catalog_have_forgotten() {
            return Ok(());
        }
        let raise = rawdoc! { "$max": { "count": self.term(GroupId::CATALOG).0.cast_signed() } };
        self.upsert_in_catalog(SystemCollection::Counters, rawdoc! { "_id": GIVEN_UP_IN }, raise).await
    }
}
