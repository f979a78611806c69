//! Following a filter's path. Each function says whether any value reached passes, and if so sets `position` to its
//! index in the outermost array that the path fanned out at.

use super::Test;
use crate::{Result, path, value::Value};

pub(super) fn document(document: Value, path: &str, test: &Test, position: &mut Option<usize>) -> Result<bool> {
    match path::descend(document, path) {
        (value, None) => leaf(value, test, position),
        (array, Some(rest)) => through_array(array, rest, test, position),
    }
}

/// An array at the end of a path offers its items, and then itself.
pub(super) fn leaf(value: Value, test: &Test, position: &mut Option<usize>) -> Result<bool> {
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

/// A name such as `0` means both that item and that field of every item. Items with no fields offer nothing, not
/// even absence.
fn through_array(array: Value, path: &str, test: &Test, position: &mut Option<usize>) -> Result<bool> {
    let (name, rest) = path::split(path);
    let named = path::index(name);
    for (index, item) in array.items().enumerate() {
        if item.is_document() && document(item, path, test, &mut None)? {
            *position = Some(index);
            return Ok(true);
        }
        let passed = match rest {
            _ if named != Some(index) => false,
            None => test.passes(item, position)?,
            Some(rest) if item.is_array() => through_array(item, rest, test, position)?,
            Some(rest) => item.is_document() && document(item, rest, test, position)?,
        };
        if passed {
            return Ok(true);
        }
    }
    Ok(false)
}
