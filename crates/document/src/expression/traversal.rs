//! The operators that evaluate an expression for each item of an array.

use super::{
    Call, Expression, Form::Custom, Names, OPTIONAL, Operator, check_size, hoisting::Run, operand::Operand,
    parse::Parser, probe::Probe, reduce::reduce,
};
use crate::{
    Result,
    value::{ArrayWriter, Value, ValueBuf},
};

/// Each parser puts the input first and the body second.
pub(super) const OPERATORS: &[Operator] = &[
    Operator::new("$map", Custom(parse_map), map),
    Operator::new("$filter", Custom(parse_filter), filter),
    Operator::new("$reduce", Custom(parse_reduce), reduce),
];

fn item_name(name: Value<'_>) -> &str {
    if name.is_missing() { "this" } else { name.str().unwrap_or_default() }
}

fn parse_map(parser: &mut Parser, operand: Value) -> Result<Vec<Expression>> {
    const NAMES: Names = Names::new(&[("input", 16880), ("in", 16882), ("as", OPTIONAL)], 16878, 16879);
    let given = NAMES.read("$map", operand)?;
    Ok(vec![parser.expression(given[0])?, parser.binding(&[item_name(given[2])], given[1])?])
}

fn parse_filter(parser: &mut Parser, operand: Value) -> Result<Vec<Expression>> {
    const NAMES: Names =
        Names::new(&[("input", 28648), ("cond", 28650), ("as", OPTIONAL), ("limit", OPTIONAL)], 28646, 28647);
    let given = NAMES.read("$filter", operand)?;
    Ok(vec![
        parser.expression(given[0])?,
        parser.binding(&[item_name(given[2])], given[1])?,
        parser.expression(given[3])?,
    ])
}

fn parse_reduce(parser: &mut Parser, operand: Value) -> Result<Vec<Expression>> {
    const NAMES: Names = Names::new(&[("input", 40077), ("initialValue", 40078), ("in", 40079)], 40075, 40076);
    let given = NAMES.read("$reduce", operand)?;
    Ok(vec![parser.expression(given[0])?, parser.binding(&["this", "value"], given[2])?, parser.expression(given[1])?])
}

fn map(call: &Call) -> Result<ValueBuf> {
    let (array, run) = (or_null!(call.array(0, 16883)?), Run::within(call.scope));
    let (mut results, scope) = (ArrayWriter::new(), call.scope.running(&run));
    for item in array.view().items() {
        results.push(call.arguments[1].operand(&scope.bind(&[item]))?.view());
        check_size(results.size())?;
    }
    Ok(results.finish())
}

fn filter(call: &Call) -> Result<ValueBuf> {
    let array = or_null!(call.array(0, 28651)?);
    let limit = match call.non_null(2)? {
        Some(limit) if !array.view().is_empty() => call.integer(limit.view(), [327391; 2])?,
        _ => i64::MAX,
    };
    ensure!(limit > 0, 327392, "$filter: limit must be greater than 0: {limit}");
    let (condition, run) = (&call.arguments[1], Run::within(call.scope));
    let scope = call.scope.running(&run);
    let passes = |item: Value| Ok(condition.operand(&scope.bind(&[item]))?.view().is_true());
    let scan = || keep(array.view().items(), passes, limit);
    let Operand::Hoisted(table) = &array else { return scan() };
    let Some(probe) = Probe::of(condition) else { return scan() };
    let look_up = |order: &_| {
        let Some(places) = probe.places(order, &scope.bind(&[Value::MISSING])) else { return scan() };
        let found = places.into_iter().map(|place| table.item(place as usize));
        keep(found, |item| Ok(probe.is_exact || passes(item)?), limit)
    };
    table.search(probe.path, look_up, scan)
}

fn keep<'a>(
    items: impl Iterator<Item = Value<'a>>,
    passes: impl Fn(Value) -> Result<bool>,
    mut room: i64,
) -> Result<ValueBuf> {
    let mut kept = ArrayWriter::new();
    for item in items {
        if passes(item)? {
            kept.push(item);
            room -= 1;
        }
        if room == 0 {
            break;
        }
    }
    Ok(kept.finish())
}
