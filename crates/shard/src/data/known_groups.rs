//! The groups that this one has heard of, by which a router can tell that a vouched catalog has forgotten one. None is ever taken out.

use std::collections::BTreeSet;

use waybill_protocol::GroupId;
use waybill_storage::{Store, StoreError};

use super::Data;
use crate::base::keys;
use crate::log::Log;

/// Returns them all. Nobody is told of a group that joined under format 30, but it is named wherever it owns a range.
pub(crate) fn add(
    data: &Data,
    store: &dyn Store,
    log: &mut Log,
    groups: &[GroupId],
) -> Result<Vec<GroupId>, StoreError> {
    let mut known: BTreeSet<GroupId> = log.view(store).record(keys::KNOWN_GROUPS)?.unwrap_or_default();
    if !groups.iter().all(|group| known.contains(group)) {
        known.extend(groups);
        log.put_record(keys::KNOWN_GROUPS, &known);
    }
    known.extend(
        data.collections().all_live().flat_map(|held| &held.definition.ownership.starts).map(|(_, owner)| owner),
    );
    Ok(Vec::from_iter(known))
}
