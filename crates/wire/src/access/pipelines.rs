//! What a pipeline needs: a right to every namespace that any of its stages reaches, however deeply nested.

use bson::{RawBsonRef, RawDocument};
use waybill_catalog::Action;
use waybill_document::{Access, namespaces};

use super::{Rights, may_use};

/// `collection` is the one that the stages start from, if any.
pub(super) fn allows(user: &Rights, database: &str, collection: Option<RawBsonRef>, stages: RawBsonRef) -> bool {
    let first = documents(stages).next().and_then(|stage| stage.iter().flatten().next());
    let may_start = match (collection.and_then(|it| it.as_str()), first.map(|(name, _)| name.as_str())) {
        (Some(collection), Some("$collStats" | "$indexStats")) => may_use(user, Action::List, database, collection),
        (Some(collection), _) => may_use(user, Action::Read, database, collection),
        // The last two ask for more themselves, if they are to show other users' operations.
        (None, Some("$documents" | "$currentOp" | "$listLocalSessions")) => true,
        (None, _) => user.may_on_cluster(Action::Monitor),
    };
    may_start
        && namespaces(database, documents(stages)).iter().all(|(namespace, access)| {
            let action = if *access == Access::Read { Action::Read } else { Action::Write };
            namespace.split_once('.').is_some_and(|(database, collection)| may_use(user, action, database, collection))
        })
}

fn documents(array: RawBsonRef<'_>) -> impl Iterator<Item = &RawDocument> {
    array.as_array().into_iter().flatten().flatten().filter_map(|element| element.as_document())
}
