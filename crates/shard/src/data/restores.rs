//! The count by which a router can tell that a restore has replaced collections, even while it is cut off from the
//! catalog. It only rises, and is zero if none has.

use waybill_storage::{Store, StoreError};

use crate::base::keys;
use crate::log::Log;
use crate::log::overlay::View;

pub(crate) fn count(view: View<'_>) -> Result<u64, StoreError> {
    Ok(view.record(keys::RESTORES)?.unwrap_or(0))
}

/// Returns the count.
pub(crate) fn raise(store: &dyn Store, log: &mut Log, at_least: u64) -> Result<u64, StoreError> {
    let known = count(log.view(store))?;
    if at_least > known {
        log.put_record(keys::RESTORES, &at_least);
    }
    Ok(known.max(at_least))
}
