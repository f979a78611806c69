//! The collections and their documents.
//!
//! A document as inserted depends only on the seed and its number, so that any thread can check one without a copy.
//! Every later write adds 1 to its `revision` and a random token to its `proof`; the ledger keeps the same sums.

use std::fmt;
use std::ops::Range;

use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};

use super::network::{self, Network};
use super::{MOVES_PERCENT, scramble, zipf};
use crate::{Part, Workload};
use waybill_client::Writer;

pub(crate) struct Schema {
    seed: u64,
    /// Sharded by `_id`, so that reads by secondary index lack the shard key.
    pub(crate) is_wide: bool,
    pub(crate) part: Part,
    /// This generator's.
    docs: u64,
    pub(crate) customers: u64,
    pub(crate) network: Network,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Collection {
    Shipments,
    Invoices,
    Customs,
    Stock,
    Pallets,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct DocumentId {
    pub(crate) collection: Collection,
    /// Its `_id`.
    pub(crate) number: u64,
}

pub(crate) const STATUSES: [&str; 6] = ["booked", "collected", "at depot", "in transit", "in customs", "delivered"];
/// No warehouse ever fills, so a guard against this always holds.
pub(crate) const CAPACITY_UNITS: i64 = 1 << 40;
/// 2027-01-01, the date of the first document that is loaded.
const BOOKED_AT_UNIX_MS: u64 = 1_798_761_600_000;
/// Sizes follow an exponential distribution, which with the other fields averages 3.3 KB.
const CONTENTS_BYTES_MEAN: f64 = 3100.0;
const CONTENTS_BYTES_MAX: f64 = 30_000.0;
/// Gives the wide schema's largest customer about 3% of the shipments.
const CUSTOMER_SCALE: f64 = 3.0;
/// In the wide schema, each batch of 20 shipments has 14 invoices and 6 customs documents, which name its first five.
const BATCH: [u64; 3] = [20, 14, 6];
const NAMED_IN_BATCH: u64 = 5;

impl Collection {
    pub(crate) const ALL: [Self; 5] = [Self::Shipments, Self::Invoices, Self::Customs, Self::Stock, Self::Pallets];

    pub(crate) fn name(self) -> &'static str {
        ["shipments", "invoices", "customs", "stock", "pallets"][self as usize]
    }

    pub(crate) fn has_contents(self) -> bool {
        matches!(self, Self::Shipments | Self::Invoices | Self::Customs)
    }

    pub(crate) fn document(self, number: u64) -> DocumentId {
        DocumentId { collection: self, number }
    }

    /// The collection of a new document, in the proportions that were loaded.
    pub(crate) fn draw_paperwork(random: &mut SmallRng) -> Self {
        match random.random_range(0..100) {
            0..50 => Self::Shipments,
            50..85 => Self::Invoices,
            _ => Self::Customs,
        }
    }
}

impl fmt::Display for DocumentId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}/{}", self.collection.name(), self.number)
    }
}

impl Schema {
    pub(crate) fn new(workload: Workload, seed: u64, docs: u64, clients: usize, part: Part) -> Self {
        // A pallet is in one move at a time, so there must be plenty for every move in flight.
        let moves_max = if workload == Workload::Peak { clients as u64 / 8 } else { clients as u64 };
        let pallets = (docs / 10).max(20_000).max(2 * moves_max);
        let (customers, network) = ((docs / 4).clamp(1000, 200_000), Network::new(workload, pallets));
        Self { seed, is_wide: false, part, docs: part.of(docs), customers, network }
    }

    pub(crate) fn widened(self, is_wide: bool) -> Self {
        Self { is_wide, ..self }
    }

    pub(crate) fn with_busiest_share(mut self, share: Option<f64>) -> Self {
        if let Some(share) = share {
            self.network = self.network.with_busiest_share(share);
        }
        self
    }

    /// How many moves this generator makes for each 85 of its other writes. It is in proportion to its pallets, so that
    /// dividing the items makes none of them less busy.
    pub(crate) fn moves_weight(&self) -> f64 {
        let own = (0..self.network.pallets).filter(|&pallet| self.is_used(Collection::Pallets.document(pallet)));
        MOVES_PERCENT * f64::from(self.part.count) * own.count() as f64 / self.network.pallets as f64
    }

    /// The field whose hash decides a document's group.
    pub(crate) fn shard_key(&self, collection: Collection) -> &'static str {
        match collection {
            _ if self.is_wide => "_id",
            Collection::Shipments | Collection::Invoices | Collection::Customs => "customer",
            Collection::Stock => "warehouse",
            Collection::Pallets => "_id",
        }
    }

    /// The numbers that are loaded, except that `stock` and `pallets` use only some of them.
    pub(crate) fn loaded(&self, collection: Collection) -> Range<u64> {
        let count = match collection {
            Collection::Shipments => self.docs / 2,
            Collection::Invoices => self.docs * 35 / 100,
            Collection::Customs => self.docs - self.docs / 2 - self.docs * 35 / 100,
            Collection::Stock => return 0..(self.network.items * network::WAREHOUSES).into(),
            Collection::Pallets => return 0..self.network.pallets,
        };
        self.part.first_number()..self.part.first_number() + count
    }

    /// Whether the number names a document of this generator's, given that it is in range.
    pub(crate) fn is_used(&self, id: DocumentId) -> bool {
        match id.collection {
            Collection::Stock => {
                let item = network::item_and_warehouse(id).0;
                self.part.owns_item(item) && self.network.stock_of(item).any(|other| other == id)
            }
            Collection::Pallets => self.part.owns_item(self.network.item_on(id.number)),
            _ => true,
        }
    }

    /// A filter for this generator's documents. The outer spans are open, so that a stray document is in someone's.
    pub(crate) fn write_own(&self, w: &mut Writer, collection: Collection) {
        let part = self.part;
        if part == Part::WHOLE {
            return;
        }
        if collection.has_contents() {
            w.document("_id", |w| {
                if !part.is_first() {
                    w.long("$gte", part.first_number() as i64);
                }
                if let Some(next) = part.next() {
                    w.long("$lt", next.first_number() as i64);
                }
            });
        } else {
            let turn = |w: &mut Writer| _ = w.long(0usize, part.count.into()).long(1usize, part.index.into());
            w.document("item", |w| _ = w.array("$mod", turn));
        }
    }

    fn fingerprint(&self, id: DocumentId) -> u64 {
        scramble(scramble(self.seed) ^ (id.number << 3 | id.collection as u64))
    }

    pub(crate) fn shard_key_of(&self, id: DocumentId) -> u64 {
        match id.collection {
            _ if self.is_wide => id.number,
            Collection::Stock => network::item_and_warehouse(id).1.into(),
            Collection::Pallets => id.number,
            _ => self.customer_of(id),
        }
    }

    /// In the wide schema a few customers are large, and all generators share them.
    pub(crate) fn customer_of(&self, id: DocumentId) -> u64 {
        if self.is_wide {
            return zipf(self.fingerprint(id) as f64 / u64::MAX as f64, self.customers, CUSTOMER_SCALE);
        }
        let turn = self.fingerprint(id) % self.part.of(self.customers);
        turn * u64::from(self.part.count) + u64::from(self.part.index)
    }

    /// The depot for a random number. In the wide schema, the hubs make 40% of scans.
    pub(crate) fn depot(&self, random: u32) -> u32 {
        if self.is_wide { network::busy_warehouse(random) } else { random % network::WAREHOUSES }
    }

    pub(crate) fn first_depot(&self, id: DocumentId) -> u32 {
        self.depot(scramble(self.fingerprint(id)) as u32)
    }

    /// The shipment that an invoice or a customs document names. It may not have been inserted yet.
    pub(crate) fn shipment_of(&self, id: DocumentId) -> DocumentId {
        let (Range { start, end }, choice) = (self.loaded(Collection::Shipments), scramble(self.fingerprint(id)));
        let offset = if self.is_wide {
            let batch = (id.number - start) / BATCH[id.collection as usize];
            batch * BATCH[Collection::Shipments as usize] + choice % NAMED_IN_BATCH
        } else {
            choice % (end - start)
        };
        Collection::Shipments.document(start + offset)
    }

    /// In the wide schema, every invoice or customs document that names the shipment, or will once it is inserted.
    pub(crate) fn papers_of(&self, shipment: DocumentId, collection: Collection) -> impl Iterator<Item = DocumentId> {
        let (start, size) = (self.part.first_number(), BATCH[collection as usize]);
        let first = start + (shipment.number - start) / BATCH[Collection::Shipments as usize] * size;
        let batch = (first..first + size).map(move |number| collection.document(number));
        batch.filter(move |&paper| self.shipment_of(paper) == shipment)
    }

    /// The fields that find one document, on one group.
    pub(crate) fn write_key(&self, w: &mut Writer, id: DocumentId) {
        w.long("_id", id.number as i64);
        if self.shard_key(id.collection) != "_id" {
            w.long(self.shard_key(id.collection), self.shard_key_of(id) as i64);
        }
    }

    /// Unique to the shipment, and in no useful order.
    pub(crate) fn write_tracking(&self, w: &mut Writer, shipment: DocumentId) {
        w.formatted("tracking", format_args!("LF{:016X}", self.fingerprint(shipment)));
    }

    /// An invoice's total before any move is charged to it.
    pub(crate) fn base_cents(&self, invoice: DocumentId) -> i64 {
        (self.fingerprint(invoice) >> 44) as i64
    }

    /// The date on a document that is loaded before the run.
    pub(crate) fn loaded_at_unix_ms(&self, id: DocumentId) -> u64 {
        BOOKED_AT_UNIX_MS + id.number.saturating_sub(self.part.first_number())
    }

    /// A document as it is loaded. `stock_levels` is needed only for stock.
    pub(crate) fn write_document(&self, w: &mut Writer, id: DocumentId, stock_levels: &[i64]) {
        self.write_dated_document(w, id, self.loaded_at_unix_ms(id), stock_levels);
    }

    pub(crate) fn write_dated_document(&self, w: &mut Writer, id: DocumentId, booked_at: u64, stock_levels: &[i64]) {
        w.long("_id", id.number as i64);
        match id.collection {
            Collection::Stock => _ = w.long("warehouse", network::item_and_warehouse(id).1.into()),
            Collection::Pallets => {}
            _ => _ = w.long("customer", self.customer_of(id) as i64),
        }
        w.long("revision", 0).long("proof", 0);
        let depot = self.first_depot(id) as i32;
        match id.collection {
            Collection::Shipments => {
                self.write_tracking(w, id);
                w.str("status", STATUSES[0]).int("depot", depot).date("scannedAt", booked_at);
                if self.is_wide {
                    w.date("bookedAt", booked_at);
                }
            }
            Collection::Invoices => {
                w.str("currency", "EUR").long("totalCents", self.base_cents(id)).long("paidCents", 0);
                w.array("moves", |_| {});
                if self.is_wide {
                    w.long("shipment", self.shipment_of(id).number as i64);
                }
            }
            Collection::Customs => {
                w.long("shipment", self.shipment_of(id).number as i64).int("office", depot);
                w.str("procedure", "export").date("declaredAt", booked_at);
            }
            Collection::Stock => {
                let item = network::item_and_warehouse(id).0;
                w.int("item", item as i32).long("units", stock_levels[id.number as usize]);
            }
            Collection::Pallets => {
                w.int("item", self.network.item_on(id.number) as i32).long("units", network::units_on(id.number));
                w.long("warehouse", self.network.first_warehouse(id.number).into());
            }
        }
        if id.collection.has_contents() {
            w.array("contents", |w| self.write_contents(w, id));
        }
    }

    /// The bulk of a document, which no write changes: lines of goods, described in random text.
    pub(crate) fn write_contents(&self, w: &mut Writer, id: DocumentId) {
        const LINE_OVERHEAD_BYTES: f64 = 58.0;
        let mut random = SmallRng::seed_from_u64(self.fingerprint(id));
        let mut bytes_left = (-CONTENTS_BYTES_MEAN * (1.0 - random.random::<f64>()).ln()).min(CONTENTS_BYTES_MAX);
        for line in 0usize.. {
            let words = random.random_range(8..40);
            w.document(line, |w| {
                w.int("sku", random.random_range(0..1_000_000)).int("count", random.random_range(1..500));
                w.int("grams", random.random_range(1..100_000)).text("notes", |text| {
                    // Eight characters at a time, each one of the 64 from '0' to 'o'.
                    let word = |_| (random.next_u64() & 0x3f3f_3f3f_3f3f_3f3f) + 0x3030_3030_3030_3030;
                    (0..words).map(word).for_each(|word| text.extend_from_slice(&word.to_le_bytes()));
                });
            });
            bytes_left -= LINE_OVERHEAD_BYTES + 8.0 * f64::from(words);
            if bytes_left <= 0.0 {
                break;
            }
        }
    }
}

/// The `$inc` fields that every write carries.
pub(crate) fn write_receipt(w: &mut Writer, token: u32) {
    w.long("revision", 1).long("proof", token.into());
}

#[cfg(test)]
mod tests {
    use super::*;
    use waybill_client::Sequence;

    /// The moves a second of item 0, which is the first generator's.
    fn busiest_rate(rate: f64, count: u32, share: Option<f64>) -> f64 {
        let schema = Schema::new(Workload::Peak, 1, 1_000_000, 1, Part { index: 0, count }).with_busiest_share(share);
        let items = (0..schema.network.pallets).map(|pallet| schema.network.item_on(pallet));
        let own: Vec<_> = items.filter(|&item| schema.part.owns_item(item)).collect();
        let moves = rate / f64::from(count) * schema.moves_weight() / 100.0;
        (moves * own.iter().filter(|&&item| item == 0).count() as f64 / own.len() as f64).round()
    }

    #[test]
    fn the_busiest_item_is_as_busy_as_asked_however_many_generators_there_are() {
        for count in [1, 24] {
            assert_eq!(busiest_rate(70_000.0, count, None), 189.0);
            assert_eq!(busiest_rate(20_000.0, count, Some(378.0 / 3000.0)), 378.0);
            assert_eq!(busiest_rate(70_000.0, count, Some(1.0 / 2000.0)), 5.0);
        }
    }

    #[test]
    fn documents_vary_around_the_stated_size() {
        let schema = Schema::new(Workload::Peak, 1, 1000, 1, Part::WHOLE);
        let mut random = SmallRng::seed_from_u64(1);
        let mut sizes: Vec<_> = (0..50_000)
            .map(|number| {
                let (id, mut buffer) = (Collection::draw_paperwork(&mut random).document(number), Vec::new());
                Sequence(&mut buffer).push(|w| schema.write_document(w, id, &[]));
                buffer.len()
            })
            .collect();
        sizes.sort();
        let mean = sizes.iter().sum::<usize>() / sizes.len();
        assert!((3250..3400).contains(&mean), "{mean}");
        assert!(sizes[5_000] < 1000 && sizes[45_000] > 6000);
    }
}
