//! Requests that tell a group which collections there are, or ask what it holds of them.

use serde::{Deserialize, Serialize};

use super::pairs;
use crate::{
    CollectionId, CollectionRef, EntryCopy, Footprint, IndexId, Install, NameHash, Occupancy, Placement, Probe, Reply,
    Request, Survivors, Term, Timestamp,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DefinitionRequest {
    Install(Box<Install>),
    FetchCopy(FetchCopy),
    /// Answered by a primary that has made sure of its lead.
    Probe(Probe),
    AwaitIndex(AwaitIndex),
    DropAllBut(DropAllBut),
    LastCollection(LastCollection),
    Measure(Measure),
    TallyNow(TallyNow),
    TallyAt(TallyAt),
}

pairs! {
    DefinitionRequest in Request::Definition;
    Install -> Placement { Reply::Placement(it) => *it }
    FetchCopy -> Option<EntryCopy> { Reply::Copy(it) => it }
    Probe -> (Occupancy, Term) { Reply::Occupancy(occupancy, term) => (occupancy, term) }
    AwaitIndex -> () { Reply::Done => () }
    DropAllBut -> () { Reply::Done => () }
    LastCollection -> CollectionId { Reply::LastCollection(it) => it }
    Measure -> Footprint { Reply::Footprint(it) => it }
    TallyNow -> Footprint { Reply::Footprint(it) => it }
    TallyAt -> Footprint { Reply::Footprint(it) => it }
}

/// The latest copy that the group keeps under this name, unless its definition is no later than `known`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FetchCopy {
    pub name: NameHash,
    pub known: Option<CollectionRef>,
}

/// Groups build indexes by themselves. Answered when this one is built, or with the error that stopped it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AwaitIndex {
    pub collection: CollectionId,
    pub index: IndexId,
}

/// Lets a group keep a list of the old collections that are left, and not a bit for each that is gone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DropAllBut(pub Survivors);

/// No collection that the group holds, or knows to be dropped, has a later id than the answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LastCollection;

/// How much the group holds of a collection.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Measure(pub CollectionId);

/// As `Measure`, but the tallies of one route's groups count each acknowledged document once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TallyNow(pub CollectionRef);

/// As `TallyNow`, but the tally is that of this time. It fails with `SnapshotTooOld` unless this primary answered a
/// `TallyNow` shortly before that.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TallyAt {
    pub collection: CollectionRef,
    pub time: Timestamp,
}
