//! The few sessions that have used a new collection's name, so that sharding it need not go through all that are live.
//!
//! Invariant: a *watch* has every session that has been given its name since it began. It began before any write to its collection, and
//! that collection exists only if the name had no receipts to pass on until then. To end a watch is always safe, so none is stored.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use waybill_protocol::{CollectionId, Instant, NameFilter, NameHash, SessionId};

/// Every commit looks at each watch.
const WATCHES_MAX: usize = 16;
/// A program that creates a collection, and perhaps its indexes, shards it well within this.
const LIFETIME: Duration = Duration::from_secs(60);
const SESSIONS_MAX: usize = 4096;

/// Oldest first.
#[derive(Default)]
pub(super) struct NewNames(VecDeque<Watch>);

struct Watch {
    name: NameHash,
    collection: CollectionId,
    ends_at: Instant,
    sessions: BTreeSet<SessionId>,
}

impl NewNames {
    pub(super) fn watch(&mut self, name: NameHash, collection: CollectionId, now: Instant) {
        if self.0.iter().any(|watch| watch.collection == collection) {
            return;
        }
        if self.0.len() == WATCHES_MAX {
            self.0.pop_front();
        }
        self.0.push_back(Watch { name, collection, ends_at: now + LIFETIME, sessions: BTreeSet::new() });
    }

    pub(super) fn note(&mut self, session: SessionId, names: NameFilter) {
        self.0.retain_mut(|watch| {
            if names.includes(NameFilter::of(session, watch.name)) {
                watch.sessions.insert(session);
            }
            watch.sessions.len() <= SESSIONS_MAX
        });
    }

    /// `None` if any session may have used the name. A watch counts only if its collection `was_made`, since another router's may have
    /// taken the name first.
    pub(super) fn users_of(
        &self,
        name: NameHash,
        was_made: impl Fn(CollectionId) -> bool,
    ) -> Option<&BTreeSet<SessionId>> {
        self.0.iter().find(|watch| watch.name == name && was_made(watch.collection)).map(|watch| &watch.sessions)
    }

    pub(super) fn end_old(&mut self, now: Instant) {
        self.0.retain(|watch| now < watch.ends_at);
    }
}
