//! Serving the steps of a migration, and those that pass this group's records to another.

use waybill_protocol::{
    ClaimReplica, Collection, Keeping, Placement, Records, RecordsRequest, Reply, Transfer, Transferred, request,
};
use waybill_storage::Store;

use crate::base::halt::{Result, disk_full};
use crate::base::wait::Progress;
use crate::data::Data;
use crate::env::Env;
use crate::jobs::Jobs;
use crate::ledger::claim_replicas::{self, CLAIMS_PER_ROW};
use crate::ledger::{Ledger, kept, outcomes};
use crate::log::Log;
use crate::log::safety::Safety;
use crate::migration::{self, Migrations, handover, import, refill, survey};
use crate::schedule::Scheduler;
use crate::serve::{define, sessions};
use crate::txn::{Transactions, Waiters};

pub(super) fn transfer(
    env: &mut Env,
    log: &mut Log,
    data: &mut Data,
    ledger: &mut Ledger,
    txns: &mut Transactions,
    scheduler: &mut Scheduler,
    migrations: &mut Migrations,
    jobs: &mut Jobs,
    store: &dyn Store,
    transfer: &Transfer,
    progress: &mut Progress,
) -> Result<(Reply, Safety)> {
    let answer = match transfer {
        Transfer::Offer(request::Offer { migration_attempt, keys, mover, recipient }) => {
            migrations.offer_range(env, log, data, *migration_attempt, keys, *mover, *recipient)?
        }
        Transfer::Receive(request::Receive { migration_attempt, keys }) => {
            let received = import::receive(env, log, data, *migration_attempt, keys)?;
            migrations.kept().make_way(log, data, migration_attempt.collection, keys);
            Transferred::Receiving(received)
        }
        Transfer::CheckIndexes(request::CheckIndexes { migration_attempt }) => {
            Transferred::Ready(migration::migrating(data, *migration_attempt)?.has_built_indexes()?)
        }
        Transfer::Export(request::Export { step, is_ahead, gentle, last_took }) => migrations.export(
            env,
            log,
            data,
            ledger,
            scheduler,
            store,
            *step,
            *is_ahead,
            migration::rows_per_step(env, *gentle, *last_took),
        )?,
        Transfer::Import(request::Import { migration_attempt, sequence, migration_batch }) => migrations.import(
            env,
            log,
            data,
            ledger,
            txns,
            scheduler,
            store,
            *migration_attempt,
            *sequence,
            migration_batch,
            progress,
        )?,
        Transfer::Pause(request::Pause { step, lease, evict }) => {
            let drained = migrations.pause(env, log, data, txns, scheduler, store, *step, *lease, *evict)?;
            return Ok((Reply::Transferred(Transferred::Ready(drained)), Safety::Now));
        }
        Transfer::Prolong(request::Prolong { step, lease }) => {
            migrations.prolong_pause(env, *step, *lease)?;
            return Ok((Reply::Transferred(Transferred::Ready(true)), Safety::Now));
        }
        Transfer::HandOver(request)
        | Transfer::Keeping(Keeping::HandOverAndKeep(request::HandOverAndKeep(request))) => {
            let keeps = matches!(transfer, Transfer::Keeping(_));
            match hand_over(env, log, data, ledger, txns, scheduler, migrations, jobs, store, request, keeps)? {
                Some(placement) => return Ok((Reply::Placement(Box::new(placement)), Safety::Logged)),
                None => Transferred::Ready(false),
            }
        }
        Transfer::Keeping(Keeping::NoteCopied(request::NoteCopied(migration_attempt))) => {
            Transferred::Arrival(refill::note_copied(env, log, data, store, *migration_attempt, progress)?)
        }
        Transfer::Keeping(Keeping::ListKept(_)) => Transferred::Kept(migrations.kept().list()),
        Transfer::Keeping(Keeping::CheckArrival(request::CheckArrival(range))) => {
            Transferred::Arrival(refill::check_arrival(env, log, data, store, *range, progress)?)
        }
        Transfer::Keeping(Keeping::ReadKept(request::ReadKept { range, resume })) => {
            migrations.kept().read(env, log, data, scheduler, store, *range, resume.as_ref())?
        }
        Transfer::Keeping(Keeping::ReleaseKept(request::ReleaseKept(range))) => {
            migrations.kept().release(log, data, *range);
            return Ok((Reply::Done, Safety::Logged));
        }
        Transfer::Keeping(Keeping::ClearForRefill(request)) => Transferred::Cleared {
            resume: migrations.clear_for_refill(env, log, data, txns, scheduler, store, request)?,
        },
        Transfer::Keeping(Keeping::Refill(request)) => {
            migrations.refill(env, log, data, txns, store, request, progress)?;
            return Ok((Reply::Done, Safety::Logged));
        }
        Transfer::Keeping(Keeping::EndRefills(request::EndRefills(through))) => {
            refill::end_refills(log, store, *through)?;
            return Ok((Reply::Done, Safety::Logged));
        }
        Transfer::Survey(survey) => migrations.survey(env, log, data, scheduler, store, survey, progress)?,
        Transfer::ListByKey(request::ListByKey { collection, last_took, resume }) => {
            let (rows, arrived) =
                (migration::rows_per_step(env, false, *last_took), *progress.arrival_time.get_or_insert(log.clock()));
            survey::list_by_key(env, log, data, txns, scheduler, store, *collection, rows, resume.as_ref(), arrived)?
        }
        Transfer::ListUsage(request::ListUsage { from, limit }) => {
            Transferred::Usage(migrations.usage(env, data, scheduler, *from, *limit))
        }
    };
    Ok((Reply::Transferred(answer), Safety::Logged))
}

pub(super) fn serve_records(
    env: &mut Env,
    log: &mut Log,
    data: &mut Data,
    ledger: &mut Ledger,
    txns: &Transactions,
    scheduler: &Scheduler,
    migrations: &mut Migrations,
    store: &dyn Store,
    request: &RecordsRequest,
) -> Result<(Reply, Safety)> {
    let answer = match request {
        RecordsRequest::Close(request::Close { await_readers }) => {
            migrations.kept().release_all(log, data);
            Records::Closed(migrations.close(env, log, data, txns, scheduler, *await_readers))
        }
        RecordsRequest::ListLedger(request::ListLedger { resume }) => {
            ledger.list_ledger(env, log, data, store, resume.as_deref())?
        }
        RecordsRequest::ListOutcomes(request::ListOutcomes { with_prepared, resume }) => {
            sessions::list_outcomes(env, log, txns, store, *with_prepared, resume.as_deref())?
        }
        RecordsRequest::KeepLedger(_) if !txns.has_room(env, log) => return Err(disk_full()),
        RecordsRequest::TakeClaimReplicas(request::TakeClaimReplicas { rows, .. })
            if !rows.is_empty() && !txns.has_room(env, log) =>
        {
            return Err(disk_full());
        }
        RecordsRequest::KeepLedger(request::KeepLedger { of, rows }) => kept::keep_ledger(log, *of, rows)?,
        RecordsRequest::YieldClaimReplicas(request::YieldClaimReplicas { version, claim_replicas, resume }) => {
            ledger.close_claim_replicas(log, *version, claim_replicas);
            claim_replicas::claims_page(env, log, store, claim_replicas, *resume)?
        }
        RecordsRequest::ListClaims(request::ListClaims { resume }) => {
            let page = claim_replicas::claims_page(env, log, store, &ClaimReplica::all().collect::<Vec<_>>(), *resume)?;
            return Ok((Reply::Records(page), Safety::Fresh));
        }
        RecordsRequest::ListHighest(request::ListHighest { resume }) => {
            let page = outcomes::list_highest(env, log, store, resume.as_deref())?;
            return Ok((Reply::Records(page), Safety::Fresh));
        }
        RecordsRequest::TakeClaimReplicas(request::TakeClaimReplicas { version, rows, open }) => {
            ledger.import_claims(log, *version, rows);
            ledger.open_claim_replicas(log, *version, open);
            env.charge(rows.len() / CLAIMS_PER_ROW);
            Records::Stored
        }
    };
    Ok((Reply::Records(answer), Safety::Logged))
}

/// `None` if more must be sent first, or transactions are in the way.
fn hand_over(
    env: &mut Env,
    log: &mut Log,
    data: &mut Data,
    ledger: &mut Ledger,
    txns: &mut Transactions,
    waiters: &mut impl Waiters,
    migrations: &mut Migrations,
    jobs: &mut Jobs,
    store: &dyn Store,
    &request::HandOver { step, ref next, floor, size }: &request::HandOver,
    keeps: bool,
) -> Result<Option<Placement>> {
    // Once it has been removed, nobody could learn of the choice.
    data.check_not_closed()?;
    let Some(handover) = migrations.begin_handover(env, log, data, txns, store, step, next)? else { return Ok(None) };
    // Above every read that was served here, and every copy that the recipient has written.
    log.observe(floor.max(txns.leases().latest_lost_in(next.id)));
    let (mut next, time) = (Collection::clone(next), log.tick(env));
    next.ownership.moves.last_mut().into_iter().for_each(|moved| moved.time = time);
    define::redefine(env, log, data, txns, waiters, migrations, jobs, store, next.clone())?;
    if keeps {
        handover.keep(log, migrations.kept(), step.migration_attempt.of, time);
    }
    handover::end_handover(env, log, data, ledger, handover, size);
    Ok(Some(define::placement(log, next)))
}
