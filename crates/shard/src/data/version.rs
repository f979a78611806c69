//! The group's version, which only rises. It is a row like any other, so whatever its gates let through comes after it in the log,
//! and is rolled back if it is.

use waybill_document::{Code, Error};
use waybill_protocol::OLDEST_FORMAT;
use waybill_storage::{Store, StoreError};

use crate::base::halt::Result;
use crate::base::keys;
use crate::log::Log;
use crate::log::overlay::View;

pub(crate) fn of_group(view: View<'_>) -> std::result::Result<u32, StoreError> {
    Ok(view.record::<u32>(keys::VERSION)?.unwrap_or(0).max(OLDEST_FORMAT))
}

/// Returns the version. The router has seen every member marked, but all of them may have had their disks replaced since.
pub(crate) fn raise(store: &dyn Store, log: &mut Log, required_format: u32, at_least: u32) -> Result<u32> {
    if at_least > required_format {
        let message = format!("a primary has not marked its directory with format {at_least}; repeat this");
        return Err(Error::new(Code::IllegalOperation, message).into());
    }
    // Even the oldest version is stored, or the older build would take the group for one of the format before its own.
    let version = of_group(log.view(store))?.max(at_least);
    if log.view(store).record(keys::VERSION)? != Some(version) {
        log.put_record(keys::VERSION, &version);
    }
    Ok(version)
}

/// Counts one more, if the gate is open.
#[cfg(feature = "next-format")]
pub(crate) fn count_survey(store: &dyn Store, log: &mut Log) -> Result<u64> {
    let mut count: u64 = log.view(store).record(keys::SURVEYS)?.unwrap_or(0);
    if waybill_protocol::VersionGate::SURVEY_COUNTS.is_open_at(of_group(log.view(store))?) {
        count += 1;
        log.put_record(keys::SURVEYS, &count);
    }
    Ok(count)
}
