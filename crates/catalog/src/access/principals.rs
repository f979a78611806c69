//! Users and custom roles that were read at one time, and what they come to together.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use waybill_document::{Code, Error, Result, trusted};
use waybill_protocol::Document;

use super::{CustomRole, Privileges, Role, RoleName, User};

#[derive(Debug, Default)]
pub struct Principals {
    users: Vec<User>,
    roles: BTreeMap<RoleName, Arc<CustomRole>>,
    databases: BTreeSet<String>,
}

impl Principals {
    /// Grants of roles that are not among the documents are left out: read again until `databases` were all covered.
    pub fn from_documents(documents: &[Document]) -> Result<Self> {
        let (roles, users): (Vec<_>, Vec<_>) =
            documents.iter().map(|it| trusted(it)).partition(|it| it.get_str("role").is_ok());
        let mut roles = roles.into_iter().map(CustomRole::from_document).collect::<Result<Vec<_>>>()?;
        let mut users = users.into_iter().map(User::from_document).collect::<Result<Vec<_>>>()?;
        let ids: BTreeMap<_, _> = roles.iter().map(|role| (role.name.clone(), role.id)).collect();
        let mut databases = BTreeSet::new();
        for granted in users.iter_mut().map(|it| &mut it.roles).chain(roles.iter_mut().map(|it| &mut it.roles)) {
            databases.extend(granted.iter().filter(|it| !it.is_built_in()).map(|it| it.name.database.clone()));
            granted.retain(|role| role.id().is_none_or(|id| ids.get(&role.name) == Some(&id)));
        }
        let roles = roles.into_iter().map(|role| (role.name.clone(), Arc::new(role))).collect();
        Ok(Self { users, roles, databases })
    }

    /// Those of the custom roles that any of the documents was granted.
    pub fn databases(&self) -> &BTreeSet<String> {
        &self.databases
    }

    pub fn users(&self) -> Vec<User> {
        self.users.iter().map(|user| User { custom_roles: self.reached_from(&user.roles), ..user.clone() }).collect()
    }

    /// Each comes after those that it inherits from.
    pub fn custom_roles(&self) -> Vec<&CustomRole> {
        let mut roles: Vec<_> = self.roles.values().map(Arc::as_ref).collect();
        roles.sort_by_cached_key(|role| self.reached_from(&role.roles).len());
        roles
    }

    pub fn custom_role(&self, name: &RoleName) -> Option<&CustomRole> {
        self.roles.get(name).map(Arc::as_ref)
    }

    /// Built in or not.
    pub fn role(&self, name: &RoleName) -> Result<Role> {
        let found = Role::built_in(name).or_else(|| self.custom_role(name).map(CustomRole::as_role));
        found.ok_or_else(|| Error::new(Code::RoleNotFound, format!("Could not find role: {name}")))
    }

    /// The custom roles among these, and those that they inherit from. Two grants that race can make a cycle, which does no harm.
    pub fn reached_from(&self, granted: &[Role]) -> Vec<Arc<CustomRole>> {
        let (mut reached, mut waiting) = (BTreeMap::new(), Vec::from_iter(granted));
        while let Some(granted) = waiting.pop() {
            if let Some(role) = self.roles.get(&granted.name)
                && reached.insert(&role.name, role.clone()).is_none()
            {
                waiting.extend(&role.roles);
            }
        }
        reached.into_values().collect()
    }

    /// Every role that comes with `granted`, and all that they allow. `reached` is what `reached_from` gives.
    pub fn inherited(granted: &[Role], reached: &[Arc<CustomRole>]) -> (Vec<Role>, Privileges) {
        let roles = granted.iter().chain(reached.iter().flat_map(|role| &role.roles));
        let roles: BTreeMap<_, _> = roles.map(|role| (&role.name, role.clone())).collect();
        let mut privileges = Privileges::default();
        roles.values().for_each(|role| privileges.grant(&role.built_in_privileges()));
        reached.iter().for_each(|role| privileges.grant(&role.privileges));
        (roles.into_values().collect(), privileges)
    }
}
