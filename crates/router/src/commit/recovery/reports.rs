//! What a router knows of some numbers, and must tell the catalog in case the groups that also know it are lost.
//!
//! It does so as soon as it can, and nobody waits for that; see `loss_watermarks` for what becomes of a report. It does not tell the
//! claim replicas, where a late claim would change claim results. A router that dies first leaves nothing to tell such a number from an unused one; see `witnesses`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use waybill_protocol::{Reservation, Rule, SessionId, TransactionId};

use super::epochs::Epoch;
use super::{Chore, Recovery};
use crate::error::Cause;
use crate::runtime::lock;

/// About 75 MB. Further sessions go unreported, since their commands must be answered.
const SESSIONS_MAX: usize = 1_000_000;
pub(in crate::commit) const SESSIONS_PER_REPORT: usize = 10_000;
/// A busy session then takes a few bytes of the catalog for each second that its claim replicas are silent.
const REPORT_PAUSE: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Reports {
    /// Each session's highest number, and the epoch of its first, until the catalog has it.
    unreported: Mutex<BTreeMap<(Fact, SessionId), (u64, Epoch)>>,
    has_overflowed: AtomicBool,
    /// Those that a loss found open.
    ended: Mutex<Vec<(SessionId, Reservation)>>,
    /// Held by the one task that is reporting.
    reporting: futures::lock::Mutex<()>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Fact {
    /// A retryable write went on without its claim replicas, so only its own group may know of it.
    Unclaimed,
    /// A client was told that a transaction will never commit.
    Refused,
}

impl Reports {
    fn note(&self, fact: Fact, id: TransactionId, epoch: Epoch) {
        let mut unreported = lock(&self.unreported);
        if unreported.len() < SESSIONS_MAX || unreported.contains_key(&(fact, id.session)) {
            let (highest, _) = unreported.entry((fact, id.session)).or_insert((0, epoch));
            *highest = id.number.max(*highest);
        } else {
            self.has_overflowed.store(true, SeqCst);
        }
    }

    pub(super) fn is_complete(&self) -> bool {
        !self.has_overflowed.load(SeqCst)
    }

    fn is_empty(&self) -> bool {
        lock(&self.unreported).is_empty() && lock(&self.ended).is_empty()
    }

    pub(super) fn ended_reservations(&self) -> Vec<(SessionId, Reservation)> {
        lock(&self.ended).clone()
    }

    fn list_by_epoch(&self) -> BTreeMap<(Fact, bson::Timestamp), Vec<(SessionId, u64)>> {
        let mut by_epoch = BTreeMap::<_, Vec<_>>::new();
        for (&(fact, session), &(number, epoch)) in lock(&self.unreported).iter() {
            by_epoch.entry((fact, epoch.stored())).or_default().push((session, number));
        }
        by_epoch
    }

    fn forget(&self, fact: Fact, reported: &[(SessionId, u64)]) {
        let mut unreported = lock(&self.unreported);
        for &(session, number) in reported {
            if unreported.get(&(fact, session)).is_some_and(|&(highest, _)| highest == number) {
                unreported.remove(&(fact, session));
            }
        }
    }
}

impl Recovery {
    /// Call it before the write is sent.
    pub(super) fn note_unclaimed(&self, id: TransactionId) {
        self.process().reports.note(Fact::Unclaimed, id, self.epoch());
        self.send_reports_if_any();
    }

    /// `epoch` is from before the claim replicas were asked.
    pub(crate) fn note_refused(&self, id: TransactionId, epoch: Epoch) {
        if Rule::ReportRefusals.holds() {
            self.process().reports.note(Fact::Refused, id, epoch);
            self.send_reports_if_any();
        }
    }

    pub(crate) fn note_ended(&self, session: SessionId, reservation: Reservation) {
        lock(&self.process().reports.ended).push((session, reservation));
        self.send_reports_if_any();
    }

    pub(super) fn send_reports_if_any(&self) {
        if !self.process().reports.is_empty() {
            self.start_chore(Chore::SendReports, async |worker| {
                let reports = &worker.process().reports;
                let Some(_alone) = reports.reporting.try_lock() else { return Ok(()) };
                while !reports.is_empty() {
                    worker.send_reports().await?;
                    worker.sleep(REPORT_PAUSE).await;
                }
                Ok(())
            });
        }
    }

    pub(super) async fn send_reports(&self) -> Result<(), Cause> {
        let reports = &self.process().reports;
        for ended in reports.ended_reservations().chunks(SESSIONS_PER_REPORT) {
            self.store_ended_reservations(ended).await?;
            let names: BTreeSet<_> = ended.iter().map(|(_, reservation)| reservation.name).collect();
            lock(&reports.ended).retain(|(_, reservation)| !names.contains(&reservation.name));
        }
        for ((fact, epoch), all) in reports.list_by_epoch() {
            for numbers in all.chunks(SESSIONS_PER_REPORT) {
                match fact {
                    Fact::Unclaimed => self.store_unclaimed_numbers(numbers.to_vec(), epoch).await?,
                    Fact::Refused => self.store_refused_numbers(numbers, epoch).await?,
                }
                reports.forget(fact, numbers);
            }
        }
        Ok(())
    }
}
