//! An argument that is only looked at need not be copied, which in a loop can cost far more than the looking.

use std::rc::Rc;

use super::{Call, Expression, Holes, Scope, Variable, table::Table};
use crate::{
    Result, path,
    value::{Value, ValueBuf},
    work,
};

pub(super) enum Operand<'a> {
    Borrowed(Value<'a>),
    Computed(ValueBuf),
    Hoisted(Rc<Table>),
}

impl Operand<'_> {
    pub(super) fn view(&self) -> Value<'_> {
        match self {
            Self::Borrowed(value) => *value,
            Self::Computed(value) => value.view(),
            Self::Hoisted(table) => table.value(),
        }
    }

    pub(super) fn len(&self) -> usize {
        if let Self::Hoisted(table) = self { table.len() } else { self.view().len() }
    }

    pub(super) fn item(&self, place: usize) -> Value<'_> {
        if let Self::Hoisted(table) = self { table.item(place) } else { self.view().item(place) }
    }

    /// The first place from `from` on of an item that equals `sought`.
    pub(super) fn find(&self, sought: Value, from: usize) -> Option<usize> {
        let scan = || self.view().items().skip(from).position(|item| item.equals(sought)).map(|place| from + place);
        if let Self::Hoisted(table) = self {
            table.search(None, |order| order.find(sought, from), scan)
        } else {
            scan()
        }
    }
}

impl Expression {
    /// As `evaluate`.
    pub(super) fn operand<'a>(&'a self, scope: &Scope<'a>) -> Result<Operand<'a>> {
        work::charge(work::STEP_WORK / 4);
        let (base, path) = match self {
            Self::Constant(value) => return Ok(Operand::Borrowed(value.view())),
            Self::Path(Variable::Root, path) => (scope.root, path),
            Self::Path(Variable::Bound(distance), path) => (scope.bound(*distance), path),
            _ if let Some(table) = self.recalled(scope) => return table.map(Operand::Hoisted),
            _ => return self.evaluate(scope).map(Operand::Computed),
        };
        let found = match path {
            None => Some(base),
            Some(path) if base.is_document() => {
                Some(path::descend(base, path)).filter(|it| it.1.is_none()).map(|it| it.0)
            }
            Some(_) => None,
        };
        match found.filter(|found| !(found.is_container() && matches!(scope.holes, Holes::Hidden))) {
            Some(found) => Ok(Operand::Borrowed(found)),
            None => self.evaluate(scope).map(Operand::Computed),
        }
    }
}

impl<'a> Call<'a> {
    pub(super) fn operand(&self, index: usize) -> Result<Operand<'a>> {
        self.arguments[index].operand(self.scope)
    }

    /// An array, or nothing if the argument is null or missing.
    pub(super) fn array(&self, index: usize, code: i32) -> Result<Option<Operand<'a>>> {
        let Some(value) = Some(self.operand(index)?).filter(|value| !value.view().is_nullish()) else {
            return Ok(None);
        };
        self.expect_array(value.view(), code)?;
        Ok(Some(value))
    }

    pub(super) fn required_array(&self, index: usize, code: i32) -> Result<Operand<'a>> {
        self.expect(self.array(index, code)?, "an array", Value::NULL, code)
    }
}
