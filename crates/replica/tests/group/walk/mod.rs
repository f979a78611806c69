//! Seeded walks through orders of events that timed faults hardly ever reach. `TRACE=1` prints each step.
//!
//! In each step a few machines talk, and for the rest no time passes. So a primary keeps its lead and its acknowledgements for as long as
//! it takes others to lose their disks and come back. A sync may last for many steps, and a message wait as long.

mod checker;
mod machine;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Mutex;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use waybill_protocol::{GroupId, MemberId, Now, Rule, Timestamp};
use waybill_replica::{PeerMessage, ReplicaConfig};

use self::checker::Checker;
use self::machine::Machine;
use crate::chaos::{loses_writes, seeds_or};
use crate::disk::entry;

const STEPS: usize = 250;
const THREADS: usize = 4;
/// Of the messages that wait on one link, the oldest and the newest are kept.
const WAITING_MAX: usize = 24;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    Write,
    Talk,
    /// The same, about a machine that has lost its disk.
    Rejoin,
    Lag,
    Stall,
    StallStore,
    Resume,
    Crash,
    Reboot,
    CopyDisks,
    LoseDisk,
    Suspect,
    HandOver,
    Vouch,
    Replace,
    TakeName,
    Grow,
    Shrink,
    Mend,
}

struct Walk {
    random: SmallRng,
    config: ReplicaConfig,
    mix: Vec<(Event, u32)>,
    machines: Vec<Machine>,
    started: usize,
    /// By the IDs of the machines at each end.
    links: BTreeMap<(usize, usize), VecDeque<PeerMessage>>,
    checker: Checker,
    writes: u64,
    wall: Duration,
    /// The latest version of the membership when a shrink was last asked for.
    shrunk_from: Option<u32>,
    /// A place that two machines have run in under one name, and the last write that was proposed while both did.
    twins: Option<(usize, u64)>,
    /// These hear from no primary.
    laggards: Vec<usize>,
    is_traced: bool,
}

impl Walk {
    fn new(seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut config = ReplicaConfig::new(GroupId(0), MemberId(1), 0);
        config.election_timeout *= random.random_range(1..4);
        if random.random_bool(0.3) {
            (config.log_retention_bytes, config.entry_cache_bytes) = (2 << 10, 1 << 10);
        }
        let mut walk = Self {
            random,
            config,
            mix: Vec::new(),
            machines: Vec::new(),
            started: 0,
            links: BTreeMap::new(),
            checker: Checker::default(),
            writes: 0,
            wall: Duration::from_secs(1_800_000_000),
            shrunk_from: None,
            twins: None,
            laggards: Vec::new(),
            is_traced: false,
        };
        (0..3).for_each(|place| walk.start(place, ReplicaConfig { bootstrap: true, ..walk.config.clone() }));
        assert!(walk.mend(100));
        walk
    }

    fn start(&mut self, place: usize, config: ReplicaConfig) {
        let config = ReplicaConfig { member: MemberId(place as u64 + 1), seed: self.random.random(), ..config };
        self.machines.push(Machine::new(self.started, config));
        self.started += 1;
    }

    fn addresses(&self) -> Vec<String> {
        self.checker.membership.correct(&self.config.addresses)
    }

    fn is_member(&self, machine: &Machine) -> bool {
        machine.is_in(&self.checker.membership)
    }

    /// A newcomer counts from its start, since it may be seated at any moment.
    fn is_lost(&self, place: usize) -> bool {
        self.twins.is_some_and(|(twins, _)| twins == place)
            || self.machines.iter().any(|it| it.place() == place && it.is_lost)
    }

    fn bears_loss_of(&self, place: usize) -> bool {
        let (voters, version) = (self.checker.membership.voters(), self.checker.membership.version());
        // The next to be given its vote may get it on the strength of a disk that it has since lost.
        let counted = if self.checker.membership.size() == 5 { voters.max(4) } else { voters };
        let others = (0..counted).filter(|&other| other != place && self.is_lost(other)).count();
        place >= counted || others < if voters == 5 && self.shrunk_from != Some(version) { 2 } else { 1 }
    }

    fn happen(&mut self, event: Event, index: usize) {
        let (place, seed, mut addresses) = (self.machines[index].place(), self.random.random(), self.addresses());
        let may_lose = self.bears_loss_of(place) && self.is_member(&self.machines[index]);
        let may_add = may_lose && self.machines.len() < 7;
        let lost = (0..self.checker.membership.voters()).filter(|&place| self.is_lost(place)).count();
        let machine = &mut self.machines[index];
        match event {
            Event::Write => self.write(),
            Event::Lag => {
                let secondaries = self.machines.iter().filter(|it| !it.replica.is_primary()).map(|it| it.id);
                self.laggards = secondaries.choose_multiple(&mut self.random, self.checker.membership.voters() / 2);
            }
            Event::Stall => machine.is_stalled = true,
            Event::StallStore => machine.disk.0.borrow_mut().is_store_stuck = true,
            Event::Resume => (machine.is_stalled, machine.disk.0.borrow_mut().is_store_stuck) = (false, false),
            Event::Crash | Event::Reboot => {
                machine.mark.0.borrow_mut().take_if(|_| event == Event::Reboot);
                machine.restart_on(machine.image(), seed);
            }
            Event::CopyDisks => self.machines.iter_mut().for_each(|it| it.copies.push(it.image())),
            Event::LoseDisk if may_lose => {
                // The first copy is empty, and the second is from before any change of membership.
                let (any, last) = (self.random.random_range(0..machine.copies.len()), machine.copies.len() - 1);
                let copy = machine.copies[*[any, last.min(1), last].choose(&mut self.random).unwrap()].clone();
                machine.copies.push(machine.image());
                machine.mark.0.borrow_mut().take_if(|_| self.random.random_bool(0.8));
                machine.restart_on(copy, seed);
                (machine.is_lost, machine.swapped_after) = (true, Some(self.writes));
            }
            Event::Suspect => {
                for Machine { replica, now, .. } in &mut self.machines {
                    replica.primary().into_iter().for_each(|primary| replica.handle_peer_lost(*now, primary));
                }
            }
            Event::HandOver if machine.replica.is_primary() => machine.replica.give_way(None),
            // The manual allows it for the very disk that a member last ran on, and then nothing may be lost.
            Event::Vouch if !self.is_lost(place) => _ = self.vouch(index),
            Event::Replace if may_add => {
                let replaces = Some(std::mem::replace(&mut addresses[place], format!("machine-{}", self.started)));
                self.start(place, ReplicaConfig { addresses, replaces, ..self.config.clone() });
            }
            Event::TakeName if may_add && self.twins.is_none() => {
                let config = self.machines[index].config.clone();
                self.start(place, config);
                self.twins = Some((place, u64::MAX));
            }
            Event::Grow => {
                for place in 3..5 {
                    if addresses.len() == place {
                        addresses.push(format!("machine-{}", self.started));
                        if !self.machines.iter().any(|it| it.place() == place && it.is_lost) {
                            self.start(place, ReplicaConfig { addresses: addresses.clone(), ..self.config.clone() });
                        }
                    }
                }
            }
            Event::Shrink if lost < 2 => {
                self.machines.iter_mut().for_each(|it| it.replica.ask_to_shrink());
                self.shrunk_from = Some(self.checker.membership.version());
            }
            Event::Mend => {
                self.end_faults();
                let (all, version) =
                    (Vec::from_iter(self.machines.iter().map(|it| it.id)), self.checker.membership.version());
                for round in 0..self.random.random_range(12..48) {
                    if self.checker.membership.version() == version {
                        self.round(&all, self.pace(round), |_, _| true);
                    }
                }
            }
            _ => {}
        }
    }

    fn write(&mut self) {
        for Machine { replica, read, .. } in self.machines.iter_mut().filter(|it| it.replica.may_propose()) {
            self.writes += 1;
            replica.hurry_next_entry();
            replica.propose(entry(self.writes));
            if read.is_none() {
                replica.confirm();
                *read = Some((replica.term(), self.checker.latest_term()));
            }
        }
    }

    /// Each of these machines reads what the others of them have sent, and takes a turn.
    fn round(&mut self, awake: &[usize], elapsed: Duration, is_linked: impl Fn(usize, usize) -> bool) {
        let version = self.checker.membership.version();
        for &id in awake {
            // So that the next event may fall before anyone else has heard.
            if self.checker.membership.version() != version {
                break;
            }
            let Some(machine) = self.machines.iter_mut().find(|it| it.id == id) else { continue };
            let lost_disks = machine.positions.lost_disks;
            for &from in awake.iter().filter(|&&from| is_linked(from, id)) {
                for message in self.links.get_mut(&(from, id)).into_iter().flat_map(|link| link.drain(..)) {
                    machine.replica.handle_message(machine.now, message);
                }
            }
            let sent = machine.turn(elapsed);
            let is_rivalled = self.twins.is_some_and(|(place, _)| place == machine.place());
            assert!(
                machine.is_lost || is_rivalled || machine.positions.lost_disks == lost_disks,
                "a sound disk is taken for lost: {machine:?}"
            );
            self.checker.observe(machine);
            for message in sent {
                for receiver in self.machines.iter().filter(|it| it.config.member == message.to) {
                    let link = self.links.entry((id, receiver.id)).or_default();
                    if link.len() == WAITING_MAX {
                        link.remove(WAITING_MAX / 3);
                    }
                    link.push_back(message.clone());
                }
            }
        }
        // An old disk may hear of its removal before it hears that it has joined again. A supervisor would start it again.
        for it in self.machines.iter_mut().filter(|it| it.has_left && it.is_lost && it.is_in(&self.checker.membership))
        {
            it.restart_on(it.image(), self.random.random());
        }
        self.machines.retain(|it| !it.has_left);
        self.machines.iter_mut().for_each(|it| it.is_lost &= !it.positions.is_proven || it.swapped_after.is_some());
        // A twin does not know when it has been outranked, so only a later write shows that it has caught up.
        self.twins.take_if(|(place, write)| {
            let has_later_write = |it: &Machine| it.disk.0.borrow().store.1.last() > Some(write);
            self.machines
                .iter()
                .filter(|it| it.place() == *place)
                .all(|it| it.positions.is_proven && has_later_write(it))
        });
        let single = self.machines.iter().filter(|it| self.twins.is_none_or(|(place, _)| place != it.place()));
        self.checker.check_majorities(&Vec::from_iter(single));
        self.checker.check_digests(&mut self.machines);
    }

    /// Some machines talk, each with each or all with this one, until the membership changes at the latest.
    fn talk(&mut self, id: usize, peers: usize, rounds: usize) {
        // A primary soon makes up for whatever a member has lost.
        let shuns_primary = self.random.random();
        let others = self.machines.iter().filter(|it| it.id != id && !(shuns_primary && it.replica.is_primary()));
        let mut awake = others.map(|it| it.id).choose_multiple(&mut self.random, peers);
        awake.push(id);
        let is_hub = self.random.random_bool(0.7);
        let deaf = awake.choose(&mut self.random).copied().filter(|_| self.random.random_bool(0.05));
        let version = self.checker.membership.version();
        if self.is_traced {
            println!("  {awake:?} talk for {rounds} rounds; hub {is_hub}, deaf {deaf:?}, laggards {:?}", self.laggards);
        }
        for round in 0..rounds {
            // Peers give a member's last disk an election timeout to answer. Leaps let that pass, and are excused as stalls.
            let leaps = round % 2 == 1 && self.machines.iter().any(|it| it.id == id && it.is_contested());
            let elapsed = if leaps { self.config.election_timeout.mul_f64(0.6) } else { self.pace(round) };
            let elected = self.machines.iter().filter(|it| it.positions.is_elected);
            let (elected, laggards) = (Vec::from_iter(elected.map(|it| it.id)), self.laggards.clone());
            self.round(&awake, elapsed, |from, to| {
                let is_cut = deaf == Some(to) || elected.contains(&from) && laggards.contains(&to);
                !is_cut && (!is_hub || id == from || id == to)
            });
            if self.checker.membership.version() != version {
                break;
            }
        }
        let kept = *[0.0, 0.0, 0.5, 1.0].choose(&mut self.random).unwrap();
        self.links.retain(|_, _| self.random.random_bool(kept));
    }

    fn step(&mut self) {
        let (event, _) = *self.mix.choose_weighted(&mut self.random, |(_, weight)| *weight).unwrap();
        let version = self.checker.membership.version();
        self.stage(event);
        // A bare majority takes a write, before the rest have heard of the change.
        if self.checker.membership.version() != version && self.random.random_bool(0.7) {
            self.stage(Event::Lag);
            self.stage(Event::Write);
            self.stage(Event::Write);
            self.links.clear();
            self.stage(Event::LoseDisk);
            self.stage(Event::LoseDisk);
        }
    }

    /// An event, to the kind of machine that it hurts most, and then the talk that is likeliest to make something of it.
    fn stage(&mut self, event: Event) {
        let secondaries = self.machines.iter().filter(|it| !it.is_lost && !it.replica.is_primary());
        let longest = secondaries.map(|it| it.positions.votes_from).max().unwrap_or_default();
        let is_likely = |it: &Machine| match event {
            Event::Write | Event::Stall | Event::HandOver | Event::Shrink => it.replica.is_primary(),
            Event::LoseDisk => !it.is_lost && it.positions.votes_from == longest,
            Event::Rejoin | Event::Vouch => !it.positions.is_proven,
            _ => true,
        };
        let likely =
            (0..self.machines.len()).filter(|&index| is_likely(&self.machines[index])).choose(&mut self.random);
        let any = self.random.random_range(0..self.machines.len());
        let index = likely.filter(|_| event == Event::Write || self.random.random_bool(0.8)).unwrap_or(any);
        let (id, others) = (self.machines[index].id, self.machines.len() - 1);
        if self.is_traced {
            self.machines.iter().for_each(|machine| println!("    {machine:?}"));
            println!("{event:?} #{id}");
        }
        self.happen(if event == Event::Write && likely.is_none() { Event::Suspect } else { event }, index);
        let (peers, rounds) = match event {
            Event::Write | Event::Shrink if likely.is_some() => (1..=others.div_ceil(2), 4..16),
            Event::Write => (others / 2..=others, 8..32),
            Event::Talk | Event::Suspect | Event::HandOver => (1..=others, 1..24),
            Event::Rejoin if likely.is_some() => (others / 2..=others, 6..24),
            Event::LoseDisk if self.machines[index].is_lost && self.random.random() => (others..=others, 6..24),
            _ => return,
        };
        let (peers, rounds) = (self.random.random_range(peers), self.random.random_range(rounds));
        self.talk(id, peers, rounds);
    }

    /// A heartbeat's time passes in every fourth round.
    fn pace(&self, round: usize) -> Duration {
        if round % 4 == 3 { self.config.heartbeat } else { Duration::from_millis(1) }
    }

    fn end_faults(&mut self) {
        self.laggards.clear();
        (0..self.machines.len()).for_each(|index| self.happen(Event::Resume, index));
        if let Some((place, write @ u64::MAX)) = &mut self.twins {
            *write = self.writes;
            let has_twin =
                |it: &Machine| self.machines.iter().any(|other| other.id != it.id && other.address() == it.address());
            let twins = self.machines.iter().filter(|it| it.place() == *place && has_twin(it));
            let stopped = twins.map(|it| it.id).choose(&mut self.random);
            self.machines.retain(|it| Some(it.id) != stopped);
        }
    }

    /// A walk goes by a change as soon as any member knows of it, and may lose the disks of all that do. That can leave four voters
    /// with two lost disks, where they bear one. So they may wait for an operator, but must then recover, and lose nothing.
    fn vouch_among_four(&mut self) -> bool {
        let latest = self.machines.iter().map(|it| it.replica.membership()).max_by_key(|it| it.version()).unwrap();
        let is_forgotten = latest.voters() == 4 && self.checker.membership.voters() != 4;
        if !is_forgotten || (0..4).filter(|&place| self.is_lost(place)).count() < 2 {
            return false;
        }
        // Once both lost disks have passed the gate, it is they that ask to be vouched for.
        let mut sound_first = Vec::from_iter(0..self.machines.len());
        sound_first.sort_by_key(|&index| self.is_lost(self.machines[index].place()));
        sound_first.into_iter().any(|index| self.vouch(index))
    }

    fn vouch(&mut self, index: usize) -> bool {
        self.wall += Duration::from_secs(60);
        let Machine { replica, now, .. } = &mut self.machines[index];
        replica.vouch(Now { instant: *now, wall: Timestamp::from_unix(self.wall) })
    }

    /// Whether all members have applied a new write within that many heartbeats.
    fn mend(&mut self, heartbeats: usize) -> bool {
        self.end_faults();
        let (all, before) = (Vec::from_iter(self.machines.iter().map(|it| it.id)), self.writes);
        (0..heartbeats).any(|_| {
            if self.checker.history.last() <= Some(&before) {
                self.write();
            }
            (0..4).for_each(|round| self.round(&all, self.pace(round), |_, _| true));
            let mut members = self.machines.iter().filter(|it| self.is_member(it));
            members.all(|it| it.disk.0.borrow().store.1.last() > Some(&before))
        })
    }
}

/// A quarter of the seeds stay at three members, a quarter at five, and the rest change size. Each has its own mix of events.
fn begin(seed: u64) -> Walk {
    use Event::*;
    let mut walk = Walk::new(seed);
    walk.mix = vec![(Write, 16), (Talk, 2), (Rejoin, 14), (LoseDisk, 12), (Mend, 3), (CopyDisks, 1), (Resume, 1)];
    for event in [Lag, Stall, StallStore, Crash, Reboot, Suspect, HandOver, Vouch, Replace, TakeName] {
        walk.mix.push((event, *[0, 0, 0, 1, 4].choose(&mut walk.random).unwrap()));
    }
    walk.happen(CopyDisks, 0);
    match seed % 4 {
        0 => {}
        1 => {
            walk.happen(Grow, 0);
            assert!((0..100).any(|_| walk.mend(10) && walk.checker.membership.voters() == 5));
            walk.happen(CopyDisks, 0);
        }
        _ => walk.mix.extend([(Grow, 8), (Shrink, 1), (Mend, 4)]),
    }
    walk
}

fn run(seed: u64) {
    let mut walk = Walk { is_traced: std::env::var_os("TRACE").is_some(), ..begin(seed) };
    (0..STEPS).for_each(|_| walk.step());
    // Both sound disks may ask for an operator, and then a lost one.
    let recovers = walk.mend(1000) || (0..3).any(|_| walk.vouch_among_four() && walk.mend(1000));
    assert!(recovers, "the group does not recover: {:#?}", walk.machines);
}

/// The thread's name heads its panic.
fn fails(seed: u64) -> bool {
    std::thread::Builder::new().name(format!("seed {seed}")).spawn(move || run(seed)).unwrap().join().is_err()
}

#[test]
fn no_order_of_events_loses_a_write() {
    let seeds = Mutex::new(seeds_or(0..200));
    let search = || {
        let seeds = std::iter::from_fn(|| seeds.lock().unwrap().next());
        Vec::from_iter(seeds.filter(|&seed| fails(seed)))
    };
    let failed = std::thread::scope(|scope| [(); THREADS].map(|()| scope.spawn(search)).map(|it| it.join().unwrap()));
    assert_eq!(failed.concat(), [0; 0], "these seeds fail");
}

#[test]
fn counting_a_lost_disks_acknowledgement_is_caught() {
    Rule::switch_off(Some(Rule::CompareDiskGenerations));
    assert!(loses_writes(run));
}
