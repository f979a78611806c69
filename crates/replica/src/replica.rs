//! The replica's state, and the calls that drive it. Each protocol adds its own methods in its own module.

use std::time::Duration;

use raft::{Raft, StateRole};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use waybill_protocol::{ClockPeers, Instant, LogIndex, MemberId, Membership, Now, PeerClocks, Term};
use waybill_storage::{Log, LogConfig, LogFiles, LogPosition, MarkFile, ReplicaStore};

use crate::apply::Applier;
use crate::confirm::Confirmations;
use crate::consensus::{RaftStorage, start_raft};
use crate::delays::Delays;
use crate::disk_generation::Claim;
use crate::donor::Donation;
use crate::doubt::Doubt;
use crate::echo::Echoes;
use crate::election::ElectionTimer;
use crate::gate::Gate;
use crate::handover::Handover;
use crate::membership::Replacing;
use crate::message::{Body, Incarnation, PeerMessage};
use crate::peers::{Outbox, Peer};
use crate::processor::Processor;
use crate::replication::{Following, Leading};
use crate::resize::Size;
use crate::resync::Resync;
use crate::room::Room;
use crate::rot::RotTimers;
use crate::silence::Silence;
use crate::sync::Syncer;
use crate::{Counters, Relayed, ReplicaConfig};

/// After each batch of `handle_*` calls: `advance`, then `propose` and `confirm` as needed, then `flush`, and drain
/// `poll_message` and `poll_job`.
pub struct Replica<S, F: LogFiles, M> {
    pub(crate) config: ReplicaConfig,
    /// The time of the latest input.
    pub(crate) now: Instant,
    /// Replicas only carry wall clocks between their nodes, and decide nothing by them.
    /// Read together, which `now` and the wall clock need not be.
    pub(crate) clocks: Now,
    pub(crate) clock_peers: ClockPeers<MemberId>,
    pub(crate) random: SmallRng,
    pub(crate) incarnation: Incarnation,
    pub(crate) store: S,
    pub(crate) mark: M,
    /// Owns the log.
    pub(crate) raft: Raft<RaftStorage<F>>,

    pub(crate) gate: Gate,
    pub(crate) claim: Claim,
    pub(crate) doubt: Option<Doubt>,
    pub(crate) may_have_remnants: bool,
    pub(crate) disputed_until: Instant,
    pub(crate) replacing: Replacing,
    pub(crate) size: Size,
    pub(crate) peers: Vec<Peer>,
    pub(crate) outbox: Outbox,
    pub(crate) syncer: Syncer,
    pub(crate) applier: Applier,
    pub(crate) election: ElectionTimer,
    pub(crate) silence: Silence,
    pub(crate) echoes: Echoes,
    pub(crate) delays: Delays,
    pub(crate) processor: Processor,
    pub(crate) following: Following,
    /// The most that every member has been known to hold, under any primary. No answer rests on it, since disks can go back.
    pub(crate) last_level: Option<waybill_protocol::LogIndex>,
    pub(crate) last_level_rose_at: Instant,
    pub(crate) leading: Option<Leading>,
    pub(crate) confirmations: Confirmations,
    pub(crate) handover: Handover,
    pub(crate) resync: Resync,
    pub(crate) room: Room,
    pub(crate) rot_timers: RotTimers,
    pub(crate) donation: Option<Donation>,

    next_tick: Instant,
    /// While it times echoes, it also asks to run then. A member that stalls from each tick until the next misses no other timer.
    check_in_due: Option<Instant>,
    pub(crate) counters: Counters,
    pub(crate) events: crate::events::Events,
    fatal: Option<Fatal>,
}

/// The node cannot go on safely. The driver must drop it; a restart recovers from what the disk holds.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct Fatal(pub String);

const SEGMENT_BYTES_MIN: u64 = 512;
const SEGMENT_BYTES_MAX: u64 = 8 << 20;

impl<S: ReplicaStore, F: LogFiles, M: MarkFile> Replica<S, F, M> {
    pub fn open(mut config: ReplicaConfig, store: S, files: F, mark: M, now: Instant) -> Result<Self, Fatal> {
        let given = config.addresses.len();
        if !(Membership::FOUNDERS..=Membership::SIZE_MAX).contains(&given)
            || !(1..=given as u64).contains(&config.member.0)
        {
            return Err(Fatal(format!("member {} is not one of a group at {:?}", config.member, config.addresses)));
        }
        config.bootstrap &= Size::AS_FOUNDED.votes(config.member);
        let mut random = SmallRng::seed_from_u64(config.seed);
        let stored = store.applied();
        let applied = stored.clone().unwrap_or_default();
        let log_config = LogConfig {
            segment_bytes: (config.log_retention_bytes / 4).clamp(SEGMENT_BYTES_MIN, SEGMENT_BYTES_MAX),
            cache_bytes: config.entry_cache_bytes,
            salt: random.random(),
        };
        let (log, found) = Log::open(files, log_config, applied).map_err(|error| Fatal(error.to_string()))?;
        let others = Size::AS_FOUNDED.members().filter(move |member| *member != config.member);
        let mut replica = Self {
            now,
            clocks: Now::default(),
            clock_peers: ClockPeers::default(),
            incarnation: Incarnation(random.random()),
            store,
            mark,
            raft: start_raft(&config, log)?,
            gate: Gate::Closed { lost: None },
            claim: Claim::default(),
            doubt: None,
            may_have_remnants: true,
            disputed_until: now,
            replacing: Replacing::default(),
            size: Size::AS_FOUNDED,
            echoes: Echoes::new(others.clone(), config.heartbeat),
            delays: Delays::default(),
            peers: others.map(|member| Peer::new(member, random.random())).collect(),
            outbox: Outbox::default(),
            syncer: Syncer::default(),
            applier: Applier::default(),
            election: ElectionTimer::default(),
            silence: Silence::new(config.election_timeout),
            processor: Processor::default(),
            following: Following::default(),
            last_level: None,
            last_level_rose_at: now,
            leading: None,
            confirmations: Confirmations::default(),
            handover: Handover::default(),
            resync: Resync::default(),
            room: Room::default(),
            rot_timers: RotTimers::new(now),
            donation: None,
            next_tick: now,
            check_in_due: None,
            counters: Counters::default(),
            events: Default::default(),
            fatal: None,
            random,
            config,
        };
        let is_log_damaged = matches!(found, waybill_storage::Found::Damaged(_));
        replica.examine_disk(found)?;
        if is_log_damaged {
            replica.keep_remnants(applied.index);
        }
        if stored.is_ok() {
            replica.examine_store()?;
        }
        replica.claim_disk_generation();
        replica.recall_membership();
        let stored = stored.and_then(|applied| replica.check_store_is_not_given_up(applied));
        replica.adopt_store(stored.clone().unwrap_or_default());
        match stored {
            Ok(_) => replica.load_membership(),
            Err(error) => replica.handle_store_error(error),
        }
        Ok(replica)
    }

    /// Returns what the message carried for a router or from one, if anything.
    pub fn handle_message(&mut self, now: Instant, message: PeerMessage) -> Option<Relayed> {
        self.now = now;
        self.stop_if_machine_is_restored();
        let from = self.admit(&message)?;
        if self.doubt.is_some() && !message.body.is_about_membership() {
            self.handle_in_doubt(message);
            return None;
        }
        if let Body::Echo { round } = message.body {
            self.clock_peers.note_answer(from, round);
        }
        let theirs = Now { instant: Instant(message.uptime), wall: message.wall };
        if from.0 <= self.group_size() as u64 {
            self.clock_peers.hear_both_clocks(now, from, theirs, message.sender.0);
        }
        // A node that has been replaced, or is applying, goes by the same number as the member.
        let is_from_member = !message.body.is_about_membership();
        let mut relayed = None;
        match message.body {
            Body::Probe { nonce } => self.handle_probe(from, message.sender, nonce),
            Body::Report { addresses, .. } | Body::Outranked { addresses, .. }
                if self.has_strayed(from, &addresses) =>
            {
                self.stop_straying(&addresses)
            }
            Body::Report { nonce, report, disk_generations, .. } => {
                if self.may_heed(from, report, &disk_generations) {
                    self.note_disk_generations(&disk_generations);
                    self.handle_report(from, message.sender, nonce, report);
                }
            }
            Body::Outranked { rival, addresses } if self.must_apply_again(rival, &addresses) => {
                self.replacing.is_applicant = true
            }
            Body::Outranked { rival, .. } => self.handle_outranked(from, rival),
            Body::Append(append) => self.handle_append(from, append),
            Body::Appended { term, through } => self.handle_appended(from, term, through),
            Body::Mismatch { term, rejected, hint } => self.handle_mismatch(from, term, rejected, hint),
            Body::Heartbeat(heartbeat) => self.handle_heartbeat(from, heartbeat),
            Body::HeartbeatReply { term, health } => self.handle_heartbeat_reply(from, term, health),
            Body::Confirm { term, round } => self.handle_confirm(from, term, round),
            Body::Confirmed { term, round } => self.handle_confirmed(from, term, round),
            Body::RequestEcho { round } => self.send(from, Body::Echo { round }),
            Body::Echo { round } => self.echoes.handle_echo(now, from, round),
            Body::RequestDelay => self.handle_delay_request(from),
            Body::Delay(delay) => self.handle_delay(from, delay),
            Body::Relay { tunnel, message } => relayed = self.handle_relay(from, tunnel, message),
            Body::RequestVote { term, end, campaign } => self.handle_vote_request(from, term, end, campaign),
            Body::Vote { term, pre_vote, granted } => self.handle_vote(from, term, pre_vote, granted),
            Body::TakeOver { term } => self.handle_take_over(from, term),
            Body::Membership(membership) => self.hear_of_membership(membership),
            Body::Apply(application) => {
                self.introduce(from, &application);
                self.handle_application(from, message.disk_generation, application)
            }
            Body::Invite(_) if self.was_added_before(message.membership_version) => {}
            Body::Invite(invitation) => self.handle_invitation(invitation),
            Body::Refusal { application, reason, voids } => self.handle_refusal(&application, reason, voids),
            Body::Farewell(membership) => self.handle_farewell(from, membership),
            Body::Dismissal { version } => self.handle_dismissal(from, version),
            Body::Pin(index) => self.handle_pin(from, index),
            Body::RequestCheckpoint { at_least, committed } => {
                self.handle_checkpoint_request(from, at_least, committed)
            }
            // It is no progress: the donor's disk may hang. One that is only slow keeps its checkpoint until its turn comes again.
            Body::PreparingCheckpoint => {}
            Body::Offer(offer) => self.handle_offer(from, offer),
            Body::NoCheckpoint { checkpoint } => self.handle_no_checkpoint(from, checkpoint),
            Body::Fetch { chunk, length, staged } => self.handle_fetch(from, chunk, length, staged),
            Body::Chunk { chunk, checksum, bytes } => self.handle_chunk(from, chunk, checksum, bytes),
            Body::RequestAssurance { nonce, term, at_least } => {
                self.handle_assurance_request(from, nonce, term, at_least)
            }
            Body::Assurance { nonce } => self.handle_assurance(from, nonce),
            Body::Strain { is_strained } => self.resync.hear_verdict(now, is_strained),
        }
        if is_from_member {
            self.silence.hear(now, from, self.raft.leader_id == from.0);
        }
        relayed
    }

    /// Runs the timers that are due, and applies a slice of what is majority-committed.
    pub fn advance(&mut self, now: Instant) {
        self.now = now;
        if self.fatal.is_some() {
            return;
        }
        let committed = self.majority_committed();
        self.leading.iter_mut().for_each(|leading| leading.commit_times.note_committed(now, committed));
        let check_in = self.check_in_due.take_if(|due| *due <= now);
        if let Some(due) = check_in {
            self.echoes.note_check_in(now - due);
        }
        if now >= self.next_tick {
            let overdue = now - self.next_tick;
            self.excuse_own_stall(overdue);
            self.next_tick = now + self.config.heartbeat;
            self.tick(check_in.map_or(overdue, |due| now - due));
            self.check_in_due = self.is_timing_echoes().then(|| now + self.echoes.check_in_after());
        }
        if self.gate.is_open() {
            self.apply_committed();
            self.heed_complaints();
            self.campaign_if_due();
            self.confirm_again_if_due();
            self.fetch_chunks();
        }
    }

    fn tick(&mut self, overdue: Duration) {
        self.tend_doubt();
        self.note_level();
        self.settle_remnants();
        self.probe_peers();
        self.ask_to_be_named();
        self.syncer.tick(self.config.heartbeat);
        if self.gate.is_open() {
            self.applier.tick(self.config.heartbeat, self.majority_committed());
            self.request_echoes(overdue);
            self.send_heartbeats();
            self.compare_delays();
            self.tend_size();
            self.tend_handover();
            self.report_strain();
            self.tend_resync();
            self.tend_donation();
            self.guard_against_rot();
            self.trim_log();
            self.note_lag();
            self.store_known_commit();
        }
    }

    /// Turns all that has happened into messages and at most one job.
    pub fn flush(&mut self) -> Result<(), Fatal> {
        self.stop_if_machine_is_restored();
        self.send_delayed_if_due();
        self.start_sync();
        self.fatal.clone().map_or(Ok(()), Err)
    }

    /// When `advance` and `flush` are next due.
    pub fn poll_timeout(&self) -> Instant {
        if !self.gate.is_open() {
            return self.next_tick;
        }
        let deadlines = [
            self.check_in_due,
            self.apply_at(),
            self.leading.is_none().then_some(self.election.deadline),
            self.silence.verdict_due(MemberId(self.raft.leader_id)),
            self.leading.as_ref().and_then(Leading::delayed_until),
            self.confirmations.resend_at,
            self.resync.next_fetch(),
        ];
        deadlines.into_iter().flatten().fold(self.next_tick, Instant::min)
    }

    /// For the messages that it sends from now on.
    pub fn set_clocks(&mut self, now: Now) {
        self.clocks = now;
    }

    /// What the other members' wall clocks say. A primary has heard from at least one.
    pub fn peer_clocks(&self) -> PeerClocks {
        self.clock_peers.peer_clocks()
    }

    pub fn term(&self) -> Term {
        Term(self.raft.term)
    }

    /// Elected, and has applied an entry of its own term, so its store holds all that earlier primaries committed.
    pub fn is_primary(&self) -> bool {
        self.leading.is_some() && self.applier.applied.term == self.term()
    }

    /// Another member that leads this term, or this one if `is_primary`.
    pub fn primary(&self) -> Option<MemberId> {
        let known = self.raft.leader_id != raft::INVALID_ID && (self.leading.is_none() || self.is_primary());
        known.then_some(MemberId(self.raft.leader_id))
    }

    pub fn applied(&self) -> LogIndex {
        self.applier.applied.index
    }

    pub fn store(&self) -> &S {
        &self.store
    }

    /// Takes the settings that may change while it runs.
    pub fn tune(&mut self, config: &ReplicaConfig) {
        self.config.log_retention_bytes = config.log_retention_bytes;
        self.config.log_extension_bytes = config.log_extension_bytes;
        self.config.disk_reserve_bytes = config.disk_reserve_bytes;
        self.config.resync_bytes_per_second = config.resync_bytes_per_second;
    }

    pub fn require_format(&mut self, version: u32) {
        self.config.required_format = version;
    }

    pub fn store_mut(&mut self) -> &mut S {
        &mut self.store
    }

    pub(crate) fn log(&self) -> &Log<F> {
        &self.raft.store().log
    }

    pub(crate) fn log_mut(&mut self) -> &mut Log<F> {
        &mut self.raft.mut_store().log
    }

    pub(crate) fn log_holds(&self, position: LogPosition) -> bool {
        self.log().term(position.index) == Some(position.term)
    }

    pub fn majority_committed(&self) -> LogIndex {
        LogIndex(self.raft.raft_log.committed)
    }

    pub(crate) fn last_committed(&self) -> LogPosition {
        let (index, term) = self.raft.raft_log.commit_info();
        LogPosition { term: Term(term), index: LogIndex(index) }
    }

    pub(crate) fn role(&self) -> StateRole {
        self.raft.state
    }

    pub(crate) fn election_timeouts(&self, factor: f64) -> Duration {
        self.config.election_timeout.mul_f64(factor)
    }

    pub(crate) fn stop(&mut self, reason: String) {
        self.fatal.get_or_insert(Fatal(reason));
    }

    pub(crate) fn has_stopped(&self) -> bool {
        self.fatal.is_some()
    }
}
