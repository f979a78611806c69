//! Serving claims, votes and decisions, and the grounds on which this group refuses a prepare.

use waybill_protocol::{
    AbortReason, Claim, ClaimResult, CommitRequest, Failure, Prepare, Reply, Rule, SessionId, TransactionId, Vote,
    request,
};
use waybill_storage::{Store, StoreError};

use crate::base::halt::{Halt, Result};
use crate::base::wait::{LockKey, Progress};
use crate::data::Data;
use crate::env::Env;
use crate::ledger::Ledger;
use crate::log::Log;
use crate::log::safety::Safety;
use crate::migration::Migrations;
use crate::schedule::Scheduler;
use crate::serve::locking_read;
use crate::txn::open::aborted;
use crate::txn::votes::{pinned, refused};
use crate::txn::{Transactions, Waiters, receipts};

pub(super) fn serve_commit(
    env: &mut Env,
    log: &mut Log,
    data: &mut Data,
    ledger: &mut Ledger,
    txns: &mut Transactions,
    scheduler: &mut Scheduler,
    migrations: &mut Migrations,
    store: &dyn Store,
    cached: &dyn Store,
    request: &CommitRequest,
    progress: &mut Progress,
) -> Result<(Reply, Safety)> {
    Ok(match request {
        CommitRequest::Refresh(request::Refresh { participation, snapshot }) => {
            txns.held_for(env, participation).map_err(aborted)?;
            log.read_at(env, *snapshot);
            txns.check_guards_at(env, log, data, store, participation.attempt, *snapshot)?;
            (Reply::Done, Safety::Seen)
        }
        CommitRequest::Prepare(prepare) | CommitRequest::PrepareAs(request::PrepareAs(prepare, _)) => {
            let given_session = if let CommitRequest::PrepareAs(it) = request { Some(it.1) } else { None };
            let vote = vote(env, log, data, ledger, txns, scheduler, migrations, store, prepare, given_session)?;
            if matches!(vote, Vote::Refused { .. }) && prepare.groups.len() > 1 {
                txns.note_veto(log, ledger, store, prepare.participation.id)?;
            }
            log.note_round_of_transaction(prepare.contended);
            let unreplicated = matches!(vote, Vote::Prepared { .. }) && !Rule::ReplicatePrepare.holds();
            (Reply::Vote(vote), if unreplicated { Safety::Now } else { Safety::Logged })
        }
        CommitRequest::Claim(claim) if declines(env, log, txns, scheduler, claim) => (Reply::Done, Safety::Now),
        CommitRequest::Claim(claim) => {
            let claim_results = ledger.rule_on_claim(cached, log, claim)?;
            // A write's claim holds no lock, so it leaves the ration of hurried entries to those that do.
            if !claim.is_for_write() {
                log.note_round_of_transaction(claim.is_contended);
            }
            (Reply::ClaimResults(claim_results), Safety::Logged)
        }
        CommitRequest::Poll(request::Poll { id, attempt }) => {
            (Reply::Vote(txns.poll(env, log, ledger, scheduler, migrations, store, *id, *attempt)?), Safety::Logged)
        }
        CommitRequest::PollWithout(request::PollWithout { id, attempt, lost }) => {
            txns.bereave(env, log, *attempt, lost);
            (
                Reply::Vote(txns.poll(env, log, ledger, scheduler, migrations, store, *id, Some(*attempt))?),
                Safety::Logged,
            )
        }
        CommitRequest::Precommit(request::Precommit { id, attempt, lost, precommit_record, time }) => {
            txns.precommit(env, log, data, *attempt, lost, *precommit_record);
            log.foretell(*time);
            // A successor starts from the ceiling.
            log.cover(env, *time);
            log.note_round_of_transaction(txns.prepared().get(*attempt).is_some_and(|it| it.is_contended));
            (
                Reply::Vote(txns.poll(env, log, ledger, scheduler, migrations, store, *id, Some(*attempt))?),
                Safety::Logged,
            )
        }
        CommitRequest::Decide(request::Decide { attempt, .. })
            if let Some(vote) = txns.in_doubt_after_loss_vote(*attempt) =>
        {
            (Reply::Vote(vote), Safety::Logged)
        }
        CommitRequest::DecideWithout(request::DecideWithout { attempt, lost, .. })
            if let Some(Vote::InDoubtAfterLoss(in_doubt_after_loss)) = txns.in_doubt_after_loss_vote(*attempt)
                && in_doubt_after_loss.lost != *lost =>
        {
            (Reply::Vote(Vote::InDoubtAfterLoss(in_doubt_after_loss)), Safety::Logged)
        }
        CommitRequest::Decide(request::Decide { attempt, decision })
        | CommitRequest::DecideWithout(request::DecideWithout { attempt, decision: Some(decision), .. }) => {
            if txns.in_doubt_after_loss_vote(*attempt).is_some() {
                txns.note_guessed_time(log, *attempt, *decision);
            }
            let known =
                txns.decide(env, log, data, ledger, scheduler, migrations, store, *attempt, *decision, progress)?;
            (Reply::Done, Safety::Unhurried { is_fresh: !known })
        }
        CommitRequest::DecideWithout(request::DecideWithout { attempt, decision: None, .. }) => {
            let known = txns.abstain(env, log, data, ledger, scheduler, migrations, store, *attempt, progress)?;
            (Reply::Done, Safety::Unhurried { is_fresh: !known })
        }
        CommitRequest::Release(request::Release { attempt, floor }) => {
            txns.surrender_lease(log, *attempt, *floor);
            txns.abort_open(env, log, scheduler, *attempt, AbortReason::Released);
            (Reply::Done, Safety::Now)
        }
    })
}

/// For a write that carries its own claim. With fewer than all five here, the others would never hear of its number.
pub(super) fn claim_for_write(
    env: &Env,
    log: &mut Log,
    ledger: &mut Ledger,
    txns: &Transactions,
    scheduler: &Scheduler,
    cached: &dyn Store,
    id: TransactionId,
) -> Result<()> {
    let claim = Claim::for_write(id, waybill_protocol::WriteDigest::UNKNOWN);
    let is_granted = !declines(env, log, txns, scheduler, &claim)
        && ledger.rule_on_claim(cached, log, &claim)?.iter().all(|&result| result == Some(ClaimResult::Granted));
    if is_granted { Ok(()) } else { Err(Halt::Fail(Failure::Unclaimed)) }
}

fn declines(env: &Env, log: &Log, txns: &Transactions, scheduler: &Scheduler, claim: &Claim) -> bool {
    !claim.insists && (env.disk_full() || !env.admission().admits_claim(scheduler.pressure(log)))
        || !txns.has_room_to_rule(env, log)
}

fn vote(
    env: &mut Env,
    log: &mut Log,
    data: &mut Data,
    ledger: &mut Ledger,
    txns: &mut Transactions,
    waiters: &mut impl Waiters,
    migrations: &mut Migrations,
    store: &dyn Store,
    prepare: &Prepare,
    given_session: Option<SessionId>,
) -> Result<Vote> {
    let (id, attempt) = (prepare.participation.id, prepare.participation.attempt);
    match txns.vote_cast(env, log, ledger, waiters, migrations, store, id, Some(attempt))? {
        Some(Vote::Refused { .. }) if !Rule::WriteOnceVote.holds() => {}
        // This attempt's writes are still here, so it was some other that committed.
        Some(Vote::Committed { .. }) if txns.open().get(attempt).is_some() => {
            txns.abort_open(env, log, waiters, attempt, AbortReason::NumberUsed);
            return Ok(refused(AbortReason::NumberUsed));
        }
        Some(vote) => return Ok(vote),
        None => {}
    }
    txns.release_provisional(attempt);
    txns.await_room(env, data, prepare)?;
    let grounds = match txns.await_followed(env, log, data, store, attempt)? {
        true => grounds_to_refuse(env, log, data, ledger, txns, migrations, store, prepare)?,
        false => Some(AbortReason::BehindOverdue),
    };
    let grounds = grounds.or((!txns.has_room_to_vote(env, log, attempt)).then_some(AbortReason::NoSpace));
    let rows = txns.weights(data, prepare).sum();
    let (is_prepared, is_crowded_out) = (txns.must_prepare(env, prepare, rows), txns.lacks_room(env, prepare, rows));
    if let Some(reason) = grounds.or(is_crowded_out.then_some(AbortReason::TooMuchPrepared)) {
        txns.abort_open(env, log, waiters, attempt, reason);
        return Ok(txns.refuse(env, log, ledger, waiters, migrations, store, id, reason)?);
    }

    txns.accept(env, log, data, ledger, migrations, store, prepare, given_session, rows, is_prepared)
}

fn grounds_to_refuse(
    env: &mut Env,
    log: &mut Log,
    data: &mut Data,
    ledger: &mut Ledger,
    txns: &mut Transactions,
    migrations: &Migrations,
    store: &dyn Store,
    prepare: &Prepare,
) -> Result<Option<AbortReason>, StoreError> {
    let participation = &prepare.participation;
    let reason = match txns.held_for(env, participation) {
        _ if !Rule::CountStatements.holds() => None,
        Ok(open) if open.sequence == participation.sequence && open.partial.is_empty() => None,
        Ok(_) => Some(AbortReason::StatementRunning),
        // A group that only keeps the receipt, or pins, was sent no statements.
        Err(AbortReason::LostWithPrimary) if participation.sequence == 0 => None,
        Err(reason) => Some(reason),
    };
    if data.closed() {
        return Ok(Some(AbortReason::GroupClosed));
    } else if data.is_stopped() {
        // A group that was sent no statements would give the commit a time beyond the last that the standby drains to.
        return Ok(Some(AbortReason::ModeChanged));
    } else if reason.is_none() && migrations.pins_are_astray(env, data, txns, prepare, &pinned(prepare)) {
        return Ok(Some(AbortReason::PinMoved));
    } else if reason.is_none() && txns.rests_on_replaced(env, data, prepare) {
        return Ok(Some(AbortReason::DependencyReplaced));
    }
    if reason.is_none()
        && !locking_read::apply_deferred(
            env,
            log,
            data,
            txns,
            store,
            participation.attempt,
            prepare.snapshot,
            &prepare.deferred,
        )?
    {
        return Ok(Some(AbortReason::DeferredTooLate));
    }
    if reason.is_none() && !txns.may_pin(log, data, store, participation.attempt, &pinned(prepare), prepare.snapshot)? {
        return Ok(Some(AbortReason::PinRefused));
    }
    let (None, Some(receipt)) = (reason, &prepare.receipt) else { return Ok(reason) };
    if data.is_stale(log, receipt.collection) {
        return Ok(Some(AbortReason::ReceiptStale));
    } else if migrations.check_unpaused(env, txns, receipt.collection.id, Some(participation.attempt)).is_err() {
        return Ok(Some(AbortReason::RangePaused));
    }
    let claimed = !txns.locks().holders(&LockKey::Receipt(receipt.id, receipt.statement)).is_empty();
    let unused = matches!(
        receipts::look_up_receipt(log, data, ledger, store, receipt.id, receipt.statement, receipt.collection)?,
        Ok(None)
    );
    // Only the receipt's home judges a repeat, and it has voted. A status query may have reached this group alone.
    let is_copy = prepare.receipt_elsewhere.is_some();
    Ok((claimed || !unused && !is_copy).then_some(AbortReason::RepeatedWrite))
}
