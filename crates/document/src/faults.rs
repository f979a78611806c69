//! Bugs in evaluation: surviving real ones, and staging false ones for tests.
//!
//! Evaluating a filter, an update or a pipeline changes nothing that outlives its request, so a panic there need fail
//! only that request. A server asks for this. The fuzzers and the simulator do not, since they are looking for panics.

use std::{
    cell::Cell,
    future::poll_fn,
    panic::{self, AssertUnwindSafe},
    pin::pin,
    sync::{
        OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::Poll,
};

use crate::{Result, value::Value};

static SURVIVES_PANICS: AtomicBool = AtomicBool::new(false);
static FAIL_POINT: OnceLock<fn(&str)> = OnceLock::new();

thread_local! {
    static IS_EVALUATING: Cell<bool> = const { Cell::new(false) };
}

/// From now on, a panic in evaluation becomes an `InternalError`.
pub fn survive_panics() {
    SURVIVES_PANICS.store(true, Relaxed);
}

/// For a panic hook: whether this thread's panic will become an error. Any other must end the process.
pub fn is_panic_survivable() -> bool {
    SURVIVES_PANICS.load(Relaxed) && IS_EVALUATING.get()
}

/// Only the outermost call catches a panic, since an operator in between might take the error for "no match".
#[inline]
pub(crate) fn contain<T>(evaluation: impl FnOnce() -> Result<T>) -> Result<T> {
    let is_nested = IS_EVALUATING.replace(true);
    let outcome = panic::catch_unwind(AssertUnwindSafe(evaluation));
    IS_EVALUATING.set(is_nested);
    outcome.unwrap_or_else(|payload| {
        if is_nested || !SURVIVES_PANICS.load(Relaxed) {
            panic::resume_unwind(payload);
        }
        bail!(InternalError, "evaluating this met a bug in Waybill, which has been logged; please report it")
    })
}

pub(crate) async fn contain_future<T>(evaluation: impl Future<Output = Result<T>>) -> Result<T> {
    let mut evaluation = pin!(evaluation);
    poll_fn(|context| match contain(|| Ok(evaluation.as_mut().poll(context))) {
        Ok(poll) => poll,
        Err(error) => Poll::Ready(Err(error)),
    })
    .await
}

/// For the caller's own code, which a pipeline calls back: a panic there is a broken invariant.
pub(crate) async fn expose<T>(callback: impl Future<Output = T>) -> T {
    let mut callback = pin!(callback);
    poll_fn(|context| {
        let was_evaluating = IS_EVALUATING.replace(false);
        let poll = callback.as_mut().poll(context);
        IS_EVALUATING.set(was_evaluating);
        poll
    })
    .await
}

/// The expression `{$_testFault: <string>}` now calls `strike` with that string. So does a partial index, when it meets
/// a document with a string in the field `_testFault`.
pub fn arm_fail_point(strike: fn(&str)) {
    FAIL_POINT.get_or_init(|| strike);
}

pub(crate) fn strike(fault: Value) -> Result<()> {
    let strike = FAIL_POINT.get().ok_or_else(|| error!(InvalidPipelineOperator, "$_testFault needs test_commands"))?;
    fault.str().into_iter().for_each(strike);
    Ok(())
}

pub(crate) fn strike_if_marked(document: Value) {
    if let Some(strike) = FAIL_POINT.get() {
        document.get("_testFault").str().into_iter().for_each(strike);
    }
}
