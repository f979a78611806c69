//! The shard's inputs and outputs, and the path of every request.

use std::time::Duration;

use bytes::Bytes;
use waybill_document::Code;
use waybill_protocol::{
    AbortReason, Attempt, ClusterRequest, CollectionId, CommitRequest, DefinitionRequest, EPOCH_LEAD, Failure,
    Footprint, GlobalRequest, GroupId, GroupIncarnation, IndexId, Instant, LedgerRequest, LinkId, NodeMessage, Now,
    PeerClocks, Reply, Request, RequestId, RouterMessage, Rule, StatementResult, Term, Timestamp, Vote, WriteScope,
    check_size, encoded_size, request,
};
use waybill_storage::{Store, StoreError};

use crate::data::collections::{Collections, Definitions};
use crate::data::documents::Documents;
use crate::data::filters::ParsedFilters;
use crate::data::global::{Newcomers, Traffic, index_shard};
use crate::data::kept_pages::KeptPages;
use crate::data::location_hints::LocationHints;
use crate::env::dating::DateCheck;
use crate::env::deference::Deference;
use crate::env::effort::ROWS_PER_STATEMENT;
use crate::env::halt::{Halt, Result, disk_full, fail};
use crate::env::rota::Rota;
use crate::env::turns::Turns;
use crate::jobs::index_build::{BUILD_PAUSE, Takeovers};
use crate::jobs::upkeep::{Marks, UPKEEP_PERIOD};
use crate::ledger::claim_replicas::{ClaimReplicas, claims_of};
use crate::ledger::epoch::Epoch;
use crate::ledger::live_sessions::Retirement;
use crate::ledger::sessions::Sessions;
use crate::log::acknowledged::Acknowledged;
use crate::log::headroom::Headroom;
use crate::log::keys::DocumentKey;
use crate::log::outbox::{Gate, Outbox, Round};
use crate::log::overlay::{EntryNumber, Overlay};
use crate::log::timeline::Timeline;
use crate::migration::Moves;
use crate::migration::enrolment::Enrolment;
use crate::migration::passed_on::PassedOn;
use crate::schedule::expiry::ExpiryShare;
use crate::schedule::load::Load;
use crate::schedule::prefetch::{Cached, Parks, Prefetch, PrefetchId, Prefetches};
use crate::schedule::routers::Routers;
use crate::schedule::waiting::{Wait, Waiting};
use crate::schedule::windows::Need;
use crate::serve::describe::IndexUses;
use crate::serve::status::ShardCounters;
use crate::serve::successor::Successor;
use crate::serve::write::Liberties;
use crate::txn::contention::Contention;
use crate::txn::drain::Drain;
use crate::txn::escrow::Escrow;
use crate::txn::leases::Leases;
use crate::txn::locks::Locks;
use crate::txn::losses::Losses;
use crate::txn::open::{OpenTransactions, aborted};
use crate::txn::prepared::PreparedTransactions;
use crate::txn::rank::{priority_batch, rank};
use crate::txn::replaced::Closing;
use crate::txn::right_of_way::RightsOfWay;
use crate::txn::upserts::PendingUpserts;
use crate::{Requester, ShardConfig};

/// How long an entry that no client is waiting for may wait for one to share its sync.
const LINGER: Duration = Duration::from_millis(10);

/// One term's primary. After any `handle_*` call, ask `take_entry`, `take_confirmation`, `poll_prefetch` and
/// `poll_message`.
pub struct Shard {
    pub(crate) config: ShardConfig,
    pub(crate) group: GroupId,
    pub(crate) term: Term,
    pub(crate) now: Now,
    pub(crate) overlay: Overlay,
    pub(crate) outbox: Outbox,
    pub(crate) timeline: Timeline,
    pub(crate) acknowledged: Acknowledged,
    pub(crate) collections: Collections,
    pub(crate) documents: Documents,
    pub(crate) filters: ParsedFilters,
    pub(crate) kept_pages: KeptPages,
    pub(crate) sessions: Sessions,
    pub(crate) claim_replicas: ClaimReplicas,
    pub(crate) retirement: Retirement,
    pub(crate) open: OpenTransactions,
    pub(crate) prepared: PreparedTransactions,
    pub(crate) locks: Locks,
    pub(crate) rights_of_way: RightsOfWay,
    pub(crate) pending_upserts: PendingUpserts,
    pub(crate) leases: Leases,
    pub(crate) closing: Closing,
    pub(crate) escrow: Escrow,
    /// Documents that transactions read, and then could not write.
    pub(crate) read_then_written: Contention,
    /// Documents that transactions shared, and then needed to themselves.
    pub(crate) shared_in_vain: Contention,
    /// Documents on which increments have met.
    pub(crate) often_shared: Contention,
    /// Documents that a writer has queued for.
    pub(crate) waited_for: Contention,
    pub(crate) hotspots: crate::txn::hot::Hotspots,
    pub(crate) waiting: Waiting,
    pub(crate) prefetches: Prefetches,
    location_hints: LocationHints,
    pub(crate) turns: Turns,
    pub(crate) headroom: Headroom,
    expiry: ExpiryShare,
    pub(crate) routers: Routers,
    pub(crate) builds: Rota<(CollectionId, IndexId)>,
    pub(crate) builds_defer: Deference,
    pub(crate) takeovers: Takeovers,
    pub(crate) index_uses: IndexUses,
    pub(crate) traffic: Traffic,
    pub(crate) load: Load,
    newcomers: Newcomers,
    pub(crate) moves: Moves,
    pub(crate) marks: Marks,
    enrolment: Enrolment,
    pub(crate) losses: Losses,
    epoch: Epoch,
    pub(crate) counters: ShardCounters,
    pub(crate) disk_full: bool,
    /// See `reserve`.
    pub(crate) room_bytes: u64,
    pub(crate) claim_result_room_bytes: u64,
    peer_clocks: PeerClocks,
    pub(crate) drain: Drain,
    /// First statements that this drain has refused, counting repeats.
    pub(crate) turned_away: u32,
    /// Rows worked through since the last break.
    pub(crate) effort: usize,
    pub(crate) history_due: Instant,
    pub(crate) upkeep_due: Instant,
    /// Since when every turn at removing deleted documents has left some over.
    pub(crate) deletions_behind_since: Option<Instant>,
    builds_due: Instant,
    /// When the lingering entry goes to the log regardless.
    linger_until: Option<Instant>,
    /// The latest entry with a vote or a write that a queue is waiting for.
    contended_entry: EntryNumber,
}

/// A request being served.
pub(crate) struct Task {
    pub(crate) link: LinkId,
    pub(crate) id: RequestId,
    pub(crate) request: Request,
    pub(crate) arrived: Instant,
    /// Its place in queues for locks.
    pub(crate) rank: Timestamp,
    /// The transaction that it was last seen waiting for, and since when.
    pub(crate) behind: Option<(Attempt, Instant)>,
    /// How many of its statements had run when its router was last told that it was getting on, and when that was.
    pub(crate) reported: (usize, Instant),
    pub(crate) progress: Progress,
}

/// What a request keeps from one run to the next.
#[derive(Default)]
pub(crate) struct Progress {
    /// When it first ran, no transaction prepared above this could have been acknowledged.
    pub(crate) arrival_time: Option<Timestamp>,
    pub(crate) read_time: Option<Timestamp>,
    pub(crate) results: Vec<StatementResult>,
    pub(crate) last_statement_logged: bool,
    /// Of a request that lists sessions to adopt or to bar.
    pub(crate) sessions_done: usize,
    /// When a write outside a transaction first met a lock, or a decision began to wait for its turn.
    pub(crate) first_blocked: Option<Instant>,
    pub(crate) round: Option<Round>,
    date_check: DateCheck,
    parks: Parks,
    /// For want of room on its link.
    dropped_pages: u8,
}

impl Shard {
    /// Takes all of a `Successor`'s turns at once, and waits for the disk.
    pub fn open(
        store: &dyn Store,
        config: ShardConfig,
        group: GroupId,
        term: Term,
        now: Now,
    ) -> Result<Self, StoreError> {
        let mut successor = Successor::new(config, group, term, now.instant);
        loop {
            if let Some(shard) = successor.take_turn(store, now)? {
                return Ok(shard);
            }
            successor.poll_prefetch().into_iter().for_each(|prefetch| successor.handle_prefetched(prefetch.id));
        }
    }

    /// It has inherited no transaction yet.
    pub(crate) fn load(
        definitions: Definitions,
        store: &dyn Store,
        config: ShardConfig,
        group: GroupId,
        term: Term,
        now: Now,
    ) -> Result<Self, StoreError> {
        let collections = Collections::load(store, group, definitions)?;
        let timeline = Timeline::load(store, config.ceiling_lead, now)?;
        Ok(Self {
            group,
            term,
            now,
            overlay: Overlay::default(),
            outbox: Outbox::default(),
            acknowledged: Acknowledged::starting_at(timeline.clock()),
            moves: Moves::load(store, &collections, now.instant)?,
            builds: collections.unbuilt_indexes().collect(),
            builds_defer: Deference::default(),
            takeovers: Takeovers::of(&collections, now.instant),
            collections,
            documents: Documents::new(config.cache_bytes / 32 * 25),
            filters: ParsedFilters::default(),
            kept_pages: KeptPages::new(config.cache_bytes / 32, timeline.clock()),
            losses: Losses::load(store)?,
            epoch: Epoch::load(store)?,
            timeline,
            sessions: Sessions::new(config.cache_bytes / 8, PassedOn::load(store)?),
            claim_replicas: ClaimReplicas::load(store, group)?,
            retirement: Retirement::default(),
            open: OpenTransactions::default(),
            prepared: PreparedTransactions::default(),
            locks: Locks::default(),
            rights_of_way: RightsOfWay::default(),
            pending_upserts: PendingUpserts::default(),
            leases: Leases::default(),
            closing: Closing::default(),
            escrow: Escrow::default(),
            read_then_written: Contention::default(),
            shared_in_vain: Contention::default(),
            often_shared: Contention::default(),
            waited_for: Contention::default(),
            hotspots: Default::default(),
            waiting: Waiting::default(),
            prefetches: Prefetches::new(term),
            location_hints: LocationHints::new(config.cache_bytes / 16),
            headroom: Headroom::new(config.overlay_bytes_max),
            turns: Turns::new(config.rows_per_turn),
            expiry: ExpiryShare::default(),
            routers: Routers::default(),
            index_uses: IndexUses::new(now.wall),
            traffic: Traffic::default(),
            load: Load::new(now.instant),
            newcomers: Newcomers::default(),
            marks: Marks::load(store)?,
            enrolment: Enrolment::load(store)?,
            counters: ShardCounters::default(),
            disk_full: false,
            room_bytes: u64::MAX,
            claim_result_room_bytes: 0,
            peer_clocks: PeerClocks::default(),
            drain: Drain::Off,
            turned_away: 0,
            effort: 0,
            history_due: now.instant,
            upkeep_due: now.instant,
            deletions_behind_since: None,
            builds_due: now.instant,
            linger_until: None,
            contended_entry: EntryNumber::NONE,
            config,
        })
    }

    pub fn handle_message(
        &mut self,
        store: &dyn Store,
        now: Now,
        link: LinkId,
        message: RouterMessage,
    ) -> Result<(), StoreError> {
        self.now = now;
        self.routers.hear(link, now.instant);
        match message {
            RouterMessage::Ping { router, oldest_snapshot, .. } => {
                self.routers.identify(link, router, now.instant);
                self.routers.pin(link, oldest_snapshot);
            }
            RouterMessage::Request { id, .. } if self.waiting.contains(link, id) => {}
            RouterMessage::Request { id, request } => {
                request.collection().into_iter().for_each(|collection| self.load.note(collection.id));
                let time = self.timeline.clock().max(now.wall);
                let rank = rank(&request, time);
                // With nobody to pass, it is not worth parsing.
                let priority_batch = (self.waiting.len() > 0).then(|| {
                    self.show_activity(id, &request);
                    let priority_batch = priority_batch(&request, rank, time);
                    self.config.activity.end();
                    priority_batch
                });
                let rank = priority_batch.flatten().unwrap_or(rank);
                let (arrived, progress) = (now.instant, Progress::default());
                let task = Task { link, id, request, rank, arrived, behind: None, reported: (0, arrived), progress };
                if let Some(failure) = self.reason_to_shed(&task.request) {
                    self.counters.overloaded += 1;
                    self.finish(task, Err(failure.into()))?;
                } else {
                    self.run_or_defer(store, task)?;
                }
            }
            // The node has dealt with it.
            RouterMessage::HandOver { .. } => {}
            RouterMessage::Cancel { id } => self.waiting.cancel(&mut self.locks, link, id),
            RouterMessage::Stalled { attempt, stall } => self.note_stall_elsewhere(attempt, stall),
            RouterMessage::Abandon { id } => self.abandon_open(id),
            RouterMessage::Located(location_hints) => {
                location_hints.into_iter().for_each(|it| self.location_hints.note(it))
            }
            RouterMessage::Forget { attempt } => self.prepared.forget(&mut self.overlay, attempt),
            RouterMessage::Inspect { .. }
            | RouterMessage::Unanswered { .. }
            | RouterMessage::Relay { .. }
            | RouterMessage::RelayBacklog { .. } => {}
            RouterMessage::GaveUp(migration_attempt) => self.note_given_up(migration_attempt),
            RouterMessage::RightOfWay(right) => self.rights_of_way.grant(right, now.instant),
            RouterMessage::KeepLock { attempt, key } => {
                DocumentKey::from_row(&key.0).into_iter().for_each(|key| self.keep_lock(attempt, &key));
            }
        }
        self.run_woken(store)
    }

    /// Adds the keys of documents that this request is likely to read from the store.
    pub fn foresee(&self, request: &Request, documents: &mut Vec<Vec<u8>>) {
        crate::schedule::foresight::note_uncached(&self.documents, request, documents);
    }

    /// The incarnation of the catalog that has enrolled this group.
    pub fn cluster(&self) -> Option<GroupIncarnation> {
        self.enrolment.cluster()
    }

    pub fn handle_link_closed(&mut self, store: &dyn Store, now: Now, link: LinkId) -> Result<(), StoreError> {
        self.now = now;
        self.routers.close(link);
        self.waiting.cancel_link(&mut self.locks, link);
        self.abort_abandoned();
        self.report_doubts();
        self.run_woken(store)
    }

    pub fn handle_prefetched(&mut self, store: &dyn Store, now: Now, id: PrefetchId) -> Result<(), StoreError> {
        self.now = now;
        if let Some(task) = self.prefetches.end(id).and_then(|ticket| self.waiting.take(&mut self.locks, ticket)) {
            self.run_or_defer(store, task)?;
        }
        self.run_woken(store)
    }

    pub fn handle_timeout(&mut self, store: &dyn Store, now: Now) -> Result<(), StoreError> {
        self.now = now;
        self.linger_until.take_if(|until| *until <= now.instant).inspect(|_| self.outbox.hurry(self.overlay.latest()));
        if now.instant >= self.upkeep_due {
            self.upkeep_due = now.instant + UPKEEP_PERIOD;
            self.load.close_window_if_due(now.instant);
            self.upkeep(store)?;
        }
        if !self.builds.is_empty() && now.instant >= self.builds_due {
            self.builds_due = now.instant + BUILD_PAUSE;
            self.continue_builds(store)?;
        }
        self.continue_sweeps(store)?;
        self.expire_leases();
        self.run_woken(store)?;
        self.review_waiters(store)?;
        self.run_backlog(store)
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let builds = (!self.builds.is_empty()).then_some(self.builds_due);
        let may_run = self.waiting.has_backlog() || self.waiting.windows.first_with_room().is_some();
        let backlog = may_run.then_some(self.now.instant);
        [
            Some(self.upkeep_due),
            backlog,
            builds,
            self.moves.poll_timeout(),
            self.linger_until,
            self.leases.next_expiry(),
            self.waiting.next_review(),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    /// The next entry to propose, if it is worth a sync yet. The longer the caller waits, the more it holds.
    pub fn take_entry(&mut self, now: Now) -> Option<(EntryNumber, Bytes)> {
        let next = self.overlay.next_to_take()?;
        if !self.outbox.is_urgent(next) && next == self.overlay.latest() {
            self.linger_until.get_or_insert(now.instant + LINGER);
            return None;
        }
        self.linger_until = None;
        self.overlay.take_entry().inspect(|&(entry, _)| self.acknowledged.note_proposal(entry, self.timeline.clock()))
    }

    /// Whether a busy document stays locked for as long as the next entry waits.
    pub fn holds_up_others(&self) -> bool {
        self.overlay.next_to_take().is_some_and(|next| next <= self.contended_entry)
    }

    /// The entries up to this one are majority-committed in this term.
    pub fn handle_committed(&mut self, through: EntryNumber) {
        self.acknowledged.note_committed(through);
        self.outbox.handle_committed(through);
    }

    /// They are in the store as well. It may have shown them for some time.
    pub fn handle_applied(&mut self, through: EntryNumber) {
        self.overlay.handle_applied(through);
    }

    /// A check that this primary still leads, which must start after this call.
    pub fn take_confirmation(&mut self) -> Option<Round> {
        self.outbox.start_round()
    }

    pub fn handle_confirmed(&mut self, through: Round) {
        self.outbox.handle_confirmed(through);
        self.waiting.handle_confirmed(through, self.now.instant);
    }

    pub fn poll_prefetch(&mut self) -> Option<Prefetch> {
        self.prefetches.poll()
    }

    pub fn poll_message(&mut self) -> Option<(LinkId, NodeMessage)> {
        let (link, message) = self.outbox.poll()?;
        if let NodeMessage::Reply { id, .. } = message {
            self.waiting.windows.release(link, id);
        }
        Some((link, message))
    }

    /// How much each link has yet to send, of the messages that have been polled. Those that have none may be left out.
    pub fn set_unsent(&mut self, unsent: impl Iterator<Item = (LinkId, usize)>) {
        self.waiting.windows.set_unsent(unsent);
    }

    /// What the backups' wall clocks say.
    pub fn set_peer_clocks(&mut self, peer_clocks: PeerClocks) {
        self.peer_clocks = peer_clocks;
    }

    /// For `$currentDate` and `$$NOW`.
    pub(crate) fn date(&self) -> Timestamp {
        self.peer_clocks.stamp(self.now)
    }

    pub fn cluster_time(&self) -> Timestamp {
        self.timeline.cluster_time(self.now.instant)
    }

    pub(crate) fn tick(&mut self) -> Timestamp {
        self.timeline.tick(&mut self.overlay, self.now)
    }

    /// Comes before any work on what a request holds, so that it can be named if that stops the primary.
    fn show_activity(&self, id: RequestId, request: &Request) {
        let collection = request.collection().and_then(|it| self.collections.known(it.id)).cloned();
        let requester = Some(Requester { id, term: self.term });
        let (kind, requester) = match request {
            Request::Read(_) => ("a read", requester),
            Request::Write(_) => ("a write", requester),
            Request::Transfer(_) | Request::Records(_) => ("a step of a move", requester),
            Request::Definition(DefinitionRequest::Install(_)) => ("a definition", requester),
            // These settle transactions. A successor has no open one, so it repeats none of the work of preparing it.
            Request::Commit(_) => ("a vote or a decision", None),
            _ => ("a request", requester),
        };
        self.config.activity.begin(kind, collection, requester);
    }

    pub(crate) fn run(&mut self, store: &dyn Store, mut task: Task) -> Result<(), StoreError> {
        if matches!(task.request, Request::Read(_) | Request::Write(_))
            && !self.waiting.windows.may_run(task.link, task.arrived)
        {
            self.park(task, Wait::Link(Need::Run));
            return Ok(());
        }
        let check = &mut task.progress.date_check;
        if let Some(wait) = check.advance(&task.request, &mut self.outbox, self.peer_clocks, self.now.instant) {
            self.park(task, wait);
            return Ok(());
        }
        if let Some(end) = self.expiry.rest_before(&task.request, &self.collections, self.now.instant) {
            self.park(task, Wait::Until(end));
            return Ok(());
        }
        self.overlay.take_seen();
        self.show_activity(task.id, &task.request);
        let cached = Cached::for_request(store, &task.request, &mut task.progress.parks);
        let in_memory = cached.as_ref().map_or(store, |cached| cached);
        let effort_before = self.effort;
        let mut outcome = self.metered(|shard, meter| {
            let outcome = shard.serve(store, in_memory, &mut task);
            shard.expiry.charge(&task.request, &shard.collections, meter.read(), shard.now.instant);
            outcome
        });
        if let (Err(Halt::Store(StoreError::Miss)), Some(cached)) = (&outcome, cached) {
            let misses = cached.into_misses();
            task.progress.parks.note(&misses);
            outcome = Err(Wait::Disk(misses).into());
        }
        // One decision can wake thousands, each of which may only find that it must wait again.
        if let Err(Halt::Wait(_)) = outcome {
            self.effort = self.effort.max(effort_before + ROWS_PER_STATEMENT);
        }
        self.effort += self.sessions.take_effort();
        self.config.activity.end();
        self.overlay.mark_boundary();
        self.finish(task, outcome)?;
        self.make_room_among_open();
        Ok(())
    }

    /// Returns the reply, and what it must wait for. `cached` may miss, so it is only for work that can stop at any read.
    fn serve(&mut self, store: &dyn Store, cached: &dyn Store, task: &mut Task) -> Result<(Reply, Gate)> {
        if !self.compile_for(&task.request) {
            return Err(Wait::Until(self.now.instant).into());
        }
        if let Request::Write(write) = &task.request {
            self.give_way(write, task.rank)?;
        }
        let progress = &mut task.progress;
        Ok(match &task.request {
            Request::Undecodable => {
                tracing::error!("a router's request cannot be decoded, and has been refused");
                let message = "a group could not decode this request, which is a bug; please report it";
                return Err(fail(Code::Undecodable, message));
            }
            Request::Read(read) => {
                let page = self.read(cached, read, progress).map_err(Halt::contained)?;
                self.counters.pages += 1;
                let gate = self.gate_on_seen();
                (Reply::Page(page), self.confirmed_if(read.time.is_fresh(), gate))
            }
            Request::Write(write) => match write.scope {
                WriteScope::Alone { id, floor } => {
                    let written = self.write_alone(store, cached, write, id, floor, progress)?;
                    // Whoever has the document next is answered only once this is majority-committed.
                    if progress.first_blocked.is_some() {
                        self.contended_entry = self.overlay.latest();
                    }
                    // An entry that commits proves that we led. An answer without one is as fresh as a read.
                    (Reply::Written(written), self.confirmed_if(!progress.last_statement_logged, self.gate_on_all()))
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
                    let liberties = Liberties { may_refresh, may_share, wants_notice, pins, deferred, rank: task.rank };
                    self.routers.identify(task.link, participation.attempt.router, self.now.instant);
                    let written = self.write_in_transaction(cached, write, participation, snapshot, age, liberties);
                    self.open.get_mut(participation.attempt).into_iter().for_each(|open| open.link = Some(task.link));
                    self.open.recount(participation.attempt);
                    (Reply::Written(written.map_err(Halt::contained)?), self.gate_on_seen())
                }
            },
            Request::Commit(request) => self.serve_commit(store, cached, request, progress)?,
            Request::Ledger(request) => self.serve_ledger(store, request, progress)?,
            Request::Definition(request) => self.serve_definition(store, request, progress)?,
            Request::Global(request) => self.serve_global(store, request)?,
            Request::Cluster(request) => self.serve_cluster(store, request)?,
            Request::Transfer(transfer) => self.transfer(store, transfer, progress)?,
            Request::Records(request) => self.serve_records(store, request)?,
        })
    }

    fn serve_commit(
        &mut self,
        store: &dyn Store,
        cached: &dyn Store,
        request: &CommitRequest,
        progress: &mut Progress,
    ) -> Result<(Reply, Gate)> {
        Ok(match request {
            CommitRequest::Refresh(request::Refresh { participation, snapshot }) => {
                self.held_for(participation).map_err(aborted)?;
                self.timeline.read_at(&mut self.overlay, self.now, *snapshot);
                self.check_guards_at(store, participation.attempt, *snapshot)?;
                (Reply::Done, self.gate_on_seen())
            }
            CommitRequest::Prepare(prepare) => {
                let vote = self.vote(store, prepare)?;
                if matches!(vote, Vote::Refused { .. }) && prepare.groups.len() > 1 {
                    self.note_veto(store, prepare.participation.id)?;
                }
                if prepare.contended {
                    self.contended_entry = self.overlay.latest();
                }
                let unreplicated = matches!(vote, Vote::Prepared { .. }) && !Rule::ReplicatePrepare.holds();
                (Reply::Vote(vote), if unreplicated { Gate::default() } else { self.gate_on_all() })
            }
            CommitRequest::Claim(claim) if !claim.insists && self.is_short_of_room() || !self.has_room_to_rule() => {
                (Reply::Done, Gate::default())
            }
            CommitRequest::Claim(claim) => {
                let claim_results = self.claim_replicas.rule(cached, &mut self.overlay, claim)?;
                if claim.is_contended {
                    self.contended_entry = self.overlay.latest();
                }
                (Reply::ClaimResults(claim_results), self.gate_on_all())
            }
            CommitRequest::Poll(request::Poll { id, attempt }) => {
                (Reply::Vote(self.poll(store, *id, *attempt)?), self.gate_on_all())
            }
            CommitRequest::PollWithout(request::PollWithout { id, attempt, lost }) => {
                self.bereave(*attempt, lost);
                (Reply::Vote(self.poll(store, *id, Some(*attempt))?), self.gate_on_all())
            }
            CommitRequest::Precommit(request::Precommit { id, attempt, lost, precommit_record, time }) => {
                self.precommit(*attempt, lost, *precommit_record);
                self.acknowledged.foretell(*time);
                // A successor starts from the ceiling.
                self.timeline.cover(&mut self.overlay, self.now, *time);
                if self.prepared.get(*attempt).is_some_and(|prepared| prepared.is_contended) {
                    self.contended_entry = self.overlay.latest();
                }
                (Reply::Vote(self.poll(store, *id, Some(*attempt))?), self.gate_on_all())
            }
            CommitRequest::Decide(request::Decide { attempt, .. })
                if let Some(vote) = self.in_doubt_after_loss_vote(*attempt) =>
            {
                (Reply::Vote(vote), self.gate_on_all())
            }
            CommitRequest::DecideWithout(request::DecideWithout { attempt, lost, .. })
                if let Some(Vote::InDoubtAfterLoss(in_doubt_after_loss)) = self.in_doubt_after_loss_vote(*attempt)
                    && in_doubt_after_loss.lost != *lost =>
            {
                (Reply::Vote(Vote::InDoubtAfterLoss(in_doubt_after_loss)), self.gate_on_all())
            }
            CommitRequest::Decide(request::Decide { attempt, decision })
            | CommitRequest::DecideWithout(request::DecideWithout { attempt, decision: Some(decision), .. }) => {
                if self.in_doubt_after_loss_vote(*attempt).is_some() {
                    self.note_guessed_time(*attempt, *decision);
                }
                let known = self.decide(store, *attempt, *decision, progress)?;
                (Reply::Done, self.confirmed_if(!known, Gate { patient: true, ..self.gate_on_all() }))
            }
            CommitRequest::DecideWithout(request::DecideWithout { attempt, decision: None, .. }) => {
                let known = self.abstain(store, *attempt, progress)?;
                (Reply::Done, self.confirmed_if(!known, Gate { patient: true, ..self.gate_on_all() }))
            }
            CommitRequest::Release(request::Release { attempt, floor }) => {
                self.surrender_lease(*attempt, *floor);
                self.abort_open(*attempt, AbortReason::Released);
                (Reply::Done, Gate::default())
            }
        })
    }

    fn serve_ledger(
        &mut self,
        store: &dyn Store,
        request: &LedgerRequest,
        progress: &mut Progress,
    ) -> Result<(Reply, Gate)> {
        Ok(match request {
            LedgerRequest::Look(request::Look(id)) => {
                (Reply::Glimpse(self.glimpse(store, *id)?), self.confirmed_if(true, self.gate_on_all()))
            }
            LedgerRequest::Namesakes(request::Namesakes(session)) => {
                (Reply::Namesakes(self.namesakes(store, *session)?), self.confirmed_if(true, self.gate_on_all()))
            }
            LedgerRequest::HasVetoed(request::HasVetoed(id)) => {
                (Reply::Vetoed(self.sessions.has_vetoed(self.overlay.view(store), *id)?), self.gate_on_all())
            }
            LedgerRequest::FetchClaims(request::FetchClaims(session)) => (
                Reply::Claims(claims_of(self.overlay.view(store), *session)?),
                self.confirmed_if(true, self.gate_on_all()),
            ),
            LedgerRequest::Recall(request::Recall { id, statement, collection }) => {
                (Reply::Receipt(self.recall(store, *id, *statement, *collection)?), self.gate_on_all())
            }
            LedgerRequest::ListReceipts(request::ListReceipts { id, first, end }) => {
                (self.list_receipts(store, *id, *first..*end)?, self.confirmed_if(true, self.gate_on_all()))
            }
            LedgerRequest::ListSessions(request::ListSessions { from, name }) => {
                let page = self.list_sessions(store, *from, *name, progress)?;
                (Reply::Sessions(page), self.confirmed_if(true, self.gate_on_all()))
            }
            LedgerRequest::AdoptSessions(request::AdoptSessions(sessions)) => {
                self.for_each_session(sessions, progress, |shard, session| shard.adopt_session(store, session))?;
                (Reply::Done, self.gate_on_all())
            }
            LedgerRequest::ListExpired(request::ListExpired { from, only_unpublished }) => {
                (self.list_expired(store, *from, *only_unpublished)?, self.confirmed_if(true, self.gate_on_all()))
            }
            LedgerRequest::BarExpired(request::BarExpired(ids)) => {
                self.bar_expired(store, ids, progress)?;
                (Reply::Done, self.gate_on_all())
            }
            LedgerRequest::NotePublished(request::NotePublished(ids)) => {
                self.note_published(store, ids)?;
                (Reply::Done, self.gate_on_all())
            }
        })
    }

    fn serve_definition(
        &mut self,
        store: &dyn Store,
        request: &DefinitionRequest,
        progress: &mut Progress,
    ) -> Result<(Reply, Gate)> {
        Ok(match request {
            DefinitionRequest::Install(install) => {
                (Reply::Placement(self.install(store, install)?), self.gate_on_all())
            }
            DefinitionRequest::FetchCopy(request::FetchCopy { name, known }) => {
                (Reply::Copy(self.fetch_copy(store, *name, *known)?), self.gate_on_all())
            }
            DefinitionRequest::Probe(probe) => {
                (Reply::Occupancy(self.probe(store, probe)?, self.term), self.confirmed_if(true, self.gate_on_all()))
            }
            DefinitionRequest::DropAllBut(request::DropAllBut(survivors)) => {
                self.drop_all_but(survivors)?;
                (Reply::Done, self.gate_on_all())
            }
            DefinitionRequest::LastCollection(_) => {
                (Reply::LastCollection(self.collections.last_id()), self.confirmed_if(true, self.gate_on_all()))
            }
            DefinitionRequest::Measure(request::Measure(id)) => {
                (Reply::Footprint(self.measure(store, *id)?), self.confirmed_if(true, self.gate_on_all()))
            }
            DefinitionRequest::TallyNow(request::TallyNow(collection)) => {
                let id = self.collections.routed(&self.overlay, *collection)?.id();
                self.keep_growth();
                self.await_whole_commits(id, *progress.arrival_time.get_or_insert(self.timeline.clock()))?;
                (Reply::Footprint(self.measure(store, id)?), self.confirmed_if(true, self.gate_on_all()))
            }
            DefinitionRequest::TallyAt(request::TallyAt { collection, time }) => {
                let id = self.collections.routed(&self.overlay, *collection)?.id();
                self.timeline.read_at(&mut self.overlay, self.now, *time);
                self.await_whole_commits(id, *time)?;
                let footprint = Footprint { tally: self.tally_at(id, *time)?, ..self.measure(store, id)? };
                (Reply::Footprint(footprint), self.confirmed_if(true, self.gate_on_all()))
            }
            DefinitionRequest::AwaitIndex(request::AwaitIndex { collection, index }) => {
                self.await_index(*collection, *index)?;
                (Reply::Done, self.gate_on_all())
            }
        })
    }

    fn serve_global(&mut self, store: &dyn Store, request: &GlobalRequest) -> Result<(Reply, Gate)> {
        Ok(match request {
            GlobalRequest::Post(post) => {
                let collection = self.collections.routed(&self.overlay, post.collection)?;
                self.check_not_closed()?;
                if self.disk_full {
                    return Err(disk_full());
                }
                index_shard::post(
                    &mut self.overlay,
                    store,
                    &collection,
                    &post.postings,
                    self.newcomers.at(self.now.instant),
                )?;
                let irregular = post.postings.iter().filter(|posting| posting.entry.is_none());
                for global in irregular.filter_map(|posting| collection.global_index_stored_as(posting.stored_as)) {
                    self.traffic.note_irregular(&collection, global);
                }
                self.effort += post.postings.len();
                (Reply::Done, if Rule::ReplicatePosting.holds() { self.gate_on_all() } else { Gate::default() })
            }
            GlobalRequest::Lookup(lookup) => {
                let collection = self.collections.routed(&self.overlay, lookup.collection)?;
                self.check_not_closed()?;
                let global = collection.global_index(lookup.generation);
                let global = global.ok_or_else(|| fail(Code::IndexNotFound, "there is no such global index"))?;
                let (floor, is_fresh) = (lookup.time.floor(), lookup.time.is_fresh());
                let time = if is_fresh { floor.max(self.now.wall).max(self.timeline.clock()) } else { floor };
                if Rule::LookupRaisesClock.holds() {
                    self.timeline.read_at(&mut self.overlay, self.now, time);
                }
                let entries = index_shard::look_up(
                    self.overlay.view(store),
                    global.stored_as,
                    lookup,
                    time,
                    self.newcomers.at(self.now.instant),
                )?;
                self.traffic.note_lookup(&collection, global, lookup.spares, entries.is_none());
                let gate = self.gate_on_seen();
                (Reply::Entries(entries), self.confirmed_if(is_fresh && Rule::ConfirmIndexShard.holds(), gate))
            }
            GlobalRequest::TakeIndexTraffic(_) => {
                (Reply::IndexTraffic(self.traffic.take(&self.collections)), Gate::default())
            }
            GlobalRequest::Whereabouts(request::Whereabouts(key)) => {
                (Reply::Whereabouts(self.location_hints.whereabouts(*key)), Gate::default())
            }
        })
    }

    fn serve_cluster(&mut self, store: &dyn Store, request: &ClusterRequest) -> Result<(Reply, Gate)> {
        Ok(match request {
            ClusterRequest::Restores(request::Restores(at_least)) => {
                let count = crate::data::restores::raise(store, &mut self.overlay, *at_least)?;
                (Reply::Restores(count), self.confirmed_if(true, self.gate_on_all()))
            }
            ClusterRequest::ChooseEpoch(request::ChooseEpoch { floor }) => {
                let began = self.tick().max(*floor).after(EPOCH_LEAD);
                self.epoch.join(&mut self.overlay, &mut self.timeline, self.now, began);
                (Reply::Done, self.gate_on_all())
            }
            ClusterRequest::JoinEpoch(request::JoinEpoch(began)) => {
                self.epoch.join(&mut self.overlay, &mut self.timeline, self.now, *began);
                (Reply::Done, self.gate_on_all())
            }
            ClusterRequest::WriteOff(request::WriteOff { lost, group_incarnation }) => {
                (Reply::ParticipantLists(self.write_off(*lost, *group_incarnation)), self.gate_on_all())
            }
            ClusterRequest::Enrol(request::Enrol(cluster)) => {
                self.enrolment.enrol(&mut self.overlay, *cluster)?;
                (Reply::Done, self.gate_on_all())
            }
            ClusterRequest::FreshnessProbe(_) => {
                (Reply::Acknowledged(self.acknowledged.bound()), self.confirmed_if(true, Gate::default()))
            }
            ClusterRequest::ReadWallClock(_) => {
                (Reply::WallClock(self.peer_clocks.surely_past(self.now)), Gate::default())
            }
            ClusterRequest::Date(_) => (Reply::Date(self.peer_clocks.median(self.now)), Gate::default()),
        })
    }

    pub(crate) fn finish(&mut self, task: Task, outcome: Result<(Reply, Gate)>) -> Result<(), StoreError> {
        let (result, gate) = match outcome {
            Ok((reply, gate)) => (Ok(reply), gate),
            Err(Halt::Fail(failure @ (Failure::Overloaded | Failure::Congested | Failure::UnknownCollection))) => {
                (Err(failure), Gate::default())
            }
            Err(Halt::Fail(failure)) => (Err(failure), self.gate_on_all()),
            Err(Halt::Store(error)) => return Err(error),
            Err(Halt::Wait(wait)) => {
                self.park(task, wait);
                return Ok(());
            }
        };
        let bytes = encoded_size(&result);
        let result = check_size(bytes).map_err(Failure::Error).and(result);
        let is_page = matches!(result, Ok(Reply::Page(_)));
        if is_page && !self.waiting.windows.admit_page(task.link, task.arrived, bytes, task.progress.dropped_pages) {
            let progress = Progress { dropped_pages: task.progress.dropped_pages + 1, ..Progress::default() };
            self.park(Task { progress, ..task }, Wait::Link(Need::LargePage));
            return Ok(());
        }
        self.waiting.windows.hold(task.link, task.id, bytes, is_page);
        let reply = NodeMessage::Reply { id: task.id, clock: self.timeline.clock(), epoch: self.epoch.began(), result };
        self.outbox.send(task.link, reply, self.epoch.hold_back(gate));
        Ok(())
    }

    pub(crate) fn gate_on_seen(&self) -> Gate {
        Gate {
            entry: if Rule::HideOverlay.holds() { self.overlay.take_seen() } else { EntryNumber::NONE },
            ..Gate::default()
        }
    }

    pub(crate) fn gate_on_all(&self) -> Gate {
        Gate { entry: self.overlay.latest(), ..Gate::default() }
    }

    pub(crate) fn confirmed_if(&mut self, needed: bool, gate: Gate) -> Gate {
        if needed && Rule::ConfirmLeadership.holds() {
            Gate { round: self.outbox.request_round(), ..gate }
        } else {
            gate
        }
    }
}
