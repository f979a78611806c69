//! Newest-first pages of shipments, and how we know that one is complete.
//!
//! All generators share the customers and depots, so a page may hold anyone's shipments. Each generator remembers, for
//! each customer and depot, the newest of its own that are certainly there: the witnesses. A page must show every
//! witness that is newer than its last row, and all of them if it is not full.

use parking_lot::Mutex;

use super::network::WAREHOUSES;
use super::schema::{Collection, DocumentId, Schema};
use crate::check::Observed;
use crate::failure::{Violation, require};
use crate::ledger::{Floor, Ledger};
use waybill_client::ClusterTime;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Page {
    /// By `bookedAt`. Neither field ever changes.
    Customer(u64),
    /// By `scannedAt`. Every scan changes both.
    Depot(u32),
}

/// Every page's witnesses. It is empty unless the schema is the wide one.
#[derive(Default)]
pub(crate) struct Pages {
    customers: Vec<Mutex<ClockPeers>>,
    depots: Vec<Mutex<ClockPeers>>,
}

#[derive(Clone, Default)]
pub(crate) struct ClockPeers {
    newest_first: Vec<Witness>,
    /// A session must see them all once it has advanced to this.
    pub(crate) time: ClusterTime,
}

#[derive(Clone, Copy)]
struct Witness {
    shipment: DocumentId,
    unix_ms: i64,
    /// It is at this depot only until a later write begins.
    revision: u32,
}

pub(crate) const PAGE_ROWS: usize = 20;
/// More than a page, since some will have been scanned again.
const WITNESSES_MAX: usize = 32;

impl Page {
    /// The field that is matched, its value, and the field that is sorted.
    pub(crate) fn query(self) -> (&'static str, i64, &'static str) {
        match self {
            Self::Customer(customer) => ("customer", customer as i64, "bookedAt"),
            Self::Depot(depot) => ("depot", depot.into(), "scannedAt"),
        }
    }

    /// A row's place in the order, if it belongs on this page.
    fn place_of(self, schema: &Schema, row: &Observed) -> Option<i64> {
        let date = match self {
            Self::Customer(customer) if schema.customer_of(row.id) == customer => row.booked_at,
            Self::Depot(depot) if row.depot == Some(depot.into()) => row.scanned_at,
            _ => None,
        };
        date.map(bson::DateTime::timestamp_millis)
    }

    /// `witnesses` must have been taken before the read began.
    pub(crate) fn check(
        self,
        schema: &Schema,
        ledger: &Ledger,
        witnesses: &ClockPeers,
        rows: &[Observed],
    ) -> Result<(), Violation> {
        require!(rows.len() <= PAGE_ROWS, UnexpectedDocument, "the page of {self:?} has {} rows", rows.len());
        let places: Vec<_> = rows.iter().map_while(|row| self.place_of(schema, row)).collect();
        require!(places.len() == rows.len(), UnexpectedDocument, "{} is not of {self:?}", rows[places.len()].id);
        let is_in_order = places.is_sorted_by(|newer, older| newer >= older);
        require!(is_in_order, WrongOrder, "the page of {self:?} is not newest first");
        let last = places.get(PAGE_ROWS - 1).copied().unwrap_or(i64::MIN);
        for &Witness { shipment, revision, .. } in witnesses.newest_first.iter().take_while(|it| it.unix_ms > last) {
            let may_have_left = || matches!(self, Self::Depot(_)) && ledger.writes_begun(shipment) != revision;
            let is_explained = rows.iter().any(|row| row.id == shipment) || may_have_left();
            require!(is_explained, MissingDocument, "the page of {self:?} lacks {shipment}");
        }
        Ok(())
    }
}

impl Pages {
    pub(crate) fn after_loading(schema: &Schema) -> Self {
        if !schema.is_wide {
            return Self::default();
        }
        let empty = |count| (0..count).map(|_| Mutex::default()).collect();
        let pages = Self { customers: empty(schema.customers), depots: empty(WAREHOUSES.into()) };
        for shipment in schema.loaded(Collection::Shipments).map(|number| Collection::Shipments.document(number)) {
            pages.note_insert(schema, shipment, schema.loaded_at_unix_ms(shipment), ClusterTime::default());
        }
        pages
    }

    pub(crate) fn witnesses(&self, page: Page) -> ClockPeers {
        self.of(page).map(|witnesses| witnesses.lock().clone()).unwrap_or_default()
    }

    /// Call once the insert has been acknowledged at `time`.
    pub(crate) fn note_insert(&self, schema: &Schema, shipment: DocumentId, unix_ms: u64, time: ClusterTime) {
        let witness = Witness { shipment, unix_ms: unix_ms as i64, revision: 0 };
        self.add(Page::Customer(schema.customer_of(shipment)), witness, time);
        self.add(Page::Depot(schema.first_depot(shipment)), witness, time);
    }

    /// Call once the scan has been acknowledged at `time`. `before` is the shipment's floor as the scan began.
    pub(crate) fn note_scan(&self, shipment: DocumentId, before: Floor, depot: u32, unix_ms: u64, time: ClusterTime) {
        // If another write overlapped this one, the count of writes begun is already past this revision.
        let witness = Witness { shipment, unix_ms: unix_ms as i64, revision: before.revision + 1 };
        self.add(Page::Depot(depot), witness, time);
    }

    fn add(&self, page: Page, witness: Witness, time: ClusterTime) {
        let Some(mut witnesses) = self.of(page).map(Mutex::lock) else { return };
        let place = witnesses.newest_first.partition_point(|other| other.unix_ms > witness.unix_ms);
        witnesses.newest_first.insert(place, witness);
        witnesses.newest_first.truncate(WITNESSES_MAX);
        witnesses.time = witnesses.time.max(time);
    }

    fn of(&self, page: Page) -> Option<&Mutex<ClockPeers>> {
        match page {
            Page::Customer(customer) => self.customers.get(customer as usize),
            Page::Depot(depot) => self.depots.get(depot as usize),
        }
    }
}
