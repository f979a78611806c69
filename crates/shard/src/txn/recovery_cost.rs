//! What a prepared transaction would cost a successor, and how much of that a group takes on.
//!
//! Invariant: all that a group holds prepared can be taken up, and then carried out, in a few seconds. A new primary
//! serves nothing until it holds every lock, so without a bound no slicing would keep an election short.
//!
//! Large transactions have a limit of their own, so that they cannot crowd out the rest while some other group is down.
//!
//! A vote waits for room while those that fill it are being decided. Once they have stopped, it is refused: they may be
//! waiting for a group that is down, or for room in a group that this transaction has filled.

use std::time::Duration;

use waybill_protocol::{Instant, Prepare};

use crate::base::keys::DocumentKey;
use crate::base::wait::Wait;
use crate::data::Data;
use crate::data::edit::rows_to_stage;
use crate::env::Env;
use crate::env::budget::{KEYS_PER_ROW, ROWS_PER_STATEMENT};
use crate::txn::Transactions;

/// A successor reads this much of a record or a document in about the time of a row.
pub(crate) const INHERITED_BYTES_PER_ROW: usize = 512;
/// For fetching one document or session, which may be on disk.
pub(crate) const ROWS_PER_FETCH: usize = 4;
/// A transaction of up to this many rows is ordinary: about a dozen updates of 1 KB documents.
const ORDINARY_ROWS_MAX: usize = 100;

const STANDSTILL: Duration = Duration::from_secs(5);
const LOOK_AGAIN: Duration = Duration::from_millis(20);

/// The rows that a group holds prepared, in ordinary transactions and in large ones.
#[derive(Default)]
pub(crate) struct RecoveryCost([Class; 2]);

#[derive(Default)]
struct Class {
    rows: usize,
    /// When one of them was last prepared, or had a turn at its decision.
    moved_at: Instant,
}

/// Which class a transaction of this weight is in.
fn class_of(rows: usize) -> usize {
    usize::from(rows > ORDINARY_ROWS_MAX)
}

impl RecoveryCost {
    pub(crate) fn add(&mut self, rows: usize, now: Instant) {
        self.0[class_of(rows)].rows += rows;
        self.note_progress(rows, now);
    }

    pub(crate) fn note_progress(&mut self, rows: usize, now: Instant) {
        self.0[class_of(rows)].moved_at = now;
    }

    pub(crate) fn remove(&mut self, rows: usize) {
        self.0[class_of(rows)].rows -= rows;
    }
}

impl Transactions {
    /// Only a prepared transaction can wait for an increment's turn, or be staged over several slices.
    pub(crate) fn must_prepare(&self, env: &Env, prepare: &Prepare, rows: usize) -> bool {
        prepare.groups != [env.group()]
            || self.open.get(prepare.participation.attempt).is_some_and(|open| !open.writes.shares.is_empty())
            || !env.fits_between_breaks(rows)
    }

    /// The last to be let in may pass the limit, so that no transaction is refused for its size alone.
    pub(crate) fn lacks_room(&self, env: &Env, prepare: &Prepare, rows: usize) -> bool {
        self.prepared.recovery_cost.0[class_of(rows)].rows >= env.config().prepared_rows_max
            && self.must_prepare(env, prepare, rows)
    }

    /// Returns once there is room, or waiting for it has become pointless.
    pub(crate) fn await_room(&self, env: &mut Env, data: &Data, prepare: &Prepare) -> Result<(), Wait> {
        if self.prepared.recovery_cost.0.iter().all(|class| class.rows < env.config().prepared_rows_max) {
            return Ok(());
        }
        // It may look many times, and needs to know only whether it is large.
        let mut rows = 0;
        for part in self.weights(data, prepare) {
            rows += part;
            if rows > ORDINARY_ROWS_MAX && self.must_prepare(env, prepare, rows) {
                break;
            }
        }
        env.charge(rows.min(env.config().rows_per_turn as usize) / KEYS_PER_ROW);
        let is_moving = env.now().instant - self.prepared.recovery_cost.0[class_of(rows)].moved_at < STANDSTILL;
        if is_moving && self.lacks_room(env, prepare, rows) {
            Err(Wait::Until(env.now().instant + LOOK_AGAIN))
        } else {
            Ok(())
        }
    }

    /// The rows that each part of an open transaction would add if it were prepared.
    pub(crate) fn weights<'a>(&'a self, data: &'a Data, prepare: &'a Prepare) -> impl Iterator<Item = usize> + 'a {
        let open = self.open.get(prepare.participation.attempt).into_iter();
        let edits = open.clone().flat_map(|open| open.writes.edits.values()).map(|edit| {
            let bodies = [edit.before.body.as_ref(), edit.after.as_ref()];
            bodies[0].map_or(0, |_| ROWS_PER_FETCH)
                + rows_to_stage(data.collections(), &edit.key, bodies, &edit.entries)
        });
        let shares = open.clone().flat_map(|open| &open.writes.shares).map(|key| {
            let body = self.escrow.pool(key).map(|pool| pool.body());
            ROWS_PER_FETCH + ROWS_PER_STATEMENT + rows_to_stage(data.collections(), key, [body, body], &[])
        });
        let read_locks = open.clone().flat_map(|open| open.read_locks.documents());
        let held = read_locks.map(DocumentKey::bytes).chain(prepare.pins.iter().map(|(_, pin)| &pin.0));
        let held = held.map(|key| 1 + key.len() / INHERITED_BYTES_PER_ROW);
        let bytes = open.map(|open| open.writes.bytes / INHERITED_BYTES_PER_ROW);
        let spans = waybill_protocol::encoded_size(&prepare.pinned_keys) / INHERITED_BYTES_PER_ROW;
        std::iter::once(ROWS_PER_FETCH + spans).chain(bytes).chain(edits).chain(shares).chain(held)
    }
}
