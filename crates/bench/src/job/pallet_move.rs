//! A move: one transaction that takes a pallet to another warehouse, and updates both inventories and an invoice.
//!
//! A pallet is in one move at a time, as it would be on a forklift, so we know where it must be and every statement
//! has exactly one right answer. Moves contend on stock, invoices and shipments.

use rand::Rng;
use rand::rngs::SmallRng;

use super::network::{self, units_on};
use super::placement::Groups;
use super::read::write_find_one;
use super::schema::{CAPACITY_UNITS, Collection, DocumentId, write_receipt};
use super::write::write_small_change;
use super::{Clerk, Job, scramble, unix_ms};
use crate::failure::{Failure, require};
use crate::ledger::Floor;
use crate::record::Details;
use crate::{Workload, check};
use waybill_client::{Command, Error, Outcome, Sequence, Session, Writer};

#[derive(Clone, Copy, Debug)]
pub(crate) struct Move {
    pub(crate) line: InvoiceLine,
    pub(crate) item: u32,
    pub(crate) invoice: DocumentId,
    /// Scanned as part of the move, in the longest kind.
    pub(crate) shipment: Option<DocumentId>,
}

/// What a move adds to its invoice.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct InvoiceLine {
    pub(crate) id: u64,
    pub(crate) pallet: u64,
    pub(crate) from: u32,
    pub(crate) to: u32,
}

pub(crate) struct Attempted {
    pub(crate) result: Result<(), Failure>,
    pub(crate) details: Details,
}

/// The statements of a move beyond its four writes.
#[derive(Clone, Copy)]
struct Shape {
    reads_pallet: bool,
    reads_stock: bool,
    /// Both stock updates go in one statement, as a `bulkWrite` sends them.
    batches_stock: bool,
    scans_shipment: bool,
}

/// Enough that a second group is all but certain, and few enough to end where there is none to find.
const INVOICE_DRAWS_MAX: usize = 16;

impl Clerk {
    pub(crate) async fn move_pallet(&mut self, job: &Job) -> Attempted {
        let shape = Shape::draw(job.workload, &mut self.random);
        let Some((plan, groups)) = Move::draw(job, shape, &mut self.random) else {
            // Every pallet is held by a move that got no answer.
            return Attempted { result: Err(Error::TimedOut.into()), details: Details::default() };
        };
        let floors = job.ledger.begin_move(&plan);
        floors.iter().for_each(|floor| self.session.advance_to(floor.time));

        let now = unix_ms();
        let body = async |session: &mut Session| plan.run(job, session, shape, &floors, now).await;
        let (outcome, attempts) = self.session.with_transaction(body).await;
        let result = match outcome {
            Outcome::Committed => {
                let time = self.session.operation_time();
                job.ledger.commit_move(&plan, &floors, time);
                if let Some(shipment) = plan.shipment {
                    job.pages.note_scan(shipment, floors[4], job.schema.depot(plan.token()), now, time);
                }
                self.last_written = plan.documents().nth(self.random.random_range(0..4));
                Ok(())
            }
            Outcome::Aborted(failure) => {
                job.ledger.abort_move(&plan);
                Err(failure)
            }
            Outcome::Unknown(error) => {
                job.ledger.leave_move_unknown(plan);
                Err(error.into())
            }
        };
        Attempted { result, details: Details { groups, attempts, is_of_busiest_item: plan.item == 0 } }
    }
}

impl Shape {
    fn draw(workload: Workload, random: &mut SmallRng) -> Self {
        let statements = match (workload, random.random_range(0..100)) {
            (Workload::Contended, _) => 6,
            (_, 0..15) => 3,
            (_, 15..40) => 4,
            (Workload::Hot, _) | (_, 40..65) => 5,
            (_, 65..85) => 6,
            _ => 7,
        };
        Self {
            batches_stock: statements == 3,
            reads_pallet: statements >= 5,
            reads_stock: statements >= 6,
            scans_shipment: statements == 7,
        }
    }
}

impl InvoiceLine {
    pub(crate) fn fee_cents(&self) -> i64 {
        500 + 25 * units_on(self.pallet)
    }

    /// Summed over an invoice's lines, this stands for all of them.
    pub(crate) fn digest(&self) -> u32 {
        let fields = [self.id, self.pallet, self.from.into(), self.to.into()];
        fields.into_iter().fold(0, |digest, field| scramble(digest ^ field)) as u32
    }

    pub(crate) fn write(&self, w: &mut Writer) {
        w.long("move", self.id as i64).long("pallet", self.pallet as i64);
        w.long("from", self.from.into()).long("to", self.to.into()).long("feeCents", self.fee_cents());
    }
}

impl Move {
    /// The pallet, its source's stock, its destination's stock, the invoice, and perhaps a shipment.
    pub(crate) fn documents(&self) -> impl Iterator<Item = DocumentId> + use<> {
        [self.pallet(), self.stock_at(self.line.from), self.stock_at(self.line.to), self.invoice]
            .into_iter()
            .chain(self.shipment)
    }

    /// What the move adds to the `proof` of each of its documents.
    pub(crate) fn token(&self) -> u32 {
        scramble(self.line.id) as u32 | 1
    }

    fn pallet(&self) -> DocumentId {
        Collection::Pallets.document(self.line.pallet)
    }

    fn stock_at(&self, warehouse: u32) -> DocumentId {
        network::stock(self.item, warehouse)
    }

    fn draw(job: &Job, shape: Shape, random: &mut SmallRng) -> Option<(Self, Groups)> {
        let network = &job.schema.network;
        let (pallet, from) = job.ledger.claim_pallet(network.pallets_like(job.draw_pallet(random)))?;
        let item = network.item_on(pallet);
        let to = network.draw_destination(item, from, random);
        let line = InvoiceLine { id: job.ledger.allocate_move(), pallet, from, to };
        let shipment = shape.scans_shipment.then(|| job.draw_recent(Collection::Shipments, random));
        // The job is defined as crossing groups, so a move that would not gets another invoice.
        let mut draws = 0;
        loop {
            draws += 1;
            let plan = Self { line, item, invoice: job.draw_recent(Collection::Invoices, random), shipment };
            let groups = job.placement.groups_of(&job.schema, plan.documents());
            if groups.as_slice().len() > 1 || job.placement.group_count() == 1 || draws == INVOICE_DRAWS_MAX {
                return Some((plan, groups));
            }
        }
    }

    /// The transaction's body. `floors` are in the order of [`Self::documents`].
    async fn run(
        &self,
        job: &Job,
        session: &mut Session,
        shape: Shape,
        floors: &[Floor; 5],
        now_unix_ms: u64,
    ) -> Result<(), Failure> {
        let InvoiceLine { from, to, .. } = self.line;
        let (pallet, token) = (self.pallet(), self.token());
        if shape.reads_pallet {
            let at = read(job, session, pallet, floors[0]).await?.warehouse;
            require!(at == Some(from.into()), PalletMisplaced, "{pallet} is in warehouse {at:?}, not {from}");
        }
        let mut stock_read = None;
        if shape.reads_stock {
            let is_inbound = job.schema.network.bottleneck == Some(to);
            let (warehouse, floor) = if is_inbound { (to, floors[2]) } else { (from, floors[1]) };
            stock_read = Some((warehouse, read(job, session, self.stock_at(warehouse), floor).await?.revision));
        }

        let relocate = |w: &mut Writer| {
            w.document("q", |w| _ = w.long("_id", self.line.pallet as i64).long("warehouse", from.into()));
            w.document("u", |w| {
                w.document("$set", |w| _ = w.long("warehouse", to.into()));
                w.document("$inc", |w| write_receipt(w, token));
            });
        };
        update(session, pallet, &[&relocate]).await?;

        let take = |w: &mut Writer| self.write_stock_update(w, job, from, stock_read);
        let put = |w: &mut Writer| self.write_stock_update(w, job, to, stock_read);
        if shape.batches_stock {
            update(session, self.stock_at(from), &[&take, &put]).await?;
        } else {
            update(session, self.stock_at(from), &[&take]).await?;
            update(session, self.stock_at(to), &[&put]).await?;
        }

        let charge = |w: &mut Writer| {
            w.document("q", |w| job.schema.write_key(w, self.invoice)).document("u", |w| {
                w.document("$inc", |w| write_receipt(w.long("totalCents", self.line.fee_cents()), token));
                w.document("$push", |w| _ = w.document("moves", |w| self.line.write(w)));
            });
        };
        update(session, self.invoice, &[&charge]).await?;

        if let Some(shipment) = self.shipment {
            let scan = |w: &mut Writer| {
                w.document("q", |w| job.schema.write_key(w, shipment));
                w.document("u", |w| write_small_change(w, &job.schema, shipment.collection, token, now_unix_ms));
            };
            update(session, shipment, &[&scan]).await?;
        }
        Ok(())
    }

    /// A guarded `$inc`. If the transaction read this document, the guard also says that it is still as it was read.
    fn write_stock_update(&self, w: &mut Writer, job: &Job, warehouse: u32, stock_read: Option<(u32, i64)>) {
        let units = units_on(self.line.pallet);
        let (guard, bound, change) =
            if warehouse == self.line.from { ("$gte", units, -units) } else { ("$lte", CAPACITY_UNITS - units, units) };
        w.document("q", |w| {
            job.schema.write_key(w, self.stock_at(warehouse));
            w.document("units", |w| _ = w.long(guard, bound));
            if let Some((_, revision)) = stock_read.filter(|(read, _)| *read == warehouse) {
                w.long("revision", revision);
            }
        });
        w.document("u", |w| _ = w.document("$inc", |w| write_receipt(w.long("units", change), self.token())));
    }
}

async fn read<'s>(
    job: &Job,
    session: &'s mut Session,
    id: DocumentId,
    floor: Floor,
) -> Result<check::Observed<'s>, Failure> {
    let find = Command::Find(id.collection.name(), &|w| write_find_one(w, |w| job.schema.write_key(w, id)));
    session.statement(find).await?;
    let found = check::only_document(session.reply()?, id)?;
    // A statement's reply need not carry the snapshot's time, so what it saw cannot raise the floor for others.
    job.ledger.check(&found, floor)?;
    Ok(found)
}

/// One statement, in which each of `updates` must change one document. `id` is that of the first.
async fn update(session: &mut Session, id: DocumentId, updates: &[&dyn Fn(&mut Writer)]) -> Result<(), Failure> {
    let batch = |batch: &mut Sequence| updates.iter().for_each(|update| batch.push(update));
    session.statement(Command::Update(id.collection.name(), &batch)).await?;
    Ok(check::write_count(session.reply()?, updates.len(), id)?)
}
