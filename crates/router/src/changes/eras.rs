//! Telling the cluster's history of changes from one that a vouching has ended.
//!
//! Invariant: a history's name changes before a group that was vouched for records again. Times cannot tell two histories
//! apart, since cluster time goes back if every process that knew of the latest has forgotten it.

use bson::raw::CString;
use bson::{RawDocumentBuf, rawdoc};
use waybill_catalog::GroupEntry;
use waybill_catalog::SystemCollection::Counters;
use waybill_document::trusted;
use waybill_protocol::{GroupId, GroupIncarnation, Term, VersionGate};

use super::Changes;
use crate::error::{Cause, unexpected_reply};

impl Changes {
    /// What resume tokens carry. It is the cluster's own number until someone has vouched.
    pub(crate) async fn history_name(&self) -> Result<GroupIncarnation, Cause> {
        let found = self.read_catalog(Counters, note()).await?;
        let mut name = self.group_incarnations().of(GroupId::CATALOG).ok_or_else(unexpected_reply)?;
        if let Some(note) = found.first() {
            for term in trusted(note).get_document("terms")? {
                name.0 = name.0.wrapping_add_signed(term?.1.as_i64().ok_or_else(unexpected_reply)?);
            }
        }
        Ok(name)
    }

    /// For a group that has just said that its history has yet to begin.
    pub(super) async fn rename_history_if_vouched(&self, group: GroupId) -> Result<(), Cause> {
        let term = self.term(group);
        if term.was_vouched_since(Term(0)) && VersionGate::HISTORY_ERAS.is_open_at(self.cluster_version().await?) {
            let mut latest = RawDocumentBuf::new();
            latest.append(CString::try_from(format!("terms.{}", GroupEntry::name_of(group)))?, term.0.cast_signed());
            self.upsert_in_catalog(Counters, note(), rawdoc! { "$max": latest }).await?;
        }
        Ok(())
    }
}

fn note() -> RawDocumentBuf {
    rawdoc! { "_id": "histories" }
}
