//! The faults that a seed draws, and the healing that ends them.
//!
//! Faults overlap freely, with one exception, which is the edge of the promises: a group loses one member's disk at a
//! time, and that member catches up before the next is lost.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::agenda::Agenda;
use crate::dice::{Dice, micros, millis, seconds};
use crate::disk::{Contents, Harm, SyncFailure};
use crate::network::{CutId, Process, Storm, between};
use crate::patience::{CALM_LASTS, Patience};
use crate::violation::Violation;
use crate::world::{Death, Stage, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fault {
    KillNode,
    KillRouter,
    LoseRouterForGood,
    /// One group's machines, or all, lose power together.
    Blackout,
    Handover,
    Pause,
    /// A node is cut off from its peers, while routers still reach it.
    CutFromPeers,
    /// A primary and one router stall and are cut off together, and wake with slow clocks and no news of an election.
    Depose,
    Isolate,
    Split,
    Storm,
    ResetLinks,
    BreakClientCalls,
    ClockJump,
    HarmDisk,
    /// One member lags, a second is harmed, and the third, which alone has everything, is down.
    HarmDiskWhileAlone,
    /// A member's disk is harmed, and it or a peer dies part-way through the resync that follows.
    InterruptResync,
    FailSync,
    FillDisk,
    SlowDisk,
    /// A new node asks for a member's place. The old one is alive, or comes back later, and may keep a peer to itself.
    Replace,
    /// Routers lose their links to a node that its peers still reach: all of them, or one.
    CutFromRouters,
    /// As that, and the member that relays for them restarts.
    RestartRelay,
    /// All that one node sends or is sent may be late, or lost.
    BadLinks,
    /// A node, or its whole zone, pauses again and again for about as long as secondaries wait.
    Stutter,
    /// A group of five is told to go back to three. It grows again once those that it removes have stopped.
    Shrink,
}

impl Fault {
    /// Those that leave a member neither well nor dead.
    pub(crate) const GREY: [Fault; 5] =
        [Self::CutFromRouters, Self::RestartRelay, Self::BadLinks, Self::Stutter, Self::SlowDisk];
}

/// After this long, a kernel gives up a link that carries nothing.
const LINK_SILENCE_MAX: Duration = millis(2500);

/// A seed's choice of faults.
#[derive(Clone, Debug)]
pub(crate) struct Weather {
    pub faults: Vec<Fault>,
    pub lasts: Duration,
    pub gap_max: Duration,
    pub fault_time_max: Duration,
    /// How often a fault waits for a delicate message, and strikes one of its ends.
    pub aimed: f64,
    pub stages: Vec<Stage>,
    pub clock_error_max_ms: i64,
    /// The name of a group that may not have been added yet.
    pub spare_group: Option<String>,
}

pub(crate) struct Nemesis {
    weather: Weather,
    dice: Dice,
    repairs: Agenda<Repair>,
    backups: BTreeMap<usize, Contents>,
    /// For each group's first node, the members whose disks have been harmed, and may not have recovered.
    harmed: BTreeMap<usize, Vec<usize>>,
    lost_router: Option<usize>,
}

#[derive(Debug)]
enum Repair {
    Start(Process),
    Resume(Process),
    Mend(CutId),
    CalmStorm,
    MendLinks,
    TimeOutLinks,
    CalmClients,
    Disk(usize),
}

impl Weather {
    pub(crate) fn draw(dice: &mut Dice) -> Self {
        use Fault::*;
        let mut faults = dice.swarm(&[
            KillNode,
            KillRouter,
            LoseRouterForGood,
            Blackout,
            Handover,
            Pause,
            CutFromPeers,
            Depose,
            Isolate,
            Split,
            Storm,
            ResetLinks,
            BreakClientCalls,
            ClockJump,
            HarmDisk,
            HarmDiskWhileAlone,
            InterruptResync,
            FailSync,
            FillDisk,
            SlowDisk,
        ]);
        faults.truncate(dice.pick(&[2, 4, 6, usize::MAX]));
        Self {
            faults,
            lasts: seconds(dice.within(4..=14)),
            gap_max: millis(dice.pick(&[300, 1000, 2500])),
            fault_time_max: millis(dice.pick(&[500, 2500, 5000])),
            aimed: dice.pick(&[0.0, 0.5, 0.9]),
            stages: Stage::ALL.to_vec(),
            spare_group: None,
            clock_error_max_ms: dice.pick(&[0, 20, 1000, 30_000, 600_000]),
        }
    }
}

impl Nemesis {
    pub(crate) fn new(weather: Weather, dice: Dice) -> Self {
        Self {
            weather,
            dice,
            repairs: Agenda::default(),
            backups: BTreeMap::new(),
            harmed: BTreeMap::new(),
            lost_router: None,
        }
    }

    /// Strikes for as long as the weather lasts, and then repairs everything but the clocks and a lost router.
    pub(crate) fn rage(mut self, world: &mut World) -> Result<(), Violation> {
        if world.patience == Patience::WaitsInCalm {
            return world.run_for(CALM_LASTS);
        }
        for process in world.processes() {
            self.set_clock(world, process);
        }
        let end = world.now() + self.weather.lasts;
        while world.now() < end {
            self.take_backups(world);
            let gap = micros(self.dice.within(0..self.weather.gap_max.as_micros() as u64));
            self.pass(world, gap)?;
            let (router, node) = self.choose_victims(world)?;
            let fault = self.dice.pick(&self.weather.faults);
            world.note(format_args!("FAULT {fault:?} near {} and router-{router}", world.nodes[node].name()));
            self.strike(world, fault, router, node)?;
        }
        while let Some(repair) = self.repairs.next(Duration::MAX) {
            self.repair(world, repair)?;
        }
        world.note(format_args!("HEALED"));
        Ok(())
    }

    /// Lets time pass, making the repairs that fall due.
    fn pass(&mut self, world: &mut World, span: Duration) -> Result<(), Violation> {
        let end = world.now() + span;
        while let Some(repair) = self.repairs.next(end) {
            world.run_for(self.repairs.now().saturating_sub(world.now()))?;
            self.repair(world, repair)?;
        }
        world.run_for(end - world.now())
    }

    fn choose_victims(&mut self, world: &mut World) -> Result<(usize, usize), Violation> {
        if self.dice.chance(self.weather.aimed) {
            world.watch.awaited = Some(self.dice.pick(&self.weather.stages));
            world.run_until(millis(700), |world| world.watch.sighting.is_some())?;
            world.watch.awaited = None;
            if let Some((Process::Router(router), Process::Node(node))) = world.watch.sighting.take() {
                world.run_for(self.dice.span(micros(1)..=4 * world.shape.latency_max))?;
                return Ok((router, world.slot_of(node)));
            }
        }
        let node = self.dice.within(world.slots());
        let node = world.primary(node).filter(|_| self.dice.chance(0.6)).unwrap_or(node);
        Ok((self.dice.within(0..world.routers.len()), node))
    }

    fn strike(&mut self, world: &mut World, fault: Fault, router: usize, node: usize) -> Result<(), Violation> {
        let either = self.dice.pick(&[Process::Node(node), Process::Node(node), Process::Router(router)]);
        let peers: Vec<_> = world.group_of(node).filter(|&peer| peer != node).map(Process::Node).collect();
        let death = self.dice.pick(&[Death::Killed, Death::PowerLoss]);
        match fault {
            Fault::KillNode => self.stop(world, Process::Node(node), death),
            Fault::LoseRouterForGood if self.lost_router.is_none() && world.routers.len() > 1 => {
                self.lost_router = Some(router);
                world.stop(Process::Router(router), death);
            }
            Fault::KillRouter | Fault::LoseRouterForGood => self.stop(world, Process::Router(router), death),
            Fault::Blackout => {
                let group = world.group_of(node).map(Process::Node).collect();
                for process in self.dice.pick(&[group, world.processes()]) {
                    self.stop(world, process, Death::PowerLoss);
                }
            }
            Fault::Shrink => {
                let name = world.nodes[node].name().split('-').next().unwrap_or_default().to_owned();
                let is_spare = self.weather.spare_group.as_ref() == Some(&name);
                world.spawn(world.patient_lock_predictor(), async move |mut driver| {
                    let shrink = bson::doc! {"shrinkGroup": &name, "maxTimeMS": 2000};
                    let error = driver.call(crate::client::ADMIN, shrink).await?.error();
                    let is_known = error != Some(waybill_document::Code::ShardNotFound);
                    crate::violation::ensure!(
                        is_known || is_spare,
                        crate::Promise::SaneReply,
                        "shrinkGroup does not know {name}"
                    );
                    Ok(())
                });
            }
            Fault::Handover => world.retire(node),
            Fault::Pause => {
                world.machine(either).paused = true;
                self.later(world, Repair::Resume(either));
            }
            Fault::CutFromPeers => {
                let peers = self.dice.pick(&[&peers[..], &peers[..], &peers[..1], &peers[1..]]);
                self.cut(world, &[Process::Node(node)], peers);
            }
            Fault::Depose => {
                let pair = [Process::Node(world.primary(node).unwrap_or(node)), Process::Router(router)];
                let others: Vec<_> = world.processes().into_iter().filter(|process| !pair.contains(process)).collect();
                let cut = world.network.cut(between(&pair, &others, true), false);
                let wakes = world.now() + millis(self.dice.within(1200..2500));
                self.repairs.at(wakes + self.dice.span(millis(100)..=seconds(1)), Repair::Mend(cut));
                for process in pair {
                    world.machine(process).paused = true;
                    world.machine(process).clock.wall_error_ms -= 3000;
                    self.repairs.at(wakes, Repair::Resume(process));
                }
            }
            Fault::Isolate => self.cut(world, &[either], &world.processes()),
            Fault::Split => {
                let mut processes = world.processes();
                self.dice.shuffle(&mut processes);
                let (side, other) = processes.split_at(self.dice.within(1..=processes.len() / 2));
                self.cut(world, side, other);
            }
            Fault::Storm => {
                let mut share = || self.dice.pick(&[0.0, 0.02, 0.1, 0.3]);
                let (lost, repeated, late) = (share(), share(), share());
                let lateness_max = millis(self.dice.pick(&[10, 300, 4000]));
                world.network.storm = Some(Storm { lost, repeated, late, lateness_max });
                self.later(world, Repair::CalmStorm);
            }
            Fault::ResetLinks => world.reset_links(either),
            Fault::BreakClientCalls => {
                world.client_trouble = self.dice.pick(&[0.1, 0.3]);
                self.later(world, Repair::CalmClients);
            }
            Fault::ClockJump => self.set_clock(world, either),
            Fault::HarmDisk => self.harm(world, node, death),
            Fault::HarmDiskWhileAlone => {
                let (laggard, other) = if self.dice.chance(0.5) { (peers[0], peers[1]) } else { (peers[1], peers[0]) };
                self.take_backups(world);
                let cut = world.network.cut(between(&[laggard], &world.processes(), true), false);
                self.pass(world, self.weather.gap_max)?;
                self.stop(world, Process::Node(node), Death::Killed);
                if let Process::Node(other) = other {
                    self.harm(world, other, death);
                }
                world.mend(cut);
            }
            Fault::InterruptResync => {
                self.harm(world, node, death);
                world.start(Process::Node(node))?;
                let staged_bytes = self.dice.pick(&[1, 2 << 10, 8 << 10]);
                if world.run_until(seconds(2), |world| world.nodes[node].disk.drive().staged_bytes() >= staged_bytes)? {
                    let victim = self.dice.pick(&[Process::Node(node), Process::Node(node), peers[0], peers[1]]);
                    self.stop(world, victim, death);
                }
            }
            Fault::Replace => self.replace(world, router, node, death)?,
            Fault::CutFromRouters | Fault::RestartRelay => {
                let all = (0..world.routers.len()).map(Process::Router).collect();
                let routers = self.dice.pick(&[all, vec![Process::Router(router)]]);
                self.cut(world, &[Process::Node(node)], &routers);
                self.repairs.at(world.now() + LINK_SILENCE_MAX, Repair::TimeOutLinks);
                if fault == Fault::RestartRelay {
                    let lead = millis(self.dice.within(1000..2000));
                    self.pass(world, lead)?;
                    let relay = self.dice.pick(&peers);
                    world.stop(relay, Death::Killed);
                    world.start(relay)?;
                }
            }
            Fault::BadLinks => {
                let (lost, late) = self.dice.pick(&[(0.0, 1.0), (0.3, 0.0), (0.1, 0.5)]);
                let storm = Storm { lost, repeated: 0.0, late, lateness_max: millis(self.dice.pick(&[200, 600])) };
                world.network.bad_links = Some((Process::Node(node), storm));
                self.later(world, Repair::MendLinks);
            }
            Fault::Stutter => {
                let site = |slot: usize| slot % world.shape.members % 3;
                let zone = world.slots().filter(|slot| site(*slot) == site(node)).map(Process::Node).collect();
                let victims = self.dice.pick(&[zone, vec![Process::Node(node)]]);
                for _ in 0..self.dice.within(1..=4) {
                    let (pause, run) = (millis(self.dice.within(100..600)), self.dice.span(millis(1)..=millis(200)));
                    for &victim in &victims {
                        world.machine(victim).paused = true;
                        self.repairs.at(world.now() + pause, Repair::Resume(victim));
                    }
                    self.pass(world, pause + run)?;
                }
            }
            Fault::FailSync => {
                world.nodes[node].disk.drive().next_sync =
                    Some(self.dice.pick(&[SyncFailure::Torn, SyncFailure::PagesKept]));
                self.later(world, Repair::Disk(node));
            }
            Fault::FillDisk => {
                for filled in self.dice.pick(&[node..node + 1, world.group_of(node)]) {
                    world.nodes[filled].disk.drive().short_of_space = true;
                    world.nodes[filled].disk.drive().full = self.dice.chance(0.5);
                    self.later(world, Repair::Disk(filled));
                }
            }
            Fault::SlowDisk => {
                for slow in self.dice.pick(&[node..node + 1, world.group_of(node)]) {
                    world.nodes[slow].slow_disk = Some(millis(self.dice.pick(&[50, 500, 2000])));
                    self.later(world, Repair::Disk(slow));
                }
            }
        }
        Ok(())
    }

    fn stop(&mut self, world: &mut World, process: Process, death: Death) {
        world.stop(process, death);
        self.later(world, Repair::Start(process));
    }

    fn cut(&mut self, world: &mut World, side: &[Process], other: &[Process]) {
        let (from, to) = self.dice.pick(&[(side, other), (other, side)]);
        let (both_ways, holds) = (self.dice.chance(0.7), self.dice.chance(0.4));
        world.note(format_args!("cut {from:?} from {to:?}; both ways: {both_ways}"));
        let cut = world.network.cut(between(from, to, both_ways), holds);
        self.later(world, Repair::Mend(cut));
    }

    /// To its group, a replacement is a lost disk.
    fn replace(&mut self, world: &mut World, router: usize, node: usize, death: Death) -> Result<(), Violation> {
        if !self.may_harm(world, node) || !world.may_replace(node) {
            return Ok(());
        }
        let old = Process::Node(world.replace(node, death));
        self.note_harm(world, node);
        self.backups.insert(node, Contents::default());
        self.later(world, Repair::Start(old));
        if self.dice.chance(0.7) {
            world.start(old)?;
            let lead = self.dice.span(millis(1)..=millis(1500));
            self.pass(world, lead)?;
        }
        world.start(Process::Node(node))?;
        let lead = self.dice.span(millis(1)..=millis(1000));
        self.pass(world, lead)?;
        let peers: Vec<_> = world.group_of(node).filter(|&peer| peer != node).map(Process::Node).collect();
        let (ally, anyone) = (self.dice.pick(&peers), self.dice.pick(&[peers[0], peers[1], Process::Node(node), old]));
        if self.dice.chance(0.5) {
            self.stop(world, anyone, death);
        }
        if self.dice.chance(0.6) {
            let side = [old, ally, Process::Router(router)];
            let others: Vec<_> = world.processes().into_iter().filter(|process| !side.contains(process)).collect();
            self.cut(world, &side, &others);
        }
        Ok(())
    }

    fn others_harmed(&self, world: &World, node: usize) -> Vec<usize> {
        let is_whole =
            |node: usize| world.nodes[node].has_caught_up() && !world.nodes[node].disk.drive().hides_damage();
        let earlier = self.harmed.get(&world.group_of(node).start).into_iter().flatten().copied();
        earlier.filter(|&earlier| earlier != node && !is_whole(earlier)).collect()
    }

    fn may_harm(&self, world: &World, node: usize) -> bool {
        self.others_harmed(world, node).len() < world.voters_min / 2
    }

    fn note_harm(&mut self, world: &World, node: usize) {
        self.harmed.insert(world.group_of(node).start, [self.others_harmed(world, node), vec![node]].concat());
    }

    fn harm(&mut self, world: &mut World, node: usize, death: Death) {
        let allowed = self.may_harm(world, node);
        self.stop(world, Process::Node(node), death);
        if allowed {
            let harm = self.dice.pick(&Harm::ALL);
            world.note(format_args!("{}'s disk is now {harm:?}", world.nodes[node].name()));
            world.nodes[node].disk.drive().harm(harm, &self.backups[&node]);
            self.note_harm(world, node);
        }
    }

    fn take_backups(&mut self, world: &World) {
        let harms = self
            .weather
            .faults
            .iter()
            .any(|fault| matches!(fault, Fault::HarmDisk | Fault::HarmDiskWhileAlone | Fault::InterruptResync));
        for (node, host) in world.nodes.iter().enumerate().filter(|_| harms) {
            if !self.backups.contains_key(&node) || self.dice.chance(0.3) {
                self.backups.insert(node, host.disk.drive().back_up());
            }
        }
    }

    fn set_clock(&mut self, world: &mut World, process: Process) {
        let most = self.weather.clock_error_max_ms;
        world.machine(process).clock.wall_error_ms = self.dice.within(-most..=most);
    }

    fn later(&mut self, world: &World, repair: Repair) {
        let most = self.weather.fault_time_max;
        let span = if self.dice.chance(0.5) {
            self.dice.span(millis(5)..=most)
        } else {
            most - self.dice.span(millis(1)..=most)
        };
        self.repairs.at(world.now() + span, repair);
    }

    fn repair(&mut self, world: &mut World, repair: Repair) -> Result<(), Violation> {
        world.note(format_args!("REPAIR {repair:?}"));
        match repair {
            Repair::Start(Process::Router(router)) if self.lost_router == Some(router) => {}
            Repair::Start(process) => world.start(process)?,
            Repair::Resume(process) => world.resume(process),
            Repair::Mend(cut) => world.mend(cut),
            Repair::CalmStorm => world.network.storm = None,
            Repair::MendLinks => world.network.bad_links = None,
            Repair::TimeOutLinks => world.time_out_links(),
            Repair::CalmClients => world.client_trouble = 0.0,
            // The disk may have been a predecessor's by now.
            Repair::Disk(slot) => {
                for node in world.claimants(slot) {
                    world.nodes[node].slow_disk = None;
                    let mut drive = world.nodes[node].disk.drive();
                    (drive.short_of_space, drive.full, drive.next_sync) = (false, false, None);
                }
            }
        }
        Ok(())
    }
}
