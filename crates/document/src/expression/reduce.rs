//! `$reduce`. A body that adds to `$$value` would copy all of it for each item. The operators that do so are associative,
//! so their operands are gathered, and joined many at a time.
//!
//! Invariant: the result and any error are those of evaluating the body for each item. Only operands of the type that the
//! operator wants are put off, and anything else is done in its turn.

use std::collections::BTreeSet;

use super::{Call, Expression, Operator, Scope, VALUE_BYTES_MAX, Variable, hoisting::Run};
use crate::{
    Result, key,
    value::{Kind, Value, ValueBuf},
    work,
};

/// A shorter input is not worth a plan.
const PLANNED_BYTES_MIN: usize = 128;
/// Operands wait until they outweigh both this and the value, so a union of many repeats stays small.
const GATHERED_BYTES_MIN: usize = 64 << 10;
/// The distance of `$$value`.
const VALUE: usize = 0;

pub(super) fn reduce(call: &Call) -> Result<ValueBuf> {
    let array = or_null!(call.array(0, 40080)?);
    let (body, run) = (&call.arguments[1], Run::within(call.scope));
    let step = if array.view().bytes.len() < PLANNED_BYTES_MIN { Step::Other(body) } else { Step::of(body) };
    let (mut total, scope) = (Total::new(call.get(2)?), call.scope.running(&run));
    for item in array.view().items() {
        total.take(&step, item, &scope)?;
    }
    total.settle(&scope)?;
    Ok(total.value)
}

/// What a body does to the value.
enum Step<'a> {
    Keep,
    /// The value is the argument at `place`, and no other reads it.
    Extend {
        whole: &'a Expression,
        operator: &'static Operator,
        arguments: &'a [Expression],
        place: usize,
    },
    Choose(Condition<'a>, Box<[Step<'a>; 2]>),
    Other(&'a Expression),
}

enum Condition<'a> {
    /// It does not read the value.
    Plain(&'a Expression),
    /// The whole `$in`, and what it seeks in the value.
    Contains(&'a Expression, &'a Expression),
    Not(Box<Condition<'a>>),
}

fn is_value(expression: &Expression) -> bool {
    matches!(expression, Expression::Path(Variable::Bound(VALUE), None))
}

/// The type that it joins.
fn joined_by(operator: &Operator) -> Option<Kind> {
    match operator.name {
        "$concatArrays" | "$setUnion" => Some(Kind::Array),
        "$mergeObjects" => Some(Kind::Document),
        "$concat" => Some(Kind::String),
        _ => None,
    }
}

impl<'a> Step<'a> {
    fn of(whole: &'a Expression) -> Self {
        let Expression::Call(operator, arguments) = whole else {
            return if is_value(whole) { Self::Keep } else { Self::Other(whole) };
        };
        if let ("$cond", [condition, then, otherwise]) = (operator.name, &arguments[..])
            && let Some(condition) = Condition::of(condition)
        {
            return Self::Choose(condition, Box::new([Self::of(then), Self::of(otherwise)]));
        }
        let mut readers = arguments.iter().enumerate().filter(|(_, argument)| argument.reads(VALUE));
        match (readers.next(), readers.next()) {
            (Some((place, only)), None) if is_value(only) && arguments.len() > 1 && joined_by(operator).is_some() => {
                Self::Extend { whole, operator, arguments, place }
            }
            _ => Self::Other(whole),
        }
    }
}

impl<'a> Condition<'a> {
    fn of(whole: &'a Expression) -> Option<Self> {
        if !whole.reads(VALUE) {
            return Some(Self::Plain(whole));
        }
        let Expression::Call(operator, arguments) = whole else { return None };
        match (operator.name, &arguments[..]) {
            ("$in", [sought, list]) if is_value(list) && !sought.reads(VALUE) => Some(Self::Contains(whole, sought)),
            ("$not", [inner]) => Some(Self::Not(Box::new(Self::of(inner)?))),
            _ => None,
        }
    }
}

/// `$$value`, as an operator's result for some operands around `value`.
struct Total {
    value: ValueBuf,
    operator: Option<&'static Operator>,
    /// The nearest first.
    before: Vec<ValueBuf>,
    after: Vec<ValueBuf>,
    bytes: usize,
    /// The keys of all the items, once a condition has asked for one.
    members: Option<BTreeSet<Vec<u8>>>,
    /// Whether the last step that changed the value only extended it, so that `members` is likely to last.
    is_growing: bool,
}

impl Total {
    fn new(value: ValueBuf) -> Self {
        Self {
            value,
            operator: None,
            before: Vec::new(),
            after: Vec::new(),
            bytes: 0,
            members: None,
            is_growing: false,
        }
    }

    fn take(&mut self, step: &Step, item: Value, scope: &Scope) -> Result<()> {
        match step {
            Step::Keep => Ok(()),
            Step::Choose(condition, steps) => {
                let holds = self.holds(condition, item, scope)?;
                self.take(&steps[usize::from(!holds)], item, scope)
            }
            Step::Extend { operator, arguments, place, .. }
                if self.extend(operator, arguments, *place, item, scope)? =>
            {
                Ok(())
            }
            Step::Extend { whole, .. } | Step::Other(whole) => {
                *self = Self::new(self.evaluate(whole, item, scope)?);
                Ok(())
            }
        }
    }

    fn holds(&mut self, condition: &Condition, item: Value, scope: &Scope) -> Result<bool> {
        let unread = [item, Value::MISSING];
        Ok(match condition {
            Condition::Plain(whole) => whole.evaluate(&scope.bind(&unread))?.view().is_true(),
            Condition::Not(inner) => !self.holds(inner, item, scope)?,
            Condition::Contains(_, sought) if self.is_growing && self.value.view().is_array() => {
                let sought = key::of(sought.operand(&scope.bind(&unread))?.view());
                let parts = self.before.iter().chain([&self.value]).chain(&self.after);
                let all = || parts.flat_map(|part| part.view().items()).map(key::of).collect();
                self.members.get_or_insert_with(all).contains(&sought)
            }
            Condition::Contains(whole, _) => self.evaluate(whole, item, scope)?.view().is_true(),
        })
    }

    /// Returns false, and adds nothing, if some operand is not of the operator's type.
    fn extend(
        &mut self,
        operator: &'static Operator,
        arguments: &[Expression],
        place: usize,
        item: Value,
        scope: &Scope,
    ) -> Result<bool> {
        let (kind, unread, mut operands) = (self.value.kind(), [item, Value::MISSING], Vec::new());
        if joined_by(operator) != Some(kind) {
            return Ok(false);
        }
        if self.operator.is_some_and(|last| last.name != operator.name) {
            self.settle(scope)?;
        }
        for argument in arguments[..place].iter().chain(&arguments[place + 1..]) {
            work::charge(work::ENTRY_WORK);
            let operand = argument.evaluate(&scope.bind(&unread))?;
            self.bytes += operand.view().bytes.len();
            let is_joinable = operand.kind() == kind || kind == Kind::Document && operand.view().is_nullish();
            if !is_joinable || self.bytes + self.value.view().bytes.len() > VALUE_BYTES_MAX {
                return Ok(false);
            }
            operands.push(operand);
        }
        if let Some(members) = &mut self.members {
            members.extend(operands.iter().flat_map(|operand| operand.view().items()).map(key::of));
        }
        self.after.extend(operands.drain(place..));
        self.before.extend(operands.into_iter().rev());
        (self.operator, self.is_growing) = (Some(operator), true);
        if self.bytes > self.value.view().bytes.len().max(GATHERED_BYTES_MIN) {
            self.settle(scope)?;
        }
        Ok(true)
    }

    fn evaluate(&mut self, expression: &Expression, item: Value, scope: &Scope) -> Result<ValueBuf> {
        self.settle(scope)?;
        expression.evaluate(&scope.bind(&[item, self.value.view()]))
    }

    fn settle(&mut self, scope: &Scope) -> Result<()> {
        let Some(operator) = self.operator.take() else { return Ok(()) };
        let value = std::mem::replace(&mut self.value, ValueBuf::missing());
        let operands = self.before.drain(..).rev().chain([value]).chain(self.after.drain(..));
        self.value = Expression::Call(operator, operands.map(Expression::Constant).collect()).evaluate(scope)?;
        self.bytes = 0;
        Ok(())
    }
}
