//! The numbers that a lost group may have committed, unknown to any other.
//!
//! Invariant: before a successor is listed, the catalog has each session's highest number that the seats had let commit.
//! Three seats grant that, so one that is left knows of it. A higher number has not committed in the lost group.
//!
//! A retryable write may go on without its seats, so the catalog is also given the highest that each session has reached in
//! the groups that are left. A group has that for every write that it has prepared, and passes it on with the document.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use bson::spec::BinarySubtype;
use bson::{Binary, rawdoc};
use waybill_catalog::SystemCollection;
use waybill_document::trusted;
use waybill_protocol::{Document, GroupId, SessionId, TransactionId, Transfer, Transferred, decode, encode};

use crate::Worker;
use crate::error::{Cause, unexpected_reply};
use crate::runtime::lock;

const READ_PAUSE: Duration = Duration::from_millis(10);

/// A router's copy, which is read when it is first needed after each loss.
#[derive(Default)]
pub(crate) struct OldNumbers {
    copy: Mutex<Highest>,
    /// Held by the one task that is reading it.
    reading: futures::lock::Mutex<()>,
}

#[derive(Default)]
struct Highest {
    /// As in `Foundings`, before it was read.
    successors_listed_by: u64,
    by_session: BTreeMap<SessionId, u64>,
}

impl Worker {
    /// A group never deletes a seat's rows, so those of a seat that is moving are found too.
    pub(super) async fn record_old_numbers(&self, left: &[GroupId]) -> Result<(), Cause> {
        for &group in left.iter().chain([&GroupId::CATALOG]) {
            let mut next = Some(None);
            while let Some(from) = next {
                let listing = self.transfer(group, Transfer::ListClaims { resume: from }).await?;
                let Transferred::Claims { rows, resume } = listing else { return Err(unexpected_reply()) };
                let numbers = rows.iter().filter_map(|(_, session, row)| Some((*session, row.highest_committable()?)));
                self.store_old_numbers(numbers.collect()).await?;
                next = resume.map(Some);
            }
        }
        Ok(())
    }

    /// Call it once these groups can no longer prepare anything that the lost one had voted for.
    pub(super) async fn record_numbers_reached(&self, left: &[GroupId]) -> Result<(), Cause> {
        for &group in left {
            let mut next = Some(None);
            while let Some(from) = next {
                let listing = self.transfer(group, Transfer::ListHighest { resume: from }).await?;
                let Transferred::Highest { numbers, resume } = listing else { return Err(unexpected_reply()) };
                self.store_old_numbers(numbers).await?;
                next = resume.map(Some);
            }
        }
        Ok(())
    }

    async fn store_old_numbers(&self, numbers: Vec<(SessionId, u64)>) -> Result<(), Cause> {
        if !numbers.is_empty() {
            let page = rawdoc! { "numbers": Binary { subtype: BinarySubtype::Generic, bytes: encode(&numbers) } };
            self.insert_numbered(SystemCollection::OldNumbers, page).await?;
        }
        Ok(())
    }

    /// Of every loss that this router knows of by the time that it returns. With none, it does not wait.
    pub(crate) async fn may_precede_loss(&self, id: TransactionId) -> Result<bool, Cause> {
        loop {
            let listed_by = self.process().foundings.successors_listed_by();
            if listed_by == 0 {
                return Ok(false);
            } else if let copy = lock(&self.process().old_numbers.copy)
                && copy.successors_listed_by >= listed_by
            {
                return Ok(copy.by_session.get(&id.session).is_some_and(|&highest| id.number <= highest));
            }
            Box::pin(self.read_old_numbers(listed_by)).await?;
        }
    }

    async fn read_old_numbers(&self, successors_listed_by: u64) -> Result<(), Cause> {
        let known = &self.process().old_numbers;
        let Some(_alone) = known.reading.try_lock() else {
            self.sleep(READ_PAUSE).await;
            return Ok(());
        };
        let mut by_session = BTreeMap::new();
        let note = async |page: Document| {
            let numbers = decode::<Vec<(SessionId, u64)>>(trusted(&page).get_binary("numbers")?.bytes);
            for (session, number) in numbers.map_err(|_| unexpected_reply())? {
                let highest = by_session.entry(session).or_default();
                *highest = number.max(*highest);
            }
            Ok(())
        };
        self.walk_catalog(SystemCollection::OldNumbers, rawdoc! {}, note).await?;
        *lock(&known.copy) = Highest { successors_listed_by, by_session };
        Ok(())
    }
}
