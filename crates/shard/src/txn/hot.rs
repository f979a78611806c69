//! Which documents are being fought over, and by whom, for operators. Nothing here sways an answer.
//!
//! Only a collision is counted, so work that meets no other pays nothing.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use bson::Uuid;
use rustc_hash::FxHashMap;
use serde::Serialize;
use waybill_document::{field, show, trusted};
use waybill_protocol::{Attempt, CommitRequest, Instant, Request, Timestamp, TransactionId, Write, WriteScope};
use waybill_storage::Store;

use crate::log::keys::DocumentKey;
use crate::shard::{Shard, Task};
use crate::txn::locks::LockKey;

const TRACKED_MAX: usize = 1024;
const DOCUMENTS_SHOWN_MAX: usize = 8;
const PARTIES_SHOWN_MAX: usize = 4;
const ID_CHARACTERS_MAX: usize = 200;

#[derive(Clone, Debug, Serialize)]
pub struct HotDocument {
    pub namespace: String,
    /// Its `_id`, as text. It is a client's data: whoever shows it must escape it.
    pub id: String,
    #[serde(flatten)]
    pub heat: Heat,
    pub holding: usize,
    pub waiting: usize,
    /// The first few.
    pub holders: Vec<Party>,
    /// The few that have waited longest.
    pub waiters: Vec<Party>,
}

/// Collisions lately: each count is halved every second.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Heat {
    pub waits: u32,
    pub conflicts: u32,
    /// Increments that joined others instead of waiting.
    pub shares: u32,
}

#[derive(Clone, Debug, Serialize)]
pub struct Party {
    /// `open` or `prepared` for a holder; `transaction`, `write`, `read` or `commit` for a waiter.
    pub kind: &'static str,
    /// `session:number`. A read names none.
    pub transaction: Option<String>,
    pub for_ms: u64,
}

#[derive(Default)]
pub(crate) struct Hotspots(FxHashMap<DocumentKey, Heat>);

impl Hotspots {
    pub(crate) fn note(&mut self, key: &DocumentKey, count: impl FnOnce(&mut Heat) -> &mut u32) {
        if self.0.len() < TRACKED_MAX || self.0.contains_key(key) {
            *count(self.0.entry(key.clone()).or_default()) += 1;
        }
    }

    pub(crate) fn cool(&mut self) {
        self.0.retain(|_, heat| {
            *heat = Heat { waits: heat.waits / 2, conflicts: heat.conflicts / 2, shares: heat.shares / 2 };
            heat.total() > 0
        });
    }
}

impl Heat {
    fn total(self) -> u64 {
        [self.waits, self.conflicts, self.shares].map(u64::from).iter().sum()
    }
}

impl Shard {
    /// Those with the longest queues first, and then those with the most collisions.
    pub fn hot_documents(&mut self, store: &dyn Store, now: Instant) -> Vec<HotDocument> {
        let mut found: BTreeMap<_, (Heat, Vec<&Task>)> =
            self.hotspots.0.iter().map(|(key, heat)| (key, (*heat, Vec::new()))).collect();
        for (key, task) in self.waiting.for_documents() {
            found.entry(key).or_default().1.push(task);
        }
        let mut found: Vec<_> = found.into_iter().collect();
        found.sort_by_key(|(_, (heat, tasks))| Reverse((tasks.len(), heat.total())));
        found.truncate(DOCUMENTS_SHOWN_MAX);

        let describe = |(key, (heat, mut tasks)): (&DocumentKey, (Heat, Vec<&Task>))| {
            tasks.sort_by_key(|task| task.arrived);
            let holders = self.locks.holders(&LockKey::Document(key.clone()));
            let document = HotDocument {
                namespace: self.collections.live(key.collection())?.definition.namespace.clone(),
                id: String::new(),
                heat,
                holding: holders.len(),
                waiting: tasks.len(),
                holders: holders.iter().filter_map(|&it| self.holder(it, now)).take(PARTIES_SHOWN_MAX).collect(),
                waiters: tasks.iter().take(PARTIES_SHOWN_MAX).map(|task| self.waiter(task, now)).collect(),
            };
            Some((key.clone(), document))
        };
        let described: Vec<_> = found.into_iter().filter_map(describe).collect();
        let name = |(key, document)| HotDocument { id: self.id_as_text(store, &key), ..document };
        described.into_iter().map(name).collect()
    }

    fn holder(&self, attempt: Attempt, now: Instant) -> Option<Party> {
        let open = self.open.get(attempt).map(|open| ("open", open.id, open.began));
        let prepared = || {
            self.prepared.get(attempt).map(|prepared| ("prepared", prepared.participant_list.id, prepared.held_since))
        };
        open.or_else(prepared).map(|(kind, id, since)| Party::new(kind, Some(id), since, now))
    }

    fn waiter(&self, task: &Task, now: Instant) -> Party {
        let (kind, id) = match &task.request {
            Request::Write(Write { scope: WriteScope::Alone { id, .. }, .. }) => ("write", Some(*id)),
            Request::Write(Write { scope: WriteScope::Transaction { participation, .. }, .. }) => {
                ("transaction", Some(participation.id))
            }
            Request::Commit(CommitRequest::Prepare(prepare)) => ("commit", Some(prepare.participation.id)),
            _ => ("read", None),
        };
        Party::new(kind, id, task.arrived, now)
    }

    /// A key cannot be decoded, so this needs the document: as it is stored, or as its holder is inserting it.
    fn id_as_text(&mut self, store: &dyn Store, key: &DocumentKey) -> String {
        let stored = self.documents.at(self.overlay.view(store), key, Timestamp::MAX, false);
        let inserted = || {
            let holder = *self.locks.holders(&LockKey::Document(key.clone())).first()?;
            self.open.get(holder)?.writes.edits.get(key)?.after.clone()
        };
        let body = stored.ok().and_then(|version| version.body).or_else(inserted);
        match body.as_deref().and_then(|body| field(trusted(body), "_id")) {
            Some(id) => show(id).chars().take(ID_CHARACTERS_MAX).collect(),
            None => "(deleted, or not yet committed)".to_owned(),
        }
    }
}

impl Party {
    fn new(kind: &'static str, id: Option<TransactionId>, since: Instant, now: Instant) -> Self {
        let transaction = id.map(|id| format!("{}:{}", Uuid::from_bytes(id.session.0), id.number));
        Self { kind, transaction, for_ms: (now - since).as_millis() as u64 }
    }
}
