//! MongoDB's built-in roles, and what each allows. Whatever is not listed here is denied.

use bson::{RawDocumentBuf, rawdoc};
use waybill_document::{Code, Error, Result};

use Action::*;

pub const ADMIN_DATABASE: &str = "admin";

/// A built-in role, on the database that it was granted in.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Role {
    definition: &'static Definition,
    pub database: String,
}

/// Coarser than MongoDB's actions: there is one for each set of those that its built-in roles tell apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Read,
    /// Insert, update and delete.
    Write,
    /// See collections, indexes and their sizes.
    List,
    /// Create, rename and drop collections and indexes.
    Define,
    /// Drop a database; change or validate a collection.
    Administer,
    /// Shard a collection.
    Shard,
    ViewUsers,
    /// Create and drop a database's users, and grant its roles to anyone.
    ManageUsers,

    // The rest are on the cluster as a whole.
    ListDatabases,
    Monitor,
    /// Groups, members, ranges and the balancer.
    ManageCluster,
    /// Other users' sessions, cursors and operations; a process's parameters.
    ManageHosts,
    Backup,
    Restore,
    /// Fail points.
    Test,
}

#[derive(Debug, PartialEq, Eq)]
struct Definition {
    name: &'static str,
    /// A role that has only these can be granted in any database, and any other only in `admin`.
    on_own_database: &'static [Action],
    /// But for `config`.
    on_any_database: &'static [Action],
    on_cluster: &'static [Action],
}

const READ: &[Action] = &[Read, List];
const READ_WRITE: &[Action] = &[Read, Write, List, Define];
const DB_ADMIN: &[Action] = &[List, Define, Administer];
const USER_ADMIN: &[Action] = &[ViewUsers, ManageUsers];
const OWNER: &[Action] = &[Read, Write, List, Define, Administer, ViewUsers, ManageUsers];

const DEFINITIONS: &[Definition] = &[
    local("read", READ),
    local("readWrite", READ_WRITE),
    local("dbAdmin", DB_ADMIN),
    local("userAdmin", USER_ADMIN),
    local("dbOwner", OWNER),
    local("enableSharding", &[Shard]),
    global("readAnyDatabase", READ, &[ListDatabases]),
    global("readWriteAnyDatabase", READ_WRITE, &[ListDatabases]),
    global("dbAdminAnyDatabase", DB_ADMIN, &[ListDatabases]),
    global("userAdminAnyDatabase", USER_ADMIN, &[ListDatabases]),
    global("clusterMonitor", &[List], &[ListDatabases, Monitor]),
    global("clusterManager", &[List, Shard], &[ListDatabases, Monitor, ManageCluster]),
    global("hostManager", &[], &[ManageHosts]),
    global("clusterAdmin", &[List, Shard, Administer], &[ListDatabases, Monitor, ManageCluster, ManageHosts]),
    global("backup", &[Read, List, ViewUsers], &[ListDatabases, Monitor, Backup]),
    global(
        "restore",
        &[Write, List, Define, Administer, Shard, ViewUsers, ManageUsers],
        &[ListDatabases, Monitor, Restore],
    ),
    global(
        "root",
        &[Read, Write, List, Define, Administer, Shard, ViewUsers, ManageUsers],
        &[ListDatabases, Monitor, ManageCluster, ManageHosts, Backup, Restore, Test],
    ),
];

const fn local(name: &'static str, on_own_database: &'static [Action]) -> Definition {
    Definition { name, on_own_database, on_any_database: &[], on_cluster: &[] }
}

const fn global(name: &'static str, on_any_database: &'static [Action], on_cluster: &'static [Action]) -> Definition {
    Definition { name, on_own_database: &[], on_any_database, on_cluster }
}

impl Role {
    pub fn named(name: &str, database: &str) -> Result<Self> {
        let found = Self::all_in(database).find(|role| role.name() == name);
        found.ok_or_else(|| Error::new(Code::RoleNotFound, format!("Could not find role: {name}@{database}")))
    }

    pub fn root() -> Self {
        Self::named("root", ADMIN_DATABASE).expect("it is defined above")
    }

    /// Those that can be granted in this database.
    pub fn all_in(database: &str) -> impl Iterator<Item = Self> {
        let exists = move |role: &&Definition| database == ADMIN_DATABASE || !role.on_own_database.is_empty();
        DEFINITIONS.iter().filter(exists).map(|definition| Self { definition, database: database.into() })
    }

    pub fn name(&self) -> &'static str {
        self.definition.name
    }

    pub fn allows(&self, action: Action, database: &str) -> bool {
        let Definition { on_own_database, on_any_database, .. } = self.definition;
        if self.database == database && on_own_database.contains(&action) {
            true
        } else if database == "config" {
            READ.contains(&action) && self.allows_on_cluster(Monitor)
        } else {
            on_any_database.contains(&action)
        }
    }

    pub fn allows_on_any_database(&self, action: Action) -> bool {
        self.definition.on_any_database.contains(&action)
    }

    pub fn allows_on_cluster(&self, action: Action) -> bool {
        self.definition.on_cluster.contains(&action)
    }

    pub fn to_document(&self) -> RawDocumentBuf {
        rawdoc! { "role": self.name(), "db": self.database.as_str() }
    }
}
