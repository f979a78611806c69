//! One change, who may see it, and the document that shows it.

use std::ops::Range;
use std::sync::OnceLock;

use bson::spec::BinarySubtype;
use bson::{RawBinaryRef, RawBsonRef, RawDocument, RawDocumentBuf, cstr};
use waybill_catalog::{DefinitionChange, DefinitionKind, document_with_capacity, namespace_to_document, uuid_of};
use waybill_document::{Cap, Code, MetaField, field, is_well_formed, trusted};
use waybill_protocol::{
    ChangeKind, ChangeRecord, CollectionId, Document, GroupIncarnation, IMAGES_OPTION, Position, SessionId, Timestamp,
    TransactionId, decode,
};

use super::ResumeToken;
use crate::error::{Cause, unexpected_reply};
use crate::runtime::to_date;

/// The names of a rendered event's fields, and those of its values that have a fixed size, take less.
const FRAME_BYTES_MAX: usize = 320;
const DISAMBIGUATED: &str = "disambiguatedPaths";

pub(crate) struct Event {
    pub(crate) position: Position,
    pub(crate) namespace: String,
    pub(crate) transaction: Option<TransactionId>,
    /// With logins, that transaction's session as its driver knows it.
    given_session: Option<SessionId>,
    date: Timestamp,
    body: Body,
    plain: OnceLock<Option<Box<[u8]>>>,
}

enum Body {
    /// An encoded `ChangeRecord`, which has been checked. For an update, also its collection, and where the row has the document's key.
    Document(Document, Option<(CollectionId, Range<usize>)>),
    Definition(DefinitionChange),
}

/// What a stream watches.
#[derive(Clone, Debug)]
pub struct Watched {
    /// A namespace or a database. Empty for the cluster.
    pub name: String,
    /// Also `admin` and the `system.` collections, which a backup must not lack.
    pub has_internal: bool,
}

/// The options of `$changeStream` that say what an event holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Presentation {
    pub full_document: FullDocument,
    pub before_change: FullDocument,
    /// `showExpandedEvents`.
    pub is_expanded: bool,
    /// It also shows the field that orders a capped collection, a retryable write's ID, and all of a modified definition.
    pub is_for_backup: bool,
    /// The tag of its user's sessions. Only those are shown by their drivers' IDs, which another user could go on to use.
    pub reader_tag: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum FullDocument {
    #[default]
    Off,
    UpdateLookup,
    WhenAvailable,
    Required,
}

impl Presentation {
    /// With `null` for an image that is required and missing.
    pub(crate) fn lenient(self) -> Self {
        let lenient = |wanted| if wanted == FullDocument::Required { FullDocument::WhenAvailable } else { wanted };
        Self { full_document: lenient(self.full_document), before_change: lenient(self.before_change), ..self }
    }
}

impl Watched {
    fn includes(&self, namespace: &str) -> bool {
        let (database, collection) = namespace.split_once('.').unwrap_or((namespace, ""));
        let is_shown = self.has_internal || !matches!(database, "admin" | "config" | "local");
        let is_within = self.name == database || self.name.is_empty() && is_shown;
        // A right to read a database does not reach its `system.` collections.
        self.name == namespace || is_within && (self.has_internal || !collection.starts_with("system."))
    }
}

impl Event {
    /// A row of the catalog's may stand for any number.
    pub(super) fn decode(position: Position, row: Document, mut push: impl FnMut(Self)) -> Result<(), Cause> {
        let record: ChangeRecord = decode(&row).map_err(|_| unexpected_reply())?;
        let ChangeRecord { date, transaction, document_key, description, before, after, .. } = record;
        if ![Some(document_key), description, before, after].into_iter().flatten().all(is_well_formed) {
            return Err(unexpected_reply());
        }
        let transaction = transaction.filter(|_| position.is_of_transaction());
        let given_session =
            transaction.and_then(|_| decode::<(ChangeRecord, SessionId)>(&row).ok()).map(|(_, given)| given);
        if !record.collection.is_system() {
            let (namespace, key_start) =
                (record.namespace.to_owned(), document_key.as_ptr().addr() - row.as_ptr().addr());
            let updated = (record.kind == ChangeKind::Update)
                .then(|| (record.collection, key_start..key_start + document_key.len()));
            push(Self {
                position,
                namespace,
                transaction,
                given_session,
                date,
                body: Body::Document(row, updated),
                plain: OnceLock::new(),
            });
            return Ok(());
        }
        for (place, change) in (0_u16..).zip(DefinitionChange::list(&record)?) {
            let Some(change) = change else { continue };
            let order = [&position.order[..], &place.to_be_bytes()].concat().into();
            let (position, namespace) = (Position { time: position.time, order }, change.namespace.clone());
            push(Self {
                position,
                namespace,
                transaction,
                given_session,
                date,
                body: Body::Definition(change),
                plain: OnceLock::new(),
            });
        }
        Ok(())
    }

    /// That of its row, from which alone a merge can find it again.
    pub(crate) fn row_position(&self) -> Position {
        let place_bytes = if matches!(self.body, Body::Definition(_)) { size_of::<u16>() } else { 0 };
        let Position { time, order } = &self.position;
        Position { time: *time, order: order.slice(..order.len() - place_bytes) }
    }

    pub(crate) fn bytes(&self) -> usize {
        let body = match &self.body {
            Body::Document(row, _) => row.len(),
            Body::Definition(change) => change.bytes(),
        };
        size_of::<Self>() + self.position.order.len() + self.namespace.len() + body
    }

    /// What `plain` may add to `bytes`. A token has the position in hexadecimal.
    pub(crate) fn plain_bytes_max(&self) -> usize {
        match &self.body {
            Body::Document(row, _) => FRAME_BYTES_MAX + 2 * self.position.order.len() + row.len(),
            Body::Definition(_) => 0,
        }
    }

    /// A rename has two.
    pub(super) fn namespaces(&self) -> impl Iterator<Item = &str> {
        let target = match &self.body {
            Body::Definition(DefinitionChange { kind: DefinitionKind::Rename { to }, .. }) => Some(to.as_str()),
            _ => None,
        };
        std::iter::once(self.namespace.as_str()).chain(target)
    }

    pub(crate) fn is_within(&self, watched: &Watched) -> bool {
        self.namespaces().any(|namespace| watched.includes(namespace))
    }

    /// So does a rename that brings in a collection whose documents the stream has never shown.
    pub(crate) fn invalidates(&self, watched: &Watched) -> bool {
        matches!(&self.body, Body::Definition(change) if ends_a_name(change))
            && (self.namespaces().any(|it| it == watched.name) || !watched.includes(&self.namespace))
    }

    /// The collection and the key of the document, if this is an update.
    pub(crate) fn updated(&self) -> Option<(CollectionId, &[u8])> {
        let Body::Document(row, Some((collection, key))) = &self.body else { return None };
        Some((*collection, &row[key.clone()]))
    }

    /// A change to a document as a stream with no options shows it. It is made once, for the filters of all such streams.
    pub(crate) fn plain(&self, cluster: GroupIncarnation) -> Option<&RawDocument> {
        let render = || {
            let token = ResumeToken::after(cluster, &self.position);
            let plain = self.render(&token, Presentation::default(), None).ok()??.into_bytes();
            debug_assert!(plain.len() <= self.plain_bytes_max());
            Some(plain.into())
        };
        matches!(self.body, Body::Document(..))
            .then(|| self.plain.get_or_init(render).as_deref())
            .flatten()
            .map(trusted)
    }

    /// Whether its `lsid` may differ from that of `plain`. A backup knows sessions as they are stored.
    pub(crate) fn shows_given_session(&self, presentation: Presentation) -> bool {
        !presentation.is_for_backup
            && self.transaction.is_some_and(|id| Some(id.session.tag()) == presentation.reader_tag)
    }

    /// Nothing if such a stream does not show it. `looked_up` is for `FullDocument::UpdateLookup`.
    pub(crate) fn render(
        &self,
        token: &ResumeToken,
        presentation: Presentation,
        looked_up: Option<&[u8]>,
    ) -> Result<Option<RawDocumentBuf>, Cause> {
        let mut event = document_with_capacity(self.plain_bytes_max() + looked_up.map_or(0, <[u8]>::len));
        event.append(cstr!("_id"), token.to_document());
        self.render_into(event, presentation, looked_up)
    }

    /// As a stream with `forBackup` and `showExpandedEvents` shows it, but with no token. Events of one `clusterTime` sort by `order`,
    /// whichever feeds they are in. No feed knows which is a transaction's last, so each of its events has `inTransaction`.
    pub(crate) fn render_for_feed(&self) -> Result<RawDocumentBuf, Cause> {
        let mut event = document_with_capacity(self.plain_bytes_max());
        event.append(cstr!("order"), RawBinaryRef { subtype: BinarySubtype::Generic, bytes: &self.position.order });
        if self.transaction.is_some() {
            event.append(cstr!("inTransaction"), true);
        }
        let presentation = Presentation { is_expanded: true, is_for_backup: true, ..Presentation::default() };
        Ok(self.render_into(event, presentation, None)?.expect("an expanded stream shows every event"))
    }

    fn render_into(
        &self,
        mut event: RawDocumentBuf,
        presentation: Presentation,
        looked_up: Option<&[u8]>,
    ) -> Result<Option<RawDocumentBuf>, Cause> {
        let begin = |kind: &str, collection: Option<CollectionId>| {
            let time = self.position.time;
            event.append(cstr!("operationType"), kind);
            event.append(cstr!("clusterTime"), bson::Timestamp { time: time.seconds(), increment: time.increment() });
            if let Some(id) = collection.filter(|_| presentation.is_expanded) {
                event.append(cstr!("collectionUUID"), uuid_of(id));
            }
            event.append(cstr!("wallTime"), to_date(self.date));
            event.append(cstr!("ns"), namespace_to_document(&self.namespace));
            event
        };
        let given_session = self.given_session.filter(|_| self.shows_given_session(presentation));
        let transaction =
            self.transaction.map(|id| TransactionId { session: given_session.unwrap_or(id.session), ..id });
        match &self.body {
            Body::Definition(change) if presentation.is_expanded || ends_a_name(change) => {
                let event = show_definition(begin(change.kind.name(), change.collection), change, presentation);
                Ok(Some(with_transaction(event, transaction)))
            }
            Body::Definition(_) => Ok(None),
            Body::Document(row, _) => {
                let mut record: ChangeRecord = decode(row).map_err(|_| unexpected_reply())?;
                if !presentation.is_for_backup {
                    record.transaction = transaction;
                }
                let kind = match record.kind {
                    ChangeKind::Insert => "insert",
                    ChangeKind::Update => "update",
                    ChangeKind::Replace => "replace",
                    ChangeKind::Delete => "delete",
                };
                show_document(begin(kind, Some(record.collection)), &record, presentation, looked_up).map(Some)
            }
        }
    }
}

fn ends_a_name(change: &DefinitionChange) -> bool {
    match change.kind {
        DefinitionKind::Drop => change.collection.is_some(),
        DefinitionKind::Rename { .. } | DefinitionKind::DropDatabase => true,
        _ => false,
    }
}

fn show_definition(mut event: RawDocumentBuf, change: &DefinitionChange, presentation: Presentation) -> RawDocumentBuf {
    match &change.kind {
        DefinitionKind::Rename { to } => event.append(cstr!("to"), namespace_to_document(to)),
        DefinitionKind::Create => event.append(cstr!("nsType"), change.collection.map_or("view", |_| "collection")),
        _ => {}
    }
    if let Some(description) = change.description.as_ref().filter(|_| presentation.is_expanded) {
        // A restore needs the options as they are stored, and anyone else as `create` takes them.
        let listed = (!presentation.is_for_backup).then(|| MetaField::marking(description, false));
        event.append(cstr!("operationDescription"), listed.as_ref().unwrap_or(description));
    }
    if let (DefinitionKind::Modify { state }, true) = (&change.kind, presentation.is_for_backup) {
        event.append(cstr!("stateAfterChange"), state);
    }
    if let Some(is_temporary) = change.is_temporary.filter(|_| presentation.is_for_backup) {
        event.append(cstr!("temporary"), is_temporary);
    }
    event
}

fn show_document(
    mut event: RawDocumentBuf,
    record: &ChangeRecord,
    presentation: Presentation,
    looked_up: Option<&[u8]>,
) -> Result<RawDocumentBuf, Cause> {
    event.append(cstr!("documentKey"), trusted(record.document_key));
    if let Some(description) = record.description {
        let disambiguates = presentation.is_expanded && !presentation.is_for_backup;
        match trusted(description) {
            whole if disambiguates || field(whole, DISAMBIGUATED).is_none() => {
                event.append(cstr!("updateDescription"), whole)
            }
            whole => {
                let fields = whole.iter().flatten().filter(|(name, _)| name.as_str() != DISAMBIGUATED);
                event.append(cstr!("updateDescription"), fields.collect::<RawDocumentBuf>());
            }
        }
    }
    let after = match (record.kind, presentation.full_document) {
        (ChangeKind::Delete, _) => (FullDocument::Off, None),
        (ChangeKind::Update, wanted @ FullDocument::UpdateLookup) => (wanted, looked_up),
        (ChangeKind::Update, wanted) => (wanted, record.after),
        _ => (FullDocument::Required, record.after),
    };
    let before = if record.kind == ChangeKind::Insert { FullDocument::Off } else { presentation.before_change };
    for (name, side) in [(cstr!("fullDocument"), after), (cstr!("fullDocumentBeforeChange"), (before, record.before))] {
        match side {
            (FullDocument::Off, _) => {}
            (_, Some(document)) if !presentation.is_for_backup && Cap::is_positioned(trusted(document)) => {
                event.append(name, Cap::with_position(trusted(document), None))
            }
            (_, Some(document)) => event.append(name, trusted(document)),
            (FullDocument::Required, None) => {
                let namespace = record.namespace;
                let message = format!("{name} is required, but {namespace} lacked {IMAGES_OPTION} when it was changed");
                return Err(Cause::new(Code::NoMatchingDocument, message));
            }
            (_, None) => event.append(name, RawBsonRef::Null),
        }
    }
    Ok(with_transaction(event, record.transaction))
}

fn with_transaction(mut event: RawDocumentBuf, transaction: Option<TransactionId>) -> RawDocumentBuf {
    if let Some(TransactionId { session, number }) = transaction {
        let id = RawBinaryRef { subtype: BinarySubtype::Uuid, bytes: &session.0 };
        event.append(cstr!("txnNumber"), number.cast_signed());
        let mut lsid = document_with_capacity(32);
        lsid.append(cstr!("id"), id);
        event.append(cstr!("lsid"), lsid);
    }
    event
}
