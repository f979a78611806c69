//! The budget that all work on a client's input draws on. A query of a few bytes can cost anything, and a core has no
//! clock, so work is counted, in units of about a nanosecond.
//!
//! Invariant: no call into this crate does much more than `WORK_MAX`. The primitives that every operator is made of
//! (stepping to an element, comparing, copying, making a key) each `charge` for themselves, so a new operator is bounded
//! without its author's care. Only a loop that touches no value must charge by hand.
//!
//! A charge stops nothing unless a budget is open. So the costliest primitives, making a key and finding a double's exact
//! digits, `insist_on_budget`, and any test that reaches one without fails. A caller that loops over a client's values
//! either makes the whole loop `bounded`, or gives way by a `WorkMeter`.
//!
//! A charge that overdraws the budget unwinds to the entry point that opened it, as cancellation does in Salsa. So
//! iterators and sorts need no `Result`, and nothing on the way can mistake the failure for "no match". No panic hook
//! runs. Whatever the abandoned work was changing must be thrown away.

use std::{
    cell::Cell,
    panic::{self, AssertUnwindSafe},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use crate::{Error, Result, faults};

/// About a quarter of a second: well short of an election's timeout.
pub const WORK_MAX: usize = 300_000_000;
/// The one larger budget, for the keys of a document that an earlier release has indexed.
pub(crate) const INDEXED_WORK_MAX: usize = 8 * WORK_MAX;
/// One node of a filter or an expression, besides the values that it touches.
pub(crate) const STEP_WORK: usize = 48;
/// Making a small allocation and finding its place in a map.
pub(crate) const ENTRY_WORK: usize = 192;

/// More than a thread can do in a century.
const UNLIMITED: isize = isize::MAX / 2;

// A charge is one subtraction, and the total is worked out when it is wanted.
thread_local! {
    /// How much may still be done. Negative once the budget is overdrawn.
    static LEFT: Cell<isize> = const { Cell::new(UNLIMITED) };
    /// The thread's total when nothing is left.
    static END: Cell<isize> = const { Cell::new(UNLIMITED) };
    static ODOMETER: Odometer = Odometer::default();
}

/// About four milliseconds of work.
const ODOMETER_STEP_BITS: u32 = 22;

/// Shows other threads that one is doing counted work, which will therefore end.
#[derive(Clone, Debug, Default)]
pub struct Odometer(Arc<AtomicU64>);

impl Odometer {
    pub fn of_this_thread() -> Self {
        ODOMETER.with(Self::clone)
    }

    pub fn read(&self) -> u64 {
        self.0.load(Relaxed)
    }

    #[cold]
    fn advance() {
        _ = ODOMETER.try_with(|odometer| odometer.0.fetch_add(1, Relaxed));
    }
}

fn done() -> usize {
    (END.get() - LEFT.get()).cast_unsigned()
}

/// Changes how much may be done, and not how much has been.
#[inline]
fn extend(work: isize) {
    LEFT.with(|left| left.set(left.get() + work));
    END.with(|end| end.set(end.get() + work));
}

/// Measures this thread's work from when it was started. A caller uses it to know when to let other work run.
#[derive(Debug)]
pub struct WorkMeter(usize);

impl WorkMeter {
    pub fn start() -> Self {
        Self(done())
    }

    pub fn read(&self) -> usize {
        done() - self.0
    }

    /// For work that is done outside this crate and outside any budget, so that meters show it.
    pub fn note(work: usize) {
        try_charge(work);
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

#[inline]
pub(crate) fn insist_on_budget() {
    debug_assert!(remaining() <= INDEXED_WORK_MAX, "no budget is open, so nothing would stop this work");
}

/// For copying into memory that may be fresh.
#[inline]
pub(crate) fn charge_copy(bytes: usize) {
    charge(8 + bytes / 3);
}

/// For code that must not unwind. Returns whether the work may go on.
#[inline]
pub(crate) fn try_charge(work: usize) -> bool {
    LEFT.with(|left| {
        let before = left.replace(left.get() - work.cast_signed());
        if (before ^ left.get()) >> ODOMETER_STEP_BITS != 0 {
            Odometer::advance();
        }
        left.get() >= 0
    })
}

pub(crate) fn remaining() -> usize {
    LEFT.get().try_into().unwrap_or(0)
}

/// Spends the rest of the budget, so that the work fails even if an error is ignored.
pub(crate) fn exhaust() {
    try_charge(remaining().min(WORK_MAX) + 1);
}

#[cold]
fn stop() -> ! {
    panic::resume_unwind(Box::new(Overdrawn))
}

/// Runs `task` on the budget that is open, or else on a new one. Every entry point of the crate calls this, and
/// so may a caller that makes many calls with no chance to pause. The task must change nothing that outlives its failure.
#[inline]
pub fn bounded<T>(task: impl FnOnce() -> Result<T>) -> Result<T> {
    within(WORK_MAX, task)
}

/// As `bounded`, with at most this much.
#[inline]
pub(crate) fn within<T>(work: usize, task: impl FnOnce() -> Result<T>) -> Result<T> {
    faults::contain(|| {
        let withheld = remaining().saturating_sub(work).cast_signed();
        extend(-withheld);
        // Writing the result in place spares copies of it.
        let mut result = None;
        let outcome = panic::catch_unwind(AssertUnwindSafe(|| result = Some(task())));
        let is_overdrawn = LEFT.get() < 0;
        extend(withheld);
        match (outcome, result) {
            (Err(payload), _) if !payload.is::<Overdrawn>() => panic::resume_unwind(payload),
            // A task that succeeds all the same has ignored an error that came of overdrawing.
            (_, Some(result)) if !is_overdrawn || result.is_err() => result,
            _ => Err(too_much_work()),
        }
    })
}

/// For setting up a static, which must neither be abandoned nor cost its first user more than later ones.
pub(crate) fn for_free<T>(task: impl FnOnce() -> T) -> T {
    let left = LEFT.replace(UNLIMITED);
    let result = task();
    LEFT.set(left);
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
