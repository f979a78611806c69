//! Checking that a transaction's first pages miss no write from before it began; see `operation::catch_up`.
//!
//! The check covers the whole query, so the later pages need none.

use futures::future::try_join;
use waybill_document::Code;
use waybill_protocol::{ReadTime, Rule};

use super::{Pages, Scan};
use crate::error::{Fault, is_transient};
use crate::operation::{Operation, Unlocked};
use crate::runtime::in_box;

impl Scan {
    /// In a transaction, the groups are probed meanwhile.
    pub(super) async fn first_pages_and_answers(
        &mut self,
        operation: &Operation,
        time: ReadTime,
    ) -> Result<Pages, Fault> {
        if !operation.must_cover_earlier_writes() {
            return self.first_pages(operation, time).await;
        }
        let (route, groups) = (self.route.clone(), self.parts().0);
        // A read can get past a stale route, where a probe only fails.
        let heard = async { Ok(operation.hear_each(&route, &groups).await) };
        let (heard, pages) = in_box(|| try_join(heard, self.first_pages(operation, time))).await?;
        heard?;
        Ok(pages)
    }

    /// If it moves the snapshot, the scan must be planned again, since the ranges may be elsewhere by then.
    pub(super) async fn keep_if_current(
        &self,
        operation: &mut Operation,
        pages: Result<Pages, Fault>,
    ) -> Result<Pages, Fault> {
        let may_be_outdated = match &pages {
            Ok(_) => true,
            Err(Fault::Failed(cause)) if cause.code == Code::SnapshotUnavailable => operation.moves_freely(),
            Err(fault) => matches!(fault, Fault::Failed(cause) if !is_transient(cause.code)),
        };
        let Some(transaction) =
            operation.transaction().filter(|_| may_be_outdated && Rule::CheckReadsAreCurrent.holds())
        else {
            return pages;
        };
        let unlocked = self.streams.iter().enumerate().filter_map(|(place, stream)| {
            let (group, fetched) = (stream.group, pages.as_ref().ok().map(|pages| &pages[place]));
            let limit = fetched.and_then(|it| self.limit_of(stream, &it.page));
            let limit = transaction.checkable_limit(group, limit);
            let unlocked = Unlocked { group, query: &self.plan.query, limit, is_error: fetched.is_none() };
            fetched.is_none_or(|it| !it.is_current).then_some(unlocked)
        });
        let unlocked: Vec<_> = unlocked.collect();
        if !unlocked.is_empty() && !in_box(|| operation.are_current(&self.route, &unlocked)).await? {
            Box::pin(operation.catch_up(&self.parts().0)).await?;
            return Err(Fault::Moved);
        }
        operation.note_snapshot_used();
        pages
    }
}
