//! A line in the log for each slow command, and each that met a bug or stopped a primary. In an outage all are slow,
//! so only the slowest of each second are written, and the rest counted.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use waybill_document::Code;
use waybill_wire::{Finished, Outcome};

const LINES_PER_SECOND: usize = 20;

#[derive(Default)]
pub(super) struct SlowLog {
    threshold_ms: AtomicU64,
    count: AtomicU64,
    second: Mutex<Slowest<Line>>,
    /// In this second. Apart, since a command that stops a primary makes many others slow.
    harm_lines: AtomicU64,
}

/// Writes it. It holds only what will be written, since the command itself may take megabytes.
type Line = Box<dyn FnOnce(Option<u64>) + Send>;

struct Slowest<T> {
    /// The slowest first.
    kept: Vec<(Duration, T)>,
    skipped: u64,
}

impl SlowLog {
    pub(super) fn set_threshold_ms(&self, threshold_ms: u64) {
        self.threshold_ms.store(threshold_ms, Relaxed);
    }

    pub(super) fn count(&self) -> u64 {
        self.count.load(Relaxed)
    }

    pub(super) fn consider(&self, command: &Finished, took: Duration) {
        self.report_harm(command);
        if took >= Duration::from_millis(self.threshold_ms.load(Relaxed)) {
            self.count.fetch_add(1, Relaxed);
            self.second.lock().offer(took, || line(command, took));
        }
    }

    pub(super) fn close_second(&self) {
        self.harm_lines.store(0, Relaxed);
        let Slowest { kept, skipped } = std::mem::take(&mut *self.second.lock());
        let mut skipped = Some(skipped).filter(|count| *count > 0);
        kept.into_iter().for_each(|(_, write)| write(skipped.take()));
    }

    fn report_harm(&self, command: &Finished) {
        let harm = match command.outcome {
            Outcome::Failed(Code::RequestStoppedPrimary) => "this command seems to have stopped a primary",
            Outcome::Failed(Code::InternalError) | Outcome::MetBug => "this command met a bug in Waybill",
            _ => return,
        };
        if self.harm_lines.fetch_add(1, Relaxed) < LINES_PER_SECOND as u64 {
            let (outline, shape, connection) = (command.outline(), command.shape(), command.connection);
            tracing::error!(command = outline.name(), namespace = outline.namespace(), shape, connection, "{harm}");
        }
    }
}

fn line(command: &Finished, took: Duration) -> Line {
    // An error's message may quote a document, so only its code is given.
    let (outcome, code) = match command.outcome {
        Outcome::Succeeded | Outcome::MetBug => ("ok", None),
        Outcome::Failed(code) => ("failed", Some(code.0)),
        Outcome::Abandoned => ("abandoned", None),
    };
    let (outline, &Finished { connection, client, .. }) = (command.outline(), command);
    let (name, namespace, transaction) = (outline.name(), outline.namespace(), outline.transaction());
    let (shape, plan, user, application) =
        (command.shape(), command.plan_summary(), command.user(), command.application());
    let waybill_router::Cost { effort, groups_asked, retries, .. } = command.cost;
    let if_any = |count: u64| (count > 0).then_some(count);
    Box::new(move |skipped| {
        tracing::info!(
            target: "waybill::slow",
            command = name,
            namespace,
            duration_ms = took.as_millis() as u64,
            outcome,
            code,
            shape = Some(shape).filter(|shape| !shape.is_empty()),
            plan,
            keys_examined = effort.access_path.map(|_| effort.keys_examined),
            documents_examined = effort.access_path.map(|_| effort.documents_examined),
            groups = if_any(groups_asked.into()),
            retries = if_any(retries.into()),
            lock_wait_ms = if_any(effort.lock_waits).map(|_| effort.lock_wait_micros / 1000),
            transaction,
            user,
            %client,
            application,
            connection,
            skipped,
            "slow command"
        );
    })
}

impl<T> Default for Slowest<T> {
    fn default() -> Self {
        Self { kept: Vec::new(), skipped: 0 }
    }
}

impl<T> Slowest<T> {
    fn offer(&mut self, took: Duration, make: impl FnOnce() -> T) {
        self.skipped += u64::from(self.kept.len() == LINES_PER_SECOND);
        let place = self.kept.partition_point(|(other, _)| *other >= took);
        if place < LINES_PER_SECOND {
            self.kept.truncate(LINES_PER_SECOND - 1);
            self.kept.insert(place, (took, make()));
        }
    }
}

#[test]
fn the_slowest_are_kept_whenever_they_come() {
    let mut slowest = Slowest::default();
    (0..100).map(|place| place * 37 % 100).for_each(|ms| slowest.offer(Duration::from_millis(ms), || ms));
    assert!(slowest.kept.iter().map(|(_, ms)| *ms).eq((80..100).rev()));
    assert_eq!(slowest.skipped, 80);
}
