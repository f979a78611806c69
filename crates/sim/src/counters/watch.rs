//! What is learned from the inside: commit times, and the paths that sharing took.

use std::collections::BTreeMap;

use bson::RawDocument;
use waybill_protocol::{
    AbortReason, Change, CommitRequest, NodeMessage, Reply, Request, RouterMessage, StatementResult, Timestamp, Vote,
};
use waybill_storage::{Batch, Mutation, Table, split_version};

use crate::coverage::Path;
use crate::world::World;

/// The time of each receipt that a group has applied, by its operation's number.
pub(super) fn commit_times(world: &World) -> BTreeMap<usize, Timestamp> {
    let receipt = |mutation| {
        let Ok(Mutation::Put { table: Table::Documents, key, value }) = mutation else { return None };
        let number = RawDocument::from_bytes(value).ok()?.get_i64("receipt").ok()?;
        Some((number as usize, split_version(key)?.1))
    };
    world.watch.applied_entries().flat_map(|entry| Batch::mutations(entry)).filter_map(receipt).collect()
}

pub(crate) fn path_of_request(message: &RouterMessage) -> Option<Path> {
    let RouterMessage::Request { request, .. } = message else { return None };
    match request {
        Request::Commit(CommitRequest::Prepare(prepare)) if !prepare.deferred.is_empty() => {
            Some(Path::DeferredToPrepare)
        }
        Request::Commit(CommitRequest::Prepare(prepare)) if prepare.pins.is_empty() => None,
        Request::Commit(CommitRequest::Prepare(prepare)) if prepare.participation.sequence == 0 => {
            Some(Path::PinnedWithoutWriting)
        }
        Request::Commit(CommitRequest::Prepare(_)) => Some(Path::Pinned),
        Request::Write(write) if write.statements.iter().any(|it| matches!(it.change, Change::Lock { .. })) => {
            Some(Path::LockedWhenRead)
        }
        _ => None,
    }
}

pub(crate) fn path_of_reply(message: &NodeMessage) -> Option<Path> {
    let NodeMessage::Reply { result: Ok(reply), .. } = message else { return None };
    match reply {
        Reply::Vote(Vote::Refused { reason: AbortReason::PinRefused | AbortReason::PinMoved }) => {
            Some(Path::PinRefused)
        }
        Reply::Vote(Vote::Refused { reason: AbortReason::DeferredTooLate }) => Some(Path::DeferredTooLate),
        Reply::Written(written) if written.results == [StatementResult::Next] => Some(Path::NoticeGiven),
        Reply::Written(written) if written.shared && written.results.len() > 1 => Some(Path::SharedInBatch),
        _ => None,
    }
}
