//! What can be told about a reply from the schema alone. The ledger checks it against the writes that were made.

use std::cell::RefCell;

use bson::{RawArray, RawBsonRef, RawDocument};

use crate::failure::{Violation, ViolationKind, require};
use crate::job::network::item_and_warehouse;
use crate::job::pallet_move::InvoiceLine;
use crate::job::schema::{Collection, DocumentId, Schema};
use crate::ledger::Floor;
use waybill_client::Sequence;

/// The fields that are checked, taken from a document in one pass.
#[derive(Clone, Copy)]
pub(crate) struct Observed<'a> {
    pub(crate) id: DocumentId,
    pub(crate) revision: i64,
    pub(crate) proof: i64,
    pub(crate) warehouse: Option<i64>,
    pub(crate) units: Option<i64>,
    customer: Option<i64>,
    total_cents: Option<i64>,
    pub(crate) depot: Option<i64>,
    pub(crate) booked_at: Option<bson::DateTime>,
    pub(crate) scanned_at: Option<bson::DateTime>,
    moves: Option<&'a RawArray>,
    contents: Option<&'a RawArray>,
}

impl<'a> Observed<'a> {
    pub(crate) fn parse(collection: Collection, value: RawBsonRef<'a>) -> Result<Self, Violation> {
        let damaged = |what| Violation {
            kind: ViolationKind::DamagedDocument,
            detail: format!("a document in {} has no proper {what}", collection.name()),
        };
        let [mut number, mut revision, mut proof, mut warehouse, mut units, mut customer, mut total_cents] = [None; 7];
        let (mut depot, mut booked_at, mut scanned_at, mut moves, mut contents) = (None, None, None, None, None);
        for field in value.as_document().ok_or_else(|| damaged("fields"))? {
            let (key, value) = field?;
            match key.as_str() {
                "_id" => number = integer(value),
                "revision" => revision = integer(value),
                "proof" => proof = integer(value),
                "warehouse" => warehouse = integer(value),
                "units" => units = integer(value),
                "customer" => customer = integer(value),
                "totalCents" => total_cents = integer(value),
                "depot" => depot = integer(value),
                "bookedAt" => booked_at = value.as_datetime(),
                "scannedAt" => scanned_at = value.as_datetime(),
                "moves" => moves = value.as_array(),
                "contents" => contents = value.as_array(),
                _ => {}
            }
        }
        Ok(Self {
            id: collection.document(number.ok_or_else(|| damaged("_id"))? as u64),
            revision: revision.ok_or_else(|| damaged("revision"))?,
            proof: proof.ok_or_else(|| damaged("proof"))?,
            warehouse,
            units,
            customer,
            total_cents,
            depot,
            booked_at,
            scanned_at,
            moves,
            contents,
        })
    }

    /// An invoice's lines, each with the fee that it states.
    pub(crate) fn lines(&self) -> impl Iterator<Item = Result<(InvoiceLine, i64), Violation>> {
        self.moves.into_iter().flatten().map(|line| {
            let mut fields = line?.as_document().into_iter().flatten().flatten().map(|(_, value)| integer(value));
            let values: [Option<i64>; 5] = std::array::from_fn(|_| fields.next().flatten());
            let [Some(id), Some(pallet), Some(from), Some(to), Some(fee)] = values else {
                let detail = format!("{} has a malformed line", self.id);
                return Err(Violation { kind: ViolationKind::InvoiceMismatch, detail });
            };
            Ok((InvoiceLine { id: id as u64, pallet: pallet as u64, from: from as u32, to: to as u32 }, fee))
        })
    }
}

fn integer(value: RawBsonRef) -> Option<i64> {
    value.as_i64().or(value.as_i32().map(i64::from))
}

/// The reply to an insert or update must count `expected` documents, of which `id` is the first.
pub(crate) fn write_count(reply: &RawDocument, expected: usize, id: DocumentId) -> Result<(), Violation> {
    let (matched, modified) = (reply.get("n")?.and_then(integer), reply.get("nModified")?.and_then(integer));
    require!(
        matched == Some(expected as i64) && modified.is_none_or(|modified| modified == expected as i64),
        WrongCount,
        "a write to {id} should count {expected}, but has n {matched:?} and nModified {modified:?}"
    );
    Ok(())
}

/// The documents in a cursor's reply, and the cursor's ID, which is 0 when there are no more.
pub(crate) fn batch(reply: &RawDocument) -> Result<(&RawArray, i64), Violation> {
    let cursor = reply.get_document("cursor")?;
    Ok((cursor.get_array("firstBatch").or_else(|_| cursor.get_array("nextBatch"))?, cursor.get_i64("id")?))
}

/// The documents in one batch, none of which may come twice.
pub(crate) fn documents(reply: &RawDocument, collection: Collection) -> Result<Vec<Observed<'_>>, Violation> {
    let mut found: Vec<Observed> = Vec::with_capacity(5);
    for value in batch(reply)?.0 {
        let next = Observed::parse(collection, value?)?;
        require!(found.iter().all(|other| other.id != next.id), UnexpectedDocument, "{} came twice", next.id);
        found.push(next);
    }
    Ok(found)
}

pub(crate) fn only_document(reply: &RawDocument, id: DocumentId) -> Result<Observed<'_>, Violation> {
    let mut values = batch(reply)?.0.into_iter();
    let Some(first) = values.next() else {
        return Err(Violation { kind: ViolationKind::MissingDocument, detail: format!("a read did not find {id}") });
    };
    let found = Observed::parse(id.collection, first?)?;
    require!(found.id == id && values.next().is_none(), UnexpectedDocument, "a read of {id} returned something else");
    Ok(found)
}

/// The parts of a document that hold at any moment: its customer or warehouse, its contents, and an invoice's arithmetic.
pub(crate) fn whole_document(schema: &Schema, found: &Observed) -> Result<(), Violation> {
    thread_local!(static EXPECTED: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) });
    let id = found.id;
    let has_its_owner = match id.collection {
        Collection::Stock => found.warehouse == Some(item_and_warehouse(id).1.into()),
        Collection::Pallets => true,
        _ => found.customer == Some(schema.customer_of(id) as i64),
    };
    require!(has_its_owner, DamagedDocument, "{id} has another customer or warehouse than it was given");
    if id.collection.has_contents() {
        let is_intact = EXPECTED.with_borrow_mut(|expected| {
            expected.clear();
            Sequence(expected).push(|w| schema.write_contents(w, id));
            found.contents.is_some_and(|contents| contents.as_bytes() == expected.as_slice())
        });
        require!(is_intact, DamagedDocument, "the contents of {id} are not what was inserted");
    }
    if id.collection == Collection::Invoices {
        let mut total = schema.base_cents(id);
        for line in found.lines() {
            let (line, fee) = line?;
            require!(fee == line.fee_cents(), InvoiceMismatch, "{id} charges {fee} for {line:?}");
            total += fee;
        }
        let stated = found.total_cents;
        require!(stated == Some(total), InvoiceMismatch, "{id} totals {stated:?}, but its lines make {total}");
    }
    Ok(())
}

/// The latest `limit` shipments of the customer who has `known`, which must be among them if there is room.
pub(crate) fn latest_scans(
    schema: &Schema,
    found: &[Observed],
    known: DocumentId,
    limit: usize,
) -> Result<(), Violation> {
    let customer = schema.shard_key_of(known);
    let is_theirs = |shipment: &Observed| schema.shard_key_of(shipment.id) == customer;
    let is_in_order = found.is_sorted_by(|newer, older| newer.scanned_at >= older.scanned_at);
    let is_complete = found.len() == limit || found.iter().any(|shipment| shipment.id == known);
    require!(found.len() <= limit, UnexpectedDocument, "{} shipments came for a limit of {limit}", found.len());
    require!(found.iter().all(is_theirs), UnexpectedDocument, "customer {customer} was shown another's shipment");
    require!(is_in_order, WrongOrder, "the shipments of customer {customer} are not newest first");
    require!(is_complete, MissingDocument, "{known} is not among the shipments of customer {customer}");
    Ok(())
}

/// The invoices or customs documents of one shipment, which must include those that were `certain` beforehand.
pub(crate) fn list(
    schema: &Schema,
    found: &[Observed],
    shipment: DocumentId,
    certain: &[(DocumentId, Floor)],
) -> Result<(), Violation> {
    for paper in found {
        let is_its = schema.papers_of(shipment, paper.id.collection).any(|id| id == paper.id);
        require!(is_its, UnexpectedDocument, "{} is not of {shipment}", paper.id);
        whole_document(schema, paper)?;
    }
    for (id, _) in certain {
        require!(found.iter().any(|paper| paper.id == *id), MissingDocument, "the list for {shipment} lacks {id}");
    }
    Ok(())
}

/// Half a move in a snapshot shows as an item whose units do not add up.
pub(crate) fn stock_snapshot(schema: &Schema, found: &[Observed], item: u32) -> Result<(), Violation> {
    for id in schema.network.stock_of(item) {
        require!(found.iter().any(|stock| stock.id == id), MissingDocument, "a snapshot lacks {id}");
    }
    let is_exact = found.len() == schema.network.sites_per_item as usize;
    require!(is_exact, UnexpectedDocument, "a snapshot of item {item} has {} documents", found.len());
    let units = found.iter().filter_map(|stock| stock.units).fold(0, i64::wrapping_add);
    let expected = schema.network.units_of(item);
    require!(units == expected, StockNotConserved, "a snapshot has {units} units of item {item}, not {expected}");
    Ok(())
}
