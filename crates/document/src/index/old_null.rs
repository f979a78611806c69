//! Partial indexes that were built when a filter's null also matched `undefined`.
//!
//! Invariant: a document has the same entries in an index for as long as the index lasts. A write works out from the old
//! version which entries to delete, so a change of rule would strand some, and a unique index would refuse their keys for
//! ever. A partial filter has no negation, so the old rule only adds documents, and each query's own filter drops them.

use crate::{
    Result,
    filter::{Condition, Test},
    value::{Kind, Kinds, Value},
};

/// Whether the two rules differ for this partial filter.
pub(super) fn tests_for_null(condition: &Condition) -> bool {
    match condition {
        Condition::And(parts) | Condition::Or(parts) => parts.iter().any(tests_for_null),
        Condition::Path(_, Test::Compare(comparison, value)) => {
            value.kind() == Kind::Null && comparison.accepts(std::cmp::Ordering::Equal)
        }
        Condition::Path(_, Test::In(values, _)) => {
            values.binary_search_by(|listed| listed.view().compare(Value::NULL)).is_ok()
        }
        _ => false,
    }
}

/// By the old rule.
pub(super) fn matches(condition: &Condition, document: Value) -> Result<bool> {
    match condition {
        Condition::And(parts) | Condition::Or(parts) => {
            let decisive = matches!(condition, Condition::Or(_));
            for part in parts {
                if matches(part, document)? == decisive {
                    return Ok(decisive);
                }
            }
            Ok(!decisive)
        }
        Condition::Path(path, _) if tests_for_null(condition) => {
            let is_undefined = Condition::Path(path.clone(), Test::Type(Kinds(vec![Kind::Undefined])));
            Ok(condition.matches(document)? || is_undefined.matches(document)?)
        }
        _ => condition.matches(document),
    }
}
