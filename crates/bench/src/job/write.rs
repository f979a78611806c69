//! Writes to one document: scans, payments, stock counts and inserts.

use rand::Rng;

use super::schema::{Collection, DocumentId, STATUSES, Schema, write_receipt};
use super::{Clerk, Job, unix_ms};
use crate::check;
use crate::failure::{Failure, require};
use waybill_client::{Command, Error, Sequence, Writer};

impl Clerk {
    /// Returns the document written.
    pub(crate) async fn update(&mut self, job: &Job) -> Result<DocumentId, Failure> {
        let id = match self.random.random_range(0..100) {
            0..70 => job.draw_recent(Collection::Shipments, &mut self.random),
            70..90 => job.draw_recent(Collection::Invoices, &mut self.random),
            _ => job.draw_stock(&mut self.random),
        };
        let (token, now) = (self.random.random_range(1..=u32::MAX), unix_ms());
        let statement = |updates: &mut Sequence| {
            updates.push(|w| {
                w.document("q", |w| job.schema.write_key(w, id));
                w.document("u", |w| write_small_change(w, &job.schema, id.collection, token, now));
            });
        };
        let floor = job.ledger.begin_write(id);
        self.session.advance_to(floor.time);
        let written = async {
            self.session.write(Command::Update(id.collection.name(), &statement)).await?;
            Ok(check::write_count(self.session.reply()?, 1, id)?)
        };
        written.await.inspect_err(|_: &Failure| job.ledger.leave_unknown(id, token))?;
        job.ledger.acknowledge(id, token, floor, self.session.operation_time());
        if id.collection == Collection::Shipments {
            job.pages.note_scan(id, floor, job.schema.depot(token), now, self.session.operation_time());
        }
        self.last_written = Some(id);
        Ok(id)
    }

    /// Returns the document written.
    pub(crate) async fn insert(&mut self, job: &Job) -> Result<DocumentId, Failure> {
        let id = job.ledger.allocate(Collection::draw_paperwork(&mut self.random));
        let booked_at = if job.schema.is_wide { unix_ms() } else { job.schema.loaded_at_unix_ms(id) };
        let document =
            |documents: &mut Sequence| documents.push(|w| job.schema.write_dated_document(w, id, booked_at, &[]));
        if let Err(error) = self.session.write(Command::Insert(id.collection.name(), &document)).await {
            require!(
                error.code() != Some(Error::DUPLICATE_KEY),
                ExtraWrite,
                "{id} was new, but was called a duplicate"
            );
            return Err(error.into());
        }
        check::write_count(self.session.reply()?, 1, id)?;
        job.ledger.acknowledge_insert(id, self.session.operation_time());
        if id.collection == Collection::Shipments {
            job.pages.note_insert(&job.schema, id, booked_at, self.session.operation_time());
        }
        self.last_written = Some(id);
        Ok(id)
    }
}

/// A scan on a shipment, a payment on an invoice, or a count of stock.
pub(super) fn write_small_change(
    w: &mut Writer,
    schema: &Schema,
    collection: Collection,
    token: u32,
    now_unix_ms: u64,
) {
    w.document("$inc", |w| {
        write_receipt(w, token);
        if collection == Collection::Invoices {
            w.long("paidCents", (token % 10_000).into());
        }
    });
    w.document("$set", |w| match collection {
        Collection::Shipments => {
            w.str("status", STATUSES[token as usize % STATUSES.len()]).int("depot", schema.depot(token) as i32);
            w.date("scannedAt", now_unix_ms);
        }
        Collection::Invoices => _ = w.date("paidAt", now_unix_ms),
        _ => _ = w.date("countedAt", now_unix_ms),
    });
}
