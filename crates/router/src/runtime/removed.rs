//! What becomes of a request for a group that has been removed.
//!
//! Participant lists, recovery tokens and stale routes go on naming it. The catalog's group votes in its place, from a copy of its
//! ledger. Reads of its old versions still go to it for as long as its nodes are left running.

use waybill_document::Code;
use waybill_protocol::{
    ClusterRequest, CollectionId, CommitRequest, DefinitionRequest, Failure, GlobalRequest, GroupId, LedgerRequest,
    Occupancy, Placement, Reply, Request, SessionPage, Term, Timestamp, TransactionId, request,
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
        StandIn::Catalog(Request::from(request::Poll {
            id: TransactionId { session: id.session.kept_for(group), ..id },
            attempt: None,
        }))
    };
    StandIn::Answer(match request {
        Request::Commit(CommitRequest::Poll(request::Poll { id, .. }))
        | Request::Commit(CommitRequest::PollWithout(request::PollWithout { id, .. }))
        | Request::Commit(CommitRequest::Precommit(request::Precommit { id, .. })) => return poll(*id),
        Request::Commit(CommitRequest::Prepare(prepare) | CommitRequest::PrepareAs(request::PrepareAs(prepare, _))) => {
            return poll(prepare.participation.id);
        }
        Request::Ledger(LedgerRequest::Namesakes(request::Namesakes(session))) => {
            return StandIn::Catalog(Request::from(request::Namesakes(session.kept_for(group))));
        }
        Request::Ledger(LedgerRequest::Look(request::Look(id))) => {
            return StandIn::Catalog(Request::from(request::Look(TransactionId {
                session: id.session.kept_for(group),
                ..*id
            })));
        }
        Request::Cluster(ClusterRequest::Restores(_) | ClusterRequest::RaiseVersion(_)) => {
            return StandIn::Catalog(request.clone());
        }
        // It may have closed while a transaction that had only read was open there.
        Request::Read(_)
        | Request::Cluster(ClusterRequest::FreshnessProbe(_))
        | Request::Definition(DefinitionRequest::Install(_))
        | Request::Commit(CommitRequest::Release(_))
            if still_running =>
        {
            return StandIn::Itself;
        }
        Request::Read(_)
        | Request::Write(_)
        | Request::Ledger(LedgerRequest::Recall(_))
        | Request::Global(GlobalRequest::Post(_))
        | Request::Global(GlobalRequest::Lookup(_))
        | Request::Global(GlobalRequest::PostGains(_) | GlobalRequest::CheckKeys(_))
        | Request::Global(GlobalRequest::SealIndex(_) | GlobalRequest::ListKeys(_))
        | Request::Definition(DefinitionRequest::TallyNow(_))
        | Request::Definition(DefinitionRequest::TallyAt(_)) => Err(Failure::StaleRouting),
        Request::Ledger(LedgerRequest::HasVetoed(_)) => Ok(Reply::Vetoed(false)),
        Request::Ledger(LedgerRequest::FetchClaims(_)) => Ok(Reply::Claims(Vec::new())),
        Request::Cluster(ClusterRequest::KnownGroups(_)) => Ok(Reply::Groups(Vec::new())),
        Request::Cluster(ClusterRequest::WriteOff(_)) => Ok(Reply::ParticipantLists(Vec::new())),
        Request::Cluster(ClusterRequest::FetchOneRound(_)) => Ok(Reply::OneRoundRecords(Box::default())),
        Request::Commit(CommitRequest::Decide(_))
        | Request::Cluster(ClusterRequest::KeepHeldAttempts(_))
        | Request::Commit(CommitRequest::DecideWithout(_))
        | Request::Cluster(ClusterRequest::JoinEpoch(_))
        | Request::Commit(CommitRequest::Release(_))
        | Request::Definition(DefinitionRequest::AwaitIndex(_))
        | Request::Ledger(LedgerRequest::AdoptSessions(_))
        | Request::Ledger(LedgerRequest::BarExpired(_))
        | Request::Ledger(LedgerRequest::CountKeyZones(_) | LedgerRequest::WatchName(_))
        | Request::Ledger(LedgerRequest::NotePublished(_)) => Ok(Reply::Done),
        Request::Definition(DefinitionRequest::Install(install)) => {
            let collection = install.collection.clone();
            Ok(Reply::Placement(Box::new(Placement { collection, sessions_complete_from: Timestamp::ZERO })))
        }
        Request::Definition(DefinitionRequest::Probe(_)) => Ok(Reply::Occupancy(Occupancy::Closed, Term::default())),
        Request::Definition(DefinitionRequest::LastCollection(_)) => Ok(Reply::LastCollection(CollectionId::default())),
        Request::Ledger(LedgerRequest::ListReceipts(_)) => Ok(Reply::Receipts { receipts: Vec::new(), refusal: None }),
        Request::Ledger(LedgerRequest::ListSessions(_)) => Ok(Reply::Sessions(SessionPage {
            sessions: Vec::new(),
            next: None,
            complete_from: Timestamp::ZERO,
            key_zones: 0,
        })),
        _ => Err(Cause::new(Code::NoSuchTransaction, "a group that was needed has been removed").into()),
    })
}
