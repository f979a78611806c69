//! Which of a batch's writes runs next, and which may be sent together.
//!
//! Invariant: an ordered batch, or any in a transaction, has the effect and the answers of its writes run one by one. Any
//! write may come back unrun, for a stale route or a long search. A group stops at such a write, so only *another* group
//! can have run a later one by then. So a round spans groups only if its writes cannot tell their order:
//!
//! - They are a transaction's, so nobody else sees them, and a failure undoes them all.
//! - Each stays within its own group's keys. One that may change a shard key is the last of a round for one group.
//!
//! A write that came back runs before all that were never sent, even if a later one has failed meanwhile. After a move
//! it may run in a group where a later one has. Their keys differ, so only a duplicate `_id` could show that.

use std::collections::BTreeMap;

use waybill_protocol::{GroupId, Rule};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Strictness {
    Unordered,
    Ordered,
    Transaction,
}

pub(super) struct Order {
    strictness: Strictness,
    /// The first write that has never been sent.
    next: usize,
    /// None runs from here on.
    end: usize,
    /// Earlier writes that have not run after all, and whether each must be searched for.
    again: BTreeMap<usize, bool>,
    /// The last write that each group ran, in the transaction's rounds that left an earlier one unrun.
    overtakers: Vec<(GroupId, usize)>,
}

impl Order {
    pub(super) fn new(count: usize, strictness: Strictness) -> Self {
        Self { strictness, next: 0, end: count, again: BTreeMap::new(), overtakers: Vec::new() }
    }

    /// Whether a failure ends the batch.
    pub(super) fn is_strict(&self) -> bool {
        self.strictness != Strictness::Unordered
    }

    /// Whether a write may join a round that has writes for other groups.
    pub(super) fn may_span_groups(&self, may_change_key: bool) -> bool {
        match self.strictness {
            Strictness::Unordered => true,
            Strictness::Ordered => false,
            Strictness::Transaction => !(may_change_key && Rule::ChangeKeyInOrder.holds()),
        }
    }

    /// The next write to run, and whether it must be searched for.
    pub(super) fn peek(&self) -> Option<(usize, bool)> {
        let again = self.again.first_key_value().map(|(&index, &search)| (index, search));
        again.or(Some((self.next, false))).filter(|&(index, _)| index < self.end)
    }

    /// `index` is what `peek` gave.
    pub(super) fn take(&mut self, index: usize) {
        if self.again.remove(&index).is_none() {
            self.next += 1;
        }
    }

    pub(super) fn first_unsent(&self) -> usize {
        self.next
    }

    pub(super) fn put_back(&mut self, index: usize, must_search: bool) {
        self.again.insert(index, must_search);
    }

    /// For a write that was taken, and may have been put back since.
    pub(super) fn recall(&mut self, index: usize) {
        self.again.entry(index).or_default();
    }

    pub(super) fn note_failure(&mut self, index: usize) {
        if self.is_strict() {
            self.end = self.end.min(index);
        }
    }

    /// Call it once the round's unrun writes have been put back.
    pub(super) fn note_last_run(&mut self, group: GroupId, index: usize) {
        let overtook = self.again.first_key_value().is_some_and(|(&unrun, _)| unrun < index);
        if overtook && self.strictness == Strictness::Transaction {
            self.overtakers.push((group, index));
        }
    }

    /// The groups that ran a later write before this one had run.
    pub(super) fn overtaken_in(&self, index: usize) -> impl Iterator<Item = GroupId> {
        self.overtakers.iter().filter(move |&&(_, later)| later > index).map(|&(group, _)| group)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_that_came_back_runs_despite_a_later_failure_and_knows_where_it_was_overtaken() {
        let mut order = Order::new(5, Strictness::Transaction);
        (0..4).for_each(|index| order.take(index));
        order.put_back(0, true);
        order.put_back(3, false);
        order.note_failure(2);
        order.note_last_run(GroupId(1), 2);
        assert_eq!(order.peek(), Some((0, true)));
        assert_eq!(Vec::from_iter(order.overtaken_in(0)), [GroupId(1)]);
        order.take(0);
        assert_eq!(order.peek(), None);
    }
}
