//! Expressions and the holes that removed fields leave: see `pipeline/holes.rs`.
//!
//! Invariant: only a *carrier* is given an argument with holes. Any other operator gets plain BSON, so a new one needs no
//! care. A carrier passes documents on, and looks into them only by `get`, `compare`, `key` or `Display`, which all pass over
//! holes, or by code of its own that does.

use super::{Expression, Form, Operator, Scope};
use crate::{
    Result,
    value::{Value, ValueBuf},
    work,
};

#[derive(Clone, Copy)]
pub(super) enum Holes<'a> {
    /// The scope has none, and none is made. This is its root with any that it had, for `$setField` to fill.
    Beside(Value<'a>),
    /// The root, the variables and the result may have them.
    Kept,
    /// Likewise, but they are taken out of the result.
    Hidden,
}

/// Stands above the carriers that lead down to a `$setField`, which needs holes even where nothing else does.
static KEEPING_HOLES: Operator = Operator::new("$$keepingHoles", Form::Exactly(1), |call| match call.scope.holes {
    Holes::Beside(root) => call.arguments[0].evaluate(&Scope { root, holes: Holes::Hidden, ..*call.scope }),
    Holes::Kept | Holes::Hidden => call.get(0),
});

impl Operator {
    pub(super) fn is_carrier(&self) -> bool {
        matches!(
            self.name,
            "$$keepingHoles" | "$$hoisted" | "$cond" | "$ifNull" | "$switch" | "$let" | "$map" | "$filter" | "$reduce"
        ) || matches!(self.name, "$arrayElemAt" | "$first" | "$last" | "$firstN" | "$lastN" | "$slice" | "$zip")
            || matches!(
                self.name,
                "$concatArrays" | "$reverseArray" | "$sortArray" | "$min" | "$max" | "$minN" | "$maxN"
            )
            || matches!(self.name, "$setUnion" | "$setIntersection" | "$setDifference" | "$mergeObjects")
            || matches!(self.name, "$getField" | "$setField" | "$unsetField" | "$objectToArray" | "$arrayToObject")
    }
}

impl<'a> Scope<'a> {
    /// Given the root with its holes.
    pub(crate) fn beside(self, root: Value<'a>) -> Self {
        Self { holes: Holes::Beside(root), ..self }
    }

    pub(super) fn leaves_holes(&self) -> bool {
        matches!(self.holes, Holes::Kept)
    }
}

impl Expression {
    /// As `evaluate`, with the holes that it makes, or copies from `root`, which is the scope's with its holes.
    pub(crate) fn evaluate_with_holes(&self, scope: &Scope, root: Value) -> Result<ValueBuf> {
        if root.bytes.len() == scope.root.bytes.len() && !self.may_leave_holes() {
            return self.evaluate(scope);
        }
        self.evaluate(&Scope { root, holes: Holes::Kept, ..*scope })
    }

    pub(super) fn evaluate_hiding_holes(&self, scope: &Scope) -> Result<ValueBuf> {
        let value = self.compute(&Scope { holes: Holes::Kept, ..*scope })?;
        if !value.view().is_container() || matches!(self, Self::Constant(_)) {
            return Ok(value);
        }
        Ok(ValueBuf::new(value.kind(), &[value.view().without_holes().as_bytes()]))
    }

    /// Whether it may make a hole where its input has none.
    pub(crate) fn may_leave_holes(&self) -> bool {
        work::charge(work::STEP_WORK / 4);
        match self {
            Self::Constant(_) | Self::Pattern(..) | Self::Path(..) | Self::Random(_) => false,
            Self::Document(_) => true,
            Self::Call(operator, _) if matches!(operator.name, "$setField" | "$unsetField") => true,
            Self::Array(parts) | Self::Call(_, parts) => parts.iter().any(Self::may_leave_holes),
        }
    }

    /// Whether its very value may depend on a hole.
    pub(crate) fn may_fill_holes(&self) -> bool {
        work::charge(work::STEP_WORK / 4);
        match self {
            Self::Constant(_) | Self::Pattern(..) | Self::Path(..) | Self::Random(_) => false,
            Self::Document(fields) => fields.iter().any(|(_, field)| field.may_fill_holes()),
            Self::Call(operator, _) if operator.name == "$setField" => true,
            Self::Array(parts) | Self::Call(_, parts) => parts.iter().any(Self::may_fill_holes),
        }
    }

    /// For a whole expression. Only carriers bind variables, so none is bound where holes begin to be kept.
    pub(super) fn keep_holes_for_filling(&mut self) {
        match self {
            Self::Constant(_) | Self::Pattern(..) | Self::Path(..) | Self::Random(_) => {}
            Self::Document(fields) => fields.iter_mut().for_each(|(_, field)| field.keep_holes_for_filling()),
            Self::Call(operator, _) if operator.is_carrier() => {
                if self.may_fill_holes() {
                    *self = Self::Call(&KEEPING_HOLES, vec![std::mem::replace(self, Self::Array(Vec::new()))]);
                }
            }
            Self::Array(parts) | Self::Call(_, parts) => parts.iter_mut().for_each(Self::keep_holes_for_filling),
        }
    }
}
