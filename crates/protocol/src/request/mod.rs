//! What a router may ask of a primary. Each request is a type, which `Ask` pairs with the type of its reply.
//!
//! Each area has a file here, a golden file, and one variant of `Request`. Reads and writes are not nested.

mod changes;
mod cluster;
mod commit;
mod definition;
mod demand;
mod global;
mod kept;
mod ledger;
mod migration;
mod records;

use serde::{Deserialize, Serialize};

pub use self::changes::*;
pub use self::cluster::*;
pub use self::commit::*;
pub use self::definition::*;
pub use self::demand::{Demand, Staging};
pub use self::global::*;
pub use self::kept::*;
pub use self::ledger::*;
pub use self::migration::*;
pub use self::records::*;
use crate::{CollectionRef, Page, Read, Reply, Write, Written};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Never sent. It stands in for a request that could not be decoded, and is answered with an error.
    Undecodable,
    Read(Read),
    Write(Write),
    Commit(CommitRequest),
    Ledger(LedgerRequest),
    Definition(DefinitionRequest),
    Global(GlobalRequest),
    Cluster(ClusterRequest),
    Transfer(Box<Transfer>),
    Records(RecordsRequest),
    Changes(ChangesRequest),
}

// A router moves each of these some twenty times, whichever variant it holds. So box a large variant that is rare.
const _: () = assert!(size_of::<Request>() <= 416 && size_of::<Reply>() <= 224);

impl Request {
    pub fn collection(&self) -> Option<CollectionRef> {
        match self {
            Request::Read(read) => Some(read.collection),
            Request::Write(write) => Some(write.collection),
            Request::Global(GlobalRequest::Post(post)) => Some(post.collection),
            Request::Global(GlobalRequest::Lookup(lookup)) => Some(lookup.collection),
            Request::Global(GlobalRequest::PostGains(post)) => Some(post.collection),
            Request::Global(GlobalRequest::CheckKeys(check)) => Some(check.collection),
            Request::Global(GlobalRequest::SealIndex(seal)) => Some(seal.collection),
            Request::Global(GlobalRequest::ListKeys(list)) => Some(list.collection),
            _ => None,
        }
    }
}

/// A request, and what it is answered with.
pub trait Ask: Into<Request> {
    type Reply;

    /// `None` if this is no answer to such a request.
    fn reply_in(reply: Reply) -> Option<Self::Reply>;
}

/// For code that passes on requests of any kind.
impl Ask for Request {
    type Reply = Reply;

    fn reply_in(reply: Reply) -> Option<Reply> {
        Some(reply)
    }
}

/// Lists an area's requests, each as `Name -> its reply's type { where that is in a Reply }`. A request's type and its
/// variant have the same name.
macro_rules! pairs {
    ($area:ident in $nest:path; $($request:ident -> $reply:ty { $($pattern:pat => $value:expr),+ $(,)? })+) => {$(
        impl From<$request> for Request {
            #[inline]
            fn from(request: $request) -> Self {
                $nest($area::$request(request.into()))
            }
        }

        impl $crate::Ask for $request {
            type Reply = $reply;

            #[inline]
            fn reply_in(reply: Reply) -> Option<$reply> {
                match reply {
                    $($pattern => Some($value),)+
                    _ => None,
                }
            }
        }
    )+};
}
use pairs;

pairs! {
    Request in std::convert::identity;
    Read -> Page { Reply::Page(it) => it }
    Write -> Written { Reply::Written(it) => it }
}
