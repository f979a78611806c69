//! The thread that reads operators' directives from the catalog, and obeys them.

use std::sync::Arc;
use std::time::Duration;

use waybill_router::{Router, Sparing, Tuning};

use super::traffic::Traffic;
use super::visits::{Mail, run_task};
use crate::Settings;
use crate::control::{Control, Obeyed};
use crate::mailbox::Mailbox;

const READ_EVERY: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(5);

pub(super) struct Steward {
    pub address: String,
    pub control: Arc<Control>,
    pub router: Router,
    pub service: waybill_wire::Service,
    pub traffic: Arc<Traffic>,
    pub worker: Mailbox<Mail>,
}

impl Steward {
    pub(super) fn start(self) -> std::io::Result<()> {
        crate::process::spawn("steward", move || {
            let mut last_reload = None;
            loop {
                if let Some(Ok(directives)) = run_task(&self.worker, PATIENCE, async |it| it.read_directives().await) {
                    let reload = directives.certificates_revision;
                    // Nobody waits for one that was asked for before this router started.
                    let is_awaited = last_reload.replace(reload).is_some_and(|last| last != reload);
                    self.control.obey(directives).into_iter().for_each(|obeyed| self.apply(obeyed, is_awaited));
                }
                std::thread::sleep(READ_EVERY);
            }
        })
    }

    fn apply(&self, Obeyed { directives, settings, certificate_error }: Obeyed, reports_reload: bool) {
        self.router.tune(tuning(&settings));
        self.service.set_default_time_limit_ms(settings.default_max_time_ms);
        self.traffic.slow_log.set_threshold_ms(settings.slow_command_ms);
        if reports_reload {
            let address = self.address.clone();
            run_task(&self.worker, PATIENCE, async move |worker| {
                worker.report_reload(directives.certificates_revision, &address, certificate_error.as_deref()).await
            });
        }
    }
}

pub(super) fn tuning(settings: &Settings) -> Tuning {
    Tuning {
        transaction_lifetime: Duration::from_secs(settings.transaction_lifetime_s),
        cursors_max: settings.cursors_max,
        global_indexes_from_groups: settings.global_indexes_from_groups,
        sparing: Sparing {
            requests_per_second_min: settings.busy_requests_per_s,
            after_busy_for: Duration::from_secs(settings.busy_for_s),
            ..Sparing::default()
        },
        stale_roles_max: Some(Duration::from_secs(settings.stale_roles_s)),
    }
}
