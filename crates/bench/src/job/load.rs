//! Creating the collections and filling them.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, ensure};
use bson::rawdoc;

use super::schema::{Collection, Schema};
use crate::check;
use waybill_client::{ClusterTime, Command, Pool, Sequence, Session, Topology, block_on};

pub(crate) const SETUP_TIMEOUT: Duration = Duration::from_secs(120);
const SESSIONS_PER_THREAD: usize = 4;

/// Hands out the batches to load, to any number of threads.
pub(crate) struct Loader<'a> {
    schema: &'a Schema,
    stock_levels: Vec<i64>,
    /// For each collection, how many numbers the threads have taken.
    next: [AtomicU64; 5],
    paperwork_loaded: AtomicU64,
    stop: &'a AtomicBool,
}

/// The database is dropped after the run, so one that is in use must never be mistaken for ours.
pub(crate) async fn ensure_unused(session: &mut Session, database: &str) -> anyhow::Result<()> {
    let list = rawdoc! {"listCollections": 1, "nameOnly": true};
    let reply = session.begin_operation(SETUP_TIMEOUT).run(&list).await.context("cannot list collections")?;
    ensure!(check::batch(reply)?.0.is_empty(), "the database {database} already has collections; choose another");
    Ok(())
}

pub(crate) async fn create_collections(
    session: &mut Session,
    database: &str,
    schema: &Schema,
    is_sharded: bool,
) -> anyhow::Result<()> {
    if is_sharded {
        let enable = rawdoc! {"enableSharding": database};
        session.begin_operation(SETUP_TIMEOUT).run_on_admin(&enable).await.context("enableSharding failed")?;
        for collection in Collection::ALL {
            let namespace = format!("{database}.{}", collection.name());
            let field: &bson::raw::CStr = schema.shard_key(collection).try_into()?;
            let shard = rawdoc! {"shardCollection": namespace, "key": {field: "hashed"}};
            session.begin_operation(SETUP_TIMEOUT).run_on_admin(&shard).await.context("shardCollection failed")?;
        }
    }
    let indexes = if schema.is_wide {
        vec![
            (Collection::Shipments, "latest_bookings", rawdoc! {"customer": 1, "bookedAt": -1}),
            (Collection::Shipments, "latest_scans", rawdoc! {"depot": 1, "scannedAt": -1}),
            (Collection::Invoices, "shipment", rawdoc! {"shipment": 1}),
            (Collection::Customs, "shipment", rawdoc! {"shipment": 1}),
        ]
    } else {
        vec![
            (Collection::Shipments, "tracking", rawdoc! {"tracking": 1}),
            (Collection::Shipments, "latest_scans", rawdoc! {"customer": 1, "scannedAt": -1}),
        ]
    };
    for (collection, name, key) in indexes {
        let create = rawdoc! {"createIndexes": collection.name(), "indexes": [{"key": key, "name": name}]};
        session.begin_operation(SETUP_TIMEOUT).run(&create).await.context("createIndexes failed")?;
    }
    Ok(())
}

impl<'a> Loader<'a> {
    pub(crate) fn new(schema: &'a Schema, stop: &'a AtomicBool) -> Self {
        let stock_levels = schema.network.stock_levels(|pallet| schema.network.first_warehouse(pallet));
        Self { schema, stock_levels, next: Default::default(), paperwork_loaded: 0.into(), stop }
    }

    pub(crate) fn paperwork_loaded(&self) -> u64 {
        self.paperwork_loaded.load(Relaxed)
    }

    /// One thread's share. Returns a time that covers all that it inserted.
    pub(crate) fn load(&self, topology: Arc<Topology>, database: &Arc<str>) -> anyhow::Result<ClusterTime> {
        let pool = Pool::new(topology, SESSIONS_PER_THREAD);
        let sessions = (0..SESSIONS_PER_THREAD).map(|_| self.insert_all(Session::new(pool.clone(), database.clone())));
        let times = block_on(futures::future::try_join_all(sessions))?;
        Ok(times.into_iter().max().unwrap_or_default())
    }

    async fn insert_all(&self, mut session: Session) -> anyhow::Result<ClusterTime> {
        for collection in Collection::ALL {
            let numbers_per_batch = match collection {
                Collection::Stock => 20_000,
                Collection::Pallets => 1000,
                _ => 200,
            };
            let Range { start, end } = self.schema.loaded(collection);
            loop {
                ensure!(!self.stop.load(Relaxed), "interrupted while loading");
                let first = start + self.next[collection as usize].fetch_add(numbers_per_batch, Relaxed);
                if first >= end {
                    break;
                }
                let numbers = first..end.min(first + numbers_per_batch);
                let ids: Vec<_> =
                    numbers.map(|n| collection.document(n)).filter(|&id| self.schema.is_used(id)).collect();
                let Some(&first_id) = ids.first() else { continue };
                let documents = |batch: &mut Sequence| {
                    for &id in &ids {
                        batch.push(|w| self.schema.write_document(w, id, &self.stock_levels));
                    }
                };
                let insert = Command::Insert(collection.name(), &documents);
                let inserted = session.begin_operation(SETUP_TIMEOUT).write(insert).await;
                inserted.with_context(|| format!("cannot load {}", collection.name()))?;
                check::write_count(session.reply()?, ids.len(), first_id)?;
                if collection.has_contents() {
                    self.paperwork_loaded.fetch_add(ids.len() as u64, Relaxed);
                }
            }
        }
        Ok(session.operation_time())
    }
}
