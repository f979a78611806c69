//! A value that a loop uses again and again. If it is an array, it is indexed once scanning it has cost as much as that
//! does, so a join of two arrays takes n log n, and a single search no more than it would anyway.

use std::{
    cell::{Cell, OnceCell},
    cmp::Ordering,
    ops::Range,
};

use super::follow;
use crate::{
    value::{Value, ValueBuf},
    work,
};

pub(super) struct Table {
    value: ValueBuf,
    /// Where each item begins among the elements.
    starts: OnceCell<Vec<u32>>,
    /// The work that callers have spent for want of `order`.
    scanned: Cell<usize>,
    order: OnceCell<Order>,
}

/// Each item's value at some path, and its place, in order of both.
pub(super) struct Order(Vec<(ValueBuf, u32)>);

impl Table {
    pub(super) fn new(value: ValueBuf) -> Self {
        Self { value, starts: OnceCell::new(), scanned: Cell::new(0), order: OnceCell::new() }
    }

    pub(super) fn value(&self) -> Value<'_> {
        self.value.view()
    }

    pub(super) fn len(&self) -> usize {
        self.starts().len()
    }

    pub(super) fn item(&self, place: usize) -> Value<'_> {
        let element = self.starts().get(place).and_then(|&start| self.value().elements_after(start as usize).next());
        element.map_or(Value::MISSING, |element| element.value)
    }

    /// Answers by the order of the items at `path`, which must be the same every time, or else by a `scan`.
    pub(super) fn search<T>(
        &self,
        path: Option<&str>,
        by_order: impl FnOnce(&Order) -> T,
        scan: impl FnOnce() -> T,
    ) -> T {
        let sorting = |count: usize| count * (work::ENTRY_WORK + work::STEP_WORK * count.max(1).ilog2() as usize);
        if self.scanned.get() > 0 && self.scanned.get() > sorting(self.len()) {
            return by_order(self.order.get_or_init(|| Order::of(self.value(), path)));
        }
        let meter = work::WorkMeter::start();
        let found = scan();
        self.scanned.set(self.scanned.get() + meter.read());
        found
    }

    fn starts(&self) -> &[u32] {
        self.starts.get_or_init(|| {
            let sizes = self.value().elements().map(|element| element.raw.len() as u32);
            sizes.scan(0, |next, size| Some(std::mem::replace(next, *next + size))).collect()
        })
    }
}

impl Order {
    fn of(array: Value, path: Option<&str>) -> Self {
        let mut entries: Vec<_> = array.items().map(|item| follow(item, path)).zip(0..).collect();
        work::charge(entries.len() * work::STEP_WORK);
        crate::collation::sort_list(&mut entries, |it| it.0.view());
        Self(entries)
    }

    pub(super) fn all(&self) -> Range<usize> {
        0..self.0.len()
    }

    /// Those of these entries whose comparison with `value` is `accepted`. That cannot be both less and greater.
    pub(super) fn narrow(&self, within: Range<usize>, value: Value, accepted: &[Ordering]) -> Range<usize> {
        let entries = &self.0[within.clone()];
        let count =
            |is_before: fn(Ordering) -> bool| entries.partition_point(|it| is_before(it.0.view().compare(value)));
        let (equal, greater) =
            crate::collation::seeking(entries.len(), value, || (count(Ordering::is_lt), count(Ordering::is_le)));
        let bounds = [0, equal, greater, entries.len()];
        let start = |order: &Ordering| (*order as isize + 1) as usize;
        let (first, last) = (accepted.iter().map(start).min(), accepted.iter().map(start).max());
        within.start + first.map_or(0, |it| bounds[it])..within.start + last.map_or(0, |it| bounds[it + 1])
    }

    /// The first place from `from` on that has this value.
    pub(super) fn find(&self, value: Value, from: usize) -> Option<usize> {
        let is_before = |it: &(ValueBuf, u32)| it.0.view().compare(value).then((it.1 as usize).cmp(&from)).is_lt();
        let (found, place) =
            self.0.get(crate::collation::seeking(self.0.len(), value, || self.0.partition_point(is_before)))?;
        found.view().equals(value).then_some(*place as usize)
    }

    /// The places of these entries, ascending.
    pub(super) fn places(&self, entries: Range<usize>) -> Vec<u32> {
        work::charge(work::STEP_WORK + entries.len() * (2 + entries.len().max(1).ilog2() as usize));
        let mut places: Vec<_> = self.0[entries].iter().map(|(_, place)| *place).collect();
        places.sort_unstable();
        places
    }
}
