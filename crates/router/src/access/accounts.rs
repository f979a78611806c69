//! The users that have logged in to this router, kept current by asking the catalog four times a second.
//!
//! No command waits for the catalog to learn what its user may do. While the catalog cannot be reached, the last
//! answer stands, so that its elections and outages stop nobody. `stale` limits that, if it is serving other routers.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use bson::{RawArrayBuf, rawdoc};
use rustc_hash::FxHashMap;
use waybill_catalog::{ADMIN_DATABASE, OPERATOR, Role, User, UserName};
use waybill_document::WorkMeter;
use waybill_protocol::{GroupId, Instant, SessionId, Term};
use waybill_scram::Verifier;

use super::grounds::LOST_A_RIGHT;
use super::revocations::Identity;
use super::stale::Staleness;
use super::users::KEYS_AT_ONCE;
use super::{Access, Chore, UserRoom};
use crate::error::{Cause, Result};
use crate::routing::Owner;
use crate::runtime::{DatabaseQueues, lock};
use crate::stats::Counter;
use crate::transaction::Grounds;

pub(super) const REFRESH_EVERY: Duration = Duration::from_millis(250);
/// Of noting that an account has a role.
const SOURCE_WORK: usize = 200;

/// Each is reviewed apart, so that no number of roles delays the news of a user.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Part {
    Users,
    Roles,
}

/// The revisions of users or of roles that accounts were made from, and those accounts.
type Sources = FxHashMap<(Identity, i64), Vec<Arc<Account>>>;

/// One user as this router knows it. Connections that have logged in hold on to it.
pub struct Account {
    pub name: Arc<UserName>,
    pub owner: Owner,
    /// With the number of the read that found it. `None` for good, once the user has been dropped.
    user: Mutex<(u64, Option<User>)>,
}

#[derive(Default)]
pub(crate) struct Accounts {
    known: Mutex<FxHashMap<UserName, Arc<Account>>>,
    operator: OnceLock<Arc<Account>>,
    /// Numbers the reads of the catalog as they start, so that a slow one cannot undo a later one.
    reads: Counter,
    refresh_due: Mutex<Instant>,
    /// The catalog's term when the last whole review of each `Part` began.
    reviewed_in: Mutex<[Term; 2]>,
    has_seen_users: AtomicBool,
    pub(super) staleness: Staleness,
    pub(super) growing: DatabaseQueues,
}

impl Account {
    /// It is not in the catalog, and so is always current.
    pub(super) fn is_operator(&self) -> bool {
        self.name.user == OPERATOR && self.name.database == ADMIN_DATABASE
    }

    /// Asks something of the user as it is now. `None` if it has been dropped.
    pub fn with_user<T>(&self, ask: impl FnOnce(&User) -> T) -> Option<T> {
        lock(&self.user).1.as_ref().map(ask)
    }
}

impl Access {
    /// For a login. A user that this router knows already is found without the catalog.
    pub async fn find_account(&self, name: &UserName, limit: Option<Duration>) -> Result<Option<Arc<Account>>> {
        Ok(self.time_limit(limit).apply(pin!(self.load_account(name))).await?)
    }

    /// Tells whose a session is, among the users that this router knows.
    pub fn users_by_session(&self) -> impl Fn(SessionId) -> Option<UserName> + use<> {
        let known = lock(&self.process().accounts.known);
        let names: FxHashMap<_, _> = known.values().map(|it| (it.owner.number(), it.name.clone())).collect();
        move |session| names.get(&session.tag()).map(|name| UserName::clone(name))
    }

    /// What to challenge a user with who does not exist. Like a real one, it is the same on every router.
    pub async fn decoy_verifier(&self, name: &UserName) -> Result<Verifier> {
        Ok(Verifier::decoy(&self.load_key().await?.derive("salt", &name.key())[..Verifier::SALT_BYTES]))
    }

    async fn load_account(&self, name: &UserName) -> Result<Option<Arc<Account>>, Cause> {
        let (accounts, owner) = (&self.process().accounts, Owner::new(self.load_key().await?, name));
        let account = |read, user| {
            Arc::new(Account { name: Arc::new(name.clone()), owner, user: Mutex::new((read, Some(user))) })
        };
        if name.user == OPERATOR && name.database == ADMIN_DATABASE {
            if let (None, Some(password)) = (accounts.operator.get(), &self.config().access.operator_password) {
                let user = self.new_root(name, password)?;
                accounts.operator.get_or_init(|| account(0, user));
            }
            return Ok(accounts.operator.get().cloned());
        }
        if let Some(known) = lock(&accounts.known).get(name) {
            return Ok(Some(known.clone()));
        }
        self.create_first_user().await?;
        let read = accounts.reads.increment();
        let Some(user) = self.read_user(name).await? else { return Ok(None) };
        Ok(Some(lock(&accounts.known).entry(name.clone()).or_insert_with(|| account(read, user)).clone()))
    }

    pub(crate) fn keep_accounts_current(&self) {
        let (accounts, now) = (&self.process().accounts, self.now().instant);
        let mut due = lock(&accounts.refresh_due);
        let is_needed = || !lock(&accounts.known).is_empty() || self.has_revocations_to_give();
        if now >= *due && (self.config().access.is_enforced || is_needed()) {
            *due = now + REFRESH_EVERY;
            self.start_chore(Chore::Review(Part::Users), async |worker| {
                worker.create_first_user().await?;
                worker.review(Part::Users).await
            });
            self.start_chore(Chore::Review(Part::Roles), async |worker| worker.review(Part::Roles).await);
            if self.has_revocations_to_give() {
                self.start_chore(Chore::GiveRevocationsBack, async |worker| worker.give_revocations_back().await);
            }
        }
    }

    /// Compares revisions with the catalog's, and reads again only the accounts that a change has touched.
    pub(super) async fn review(&self, part: Part) -> Result<(), Cause> {
        let (accounts, revocations) = (&self.process().accounts, &self.process().revocations);
        let (term, sources) = (self.term(GroupId::CATALOG), self.sources(part).await);
        let keys = Vec::from_iter(BTreeSet::from_iter(sources.keys().map(|(identity, _)| identity.key.as_str())));
        let (mut stored, mut pacer) = (FxHashMap::default(), self.pacer());
        // Even if it knows nobody, since other routers go by whether this one could read.
        for keys in keys.chunks(KEYS_AT_ONCE).chain((keys.is_empty() && part == Part::Users).then_some(&[][..])) {
            let keys = RawArrayBuf::from_iter(keys.iter().copied());
            for found in self.read_stored(rawdoc! { "_id": { "$in": keys } }).await? {
                revocations.note_stored(&found)?;
                stored.extend([Identity::read(&found)?]);
            }
            pacer.pause_if_due().await;
        }
        // What a vouched disk lacks was never dropped, and a later disk may bring it back.
        let is_same_era = !self.term(GroupId::CATALOG).was_vouched_since(lock(&accounts.reviewed_in)[part as usize]);
        let mut touched = BTreeMap::new();
        for ((identity, revision), holders) in sources {
            let found = stored.get(&identity);
            if found.is_none() && is_same_era {
                revocations.note_dropped(identity);
            }
            match found {
                Some(found) if *found == revision => continue,
                Some(_) => {}
                None if part == Part::Roles => {}
                // At once, since reading the others again may take long.
                None => {
                    let read = accounts.reads.increment();
                    let dropped = holders.iter().filter(|account| self.update_account(account, read, None));
                    self.end_work_without_grounds(dropped.map(Arc::as_ref).collect());
                    continue;
                }
            }
            touched.extend(holders.into_iter().map(|account| (account.name.clone(), account)));
        }
        self.reload(&Vec::from_iter(touched.into_values())).await?;
        lock(&accounts.reviewed_in)[part as usize] = term;
        accounts.staleness.note_reviewed(part, self.now().instant);
        Ok(())
    }

    async fn sources(&self, part: Part) -> Sources {
        let known = Vec::from_iter(lock(&self.process().accounts.known).values().cloned());
        let (mut sources, mut pacer) = (Sources::default(), self.pacer());
        for account in known {
            let mut note = |source| sources.entry(source).or_default().push(account.clone());
            account.with_user(|user| match part {
                Part::Users => note((Identity::of_user(user), user.revision as i64)),
                Part::Roles => {
                    WorkMeter::note(SOURCE_WORK * user.inherited.custom.len());
                    user.inherited.custom.iter().for_each(|role| note((Identity::of_role(role), role.revision)));
                }
            });
            pacer.pause_if_due().await;
        }
        sources
    }

    async fn reload(&self, touched: &[Arc<Account>]) -> Result<(), Cause> {
        let accounts = &self.process().accounts;
        for known in touched.chunks(KEYS_AT_ONCE) {
            let keys: RawArrayBuf = known.iter().map(|account| account.name.key()).collect();
            let databases_of = |user: &User| {
                let databases = BTreeSet::from_iter(user.inherited.custom.iter().map(|it| &it.name.database));
                Vec::from_iter(databases.into_iter().cloned())
            };
            let databases = known.iter().filter_map(|account| account.with_user(databases_of)).flatten().collect();
            let (read, mut pacer) = (accounts.reads.increment(), self.pacer());
            let principals = self.read_principals(Some(rawdoc! { "_id": { "$in": keys } }), databases).await?;
            let mut found = FxHashMap::default();
            for user in principals.users() {
                found.insert(user.name.clone(), user);
                pacer.pause_if_due().await;
            }
            let changed = known.iter().filter(|it| self.update_account(it, read, found.remove(&it.name)));
            self.end_work_without_grounds(changed.map(Arc::as_ref).collect());
        }
        Ok(())
    }

    /// Whether the user may have lost a right.
    fn update_account(&self, account: &Account, read: u64, found: Option<User>) -> bool {
        let mut current = lock(&account.user);
        let Some(old) = current.1.as_ref().filter(|_| current.0 < read) else { return false };
        let new = found.filter(|new| new.id == old.id);
        let may_have_lost_a_right =
            new.as_ref().is_none_or(|new| old.inherited.differs_from(&new.inherited) || old.roles != new.roles);
        if new.is_none() {
            lock(&self.process().accounts.known).remove(&*account.name);
        }
        *current = (read, new);
        may_have_lost_a_right
    }

    /// Only what needed a right that is gone: the owner of any database can grant a role to anybody, and take it back.
    fn end_work_without_grounds(&self, mut changed: Vec<&Account>) {
        if changed.is_empty() {
            return;
        }
        changed.sort_by_key(|account| account.owner.number());
        self.end_work_where(LOST_A_RIGHT, |session: SessionId, grounds: &Grounds| {
            let first = changed.partition_point(|account| account.owner.number() < session.tag());
            changed[first..].iter().take_while(|it| it.owner.owns(session)).any(|account| !grounds.hold_for(account))
        });
    }

    async fn create_first_user(&self) -> Result<(), Cause> {
        let (accounts, config) = (&self.process().accounts, &self.config().access);
        if !config.is_enforced || accounts.has_seen_users.load(Relaxed) {
            return Ok(());
        }
        if self.read_users(rawdoc! {}).await?.is_empty() {
            match &config.admin_password {
                Some(password) => {
                    let admin = self.new_root(&UserName::new("admin", ADMIN_DATABASE), password)?;
                    if self.insert_user(&admin, UserRoom::Unlimited).await? {
                        tracing::info!("created the first user, admin");
                    }
                }
                None => {
                    tracing::warn!("there are no users; start a router with WAYBILL_ADMIN_PASSWORD to create admin")
                }
            }
        }
        accounts.has_seen_users.store(true, Relaxed);
        Ok(())
    }

    fn new_root(&self, name: &UserName, password: &str) -> Result<User, Cause> {
        Ok(User { roles: vec![Role::root()], ..self.new_user(name.clone(), self.new_verifier(password)?) })
    }
}
