//! The catalog's record of a user, in the shape of MongoDB's `system.users`.

use std::collections::BTreeSet;
use std::fmt;

use bson::{Binary, RawDocument, RawDocumentBuf, Uuid, cstr, rawdoc};
use waybill_document::{Code, Error, Result, WorkMeter, field, trusted};
use waybill_protocol::Document;
use waybill_scram::{MECHANISM, Verifier, from_base64, to_base64};

use super::{Action, Inherited, Privileges, Resource, Role, RoleName};
use crate::fields::{array_of, list, malformed, number, shared};
use crate::packing::{packed, unpacked};

/// The user that a cluster's own tools log in as. It is not in the catalog, and has every privilege.
pub const OPERATOR: &str = "__operator";

pub(super) const NAME_BYTES_MAX: usize = 512;
const ROLE_WORK: usize = 30;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct User {
    pub name: UserName,
    /// Tells this user from one of the same name who was dropped.
    pub id: [u8; 16],
    /// Rises with each change, which is stored by compare-and-set on it.
    pub revision: u64,
    pub verifier: Verifier,
    pub roles: Vec<Role>,
    /// What comes with `roles`. Only a user that `Principals` gives has it.
    pub inherited: Inherited,
    pub custom_data: Option<Document>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct UserName {
    pub database: String,
    pub user: String,
}

impl UserName {
    pub fn new(user: &str, database: &str) -> Self {
        Self { database: database.into(), user: user.into() }
    }

    /// Whether a user may be created under it.
    pub fn check(&self) -> Result<()> {
        if (1..=NAME_BYTES_MAX).contains(&self.user.len()) && !self.user.contains('\0') && self.user != OPERATOR {
            return Ok(());
        }
        let message = format!("a user's name has from 1 to {NAME_BYTES_MAX} bytes, and is not {OPERATOR}");
        Err(Error::new(Code::BadValue, message))
    }

    /// The `_id` of the user's document. A database's name has no dot, so this is unambiguous.
    pub fn key(&self) -> String {
        format!("{}.{}", self.database, self.user)
    }
}

impl fmt::Display for UserName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}@{}", self.user, self.database)
    }
}

impl User {
    pub const ROLES_MAX: usize = 1000;
    pub const CUSTOM_DATA_BYTES_MAX: usize = 64 << 10;

    /// An empty name asks about all databases but `config`, or all collections.
    pub fn may(&self, action: Action, database: &str, collection: &str) -> bool {
        self.built_in_roles().any(|role| role.allows(action, database))
            || self.granted_on(database, collection).any(|actions| actions.contains(&action))
    }

    pub fn may_on_cluster(&self, action: Action) -> bool {
        self.built_in_roles().any(|role| role.allows_on_cluster(action))
            || self.privileges().filter_map(|it| it.on(&Resource::Cluster)).any(|actions| actions.contains(&action))
    }

    /// On at least one of the database's collections.
    pub fn may_within(&self, action: Action, database: &str) -> bool {
        self.may(action, database, "")
            || self.privileges().flat_map(|it| it.within(database)).any(|actions| actions.contains(&action))
    }

    pub fn may_somewhere(&self, action: Action) -> bool {
        self.built_in_roles().any(|role| role.allows(action, &role.name.database))
            || self.privileges().flat_map(Privileges::anywhere).any(|actions| actions.contains(&action))
    }

    /// Whether a role of the database, or a custom role's privilege, gives any right in it.
    pub fn has_part_in(&self, database: &str) -> bool {
        self.built_in_roles().any(|role| role.name.database == database)
            || self.privileges().any(|it| it.within(database).next().is_some())
    }

    /// Whether a custom role's privilege gives any right on the collection.
    pub fn has_privilege_on(&self, database: &str, collection: &str) -> bool {
        self.granted_on(database, collection).next().is_some()
    }

    pub fn has_role(&self, name: &RoleName) -> bool {
        self.built_in_roles().any(|role| role.name == *name)
            || self.inherited.custom.iter().any(|role| role.name == *name)
    }

    fn built_in_roles(&self) -> impl Iterator<Item = &Role> {
        let all = self.roles.iter().chain(&self.inherited.built_in);
        all.inspect(|_| WorkMeter::note(ROLE_WORK)).filter(|role| role.is_built_in())
    }

    fn privileges(&self) -> impl Iterator<Item = &Privileges> {
        self.inherited.custom.iter().map(|role| &role.privileges)
    }

    fn granted_on(&self, database: &str, collection: &str) -> impl Iterator<Item = &BTreeSet<Action>> {
        let resources = (!self.inherited.custom.is_empty()).then(|| Resource::covering(database, collection));
        resources.into_iter().flatten().flat_map(|resource| self.privileges().filter_map(move |it| it.on(&resource)))
    }

    /// All but the credentials, as `usersInfo` shows it.
    pub fn describe(&self) -> RawDocumentBuf {
        self.with_roles(Role::to_document)
    }

    fn with_roles(&self, form: fn(&Role) -> RawDocumentBuf) -> RawDocumentBuf {
        let mut document = rawdoc! {
            "_id": self.name.key(),
            "userId": Binary::from_uuid(Uuid::from_bytes(self.id)),
            "user": self.name.user.as_str(),
            "db": self.name.database.as_str(),
            "roles": array_of(self.roles.iter().map(form)),
            "mechanisms": [MECHANISM],
        };
        if let Some(data) = &self.custom_data {
            document.append(cstr!("customData"), trusted(data));
        }
        document
    }

    pub fn credentials(&self) -> RawDocumentBuf {
        let Verifier { iterations, salt, stored_key, server_key } = &self.verifier;
        rawdoc! {
            "SCRAM-SHA-256": {
                "iterationCount": *iterations as i32,
                "salt": to_base64(salt),
                "storedKey": to_base64(stored_key),
                "serverKey": to_base64(server_key),
            },
        }
    }

    /// Reads what `credentials` wrote, here or in MongoDB.
    pub fn read_credentials(credentials: &RawDocument) -> Result<Verifier> {
        let read = || {
            let fields = credentials.get_document(MECHANISM).ok()?;
            let bytes = |name| from_base64(fields.get_str(name).ok()?).ok();
            let iterations = field(fields, "iterationCount")?;
            let iterations = iterations.as_i32().map(i64::from).or(iterations.as_i64())?.try_into().ok();
            Some(Verifier {
                iterations: iterations.filter(|count| Verifier::ITERATIONS_ALLOWED.contains(count))?,
                salt: bytes("salt").filter(|salt| salt.len() <= 256)?,
                stored_key: bytes("storedKey")?.try_into().ok()?,
                server_key: bytes("serverKey")?.try_into().ok()?,
            })
        };
        read().ok_or_else(|| Error::new(Code::BadValue, "these are not SCRAM-SHA-256 credentials"))
    }

    pub fn to_document(&self) -> RawDocumentBuf {
        let mut document = self.with_roles(Role::to_stored);
        document.append(cstr!("credentials"), self.credentials());
        document.append(cstr!("revision"), self.revision as i64);
        packed(&document, 0)
    }

    pub fn from_document(document: &RawDocument) -> Result<Self> {
        Ok(Self { revision: number(document, "revision")?, ..Self::from_description(&unpacked(document))? })
    }

    /// Reads what `usersInfo` shows when it is asked for credentials.
    pub fn from_description(document: &RawDocument) -> Result<Self> {
        Ok(Self {
            name: UserName::new(document.get_str("user")?, document.get_str("db")?),
            id: document.get_binary("userId")?.bytes.try_into().map_err(|_| malformed("userId"))?,
            revision: 0,
            verifier: Self::read_credentials(document.get_document("credentials")?)?,
            roles: list(document, "roles", Role::read)?,
            inherited: Inherited::default(),
            custom_data: document.get_document("customData").ok().map(shared),
        })
    }
}
