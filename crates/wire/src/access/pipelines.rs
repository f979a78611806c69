//! What a pipeline needs: a right to every namespace that any of its stages reaches, however deeply nested.

use bson::{RawBsonRef, RawDocument};
use waybill_catalog::{ADMIN_DATABASE, Action};
use waybill_document::{Access, namespaces};

use super::Rights;

/// `collection` is the one that the stages start from, if any.
pub(super) fn allows(user: &Rights, database: &str, collection: Option<RawBsonRef>, stages: RawBsonRef) -> bool {
    let first = documents(stages).next().and_then(|stage| stage.iter().flatten().next());
    let may_start = match (collection.and_then(|it| it.as_str()), first.map(|(name, _)| name.as_str())) {
        (_, Some("$changeStream")) if is_for_backup(stages) && !user.may_on_cluster(Action::Backup) => false,
        (collection, Some("$changeStream")) => {
            [Action::Read, Action::Watch].into_iter().all(|action| match collection {
                Some(collection) => user.may_use(action, database, collection),
                None if database == ADMIN_DATABASE => user.may_on_any_database(action),
                None => user.may(action, database),
            })
        }
        (Some(collection), Some("$collStats")) => user.may_use(Action::CollStats, database, collection),
        (Some(collection), Some("$indexStats")) => user.may_use(Action::IndexStats, database, collection),
        (Some(collection), _) => user.may_use(Action::Read, database, collection),
        // The last two ask for more themselves, if they are to show other users' operations.
        (None, Some("$documents" | "$currentOp" | "$listLocalSessions")) => true,
        (None, Some("$queryStats")) => user.may_run(Action::Monitor, "queryStatsRead"),
        (None, _) => user.may_on_cluster(Action::Monitor),
    };
    may_start
        && namespaces(database, documents(stages)).iter().all(|(namespace, access)| {
            let actions: &[Action] = match access {
                Access::Read => &[Action::Read],
                Access::Merge => &[Action::Insert, Action::Update],
                Access::Replace => &[Action::Insert, Action::Remove],
            };
            actions.iter().all(|action| user.may_on(*action, namespace))
        })
}

fn documents(array: RawBsonRef<'_>) -> impl Iterator<Item = &RawDocument> {
    array.as_array().into_iter().flatten().flatten().filter_map(|element| element.as_document())
}

/// Such a stream shows the `system.` collections.
fn is_for_backup(stages: RawBsonRef) -> bool {
    let mut options = documents(stages).take(1).flatten().flatten().filter_map(|(_, options)| options.as_document());
    options.any(|options| waybill_document::field(options, "forBackup").is_some())
}
