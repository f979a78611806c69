//! The operators that evaluate an expression for each item of an array.

use super::{Call, Expression, Form::Custom, Names, OPTIONAL, Operator, collect, parse::Parser};
use crate::{
    Result,
    value::{ArrayWriter, Value, ValueBuf},
};

pub(super) const OPERATORS: &[Operator] = &[
    Operator::new("$map", Custom(parse_map), |call| {
        collect(or_null!(call.array(0, 16883)?).view().items().map(|item| body(call, &[item])))
    }),
    Operator::new("$filter", Custom(parse_filter), filter),
    Operator::new("$reduce", Custom(parse_reduce), |call| {
        let array = or_null!(call.array(0, 40080)?);
        array.view().items().try_fold(call.get(2)?, |value, item| body(call, &[item, value.view()]))
    }),
];

/// Each parser puts the input first and the body second.
fn body(call: &Call, variables: &[Value]) -> Result<ValueBuf> {
    call.arguments[1].evaluate(&call.scope.bind(variables))
}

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

fn filter(call: &Call) -> Result<ValueBuf> {
    let array = or_null!(call.array(0, 28651)?);
    let mut kept = ArrayWriter::new();
    let mut room = match call.non_null(2)? {
        Some(limit) if !array.view().is_empty() => call.integer(limit.view(), [327391; 2])?,
        _ => i64::MAX,
    };
    ensure!(room > 0, 327392, "$filter: limit must be greater than 0: {room}");
    for item in array.view().items() {
        if room > 0 && body(call, &[item])?.view().is_true() {
            kept.push(item);
            room -= 1;
        }
    }
    Ok(kept.finish())
}
