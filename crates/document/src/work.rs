//! The budget that all work on a client's input draws on. A query of a few bytes can cost anything, and a core has no
//! clock, so work is counted, in units of about a nanosecond.
//!
//! Invariant: no call into this crate does much more than `WORK_MAX`. The primitives that every operator is made of
//! (stepping to an element, comparing, copying, making a key) each `charge` for themselves, so a new operator is bounded
//! without its author's care. Only a loop that touches no value must charge by hand.
//!
//! A charge that overdraws the budget unwinds to the entry point that opened it, as cancellation does in Salsa. So
//! iterators and sorts need no `Result`, and nothing on the way can mistake the failure for "no match". No panic hook
//! runs. Whatever the abandoned work was changing must be thrown away.

use std::{
    cell::Cell,
    panic::{self, AssertUnwindSafe},
};

use crate::{Error, Result, faults};

/// About a quarter of a second: well short of an election's timeout.
pub const WORK_MAX: usize = 300_000_000;
/// One node of a filter or an expression, besides the values that it touches.
pub(crate) const STEP_WORK: usize = 48;
/// Making a small allocation and finding its place in a map.
pub(crate) const ENTRY_WORK: usize = 192;

const UNLIMITED: usize = usize::MAX;

thread_local! {
    static DONE: Cell<usize> = const { Cell::new(0) };
    /// How much may have been done when the current work must stop.
    static ALLOWED: Cell<usize> = const { Cell::new(UNLIMITED) };
}

/// Measures this thread's work from when it was started. A caller uses it to know when to let other work run.
#[derive(Debug)]
pub struct WorkMeter(usize);

impl WorkMeter {
    pub fn start() -> Self {
        Self(DONE.get())
    }

    pub fn read(&self) -> usize {
        DONE.get() - self.0
    }

    /// For a caller that makes several calls with no chance to pause: fails once they have together spent a budget.
    pub fn check(&self) -> Result<()> {
        if self.read() > WORK_MAX { Err(too_much_work()) } else { Ok(()) }
    }
}

/// What a charge unwinds with.
struct Overdrawn;

/// Pays for work, preferably before doing it. Does not return if that overdraws the budget.
#[inline]
pub(crate) fn charge(work: usize) {
    if !try_charge(work) {
        stop();
    }
}

/// For copying into memory that may be fresh.
#[inline]
pub(crate) fn charge_copy(bytes: usize) {
    charge(8 + bytes / 3);
}

/// For code that must not unwind. Returns whether the work may go on.
#[inline]
pub(crate) fn try_charge(work: usize) -> bool {
    let done = DONE.get() + work.min(WORK_MAX + 1);
    DONE.set(done);
    done <= ALLOWED.get()
}

pub(crate) fn remaining() -> usize {
    ALLOWED.get().saturating_sub(DONE.get())
}

#[cold]
fn stop() -> ! {
    panic::resume_unwind(Box::new(Overdrawn))
}

/// Runs `task` on the budget that is open, or else on a new one. Every entry point of the crate calls this.
#[inline]
pub(crate) fn bounded<T>(task: impl FnOnce() -> Result<T>) -> Result<T> {
    within(WORK_MAX, task)
}

/// As `bounded`, with at most this much.
#[inline]
pub(crate) fn within<T>(work: usize, task: impl FnOnce() -> Result<T>) -> Result<T> {
    faults::contain(|| {
        let allowed = ALLOWED.get().min(DONE.get() + work);
        let outer = ALLOWED.replace(allowed);
        let outcome = panic::catch_unwind(AssertUnwindSafe(task));
        ALLOWED.set(outer);
        match outcome {
            // The task may have ignored an error that came of overdrawing.
            Ok(Ok(_)) if DONE.get() > allowed => Err(too_much_work()),
            Ok(result) => result,
            Err(payload) if payload.is::<Overdrawn>() => Err(too_much_work()),
            Err(payload) => panic::resume_unwind(payload),
        }
    })
}

/// For setting up a static, which must neither be abandoned nor cost its first user more than later ones.
pub(crate) fn for_free<T>(task: impl FnOnce() -> T) -> T {
    let (done, allowed) = (DONE.get(), ALLOWED.replace(UNLIMITED));
    let result = task();
    DONE.set(done);
    ALLOWED.set(allowed);
    result
}

#[cold]
fn too_much_work() -> Error {
    error!(
        ExceededMemoryLimit,
        "this takes too much work to parse, to plan or to apply to one document: \
         use shorter lists, fewer conditions or simpler expressions"
    )
}
