//! Reads: scatter, merge, and hand out in batches.
//!
//! Invariant: a read has one time, across all its groups and all its pages. That time is pinned while pages are to come.

/// As `perform_noted`, for a read that has shown its client nothing until it ends. If its collection is replaced meanwhile, as
/// by `$out`, it starts again on the new one.
macro_rules! perform_read {
    ($operation:ident, $body:expr) => {
        crate::operation::perform_noted!($operation, async {
            let mut tries = 0;
            loop {
                let result = match $body.await {
                    Ok(found) => $operation.make_read_time_safe().await.map(|()| found),
                    failed => failed,
                };
                match result {
                    Err(cause) if tries < 8 && $operation.may_read_again(&cause) => {
                        tries += 1;
                        $operation.renew_epoch();
                    }
                    result => break result,
                }
            }
        })
    };
}

mod aggregate;
mod buffer;
mod commands;
mod cursor;
mod explained;
mod freshness;
mod keepalive;
mod listing;
mod lookup;
mod misses;
mod narrow;
mod results;
mod scan;
mod stored;
mod tail;
mod trim;
mod views;
mod watch;

use waybill_protocol::SessionId;

pub use self::aggregate::NO_COLLECTION;
pub(crate) use self::aggregate::{Aggregation, WriteResults};
pub use self::commands::Find;
use self::cursor::Cursors;
pub use self::cursor::{Batch, Batching};
pub use self::explained::{Explained, Purpose};
use self::keepalive::KeptSessions;
pub use self::listing::Listing;
use self::misses::Misses;
pub(crate) use self::results::shared;
pub(crate) use self::scan::{IndexOrder, Scan, ScanPlan};
pub(crate) use self::stored::whole;
pub use self::watch::StreamStart;
use crate::changes::Changes;
use crate::handle::{handle, own_state};
use crate::runtime::Chores;
use crate::stats::{Counter, Stats};

handle! {
    /// Cursors, and what scans have learnt.
    Reads after Changes
}
own_state!(Reads in read);

#[derive(Default)]
pub(crate) struct Shared {
    cursors: Cursors,
    kept_sessions: KeptSessions,
    misses: Misses,
    narrowed: Counter,
    not_narrowed: Counter,
    read_again: Counter,
    backup_pages: Counter,
    backup_fallbacks: Counter,
}

#[derive(Default)]
pub(crate) struct Local {
    chores: Chores<Chore>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Chore {
    LookForRefreshes,
}

impl Shared {
    pub(crate) fn report(&self, stats: &mut Stats) {
        stats.open_cursors = self.cursors.count();
        stats.change_streams = self.cursors.change_streams();
        stats.reads_narrowed = self.narrowed.get();
        stats.reads_not_narrowed = self.not_narrowed.get();
        stats.pages_read_again = self.read_again.get();
        stats.backup_pages = self.backup_pages.get();
        stats.backup_fallbacks = self.backup_fallbacks.get();
    }
}

impl Reads {
    pub(crate) fn note_session_use(&self, session: SessionId) {
        self.process().kept_sessions.note_use(session, self.now().instant);
    }
}
