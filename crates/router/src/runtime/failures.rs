//! Failures of background work. No client hears of them, so each is counted, and each kind is logged now and then.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use waybill_protocol::Instant;

use super::{Runtime, Shared, lock};
use crate::error::Cause;
use crate::stats::{Counter, Stats};

const LOG_PERIOD: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Failures {
    count: Counter,
    /// By the kind of work and the error's code.
    logged_at: Mutex<BTreeMap<(String, i32), Instant>>,
}

impl Shared {
    pub(crate) fn report(&self, stats: &mut Stats) {
        stats.background_failures = self.failures.count.get();
        stats.reruns_held = self.gates.reruns_held.get();
    }
}

impl Runtime {
    /// `work` is a kind, and then any subject in brackets. Only the cause's code is logged by default, since its message
    /// may quote a document.
    pub(crate) fn note_background_failure(&self, work: &str, cause: &Cause) {
        let (failures, now) = (&self.process().failures, self.now().instant);
        failures.count.increment();
        tracing::debug!(work, %cause, "background work failed");
        let kind = (work.split_once('(').map_or(work, |(kind, _)| kind).to_owned(), cause.code.0);
        let mut logged_at = lock(&failures.logged_at);
        if logged_at.get(&kind).is_none_or(|&last| now >= last + LOG_PERIOD) {
            logged_at.insert(kind, now);
            drop(logged_at);
            tracing::warn!(work, code = cause.code.0, "background work failed, and will be tried again");
        }
    }
}
