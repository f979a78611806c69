//! What each kind of request asks of a primary, and how urgently. Routers and primaries decide by this one table what gives way under load.
//!
//! Invariant: a request that ends a transaction is never held back, queued or shed, since others may be waiting for its locks.
//!
//! Transactions' statements have a head start. Under overload each would otherwise queue behind thousands of other
//! requests while its transaction held locks, until the busy documents served nobody and throughput halved.

use super::{CommitRequest, DefinitionRequest, GlobalRequest, Request};
use crate::{CollectionId, ReadTime, RouterMessage, WriteScope};

/// A longer batch is a bulk job.
const SHORT_BATCH: usize = 16;

#[derive(Clone, Copy, Debug)]
pub struct Demand {
    work: Work,
    urgency: Urgency,
    staging: Staging,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Work {
    /// A read or a write that continues nothing which has begun in its group.
    New,
    /// A later page of a read, or a later statement of a transaction.
    Continuing,
    /// Entries for a global index, which come ahead of a write.
    Posting,
    /// Votes, decisions, claims, and the running of the cluster.
    Control,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Urgency {
    /// It goes past the primary's backlog.
    Immediate,
    HeadStart,
    Ordinary,
}

/// Which limit on a primary's overlay applies to a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Staging {
    /// It stages nothing, or is never shed.
    Unlimited,
    /// It may fill the overlay, since it or its command may hold locks.
    WholeOverlay,
    /// It is a write outside any transaction, so it has only this collection's share.
    ShareOf(CollectionId),
}

impl Request {
    #[inline]
    pub fn demand(&self) -> Demand {
        use DefinitionRequest::{Measure, TallyAt, TallyNow};
        let new_if = |is_new| if is_new { Work::New } else { Work::Continuing };
        let head_start_if = |is_urgent| if is_urgent { Urgency::HeadStart } else { Urgency::Ordinary };
        let (work, urgency, staging) = match self {
            Self::Read(read) => (
                new_if(read.resume.is_none() && read.transaction.is_none_or(|it| it.sequence == 0)),
                head_start_if(read.resume.is_none() && matches!(read.time, ReadTime::At(_))),
                Staging::Unlimited,
            ),
            Self::Write(write) => match write.scope {
                WriteScope::Alone { .. } | WriteScope::Claiming { .. } | WriteScope::Cleared { .. } => {
                    (Work::New, Urgency::Ordinary, Staging::ShareOf(write.collection.id))
                }
                WriteScope::Transaction { participation, .. } => (
                    new_if(participation.sequence == 0),
                    head_start_if(write.statements.len() <= SHORT_BATCH),
                    Staging::WholeOverlay,
                ),
            },
            Self::Global(GlobalRequest::Post(_) | GlobalRequest::PostGains(_)) => {
                (Work::Posting, Urgency::Immediate, Staging::WholeOverlay)
            }
            Self::Global(GlobalRequest::CheckKeys(_)) => (Work::Continuing, Urgency::HeadStart, Staging::Unlimited),
            Self::Global(GlobalRequest::ListKeys(_)) => (Work::Control, Urgency::Ordinary, Staging::Unlimited),
            Self::Definition(Measure(_) | TallyNow(_) | TallyAt(_)) => {
                (Work::Control, Urgency::Ordinary, Staging::Unlimited)
            }
            _ => (Work::Control, Urgency::Immediate, Staging::Unlimited),
        };
        let demand = Demand { work, urgency, staging };
        assert!(demand.queues() || !demand.is_statement(), "{demand:?} is counted in a backlog that it goes past");
        demand
    }
}

impl RouterMessage {
    /// Whether it and its reply may wait on a busy link, for a part of a round trip, to share a packet. A transaction's
    /// requests never do, since it has a dozen trips to make, and may hold locks meanwhile.
    pub fn is_patient(&self) -> bool {
        match self {
            Self::Request { request: Request::Commit(CommitRequest::Claim(claim)), .. } => claim.is_for_write(),
            Self::Request { request: Request::Read(read), .. } if read.transaction.is_some() => false,
            Self::Request { request, .. } => request.demand().is_new() && !request.demand().is_urgent(),
            _ => false,
        }
    }
}

impl Demand {
    /// Whether its wait for a primary's thread shows routers that the group is full.
    pub fn is_new(self) -> bool {
        self.work == Work::New
    }

    /// Whether it is a read or a write. Those are cancelled when nobody waits, and are spread out when resent.
    pub fn is_statement(self) -> bool {
        matches!(self.work, Work::New | Work::Continuing)
    }

    /// Whether a primary that is short of memory may refuse it.
    pub fn may_shed(self) -> bool {
        self.work != Work::Control
    }

    /// Whether it takes its turn in a primary's backlog.
    pub fn queues(self) -> bool {
        self.urgency != Urgency::Immediate
    }

    /// Whether it goes ahead of ordinary work that has not waited long.
    pub fn is_urgent(self) -> bool {
        self.urgency != Urgency::Ordinary
    }

    pub fn staging(self) -> Staging {
        self.staging
    }
}
