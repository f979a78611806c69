//! Commands that return no documents, but could still give some away to a user who may not read them.

use waybill_catalog::{Action, STAGING_DATABASE, View, database_of};
use waybill_document::{Code, Error, IndexSpec, Result, field, namespaces, trusted};
use waybill_protocol::Document;

use super::Rights;
use super::privileges::{Need, need_of};
use crate::call::Call;

/// Those that ask nothing about a value.
const BLIND_INDEX_OPTIONS: &str = "2dsphereIndexVersion background clustered coarsestIndexedLevel collation \
    default_language dropDups expireAfterSeconds finestIndexedLevel global \
    hidden key language_override name ns prepareUnique sparse textIndexVersion unique v weights wildcardProjection";

impl Call<'_> {
    /// Whether a filter of the user's may be tried on the collection's documents. Whatever then differs, be it a count, a
    /// size or an error, gives a document away a bit at a time. `restore` can grant itself any role.
    pub(crate) fn may_probe_documents(&self, namespace: &str) -> bool {
        self.user_may(|user| user.may_on(Action::Read, namespace) || user.may_on_cluster(Action::Restore))
    }

    /// A view's readers need no right to what it shows, so whoever defines one must have it, or else read nothing in the
    /// database. It is not enough that they cannot read this view: they may be able to read another that is built on it.
    pub(crate) fn require_for_view(&self, action: Action, namespace: &str, view: &View) -> Result<()> {
        let joined = namespaces(self.database, view.stages.iter().map(|stage| trusted(stage)));
        self.require(|user| {
            let reads_all = || {
                user.may_use(Action::Read, self.database, &view.source)
                    && joined.iter().all(|(namespace, _)| user.may_on(Action::Read, namespace))
            };
            user.may_on(action, namespace)
                && (user.may(Action::Read, self.database)
                    || !user.may_within(Action::Read, self.database)
                    || reads_all()
                    || user.may_on_cluster(Action::Restore))
        })
    }

    /// An index is tried on every document, so an option that puts a condition on their values is such a filter.
    pub(crate) fn require_for_indexes(&self, namespace: &str, specs: &[Document]) -> Result<()> {
        if self.may_probe_documents(namespace) {
            return Ok(());
        }
        for spec in specs.iter().map(|spec| trusted(spec)) {
            let mut options = spec.iter().flatten().map(|(option, _)| option.as_str());
            if let Some(option) = options.find(|option| !BLIND_INDEX_OPTIONS.split_whitespace().any(|it| it == *option))
            {
                // It may only be misspelt.
                IndexSpec::parse(spec)?;
                let message =
                    format!("an index with {option} shows which documents fit it, so it takes the right to read them");
                return Err(Error::new(Code::Unauthorized, message));
            }
        }
        Ok(())
    }

    /// A command that builds an index or moves a range goes through documents that its user may have no right to read.
    /// Its error is taken to quote them, unless its code is known not to.
    pub(crate) fn hide_values(&self, command: &str, error: &mut Error) {
        let subject = || self.subject.get().as_str();
        let namespace = match (command, need_of(command)) {
            _ if quotes_no_document(error.code) => None,
            // These quote only what their user sent, or could learn from which filters match.
            ("create" | "insert" | "update" | "delete", _) => None,
            ("collMod", _) if field(trusted(&self.message.body), "index").is_none() => None,
            (_, Some(Need::Collection(_))) => subject().map(|name| format!("{}.{name}", self.database)),
            (_, Some(Need::Namespace(_) | Need::Cluster(_) | Need::Rename)) => subject().map(str::to_owned),
            _ => None,
        };
        if namespace.is_some_and(|namespace| !self.user_may(|user| user.may_on(Action::Read, &namespace))) {
            let index = error.message.split_once(" dup key: ").filter(|_| error.code == Code::DuplicateKey);
            let shown = index.map_or_else(|| error.code.name(), |(index, _)| index.to_owned());
            *error = Error::new(error.code, format!("{shown}; only a user who may read the collection is told more"));
        }
    }
}

/// These speak of the command, of names and definitions, or of the cluster.
fn quotes_no_document(code: Code) -> bool {
    const NAMES: &str = "AlreadyInitialized BadValue CannotCreateIndex CannotDropShardKeyIndex ClusterTimeFailsRateLimiter \
        CommandNotSupported CommandNotSupportedOnView ConflictingOperationInProgress DatabaseDifferCase ExceededTimeLimit \
        FailedToParse IllegalOperation IndexBuildAborted IndexKeySpecsConflict IndexNotFound IndexOptionsConflict \
        Interrupted InvalidIndexSpecificationOption InvalidNamespace InvalidOptions LockTimeout \
        Location40413 Location40414 Location40415 MaxTimeMSExpired NamespaceExists NamespaceNotFound NamespaceNotSharded \
        NoSuchTransaction NotImplemented OperationNotSupportedInTransaction OutOfDiskSpace OutcomeUnknown \
        RangeOverlapConflict ShardNotFound SnapshotTooOld SnapshotUnavailable TypeMismatch Unauthorized UnknownReplWriteConcern \
        ZoneNotFound ZoneStillInUse";
    let name = code.name();
    waybill_router::is_outage(code) || NAMES.split_whitespace().any(|listed| listed == name)
}

/// A rename hands the documents to the readers of the new name, and of any view on it.
pub(super) fn may_rename(user: &Rights, from: &str, to: &str, drops_target: bool) -> bool {
    let database = database_of(from);
    let is_restored = database == STAGING_DATABASE && user.may_on_cluster(Action::Restore);
    let may_read = is_restored || user.may_on(Action::Read, from);
    let renames = database == database_of(to)
        && user.may(Action::RenameInDatabase, database)
        && [from, to].iter().all(|name| user.may_on(Action::RenameInDatabase, name))
        && (may_read || !user.may_within(Action::Read, database));
    let moving = [(Action::DropCollection, from), (Action::Insert, to), (Action::CreateIndex, to)];
    (renames || may_read && moving.iter().all(|(action, name)| user.may_on(*action, name)))
        && (!drops_target || user.may_on(Action::DropCollection, to))
}
