//! The ledger of a group that leaves the cluster, which the catalog's group keeps for it; see `migration::closing`.

use bytes::Bytes;
use waybill_document::Code;
use waybill_protocol::{GroupId, Records, Rule, SessionId};
use waybill_storage::{Scan, Store, Table};

use crate::base::halt::{Result, fail};
use crate::base::keys;
use crate::data::Data;
use crate::env::Env;
use crate::ledger::Ledger;
use crate::ledger::block::BLOCK_NUMBERS;
use crate::ledger::outcomes::committed_in_row;
use crate::log::Log;
use crate::log::outcome_log::ChangedOutcome;
use crate::log::overlay::Secrecy;

/// The kinds of row that hold fates, in order. Each key goes on with a session.
const LEDGER_KINDS: [u8; 3] = [b'l', b's', b'x'];
const ROWS_PER_PAGE: usize = 500;

impl Ledger {
    pub(crate) fn list_ledger(
        &mut self,
        env: &mut Env,
        log: &Log,
        data: &Data,
        store: &dyn Store,
        resume: Option<&[u8]>,
    ) -> Result<Records> {
        let resume = resume.unwrap_or(&LEDGER_KINDS[..1]);
        let place = LEDGER_KINDS.iter().position(|kind| resume.first() == Some(kind)).filter(|_| data.closed());
        let place = place.ok_or_else(|| fail(Code::IllegalOperation, "only a closed group's ledger can be listed"))?;
        let (view, end) = (log.view(store), [LEDGER_KINDS[place] + 1]);
        let mut scan =
            view.scan(Scan { table: Table::Records, start: resume, end: &end, reverse: false, one_document: false });
        let (mut rows, mut resume) = (Vec::new(), LEDGER_KINDS.get(place + 1).map(|&kind| Bytes::from(vec![kind])));
        let mut cost = 0;
        while scan.advance()? {
            let key = Bytes::copy_from_slice(scan.key());
            if rows.len() == ROWS_PER_PAGE || cost >= env.config().rows_per_turn as usize {
                resume = Some(key);
                break;
            }
            rows.push(match keys::session_of(&key) {
                Some(id) => (keys::idle_session(id).into(), self.take(view, id)?.into_idle_row().into()),
                None => (key, Bytes::copy_from_slice(scan.value())),
            });
            cost += self.take_cost();
        }
        env.charge(cost + rows.len());
        Ok(Records::Ledger { rows, resume })
    }
}

/// A late repeat can undo nothing but a refusal, which would be given again.
pub(crate) fn keep_ledger(log: &mut Log, of: GroupId, rows: &[(Bytes, Bytes)]) -> Result<Records> {
    for (key, value) in rows.iter().filter(|_| Rule::KeepLedger.holds()) {
        let Some(([kind @ (b'l' | b'x'), session @ ..], rest)) = key.split_first_chunk::<17>() else {
            return Err(fail(Code::BadValue, "that is not a row of a ledger"));
        };
        let key = [&[*kind][..], &SessionId(*session).kept_for(of).0, rest].concat();
        if let Ok(block) = committed_in_row(&key, value) {
            log.note_changed_outcome(ChangedOutcome::Block(block.session, block.first / BLOCK_NUMBERS));
        }
        log.put(Table::Records, key.into(), value.clone(), Secrecy::UntilCommitted);
    }
    Ok(Records::Stored)
}
