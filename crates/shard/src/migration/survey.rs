//! Sampling a range's shard keys to find where to cut it, and listing a collection by the key that it is about to have.

use std::hash::BuildHasher;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxBuildHasher;
use waybill_document::{Code, trusted};
use waybill_protocol::{CollectionRef, Sample, Timestamp, Transferred, request};
use waybill_storage::Store;

use crate::base::halt::{Result, fail};
use crate::base::wait::{Progress, Surveyed, Wait};
use crate::data::Data;
use crate::data::edit::rows_to_stage;
use crate::data::walk::{Limits, Walk, relist};
use crate::env::Env;
use crate::log::Log;
use crate::migration::Migrations;
use crate::schedule::Scheduler;
use crate::txn::Transactions;
use crate::txn::escrow::Pool;

const PAGE_BYTES_MAX: usize = 4 << 20;
const PREPARED_PAUSE: Duration = Duration::from_millis(500);

impl Migrations {
    /// Each sample stands for as many documents as were passed over for it, so the weights are right on average.
    pub(crate) fn survey(
        &mut self,
        env: &mut Env,
        log: &Log,
        data: &mut Data,
        scheduler: &mut Scheduler,
        store: &dyn Store,
        request::Survey { collection, keys, bytes_per_sample, resume }: &request::Survey,
        progress: &mut Progress,
    ) -> Result<Transferred> {
        let (held, size) = (data.collections().live(*collection).cloned(), data.sizes().of(*collection));
        let Some((held, key)) = held.as_ref().and_then(|held| Some((held, held.shard_key.as_ref()?))) else {
            return Ok(Transferred::Samples { samples: Vec::new(), bytes: 0, resume: None, busy: false });
        };
        self.await_listing(env, held)?;
        let mean_bytes = (size.bytes / size.documents.max(1)).max(1);
        let one_in = (bytes_per_sample / mean_bytes).max(1);
        let (step_rows, busy) = (env.config().rows_per_turn as usize, env.is_busy());
        let limits =
            Limits { rows: if busy { self.copy_slices.slice_rows(env)? } else { step_rows }, bytes: PAGE_BYTES_MAX };
        let found = progress.surveyed.get_or_insert_default();
        let walk =
            Walk::over(held, keys).resumed_at(found.resume.as_ref().or(resume.as_ref()).unwrap_or(&Bytes::new()));
        let stretch = super::stretch(env, log, data, scheduler, store, &walk, limits, |id| {
            scramble(FxBuildHasher.hash_one(id)).is_multiple_of(one_in)
        })?;
        for visit in &stretch.documents {
            let bound = key.bound_of(trusted(&visit.body))?.into_bytes().into();
            found.samples.push(Sample { bound, bytes: one_in.saturating_mul(visit.body.len() as u64) });
        }
        found.bytes = found.bytes.saturating_add(stretch.passed.saturating_mul(mean_bytes));
        (found.cost, found.resume) = (found.cost + stretch.cost, stretch.rest.map(Walk::position));
        if busy && found.resume.is_some() && found.cost < step_rows / 2 {
            return Err(self.copy_slices.yield_thread(env));
        }
        self.copy_slices.end_slice(env);
        let Surveyed { samples, bytes, resume, .. } = std::mem::take(&mut **found);
        Ok(Transferred::Samples { samples, bytes, resume, busy })
    }
}

/// Fails on a document that cannot have the key. For a key that is being refined it only checks, since the listing is still in use.
pub(crate) fn list_by_key(
    env: &mut Env,
    log: &mut Log,
    data: &mut Data,
    txns: &Transactions,
    scheduler: &mut Scheduler,
    store: &dyn Store,
    collection: CollectionRef,
    rows: usize,
    resume: Option<&Bytes>,
    arrived: Timestamp,
) -> Result<Transferred> {
    let held = data.collections().agreed(log, collection)?;
    let Some(key) = held.required_key() else { return Ok(Transferred::Listed { busy: false, resume: None }) };
    let is_refining = held.shard_key.is_some();
    if is_refining && resume.is_none() {
        // One that was prepared before the announcement may change a new field in place, which no write may once that is in the key.
        txns.await_whole_commits(env, collection.id, arrived)?;
    }
    // A transaction that was prepared before the key was announced may still commit. If such writes are too many to
    // check without a break, it waits until they are documents, which it can list in slices.
    let prepared = resume.is_none().then(|| txns.prepared().edits_in(collection.id)).into_iter().flatten();
    let spent_before = env.spent();
    for (edit, _) in prepared.filter(|&(_, prepared_at)| prepared_at <= arrived) {
        env.charge(rows_to_stage(data.collections(), &edit.stored.key, [None, edit.after.as_ref()], &[]));
        if !env.fits_between_breaks(env.spent() - spent_before) {
            return Err(Wait::Until(env.now().instant + PREPARED_PAUSE).into());
        }
        edit.after.iter().try_for_each(|after| key.shard_key(trusted(after)).map(drop))?;
    }
    // What an increment makes of the key is not known until its turn. No more such are shared, so these will end.
    let may_rekey = |pool: &Pool| pool.first_prepared().is_some() && pool.may_change(key);
    if resume.is_none() && txns.escrow().pools_in(collection.id).any(|(_, pool)| may_rekey(pool)) {
        return Err(Wait::Until(env.now().instant + PREPARED_PAUSE).into());
    }
    let walk = Walk::over_all(collection.id).resumed_at(resume.unwrap_or(&Bytes::new()));
    let stretch =
        super::stretch(env, log, data, scheduler, store, &walk, Limits { rows, bytes: PAGE_BYTES_MAX }, |_| true)?;
    for visit in &stretch.documents {
        if !is_refining {
            key.shard_key(trusted(&visit.body))?;
            relist(log, key, &visit.key, [None, Some(&visit.body)], Timestamp::ZERO);
        } else if let (true, Err(unfit)) =
            (held.shows(&visit.body, Timestamp::MAX), key.shard_key(trusted(&visit.body)))
        {
            return Err(fail(
                Code::InvalidOptions,
                format!("a document cannot have the refined key: {}", unfit.message),
            ));
        }
    }
    Ok(Transferred::Listed { resume: stretch.rest.map(Walk::position), busy: env.is_busy() })
}

/// SplitMix64's last steps.
fn scramble(hash: u64) -> u64 {
    let hash = (hash ^ hash >> 30).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    let hash = (hash ^ hash >> 27).wrapping_mul(0x94D0_49BB_1331_11EB);
    hash ^ hash >> 31
}
