//! The thread that obeys operators' directives, and measures the machine for the console. Both may wait for a disk.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{self, SyncSender};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;
use waybill_protocol::{Directives, GroupId};

use super::{Mail, core_config, kept_directives};
use crate::config::NodeConfig;
use crate::control::{Control, Obeyed};
use crate::mailbox::Mailbox;
use crate::process;

const MEASURE_EVERY: Duration = Duration::from_secs(2);

/// The event loop's end.
pub(super) struct Steward {
    directives: SyncSender<Directives>,
    facts: Arc<Mutex<Facts>>,
}

/// What a node reports of itself that its core cannot know.
#[derive(Clone, Default, Serialize)]
pub(super) struct Facts {
    machine: String,
    zone: String,
    commit: &'static str,
    emptied: bool,
    directives_revision: i64,
    certificate_error: Option<String>,
    certificate_expiry_unix_s: Option<i64>,
    disk_free_bytes: u64,
    disk_size_bytes: u64,
    /// Since the last measurement.
    cores_used: f64,
    resident_bytes: u64,
    /// The machine's.
    memory_bytes: u64,
}

struct Thread {
    config: NodeConfig,
    control: Arc<Control>,
    mailbox: Mailbox<Mail>,
    facts: Arc<Mutex<Facts>>,
    /// With the processor time that had been used by then.
    measured: (Instant, Duration),
}

impl Steward {
    /// The core's first mail is the directives of the node's last run. A shorter `history_s` for a moment would cost versions for good.
    pub(super) fn start(config: NodeConfig, control: Arc<Control>, mailbox: Mailbox<Mail>) -> std::io::Result<Self> {
        let ((directives, inbox), facts) = (mpsc::sync_channel(1), Arc::<Mutex<Facts>>::default());
        let measured = (Instant::now(), processor_time());
        let mut thread = Thread { config, control, mailbox, facts: facts.clone(), measured };
        // It is only a copy: if it is missing or damaged, routers bring another within seconds.
        if let Some(kept) = std::fs::read(thread.file()).ok().and_then(|json| kept_directives::from_json(&json)) {
            thread.obey(kept);
        }
        thread.measure();
        process::spawn("steward", move || {
            loop {
                let obeyed = inbox.recv_timeout(MEASURE_EVERY).ok().and_then(|directives| thread.obey(directives));
                if let Some(Err(error)) = obeyed.map(|directives| thread.keep(directives)) {
                    tracing::warn!("{error:#}");
                }
                thread.measure();
            }
        })?;
        Ok(Self { directives, facts })
    }

    /// Routers repeat them, so they are dropped if the thread is busy.
    pub(super) fn offer(&self, directives: Directives) {
        if directives.revision > self.facts.lock().directives_revision as u64 {
            _ = self.directives.try_send(directives);
        }
    }

    pub(super) fn facts(&self) -> Facts {
        self.facts.lock().clone()
    }
}

impl Thread {
    fn file(&self) -> PathBuf {
        self.config.data_dir.join("directives.json")
    }

    fn obey(&self, directives: Directives) -> Option<Directives> {
        let Obeyed { directives, mut settings, .. } = self.control.obey(directives)?;
        // A catalog that took its disks for full could not store the change that would undo this.
        if self.config.group.0 == GroupId::CATALOG {
            settings.disk_reserve_mib = settings.disk_reserve_mib.min(self.control.started_with().disk_reserve_mib);
        }
        let is_emptied = directives.emptied_machines.contains(&self.config.machine);
        let config = core_config(&self.config, &settings);
        self.mailbox.post(Mail::Visit(Box::new(move |core, _| core.tune(&config, is_emptied))));
        Some(directives)
    }

    fn keep(&self, directives: Directives) -> anyhow::Result<()> {
        crate::write_whole(&self.file(), &kept_directives::to_json(directives)?, 0o600)
    }

    fn measure(&mut self) {
        let (since, used) = std::mem::replace(&mut self.measured, (Instant::now(), processor_time()));
        let Obeyed { directives, certificate_error, .. } = self.control.obeyed();
        let (disk_free_bytes, disk_size_bytes) = super::vitals::disk_space(&self.config.data_dir).unwrap_or_default();
        let facts = Facts {
            machine: self.config.machine.clone(),
            zone: self.config.zone.clone(),
            commit: self.config.commit,
            emptied: directives.emptied_machines.contains(&self.config.machine),
            directives_revision: directives.revision as i64,
            certificate_error,
            certificate_expiry_unix_s: self.control.certificate_expiry_unix_s(),
            disk_free_bytes,
            disk_size_bytes,
            cores_used: self.measured.1.saturating_sub(used).div_duration_f64(since.elapsed().max(MEASURE_EVERY / 10)),
            resident_bytes: process::memory_figure("/proc/self/status", "VmRSS:"),
            memory_bytes: process::memory_figure("/proc/meminfo", "MemTotal:"),
        };
        *self.facts.lock() = facts;
    }
}

fn processor_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}
