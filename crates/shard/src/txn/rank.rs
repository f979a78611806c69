//! Who goes first for a lock, and who wins if two may be deadlocked. No answer rests on it.
//!
//! A transaction's *rank* is its age, with two corrections. Each is bounded, so nobody starves.
//!
//! - One that has a busy document to itself gets a head start, since a whole queue waits for as long as it does.
//! - By age alone, increments, which could all share a document, would alternate with writers that need it alone, and pass
//!   in twos and threes. So the increments of each stretch of time count as being as old as its start, and pass as one
//!   *priority batch*. The longer they have waited, the longer the stretch. Every group draws the stretches alike, so a priority batch that
//!   has one document is also first in line for the next.

use std::ops::RangeInclusive;
use std::time::Duration;

use waybill_protocol::{Request, Statement, Timestamp, Write, WriteScope};

use crate::data::increment::{Increment, Roles};

/// Within these, twice its age. If it were ever less than a stretch, it could lose to a priority batch that was waiting
/// for it.
const HEAD_START: RangeInclusive<Duration> = Duration::from_millis(500)..=Duration::from_secs(4);
/// Powers of two, so that a longer stretch is made of shorter ones.
const STRETCH_MS_MIN: u64 = 128;
const STRETCH_MS_MAX: u64 = 1024;
/// A priority batch keeps its order of age, in this fraction of its stretch.
const SQUEEZE: u32 = 128;
/// Larger requests are not looked through.
const STATEMENTS_MAX: usize = 8;
const STATEMENT_BYTES_MAX: usize = 4 << 10;

/// Lower goes first. A write outside a transaction takes no time, so it goes with the increments.
pub(crate) fn rank(request: &Request, now: Timestamp) -> Timestamp {
    match request {
        Request::Write(Write { scope: WriteScope::Transaction { age, contended, .. }, .. }) => {
            age.before(head_start(*age, *contended, now))
        }
        _ => in_stretch(now, STRETCH_MS_MIN),
    }
}

/// The rank in the same priority batch of one who came this much later.
pub(crate) fn behind(rank: Timestamp, by: Duration) -> Timestamp {
    rank.after(by / SQUEEZE)
}

/// The rank of the request's priority batch, if it belongs in one that is ahead of its `present` rank. `belongs` gives
/// `is_all_increments`.
pub(crate) fn priority_batch(
    request: &Request,
    present: Timestamp,
    now: Timestamp,
    belongs: impl FnOnce(&Request) -> bool,
) -> Option<Timestamp> {
    let Request::Write(Write { scope, .. }) = request else { return None };
    let WriteScope::Transaction { age, contended, may_share: true, .. } = scope else { return None };
    let waited_ms = now.to_unix().saturating_sub(age.to_unix()).as_millis() as u64;
    let stretch_ms = waited_ms.clamp(STRETCH_MS_MIN, STRETCH_MS_MAX).next_power_of_two();
    let rank = in_stretch(*age, stretch_ms).before(head_start(*age, *contended, now));
    (rank < present && belongs(request)).then_some(rank)
}

/// Whether it is a transaction's, and all its statements could share their documents.
pub(crate) fn is_all_increments(request: &Request) -> bool {
    matches!(request, Request::Write(Write { scope: WriteScope::Transaction { may_share: true, .. }, statements, .. })
        if statements.len() <= STATEMENTS_MAX && statements.iter().all(is_increment))
}

fn in_stretch(age: Timestamp, stretch_ms: u64) -> Timestamp {
    let start = Duration::from_millis(age.to_unix().as_millis() as u64 / stretch_ms * stretch_ms);
    behind(Timestamp::from_unix(start), age.to_unix() - start)
}

fn head_start(age: Timestamp, contended: bool, now: Timestamp) -> Duration {
    let waited = now.to_unix().saturating_sub(age.to_unix());
    if contended { (2 * waited).clamp(*HEAD_START.start(), *HEAD_START.end()) } else { Duration::ZERO }
}

fn is_increment(statement: &Statement) -> bool {
    Increment::of(&statement.change).is_some_and(|it| {
        it.filter.len() + it.update.len() <= STATEMENT_BYTES_MAX && it.terms(&mut Roles::default()).is_some()
    })
}

pub(crate) fn wounds_from(request: &Request) -> Option<Timestamp> {
    match request {
        Request::Write(Write { scope: WriteScope::Transaction { wounds_from, .. }, .. }) => *wounds_from,
        _ => None,
    }
}
