//! The budget that all work on a client's input draws on. A query of a few bytes can cost anything, and a core has no
//! clock, so work is counted, in units of about a nanosecond.
//!
//! Invariant: no call into this crate does much more than `WORK_MAX`. The primitives that every operator is made of
//! (stepping to an element, comparing, copying, making a key) each `charge` for themselves, so a new operator is bounded
//! without its author's care. Only a loop that touches no value must charge by hand.
//!
//! The exception is a step whose price has risen since format 30, which is `repriced`. What that format let users store must
//! stay of use to them, so the rise is drawn from an allowance beside the budget. Raise no other price that a stored document pays.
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
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use crate::{Error, Result, faults};

/// About a quarter of a second: well short of an election's timeout.
pub const WORK_MAX: usize = 300_000_000;
/// A document's keys may take half a budget, and the price of collated text has risen tenfold.
const ALLOWANCE_PER_WORK: usize = 5;
pub(crate) const ALLOWANCE_MAX: usize = ALLOWANCE_PER_WORK * WORK_MAX;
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
    /// How much of the rises in price may still be excused.
    static ALLOWANCE: Cell<usize> = const { Cell::new(UNLIMITED.cast_unsigned() / 2) };
    /// The thread's total of work that was excused.
    static EXCUSED: Cell<usize> = const { Cell::new(0) };
    static ODOMETER: Odometer = Odometer::default();
}

/// About four milliseconds of work.
const ODOMETER_STEP_BITS: u32 = 22;

/// Shows other threads that one is doing counted work, which will therefore end.
#[derive(Clone, Debug, Default)]
pub struct Odometer(Arc<Dial>);

#[derive(Debug, Default)]
struct Dial {
    steps: AtomicU64,
    is_in_prepaid_call: AtomicBool,
}

impl Odometer {
    pub fn of_this_thread() -> Self {
        ODOMETER.with(Self::clone)
    }

    pub fn read(&self) -> u64 {
        self.0.steps.fetch_add(self.0.is_in_prepaid_call.load(Relaxed).into(), Relaxed)
    }

    #[cold]
    fn advance() {
        _ = ODOMETER.try_with(|odometer| odometer.0.steps.fetch_add(1, Relaxed));
    }
}

/// For a library's call that has been paid for and cannot be interrupted. The odometer runs on meanwhile.
pub(crate) fn prepaid<T>(call: impl FnOnce() -> T) -> T {
    struct Stop<'a>(&'a AtomicBool);
    impl Drop for Stop<'_> {
        fn drop(&mut self) {
            self.0.store(false, Relaxed);
        }
    }
    ODOMETER.with(|odometer| {
        let running = Stop(&odometer.0.is_in_prepaid_call);
        running.0.store(true, Relaxed);
        call()
    })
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
pub struct WorkMeter {
    done: usize,
    excused: usize,
}

impl WorkMeter {
    pub fn start() -> Self {
        Self { done: done(), excused: EXCUSED.get() }
    }

    pub fn read(&self) -> usize {
        done() - self.done
    }

    /// The part of the reading that was drawn from allowances.
    pub(crate) fn excused(&self) -> usize {
        EXCUSED.get() - self.excused
    }

    /// For work that is done outside this crate and outside any budget, so that meters show it.
    pub fn note(work: usize) {
        try_charge(work);
    }

    /// For a caller that makes several calls with no chance to pause: fails once they have together spent a budget.
    pub fn check(&self) -> Result<()> {
        self.check_versions(1)
    }

    /// As `check`, with an allowance for each of so many versions of a document.
    pub fn check_versions(&self, versions: usize) -> Result<()> {
        let excused = self.excused().min(versions * ALLOWANCE_MAX);
        if self.read() - excused > WORK_MAX { Err(too_much_work()) } else { Ok(()) }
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

/// Runs a step for which format 30 charged `former`. Whatever more it costs is drawn from the allowance, while that lasts.
/// The step must open no budget.
pub(crate) fn repriced<T>(former: usize, step: impl FnOnce() -> T) -> T {
    struct Loan {
        former: usize,
        lent: usize,
        began: usize,
    }
    impl Drop for Loan {
        fn drop(&mut self) {
            let spent = done() - self.began;
            let excused = spent.saturating_sub(self.former).min(self.lent);
            extend(-(self.lent - excused).cast_signed());
            ALLOWANCE.set(ALLOWANCE.get() + self.lent - excused);
            EXCUSED.set(EXCUSED.get() + excused);
        }
    }
    // Format 30 would have refused it too.
    let lent = if former > remaining() { 0 } else { ALLOWANCE.take() };
    let _loan = Loan { former, lent, began: done() };
    extend(lent.cast_signed());
    step()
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
        let allowance_withheld = ALLOWANCE.get().saturating_sub(ALLOWANCE_PER_WORK * work.min(WORK_MAX));
        ALLOWANCE.set(ALLOWANCE.get() - allowance_withheld);
        // Writing the result in place spares copies of it.
        let mut result = None;
        let outcome = panic::catch_unwind(AssertUnwindSafe(|| result = Some(task())));
        let is_overdrawn = LEFT.get() < 0;
        extend(withheld);
        ALLOWANCE.set(ALLOWANCE.get() + allowance_withheld);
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
    let (left, allowance) = (LEFT.replace(UNLIMITED), ALLOWANCE.take());
    let result = task();
    LEFT.set(left);
    ALLOWANCE.set(allowance);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_odometer_runs_on_only_during_a_prepaid_call() {
        let odometer = Odometer::of_this_thread();
        let is_running = || odometer.read() != odometer.read();
        assert_eq!([is_running(), prepaid(is_running), is_running()], [false, true, false]);
    }
}
