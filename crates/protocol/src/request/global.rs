//! Requests to the index shards of global indexes.

use serde::{Deserialize, Serialize};

use super::pairs;
use crate::{CollectionId, Entries, GroupId, IndexId, IndexTraffic, LocationHintKey, Lookup, Post, Reply, Request};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum GlobalRequest {
    /// Answered once the entries are majority-committed.
    Post(Post),
    Lookup(Lookup),
    TakeIndexTraffic(TakeIndexTraffic),
    Whereabouts(Whereabouts),
}

pairs! {
    GlobalRequest in Request::Global;
    Post -> () { Reply::Done => () }
    Lookup -> Option<Entries> { Reply::Entries(it) => it }
    TakeIndexTraffic -> Vec<(CollectionId, IndexId, IndexTraffic)> { Reply::IndexTraffic(it) => it }
    Whereabouts -> Option<GroupId> { Reply::Whereabouts(it) => it }
}

/// The counts start again, so some may be lost.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TakeIndexTraffic;

/// The group of the latest location hint, if it is remembered. Only a guess.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Whereabouts(pub LocationHintKey);
