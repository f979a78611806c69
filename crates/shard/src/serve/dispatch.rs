//! Which handler serves each request.

use waybill_document::Code;
use waybill_protocol::{CommitRequest, Reply, Request, RightOfWay, Rule, WriteScope};
use waybill_storage::Store;

use crate::base::halt::{Halt, Result, fail};
use crate::base::wait::Wait;
use crate::data::Data;
use crate::env::Env;
use crate::jobs::Jobs;
use crate::ledger::Ledger;
use crate::log::Log;
use crate::log::safety::Safety;
use crate::migration::Migrations;
use crate::schedule::Scheduler;
use crate::schedule::task::Task;
use crate::serve::read::Reading;
use crate::serve::{capped, changes, cluster, define, read, sessions, transfer, voting, write};
use crate::txn::Transactions;
use crate::txn::context::StatementOptions;

/// `cached` may miss, so it is only for work that can stop at any read.
pub(crate) fn serve_metered(
    env: &mut Env,
    log: &mut Log,
    data: &mut Data,
    ledger: &mut Ledger,
    txns: &mut Transactions,
    scheduler: &mut Scheduler,
    migrations: &mut Migrations,
    jobs: &mut Jobs,
    store: &dyn Store,
    cached: &dyn Store,
    task: &mut Task,
) -> Result<(Reply, Safety)> {
    env.metered(|env, meter| {
        let outcome = serve(env, log, data, ledger, txns, scheduler, migrations, jobs, store, cached, task);
        scheduler.charge_expiry(env, data, &task.request, meter.read());
        outcome
    })
}

/// Returns the reply, and what it must wait for.
fn serve(
    env: &mut Env,
    log: &mut Log,
    data: &mut Data,
    ledger: &mut Ledger,
    txns: &mut Transactions,
    scheduler: &mut Scheduler,
    migrations: &mut Migrations,
    jobs: &mut Jobs,
    store: &dyn Store,
    cached: &dyn Store,
    task: &mut Task,
) -> Result<(Reply, Safety)> {
    if !data.compile_for(&task.request) {
        return Err(Wait::Until(env.now().instant).into());
    }
    if let Request::Write(write) = &task.request {
        let (collection, now) = (write.collection.id, env.now().instant);
        if let Some(lasts) = capped::right_of_way(&task.progress, now - task.arrived)
            && let Some(router) = scheduler.routers().on(task.link)
        {
            txns.grant_right_of_way(RightOfWay { collection, age: task.rank, router, lasts }, now);
        }
        let is_capped = || data.collections().live(collection).is_some_and(|it| it.cap.is_some());
        txns.give_way(env, scheduler, write, task.rank, is_capped)?;
    }
    let (progress, drafts) = (&mut task.progress, &task.drafts);
    Ok(match &task.request {
        Request::Undecodable => {
            tracing::error!("a router's request cannot be decoded, and has been refused");
            let message = "a group could not decode this request, which is a bug; please report it";
            return Err(fail(Code::Undecodable, message));
        }
        Request::Read(read) => {
            let reading = Reading { read, progress, draft: drafts.get(0), scanning: &mut task.scanning };
            let page = read::read(env, log, data, txns, cached, reading).map_err(Halt::contained)?;
            env.counters_mut().pages += 1;
            // Later pages may need rows that this one has not seen, and a secondary has no overlay.
            let confirms = read.time.is_fresh() && !read.reader_confirms;
            let safety = match (confirms, page.read_index.is_some() && Rule::ReplicateReadIndex.holds()) {
                (true, true) => Safety::Fresh,
                (true, false) => Safety::FreshlySeen,
                (false, true) => Safety::Logged,
                (false, false) => Safety::Seen,
            };
            (Reply::Page(page), safety)
        }
        Request::Write(write) => match write.scope {
            WriteScope::Alone { id, floor }
            | WriteScope::Claiming { id, floor }
            | WriteScope::Cleared { id, floor, .. } => {
                if matches!(write.scope, WriteScope::Claiming { .. }) && !progress.is_claimed {
                    voting::claim_for_write(env, log, ledger, txns, scheduler, cached, id)?;
                    progress.is_claimed = true;
                }
                let written = write::write_alone(
                    env, log, data, ledger, txns, scheduler, migrations, store, cached, write, id, floor, drafts,
                    progress,
                )?;
                // Whoever has the document next is answered only once this is majority-committed.
                if progress.first_blocked.is_some() {
                    log.note_contention();
                }
                // An entry that commits proves that we led. An answer without one is as fresh as a read.
                (Reply::Written(written), if progress.last_statement_logged { Safety::Logged } else { Safety::Fresh })
            }
            WriteScope::Transaction {
                ref participation,
                snapshot,
                age,
                may_refresh,
                may_share,
                wants_notice,
                ref pins,
                ref deferred,
                ..
            } => {
                let options =
                    StatementOptions { may_refresh, may_share, wants_notice, pins, deferred, drafts, rank: task.rank };
                scheduler.identify_router(task.link, participation.attempt.router, env.now().instant);
                let written = write::write_in_transaction(
                    env,
                    log,
                    data,
                    ledger,
                    txns,
                    scheduler,
                    migrations,
                    cached,
                    write,
                    participation,
                    snapshot,
                    age,
                    options,
                );
                txns.note_request(participation.attempt, task.link);
                (Reply::Written(written.map_err(Halt::contained)?), Safety::Seen)
            }
        },
        Request::Commit(request) => {
            let served = voting::serve_commit(
                env, log, data, ledger, txns, scheduler, migrations, store, cached, request, progress,
            )?;
            if let CommitRequest::Precommit(precommit) = request
                && scheduler.routers().has_had_rider(task.link)
            {
                txns.expect_decision(log, precommit.attempt, task.link);
            }
            served
        }
        Request::Ledger(request) => {
            sessions::serve_ledger(env, log, data, ledger, txns, migrations, store, request, progress)?
        }
        Request::Definition(request) => {
            define::serve_definition(env, log, data, txns, scheduler, migrations, jobs, store, request, progress)?
        }
        Request::Changes(request) => changes::serve_changes(env, log, data, txns, cached, request, progress)?,
        Request::Global(request) => {
            cluster::serve_global(env, log, data, txns, scheduler, store, cached, request, task.arrived, progress)?
        }
        Request::Cluster(request) => {
            cluster::serve_cluster(env, log, data, ledger, txns, scheduler, migrations, store, request)?
        }
        Request::Transfer(transfer) => transfer::transfer(
            env,
            log,
            data,
            ledger,
            txns,
            scheduler,
            migrations,
            jobs,
            store,
            transfer,
            progress,
            &mut task.scanning,
        )?,
        Request::Records(request) => {
            transfer::serve_records(env, log, data, ledger, txns, scheduler, migrations, store, request)?
        }
    })
}
