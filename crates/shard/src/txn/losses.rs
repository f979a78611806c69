//! Prepared transactions that name a group which has been lost, and its vote with it.
//!
//! Invariant: once one is *in doubt after a loss*, it takes only a decision that was reached without exactly the groups
//! that it is in doubt after a loss of. A router may still hold the lost vote, or take the successor's silence for one,
//! and its decision could reach some of the other groups and not the rest.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use waybill_protocol::{
    AbortReason, Attempt, CollectionId, Decision, GroupId, GroupIncarnation, InDoubtAfterLoss, ParticipantList,
    PrecommitRecord, Timestamp, Vote,
};
use waybill_storage::{Store, StoreError};

use crate::base::halt::Result;
use crate::base::keys;
use crate::base::wait::Progress;
use crate::data::Data;
use crate::data::observer::Observer;
use crate::env::Env;
use crate::ledger::Ledger;
use crate::log::Log;
use crate::log::overlay::Overlay;
use crate::txn::{Transactions, Waiters};

#[derive(Default)]
pub(crate) struct Losses {
    row: LossesRow,
}

#[derive(Default, Serialize, Deserialize)]
struct LossesRow {
    written_off: BTreeSet<(GroupId, GroupIncarnation)>,
    /// Some may have been decided since.
    in_doubt_after_loss: BTreeMap<Attempt, Bereavement>,
    /// The times at which some transaction may truly have committed, though its versions are later.
    uncertain: BTreeMap<CollectionId, Range<Timestamp>>,
}

#[derive(Serialize, Deserialize)]
struct Bereavement {
    lost: BTreeSet<GroupId>,
    time: Timestamp,
}

impl Losses {
    pub(crate) fn load(store: &dyn Store) -> Result<Self, StoreError> {
        Ok(Self { row: Overlay::default().view(store).record(keys::LOSSES)?.unwrap_or_default() })
    }

    /// Whether a read at that time could miss a transaction that had been acknowledged by then.
    pub(crate) fn is_uncertain(&self, collection: CollectionId, time: Timestamp) -> bool {
        self.row.uncertain.get(&collection).is_some_and(|times| times.contains(&time))
    }
}

impl Transactions {
    /// Returns the participant lists that name the group. A repeat changes nothing, since it may come after the
    /// successor is listed.
    pub(crate) fn write_off(
        &mut self,
        env: &Env,
        log: &mut Log,
        waiters: &mut impl Waiters,
        lost: GroupId,
        group_incarnation: GroupIncarnation,
    ) -> Vec<ParticipantList> {
        let naming = self.prepared.iter().filter(|it| it.is_undecided() && it.participant_list.groups.contains(&lost));
        let mut participant_lists: Vec<_> = naming.map(|prepared| prepared.participant_list.clone()).collect();
        participant_lists.sort_by_key(|participant_list| participant_list.attempt);
        if self.losses.row.written_off.insert((lost, group_incarnation)) {
            // Then every attempt that the lost group may have voted for is in doubt after a loss or refused, and the
            // old numbers are complete.
            self.abort_all_open(env, log, waiters, AbortReason::LossAccepted);
            self.losses.row.in_doubt_after_loss.retain(|&attempt, _| self.prepared.get(attempt).is_some());
            for participant_list in &participant_lists {
                self.note_in_doubt_after_loss(env, log, participant_list.attempt, &BTreeSet::from([lost]));
            }
            log.append_record(keys::LOSSES, &self.losses.row);
        }
        participant_lists
    }

    pub(crate) fn abort_all_open(&mut self, env: &Env, log: &Log, waiters: &mut impl Waiters, reason: AbortReason) {
        for attempt in self.open.iter().map(|(attempt, _)| attempt).collect::<BTreeSet<_>>() {
            self.abort_open(env, log, waiters, attempt, reason);
        }
    }

    /// Does nothing unless the attempt is prepared here.
    pub(crate) fn bereave(&mut self, env: &Env, log: &mut Log, attempt: Attempt, lost: &BTreeSet<GroupId>) {
        if self.note_in_doubt_after_loss(env, log, attempt, lost) {
            self.losses.row.in_doubt_after_loss.retain(|&attempt, _| self.prepared.get(attempt).is_some());
            log.append_record(keys::LOSSES, &self.losses.row);
        }
    }

    /// Does nothing unless the attempt is prepared here, and in doubt after a loss of exactly these groups. A router
    /// that knows of a further loss may be aborting it, because none of the groups that are left had pre-committed it.
    pub(crate) fn precommit(
        &mut self,
        env: &Env,
        log: &mut Log,
        data: &Data,
        attempt: Attempt,
        lost: &BTreeSet<GroupId>,
        precommit_record: PrecommitRecord,
    ) {
        if self.losses.row.in_doubt_after_loss.get(&attempt).map_or(lost.is_empty(), |known| known.lost == *lost) {
            if let Some(held_since) = self.prepared.precommit(log, attempt, precommit_record) {
                self.patience.note_voting_time(env.now().instant - held_since, env.now().instant);
                if data.changes().is_recording() {
                    self.prepared.date_precommit(log, attempt, env.date());
                }
            }
            for lock in self.prepared.get(attempt).into_iter().flat_map(|prepared| &prepared.locks) {
                self.locks.wake_followers(lock);
            }
        }
    }

    /// Aborts the attempt, and records that this proves nothing. Returns as `decide` does.
    pub(crate) fn abstain(
        &mut self,
        env: &mut Env,
        log: &mut Log,
        data: &mut Data,
        ledger: &mut Ledger,
        waiters: &mut impl Waiters,
        observer: &mut impl Observer,
        store: &dyn Store,
        attempt: Attempt,
        progress: &mut Progress,
    ) -> Result<bool> {
        if let Some(Vote::InDoubtAfterLoss(in_doubt_after_loss)) = self.in_doubt_after_loss_vote(attempt) {
            ledger.abstain(log, store, in_doubt_after_loss.participant_list.id)?;
        }
        self.decide(env, log, data, ledger, waiters, observer, store, attempt, Decision::Abort, progress)
    }

    /// Comes before a decision that was reached without the lost votes. Unless it was pre-committed with its time, one
    /// of those may have been the true one.
    pub(crate) fn note_guessed_time(&mut self, log: &mut Log, attempt: Attempt, decision: Decision) {
        let prepared = self
            .prepared
            .get(attempt)
            .filter(|it| it.is_undecided() && it.precommit_record <= PrecommitRecord::Untimed);
        let (Some(prepared), Decision::Commit(time)) = (prepared, decision) else { return };
        let (uncertain, mut is_news) = (&mut self.losses.row.uncertain, false);
        uncertain.retain(|_, times| times.end > log.horizon());
        for &collection in &prepared.collections {
            let times = uncertain.entry(collection).or_insert(time..time);
            let wider = times.start.min(prepared.prepared_at)..times.end.max(time);
            is_news |= std::mem::replace(times, wider.clone()) != wider;
        }
        if is_news {
            log.append_record(keys::LOSSES, &self.losses.row);
        }
    }

    /// Whether this is news.
    fn note_in_doubt_after_loss(
        &mut self,
        env: &Env,
        log: &mut Log,
        attempt: Attempt,
        lost: &BTreeSet<GroupId>,
    ) -> bool {
        let Some(prepared) = self.prepared.get(attempt).filter(|prepared| prepared.is_undecided()) else {
            return false;
        };
        // A primary that hears the commit time lets earlier reads and increments pass, before it has logged that.
        let heard = prepared.shares.first().and_then(|key| self.escrow.commit_time(key, attempt));
        // Otherwise the lost vote may be later than any read so far, and that group may have answered one without the
        // writes.
        let time = heard.unwrap_or_else(|| log.tick(env));
        let known =
            self.losses.row.in_doubt_after_loss.entry(attempt).or_insert(Bereavement { lost: BTreeSet::new(), time });
        let is_news = !known.lost.is_superset(lost);
        known.lost.extend(lost);
        is_news
    }

    pub(crate) fn in_doubt_after_loss_vote(&self, attempt: Attempt) -> Option<Vote> {
        let Bereavement { lost, time } = self.losses.row.in_doubt_after_loss.get(&attempt)?;
        let prepared = self.prepared.get(attempt).filter(|prepared| prepared.is_undecided())?;
        let (participant_list, has_writes) = (prepared.participant_list.clone(), !prepared.collections.is_empty());
        let presumed = if participant_list.is_one_round { PrecommitRecord::Untimed } else { PrecommitRecord::Absent };
        let precommit_record = prepared.precommit_record.max(presumed);
        Some(Vote::InDoubtAfterLoss(Box::new(InDoubtAfterLoss {
            participant_list,
            lost: lost.clone(),
            time: *time,
            has_writes,
            precommit_record,
        })))
    }
}
