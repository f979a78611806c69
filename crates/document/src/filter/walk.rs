//! Following a filter's path. Each function says whether any value reached passes, and if so sets `position` to its
//! index in the outermost array that the path fanned out at.

use std::{cell::RefCell, collections::BTreeSet};

use crate::{Result, path, value::Value, work};

/// What is asked of each value reached.
pub(super) trait Probe {
    fn takes_whole_array(&self) -> bool;
    fn passes(&self, value: Value, position: &mut Option<usize>) -> Result<bool>;
}

pub(super) fn document(document: Value, path: &str, test: &impl Probe, position: &mut Option<usize>) -> Result<bool> {
    Walk { test, numbered: 0, tried: BTreeSet::new() }.document(document, path, position)
}

/// Visits each value that a test of whole arrays would be given.
pub(crate) fn each_reached(within: Value, path: &str, visit: impl FnMut(Value) -> Result<()>) -> Result<()> {
    struct Visitor<F>(RefCell<F>);
    impl<F: FnMut(Value) -> Result<()>> Probe for Visitor<F> {
        fn takes_whole_array(&self) -> bool {
            true
        }

        fn passes(&self, value: Value, _: &mut Option<usize>) -> Result<bool> {
            self.0.borrow_mut()(value).map(|()| false)
        }
    }
    document(within, path, &Visitor(visit.into()), &mut None).map(drop)
}

/// An array at the end of a path offers its items, and then itself.
pub(super) fn leaf(value: Value, test: &impl Probe, position: &mut Option<usize>) -> Result<bool> {
    if value.is_array() && !test.takes_whole_array() {
        for (index, item) in value.items().enumerate() {
            if test.passes(item, &mut None)? {
                *position = Some(index);
                return Ok(true);
            }
        }
    }
    test.passes(value, position)
}

struct Walk<'a, P> {
    test: &'a P,
    /// How many arrays have been entered by a number.
    numbered: usize,
    /// Such arrays, by address, each with the length of the path that was left. A number can be read in two ways, so
    /// `a.0.0.0` reaches one array by exponentially many routes.
    tried: BTreeSet<(usize, usize)>,
}

/// An ordinary path ends before this, and so allocates nothing.
const UNREMEMBERED: usize = 16;

impl<P: Probe> Walk<'_, P> {
    fn document(&mut self, document: Value, path: &str, position: &mut Option<usize>) -> Result<bool> {
        match path::descend(document, path) {
            (value, None) => leaf(value, self.test, position),
            (array, Some(rest)) => self.through_array(array, rest, position),
        }
    }

    /// A name such as `0` means both that item and that field of every item. Items with no fields offer nothing, not
    /// even absence.
    fn through_array(&mut self, array: Value, path: &str, position: &mut Option<usize>) -> Result<bool> {
        let (name, rest) = path::split(path);
        let named = path::index(name);
        if named.is_some() && rest.is_some() && !self.is_first_try(array, path) {
            return Ok(false);
        }
        for (index, item) in array.items().enumerate() {
            if item.is_document() && self.document(item, path, &mut None)? {
                *position = Some(index);
                return Ok(true);
            }
            let passed = match rest {
                _ if named != Some(index) => false,
                None => self.test.passes(item, position)?,
                Some(rest) if item.is_array() => self.through_array(item, rest, position)?,
                Some(rest) => item.is_document() && self.document(item, rest, position)?,
            };
            if passed {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn is_first_try(&mut self, array: Value, path: &str) -> bool {
        work::charge(work::ENTRY_WORK);
        self.numbered += 1;
        self.numbered <= UNREMEMBERED || self.tried.insert((array.bytes.as_ptr().addr(), path.len()))
    }
}
