//! The combinations of values that a document gives for a list of paths: an index's keys, or a sort's candidates.
//!
//! Each item of an array gives its own. Paths through the same array move through it together, and paths through two
//! different arrays are an error, since they would multiply.

use smallvec::SmallVec;

use super::Field;
use crate::{Result, path, value::Value, work};

/// Calls `visit` at least once. An empty array gives undefined. Returns whether any path met an array.
pub(crate) fn for_each_tuple<'a>(
    fields: &[Field],
    document: Value<'a>,
    visit: &mut dyn FnMut(&[Value<'a>]),
) -> Result<bool> {
    for_each_tuple_and_array(fields, document, visit, &mut |_, _| {})
}

/// Also tells of each array that a field meets: the field's position, and the length of the path to the array.
pub(super) fn for_each_tuple_and_array<'a>(
    fields: &[Field],
    document: Value<'a>,
    visit: &mut dyn FnMut(&[Value<'a>]),
    meet: &mut dyn FnMut(usize, usize),
) -> Result<bool> {
    let cursors: Cursors = fields.iter().map(|field| Cursor::within(document, &field.path)).collect();
    expand(fields, &cursors, visit, meet)?;
    Ok(cursors.iter().any(|cursor| cursor.expands))
}

#[derive(Clone, Copy)]
struct Cursor<'a, 'p> {
    value: Value<'a>,
    rest: Option<&'p str>,
    /// Whether `value` is an array still to be entered. An array that is an item at the end of a path is not.
    expands: bool,
}

type Cursors<'a, 'p> = SmallVec<[Cursor<'a, 'p>; 4]>;

impl<'a, 'p> Cursor<'a, 'p> {
    fn within(container: Value<'a>, path: &'p str) -> Self {
        let (value, rest) = path::descend(container, path);
        Self { value, rest, expands: value.is_array() }
    }

    fn settled(value: Value<'a>) -> Self {
        Self { value, rest: None, expands: false }
    }

    /// Moves on by one item, if the path names one.
    fn by_position(self) -> Result<Option<Self>> {
        let Some((name, rest)) = self.rest.map(path::split) else { return Ok(None) };
        let Some(item) = path::index(name).and_then(|index| self.value.item(index).present()) else { return Ok(None) };
        // The array is not quoted: whoever builds an index may have no right to read it.
        ensure!(
            !self.value.items().any(|item| item.is_document() && !item.get(name).is_missing()),
            16746,
            "Ambiguous field name found in array (do not use numeric field names in embedded elements in an array), \
             field: '{name}'"
        );
        Ok(Some(match rest {
            None if item == Value::EMPTY_ARRAY => Self::settled(Value::UNDEFINED),
            None => Self::settled(item),
            Some(rest) if item.is_array() => Self { value: item, rest: Some(rest), expands: true },
            Some(rest) => Self::within(item, rest),
        }))
    }

    fn by_item(self, item: Value<'a>) -> Self {
        match self.rest {
            None => Self::settled(item),
            Some(rest) if item.is_document() => Self::within(item, rest),
            Some(_) => Self::settled(Value::MISSING),
        }
    }
}

fn expand<'a>(
    fields: &[Field],
    cursors: &[Cursor<'a, '_>],
    visit: &mut dyn FnMut(&[Value<'a>]),
    meet: &mut dyn FnMut(usize, usize),
) -> Result<()> {
    work::charge(work::STEP_WORK + 8 * cursors.len());
    let Some(first) = cursors.iter().position(|cursor| cursor.expands) else {
        visit(&cursors.iter().map(|cursor| cursor.value).collect::<SmallVec<[_; 4]>>());
        return Ok(());
    };
    let array = cursors[first].value;
    let mut next = Cursors::from_slice(cursors);
    let mut moving = SmallVec::<[usize; 4]>::new();
    for (index, cursor) in cursors.iter().enumerate().filter(|(_, cursor)| cursor.expands) {
        ensure!(
            std::ptr::eq(cursor.value.bytes, array.bytes),
            CannotIndexParallelArrays,
            "cannot index parallel arrays [{}] [{}]",
            fields[index].path,
            fields[first].path
        );
        meet(index, fields[index].path.len() - cursor.rest.map_or(0, |rest| rest.len() + 1));
        match cursor.by_position()? {
            Some(cursor) => next[index] = cursor,
            None => moving.push(index),
        }
    }
    if moving.is_empty() {
        return expand(fields, &next, visit, meet);
    }
    for item in array.items().chain(array.is_empty().then_some(Value::UNDEFINED)) {
        moving.iter().for_each(|&index| next[index] = cursors[index].by_item(item));
        expand(fields, &next, visit, meet)?;
    }
    Ok(())
}
