//! Which of a transaction's writes must be checked for a write from before it began; see `operation::catch_up`.

use std::sync::Arc;

use waybill_catalog::Route;
use waybill_document::Code;
use waybill_protocol::{Change, GroupId, Rule, Statement, StatementResult};

use crate::error::Cause;
use crate::operation::{Operation, Unlocked};

/// Each may need a check of its own, so beyond this it is cheaper to move the snapshot first.
const SEARCHES_MAX: usize = 4;

impl Operation {
    pub(crate) async fn try_to_catch_up(&mut self, route: &Arc<Route>, groups: &[GroupId]) -> Result<(), Cause> {
        let is_behind = self.hear_each(route, groups).await? > self.snapshot();
        let has_ended = self.transaction().is_some_and(|it| self.worker.recovery().has_epoch_ended(it.epoch));
        if !(is_behind || has_ended && self.moves_freely()) {
            return Ok(());
        }
        self.catch_up(groups).await.or_else(|cause| if cause.code == Code::WriteConflict { Ok(()) } else { Err(cause) })
    }
}

/// A sorted one cannot be taken back, and its check would cover every match.
pub(super) fn is_costly_to_check<'a>(statements: impl Iterator<Item = &'a Statement>) -> bool {
    let searches = statements.filter_map(|statement| match &statement.change {
        Change::Update { target, .. } | Change::Delete { target, .. } if target.only.is_none() => Some(&target.query),
        _ => None,
    });
    searches.enumerate().any(|(place, query)| place >= SEARCHES_MAX || !query.takes_any_match())
}

/// A lock shows that a match is current, but not that it comes first, nor that there is none. An insert meets the latest
/// holders of its keys, whatever its snapshot. A document that is named was found by a scan, which has been checked.
pub(super) fn unlocked<'a>(group: GroupId, change: &'a Change, result: &StatementResult) -> Option<Unlocked<'a>> {
    let (Change::Update { target, .. } | Change::Delete { target, .. }) = change else { return None };
    match result {
        _ if target.only.is_some() || !Rule::CheckMissesAreCurrent.holds() => None,
        StatementResult::Departed { result, .. } => unlocked(group, change, result),
        StatementResult::Done { matched: true, .. } if target.query.takes_any_match() => None,
        StatementResult::SearchTooLong | StatementResult::Next => None,
        _ => Some(Unlocked { group, query: &target.query, limit: None, is_error: result.is_error() }),
    }
}

pub(super) fn changed_search() -> Cause {
    Cause::new(
        Code::WriteConflict,
        "another write changed what this one searches for, after its transaction's snapshot",
    )
}
