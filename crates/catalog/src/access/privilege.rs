//! Actions on resources, in the form that `createRole` takes.

use std::collections::{BTreeMap, BTreeSet};

use bson::{RawArray, RawArrayBuf, RawDocument, RawDocumentBuf, rawdoc};
use waybill_document::{Code, Error, Result, WorkMeter};

use super::Action;
use crate::check_namespace;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Privileges(BTreeMap<Resource, BTreeSet<Action>>);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Resource {
    Cluster,
    /// An empty name stands for any, though never for the database `config`.
    Data {
        database: String,
        collection: String,
    },
}

const LOOKUP_WORK: usize = 400;
const RESOURCE_WORK: usize = 20;

impl Privileges {
    pub fn parse(given: &RawArray) -> Result<Self> {
        let mut privileges = Self::default();
        for privilege in given {
            let malformed = || bad_value("a privilege is {resource: {...}, actions: [...]}, with at least one action");
            let fields = privilege?.as_document().filter(|it| it.iter().count() == 2).ok_or_else(malformed)?;
            let resource = Resource::parse(fields.get_document("resource").map_err(|_| malformed())?)?;
            let names = fields.get_array("actions").ok().filter(|it| !it.is_empty()).ok_or_else(malformed)?;
            let actions = names.into_iter().map(|name| Action::named(name?.as_str().ok_or_else(malformed)?));
            privileges.add(resource, actions.collect::<Result<Vec<_>>>()?);
        }
        Ok(privileges)
    }

    pub fn to_array(&self) -> RawArrayBuf {
        let describe = |(resource, actions): (&Resource, &BTreeSet<Action>)| {
            let names: BTreeSet<_> = actions.iter().filter_map(|action| action.name()).collect();
            let is_shown = !names.is_empty();
            is_shown.then(|| rawdoc! { "resource": resource.to_document(), "actions": RawArrayBuf::from_iter(names) })
        };
        self.0.iter().filter_map(describe).collect()
    }

    pub(super) fn add(&mut self, resource: Resource, actions: impl IntoIterator<Item = Action>) {
        self.0.entry(resource).or_default().extend(actions);
    }

    pub fn grant(&mut self, more: &Self) {
        more.0.iter().for_each(|(resource, actions)| self.add(resource.clone(), actions.iter().copied()));
    }

    /// As in MongoDB, a resource must be named just as it was granted.
    pub fn revoke(&mut self, revoked: &Self) {
        self.0.retain(|resource, actions| {
            actions.retain(|action| !revoked.0.get(resource).is_some_and(|it| it.contains(action)));
            !actions.is_empty()
        });
    }

    pub fn resources(&self) -> impl ExactSizeIterator<Item = &Resource> {
        self.0.keys()
    }

    /// What it grants on just this resource.
    pub(super) fn on(&self, resource: &Resource) -> Option<&BTreeSet<Action>> {
        WorkMeter::note(LOOKUP_WORK);
        self.0.get(resource)
    }

    /// What it grants on each resource that takes in any part of the database.
    pub(super) fn within(&self, database: &str) -> impl Iterator<Item = &BTreeSet<Action>> {
        let named = |name| {
            WorkMeter::note(LOOKUP_WORK);
            let is_named = move |it: &Resource| it.database().unwrap_or_default() == name;
            self.0.range(Resource::whole(name)..).take_while(move |(resource, _)| is_named(resource))
        };
        names_for(database).flat_map(named).map(|(_, actions)| actions).inspect(|_| WorkMeter::note(RESOURCE_WORK))
    }

    pub(super) fn anywhere(&self) -> impl Iterator<Item = &BTreeSet<Action>> {
        self.0.values().inspect(|_| WorkMeter::note(RESOURCE_WORK))
    }
}

impl Resource {
    pub(super) fn whole(database: &str) -> Self {
        Self::Data { database: database.into(), collection: String::new() }
    }

    fn parse(fields: &RawDocument) -> Result<Self> {
        match (fields.iter().count(), fields.get_str("db"), fields.get_str("collection")) {
            (1, ..) if fields.get_bool("cluster").is_ok_and(|it| it) => Ok(Self::Cluster),
            (1, ..) if fields.get("anyResource")?.is_some() => Err(Error::unsupported("the resource anyResource")),
            (2, Ok(database), Ok(collection)) if !database.contains('.') => {
                let [some_database, some_collection] =
                    [database, collection].map(|it| if it.is_empty() { "a" } else { it });
                check_namespace(&format!("{some_database}.{some_collection}"))?;
                Ok(Self::Data { database: database.into(), collection: collection.into() })
            }
            _ => Err(bad_value("a resource is {db, collection}, where an empty name means any, or {cluster: true}")),
        }
    }

    fn to_document(&self) -> RawDocumentBuf {
        match self {
            Self::Cluster => rawdoc! { "cluster": true },
            Self::Data { database, collection } => {
                rawdoc! { "db": database.as_str(), "collection": collection.as_str() }
            }
        }
    }

    /// The one database that it lies in.
    pub fn database(&self) -> Option<&str> {
        match self {
            Self::Data { database, .. } if !database.is_empty() => Some(database),
            _ => None,
        }
    }

    /// Those that take in all of the collection. An empty name asks about all.
    pub(super) fn covering(database: &str, collection: &str) -> impl Iterator<Item = Self> {
        names_for(database).flat_map(move |database| {
            [collection, ""].map(|collection| Self::Data { database: database.into(), collection: collection.into() })
        })
    }
}

/// Those by which a resource may mean the database.
fn names_for(database: &str) -> impl Iterator<Item = &str> {
    [database].into_iter().chain((!matches!(database, "" | "config")).then_some(""))
}

fn bad_value(message: &str) -> Error {
    Error::new(Code::BadValue, message)
}
