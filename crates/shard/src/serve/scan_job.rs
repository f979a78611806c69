//! A worker's part of a read; see `schedule::workers`.

use std::cell::Cell;

use waybill_storage::Store;

use crate::data::scan::Source;
use crate::env::activity::Activity;
use crate::log::overlay::View;
use crate::schedule::prefetch::{Cached, wait_for_misses};
use crate::schedule::workers::{Found, PageWork, ScanJob, Scanned};
use crate::serve::read;

impl ScanJob {
    /// `store` must show all that the node has been told is applied, at each read. `activity` is this thread's own.
    pub fn run(self, store: &dyn Store, activity: &Activity) -> Scanned {
        let (is_long, ticket, term) = (self.is_long(), self.ticket, self.requester.term);
        let PageWork { mut admitted, read, bookmark, offer, seen, staged, documents } = *self.work;
        activity.begin("a read", Some(admitted.search.collection.clone()), Some(self.requester));
        let (cached, seen) = (offer.may_miss.then(|| Cached::new(store, 0)).flatten(), Cell::new(seen));
        let view = View::new(cached.as_ref().map_or(store, |cached| cached), &staged, &seen);
        let source = Source { view, documents: &documents, own: None, time: admitted.time, rows_max: offer.rows_max };
        let outcome = wait_for_misses(read::page(source, &read, &mut admitted.search, bookmark), cached);
        activity.end();
        Scanned { ticket, term, is_long, found: Box::new(Found { admitted, seen: seen.get(), outcome }) }
    }
}
