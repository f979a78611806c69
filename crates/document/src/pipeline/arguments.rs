//! Arguments of the stages for which MongoDB gives one code for each kind of fault, whichever argument has it.

use crate::{
    Code, Result,
    expression::Names,
    path,
    value::{Kind, Value},
};

pub(super) const REQUIRED: i32 = 40414;

/// As `Names::read`, but an optional argument that is null is missing.
pub(super) fn read<'a>(
    owner: &str,
    names: &'static [(&'static str, i32)],
    operand: Value<'a>,
) -> Result<Vec<Value<'a>>> {
    let mut given = Names::new(names, Code::FailedToParse.0, 40415).read(owner, operand)?;
    for (value, (name, absent)) in given.iter_mut().zip(names).filter(|(value, _)| value.kind == Kind::Null) {
        ensure!(*absent != REQUIRED, { REQUIRED }, "Missing '{name}' parameter to {owner}");
        *value = Value::MISSING;
    }
    Ok(given)
}

/// Fails unless the argument is of this type, or was left out.
pub(super) fn typed<'a>(name: &str, value: Value<'a>, kind: Kind) -> Result<Value<'a>> {
    ensure!(
        value.kind == kind || value.is_missing(),
        TypeMismatch,
        "'{name}' must be of type {kind}, not {}",
        value.kind
    );
    Ok(value)
}

pub(super) fn field_path<'a>(name: &str, value: Value<'a>) -> Result<&'a str> {
    let path = typed(name, value, Kind::String)?.str().unwrap_or_default();
    path::check(path).map(|()| path)
}

pub(super) fn partition_fields(list: Value<'_>) -> Result<Vec<&str>> {
    typed("partitionByFields", list, Kind::Array)?.items().map(|item| field_path("partitionByFields", item)).collect()
}
