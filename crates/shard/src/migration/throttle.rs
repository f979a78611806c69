//! Holding all of a group's migrations together to one pace, so that how many there are does not matter to live
//! traffic. The pace falls while commits are slower than usual.

use std::time::Duration;

use waybill_protocol::{Instant, MigrationBatch, YieldingPace};

use crate::env::Env;

/// A small document's index entries and log rows cost about as much as this many bytes of a large one.
const DOCUMENT_OVERHEAD_BYTES: usize = 256;
/// What storing a session with its receipts counts for. A migration may bring ten thousand, whatever its size.
const SESSION_BYTES: usize = 512;
/// One with no receipts is a single small row. A status query leaves one in every group, so there may be millions.
const BARE_SESSION_BYTES: usize = 128;
/// One huge batch must not hold up the others for long.
const DEBT_MAX: Duration = Duration::from_secs(2);
/// A drain must end, however busy its groups are.
const ASSURED_BYTES_PER_SECOND: u64 = 32 << 20;
/// Longer than the gap between one move and the next.
const MOVING_FOR: Duration = Duration::from_secs(2);

pub(super) struct Throttle {
    paid_at: Option<Instant>,
    pace: YieldingPace,
}

impl Throttle {
    pub(super) fn new(now: Instant) -> Self {
        Self { paid_at: None, pace: YieldingPace::new(now, ASSURED_BYTES_PER_SECOND) }
    }

    pub(super) fn is_in_use(&self, now: Instant) -> bool {
        self.paid_at.is_some_and(|paid_at| now < paid_at + MOVING_FOR)
    }

    pub(super) fn hear_verdict(&mut self, now: Instant, is_strained: bool) {
        self.pace.hear_verdict(now, is_strained);
    }

    pub(super) fn bytes_per_second(&self, env: &Env) -> u64 {
        self.pace.bytes_per_second(env.config().move_bytes_per_second)
    }

    /// How long the batch's carrier should rest.
    pub(super) fn charge(&mut self, env: &Env, migration_batch: &MigrationBatch) -> Duration {
        let (now, bytes_per_second) = (env.now().instant, self.bytes_per_second(env));
        let documents = migration_batch.documents.iter().map(|body| body.len() + DOCUMENT_OVERHEAD_BYTES);
        let sessions = migration_batch
            .sessions
            .iter()
            .map(|it| if it.receipts.is_empty() { BARE_SESSION_BYTES } else { SESSION_BYTES });
        let bytes: usize = documents.chain(sessions).sum();
        let rest = self.paid_at.map_or(now, |paid_at| paid_at.max(now)) - now;
        let cost = Duration::from_secs_f64(bytes as f64 / bytes_per_second.max(1) as f64);
        self.paid_at = Some(now + (rest + cost).min(DEBT_MAX));
        self.pace.note_copied(bytes as u64);
        rest
    }
}
