//! Receipts leave a key zone without their values, and a repeat that meets one fetches them.
//!
//! Invariant: while a receipt may be retried, some listed group has it whole. That is the group of its document, or one that has
//! inherited from it. The exception is an error that no one group gave, of which only the code is kept.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use waybill_catalog::{GroupEntry, ZoneHeirs, may_share_values};
use waybill_document::Code;
use waybill_protocol::{GroupId, LiveSession, Rule, SessionCursor, StatementResult, TransactionId, request};

use super::Writes;
use super::digests::Receipts;
use crate::error::{Cause, RECEIPT_MAY_BE_LOST};
use crate::operation::Operation;
use crate::routing::Bookmark;

/// Takes the values out of one group's receipts, on their way to a group outside its key zones.
pub(crate) struct Redactor {
    donor: GroupId,
    groups: RefCell<Vec<GroupEntry>>,
    /// How many of the donor's zones that list accounts for.
    key_zones: Cell<u32>,
}

impl Redactor {
    /// `groups` is a fresh list, or empty.
    pub(crate) fn new(donor: GroupId, groups: Vec<GroupEntry>) -> Self {
        let key_zones = groups.iter().find(|it| it.id == donor).map_or(0, |it| it.key_zones_ever.len() as u32);
        Self { donor, groups: groups.into(), key_zones: key_zones.into() }
    }

    /// Call it before `redact`, with the count that came with the receipts.
    pub(crate) async fn catch_up(&self, worker: &Writes, key_zones: u32) -> Result<(), Cause> {
        if key_zones > self.key_zones.get() {
            let groups = Box::pin(worker.load_groups()).await?;
            // Several pages may be waiting, and their lists come in any order.
            if key_zones > self.key_zones.get() {
                self.groups.replace(groups);
                self.key_zones.set(key_zones);
            }
        }
        Ok(())
    }

    pub(crate) fn redact(&self, mut sessions: Vec<LiveSession>, recipient: GroupId) -> Vec<LiveSession> {
        if self.key_zones.get() > 0 && !may_share_values(&self.groups.borrow(), self.donor, recipient) {
            sessions.iter_mut().for_each(LiveSession::withhold_values);
        }
        sessions
    }
}

impl Writes {
    /// With no group to take them, it fails until they have expired.
    pub(crate) async fn keep_whole_receipts(&self, closed: GroupId, heirs: &ZoneHeirs) -> Result<(), Cause> {
        if heirs.zones().is_empty() || !Rule::InheritWholeReceipts.holds() {
            return Ok(());
        }
        if let Some(heir) = heirs.in_all(heirs.zones()) {
            let task = (self.group_incarnations().of(closed), heirs.outline());
            let bookmark = Bookmark::new(self, closed, "whole_receipts", &task);
            return self.pass_on_receipts_of(closed, None, &[heir], Some(bookmark)).await.map(drop);
        }
        let mut next = Some(SessionCursor::FIRST);
        while let Some(from) = next {
            let page = self.call(closed, request::ListSessions { from, name: None }, None).await?;
            if page.sessions.iter().any(LiveSession::has_values) {
                let message = "no other group is in all its zones, and retries may still need its receipts";
                return Err(Cause::new(Code::ConflictingOperationInProgress, message));
            }
            next = page.next;
        }
        Ok(())
    }
}

impl Operation {
    pub(super) async fn recall_withheld<'a>(
        &self,
        id: Option<TransactionId>,
        results: impl IntoIterator<Item = (u32, &'a mut StatementResult)>,
    ) -> Result<(), Cause> {
        let mut wanted: BTreeMap<_, _> = results.into_iter().filter(|(_, result)| result.is_withheld()).collect();
        while let Some((id, (&first, withheld))) = id.zip(wanted.first_key_value()) {
            match Box::pin(self.whole_receipts(id, first, withheld)).await? {
                Ok(receipts) => {
                    for (number, receipt) in receipts {
                        if wanted.get(&number).is_some_and(|withheld| is_original(&receipt, withheld)) {
                            *wanted.remove(&number).expect("it was just seen") = receipt;
                        }
                    }
                }
                Err(_) if withheld.is_error() => drop(wanted.pop_first()),
                Err(gone) => return Err(gone),
            }
        }
        Ok(())
    }

    /// From `first` on, as a group that has that one whole lists them. The inner error says why none has.
    async fn whole_receipts(
        &self,
        id: TransactionId,
        first: u32,
        withheld: &StatementResult,
    ) -> Result<Result<Receipts, Cause>, Cause> {
        loop {
            let groups = self.worker.listed_groups().await?;
            let mut calls = self.list_receipts(&groups, &request::ListReceipts { id, first, end: u32::MAX });
            let (mut refused, mut answered) = (None, Ok(()));
            while let Some((_, answer)) = calls.next().await {
                match answer {
                    Ok((receipts, _))
                        if receipts
                            .first()
                            .is_some_and(|(number, it)| *number == first && is_original(it, withheld)) =>
                    {
                        return Ok(Ok(receipts));
                    }
                    Ok((_, refusal)) => refused = refused.or(refusal),
                    Err(cause) => answered = Err(cause),
                }
            }
            // Its heir may have been asked too soon.
            if !groups.iter().any(|&group| self.worker.directory().is_removed(group)) {
                let lost = || Cause::new(Code::OutcomeUnknown, RECEIPT_MAY_BE_LOST);
                return answered.map(|()| Err(refused.unwrap_or_else(lost)));
            }
        }
    }
}

/// Another copy of the statement may have left a miss or an error elsewhere.
fn is_original(receipt: &StatementResult, withheld: &StatementResult) -> bool {
    let mut redacted = receipt.clone();
    redacted.withhold_values();
    receipt.has_values() && redacted == *withheld
}
