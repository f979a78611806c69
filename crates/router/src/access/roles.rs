//! Reading and changing the catalog's custom roles. They lie among the users, so that one read gives both at one time.

use std::collections::BTreeSet;

use bson::{RawArrayBuf, RawDocumentBuf, rawdoc};
use waybill_catalog::{CustomRole, Principals, Privileges, Role, RoleName};
use waybill_document::Code;

use super::{Access, AccessCommand, UserRoom};
use crate::error::{Cause, Result};
use crate::operation::perform;

const ROLE_EXISTS: Code = Code(51002);
/// The catalog tries each match against each clause, so with more databases it is quicker to go through all users and roles.
const CLAUSES_MAX: usize = 32;

impl AccessCommand<'_> {
    /// Those of these databases, and all that they inherit from.
    pub async fn list_roles(&mut self, databases: BTreeSet<String>) -> Result<Principals> {
        perform!(self.operation, self.worker().read_principals(None, databases))
    }

    pub async fn create_role(&mut self, role: CustomRole, room: UserRoom) -> Result<()> {
        self.operation.read_only = false;
        perform!(self.operation, async {
            let is_new = self.worker().insert_principal(role.name.key(), role.to_document(), room).await?;
            is_new
                .then_some(())
                .ok_or_else(|| Cause::new(ROLE_EXISTS, format!("Role \"{}\" already exists", role.name)))
        })
    }

    /// Stores a role that was read and then changed. False if someone else has changed it meanwhile.
    pub async fn replace_role(&mut self, before: &CustomRole, mut role: CustomRole, room: UserRoom) -> Result<bool> {
        self.operation.read_only = false;
        perform!(self.operation, async {
            let unchanged = rawdoc! { "_id": role.name.key(), "roleId": role.id, "revision": role.revision };
            role.revision = self.worker().revision_after(role.revision);
            let bytes_before = before.to_document().as_bytes().len();
            self.worker().replace_principal(unchanged, bytes_before, role.to_document(), room).await
        })
    }

    /// Returns how many of them existed.
    pub async fn drop_roles(&mut self, names: &[RoleName]) -> Result<u64> {
        self.drop_principals(names.iter().map(RoleName::key).collect()).await
    }
}

impl Access {
    /// Not yet stored.
    pub fn new_role(&self, name: RoleName, privileges: Privileges, roles: Vec<Role>) -> CustomRole {
        CustomRole { name, id: self.random() as i64, revision: 1, privileges, roles }
    }

    /// The users that match, the roles of these databases, and all that either inherit from. Reading roles after their
    /// users could show a user with a right that it never had, so the last read takes in everything.
    pub(super) async fn read_principals(
        &self,
        users: Option<RawDocumentBuf>,
        mut databases: BTreeSet<String>,
    ) -> Result<Principals, Cause> {
        loop {
            let mut filters = Vec::from_iter(users.clone());
            if databases.len() <= CLAUSES_MAX {
                filters.extend(databases.iter().map(|database| RoleName::all_in(database)));
            } else {
                let databases = RawArrayBuf::from_iter(databases.iter().map(String::as_str));
                filters.push(rawdoc! { "role": { "$exists": true }, "db": { "$in": databases } });
            }
            let filter = match filters.len() {
                0 => return Ok(Principals::default()),
                1 => filters.remove(0),
                _ => rawdoc! { "$or": RawArrayBuf::from_iter(filters) },
            };
            let found = Principals::from_documents(&self.read_stored(filter).await?)?;
            if found.databases().is_subset(&databases) {
                return Ok(found);
            }
            databases.extend(found.databases().iter().cloned());
        }
    }
}
