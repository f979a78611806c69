//! Bugs in evaluation: surviving real ones, and staging false ones for tests.
//!
//! Evaluating a filter, an update or a pipeline changes nothing that outlives its request, so a panic there need fail
//! only that request. A server asks for this. The fuzzers and the simulator do not, since they are looking for panics.

use std::sync::OnceLock;

use crate::{Result, value::Value};

static FAIL_POINT: OnceLock<fn(&str)> = OnceLock::new();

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
