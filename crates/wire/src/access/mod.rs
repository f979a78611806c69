//! Who a connection is, and whether it may run a command.
//!
//! Invariant: with authentication on, no handler runs unless `privileges` has a row for its command and the
//! connection's user, as it is now, has what that row asks for.

mod pipelines;
mod privileges;
mod ration;
mod rights;
mod throttle;

use std::sync::Arc;

use bson::{RawBsonRef, RawDocument};
use waybill_catalog::{Action, Role, STAGING_DATABASE, User, UserName};
use waybill_document::{Code, Error, Result, trusted};
use waybill_protocol::SessionId;
use waybill_router::{Account, Operation, Owner, Tenant};
use waybill_scram::Challenge;

use crate::call::Call;
use crate::commands::{Command, Kind};
use crate::connection::Connection;
use privileges::{Need, need_of};
pub(crate) use ration::Ration;
pub(crate) use rights::Rights;
pub use throttle::LoginAttempt;
pub(crate) use throttle::LoginThrottle;

#[derive(Default)]
pub(crate) struct Login {
    pub(crate) account: Option<Arc<Account>>,
    pub(crate) exchange: Option<Box<Exchange>>,
}

/// A login that has begun.
pub(crate) enum Exchange {
    /// There is no account if the name is unknown, and then no proof will do.
    Challenged { challenge: Challenge, name: UserName, account: Option<Arc<Account>>, skips_last_round: bool },
    /// Older drivers send one more, empty message.
    Proven,
}

impl Connection {
    pub(crate) fn enforces_access(&self) -> bool {
        self.host.worker.router().config().access.is_enforced
    }

    /// It has not logged in, or its user has been dropped.
    pub(crate) fn is_unauthenticated_client(&self) -> bool {
        self.enforces_access() && !self.ask_user(|_| true)
    }

    /// Without authentication, sessions are everyone's.
    pub(crate) fn owner(&self) -> Option<Owner> {
        self.login.borrow().account.as_ref().filter(|_| self.enforces_access()).map(|account| account.owner)
    }

    pub(crate) fn user_name(&self) -> Option<UserName> {
        self.login.borrow().account.as_ref().filter(|_| self.enforces_access()).map(|account| account.name.clone())
    }

    /// Whether it could have sent an unacknowledged write that is allowed.
    pub(crate) fn may_change_anything(&self) -> bool {
        let changes = |role: &Role| [Action::Write, Action::Define].iter().any(|it| role.allows(*it, &role.database));
        !self.enforces_access() || self.ask_user(|user| user.roles.iter().any(changes))
    }

    pub(crate) fn has_quota(&self) -> bool {
        self.enforces_access() && !self.ask_user(|user| user.may_on_any_database(Action::Define))
    }

    pub(crate) fn has_no_role(&self) -> bool {
        self.ask_user(|user| user.roles.is_empty())
    }

    /// False for an unauthenticated client.
    fn ask_user(&self, question: impl FnOnce(&User) -> bool) -> bool {
        self.login.borrow().account.as_ref().and_then(|account| account.with_user(question)) == Some(true)
    }

    pub(crate) fn tenant(&self) -> Tenant {
        self.owner().map_or(self.address.into(), Tenant::from)
    }

    /// The session that this connection's user means by `given`. Every ID that a client sends must pass through here.
    pub(crate) fn own_session(&self, given: SessionId) -> SessionId {
        self.owner().map_or(given, |owner| owner.session(given))
    }
}

impl Call<'_> {
    /// For a handler whose needs depend on what it finds. Always true without authentication.
    pub(crate) fn user_may(&self, allows: impl FnOnce(&Rights) -> bool) -> bool {
        !self.connection.enforces_access()
            || self.connection.ask_user(|user| allows(&Rights { user, used: &self.grounds }))
    }

    /// Ties what the command leaves open to the rights that it has used.
    pub(crate) fn bind_to_rights(&self, operation: &Operation) {
        if let Some(account) =
            self.connection.login.borrow().account.as_ref().filter(|_| self.connection.enforces_access())
        {
            operation.rest_on(account, &self.grounds.borrow());
        }
    }

    pub(crate) fn require(&self, allows: impl FnOnce(&Rights) -> bool) -> Result<()> {
        if self.user_may(allows) {
            return Ok(());
        }
        let (name, database) = (self.name, self.database);
        // The command is not quoted, as MongoDB does: it may hold a password.
        let message = match &self.connection.login.borrow().account {
            Some(account) if account.with_user(|_| ()).is_some() => {
                format!("not authorized on {database} to execute command {name} as {}", account.name)
            }
            _ => format!("Command {name} requires authentication"),
        };
        Err(Error::new(Code::Unauthorized, message))
    }

    /// `command` is the name in the table, never an alias.
    pub(crate) fn authorize(&self, command: &str, body: &RawDocument) -> Result<()> {
        match need_of(command) {
            Some(Need::Nothing) => Ok(()),
            need => self.require(|user| need.is_some_and(|need| self.is_met(need, body, user))),
        }
    }

    /// The user, if this command needs one whose roles the router has not confirmed for too long. The end of a
    /// transaction never does: its statements were allowed, and a refusal would hide its outcome.
    pub(crate) fn stale_account(&self, command: &Command) -> Option<Arc<Account>> {
        let login = self.connection.login.borrow();
        let stale = login.account.as_ref().filter(|account| !self.worker().is_current(account))?;
        let is_exempt = command.kind == Kind::EndTransaction || need_of(command.name) == Some(Need::Nothing);
        (!is_exempt && !self.connection.is_unauthenticated_client()).then(|| stale.clone())
    }

    /// Whether a filter of the user's may be tried on the database's documents. Whatever then differs, be it a count, a
    /// size or an error, gives a document away a bit at a time. `restore` can grant itself any role.
    pub(crate) fn may_probe_documents(&self) -> bool {
        self.user_may(|user| user.may(Action::Read, self.database) || user.may_on_cluster(Action::Restore))
    }

    /// A command that builds an index or moves a range goes through documents that its user may have no right to read.
    /// A duplicate key is the one error there that quotes them.
    pub(crate) fn hide_values(&self, command: &str, error: &mut Error) {
        let database = match need_of(command) {
            _ if error.code != Code::DuplicateKey => return,
            Some(Need::Database(_)) => self.database,
            Some(Need::Namespace(_) | Need::Cluster(_) | Need::Rename) => {
                self.subject.get().as_str().and_then(|namespace| namespace.split('.').next()).unwrap_or_default()
            }
            _ => return,
        };
        if !self.user_may(|user| user.may(Action::Read, database)) {
            let place = error.message.split_once(" dup key: ").map_or("E11000 duplicate key error", |(place, _)| place);
            *error =
                Error::new(error.code, format!("{place}; only a user who may read the collection is shown the key"));
        }
    }

    /// Looks at the command as it came. A field that is repeated must pass each time, whichever the handler takes.
    fn is_met(&self, need: Need, body: &RawDocument, user: &Rights) -> bool {
        let subject = body.iter().flatten().next().map(|(_, value)| value);
        let on_namespace = |action, name: Option<RawBsonRef>| {
            let namespace = name.and_then(|name| name.as_str()).map(|name| name.split_once('.').unwrap_or((name, "")));
            namespace.is_some_and(|(database, collection)| may_use(user, action, database, collection))
        };
        let on_subject =
            |action| may_use(user, action, self.database, subject.and_then(|it| it.as_str()).unwrap_or(""));
        match need {
            Need::Nothing | Need::Login => true,
            Need::Database(actions) => actions.iter().all(|action| on_subject(*action)),
            Need::Namespace(action) => on_namespace(action, subject),
            Need::Cluster(action) => user.may_on_cluster(action),
            Need::Cursor => values(body, "collection").filter_map(|name| name.as_str()).all(|collection| {
                // The cursor is this user's, and it was closed if the user has since lost a right that it used.
                collection.starts_with("$cmd.")
                    || user.may(Action::Read, self.database)
                    || user.may(Action::List, self.database)
            }),
            Need::Pipeline => {
                values(body, "pipeline").all(|stages| pipelines::allows(user, self.database, subject, stages))
            }
            Need::Explained => subject.and_then(|it| it.as_document()).is_some_and(|command| {
                let name = command.iter().flatten().next().and_then(|(name, _)| crate::commands::named(name.as_str()));
                let need = name.and_then(|command| need_of(command.name));
                need.is_some_and(|need| {
                    matches!(need, Need::Database(_) | Need::Pipeline) && self.is_met(need, command, user)
                })
            }),
            Need::EachNamespace => {
                let is_writable =
                    |entry: &RawDocument| values(entry, "ns").all(|name| on_namespace(Action::Write, Some(name)));
                let inside = values(body, "nsInfo").filter_map(|list| list.as_array()).flatten().flatten();
                let mut beside = self.sequences.iter().filter(|it| it.name() == "nsInfo").flat_map(|it| it.documents());
                user.roles.iter().any(|role| role.allows(Action::Write, &role.database))
                    && inside.filter_map(|entry| entry.as_document()).all(is_writable)
                    && beside.all(|entry| is_writable(trusted(&entry)))
            }
            Need::Rename => {
                let targets = || values(body, "to").map(Some);
                let database = |name: Option<RawBsonRef<'_>>| Some(name?.as_str()?.split('.').next()?.to_owned());
                // Across databases it would hand the documents to the target's readers.
                let moves = targets().any(|target| database(target) != database(subject));
                let is_restored =
                    database(subject).is_some_and(|it| it == STAGING_DATABASE) && user.may_on_cluster(Action::Restore);
                let may_read = is_restored || on_namespace(Action::Read, subject);
                targets().chain([subject]).all(|name| on_namespace(Action::Define, name))
                    && (!moves || may_read && targets().all(|it| on_namespace(Action::Write, it)))
            }
        }
    }
}

/// MongoDB keeps users in a `system.` collection. Waybill does not, but such names stay closed to ordinary roles.
fn may_use(user: &Rights, action: Action, database: &str, collection: &str) -> bool {
    let is_reserved = collection.starts_with("system.") && !matches!(collection, "system.js" | "system.views");
    let tool = if matches!(action, Action::Read | Action::List) { Action::Backup } else { Action::Restore };
    user.may(action, database) && (!is_reserved || user.may_on_cluster(tool))
}

fn values<'a>(document: &'a RawDocument, name: &'a str) -> impl Iterator<Item = RawBsonRef<'a>> {
    document.iter().flatten().filter(move |(found, _)| found.as_str() == name).map(|(_, value)| value)
}
