//! Sharing the thread between live requests and the ranges that arrive.
//!
//! A batch must be large, or its round trips set the pace. But whatever arrives while it is stored has to
//! wait. So that is done in slices, and all of a group's migrations together get one slice for each turn of the thread.

use std::time::Duration;

use waybill_protocol::Instant;

use crate::base::halt::{Halt, Result};
use crate::base::wait::Wait;
use crate::env::Env;
use crate::migration::rows_in_proportion;

const SLICES_IN_ONE: usize = 128;
const NEXT_TURN: Duration = Duration::from_micros(1);

#[derive(Default)]
pub(super) struct CopySlices {
    last_slice_at: Option<Instant>,
    /// That slice left some of its batch, so the time since is that of a turn.
    has_yielded: bool,
}

impl CopySlices {
    /// How many documents a slice may take now. Where turns are long it takes more, or a copy would all but stop.
    pub(super) fn slice_rows(&self, env: &Env) -> Result<usize> {
        let now = env.now().instant;
        if self.last_slice_at == Some(now) {
            return Err(Wait::Until(now + NEXT_TURN).into());
        }
        let turn_took = self.last_slice_at.filter(|_| self.has_yielded).map_or(Duration::ZERO, |last| now - last);
        Ok(rows_in_proportion(env, turn_took, SLICES_IN_ONE))
    }

    /// For a slice that has finished its batch.
    pub(super) fn end_slice(&mut self, env: &Env) {
        *self = Self { last_slice_at: Some(env.now().instant), has_yielded: false };
    }

    pub(super) fn yield_thread(&mut self, env: &Env) -> Halt {
        *self = Self { last_slice_at: Some(env.now().instant), has_yielded: true };
        Wait::Until(env.now().instant + NEXT_TURN).into()
    }
}
