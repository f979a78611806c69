//! Noticing that a wall clock has been set ahead.

use std::time::Duration;

use crate::{Now, Timestamp};

/// The two clocks are not read at the same moment.
const JUMP_MIN: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct WallClock(Option<Now>);

impl WallClock {
    /// Since the last call, and by more than the two clocks' rates could differ.
    pub fn has_jumped_ahead(&mut self, now: Now) -> bool {
        self.0.replace(now).is_some_and(|last| {
            let passed = now.instant - last.instant;
            now.wall > last.wall.after(passed + passed / 16 + JUMP_MIN)
        })
    }

    pub fn latest(&self) -> Timestamp {
        self.0.map(|now| now.wall).unwrap_or_default()
    }
}
