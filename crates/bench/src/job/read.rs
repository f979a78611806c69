//! Reads: 80% by key, 15% by secondary index, and 5% snapshots over several groups.
//!
//! Before it reads a document, a session takes on the time of the latest write or read of it by any other session, as
//! an application does when it passes a causal token along. Whatever they saw, it must then see too.

use rand::Rng;

use super::schema::{Collection, DocumentId};
use super::{Clerk, Job};
use crate::check::{self, Observed};
use crate::client::{Command, ReadConcern, Writer};
use crate::failure::Failure;
use crate::ledger::Floor;

const LATEST_SCANS_LIMIT: usize = 5;

impl Clerk {
    pub(crate) async fn read(&mut self, job: &Job) -> Result<(), Failure> {
        let random = &mut self.random;
        let id = match (random.random_range(0..100), self.last_written) {
            (0..15, Some(own)) => own,
            (0..55, _) => job.draw_recent(Collection::Shipments, random),
            (55..70, _) => job.draw_recent(Collection::Invoices, random),
            (70..75, _) => job.draw_recent(Collection::Customs, random),
            (75..80, _) => job.draw_stock(random),
            (80..90, _) => return self.read_latest_scans(job).await,
            (90..95, _) => {
                let shipment = job.draw_recent(Collection::Shipments, random);
                return self.read_one(job, shipment, &|w| job.schema.write_tracking(w, shipment)).await;
            }
            _ => return self.read_stock_snapshot(job).await,
        };
        self.read_one(job, id, &|w| job.schema.write_key(w, id)).await
    }

    fn catch_up_with(&mut self, job: &Job, id: DocumentId) -> Floor {
        let floor = job.ledger.floor(id);
        self.session.advance_to(floor.time);
        floor
    }

    async fn read_one(&mut self, job: &Job, id: DocumentId, filter: &dyn Fn(&mut Writer)) -> Result<(), Failure> {
        let floor = self.catch_up_with(job, id);
        let find = Command::Find(id.collection.name(), &|w| write_find_one(w, filter));
        self.session.read(ReadConcern::Majority, find).await?;
        let found = check::only_document(self.session.reply()?, id)?;
        check::whole_document(&job.schema, &found)?;
        Ok(job.ledger.observe(&found, floor, self.session.operation_time())?)
    }

    /// A customer's most recently scanned shipments: through the index that scans change, on one group.
    async fn read_latest_scans(&mut self, job: &Job) -> Result<(), Failure> {
        let known = job.draw_recent(Collection::Shipments, &mut self.random);
        let floor = self.catch_up_with(job, known);
        let fields = |w: &mut Writer| {
            w.document("filter", |w| _ = w.long("customer", job.schema.shard_key_of(known) as i64));
            w.document("sort", |w| _ = w.int("scannedAt", -1)).int("limit", LATEST_SCANS_LIMIT as i32);
            w.document("projection", |w| _ = w.int("contents", 0));
        };
        self.session.read(ReadConcern::Majority, Command::Find(known.collection.name(), &fields)).await?;
        let found = check::documents(self.session.reply()?, known.collection)?;
        check::latest_scans(&job.schema, &found, known, LATEST_SCANS_LIMIT)?;
        self.observe_all(job, &found, &[(known, floor)])
    }

    /// One item's stock in all its warehouses, which must add up whatever moves are under way.
    async fn read_stock_snapshot(&mut self, job: &Job) -> Result<(), Failure> {
        let item = job.draw_item(&mut self.random);
        let floors: Vec<_> = job.schema.network.stock_of(item).map(|id| (id, self.catch_up_with(job, id))).collect();
        let one_of = |w: &mut Writer, field: &str, value: &dyn Fn(DocumentId) -> u64| {
            let values = |w: &mut Writer| {
                floors.iter().enumerate().for_each(|(position, (id, _))| _ = w.long(position, value(*id) as i64));
            };
            w.document(field, |w| _ = w.array("$in", values));
        };
        let fields = |w: &mut Writer| {
            w.document("filter", |w| {
                one_of(w, "_id", &|id| id.number);
                one_of(w, "warehouse", &|id| job.schema.shard_key_of(id));
            });
        };
        self.session.read(ReadConcern::Snapshot, Command::Find(Collection::Stock.name(), &fields)).await?;
        let found = check::documents(self.session.reply()?, Collection::Stock)?;
        check::stock_snapshot(&job.schema, &found, item)?;
        self.observe_all(job, &found, &floors)
    }

    fn observe_all(&self, job: &Job, found: &[Observed], floors: &[(DocumentId, Floor)]) -> Result<(), Failure> {
        for document in found {
            let floor = floors.iter().find(|(id, _)| *id == document.id).map(|(_, floor)| *floor);
            job.ledger.observe(document, floor.unwrap_or_default(), self.session.operation_time())?;
        }
        Ok(())
    }
}

/// As drivers' `findOne`.
pub(super) fn write_find_one(w: &mut Writer, filter: impl FnOnce(&mut Writer)) {
    w.document("filter", filter).int("limit", 1).bool("singleBatch", true);
}
