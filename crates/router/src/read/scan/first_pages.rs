//! A scan's first pages, which settle its time.
//!
//! A fresh read lets each group pick its own time, and each says since when its page has been the same. The latest of
//! those is the scan's time. A page read at or after it is good as it is; only a group that read earlier is asked
//! again. To make that rare, they all stay as near to the router's time as the writes allow that they had acknowledged
//! when the request arrived, however long it then waits.

use smallvec::smallvec;
use waybill_document::trusted;
use waybill_protocol::{ReadTime, Rule};

use super::{Pages, Scan};
use crate::error::{Cause, Fault};
use crate::operation::Operation;
use crate::read::trim;

impl Scan {
    pub(super) async fn first_pages(&mut self, operation: &Operation, mut time: ReadTime) -> Result<Pages, Fault> {
        // A write would only have to search again, if it were given documents that have since changed.
        if let ReadTime::Fresh { floor } = time
            && (self.streams.len() > 1 || self.narrowed_by.is_some())
            && !self.plan.yields.is_ids()
            // A group is sure to have the tally only of its present.
            && !(trusted(&self.plan.query.filter).is_empty() && self.plan.yields.needs().only_counts)
        {
            time = ReadTime::EarliestFresh { floor };
        }
        let mut pages: Pages = match self.streams.len() {
            1 => smallvec![self.read(operation, 0, time).await?],
            count => self.read_each(operation, &Vec::from_iter(0..count), time).await?.into(),
        };
        loop {
            let changed_at = pages.iter().map(|it| it.page.unchanged_since).max().unwrap_or_default();
            // Rows that were trimmed off may have changed later still, so a fresh read that wants them must settle anew.
            time = time.no_earlier_than(changed_at);
            self.time = time.floor();
            let early: Vec<_> = (0..pages.len()).filter(|&place| pages[place].page.time < self.time).collect();
            if !early.is_empty() {
                operation.worker.process().read_again.add(early.len() as u64);
            }
            self.read_again(operation, &mut pages, &early, ReadTime::At(self.time)).await?;
            let short = self.trimmed_too_far(&pages)?;
            if short.is_empty() {
                return Ok(pages);
            }
            short.iter().for_each(|&place| self.streams[place].trimmed_limit = None);
            self.read_again(operation, &mut pages, &short, time).await?;
        }
    }

    pub(super) async fn read_again(
        &self,
        operation: &Operation,
        pages: &mut Pages,
        places: &[usize],
        time: ReadTime,
    ) -> Result<(), Fault> {
        if !places.is_empty() {
            let again = self.read_each(operation, places, time).await?;
            places.iter().zip(again).for_each(|(&place, page)| pages[place] = page);
        }
        Ok(())
    }

    /// The places of the pages that may have left out part of the answer.
    fn trimmed_too_far(&self, pages: &Pages) -> Result<Vec<usize>, Cause> {
        let is_trimmed = |&place: &usize| self.streams[place].was_trimmed(&pages[place].page);
        if !(0..pages.len()).any(|place| is_trimmed(&place)) || !Rule::RefillTrimmedPages.holds() {
            return Ok(Vec::new());
        }
        let rows: Vec<_> = pages.iter().map(|fetched| &fetched.page).collect();
        let used_up = trim::used_up(&rows, self.sort.as_ref(), self.plan.limit.unwrap_or(u64::MAX))?;
        Ok(used_up.into_iter().filter(is_trimmed).collect())
    }
}
