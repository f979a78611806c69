//! What each kind of request asks of a primary, and how urgently.
//!
//! Transactions' statements go to the front. Under overload each would otherwise queue behind thousands of other
//! requests while its transaction held locks, until the busy documents served nobody and throughput halved.

use std::time::Duration;

use waybill_protocol::{CollectionId, DefinitionRequest, GlobalRequest, Instant, ReadTime, Request, WriteScope};

/// Other work that has waited this long goes ahead of transactions, so it cannot starve.
const HEAD_START: Duration = Duration::from_secs(1);
/// A longer batch is a bulk job.
const SHORT_BATCH: usize = 16;

pub(super) struct Demand {
    pub(super) is_write: bool,
    /// Absent in a transaction, which may hold locks.
    pub(super) writes_alone_to: Option<CollectionId>,
}

impl Demand {
    /// `None` for a request that is never shed.
    pub(super) fn of(request: &Request) -> Option<Self> {
        let writes_alone_to = match request {
            Request::Write(write) => matches!(write.scope, WriteScope::Alone { .. }).then_some(write.collection.id),
            Request::Read(_) | Request::Global(GlobalRequest::Post(_)) => None,
            _ => return None,
        };
        Some(Self { is_write: !matches!(request, Request::Read(_)), writes_alone_to })
    }
}

/// Whether it takes its turn in the backlog. Votes and decisions do not, since others are waiting for their locks.
pub(crate) fn queues(request: &Request) -> bool {
    use DefinitionRequest::{Measure, TallyAt, TallyNow};
    matches!(request, Request::Read(_) | Request::Write(_) | Request::Definition(Measure(_) | TallyNow(_) | TallyAt(_)))
}

/// Lower goes first. Work that has had a slice already takes its place behind what has come since.
pub(crate) fn backlog_rank(request: &Request, now: Instant) -> Instant {
    let is_urgent = match request {
        Request::Write(write) => {
            write.statements.len() <= SHORT_BATCH && matches!(write.scope, WriteScope::Transaction { .. })
        }
        Request::Read(read) => read.resume.is_none() && matches!(read.time, ReadTime::At(_)),
        other => !queues(other),
    };
    if is_urgent { now } else { now + HEAD_START }
}
