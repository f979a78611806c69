//! The final audit: every document, streamed once and compared with the ledger.

use std::ops::Range;
use std::rc::Rc;

use anyhow::Context;
use bson::RawBsonRef;
use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};

use crate::check::{self, Observed};
use crate::failure::{Failure, Violation, ViolationKind, Violations, require};
use crate::job::Job;
use crate::job::load::SETUP_TIMEOUT;
use crate::job::network::item_and_warehouse;
use crate::job::pallet_move::Move;
use crate::job::schema::{Collection, Schema};
use crate::ledger::Ledger;
use waybill_client::{ClusterTime, Command, Error, Pool, ReadConcern, Sequence, Session, Writer};

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Audit {
    /// Why the audit could not be finished, in which case it proves nothing.
    pub error: Option<String>,
    pub documents: u64,
    /// Moves whose commit was never answered, by what became of them.
    pub unknown_txns_committed: u64,
    pub unknown_txns_aborted: u64,
    /// Documents with so many unanswered writes that only their number was checked.
    pub documents_checked_by_count: u64,
    pub violations: Violations,
}

impl Audit {
    pub(crate) fn merge(&mut self, other: Audit) {
        self.error = self.error.take().or(other.error);
        self.documents += other.documents;
        self.unknown_txns_committed += other.unknown_txns_committed;
        self.unknown_txns_aborted += other.unknown_txns_aborted;
        self.documents_checked_by_count += other.documents_checked_by_count;
        self.violations.merge(other.violations);
    }
}

/// A cursor does not survive its server, so a scan that meets a fault starts again.
const ATTEMPTS: usize = 3;
const SETTLING_AT_ONCE: usize = 32;

/// `after` must cover every answer given during the run.
pub(crate) async fn audit(job: &Job, pool: &Rc<Pool>, after: ClusterTime) -> Audit {
    let mut audit = Audit { documents_checked_by_count: job.ledger.loosely_checked(), ..Audit::default() };
    if let Err(error) = settle_and_scan(job, pool, after, &mut audit).await {
        audit.error = Some(format!("{error:#}"));
    }
    audit
}

async fn settle_and_scan(job: &Job, pool: &Rc<Pool>, mut after: ClusterTime, audit: &mut Audit) -> anyhow::Result<()> {
    let unknown = futures::stream::iter(job.ledger.take_unknown_moves());
    let mut settled = unknown.map(|plan| settle(job, job.session(pool), plan)).buffer_unordered(SETTLING_AT_ONCE);
    while let Some((is_committed, time)) = settled.try_next().await.context("cannot settle an unanswered move")? {
        *(if is_committed { &mut audit.unknown_txns_committed } else { &mut audit.unknown_txns_aborted }) += 1;
        after = after.max(time);
    }

    let scans = Collection::ALL.map(|collection| async move {
        let mut session = job.session(pool);
        session.advance_to(after);
        let scanned = retried(async || scan(job, &mut session, collection).await).await;
        scanned.with_context(|| format!("cannot read {}", collection.name()))
    });
    for (documents, violations) in futures::future::try_join_all(scans).await? {
        audit.documents += documents;
        audit.violations.merge(violations);
    }
    Ok(())
}

async fn retried<T, E>(mut attempt: impl AsyncFnMut() -> Result<T, E>) -> Result<T, E> {
    for _ in 1..ATTEMPTS {
        if let Ok(value) = attempt().await {
            return Ok(value);
        }
    }
    attempt().await
}

/// Finds out whether a move committed, from its invoice alone; the scans then hold its other documents to that.
///
/// The move wrote to the invoice before it tried to commit, so once a write of ours to that invoice is acknowledged,
/// the move has either committed or never will.
async fn settle(job: &Job, mut session: Session, plan: Move) -> Result<(bool, ClusterTime), Error> {
    let key = |w: &mut Writer| job.schema.write_key(w, plan.invoice);
    let touch = |w: &mut Writer| _ = w.document("$inc", |w| _ = w.int("audits", 1));
    let fence = |updates: &mut Sequence| updates.push(|w| _ = w.document("q", key).document("u", touch));
    let invoices = Collection::Invoices.name();
    retried(async || {
        session.begin_operation(SETUP_TIMEOUT).write(Command::Update(invoices, &fence)).await?;
        session.read(ReadConcern::Majority, Command::Find(invoices, &|w| _ = w.document("filter", key))).await
    })
    .await?;

    // If the invoice is missing or damaged, the scan says so.
    let invoice = check::only_document(session.reply()?, plan.invoice);
    let is_committed = invoice.is_ok_and(|invoice| invoice.lines().flatten().any(|(line, _)| line == plan.line));
    if is_committed {
        job.ledger.commit_move(&plan, &Default::default(), session.operation_time());
    } else {
        job.ledger.abort_move(&plan);
    }
    Ok((is_committed, session.operation_time()))
}

async fn scan(job: &Job, session: &mut Session, collection: Collection) -> Result<(u64, Violations), Failure> {
    let mut inspection = Inspection::new(&job.schema, &job.ledger, collection);
    let everything =
        Command::Find(collection.name(), &|w| _ = w.document("filter", |w| job.schema.write_own(w, collection)));
    session.begin_operation(SETUP_TIMEOUT).read(ReadConcern::Majority, everything).await?;
    loop {
        let (documents, cursor) = check::batch(session.reply()?)?;
        for document in documents {
            inspection.inspect(document.map_err(Violation::from)?);
        }
        if cursor == 0 {
            return Ok(inspection.finish());
        }
        session.begin_operation(SETUP_TIMEOUT).get_more(collection.name(), cursor).await?;
    }
}

/// The audit of one collection. It keeps a flag for each document, and none of their contents.
pub(crate) struct Inspection<'a> {
    schema: &'a Schema,
    ledger: &'a Ledger,
    collection: Collection,
    numbers: Range<u64>,
    seen: Vec<bool>,
    documents: u64,
    /// Only for stock: what the pallets say each document holds, and the units found of each item.
    stock_levels: Vec<i64>,
    units_found: Vec<i64>,
    violations: Violations,
}

impl<'a> Inspection<'a> {
    pub(crate) fn new(schema: &'a Schema, ledger: &'a Ledger, collection: Collection) -> Self {
        let (mut stock_levels, mut units_found) = (Vec::new(), Vec::new());
        if collection == Collection::Stock {
            stock_levels = schema.network.stock_levels(|pallet| ledger.warehouse_of(pallet));
            units_found = vec![0; schema.network.items as usize];
        }
        let numbers = ledger.allocated(collection);
        let (seen, violations) = (vec![false; (numbers.end - numbers.start) as usize], Violations::default());
        Self { schema, ledger, collection, numbers, seen, documents: 0, stock_levels, units_found, violations }
    }

    pub(crate) fn inspect(&mut self, document: RawBsonRef) {
        self.documents += 1;
        match Observed::parse(self.collection, document).and_then(|found| self.admit(found)) {
            Ok(found) => {
                let whole = check::whole_document(self.schema, &found);
                let checks = [self.ledger.check_at_rest(&found), whole, self.check_against_moves(&found)];
                checks.into_iter().filter_map(Result::err).for_each(|violation| self.violations.add(violation));
            }
            Err(violation) => self.violations.add(violation),
        }
    }

    fn admit<'d>(&mut self, found: Observed<'d>) -> Result<Observed<'d>, Violation> {
        let id = found.id;
        let is_ours = self.numbers.contains(&id.number) && self.schema.is_used(id);
        require!(is_ours, UnexpectedDocument, "{id} was never inserted");
        require!(
            !std::mem::replace(&mut self.seen[(id.number - self.numbers.start) as usize], true),
            UnexpectedDocument,
            "{id} is there twice"
        );
        Ok(found)
    }

    fn check_against_moves(&mut self, found: &Observed) -> Result<(), Violation> {
        let id = found.id;
        match self.collection {
            Collection::Invoices => {
                let digest = found.lines().flatten().fold(0u32, |sum, (line, _)| sum.wrapping_add(line.digest()));
                let is_ours = digest == self.ledger.lines_digest(id);
                require!(is_ours, InvoiceMismatch, "the lines of {id} are not those of its committed moves");
            }
            Collection::Stock => {
                let (units, expected) = (found.units, self.stock_levels[id.number as usize]);
                let total = &mut self.units_found[item_and_warehouse(id).0 as usize];
                *total = total.wrapping_add(units.unwrap_or(0));
                require!(
                    units == Some(expected),
                    StockMisplaced,
                    "{id} has {units:?} units; its pallets hold {expected}"
                );
            }
            Collection::Pallets => {
                let (at, expected) = (found.warehouse, self.ledger.warehouse_of(id.number));
                require!(at == Some(expected.into()), PalletMisplaced, "{id} is in warehouse {at:?}, not {expected}");
            }
            Collection::Shipments | Collection::Customs => {}
        }
        Ok(())
    }

    /// How many documents there were, and all that is wrong with them.
    pub(crate) fn finish(mut self) -> (u64, Violations) {
        for (number, _) in self.numbers.clone().zip(&self.seen).filter(|(_, is_seen)| !**is_seen) {
            let id = self.collection.document(number);
            if self.schema.is_used(id) && self.ledger.must_exist(id) {
                self.violations
                    .add(Violation { kind: ViolationKind::MissingDocument, detail: format!("{id} is gone") });
            }
        }
        for (item, &units) in self.units_found.iter().enumerate() {
            let expected = self.schema.network.units_of(item as u32);
            if units != expected && self.schema.part.owns_item(item as u32) {
                let detail = format!("there are {units} units of item {item}, not {expected}");
                self.violations.add(Violation { kind: ViolationKind::StockNotConserved, detail });
            }
        }
        (self.documents, self.violations)
    }
}
