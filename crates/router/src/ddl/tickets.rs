//! The record by which a router learns the outcome of a rename that others may have finished.
//!
//! Invariant: only its holder makes a ticket, and does so before the rename begins. So one that is there and unmarked
//! has never been marked, and of one that is gone nothing is known.

use bson::rawdoc;
use waybill_catalog::SystemCollection::Renames;
use waybill_document::{Code, trusted};

use super::Ddl;
use crate::error::Cause;

/// Leaves the catalog when it is dropped. If its router dies, `forget` removes it.
pub(super) struct Ticket {
    worker: Ddl,
    pub(super) number: i64,
}

impl Ticket {
    pub(super) async fn is_marked(&self) -> Result<bool, Cause> {
        match self.worker.read_catalog(Renames, rawdoc! { "_id": self.number }).await?.first() {
            Some(ticket) => Ok(trusted(ticket).get_bool("marked")?),
            None => Err(Cause::new(Code::HostUnreachable, "it took so long that its outcome has been forgotten")),
        }
    }
}

impl Ddl {
    pub(super) async fn take_ticket(&self) -> Result<Ticket, Cause> {
        Ok(Ticket { worker: self.clone(), number: self.insert_numbered(Renames, rawdoc! { "marked": false }).await? })
    }

    pub(super) async fn mark_ticket(&self, number: i64) -> Result<(), Cause> {
        self.replace_in_catalog(Renames, rawdoc! { "_id": number }, rawdoc! { "marked": true }).await.map(drop)
    }

    pub(super) async fn list_tickets(&self) -> Result<Vec<i64>, Cause> {
        let tickets = self.read_catalog(Renames, rawdoc! {}).await?;
        tickets.iter().map(|ticket| Ok(trusted(ticket).get_i64("_id")?)).collect()
    }

    pub(super) async fn remove_ticket(&self, number: i64) -> Result<(), Cause> {
        self.delete_from_catalog(Renames, rawdoc! { "_id": number }).await.map(drop)
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let (worker, number) = (Ddl::of(&self.worker.under(None)), self.number);
        self.worker.spawn(async move { drop(worker.remove_ticket(number).await) });
    }
}
