//! Carrying one range from its donor to its recipient, up to the moment that the donor hands it over.

use std::time::Duration;

use waybill_catalog::{CollectionEntry, Move};
use waybill_protocol::{Backlog, Instant, Placement, Reply, Request, Step, Timestamp, Transfer, Transferred};

use crate::error::{Cause, unexpected_reply};
use crate::{HoldPoint, Worker};

const RECIPIENT_PAUSE: Duration = Duration::from_millis(50);
/// Longer than a handover takes on sound disks. It grows with each try that fails, so that slow ones get there too.
const FIRST_LEASE: Duration = Duration::from_millis(60);
const LEASE_MAX: Duration = Duration::from_secs(2);
/// How long an open transaction may keep a range from moving before it is aborted.
const PATIENCE: Duration = Duration::from_secs(2);
/// If writes outrun this many parcels of changes, they are paused all the same.
const CATCH_UP_PARCELS_MAX: u32 = 100;

struct Carrier<'a> {
    worker: &'a Worker,
    entry: &'a CollectionEntry,
    current: &'a Move,
    step: Step,
    imported: u64,
    recipient_is_busy: bool,
    last_took: Duration,
}

impl Worker {
    /// Gives the donor's word, and when writes were paused. After an error, only the donor knows whether it handed over.
    pub(super) async fn carry(&self, entry: &CollectionEntry, current: &Move) -> Result<(Placement, Instant), Cause> {
        let (collection, keys) = (entry.definition().reference(), entry.layout.keys_of(current)?);
        self.call(current.donor, Request::Install(entry.install()), None).await.reply()?;
        let term = loop {
            let offer = Transfer::Offer {
                collection,
                keys: keys.clone(),
                mover: self.process().id,
                recipient: current.recipient,
            };
            let Transferred::Offered(term) = self.transfer(current.donor, offer).await? else {
                return Err(unexpected_reply());
            };
            self.call(current.recipient, Request::Install(entry.install()), None).await.reply()?;
            if self.is_ready(current.recipient, Transfer::Receive { collection, keys: keys.clone() }).await? {
                break term;
            }
            self.sleep(RECIPIENT_PAUSE).await;
        };
        let step = Step { collection, term, sequence: 0 };
        Carrier { worker: self, entry, current, step, imported: 0, recipient_is_busy: true, last_took: Duration::ZERO }
            .run()
            .await
    }
}

impl Carrier<'_> {
    async fn run(mut self) -> Result<(Placement, Instant), Cause> {
        while self.carry_parcel().await? == Backlog::FirstPass {
            self.park(HoldPoint::MoveCopying).await;
        }
        let (copied_at, mut lease) = (self.now(), FIRST_LEASE);
        loop {
            for _ in 0..CATCH_UP_PARCELS_MAX {
                if self.carry_parcel().await? == Backlog::Changes(0) {
                    break;
                }
            }
            let paused_at = self.now();
            if let Some(placement) = self.try_handover(lease, paused_at - copied_at > PATIENCE).await? {
                return Ok((placement, paused_at));
            }
            self.worker.sleep((2 * lease).min(LEASE_MAX)).await;
            lease = (lease * 5 / 4).min(LEASE_MAX);
        }
    }

    async fn try_handover(&mut self, lease: Duration, evict: bool) -> Result<Option<Placement>, Cause> {
        let (worker, donor, until) = (self.worker, self.current.donor, self.now() + lease);
        let next = self.entry.handed_over(self.current, Timestamp::MAX)?.definition();
        if !worker.is_ready(donor, Transfer::Pause { step: self.step, lease, evict }).await? {
            return Ok(None);
        }
        self.park(HoldPoint::MovePaused).await;
        loop {
            if self.carry_parcel().await? == Backlog::Changes(0) {
                let handover = Transfer::HandOver { step: self.step, next: next.clone().into(), floor: worker.floor() };
                if let Reply::Placement(placement) = worker.transfer_reply(donor, handover).await? {
                    return Ok(Some(placement));
                }
            }
            if self.now() >= until {
                return Ok(None);
            }
        }
    }

    async fn carry_parcel(&mut self) -> Result<Backlog, Cause> {
        let (worker, began) = (self.worker, self.now());
        let export = Transfer::Export { step: self.step, gentle: self.recipient_is_busy, last_took: self.last_took };
        let Transferred::Parcel { parcel, left, busy } = worker.transfer(self.current.donor, export).await? else {
            return Err(unexpected_reply());
        };
        if !(parcel.documents.is_empty() && parcel.departed.is_empty() && parcel.sessions.is_empty()) {
            let import = Transfer::Import { collection: self.step.collection, sequence: self.imported, parcel };
            let Transferred::Imported { busy } = worker.transfer(self.current.recipient, import).await? else {
                return Err(unexpected_reply());
            };
            (self.imported, self.recipient_is_busy) = (self.imported + 1, busy);
        }
        (self.step.sequence, self.last_took) = (self.step.sequence + 1, self.now() - began);
        if left == Backlog::FirstPass && (busy || self.recipient_is_busy) {
            worker.rest_after(began).await;
        }
        Ok(left)
    }

    async fn park(&self, point: HoldPoint) {
        self.worker.park(point, std::slice::from_ref(&self.entry.namespace)).await;
    }

    fn now(&self) -> Instant {
        self.worker.now().instant
    }
}
