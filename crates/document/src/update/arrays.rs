//! The operators that add items to an array or take them away.

use super::splice::Target;
use crate::{
    Result,
    filter::{Condition, Parser},
    item_order::ItemOrder,
    path,
    validate::check_depth,
    value::{IndexName, Kind, Value, ValueBuf},
};

#[derive(Clone, Debug)]
pub(super) struct Push {
    /// One item, or with `each` an array of them.
    value: ValueBuf,
    each: bool,
    position: Option<i64>,
    sort: Option<ItemOrder>,
    slice: Option<i64>,
}

impl Push {
    pub(super) fn parse(operand: Value) -> Result<Self> {
        let each = if operand.is_document() { operand.get("$each").present() } else { None };
        let mut push = Self {
            value: each.unwrap_or(operand).into(),
            each: each.is_some(),
            position: None,
            sort: None,
            slice: None,
        };
        for (name, value) in operand.fields().take_while(|_| each.is_some()) {
            let integer = || {
                value.integer().ok_or_else(|| error!(BadValue, "The value for {name} must be an integer, not {value}"))
            };
            match name {
                "$each" => ensure!(
                    value.is_array(),
                    BadValue,
                    "The argument to $each in $push must be an array, not {}",
                    value.kind
                ),
                "$position" => push.position = Some(integer()?),
                "$slice" => push.slice = Some(integer()?),
                "$sort" => push.sort = Some(ItemOrder::parse(value)?),
                _ => bail!(BadValue, "Unrecognized clause in $push: {name}"),
            }
        }
        Ok(push)
    }

    pub(super) fn apply(&self, old: Value, mut target: Target) -> Result<()> {
        target.check_array("$push", old)?;
        let value = self.value.view();
        let (listed, single) = if self.each { (value, None) } else { (Value::MISSING, Some(value)) };
        let new = listed.items().chain(single);
        new.clone().try_for_each(|item| target.check_item(item))?;
        if self.position.is_none() && self.sort.is_none() && self.slice.is_none() {
            target.append_items(old, new);
            return Ok(());
        }
        let mut items: Vec<_> = old.items().collect();
        let position = self.position.map_or(items.len(), |position| from_either_end(position, items.len()));
        items.splice(position..position, new);
        if let Some(order) = &self.sort {
            order.sort(&mut items);
        }
        let kept = match self.slice {
            Some(slice @ ..0) => &items[from_either_end(slice, items.len())..],
            Some(slice) => &items[..from_either_end(slice, items.len())],
            None => &items,
        };
        target.set_items(kept.iter().copied());
        Ok(())
    }
}

fn from_either_end(position: i64, length: usize) -> usize {
    let distance = usize::try_from(position.unsigned_abs()).map_or(length, |distance| distance.min(length));
    if position < 0 { length - distance } else { distance }
}

pub(super) fn parse_add_to_set(operand: Value) -> Result<ValueBuf> {
    if !operand.is_document() || operand.first_key() != Some("$each") {
        return Ok(ValueBuf::array([operand]));
    }
    let each = operand.item(0);
    ensure!(each.is_array(), TypeMismatch, "The argument to $each in $addToSet must be an array, not {}", each.kind);
    ensure!(operand.len() == 1, BadValue, "Found unexpected fields after $each in $addToSet: {operand}");
    Ok(each.into())
}

pub(super) fn add_to_set(values: Value, old: Value, mut target: Target) -> Result<()> {
    target.check_array("$addToSet", old)?;
    values.items().try_for_each(|item| target.check_item(item))?;
    if values.len() == 1 {
        target.append_items(old, values.items().filter(|new| !old.items().any(|item| item.equals(*new))));
    } else {
        // The array is usually far longer than the list, so it is the list that is sorted.
        let mut absent: Vec<_> = values.items().enumerate().map(|(place, value)| (value, Some(place))).collect();
        crate::collation::sort_distinct(&mut absent, |it| it.0);
        for item in old.items() {
            if let Some(found) = crate::collation::find_in_list(&absent, |it| it.0, item) {
                absent[found].1 = None;
            }
        }
        absent.retain(|(_, place)| place.is_some());
        absent.sort_unstable_by_key(|(_, place)| *place);
        target.append_items(old, absent.into_iter().map(|(value, _)| value));
    }
    Ok(())
}

/// Which items to remove.
#[derive(Clone, Debug)]
pub(super) enum Pull {
    /// Those equal to any of these, which are sorted.
    AnyOf(Vec<ValueBuf>),
    Passing(Condition),
    DocumentsMatching(Condition),
}

impl Pull {
    pub(super) fn parse(operand: Value) -> Result<Self> {
        Ok(match operand.kind {
            Kind::Document if operand.first_key() == Some("$not") => {
                bail!(BadValue, "unknown top level operator: $not")
            }
            _ if operand.kind == Kind::Regex || Parser::tests_a_value(operand) => {
                Self::Passing(Parser::path("", operand)?)
            }
            Kind::Document => Self::DocumentsMatching(Parser::IN_UPDATE.filter(operand)?),
            _ => Self::AnyOf(vec![operand.into()]),
        })
    }

    pub(super) fn apply(&self, old: Value, mut target: Target) -> Result<()> {
        target.check_array("$pull", old)?;
        let mut kept = Vec::new();
        for item in old.items() {
            let pulled = match self {
                Self::AnyOf(values) => crate::collation::find_in_list(values, ValueBuf::view, item).is_some(),
                Self::Passing(condition) => condition.matches_leaf(item)?,
                Self::DocumentsMatching(condition) => item.is_document() && condition.matches(item)?,
            };
            kept.extend((!pulled).then_some(item));
        }
        target.set_items(kept);
        Ok(())
    }
}

impl Target<'_> {
    fn check_array(&self, operator: &str, old: Value) -> Result<()> {
        let legal = old.is_array() || old.is_missing();
        ensure!(
            legal,
            BadValue,
            "Cannot apply {operator}: the field '{}' must be an array but is of type {}",
            self.path,
            old.kind
        );
        Ok(())
    }

    fn check_item(&self, item: Value) -> Result<()> {
        check_depth(item, path::depth(self.path) + 1)
    }

    pub(super) fn set_items<'v>(&mut self, items: impl IntoIterator<Item = Value<'v>>) {
        self.append_items(Value::EMPTY_ARRAY, items);
    }

    fn append_items<'v>(&mut self, old: Value, new: impl IntoIterator<Item = Value<'v>>) {
        let open = self.out.open(self.name, Kind::Array);
        self.out.raw(old.elements().rest());
        (old.len()..).zip(new).for_each(|(index, item)| self.out.field(IndexName::new(index), item));
        self.out.close(open);
    }
}
