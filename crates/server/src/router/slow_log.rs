//! A line in the log for each slow command, and each that met a bug or stopped a primary. In an outage all are slow,
//! so lines are rationed and the rest counted.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use waybill_document::Code;
use waybill_protocol::Instant;
use waybill_wire::{Finished, Outcome};

const LINES_PER_SECOND: u32 = 20;

pub(super) struct SlowLog {
    threshold: Duration,
    count: AtomicU64,
    ration: Mutex<Ration>,
    /// Apart, since a command that stops a primary makes many others slow.
    harm_ration: Mutex<Ration>,
}

#[derive(Default)]
struct Ration {
    second: u64,
    used: u32,
    skipped: u64,
}

impl SlowLog {
    pub(super) fn new(threshold: Duration) -> Self {
        Self { threshold, count: AtomicU64::new(0), ration: Mutex::default(), harm_ration: Mutex::default() }
    }

    pub(super) fn count(&self) -> u64 {
        self.count.load(Relaxed)
    }

    fn report_harm(&self, command: &Finished, now: Instant) {
        let harm = match command.outcome {
            Outcome::Failed(Code::RequestStoppedPrimary) => "this command seems to have stopped a primary",
            Outcome::Failed(Code::InternalError) | Outcome::MetBug => "this command met a bug in Waybill",
            _ => return,
        };
        if self.harm_ration.lock().expect("a panic ends the process").draw(now.0.as_secs()).is_some() {
            let (namespace, shape, connection) =
                (command.outline().namespace(), command.outline().shape(), command.connection);
            tracing::error!(command = command.outline().name(), namespace, shape, connection, "{harm}");
        }
    }

    pub(super) fn consider(&self, command: &Finished, took: Duration, now: Instant) {
        self.report_harm(command, now);
        if took < self.threshold {
            return;
        }
        self.count.fetch_add(1, Relaxed);
        let Some(skipped) = self.ration.lock().expect("a panic ends the process").draw(now.0.as_secs()) else { return };
        // An error's message may quote a document, so only its code is given.
        let (outcome, code) = match command.outcome {
            Outcome::Succeeded | Outcome::MetBug => ("ok", None),
            Outcome::Failed(code) => ("failed", Some(code.0)),
            Outcome::Abandoned => ("abandoned", None),
        };
        tracing::info!(
            target: "waybill::slow",
            command = command.outline().name(),
            namespace = command.outline().namespace(),
            duration_ms = took.as_millis() as u64,
            outcome,
            code,
            shape = Some(command.outline().shape()).filter(|shape| !shape.is_empty()),
            transaction = command.outline().transaction(),
            connection = command.connection,
            skipped = (skipped > 0).then_some(skipped),
            "slow command"
        );
    }
}

impl Ration {
    /// If there is a line to spare, how many have been skipped since the last.
    fn draw(&mut self, second: u64) -> Option<u64> {
        if second > self.second {
            (self.second, self.used) = (second, 0);
        }
        if self.used == LINES_PER_SECOND {
            self.skipped += 1;
            return None;
        }
        self.used += 1;
        Some(std::mem::take(&mut self.skipped))
    }
}
