//! Registering routers, so that after a loss it is known whether all that they knew has been reported.
//!
//! Only its router may know of a write that went on without a claim, or of any number whose claim replicas are lost with its group.
//! So each router is a *witness*. It remembers the highest number that it has let each session commit, and once an epoch has begun it
//! reports those, and all else that it had to report. Then it raises the epoch in its own document, beside the `loss_watermarks`.
//!
//! Invariant: a router lets no number commit unless the catalog has that document. So if every document names the present epoch,
//! nothing that a lost group committed is unreported. A router that stops in good order reports, and deletes its own. One that dies
//! leaves it for good, since it cannot be told from one that is paused; see `new_numbers` for what can then be said.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Mutex, OnceLock};
use std::time::Duration;

use bson::rawdoc;
use waybill_catalog::SystemCollection::LossWatermarks;
use waybill_document::Code;
use waybill_protocol::{Instant, Rule, SessionId, TransactionId};

use super::epochs::Epoch;
use super::{Chore, Recovery};
use crate::error::{Cause, Result};
use crate::runtime::{Sharded, lock};

/// A counter that is zero if the cluster may have had a router of format 30, which did not register.
const ALL_REGISTER: &str = "routersRegister";
/// About 10 MB in all. Beyond that, idle sessions are reported ahead of any loss.
const SESSIONS_PER_SHARD_AMPLE: usize = 2000;
const IDLE_AFTER: Duration = Duration::from_secs(600);
/// Beyond this, busy ones are too.
const SESSIONS_PER_SHARD_MAX: usize = 16_000;
const REPORTING_PAUSE: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct Witness {
    registered_in: OnceLock<Epoch>,
    /// It has reported all from before this.
    reported_until: Mutex<Option<Epoch>>,
    is_leaving: AtomicBool,
    /// Each session's highest number in each epoch, and when it was last used.
    used: Sharded<(SessionId, bson::Timestamp), (u64, Instant)>,
    /// Held by the one task that is reporting.
    reporting: futures::lock::Mutex<()>,
}

impl Recovery {
    /// For a catalog that lists no group yet. One that has been vouched for may only have forgotten them, and format 30's routers too.
    pub(crate) async fn note_that_all_routers_register(&self) -> Result<(), Cause> {
        if self.may_catalog_have_forgotten() { Ok(()) } else { self.increment_counter(ALL_REGISTER).await }
    }

    /// Whether no router of format 30 has ever served this cluster.
    pub(super) async fn began_after_format_30(&self) -> Result<bool, Cause> {
        Ok(self.read_counter(ALL_REGISTER).await? > 0)
    }

    /// Call it once the claim replicas have let the number commit, and then `check_registered`.
    pub(super) fn note_used(&self, id: TransactionId) {
        let key = (id.session, self.epoch().stored());
        let mut shard = self.process().witness.used.shard(&key);
        let known = shard.entry(key).or_default();
        *known = (id.number.max(known.0), self.now().instant);
    }

    /// Comes before a transaction is prepared.
    pub(crate) async fn witness_commit(&self, id: TransactionId, claimed_in: Epoch) -> Result<(), Cause> {
        self.note_used(id);
        self.note_committing(id, claimed_in);
        self.check_registered().await
    }

    /// Comes after a number is noted, and before it is sent. It waits only in a router's first moments.
    pub(super) async fn check_registered(&self) -> Result<(), Cause> {
        let witness = &self.process().witness;
        if witness.registered_in.get().is_none() {
            Box::pin(self.register()).await?;
        }
        match witness.is_leaving.load(SeqCst) {
            true => Err(Cause::new(Code::HostUnreachable, "the router is shutting down")),
            false => Ok(()),
        }
    }

    async fn register(&self) -> Result<(), Cause> {
        // The catalog's reply names its epoch.
        self.load_key().await?;
        let epoch = self.epoch();
        self.store_own_epoch(epoch).await?;
        lock(&self.process().witness.reported_until).get_or_insert(epoch);
        self.process().witness.registered_in.get_or_init(|| epoch);
        Ok(())
    }

    async fn store_own_epoch(&self, epoch: Epoch) -> Result<(), Cause> {
        let change = rawdoc! { "$max": { "witness": epoch.stored() } };
        self.under(None).with_reserve().upsert_in_catalog(LossWatermarks, self.own_document(), change).await
    }

    fn own_document(&self) -> bson::RawDocumentBuf {
        rawdoc! { "_id": self.router_id().0.cast_signed() }
    }

    /// Whether this router was serving before the latest epoch, so that others may be about to report too.
    pub(super) fn has_seen_an_epoch_begin(&self) -> bool {
        self.process().witness.registered_in.get().is_some_and(|&epoch| self.has_epoch_ended(epoch))
    }

    /// Whether some router may know of a commit from before the present epoch that it has not reported.
    pub(super) async fn find_silent_witness(&self) -> Result<bool, Cause> {
        let behind = rawdoc! { "witness": { "$lt": self.epoch().stored() } };
        Ok(Rule::HearEveryRouter.holds()
            && (!self.began_after_format_30().await?
                || !self.read_catalog_page(LossWatermarks, behind, 1).await?.is_empty()))
    }

    /// Once a second.
    pub(super) fn bear_witness(&self) {
        self.start_chore(Chore::BearWitness, async |worker| {
            let witness = &worker.process().witness;
            let Some(_alone) = witness.reporting.try_lock() else { return Ok(()) };
            worker.check_registered().await?;
            let epoch = worker.epoch();
            if !lock(&witness.reported_until).is_some_and(|it| it.stored() < epoch.stored()) {
                let now = worker.now().instant;
                let is_due = |sessions, used| sessions > SESSIONS_PER_SHARD_MAX || used + IDLE_AFTER <= now;
                return worker.report_used(SESSIONS_PER_SHARD_AMPLE, is_due).await;
            }
            if worker.report_everything().await? {
                worker.store_own_epoch(epoch).await?;
            }
            worker.count_late_report().await?;
            *lock(&witness.reported_until) = Some(epoch);
            Ok(())
        });
    }

    /// For a router that is about to stop. It commits nothing afterwards.
    pub async fn deregister(&self) -> Result<()> {
        let witness = &self.process().witness;
        witness.is_leaving.store(true, SeqCst);
        let _alone = loop {
            match witness.reporting.try_lock() {
                Some(alone) => break alone,
                None => self.sleep(REPORTING_PAUSE).await,
            }
        };
        if self.report_everything().await? {
            self.delete_from_catalog(LossWatermarks, self.own_document()).await?;
        }
        Ok(self.count_late_report().await?)
    }

    /// False if it has had to forget something.
    async fn report_everything(&self) -> Result<bool, Cause> {
        self.send_reports().await?;
        self.report_used(0, |_, _| true).await?;
        Ok(self.process().reports.is_complete())
    }

    /// From the shards that have more sessions than `ample`. `is_due` is given their count, and when one was last used.
    async fn report_used(&self, ample: usize, is_due: impl Fn(usize, Instant) -> bool) -> Result<(), Cause> {
        let (used, mut by_epoch) = (&self.process().witness.used, BTreeMap::<_, Vec<_>>::new());
        for shard in used.shards().filter(|shard| shard.len() > ample) {
            for (&(session, epoch), &(number, _)) in shard.iter().filter(|(_, it)| is_due(shard.len(), it.1)) {
                by_epoch.entry(epoch).or_default().push((session, number));
            }
        }
        for (epoch, all) in by_epoch {
            for numbers in all.chunks(super::reports::SESSIONS_PER_REPORT) {
                self.store_used_numbers(numbers.to_vec(), epoch).await?;
                for &(session, number) in numbers {
                    let key = (session, epoch);
                    let mut shard = used.shard(&key);
                    if shard.get(&key).is_some_and(|it| it.0 == number) {
                        shard.remove(&key);
                    }
                }
            }
        }
        Ok(())
    }
}
