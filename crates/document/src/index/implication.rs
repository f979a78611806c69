//! Whether one condition guarantees another, which decides if a sparse or partial index holds every match. "No" is
//! always a safe answer.

use std::cmp::Ordering;

use crate::{
    filter::{Comparison, Condition, Test},
    value::{Kind, Kinds, Value},
    work,
};

pub(super) fn implies(given: &Condition, wanted: &Condition) -> bool {
    work::charge(8);
    match (given, wanted) {
        (_, Condition::And(all)) => all.iter().all(|wanted| implies(given, wanted)),
        (Condition::Or(any), _) => any.iter().all(|given| implies(given, wanted)),
        (_, Condition::Or(any)) if any.iter().any(|wanted| implies(given, wanted)) => true,
        (Condition::And(all), _) => all.iter().any(|given| implies(given, wanted)),
        (Condition::Path(a, given), Condition::Path(b, wanted)) => a == b && test_implies(given, wanted),
        _ => false,
    }
}

fn test_implies(given: &Test, wanted: &Test) -> bool {
    let passes = |test: &Test, value: Value| test.passes(value, &mut None).ok();
    // Equal values can differ in type, and null also stands for absence.
    let equal_values_pass = |value: Value| match wanted {
        Test::Compare(..) | Test::In(..) => {
            passes(wanted, value) == Some(true)
                && (value.kind != Kind::Null || passes(wanted, Value::MISSING) == Some(true))
        }
        _ => false,
    };
    match (given, wanted) {
        (_, Test::Exists) => passes(given, Value::MISSING) == Some(false),
        (Test::Type(given), Test::Type(wanted)) => given.0.iter().all(|&kind| wanted.contains(kind)),
        (Test::Compare(Comparison::Eq, value), Test::Type(wanted)) => is_always_of(value.view(), wanted),
        (Test::Compare(Comparison::Eq, value), _) => equal_values_pass(value.view()),
        (Test::In(values, regexes), _) => {
            // Each is sought in the index's own list, and a stored filter has the whole allowance.
            regexes.is_empty()
                && crate::collation::sparing(usize::MAX, || values.iter().all(|value| equal_values_pass(value.view())))
        }
        (Test::Compare(given, a), Test::Compare(wanted, b)) => {
            let (a, b) = (a.view(), b.view());
            let same_side =
                [Ordering::Less, Ordering::Greater].iter().any(|&side| given.accepts(side) && wanted.accepts(side));
            let order = a.compare(b);
            let comparable = a.kind.rank() == b.kind.rank() && !a.is_nan() && !b.is_nan();
            same_side && comparable && (wanted.accepts(order) || order.is_eq() && given == wanted)
        }
        _ => false,
    }
}

/// Whether every value equal to this one has one of these types.
fn is_always_of(value: Value, kinds: &Kinds) -> bool {
    match value.kind {
        Kind::Null => false,
        Kind::String | Kind::Symbol => kinds.contains(Kind::String) && kinds.contains(Kind::Symbol),
        _ if value.number().is_some() => Kinds::NUMBERS.iter().all(|&kind| kinds.contains(kind)),
        kind => kinds.contains(kind),
    }
}
