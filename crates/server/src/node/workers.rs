//! Which threads do a primary's work beside its own.

use std::time::{Duration, Instant};

use waybill_node::{BackupScan, ProcessorUse, ScanJob};

use super::intake::Batch;
use super::pool::Pool;
use super::{Core, Mail};
use crate::mailbox::Mailbox;

/// Far longer than a work budget lasts.
const PATIENCE: Duration = Duration::from_secs(1);
/// If the node's own thread spends this share of its time waiting for a processor, the machine has none to spare.
const QUEUED_SHARE_MAX: f64 = 0.1;

pub(super) struct Workers {
    threads: usize,
    /// For what a client is waiting on, in pieces of under a millisecond.
    short: Pool,
    long: Pool,
    /// A backup's pages wait for the disk, and its own thread never waits for them.
    reports: Pool,
    mailbox: Mailbox<Mail>,
}

impl Workers {
    pub(super) fn new(threads: usize, mailbox: Mailbox<Mail>) -> Self {
        Self {
            threads,
            short: Pool::new("worker", threads),
            long: Pool::new("scan", threads),
            reports: Pool::new("report", threads),
            mailbox,
        }
    }

    pub(super) fn exist(&self) -> bool {
        self.threads > 0
    }

    pub(super) fn draft(&self, core: &Core, serial: u64, mut batch: Batch) {
        let (mut drafter, store, mailbox) = (core.drafter(), core.store().shared(), self.mailbox.clone());
        self.short.run(move |activity| {
            store.read(|store| {
                let arrivals = batch.decode(|id, request| Some(drafter.as_mut()?.draft(store?, activity, id, request)));
                mailbox.post(Mail::Drafted(serial, arrivals));
            });
        });
    }

    /// A store is replaced only after its primary has stepped down, and then nobody waits for the page.
    pub(super) fn scan(&self, core: &Core, job: ScanJob) {
        let (store, mailbox) = (core.store().shared(), self.mailbox.clone());
        let pool = if job.is_long() { &self.long } else { &self.short };
        pool.run(move |activity| {
            store.read(|store| store.map(|store| mailbox.post(Mail::Scanned(job.run(store, activity)))));
        });
    }

    pub(super) fn scan_as_backup(&self, core: &Core, job: BackupScan) {
        let (store, mailbox) = (core.store().shared(), self.mailbox.clone());
        self.reports
            .run(move |activity| mailbox.post(Mail::BackupScanned(store.read(|store| job.run(store, activity)))));
    }

    pub(super) fn handle_processor_use(&self, latest: &ProcessorUse) {
        let running_max = if latest.queued > QUEUED_SHARE_MAX { 1 } else { self.threads };
        [&self.long, &self.reports].into_iter().for_each(|pool| pool.set_running_max(running_max));
    }

    /// Work that never ends must stop the node's own thread too, so that the group elects a primary that has workers.
    pub(super) fn await_overdue(&self, now: Instant) {
        [&self.short, &self.long].into_iter().for_each(|pool| pool.await_overdue(now, PATIENCE));
    }

    pub(super) fn await_drafts(&self) {
        self.short.await_all();
    }
}
