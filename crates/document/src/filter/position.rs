//! Which array item the positional operator `$` stands for.
//!
//! When several conditions each match an item, MongoDB's answer is a by-product of how it runs a filter: the last one
//! to run wins. It first sorts them by kind and then by path, so `{$gt: 1, $lt: 5}` means the first item above 1, in
//! whichever order it is written. Applications rest on that, so this does the same, for updates and projections alike.
//! Nothing under an `$or` or a negation has a position, unless the `$or` is simplified away first.

use std::cmp::Ordering;

use super::{Comparison, Condition, Test};
use crate::{Result, expression::Scope, work};

/// `None` unless the document matches.
pub(super) fn find(filter: &Condition, scope: &Scope) -> Result<Option<usize>> {
    let mut simplified = simplify(filter);
    sort(&mut simplified);
    let mut position = None;
    let matched = simplified.evaluate(scope, &mut position)?;
    Ok(position.filter(|_| matched))
}

/// An equivalent condition, in the form in which MongoDB runs it.
fn simplify(condition: &Condition) -> Condition {
    work::charge(work::ENTRY_WORK);
    match condition {
        Condition::And(conditions) => match conditions.iter().map(simplify).collect() {
            Condition::And(conditions) if conditions.iter().any(Condition::is_never) => Condition::Or(Vec::new()),
            other => other,
        },
        Condition::Or(conditions) => simplify_or(conditions),
        Condition::Not(condition) => simplify(condition).negated(),
        Condition::Path(_, Test::In(values, regexes)) if values.is_empty() && regexes.is_empty() => {
            Condition::Or(Vec::new())
        }
        Condition::Path(path, test) => {
            work::charge_copy(path.len());
            Condition::Path(path.clone(), simplify_test(test))
        }
        // It sets no position, and a router could not test it.
        Condition::Special(_) => Condition::default(),
        other => other.clone(),
    }
}

fn simplify_test(test: &Test) -> Test {
    work::charge(match test {
        Test::In(_, regexes) => work::STEP_WORK * regexes.len(),
        Test::Bits { positions, .. } => positions.len(),
        Test::Type(kinds) => kinds.0.len(),
        _ => 0,
    });
    match test {
        Test::In(values, regexes) if values.is_empty() && regexes.len() == 1 => Test::Regex(regexes[0].clone()),
        Test::ItemMatches(condition) => Test::ItemMatches(Box::new(simplify(condition))),
        Test::ItemPasses(condition) => Test::ItemPasses(Box::new(simplify(condition))),
        other => other.clone(),
    }
}

fn simplify_or(conditions: &[Condition]) -> Condition {
    let mut branches = Vec::new();
    for condition in conditions {
        match simplify(condition) {
            Condition::Or(nested) => branches.extend(nested),
            other => branches.push(other),
        }
    }
    as_in(&branches).unwrap_or_else(|| Condition::any_of(branches))
}

/// An `$or` of equalities and regular expressions on one path is an `$in`.
fn as_in(branches: &[Condition]) -> Option<Condition> {
    let [Condition::Path(shared, _), _, ..] = branches else { return None };
    let (mut values, mut regexes) = (Vec::new(), Vec::new());
    for branch in branches {
        match branch {
            Condition::Path(path, _) if path != shared => return None,
            Condition::Path(_, Test::Compare(Comparison::Eq, value)) if value.view().regex().is_none() => {
                values.push(value.clone())
            }
            Condition::Path(_, Test::Regex(regex)) => regexes.push(regex.clone()),
            _ => return None,
        }
    }
    crate::collation::sort_list(&mut values, |it| it.view());
    Some(Condition::Path(shared.clone(), Test::In(values, regexes)))
}

fn sort(condition: &mut Condition) {
    match condition {
        Condition::And(parts) | Condition::Or(parts) => {
            parts.iter_mut().for_each(sort);
            parts.sort_by(compare);
        }
        Condition::Not(part) | Condition::Path(_, Test::ItemMatches(part) | Test::ItemPasses(part)) => sort(part),
        _ => {}
    }
}

fn compare(a: &Condition, b: &Condition) -> Ordering {
    let ((a_kind, a_path, a_parts), (b_kind, b_path, b_parts)) = (sort_key(a), sort_key(b));
    work::charge(work::STEP_WORK + a_path.len() / 32);
    (a_kind, a_path).cmp(&(b_kind, b_path)).then_with(|| {
        let mut parts = a_parts.iter().zip(b_parts).map(|(a, b)| compare(a, b));
        parts.find(|order| order.is_ne()).unwrap_or(a_parts.len().cmp(&b_parts.len()))
    })
}

/// The condition's place among MongoDB's kinds, its path, and the conditions within it.
fn sort_key(condition: &Condition) -> (u8, &str, &[Condition]) {
    match condition {
        Condition::And(parts) => (0, "", parts),
        Condition::Or(parts) => (1, "", parts),
        Condition::Path(path, Test::ItemMatches(part)) => (2, path, std::slice::from_ref(part)),
        Condition::Path(path, Test::ItemPasses(parts)) => (3, path, parts.conjuncts()),
        Condition::Path(path, Test::Size(_)) => (4, path, &[]),
        Condition::Path(path, Test::Compare(Comparison::Eq, _) | Test::All(_)) => (5, path, &[]),
        Condition::Path(path, Test::Compare(Comparison::Lte, _)) => (6, path, &[]),
        Condition::Path(path, Test::Compare(Comparison::Lt, _)) => (7, path, &[]),
        Condition::Path(path, Test::Compare(Comparison::Gt, _)) => (8, path, &[]),
        Condition::Path(path, Test::Compare(Comparison::Gte, _)) => (9, path, &[]),
        Condition::Path(path, Test::Regex(_)) => (10, path, &[]),
        Condition::Path(path, Test::Mod { .. }) => (11, path, &[]),
        Condition::Path(path, Test::Exists) => (12, path, &[]),
        Condition::Path(path, Test::In(..)) => (13, path, &[]),
        Condition::Path(path, Test::Bits { set, all, .. }) => (14 + 2 * u8::from(!all) + u8::from(!set), path, &[]),
        Condition::Not(part) => (18, "", std::slice::from_ref(part)),
        Condition::Path(path, Test::Type(_) | Test::Geo(_)) => (19, path, &[]),
        Condition::Expression(_) | Condition::Schema { .. } | Condition::Special(_) => (20, "", &[]),
    }
}
