//! Sharing a thread between a costly query and everything else.

use std::time::Duration;

use waybill_document::WorkMeter;

use crate::Worker;

/// About a millisecond.
const SLICE_WORK: usize = 1 << 20;

/// Tells a task that has worked for long without waiting to pause. That is also when its time limit is noticed.
pub(crate) struct Pacer {
    worker: Worker,
    /// It counts other tasks' work too while this one waits, which costs only an early pause.
    meter: WorkMeter,
}

impl Worker {
    pub(crate) fn pacer(&self) -> Pacer {
        Pacer { worker: self.clone(), meter: WorkMeter::start() }
    }
}

impl Pacer {
    pub(crate) fn is_due(&self) -> bool {
        self.meter.read() >= SLICE_WORK
    }

    /// Any sleep lasts until the next `Worker::run`, and so lets the thread see to its sockets.
    pub(crate) async fn pause(&mut self) {
        self.worker.sleep(Duration::from_micros(1)).await;
        self.meter = WorkMeter::start();
    }
}
