//! `$fill`, which is a `$setWindowFields` for the outputs that have a method, and a `$set` for those that have a value.

use super::arguments::{self, REQUIRED, partition_fields, typed};
use crate::{
    Result,
    expression::{Names, OPTIONAL},
    value::{Kind, Value, ValueBuf, Writer},
};

/// The operands of those two stages, where they have anything to do.
pub(super) fn rewrite(operand: Value) -> Result<(Option<ValueBuf>, Option<ValueBuf>)> {
    const NAMES: &[(&str, i32)] =
        &[("output", REQUIRED), ("sortBy", OPTIONAL), ("partitionBy", OPTIONAL), ("partitionByFields", OPTIONAL)];
    const OUTPUT: Names = Names::new(&[("method", OPTIONAL), ("value", OPTIONAL)], 6050200, 40415);
    let given = arguments::read("$fill", NAMES, operand)?;
    let (outputs, sort) = (typed("output", given[0], Kind::Document)?, typed("sortBy", given[1], Kind::Document)?);
    let partition_by = partition(given[2], given[3])?;
    ensure!(!outputs.is_empty(), 6050203, "$fill needs at least one output");
    let (mut methods, mut values) = (Writer::new(), Writer::new());
    for (path, output) in outputs.fields() {
        let (given, own) = (OUTPUT.read("an output of $fill", output)?, ValueBuf::from(format!("${path}")));
        match (typed("method", given[0], Kind::String)?.str(), given[1].present()) {
            (Some(_), Some(_)) => bail!(6050201, "an output of $fill takes a 'method' or a 'value', not both"),
            (Some("locf"), _) => methods.field(path, ValueBuf::document([("$locf", own.view())]).view()),
            (Some("linear"), _) => methods.field(path, ValueBuf::document([("$linearFill", own.view())]).view()),
            (Some(other), _) => bail!(6050202, "$fill's 'method' must be 'locf' or 'linear', not '{other}'"),
            (None, Some(value)) => {
                values
                    .field(path, ValueBuf::document([("$ifNull", ValueBuf::array([own.view(), value]).view())]).view());
            }
            (None, None) => {}
        }
    }
    let [methods, values] =
        [methods, values].map(|fields| Some(fields.into_value(Kind::Document)).filter(|it| !it.view().is_empty()));
    let windows = |methods: ValueBuf| {
        ValueBuf::document([("partitionBy", partition_by.view()), ("sortBy", sort), ("output", methods.view())])
    };
    Ok((methods.map(windows), values))
}

fn partition(expression: Value, fields: Value) -> Result<ValueBuf> {
    let is_legal = matches!(expression.kind, Kind::Missing | Kind::Document | Kind::String);
    ensure!(is_legal, TypeMismatch, "'partitionBy' must be an object or a string, not {}", expression.kind);
    if fields.is_missing() {
        return Ok(expression.into());
    }
    ensure!(expression.is_missing(), 6050204, "$fill takes 'partitionBy' or 'partitionByFields', not both");
    let mut key = Writer::new();
    for (place, path) in partition_fields(fields)?.into_iter().enumerate() {
        key.field(place.to_string(), ValueBuf::from(format!("${path}")).view());
    }
    Ok(key.into_value(Kind::Document))
}
