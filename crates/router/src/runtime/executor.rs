//! Runs one thread's tasks, in the order in which they were woken, so that one seed gives one trace.
//!
//! Invariant: a tenant's tasks get one share of each *round*, which lasts until no other task is ready. The rest wait for
//! the next, in the same order, so its many connections hold up others for no longer than one would. There, tenants who have
//! done least of late go first, so that a database's busy users do not keep its share from the rest.
//!
//! No borrow is held while a task is polled or dropped, since either may spawn or cancel others.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::future::Future;
use std::hash::BuildHasher;
use std::pin::Pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::task::{Context, Wake, Waker};

use rustc_hash::{FxBuildHasher, FxHashMap};
use waybill_document::{WORK_MAX, WorkMeter};

use super::lock;
use super::tenant::Tenant;

/// Of one round: about 8 ms. The step that passes it is finished first.
const SHARE_WORK: usize = 8 << 20;
/// Of all the users of one database, whose owner can make any number. One user's longest step leaves room for the rest.
const DATABASE_SHARE_WORK: usize = 2 * WORK_MAX;
/// Ordinary steps are smaller, and are not worth the counting.
const COUNTED_STEP_WORK: usize = 16 << 10;
/// Work that is remembered loses one part in so many with each heavy round.
const FADING_ROUNDS: usize = 64;

type Task = Pin<Box<dyn Future<Output = ()>>>;

#[derive(Default)]
pub(crate) struct Executor {
    slots: RefCell<Vec<Slot>>,
    free: RefCell<Vec<usize>>,
    /// Never contended: it is a mutex only because a `Waker` must be `Send`.
    ready: Arc<Mutex<VecDeque<usize>>>,
    /// Of the task that is being polled.
    payer: Cell<Option<Payer>>,
    round: RefCell<Round>,
    /// Of the rounds that were heavy.
    recent_work: RefCell<FxHashMap<Tenant, usize>>,
}

#[derive(Clone, Copy)]
struct Payer {
    tenant: Tenant,
    /// A hash of the name of the user's database.
    database: Option<u64>,
}

#[derive(Default)]
struct Round {
    by_tenant: FxHashMap<Tenant, usize>,
    by_database: FxHashMap<u64, usize>,
    put_off: Vec<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct TaskId {
    slot: usize,
    generation: u64,
}

struct Slot {
    /// Rises when its task ends, so that an old `TaskId` names nothing.
    generation: u64,
    /// Absent when the slot is free, and while the task is being polled.
    task: Option<Task>,
    payer: Option<Payer>,
    /// Shared by the slot's successive tasks, for which a stray wake-up is harmless.
    signal: Arc<Signal>,
}

struct Signal {
    slot: usize,
    queued: AtomicBool,
    ready: Arc<Mutex<VecDeque<usize>>>,
}

/// Builds a future in its box. `Box::pin` would build it on the stack and copy all its kilobytes, though only a few words are set.
#[inline(always)]
pub fn in_box<F: Future>(start: impl FnOnce() -> F) -> Pin<Box<F>> {
    Box::into_pin(Box::write(Box::new_uninit(), start()))
}

/// Boxes the future of a path that is seldom taken. If that were built on its caller's stack, every poll would have to probe
/// tens of kilobytes of it.
#[inline(never)]
pub(crate) fn rarely<F: Future>(start: impl FnOnce() -> F) -> Pin<Box<F>> {
    in_box(start)
}

impl Executor {
    pub(crate) fn spawn(&self, task: Task) -> TaskId {
        let mut slots = self.slots.borrow_mut();
        let slot = self.free.borrow_mut().pop().unwrap_or_else(|| {
            let signal = Signal { slot: slots.len(), queued: AtomicBool::new(false), ready: self.ready.clone() };
            slots.push(Slot { generation: 0, task: None, payer: None, signal: Arc::new(signal) });
            slots.len() - 1
        });
        (slots[slot].task, slots[slot].payer) = (Some(task), None);
        slots[slot].signal.wake_by_ref();
        TaskId { slot, generation: slots[slot].generation }
    }

    /// As `spawn`, for work that counts against whoever the calling task works for.
    pub(super) fn delegate(&self, task: Task) {
        let id = self.spawn(task);
        self.slots.borrow_mut()[id.slot].payer = self.payer.get();
    }

    pub(crate) fn cancel(&self, id: TaskId) {
        let task = match self.slots.borrow_mut().get_mut(id.slot) {
            Some(slot) if slot.generation == id.generation => {
                slot.generation += 1;
                slot.task.take()
            }
            _ => return,
        };
        self.free.borrow_mut().push(id.slot);
        drop(task);
    }

    pub(super) fn has_ready(&self) -> bool {
        !lock(&self.ready).is_empty()
    }

    pub(super) fn spawn_for_same_payer(&self, task: Task) {
        let TaskId { slot, .. } = self.spawn(task);
        self.slots.borrow_mut()[slot].payer = self.payer.get();
    }

    /// For the task that calls it, from now on.
    pub(super) fn work_for(&self, tenant: Tenant, database: Option<&str>) {
        self.payer.set(Some(Payer { tenant, database: database.map(|name| FxBuildHasher.hash_one(name)) }));
    }

    /// One turn. Tasks may still be ready after it.
    pub(crate) fn run(&self) {
        let mut turn_work = 0;
        while let Some(slot) = self.next_ready() {
            let payer = self.slots.borrow()[slot].payer;
            if self.round.borrow_mut().puts_off(slot, payer) {
                continue;
            }
            let meter = WorkMeter::start();
            self.payer.set(payer);
            self.poll(slot);
            if let (Some(payer), work @ COUNTED_STEP_WORK..) = (self.payer.take(), meter.read()) {
                self.round.borrow_mut().charge(payer, work);
                turn_work += work;
                // A round of many tenants takes several turns, so that the groups still hear from this thread.
                if turn_work >= WORK_MAX && self.has_ready() {
                    return;
                }
            }
        }
        self.end_round();
    }

    fn end_round(&self) {
        let Round { mut put_off, by_tenant, .. } = self.round.take();
        let (mut recent, slots) = (self.recent_work.borrow_mut(), self.slots.borrow());
        // Light rounds come thousands to the second, even between a busy user's commands.
        if by_tenant.values().sum::<usize>() >= SHARE_WORK {
            recent.retain(|_, work| {
                *work -= *work / FADING_ROUNDS;
                *work >= COUNTED_STEP_WORK
            });
            by_tenant.into_iter().for_each(|(tenant, work)| *recent.entry(tenant).or_default() += work);
        }
        if !put_off.is_empty() {
            put_off.sort_by_key(|&slot| slots[slot].payer.and_then(|payer| recent.get(&payer.tenant)));
            lock(&self.ready).extend(put_off);
        }
    }

    fn poll(&self, slot: usize) {
        let (id, task, waker) = {
            let Slot { generation, task, signal, .. } = &mut self.slots.borrow_mut()[slot];
            signal.queued.store(false, Relaxed);
            (TaskId { slot, generation: *generation }, task.take(), Waker::from(signal.clone()))
        };
        let Some(mut task) = task else { return };
        if task.as_mut().poll(&mut Context::from_waker(&waker)).is_ready() {
            self.cancel(id);
        } else if let Some(slot) = self.slots.borrow_mut().get_mut(slot).filter(|s| s.generation == id.generation) {
            (slot.task, slot.payer) = (Some(task), self.payer.get());
        }
    }

    pub(crate) fn clear(&self) {
        loop {
            let tasks: Vec<_> = self.slots.borrow_mut().iter_mut().filter_map(|slot| slot.task.take()).collect();
            if tasks.is_empty() {
                return;
            }
        }
    }

    fn next_ready(&self) -> Option<usize> {
        lock(&self.ready).pop_front()
    }
}

impl Round {
    fn charge(&mut self, Payer { tenant, database }: Payer, work: usize) {
        *self.by_tenant.entry(tenant).or_default() += work;
        if let Some(database) = database {
            *self.by_database.entry(database).or_default() += work;
        }
    }

    fn puts_off(&mut self, slot: usize, payer: Option<Payer>) -> bool {
        let has_had_share = payer.is_some_and(|Payer { tenant, database }| {
            self.by_tenant.get(&tenant) >= Some(&SHARE_WORK)
                || database.and_then(|it| self.by_database.get(&it)) >= Some(&DATABASE_SHARE_WORK)
        });
        self.put_off.extend(has_had_share.then_some(slot));
        has_had_share
    }
}

impl Wake for Signal {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.queued.swap(true, Relaxed) {
            lock(&self.ready).push_back(self.slot);
        }
    }
}

#[test]
fn one_databases_many_users_take_turns_with_other_databases() {
    let (executor, order) = (std::rc::Rc::new(Executor::default()), std::rc::Rc::new(RefCell::new(Vec::new())));
    let starts = [(1, "shop"), (2, "shop"), (3, "shop"), (4, "shop"), (5, "freight")].map(|(user, database)| {
        let (this, order, (start, started)) = (executor.clone(), order.clone(), futures::channel::oneshot::channel());
        executor.spawn(Box::pin(async move {
            this.work_for(std::net::IpAddr::from([10, 0, 0, user]).into(), Some(database));
            started.await.unwrap();
            WorkMeter::note(WORK_MAX);
            order.borrow_mut().push(user);
        }));
        start
    });
    executor.run();
    starts.into_iter().for_each(|start| start.send(()).unwrap());
    executor.run();
    assert_eq!(*order.borrow(), [1], "the turn ends, for the sockets' sake");
    while executor.has_ready() {
        executor.run();
    }
    assert_eq!(*order.borrow(), [1, 2, 5, 3, 4]);
}

#[test]
fn a_quiet_user_does_not_wait_for_each_busy_user_of_its_database() {
    let (executor, steps) = (std::rc::Rc::new(Executor::default()), std::rc::Rc::new(RefCell::new([0; 21])));
    let start = |user: u8, work: usize| {
        let (this, steps, mut has_begun) = (executor.clone(), steps.clone(), false);
        executor.spawn(Box::pin(std::future::poll_fn(move |context| {
            this.work_for(std::net::IpAddr::from([10, 0, 0, user]).into(), Some("shop"));
            if std::mem::replace(&mut has_begun, true) {
                WorkMeter::note(work);
                steps.borrow_mut()[usize::from(user)] += 1;
            }
            context.waker().wake_by_ref();
            std::task::Poll::Pending
        })));
    };
    let run_rounds = |rounds| (0..rounds).for_each(|_| executor.run());
    (1..=20).for_each(|user| start(user, WORK_MAX));
    run_rounds(100);
    executor.clear();
    run_rounds(1000);
    (1..=20).for_each(|user| start(user, WORK_MAX));
    start(0, SHARE_WORK);
    steps.take();
    run_rounds(6);
    assert!(steps.borrow()[0] > 0, "a pause made it forget who is busy");
    run_rounds(120);
    let [quiet, busy @ ..] = steps.take();
    assert!(busy.iter().sum::<usize>() <= 3 * quiet, "{quiet} steps, against {busy:?}");
    assert!(!busy.contains(&0), "one was starved: {busy:?}");
    executor.clear();
}
