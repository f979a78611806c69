//! Arrays taken as sets. MongoDB promises no order for the results; these follow the order that it happens to use.

use std::collections::BTreeMap;

use super::{
    Call,
    Form::{Any, Exactly},
    Operator, check_size,
    operand::Operand,
};
use crate::{
    Result, key,
    value::{Value, ValueBuf},
};

pub(super) const OPERATORS: &[Operator] = &[
    Operator::new("$setUnion", Any, |call| {
        let arrays = or_null!(arrays(call, 17043)?);
        Ok(ValueBuf::array(set(arrays.iter().flat_map(|array| array.view().items())).into_values()))
    }),
    Operator::new("$setIntersection", Any, |call| {
        let arrays = or_null!(arrays(call, 17047)?);
        let common = arrays.iter().map(|array| members(array.view())).reduce(|mut common, other| {
            common.retain(|key, _| other.contains_key(key));
            common
        });
        Ok(ValueBuf::array(common.unwrap_or_default().into_values()))
    }),
    Operator::new("$setDifference", Exactly(2), |call| {
        let [kept, removed] = or_null!(call.all_non_null()?);
        call.expect_array(kept.view(), 17048)?;
        call.expect_array(removed.view(), 17049)?;
        let mut seen = members(removed.view());
        Ok(ValueBuf::array(kept.view().items().filter(|item| seen.insert(key::of(*item), *item).is_none())))
    }),
    Operator::new("$setEquals", Any, |call| {
        ensure!(
            call.arguments.len() >= 2,
            17045,
            "$setEquals needs at least two arguments had: {}",
            call.arguments.len()
        );
        let array = |index| {
            let value = call.get(index)?;
            call.expect_array(value.view(), 17044).map(|()| value)
        };
        let first = array(0)?;
        let first = members(first.view());
        for index in 1..call.arguments.len() {
            if !members(array(index)?.view()).keys().eq(first.keys()) {
                return Ok(false.into());
            }
        }
        Ok(true.into())
    }),
    Operator::new("$setIsSubset", Exactly(2), |call| {
        let (part, whole) = (call.required_array(0, 17046)?, call.required_array(1, 17042)?);
        let whole = members(whole.view());
        Ok(part.view().items().all(|item| whole.contains_key(&key::of(item))).into())
    }),
    Operator::new("$allElementsTrue", Exactly(1), |call| {
        Ok(call.required_array(0, 17040)?.view().items().all(Value::is_true).into())
    }),
    Operator::new("$anyElementTrue", Exactly(1), |call| {
        Ok(call.required_array(0, 17041)?.view().items().any(Value::is_true).into())
    }),
];

/// Every argument, or nothing once one is null or missing.
fn arrays<'a>(call: &Call<'a>, code: i32) -> Result<Option<Vec<Operand<'a>>>> {
    let (mut arrays, mut bytes) = (Vec::new(), 0);
    for index in 0..call.arguments.len() {
        let Some(array) = call.array(index, code)? else { return Ok(None) };
        bytes += array.view().bytes.len();
        check_size(bytes)?;
        arrays.push(array);
    }
    Ok(Some(arrays))
}

fn members(array: Value<'_>) -> BTreeMap<Vec<u8>, Value<'_>> {
    set(array.items())
}

/// Of equal items, the first stays.
fn set<'a>(items: impl Iterator<Item = Value<'a>>) -> BTreeMap<Vec<u8>, Value<'a>> {
    let mut set = BTreeMap::new();
    for item in items {
        set.entry(key::of(item)).or_insert(item);
    }
    set
}
