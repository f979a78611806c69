//! Serving an `$or` whose branches need different indexes, by one scan for each.
//!
//! Invariant: a document belongs to the first branch that it matches. So each is given once, with no memory of what
//! earlier scans gave, and a scan can go on from any page on any primary.

use bson::RawDocument;

use super::{Candidate, Plan, plan::best};
use crate::{Filter, Result, Sort, filter::Condition};

#[derive(Clone, Debug)]
pub struct Union {
    /// Its place among the filter's conjuncts.
    conjunct: usize,
}

/// Every page plans every branch again.
const BRANCHES_MAX: usize = 128;

impl Union {
    /// A plan for each branch of one of the filter's `$or`s, if every branch narrows an index. It is worth asking when
    /// the filter as a whole narrows none.
    pub fn plan(filter: &Filter, sort: Option<&Sort>, candidates: &[Candidate]) -> Option<(Self, Vec<Plan>)> {
        let ordered = sort.is_none_or(|sort| sort.fields.is_empty());
        let serve = |(conjunct, condition): (usize, &Condition)| {
            let Condition::Or(branches) = condition else { return None };
            let plan = |branch| Some(Plan { ordered, ..best(branch, None, candidates) }).filter(|plan| plan.narrowed);
            let plans = (2..=BRANCHES_MAX).contains(&branches.len()).then(|| branches.iter().map(plan).collect());
            Some((Self { conjunct }, plans.flatten()?))
        };
        // One scan of everything is always right.
        filter.collation().bounded(|| Ok(filter.root.conjuncts().iter().enumerate().find_map(serve))).ok()?
    }

    /// Whether a document that matches the filter should be given by this branch's scan.
    pub fn assigns(&self, filter: &Filter, document: &RawDocument, branch: usize) -> Result<bool> {
        filter.collation().bounded(|| {
            let Condition::Or(branches) = &filter.root.conjuncts()[self.conjunct] else { return Ok(false) };
            let tested = filter.as_tested(document)?;
            for (place, condition) in branches.iter().enumerate().take(branch + 1) {
                if condition.matches_stored(tested.as_deref().unwrap_or(document))? {
                    return Ok(place == branch);
                }
            }
            Ok(false)
        })
    }
}
