//! What becomes of a request for a group that has been removed.
//!
//! Participant lists, recovery tokens and stale routes go on naming it. The catalog's group votes in its place, from a copy of its
//! ledger. Reads of its old versions still go to it for as long as its nodes are left running.

use waybill_document::Code;
use waybill_protocol::{
    Failure, GroupId, Occupancy, Placement, Reply, Request, SessionPage, Term, Timestamp, TransactionId,
};

use crate::error::Cause;

pub(super) enum StandIn {
    /// The group itself.
    Itself,
    Catalog(Request),
    Answer(Result<Reply, Failure>),
}

pub(super) fn stand_in(group: GroupId, request: &Request, still_running: bool) -> StandIn {
    let poll = |id: TransactionId| {
        StandIn::Catalog(Request::Poll {
            id: TransactionId { session: id.session.kept_for(group), ..id },
            attempt: None,
        })
    };
    StandIn::Answer(match request {
        Request::Poll { id, .. } | Request::PollWithout { id, .. } | Request::Precommit { id, .. } => return poll(*id),
        Request::Prepare(prepare) => return poll(prepare.participation.id),
        Request::Namesakes(session) => return StandIn::Catalog(Request::Namesakes(session.kept_for(group))),
        Request::Look(id) => {
            return StandIn::Catalog(Request::Look(TransactionId { session: id.session.kept_for(group), ..*id }));
        }
        Request::Restores(count) => return StandIn::Catalog(Request::Restores(*count)),
        // It may have closed while a transaction that had only read was open there.
        Request::Read(_) | Request::FreshnessProbe | Request::Install(_) | Request::Release { .. } if still_running => {
            return StandIn::Itself;
        }
        Request::Read(_)
        | Request::Write(_)
        | Request::Recall { .. }
        | Request::Post(_)
        | Request::LookUp(_)
        | Request::Tally(_)
        | Request::TallyAt { .. } => Err(Failure::StaleRouting),
        Request::HasVetoed(_) => Ok(Reply::Vetoed(false)),
        Request::FetchClaims(_) => Ok(Reply::Claims(Vec::new())),
        Request::WriteOff { .. } => Ok(Reply::ParticipantLists(Vec::new())),
        Request::Decide { .. }
        | Request::DecideWithout { .. }
        | Request::JoinEpoch(_)
        | Request::Release { .. }
        | Request::AwaitIndex { .. }
        | Request::AdoptSessions(_)
        | Request::BarExpired(_)
        | Request::NotePublished(_) => Ok(Reply::Done),
        Request::Install(install) => {
            let collection = install.collection.clone();
            Ok(Reply::Placement(Placement { collection, sessions_complete_from: Timestamp::ZERO }))
        }
        Request::Probe(_) => Ok(Reply::Occupancy(Occupancy::Closed, Term::default())),
        Request::ListReceipts { .. } => Ok(Reply::Receipts { receipts: Vec::new(), refusal: None }),
        Request::ListSessions { .. } => {
            Ok(Reply::Sessions(SessionPage { sessions: Vec::new(), next: None, complete_from: Timestamp::ZERO }))
        }
        _ => Err(Cause::new(Code::NoSuchTransaction, "a group that was needed has been removed").into()),
    })
}
