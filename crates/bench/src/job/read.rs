//! Reads: 80% by key, 15% by secondary index, and 5% snapshots over several groups.
//!
//! Before it reads a document, a session takes on the time of the latest write or read of it by any other session, as
//! an application does when it passes a causal token along. Whatever they saw, it must then see too.

use rand::Rng;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};

use super::pages::{PAGE_ROWS, Page};
use super::schema::{Collection, DocumentId};
use super::{Clerk, Job};
use crate::check::{self, Observed};
use crate::failure::Failure;
use crate::ledger::Floor;
use waybill_client::{Command, Outcome, ReadConcern, Session, Writer};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Read {
    Key,
    StockSnapshot,
    // Only where the shard key is the customer.
    LatestScans,
    Tracking,
    // Only in the wide schema.
    CustomerPage,
    DepotPage,
    List,
    ListsInTransaction,
}

const LATEST_SCANS_LIMIT: usize = 5;
const PAGE_FIELDS: [&str; 7] = ["revision", "proof", "customer", "bookedAt", "status", "depot", "scannedAt"];

impl Read {
    pub(super) fn draw(job: &Job, random: &mut SmallRng) -> Self {
        match (random.random_range(0..100), job.schema.is_wide) {
            (0..80, _) => Self::Key,
            (80..95, _) if job.reads_by_key => Self::Key,
            (80..90, false) => Self::LatestScans,
            (90..95, false) => Self::Tracking,
            (80..86, true) => Self::CustomerPage,
            (86..90, true) => Self::DepotPage,
            (90..95, true) => Self::List,
            (95..97, true) if !job.reads_by_key => Self::ListsInTransaction,
            _ => Self::StockSnapshot,
        }
    }
}

impl Clerk {
    pub(crate) async fn read(&mut self, job: &Job, read: Read) -> Result<(), Failure> {
        let random = &mut self.random;
        match read {
            Read::Key => self.read_by_key(job).await,
            Read::StockSnapshot => self.read_stock_snapshot(job).await,
            Read::LatestScans => self.read_latest_scans(job).await,
            Read::Tracking => {
                let shipment = job.draw_recent(Collection::Shipments, random);
                self.read_one(job, shipment, &|w| job.schema.write_tracking(w, shipment)).await
            }
            Read::CustomerPage => {
                let customer = job.schema.customer_of(job.draw_recent(Collection::Shipments, random));
                self.read_page(job, Page::Customer(customer)).await
            }
            Read::DepotPage => {
                let depot = job.schema.depot(random.random());
                self.read_page(job, Page::Depot(depot)).await
            }
            Read::List => self.read_list(job).await,
            Read::ListsInTransaction => self.read_lists_in_transaction(job).await,
        }
    }

    async fn read_by_key(&mut self, job: &Job) -> Result<(), Failure> {
        let random = &mut self.random;
        let id = match (random.random_range(0..80), self.last_written) {
            (0..15, Some(own)) => own,
            (0..55, _) => job.draw_recent(Collection::Shipments, random),
            (55..70, _) => job.draw_recent(Collection::Invoices, random),
            (70..75, _) => job.draw_recent(Collection::Customs, random),
            _ => job.draw_stock(random),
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

    async fn read_page(&mut self, job: &Job, page: Page) -> Result<(), Failure> {
        let witnesses = job.pages.witnesses(page);
        self.session.advance_to(witnesses.time);
        let (after, (matched, value, sorted)) = (self.session.operation_time(), page.query());
        let fields = |w: &mut Writer| {
            w.document("filter", |w| _ = w.long(matched, value));
            w.document("sort", |w| _ = w.int(sorted, -1)).int("limit", PAGE_ROWS as i32);
            w.document("projection", |w| PAGE_FIELDS.into_iter().for_each(|field| _ = w.int(field, 1)));
        };
        self.session.read(ReadConcern::Majority, Command::Find(Collection::Shipments.name(), &fields)).await?;
        let rows = check::documents(self.session.reply()?, Collection::Shipments)?;
        page.check(&job.schema, &job.ledger, &witnesses, &rows)?;
        for row in rows.iter().filter(|row| job.schema.part.owns_number(row.id.number)) {
            // We could not know the rows beforehand, but a floor that the session's time covered binds it all the same.
            let floor = Some(job.ledger.floor(row.id)).filter(|floor| floor.time <= after);
            job.ledger.observe(row, floor.unwrap_or_default(), self.session.operation_time())?;
        }
        Ok(())
    }

    /// A shipment's invoices, or its customs documents, whole.
    async fn read_list(&mut self, job: &Job) -> Result<(), Failure> {
        let collection = if self.random.random_ratio(7, 10) { Collection::Invoices } else { Collection::Customs };
        let shipment = job.schema.shipment_of(job.draw_recent(collection, &mut self.random));
        let floors = self.catch_up_with_papers(job, shipment, collection);
        self.session
            .read(ReadConcern::Majority, Command::Find(collection.name(), &|w| write_list(w, shipment)))
            .await?;
        let found = check::documents(self.session.reply()?, collection)?;
        check::list(&job.schema, &found, shipment, &floors)?;
        self.observe_all(job, &found, &floors)
    }

    /// Both of a shipment's lists, from one snapshot.
    async fn read_lists_in_transaction(&mut self, job: &Job) -> Result<(), Failure> {
        let shipment = job.schema.shipment_of(job.draw_recent(Collection::Invoices, &mut self.random));
        let lists = [Collection::Invoices, Collection::Customs]
            .map(|collection| (collection, self.catch_up_with_papers(job, shipment, collection)));
        let body = async |session: &mut Session| {
            for (collection, floors) in &lists {
                session.statement(Command::Find(collection.name(), &|w| write_list(w, shipment))).await?;
                let found = check::documents(session.reply()?, *collection)?;
                check::list(&job.schema, &found, shipment, floors)?;
                found.iter().try_for_each(|paper| job.ledger.check(paper, floor_of(paper, floors)))?;
            }
            Ok(())
        };
        match self.session.with_transaction(body).await.0 {
            Outcome::Committed => Ok(()),
            Outcome::Aborted(failure) => Err(failure),
            Outcome::Unknown(error) => Err(error.into()),
        }
    }

    /// Those of a shipment's papers that must exist, with their floors.
    fn catch_up_with_papers(&mut self, job: &Job, shipment: DocumentId, of: Collection) -> Vec<(DocumentId, Floor)> {
        let existing = job.schema.papers_of(shipment, of).filter(|&paper| job.ledger.must_exist(paper));
        existing.map(|paper| (paper, self.catch_up_with(job, paper))).collect()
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
                if !job.schema.is_wide {
                    one_of(w, "warehouse", &|id| job.schema.shard_key_of(id));
                }
            });
        };
        self.session.read(ReadConcern::Snapshot, Command::Find(Collection::Stock.name(), &fields)).await?;
        let found = check::documents(self.session.reply()?, Collection::Stock)?;
        check::stock_snapshot(&job.schema, &found, item)?;
        self.observe_all(job, &found, &floors)
    }

    fn observe_all(&self, job: &Job, found: &[Observed], floors: &[(DocumentId, Floor)]) -> Result<(), Failure> {
        for document in found {
            job.ledger.observe(document, floor_of(document, floors), self.session.operation_time())?;
        }
        Ok(())
    }
}

fn floor_of(document: &Observed, floors: &[(DocumentId, Floor)]) -> Floor {
    floors.iter().find(|(id, _)| *id == document.id).map(|(_, floor)| *floor).unwrap_or_default()
}

fn write_list(w: &mut Writer, shipment: DocumentId) {
    w.document("filter", |w| _ = w.long("shipment", shipment.number as i64));
}

/// As drivers' `findOne`.
pub(super) fn write_find_one(w: &mut Writer, filter: impl FnOnce(&mut Writer)) {
    w.document("filter", filter).int("limit", 1).bool("singleBatch", true);
}
