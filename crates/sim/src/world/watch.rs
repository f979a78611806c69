//! What the simulator checks and counts from the inside, as a run goes.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use waybill_document::{Code, field, trusted};
use waybill_node::ShardStatus;
use waybill_protocol::{
    Backlog, BackupPage, CommitRequest, DefinitionRequest, Failure, GlobalIndex, GlobalRequest, GroupId, LogIndex,
    MemberId, NodeMessage, Records, RecordsRequest, Reply, Request, Rider, RouterMessage, Stall, StatementResult, Term,
    Transfer, Transferred, Vote, request,
};
use waybill_storage::{LogPosition, MemoryStore, ReplicaStore};

use super::renewals::Renewals;
use super::{NodeHost, World};
use crate::counters;
use crate::coverage::Path;
use crate::dice::seconds;
use crate::disk::rows_after_compaction;
use crate::network::Process;
use crate::violation::{Promise, Violation, ensure};

#[derive(Default)]
pub(crate) struct Watch {
    primaries: BTreeMap<(GroupId, Term), MemberId>,
    /// The first member to apply an entry sets what the others must apply. With the time at which it did.
    entries: BTreeMap<(GroupId, u64), (Bytes, Duration)>,
    /// When a member of each group last applied an entry later than a secondary should.
    last_late: BTreeMap<GroupId, Duration>,
    /// Present while the cluster settles.
    pub(super) renewals: Option<Renewals>,
    /// Offers that routers have sent to donors, and batches to recipients.
    pub move_steps: u64,
    /// Set by whoever wants to strike at this stage.
    pub awaited: Option<Stage>,
    /// The router and node between which the awaited message passed.
    pub sighting: Option<(Process, Process)>,
}

impl Watch {
    pub(crate) fn applied_entries(&self) -> impl Iterator<Item = &Bytes> {
        self.entries.values().map(|(entry, _)| entry)
    }
}

/// A message that marks a delicate moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stage {
    Read,
    Write,
    Written,
    Prepare,
    Vote,
    Poll,
    Decide,
    Forget,
    Import,
    Pause,
    HandOver,
    Close,
    Post,
    LookUp,
    Install,
    Claim,
    YieldClaimReplicas,
    TakeClaimReplicas,
    RequireFormat,
}

impl Stage {
    pub(crate) const OF_MOVES: [Stage; 4] = [Self::Import, Self::Pause, Self::HandOver, Self::Close];
    pub(crate) const OF_CLAIM_REPLICAS: [Stage; 2] = [Self::YieldClaimReplicas, Self::TakeClaimReplicas];
    pub(crate) const OF_GLOBAL_INDEXES: [Stage; 3] = [Self::Post, Self::LookUp, Self::Install];
    pub(crate) const ALL: [Stage; 8] =
        [Self::Read, Self::Write, Self::Written, Self::Prepare, Self::Vote, Self::Poll, Self::Decide, Self::Forget];
}

impl World {
    pub(super) fn watch_router_message(&mut self, router: Process, node: Process, message: &RouterMessage) {
        let (stage, path) = match message {
            RouterMessage::Request { request: Request::Read(read), .. } => {
                let trimmed = read.trimmed_limit.map(|_| Path::PageTrimmed);
                (Some(Stage::Read), read.resume.as_ref().map(|_| Path::PageResumed).or(trimmed))
            }
            RouterMessage::Request { request: Request::Write(_), .. } => (Some(Stage::Write), None),
            RouterMessage::Request {
                request: Request::Commit(CommitRequest::Prepare(_) | CommitRequest::PrepareAs(_)),
                ..
            } => (Some(Stage::Prepare), None),
            RouterMessage::Request { request: Request::Commit(CommitRequest::Poll(_)), .. } => {
                (Some(Stage::Poll), None)
            }
            RouterMessage::Request { request: Request::Commit(CommitRequest::Decide(_)), .. } => {
                (Some(Stage::Decide), None)
            }
            RouterMessage::Request {
                request: Request::Global(GlobalRequest::Post(_) | GlobalRequest::PostGains(_)),
                ..
            } => (Some(Stage::Post), Some(Path::Posted)),
            RouterMessage::Request {
                request: Request::Global(GlobalRequest::Lookup(_) | GlobalRequest::CheckKeys(_)),
                ..
            } => (Some(Stage::LookUp), Some(Path::LookedUp)),
            RouterMessage::Request { request: Request::Definition(DefinitionRequest::Install(_)), .. } => {
                (Some(Stage::Install), None)
            }
            RouterMessage::Request { request: Request::Commit(CommitRequest::Claim(_)), .. } => {
                (Some(Stage::Claim), None)
            }
            RouterMessage::Rider { rider: Rider::Decide(_), .. } => (Some(Stage::Decide), None),
            RouterMessage::Rider { rider: Rider::Claim(_), .. } => (Some(Stage::Claim), None),
            RouterMessage::RequireFormat(_) => (Some(Stage::RequireFormat), None),
            RouterMessage::HandOver { .. } => (None, Some(Path::Spread)),
            RouterMessage::Request { request: Request::Transfer(transfer), .. } => match **transfer {
                Transfer::Import(_) => (Some(Stage::Import), None),
                Transfer::Offer(request::Offer { migration_attempt, .. }) => {
                    self.watch.move_steps += 1;
                    (None, (migration_attempt.number > 0).then_some(Path::MoveResumed))
                }
                Transfer::Pause(_) => (Some(Stage::Pause), None),
                Transfer::HandOver(request::HandOver { ref next, .. })
                | Transfer::Keeping(request::Keeping::HandOverAndKeep(request::HandOverAndKeep(request::HandOver {
                    ref next,
                    ..
                }))) => (Some(Stage::HandOver), next.ownership.begun.running.first().map(|_| Path::MovesAtOnce)),
                _ => (None, None),
            },
            RouterMessage::Request { request: Request::Records(request), .. } => match request {
                RecordsRequest::YieldClaimReplicas(request::YieldClaimReplicas { resume, .. }) => {
                    (Some(Stage::YieldClaimReplicas), resume.map(|_| Path::ClaimReplicasMovedInPages))
                }
                RecordsRequest::TakeClaimReplicas(_) => (Some(Stage::TakeClaimReplicas), None),
                RecordsRequest::Close(_) => (Some(Stage::Close), None),
                _ => (None, None),
            },
            RouterMessage::Relay { .. } => (None, Some(Path::Relayed)),
            RouterMessage::Forget { .. } => (Some(Stage::Forget), None),
            RouterMessage::Stalled { stall: Stall::Waiting, .. } => (None, Some(Path::Waiting)),
            RouterMessage::Stalled { stall: Stall::Stranded, .. } => (None, Some(Path::Stranded)),
            _ => (None, None),
        };
        self.sight(router, node, stage, path);
        self.sight(router, node, None, counters::path_of_request(message));
        if let (Process::Node(index), RouterMessage::Request { request, .. }) = (node, message) {
            self.sight(router, node, None, global_path_of(request, self.nodes[index].group));
        }
    }

    pub(super) fn watch_node_message(&mut self, router: Process, node: Process, message: &NodeMessage) {
        let (stage, path) = match message {
            NodeMessage::Report { .. }
            | NodeMessage::CatalogServes
            | NodeMessage::DecisionAwaited
            | NodeMessage::CatalogVintage(_)
            | NodeMessage::RelayIsFull(_)
            | NodeMessage::Timing { .. }
            | NodeMessage::Window { .. } => (None, None),
            NodeMessage::Configuration { .. } => (None, None),
            NodeMessage::BackupPage { page, .. } => match page {
                BackupPage::Read(..) => (None, Some(Path::SecondaryPage)),
                BackupPage::Refused => (None, Some(Path::SecondaryRefused)),
                BackupPage::Unavailable => (None, Some(Path::SecondaryUnavailable)),
            },
            NodeMessage::InDoubt(_) => (None, Some(Path::InDoubt)),
            NodeMessage::Suspect { .. }
            | NodeMessage::Acquitted { .. }
            | NodeMessage::Busy
            | NodeMessage::Relayed { .. } => (None, None),
            NodeMessage::Membership(_) | NodeMessage::Lead(_) | NodeMessage::Date(_) | NodeMessage::Wounded { .. } => {
                (None, None)
            }
            NodeMessage::Leadership { .. } | NodeMessage::Queued { .. } | NodeMessage::StillOpen(_) => (None, None),
            NodeMessage::Reply { result, .. } => match result {
                Ok(Reply::Vote(Vote::Prepared { .. })) => (Some(Stage::Vote), Some(Path::Prepared)),
                Ok(Reply::Vote(Vote::Refused { .. })) => (None, Some(Path::Refused)),
                Ok(Reply::Written(written)) if written.results.contains(&StatementResult::SearchTooLong) => {
                    (None, Some(Path::SearchTooLong))
                }
                Ok(Reply::Written(written)) if written.results.iter().any(lacked_space) => {
                    (None, Some(Path::OutOfDiskSpace))
                }
                Ok(Reply::Written(written)) if !written.unposted.is_empty() => {
                    (Some(Stage::Written), Some(Path::PostingDemanded))
                }
                Ok(Reply::Entries(None)) => (None, Some(Path::LookupRefused)),
                Ok(Reply::Written(written)) => {
                    (Some(Stage::Written), written.refreshed_to.map(|_| Path::SnapshotAdvanced))
                }
                Ok(Reply::Receipt(Some(_))) => (None, Some(Path::ReceiptRecalled)),
                Ok(Reply::Transferred(Transferred::Ready(false)) | Reply::Records(Records::Closed(false))) => {
                    (None, Some(Path::MoveStepPutOff))
                }
                Ok(Reply::Transferred(Transferred::MigrationBatch {
                    migration_batch,
                    left: Backlog::Changes(_),
                    ..
                })) => (None, migration_batch.documents.first().map(|_| Path::ChangesResent)),
                Err(Failure::StaleRouting) => (None, Some(Path::StaleRouting)),
                Err(Failure::Error(error)) => match error.code {
                    Code::WriteConflict => (None, Some(Path::WriteConflict)),
                    Code::SnapshotTooOld => (None, Some(Path::SnapshotTooOld)),
                    _ => (None, None),
                },
                _ => (None, None),
            },
        };
        self.sight(router, node, stage, path);
        self.sight(router, node, None, counters::path_of_reply(message));
    }

    fn sight(&mut self, router: Process, node: Process, stage: Option<Stage>, path: Option<Path>) {
        self.watch.move_steps += u64::from(stage == Some(Stage::Import));
        if self.watch.awaited.take_if(|awaited| Some(*awaited) == stage).is_some() {
            self.watch.sighting = Some((router, node));
        }
        if let Some(path) = path {
            self.ledger.borrow_mut().coverage.count(path);
        }
    }

    pub(super) fn watch_leadership(&mut self, node: usize, message: &NodeMessage) -> Result<(), Violation> {
        match *message {
            NodeMessage::Leadership { term, primary: Some(primary), .. } => self.claim_term(node, term, primary),
            _ => Ok(()),
        }
    }

    pub(super) fn watch_status(&mut self, node: usize) -> Result<(), Violation> {
        let Some(status) = self.nodes[node].status() else { return Ok(()) };
        self.note(format_args!("{} is {}", self.nodes[node].name(), self.nodes[node].summary()));
        status.replica.primary.map_or(Ok(()), |primary| self.claim_term(node, status.replica.term, primary))
    }

    fn claim_term(&mut self, node: usize, term: Term, primary: MemberId) -> Result<(), Violation> {
        let host = &self.nodes[node];
        let earlier = self.watch.primaries.insert((host.group, term), primary);
        let alone = earlier.is_none_or(|earlier| earlier == primary);
        ensure!(
            alone,
            Promise::OnePrimaryPerTerm,
            "{} says {primary} leads term {term}, as did {earlier:?}",
            host.name()
        );
        Ok(())
    }

    pub(super) fn watch_applied(
        &mut self,
        node: usize,
        applied: Vec<(Vec<Bytes>, LogPosition)>,
    ) -> Result<(), Violation> {
        // A forged entry is meant to be applied, so that a primary comes to read it.
        if self.forger.is_some() {
            return Ok(());
        }
        let (host, now, trail) = (&self.nodes[node], self.now(), self.trail_max());
        for (entries, through) in applied {
            for (entry, index) in entries.into_iter().rev().zip((0..=through.index.0).rev()) {
                let (first, first_at) =
                    self.watch.entries.entry((host.group, index)).or_insert_with(|| (entry.clone(), now));
                ensure!(*first == entry, Promise::ReplicasAgree, "{} applied a different entry {index}", host.name());
                if now - *first_at >= trail {
                    self.watch.last_late.insert(host.group, now);
                }
            }
        }
        Ok(())
    }

    /// A write that a client has just been told of must already be synced on a majority of some group.
    pub(super) fn watch_acknowledged(&mut self) -> Result<(), Violation> {
        for write in self.ledger.borrow_mut().acknowledged.drain(..) {
            let has_synced = |node: usize| self.nodes[node].disk.drive().synced_writes.contains(&write);
            let holders =
                |first| self.group_of(first).filter(|&slot| self.claimants(slot).into_iter().any(has_synced)).count();
            let copies = self.slots().step_by(self.shape.members).map(holders).max().unwrap_or(0);
            ensure!(
                copies > self.voters_min / 2,
                Promise::Durable,
                "{write:?} was acknowledged when {copies} members had synced it"
            );
        }
        Ok(())
    }

    /// Once work has ended, waits for the cluster to come to rest, and then compares the members of each group.
    pub(crate) fn settle(&mut self) -> Result<(), Violation> {
        self.watch.renewals = Some(Renewals::default());
        // A resync takes as long as its throttle says, and only the rest is promised in a set time.
        let deadline = self.now() + seconds(10);
        self.await_check(deadline, Self::check_at_rest)?;
        self.await_trailing_members(deadline)?;

        let deadline = self.now() + seconds(60);
        self.await_check(deadline, Self::check_level)?;
        self.compare_replicas()?;
        self.await_trailing_members(deadline)?;
        self.watch.renewals = None;
        Ok(())
    }

    fn await_check(
        &mut self,
        deadline: Duration,
        check: impl Fn(&Self) -> Result<(), Violation>,
    ) -> Result<(), Violation> {
        self.poll_until(deadline.saturating_sub(self.now()), |world| check(world).is_ok())?;
        check(self)
    }

    /// A member that is only some renewals behind must still apply them, within the same limit.
    fn await_trailing_members(&mut self, deadline: Duration) -> Result<(), Violation> {
        let at_rest = self.groups().filter(|group| self.check_group_at_rest(group).is_ok());
        let owed: BTreeMap<_, _> = at_rest.map(|group| (group[0].group, committed_in(group))).collect();
        self.await_check(deadline, |world| {
            for host in world.groups().flatten() {
                let Some(&index) = owed.get(&host.group) else { continue };
                ensure!(
                    holds(host, index),
                    Promise::Progress,
                    "{} is {}, short of {index}",
                    host.name(),
                    host.summary()
                );
            }
            Ok(())
        })
    }

    fn check_at_rest(&self) -> Result<(), Violation> {
        self.check_nothing_left()?;
        let resyncs = |host: &NodeHost| host.status()?.replica.waiting_for.filter(|what| what.starts_with("a resync"));
        let mut groups = self.groups().filter(|group| group.iter().find_map(resyncs).is_none());
        groups.try_for_each(|group| self.check_group_at_rest(group))
    }

    fn check_group_at_rest(&self, group: &[NodeHost]) -> Result<(), Violation> {
        if self.only_renews(group) { Ok(()) } else { check_group_level(group) }
    }

    /// Routers never stop reading the catalog, and under a short `ceiling_lead` it may never be level. It is at rest all
    /// the same if, for as long as a secondary may trail, it has logged only renewals and no member has been late.
    pub(super) fn only_renews(&self, group: &[NodeHost]) -> bool {
        let Some(renewals) = &self.watch.renewals else { return false };
        let (id, committed) = (group[0].group, committed_in(group));
        // Twice as long, so that one which has just caught up must keep pace with newer entries too.
        if self.watch.last_late.get(&id).is_some_and(|&late_at| self.now() - late_at < 2 * self.trail_max()) {
            return false;
        }
        for index in (0..=committed.0).rev().map(LogIndex) {
            let Some((entry, applied_at)) = self.watch.entries.get(&(id, index.0)) else { break };
            if self.now() - *applied_at >= self.trail_max() {
                return group.iter().all(|host| host.has_caught_up() && holds(host, index));
            }
            if !renewals.includes(id, index, entry) {
                break;
            }
        }
        false
    }

    /// The trailing secondary is sent an entry late, and may hear that it is committed only with the next heartbeat.
    fn trail_max(&self) -> Duration {
        self.shape.node.replica.trailing_delay + self.shape.node.replica.heartbeat
    }

    fn check_nothing_left(&self) -> Result<(), Violation> {
        for group in self.groups() {
            let shards: Vec<_> = group.iter().filter_map(|host| host.status()?.shard).collect();
            let held = |shard: &ShardStatus| shard.prepared + shard.open + shard.outcomes + shard.locks + shard.waiting;
            let idle = matches!(&shards[..], [shard] if held(shard) == 0);
            ensure!(idle, Promise::NothingLeft, "the primaries of {}'s group are {shards:?}", group[0].name());
        }
        Ok(())
    }

    fn check_level(&self) -> Result<(), Violation> {
        self.groups().try_for_each(|group| self.check_group_at_rest(group))
    }

    /// With any renewals that it has yet to apply.
    fn rows_through(&self, host: &NodeHost, through: LogIndex) -> Option<MemoryStore> {
        let mut rows = host.store()?.rows().clone();
        for index in stored(host)?.0 + 1..=through.0 {
            rows.apply_entry(&self.watch.entries[&(host.group, index)].0).expect("another member has applied it");
        }
        Some(rows)
    }

    fn compare_replicas(&self) -> Result<(), Violation> {
        for group in self.groups() {
            let rows = group.iter().filter_map(|host| self.rows_through(host, committed_in(group)));
            let copies: Vec<_> = rows.map(|rows| rows_after_compaction(&rows)).collect();
            for (host, copy) in group.iter().zip(&copies).filter(|(_, copy)| **copy != copies[0]) {
                let odd = copy.iter().chain(&copies[0]).find(|row| !copy.contains(row) || !copies[0].contains(row));
                ensure!(
                    odd.is_none(),
                    Promise::ReplicasAgree,
                    "{} and {} differ in {odd:?}",
                    group[0].name(),
                    host.name()
                );
            }
        }
        Ok(())
    }

    /// Wipes this node's group, and forms another at the same addresses.
    #[cfg(test)]
    pub(crate) fn form_again(&mut self, node: usize) -> Result<(), Violation> {
        for member in Self::members(node) {
            self.stop(Process::Node(member), super::Death::PowerLoss);
            self.nodes[member].disk.drive().contents = Default::default();
        }
        self.run_for(seconds(1))?;
        let lost = self.nodes[node].group;
        self.watch.primaries.retain(|(group, _), _| *group != lost);
        self.watch.entries.retain(|(group, _), _| *group != lost);
        Self::members(node).try_for_each(|member| {
            self.nodes[member].machine.run = 0;
            self.start(Process::Node(member))
        })
    }

    /// Adds up a process's counters, when it or the run ends.
    pub(crate) fn tally_node(&self, node: usize) {
        let Some(status) = self.nodes[node].status() else { return };
        let (counters, coverage) = (status.replica.counters, &mut self.ledger.borrow_mut().coverage);
        if let Some(shard) = status.shard.map(|shard| shard.counters) {
            coverage.add(Path::InheritedPrepare, shard.inherited);
            coverage.add(Path::SharedIncrement, shard.shared_increments);
            coverage.add(Path::InheritedIncrement, shard.inherited_increments);
            coverage.add(Path::CommitPaused, shard.commits_paused);
            coverage.add(Path::CommitAroundIncrement, shard.commits_around_increments);
            coverage.add(Path::IncrementOutOfTurn, shard.increments_out_of_turn);
            coverage.add(Path::ReadLockLapsed, shard.read_locks_lapsed);
            coverage.add(Path::VoteBehindWrite, shard.votes_behind_writes);
            coverage.add(Path::WriteBetweenShares, shard.writes_between_shares);
            coverage.add(Path::DeferredWrite, shard.deferred_writes);
            coverage.add(Path::Wounded, shard.wounds);
            coverage.add(Path::Abandoned, shard.abandoned);
            coverage.add(Path::Replayed, shard.replayed_statements);
            coverage.add(Path::KeptPageServed, shard.kept_pages_served);
            coverage.add(Path::WorkerPage, shard.worker_pages);
            coverage.add(Path::DraftedEdit, shard.drafted_edits);
            coverage.add(Path::Overloaded, shard.overloaded);
            coverage.add(Path::DiskWait, shard.disk_waits);
            coverage.add(Path::RangeHandedOver, shard.ranges_handed_over);
            coverage.add(Path::OrphanDeleted, shard.orphans_deleted);
        }
        coverage.add(Path::EarlySuspicion, counters.early_suspicions);
        coverage.add(Path::StepDown, counters.step_downs);
        coverage.add(Path::Handover, counters.handovers);
        coverage.add(Path::ReplacementAccepted, counters.replacements_accepted);
        coverage.add(Path::ReplacementRefused, counters.replacements_refused);
        coverage.add(Path::Rollback, counters.rollbacks);
        coverage.add(Path::Resync, counters.resyncs);
        coverage.add(Path::ResyncResumed, counters.resync_bytes_reused.min(1));
        coverage.add(Path::ProvenByMark, counters.proven_by_mark);
        coverage.add(Path::ProvenByPeers, counters.proven_by_peers);
        coverage.add(Path::LostDisk, counters.lost_disks);
        coverage.add(Path::TornTail, counters.torn_tails);
        coverage.add(Path::DamagedLog, counters.damaged_logs);
        coverage.add(Path::DamagedStore, counters.damaged_stores);
        coverage.add(Path::FullDiskWait, counters.full_disk_waits);
        coverage.add(Path::LogTruncated, counters.log_truncations);
        coverage.add(Path::LogRead, counters.log_reads);
    }
}

fn global_path_of(request: &Request, to: GroupId) -> Option<Path> {
    match request {
        Request::Global(GlobalRequest::Post(post)) => {
            let place =
                post.postings.first()?.index_shards.groups().iter().position(|&index_shard| index_shard == to)?;
            [None, Some(Path::PostedToSecondIndexShard), Some(Path::PostedToThirdIndexShard)][place]
        }
        Request::Read(read) => field(trusted(read.query.hint.as_ref()?), "until").map(|_| Path::PageCutOff),
        Request::Definition(DefinitionRequest::Install(install)) => {
            let (newest, others) = install.collection.global_indexes.split_last()?;
            let is_alike =
                |other: &GlobalIndex| (other.index, &other.index_shards) == (newest.index, &newest.index_shards);
            others.iter().any(is_alike).then_some(Path::GenerationRebuilt)
        }
        _ => None,
    }
}

fn lacked_space(result: &StatementResult) -> bool {
    matches!(result, StatementResult::Failed(error) if error.code == Code::OutOfDiskSpace)
}

/// A store may already show a write that its node has yet to hear of.
fn stored(host: &NodeHost) -> Option<LogIndex> {
    Some(host.store()?.applied().ok()?.index)
}

fn holds(host: &NodeHost, index: LogIndex) -> bool {
    host.status().is_some_and(|status| status.replica.applied >= index) && stored(host) >= Some(index)
}

fn committed_in(group: &[NodeHost]) -> LogIndex {
    group.iter().filter_map(|host| Some(host.status()?.replica.majority_committed)).max().unwrap_or_default()
}

fn check_group_level(group: &[NodeHost]) -> Result<(), Violation> {
    let applied = |host: &NodeHost| host.status().map(|status| status.replica.applied);
    for host in group {
        // All three stores may be equally far behind the log.
        let committed = host.status().map(|status| status.replica.majority_committed);
        let level = host.has_caught_up()
            && applied(host) == committed
            && applied(host) == applied(&group[0])
            && stored(host) == applied(host);
        ensure!(level, Promise::Progress, "{} is {}, and its peer {}", host.name(), host.summary(), group[0].summary());
    }
    Ok(())
}
