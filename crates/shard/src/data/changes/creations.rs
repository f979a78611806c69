//! Recording the creation of a provisional collection, which exists from its first committed write. The catalog hears of
//! that only later, so the row is this group's to make.
//!
//! Invariant: the row comes just before the collection's earliest change. That need not be the first to be staged, since a
//! prepared transaction may commit beneath it. The row then moves, and nobody has seen it: no page passes a prepare.

use std::collections::BTreeMap;

use bson::RawDocumentBuf;
use serde::{Deserialize, Serialize};
use waybill_protocol::{ChangeKind, ChangeRecord, CollectionId, Document, EntryCopy, Position, Timestamp};
use waybill_storage::{Mutation, Scan, Store, StoreError, Table};

use super::record::row_of;
use super::{Author, catalog, put_row};
use crate::base::halt::decode_row;
use crate::base::keys::{self, DocumentKey};
use crate::data::Data;
use crate::env::Env;
use crate::log::Log;

/// Kept from a provisional collection's install until its row can move no more.
#[derive(Serialize, Deserialize)]
pub(super) struct Creation {
    id: CollectionId,
    namespace: String,
    /// What the catalog would record of the collection.
    outline: Document,
    /// Absent until it is written to.
    recorded_at: Option<Position>,
}

pub(super) fn load(store: &dyn Store) -> Result<BTreeMap<CollectionId, Creation>, StoreError> {
    let ([start, end], mut creations) = (keys::CREATIONS, BTreeMap::new());
    let mut rows = store.scan(Scan { table: Table::Records, start, end, reverse: false, one_document: false });
    while rows.advance()? {
        let creation: Creation = decode_row(rows.value())?;
        creations.insert(creation.id, creation);
    }
    Ok(creations)
}

impl Data {
    /// Given each later copy of a live collection's entry.
    pub(crate) fn expect_creation(&mut self, log: &mut Log, id: CollectionId, namespace: &str, copy: &EntryCopy) {
        if !self.has_been_written(id)
            && let Some(outline) = catalog::outline_to_announce(&copy.entry)
        {
            let creation = Creation { id, namespace: namespace.to_owned(), outline: outline.into(), recorded_at: None };
            log.append_record(&keys::creation(id), &creation);
            self.changes.creations.insert(id, creation);
        }
    }

    /// Comes just before a write to the collection is staged.
    pub(super) fn record_creation(
        &mut self,
        env: &Env,
        log: &mut Log,
        id: CollectionId,
        time: Timestamp,
        date: Timestamp,
        author: Option<Author>,
    ) {
        let (Some(creation), Some(history)) = (self.changes.creations.get_mut(&id), &mut self.changes.history) else {
            return;
        };
        // Deletions sort first, and the catalog's documents before any user's.
        let key = DocumentKey::new(CollectionId::COLLECTIONS, &id.0.to_be_bytes());
        let position = Position::of_change(time, author.map(|it| it.attempt), true, key.bytes(), env.group());
        match &creation.recorded_at {
            Some(later) if position < *later => log.delete_record(keys::change(later)),
            None if !self.sizes.has(id) => {}
            _ => return,
        }
        let no_key = RawDocumentBuf::new();
        let record = ChangeRecord {
            namespace: &creation.namespace,
            collection: CollectionId::COLLECTIONS,
            date,
            transaction: author.map(|it| it.id),
            kind: ChangeKind::Replace,
            document_key: no_key.as_bytes(),
            description: None,
            before: None,
            after: Some(&creation.outline),
        };
        history.note_row(put_row(log, &position, row_of(&record, author)));
        creation.recorded_at = Some(position);
        log.append_record(&keys::creation(id), creation);
    }

    pub(super) fn forget_creations(&mut self, log: &mut Log, is_being_written: impl Fn(CollectionId) -> bool) {
        let is_over = |id| (self.sizes.has(id) || self.collections.live(id).is_none()) && !is_being_written(id);
        for (id, _) in self.changes.creations.extract_if(.., |&id, _| is_over(id)) {
            log.append(Mutation::Delete { table: Table::Records, key: &keys::creation(id) });
        }
    }
}
