//! Asking each of many groups for only its likely share of a limit.
//!
//! The first 20 rows of 60 groups seldom include more than three from any one. So each is asked for four, as a complete
//! query with that limit, and its last row bounds all that it left out. A group whose rows are used up before the limit
//! is reached is asked again in full.
//!
//! Invariant: the first `limit` rows of the merge are those that untrimmed pages would have given, ties included.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use waybill_document::{Sort, trusted};
use waybill_protocol::{Page, Yield};

use super::scan::ScanPlan;
use crate::error::Cause;

/// How many rows to ask each group for, if that is fewer than usual. Matches that are spread at random give each a
/// Poisson share, and `margin` is how many standard deviations to allow above its mean.
pub(super) fn trimmed_limit(plan: &ScanPlan, groups: usize, margin: f64) -> Option<u32> {
    let limit = plan.limit.filter(|_| matches!(plan.yields, Yield::Documents | Yield::Projected(_)))?;
    let mean = limit as f64 / groups as f64;
    // A small mean has a longer tail than its deviation suggests.
    let rows = (mean + margin * (mean.sqrt() + 0.4)).ceil() as u32;
    Some(rows.max(1)).filter(|&rows| u64::from(rows) < limit && rows <= plan.first_page)
}

/// The places of the pages that the merge would use up before it had `limit` rows.
pub(super) fn used_up(pages: &[&Page], sort: Option<&Sort>, limit: u64) -> Result<Vec<usize>, Cause> {
    // Without a sort, groups follow one another.
    let head = |place: usize, row: usize| -> Result<_, Cause> {
        let Some(document) = pages[place].documents.get(row) else { return Ok(None) };
        let key = sort.map(|sort| sort.key(trusted(document))).transpose()?;
        Ok(Some(Reverse((key, place, row))))
    };
    let heads = (0..pages.len()).filter_map(|place| head(place, 0).transpose());
    let (mut heads, mut used_up) = (heads.collect::<Result<BinaryHeap<_>, _>>()?, Vec::new());
    // The last row of the answer may as well be the last of its page.
    for _ in 1..limit {
        let Some(Reverse((_, place, row))) = heads.pop() else { break };
        match head(place, row + 1)? {
            Some(next) => heads.push(next),
            None => used_up.push(place),
        }
    }
    Ok(used_up)
}

#[cfg(test)]
mod tests {
    use waybill_protocol::Query;

    use super::*;

    #[test]
    fn a_share_is_asked_for_only_where_it_is_less_than_the_limit_and_fits_a_page() {
        let rows = |limit, groups| {
            let query = Query { filter: Default::default(), sort: None, hint: None };
            trimmed_limit(&ScanPlan { query, yields: Yield::Documents, limit, first_page: 101 }, groups, 3.5)
        };
        assert_eq!([1, 5, 60, 300].map(|groups| rows(Some(20), groups)), [None, Some(13), Some(4), Some(3)]);
        assert_eq!(
            [None, Some(1), Some(1000), Some(10_000)].map(|limit| rows(limit, 60)),
            [None, None, Some(33), None]
        );
    }
}
