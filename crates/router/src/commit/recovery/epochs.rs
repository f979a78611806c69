//! Keeping a snapshot whole when a group that has answered it is lost.
//!
//! A group promises to write nothing beneath a time that it has been read at, and that promise is lost with its disks. Its
//! successor could then commit beneath the snapshot, which would see only the part in other groups. So accepting a loss begins an
//! *epoch*: the catalog picks a time `EPOCH_LEAD` above its clock, and every group that is left raises its own to that, and says so
//! in each reply.
//!
//! Invariant: a snapshot is shown nothing that was written in a later epoch. One that is within that lead of a time which the
//! catalog has answered for is *safe*, since any later epoch begins above it. Nearly all are. Any other ends when its router
//! hears of an epoch. But a time that a client names may have been read at through any router, so it is made safe before it is served.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use waybill_catalog::GroupEntry;
use waybill_protocol::{EPOCH_LEAD, GroupId, Rule, Timestamp, request};

use super::Recovery;
use crate::error::Cause;
use crate::routing::CatalogAccess;

/// What a router's threads have heard.
#[derive(Default)]
pub(super) struct Epochs {
    latest_began: AtomicU64,
    /// The catalog's clock will never again be beneath this.
    catalog_time: AtomicU64,
}

/// What its router had heard when a snapshot was taken.
#[derive(Clone, Copy)]
pub(crate) struct Epoch {
    began: Timestamp,
    catalog_time: Timestamp,
}

impl Epoch {
    /// As the catalog's documents have it.
    pub(super) fn stored(self) -> bson::Timestamp {
        bson::Timestamp { time: self.began.seconds(), increment: self.began.increment() }
    }

    pub(crate) fn is_safe(self, time: Timestamp) -> bool {
        time <= self.catalog_time.after(EPOCH_LEAD)
    }
}

impl Recovery {
    /// Comes before the reply that names it is used.
    pub(crate) fn hear_of_epoch(&self, began: Timestamp) {
        // Reading first leaves the cache line shared when there is nothing to learn.
        if began.0 > self.process().epochs.latest_began.load(SeqCst) {
            self.process().epochs.latest_began.fetch_max(began.0, SeqCst);
            self.note_catalog_time(began);
        }
    }

    pub(crate) fn note_catalog_time(&self, read_at: Timestamp) {
        self.process().epochs.catalog_time.fetch_max(read_at.0, SeqCst);
    }

    pub(crate) fn epoch(&self) -> Epoch {
        // In this order, or it could pair an epoch with a time that a later one had raised.
        let catalog_time = Timestamp(self.process().epochs.catalog_time.load(SeqCst));
        Epoch { began: Timestamp(self.process().epochs.latest_began.load(SeqCst)), catalog_time }
    }

    /// The cluster time `span` before `now`. The leap at the start of the latest epoch took no time, so it does not count.
    pub(crate) fn time_before(&self, now: Timestamp, span: Duration) -> Timestamp {
        let then = now.before(span);
        if then < self.epoch().began { then.before(EPOCH_LEAD) } else { then }
    }

    pub(crate) fn has_epoch_ended(&self, epoch: Epoch) -> bool {
        self.process().epochs.latest_began.load(SeqCst) > epoch.began.0
    }

    /// `left` must all answer, so that an acceptance which keeps failing does not raise the clocks each time.
    pub(super) async fn begin_epoch(&self, listed: &[GroupEntry], left: &[GroupId]) -> Result<(), Cause> {
        self.call_each(left, |_| request::FreshnessProbe).all().await?;
        self.call(GroupId::CATALOG, request::ChooseEpoch { floor: self.floor() }, None).await?;
        let began = self.epoch().began;
        // One that is listed later still is heard of only from the catalog, in a reply that names the epoch.
        let added = self.load_groups().await?.into_iter().map(|it| it.id);
        let added = added.filter(|&group| listed.iter().all(|it| it.id != group));
        let joining: Vec<_> = left.iter().copied().chain(added).collect();
        self.call_each(&joining, |_| request::JoinEpoch(began)).all().await
    }

    /// It rises as this router hears of each loss. An answer that it gave from memory before then must be sought again.
    pub fn epoch_began(&self) -> Timestamp {
        self.epoch().began
    }

    /// Every router reads the catalog each second, so this waits only after a leap of some clock, or a long outage.
    pub(crate) async fn make_safe(&self, time: Timestamp) -> Result<(), Cause> {
        if !self.epoch().is_safe(time) && Rule::BoundNamedTimes.holds() {
            Box::pin(self.raise_catalog_clock(time)).await?;
            self.note_catalog_time(time);
        }
        Ok(())
    }
}
