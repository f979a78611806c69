//! Reading, as documents, a history that the group gave up. It needs no primary, and changes nothing.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use waybill_document::{KeyPattern, trusted};
use waybill_protocol::{Collection, CollectionId, Document, GroupId, LogIndex, ParticipantList, Timestamp};
use waybill_storage::{Batch, Mutation, Scan, Store, StoreError, Table, split_version};

use crate::base::halt::{damaged, decode_row};
use crate::base::keys::{self, DocumentKey};
use crate::data::documents::{DocumentScan, Version, load};
use crate::data::orphan_ranges::OrphanRanges;
use crate::log::overlay::{Overlay, View};
use crate::txn::record::{Staged, prepared_in};

/// A store, and log entries that lead on from it or overlap it.
pub struct Salvage<'a> {
    store: &'a dyn Store,
    overlay: Overlay,
    /// The last of each that had a name.
    definitions: BTreeMap<CollectionId, Collection>,
    /// Known if it has ever taken part in a move.
    group: Option<GroupId>,
    /// Absent if nobody knows which entries were given up, so that any document may have been.
    touched: Option<Touched>,
}

#[derive(Default)]
struct Touched {
    documents: BTreeSet<DocumentKey>,
    records: BTreeSet<Vec<u8>>,
}

/// The last thing that happened to one document, or that a prepared transaction was to do to it.
pub struct SalvagedWrite<'a> {
    /// Unknown only if the store was too damaged to keep.
    pub namespace: Option<&'a str>,
    pub time: Timestamp,
    /// Present if the history ends before this transaction's outcome.
    pub prepared: Option<&'a ParticipantList>,
    pub deletes: bool,
    /// As the write left it or, for a deletion, as it was before.
    pub document: Result<Document, StoreError>,
}

impl<'a> Salvage<'a> {
    /// `first` is the first entry that was given up, if that is known.
    pub fn new(
        store: &'a dyn Store,
        entries: &[(LogIndex, Bytes)],
        first: Option<LogIndex>,
    ) -> Result<Self, StoreError> {
        let touched = first.map(|_| Touched::default());
        let mut salvage =
            Self { store, overlay: Overlay::default(), definitions: BTreeMap::new(), group: None, touched };
        let [start, end] = keys::COLLECTIONS;
        let mut rows = store.scan(Scan { table: Table::Records, start, end, reverse: false, one_document: false });
        while rows.advance()? {
            salvage.learn_definition(rows.value())?;
        }
        for (index, entry) in entries {
            for mutation in Batch::mutations(entry) {
                salvage.replay(mutation?, Some(*index) >= first)?;
            }
        }
        Ok(salvage)
    }

    fn learn_definition(&mut self, row: &[u8]) -> Result<(), StoreError> {
        let collection: Collection = decode_row(row)?;
        if let Some(row) = self.store.get(Table::Records, &keys::orphan_ranges(collection.id))? {
            self.group = self.group.or(decode_row::<OrphanRanges>(&row)?.group());
        }
        if !collection.is_suspended() {
            self.definitions.insert(collection.id, collection);
        }
        Ok(())
    }

    /// Drops and the removal of old versions are left undone: the more that can be read, the better.
    fn replay(&mut self, mutation: Mutation<'_>, is_given_up: bool) -> Result<(), StoreError> {
        let touched = self.touched.as_mut().filter(|_| is_given_up);
        match mutation {
            Mutation::Put { table: Table::Documents, key, value } => {
                let document = split_version(key).and_then(|(document, ..)| DocumentKey::from_row(document));
                touched.into_iter().for_each(|touched| touched.documents.extend(document.clone()));
                self.overlay.replay(Table::Documents, key, Some(value));
            }
            Mutation::Put { table: Table::Records, key, value } => {
                touched.into_iter().for_each(|touched| _ = touched.records.insert(key.to_vec()));
                self.overlay.replay(Table::Records, key, Some(value));
                if key.starts_with(keys::COLLECTIONS[0]) {
                    self.learn_definition(value)?;
                } else if self.group.is_none() && self.definitions.keys().any(|&id| *key == keys::orphan_ranges(id)[..])
                {
                    self.group = decode_row::<OrphanRanges>(value)?.group();
                }
            }
            Mutation::Delete { table: Table::Records, key } => self.overlay.replay(Table::Records, key, None),
            _ => {}
        }
        Ok(())
    }

    /// Documents by collection and `_id`, then prepared transactions by time.
    pub fn visit<E: From<StoreError>>(
        &self,
        visit: &mut dyn FnMut(SalvagedWrite<'_>) -> Result<(), E>,
    ) -> Result<(), E> {
        let view = self.overlay.view(self.store);
        let mut show = |key: &DocumentKey, latest| {
            let write = self.written(view, key, latest);
            if self.clears_orphan(key, &write) { Ok(()) } else { visit(write) }
        };
        if let Some(touched) = &self.touched {
            for key in &touched.documents {
                show(key, load(view, key, Timestamp::MAX))?;
            }
        } else {
            let end = keys::prefix_end(&keys::collection_prefix(CollectionId(u32::MAX)));
            let mut scan = DocumentScan::new(view, Vec::new(), end, false, Timestamp::MAX);
            while let Some((key, version)) = scan.next()? {
                show(&key, Ok(version))?;
            }
        }
        self.visit_prepared(view, visit)
    }

    /// Whether it deletes only this group's copy of a document that another owned by then.
    fn clears_orphan(&self, key: &DocumentKey, write: &SalvagedWrite<'_>) -> bool {
        let owner = || {
            let (collection, document) = (self.definitions.get(&key.collection())?, write.document.as_ref().ok()?);
            let shard_key = match &collection.shard_key {
                Some(pattern) => KeyPattern::parse(trusted(pattern)).ok()?.placing_key(trusted(document)),
                None => Vec::new(),
            };
            collection.ownership.owner(&shard_key, write.time)
        };
        write.deletes && self.group.zip(owner()).is_some_and(|(group, owner)| group != owner)
    }

    fn written(&self, view: View<'_>, key: &DocumentKey, latest: Result<Version, StoreError>) -> SalvagedWrite<'_> {
        let time = latest.as_ref().map_or(Timestamp::ZERO, |latest| latest.time);
        let deletes = latest.as_ref().is_ok_and(|latest| latest.body.is_none());
        let shown = if deletes { load(view, key, Timestamp(time.0.saturating_sub(1))) } else { latest };
        let document = shown.and_then(|shown| shown.body.ok_or_else(|| gone(key)));
        SalvagedWrite { namespace: self.namespace(key), time, prepared: None, deletes, document }
    }

    fn visit_prepared<E: From<StoreError>>(
        &self,
        view: View<'_>,
        visit: &mut dyn FnMut(SalvagedWrite<'_>) -> Result<(), E>,
    ) -> Result<(), E> {
        let (start, end) = (&keys::prepared(Timestamp::ZERO), keys::PREPARED_END);
        let mut rows = view.scan(Scan { table: Table::Records, start, end, reverse: false, one_document: false });
        while rows.advance()? {
            if self.touched.as_ref().is_some_and(|touched| !touched.records.contains(rows.key())) {
                continue;
            }
            let Some((participant_list, time, prepare)) = prepared_in(rows.value())? else { continue };
            let mut show = |key: &DocumentKey, deletes, document| {
                visit(SalvagedWrite {
                    namespace: self.namespace(key),
                    time,
                    prepared: Some(&participant_list),
                    deletes,
                    document,
                })
            };
            // Those that were staged are versions now, and are shown as such.
            let staged = Staged::load(view, time)?;
            let is_left = |key: &DocumentKey| staged.as_ref().is_none_or(|staged| !staged.includes(key));
            for edit in prepare.edits.into_iter().filter(|edit| is_left(&edit.key)) {
                let key = edit.key.clone();
                let edit = load(view, &key, Timestamp::MAX).and_then(|before| edit.restore(before));
                let deletes = edit.as_ref().is_ok_and(|edit| edit.after.is_none());
                show(&key, deletes, edit.and_then(|edit| edit.after.or(edit.before.body).ok_or_else(|| gone(&key))))?;
            }
            for (key, increment) in prepare.increments.into_iter().filter(|(key, _)| is_left(key)) {
                let before = load(view, &key, Timestamp::MAX).and_then(|it| it.body.ok_or_else(|| gone(&key)));
                show(&key, false, before.and_then(|before| increment.apply(&before).map_err(damaged)))?;
            }
        }
        Ok(())
    }

    fn namespace(&self, key: &DocumentKey) -> Option<&str> {
        self.definitions.get(&key.collection()).map(|collection| collection.namespace.as_str())
    }
}

fn gone(key: &DocumentKey) -> StoreError {
    damaged(format_args!("no earlier version of {key:?} is left"))
}
