//! Noticing that this router alone is cut off from the catalog, and so may be honouring roles that are gone.
//!
//! Invariant: an outage of the catalog refuses nobody, however long it lasts, since nothing can change meanwhile. Only
//! time in which other routers reach it counts. Nodes pass that on from their pings, as `CatalogServes`.
//!
//! To reach the catalog is to read users from it. One that answers a router's pings may still fail its reads.

use std::sync::Mutex;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use waybill_document::Code;
use waybill_protocol::Instant;

use super::Access;
use super::accounts::{Account, Part, REFRESH_EVERY};
use crate::error::{Advice, Cause, Error, Result};
use crate::operation::Mode;
use crate::runtime::lock;

/// Time for a refresh, in case the catalog has just come within reach.
const STALE_WAIT: Duration = Duration::from_secs(2);
/// A longer silence between two reports is not counted, since the catalog may have served nobody then.
const GAP_MAX: Duration = Duration::from_secs(2);
/// For so long after a refresh, a router may say that it reaches the catalog.
const REACH_LIFETIME: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Staleness {
    refreshed_at: Mutex<Option<Instant>>,
    /// A refresh ends once the other part has been reviewed too.
    reviewed: Mutex<Option<Part>>,
    /// Since the last refresh: for how long the catalog has served others, and when that was last reported.
    missed: Mutex<Option<(Duration, Instant)>>,
    is_over_limit: AtomicBool,
}

impl Staleness {
    fn note_report(&self, now: Instant, limit: Duration) {
        let mut missed = lock(&self.missed);
        let (span, last) = missed.get_or_insert((Duration::ZERO, now));
        // Threads read the clock at different moments.
        if now > *last {
            *span += Some(now - *last).filter(|gap| *gap <= GAP_MAX).unwrap_or_default();
            *last = now;
        }
        self.is_over_limit.store(*span >= limit, Relaxed);
    }

    pub(super) fn note_reviewed(&self, part: Part, now: Instant) {
        let mut reviewed = lock(&self.reviewed);
        if reviewed.replace(part).is_some_and(|earlier| earlier != part) {
            *reviewed = None;
            self.clear(now);
        }
    }

    fn clear(&self, now: Instant) {
        *lock(&self.refreshed_at) = Some(now);
        let mut missed = lock(&self.missed);
        *missed = None;
        self.is_over_limit.store(false, Relaxed);
    }
}

impl Access {
    /// Whether its last refresh is recent, if it makes any.
    pub(crate) fn reads_users(&self) -> bool {
        let refreshed_at = *lock(&self.process().accounts.staleness.refreshed_at);
        !self.config().access.is_enforced || refreshed_at.is_some_and(|at| self.now().instant < at + REACH_LIFETIME)
    }

    pub(crate) fn handle_catalog_serves(&self) {
        if let Some(limit) = self.tuning().stale_roles_max {
            self.process().accounts.staleness.note_report(self.now().instant, limit);
        }
    }

    /// Whether what this router knows of the user may still be acted on.
    pub fn is_current(&self, account: &Account) -> bool {
        !self.process().accounts.staleness.is_over_limit.load(Relaxed) || account.is_operator()
    }

    /// For a command whose user is not current, and which has not begun.
    pub async fn await_current(&self, account: &Account, mode: Mode) -> Result<()> {
        let give_up_at = self.now().instant + STALE_WAIT;
        while !self.is_current(account) {
            if self.now().instant >= give_up_at {
                let message = "this router has been cut off from the catalog for too long to know what the user may \
                               do; see the setting stale_roles_s";
                let advice = if matches!(mode, Mode::Retryable { .. }) { Advice::RepeatWrite } else { Advice::None };
                return Err(Error { cause: Cause::new(Code::HostUnreachable, message), advice });
            }
            self.sleep(REFRESH_EVERY).await;
        }
        Ok(())
    }
}

#[test]
fn only_time_in_which_the_catalog_serves_others_counts() {
    let staleness = Staleness::default();
    let is_stale_at = |seconds| {
        staleness.note_report(Instant(Duration::from_secs(seconds)), Duration::from_secs(3));
        staleness.is_over_limit.load(Relaxed)
    };
    assert_eq!([0, 1, 9000, 9001, 9002].map(is_stale_at), [false, false, false, false, true]);
    staleness.clear(Instant::default());
    assert!(!is_stale_at(9003));
}
