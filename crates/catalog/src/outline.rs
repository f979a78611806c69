//! What a change to the catalog means to a change stream. The catalog's group records an *outline* of the document on each side.

use bson::{Binary, RawArrayBuf, RawDocument, RawDocumentBuf, Uuid, cstr, rawdoc};
use waybill_document::{IndexSpec, Result, field, trusted};
use waybill_protocol::{ChangeRecord, CollectionId};

use crate::fields::{list, number};
use crate::packing::unpacked;
use crate::{Arrival, IndexEntry};

#[derive(Debug)]
pub struct DefinitionChange {
    pub kind: DefinitionKind,
    /// For `DropDatabase`, the database.
    pub namespace: String,
    /// Absent for a view or a database.
    pub collection: Option<CollectionId>,
    /// MongoDB's `operationDescription`.
    pub description: Option<RawDocumentBuf>,
    /// Whether a `$out` is filling the collection. Format 30 did not record it.
    pub is_temporary: Option<bool>,
}

#[derive(Debug, PartialEq)]
pub enum DefinitionKind {
    Create,
    CreateIndexes,
    DropIndexes,
    /// With the `options` or the `index` that has changed, whole.
    Modify {
        state: RawDocumentBuf,
    },
    ShardCollection,
    Rename {
        to: String,
    },
    Drop,
    DropDatabase,
}

struct Outline<'a> {
    namespace: &'a str,
    id: CollectionId,
    stage: &'a str,
    options: RawDocumentBuf,
    /// Those that are built.
    indexes: Vec<IndexEntry>,
    document: &'a RawDocument,
}

pub fn uuid_of(id: CollectionId) -> Binary {
    Binary::from_uuid(Uuid::from_bytes(u128::from(id.0).to_be_bytes()))
}

/// As an event's `ns` gives it.
pub fn namespace_to_document(namespace: &str) -> RawDocumentBuf {
    match namespace.split_once('.') {
        Some((database, collection)) => rawdoc! { "db": database, "coll": collection },
        None => rawdoc! { "db": namespace },
    }
}

impl DefinitionKind {
    pub fn name(&self) -> &'static str {
        match self {
            Self::Create => "create",
            Self::CreateIndexes => "createIndexes",
            Self::DropIndexes => "dropIndexes",
            Self::Modify { .. } => "modify",
            Self::ShardCollection => "shardCollection",
            Self::Rename { .. } => "rename",
            Self::Drop => "drop",
            Self::DropDatabase => "dropDatabase",
        }
    }
}

impl DefinitionChange {
    pub fn bytes(&self) -> usize {
        let state = if let DefinitionKind::Modify { state } = &self.kind { Some(state) } else { None };
        self.description.iter().chain(state).map(|it| it.as_bytes().len()).sum()
    }

    /// A drop shows at its last step, and a rename at its decision. Each is later than every write under the old name.
    pub fn list(record: &ChangeRecord) -> Result<Vec<Self>> {
        let (before, after) = (record.before.map(trusted), record.after.map(trusted));
        match (record.collection, before, after) {
            (CollectionId::DROPS, Some(finished), None) => {
                let namespace = finished.get_str("database")?.to_owned();
                Ok(vec![Self {
                    kind: DefinitionKind::DropDatabase,
                    namespace,
                    collection: None,
                    description: None,
                    is_temporary: None,
                }])
            }
            (CollectionId::COLLECTIONS, _, Some(after)) => {
                Self::between(before.map(Outline::parse).transpose()?, Outline::parse(after)?)
            }
            _ => Ok(Vec::new()),
        }
    }

    fn between(before: Option<Outline>, after: Outline) -> Result<Vec<Self>> {
        let mut changes = Vec::new();
        let collection = (after.stage != "dropped").then_some(after.id);
        let is_temporary = after.document.get_bool("temporary").ok();
        let change = |kind, description| Self {
            kind,
            namespace: after.namespace.to_owned(),
            collection,
            description,
            is_temporary,
        };
        let view = before.as_ref().and_then(Outline::view).map(ToOwned::to_owned);
        let before = before.filter(|before| before.stage != "dropped");
        match (before.as_ref(), after.stage) {
            (Some(before), "dropped") if before.stage == "dropping" && field(before.document, "unused").is_none() => {
                changes.push(Self { collection: Some(before.id), ..change(DefinitionKind::Drop, None) });
            }
            (None, "dropped") if view.as_deref() != after.view() => changes.push(match (view, after.view()) {
                (_, None) => change(DefinitionKind::Drop, None),
                (None, Some(view)) => change(DefinitionKind::Create, Some(view.to_owned())),
                (Some(_), Some(view)) => change(
                    DefinitionKind::Modify { state: rawdoc! { "options": view.to_owned() } },
                    Some(view.to_owned()),
                ),
            }),
            (before, "arriving") if before.is_none_or(|before| before.id != after.id) => {
                let Arrival { from, replaced, .. } = Arrival::from_document(after.document.get_document("rename")?)?;
                let mut description = rawdoc! { "to": namespace_to_document(after.namespace) };
                replaced.iter().for_each(|replaced| description.append(cstr!("dropTarget"), uuid_of(replaced.id)));
                let kind = DefinitionKind::Rename { to: after.namespace.to_owned() };
                changes.push(Self { namespace: from, ..change(kind, Some(description)) });
            }
            (_, "dropped" | "dropping" | "provisional") => {}
            // Its group has recorded the creation, at the write that made the collection exist.
            (Some(before), _) if field(before.document, "announced").is_some() => {}
            (before, _) => {
                let before = before.filter(|before| field(before.document, "creator").is_none());
                let alterations = after.alterations_since(before)?.into_iter();
                changes.extend(alterations.map(|(kind, description)| change(kind, Some(description))));
            }
        }
        Ok(changes)
    }
}

impl<'a> Outline<'a> {
    fn parse(document: &'a RawDocument) -> Result<Self> {
        let mut indexes = list(document, "indexes", IndexEntry::from_value)?;
        indexes.retain(|index| !index.building);
        Ok(Self {
            namespace: document.get_str("_id")?,
            id: CollectionId(number(document, "id")?),
            stage: document.get_str("stage")?,
            options: RawDocument::to_owned(&unpacked(document.get_document("options")?)),
            indexes,
            document,
        })
    }

    fn view(&self) -> Option<&RawDocument> {
        (self.stage == "dropped" && field(&self.options, "viewOn").is_some()).then_some(&self.options)
    }

    fn alterations_since(&self, before: Option<&Self>) -> Result<Vec<(DefinitionKind, RawDocumentBuf)>> {
        let mut alterations = Vec::new();
        match before {
            None => {
                let mut description = self.options.clone();
                description.append(cstr!("idIndex"), IndexSpec::primary().to_document());
                alterations.push((DefinitionKind::Create, description));
            }
            Some(before) if before.options != self.options => {
                let options = self.options.iter().flatten();
                let mut changed: RawDocumentBuf =
                    options.filter(|(name, value)| field(&before.options, name.as_str()) != Some(*value)).collect();
                if field(&before.options, "validator").is_some() && field(&self.options, "validator").is_none() {
                    changed.append(cstr!("validator"), rawdoc! {});
                }
                alterations
                    .push((DefinitionKind::Modify { state: rawdoc! { "options": self.options.clone() } }, changed));
            }
            Some(_) => {}
        }
        let earlier = before.map_or(&[][..], |before| &before.indexes);
        let listed = |index: &IndexEntry| rawdoc! { "indexes": RawArrayBuf::from_iter([trusted(&index.spec)]) };
        let gone = earlier.iter().filter(|old| self.indexes.iter().all(|index| index.id != old.id));
        alterations.extend(gone.map(|index| (DefinitionKind::DropIndexes, listed(index))));
        for index in &self.indexes {
            match earlier.iter().find(|old| old.id == index.id) {
                None => alterations.push((DefinitionKind::CreateIndexes, listed(index))),
                Some(old) if old.spec != index.spec => {
                    let state = rawdoc! { "index": trusted(&index.spec).to_owned() };
                    let is_shown = |name: &str, value| name == "name" || field(trusted(&old.spec), name) != Some(value);
                    let fields = trusted(&index.spec).iter().flatten();
                    let index: RawDocumentBuf =
                        fields.filter(|(name, value)| is_shown(name.as_str(), *value)).collect();
                    alterations.push((DefinitionKind::Modify { state }, rawdoc! { "index": index }));
                }
                Some(_) => {}
            }
        }
        let was_modified =
            |before: &Self| field(before.document, "modifications") != field(self.document, "modifications");
        if alterations.is_empty() && before.is_some_and(was_modified) {
            alterations.push((DefinitionKind::Modify { state: rawdoc! {} }, RawDocumentBuf::new()));
        }
        if before.is_none_or(|before| field(before.document, "shardKey").is_none())
            && field(self.document, "shardKey").is_some()
        {
            let key = self.document.get_document("shardKey")?.to_owned();
            alterations.push((DefinitionKind::ShardCollection, rawdoc! { "shardKey": key }));
        }
        Ok(alterations)
    }
}
