//! Points at which a test can park commits, so as to stage a failure with thousands of them at a known stage.

use std::sync::Mutex;
use std::time::Duration;

use super::{Coordinator, Shared};
use crate::runtime::lock;

const PARKED_PAUSE: Duration = Duration::from_millis(50);
/// Or this long for each that is parked, so that tens of thousands do not take their thread just by looking.
const PAUSE_FOR_EACH: Duration = Duration::from_micros(5);

/// Where a test can park commits, moves, or the finalising of an upgrade.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HoldPoint {
    BeforePrepare,
    /// The first group has voted, and the others have not been asked.
    AfterFirstPrepare,
    /// Every group has voted. Neither they nor the client have been told the outcome.
    AfterVotes,
    /// The first group has stored the decision. Neither the others nor the client have been told.
    AfterFirstDecide,
    /// Not a stage of a commit: the router ignores primaries' requests to settle transactions in doubt, which would
    /// otherwise finish those that any router has parked.
    BeforeSettle,
    /// A move is in the catalog, and no group has heard of it.
    MoveBegun,
    /// The recipient has some of the range.
    MoveCopying,
    /// The donor has paused the collection's writes, for a moment.
    MovePaused,
    /// The donor has given the range up, and neither the catalog nor the recipient knows.
    MoveHandedOver,
    /// The catalog knows how the move ended.
    MoveRecorded,
    /// A group's members require the new version, and it has not been logged.
    FinalizeMarked,
    /// The catalog's group has logged it, and no other.
    FinalizeBegun,
    /// Another group has, and it is not yet the cluster's.
    FinalizeLogged,
}

#[derive(Default)]
pub(crate) struct Holds(Mutex<[Hold; HoldPoint::ALL.len()]>);

#[derive(Default)]
struct Hold {
    set: bool,
    namespace: Option<String>,
    parked: u64,
}

impl HoldPoint {
    pub const ALL: [HoldPoint; 13] = [
        Self::BeforePrepare,
        Self::AfterFirstPrepare,
        Self::AfterVotes,
        Self::AfterFirstDecide,
        Self::BeforeSettle,
        Self::MoveBegun,
        Self::MoveCopying,
        Self::MovePaused,
        Self::MoveHandedOver,
        Self::MoveRecorded,
        Self::FinalizeMarked,
        Self::FinalizeBegun,
        Self::FinalizeLogged,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::BeforePrepare => "holdBeforePrepare",
            Self::AfterFirstPrepare => "holdAfterFirstPrepare",
            Self::AfterVotes => "holdAfterVotes",
            Self::AfterFirstDecide => "holdAfterFirstDecide",
            Self::BeforeSettle => "holdBeforeSettle",
            Self::MoveBegun => "holdMoveBegun",
            Self::MoveCopying => "holdMoveCopying",
            Self::MovePaused => "holdMovePaused",
            Self::MoveHandedOver => "holdMoveHandedOver",
            Self::MoveRecorded => "holdMoveRecorded",
            Self::FinalizeMarked => "holdFinalizeMarked",
            Self::FinalizeBegun => "holdFinalizeBegun",
            Self::FinalizeLogged => "holdFinalizeLogged",
        }
    }
}

impl Coordinator {
    pub(crate) fn is_held(&self, point: HoldPoint, written: &[String]) -> bool {
        self.config().test_commands && {
            let hold = &lock(&self.process().holds.0)[point as usize];
            hold.set && hold.namespace.as_ref().is_none_or(|namespace| written.contains(namespace))
        }
    }

    pub(crate) async fn park(&self, point: HoldPoint, written: &[String]) {
        if self.is_held(point, written) {
            lock(&self.process().holds.0)[point as usize].parked += 1;
            while self.is_held(point, written) {
                self.sleep(PARKED_PAUSE.max(PAUSE_FOR_EACH * self.process().parked(point) as u32)).await;
            }
            lock(&self.process().holds.0)[point as usize].parked -= 1;
        }
    }
}

impl Shared {
    pub(crate) fn hold(&self, point: HoldPoint, namespace: Option<String>) {
        let hold = &mut lock(&self.holds.0)[point as usize];
        (hold.set, hold.namespace) = (true, namespace.filter(|_| point != HoldPoint::BeforeSettle));
    }

    pub(crate) fn lift(&self, point: HoldPoint) {
        lock(&self.holds.0)[point as usize].set = false;
    }

    pub(crate) fn parked(&self, point: HoldPoint) -> u64 {
        lock(&self.holds.0)[point as usize].parked
    }
}
