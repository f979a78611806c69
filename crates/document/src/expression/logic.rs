//! Comparisons, conditions and variables.

use std::cmp::Ordering;

use super::{
    Call, Expression,
    Form::{Any, Custom, Exactly},
    Operator,
    call::{Names, OPTIONAL},
    parse::Parser,
};
use crate::{
    Result,
    value::{Value, ValueBuf},
};

pub(super) const OPERATORS: &[Operator] = &[
    Operator::new("$_testFault", Exactly(1), |call| crate::faults::strike(call.get(0)?.view()).map(|()| true.into())),
    Operator::new("$eq", Exactly(2), |call| Ok(order(call)?.is_eq().into())),
    Operator::new("$ne", Exactly(2), |call| Ok(order(call)?.is_ne().into())),
    Operator::new("$lt", Exactly(2), |call| Ok(order(call)?.is_lt().into())),
    Operator::new("$lte", Exactly(2), |call| Ok(order(call)?.is_le().into())),
    Operator::new("$gt", Exactly(2), |call| Ok(order(call)?.is_gt().into())),
    Operator::new("$gte", Exactly(2), |call| Ok(order(call)?.is_ge().into())),
    Operator::new("$cmp", Exactly(2), |call| Ok((order(call)? as i32).into())),
    Operator::new("$and", Any, |call| Ok((!any_is(call, false)?).into())),
    Operator::new("$or", Any, |call| Ok(any_is(call, true)?.into())),
    Operator::new("$not", Exactly(1), |call| Ok(any_is(call, false)?.into())),
    Operator::new("$cond", Custom(parse_cond), |call| call.get(if call.get(0)?.view().is_true() { 1 } else { 2 })),
    Operator::new("$ifNull", Custom(parse_if_null), if_null),
    Operator::new("$switch", Custom(parse_switch), switch),
    Operator::new("$let", Custom(parse_let), bind),
];

fn order(call: &Call) -> Result<Ordering> {
    Ok(call.operand(0)?.view().compare(call.operand(1)?.view()))
}

fn any_is(call: &Call, truth: bool) -> Result<bool> {
    for value in call.each() {
        if value?.view().is_true() == truth {
            return Ok(true);
        }
    }
    Ok(false)
}

fn parse_cond(parser: &mut Parser, operand: Value) -> Result<Vec<Expression>> {
    const NAMES: Names = Names::new(&[("if", 17080), ("then", 17081), ("else", 17082)], 16020, 17083);
    if operand.is_array() {
        ensure!(
            operand.len() == 3,
            16020,
            "Expression $cond takes exactly 3 arguments. {} were passed in.",
            operand.len()
        );
        return parser.each(operand.items());
    }
    parser.each(NAMES.read("$cond", operand)?)
}

fn parse_if_null(parser: &mut Parser, operand: Value) -> Result<Vec<Expression>> {
    let arguments = parser.each(operand.items_or_self())?;
    ensure!(arguments.len() >= 2, 1257300, "$ifNull needs at least two arguments, had: {}", arguments.len());
    Ok(arguments)
}

fn if_null(call: &Call) -> Result<ValueBuf> {
    let last = call.arguments.len() - 1;
    let found = call.each().take(last).find(|value| !value.as_ref().is_ok_and(|value| value.view().is_nullish()));
    found.unwrap_or_else(|| call.get(last))
}

/// The default, and then each case followed by its result.
fn parse_switch(parser: &mut Parser, operand: Value) -> Result<Vec<Expression>> {
    const NAMES: Names = Names::new(&[("default", OPTIONAL), ("branches", 40068)], 40060, 40067);
    const BRANCH: Names = Names::new(&[("case", 40064), ("then", 40065)], 40062, 40063);
    let mut arguments = NAMES.read("$switch", operand)?;
    let branches = arguments.remove(1);
    ensure!(branches.is_array(), 40061, "$switch expected an array for 'branches', found: {}", branches.kind);
    ensure!(!branches.is_empty(), 40068, "$switch requires at least one branch.");
    for branch in branches.items() {
        arguments.extend(BRANCH.read("a $switch branch", branch)?);
    }
    parser.each(arguments)
}

fn switch(call: &Call) -> Result<ValueBuf> {
    for case in (1..call.arguments.len()).step_by(2) {
        if call.get(case)?.view().is_true() {
            return call.get(case + 1);
        }
    }
    call.optional(0)?.ok_or_else(|| {
        error!(40066, "$switch could not find a matching branch for an input, and no default was specified.")
    })
}

/// The variables' values, and then the body.
fn parse_let(parser: &mut Parser, operand: Value) -> Result<Vec<Expression>> {
    const NAMES: Names = Names::new(&[("vars", 16876), ("in", 16877)], 16874, 16875);
    let given = NAMES.read("$let", operand)?;
    ensure!(given[0].is_document(), 10065, "$let expects an object for 'vars'");
    let mut arguments = parser.each(given[0].items())?;
    let names: Vec<_> = given[0].fields().map(|(name, _)| name).collect();
    arguments.push(parser.binding(&names, given[1])?);
    Ok(arguments)
}

fn bind(call: &Call) -> Result<ValueBuf> {
    let body = call.arguments.len() - 1;
    let values = call.first(body)?;
    let values: Vec<_> = values.iter().map(ValueBuf::view).collect();
    call.arguments[body].evaluate(&call.scope.bind(&values))
}
