//! The comparisons with which a `$filter`'s condition begins, by which its items can be looked up in a `Table`.
//!
//! Invariant: for each item that a probe leaves out, the condition would have been false, and would not have failed.

use std::cmp::Ordering::{self, Equal, Greater, Less};

use super::{Expression, Scope, Variable, table::Order};

pub(super) struct Probe<'a> {
    /// Within the item.
    pub path: Option<&'a str>,
    /// Whether every item that it finds passes.
    pub is_exact: bool,
    bounds: Vec<Bound<'a>>,
}

/// The item's value at a path compares in one of these ways with one that is the same for every item.
struct Bound<'a> {
    path: Option<&'a str>,
    accepted: &'static [Ordering],
    other: &'a Expression,
}

impl<'a> Probe<'a> {
    pub(super) fn of(condition: &'a Expression) -> Option<Self> {
        let conjuncts = match condition {
            Expression::Call(operator, all) if operator.name == "$and" => &all[..],
            only => std::slice::from_ref(only),
        };
        let bounds: Vec<_> = conjuncts.iter().map_while(Bound::of).collect();
        let equality = bounds.iter().filter(|bound| bound.accepted == [Equal]);
        // A constant is the same in every run, as a status is, and so tells fewer items apart than a key.
        let best = equality.clone().find(|bound| !matches!(bound.other, Expression::Constant(_)));
        let path = best.or(bounds.iter().find(|bound| !bound.accepted.is_empty()))?.path;
        let is_exact = bounds.iter().filter(|bound| bound.is_on(path)).count() == conjuncts.len();
        Some(Self { path, is_exact, bounds })
    }

    /// The places of the items that may pass, ascending. `scope` has any item bound. Nothing if an operand fails, since only
    /// a scan can tell whether it would be reached.
    pub(super) fn places(&self, order: &Order, scope: &Scope) -> Option<Vec<u32>> {
        let mut entries = order.all();
        for bound in &self.bounds {
            let other = bound.other.operand(scope).ok()?;
            if bound.is_on(self.path) {
                entries = order.narrow(entries, other.view(), bound.accepted);
            }
        }
        Some(order.places(entries))
    }
}

impl<'a> Bound<'a> {
    fn of(condition: &'a Expression) -> Option<Self> {
        let Expression::Call(operator, arguments) = condition else { return None };
        let (path, other, is_first) = match &arguments[..] {
            [Expression::Path(Variable::Bound(0), path), other] => (path, other, true),
            [other, Expression::Path(Variable::Bound(0), path)] => (path, other, false),
            _ => return None,
        };
        let accepted: &[_] = match (operator.name, is_first) {
            ("$eq", _) => &[Equal],
            ("$lt", true) | ("$gt", false) => &[Less],
            ("$lte", true) | ("$gte", false) => &[Less, Equal],
            ("$gt", true) | ("$lt", false) => &[Greater],
            ("$gte", true) | ("$lte", false) => &[Equal, Greater],
            // It narrows nothing, but need not stop a later one from doing so.
            ("$ne", _) => &[],
            _ => return None,
        };
        (!other.reads(0)).then_some(Self { path: path.as_deref(), accepted, other })
    }

    fn is_on(&self, path: Option<&str>) -> bool {
        self.path == path && !self.accepted.is_empty()
    }
}
