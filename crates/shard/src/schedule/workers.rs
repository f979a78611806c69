//! Pages that are read away from the primary's thread.
//!
//! Once a read has been admitted, nothing that it could find at its time can change. So a worker may read its page at
//! any later moment, beside whatever is being staged. The request is parked meanwhile, and then runs again with the page.
//!
//! Invariant: a page is used only if its time is still readable and its collection is as it was, since rows may
//! otherwise have been removed under it. `serve::read` checks both. No parked request holds a page.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use waybill_protocol::{Expiry, Instant, Page, Read, ReadTime, Request, Term, Timestamp};

use crate::base::halt::Result;
use crate::base::keys::DocumentKey;
use crate::base::wait::{Ticket, Wait};
use crate::data::documents::Documents;
use crate::data::kept_pages::Candidacy;
use crate::data::range_read::{RangeBatch, RangePlace, RangeRead};
use crate::data::scan::Searched;
use crate::data::search::{Bookmark, Search};
use crate::env::Env;
use crate::env::activity::Requester;
use crate::log::overlay::EntryNumber;
use crate::log::staged::StagedRows;
use crate::schedule::task::Task;

/// How many of each kind may be with the workers. Further long reads queue, and short ones stay on the thread.
const LONG_MAX: usize = 16;
const SHORT_MAX: usize = 64;
/// A later page takes this many slices' worth of rows, since it holds nobody up.
const SLICES_PER_LONG_PAGE: u32 = 8;

/// One page of a read, or one batch of a moving range. Call `run` on any thread, and hand the result back.
pub struct ScanJob {
    pub(crate) ticket: Ticket,
    pub(crate) requester: Requester,
    pub(crate) work: Work,
}

pub(crate) enum Work {
    Page(Box<PageWork>),
    Range(Box<RangeRead>),
}

/// What a `ScanJob` found.
pub struct Scanned {
    pub(crate) ticket: Ticket,
    pub(crate) term: Term,
    pub(crate) is_long: bool,
    /// `Done` or `RangeDone`.
    pub(crate) found: Scanning,
}

/// A search whose answer at `time` can no longer change.
pub(crate) struct Admitted {
    pub(crate) search: Search,
    pub(crate) time: Timestamp,
    /// No prepared write can change it by then.
    pub(crate) clear_through: Timestamp,
    pub(crate) candidacy: Option<Candidacy>,
}

pub(crate) struct PageWork {
    pub(crate) admitted: Admitted,
    pub(crate) read: Read,
    pub(crate) bookmark: Option<Bookmark>,
    pub(crate) offer: Offer,
    pub(crate) seen: EntryNumber,
    pub(crate) staged: Arc<StagedRows>,
    pub(crate) documents: Arc<Documents>,
}

pub(crate) struct Found {
    pub(crate) admitted: Admitted,
    pub(crate) seen: EntryNumber,
    pub(crate) outcome: Result<PageRead>,
}

pub(crate) struct PageRead {
    pub(crate) page: Page,
    pub(crate) searched: Searched,
    pub(crate) pinned: Option<DocumentKey>,
    /// The whole cost.
    pub(crate) rows: usize,
}

/// The terms on which a worker would read a page.
#[derive(Clone, Copy)]
pub(crate) struct Offer {
    pub(crate) rows_max: u32,
    /// Otherwise it waits for the disk; see `prefetch`.
    pub(crate) may_miss: bool,
}

/// Where a request stands with the workers.
#[derive(Default)]
pub(crate) enum Scanning {
    #[default]
    No,
    Offered(Offer),
    Accepted(Work),
    Done(Box<Found>),
    RangeDone(Box<(RangePlace, Result<RangeBatch>)>),
    /// Its collection changed under a worker, and might do so every time.
    NotAgain,
}

#[derive(Default)]
pub(crate) struct Workers {
    unsent: VecDeque<ScanJob>,
    /// Short and long, including those of requests that have been cancelled.
    running: [usize; 2],
    /// Long reads, by arrival.
    queue: BTreeSet<(Instant, Ticket)>,
    /// The scan that last waited for the disk, until its next page comes. All of a scan's pages have one time.
    cold_scan: Option<ReadTime>,
}

impl ScanJob {
    /// A move has an assured pace, so it should not queue behind clients' long reads.
    pub fn is_for_move(&self) -> bool {
        matches!(self.work, Work::Range(_))
    }

    /// A long one takes tens of milliseconds, and no short one should wait behind it.
    pub fn is_long(&self) -> bool {
        match &self.work {
            Work::Page(page) => page.read.resume.is_some(),
            Work::Range(_) => true,
        }
    }
}

impl std::fmt::Debug for ScanJob {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("ScanJob").field(&self.requester).finish()
    }
}

impl Workers {
    /// A transaction may hold locks, so it does not queue.
    pub(super) fn hold_back(&self, env: &Env, task: &Task) -> Option<Wait> {
        eligible(env, task).filter(|read| read.resume.is_some() && read.transaction.is_none())?;
        let is_first = self.queue.first().is_none_or(|&(first, _)| task.arrived <= first);
        (!is_first || !self.has_room(true)).then_some(Wait::FreeWorker)
    }

    /// A first page is worth the crossing only if the thread is busy, which its draft shows.
    pub(crate) fn offer(&mut self, env: &Env, task: &mut Task, may_miss: bool) {
        let Some((is_long, time)) = eligible(env, task).map(|read| (read.resume.is_some(), read.time)) else { return };
        // A page from the disk is only one slice long, and would cross twice for each miss. That is worth it only to spare
        // live requests.
        let is_cold = is_long && (task.parks.has_missed() || self.cold_scan.take_if(|cold| *cold == time).is_some());
        if is_cold && !env.is_busy() {
            return;
        }
        if self.has_room(is_long) && (is_long || task.drafts.is_unsearched()) {
            let rows_max = match is_long {
                // After each miss, a page is read again from its start.
                true if task.parks.has_missed() => env.config().rows_per_turn,
                true => env.config().rows_per_turn.saturating_mul(SLICES_PER_LONG_PAGE),
                false => env.first_page_rows(),
            };
            task.scanning = Scanning::Offered(Offer { rows_max, may_miss });
        }
    }

    /// For every request that is parked.
    pub(super) fn note_parked(&mut self, env: &mut Env, task: &mut Task, wait: &Wait, ticket: Ticket) {
        if let (Request::Read(Read { resume: Some(_), time, .. }), Wait::Disk(_)) = (&task.request, wait) {
            self.cold_scan = Some(*time);
        }
        match (std::mem::take(&mut task.scanning), wait) {
            (Scanning::Accepted(work), Wait::Worker) => {
                let job = ScanJob { ticket, requester: Requester { id: task.id, term: env.term() }, work };
                env.counters_mut().worker_pages += 1;
                self.running[usize::from(job.is_long())] += 1;
                self.unsent.push_back(job);
            }
            (_, Wait::Worker) => panic!("{:?} would wait for a worker that has no job", task.id),
            (_, Wait::FreeWorker) => drop(self.queue.insert((task.arrived, ticket))),
            (Scanning::NotAgain, _) => task.scanning = Scanning::NotAgain,
            _ => {}
        }
    }

    pub(super) fn dequeue(&mut self, place: (Instant, Ticket)) {
        self.queue.remove(&place);
    }

    pub(super) fn first_with_room(&self) -> Option<Ticket> {
        self.queue.first().filter(|_| self.has_room(true)).map(|&(_, ticket)| ticket)
    }

    pub(super) fn poll(&mut self) -> Option<ScanJob> {
        self.unsent.pop_front()
    }

    pub(super) fn end(&mut self, scanned: &Scanned) {
        self.running[usize::from(scanned.is_long)] -= 1;
    }

    fn has_room(&self, is_long: bool) -> bool {
        self.running[usize::from(is_long)] < if is_long { LONG_MAX } else { SHORT_MAX }
    }
}

/// Expiry stays on the thread, where its share is measured.
fn eligible<'a>(env: &Env, task: &'a Task) -> Option<&'a Read> {
    let (Request::Read(read), Scanning::No) = (&task.request, &task.scanning) else { return None };
    (env.config().has_workers && Expiry::of(&read.query).is_none()).then_some(read)
}
