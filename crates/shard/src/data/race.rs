//! Choosing between indexes that each narrow a query, by counting their entries side by side.
//!
//! The filter cannot say that `status` matches half of a collection and `customer` ten documents. Whichever index runs
//! out of entries first is the cheapest. If none does soon, the planner's choice stands. Every plan gives the same
//! answer, so nothing but speed rests on this.

use waybill_document::KeyRange;
use waybill_protocol::Timestamp;
use waybill_storage::{Scan, StoreError, Table};

use crate::base::keys::index_prefix;
use crate::data::entries::EntryScan;
use crate::data::search::Search;
use crate::env::budget::{KEYS_PER_ROW, rows_in};
use crate::log::overlay::View;

/// Entries counted in each index. A search that may stop at its first matches cannot afford many.
const ENTRIES_MAX: usize = 1024;
const ENTRIES_MAX_WITH_LIMIT: usize = 64;
/// Each round counts this many times as far as the last, so a race costs a few times the winner's own entries.
const GROWTH: usize = 4;

impl Search {
    /// Only before its first page. Returns the cost, in rows.
    pub(crate) fn race(&mut self, view: View<'_>, time: Timestamp, has_limit: bool) -> Result<usize, StoreError> {
        let [leg] = self.legs() else { return Ok(0) };
        if leg.plan.rivals.is_empty() {
            return Ok(0);
        }
        let reach_max = if has_limit && leg.plan.ordered { ENTRIES_MAX_WITH_LIMIT } else { ENTRIES_MAX };
        let (mut reach, mut counted, mut winner) = (GROWTH, 0, None);
        while winner.is_none() && reach < reach_max {
            reach *= GROWTH;
            // A later plan must do strictly better, since the planner liked it less.
            let mut to_beat = reach;
            for plan in [&leg.plan].into_iter().chain(&leg.plan.rivals) {
                let Some((index, _)) = plan.index.map(|place| self.considered[place]) else { continue };
                let entries = count(view, &index_prefix(self.collection.id(), index), &plan.ranges, time, to_beat)?;
                counted += entries;
                if entries < to_beat {
                    (to_beat, winner) = (entries, Some(plan));
                }
            }
        }
        if let Some(winner) = winner.filter(|winner| winner.index != leg.plan.index) {
            self.adopt(winner.clone());
        }
        Ok(counted / KEYS_PER_ROW)
    }
}

/// Up to `most`. A dead entry counts too, and so does the seek to each range after the first. A long key counts as
/// many.
pub(super) fn count(
    view: View<'_>,
    prefix: &[u8],
    ranges: &[KeyRange],
    time: Timestamp,
    most: usize,
) -> Result<usize, StoreError> {
    let mut entries = ranges.len().saturating_sub(1).min(most);
    for range in ranges {
        if entries == most {
            break;
        }
        let (start, end) = (&[prefix, &range.start].concat(), &[prefix, &range.end].concat());
        let scan = Scan { table: Table::Indexes, start, end, reverse: false, one_document: false };
        let mut scan = EntryScan::new(view, scan, time, ENTRIES_MAX as u32);
        while entries < most
            && let Some((entry, _)) = scan.next()?
        {
            entries = most.min(entries + 1 + rows_in(entry.bytes().len()));
        }
    }
    Ok(entries)
}
