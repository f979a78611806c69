//! A part of a loop's body that is the same for every item is worked out once for each run of the loop. The loops are
//! `$map`, `$filter` and `$reduce`.
//!
//! Invariant: hoisting changes no result and no error. A hoisted part is still evaluated in its place, the first time that
//! it is reached, and only then remembered.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use super::{Expression, Form, Operator, Scope, VALUE_BYTES_MAX, Variable, table::Table};
use crate::{Result, value::ValueBuf, work};

/// One run of a loop.
pub(super) struct Run<'a> {
    outer: Option<&'a Run<'a>>,
    remembered: RefCell<Remembered>,
}

#[derive(Default)]
struct Remembered {
    /// By the address of the expression.
    values: BTreeMap<usize, Rc<Table>>,
    bytes: usize,
}

/// Its arguments are the part, and how many loops outwards from the innermost is the one whose run remembers it.
static HOISTED: Operator =
    Operator::new("$$hoisted", Form::Exactly(2), |call| Ok(recall(call.arguments, call.scope)?.value().into()));

impl<'a> Run<'a> {
    pub(super) fn within(scope: &Scope<'a>) -> Self {
        Self { outer: scope.run, remembered: RefCell::default() }
    }
}

impl Expression {
    /// For a whole expression, around which so many variables are bound.
    pub(super) fn hoist(&mut self, variables: usize) {
        Hoister { variables: vec![0; variables], depth: 0 }.visit(self);
    }

    /// Its value, if it has been hoisted.
    pub(super) fn recalled(&self, scope: &Scope) -> Option<Result<Rc<Table>>> {
        match self {
            Self::Call(operator, arguments) if std::ptr::eq(*operator, &HOISTED) => Some(recall(arguments, scope)),
            _ => None,
        }
    }

    /// Whether it may read the variable that is bound at this distance. A random number may as well, since it differs each time.
    pub(super) fn reads(&self, distance: usize) -> bool {
        work::charge(work::STEP_WORK / 4);
        match self {
            Self::Path(Variable::Bound(read), _) => *read == distance,
            Self::Random(_) => true,
            Self::Constant(_) | Self::Pattern(..) | Self::Path(..) => false,
            Self::Array(items) => items.iter().any(|item| item.reads(distance)),
            Self::Document(fields) => fields.iter().any(|(_, field)| field.reads(distance)),
            Self::Call(operator, arguments) => arguments.iter().enumerate().any(|(place, argument)| {
                let is_body = operator.name == "$let" && place == arguments.len() - 1;
                argument.reads(distance + if is_body { place } else { loop_variables(operator, place) })
            }),
        }
    }
}

fn recall(arguments: &[Expression], scope: &Scope) -> Result<Rc<Table>> {
    let [part, Expression::Constant(outwards)] = arguments else { unreachable!("the hoister gives these arguments") };
    let outwards = outwards.view().integer().unwrap_or_default() as usize;
    work::charge(work::STEP_WORK / 2 + outwards);
    // There is none while constants are being checked.
    let run = std::iter::successors(scope.run, |run| run.outer).nth(outwards);
    let address = std::ptr::from_ref(part).addr();
    if let Some(known) = run.and_then(|run| run.remembered.borrow().values.get(&address).cloned()) {
        return Ok(known);
    }
    work::charge(work::ENTRY_WORK);
    let table = Rc::new(Table::new(part.evaluate(scope)?));
    if let Some(mut remembered) = run.map(|run| run.remembered.borrow_mut())
        && remembered.bytes + table.value().bytes.len() <= VALUE_BYTES_MAX
    {
        remembered.bytes += table.value().bytes.len();
        remembered.values.insert(address, table.clone());
    }
    Ok(table)
}

/// How many variables a loop binds around this argument. Only its body has any.
fn loop_variables(operator: &Operator, place: usize) -> usize {
    match (operator.name, place) {
        ("$map" | "$filter", 1) => 1,
        ("$reduce", 1) => 2,
        _ => 0,
    }
}

/// The loops whose items a value depends on. Bit `n` stands for the one that is inside `n` others.
type Loops = u128;

struct Hoister {
    /// For each variable in scope, outermost first.
    variables: Vec<Loops>,
    /// How many loops are around the expression.
    depth: u32,
}

impl Hoister {
    fn visit(&mut self, expression: &mut Expression) -> Loops {
        work::charge(work::STEP_WORK / 4);
        let (operator, mut parts): (_, Vec<_>) = match expression {
            Expression::Path(Variable::Bound(distance), _) => {
                return self.variables[self.variables.len() - 1 - *distance];
            }
            Expression::Constant(_) | Expression::Pattern(..) | Expression::Path(..) => return 0,
            _ if self.depth == Loops::BITS => return Loops::MAX,
            Expression::Random(_) => return (1 << self.depth) - 1,
            Expression::Array(items) => (None, items.iter_mut().collect()),
            Expression::Document(fields) => (None, fields.iter_mut().map(|(_, field)| field).collect()),
            Expression::Call(operator, arguments) => (Some(*operator), arguments.iter_mut().collect()),
        };
        let (name, count) = (operator.map_or("", |operator| operator.name), parts.len());
        let (mut each, known) = (Vec::with_capacity(count), self.variables.len());
        for (place, part) in parts.iter_mut().enumerate() {
            if name == "$let" && place == count - 1 {
                self.variables.extend(&each);
            }
            each.push(match operator.map_or(0, |operator| loop_variables(operator, place)) {
                0 => self.visit(part),
                variables => self.visit_body(part, variables),
            });
            self.variables.truncate(known);
        }
        let all = each.iter().fold(0, |all, loops| all | loops);
        for (place, (part, loops)) in parts.into_iter().zip(each).enumerate() {
            // One that is as steady as the whole is hoisted with that.
            if level(loops) < level(all) && operator.is_none_or(|operator| loop_variables(operator, place) == 0) {
                let is_searched =
                    matches!((name, place), ("$in", 1) | ("$indexOfArray" | "$arrayElemAt" | "$filter", 0));
                self.wrap(part, loops, is_searched);
            }
        }
        all
    }

    fn visit_body(&mut self, body: &mut Expression, variables: usize) -> Loops {
        let own = 1 << self.depth;
        self.variables.extend(std::iter::repeat_n(own, variables));
        self.depth += 1;
        let loops = self.visit(body);
        self.wrap(body, loops, false);
        self.depth -= 1;
        loops & (own - 1)
    }

    /// A path or a constant costs no more than to recall it, and is worth hoisting only for the `Table`'s sake.
    fn wrap(&self, part: &mut Expression, loops: Loops, is_searched: bool) {
        let is_computed = matches!(part, Expression::Array(_) | Expression::Document(_) | Expression::Call(..));
        if level(loops) < self.depth && (is_computed || is_searched) {
            let outwards = Expression::Constant(ValueBuf::integer((self.depth - 1 - level(loops)).into()));
            *part = Expression::Call(&HOISTED, vec![std::mem::replace(part, Expression::Array(Vec::new())), outwards]);
        }
    }
}

/// How many of the loops around it, from the outermost, must stand still for the value to.
fn level(loops: Loops) -> u32 {
    Loops::BITS - loops.leading_zeros()
}
