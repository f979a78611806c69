//! The seam with raft-rs: the log as it sees it, and the one place where its output is collected.
//!
//! It is never ticked, so its own random timeouts decide nothing. It never sees a snapshot or an entry that changes its voters,
//! and never parses bytes from the network.

use std::cell::Cell;

use bytes::Bytes;
use raft::eraftpb::{ConfState, Entry, HardState, Message, MessageType, Snapshot};
use raft::{GetEntriesContext, Raft, RaftState, StateRole, Storage, StorageError};
use waybill_protocol::{LogIndex, MemberId, Rule, Term};
use waybill_storage::{Log, LogFiles, LogPosition, MarkFile, ReplicaStore, Standing};

use crate::given_up::ERA_BY_CLOCK_MAX;
use crate::message::{Append, Body, Campaign};
use crate::resize::Size;
use crate::{Fatal, Replica, ReplicaConfig};

pub(crate) struct RaftStorage<F> {
    pub(crate) log: Log<F>,
    members: ConfState,
    /// Read back for secondaries during the present step.
    read_bytes: Cell<usize>,
}

/// A secondary that is catching up is sent about this much for each acknowledgement, so that clients are not kept waiting.
const STEP_READ_BYTES_MAX: usize = 1 << 20;
/// More elections than a group could hold in a century.
const TERM_LEAP_MAX: u64 = 1 << 36;
const MESSAGE_BYTES_MAX: u64 = 128 << 10;
const MESSAGES_IN_FLIGHT_MAX: usize = 64;

pub(crate) fn start_raft<F: LogFiles>(config: &ReplicaConfig, log: Log<F>) -> Result<Raft<RaftStorage<F>>, Fatal> {
    let settings = raft::Config {
        id: config.member.0,
        pre_vote: true,
        check_quorum: true,
        skip_bcast_commit: true,
        max_size_per_msg: MESSAGE_BYTES_MAX,
        max_inflight_msgs: MESSAGES_IN_FLIGHT_MAX,
        ..raft::Config::default()
    };
    let members =
        ConfState { voters: Size::AS_FOUNDED.members().map(|member| member.0).collect(), ..ConfState::default() };
    let logger = slog::Logger::root(slog::Discard, slog::o!());
    Raft::new(&settings, RaftStorage { log, members, read_bytes: Cell::new(0) }, &logger)
        .map_err(|error| Fatal(format!("consensus: {error}")))
}

pub(crate) fn raft_message(kind: MessageType, from: MemberId, term: Term) -> Message {
    Message { msg_type: kind, from: from.0, term: term.0, ..Message::default() }
}

/// It names another member, and yet comes from this one.
fn is_local(message: &Message) -> bool {
    message.msg_type == MessageType::MsgTransferLeader
}

impl<S: ReplicaStore, F: LogFiles, M: MarkFile> Replica<S, F, M> {
    pub(crate) fn step(&mut self, message: Message) {
        // raft-rs takes a message with no term for one of its own member's.
        if message.term == 0 && self.peers.iter().any(|peer| peer.member.0 == message.from) && !is_local(&message) {
            return;
        }
        if !self.is_believable(Term(message.term)) {
            return;
        }
        // It would otherwise read unapplied entries back before a campaign, looking for changes of membership.
        self.raft.raft_log.applied = self.raft.raft_log.committed;
        self.raft.store().read_bytes.set(0);
        // The only error is a dropped proposal, which `may_propose` rules out.
        self.raft.step(message).expect("raft-rs accepts the message");
        self.absorb();
    }

    /// Secondaries otherwise hear of a commit only with the next entry or heartbeat.
    pub fn announce_commit(&mut self) {
        self.hurry_next_entry();
        if self.is_primary() {
            self.raft.store().read_bytes.set(0);
            self.raft.bcast_append();
            self.absorb();
        }
    }

    /// One message with the highest term that decodes would otherwise leave the group unable ever to elect again.
    pub(crate) fn is_believable(&self, term: Term) -> bool {
        term.0.saturating_sub(self.raft.term.max(ERA_BY_CLOCK_MAX)) <= TERM_LEAP_MAX
    }

    /// Moves new entries and promises into the log, and then the messages that may rest on them to the outbox.
    pub(crate) fn absorb(&mut self) {
        let unstable = &mut self.raft.raft_log.unstable;
        let entries = std::mem::take(&mut unstable.entries);
        (unstable.offset, unstable.entries_size) = (unstable.offset + entries.len() as u64, 0);
        if let Some(first) = entries.first() {
            self.count_rollback(LogIndex(first.index));
        }
        for entry in entries {
            self.syncer.note_entry(&entry.data);
            self.log_mut().append(LogPosition { term: Term(entry.term), index: LogIndex(entry.index) }, entry.data);
        }
        let vote = Some(MemberId(self.raft.vote)).filter(|vote| vote.0 != raft::INVALID_ID);
        let standing = Standing { term: self.term(), vote, ..self.log().standing() };
        self.log_mut().set_standing(standing);
        if !Rule::SyncBeforeAcknowledging.holds() {
            let end = self.log().end();
            self.raft.on_persist_entries(end.index.0, end.term.0);
        }

        match (self.role() == StateRole::Leader, self.leading.is_some()) {
            (true, false) => self.begin_leading(),
            (false, true) => self.end_leading(),
            _ => {}
        }
        let mut messages = std::mem::take(&mut self.raft.msgs);
        for message in messages.drain(..) {
            self.send_raft_message(message);
        }
        self.raft.msgs = messages;
    }

    fn send_raft_message(&mut self, mut message: Message) {
        let (to, term) = (MemberId(message.to), Term(message.term));
        let position = |index| LogPosition { term: Term(message.log_term), index: LogIndex(index) };
        let granted = !message.reject;
        match message.msg_type {
            MessageType::MsgAppend => {
                let (previous, commit) = (position(message.index), LogIndex(message.commit));
                let entries = message.take_entries().into_iter().map(|entry| (Term(entry.term), entry.data)).collect();
                self.send_append(to, Append { term, previous, entries, commit });
            }
            MessageType::MsgAppendResponse if message.reject => {
                let (rejected, hint) = (LogIndex(message.index), position(message.reject_hint));
                self.send_once_durable(to, Body::Mismatch { term, rejected, hint });
            }
            MessageType::MsgAppendResponse => {
                let index = LogIndex(message.index);
                let through = LogPosition { term: self.log().term(index).unwrap_or_default(), index };
                self.send_once_durable(to, Body::Appended { term, through });
            }
            // It promises nothing, so a secondary with a slow disk does not look dead.
            MessageType::MsgHeartbeatResponse => self.send(to, Body::HeartbeatReply { term, health: self.health() }),
            MessageType::MsgRequestPreVote => {
                self.send(to, Body::RequestVote { term, end: position(message.index), campaign: Campaign::PreVote });
            }
            MessageType::MsgRequestVote => {
                let campaign = if message.context.is_empty() { Campaign::Election } else { Campaign::Handover };
                self.send_once_durable(to, Body::RequestVote { term, end: position(message.index), campaign });
            }
            MessageType::MsgRequestPreVoteResponse => self.send(to, Body::Vote { term, pre_vote: true, granted }),
            MessageType::MsgRequestVoteResponse => {
                self.send_once_durable(to, Body::Vote { term, pre_vote: false, granted });
            }
            MessageType::MsgTimeoutNow => self.send(to, Body::TakeOver { term }),
            other => unreachable!("nothing asks raft-rs for {other:?}"),
        }
    }

    /// Follows nobody, in a term no lower than this.
    pub(crate) fn become_follower(&mut self, term: Term) {
        self.raft.become_follower(term.max(self.term()).0, raft::INVALID_ID);
        self.absorb();
    }

    /// Carries on from a store that stands at `applied`, dropping the log if it does not lead there.
    pub(crate) fn adopt_store(&mut self, applied: LogPosition) {
        self.applier.applied = applied;
        // A store of a later term and yet an earlier index has replaced a history that was given up.
        let base = self.log().base();
        if (applied.index > base.index || applied.term > base.term) && !self.log_holds(applied) {
            self.restart_log_at(applied);
        }
        self.raft.raft_log.commit_to(applied.index.0);
    }

    /// Drops every entry.
    pub(crate) fn restart_log_at(&mut self, base: LogPosition) {
        self.log_mut().reset(base);
        let log = &mut self.raft.raft_log;
        (log.committed, log.persisted, log.unstable.offset) = (base.index.0, base.index.0, base.index.0 + 1);
        self.become_follower(base.term);
    }
}

impl<F: LogFiles> Storage for RaftStorage<F> {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let Standing { term, vote, .. } = self.log.standing();
        let vote = vote.map_or(raft::INVALID_ID, |member| member.0);
        let hard_state = HardState { term: term.0, vote, commit: self.log.base().index.0, ..HardState::default() };
        Ok(RaftState::new(hard_state, self.members.clone()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if self.read_bytes.get() >= STEP_READ_BYTES_MAX {
            return Err(StorageError::LogTemporarilyUnavailable.into());
        }
        let bytes_max = max_size.into().map_or(usize::MAX, |bytes| bytes as usize);
        let entries = self.log.read(LogIndex(low), LogIndex(high - 1), bytes_max);
        let entries = entries.map_err(|_| StorageError::LogTemporarilyUnavailable)?;
        self.read_bytes.update(|bytes| bytes + entries.iter().map(Bytes::len).sum::<usize>());
        let entry = |(index, data)| Ok(Entry { index, term: self.term(index)?, data, ..Entry::default() });
        (low..).zip(entries).map(entry).collect()
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        Ok(self.log.term(LogIndex(index)).ok_or(StorageError::Unavailable)?.0)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.log.base().index.0 + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.log.end().index.0)
    }

    /// A member that is out of reach learns so from heartbeats, and fetches a checkpoint itself.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
