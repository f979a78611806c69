//! Whether a rule can be checked on every outcome of several increments, by checking it on a few.

use std::collections::BTreeSet;

use super::{Condition, Test};
use crate::path;

/// What increments do to a top-level field.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FieldChange {
    AddedTo,
    Assigned,
}

impl Condition {
    /// See `Validator::is_settled_by_extremes`.
    pub(crate) fn is_settled_by_extremes(&self, changes: &[(&str, FieldChange)]) -> bool {
        match self {
            Self::And(conditions) => return conditions.iter().all(|it| it.is_settled_by_extremes(changes)),
            Self::Schema { schema, .. } => return schema.is_settled_by_extremes(changes),
            _ => {}
        }
        let mut names = BTreeSet::new();
        self.paths(&mut |path| names.extend([path::split(path).0]))
            && match changes.iter().find(|(name, _)| names.contains(name)) {
                None => true,
                Some((_, FieldChange::Assigned)) => names.len() == 1,
                Some((name, FieldChange::AddedTo)) => {
                    matches!(self, Self::Path(path, Test::Compare(..) | Test::Type(_) | Test::Exists) if **path == **name)
                }
            }
    }
}

#[test]
fn extremes_settle_only_a_rule_that_has_no_gaps_and_judges_each_changing_field_apart() {
    use bson::{RawDocumentBuf, rawdoc};

    let changes = [("balance", FieldChange::AddedTo), ("note", FieldChange::Assigned)];
    let is_settled = |rule: &RawDocumentBuf| crate::Filter::parse(rule).unwrap().root.is_settled_by_extremes(&changes);
    let of_balance = |schema| rawdoc! { "$jsonSchema": { "required": ["note"], "properties": { "balance": schema } } };
    for rule in [
        rawdoc! { "balance": { "$gte": 0, "$lt": 9, "$type": "decimal" }, "note": { "$in": ["a", "b"] } },
        rawdoc! { "$or": [{ "owner": "a" }, { "kind": 2 }], "$expr": { "$lt": ["$opened", "$closed"] } },
        of_balance(rawdoc! { "bsonType": "int", "minimum": 0, "allOf": [{ "maximum": 9, "multipleOf": 3 }] }),
        rawdoc! { "$jsonSchema": { "properties": { "balance": {}, "note": { "enum": [1] } }, "additionalProperties": false } },
    ] {
        assert!(is_settled(&rule), "{rule:?}");
    }
    for rule in [
        rawdoc! { "balance": { "$ne": 5 } },
        rawdoc! { "balance": { "$in": [1, 3] } },
        rawdoc! { "$or": [{ "balance": { "$lt": 1 } }, { "balance": { "$gt": 3 } }] },
        rawdoc! { "$or": [{ "note": "a" }, { "owner": "a" }] },
        rawdoc! { "$expr": { "$lt": ["$balance", "$limit"] } },
        rawdoc! { "$expr": { "$ne": ["$$ROOT", 1] } },
        of_balance(rawdoc! { "enum": [1, 3] }),
        of_balance(rawdoc! { "allOf": [{ "not": { "minimum": 2, "maximum": 2 } }] }),
        rawdoc! { "$jsonSchema": { "patternProperties": { "^b": { "enum": [1, 3] } } } },
        rawdoc! { "$jsonSchema": { "additionalProperties": { "enum": [1, 3] } } },
        rawdoc! { "$jsonSchema": { "maxProperties": 3 } },
        rawdoc! { "$jsonSchema": { "dependencies": { "note": ["owner"] } } },
    ] {
        assert!(!is_settled(&rule), "{rule:?}");
    }
}
