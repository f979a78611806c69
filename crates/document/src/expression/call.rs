//! What an operator is, and what it is given.

use super::{Expression, Scope, parse::Parser};
use crate::{
    Result,
    value::{Value, ValueBuf},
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
pub(super) struct Names {
    /// Each name, with the code for its absence, or `OPTIONAL`.
    pub names: &'static [(&'static str, i32)],
    pub not_document: i32,
    pub unknown_name: i32,
}

pub(super) const OPTIONAL: i32 = 0;

impl Operator {
    pub(super) const fn new(name: &'static str, form: Form, evaluate: fn(&Call) -> Result<ValueBuf>) -> Self {
        Self { name, form, evaluate }
    }
}

impl Names {
    pub(super) const fn new(names: &'static [(&'static str, i32)], not_document: i32, unknown_name: i32) -> Self {
        Self { names, not_document, unknown_name }
    }

    /// The arguments in the order of `names`, with those left out missing.
    pub(super) fn read<'a>(&self, operator: &str, operand: Value<'a>) -> Result<Vec<Value<'a>>> {
        ensure!(operand.is_document(), self.not_document, "{operator} only supports an object as its argument");
        for (name, _) in operand.fields() {
            let known = self.names.iter().any(|(known, _)| *known == name);
            ensure!(known, self.unknown_name, "Unrecognized parameter to {operator}: {name}");
        }
        let argument = |&(name, absent): &(&str, i32)| {
            let value = operand.get(name);
            ensure!(absent == OPTIONAL || !value.is_missing(), { absent }, "Missing '{name}' parameter to {operator}");
            Ok(value)
        };
        self.names.iter().map(argument).collect()
    }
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

    /// Nothing if the argument was left out, which is not the same as its giving no value.
    pub(super) fn optional(&self, index: usize) -> Result<Option<ValueBuf>> {
        match self.arguments.get(index) {
            Some(Expression::Constant(value)) if value.view().is_missing() => Ok(None),
            argument => argument.map(|argument| argument.evaluate(self.scope)).transpose(),
        }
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
}
