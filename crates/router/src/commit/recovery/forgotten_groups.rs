//! Noticing that a catalog which was vouched for has forgotten a group, which may have committed any ID.
//!
//! Invariant: a group takes no data until an earlier one has been told of it. So if the catalog has forgotten any that has data, a
//! group that it lists knows of one that it does not.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use bson::rawdoc;
use waybill_catalog::{GroupEntry, SystemCollection};
use waybill_document::Code;
use waybill_protocol::{GroupId, Term, request};

use super::Coordinator;
use crate::error::Cause;
use crate::runtime::try_join_all;

/// A counter with the catalog's term when an operator last gave up the outcomes of the groups that it lacked.
const GIVEN_UP_IN: &str = "groupsGivenUpIn";

/// A term of the catalog, in whose era no group is missing.
#[derive(Default)]
pub(crate) struct CompleteIn(AtomicU64);

impl Coordinator {
    /// For a group that is joining. Only the `elder` must answer.
    pub(crate) async fn make_groups_known(&self, elder: GroupId, newcomer: GroupId) -> Result<(), Cause> {
        let others = self.load_groups().await?.into_iter().filter(GroupEntry::takes_data).map(|it| it.id);
        let request = request::KnownGroups(self.directory().groups());
        self.call_each(&Vec::from_iter(others.chain([newcomer])), |_| request.clone()).detach();
        self.call(elder, request, None).await.map(drop)
    }

    /// Why any ID may have committed in a group that this router has not listed. It stores nothing.
    pub(in crate::commit) async fn find_forgotten_group(&self) -> Result<Option<Cause>, Cause> {
        let (term, complete_in) = (self.term(GroupId::CATALOG), &self.process().complete_in.0);
        if !term.was_vouched_since(Term(complete_in.load(SeqCst))) {
            return Ok(None);
        }
        if term.was_vouched_since(Term(self.read_counter(GIVEN_UP_IN).await?))
            && let Some(name) = self.name_missing_group().await?
        {
            let message = format!(
                "the transaction's outcome is unknown: it may have committed in {name}, which the catalog has forgotten. \
                 Repeat its addShard, or if it is gone for good, run forgetUnknownOutcomes"
            );
            return Ok(Some(Cause::new(Code::OutcomeUnknown, message)));
        }
        complete_in.fetch_max(term.0, SeqCst);
        Ok(None)
    }

    async fn name_missing_group(&self) -> Result<Option<String>, Cause> {
        loop {
            let listed = self.directory().groups();
            let known =
                try_join_all(listed.iter().map(|&group| self.call(group, request::KnownGroups(Vec::new()), None)))
                    .await?
                    .concat();
            match known.into_iter().find(|group| *group != GroupId::CATALOG && !listed.contains(group)) {
                // It has just been listed, and may know of others.
                Some(group) if self.find_groups(&[group]).await? => {}
                Some(group) => return Ok(Some(GroupEntry::name_of(group))),
                None => return Ok(listed.is_empty().then(|| "the first group".to_owned())),
            }
        }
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
