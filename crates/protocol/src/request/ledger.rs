//! Requests about what a group remembers of sessions: the fates of their numbers, and their receipts.

use serde::{Deserialize, Serialize};
use waybill_document::Error;

use super::pairs;
use crate::{
    ClaimRow, CollectionId, CollectionRef, Glimpse, LiveSession, NameHash, Reply, Request, SessionCursor, SessionId,
    SessionPage, StatementResult, TransactionId,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LedgerRequest {
    Look(Look),
    HasVetoed(HasVetoed),
    Namesakes(Namesakes),
    FetchClaims(FetchClaims),
    Recall(Recall),
    ListReceipts(ListReceipts),
    ListSessions(ListSessions),
    AdoptSessions(AdoptSessions),
    ListExpired(ListExpired),
    BarExpired(BarExpired),
    NotePublished(NotePublished),
    CountKeyZones(CountKeyZones),
    WatchName(WatchName),
}

pairs! {
    LedgerRequest in Request::Ledger;
    Look -> Glimpse { Reply::Glimpse(it) => it }
    HasVetoed -> bool { Reply::Vetoed(it) => it }
    Namesakes -> Vec<u64> { Reply::Namesakes(it) => it }
    FetchClaims -> Vec<ClaimRow> { Reply::Claims(it) => it }
    Recall -> Option<StatementResult> { Reply::Receipt(it) => it }
    ListReceipts -> (Vec<(u32, StatementResult)>, Option<Error>) {
        Reply::Receipts { receipts, refusal } => (receipts, refusal),
    }
    ListSessions -> SessionPage { Reply::Sessions(it) => it }
    AdoptSessions -> () { Reply::Done => () }
    ListExpired -> (Vec<TransactionId>, Option<SessionId>) { Reply::Expired { ids, next } => (ids, next) }
    BarExpired -> () { Reply::Done => () }
    NotePublished -> () { Reply::Done => () }
    CountKeyZones -> () { Reply::Done => () }
    WatchName -> () { Reply::Done => () }
}

/// What the group knows of an ID so far. Unlike a `Poll`, it changes nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Look(pub TransactionId);

/// Whether the group has refused or aborted this ID as one of the groups on its participant list. Changes nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HasVetoed(pub TransactionId);

/// Which sessions of this one's stem have committed anything here, have a transaction under way, or have claimed an ID.
/// Changes nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Namesakes(pub SessionId);

/// The session's rows in every claim replica that has ever been here.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FetchClaims(pub SessionId);

/// Looks for a `Prepare::receipt`, waiting for any prepared transaction that carries it. It fails if the ID is fenced
/// or too old.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recall {
    pub id: TransactionId,
    pub statement: u32,
    pub collection: CollectionRef,
}

/// The receipts of statements `first..end` of a write, once no prepared transaction carries one. Answered by a primary
/// that has made sure of its lead.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListReceipts {
    pub id: TransactionId,
    pub first: u32,
    pub end: u32,
}

/// The sessions that have written here lately, or whose expired writes are not yet published, from this one on. With
/// `name`, those that have not written to it may be left out.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListSessions {
    pub from: SessionCursor,
    pub name: Option<NameHash>,
}

/// Takes in what another group listed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AdoptSessions(pub Vec<LiveSession>);

/// The last writes of idle sessions, whose receipts have expired: those that this group has yet to publish, or all that
/// it knows of.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListExpired {
    pub from: SessionId,
    pub only_unpublished: bool,
}

/// No repeat of these writes may run here.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BarExpired(pub Vec<TransactionId>);

/// Every group has barred these.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NotePublished(pub Vec<TransactionId>);

/// The catalog lists at least this many key zones that the group has ever been in. The group says so whenever it lists its
/// receipts, so that nobody need ask the catalog about one that has been in none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CountKeyZones(pub u32);

/// This collection is about to be made here, under a name whose receipts no group has to pass on. So `ListSessions` may leave out the
/// sessions that have not used the name since. It may be ignored or forgotten.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WatchName {
    pub name: NameHash,
    pub collection: CollectionId,
}
