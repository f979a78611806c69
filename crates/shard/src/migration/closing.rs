//! A group's last duties before it leaves the cluster.
//!
//! Invariant: a closed group never again owns a key, commits a write or prepares a transaction. So once it has no
//! prepare or outcome left, its vote on every ID is fixed: committed if its ledger says so, and otherwise refused. The
//! catalog's group takes a copy of that ledger and gives the same votes in its place, for ever.

use std::time::Duration;

use bytes::Bytes;
use waybill_document::Code;
use waybill_protocol::{Failure, GroupId, Records, Rule, SessionId};
use waybill_storage::{Scan, Store, Table};

use crate::env::halt::{Result, fail};
use crate::log::keys;
use crate::log::overlay::Secrecy;
use crate::shard::Shard;

/// The kinds of row that hold fates, in order. Each key goes on with a session.
const LEDGER_KINDS: [u8; 3] = [b'l', b's', b'x'];
const ROWS_PER_PAGE: usize = 500;
/// By then a new primary knows of every router's open cursors.
const ROUTERS_HEARD_WITHIN: Duration = Duration::from_millis(500);

impl Shard {
    pub(crate) fn check_not_closed(&self) -> Result<()> {
        if self.moves.closed {
            return Err(Failure::Closed.into());
        }
        Ok(())
    }

    /// Whether it is closed, and has nothing that is still needed but its ledger.
    pub(super) fn close(&mut self, await_readers: bool) -> bool {
        if !self.moves.closed {
            let oldest_read = self.routers.oldest_snapshot().filter(|_| await_readers);
            let is_needed = self.collections.all_live().any(|held| {
                let ownership = &held.definition.ownership;
                let moves = oldest_read.map_or(&[][..], |time| ownership.moves_after(time));
                ownership.includes(self.group)
                    // Full disks are never swept, and these are about to be thrown away.
                    || if self.disk_full { !held.orphan_ranges.inbound.is_empty() } else { !held.orphan_ranges.is_tidy() }
                    || moves.iter().any(|it| it.from == self.group)
            });
            if is_needed || self.now.instant - self.moves.primary_since < ROUTERS_HEARD_WITHIN {
                return false;
            }
            self.moves.closed = true;
            self.overlay.log_record(keys::CLOSED, &());
        }
        self.prepared.iter().next().is_none()
    }

    pub(super) fn list_ledger(&mut self, store: &dyn Store, resume: Option<&[u8]>) -> Result<Records> {
        let resume = resume.unwrap_or(&LEDGER_KINDS[..1]);
        let place = LEDGER_KINDS.iter().position(|kind| resume.first() == Some(kind)).filter(|_| self.moves.closed);
        let place = place.ok_or_else(|| fail(Code::IllegalOperation, "only a closed group's ledger can be listed"))?;
        let (view, end) = (self.overlay.view(store), [LEDGER_KINDS[place] + 1]);
        let mut scan =
            view.scan(Scan { table: Table::Records, start: resume, end: &end, reverse: false, one_document: false });
        let (mut rows, mut resume) = (Vec::new(), LEDGER_KINDS.get(place + 1).map(|&kind| Bytes::from(vec![kind])));
        let mut effort = 0;
        while scan.advance()? {
            let key = Bytes::copy_from_slice(scan.key());
            if rows.len() == ROWS_PER_PAGE || effort >= self.config.rows_per_turn as usize {
                resume = Some(key);
                break;
            }
            rows.push(match keys::session_of(&key) {
                Some(id) => (keys::idle_session(id).into(), self.sessions.take(view, id)?.into_idle_row().into()),
                None => (key, Bytes::copy_from_slice(scan.value())),
            });
            effort += self.sessions.take_effort();
        }
        self.effort += effort + rows.len();
        Ok(Records::Ledger { rows, resume })
    }

    /// A late repeat can undo nothing but a refusal, which would be given again.
    pub(super) fn keep_ledger(&mut self, of: GroupId, rows: &[(Bytes, Bytes)]) -> Result<Records> {
        for (key, value) in rows.iter().filter(|_| Rule::KeepLedger.holds()) {
            let Some(([kind @ (b'l' | b'x'), session @ ..], rest)) = key.split_first_chunk::<17>() else {
                return Err(fail(Code::BadValue, "that is not a row of a ledger"));
            };
            let key = [&[*kind][..], &SessionId(*session).kept_for(of).0, rest].concat();
            self.overlay.put(Table::Records, key.into(), value.clone(), Secrecy::UntilCommitted);
        }
        Ok(Records::Stored)
    }
}
