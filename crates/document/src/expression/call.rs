//! What an operator is, and what it is given.

use std::collections::BTreeSet;

use super::{Expression, Scope, parse::Parser};
use crate::{
    Error, Result,
    value::{Value, ValueBuf},
    work,
};

#[derive(Debug)]
pub(crate) struct Operator {
    pub(super) name: &'static str,
    pub(super) form: Form,
    pub(super) evaluate: fn(&Call) -> Result<ValueBuf>,
}

/// How an operator's arguments are written. Each form parses to a list.
#[derive(Debug)]
pub(super) enum Form {
    Exactly(usize),
    Between(usize, usize),
    Any,
    Named(Names),
    Custom(fn(&mut Parser, Value) -> Result<Vec<Expression>>),
}

/// Arguments in a document. Each operator has error codes of its own for the ways that can go wrong.
#[derive(Debug)]
pub(crate) struct Names {
    /// Each name, with the code for its absence, or `OPTIONAL`.
    pub names: &'static [(&'static str, i32)],
    pub not_document: i32,
    pub unknown_name: i32,
}

pub(crate) const OPTIONAL: i32 = 0;

impl Operator {
    pub(super) const fn new(name: &'static str, form: Form, evaluate: fn(&Call) -> Result<ValueBuf>) -> Self {
        Self { name, form, evaluate }
    }

    /// Whether its result may be deeper than all of its arguments. Finding out takes a pass over it.
    pub(super) fn may_deepen(&self) -> bool {
        !matches!(self.name, "$$hoisted" | "$cond" | "$let" | "$filter" | "$reduce" | "$concatArrays" | "$slice")
    }
}

impl Names {
    pub(crate) const fn new(names: &'static [(&'static str, i32)], not_document: i32, unknown_name: i32) -> Self {
        Self { names, not_document, unknown_name }
    }

    /// The arguments in the order of `names`, with those left out missing.
    pub(crate) fn read<'a>(&self, operator: &str, operand: Value<'a>) -> Result<Vec<Value<'a>>> {
        ensure!(operand.is_document(), self.not_document, "{operator} only supports an object as its argument");
        for (name, _) in operand.fields() {
            let known = self.names.iter().any(|(known, _)| *known == name);
            ensure!(known, self.unknown_name, "Unrecognized parameter to {operator}: {name}");
        }
        check_distinct_names(operator, operand)?;
        let argument = |&(name, absent): &(&str, i32)| {
            let value = operand.get(name);
            ensure!(absent == OPTIONAL || !value.is_missing(), { absent }, "Missing '{name}' parameter to {operator}");
            Ok(value)
        };
        self.names.iter().map(argument).collect()
    }
}

/// Of an argument that is given twice, as Go's `bson.D` allows, MongoDB mostly heeds the last. Everything here reads the first.
pub(crate) fn check_distinct_names(owner: &str, arguments: Value) -> Result<()> {
    let mut seen = BTreeSet::new();
    for (name, _) in arguments.fields() {
        work::charge(work::ENTRY_WORK);
        if !seen.insert(name) {
            return Err(Error::unsupported(format_args!("giving {owner} the name '{name}' twice")));
        }
    }
    Ok(())
}

pub(super) struct Call<'a> {
    pub name: &'static str,
    pub arguments: &'a [Expression],
    pub scope: &'a Scope<'a>,
}

impl Call<'_> {
    pub(super) fn get(&self, index: usize) -> Result<ValueBuf> {
        self.arguments[index].evaluate(self.scope)
    }

    /// Nothing if the argument is null or missing.
    pub(super) fn non_null(&self, index: usize) -> Result<Option<ValueBuf>> {
        Ok(Some(self.get(index)?).filter(|value| !value.view().is_nullish()))
    }

    /// The first arguments, or nothing if any of them is null or missing.
    pub(super) fn all_non_null<const N: usize>(&self) -> Result<Option<[ValueBuf; N]>> {
        let mut values = std::array::from_fn(|_| ValueBuf::null());
        for (index, value) in values.iter_mut().enumerate() {
            *value = self.get(index)?;
        }
        Ok(Some(values).filter(|values| !values.iter().any(|value| value.view().is_nullish())))
    }

    /// Nothing if the argument was left out, which is not the same as its giving no value.
    pub(super) fn optional(&self, index: usize) -> Result<Option<ValueBuf>> {
        self.is_given(index).then(|| self.get(index)).transpose()
    }

    pub(super) fn is_given(&self, index: usize) -> bool {
        self.arguments
            .get(index)
            .is_some_and(|given| !matches!(given, Expression::Constant(value) if value.view().is_missing()))
    }

    /// The default if the argument was left out, and nothing if it is null or missing.
    pub(super) fn non_null_or(&self, index: usize, default: impl Into<ValueBuf>) -> Result<Option<ValueBuf>> {
        if self.is_given(index) { self.non_null(index) } else { Ok(Some(default.into())) }
    }

    pub(super) fn each(&self) -> impl Iterator<Item = Result<ValueBuf>> {
        self.arguments.iter().map(|argument| argument.evaluate(self.scope))
    }

    /// The first `count` arguments, which together must stay within the limit for one value.
    pub(super) fn first(&self, count: usize) -> Result<Vec<ValueBuf>> {
        let mut bytes = 0;
        let counted = |value: Result<ValueBuf>| {
            let value = value?;
            bytes += value.view().bytes.len();
            super::check_size(bytes).map(|()| value)
        };
        self.each().take(count).map(counted).collect()
    }

    pub(super) fn expect_array(&self, value: Value, code: i32) -> Result<()> {
        self.expect(value.is_array().then_some(()), "an array", value, code)
    }

    /// Turns the failure to read `value` as what is `wanted` into an error.
    pub(super) fn expect<T>(&self, read: Option<T>, wanted: &str, value: Value, code: i32) -> Result<T> {
        read.ok_or_else(|| error!({ code }, "{} requires {wanted}, found {value} of type {}", self.name, value.kind))
    }

    /// A 32-bit integer. The codes are for a value that is no number, and for one that is not whole or does not fit.
    pub(super) fn integer(&self, value: Value, [not_number, not_whole]: [i32; 2]) -> Result<i64> {
        self.expect(value.number(), "a number", value, not_number)?;
        self.expect(value.small_integer(), "a 32-bit integer", value, not_whole).map(i64::from)
    }
}
