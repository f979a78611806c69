//! The groups that a command has written to.
//!
//! Invariant: a command does not succeed once its router has heard that one of them was lost after that. Its later steps would go on
//! in the empty successor, and it would be acknowledged with only those.

use std::cell::RefCell;

use smallvec::SmallVec;
use waybill_document::Code;
use waybill_protocol::GroupId;

use super::Operation;
use crate::error::Cause;

/// Each with what `successors_listed_by` was when the first write that it ran was sent.
#[derive(Default)]
pub(crate) struct WrittenGroups(RefCell<SmallVec<[(GroupId, u64); 2]>>);

impl WrittenGroups {
    pub(super) fn note(&self, group: GroupId, sent_under: u64) {
        let mut groups = self.0.borrow_mut();
        if groups.iter().all(|(other, _)| *other != group) {
            groups.push((group, sent_under));
        }
    }

    /// For a part of the command that ran as a transaction.
    pub(crate) fn include(&self, part: &Self) {
        part.0.borrow().iter().for_each(|&(group, sent_under)| self.note(group, sent_under));
    }
}

impl Operation {
    /// A transaction needs no such check, since it commits only in its own epoch.
    pub(crate) fn check_no_write_lost(&self) -> Result<(), Cause> {
        let incarnations = self.worker.group_incarnations();
        let is_lost = |&(group, sent_under): &(GroupId, u64)| incarnations.has_successor_since(group, sent_under);
        if incarnations.has_successors() && self.transaction().is_none() && self.written.0.borrow().iter().any(is_lost)
        {
            let message =
                "a group that this command had written to has been lost, so only a part of it may have taken effect";
            return Err(Cause::new(Code::OutcomeUnknown, message));
        }
        Ok(())
    }
}
