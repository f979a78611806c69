//! A worker's part of a read, or of a move; see `schedule::workers`.

use std::cell::Cell;

use waybill_storage::Store;

use crate::data::range_read::RangeRead;
use crate::data::scan::Source;
use crate::env::activity::{Activity, Requester};
use crate::log::overlay::View;
use crate::schedule::prefetch::{Cached, wait_for_misses};
use crate::schedule::workers::{Found, PageWork, ScanJob, Scanned, Scanning, Work};
use crate::serve::read;

impl ScanJob {
    /// `store` must show all that the node has been told is applied, at each read. `activity` is this thread's own.
    pub fn run(self, store: &dyn Store, activity: &Activity) -> Scanned {
        let (is_long, ticket, term) = (self.is_long(), self.ticket, self.requester.term);
        let found = match self.work {
            Work::Page(work) => read_page(store, activity, self.requester, *work),
            Work::Range(work) => read_range(store, activity, self.requester, *work),
        };
        activity.end();
        Scanned { ticket, term, is_long, found }
    }
}

fn read_page(store: &dyn Store, activity: &Activity, requester: Requester, work: PageWork) -> Scanning {
    let PageWork { mut admitted, read, bookmark, offer, seen, staged, documents } = work;
    activity.begin("a read", Some(admitted.search.collection.clone()), Some(requester));
    let (cached, seen) = (offer.may_miss.then(|| Cached::new(store, 0)).flatten(), Cell::new(seen));
    let view = View::new(cached.as_ref().map_or(store, |cached| cached), &staged, &seen);
    let source = Source { view, documents: &documents, own: None, time: admitted.time, rows_max: offer.rows_max };
    let outcome = wait_for_misses(read::page(source, &read, &mut admitted.search, bookmark), cached);
    Scanning::Done(Box::new(Found { admitted, seen: seen.get(), outcome }))
}

fn read_range(store: &dyn Store, activity: &Activity, requester: Requester, work: RangeRead) -> Scanning {
    activity.begin("moving a range", Some(work.collection.clone()), Some(requester));
    let cached = work.may_miss.then(|| Cached::new(store, work.limits.rows)).flatten();
    let batch = work.run(cached.as_ref().map_or(store, |cached| cached));
    Scanning::RangeDone(Box::new((work.from, wait_for_misses(batch.map_err(Into::into), cached))))
}
