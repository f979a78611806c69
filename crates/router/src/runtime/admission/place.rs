//! What admitted work holds. A transaction carries it from thread to thread, so the counts are atomic.
//!
//! Invariant: each slot is counted until it is first given back, and never after.

use std::cell::OnceCell;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use smallvec::SmallVec;
use waybill_protocol::GroupId;

/// Its holder counts against the gate's limits until this is dropped, or until it has lapsed.
#[derive(Default)]
pub struct Place {
    /// The first is in the thread's lane or its reserve. Another may be in a group's lane.
    pub(super) slots: SmallVec<[Arc<Slot>; 2]>,
    /// This one is in a document's lane or a new kind's, and counts even while its holder waits for a lock.
    pub(super) lasting: Option<Arc<Slot>>,
    /// It is that of the command which took the place.
    pub(super) kind: u64,
    /// Its holder asked this one first.
    pub(super) first_group: OnceCell<GroupId>,
    /// It is among the ramp's spares, and counts until its holder has had word from a group.
    pub(super) spare: Option<Arc<Slot>>,
}

/// One lane's part of a place.
pub(super) struct Slot {
    tally: Arc<Tally>,
    is_counted: AtomicBool,
    awaits_word: AtomicBool,
}

/// What a lane's slots tell it.
#[derive(Default)]
pub(super) struct Tally {
    in_use: AtomicUsize,
    committed: AtomicUsize,
    aborted: AtomicUsize,
    heard: AtomicUsize,
}

impl Place {
    pub(crate) fn note_group(&self, group: GroupId) {
        self.first_group.get_or_init(|| group);
    }

    /// Its holder has been answered by a group, or has learnt why not, or has ended.
    pub(crate) fn note_word(&self) {
        if let Some(slot) = self.slots.first().filter(|slot| slot.awaits_word()) {
            slot.awaits_word.store(false, Relaxed);
            slot.tally.heard.fetch_add(1, Relaxed);
            self.spare.iter().for_each(|spare| spare.give_back());
        }
    }

    /// Its holder is waiting for a lock or an election, and so loads nothing.
    pub(crate) fn stand_aside(&self) {
        self.note_word();
        self.slots.iter().for_each(|slot| slot.give_back());
    }

    pub(crate) fn end_in_commit(mut self) {
        if let Some(slot) = self.lasting.take() {
            slot.tally.committed.fetch_add(1, Relaxed);
            slot.give_back();
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.lasting.iter().for_each(|slot| _ = slot.tally.aborted.fetch_add(1, Relaxed));
        self.note_word();
        self.slots.iter().chain(&self.lasting).for_each(|slot| slot.give_back());
    }
}

impl Slot {
    pub(super) fn take(tally: &Arc<Tally>) -> Arc<Self> {
        tally.in_use.fetch_add(1, Relaxed);
        Arc::new(Self { tally: tally.clone(), is_counted: true.into(), awaits_word: true.into() })
    }

    pub(super) fn awaits_word(&self) -> bool {
        self.awaits_word.load(Relaxed)
    }

    pub(super) fn is_counted(&self) -> bool {
        self.is_counted.load(Relaxed)
    }

    pub(super) fn give_back(&self) {
        if self.is_counted.swap(false, Relaxed) {
            let before = self.tally.in_use.fetch_sub(1, Relaxed);
            assert!(before > 0, "a slot was given back to a lane that had none out");
        }
    }
}

impl Tally {
    pub(super) fn in_use(&self) -> usize {
        self.in_use.load(Relaxed)
    }

    /// Returns how many holders have had their first word from a group since the last call.
    pub(super) fn take_heard(&self) -> usize {
        self.heard.swap(0, Relaxed)
    }

    pub(super) fn ended(&self) -> usize {
        self.committed.load(Relaxed) + self.aborted.load(Relaxed)
    }

    /// Returns how many reruns have committed, and how many have aborted, since the last call.
    pub(super) fn take_outcomes(&self) -> (usize, usize) {
        (self.committed.swap(0, Relaxed), self.aborted.swap(0, Relaxed))
    }
}
