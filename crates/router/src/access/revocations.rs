//! What this router has seen become of users and roles, for a catalog that is vouched for on a disk from before that.
//!
//! Invariant: it never acts on a user or a role that it has seen dropped, nor on a right that it has seen revoked. Once the
//! catalog has been vouched for, it takes those away again there, for the routers that did not see it. It gives no right back, since
//! another router may have revoked that.

use std::sync::Mutex;

use bson::{Binary, RawArrayBuf, RawDocumentBuf, Uuid, cstr, rawdoc};
use hashlink::LinkedHashMap;
use waybill_catalog::{CustomRole, User};
use waybill_document::{Error, trusted};
use waybill_protocol::{Document, GroupId, Term};

use super::Access;
use super::users::{KEYS_AT_ONCE, USERS, without_vacancies};
use crate::error::Cause;
use crate::runtime::lock;

/// Beyond this, it forgets those whose last change it saw longest ago.
const REMEMBERED_MAX: usize = 100_000;

/// One user or role, as apart from any other that has had its name.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct Identity {
    pub(super) key: String,
    id: Id,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Id {
    User([u8; 16]),
    Role(i64),
}

#[derive(Clone)]
enum Latest {
    Revision(i64, Document),
    Dropped,
}

#[derive(Default)]
pub(super) struct Revocations {
    latest: Mutex<LinkedHashMap<Identity, Latest>>,
    /// The catalog's term when it was last found to have them all.
    given_in: Mutex<Term>,
}

impl Identity {
    pub(super) fn of_user(user: &User) -> Self {
        Self { key: user.name.key(), id: Id::User(user.id) }
    }

    pub(super) fn of_role(role: &CustomRole) -> Self {
        Self { key: role.name.key(), id: Id::Role(role.id) }
    }

    /// That of a stored user or role, and its revision.
    pub(super) fn read(stored: &Document) -> Result<(Self, i64), Error> {
        let stored = trusted(stored);
        let id = match stored.get_binary("userId").ok().and_then(|id| id.bytes.try_into().ok()) {
            Some(id) => Id::User(id),
            None => Id::Role(stored.get_i64("roleId")?),
        };
        Ok((Self { key: stored.get_str("_id")?.to_owned(), id }, stored.get_i64("revision")?))
    }

    pub(super) fn filter(&self) -> RawDocumentBuf {
        let mut filter = rawdoc! { "_id": self.key.as_str() };
        match self.id {
            Id::User(id) => filter.append(cstr!("userId"), Binary::from_uuid(Uuid::from_bytes(id))),
            Id::Role(id) => filter.append(cstr!("roleId"), id),
        }
        filter
    }
}

impl Revocations {
    pub(super) fn note_stored(&self, stored: &Document) -> Result<(), Error> {
        let (identity, revision) = Identity::read(stored)?;
        // A copy, so that it does not keep the whole page that it came in.
        self.note(identity, Some(revision), || Latest::Revision(revision, Document::copy_from_slice(stored)));
        Ok(())
    }

    pub(super) fn note_dropped(&self, identity: Identity) {
        self.note(identity, None, || Latest::Dropped);
    }

    fn note(&self, identity: Identity, revision: Option<i64>, news: impl FnOnce() -> Latest) {
        let mut latest = lock(&self.latest);
        let is_news = match latest.get(&identity) {
            Some(Latest::Dropped) => false,
            Some(Latest::Revision(known, _)) => revision.is_none_or(|revision| revision > *known),
            // No disk can have an earlier one than its first.
            None => revision != Some(1),
        };
        if is_news {
            latest.insert(identity, news());
        }
        if latest.len() > REMEMBERED_MAX {
            latest.pop_front();
        }
    }

    /// What is known of it that is later than this revision.
    fn later_than(&self, identity: &Identity, revision: i64) -> Option<Latest> {
        lock(&self.latest)
            .get(identity)
            .filter(|it| !matches!(it, Latest::Revision(known, _) if *known <= revision))
            .cloned()
    }
}

/// The `later` revision of a user or a role, without whatever rights the `stored` one lacks.
fn within(stored: &Document, later: &Document) -> Result<RawDocumentBuf, Error> {
    let (stored, later) = (trusted(stored), trusted(later));
    if later.get_str("role").is_err() {
        let (stored, mut user) = (User::from_document(stored)?, User::from_document(later)?);
        user.roles.retain(|role| stored.roles.contains(role));
        return Ok(user.to_document());
    }
    let (stored, mut role) = (CustomRole::from_document(stored)?, CustomRole::from_document(later)?);
    let mut gained = role.privileges.clone();
    gained.revoke(&stored.privileges);
    role.privileges.revoke(&gained);
    role.roles.retain(|parent| stored.roles.contains(parent));
    Ok(role.to_document())
}

impl Access {
    /// Every read of users and roles goes through here.
    pub(super) async fn read_stored(&self, filter: RawDocumentBuf) -> Result<Vec<Document>, Cause> {
        let found = self.read_catalog(USERS, without_vacancies(filter)).await?;
        if !self.may_catalog_have_forgotten() {
            return Ok(found);
        }
        let mut mended = Vec::new();
        for stored in found {
            let (identity, revision) = Identity::read(&stored)?;
            match self.process().revocations.later_than(&identity, revision) {
                Some(Latest::Dropped) => {}
                Some(Latest::Revision(_, later)) => mended.push(within(&stored, &later)?.into_bytes().into()),
                None => mended.push(stored),
            }
        }
        Ok(mended)
    }

    pub(super) fn has_revocations_to_give(&self) -> bool {
        self.term(GroupId::CATALOG).was_vouched_since(*lock(&self.process().revocations.given_in))
    }

    pub(super) async fn give_revocations_back(&self) -> Result<(), Cause> {
        let (revocations, term) = (&self.process().revocations, self.term(GroupId::CATALOG));
        let keys = Vec::from_iter(lock(&revocations.latest).keys().map(|identity| identity.key.clone()));
        for keys in keys.chunks(KEYS_AT_ONCE) {
            let filter = rawdoc! { "_id": { "$in": RawArrayBuf::from_iter(keys.iter().map(String::as_str)) } };
            for stored in self.read_catalog(USERS, without_vacancies(filter)).await? {
                let (identity, revision) = Identity::read(&stored)?;
                let mut filter = identity.filter();
                let is_given = match revocations.later_than(&identity, revision) {
                    Some(Latest::Dropped) => self.delete_from_catalog(USERS, filter).await?,
                    Some(Latest::Revision(_, later)) => {
                        filter.append(cstr!("revision"), revision);
                        if !self.replace_in_catalog(USERS, filter, within(&stored, &later)?).await? {
                            // Another router has come first, so the next review compares them again.
                            return Ok(());
                        }
                        true
                    }
                    None => false,
                };
                if is_given {
                    let name = identity.key.replace('\0', "");
                    tracing::warn!(
                        name,
                        "the catalog had forgotten a change to this user or role, which has been made again"
                    );
                }
            }
        }
        *lock(&revocations.given_in) = term;
        Ok(())
    }

    /// It goes by the time, so that a change after a vouching is later than any that the catalog has forgotten.
    pub(super) fn revision_after(&self, revision: i64) -> i64 {
        (revision + 1).max(self.tick().to_unix().as_millis() as i64)
    }
}
