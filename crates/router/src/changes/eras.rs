//! Telling the cluster's history of changes from one that a vouching has ended.
//!
//! Invariant: a history's name changes before a group that was vouched for records again. Times cannot tell two histories
//! apart, since cluster time goes back if every process that knew of the latest has forgotten it.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use bson::raw::CString;
use bson::{RawDocumentBuf, rawdoc};
use waybill_catalog::GroupEntry;
use waybill_catalog::SystemCollection::Counters;
use waybill_document::{Code, trusted};
use waybill_protocol::{GroupId, GroupIncarnation, Term};

use super::{Changes, ResumeToken};
use crate::error::{Cause, unexpected_reply};
use crate::runtime::lock;

/// The latest term in which each group has told this router of its history, and how often that has shown a vouching.
#[derive(Default)]
pub(super) struct Eras {
    terms: Mutex<BTreeMap<GroupId, Term>>,
    vouchings: AtomicU64,
}

impl ResumeToken {
    pub(crate) fn check_is_of(&self, history: GroupIncarnation) -> Result<(), Cause> {
        let message = "this resume token is another cluster's, or from before an operator vouched for a disk";
        if self.cluster == history { Ok(()) } else { Err(Cause::new(Code::ChangeStreamHistoryLost, message)) }
    }
}

impl Changes {
    /// It rises before anything of a later history is used. Whatever was read or named at a lower count may be of an earlier one.
    pub(crate) fn vouchings_heard(&self) -> u64 {
        self.process().eras.vouchings.load(SeqCst)
    }

    /// For a group that has just shown that it is recording.
    pub(super) fn note_era(&self, group: GroupId) {
        let (eras, term) = (&self.process().eras, self.term(group));
        let mut terms = lock(&eras.terms);
        let known = terms.entry(group).or_default();
        if term.was_vouched_since(*known) {
            eras.vouchings.fetch_add(1, SeqCst);
        }
        *known = term.max(*known);
    }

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
        if term.was_vouched_since(Term(0)) {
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
