//! Sharing a thread between a costly query and everything else.

use std::time::Duration;

use waybill_document::WorkMeter;
use waybill_protocol::Instant;

use super::Runtime;

/// About a millisecond.
const SLICE_WORK: usize = 1 << 20;

/// One step on a huge document can take many slices. A short command needs the thread several times, and would wait for
/// such a step each time, so all paced work then rests for long enough to let one through.
const LONG_STEP_WORK: usize = 8 * SLICE_WORK;
const REST: Duration = Duration::from_millis(5);

/// What a thread's pacers share.
#[derive(Clone, Copy, Default)]
pub(crate) enum Pace {
    #[default]
    Working,
    /// After a long step in the `Worker::run` of this time. A later one will know when the step ended.
    Overran(Instant),
    RestingUntil(Instant),
}

/// Tells a task that has worked for long without waiting to pause. That is also when its time limit is noticed.
pub struct Pacer {
    worker: Runtime,
    /// It counts other tasks' work too while this one waits, which costs only an early pause.
    meter: WorkMeter,
}

impl Runtime {
    pub fn pacer(&self) -> Pacer {
        Pacer { worker: self.clone(), meter: WorkMeter::start() }
    }

    /// For one of several steps that may each take a whole budget, as parsing a client's filter may. It pauses after a long one.
    pub(crate) async fn paced<T>(&self, step: impl FnOnce() -> T) -> T {
        let mut pacer = self.pacer();
        let result = step();
        if pacer.meter.read() >= LONG_STEP_WORK {
            Box::pin(pacer.pause()).await;
        }
        result
    }

    /// Whether costly work is waiting to go on after a long step.
    pub fn is_resting(&self) -> bool {
        matches!(self.local().pace.get(), Pace::RestingUntil(end) if self.now().instant < end)
    }
}

impl Pacer {
    pub(crate) fn is_due(&self) -> bool {
        self.meter.read() >= SLICE_WORK
    }

    pub async fn pause_if_due(&mut self) {
        if self.is_due() {
            Box::pin(self.pause()).await;
        }
    }

    /// Any sleep lasts until the next `Worker::run`, and so lets the thread see to its sockets.
    pub async fn pause(&mut self) {
        let (pace, mut span) = (&self.worker.local().pace, Duration::ZERO);
        if self.meter.read() >= LONG_STEP_WORK {
            pace.set(Pace::Overran(self.worker.now().instant));
        }
        loop {
            self.worker.sleep(span.max(Duration::from_micros(1))).await;
            let now = self.worker.now().instant;
            span = match pace.get() {
                Pace::Overran(then) if then == now => Duration::ZERO,
                Pace::Overran(_) => {
                    pace.set(Pace::RestingUntil(now + REST));
                    REST
                }
                Pace::RestingUntil(end) if now < end => end - now,
                _ => break,
            };
        }
        self.meter = WorkMeter::start();
    }
}
