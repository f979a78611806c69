//! Holding all of a group's migrations together to one pace, so that how many there are does not matter to live
//! traffic.

use std::time::Duration;

use waybill_protocol::{Instant, MigrationBatch};

/// A small document's index entries and log rows cost about as much as this many bytes of a large one.
const DOCUMENT_OVERHEAD_BYTES: usize = 256;
/// What storing a session with its receipts counts for. A migration may bring ten thousand, whatever its size.
const SESSION_BYTES: usize = 512;
/// One with no receipts is a single small row. A status query leaves one in every group, so there may be millions.
const BARE_SESSION_BYTES: usize = 128;
/// One huge batch must not hold up the others for long.
const DEBT_MAX: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Throttle {
    paid_at: Instant,
}

impl Throttle {
    /// How long the batch's carrier should rest.
    pub(super) fn charge(&mut self, now: Instant, migration_batch: &MigrationBatch, bytes_per_second: u64) -> Duration {
        let documents = migration_batch.documents.iter().map(|body| body.len() + DOCUMENT_OVERHEAD_BYTES);
        let sessions = migration_batch
            .sessions
            .iter()
            .map(|it| if it.receipts.is_empty() { BARE_SESSION_BYTES } else { SESSION_BYTES });
        let bytes: usize = documents.chain(sessions).sum();
        let rest = self.paid_at.max(now) - now;
        let cost = Duration::from_secs_f64(bytes as f64 / bytes_per_second.max(1) as f64);
        self.paid_at = now + (rest + cost).min(DEBT_MAX);
        rest
    }
}
