//! Serving the requests that are about no one collection's documents: global indexes, epochs, clocks and enrolment.

use waybill_protocol::{
    AbortReason, ClusterRequest, EPOCH_LEAD, GlobalRequest, Instant, Reply, Rule, VersionGate, request,
};
use waybill_storage::Store;

use crate::base::halt::{Halt, Result};
use crate::base::wait::{Progress, Wait};
use crate::data::{Data, known_groups, restores, version};
use crate::env::Env;
use crate::ledger::Ledger;
use crate::log::Log;
use crate::log::safety::Safety;
use crate::migration::Migrations;
use crate::serve::capped::TRIMMING_PAUSE;
use crate::serve::spanning;
use crate::txn::{Transactions, Waiters, one_round};

pub(super) fn serve_cluster(
    env: &Env,
    log: &mut Log,
    data: &mut Data,
    ledger: &mut Ledger,
    txns: &mut Transactions,
    waiters: &mut impl Waiters,
    migrations: &mut Migrations,
    store: &dyn Store,
    request: &ClusterRequest,
) -> Result<(Reply, Safety)> {
    Ok(match request {
        ClusterRequest::Restores(request::Restores(at_least)) => {
            // A group that has left is told of no later restore, though a router that has not heard so may still ask it.
            if *at_least == 0 {
                data.check_not_closed()?;
            }
            let count = restores::raise(store, log, *at_least)?;
            (Reply::Restores(count), Safety::Fresh)
        }
        ClusterRequest::KnownGroups(request::KnownGroups(groups)) => {
            (Reply::Groups(known_groups::add(data, store, log, groups)?), Safety::Fresh)
        }
        ClusterRequest::ChangeMode(request) => {
            if data.change_mode(log, request) {
                txns.abort_all_open(env, log, waiters, AbortReason::ModeChanged);
            }
            // An insert from before the stop still makes its room, and the standby is drained only after this answer.
            if request.to == data.mode() && data.is_stopped() && !data.overfull().is_empty() {
                if !env.disk_full() {
                    return Err(Wait::Until(env.now().instant + TRIMMING_PAUSE).into());
                }
                data.overfull_mut().clear(log);
            }
            (Reply::Mode(data.mode()), Safety::Fresh)
        }
        ClusterRequest::RaiseVersion(request::RaiseVersion(at_least)) => {
            let version = version::raise(store, log, env.config().required_format, *at_least)?;
            // Only a store of format 31 can have one.
            data.release_kept(log, |_| VersionGate::WHOLE_ARRIVALS.is_open_at(version));
            (Reply::Version(version), if Rule::ReplicateVersion.holds() { Safety::Fresh } else { Safety::Now })
        }
        #[cfg(feature = "next-format")]
        ClusterRequest::CountSurvey(_) => (Reply::Surveys(version::count_survey(store, log)?), Safety::Fresh),
        ClusterRequest::ChooseEpoch(request::ChooseEpoch { floor }) => {
            let began = log.tick(env).max(*floor).after(EPOCH_LEAD);
            ledger.join_epoch(env, log, began);
            (Reply::Done, Safety::Logged)
        }
        ClusterRequest::JoinEpoch(request::JoinEpoch(began)) => {
            ledger.join_epoch(env, log, *began);
            (Reply::Done, Safety::Logged)
        }
        ClusterRequest::WriteOff(request::WriteOff { lost, group_incarnation }) => {
            (Reply::ParticipantLists(txns.write_off(env, log, waiters, *lost, *group_incarnation)), Safety::Logged)
        }
        ClusterRequest::FetchOneRound(_) => {
            (Reply::OneRoundRecords(txns.one_round_records(env, log, store)?.into()), Safety::Fresh)
        }
        ClusterRequest::KeepHeldAttempts(request::KeepHeldAttempts(lists)) => {
            lists.iter().try_for_each(|held| one_round::keep_held_attempts(log, store, held))?;
            (Reply::Done, Safety::Logged)
        }
        ClusterRequest::Enrol(request::Enrol(cluster)) => {
            migrations.enrol(log, *cluster)?;
            (Reply::Done, Safety::Logged)
        }
        ClusterRequest::FreshnessProbe(_) => {
            let answer = request::Acknowledged { term: env.term(), time: log.acknowledged().bound() };
            (Reply::Acknowledged(answer), Safety::Leading)
        }
        ClusterRequest::ReadWallClock(_) => (Reply::WallClock(env.peer_clocks().surely_past(env.now())), Safety::Now),
        ClusterRequest::Date(_) => (Reply::Date(env.peer_clocks().median(env.now())), Safety::Now),
    })
}

pub(super) fn serve_global(
    env: &mut Env,
    log: &mut Log,
    data: &mut Data,
    txns: &mut Transactions,
    waiters: &mut impl Waiters,
    store: &dyn Store,
    cached: &dyn Store,
    request: &GlobalRequest,
    arrived: Instant,
    progress: &mut Progress,
) -> Result<(Reply, Safety)> {
    Ok(match request {
        GlobalRequest::Post(post) => {
            data.post(env, log, store, post)?;
            (Reply::Done, if Rule::ReplicatePosting.holds() { Safety::Logged } else { Safety::Now })
        }
        GlobalRequest::Lookup(lookup) => {
            let (entries, is_fresh) = (data.look_up(env, log, store, lookup)?, lookup.time.is_fresh());
            (
                Reply::Entries(entries),
                if is_fresh && Rule::ConfirmIndexShard.holds() { Safety::FreshlySeen } else { Safety::Seen },
            )
        }
        GlobalRequest::PostGains(post) => {
            (Reply::Rivals(data.post_gains(env, log, store, cached, post).map_err(Halt::contained)?), Safety::Logged)
        }
        GlobalRequest::CheckKeys(check) => {
            let errors = spanning::check_keys(env, log, data, txns, cached, check, arrived).map_err(Halt::contained)?;
            // A key that a deposed primary finds free stays so for every earlier ticket, but one that it finds taken may not be.
            let safety = if errors.iter().any(Option::is_some) { Safety::FreshlySeen } else { Safety::Seen };
            (Reply::Duplicates(errors), safety)
        }
        GlobalRequest::SealIndex(seal) => {
            spanning::seal(env, log, data, txns, waiters, seal, progress)?;
            (Reply::Done, Safety::Fresh)
        }
        GlobalRequest::ListKeys(list) => (
            Reply::Keys(spanning::list_keys(env, log, data, txns, cached, list).map_err(Halt::contained)?),
            Safety::Logged,
        ),
        GlobalRequest::TakeIndexTraffic(_) => (Reply::IndexTraffic(data.take_traffic()), Safety::Now),
        GlobalRequest::Whereabouts(request::Whereabouts(key)) => {
            (Reply::Whereabouts(data.whereabouts(*key)), Safety::Now)
        }
    })
}
