//! Each check passes right data, and fails on the damage that it exists to find.

use bson::{Bson, Document, RawBsonRef, RawDocument, RawDocumentBuf, doc, rawdoc};

use crate::ViolationKind::{self, *};
use crate::Workload;
use crate::audit::Inspection;
use crate::check::{self, Observed};
use crate::failure::Violation;
use crate::job::network::{self, units_on};
use crate::job::pages::{Page, Pages};
use crate::job::pallet_move::{InvoiceLine, Move};
use crate::job::schema::Collection::{self, *};
use crate::job::schema::{DocumentId, Schema};
use crate::ledger::{Floor, Ledger};
use waybill_client::{ClusterTime, Sequence};

/// A ledger, beside the documents of a server that has done exactly what it acknowledged.
struct Books {
    schema: Schema,
    ledger: Ledger,
    collections: [Vec<Document>; 5],
}

const SHIPMENT: DocumentId = DocumentId { collection: Shipments, number: 7 };
const NOW: ClusterTime = ClusterTime(1);

impl Books {
    fn loaded() -> Self {
        Self::of(Schema::new(Workload::Peak, 1, 100, 1, crate::Part::WHOLE))
    }

    fn wide() -> Self {
        Self::of(Schema::new(Workload::Peak, 1, 2000, 1, crate::Part::WHOLE).widened(true))
    }

    /// All the shipments that belong on a page and the pages after it, as they were loaded.
    fn shipments_of(&self, page: Page) -> Vec<DocumentId> {
        let belongs = |&id: &DocumentId| match page {
            Page::Customer(customer) => self.schema.customer_of(id) == customer,
            Page::Depot(depot) => self.schema.first_depot(id) == depot,
        };
        self.schema.loaded(Shipments).rev().map(|number| Shipments.document(number)).filter(belongs).collect()
    }

    fn check_page(&mut self, pages: &Pages, page: Page, rows: &[DocumentId]) -> Option<ViolationKind> {
        let reply = self.reply(rows.iter().copied());
        kind(page.check(&self.schema, &self.ledger, &pages.witnesses(page), &observed(&reply, Shipments)))
    }

    fn of(schema: Schema) -> Self {
        let mut books = Self { ledger: Ledger::new(&schema), schema, collections: Default::default() };
        let levels = books.schema.network.stock_levels(|pallet| books.ledger.warehouse_of(pallet));
        for collection in Collection::ALL {
            let ids = books.schema.loaded(collection).map(|number| collection.document(number));
            let documents = ids.filter(|&id| books.schema.is_used(id)).map(|id| books.generate(id, &levels));
            books.collections[collection as usize] = documents.collect();
        }
        books
    }

    fn generate(&self, id: DocumentId, stock_levels: &[i64]) -> Document {
        let mut bytes = Vec::new();
        Sequence(&mut bytes).push(|w| self.schema.write_document(w, id, stock_levels));
        Document::from_reader(&bytes[..]).unwrap()
    }

    fn document(&mut self, id: DocumentId) -> &mut Document {
        let is_it = |document: &&mut Document| document.get_i64("_id").unwrap() == id.number as i64;
        self.collections[id.collection as usize].iter_mut().find(is_it).unwrap()
    }

    fn increment(&mut self, id: DocumentId, field: &str, by: i64) {
        *self.document(id).get_i64_mut(field).unwrap() += by;
    }

    fn apply_write(&mut self, id: DocumentId, token: u32) {
        self.increment(id, "revision", 1);
        self.increment(id, "proof", token.into());
    }

    fn acknowledge(&self, id: DocumentId, token: u32) {
        self.ledger.acknowledge(id, token, self.ledger.begin_write(id), NOW);
    }

    fn leave_unanswered(&self, id: DocumentId, token: u32) {
        self.ledger.begin_write(id);
        self.ledger.leave_unknown(id, token);
    }

    /// Carries out a move in full, and tells the ledger that it committed or that it aborted.
    fn apply_move(&mut self, is_acknowledged: bool) -> Move {
        let (pallet, from) = self.ledger.claim_pallet(0..1).unwrap();
        let to = (0..2).map(|index| self.schema.network.site(0, index)).find(|&to| to != from).unwrap();
        let line = InvoiceLine { id: 1, pallet, from, to };
        let plan = Move { line, item: 0, invoice: Invoices.document(3), shipment: None };
        let floors = self.ledger.begin_move(&plan);
        plan.documents().for_each(|id| self.apply_write(id, plan.token()));
        self.document(Pallets.document(pallet)).insert("warehouse", i64::from(to));
        self.increment(network::stock(0, from), "units", -units_on(pallet));
        self.increment(network::stock(0, to), "units", units_on(pallet));
        self.increment(plan.invoice, "totalCents", line.fee_cents());
        let mut bytes = Vec::new();
        Sequence(&mut bytes).push(|w| line.write(w));
        self.document(plan.invoice).insert("moves", vec![Document::from_reader(&bytes[..]).unwrap()]);
        if is_acknowledged {
            self.ledger.commit_move(&plan, &floors, NOW);
        } else {
            self.ledger.abort_move(&plan);
        }
        plan
    }

    fn audit(&self) -> Vec<ViolationKind> {
        let mut all = crate::Violations::default();
        for collection in Collection::ALL {
            let mut inspection = Inspection::new(&self.schema, &self.ledger, collection);
            for document in &self.collections[collection as usize] {
                inspection.inspect(RawBsonRef::Document(&RawDocumentBuf::try_from(document).unwrap()));
            }
            all.merge(inspection.finish().1);
        }
        all.counts.into_keys().collect()
    }

    fn reply(&mut self, ids: impl IntoIterator<Item = DocumentId>) -> RawDocumentBuf {
        let batch: Vec<_> = ids.into_iter().map(|id| self.document(id).clone()).collect();
        RawDocumentBuf::try_from(&doc! {"cursor": {"firstBatch": batch, "id": 0i64}}).unwrap()
    }

    fn read(&mut self, id: DocumentId, floor: Floor) -> Option<ViolationKind> {
        let reply = self.reply([id]);
        kind(self.ledger.observe(&check::only_document(&reply, id).unwrap(), floor, NOW))
    }
}

fn kind<T>(result: Result<T, Violation>) -> Option<ViolationKind> {
    result.err().map(|violation| violation.kind)
}

fn observed(reply: &RawDocument, collection: Collection) -> Vec<Observed<'_>> {
    check::documents(reply, collection).unwrap()
}

/// What the audit finds after one move and one scan, both acknowledged, and then `damage`.
fn audit_after(damage: impl FnOnce(&mut Books, Move)) -> Vec<ViolationKind> {
    let mut books = Books::loaded();
    let plan = books.apply_move(true);
    books.apply_write(SHIPMENT, 100);
    books.acknowledge(SHIPMENT, 100);
    damage(&mut books, plan);
    books.audit()
}

#[test]
fn undamaged_data_audits_clean() {
    assert_eq!(audit_after(|_, _| {}), []);
}

#[test]
fn an_acknowledged_write_must_be_there_exactly_once() {
    assert_eq!(audit_after(|books, _| books.acknowledge(SHIPMENT, 5)), [LostWrite]);
    assert_eq!(audit_after(|books, _| books.apply_write(SHIPMENT, 100)), [ExtraWrite]);
    let one_lost_and_one_doubled = |books: &mut Books, _| {
        books.acknowledge(SHIPMENT, 5);
        books.apply_write(SHIPMENT, 100);
    };
    assert_eq!(audit_after(one_lost_and_one_doubled), [WrongWrites]);
}

#[test]
fn an_unanswered_write_may_be_there_at_most_once() {
    let audit_with = |applied: &[u32]| {
        audit_after(|books, _| {
            [5, 60, 700].into_iter().for_each(|token| books.leave_unanswered(SHIPMENT, token));
            applied.iter().for_each(|&token| books.apply_write(SHIPMENT, token));
        })
    };
    assert_eq!(audit_with(&[]), []);
    assert_eq!(audit_with(&[5, 700]), []);
    assert_eq!(audit_with(&[5, 60, 700]), []);
    assert_eq!(audit_with(&[60, 60]), [WrongWrites]);
}

#[test]
fn only_an_acknowledged_insert_must_be_there() {
    let audit_with = |is_acknowledged, copies| {
        audit_after(|books, _| {
            let id = books.ledger.allocate(Customs);
            if is_acknowledged {
                books.ledger.acknowledge_insert(id, NOW);
            }
            let document = books.generate(id, &[]);
            books.collections[Customs as usize].extend(vec![document; copies]);
        })
    };
    assert_eq!(audit_with(false, 0), []);
    assert_eq!(audit_with(false, 1), []);
    assert_eq!(audit_with(false, 2), [UnexpectedDocument]);
    assert_eq!(audit_with(true, 0), [MissingDocument]);
}

#[test]
fn documents_must_be_ours_and_whole() {
    let renumber = |books: &mut Books, _| books.increment(SHIPMENT, "_id", 1000);
    assert_eq!(audit_after(renumber), [MissingDocument, UnexpectedDocument]);
    let lose_a_line = |books: &mut Books, _| _ = books.document(SHIPMENT).get_array_mut("contents").unwrap().pop();
    assert_eq!(audit_after(lose_a_line), [DamagedDocument]);
}

#[test]
fn stock_must_be_conserved_and_be_where_the_pallets_are() {
    let lose = |books: &mut Books, plan: Move| books.increment(network::stock(0, plan.line.to), "units", -1);
    assert_eq!(audit_after(lose), [StockNotConserved, StockMisplaced]);
    let shift = |books: &mut Books, plan: Move| {
        lose(books, plan);
        books.increment(network::stock(0, plan.line.from), "units", 1);
    };
    assert_eq!(audit_after(shift), [StockMisplaced]);
    assert_eq!(audit_after(|books, _| books.increment(Pallets.document(0), "warehouse", 1)), [PalletMisplaced]);
}

#[test]
fn invoices_must_match_moves() {
    assert_eq!(audit_after(|books, plan| books.increment(plan.invoice, "totalCents", 1)), [InvoiceMismatch]);
    let forget_the_move = |books: &mut Books, plan: Move| {
        books.increment(plan.invoice, "totalCents", -plan.line.fee_cents());
        books.document(plan.invoice).insert("moves", Bson::Array(Vec::new()));
    };
    assert_eq!(audit_after(forget_the_move), [InvoiceMismatch]);
}

#[test]
fn a_move_that_was_reported_aborted_must_not_be_there() {
    let mut books = Books::loaded();
    books.apply_move(false);
    assert_eq!(books.audit(), [ExtraWrite, StockMisplaced, PalletMisplaced, InvoiceMismatch]);
}

#[test]
fn a_read_must_see_writes_acknowledged_before_it_began() {
    let mut books = Books::loaded();
    let before_the_write = books.ledger.floor(SHIPMENT);
    books.acknowledge(SHIPMENT, 5);
    assert_eq!(books.read(SHIPMENT, before_the_write), None);
    assert_eq!(books.read(SHIPMENT, books.ledger.floor(SHIPMENT)), Some(LostWrite));
}

#[test]
fn a_write_that_was_once_read_may_not_vanish_even_if_unanswered() {
    let mut books = Books::loaded();
    let original = books.document(SHIPMENT).clone();
    books.leave_unanswered(SHIPMENT, 5);
    books.apply_write(SHIPMENT, 5);
    assert_eq!(books.read(SHIPMENT, books.ledger.floor(SHIPMENT)), None);
    *books.document(SHIPMENT) = original;
    assert_eq!(books.read(SHIPMENT, books.ledger.floor(SHIPMENT)), Some(LostWrite));
    assert_eq!(books.audit(), [LostWrite]);
}

#[test]
fn a_snapshot_may_not_show_half_a_move() {
    let mut books = Books::loaded();
    let plan = books.apply_move(true);
    let all: Vec<_> = books.schema.network.stock_of(0).collect();
    let snapshot = |books: &mut Books, ids: &[DocumentId]| {
        let reply = books.reply(ids.iter().copied());
        kind(check::stock_snapshot(&books.schema, &observed(&reply, Stock), 0))
    };
    assert_eq!(snapshot(&mut books, &all), None);
    assert_eq!(snapshot(&mut books, &all[1..]), Some(MissingDocument));
    books.increment(network::stock(0, plan.line.to), "units", -units_on(plan.line.pallet));
    assert_eq!(snapshot(&mut books, &all), Some(StockNotConserved));
}

#[test]
fn an_index_read_must_be_complete_sorted_and_only_the_customers() {
    let mut books = Books::loaded();
    let customer = books.schema.shard_key_of(SHIPMENT);
    let newer = (50..).map(|n| Shipments.document(n)).find(|&id| books.schema.shard_key_of(id) == customer).unwrap();
    let document = books.generate(newer, &[]);
    books.collections[Shipments as usize].push(document);
    let mut latest = |ids: &[DocumentId], limit| {
        let reply = books.reply(ids.iter().copied());
        kind(check::latest_scans(&books.schema, &observed(&reply, Shipments), SHIPMENT, limit))
    };
    assert_eq!(latest(&[newer, SHIPMENT], 5), None);
    assert_eq!(latest(&[newer], 1), None);
    assert_eq!(latest(&[newer], 5), Some(MissingDocument));
    assert_eq!(latest(&[SHIPMENT, newer], 5), Some(WrongOrder));
    assert_eq!(latest(&[SHIPMENT, Shipments.document(0)], 5), Some(UnexpectedDocument));
    assert_eq!(kind(check::documents(&books.reply([SHIPMENT, SHIPMENT]), Shipments)), Some(UnexpectedDocument));
}

#[test]
fn replies_must_hold_and_count_what_was_asked_for() {
    let mut books = Books::loaded();
    assert_eq!(kind(check::only_document(&books.reply([]), SHIPMENT)), Some(MissingDocument));
    assert_eq!(kind(check::only_document(&books.reply([Shipments.document(0)]), SHIPMENT)), Some(UnexpectedDocument));
    assert_eq!(kind(check::write_count(&rawdoc! {"n": 1, "nModified": 1}, 1, SHIPMENT)), None);
    assert_eq!(kind(check::write_count(&rawdoc! {"n": 0, "nModified": 0}, 1, SHIPMENT)), Some(WrongCount));
    assert_eq!(kind(check::write_count(&rawdoc! {"n": 1, "nModified": 0}, 1, SHIPMENT)), Some(WrongCount));
}

#[test]
fn a_page_must_be_the_newest_rows_of_its_value_in_order() {
    let mut books = Books::wide();
    let pages = Pages::after_loading(&books.schema);
    for (page, another) in [(Page::Customer(0), Page::Customer(1)), (Page::Depot(0), Page::Depot(1))] {
        let (all, foreign) = (books.shipments_of(page), books.shipments_of(another)[0]);
        let mut check = |rows: &[DocumentId]| books.check_page(&pages, page, rows);
        assert_eq!(check(&all[..20]), None);
        assert_eq!(check(&all[..19]), Some(MissingDocument));
        assert_eq!(check(&all[1..21]), Some(MissingDocument));
        assert_eq!(check(&[&all[..19], &all[20..21]].concat()), Some(MissingDocument));
        assert_eq!(check(&[&[all[1], all[0]], &all[2..20]].concat()), Some(WrongOrder));
        assert_eq!(check(&all[..21]), Some(UnexpectedDocument));
        assert_eq!(check(&[&[foreign], &all[..19]].concat()), Some(UnexpectedDocument));
    }
}

#[test]
fn a_shipment_may_leave_a_depots_page_once_a_scan_begins_and_must_be_on_the_next_once_it_is_acknowledged() {
    let mut books = Books::wide();
    let pages = Pages::after_loading(&books.schema);
    let (here, there) = (books.shipments_of(Page::Depot(0)), books.shipments_of(Page::Depot(1)));
    let floor = books.ledger.begin_write(here[0]);
    assert_eq!(books.check_page(&pages, Page::Depot(0), &here[..20]), None);
    assert_eq!(books.check_page(&pages, Page::Depot(0), &here[1..21]), None);
    assert_eq!(books.check_page(&pages, Page::Depot(1), &there[..20]), None);
    pages.note_scan(here[0], floor, 1, u64::MAX >> 16, NOW);
    assert_eq!(books.check_page(&pages, Page::Depot(1), &there[..20]), Some(MissingDocument));
}

#[test]
fn a_list_must_have_all_its_shipments_papers_and_no_others() {
    let mut books = Books::wide();
    let shipment = books.schema.shipment_of(Invoices.document(0));
    let all: Vec<_> = books.schema.papers_of(shipment, Invoices).collect();
    let certain: Vec<_> = all.iter().map(|&id| (id, Floor::default())).collect();
    let mut list = |ids: &[DocumentId]| {
        let reply = books.reply(ids.iter().copied());
        kind(check::list(&books.schema, &observed(&reply, Invoices), shipment, &certain))
    };
    assert_eq!(list(&all), None);
    assert_eq!(list(&all[1..]), Some(MissingDocument));
    assert_eq!(list(&[&all[..], &[Invoices.document(100)]].concat()), Some(UnexpectedDocument));
}
