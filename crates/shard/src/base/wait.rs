//! What a request can wait for, and what it keeps while it does.

use std::hash::Hash;

use bytes::Bytes;
use waybill_protocol::{Attempt, Document, Instant, Sample, StatementResult, Timestamp, TransactionId};
use waybill_storage::Miss;

use crate::base::keys::DocumentKey;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum LockKey {
    Document(DocumentKey),
    /// One key of a unique index.
    Unique(Bytes),
    /// One statement of a retryable write, which a prepared transaction is carrying out.
    Receipt(TransactionId, u32),
    /// A prepared transaction's place in the order of increments. The next in that order waits on it.
    Turn(Attempt),
}

#[derive(Clone, Debug)]
pub(crate) enum Wait {
    /// For the outcome of the prepared transaction that holds this lock.
    ToRead(LockKey),
    ToWrite(LockKey),
    Until(Instant),
    /// For the thread, with this rank; see `env::budget`.
    Backlog(Instant),
    /// For these rows to be brought into memory; see `prefetch`.
    Disk(Vec<Miss>),
    /// For room on its link; see `reply_buffers`.
    Link(Need),
    /// For a secondary to have answered; see `dating`.
    Round(Round),
    /// For its turn with the workers, and then for the page that one is reading; see `workers`.
    FreeWorker,
    Worker,
}

/// Names one spell of waiting.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Ticket(pub(crate) u64);

/// What a request needs room for.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Need {
    LargePage,
    Run,
}

/// Counts one primary's checks that it still leads, from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Round(pub u64);

/// What a request keeps from one run to the next.
#[derive(Default)]
pub(crate) struct Progress {
    /// When it first ran, no transaction prepared above this could have been acknowledged.
    pub(crate) arrival_time: Option<Timestamp>,
    pub(crate) read_time: Option<Timestamp>,
    pub(crate) results: Vec<StatementResult>,
    /// The claim that the write carried has been staged. Its claim replicas may move from then on, and take it with them.
    pub(crate) is_claimed: bool,
    pub(crate) last_statement_logged: bool,
    /// The last statement inserted into a capped collection, which may still be past its cap.
    pub(crate) must_trim: bool,
    pub(crate) sweep: Option<Box<Sweep>>,
    /// How often the present statement's match had gone by the end of its sweep.
    pub(crate) sweeps_lost: u32,
    /// Of a request that lists sessions to adopt or to bar.
    pub(crate) sessions_done: usize,
    /// Of a migration's batch, counting its departures.
    pub(crate) documents_done: usize,
    pub(crate) surveyed: Option<Box<Surveyed>>,
    /// When a write outside a transaction first met a lock, a decision began to wait for its turn, or a recipient for its members.
    pub(crate) first_blocked: Option<Instant>,
    pub(crate) round: Option<Round>,
}

/// What the earlier slices of a survey's step have found.
#[derive(Default)]
pub(crate) struct Surveyed {
    pub(crate) samples: Vec<Sample>,
    pub(crate) bytes: u64,
    pub(crate) cost: usize,
    pub(crate) resume: Option<Bytes>,
}

/// How far an upsert has searched a capped collection.
#[derive(Clone, Default)]
pub(crate) struct Sweep {
    /// The one time that it reads at, until it has passed every document that was there then.
    pub(crate) time: Option<Timestamp>,
    pub(crate) next_position: Option<i64>,
    /// The first match so far, and its `{_id}`.
    pub(crate) first: Option<(Rank, Document)>,
}

/// Where a match comes in the order that its upsert asks for.
#[derive(Clone)]
pub(crate) struct Rank {
    pub(crate) sort_key: Vec<u8>,
    /// Its entry in the hinted index, if there is one.
    pub(crate) entry: Option<(Vec<u8>, DocumentKey)>,
}
