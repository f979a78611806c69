//! The cluster's changes in commit order, merged from its groups' records. `read/watch` makes change streams of them.
//!
//! Invariant: an event is given out only once every group has been read past it, and a group that lacks part of its history
//! is an error. Nothing here needs to survive the router: a resume token is a place in an order that all routers share.

mod eras;
mod event;
mod fair_queue;
mod feed;
mod lookups;
mod merge;
mod recording;
mod settings;
mod tail;
mod token;

use std::cell::RefCell;
use std::sync::{Arc, Mutex};

use self::eras::Eras;
pub(crate) use self::event::Event;
pub use self::event::{FullDocument, Presentation, Watched};
use self::fair_queue::FairQueue;
pub(crate) use self::fair_queue::{Ticket, Turn};
pub(crate) use self::feed::Feed;
pub(crate) use self::lookups::Joined;
use self::lookups::Lookups;
pub(crate) use self::merge::{Merge, history_lost};
pub use self::settings::ChangeSettings;
use self::tail::{Tail, Waiters};
pub(crate) use self::token::Part;
pub use self::token::ResumeToken;
use crate::handle::{handle, own_state};
use crate::replays::Replays;
use crate::runtime::Chores;
use crate::stats::{Counter, Stats};

handle! {
    /// The latest changes, which all of a router's change streams share.
    Changes after Replays
}

own_state!(Changes in changes);

#[derive(Default)]
pub(crate) struct Shared {
    tail: Mutex<Tail>,
    eras: Eras,
    lookups: Mutex<Lookups>,
    fair_queue: Arc<Mutex<FairQueue>>,
    events_sent: Counter,
}

#[derive(Default)]
pub(crate) struct Local {
    waiters: RefCell<Waiters>,
    chores: Chores<Chore>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Chore {
    ExtendTail,
    WakeWaiters,
}

impl Shared {
    pub(crate) fn report(&self, stats: &mut Stats) {
        stats.change_events_sent = self.events_sent.get();
        stats.change_lag = crate::runtime::lock(&self.tail).lag();
    }
}

impl Changes {
    pub(crate) fn count_event_sent(&self) {
        self.process().events_sent.increment();
    }
}
