//! Points at which a test can park commits, so as to stage a failure with thousands of them at a known stage.

use std::sync::Mutex;
use std::time::Duration;

use waybill_document::Code;

use crate::error::Cause;
use crate::runtime::lock;
use crate::{Result, Router, Worker};

const PARKED_PAUSE: Duration = Duration::from_millis(50);
/// Or this long for each that is parked, so that tens of thousands do not take their thread just by looking.
const PAUSE_FOR_EACH: Duration = Duration::from_micros(5);

/// Where a test can park commits, or moves.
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
    pub const ALL: [HoldPoint; 10] = [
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
        }
    }
}

impl Router {
    /// Parks the commits that reach `point`, until `lift`: all of them, or those that wrote to `namespace`.
    /// Fails unless `Config::test_commands` is set.
    pub fn hold(&self, point: HoldPoint, namespace: Option<String>) -> Result<()> {
        if !self.config().test_commands {
            return Err(Cause::new(Code::IllegalOperation, "hold points need the setting test_commands=true").into());
        }
        let hold = &mut lock(&self.0.holds.0)[point as usize];
        (hold.set, hold.namespace) = (true, namespace.filter(|_| point != HoldPoint::BeforeSettle));
        Ok(())
    }

    pub fn lift(&self, point: HoldPoint) {
        lock(&self.0.holds.0)[point as usize].set = false;
    }

    /// How many commits are parked at `point` now.
    pub fn parked(&self, point: HoldPoint) -> u64 {
        lock(&self.0.holds.0)[point as usize].parked
    }
}

impl Worker {
    pub(crate) fn is_held(&self, point: HoldPoint, written: &[String]) -> bool {
        self.process().config.test_commands && {
            let hold = &lock(&self.process().holds.0)[point as usize];
            hold.set && hold.namespace.as_ref().is_none_or(|namespace| written.contains(namespace))
        }
    }

    pub(crate) async fn park(&self, point: HoldPoint, written: &[String]) {
        if self.is_held(point, written) {
            lock(&self.process().holds.0)[point as usize].parked += 1;
            while self.is_held(point, written) {
                self.sleep(PARKED_PAUSE.max(PAUSE_FOR_EACH * self.router().parked(point) as u32)).await;
            }
            lock(&self.process().holds.0)[point as usize].parked -= 1;
        }
    }
}
