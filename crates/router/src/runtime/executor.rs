//! Runs one thread's tasks, in the order in which they were woken, so that one seed gives one trace.
//!
//! No borrow is held while a task is polled or dropped, since either may spawn or cancel others.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::future::Future;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::task::{Context, Wake, Waker};

use super::lock;

type Task = Pin<Box<dyn Future<Output = ()>>>;

#[derive(Default)]
pub(crate) struct Executor {
    slots: RefCell<Vec<Slot>>,
    free: RefCell<Vec<usize>>,
    /// Never contended: it is a mutex only because a `Waker` must be `Send`.
    ready: Arc<Mutex<VecDeque<usize>>>,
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
    /// Shared by the slot's successive tasks, for which a stray wake-up is harmless.
    signal: Arc<Signal>,
}

struct Signal {
    slot: usize,
    queued: AtomicBool,
    ready: Arc<Mutex<VecDeque<usize>>>,
}

impl Executor {
    pub(crate) fn spawn(&self, task: Task) -> TaskId {
        let mut slots = self.slots.borrow_mut();
        let slot = self.free.borrow_mut().pop().unwrap_or_else(|| {
            let signal = Signal { slot: slots.len(), queued: AtomicBool::new(false), ready: self.ready.clone() };
            slots.push(Slot { generation: 0, task: None, signal: Arc::new(signal) });
            slots.len() - 1
        });
        slots[slot].task = Some(task);
        slots[slot].signal.wake_by_ref();
        TaskId { slot, generation: slots[slot].generation }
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

    pub(crate) fn has_ready(&self) -> bool {
        !lock(&self.ready).is_empty()
    }

    pub(crate) fn run(&self) {
        while let Some(slot) = self.next_ready() {
            let (id, task, waker) = {
                let Slot { generation, task, signal } = &mut self.slots.borrow_mut()[slot];
                signal.queued.store(false, Relaxed);
                (TaskId { slot, generation: *generation }, task.take(), Waker::from(signal.clone()))
            };
            let Some(mut task) = task else { continue };
            if task.as_mut().poll(&mut Context::from_waker(&waker)).is_ready() {
                self.cancel(id);
            } else if let Some(slot) = self.slots.borrow_mut().get_mut(slot).filter(|s| s.generation == id.generation) {
                slot.task = Some(task);
            }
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
