//! Serving an `$or` whose branches need different indexes, by one scan for each.
//!
//! Invariant: a document belongs to the first branch that it matches. So each is given once, with no memory of what
//! earlier scans gave, and a scan can go on from any page on any primary.

use bson::RawDocument;

use super::{
    Candidate, Plan,
    choice::{MERGED_RUNS_MAX, Wanted},
};
use crate::{
    Filter, Result, Sort,
    filter::{Condition, Test},
};

#[derive(Clone, Debug)]
pub struct Union {
    /// Its place among the filter's conjuncts.
    conjunct: usize,
}

/// Every page plans every branch again.
const BRANCHES_MAX: usize = 128;
/// Tests beside the `$or` are copied into each branch: so many, each with values of this size in all.
const SHARED_TESTS_MAX: usize = 8;
const SHARED_BYTES_MAX: usize = 1 << 10;

impl Union {
    /// A plan for each branch of one of the filter's `$or`s, if every branch narrows an index, and otherwise than the
    /// plan of the `whole` filter does. Either all of them are sorted, or none is.
    pub fn plan(
        filter: &Filter,
        sort: Option<&Sort>,
        candidates: &[Candidate],
        whole: &Plan,
    ) -> Option<(Self, Vec<Plan>)> {
        let serve = |(conjunct, condition): (usize, &Condition)| {
            let (union, Condition::Or(branches)) = (Self { conjunct }, condition) else { return None };
            let plan = |branch| {
                let filter = &union.branch(filter, branch);
                let is_useful =
                    |plan: &Plan| plan.narrowed && (plan.index, &plan.ranges) != (whole.index, &whole.ranges);
                let plan = [sort, None]
                    .into_iter()
                    .map(|sort| Wanted { filter, sort, first: None }.best(candidates))
                    .find(is_useful)?;
                let is_sorted = plan.merged_fields.is_some() || sort.is_none_or(|sort| sort.fields.is_empty());
                Some(Plan {
                    ordered: is_sorted && plan.merged_fields.is_none(),
                    exact: false,
                    rivals: Vec::new(),
                    ..plan
                })
            };
            let plans = (2..=BRANCHES_MAX).contains(&branches.len()).then(|| (0..branches.len()).map(plan).collect());
            let mut plans: Vec<_> = plans.flatten()?;
            let runs = |plan: &Plan| {
                Some(plan.sorted_runs(candidates[plan.merged_fields.and(plan.index)?].spec.pattern()).count())
            };
            if plans.iter().map(runs).sum::<Option<usize>>().is_none_or(|runs| runs > MERGED_RUNS_MAX) {
                plans.iter_mut().for_each(|plan| plan.merged_fields = None);
            }
            Some((union, plans))
        };
        // One scan of everything is always right.
        filter.collation().bounded(|| Ok(filter.root.conjuncts().iter().enumerate().find_map(serve))).ok()?
    }

    /// As `Candidate::bounds`, for one branch.
    pub fn bounds<'a>(&self, filter: &Filter, branch: usize, index: Candidate<'a>) -> Vec<(&'a str, Vec<String>)> {
        filter.collation().bounded(|| Ok(index.describe(&self.branch(filter, branch)))).unwrap_or_default()
    }

    fn branch(&self, filter: &Filter, branch: usize) -> Condition {
        let conjuncts = filter.root.conjuncts();
        let Condition::Or(branches) = &conjuncts[self.conjunct] else { return Condition::default() };
        let is_small = |condition: &&Condition| {
            let values = match condition {
                Condition::Path(_, Test::Compare(_, value)) => std::slice::from_ref(value),
                Condition::Path(_, Test::In(values, regexes)) if regexes.is_empty() => values,
                _ => return false,
            };
            values
                .iter()
                .try_fold(SHARED_BYTES_MAX, |room, value| room.checked_sub(1 + value.view().bytes.len()))
                .is_some()
        };
        let shared = conjuncts.iter().take(SHARED_TESTS_MAX).filter(is_small);
        [&branches[branch]].into_iter().chain(shared).cloned().collect()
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
