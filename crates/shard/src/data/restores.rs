//! The count by which a router can tell that a restore has replaced collections, even while it is cut off from the catalog.
//! It only rises, and is zero if none has.

use waybill_storage::{Store, StoreError};

use crate::log::keys;
use crate::log::overlay::{Overlay, View};

pub(crate) fn count(view: View<'_>) -> Result<u64, StoreError> {
    Ok(view.record(keys::RESTORES)?.unwrap_or(0))
}

/// Returns the count.
pub(crate) fn raise(store: &dyn Store, overlay: &mut Overlay, at_least: u64) -> Result<u64, StoreError> {
    let known = count(overlay.view(store))?;
    if at_least > known {
        overlay.put_record(keys::RESTORES, &at_least);
    }
    Ok(known.max(at_least))
}
