//! Which connections belong to one driver's pool.
//!
//! A handshake does not tell two processes of one machine apart. But a session stays with its driver, so connections that
//! have carried the same one are in the same pool. Each begins in a pool of its own, and pools merge.
//!
//! Invariant: each open connection is in exactly one pool, which its `Member::pool` names, and no pool is empty.

use std::collections::hash_map::Values;
use std::hash::BuildHasher;
use std::net::IpAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rustc_hash::{FxBuildHasher, FxHashMap};
use waybill_protocol::{Instant, SessionId};
use waybill_router::Sender;

use super::pauses::Slots;
use super::waiters::{Crowd, Queue};
use crate::activity::lock;

/// A session that another has displaced from its place only goes unrecognised once.
const SESSIONS: usize = 1 << 14;

/// Those of a whole process. A command takes the lock only if it waits, meets a conflict, or shows that two pools are one.
pub(crate) struct Pools {
    /// Each has a pool's number, and then that number XORed with a session's hash, so that a torn pair matches nothing.
    sessions: Vec<[AtomicU64; 2]>,
    machines: Mutex<FxHashMap<IpAddr, Machine>>,
}

/// The clients at one address.
#[derive(Default)]
struct Machine {
    pools: FxHashMap<u64, Pool>,
    crowd: Crowd,
    slots: Slots,
}

pub(super) struct Pool {
    /// By their serial numbers.
    pub(super) members: FxHashMap<u64, Arc<Member>>,
    pub(super) queue: Queue,
}

/// One connection. Only its own thread changes it, but for `pool`.
pub(crate) struct Member {
    pub(super) serial: u64,
    address: IpAddr,
    pub(super) opened_at: Instant,
    pool: AtomicU64,
    is_busy: AtomicBool,
    /// When its latest command began or ended.
    changed_at_micros: AtomicU64,
    /// For how long it had been idle when its latest command began.
    rest_micros: AtomicU64,
    /// The hash of its latest session.
    session: AtomicU64,
    /// It has just been given back, and its next commands may show that others were waiting for it.
    pub(super) is_watched: AtomicBool,
    /// Its driver pauses, and then sends a command again, if it is told of an overload.
    backs_off: AtomicBool,
    pub(crate) sender: Sender,
}

impl Default for Pools {
    fn default() -> Self {
        Self { sessions: (0..SESSIONS).map(|_| Default::default()).collect(), machines: Mutex::default() }
    }
}

impl Pools {
    pub(crate) fn open(&self, serial: u64, address: IpAddr, now: Instant) -> Arc<Member> {
        let member = Member::new(serial, address, now);
        let pool = Pool { members: [(serial, member.clone())].into_iter().collect(), queue: Queue::default() };
        let mut machines = lock(&self.machines);
        let machine = machines.entry(address).or_default();
        machine.crowd.opened_at = now;
        let earlier = machine.pools.insert(serial, pool);
        assert!(earlier.is_none(), "connection {serial} was opened twice");
        member
    }

    pub(crate) fn close(&self, member: &Member) {
        let mut machines = lock(&self.machines);
        let machine = machines.get_mut(&member.address).expect("an open connection's address is listed");
        let pool = machine.pools.get_mut(&member.pool()).expect("an open connection has a pool");
        pool.members.remove(&member.serial).expect("a connection is in the pool that it names");
        machine.crowd.waiters -= pool.queue.forget(member.serial);
        if pool.members.is_empty() {
            machine.pools.remove(&member.pool());
        }
        if machine.pools.is_empty() {
            machines.remove(&member.address);
        }
    }

    /// For each command that names a session.
    pub(crate) fn note_session(&self, member: &Member, session: SessionId, now: Instant) {
        let hash = FxBuildHasher.hash_one(session);
        let [pool, check] = &self.sessions[hash as usize % SESSIONS];
        let earlier = Some(pool.load(Relaxed)).filter(|earlier| earlier ^ check.load(Relaxed) == hash);
        if earlier != Some(member.pool()) {
            earlier.into_iter().for_each(|earlier| self.merge(member, earlier));
            pool.store(member.pool(), Relaxed);
            check.store(member.pool() ^ hash, Relaxed);
        }
        if member.session.swap(hash, Relaxed) != hash && member.is_watched.swap(false, Relaxed) {
            self.note_taken(member, now);
        }
    }

    /// `None` unless the connection is open. Its unacknowledged writes may outlast it.
    pub(super) fn with_pool<T>(
        &self,
        member: &Member,
        act: impl FnOnce(&mut Pool, &mut Crowd, &mut Slots) -> T,
    ) -> Option<T> {
        let mut machines = lock(&self.machines);
        let Machine { pools, crowd, slots } = machines.get_mut(&member.address)?;
        let pool = pools.get_mut(&member.pool()).filter(|pool| pool.members.contains_key(&member.serial))?;
        Some(act(pool, crowd, slots))
    }

    /// `act` is given every pool at the connection's address, if there is any.
    pub(super) fn with_address(&self, member: &Member, act: impl FnOnce(Values<'_, u64, Pool>, &mut Crowd)) {
        if let Some(Machine { pools, crowd, .. }) = lock(&self.machines).get_mut(&member.address) {
            act(pools.values(), crowd);
        }
    }

    /// The smaller pool joins the larger, so a connection is moved only a few times.
    fn merge(&self, member: &Member, other: u64) {
        let mut machines = lock(&self.machines);
        let Some(Machine { pools, .. }) = machines.get_mut(&member.address) else { return };
        let mut numbers = [member.pool(), other];
        if numbers[0] == other || !numbers.iter().all(|number| pools.contains_key(number)) {
            return;
        }
        numbers.sort_by_key(|number| pools[number].members.len());
        let smaller = pools.remove(&numbers[0]).expect("it was just found");
        let larger = pools.get_mut(&numbers[1]).expect("it was just found");
        smaller.members.values().for_each(|moved| moved.pool.store(numbers[1], Relaxed));
        larger.members.extend(smaller.members);
        larger.queue.absorb(smaller.queue);
    }
}

impl Member {
    /// It is in no pool, and is never asked to give anything back, unless `Pools::open` made it.
    pub(crate) fn new(serial: u64, address: IpAddr, opened_at: Instant) -> Arc<Self> {
        let (is_busy, changed_at_micros, rest_micros, session, is_watched, backs_off, sender) = Default::default();
        let pool = serial.into();
        Arc::new(Self {
            serial,
            address,
            opened_at,
            pool,
            is_busy,
            changed_at_micros,
            rest_micros,
            session,
            is_watched,
            backs_off,
            sender,
        })
    }

    fn pool(&self) -> u64 {
        self.pool.load(Relaxed)
    }

    pub(crate) fn set_busy(&self, is_busy: bool, now: Instant) {
        if is_busy {
            self.rest_micros.store((now - self.state().1).as_micros() as u64, Relaxed);
        }
        self.is_busy.store(is_busy, Relaxed);
        self.changed_at_micros.store(now.0.as_micros() as u64, Relaxed);
    }

    /// Whether it is running a command, and since when it has or has not been.
    pub(super) fn state(&self) -> (bool, Instant) {
        (self.is_busy.load(Relaxed), Instant(Duration::from_micros(self.changed_at_micros.load(Relaxed))))
    }

    /// A driver's monitors carry none.
    pub(super) fn has_carried_session(&self) -> bool {
        self.session.load(Relaxed) != 0
    }

    pub(super) fn last_rest(&self) -> Duration {
        Duration::from_micros(self.rest_micros.load(Relaxed))
    }

    pub(crate) fn note_backs_off(&self) {
        self.backs_off.store(true, Relaxed);
    }

    pub(super) fn backs_off(&self) -> bool {
        self.backs_off.load(Relaxed)
    }
}
