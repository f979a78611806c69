//! Using keys of one collation for a query of another: they serve every test that compares no string.

use super::Field;
use crate::{
    Collation,
    filter::{Condition, Test},
    value::ValueBuf,
    work,
};

/// `condition` is under the current collation. Runs `task` under `keys`, with a condition that holds of all its matches,
/// and perhaps of more.
pub(super) fn under<T>(
    keys: Collation,
    fields: &[Field],
    condition: &Condition,
    task: impl FnOnce(&Condition) -> T,
) -> T {
    if keys == Collation::current() {
        return task(condition);
    }
    let weaker = without_strings(condition, fields);
    keys.apply(|| task(&weaker))
}

fn without_strings(condition: &Condition, fields: &[Field]) -> Condition {
    work::charge(work::ENTRY_WORK);
    let weaken = |condition| without_strings(condition, fields);
    let are_free = |values: &[ValueBuf]| {
        work::charge(values.iter().map(|value| work::STEP_WORK + value.view().bytes.len()).sum());
        !values.iter().any(|value| value.view().is_collatable())
    };
    let is_free = match condition {
        Condition::And(conditions) => return conditions.iter().map(weaken).collect(),
        Condition::Or(conditions) => return Condition::Or(conditions.iter().map(weaken).collect()),
        Condition::Path(path, test) => match test {
            Test::ItemMatches(inner) => return Condition::Path(path.clone(), Test::ItemMatches(weaken(inner).into())),
            Test::ItemPasses(inner) => return Condition::Path(path.clone(), Test::ItemPasses(weaken(inner).into())),
            Test::Compare(_, value) => are_free(std::slice::from_ref(value)),
            Test::In(values, _) | Test::All(values) => are_free(values),
            _ => true,
        },
        Condition::Expression(expression) => {
            fields.iter().filter_map(|field| expression.required_values(&field.path)).all(|values| are_free(&values))
        }
        Condition::Special(_) => true,
        _ => false,
    };
    if is_free { condition.clone() } else { Condition::default() }
}
