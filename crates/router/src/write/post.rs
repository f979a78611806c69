//! Posting entries to their index shards.

use std::cell::RefCell;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, select};
use rustc_hash::FxHashSet;
use waybill_catalog::{Groups, Route};
use waybill_document::{WorkMeter, trusted};
use waybill_protocol::{GroupId, Post, Posting, PostingDigest, Statement};

use super::gains::inserted_by;
use crate::error::Fault;
use crate::operation::Operation;
use crate::runtime::try_join_all;

/// After this long without an answer from one index shard, the next is tried too.
const INDEX_SHARD_PATIENCE: Duration = Duration::from_millis(30);
const POSTINGS_PER_REQUEST_MAX: usize = 256;
const REMEMBERED_MAX: usize = 1 << 16;

/// Posts for one command, and remembers what it has posted. An entry is never removed, so once is enough.
#[derive(Default)]
pub(crate) struct Poster(RefCell<FxHashSet<PostingDigest>>);

/// What the documents that these statements insert will need. Only a group knows what an update needs.
pub(super) fn inserted(route: &Route, statements: &[Statement], meter: &WorkMeter) -> Vec<Posting> {
    let documents = statements.iter().filter_map(|statement| inserted_by(&statement.change));
    documents.flat_map(|document| route.postings(trusted(document), meter)).collect()
}

impl Poster {
    /// Once this returns, the router's clock is at the time that their documents must commit above.
    pub(crate) async fn post(
        &self,
        operation: &Operation,
        route: &Arc<Route>,
        mut postings: Vec<Posting>,
    ) -> Result<(), Fault> {
        let id = route.entry().id;
        postings.retain(|posting| !self.0.borrow().contains(&posting.digest(id)));
        postings.sort_unstable();
        postings.dedup();
        // An index shard ignores a generation that it does not know, so it must be brought to a version that has them all.
        let mut route = route.clone();
        while postings.iter().any(|posting| posting.stored_as > route.entry().last_index) {
            let later = operation.worker.route_after(&route).await?;
            route = later.filter(|later| later.entry().id == id).ok_or(Fault::Moved)?;
        }
        let batches = postings
            .chunk_by(|a, b| a.index_shards == b.index_shards)
            .flat_map(|it| it.chunks(POSTINGS_PER_REQUEST_MAX));
        try_join_all(batches.map(|batch| post_to_any(operation, &route, batch))).await?;

        operation.worker.process().postings.add(postings.len() as u64);
        let mut posted = self.0.borrow_mut();
        if posted.len() > REMEMBERED_MAX {
            posted.clear();
        }
        posted.extend(postings.iter().map(|posting| posting.digest(id)));
        Ok(())
    }
}

async fn post_to_any(operation: &Operation, route: &Arc<Route>, postings: &[Posting]) -> Result<(), Fault> {
    let (worker, mut index_shards) = (&operation.worker, Groups::from_slice(postings[0].index_shards.groups()));
    index_shards.sort_by_key(|&index_shard| worker.is_silent(index_shard));
    post_in_turn(operation, route, postings, &index_shards).await
}

/// Turns to the rest if the first index shard fails or is slow, and takes whichever answers first.
async fn post_in_turn(
    operation: &Operation,
    route: &Arc<Route>,
    postings: &[Posting],
    index_shards: &[GroupId],
) -> Result<(), Fault> {
    let (worker, post) =
        (&operation.worker, Post { collection: route.reference(index_shards[0]), postings: postings.to_vec() });
    let mut first = pin!(async { operation.ask(route, index_shards[0], post).await.map(drop) });
    if index_shards.len() == 1 {
        return first.await;
    }
    let rest = || Box::pin(post_in_turn(operation, route, postings, &index_shards[1..]));
    match worker.until(worker.now().instant + INDEX_SHARD_PATIENCE, first.as_mut()).await {
        Some(Err(Fault::Failed(_))) => rest().await,
        Some(result) => result,
        None => match select(first, rest()).await {
            Either::Left((Err(Fault::Failed(_)), rest)) => rest.await,
            Either::Right((Err(Fault::Failed(_)), first)) => first.await,
            Either::Left((result, _)) | Either::Right((result, _)) => result,
        },
    }
}
