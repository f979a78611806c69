//! Unique indexes that the cluster has finished, and that a vouched group is building again over its old disk's documents.
//!
//! Invariant: until such an index has been built, the group takes no write that could add a duplicate, and gives no range
//! away. If the old documents break it, that lasts until an operator drops the index.

use waybill_document::{Code, trusted};
use waybill_protocol::{Change, EntryCopy, IndexId, Term, Timestamp, Write};
use waybill_storage::Store;

use crate::base::halt::{Result, fail};
use crate::base::keys;
use crate::base::wait::Wait;
use crate::data::collections::{Build, CollectionState, Index};
use crate::env::Env;
use crate::log::Log;

const BUILD_PAUSE: std::time::Duration = std::time::Duration::from_millis(20);

/// The indexes that `next` makes unique in place, though this disk never finished their trial. They must be built again. One that
/// has failed is left as it is, since writes have not kept its entries.
pub(crate) fn untried(env: &Env, held: &CollectionState, next: &CollectionState) -> Vec<IndexId> {
    let was_tried = |index: &Index| {
        held.indexes.iter().any(|trial| trial.spec.is_spare_of(&index.spec) && trial.is_ready_at(Timestamp::MAX))
    };
    let is_untried = |index: &&Index| {
        env.term().was_vouched_since(Term(0))
            && !index.spec.is_unique()
            && next.index(index.id).is_some_and(|it| it.spec.is_unique() && !was_tried(it))
            && !matches!(index.state.build, Build::Failed(_))
    };
    held.indexes.iter().filter(is_untried).map(|index| index.id).collect()
}

/// Deletions pass, since they are how an operator removes the duplicates.
pub(crate) fn admit_write(
    env: &Env,
    log: &Log,
    store: &dyn Store,
    held: &CollectionState,
    write: &Write,
) -> Result<()> {
    let stores_nothing = |change: &Change| matches!(change, Change::Delete { .. } | Change::Lock { .. });
    if write.statements.iter().all(|statement| stores_nothing(&statement.change)) {
        return Ok(());
    }
    check_rebuilt(env, log, store, held)
}

pub(crate) fn check_rebuilt(env: &Env, log: &Log, store: &dyn Store, held: &CollectionState) -> Result<()> {
    if !env.term().was_vouched_since(Term(0)) {
        return Ok(());
    }
    for index in held.indexes.iter().filter(|it| it.spec.is_unique() && !matches!(it.state.build, Build::Ready(_))) {
        let copy = log.view(store).record::<EntryCopy>(&keys::copy(held.id()))?;
        if !copy.is_some_and(|copy| is_finished(&copy, index.id)) {
            continue;
        }
        let Build::Failed(cause) = &index.state.build else {
            return Err(Wait::Until(env.now().instant + BUILD_PAUSE).into());
        };
        // The cause's own message may quote a document, which this client may not be allowed to read.
        let message = format!(
            "the disk that was vouched for in g{} breaks the unique index {} of {} ({}), so that group takes only deletions \
             there: delete the duplicates, and then drop the index and create it again",
            env.group(),
            index.spec.name(),
            held.definition.namespace,
            cause.code.name(),
        );
        return Err(fail(Code::IndexBuildAborted, message));
    }
    Ok(())
}

/// Whether the catalog's entry says that every owner had built the index.
fn is_finished(copy: &EntryCopy, index: IndexId) -> bool {
    let indexes = trusted(&copy.entry).get_array("indexes").into_iter().flatten();
    let mut indexes = indexes.filter_map(|listed| listed.ok()?.as_document());
    indexes.any(|it| it.get_i64("id").ok() == Some(index.0.into()) && it.get_bool("building").ok() == Some(false))
}
