//! What the gates of a router's threads show to an operator.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use waybill_catalog::GroupEntry;
use waybill_protocol::GroupId;

use crate::runtime::lock;
use crate::stats::Counter;

/// What commands are waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Bottleneck {
    Router,
    Network,
    Group(GroupId),
    /// They are reruns, and this group has the document that they lost.
    Document(GroupId),
}

/// Those that are waiting for one bottleneck.
#[derive(Clone, Copy, Debug, Default)]
pub struct LineStatus {
    pub waiting: u64,
    /// For how long the next to be admitted has waited, on the thread where that is longest.
    pub wait: Duration,
    /// It is the sum of the limits on the threads that have such a line.
    pub places: u64,
}

#[derive(Clone, Debug, Default)]
pub struct GateStatus {
    pub lines: BTreeMap<Bottleneck, LineStatus>,
    /// The commands that have had to wait, and the time for which they did so.
    pub held: u64,
    pub waited: Duration,
    /// Those that were refused with error 462.
    pub refused: u64,
    /// Those whose clients left, or whose time limits passed, while they waited.
    pub dropped: u64,
}

/// Each thread posts its lines here.
#[derive(Default)]
pub(in crate::runtime) struct Board {
    threads: Mutex<BTreeMap<u64, Vec<(Bottleneck, LineStatus)>>>,
    pub(super) held: Counter,
    pub(in crate::runtime) reruns_held: Counter,
    pub(super) waited_micros: Counter,
    pub(super) refused: Counter,
    pub(super) dropped: Counter,
}

impl Bottleneck {
    pub fn cause(self) -> &'static str {
        match self {
            Self::Router => "router",
            Self::Network => "network",
            Self::Group(_) => "group",
            Self::Document(_) => "document",
        }
    }

    pub fn group_name(self) -> Option<String> {
        match self {
            Self::Router | Self::Network => None,
            Self::Group(group) | Self::Document(group) => Some(GroupEntry::name_of(group)),
        }
    }
}

impl std::fmt::Display for Bottleneck {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match *self {
            Self::Router => f.write_str("this router"),
            Self::Network => f.write_str("the network between this router and the groups"),
            Self::Group(group) => write!(f, "group {}", GroupEntry::name_of(group)),
            Self::Document(group) => write!(f, "a document in group {}", GroupEntry::name_of(group)),
        }
    }
}

impl Board {
    pub(super) fn post(&self, thread: u64, lines: Vec<(Bottleneck, LineStatus)>) {
        lock(&self.threads).insert(thread, lines);
    }

    pub(in crate::runtime) fn read(&self) -> GateStatus {
        let mut lines = BTreeMap::<_, LineStatus>::new();
        for &(bottleneck, line) in lock(&self.threads).values().flatten() {
            let total = lines.entry(bottleneck).or_default();
            let (waiting, places) = (total.waiting + line.waiting, total.places + line.places);
            *total = LineStatus { waiting, wait: total.wait.max(line.wait), places };
        }
        let waited = Duration::from_micros(self.waited_micros.get());
        GateStatus { lines, held: self.held.get(), waited, refused: self.refused.get(), dropped: self.dropped.get() }
    }
}
