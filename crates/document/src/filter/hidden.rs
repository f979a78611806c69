//! Keeping a client's conditions from the fields that Waybill adds to documents: measures, and positions.
//!
//! An expression cannot see a measure through `$$ROOT` either, since `metadata::Rewriter` takes them out of that.

use super::Condition;
use crate::{Cap, path, value::Value};

impl Condition {
    /// For documents that may have been given their measures.
    pub(crate) fn overlook_measures(&mut self) {
        self.each_test(&mut |test| {
            if let Self::Schema { overlooks_measures, .. } = test {
                *overlooks_measures = true;
            }
        });
    }

    /// A test of the position becomes what it would give without one, so that no plan goes by that either.
    pub(super) fn overlook_positions(&mut self) {
        self.each_test(&mut |test| {
            if matches!(test, Self::Path(path, _) if path::is_within(path, Cap::POSITION)) {
                let holds = crate::work::bounded(|| test.matches(Value::EMPTY_DOCUMENT)) == Ok(true);
                *test = if holds { Self::And(Vec::new()) } else { Self::Or(Vec::new()) };
            }
        });
    }

    fn each_test(&mut self, visit: &mut dyn FnMut(&mut Self)) {
        match self {
            Self::And(parts) | Self::Or(parts) => parts.iter_mut().for_each(|part| part.each_test(visit)),
            Self::Not(part) => part.each_test(visit),
            test => visit(test),
        }
    }
}
