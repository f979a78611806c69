//! A role as it is granted, and what each of MongoDB's built-in roles allows.

use std::fmt;

use bson::{RawBsonRef, RawDocumentBuf, cstr, rawdoc};
use waybill_document::{Code, Error, Result};

use super::Action::{self, *};
use super::user::NAME_BYTES_MAX;
use super::{Privileges, Resource};

pub const ADMIN_DATABASE: &str = "admin";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Role {
    pub name: RoleName,
    kind: Kind,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RoleName {
    pub database: String,
    pub role: String,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Kind {
    BuiltIn(&'static Definition),
    /// With `CustomRole::id`.
    Custom(i64),
}

type Actions = &'static [&'static [Action]];

#[derive(Debug, PartialEq, Eq)]
struct Definition {
    name: &'static str,
    /// A role that has only these can be granted in any database, and any other only in `admin`.
    on_own_database: Actions,
    /// But for `config`.
    on_any_database: Actions,
    on_cluster: &'static [Action],
}

const READ: &[Action] = &[Read, Watch];
const WRITE: &[Action] = &Action::WRITES;
const LIST: &[Action] = &[ListCollections, ListIndexes, CollStats, DbStats, IndexStats];
const DEFINE: &[Action] = &[CreateCollection, DropCollection, CreateIndex, DropIndex, RenameInDatabase];
const ADMINISTER: &[Action] = &[DropDatabase, CollMod, Validate, Profile, BypassValidation];
const SHARD: &[Action] = &[Shard, RefineKey];
const VIEW_USERS: &[Action] = &[ViewUser, ViewRole];
const MANAGE_USERS: &[Action] =
    &[CreateUser, DropUser, ChangePassword, ChangeCustomData, CreateRole, DropRole, GrantRole, RevokeRole];

const DEFINITIONS: &[Definition] = &[
    local("read", &[READ, LIST]),
    local("readWrite", &[READ, WRITE, LIST, DEFINE]),
    local("dbAdmin", &[LIST, DEFINE, ADMINISTER]),
    local("userAdmin", &[VIEW_USERS, MANAGE_USERS]),
    local("dbOwner", &[READ, WRITE, LIST, DEFINE, ADMINISTER, VIEW_USERS, MANAGE_USERS]),
    local("enableSharding", &[SHARD]),
    global("readAnyDatabase", &[READ, LIST], &[ListDatabases]),
    global("readWriteAnyDatabase", &[READ, WRITE, LIST, DEFINE], &[ListDatabases]),
    global("dbAdminAnyDatabase", &[LIST, DEFINE, ADMINISTER], &[ListDatabases]),
    global("userAdminAnyDatabase", &[VIEW_USERS, MANAGE_USERS], &[ListDatabases]),
    global("clusterMonitor", &[LIST], &[ListDatabases, Monitor]),
    global("clusterManager", &[LIST, SHARD], &[ListDatabases, Monitor, ManageCluster]),
    global("hostManager", &[], &[ManageHosts]),
    global("clusterAdmin", &[LIST, SHARD, ADMINISTER], &[ListDatabases, Monitor, ManageCluster, ManageHosts]),
    global("backup", &[READ, LIST, VIEW_USERS], &[ListDatabases, Monitor, Backup]),
    global(
        "restore",
        &[WRITE, LIST, DEFINE, ADMINISTER, SHARD, VIEW_USERS, MANAGE_USERS],
        &[ListDatabases, Monitor, Restore],
    ),
    global(
        "root",
        &[READ, WRITE, LIST, DEFINE, ADMINISTER, SHARD, VIEW_USERS, MANAGE_USERS],
        &[ListDatabases, Monitor, ManageCluster, ManageHosts, Backup, Restore, Test, Other("bypassDefaultMaxTimeMS")],
    ),
];

const fn local(name: &'static str, on_own_database: Actions) -> Definition {
    Definition { name, on_own_database, on_any_database: &[], on_cluster: &[] }
}

const fn global(name: &'static str, on_any_database: Actions, on_cluster: &'static [Action]) -> Definition {
    Definition { name, on_own_database: &[], on_any_database, on_cluster }
}

fn includes(actions: Actions, action: Action) -> bool {
    actions.iter().any(|set| set.contains(&action))
}

impl Role {
    pub fn built_in(name: &RoleName) -> Option<Self> {
        Self::all_in(&name.database).find(|role| role.name == *name)
    }

    pub(super) fn custom(name: RoleName, id: i64) -> Self {
        Self { name, kind: Kind::Custom(id) }
    }

    pub fn root() -> Self {
        Self::built_in(&RoleName::new("root", ADMIN_DATABASE)).expect("it is defined above")
    }

    /// The built-in ones that can be granted in this database.
    pub fn all_in(database: &str) -> impl Iterator<Item = Self> {
        let exists = move |role: &&Definition| database == ADMIN_DATABASE || !role.on_own_database.is_empty();
        DEFINITIONS
            .iter()
            .filter(exists)
            .map(|it| Self { name: RoleName::new(it.name, database), kind: Kind::BuiltIn(it) })
    }

    pub fn is_built_in(&self) -> bool {
        self.id().is_none()
    }

    pub(super) fn id(&self) -> Option<i64> {
        match self.kind {
            Kind::BuiltIn(_) => None,
            Kind::Custom(id) => Some(id),
        }
    }

    /// A custom role allows nothing here: its `CustomRole` says what it does.
    fn definition(&self) -> &'static Definition {
        match self.kind {
            Kind::BuiltIn(definition) => definition,
            Kind::Custom(_) => const { &local("", &[]) },
        }
    }

    pub(super) fn allows(&self, action: Action, database: &str) -> bool {
        if self.name.database == database && includes(self.definition().on_own_database, action) {
            true
        } else if database == "config" {
            includes(&[&[Read], LIST], action) && self.allows_on_cluster(Monitor)
        } else {
            includes(self.definition().on_any_database, action)
        }
    }

    pub(super) fn allows_on_cluster(&self, action: Action) -> bool {
        self.definition().on_cluster.contains(&action)
    }

    pub fn built_in_privileges(&self) -> Privileges {
        let (definition, mut privileges) = (self.definition(), Privileges::default());
        privileges.add(Resource::whole(&self.name.database), definition.on_own_database.concat());
        privileges.add(Resource::whole(""), definition.on_any_database.concat());
        privileges.add(Resource::Cluster, definition.on_cluster.iter().copied());
        privileges
    }

    pub fn to_document(&self) -> RawDocumentBuf {
        rawdoc! { "role": self.name.role.as_str(), "db": self.name.database.as_str() }
    }

    pub(super) fn to_stored(&self) -> RawDocumentBuf {
        let mut document = self.to_document();
        self.id().into_iter().for_each(|id| document.append(cstr!("roleId"), id));
        document
    }

    /// Reads either form. A custom role without its id gets 0.
    pub(super) fn read(value: RawBsonRef) -> Option<Self> {
        let fields = value.as_document()?;
        let name = RoleName::new(fields.get_str("role").ok()?, fields.get_str("db").ok()?);
        Self::built_in(&name).or_else(|| Some(Self::custom(name, fields.get_i64("roleId").unwrap_or(0))))
    }
}

impl RoleName {
    pub fn new(role: &str, database: &str) -> Self {
        Self { database: database.into(), role: role.into() }
    }

    /// Whether a custom role may have it.
    pub fn check(&self) -> Result<()> {
        if Role::built_in(self).is_some() {
            Err(Error::new(Code::BadValue, format!("{self} is a built-in role, and cannot be changed")))
        } else if !(1..=NAME_BYTES_MAX).contains(&self.role.len()) || self.role.contains('\0') {
            Err(Error::new(Code::BadValue, format!("a role's name has from 1 to {NAME_BYTES_MAX} bytes, and no null")))
        } else {
            Ok(())
        }
    }

    /// The `_id` of a custom role's document, which lies among its database's users. No user's name has a null.
    pub fn key(&self) -> String {
        format!("{}.\0{}", self.database, self.role)
    }

    pub fn is_key(key: &str) -> bool {
        key.contains('\0')
    }

    /// A filter for all of a database's custom roles.
    pub fn all_in(database: &str) -> RawDocumentBuf {
        rawdoc! { "_id": { "$gt": format!("{database}.\0"), "$lt": format!("{database}.\x01") } }
    }
}

impl fmt::Display for RoleName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}@{}", self.role, self.database)
    }
}
