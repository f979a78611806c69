//! This group's records of the attempts of format 29; see `one_round` in the protocol's crate.

use waybill_protocol::{HeldAttempts, OneRoundRecords};
use waybill_storage::{Scan, Store, StoreError, Table};

use crate::base::halt::decode_row;
use crate::base::keys;
use crate::env::Env;
use crate::log::Log;
use crate::txn::Transactions;
use crate::txn::record::{Record, Stage};

impl Transactions {
    pub(crate) fn one_round_records(
        &self,
        env: &Env,
        log: &Log,
        store: &dyn Store,
    ) -> Result<OneRoundRecords, StoreError> {
        let (view, mut attempts, mut donors) = (log.view(store), Vec::new(), Vec::new());
        for prepared in self.prepared.iter().filter(|it| it.participant_list.is_one_round) {
            let first_writes = match view.record(&keys::prepared(prepared.prepared_at))? {
                Some(Record { stage: Stage::Prepared(record), .. }) => record.first_writes,
                _ => Vec::new(),
            };
            attempts.push((prepared.participant_list.attempt, first_writes));
        }
        let [start, end] = keys::HELD_ATTEMPTS;
        let mut rows = view.scan(Scan { table: Table::Records, start, end, reverse: false, one_document: false });
        while rows.advance()? {
            donors.push(decode_row(rows.value())?);
        }
        Ok(OneRoundRecords { attempts, term: env.term(), donors })
    }
}

pub(crate) fn keep_held_attempts(log: &mut Log, store: &dyn Store, held: &HeldAttempts) -> Result<(), StoreError> {
    let key = keys::held_attempts(held.group, held.group_incarnation);
    if log.view(store).record(&key)?.is_none_or(|kept| held.is_later_than(&kept)) {
        log.put_record(key, held);
    }
    Ok(())
}
