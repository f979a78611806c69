//! Who a connection is, and whether it may run a command.
//!
//! Invariant: with authentication on, no handler runs unless `privileges` has a row for its command and the
//! connection's user, as it is now, has what that row asks for.

mod disclosure;
mod pipelines;
mod privileges;
mod ration;
mod rights;
mod throttle;

use std::sync::Arc;

use bson::{RawBsonRef, RawDocument};
use waybill_catalog::{Action, User, UserName};
use waybill_document::{Code, Error, Result, WORK_MAX, WorkMeter, trusted};
use waybill_protocol::SessionId;
use waybill_router::{Account, Operation, Owner, Tenant, WriteOp};
use waybill_scram::Challenge;

use crate::call::Call;
use crate::commands::buckets;
use crate::commands::{CONFIG_DATABASE, Command, Kind};
use crate::connection::Connection;
use privileges::{Need, narrow_action, need_of};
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

    pub(crate) fn user_name(&self) -> Option<Arc<UserName>> {
        self.login.borrow().account.as_ref().filter(|_| self.enforces_access()).map(|account| account.name.clone())
    }

    /// Whether it could have sent an unacknowledged write that is allowed.
    pub(crate) fn may_change_anything(&self) -> bool {
        use Action::*;
        let changes = [Insert, Update, Remove, CreateCollection, DropCollection, CreateIndex, DropIndex];
        !self.enforces_access() || self.ask_user(|user| changes.iter().any(|action| user.may_somewhere(*action)))
    }

    pub(crate) fn has_quota(&self) -> bool {
        self.enforces_access() && !self.ask_user(|user| user.may(Action::CreateCollection, "", ""))
    }

    pub(crate) fn has_no_role(&self) -> bool {
        self.ask_user(|user| user.roles.is_empty())
    }

    /// False for an unauthenticated client.
    pub(crate) fn ask_user(&self, question: impl FnOnce(&User) -> bool) -> bool {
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
        self.ask_rights(None, allows)
    }

    fn ask_rights(&self, budget: Option<(WorkMeter, usize)>, allows: impl FnOnce(&Rights) -> bool) -> bool {
        !self.connection.enforces_access()
            || self.connection.ask_user(|user| allows(&Rights { user, used: &self.grounds, budget }))
    }

    /// Only the router learns which collection is beneath a view.
    pub(crate) fn lend_rights_to(&self, operation: &mut Operation) {
        let login = self.connection.login.borrow();
        if let Some(account) = login.account.as_ref().filter(|_| self.connection.enforces_access()).cloned() {
            operation.may_read = Some(Box::new(move |namespace| {
                let may_read = |user: &User| {
                    Rights { user, used: &Default::default(), budget: None }.may_on(Action::Read, namespace)
                };
                account.with_user(may_read) == Some(true)
            }));
        }
    }

    /// Ties what the command leaves open to the rights that it has used.
    pub(crate) fn bind_to_rights(&self, operation: &mut Operation) {
        if let Some(account) =
            self.connection.login.borrow().account.as_ref().filter(|_| self.connection.enforces_access())
        {
            operation.access().rest_on(account, &self.grounds.borrow());
        }
    }

    pub(crate) fn require(&self, allows: impl FnOnce(&Rights) -> bool) -> Result<()> {
        let (meter, left) = (WorkMeter::start(), WORK_MAX.saturating_sub(self.work_on_rights.get()));
        let is_allowed = self.ask_rights(Some((WorkMeter::start(), left)), allows);
        self.work_on_rights.update(|work| work + meter.read());
        if meter.read() > left {
            let message = "checking this command's rights takes too much work: name fewer collections in it";
            return Err(Error::new(Code::ExceededMemoryLimit, message));
        } else if is_allowed {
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
    pub(crate) fn authorize(&self, command: &'static str, body: &RawDocument) -> Result<()> {
        match need_of(command) {
            Some(Need::Nothing) => Ok(()),
            need => self.require(|user| need.is_some_and(|need| self.is_met(command, need, body, user))),
        }
    }

    /// Call it before any of the command's writes runs.
    pub(crate) fn require_for_writes(&self, namespace: &str, writes: &[WriteOp]) -> Result<()> {
        let needs = |action, write: &WriteOp| match write {
            WriteOp::Insert(_) => action == Action::Insert,
            WriteOp::Update { upsert, .. } => action == Action::Update || *upsert && action == Action::Insert,
            WriteOp::Delete { .. } => action == Action::Remove,
        };
        let mut needed = Action::WRITES.into_iter().filter(|action| writes.iter().any(|write| needs(*action, write)));
        self.require(|user| needed.all(|action| user.may_on(action, namespace)))
    }

    /// The user, if this command needs one whose roles the router has not confirmed for too long. The end of a
    /// transaction never does: its statements were allowed, and a refusal would hide its outcome.
    pub(crate) fn stale_account(&self, command: &Command) -> Option<Arc<Account>> {
        let login = self.connection.login.borrow();
        let stale = login.account.as_ref().filter(|account| !self.worker().is_current(account))?;
        let is_exempt = command.kind == Kind::EndTransaction || need_of(command.name) == Some(Need::Nothing);
        (!is_exempt && !self.connection.is_unauthenticated_client()).then(|| stale.clone())
    }

    /// Looks at the command as it came. A field that is repeated must pass each time, whichever the handler takes.
    fn is_met(&self, command: &'static str, need: Need, body: &RawDocument, user: &Rights) -> bool {
        let subject = body.iter().flatten().next().map(|(_, value)| value);
        let name = subject.and_then(|it| it.as_str());
        let collection = name.map(|name| if buckets::COMMANDS.contains(&command) { series_of(name) } else { name });
        let on_subject = |action| user.may_use(action, self.database, collection.unwrap_or(""));
        match need {
            Need::Nothing | Need::Login => true,
            Need::Database(action) => user.may(action, self.database),
            // Its handlers change the cluster, and no document.
            Need::Collection(_) if (command, self.database) == ("update", CONFIG_DATABASE) => {
                user.may_on_cluster(Action::ManageCluster)
            }
            Need::Collection(actions) => actions.iter().copied().any(on_subject),
            Need::FormerCollection => user.may_on_cluster(Action::Backup) && on_subject(Action::Read),
            Need::Modify => on_subject(Action::Read) && [Action::Update, Action::Remove].into_iter().any(on_subject),
            Need::Namespace(action) => name.is_some_and(|namespace| user.may_on(action, namespace)),
            Need::Cluster(action) => user.may_run(action, narrow_action(command)),
            Need::Cursor => values(body, "collection").filter_map(|name| name.as_str()).all(|collection| {
                // The cursor is this user's, and it was closed if the user has since lost a right that it used.
                let opening = [Action::Read, Action::ListIndexes, Action::CollStats, Action::IndexStats];
                collection.starts_with("$cmd.")
                    || opening.iter().any(|it| user.user.may(*it, self.database, series_of(collection)))
            }),
            Need::Pipeline => {
                values(body, "pipeline").all(|stages| pipelines::allows(user, self.database, subject, stages))
            }
            Need::Explained => subject.and_then(|it| it.as_document()).is_some_and(|body| {
                let inner = body.iter().flatten().next().and_then(|(name, _)| crate::commands::named(name.as_str()));
                inner.and_then(|it| need_of(it.name)).is_some_and(|need| {
                    matches!(need, Need::Collection(_) | Need::Modify | Need::Pipeline)
                        && self.is_met(command, need, body, user)
                })
            }),
            Need::EachNamespace => {
                let may_write = |namespace: &str| Action::WRITES.iter().any(|action| user.may_on(*action, namespace));
                let is_writable =
                    |entry: &RawDocument| values(entry, "ns").all(|it| it.as_str().is_some_and(may_write));
                let inside = values(body, "nsInfo").filter_map(|list| list.as_array()).flatten().flatten();
                let mut beside = self.sequences.iter().filter(|it| it.name() == "nsInfo").flat_map(|it| it.documents());
                Action::WRITES.iter().any(|action| user.may_somewhere(*action))
                    && inside.filter_map(|entry| entry.as_document()).all(is_writable)
                    && beside.all(|entry| is_writable(trusted(&entry)))
            }
            Need::Rename => {
                let drops = values(body, "dropTarget").any(|it| it != RawBsonRef::Boolean(false));
                let may_rename = |(from, to)| disclosure::may_rename(user, from, to, drops);
                values(body, "to").all(|to| name.zip(to.as_str()).is_some_and(may_rename))
            }
        }
    }
}

fn series_of(collection: &str) -> &str {
    collection.strip_prefix(waybill_catalog::Buckets::PREFIX).unwrap_or(collection)
}

fn values<'a>(document: &'a RawDocument, name: &'a str) -> impl Iterator<Item = RawBsonRef<'a>> {
    document.iter().flatten().filter(move |(found, _)| found.as_str() == name).map(|(_, value)| value)
}
