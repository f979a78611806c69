//! Commands that return no documents, but could still give some away to a user who may not read them.

use waybill_catalog::{Action, STAGING_DATABASE, View, database_of};
use waybill_document::{Code, Error, Result, namespaces, trusted};

use super::Rights;
use super::privileges::{Need, need_of};
use crate::call::Call;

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

    /// A command that builds an index or moves a range goes through documents that its user may have no right to read.
    /// A duplicate key is the one error there that quotes them.
    pub(crate) fn hide_values(&self, command: &str, error: &mut Error) {
        let subject = || self.subject.get().as_str().unwrap_or_default();
        let namespace = match need_of(command) {
            _ if error.code != Code::DuplicateKey => return,
            Some(Need::Collection(_)) => format!("{}.{}", self.database, subject()),
            Some(Need::Namespace(_) | Need::Cluster(_) | Need::Rename) => subject().to_owned(),
            _ => return,
        };
        if !self.user_may(|user| user.may_on(Action::Read, &namespace)) {
            let place = error.message.split_once(" dup key: ").map_or("E11000 duplicate key error", |(place, _)| place);
            *error =
                Error::new(error.code, format!("{place}; only a user who may read the collection is shown the key"));
        }
    }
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
