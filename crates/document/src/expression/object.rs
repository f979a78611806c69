//! Documents as values, including fields whose names no path can spell.

use super::{
    Call, Expression,
    Form::{Custom, Exactly},
    Names, OPTIONAL, Operator, collect,
    parse::Parser,
};
use crate::{
    Result,
    accumulator::Merged,
    value::{Value, ValueBuf},
};

pub(super) const OPERATORS: &[Operator] = &[
    Operator::new("$objectToArray", Exactly(1), |call| {
        let document = or_null!(document(call, 0, 40390)?);
        let pair = |(name, value)| Ok(ValueBuf::document([("k", ValueBuf::from(name).view()), ("v", value)]));
        collect(document.view().fields().filter(|(_, value)| !value.is_missing()).map(pair))
    }),
    Operator::new("$arrayToObject", Exactly(1), from_pairs),
    Operator::new("$bsonSize", Exactly(1), |call| {
        Ok(ValueBuf::count(or_null!(document(call, 0, 31393)?).view().bytes.len()))
    }),
    Operator::new("$getField", Custom(parse_get), |call| {
        let (name, input) = (call.get(0)?, call.operand(1)?);
        let name = call.str(&name, 3041704)?;
        Ok(match input.view() {
            input if input.is_document() => input.get(name).into(),
            input if input.is_nullish() && !input.is_missing() => ValueBuf::null(),
            _ => ValueBuf::missing(),
        })
    }),
    Operator::new("$setField", Custom(|parser, operand| parse_set(parser, SET.read("$setField", operand)?)), set),
    Operator::new("$unsetField", Custom(|parser, operand| parse_set(parser, UNSET.read("$unsetField", operand)?)), set),
];

const SET: Names = Names::new(&[("field", 4161102), ("input", 4161109), ("value", 4161103)], 4161100, 4161101);
const UNSET: Names = Names::new(&[("field", 4161102), ("input", 4161109)], 4161100, 4161101);

fn document(call: &Call, index: usize, code: i32) -> Result<Option<ValueBuf>> {
    let Some(value) = call.non_null(index)? else { return Ok(None) };
    call.expect(value.view().document(), "a document", value.view(), code)?;
    Ok(Some(value))
}

fn from_pairs(call: &Call) -> Result<ValueBuf> {
    let pairs = or_null!(call.array(0, 40386)?);
    let first = pairs.view().item(0);
    ensure!(
        first.is_container() || first.is_missing(),
        40398,
        "Unrecognised input type format for $arrayToObject: {}",
        first.kind
    );
    // The codes for a pair of the other form, of the wrong size, with a name that is no string, and with a zero in it.
    let codes = if first.is_array() { [40396, 40397, 40395, 4940400] } else { [40391, 40392, 40394, 4940401] };
    let mut merged = Merged::default();
    for pair in pairs.view().items() {
        ensure!(pair.kind == first.kind, codes[0], "$arrayToObject requires a consistent input format");
        let parts = pair.items().filter(|part| !part.is_missing()).count();
        ensure!(parts == 2, codes[1], "$arrayToObject requires pairs, found {pair}");
        let (name, value) = if pair.is_array() { (pair.item(0), pair.item(1)) } else { (pair.get("k"), pair.get("v")) };
        ensure!(
            !name.is_missing() && !value.is_missing(),
            40393,
            "$arrayToObject requires an object with keys 'k' and 'v'"
        );
        let name = call.expect(name.str(), "a string as a key", name, codes[2])?;
        ensure!(!name.contains('\0'), codes[3], "Key field cannot contain an embedded null byte");
        merged.set(name, value);
    }
    Ok(merged.finish())
}

fn constant_name(parser: &mut Parser, name: Value) -> Result<Expression> {
    match parser.expression(name)? {
        Expression::Constant(name) if name.view().str().is_some_and(|name| !name.contains('\0')) => {
            Ok(Expression::Constant(name))
        }
        Expression::Path(..) => bail!(4161108, "'field' must be a constant; write {{$literal: {name}}} for that name"),
        Expression::Constant(_) => bail!(4161107, "'field' must be a string, but got {name}"),
        _ => bail!(4161106, "'field' must be a constant, but got {name}"),
    }
}

fn parse_get(parser: &mut Parser, operand: Value) -> Result<Vec<Expression>> {
    const NAMES: Names = Names::new(&[("field", 3041702), ("input", 3041703)], OPTIONAL, 3041701);
    if !operand.is_document() || operand.is_operator() {
        return parser.each([operand, ValueBuf::from("$$CURRENT").view()]);
    }
    parser.each(NAMES.read("$getField", operand)?)
}

fn parse_set(parser: &mut Parser, given: Vec<Value>) -> Result<Vec<Expression>> {
    let name = constant_name(parser, given[0])?;
    Ok(vec![name, parser.expression(given[1])?, parser.expression(given.get(2).copied().unwrap_or(Value::MISSING))?])
}

fn set(call: &Call) -> Result<ValueBuf> {
    let (name, document) = (call.get(0)?, or_null!(document(call, 1, 4161105)?));
    let mut merged = Merged::default();
    for (name, value) in document.view().fields() {
        merged.set(name, value);
    }
    merged.set(name.view().str().unwrap_or_default(), call.get(2)?.view());
    Ok(merged.finish_leaving_holes(call.scope.leaves_holes()))
}
