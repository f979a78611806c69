//! Which way one write takes to its documents. This decides from the route alone, and sends nothing.
//!
//! Invariant: a write that leaves a receipt goes straight to a group only if every repeat of it would go to the same range.

use waybill_catalog::Route;
use waybill_document::{Code, trusted};
use waybill_protocol::GroupId;

use super::op::WriteOp;
use super::upsert_races::always_takes_turns;
use crate::error::Cause;

pub(super) enum Plan {
    /// Only this group can hold its document.
    Direct(GroupId),
    /// Its document must be found first.
    Search,
    Many,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum WriteMode {
    /// It has a lent ID, under which only its router repeats it.
    Plain,
    Retryable,
    /// It leaves no receipt.
    InTransaction,
}

/// An error refuses the write.
pub(super) fn plan(write: &WriteOp, route: &Route, mode: WriteMode) -> Result<Plan, Cause> {
    // An upsert's new document may belong to a group other than those that could hold a match. And a receipt must
    // be where a repeat will look, even if the filter has more targets by then.
    let needs_whole_key = mode != WriteMode::InTransaction || write.is_upsert();
    let group = match write {
        WriteOp::Insert(document) => Some(route.owner(trusted(document))?),
        WriteOp::Update { multi: true, .. } | WriteOp::Delete { multi: true, .. } => {
            let message = "Cannot use retryable writes with multi=true or limit=0";
            return if mode == WriteMode::Retryable {
                Err(Cause::new(Code::InvalidOptions, message))
            } else {
                Ok(Plan::Many)
            };
        }
        WriteOp::Update { query, upsert: true, .. } if always_takes_turns(route, &query.filter) => None,
        WriteOp::Update { query, .. } | WriteOp::Delete { query, .. } if needs_whole_key => {
            route.pinned_owner(trusted(&query.filter))?
        }
        WriteOp::Update { query, .. } | WriteOp::Delete { query, .. } => {
            if let [group] = route.owners(trusted(&query.filter))?[..] { Some(group) } else { None }
        }
    };
    Ok(group.map_or(Plan::Search, Plan::Direct))
}
