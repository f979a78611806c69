//! Aggregation expressions.
//!
//! An operator is one row in its family's `OPERATORS` table: a name, the form of its arguments, and a function. The
//! function evaluates the arguments that it needs, so `$cond` and `$and` are as ordinary as `$add`.
//!
//! Invariant: no result exceeds `VALUE_BYTES_MAX` or the depth that a validated document may have.

/// Most operators give null for an argument that is null or missing, which helpers report as `None`.
macro_rules! or_null {
    ($option:expr) => {
        match $option {
            Some(value) => value,
            None => return Ok(crate::value::ValueBuf::null()),
        }
    };
}

mod arithmetic;
mod array;
mod binary;
mod calendar;
mod call;
mod convert;
mod date;
mod date_math;
mod date_text;
mod folding;
mod hash;
mod hoisting;
mod holes;
mod logic;
mod math;
mod object;
mod operand;
mod parse;
mod pattern;
mod probe;
mod random;
mod reduce;
mod set;
mod string;
mod summary;
mod table;
mod text;
mod traversal;

pub use self::random::may_be_random;
use self::{
    call::{Call, Form, Operator},
    hoisting::Run,
    holes::Holes,
};
pub(crate) use self::{
    call::{Names, OPTIONAL, check_distinct_names},
    date_math::Unit,
    parse::check_variable_name,
    random::{Draws, Random, after_dollars, names_random},
    summary::positive_count,
};
use crate::{
    Error, Result, path,
    regex::Regex,
    validate::check_computed_depth,
    value::{ArrayWriter, Kind, Value, ValueBuf, Writer},
    work,
};

const FAMILIES: &[&[Operator]] = &[
    logic::OPERATORS,
    arithmetic::OPERATORS,
    math::OPERATORS,
    summary::OPERATORS,
    string::OPERATORS,
    pattern::OPERATORS,
    array::OPERATORS,
    traversal::OPERATORS,
    set::OPERATORS,
    object::OPERATORS,
    convert::OPERATORS,
    hash::OPERATORS,
    date::OPERATORS,
    date_math::OPERATORS,
    date_text::OPERATORS,
];

const VALUE_BYTES_MAX: usize = 64 << 20;

#[derive(Clone, Debug)]
pub(crate) enum Expression {
    Constant(ValueBuf),
    /// A constant that is used as a regular expression, and its compiled form.
    Pattern(ValueBuf, Box<Regex>),
    /// A variable, and perhaps a path within it.
    Path(Variable, Option<Box<str>>),
    Array(Vec<Expression>),
    Document(Vec<(Box<str>, Expression)>),
    Call(&'static Operator, Vec<Expression>),
    Random(Random),
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Variable {
    Root,
    Now,
    /// Counted from the innermost binding.
    Bound(usize),
}

/// What an expression can see.
#[derive(Clone, Copy)]
pub(crate) struct Scope<'a> {
    pub root: Value<'a>,
    now: Option<bson::DateTime>,
    innermost: Option<(&'a [Value<'a>], &'a Scope<'a>)>,
    holes: Holes<'a>,
    /// Of the innermost loop.
    run: Option<&'a Run<'a>>,
    draws: Option<&'a Draws<'a>>,
}

impl<'a> Scope<'a> {
    pub(crate) fn new(root: Value<'a>, now: Option<bson::DateTime>) -> Self {
        Self { root, now, innermost: None, holes: Holes::Beside(root), run: None, draws: None }
    }

    /// For the body of a loop.
    fn running(&self, run: &'a Run<'a>) -> Self {
        Self { run: Some(run), ..*self }
    }

    /// Gives values to variables, in the order that the parser was told their names.
    fn bind(&'a self, values: &'a [Value<'a>]) -> Self {
        Self { innermost: Some((values, self)), ..*self }
    }

    fn bound(&self, distance: usize) -> Value<'a> {
        let (values, outer) = self.innermost.expect("the parser allows only bound variables");
        values.iter().rev().nth(distance).copied().unwrap_or_else(|| outer.bound(distance - values.len()))
    }
}

impl Expression {
    pub(crate) fn parse(expression: Value) -> Result<Self> {
        Ok(parse::Parser::default().expression(expression)?.prepared(0))
    }

    /// For `$redact`, to which `$$CURRENT` is each document within the root in turn.
    pub(crate) fn parse_redaction(expression: Value) -> Result<Self> {
        Ok(parse::Parser::for_redaction().binding(&["CURRENT"], expression)?.prepared(1))
    }

    pub(crate) fn evaluate_redaction(&self, scope: &Scope, current: Value) -> Result<ValueBuf> {
        self.evaluate(&scope.bind(&[current]))
    }

    /// So many variables are bound around it.
    fn prepared(mut self, variables: usize) -> Self {
        self.keep_holes_for_filling();
        self.hoist(variables);
        self
    }

    pub(crate) fn evaluate(&self, scope: &Scope) -> Result<ValueBuf> {
        work::charge(work::STEP_WORK);
        if matches!(scope.holes, Holes::Hidden) { self.evaluate_hiding_holes(scope) } else { self.compute(scope) }
    }

    fn compute(&self, scope: &Scope) -> Result<ValueBuf> {
        let result = match self {
            Self::Constant(value) | Self::Pattern(value, _) => return Ok(value.clone()),
            Self::Random(random) => return Ok(random.draw(scope)),
            Self::Path(variable, path) => {
                return Ok(match variable {
                    Variable::Root => follow(scope.root, path.as_deref()),
                    Variable::Bound(distance) => follow(scope.bound(*distance), path.as_deref()),
                    Variable::Now => {
                        let now = scope.now.ok_or_else(|| Error::unsupported("$$NOW outside a pipeline"))?;
                        follow(ValueBuf::date(now.timestamp_millis()).view(), path.as_deref())
                    }
                });
            }
            Self::Array(items) => collect(items.iter().map(|item| item.evaluate(scope)))?,
            Self::Document(fields) => {
                let mut document = Writer::new().leaving_holes(scope.leaves_holes());
                for (name, field) in fields {
                    document.field(&**name, field.evaluate(scope)?.view());
                    check_size(document.len())?;
                }
                document.into_value(Kind::Document)
            }
            Self::Call(operator, arguments) => {
                let hides = scope.leaves_holes() && !operator.is_carrier();
                let scope = if hides { &Scope { holes: Holes::Hidden, ..*scope } } else { scope };
                let result = (operator.evaluate)(&Call { name: operator.name, arguments, scope })?;
                if !result.view().may_nest() || !operator.may_deepen() {
                    return check_size(result.view().bytes.len()).map(|()| result);
                }
                result
            }
        };
        check_size(result.view().bytes.len())?;
        check_computed_depth(result.view())?;
        Ok(result)
    }

    /// The value, if it is the same for every document.
    pub(crate) fn constant(&self) -> Result<Option<ValueBuf>> {
        let mut reads = false;
        if !self.paths(&mut |_| reads = true) || reads {
            return Ok(None);
        }
        self.evaluate(&Scope::new(Value::EMPTY_DOCUMENT, None)).map(Some)
    }

    /// The value, if it needs no document. Unlike a `constant`, it may be random.
    pub(crate) fn evaluate_alone(&self) -> Result<Option<ValueBuf>> {
        (!self.reads_root()).then(|| self.evaluate(&Scope::new(Value::EMPTY_DOCUMENT, None))).transpose()
    }

    fn reads_root(&self) -> bool {
        work::charge(work::STEP_WORK);
        match self {
            Self::Path(variable, _) => matches!(variable, Variable::Root),
            Self::Constant(_) | Self::Pattern(..) | Self::Random(_) => false,
            Self::Array(parts) | Self::Call(_, parts) => parts.iter().any(Self::reads_root),
            Self::Document(fields) => fields.iter().any(|(_, field)| field.reads_root()),
        }
    }

    /// Values such that the expression is true only if the document has one of them at that path, outside any array.
    pub(crate) fn required_values(&self, path: &str) -> Option<Vec<ValueBuf>> {
        let Self::Call(operator, arguments) = self else { return None };
        let is_it = |argument: &Self| matches!(argument, Self::Path(Variable::Root, Some(read)) if **read == *path);
        let values = match (operator.name, &arguments[..]) {
            ("$and", all) => return all.iter().find_map(|argument| argument.required_values(path)),
            ("$eq", [read, value] | [value, read]) if is_it(read) => vec![value.constant().ok()??],
            ("$in", [read, list]) if is_it(read) => list
                .constant()
                .ok()?
                .filter(|list| list.view().is_array())?
                .view()
                .items()
                .map(ValueBuf::from)
                .collect(),
            _ => return None,
        };
        values.iter().all(|value| !value.view().is_array() && !value.view().is_nullish()).then_some(values)
    }

    /// Calls `visit` with each path read from the document. Returns false if the expression may read all of it.
    pub(crate) fn paths<'a>(&'a self, visit: &mut dyn FnMut(&'a str)) -> bool {
        crate::work::charge(crate::work::STEP_WORK);
        match self {
            Self::Path(Variable::Root, path) => path.as_deref().map(visit).is_some(),
            Self::Random(_) => false,
            Self::Constant(_) | Self::Pattern(..) | Self::Path(..) => true,
            Self::Array(parts) | Self::Call(_, parts) => parts.iter().all(|part| part.paths(visit)),
            Self::Document(fields) => fields.iter().all(|(_, field)| field.paths(visit)),
        }
    }

    /// The path, if it is no more than `"$path"`.
    pub(crate) fn as_field(&self) -> Option<&str> {
        if let Self::Path(Variable::Root, path) = self { path.as_deref() } else { None }
    }
}

/// Unlike a filter's, this path maps over arrays and keeps their shape, and a number in it is only ever a name.
pub(crate) fn follow(value: Value, path: Option<&str>) -> ValueBuf {
    let Some(path) = path else { return value.into() };
    match value.kind {
        Kind::Document => {
            let (value, rest) = path::descend(value, path);
            follow(value, rest)
        }
        Kind::Array => {
            let mut array = ArrayWriter::new();
            let found = value.items().filter(|item| item.is_document()).map(|item| follow(item, Some(path)));
            found.filter(|found| !found.view().is_missing()).for_each(|found| array.push(found.view()));
            array.finish()
        }
        _ => ValueBuf::missing(),
    }
}

/// An array of results, given up as soon as it is too large.
pub(crate) fn collect(items: impl IntoIterator<Item = Result<ValueBuf>>) -> Result<ValueBuf> {
    let mut array = ArrayWriter::new();
    for item in items {
        array.push(item?.view());
        check_size(array.size())?;
    }
    Ok(array.finish())
}

pub(crate) fn check_size(bytes: usize) -> Result<()> {
    ensure!(bytes <= VALUE_BYTES_MAX, ExceededMemoryLimit, "a computed value is larger than {VALUE_BYTES_MAX} bytes");
    Ok(())
}
