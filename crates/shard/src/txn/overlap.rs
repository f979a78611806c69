//! Which prepared writes a read must wait for.

use std::cell::{Cell, LazyCell};
use std::time::Duration;

use waybill_document::{Equalities, WorkMeter, trusted};
use waybill_protocol::{CollectionId, Document, Rule, Timestamp};

use crate::base::keys::DocumentKey;
use crate::base::wait::{LockKey, Wait};
use crate::data::Data;
use crate::data::collections::CollectionState;
use crate::data::search::{Search, is_within};
use crate::env::Env;
use crate::env::budget::KEYS_PER_ROW;
use crate::txn::Transactions;

const LOOK_AGAIN: Duration = Duration::from_millis(5);

impl Transactions {
    /// The lock of a prepared write that could commit at or before `time` and change the answer. It covers the whole
    /// query and not one page, and nothing else: a transaction stuck on an election must not stall unrelated reads.
    pub(crate) fn overlapping(
        &self,
        env: &mut Env,
        search: &Search,
        sole: Option<&DocumentKey>,
        time: Timestamp,
    ) -> Option<LockKey> {
        self.overlapping_where(env, search, sole, time, &|_| true)
    }

    /// As `overlapping`, but of an edit's matches only those count that `matter`.
    pub(crate) fn overlapping_where(
        &self,
        env: &mut Env,
        search: &Search,
        sole: Option<&DocumentKey>,
        time: Timestamp,
        matters: &dyn Fn(&Document) -> bool,
    ) -> Option<LockKey> {
        if !Rule::WaitForPrepared.holds() {
            return None;
        }
        let key = match sole {
            Some(key) => {
                let edited = self.prepared.edit_of(key).is_some_and(|prepared_at| prepared_at <= time);
                (edited || self.escrow.pool(key).is_some_and(|pool| pool.was_prepared_by(time))).then_some(key)
            }
            None => {
                // A busy group has dozens prepared at any moment, and a key is far cheaper to test than a filter.
                let (ids, keys_passed) = (search.id_ranges(), Cell::new(0));
                let in_reach = |key: &DocumentKey| {
                    keys_passed.set(keys_passed.get() + 1);
                    ids.is_none_or(|ids| is_within(ids, key.encoded_id()))
                };
                // Waiting is always safe, and is the answer once finding out has cost too much.
                let meter = WorkMeter::start();
                let may_match = |body: &Document| {
                    meter.check().and_then(|()| search.filter.matches(trusted(body))).unwrap_or(true) && matters(body)
                };
                let equalities = LazyCell::new(|| Equalities::of(&search.filter));
                let mut edits =
                    self.prepared.screened_edits_in(search.collection.id()).filter(|(edit, prepared_at, may_have)| {
                        in_reach(&edit.stored.key) && *prepared_at <= time && may_have(&equalities)
                    });
                let found = edits.find(|(edit, ..)| edit.before.body.iter().chain(&edit.after).any(may_match));
                let pools = self.escrow.pools_in(search.collection.id());
                let mut pools = pools
                    .filter(|(key, pool)| in_reach(key) && pool.was_prepared_by(time) && pool.may_have(&equalities));
                let mut shared = || {
                    pools.find(|(_, pool)| meter.check().and_then(|()| pool.may_match(&search.filter)).unwrap_or(true))
                };
                let found = found.map(|(edit, ..)| &edit.stored.key).or_else(|| shared().map(|(key, _)| key));
                env.charge(keys_passed.get() / KEYS_PER_ROW);
                found
            }
        };
        // A search that must wait is planned again, so this planning is not counted when it runs.
        env.charge(key.map_or(0, |_| search.planning_rows));
        key.cloned().map(LockKey::Document)
    }

    /// See `Search::sole_document`.
    pub(crate) fn sole_document(&self, data: &Data, search: &Search) -> Option<DocumentKey> {
        data.sole_document(search, |holder| self.prepared.is_written_early(holder, &self.locks))
    }

    /// Returns once no prepared write has a key that it took before its index began to refuse duplicates. Such a key has no
    /// lock, so nothing keeps another write from taking it too.
    pub(crate) fn await_unchecked_keys(&self, env: &mut Env, collection: &CollectionState) -> Result<(), Wait> {
        let strict = collection.indexes.iter().filter(|it| it.spec.refuses_duplicates() && !it.spec.is_unique());
        for index in strict {
            for (edit, _) in self.prepared.edits_in(collection.id()) {
                env.charge(edit.stored.entries.len() / KEYS_PER_ROW);
                if edit.stored.entries.iter().any(|it| it.gained && !it.unique && it.entry.index() == index.id) {
                    return Err(Wait::Until(env.now().instant + LOOK_AGAIN));
                }
            }
        }
        Ok(())
    }

    /// Returns once the collection's tally has all of every transaction that may have been acknowledged by the time
    /// `arrived`, and no mere part of any other.
    pub(crate) fn await_whole_commits(&self, env: &mut Env, id: CollectionId, arrived: Timestamp) -> Result<(), Wait> {
        env.charge((self.prepared.undecided() + self.prepared.outcomes()) / KEYS_PER_ROW);
        let mut writers = self.prepared.iter().filter(|prepared| prepared.is_writing_to(id));
        if writers.any(|prepared| prepared.prepared_at <= arrived || prepared.staged.is_some()) {
            return Err(Wait::Until(env.now().instant + LOOK_AGAIN));
        }
        Ok(())
    }
}
