//! One node, whose clock and disk move only when the walk says so.

use std::time::Duration;

use waybill_protocol::{Instant, Membership, Term};
use waybill_replica::{PeerMessage, Replica, ReplicaConfig, State};
use waybill_storage::{Log, LogConfig, LogJob, LogPosition};

use crate::disk::{Disk, Image, Tmpfs};

pub(super) struct Machine {
    /// Several machines may run as one member.
    pub(super) id: usize,
    pub(super) config: ReplicaConfig,
    pub(super) replica: Replica<Disk, Disk, Tmpfs>,
    pub(super) disk: Disk,
    pub(super) mark: Tmpfs,
    pub(super) now: Instant,
    /// What its disk may go back to.
    pub(super) copies: Vec<Image>,
    /// Its sync does not end.
    pub(super) is_stalled: bool,
    /// Its disk has been lost, and it has not yet caught up.
    pub(super) is_lost: bool,
    /// The last write before its disk was swapped. Even if the right one is back, the other may have claimed its place. So it has caught up
    /// only on its peers' word, or with a later write.
    pub(super) swapped_after: Option<u64>,
    /// It has been replaced, removed or refused.
    pub(super) has_left: bool,
    /// A confirmation under way: its term, and the latest in which anyone had been elected when it began.
    pub(super) read: Option<(Term, Term)>,
    pub(super) positions: Positions,
    /// Read back after each sync.
    synced: Log<Disk>,
    job: Option<LogJob>,
}

/// What it takes to tell that a write could be lost, before an election has lost it.
#[derive(Clone, Copy, Default)]
pub(super) struct Positions {
    pub(super) committed: LogPosition,
    /// Past the gate, it votes for no log that ends sooner, even after a crash.
    pub(super) votes_from: LogPosition,
    pub(super) is_past_gate: bool,
    /// It has also reached its floor.
    pub(super) is_proven: bool,
    pub(super) is_elected: bool,
    pub(super) lost_disks: u64,
    /// The version that last gave its place to anyone.
    seated_in: Option<u32>,
}

fn log_on(disk: &Disk) -> Log<Disk> {
    let (copy, image) = (Disk::default(), disk.0.borrow());
    copy.0.borrow_mut().log = image.log.clone();
    Log::open(copy, LogConfig { segment_bytes: 1 << 20, cache_bytes: 0, salt: 0 }, image.flushed.0).unwrap().0
}

impl Machine {
    pub(super) fn new(id: usize, config: ReplicaConfig) -> Self {
        let (disk, mark, now) = (Disk::default(), Tmpfs::default(), Instant::default());
        Self {
            id,
            replica: Replica::open(config.clone(), disk.clone(), disk.clone(), mark.clone(), now).unwrap(),
            config: ReplicaConfig { bootstrap: false, ..config },
            positions: Positions::default(),
            synced: log_on(&disk),
            disk,
            mark,
            now,
            copies: vec![Image::default()],
            is_stalled: false,
            is_lost: true,
            swapped_after: None,
            has_left: false,
            read: None,
            job: None,
        }
    }

    pub(super) fn place(&self) -> usize {
        self.config.member.0 as usize - 1
    }

    pub(super) fn address(&self) -> &String {
        &self.config.addresses[self.place()]
    }

    pub(super) fn is_in(&self, membership: &Membership) -> bool {
        membership
            .replacement(self.config.member)
            .map_or(!self.config.is_newcomer(), |it| it.address == *self.address())
    }

    /// Whether it has that membership, or could adopt it and stay.
    pub(super) fn may_vote_under(&self, membership: &Membership) -> bool {
        let (own, member) = (self.replica.membership(), self.config.member);
        own.version() <= membership.version()
            && own.replacement(member) == membership.replacement(member)
            && self.is_in(membership)
            && self.place() < membership.voters()
    }

    pub(super) fn is_contested(&self) -> bool {
        self.replica.status().waiting_for.is_some_and(|it| it.starts_with("the other node"))
    }

    /// What a crash would leave.
    pub(super) fn image(&self) -> Image {
        let image = self.disk.0.borrow();
        Image { store: image.flushed.clone(), checkpoint: None, ..image.clone() }
    }

    pub(super) fn restart_on(&mut self, image: Image, seed: u64) {
        *self.disk.0.borrow_mut() = Image { is_store_stuck: false, ..image };
        let (config, disk) = (ReplicaConfig { seed, ..self.config.clone() }, self.disk.clone());
        self.replica = Replica::open(config, disk.clone(), disk, self.mark.clone(), self.now).unwrap();
        (self.job, self.read, self.is_stalled, self.has_left) = (None, None, false, false);
        self.synced = log_on(&self.disk);
        self.note_positions();
    }

    fn note_positions(&mut self) {
        let (status, standing, end) = (self.replica.status(), self.synced.standing(), self.synced.end());
        let (counters, index) = (status.counters, status.majority_committed);
        let has_proof = counters.proven_by_mark + counters.proven_by_peers + counters.proven_by_operator > 0;
        let is_past_gate = has_proof
            && self
                .mark
                .0
                .borrow()
                .is_some_and(|mark| mark.token == standing.token && mark.syncs <= self.synced.durable_sync());
        let votes_from = standing.floor.map_or(end, |floor| floor.end.max(end));
        let last_write = self.disk.0.borrow().store.1.last().copied();
        self.swapped_after.take_if(|write| is_past_gate && counters.proven_by_peers > 0 || last_write > Some(*write));
        self.positions = Positions {
            committed: if self.replica.is_primary() {
                LogPosition { term: status.term, index }
            } else {
                self.disk.0.borrow().store.0
            },
            votes_from,
            is_past_gate,
            is_proven: is_past_gate && votes_from == end,
            is_elected: counters.elections > counters.step_downs,
            lost_disks: counters.lost_disks,
            seated_in: self.replica.membership().replacement(self.config.member).map(|it| it.since),
        };
    }

    pub(super) fn turn(&mut self, elapsed: Duration) -> Vec<PeerMessage> {
        self.now = self.now + elapsed;
        if let Some(job) = self.job.take_if(|_| !self.is_stalled) {
            self.replica.handle_log_done(self.now, job.run(&mut self.disk));
            self.synced = log_on(&self.disk);
        }
        self.replica.advance(self.now);
        if self.replica.is_primary() && self.replica.poll_request_to_give_way() {
            self.replica.give_way(None);
        }
        let seated_in = self.positions.seated_in;
        self.note_positions();
        // `may_vote_under` rests on this.
        assert!(
            self.positions.seated_in == seated_in || self.replica.status().state == State::Recovering,
            "lost writes: a node goes on as it was in a place that has changed hands"
        );
        if let Err(fatal) = self.replica.flush() {
            let reasons = ["this node has been re", "the group refuses", "the group has member"];
            assert!(reasons.iter().any(|reason| fatal.0.starts_with(reason)), "{fatal}");
            self.has_left = true;
            return Vec::new();
        }
        self.job = self.job.take().or(self.replica.poll_job());
        std::iter::from_fn(|| self.replica.poll_message()).collect()
    }
}

impl std::fmt::Debug for Machine {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (membership, status) = (self.replica.membership(), self.replica.status());
        let size = (membership.version(), membership.size(), membership.voters());
        let flags = [(self.is_lost, " lost"), (self.is_stalled, " stalled")];
        let flags: String = flags.into_iter().filter_map(|(is_set, flag)| is_set.then_some(flag)).collect();
        write!(f, "#{} as {}{flags} {size:?} term {} ", self.id, self.config.member, status.term)?;
        let waiting_for = status.waiting_for.unwrap_or_default();
        write!(
            f,
            "log {} of which {} committed, {:?} {waiting_for}",
            status.last_index, status.majority_committed, status.state
        )
    }
}
