//! Three replicas, or five, on a seeded network, a millisecond at a time. Every step checks that all stores are prefixes of one
//! history, and that a confirmed primary has seen all of it.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use waybill_protocol::{GroupId, Instant, MemberId, Now, Term, Timestamp, decode, encode};
use waybill_replica::{PeerMessage, Replica, ReplicaConfig, ReplicaStatus, State};
use waybill_storage::{LogJob, LogStep};

use crate::disk::{Disk, Tmpfs, entry};

pub(crate) const ALL: [usize; 3] = [0, 1, 2];
const QUEUED_BYTES_MIN: usize = 256;
const WALL_AT_START: Duration = Duration::from_secs(1_800_000_000);

pub(crate) struct Group {
    pub(crate) random: SmallRng,
    pub(crate) now_ms: u64,
    pub(crate) members: Vec<Member>,
    /// A second machine that runs as that member, and is sent all that the first is.
    pub(crate) twin: Option<(usize, Member)>,
    pub(crate) config: ReplicaConfig,
    /// `cut[from][to]`.
    pub(crate) cut: [[bool; 5]; 5],
    /// The chance that a message is lost, that it is repeated, and that it is held up.
    pub(crate) noise: f64,
    /// Whoever is primary proposes a write this often.
    pub(crate) write_every_ms: Option<u64>,
    /// Every write that any store has applied, in order.
    pub(crate) history: Vec<u64>,
    pub(crate) confirmed_reads: u64,
    writes: u64,
    network: BTreeMap<(u64, u64), Vec<u8>>,
    sent: u64,
}

#[derive(Default)]
pub(crate) struct Member {
    pub(crate) replica: Option<Replica<Disk, Disk, Tmpfs>>,
    pub(crate) disk: Disk,
    pub(crate) mark: Tmpfs,
    pub(crate) paused: bool,
    /// It holds writes that an operator gave up, so its store is not yet compared with the history.
    pub(crate) has_other_history: bool,
    /// This machine, unlike its twin, hears nothing from that member.
    pub(crate) deaf_to: Option<usize>,
    /// It may stop by itself, because it was wrongly told that its group is new.
    pub(crate) may_be_refused: bool,
    /// It may stop by itself, because its group will not have it as a replacement.
    pub(crate) may_be_turned_away: bool,
    pub(crate) sync_ms: u64,
    /// Added to all that it sends or is sent.
    pub(crate) delay_ms: u64,
    /// Large messages for it queue up, and arrive at this pace.
    pub(crate) bytes_per_second: Option<u64>,
    link_free_at_ms: u64,
    job: Option<(u64, LogJob)>,
    inbox: Vec<PeerMessage>,
    /// A confirmation under way: its term, and the length of the history when it began.
    read: Option<(Term, usize)>,
    checked: usize,
    /// A test has called it, so it is owed a flush.
    called: bool,
}

impl Group {
    /// Formed, with a primary and two secondaries.
    pub(crate) fn new(seed: u64, tune: impl FnOnce(&mut ReplicaConfig)) -> Self {
        let mut group = Self::unformed(seed, tune);
        ALL.into_iter().for_each(|member| group.start(member));
        group.config.bootstrap = false;
        group.settle();
        group
    }

    /// No member has been started, and each will be told that the group is new.
    pub(crate) fn unformed(seed: u64, tune: impl FnOnce(&mut ReplicaConfig)) -> Self {
        let mut config = ReplicaConfig { bootstrap: true, ..ReplicaConfig::new(GroupId(0), MemberId(1), 0) };
        tune(&mut config);
        Self {
            random: SmallRng::seed_from_u64(seed),
            now_ms: 0,
            members: ALL.map(|_| Member::default()).into(),
            twin: None,
            config,
            cut: Default::default(),
            noise: 0.0,
            write_every_ms: None,
            history: Vec::new(),
            confirmed_reads: 0,
            writes: 0,
            network: BTreeMap::new(),
            sent: 0,
        }
    }

    pub(crate) fn now(&self) -> Instant {
        Instant(Duration::from_millis(self.now_ms))
    }

    pub(crate) fn vouch(&mut self, member: usize) -> bool {
        self.vouch_with_clock_at(member, self.now())
    }

    pub(crate) fn vouch_with_clock_at(&mut self, member: usize, reading: Instant) -> bool {
        let now = Now { instant: self.now(), wall: Timestamp::from_unix(WALL_AT_START + reading.0) };
        self.replica(member).vouch(now)
    }

    pub(crate) fn start(&mut self, member: usize) {
        let (id, now) = (MemberId(member as u64 + 1), self.now());
        let config = ReplicaConfig { member: id, seed: self.random.random(), ..self.config.clone() };
        let Member { replica, disk, mark, .. } = &mut self.members[member];
        *replica = Some(Replica::open(config, disk.clone(), disk.clone(), mark.clone(), now).unwrap());
    }

    /// Stops it part-way through whatever it was writing.
    pub(crate) fn crash(&mut self, member: usize) {
        let Member { mut disk, mark, job, .. } = std::mem::take(&mut self.members[member]);
        let mut steps = job.map(|(_, job)| job.steps).unwrap_or_default();
        steps.truncate(self.random.random_range(0..=steps.len()));
        if let Some(LogStep::Write { bytes, .. }) = steps.last_mut() {
            bytes.truncate(self.random.random_range(0..=bytes.len()));
        }
        LogJob { steps }.run(&mut disk).ok();
        {
            let mut image = disk.0.borrow_mut();
            if self.random.random_bool(0.2) {
                image.flushed = image.store.clone();
            }
            (image.store, image.checkpoint) = (image.flushed.clone(), None);
        }
        self.members[member] = Member { disk, mark, ..Member::default() };
    }

    pub(crate) fn lose_power(&mut self, member: usize) {
        self.crash(member);
        self.members[member].mark.0.take();
    }

    /// Makes the twin the machine that the other calls speak of, and that one the twin.
    pub(crate) fn swap_twins(&mut self) {
        if let Some((member, twin)) = &mut self.twin {
            std::mem::swap(&mut self.members[*member], twin);
        }
    }

    pub(crate) fn isolate(&mut self, member: usize) {
        for other in 0..self.members.len() {
            (self.cut[member][other], self.cut[other][member]) = (true, true);
        }
    }

    pub(crate) fn heal(&mut self) {
        self.cut = Default::default();
    }

    pub(crate) fn replica(&mut self, member: usize) -> &mut Replica<Disk, Disk, Tmpfs> {
        self.members[member].called = true;
        self.members[member].replica.as_mut().expect("it is running")
    }

    pub(crate) fn status(&self, member: usize) -> ReplicaStatus {
        self.members[member].replica.as_ref().expect("it is running").status()
    }

    /// The one with the highest term, if there are two.
    pub(crate) fn primary(&self) -> Option<usize> {
        let term = |member: usize| self.members[member].replica.as_ref().filter(|r| r.is_primary()).map(|r| r.term());
        (0..self.members.len()).filter(|member| term(*member).is_some()).max_by_key(|member| term(*member))
    }

    /// The primary, then the secondaries.
    pub(crate) fn roles(&self) -> [usize; 3] {
        let primary = self.primary().expect("there is a primary");
        ALL.map(|offset| (primary + offset) % 3)
    }

    pub(crate) fn propose(&mut self, member: usize) -> u64 {
        self.writes += 1;
        let entry = entry(self.writes);
        self.replica(member).propose(entry);
        self.writes
    }

    /// Commits this many more writes.
    pub(crate) fn write(&mut self, count: usize) {
        let goal = self.history.len() + count;
        let before = self.write_every_ms.replace(1);
        self.run_until("writes commit", |group| group.history.len() >= goal);
        self.write_every_ms = before;
        self.run(50);
    }

    /// Waits for all to be well and to hold the whole history.
    pub(crate) fn settle(&mut self) {
        self.run_until("the group settles", |group| {
            let level = |member: usize| group.members[member].disk.0.borrow().store.1.len() == group.history.len();
            group.primary().is_some()
                && (0..group.members.len()).all(|m| level(m) && group.status(m).state != State::Recovering)
        });
        self.run(2 * self.config.heartbeat.as_millis() as u64);
    }

    /// Returns the milliseconds that it took.
    pub(crate) fn run_until(&mut self, goal: &str, done: impl Fn(&Self) -> bool) -> u64 {
        let start = self.now_ms;
        while !done(self) {
            let statuses = self.members.iter().map(|member| member.replica.as_ref().map(Replica::status));
            assert!(self.now_ms - start < 60_000, "waiting until {goal}: {:#?}", statuses.collect::<Vec<_>>());
            self.run(1);
        }
        self.now_ms - start
    }

    pub(crate) fn run(&mut self, ms: u64) {
        for _ in 0..ms {
            self.now_ms += 1;
            while let Some(due) = self.network.first_entry().filter(|first| first.key().0 <= self.now_ms) {
                let message: PeerMessage = decode(&due.remove()).unwrap();
                let (from, to) = (message.from.0 as usize - 1, message.to.0 as usize - 1);
                let twin = self.twin.as_mut().filter(|(member, _)| *member == to).map(|(_, twin)| twin);
                for machine in twin.into_iter().chain([&mut self.members[to]]) {
                    if !self.cut[from][to] && machine.replica.is_some() && machine.deaf_to != Some(from) {
                        machine.inbox.push(message.clone());
                    }
                }
            }
            (0..self.members.len()).for_each(|member| self.drive(member));
            if let Some((member, _)) = self.twin {
                self.swap_twins();
                self.drive(member);
                self.swap_twins();
            }
        }
    }

    fn drive(&mut self, index: usize) {
        let now = self.now();
        let writing = self.write_every_ms.is_some_and(|every| self.now_ms.is_multiple_of(every));
        let member = &mut self.members[index];
        let Some(replica) = member.replica.as_mut().filter(|_| !member.paused) else { return };
        let job = member.job.take_if(|(due, _)| *due <= self.now_ms);
        let called = std::mem::take(&mut member.called);
        if !called && job.is_none() && member.inbox.is_empty() && !writing && replica.poll_timeout() > now {
            return;
        }
        if let Some((_, job)) = job {
            replica.handle_log_done(now, job.run(&mut member.disk));
        }
        // A paused primary may wake to a client before it hears of its successor.
        if writing && member.read.is_none() && replica.is_primary() {
            replica.advance(now);
            replica.confirm();
            member.read = Some((replica.term(), self.history.len()));
        }
        member.inbox.drain(..).for_each(|message| drop(replica.handle_message(now, message)));
        replica.advance(now);

        let image = member.disk.0.borrow();
        let applied = if member.has_other_history { &[] } else { &image.store.1[..] };
        if replica.status().counters.resyncs > 0 && self.now_ms.is_multiple_of(100) || member.checked > applied.len() {
            member.checked = 0;
        }
        self.history.extend(applied.get(self.history.len()..).unwrap_or_default());
        assert!(
            applied[member.checked..] == self.history[member.checked..applied.len()],
            "lost writes: the stores diverge"
        );
        member.checked = applied.len();
        member.read.take_if(|(term, _)| !replica.is_primary() || replica.term() != *term);
        if let Some((_, committed)) = member.read.take_if(|_| !replica.is_confirming()) {
            // Secondaries apply only what the primary has already counted, so it is level unless its store is held up.
            let behind = replica.status().majority_committed > replica.applied();
            assert!(applied.len() >= committed || behind, "lost writes: a confirmed primary lacks some");
            self.confirmed_reads += 1;
        }
        drop(image);

        if writing && replica.may_propose() {
            self.propose(index);
        }
        let member = &mut self.members[index];
        let replica = member.replica.as_mut().unwrap();
        if let Err(fatal) = replica.flush() {
            if member.mark.1.take() {
                return self.lose_power(index);
            }
            if index >= ALL.len() && fatal.0.starts_with("this node has been re") {
                return self.members[index] = Member::default();
            }
            let is_turned_away = member.may_be_turned_away && fatal.0.contains("refuses this replacement");
            assert!(is_turned_away || member.may_be_refused && fatal.0.contains("is not new"), "{fatal}");
            return self.crash(index);
        }
        if let Some(job) = replica.poll_job() {
            let due = self.now_ms + member.sync_ms + self.random.random_range(1..4);
            assert!(member.job.replace((due, job)).is_none(), "one job at a time");
        }
        for message in std::iter::from_fn(|| replica.poll_message()).collect::<Vec<_>>() {
            let copies =
                1 + u8::from(self.random.random_bool(self.noise)) - u8::from(self.random.random_bool(self.noise));
            for _ in 0..copies {
                let delay = if self.random.random_bool(self.noise) { self.random.random_range(1..2000) } else { 1 };
                let delay = delay
                    + [message.from, message.to]
                        .map(|end| self.members[end.0 as usize - 1].delay_ms)
                        .iter()
                        .sum::<u64>();
                let (bytes, receiver) = (encode(&message), &mut self.members[message.to.0 as usize - 1]);
                let mut leaves_at_ms = self.now_ms;
                if let Some(pace) = receiver.bytes_per_second.filter(|_| bytes.len() >= QUEUED_BYTES_MIN) {
                    leaves_at_ms = leaves_at_ms.max(receiver.link_free_at_ms) + 1000 * bytes.len() as u64 / pace;
                    receiver.link_free_at_ms = leaves_at_ms;
                }
                self.sent += 1;
                self.network.insert((leaves_at_ms + delay, self.sent), bytes);
            }
        }
    }
}
