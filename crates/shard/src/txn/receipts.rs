//! The receipts of retryable writes, which a prepared transaction may be about to add to.

use std::ops::Range;

use waybill_document::{Code, Error};
use waybill_protocol::{CollectionRef, Failure, Reply, StatementResult, TransactionId};
use waybill_storage::{Store, StoreError};

use crate::base::halt::{Halt, Result};
use crate::base::wait::{LockKey, Wait};
use crate::data::{Data, restores};
use crate::ledger::Ledger;
use crate::ledger::sessions::Session;
use crate::log::Log;
use crate::txn::Transactions;

impl Transactions {
    pub(crate) fn recall(
        &self,
        log: &Log,
        data: &Data,
        ledger: &mut Ledger,
        store: &dyn Store,
        id: TransactionId,
        statement: u32,
        collection: CollectionRef,
    ) -> Result<Option<StatementResult>> {
        let lock = LockKey::Receipt(id, statement);
        if !self.locks.holders(&lock).is_empty() {
            return Err(Wait::ToRead(lock).into());
        }
        let receipt = look_up_receipt(log, data, ledger, store, id, statement, collection)??;
        match receipt.as_ref().map(StatementResult::unbound) {
            // A miss or a refusal may yield to a receipt in a group that the old route does not lead to.
            None | Some(StatementResult::Missed | StatementResult::Refused(_)) if data.is_stale(log, collection) => {
                Err(Failure::StaleRouting.into())
            }
            // The router must load the route, and so hear that the write may have been erased.
            Some(_) if data.is_stale(log, collection) && restores::count(log.view(store))? > 0 => {
                Err(Failure::StaleRouting.into())
            }
            _ => Ok(receipt),
        }
    }

    pub(crate) fn list_receipts(
        &self,
        log: &Log,
        ledger: &mut Ledger,
        store: &dyn Store,
        id: TransactionId,
        statements: Range<u32>,
    ) -> Result<Reply> {
        if let Some(lock) = self.prepared.receipt_lock(id) {
            return Err(Wait::ToRead(lock).into());
        }
        let view = log.view(store);
        let session = ledger.take(view, id.session)?;
        let refusal = (session.bars(view, id.number)? || session.is_spent(id.number)).then(|| too_old(id));
        let receipts = session.receipts_among(view, id.number, statements);
        ledger.put_back(session);
        Ok(Reply::Receipts { receipts: receipts?, refusal })
    }
}

/// For a number that the session bars. A status query makes this group refuse even a write that has run where the
/// present route leads. A number that has been passed is refused by any route, as its receipts may be gone everywhere.
pub(crate) fn barred(log: &Log, data: &Data, session: &Session, id: TransactionId, collection: CollectionRef) -> Halt {
    if !session.has_passed(id.number) && data.is_stale(log, collection) {
        return Failure::StaleRouting.into();
    }
    too_old(id).into()
}

pub(crate) fn look_up_receipt(
    log: &Log,
    data: &Data,
    ledger: &mut Ledger,
    store: &dyn Store,
    id: TransactionId,
    statement: u32,
    collection: CollectionRef,
) -> Result<Result<Option<StatementResult>>, StoreError> {
    let view = log.view(store);
    let session = ledger.take(view, id.session)?;
    let refusal = session.bars(view, id.number)?.then(|| barred(log, data, &session, id, collection));
    let receipt = session.receipt(view, id.number, statement);
    ledger.put_back(session);
    Ok(refusal.map_or(Ok(receipt?), Err))
}

pub(crate) fn too_old(id: TransactionId) -> Error {
    let message =
        format!("Write {} of this session cannot run: a later one has, or its status was asked for", id.number);
    Error::new(Code::TransactionTooOld, message)
}
