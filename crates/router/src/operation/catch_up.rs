//! Moving a transaction's snapshot up to what the groups have acknowledged; see `commit::freshness_probe`.

use std::sync::Arc;

use futures::future::try_join_all;
use waybill_catalog::{Groups, Route};
use waybill_protocol::{GroupId, ReadTime, Timestamp, request};

use super::Operation;
use super::refresh::conflict;
use crate::commit::Hearing;
use crate::error::{Cause, is_transient};
use crate::routing::WayOut;

impl Operation {
    /// Whether it is in a transaction that must see all that was acknowledged before it began.
    pub(crate) fn must_cover_earlier_writes(&self) -> bool {
        self.hearing().is_some()
    }

    /// Those that the snapshot is not yet known to cover.
    pub(crate) fn unheard_among(&self, groups: impl IntoIterator<Item = GroupId>) -> Groups {
        let Some((hearing, snapshot)) = self.hearing() else { return Groups::new() };
        groups.into_iter().filter(|&group| !hearing.covers(group, snapshot)).collect()
    }

    /// Returns whether it had to move the snapshot. If it cannot, it fails with a conflict.
    pub(crate) async fn catch_up_with(&mut self, route: &Arc<Route>, unheard: &[GroupId]) -> Result<bool, Cause> {
        let (Some(transaction), Some((hearing, _))) = (self.transaction(), self.hearing()) else { return Ok(false) };
        let worker = &self.worker;
        let hear = async |group| {
            if let Some(time) = hearing.answer(group) {
                return Ok(Some((group, time)));
            }
            let call = worker.call(group, request::FreshnessProbe, transaction.watch(group));
            let answer = worker.await_unless_overtaken(call, route, group, WayOut::Abort).await;
            match worker.heed_freshness_probe(answer.reply()) {
                // The probe's own answer has usually come meanwhile, and is the earlier.
                Ok(late) => Ok(Some((group, hearing.answer(group).unwrap_or(late)))),
                // Nothing can be read or written there, and only a try at that replaces the route which names it.
                Err(_) if worker.is_gone(group) => Ok(None),
                Err(cause) => Err(or_conflict(cause)),
            }
        };
        let answers = try_join_all(unheard.iter().copied().map(&hear)).await?;
        let is_behind = answers.iter().flatten().any(|&(_, time)| time > transaction.snapshot);
        let heard: Groups = answers.into_iter().flatten().map(|(group, _)| group).collect();
        if is_behind {
            self.move_to_the_present_of(&heard).await?;
        }
        if let Some(hearing) = self.transaction_mut().and_then(|transaction| transaction.hearing.as_mut()) {
            hearing.note_caught_up(heard);
        }
        Ok(is_behind)
    }

    fn hearing(&self) -> Option<(&Hearing, Timestamp)> {
        self.transaction().and_then(|transaction| Some((transaction.hearing.as_ref()?, transaction.snapshot)))
    }

    async fn move_to_the_present_of(&mut self, groups: &[GroupId]) -> Result<(), Cause> {
        let fresh = ReadTime::Fresh { floor: self.worker.floor() };
        try_join_all(groups.iter().map(|&group| self.read_nothing(group, fresh))).await.map_err(or_conflict)?;
        let (epoch, to) = (self.worker.epochs().current(), self.worker.tick());
        let Some(transaction) = self.transaction_mut() else { return Ok(()) };
        if !transaction.start_no_earlier_than(epoch, to) {
            if !transaction.may_refresh() {
                return Err(conflict());
            }
            self.check_refresh(to, &[]).await?;
            self.move_snapshot(to);
        }
        Ok(())
    }
}

/// A group may have been silent because it has been removed, which a rerun will know.
fn or_conflict(cause: Cause) -> Cause {
    if is_transient(cause.code) { cause } else { conflict() }
}
