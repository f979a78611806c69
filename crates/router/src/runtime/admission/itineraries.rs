//! Which groups transactions are likely to use. A first statement shows only the first, so the gate goes by the latest of the same kind.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use waybill_catalog::Groups;
use waybill_protocol::GroupId;

const REMEMBERED: usize = 32;
/// A group is likely if so many of those used it.
const VISITS_MIN: usize = 4;
const KINDS_MAX: usize = 1024;

#[derive(Default)]
pub(super) struct Itineraries(FxHashMap<u64, VecDeque<Groups>>);

impl Itineraries {
    /// Returns whether the kind is new, which it then no longer is.
    pub(super) fn meet(&mut self, kind: u64) -> bool {
        let is_new = !self.0.contains_key(&kind);
        if is_new {
            if self.0.len() >= KINDS_MAX {
                self.0.clear();
            }
            self.0.insert(kind, VecDeque::new());
        }
        is_new
    }

    pub(super) fn note(&mut self, kind: u64, groups: Groups) {
        self.meet(kind);
        let latest = self.0.entry(kind).or_default();
        latest.truncate(REMEMBERED - 1);
        latest.push_front(groups);
    }

    pub(super) fn is_likely(&self, kind: u64, group: GroupId) -> bool {
        let latest = self.0.get(&kind).into_iter().flatten();
        latest.filter(|groups| groups.contains(&group)).nth(VISITS_MIN - 1).is_some()
    }
}
