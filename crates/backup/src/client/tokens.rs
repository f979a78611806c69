//! The time and the history that a change stream's resume token names.

use anyhow::{Context, Result};
use bson::{RawDocument, RawDocumentBuf, rawdoc};

/// A resume token is a byte, and then its time, in hexadecimal.
pub(crate) fn time_of_token(token: &RawDocument) -> Result<bson::Timestamp> {
    let digits = token.get_str("_data")?.get(2..18).context("a malformed resume token")?;
    let time = u64::from_str_radix(digits, 16)?;
    Ok(bson::Timestamp { time: (time >> 32) as u32, increment: time as u32 })
}

pub(crate) fn history_of_token(token: &RawDocument) -> Result<String> {
    Ok(token.get_str("_data")?.get(20..36).context("a malformed resume token")?.to_owned())
}

/// Stands just before the events of that time. Unlike the bare time, it is refused in any other history.
pub(crate) fn token_before(time: bson::Timestamp, history: &str) -> RawDocumentBuf {
    rawdoc! {"_data": format!("82{:08X}{:08X}01{history}00", time.time, time.increment)}
}
