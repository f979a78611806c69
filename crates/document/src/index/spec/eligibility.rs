//! Whether an index that leaves documents out may serve a query.

use super::IndexSpec;
use crate::{
    filter::{Condition, Test},
    index::{bounds, implication::implies},
    key,
    value::Value,
};

impl IndexSpec {
    /// Whether a scan of this index finds every document that matches.
    pub(in crate::index) fn holds_all(&self, condition: &Condition, multikey: bool) -> bool {
        let is_present = |path: &str| {
            let absent = [key::of(Value::NULL), key::of(if multikey { Value::UNDEFINED } else { Value::NULL })];
            let limited = bounds::intervals(condition, path, multikey).is_some_and(|intervals| {
                !intervals.iter().any(|interval| absent.iter().any(|key| interval.range.contains(key)))
            });
            limited || implies(condition, &Condition::Path(path.into(), Test::Exists))
        };
        let holds_present = || !(multikey && self.would_seek_absent_key(condition));
        let has_keys = match &self.special {
            Some(special) => special.serves(condition, multikey),
            None => !self.sparse || self.pattern.paths().any(is_present) && holds_present(),
        };
        has_keys
            && self.partial.as_ref().is_none_or(|it| it.compiled().is_ok_and(|filter| implies(condition, &filter.root)))
    }

    /// Whether a hint may force it. Only a sparse or a partial index may then leave matches out.
    pub(in crate::index) fn takes_hint(&self, condition: &Condition) -> bool {
        self.special().is_none_or(|special| self.keyed(condition, |condition| special.takes_hint(condition)))
    }

    /// Whether a scan would count on the key of an array's item that has none of the fields. A sparse index leaves that key
    /// out, even if it has the same document's others.
    fn would_seek_absent_key(&self, condition: &Condition) -> bool {
        let mut absent = Vec::new();
        self.pattern.listed().iter().for_each(|field| field.append(Value::MISSING, &mut absent));
        let scan = bounds::Scan::new(self.pattern.listed(), condition, true);
        (scan.listed > 0 || scan.bounded) && scan.ranges.iter().any(|range| range.contains(&absent))
    }
}
