//! MongoDB works out the constant parts of an expression before it reads a document, and fails if one of them does. This
//! finds the same faults. It never changes the expression that runs.

use super::{Expression, Scope};
use crate::{Result, value::Value};

/// An expression that reads nothing, if the original's value is known without a document.
type Folded = Option<Expression>;

impl Expression {
    /// Fails if a part that is the same for every document does, even one that no document would reach.
    pub(crate) fn check_constants(&self) -> Result<()> {
        self.fold().map(drop)
    }

    fn fold(&self) -> Result<Folded> {
        let whole = match self {
            Self::Constant(_) | Self::Pattern(..) => return Ok(Some(self.clone())),
            Self::Path(..) | Self::Random(_) => None,
            Self::Array(items) => all(fold_each(items)?).map(Self::Array),
            Self::Document(fields) => all(fold_each(fields.iter().map(|(_, field)| field))?)
                .map(|values| Self::Document(fields.iter().map(|(name, _)| name.clone()).zip(values).collect())),
            Self::Call(operator, _) if operator.name == "$_testFault" => None,
            // MongoDB's optimiser does not look within these.
            Self::Call(operator, _) if matches!(operator.name, "$getField" | "$setField" | "$unsetField") => None,
            Self::Call(operator, arguments) if operator.name == "$switch" => return fold_switch(arguments),
            Self::Call(operator, arguments) => {
                let mut parts = fold_each(arguments)?;
                match operator.name {
                    "$and" | "$or" if parts.iter().any(|part| truth(part) == Some(operator.name == "$or")) => {
                        Some(Self::Constant((operator.name == "$or").into()))
                    }
                    "$cond" => truth(&parts[0]).and_then(|holds| parts.swap_remove(if holds { 1 } else { 2 })),
                    "$ifNull" => {
                        let first = parts.iter().position(|part| value(part).is_none_or(|it| !it.is_nullish()));
                        parts.swap_remove(first.unwrap_or(parts.len() - 1))
                    }
                    // MongoDB works these out only for a document.
                    "$map" | "$filter" | "$reduce" => None,
                    _ => all(parts).map(|parts| Self::Call(operator, parts)),
                }
            }
        };
        let Some(whole) = whole else { return Ok(None) };
        let value = whole.evaluate(&Scope::new(Value::EMPTY_DOCUMENT, None))?;
        // A missing constant would stand for an argument that was not given.
        Ok(Some(if value.view().is_missing() { whole } else { Self::Constant(value) }))
    }
}

/// MongoDB drops unread the branches that constant cases rule out, but never the default.
fn fold_switch(arguments: &[Expression]) -> Result<Folded> {
    let (default, mut is_open) = (arguments[0].fold()?, false);
    for [case, result] in arguments[1..].as_chunks().0 {
        match truth(&case.fold()?) {
            Some(false) => {}
            Some(true) => return Ok(result.fold()?.filter(|_| !is_open)),
            None => is_open = result.check_constants().map(|()| true)?,
        }
    }
    let has_default = !matches!(&default, Some(Expression::Constant(value)) if value.view().is_missing());
    ensure!(is_open || has_default, 40069, "every case of a $switch is false, and it has no default");
    Ok(default.filter(|_| !is_open))
}

fn fold_each<'a>(parts: impl IntoIterator<Item = &'a Expression>) -> Result<Vec<Folded>> {
    parts.into_iter().map(Expression::fold).collect()
}

fn all(parts: Vec<Folded>) -> Option<Vec<Expression>> {
    parts.into_iter().collect()
}

fn value(part: &Folded) -> Option<Value<'_>> {
    part.as_ref().map(|part| match part {
        Expression::Constant(value) | Expression::Pattern(value, _) => value.view(),
        _ => Value::MISSING,
    })
}

fn truth(part: &Folded) -> Option<bool> {
    value(part).map(Value::is_true)
}
