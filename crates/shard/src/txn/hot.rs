//! Counts of the collisions on each document, for operators. Nothing here sways an answer.
//!
//! Only a collision is counted, so work that meets no other pays nothing.

use rustc_hash::FxHashMap;
use serde::Serialize;

use crate::base::keys::DocumentKey;

const TRACKED_MAX: usize = 1024;

/// Collisions lately: each count is halved every second.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Heat {
    pub waits: u32,
    pub conflicts: u32,
    /// Increments that joined others instead of waiting.
    pub shares: u32,
}

#[derive(Default)]
pub(crate) struct Hotspots(FxHashMap<DocumentKey, Heat>);

impl Hotspots {
    pub(crate) fn iter(&self) -> impl Iterator<Item = (&DocumentKey, &Heat)> {
        self.0.iter()
    }

    pub(crate) fn note(&mut self, key: &DocumentKey, count: impl FnOnce(&mut Heat) -> &mut u32) {
        if self.0.len() < TRACKED_MAX || self.0.contains_key(key) {
            *count(self.0.entry(key.clone()).or_default()) += 1;
        }
    }

    pub(crate) fn cool(&mut self) {
        self.0.retain(|_, heat| {
            *heat = Heat { waits: heat.waits / 2, conflicts: heat.conflicts / 2, shares: heat.shares / 2 };
            heat.total() > 0
        });
    }
}

impl Heat {
    pub(crate) fn total(self) -> u64 {
        [self.waits, self.conflicts, self.shares].map(u64::from).iter().sum()
    }
}
