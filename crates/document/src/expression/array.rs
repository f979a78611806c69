//! Taking arrays apart and putting them together.

use super::{
    Call, Expression,
    Form::{Any, Between, Custom, Exactly},
    Names, OPTIONAL, Operator, check_size, collect,
    parse::Parser,
};
use crate::{
    Result,
    item_order::ItemOrder,
    value::{ArrayWriter, Value, ValueBuf},
};

pub(super) const OPERATORS: &[Operator] = &[
    Operator::new("$isArray", Exactly(1), |call| Ok(call.get(0)?.view().is_array().into())),
    Operator::new("$size", Exactly(1), |call| Ok(ValueBuf::count(call.required_array(0, 17124)?.view().len()))),
    Operator::new("$arrayElemAt", Exactly(2), item_at),
    Operator::new("$first", Exactly(1), |call| Ok(or_null!(call.array(0, 28689)?).view().item(0).into())),
    Operator::new("$last", Exactly(1), |call| {
        Ok(or_null!(call.array(0, 28689)?).view().items().last().unwrap_or(Value::MISSING).into())
    }),
    Operator::new("$in", Exactly(2), |call| {
        let sought = call.operand(0)?;
        Ok(call.required_array(1, 40081)?.find(sought.view(), 0).is_some().into())
    }),
    Operator::new("$indexOfArray", Between(2, 4), index_of),
    Operator::new("$slice", Between(2, 3), slice),
    Operator::new("$concatArrays", Any, concat),
    Operator::new("$reverseArray", Exactly(1), |call| {
        let array = or_null!(call.array(0, 34435)?);
        Ok(ValueBuf::array(array.view().items().collect::<Vec<_>>().into_iter().rev()))
    }),
    Operator::new("$range", Between(2, 3), range),
    Operator::new("$sortArray", Custom(parse_sort), sort),
    Operator::new("$zip", Custom(parse_zip), zip),
];

fn item_at(call: &Call) -> Result<ValueBuf> {
    let (array, index) = (call.operand(0)?, call.operand(1)?);
    if array.view().is_nullish() || index.view().is_nullish() {
        return Ok(ValueBuf::null());
    }
    call.expect_array(array.view(), 28689)?;
    let index = call.integer(index.view(), [28690, 28691])?;
    let index = usize::try_from(if index < 0 { array.len() as i64 + index } else { index });
    Ok(index.map_or(Value::MISSING, |index| array.item(index)).into())
}

fn index_of(call: &Call) -> Result<ValueBuf> {
    let array = or_null!(call.array(0, 40090)?);
    let (sought, range) = (call.operand(1)?, call.search_range()?);
    let found = array.find(sought.view(), range.start).filter(|index| range.contains(index));
    Ok(found.map_or((-1).into(), ValueBuf::count))
}

fn slice(call: &Call) -> Result<ValueBuf> {
    let [array, first] = or_null!(call.all_non_null()?);
    let array = array.view();
    call.expect_array(array, 28724)?;
    let first = call.integer(first.view(), [28725, 28726])?;
    let (start, count) = if call.arguments.len() == 2 {
        (first.min(0), first.abs())
    } else {
        let count = call.integer(or_null!(call.non_null(2)?).view(), [28727, 28728])?;
        ensure!(count > 0, 28729, "Third argument to $slice must be positive: {count}");
        (first, count)
    };
    let start = if start < 0 { (array.len() as i64 + start).max(0) } else { start };
    Ok(ValueBuf::array(array.items().skip(start as usize).take(count as usize)))
}

fn concat(call: &Call) -> Result<ValueBuf> {
    let mut all = ArrayWriter::new();
    for index in 0..call.arguments.len() {
        all.extend(or_null!(call.array(index, 28664)?).view());
        check_size(all.size())?;
    }
    Ok(all.finish())
}

fn range(call: &Call) -> Result<ValueBuf> {
    let (start, end) =
        (call.integer(call.get(0)?.view(), [34443, 34444])?, call.integer(call.get(1)?.view(), [34445, 34446])?);
    let step = call.optional(2)?.map_or(Ok(1), |step| call.integer(step.view(), [34447, 34448]))?;
    ensure!(step != 0, 34449, "$range requires a non-zero step value");
    // No item takes fewer bytes than this, so a range that cannot fit fails before any work.
    check_size(usize::try_from((end - start) / step).unwrap_or(0) * 7)?;
    let numbers = (0..).map(|index| start + index * step).take_while(|number| (end - number).signum() == step.signum());
    collect(numbers.map(|number| Ok(ValueBuf::integer(number))))
}

fn parse_sort(parser: &mut Parser, operand: Value) -> Result<Vec<Expression>> {
    const NAMES: Names = Names::new(&[("input", 2942502), ("sortBy", 2942503)], 2942500, 2942501);
    let given = NAMES.read("$sortArray", operand)?;
    let code = match given[1] {
        order if order.is_document() => 2942505,
        order if order.number().is_some() => 2942506,
        _ => 2942507,
    };
    ItemOrder::parse(given[1]).map_err(|error| error!({ code }, "{}", error.message))?;
    Ok(vec![parser.expression(given[0])?, Expression::Constant(given[1].into())])
}

fn sort(call: &Call) -> Result<ValueBuf> {
    let (array, order) = (or_null!(call.array(0, 2942504)?), ItemOrder::parse(call.get(1)?.view())?);
    let mut items: Vec<_> = array.view().items().collect();
    order.sort(&mut items);
    Ok(ValueBuf::array(items))
}

/// The inputs as one array, whether to use the longest, and the defaults.
fn parse_zip(parser: &mut Parser, operand: Value) -> Result<Vec<Expression>> {
    const NAMES: Names =
        Names::new(&[("inputs", 34465), ("useLongestLength", OPTIONAL), ("defaults", OPTIONAL)], 34460, 34464);
    let given = NAMES.read("$zip", operand)?;
    let (inputs, longest, defaults) = (given[0], given[1], given[2]);
    ensure!(inputs.is_array(), 34461, "inputs must be an array of expressions, found {}", inputs.kind);
    ensure!(defaults.is_array() || defaults.is_missing(), 34462, "defaults must be an array of expressions");
    ensure!(longest.boolean().is_some() || longest.is_missing(), 34463, "useLongestLength must be a bool");
    ensure!(!inputs.is_empty(), 34465, "$zip requires at least one input array");
    ensure!(defaults.is_empty() || longest.is_true(), 34466, "cannot specify defaults unless useLongestLength is true");
    ensure!(
        defaults.is_empty() || defaults.len() == inputs.len(),
        34467,
        "defaults and inputs must have the same length"
    );
    parser.each(given)
}

fn zip(call: &Call) -> Result<ValueBuf> {
    let (inputs, longest, defaults) = (call.get(0)?, call.get(1)?.view().is_true(), call.get(2)?);
    let mut columns = Vec::new();
    let mut defaults = defaults.view().items();
    for input in inputs.view().items() {
        if input.is_nullish() {
            return Ok(ValueBuf::null());
        }
        call.expect_array(input, 34468)?;
        columns.push((input.items(), defaults.next().unwrap_or(Value::MISSING)));
    }
    let lengths = inputs.view().items().map(Value::len);
    let rows = if longest { lengths.max() } else { lengths.min() }.unwrap_or(0);
    collect(
        (0..rows)
            .map(|_| Ok(ValueBuf::array(columns.iter_mut().map(|(items, default)| items.next().unwrap_or(*default))))),
    )
}
