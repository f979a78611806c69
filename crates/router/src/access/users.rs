//! Reading and changing the catalog's users.
//!
//! Invariant: a write that arrives late makes no user, and no role. An insert could, after a drop, so all that is ever inserted is a
//! *vacancy*, which is no user and has a random id. A new user replaces one by compare-and-set.

use std::collections::BTreeSet;

use bson::{RawDocumentBuf, cstr, rawdoc};
use waybill_catalog::{RoleName, SystemCollection, User, UserName};
use waybill_document::{Code, WorkMeter, trusted};
use waybill_scram::Verifier;

use super::accounts::{Part, REFRESH_EVERY};
use super::revocations::Identity;
use super::{Access, AccessCommand, UserRoom};
use crate::error::{Cause, Result};
use crate::operation::perform;

pub(super) const USERS: SystemCollection = SystemCollection::Users;
/// So that no number of users or roles makes a query that the catalog would refuse.
pub(super) const KEYS_AT_ONCE: usize = 1000;
const USER_EXISTS: Code = Code(51003);
/// Of one password.
const HASHING_WORK: usize = 4 << 20;

impl AccessCommand<'_> {
    /// Of one database, or of all.
    pub async fn list_users(&mut self, database: Option<&str>) -> Result<Vec<User>> {
        perform!(self.operation, self.worker().read_users(database.map_or(rawdoc! {}, |name| rawdoc! { "db": name })))
    }

    pub async fn find_user(&mut self, name: &UserName) -> Result<Option<User>> {
        perform!(self.operation, self.worker().read_user(name))
    }

    pub async fn create_user(&mut self, user: User, room: UserRoom) -> Result<()> {
        self.operation.read_only = false;
        perform!(self.operation, async {
            let exists = || Cause::new(USER_EXISTS, format!("User \"{}\" already exists", user.name));
            self.worker().insert_user(&user, room).await?.then_some(()).ok_or_else(exists)
        })
    }

    /// `change` is called again if someone else changes the user meanwhile.
    pub async fn change_user(
        &mut self,
        name: &UserName,
        room: UserRoom,
        change: impl Fn(&mut User) -> Result<(), Cause>,
    ) -> Result<()> {
        self.operation.read_only = false;
        perform!(self.operation, async {
            loop {
                let mut user = self.worker().read_user(name).await?.ok_or_else(|| not_found(name))?;
                let mut unchanged = Identity::of_user(&user).filter();
                unchanged.append(cstr!("revision"), user.revision as i64);
                let bytes_before = user.to_document().as_bytes().len();
                change(&mut user)?;
                user.revision = self.worker().revision_after(user.revision as i64) as u64;
                if self.worker().replace_principal(unchanged, bytes_before, user.to_document(), room).await? {
                    return Ok(());
                }
            }
        })
    }

    /// Returns how many of them existed.
    pub async fn drop_users(&mut self, names: &[UserName]) -> Result<u64> {
        self.drop_principals(names.iter().map(UserName::key).filter(|key| !RoleName::is_key(key)).collect()).await
    }

    pub(super) async fn drop_principals(&mut self, keys: Vec<String>) -> Result<u64> {
        self.operation.read_only = false;
        perform!(self.operation, async {
            let mut dropped = 0;
            for key in keys {
                for stored in self.worker().read_stored(rawdoc! { "_id": key }).await? {
                    let (identity, _) = Identity::read(&stored)?;
                    dropped += u64::from(self.worker().delete_from_catalog(USERS, identity.filter()).await?);
                    self.worker().process().revocations.note_dropped(identity);
                }
            }
            if dropped > 0 {
                self.worker().let_routers_learn().await?;
            }
            Ok(dropped)
        })
    }
}

impl Access {
    /// With no roles, and not yet stored.
    pub fn new_user(&self, name: UserName, verifier: Verifier) -> User {
        let id = *self.secret_bytes().first_chunk().expect("a key has 32 bytes");
        User { name, id, revision: 1, verifier, roles: Vec::new(), inherited: Default::default(), custom_data: None }
    }

    pub fn new_verifier(&self, password: &str) -> Result<Verifier, Cause> {
        WorkMeter::note(HASHING_WORK);
        Verifier::new(password, &self.secret_bytes()[..Verifier::SALT_BYTES])
            .map_err(|error| Cause::new(Code::BadValue, error.to_string()))
    }

    pub(super) async fn read_user(&self, name: &UserName) -> Result<Option<User>, Cause> {
        Ok(self.read_users(rawdoc! { "_id": name.key() }).await?.pop().filter(|user| user.name == *name))
    }

    pub(crate) async fn read_users(&self, filter: RawDocumentBuf) -> Result<Vec<User>, Cause> {
        let (mut users, mut pacer) = (Vec::new(), self.pacer());
        for user in self.read_principals(Some(filter), BTreeSet::new()).await?.users() {
            users.push(user);
            pacer.pause_if_due().await;
        }
        Ok(users)
    }

    pub(super) async fn insert_user(&self, user: &User, room: UserRoom) -> Result<bool, Cause> {
        self.insert_principal(user.name.key(), user.to_document(), room).await
    }

    /// Whether the key was free.
    pub(super) async fn insert_principal(
        &self,
        key: String,
        document: RawDocumentBuf,
        room: UserRoom,
    ) -> Result<bool, Cause> {
        let _turn = self.reserve_user_room(room, &key, 0, document.as_bytes().len()).await?;
        loop {
            match self.read_catalog(USERS, rawdoc! { "_id": key.as_str() }).await?.pop() {
                Some(found) if trusted(&found).get_i64("vacancy").is_err() => return Ok(false),
                Some(vacancy) => {
                    if self.replace_in_catalog(USERS, trusted(&vacancy).to_owned(), document.clone()).await? {
                        return Ok(true);
                    }
                }
                None => {
                    let vacancy = rawdoc! { "_id": key.as_str(), "vacancy": self.random() as i64 };
                    self.insert_in_catalog(USERS, vacancy).await?;
                }
            }
        }
    }

    /// False unless the stored user or role matches `unchanged`.
    pub(super) async fn replace_principal(
        &self,
        unchanged: RawDocumentBuf,
        bytes_before: usize,
        document: RawDocumentBuf,
        room: UserRoom,
    ) -> Result<bool, Cause> {
        let turn =
            self.reserve_user_room(room, unchanged.get_str("_id")?, bytes_before, document.as_bytes().len()).await?;
        let is_replaced = self.replace_in_catalog(USERS, unchanged, document.clone()).await?;
        drop(turn);
        if is_replaced {
            self.process().revocations.note_stored(&document.into_bytes().into())?;
            self.let_routers_learn().await?;
        }
        Ok(is_replaced)
    }

    /// Holds a change's reply until this router has it, and every router that is well has had time to fetch it.
    async fn let_routers_learn(&self) -> Result<(), Cause> {
        self.review(Part::Users).await?;
        self.review(Part::Roles).await?;
        self.sleep(3 * REFRESH_EVERY).await;
        Ok(())
    }
}

pub(crate) fn without_vacancies(mut filter: RawDocumentBuf) -> RawDocumentBuf {
    filter.append(cstr!("vacancy"), rawdoc! { "$exists": false });
    filter
}

pub(super) fn not_found(name: &UserName) -> Cause {
    Cause::new(Code::UserNotFound, format!("User {name} not found"))
}
