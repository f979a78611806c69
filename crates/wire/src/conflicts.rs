//! What a write conflict tells its client: its collection, and who held the lock, if its user could see that in `currentOp`.

use std::cell::RefCell;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bson::RawDocumentBuf;
use futures::FutureExt;
use futures::future::{Either, LocalBoxFuture, Shared, select};
use rustc_hash::FxHashMap;
use waybill_catalog::Action;
use waybill_document::{Code, Error};
use waybill_protocol::{Instant, SessionId, take_holder};

use crate::call::Call;
use crate::commands::{long_operations, stored_session};
use crate::frontend::Host;

/// A group names a holder only after a wait that is longer than this, so a listing of this age has it.
const LISTING_LIFETIME: Duration = Duration::from_millis(500);
/// For the catalog, which has the other routers' operations.
const PATIENCE: Duration = Duration::from_millis(200);
const LISTED_MAX: usize = 1000;

/// A description of each session's client.
type Listing = Rc<FxHashMap<SessionId, String>>;

/// The long operations of this router and of the others. Thousands of waiters may time out together, so a thread's conflicts share them.
#[derive(Default)]
pub(crate) struct Holders(RefCell<Option<Listings>>);

#[derive(Clone)]
struct Listings {
    at: Instant,
    here: Listing,
    elsewhere: Shared<LocalBoxFuture<'static, Listing>>,
}

impl Call<'_> {
    pub(crate) async fn explain_conflict(&self, conflict: &mut Error) {
        if let Some(collection) = self.subject.peek().as_str() {
            name_collection(conflict, &[self.database, ".", collection].concat());
        }
        let may_see = |holder: &SessionId| {
            self.connection.owner().is_none_or(|owner| owner.owns(*holder))
                || self.user_may(|user| user.may_run(Action::Monitor, "inprog"))
        };
        if let Some(holder) = take_holder(conflict).filter(may_see)
            && let Some(client) = describe(&self.connection.host, holder).await
        {
            conflict.message += &format!("; the document is held by {client}");
        }
    }
}

/// Does nothing to any other error.
pub(crate) fn name_collection(error: &mut Error, namespace: &str) {
    if error.code == Code::WriteConflict {
        error.message += &format!("; this statement is on {namespace}");
    }
}

async fn describe(host: &Host, holder: SessionId) -> Option<String> {
    let (worker, now) = (host.worker.clone(), host.worker.now().instant);
    let recent = host.holders.0.take().filter(|listings| now - listings.at < LISTING_LIFETIME);
    let listings = recent.unwrap_or_else(|| Listings {
        at: now,
        here: listing(long_operations(host, LISTED_MAX)),
        elsewhere: async move { listing(worker.others_operations().await.unwrap_or_default()) }.boxed_local().shared(),
    });
    host.holders.0.replace(Some(listings.clone()));
    if let Some(client) = listings.here.get(&holder) {
        return Some(client.clone());
    }
    match select(listings.elsewhere, pin!(host.worker.sleep(PATIENCE))).await {
        Either::Left((elsewhere, _)) => elsewhere.get(&holder).cloned(),
        Either::Right(_) => None,
    }
}

fn listing(operations: Vec<RawDocumentBuf>) -> Listing {
    let entry = |operation: &RawDocumentBuf| {
        let application = operation.get_str("appName").map(|name| format!("the application {name:?}"));
        let (client, opid) = (operation.get_str("client").ok()?, operation.get_str("opid").ok()?);
        let description = format!("{} at {client} (opid {opid})", application.as_deref().unwrap_or("a client"));
        Some((stored_session(operation)?, description))
    };
    Rc::new(operations.iter().filter_map(entry).collect())
}
