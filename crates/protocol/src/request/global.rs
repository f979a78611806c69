//! Requests to the index shards of global indexes, and about the keys of spanning indexes.

use serde::{Deserialize, Serialize};

use super::pairs;
use crate::{
    CheckKeys, CollectionId, Entries, GroupId, IndexId, IndexTraffic, KeyPage, ListKeys, LocationHintKey, Lookup, Post,
    PostGains, Reply, Request, Rivals, SealIndex,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum GlobalRequest {
    /// Answered once the entries are majority-committed.
    Post(Post),
    Lookup(Lookup),
    TakeIndexTraffic(TakeIndexTraffic),
    Whereabouts(Whereabouts),
    PostGains(PostGains),
    CheckKeys(CheckKeys),
    SealIndex(SealIndex),
    ListKeys(ListKeys),
}

pairs! {
    GlobalRequest in Request::Global;
    Post -> () { Reply::Done => () }
    Lookup -> Option<Entries> { Reply::Entries(it) => it }
    TakeIndexTraffic -> Vec<(CollectionId, IndexId, IndexTraffic)> { Reply::IndexTraffic(it) => it }
    Whereabouts -> Option<GroupId> { Reply::Whereabouts(it) => it }
    PostGains -> Rivals { Reply::Rivals(it) => it }
    CheckKeys -> Vec<Option<waybill_document::Error>> { Reply::Duplicates(it) => it }
    SealIndex -> () { Reply::Done => () }
    ListKeys -> KeyPage { Reply::Keys(it) => it }
}

/// The counts start again, so some may be lost.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TakeIndexTraffic;

/// The group of the latest location hint, if it is remembered. Only a guess.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Whereabouts(pub LocationHintKey);
