//! Users and custom roles that were read at one time, and what they come to together.

use std::collections::{BTreeMap, BTreeSet};

use waybill_document::{Code, Error, Result, WorkMeter, trusted};
use waybill_protocol::Document;

use super::inheritance::RoleGraph;
use super::{CustomRole, Inherited, Role, RoleName, User};

#[derive(Debug, Default)]
pub struct Principals {
    users: Vec<User>,
    roles: RoleGraph,
    databases: BTreeSet<String>,
}

/// Of reading a user or a role.
const BYTE_WORK: usize = 16;

impl Principals {
    /// Grants of roles that are not among the documents are left out: read again until `databases` were all covered.
    pub fn from_documents(documents: &[Document]) -> Result<Self> {
        WorkMeter::note(BYTE_WORK * documents.iter().map(Document::len).sum::<usize>());
        let (stored_roles, users): (Vec<_>, Vec<_>) =
            documents.iter().map(|it| trusted(it)).partition(|it| it.get_str("role").is_ok());
        let mut roles = stored_roles.iter().copied().map(CustomRole::from_document).collect::<Result<Vec<_>>>()?;
        let mut users = users.into_iter().map(User::from_document).collect::<Result<Vec<_>>>()?;
        let ids: BTreeMap<_, _> = roles.iter().map(|role| (role.name.clone(), role.id)).collect();
        let mut databases = BTreeSet::new();
        for granted in users.iter_mut().map(|it| &mut it.roles).chain(roles.iter_mut().map(|it| &mut it.roles)) {
            databases.extend(granted.iter().filter(|it| !it.is_built_in()).map(|it| it.name.database.clone()));
            granted.retain(|role| role.id().is_none_or(|id| ids.get(&role.name) == Some(&id)));
        }
        let roles = RoleGraph::new(roles.into_iter().zip(stored_roles.iter().map(|it| it.as_bytes())).collect());
        Ok(Self { users, roles, databases })
    }

    /// Those of the custom roles that any of the documents was granted.
    pub fn databases(&self) -> &BTreeSet<String> {
        &self.databases
    }

    pub fn users(&self) -> impl Iterator<Item = User> {
        self.users.iter().map(|user| User { inherited: self.reached_from(&user.roles), ..user.clone() })
    }

    /// Each comes after those that it inherits from.
    pub fn custom_roles(&self) -> Vec<&CustomRole> {
        let mut roles: Vec<_> = self.roles.custom_roles().collect();
        roles.sort_by_cached_key(|role| self.reached_from(&role.roles).custom.len());
        roles
    }

    pub fn custom_role(&self, name: &RoleName) -> Option<&CustomRole> {
        self.roles.custom_role(name)
    }

    /// Built in or not.
    pub fn role(&self, name: &RoleName) -> Result<Role> {
        let found = Role::built_in(name).or_else(|| self.custom_role(name).map(CustomRole::as_role));
        found.ok_or_else(|| Error::new(Code::RoleNotFound, format!("Could not find role: {name}")))
    }

    pub fn reached_from(&self, granted: &[Role]) -> Inherited {
        self.roles.reached_from(granted)
    }
}
