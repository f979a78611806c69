//! The balancer's settings, which are one document in the catalog.

use bson::{RawBson, RawDocumentBuf, cstr, rawdoc};
use waybill_catalog::SystemCollection;
use waybill_document::{Code, trusted};
use waybill_protocol::{Timestamp, VersionGate};

use crate::ddl::{ActiveWindow, Ddl, DdlCommand};
use crate::error::{Cause, Result};
use crate::operation::perform;
use crate::routing::catalog_update;

const RANGE_MIB_DEFAULT: u32 = 64;
const RANGE_MIB_MAX: u32 = 1024;

#[derive(Clone, Debug)]
pub struct BalancerSettings {
    pub stopped: bool,
    /// A ranged collection's ranges are split when they outgrow this.
    pub range_mib: u32,
    /// Groups are led from this zone when they can be.
    pub primary_zone: Option<String>,
    pub active_window: Option<ActiveWindow>,
}

/// What is absent stays as it is.
#[derive(Clone, Copy, Default)]
pub struct BalancerChange {
    pub stopped: Option<bool>,
    pub range_mib: Option<i64>,
    pub active_window: Option<Option<ActiveWindow>>,
}

impl BalancerSettings {
    /// Moves that have begun go on outside the active window.
    pub fn may_begin_moves(&self, wall: Timestamp) -> bool {
        !self.stopped && self.active_window.is_none_or(|window| window.contains(wall))
    }
}

impl DdlCommand<'_> {
    pub async fn balancer_settings(&mut self) -> Result<BalancerSettings> {
        perform!(self.operation, self.worker().balancer_settings())
    }

    /// Stopping calls off the balancer's moves, and returns once no more can finish.
    pub async fn set_balancer_stopped(&mut self, stopped: bool) -> Result<()> {
        self.update_balancer(BalancerChange { stopped: Some(stopped), ..BalancerChange::default() }).await
    }

    /// Takes on what had been changed in a backup's cluster, unless it has been changed here. It never starts the balancer.
    pub async fn restore_balancer(
        &mut self,
        stopped: bool,
        range_mib: i64,
        window: Option<ActiveWindow>,
    ) -> Result<()> {
        if stopped {
            self.set_balancer_stopped(true).await?;
        }
        if range_mib != i64::from(RANGE_MIB_DEFAULT) && self.balancer_settings().await?.range_mib == RANGE_MIB_DEFAULT {
            self.set_range_mib(range_mib).await?;
        }
        if window.is_some() && self.balancer_settings().await?.active_window.is_none() {
            self.update_balancer(BalancerChange { active_window: Some(window), ..BalancerChange::default() }).await?;
        }
        Ok(())
    }

    pub async fn set_range_mib(&mut self, mib: i64) -> Result<()> {
        self.update_balancer(BalancerChange { range_mib: Some(mib), ..BalancerChange::default() }).await
    }

    /// All at once, and only once if it is a retryable write.
    pub async fn update_balancer(&mut self, change: BalancerChange) -> Result<()> {
        let BalancerChange { stopped, range_mib, active_window } = change;
        let mut fields = RawDocumentBuf::new();
        stopped.into_iter().for_each(|stopped| fields.append(cstr!("stopped"), stopped));
        range_mib.into_iter().for_each(|mib| fields.append(cstr!("rangeMiB"), mib));
        if let Some(window) = active_window {
            fields.append(cstr!("activeWindow"), window.map_or(RawBson::Null, |window| window.to_document().into()));
        }
        perform!(self.operation, async {
            if active_window.is_some()
                && !VersionGate::ACTIVE_WINDOWS.is_open_at(self.operation.worker.cluster_version().await?)
            {
                return Err(Cause::new(
                    Code::IllegalOperation,
                    "to set activeWindow, first run `waybill cluster finalize`",
                ));
            }
            if range_mib.is_some_and(|mib| !(1..=RANGE_MIB_MAX.into()).contains(&mib)) {
                let message = format!("a range's size must be from 1 to {RANGE_MIB_MAX} MiB");
                return Err(Cause::new(Code::BadValue, message));
            }
            let change = catalog_update(rawdoc! { "_id": "balancer" }, rawdoc! { "$set": fields }, true);
            self.operation.write_catalog_once(SystemCollection::Settings, change).await
        })?;
        if stopped != Some(true) {
            return Ok(());
        }
        self.change("", async move |worker, _| {
            // This may be a late copy.
            let is_stopped = worker.balancer_settings().await?.stopped;
            // The balancer reads the setting again after it records a move, so one of the two sees the other.
            worker.call_off_all(&|running| is_stopped && !running.by_hand).await
        })
        .await
    }
}

impl Ddl {
    pub(crate) async fn balancer_settings(&self) -> Result<BalancerSettings, Cause> {
        let found = self.read_catalog(SystemCollection::Settings, rawdoc! { "_id": "balancer" }).await?;
        let stored = found.first().map(|document| trusted(document));
        let range_mib = stored.and_then(|stored| stored.get_i64("rangeMiB").ok()?.try_into().ok());
        Ok(BalancerSettings {
            stopped: stored.is_some_and(|stored| stored.get_bool("stopped").unwrap_or(false)),
            range_mib: range_mib.unwrap_or(RANGE_MIB_DEFAULT),
            primary_zone: stored.and_then(|stored| stored.get_str("primaryZone").ok()).map(str::to_owned),
            active_window: stored
                .and_then(|stored| ActiveWindow::parse(stored.get_document("activeWindow").ok()?).ok()),
        })
    }

    pub(crate) async fn change_settings(&self, fields: RawDocumentBuf) -> Result<(), Cause> {
        let id = rawdoc! { "_id": "balancer" };
        self.insert_in_catalog(SystemCollection::Settings, id.clone()).await?;
        self.replace_in_catalog(SystemCollection::Settings, id, rawdoc! { "$set": fields }).await.map(drop)
    }
}
