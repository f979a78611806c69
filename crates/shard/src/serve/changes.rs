//! Serving the record of changes, up to the group's *resolved timestamp*: a time at or beneath which nothing more will commit.
//!
//! Reading at a time keeps new writes and prepares above it, on this primary and its successors. That leaves the transactions
//! that are prepared already, each of which commits no earlier than its prepare. So even a deposed primary's page is right.

use std::time::Duration;

use waybill_protocol::{ChangesRead, ChangesRequest, Position, Recording, Reply, Rule, Timestamp, request};
use waybill_storage::Store;

use crate::base::halt::{Result, disk_full};
use crate::base::wait::{Progress, Wait};
use crate::data::Data;
use crate::data::changes::{Changes, SPARE_BYTES_MIN};
use crate::env::Env;
use crate::log::Log;
use crate::log::safety::Safety;
use crate::txn::Transactions;

const LOOK_AGAIN: Duration = Duration::from_millis(5);

pub(super) fn serve_changes(
    env: &mut Env,
    log: &mut Log,
    data: &mut Data,
    txns: &Transactions,
    cached: &dyn Store,
    request: &ChangesRequest,
    progress: &mut Progress,
) -> Result<(Reply, Safety)> {
    Ok(match request {
        ChangesRequest::RecordChanges(record) => {
            (Reply::Recording(turn_on(env, log, data, txns, record, progress)?), Safety::Fresh)
        }
        ChangesRequest::DescribeChanges(_) => (Reply::ChangeHistory(data.changes().extent()), Safety::Fresh),
        ChangesRequest::ReadChanges(read) => {
            let complete_from = data.changes().extent().map(|extent| extent.complete_from);
            if complete_from.is_none_or(|time| read.from.time < time) {
                // A successor may have begun recording since this primary was deposed.
                return Ok((Reply::Changes(ChangesRead::Gone(complete_from)), Safety::Fresh));
            }
            data.changes_mut().note_read(env);
            if Rule::ResolveRaisesClock.holds() {
                log.read_at(env, read.through);
            }
            let undecided = txns.prepared().oldest_prepared().filter(|_| Rule::ResolveBelowPrepared.holds());
            let end = undecided.map(Position::start_of).into_iter().fold(Position::end_of(read.through), Ord::min);
            let page = Changes::page(env, log.view(cached), read, end)?;
            env.counters_mut().change_pages += 1;
            let safety = if Rule::ReplicateChanges.holds() { Safety::Seen } else { Safety::Now };
            (Reply::Changes(ChangesRead::Page(page)), safety)
        }
        ChangesRequest::AdoptChanges(adopt) => {
            // A removed group's history must not fill the catalog's disks. The removal waits instead.
            if !adopt.rows.is_empty() && env.spare_bytes() < SPARE_BYTES_MIN {
                return Err(disk_full());
            }
            data.changes_mut().adopt(env, log, adopt);
            env.charge(adopt.rows.len());
            (Reply::Done, Safety::Fresh)
        }
    })
}

fn turn_on(
    env: &Env,
    log: &mut Log,
    data: &mut Data,
    txns: &Transactions,
    request: &request::RecordChanges,
    progress: &mut Progress,
) -> Result<Recording> {
    data.changes_mut().turn_on(env, log, request);
    if data.changes().extent().is_none() {
        let nonce = data.changes_mut().nonce(env, log);
        let Some(start) = request.start.filter(|start| start.nonce == nonce) else {
            return Ok(Recording::Unbegun(nonce));
        };
        // One that was prepared earlier may be half written, or be for a collection whose name is gone.
        let arrived = *progress.arrival_time.get_or_insert(log.clock());
        if txns.prepared().oldest_prepared().is_some_and(|time| time <= arrived) {
            return Err(Wait::Until(env.now().instant + LOOK_AGAIN).into());
        }
        log.observe(start.floor);
        let from = if start.is_original && data.is_unused(env) { Timestamp::ZERO } else { log.tick(env) };
        data.changes_mut().complete(env, log, from);
    }
    Ok(Recording::Begun(data.changes().extent().expect("it has just been completed")))
}
