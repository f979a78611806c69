//! What the primary's thread is doing, for another thread to see if it never finishes.

use std::fmt;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use waybill_protocol::{RequestId, Term};

/// Clones share one state.
#[derive(Clone, Default)]
pub struct Activity(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    begun: u64,
    current: Option<Job>,
}

/// One stretch of work that the thread does without a break.
#[derive(Clone)]
pub struct Job {
    /// Tells it from every other.
    pub serial: u64,
    pub kind: &'static str,
    /// Present for a request that may be given up. A vote or a decision must reach the next primary whatever happens.
    pub requester: Option<Requester>,
    collection: Option<Arc<dyn Named>>,
}

#[derive(Clone, Copy, Debug)]
pub struct Requester {
    pub id: RequestId,
    pub term: Term,
}

impl Activity {
    pub fn current(&self) -> Option<Job> {
        self.state().current.clone()
    }

    pub(crate) fn begin(
        &self,
        kind: &'static str,
        collection: Option<Arc<impl Named + 'static>>,
        requester: Option<Requester>,
    ) {
        let mut state = self.state();
        state.begun += 1;
        state.current = Some(Job { serial: state.begun, kind, requester, collection: collection.map(|it| it as _) });
    }

    pub(crate) fn end(&self) {
        self.state().current = None;
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl fmt::Debug for Activity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Activity").field(&self.current().map(|job| job.kind)).finish()
    }
}

impl Job {
    pub fn namespace(&self) -> Option<&str> {
        self.collection.as_ref().map(|collection| collection.namespace())
    }
}

/// A collection. It is shared, since to copy its name for every request would take an allocation.
pub(crate) trait Named: Send + Sync {
    fn namespace(&self) -> &str;
}
