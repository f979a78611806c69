//! What a pipeline needs: a right to every namespace that any of its stages reaches, however deeply nested.
//!
//! This reads the stages as they came, before they are parsed, and errs towards refusing. A stage that can name a
//! collection must be added here.

use bson::{RawBsonRef, RawDocument};
use waybill_catalog::{Action, User};

use super::{may_use, values};

/// `collection` is the one that the stages start from, if any.
pub(super) fn allows(user: &User, database: &str, collection: Option<RawBsonRef>, stages: RawBsonRef) -> bool {
    let first = documents(stages).next().and_then(|stage| stage.iter().flatten().next());
    let may_start = match (collection.and_then(|it| it.as_str()), first.map(|(name, _)| name.as_str())) {
        (Some(collection), Some("$collStats" | "$indexStats")) => may_use(user, Action::List, database, collection),
        (Some(collection), _) => may_use(user, Action::Read, database, collection),
        // The last two ask for more themselves, if they are to show other users' operations.
        (None, Some("$documents" | "$currentOp" | "$listLocalSessions")) => true,
        (None, _) => user.may_on_cluster(Action::Monitor),
    };
    may_start && allows_stages(user, database, stages)
}

fn allows_stages(user: &User, database: &str, stages: RawBsonRef) -> bool {
    documents(stages).flat_map(|stage| stage.iter().flatten()).all(|(name, spec)| {
        let reaches = |action, target| allows_target(user, action, database, target);
        let fields = |name| spec.as_document().into_iter().flat_map(move |spec| values(spec, name));
        let nested = || fields("pipeline").all(|stages| allows_stages(user, database, stages));
        match name.as_str() {
            "$lookup" | "$graphLookup" => fields("from").all(|from| reaches(Action::Read, from)) && nested(),
            "$unionWith" => reaches(Action::Read, spec) && nested(),
            "$out" => reaches(Action::Write, spec),
            "$merge" if spec.as_document().is_some() => fields("into").all(|into| reaches(Action::Write, into)),
            "$merge" => reaches(Action::Write, spec),
            "$facet" => {
                let mut facets = spec.as_document().into_iter().flatten().flatten();
                facets.all(|(_, stages)| allows_stages(user, database, stages))
            }
            _ => true,
        }
    })
}

/// A target is a collection's name, or `{db, coll}`. A join that names a database in any other way is refused there.
fn allows_target(user: &User, action: Action, database: &str, target: RawBsonRef) -> bool {
    let Some(target) = target.as_document() else {
        return may_use(user, action, database, target.as_str().unwrap_or(""));
    };
    let names = |field| values(target, field).filter_map(|name| name.as_str());
    let mut databases = names("db").chain(names("db").next().is_none().then_some(database));
    databases.all(|database| names("coll").chain([""]).all(|collection| may_use(user, action, database, collection)))
}

fn documents(array: RawBsonRef<'_>) -> impl Iterator<Item = &RawDocument> {
    array.as_array().into_iter().flatten().flatten().filter_map(|element| element.as_document())
}
