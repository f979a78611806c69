//! What a primary does unasked: it builds indexes, and clears up.
//!
//! Invariant: each job resumes after an election. Its position is logged with its work, and nothing here is more than a
//! timer or a list that `Jobs::resume` makes again from the log. `Jobs::assert_listed` checks that list after each
//! step.

pub(crate) mod index_build;
mod upkeep;

use waybill_protocol::{CollectionId, IndexId, Instant};
use waybill_storage::{Store, StoreError};

use crate::base::halt::Result;
use crate::base::rota::Rota;
use crate::data::Data;
use crate::env::Env;
use crate::jobs::index_build::{Takeovers, pause_after};
use crate::jobs::upkeep::UPKEEP_PERIOD;
use crate::ledger::Ledger;
use crate::log::Log;
use crate::migration::Migrations;
use crate::schedule::Scheduler;
use crate::txn::Transactions;

pub(crate) struct Jobs {
    builds: Rota<(CollectionId, IndexId)>,
    takeovers: Takeovers,
    builds_due: Instant,
    upkeep_due: Instant,
    history_due: Instant,
    /// Since when every pass at removing deleted documents has left some over.
    deletions_behind_since: Option<Instant>,
}

impl Jobs {
    pub(crate) fn resume(data: &Data, now: Instant) -> Self {
        Self {
            builds: data.collections().unbuilt_indexes().collect(),
            takeovers: Takeovers::of(data.collections(), now),
            builds_due: now,
            upkeep_due: now,
            history_due: now,
            deletions_behind_since: None,
        }
    }

    pub(crate) fn poll_timeout(&self) -> Instant {
        if self.builds.is_empty() { self.upkeep_due } else { self.upkeep_due.min(self.builds_due) }
    }

    pub(crate) fn run_due_jobs(
        &mut self,
        env: &mut Env,
        log: &mut Log,
        data: &mut Data,
        ledger: &mut Ledger,
        txns: &mut Transactions,
        scheduler: &mut Scheduler,
        migrations: &mut Migrations,
        store: &dyn Store,
    ) -> Result<(), StoreError> {
        let now = env.now();
        if now.instant >= self.upkeep_due {
            self.upkeep_due = now.instant + UPKEEP_PERIOD;
            scheduler.close_load_window(now.instant);
            scheduler.clear_litter();
            self.upkeep(env, log, data, ledger, txns, scheduler, migrations, store)?;
        }
        if !self.builds.is_empty() && now.instant >= self.builds_due {
            self.builds_due = now.instant + pause_after(env.take_live_requests());
            self.continue_builds(env, log, data, txns, scheduler, store)?;
        }
        Ok(())
    }

    /// For a collection whose definition has just changed.
    pub(crate) fn begin_builds(&mut self, data: &Data, id: CollectionId) {
        let builds = data.collections().unbuilt_indexes().filter(|(collection, _)| *collection == id);
        builds.for_each(|build| self.builds.insert(build));
    }
}
