//! This group's copy of the cluster's mode, by which a standby, or a cluster that has handed over to one, refuses writes.
//!
//! Invariant: a request is judged each time that it runs, and the mode is a row like any other. So whatever the old mode let through
//! comes before the new one in the log.

use waybill_document::Error;
use waybill_protocol::{Change, ClusterMode, Failure, ModeKind, STAGING_DATABASE, Write, Writer, request};
use waybill_storage::{Store, StoreError, Table};

use crate::base::halt::{Halt, Result, decode_row};
use crate::base::keys;
use crate::data::Data;
use crate::data::collections::CollectionState;
use crate::log::Log;

pub(super) fn load(store: &dyn Store) -> Result<ClusterMode, StoreError> {
    Ok(store.get(Table::Records, keys::MODE)?.as_deref().map(decode_row).transpose()?.unwrap_or_default())
}

impl Data {
    pub(crate) fn mode(&self) -> ClusterMode {
        self.mode
    }

    /// Whether it has changed.
    pub(crate) fn change_mode(&mut self, log: &mut Log, request: &request::ChangeMode) -> bool {
        let changes = request.to.serial > self.mode.serial && request.only_from.is_none_or(|it| it == self.mode.serial);
        if changes {
            self.mode = request.to;
            log.append_record(keys::MODE, &self.mode);
        }
        changes
    }

    /// It fails the whole request, and so leaves no receipt: the write may yet be made in the other cluster.
    #[inline]
    pub(crate) fn admit_writer(&self, write: &Write, collection: &CollectionState) -> Result<()> {
        match write.statements.first().map(|first| &first.change) {
            Some(Change::WriteAs(writer)) => Ok(self.mode.admit(*writer)?),
            _ if self.mode.is_writable() || self.is_nobodys(write, collection) => Ok(()),
            _ => Ok(self.mode.admit(Writer::Client)?),
        }
    }

    /// As `admit_writer`, for each statement outside a transaction. A stop may cut a batch in two, and its client must learn which part
    /// was made. So a stopped group gives each statement its own refusal. That needs no receipt, since no later copy can succeed here.
    #[inline]
    pub(crate) fn judge_statement(&self, write: &Write, collection: &CollectionState) -> Result<Option<Error>> {
        match self.admit_writer(write, collection) {
            Err(Halt::Fail(Failure::Error(error))) if self.is_stopped() && !collection.id().is_system() => {
                Ok(Some(error))
            }
            outcome => outcome.map(|()| None),
        }
    }

    pub(crate) fn is_stopped(&self) -> bool {
        self.mode.kind == ModeKind::Stopped
    }

    /// Whether it is the routers' own upkeep, a read that would lock, or part of a copy that no client can see yet.
    #[cold]
    fn is_nobodys(&self, write: &Write, collection: &CollectionState) -> bool {
        let all = |test: fn(&Change) -> bool| write.statements.iter().all(|statement| test(&statement.change));
        let is_staged = collection.definition.namespace.split('.').next() == Some(STAGING_DATABASE);
        collection.id().is_system()
            || all(|change| matches!(change, Change::Lock { .. }))
            || is_staged && self.mode.is_standby() && all(|change| matches!(change, Change::InsertTwin(_)))
    }
}
