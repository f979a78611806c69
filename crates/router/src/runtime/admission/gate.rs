//! One thread's lanes and its line: who is let in, and when a lane is limited.

use std::collections::BTreeMap;
use std::time::Duration;

use waybill_protocol::{GroupId, Instant, Term};

use super::delays::{Path, Turns};
use super::itineraries::Itineraries;
use super::lane::{Lane, Load};
use super::line::Line;
use super::place::Place;
use super::ramp::Ramp;
use super::status::{Board, Bottleneck, LineStatus};
use crate::runtime::links::Links;

/// Limits are reviewed this often.
const TICK: Duration = Duration::from_millis(10);
/// No thread can wake another, so one with a line looks this often for places that others have given back.
const LOOK_AGAIN: Duration = Duration::from_millis(1);
const PLACE_LIFETIME: Duration = Duration::from_millis(200);
/// It is longer, since a rerun counts while it waits for its lock.
const RERUN_LIFETIME: Duration = Duration::from_millis(500);

/// A thread's lane is limited only once twice as many are in use.
const THREAD_FLOOR: usize = 64;
const ADMISSIONS_PER_TURN: usize = 192;
/// A crowded network slows gradually, and carries more as it does. So it may be later than one path may, by this factor.
const NETWORK_ALLOWANCE: f64 = 2.0;
/// It is small because every thread of every router has as many.
const GROUP_FLOOR: usize = 2;
/// With fewer requests out to a group, this thread is not what slows them.
const SLOW_REQUESTS_MIN: usize = 8;
const HOTSPOT_FLOOR: usize = 4;
const NEW_KIND_FLOOR: usize = 8;
/// A thread with so many lanes gives a new kind none, since every turn looks at each.
const LANES_FOR_NEW_KINDS_MAX: usize = 64;
/// These places are for kinds of command that have few or none in line, so that a crowd does not hold up the few who are unlike it.
const RESERVE: usize = 4;

pub(in crate::runtime) struct Gate {
    thread: u64,
    own: Lane,
    /// Why `own` was last cut.
    own_bottleneck: Bottleneck,
    reserve: Lane,
    ramp: Ramp,
    /// Only those that are limited are here.
    lanes: BTreeMap<Way, Lane>,
    pub(super) line: Line,
    pub(super) itineraries: Itineraries,
    turns: Turns,
    paths: BTreeMap<GroupId, Path>,
    /// How many have been admitted for the present turn.
    admitted: usize,
    reviewed_at: Instant,
    has_posted_lines: bool,
}

/// The lane that a command needs besides its thread's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Way {
    Any,
    Group(GroupId),
    Hotspot(Hotspot),
    NewKind(u64),
}

/// A document that a transaction may have lost a conflict over, by a hash of how its statement named it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Hotspot {
    pub(crate) group: GroupId,
    pub(crate) document: u64,
}

impl Gate {
    pub(in crate::runtime) fn new(thread: u64, now: Instant) -> Self {
        Self {
            thread,
            own: Lane::new(THREAD_FLOOR, PLACE_LIFETIME),
            own_bottleneck: Bottleneck::Router,
            reserve: Lane::new(RESERVE, PLACE_LIFETIME).limited_to(RESERVE, now),
            ramp: Ramp::new(now),
            lanes: BTreeMap::new(),
            line: Line::default(),
            itineraries: Itineraries::default(),
            turns: Turns::default(),
            paths: BTreeMap::new(),
            admitted: 0,
            reviewed_at: now,
            has_posted_lines: false,
        }
    }

    /// If so, it does not matter where a command is going.
    pub(super) fn is_open(&self) -> bool {
        self.line.is_empty()
            && self.has_own_room()
            && self.ramp.is_open(self.own.in_use())
            && self.limited_groups().next().is_none()
    }

    /// A command waits for one group at most: the most wanted of the limited ones that it may use. If it needs just one, it is filed
    /// under that even so, in case that becomes limited while it waits.
    pub(super) fn way_to(&self, groups: &[GroupId], transaction_kind: Option<u64>) -> Way {
        let is_likely = |group| transaction_kind.is_some_and(|kind| self.itineraries.is_likely(kind, group));
        let limited =
            self.limited_groups().filter(|&group| groups.contains(&group) || is_likely(group)).map(Way::Group);
        let rank =
            |way: &Way| (self.line.waited_for_since(*way).unwrap_or(Instant(Duration::MAX)), self.has_room(*way));
        limited.min_by_key(rank).unwrap_or(if let [group] = *groups { Way::Group(group) } else { Way::Any })
    }

    pub(super) fn is_limited(&self, way: Way) -> bool {
        self.lanes.contains_key(&way)
    }

    pub(super) fn way_for_rerun(&mut self, hotspot: Hotspot, now: Instant) -> Way {
        let new = || Lane::new(HOTSPOT_FLOOR, RERUN_LIFETIME).limited_to(HOTSPOT_FLOOR, now);
        self.lanes.entry(Way::Hotspot(hotspot)).or_insert_with(new);
        Way::Hotspot(hotspot)
    }

    /// It is for the first attempt at a transaction, and is absent once the thread knows its kind.
    pub(super) fn way_for_new_kind(&mut self, kind: u64, now: Instant) -> Option<Way> {
        let way = Way::NewKind(kind);
        if self.itineraries.meet(kind) && self.lanes.len() < LANES_FOR_NEW_KINDS_MAX {
            self.lanes.insert(way, Lane::new(NEW_KIND_FLOOR, RERUN_LIFETIME).limited_to(NEW_KIND_FLOOR, now));
        }
        self.is_limited(way).then_some(way)
    }

    /// Gives a place if that overtakes nobody, or if the command may have one of the reserve.
    pub(super) fn try_enter(&mut self, way: Way, kind: u64, now: Instant) -> Option<Place> {
        let is_rerun = matches!(way, Way::Hotspot(_));
        let is_behind = |(other, ..): (Way, _)| other == way || !is_rerun && self.has_room(other);
        if self.has_own_room() && self.has_room(way) && !self.line.ways().any(is_behind) {
            return Some(self.issue(way, kind, now));
        }
        (!is_rerun && self.has_reserve() && !self.line.has_waiter_of(kind)).then(|| self.issue_from_reserve(kind, now))
    }

    /// Commands that end at once must not reuse the reserve without limit, or they would never form a line.
    fn has_reserve(&self) -> bool {
        self.reserve.has_room() && self.admitted < ADMISSIONS_PER_TURN + RESERVE
    }

    fn issue_from_reserve(&mut self, kind: u64, now: Instant) -> Place {
        self.admitted += 1;
        let mut place = Place::default();
        place.slots.push(self.reserve.take(now));
        place.kind = kind;
        place
    }

    pub(super) fn bottleneck(&self, way: Way) -> Bottleneck {
        match way {
            Way::Group(group) if self.lanes.contains_key(&way) => Bottleneck::Group(group),
            Way::Hotspot(hotspot) => Bottleneck::Document(hotspot.group),
            _ => self.own_bottleneck,
        }
    }

    pub(in crate::runtime) fn note_turn(&mut self, turn: Duration) {
        self.turns.note(turn);
    }

    pub(in crate::runtime) fn note_timing(
        &mut self,
        group: GroupId,
        term: Term,
        transit: Option<Duration>,
        backlog: Duration,
        now: Instant,
    ) {
        let path = self.paths.entry(group).or_insert_with(|| Path::new(term, now));
        if path.term() != term {
            *path = Path::new(term, now);
        }
        path.note(transit, backlog, now);
    }

    /// Comes before a turn's tasks run.
    pub(in crate::runtime) fn begin_turn(&mut self, now: Instant, links: &Links, board: &Board) {
        self.own.reclaim_into(now, |taken_at, slot| self.ramp.note_return(taken_at, slot));
        self.lanes.values_mut().chain([&mut self.reserve]).for_each(|lane| lane.reclaim(now));
        if now - self.reviewed_at >= TICK {
            self.review(now, links);
            self.post_lines(now, board);
        }
    }

    /// Those whom this admits start in the next turn, so that the requests of work which has begun leave first.
    pub(in crate::runtime) fn end_turn(&mut self, now: Instant) {
        self.admitted = 0;
        self.ramp.advance(self.own.take_heard(), now);
        while self.has_own_room()
            && let Some((way, waiter)) = self.line.pop(|way| has_room(&self.lanes, &self.ramp, &self.own, way))
        {
            _ = waiter.admit.send(self.issue(way, waiter.kind, now));
        }
        // A kind that had once found the reserve in use would otherwise always have a waiter, and so never get it again.
        while self.has_reserve()
            && let Some(waiter) = self.line.pop_rare()
        {
            _ = waiter.admit.send(self.issue_from_reserve(waiter.kind, now));
        }
    }

    pub(in crate::runtime) fn poll_timeout(&self, now: Instant) -> Option<Instant> {
        (!self.line.is_empty()).then_some(now + LOOK_AGAIN)
    }

    /// A rush is spread over several turns, so that the delays which it causes are seen before all of it is in.
    fn has_own_room(&self) -> bool {
        self.own.has_room() && self.admitted < ADMISSIONS_PER_TURN
    }

    fn has_room(&self, way: Way) -> bool {
        has_room(&self.lanes, &self.ramp, &self.own, way)
    }

    fn limited_groups(&self) -> impl Iterator<Item = GroupId> {
        self.lanes.keys().map_while(|way| if let Way::Group(group) = way { Some(*group) } else { None })
    }

    fn issue(&mut self, way: Way, kind: u64, now: Instant) -> Place {
        let mut place = Place::default();
        place.kind = kind;
        place.spare = self.ramp.take(way, self.own.in_use(), now);
        place.slots.push(self.own.take(now));
        self.admitted += 1;
        match (way, self.lanes.get_mut(&way).map(|lane| lane.take(now))) {
            (Way::Hotspot(_) | Way::NewKind(_), slot) => place.lasting = slot,
            (_, slot) => place.slots.extend(slot),
        }
        place
    }

    fn review(&mut self, now: Instant, links: &Links) {
        let (of_turns, turn) = self.turns.judge(now - std::mem::replace(&mut self.reviewed_at, now), now);
        self.ramp.review(!self.line.is_empty() && links.any_troubled(), now);
        // Without a primary, requests wait as any others do, where they can find that their routes are stale.
        self.paths.retain(|&group, path| links.serving_term(group) == Some(path.term()));
        self.paths.iter_mut().for_each(|(&group, path)| path.judge(now, || links.running_statements(group) > 0));
        let of_network = self.network_load(turn, links.group_count());
        self.review_own_lane(of_turns, of_network, turn, now);
        self.review_groups(of_network, turn, now, links);
        for (&way, lane) in &mut self.lanes {
            match way {
                Way::Hotspot(_) => lane.follow_reruns(self.line.has_waiter_for(way), now),
                Way::NewKind(_) => lane.follow_trial(now),
                Way::Any | Way::Group(_) => {}
            }
        }
        self.lanes.retain(|way, lane| match way {
            Way::Group(group) if !self.paths.contains_key(group) => false,
            // Transactions that need the group which is electing would hold up those that do not.
            Way::Hotspot(_) | Way::NewKind(_) if links.any_troubled() => false,
            _ => lane.limit().is_some(),
        });
    }

    /// It is the load that the paths to more than half of the groups have reached.
    fn network_load(&self, turn: Duration, groups: usize) -> Load {
        let loads = self.paths.values().map(|path| path.load(path.transit_pressure(turn)));
        let mut loads = Vec::from_iter(loads.filter(|load| load.pressure > 0.0));
        loads.sort_by(|a, b| b.pressure.total_cmp(&a.pressure));
        loads.get(groups / 2).copied().unwrap_or_default()
    }

    fn review_own_lane(&mut self, of_turns: Load, of_network: Load, turn: Duration, now: Instant) {
        let of_network = Load { pressure: of_network.pressure / NETWORK_ALLOWANCE, ..of_network };
        let is_network = of_network.pressure > of_turns.pressure;
        let waiting = self.line.ways().filter(|&(way, _)| self.has_room(way));
        let since = waiting.filter_map(|(way, _)| self.line.waited_for_since(way)).min();
        let load = if is_network { of_network } else { of_turns }.borne_for(now - since.unwrap_or(now));
        if load.pressure > 1.0 {
            if is_network && self.own.has_cut_all_it_can(now) {
                self.paths.values_mut().filter(|path| path.transit_pressure(turn) > 1.0).for_each(Path::accept_transit);
                return self.own.regrow();
            }
            self.own_bottleneck = if is_network { Bottleneck::Network } else { Bottleneck::Router };
            if self.own.limit().is_none() && self.own.in_use() >= 2 * THREAD_FLOOR {
                self.own.impose(self.own.in_use(), now);
            }
        }
        self.own.follow(load, !self.own.has_room() && since.is_some(), now);
    }

    fn review_groups(&mut self, of_network: Load, turn: Duration, now: Instant, links: &Links) {
        for (&group, path) in &mut self.paths {
            let (way, of_backlog) = (Way::Group(group), path.backlog_pressure());
            let of_transit = path.transit_pressure(turn) - of_network.pressure;
            let waited = now - self.line.waited_for_since(way).filter(|_| self.lanes.contains_key(&way)).unwrap_or(now);
            let load = path.load(of_backlog + of_transit.max(0.0)).borne_for(waited);
            if load.pressure > 1.0 && !self.lanes.contains_key(&way) {
                let running = links.running_statements(group);
                if of_backlog > 1.0 || running >= SLOW_REQUESTS_MIN {
                    self.lanes.insert(way, Lane::new(GROUP_FLOOR, PLACE_LIFETIME).limited_to(running, now));
                }
            }
            let Some(lane) = self.lanes.get_mut(&way) else { continue };
            if of_transit > 1.0 && of_backlog <= 1.0 && lane.has_cut_all_it_can(now) {
                path.accept_transit();
                lane.regrow();
                continue;
            }
            lane.follow(load, self.line.has_waiter_for(way) && !lane.has_room(), now);
        }
    }

    fn post_lines(&mut self, now: Instant, board: &Board) {
        if std::mem::replace(&mut self.has_posted_lines, !self.line.is_empty()) || self.has_posted_lines {
            // Several ways may wait for the thread's own places, which count once.
            let mut own = Some(self.own.limit().unwrap_or(self.ramp.ceiling()));
            let describe = |(way, waiting)| {
                let wait = now - self.line.waited_for_since(way).unwrap_or(now);
                let places = self.lanes.get(&way).and_then(Lane::limit).or_else(|| own.take());
                (self.bottleneck(way), LineStatus { waiting: waiting as u64, wait, places: places.unwrap_or(0) as u64 })
            };
            board.post(self.thread, self.line.ways().map(describe).collect());
        }
    }
}

/// Whether a command may go that way, if the thread's lane has room.
fn has_room(lanes: &BTreeMap<Way, Lane>, ramp: &Ramp, own: &Lane, way: Way) -> bool {
    lanes.get(&way).is_none_or(Lane::has_room) && (ramp.is_open(own.in_use()) || ramp.has_spare(way))
}
