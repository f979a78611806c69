//! The numbers of retryable writes that went on without their claim replicas, and that only their own groups may know of.
//!
//! The router tells the catalog as soon as it can, and the next loss makes them old; see `loss_watermarks`. It does not tell the
//! claim replicas, where a late claim would change claim results. A router that dies first leaves nothing to tell such a number from an unused one.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use waybill_protocol::{SessionId, TransactionId};

use super::epochs::Epoch;
use super::{Chore, Coordinator};
use crate::error::Cause;
use crate::runtime::lock;

/// About 75 MB. Further sessions go unreported, since their writes must be served.
const SESSIONS_MAX: usize = 1_000_000;
const SESSIONS_PER_REPORT: usize = 10_000;
/// A busy session then takes a few bytes of the catalog for each second that its claim replicas are silent.
const REPORT_PAUSE: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct Unclaimed {
    /// Each session's highest, and the epoch of its first, until the catalog has it.
    unreported: Mutex<BTreeMap<SessionId, (u64, Epoch)>>,
    /// Held by the one task that is reporting.
    reporting: futures::lock::Mutex<()>,
}

impl Unclaimed {
    fn note(&self, id: TransactionId, epoch: Epoch) {
        let mut unreported = lock(&self.unreported);
        if unreported.len() < SESSIONS_MAX || unreported.contains_key(&id.session) {
            let (highest, _) = unreported.entry(id.session).or_insert((0, epoch));
            *highest = id.number.max(*highest);
        }
    }

    fn is_empty(&self) -> bool {
        lock(&self.unreported).is_empty()
    }

    fn list_by_epoch(&self) -> BTreeMap<bson::Timestamp, Vec<(SessionId, u64)>> {
        let mut by_epoch = BTreeMap::<_, Vec<_>>::new();
        for (&session, &(number, epoch)) in lock(&self.unreported).iter() {
            by_epoch.entry(epoch.stored()).or_default().push((session, number));
        }
        by_epoch
    }

    fn forget(&self, reported: &[(SessionId, u64)]) {
        let mut unreported = lock(&self.unreported);
        for (session, number) in reported {
            if unreported.get(session).is_some_and(|(highest, _)| highest == number) {
                unreported.remove(session);
            }
        }
    }
}

impl Coordinator {
    /// Call it before the write is sent.
    pub(super) fn note_unclaimed(&self, id: TransactionId) {
        self.process().unclaimed.note(id, self.process().epochs.current());
        self.report_unclaimed_if_any();
    }

    pub(crate) fn report_unclaimed_if_any(&self) {
        if !self.process().unclaimed.is_empty() {
            self.start_chore(Chore::ReportUnclaimed, async |worker| {
                let unclaimed = &worker.process().unclaimed;
                let Some(_alone) = unclaimed.reporting.try_lock() else { return Ok(()) };
                while !unclaimed.is_empty() {
                    worker.report_unclaimed().await?;
                    worker.sleep(REPORT_PAUSE).await;
                }
                Ok(())
            });
        }
    }

    pub(super) async fn report_unclaimed(&self) -> Result<(), Cause> {
        let unclaimed = &self.process().unclaimed;
        for (epoch, all) in unclaimed.list_by_epoch() {
            for numbers in all.chunks(SESSIONS_PER_REPORT) {
                self.store_unclaimed_numbers(numbers.to_vec(), epoch).await?;
                unclaimed.forget(numbers);
            }
        }
        Ok(())
    }
}
