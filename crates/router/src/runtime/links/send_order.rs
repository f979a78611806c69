//! Keeps the large requests of all of a router's threads roughly in order, while a group takes them more slowly than they come.
//!
//! A node reads each link at the same rate, and each thread has its own. Clients gather on the first threads, so without
//! this theirs would wait many times as long as those of the last.
//!
//! Invariant: only a link that is moving holds others up. Its thread must renew its word with each request that it sends.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use rustc_hash::FxHashMap;
use waybill_protocol::{GroupId, Instant};

use crate::runtime::lock;

/// A request may pass one that is this much older, so that a short backlog never leaves a link idle.
const OVERTAKING_MAX: Duration = Duration::from_secs(1);
const LIFETIME: Duration = Duration::from_secs(1);

/// Clone it for each thread.
#[derive(Clone, Default)]
pub(crate) struct SendOrder(Arc<Mutex<FxHashMap<GroupId, Oldest>>>);

/// Of the requests that have yet to be sent.
#[derive(Clone, Copy)]
struct Oldest {
    started: Instant,
    expires: Instant,
}

impl SendOrder {
    pub(super) fn must_wait(&self, now: Instant, group: GroupId, started: Instant) -> bool {
        lock(&self.0)
            .get(&group)
            .is_some_and(|oldest| now < oldest.expires && oldest.started + OVERTAKING_MAX < started)
    }

    pub(super) fn note_sent(&self, group: GroupId, started: Instant) {
        let mut groups = lock(&self.0);
        if groups.get(&group).is_some_and(|oldest| oldest.started == started) {
            groups.remove(&group);
        }
    }

    /// For the first that is left waiting on a link which has just taken another.
    pub(super) fn note_next(&self, now: Instant, group: GroupId, started: Instant) {
        let (mut groups, next) = (lock(&self.0), Oldest { started, expires: now + LIFETIME });
        let oldest = groups.entry(group).or_insert(next);
        if started <= oldest.started || now >= oldest.expires {
            *oldest = next;
        }
    }
}
