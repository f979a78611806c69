//! How `$push` and `$sortArray` order the items of an array. Unlike a `Sort`, it takes arrays within items whole.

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

    /// Stable. It goes a path at a time, so that each item is searched once for each, and not at every comparison.
    pub(crate) fn sort(&self, items: &mut [Value]) {
        let mut tied = vec![items];
        for (place, (path, descends)) in self.0.iter().enumerate() {
            for mut items in std::mem::take(&mut tied) {
                let mut keyed: Vec<_> = items.iter().map(|&item| (part(item, path.as_deref()), item)).collect();
                // Reversing twice leaves equal items in their order.
                let turn = |keyed: &mut [_]| descends.then(|| keyed.reverse());
                turn(&mut keyed);
                crate::collation::sort_list(&mut keyed, |it| it.0);
                turn(&mut keyed);
                items.iter_mut().zip(&keyed).for_each(|(item, (_, sorted))| *item = *sorted);
                if place + 1 < self.0.len() {
                    let runs = keyed.chunk_by(|(a, _), (b, _)| a.compare(*b).is_eq());
                    tied.extend(runs.filter_map(|run| items.split_off_mut(..run.len())).filter(|run| run.len() > 1));
                }
            }
        }
    }
}

fn part<'a>(item: Value<'a>, path: Option<&str>) -> Value<'a> {
    match path {
        None => item,
        Some(path) if item.is_document() => path::exact(item, path).or_null(),
        Some(_) => Value::NULL,
    }
}
