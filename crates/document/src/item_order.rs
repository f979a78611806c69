//! How `$push` and `$sortArray` order the items of an array. Unlike a `Sort`, it takes arrays within items whole.

use std::cmp::Ordering;

use crate::{Result, path, value::Value};

/// Paths within the items, or none for the whole item, each with whether it descends.
#[derive(Clone, Debug)]
pub(crate) struct ItemOrder(Vec<(Option<Box<str>>, bool)>);

impl ItemOrder {
    pub(crate) fn parse(order: Value) -> Result<Self> {
        let descends = |direction: Value| match direction.integer() {
            Some(direction @ (1 | -1)) => Ok(direction < 0),
            _ => bail!(
                BadValue,
                "The sort is invalid: use 1/-1 to sort the whole element, or {{field: 1/-1}} to sort embedded fields"
            ),
        };
        if !order.is_document() || order.is_empty() {
            return Ok(Self(vec![(None, descends(order)?)]));
        }
        let field = |(path, direction): (&str, Value)| {
            ensure!(!path.split('.').any(str::is_empty), BadValue, "The sort field '{path}' has an empty part");
            Ok((Some(path.into()), descends(direction)?))
        };
        order.fields().map(field).collect::<Result<_>>().map(Self)
    }

    pub(crate) fn compare(&self, a: Value, b: Value) -> Ordering {
        let mut orders = self.0.iter().map(|(path, descends)| {
            let order = part(a, path.as_deref()).compare(part(b, path.as_deref()));
            if *descends { order.reverse() } else { order }
        });
        orders.find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
    }
}

fn part<'a>(item: Value<'a>, path: Option<&str>) -> Value<'a> {
    match path {
        None => item,
        Some(path) if item.is_document() => path::exact(item, path).or_null(),
        Some(_) => Value::NULL,
    }
}
