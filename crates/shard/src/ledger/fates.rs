//! Reading and settling the fate of a number, through the cache of sessions.

use waybill_protocol::{NameFilter, SessionId, Timestamp, TransactionId};
use waybill_storage::{Store, StoreError};

use crate::base::keys;
use crate::ledger::Ledger;
use crate::ledger::receipts::Receipts;
use crate::ledger::sessions::{Fate, Session, stored_head};
use crate::log::Log;
use crate::log::overlay::View;

const LARGE_SESSION_BYTES: usize = 256 << 10;
/// Enough for hundreds of the longest batches.
pub(super) const LARGE_SESSIONS_BYTES_MAX: usize = 64 << 20;

impl Ledger {
    pub(crate) fn take(&mut self, view: View<'_>, id: SessionId) -> Result<Box<Session>, StoreError> {
        let cached = self.cache.get_mut(&id).and_then(Option::take).or_else(|| self.large.take(&id));
        let mut session = cached.map_or_else(|| Session::load(view, id, &mut self.uncounted_rows).map(Box::new), Ok)?;
        if session.has_common_row.is_none_or(|(_, changes)| changes != self.common_changes) {
            session.has_common_row = Some((stored_head(view, id.anyones())?.is_some(), self.common_changes));
        }
        Ok(session)
    }

    /// Since the last call. On a new primary, the smallest request can have a session's 100,000 receipts read.
    pub(crate) fn take_cost(&mut self) -> usize {
        std::mem::take(&mut self.uncounted_rows)
    }

    /// For one that may have changed, in the entry that has the change.
    pub(crate) fn put_back_changed(&mut self, log: &mut Log, mut session: Box<Session>) {
        self.new_names.note(session.id, std::mem::take(&mut session.names_given));
        if std::mem::take(&mut session.is_changed) {
            self.passed_on.note_change(log, session.id);
            self.common_changes += u64::from(session.id == session.id.anyones());
        }
        self.put_back(session);
    }

    pub(crate) fn put_back(&mut self, mut session: Box<Session>) {
        assert!(!session.is_changed, "no move would send this change to a session: use put_back_changed");
        assert!(session.names_given == NameFilter::default(), "no watch would hear of this session's names");
        self.uncounted_rows += session.earlier_receipts.release();
        let is_large = session.receipt_bytes(session.head.highest).total() > LARGE_SESSION_BYTES;
        let (id, bytes) = (session.id, session.memory_bytes());
        if is_large { self.large.insert(id, session, bytes) } else { self.cache.insert(id, Some(session), bytes) }
    }

    pub(crate) fn fate(&mut self, view: View<'_>, id: TransactionId) -> Result<Fate, StoreError> {
        let session = self.take(view, id.session)?;
        let fate = session.fate(view, id.number);
        self.put_back(session);
        fate
    }

    pub(crate) fn commit(
        &mut self,
        log: &mut Log,
        store: &dyn Store,
        id: TransactionId,
        receipts: Receipts,
        names: NameFilter,
        time: Timestamp,
    ) -> Result<(), StoreError> {
        let mut session = self.take(log.view(store), id.session)?;
        session.commit(store, log, id.number, receipts, names, time)?;
        self.put_back_changed(log, session);
        Ok(())
    }

    /// Makes the number the session's highest, unless it has a higher, and gives it no fate. A retry makes an idle
    /// session live again, so that the number follows its write in a migration.
    pub(crate) fn reach(
        &mut self,
        log: &mut Log,
        store: &dyn Store,
        id: TransactionId,
        names: NameFilter,
        time: Timestamp,
    ) -> Result<(), StoreError> {
        let mut session = self.take(log.view(store), id.session)?;
        session.add_names(log, names, time);
        if id.number > session.head.highest {
            session.move_to(store, log, id.number)?;
        }
        if id.number == session.head.highest {
            (session.head.used_at, session.is_changed) = (session.head.used_at.max(time), true);
            log.put_record(keys::session(id.session), &session.head);
        }
        self.put_back_changed(log, session);
        Ok(())
    }

    /// For a number that is refused here.
    pub(crate) fn veto(&mut self, log: &mut Log, store: &dyn Store, id: TransactionId) -> Result<(), StoreError> {
        let mut session = self.take(log.view(store), id.session)?;
        if !session.block(log.view(store), id.number)?.vetoed.contains(id.number) {
            session.change_block(store, log, id.number, |block| block.vetoed.insert(id.number))?;
        }
        self.put_back(session);
        Ok(())
    }

    pub(crate) fn has_vetoed(&mut self, view: View<'_>, id: TransactionId) -> Result<bool, StoreError> {
        let session = self.take(view, id.session)?;
        let has_vetoed = session.block(view, id.number)?.vetoed.contains(id.number);
        self.put_back(session);
        Ok(has_vetoed)
    }

    /// For a number that is about to be refused here.
    pub(crate) fn abstain(&mut self, log: &mut Log, store: &dyn Store, id: TransactionId) -> Result<(), StoreError> {
        let mut session = self.take(log.view(store), id.session)?;
        session.change_block(store, log, id.number, |block| block.abstained.insert(id.number))?;
        self.put_back(session);
        Ok(())
    }

    pub(crate) fn has_abstained(&mut self, view: View<'_>, id: TransactionId) -> Result<bool, StoreError> {
        let session = self.take(view, id.session)?;
        let has_abstained = session.block(view, id.number)?.abstained.contains(id.number);
        self.put_back(session);
        Ok(has_abstained)
    }

    /// Does nothing to a number that already has a fate, and returns whether it had none.
    pub(crate) fn refuse(
        &mut self,
        log: &mut Log,
        store: &dyn Store,
        id: TransactionId,
        time: Timestamp,
    ) -> Result<bool, StoreError> {
        let mut session = self.take(log.view(store), id.session)?;
        let is_new = session.refuse(store, log, id.number, time)?;
        if is_new {
            // What it wrote to may have been lost with a primary.
            session.add_names(log, NameFilter::ALL, time);
            log.count_operation();
        }
        self.put_back_changed(log, session);
        Ok(is_new)
    }
}
