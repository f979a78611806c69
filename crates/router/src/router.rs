//! What the threads of one router process share.

use std::net::IpAddr;
use std::sync::Arc;

use waybill_document::Code;
use waybill_protocol::{Now, RouterId};

use crate::commit::HoldPoint;
use crate::config::{Config, Tuning};
use crate::error::{Cause, Result};
use crate::runtime::GateStatus;
use crate::state::Process;
use crate::stats::Stats;
use crate::worker::Worker;

/// Cheap to clone, `Send` and `Sync`.
#[derive(Clone)]
pub struct Router(pub(crate) Arc<Process>);

impl Router {
    /// The seed must differ for every run of every router: the `RouterId` and the router's own sessions come from it.
    pub fn new(config: Config, seed: u64) -> Self {
        Self(Arc::new(Process::new(config, seed)))
    }

    /// Makes the core of one more thread. Call it on that thread.
    pub fn worker(&self, now: Now) -> Worker {
        Worker::new(self.clone(), now)
    }

    pub fn id(&self) -> RouterId {
        self.0.runtime.id()
    }

    pub fn tuning(&self) -> Tuning {
        *self.0.runtime.tuning()
    }

    pub fn tune(&self, tuning: Tuning) {
        *self.0.runtime.tuning() = tuning;
    }

    pub fn config(&self) -> &Config {
        self.0.runtime.config()
    }

    /// How many reads are waiting for other clients to take their replies.
    pub fn memory_waiters(&self) -> usize {
        self.0.operation.memory_waiters()
    }

    pub fn gate_status(&self) -> GateStatus {
        self.0.runtime.gate_status()
    }

    pub fn stats(&self) -> Stats {
        let mut stats = Stats::default();
        self.0.runtime.report(&mut stats);
        self.0.routing.report(&mut stats);
        self.0.commit.report(&mut stats);
        self.0.transaction.report(&mut stats);
        self.0.ddl.report(&mut stats);
        self.0.changes.report(&mut stats);
        self.0.read.report(&mut stats);
        self.0.write.report(&mut stats);
        self.0.operation.report(self.config(), &mut stats);
        stats
    }

    /// Whether some thread has been cut off from the nodes since the last call. Each says so with every ping.
    pub fn take_was_cut_off(&self) -> bool {
        self.0.runtime.outlook.take_was_cut_off()
    }

    /// Whether a thread that is cut off is to let its requests wait, since no other router is known to do better. At first it does not.
    pub fn keep_clients(&self, keeps: bool) {
        self.0.runtime.outlook.keep_clients(keeps);
    }

    /// A connection has been refused. Give its address only if one from any other would have been let in.
    pub fn note_turned_away(&self, address: Option<IpAddr>) {
        self.0.transaction.note_turned_away(address);
    }

    /// Parks the commits that reach `point`, until `lift`: all of them, or those that wrote to `namespace`.
    /// Fails unless `Config::test_commands` is set.
    pub fn hold(&self, point: HoldPoint, namespace: Option<String>) -> Result<()> {
        if !self.config().test_commands {
            return Err(Cause::new(Code::IllegalOperation, "hold points need the setting test_commands=true").into());
        }
        self.0.commit.hold(point, namespace);
        Ok(())
    }

    pub fn lift(&self, point: HoldPoint) {
        self.0.commit.lift(point);
    }

    /// How many commits are parked at `point` now.
    pub fn parked(&self, point: HoldPoint) -> u64 {
        self.0.commit.parked(point)
    }
}
