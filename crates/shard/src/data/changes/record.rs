//! Turning an edit into its row.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use waybill_document::{field, trusted};
use waybill_protocol::{
    Attempt, ChangeKind, ChangeRecord, Collection, Document, IMAGES_OPTION, Position, SessionId, Timestamp,
    TransactionId, document_key, encode,
};

use super::{catalog, description, put_row};
use crate::base::keys::DocumentKey;
use crate::data::Data;
use crate::data::collections::CollectionState;
use crate::data::edit::{FinishedEdit, VersionRow};
use crate::env::Env;
use crate::log::Log;

/// The transaction that an edit is part of.
#[derive(Clone, Copy)]
pub(crate) struct Author {
    pub(crate) id: TransactionId,
    pub(crate) given_session: Option<SessionId>,
    pub(crate) attempt: Attempt,
    /// For its rows, in place of the present one.
    pub(crate) date: Option<Timestamp>,
}

/// What a row needs of a definition that the group no longer has.
#[derive(Serialize, Deserialize)]
pub(super) struct Departed {
    namespace: String,
    shard_key: Option<Document>,
    has_images: bool,
    /// The places where a prepared edit writes over an orphan.
    orphans: BTreeSet<DocumentKey>,
}

impl Departed {
    pub(super) fn of<'a>(held: &CollectionState, prepared: impl Iterator<Item = &'a FinishedEdit>) -> Self {
        let orphans = prepared.filter(|edit| is_over_orphan(held, edit)).map(|edit| edit.stored.key.clone()).collect();
        let Collection { namespace, shard_key, .. } = &held.definition;
        Self {
            namespace: namespace.clone(),
            shard_key: shard_key.clone(),
            has_images: has_images(&held.definition),
            orphans,
        }
    }
}

/// An insert may take the place of a document whose range has left. To a client there was nothing there. The edit's lock keeps
/// the answer from changing, since a handover and a sweep both wait for it.
fn is_over_orphan(held: &CollectionState, edit: &FinishedEdit) -> bool {
    edit.before.body.as_ref().is_some_and(|body| !held.shows(body, Timestamp::MAX))
}

pub(super) fn row_of(record: &ChangeRecord, author: Option<Author>) -> Document {
    author.and_then(|it| it.given_session).map_or_else(|| encode(record), |given| encode(&(record, given))).into()
}

fn has_images(definition: &Collection) -> bool {
    let option = field(trusted(&definition.options), IMAGES_OPTION);
    option.and_then(|it| field(it.as_document()?, "enabled")?.as_bool()) == Some(true)
}

impl Data {
    /// Comes just before a client's edit is staged.
    #[inline]
    pub(crate) fn record_change(
        &mut self,
        env: &mut Env,
        log: &mut Log,
        edit: &FinishedEdit,
        time: Timestamp,
        author: Option<Author>,
    ) {
        if self.changes.is_recording() {
            self.put_change(env, log, edit, time, author.map(|it| it.id), author);
        }
    }

    /// The same, for a write outside a transaction.
    #[inline]
    pub(crate) fn record_write(
        &mut self,
        env: &mut Env,
        log: &mut Log,
        edit: &FinishedEdit,
        time: Timestamp,
        id: TransactionId,
    ) {
        if self.changes.is_recording() {
            self.put_change(env, log, edit, time, Some(id), None);
        }
    }

    fn put_change(
        &mut self,
        env: &mut Env,
        log: &mut Log,
        edit: &FinishedEdit,
        time: Timestamp,
        transaction: Option<TransactionId>,
        author: Option<Author>,
    ) {
        let (attempt, date) =
            (author.map(|it| it.attempt), author.and_then(|it| it.date).unwrap_or_else(|| env.date()));
        let (key, collection) = (&edit.stored.key, edit.stored.key.collection());
        self.record_creation(env, log, collection, time, date, author);
        let (live, departed) = (self.collections.live(collection), self.changes.departed.get(&collection));
        let was_orphan = match live {
            Some(held) => is_over_orphan(held, edit),
            None => departed.is_some_and(|departed| departed.orphans.contains(key)),
        };
        let (before, after) = (edit.before.body.as_deref().filter(|_| !was_orphan), edit.after.as_deref());
        let (Some(history), Some(either)) = (&mut self.changes.history, after.or(before)) else { return };
        let held = live.map(|held| &held.definition).filter(|it| !it.is_suspended());
        let (namespace, shard_key, has_images) = match (held, departed) {
            (Some(held), _) => (&held.namespace, &held.shard_key, has_images(held)),
            (None, Some(departed)) => (&departed.namespace, &departed.shard_key, departed.has_images),
            // It lost its name before recording began. The history is not complete until after this commit.
            (None, None) => return,
        };
        let mut put = |kind, keyed: &[u8], description: Option<&[u8]>, before: Option<&[u8]>, after: Option<&[u8]>| {
            let document_key = document_key(shard_key.as_deref(), keyed);
            let record = ChangeRecord {
                namespace,
                collection,
                date,
                transaction,
                kind,
                document_key: document_key.as_bytes(),
                description,
                before,
                after,
            };
            let deletes = kind == ChangeKind::Delete;
            let position = Position::of_change(time, attempt, deletes, key.bytes(), env.group());
            history.note_row(put_row(log, &position, row_of(&record, author)));
            env.counters_mut().changes_recorded += 1;
        };
        if collection.is_system() {
            let [before, after] = catalog::outlines(collection, before, after);
            if before != after {
                put(ChangeKind::Replace, either, None, before.as_deref(), after.as_deref());
            }
            return;
        }
        let pre_image = before.filter(|_| has_images);
        match (before, after, &edit.stored.row) {
            (None, ..) => put(ChangeKind::Insert, either, None, None, after),
            (_, None, _) => put(ChangeKind::Delete, either, None, pre_image, None),
            (Some(old), Some(new), VersionRow::Successor(_)) => {
                put(ChangeKind::Delete, old, None, pre_image, None);
                put(ChangeKind::Insert, new, None, None, after);
            }
            (Some(old), Some(new), _) if old == new => {}
            (Some(old), Some(new), row) => {
                let is_update = !matches!(row, VersionRow::Replacement(_));
                match is_update.then(|| description::describe(old, new)).flatten() {
                    Some(it) => {
                        put(ChangeKind::Update, new, Some(it.as_bytes()), pre_image, after.filter(|_| has_images))
                    }
                    None => put(ChangeKind::Replace, new, None, pre_image, after),
                }
            }
        }
    }
}
