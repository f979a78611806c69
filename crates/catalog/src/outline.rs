//! What a change to the catalog means to a change stream. The catalog's group records an *outline* of the document on each side.

use bson::{Binary, RawDocument, RawDocumentBuf, Uuid, cstr, rawdoc};
use waybill_document::{IndexSpec, Result, field, trusted};
use waybill_protocol::{ChangeRecord, CollectionId};

use crate::fields::{list, number};
use crate::indexes::{collated_id_index, secondary_among};
use crate::options::overlaid;
use crate::packing::unpacked;
use crate::{Arrival, IndexEntry, Sharding};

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
    RefineShardKey,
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

/// An empty document with room to grow, for the parts of events, which are made by the hundred thousand each second.
pub fn document_with_capacity(bytes: usize) -> RawDocumentBuf {
    const EMPTY: [u8; 5] = [5, 0, 0, 0, 0];
    let mut buffer = Vec::with_capacity(bytes);
    buffer.extend(EMPTY);
    RawDocumentBuf::from_bytes(buffer).expect("it is the empty document")
}

/// As an event's `ns` gives it.
pub fn namespace_to_document(namespace: &str) -> RawDocumentBuf {
    let mut document = document_with_capacity(namespace.len() + 32);
    for (name, part) in [cstr!("db"), cstr!("coll")].into_iter().zip(namespace.splitn(2, '.')) {
        document.append(name, part);
    }
    document
}

impl DefinitionKind {
    pub fn name(&self) -> &'static str {
        match self {
            Self::Create => "create",
            Self::CreateIndexes => "createIndexes",
            Self::DropIndexes => "dropIndexes",
            Self::Modify { .. } => "modify",
            Self::ShardCollection => "shardCollection",
            Self::RefineShardKey => "refineCollectionShardKey",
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
    ///
    /// A change to an index that the collection keeps for itself leaves a gap, since resume tokens hold places in this list.
    pub fn list(record: &ChangeRecord) -> Result<Vec<Option<Self>>> {
        let (before, after) = (record.before.map(trusted), record.after.map(trusted));
        match (record.collection, before, after) {
            (CollectionId::DROPS, Some(finished), None) => {
                let namespace = finished.get_str("database")?.to_owned();
                Ok(vec![Some(Self {
                    kind: DefinitionKind::DropDatabase,
                    namespace,
                    collection: None,
                    description: None,
                    is_temporary: None,
                })])
            }
            (CollectionId::COLLECTIONS, _, Some(after)) => {
                Self::between(before.map(Outline::parse).transpose()?, Outline::parse(after)?)
            }
            _ => Ok(Vec::new()),
        }
    }

    fn between(before: Option<Outline>, after: Outline) -> Result<Vec<Option<Self>>> {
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
                return Ok(alterations
                    .map(|it| it.map(|(kind, description)| change(kind, Some(description))))
                    .collect());
            }
        }
        Ok(changes.into_iter().map(Some).collect())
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

    fn is_listed(&self, index: &IndexEntry) -> bool {
        secondary_among(&self.indexes, &self.options).iter().any(|listed| listed.id == index.id)
    }

    fn alterations_since(&self, before: Option<&Self>) -> Result<Vec<Option<(DefinitionKind, RawDocumentBuf)>>> {
        let (mut alterations, listed) = (Vec::new(), |index: &IndexEntry| IndexSpec::listed(trusted(&index.spec)));
        match before {
            None => {
                let (mut description, mut id_index) = (self.options.clone(), IndexSpec::primary().to_document());
                let collation = collated_id_index(&self.indexes).and_then(|it| field(trusted(&it.spec), "collation"));
                collation.into_iter().for_each(|collation| id_index.append(cstr!("collation"), collation));
                description.append(cstr!("idIndex"), id_index);
                alterations.push(Some((DefinitionKind::Create, description)));
            }
            Some(before) if before.options != self.options => {
                let kind = DefinitionKind::Modify { state: rawdoc! { "options": self.options.clone() } };
                alterations.push(Some((kind, changed_options(&before.options, &self.options))));
            }
            Some(_) => {}
        }
        let earlier = before.map_or(&[][..], |before| &before.indexes);
        // An index that has been built again has a new id, and is the same index to a client.
        let has_like = |others: &[IndexEntry], index: &IndexEntry| others.iter().any(|it| listed(it) == listed(index));
        for gone in earlier.iter().filter(|old| self.indexes.iter().all(|index| index.id != old.id)) {
            let was_listed = before.is_some_and(|before| before.is_listed(gone)) && !has_like(&self.indexes, gone);
            alterations.push(was_listed.then(|| (DefinitionKind::DropIndexes, rawdoc! { "indexes": [listed(gone)] })));
        }
        for index in &self.indexes {
            let alteration = match earlier.iter().find(|old| old.id == index.id) {
                None if has_like(earlier, index) => {
                    alterations.push(None);
                    continue;
                }
                None => (DefinitionKind::CreateIndexes, rawdoc! { "indexes": [listed(index)] }),
                Some(old) if old.spec != index.spec => {
                    let state = rawdoc! { "index": trusted(&index.spec).to_owned() };
                    (
                        DefinitionKind::Modify { state },
                        rawdoc! { "index": changed_index(&listed(old), &listed(index))? },
                    )
                }
                Some(_) => continue,
            };
            alterations.push(self.is_listed(index).then_some(alteration));
        }
        let was_modified =
            |before: &Self| field(before.document, "modifications") != field(self.document, "modifications");
        if alterations.is_empty() && before.is_some_and(was_modified) {
            alterations.push(Some((DefinitionKind::Modify { state: rawdoc! {} }, RawDocumentBuf::new())));
        }
        let sharding = |side: Option<&Self>| side.map_or(Ok(None), |it| Sharding::read(it.document, "shardKey"));
        match (sharding(before)?, sharding(Some(self))?) {
            (None, Some(new)) => {
                let mut description = RawDocumentBuf::new();
                new.append_to(&mut description, cstr!("shardKey"));
                alterations.push(Some((DefinitionKind::ShardCollection, description)));
            }
            (Some(old), Some(new)) if old.key != new.key => {
                let description = rawdoc! { "shardKey": new.key().to_owned(), "oldShardKey": old.key().to_owned() };
                alterations.push(Some((DefinitionKind::RefineShardKey, description)));
            }
            _ => {}
        }
        Ok(alterations)
    }
}

/// As `collMod` would be given them.
fn changed_options(before: &RawDocument, after: &RawDocument) -> RawDocumentBuf {
    let unset =
        rawdoc! { "validator": {}, "changeStreamPreAndPostImages": { "enabled": false }, "expireAfterSeconds": "off" };
    let changes = changed_fields(before, after, &unset);
    let renamed = changes.iter().flatten().map(|(name, value)| match name.as_str() {
        "size" => (cstr!("cappedSize"), value),
        "max" => (cstr!("cappedMax"), value),
        _ => (name, value),
    });
    renamed.collect()
}

/// As `collMod` would be given it.
fn changed_index(before: &RawDocument, after: &RawDocument) -> Result<RawDocumentBuf> {
    let unset =
        rawdoc! { "hidden": false, "global": "auto", "prepareUnique": after.get_bool("unique").unwrap_or(false) };
    Ok(overlaid(&rawdoc! { "name": after.get_str("name")? }, &changed_fields(before, after, &unset)))
}

/// `unset` has what each field means by being absent.
fn changed_fields(before: &RawDocument, after: &RawDocument, unset: &RawDocument) -> RawDocumentBuf {
    let (before, after) = (overlaid(unset, before), overlaid(unset, after));
    after.iter().flatten().filter(|(name, value)| field(&before, name.as_str()) != Some(*value)).collect()
}
