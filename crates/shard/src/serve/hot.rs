//! Which documents are being fought over, and by whom, for operators. Nothing here sways an answer.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use bson::Uuid;
use serde::Serialize;
use waybill_document::{field, show, trusted};
use waybill_protocol::{
    Attempt, CommitRequest, Instant, Request, Timestamp, TransactionId, Write, WriteScope, request,
};
use waybill_storage::Store;

use crate::base::keys::DocumentKey;
use crate::base::wait::LockKey;
use crate::data::Data;
use crate::log::Log;
use crate::schedule::Scheduler;
use crate::schedule::task::Task;
use crate::txn::Transactions;
use crate::txn::hot::Heat;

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

#[derive(Clone, Debug, Serialize)]
pub struct Party {
    /// `open` or `prepared` for a holder; `transaction`, `write`, `read` or `commit` for a waiter.
    pub kind: &'static str,
    /// `session:number`. A read names none.
    pub transaction: Option<String>,
    pub for_ms: u64,
}

impl Party {
    fn new(kind: &'static str, id: Option<TransactionId>, since: Instant, now: Instant) -> Self {
        let transaction = id.map(|id| format!("{}:{}", Uuid::from_bytes(id.session.0), id.number));
        Self { kind, transaction, for_ms: (now - since).as_millis() as u64 }
    }
}

/// Those with the longest queues first, and then those with the most collisions.
pub(crate) fn list_hot(
    log: &Log,
    data: &mut Data,
    txns: &Transactions,
    scheduler: &Scheduler,
    store: &dyn Store,
    now: Instant,
) -> Vec<HotDocument> {
    let mut found: BTreeMap<_, (Heat, Vec<&Task>)> =
        txns.hotspots().iter().map(|(key, heat)| (key, (*heat, Vec::new()))).collect();
    for (key, task) in scheduler.waiting().for_documents() {
        found.entry(key).or_default().1.push(task);
    }
    let mut found: Vec<_> = found.into_iter().collect();
    found.sort_by_key(|(_, (heat, tasks))| Reverse((tasks.len(), heat.total())));
    found.truncate(DOCUMENTS_SHOWN_MAX);

    let describe = |(key, (heat, mut tasks)): (&DocumentKey, (Heat, Vec<&Task>))| {
        tasks.sort_by_key(|task| task.arrived);
        let holders = txns.locks().holders(&LockKey::Document(key.clone()));
        let document = HotDocument {
            namespace: data.collections().live(key.collection())?.definition.namespace.clone(),
            id: String::new(),
            heat,
            holding: holders.len(),
            waiting: tasks.len(),
            holders: holders.iter().filter_map(|&it| holder(txns, it, now)).take(PARTIES_SHOWN_MAX).collect(),
            waiters: tasks.iter().take(PARTIES_SHOWN_MAX).map(|task| waiter(task, now)).collect(),
        };
        Some((key.clone(), document))
    };
    let described: Vec<_> = found.into_iter().filter_map(describe).collect();
    let name = |(key, document)| HotDocument { id: id_as_text(log, data, txns, store, &key), ..document };
    described.into_iter().map(name).collect()
}

fn holder(txns: &Transactions, attempt: Attempt, now: Instant) -> Option<Party> {
    let open = txns.open().get(attempt).map(|open| ("open", open.id, open.began));
    let prepared =
        || txns.prepared().get(attempt).map(|prepared| ("prepared", prepared.participant_list.id, prepared.held_since));
    open.or_else(prepared).map(|(kind, id, since)| Party::new(kind, Some(id), since, now))
}

fn waiter(task: &Task, now: Instant) -> Party {
    let (kind, id) = match &task.request {
        Request::Write(Write {
            scope: WriteScope::Alone { id, .. } | WriteScope::Claiming { id, .. } | WriteScope::Cleared { id, .. },
            ..
        }) => ("write", Some(*id)),
        Request::Write(Write { scope: WriteScope::Transaction { participation, .. }, .. }) => {
            ("transaction", Some(participation.id))
        }
        Request::Commit(CommitRequest::Prepare(prepare) | CommitRequest::PrepareAs(request::PrepareAs(prepare, _))) => {
            ("commit", Some(prepare.participation.id))
        }
        _ => ("read", None),
    };
    Party::new(kind, id, task.arrived, now)
}

/// A key cannot be decoded, so this needs the document: as it is stored, or as its holder is inserting it.
fn id_as_text(log: &Log, data: &mut Data, txns: &Transactions, store: &dyn Store, key: &DocumentKey) -> String {
    let stored = data.version_at(log.view(store), key, Timestamp::MAX, false);
    let inserted = || {
        let holder = *txns.locks().holders(&LockKey::Document(key.clone())).first()?;
        txns.open().get(holder)?.writes.edits.get(key)?.after.clone()
    };
    let body = stored.ok().and_then(|version| version.body).or_else(inserted);
    match body.as_deref().and_then(|body| field(trusted(body), "_id")) {
        Some(id) => show(id).chars().take(ID_CHARACTERS_MAX).collect(),
        None => "(deleted, or not yet committed)".to_owned(),
    }
}
