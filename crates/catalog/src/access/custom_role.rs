//! The catalog's record of a role that a user has defined.

use bson::{RawDocument, RawDocumentBuf, cstr, rawdoc};
use waybill_document::{Code, Error, Result};

use super::{ADMIN_DATABASE, Privileges, Role, RoleName, User};
use crate::fields::{array_of, list};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CustomRole {
    pub name: RoleName,
    /// Grants name this, so one write drops the role from all who hold it, and a later role of its name is not theirs.
    pub id: i64,
    /// Rises with each change, which is stored by compare-and-set on it.
    pub revision: i64,
    pub privileges: Privileges,
    /// Those that it inherits from.
    pub roles: Vec<Role>,
}

impl CustomRole {
    pub const PRIVILEGES_MAX: usize = 1000;

    /// Whoever manages a database's roles may grant them, so those must give nothing outside it.
    pub fn check(&self) -> Result<()> {
        self.name.check()?;
        let own = self.name.database.as_str();
        let mut reached = self.privileges.resources().map(|resource| resource.database());
        let is_confined = reached.all(|it| it == Some(own)) && self.roles.iter().all(|it| it.name.database == own);
        if !is_confined && own != ADMIN_DATABASE {
            let message = format!("a role of {own} can give nothing outside {own}; define it in {ADMIN_DATABASE}");
            Err(Error::new(Code::InvalidRoleModification, message))
        } else if self.privileges.resources().count() > Self::PRIVILEGES_MAX || self.roles.len() > User::ROLES_MAX {
            let (resources, roles) = (Self::PRIVILEGES_MAX, User::ROLES_MAX);
            Err(Error::new(Code::BadValue, format!("a role may name {resources} resources and {roles} roles")))
        } else {
            Ok(())
        }
    }

    pub fn as_role(&self) -> Role {
        Role::custom(self.name.clone(), self.id)
    }

    /// What a backup keeps.
    pub fn describe(&self) -> RawDocumentBuf {
        self.with_roles(Role::to_document)
    }

    pub fn to_document(&self) -> RawDocumentBuf {
        let mut document = self.with_roles(Role::to_stored);
        document.append(cstr!("_id"), self.name.key());
        document.append(cstr!("roleId"), self.id);
        document.append(cstr!("revision"), self.revision);
        document
    }

    fn with_roles(&self, form: fn(&Role) -> RawDocumentBuf) -> RawDocumentBuf {
        rawdoc! {
            "role": self.name.role.as_str(),
            "db": self.name.database.as_str(),
            "privileges": self.privileges.to_array(),
            "roles": array_of(self.roles.iter().map(form)),
        }
    }

    /// Reads either form. A description has no ids, so they are all 0.
    pub fn from_document(document: &RawDocument) -> Result<Self> {
        Ok(Self {
            name: RoleName::new(document.get_str("role")?, document.get_str("db")?),
            id: document.get_i64("roleId").unwrap_or(0),
            revision: document.get_i64("revision").unwrap_or(0),
            privileges: Privileges::parse(document.get_array("privileges")?)?,
            roles: list(document, "roles", Role::read)?,
        })
    }
}
