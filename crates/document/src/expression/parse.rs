//! From BSON to expressions.

use super::{Expression, FAMILIES, Form, Operator, Random, Variable, pattern};
use crate::{
    Error, Result, path,
    value::{Kind, Value, ValueBuf},
    work,
};

#[derive(Default)]
pub(super) struct Parser {
    /// The variables in scope, outermost first.
    variables: Vec<String>,
    is_for_redaction: bool,
}

/// MongoDB's operators that Waybill lacks, so that they are not called misspellings.
const UNSUPPORTED: &str = "$accumulator $bottom $bottomN $createObjectId $createUUID $currentDate $deserializeEJSON \
    $encStrContains $encStrEndsWith $encStrNormalizedEq $encStrStartsWith $function $hash $hexHash $serializeEJSON \
    $sigmoid $similarityCosine $similarityDotProduct $similarityEuclidean $subtype $toArray $toObject \
    $top $topN";

impl Parser {
    pub(super) fn for_redaction() -> Self {
        Self { is_for_redaction: true, ..Self::default() }
    }

    pub(super) fn expression(&mut self, value: Value) -> Result<Expression> {
        work::charge(work::ENTRY_WORK);
        match value.kind {
            Kind::Array => Ok(Expression::Array(self.each(value.items())?)),
            Kind::Document if value.is_operator() => self.call(value),
            Kind::Document => self.document(value),
            _ => match value.str().and_then(|text| text.strip_prefix('$')) {
                Some(path) => self.path(path),
                None => Ok(Expression::Constant(value.into())),
            },
        }
    }

    pub(super) fn each<'a>(&mut self, values: impl IntoIterator<Item = Value<'a>>) -> Result<Vec<Expression>> {
        values.into_iter().map(|value| self.expression(value)).collect()
    }

    /// Parses `body` with these variables in scope.
    pub(super) fn binding(&mut self, names: &[&str], body: Value) -> Result<Expression> {
        for name in names.iter().filter(|name| **name != "CURRENT") {
            check_variable_name(name, |first| first.is_ascii_lowercase())?;
        }
        self.variables.extend(names.iter().map(|name| name.to_string()));
        let body = self.expression(body);
        self.variables.truncate(self.variables.len() - names.len());
        body
    }

    fn path(&self, text: &str) -> Result<Expression> {
        work::charge(4 * self.variables.len());
        ensure!(!text.is_empty(), 16872, "'$' by itself is not a valid FieldPath");
        let (name, path) = text.strip_prefix('$').map_or(("CURRENT", Some(text)), path::split);
        check_variable_name(name, |first| first.is_ascii_alphabetic())?;
        let variable = match (self.variables.iter().rev().position(|bound| bound == name), name) {
            (Some(distance), _) => Variable::Bound(distance),
            (None, "ROOT" | "CURRENT") => Variable::Root,
            (None, "NOW") => Variable::Now,
            // A missing constant would read as an argument left out.
            (None, "REMOVE") => return Ok(Expression::Call(&REMOVE, Vec::new())),
            (None, "KEEP" | "PRUNE" | "DESCEND") if self.is_for_redaction && path.is_none() => {
                return Ok(Expression::Constant(name.to_ascii_lowercase().into()));
            }
            // Elsewhere `Variables` has put its value in its place.
            (None, "CLUSTER_TIME") => return Err(Error::unsupported("$$CLUSTER_TIME in a validator")),
            (None, "USER_ROLES" | "SEARCH_META" | "IDX") => {
                return Err(Error::unsupported(format_args!("$${name}")));
            }
            (None, _) => bail!(17276, "Use of undefined variable: {name}"),
        };
        path.map(path::check).transpose()?;
        Ok(Expression::Path(variable, path.map(Box::from)))
    }

    fn document(&mut self, document: Value) -> Result<Expression> {
        let mut names = std::collections::BTreeSet::new();
        let mut fields = Vec::new();
        for (name, value) in document.fields() {
            path::check_name(name)?;
            ensure!(names.insert(name), 16406, "duplicate field name specified in object literal: {name}");
            fields.push((name.into(), self.expression(value)?));
        }
        Ok(Expression::Document(fields))
    }

    fn call(&mut self, call: Value) -> Result<Expression> {
        work::charge(4 * work::ENTRY_WORK);
        let mut fields = call.fields();
        let (Some((name, operand)), None) = (fields.next(), fields.next()) else {
            bail!(15983, "An object representing an expression must have exactly one field: {call}")
        };
        if matches!(name, "$literal" | "$const") {
            return Ok(Expression::Constant(operand.into()));
        }
        // Where there is any, it has been rewritten as a path.
        if name == "$meta" {
            return Err(crate::metadata::Measure::parse(operand)?.unavailable());
        }
        if name == "$rand" {
            return Random::parse(operand).map(Expression::Random);
        }
        let Some(operator) = FAMILIES.iter().copied().flatten().find(|operator| operator.name == name) else {
            if UNSUPPORTED.split(' ').any(|known| known == name) {
                return Err(Error::unsupported(format_args!("the {name} expression")));
            }
            bail!(InvalidPipelineOperator, "Unrecognized expression '{name}'")
        };
        let mut arguments = match &operator.form {
            Form::Named(names) => self.each(names.read(name, operand)?)?,
            Form::Custom(parse) => parse(self, operand)?,
            _ => self.each(operand.items_or_self())?,
        };
        pattern::precompile(operator, &mut arguments)?;
        let count = arguments.len();
        match operator.form {
            Form::Exactly(wanted) if count != wanted => {
                bail!(16020, "Expression {name} takes exactly {wanted} arguments. {count} were passed in.")
            }
            Form::Between(least, most) if !(least..=most).contains(&count) => {
                bail!(28667, "Expression {name} takes from {least} to {most} arguments, but {count} were passed in.")
            }
            _ => Ok(Expression::Call(operator, arguments)),
        }
    }
}

static REMOVE: Operator = Operator::new("$$REMOVE", Form::Any, |_| Ok(ValueBuf::missing()));

pub(crate) fn check_variable_name(name: &str, may_start: fn(char) -> bool) -> Result<()> {
    let legal = name.starts_with(|first: char| may_start(first) || !first.is_ascii())
        && name.chars().all(|c| c.is_ascii_alphanumeric() || c == '_' || !c.is_ascii());
    ensure!(legal, FailedToParse, "'{name}' is not a valid variable name");
    Ok(())
}
