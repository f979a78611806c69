//! Between BSON's instants and the calendar, which reaches from the year -9999 to 9999. The time zones are built in, so
//! that every node agrees and nothing is read from disk.

use std::sync::LazyLock;

use jiff::{
    SignedDuration, Timestamp,
    civil::DateTime,
    tz::{AmbiguousOffset, Offset, TimeZone, TimeZoneDatabase},
};

use super::Call;
use crate::{
    Error, Result,
    value::{Kind, Value},
    work,
};

impl Call<'_> {
    /// UTC if the argument was left out, and nothing if it is null or missing.
    pub(super) fn zone(&self, index: usize) -> Result<Option<TimeZone>> {
        match self.optional(index)? {
            None => Ok(Some(TimeZone::UTC)),
            Some(name) if name.view().is_nullish() => Ok(None),
            Some(name) => zone(self.str(&name, 40517)?).map(Some),
        }
    }

    pub(super) fn zoned(&self, date: Value, zone: TimeZone, code: i32) -> Result<Zoned> {
        zoned(self.expect(instant(date), "a date", date, code)?, zone)
    }
}

/// The milliseconds of a date, a timestamp or an ObjectId.
pub(super) fn instant(value: Value) -> Option<i64> {
    match value.kind {
        Kind::Timestamp => Some((u64::from_le_bytes(value.leading()) >> 32) as i64 * 1000),
        Kind::ObjectId => Some(i64::from(u32::from_be_bytes(value.leading())) * 1000),
        _ => value.date(),
    }
}

/// An instant as a zone's clocks show it. The library's own type stops more than a day short of the end of 9999.
pub(super) struct Zoned {
    pub(super) millis: i64,
    pub(super) local: DateTime,
    pub(super) offset: Offset,
    pub(super) zone: TimeZone,
}

const EPOCH: DateTime = DateTime::constant(1970, 1, 1, 0, 0, 0, 0);

pub(super) fn zoned(millis: i64, zone: TimeZone) -> Result<Zoned> {
    work::charge(8 * work::STEP_WORK);
    // No zone changes its offset in the hours at either end that a `Timestamp` cannot reach.
    let nearest = if millis < 0 { Timestamp::MIN } else { Timestamp::MAX };
    let offset = zone.to_offset(Timestamp::from_second(millis.div_euclid(1000)).unwrap_or(nearest));
    let since_epoch = SignedDuration::from_millis(millis) + SignedDuration::from_secs(offset.seconds().into());
    Ok(Zoned { millis, local: EPOCH.checked_add(since_epoch).map_err(out_of_range)?, offset, zone })
}

/// The instant at which a zone's clocks show that time. If they show it twice, MongoDB takes the second.
pub(super) fn millis(time: DateTime, zone: &TimeZone) -> i64 {
    millis_keeping(time, zone, None)
}

/// The same, but the first of the two if that has the offset `kept`.
pub(super) fn millis_keeping(time: DateTime, zone: &TimeZone, kept: Option<Offset>) -> i64 {
    let offset = match zone.to_ambiguous_timestamp(time).offset() {
        AmbiguousOffset::Unambiguous { offset } | AmbiguousOffset::Gap { before: offset, .. } => offset,
        AmbiguousOffset::Fold { before, .. } if kept == Some(before) => before,
        AmbiguousOffset::Fold { after, .. } => after,
    };
    time.duration_since(EPOCH).as_millis() as i64 - i64::from(offset.seconds()) * 1000
}

pub(super) fn out_of_range(_: jiff::Error) -> Error {
    Error::unsupported("calendar operations outside the years -9999 to 9999")
}

fn zone(name: &str) -> Result<TimeZone> {
    work::charge(8 * work::STEP_WORK);
    static ZONES: LazyLock<TimeZoneDatabase> = LazyLock::new(TimeZoneDatabase::bundled);
    let zone = offset(name).or_else(|| ZONES.get(name).ok().filter(|zone| !zone.is_unknown()));
    zone.ok_or_else(|| error!(40485, "unrecognized time zone identifier: \"{name}\""))
}

/// From `+hh`, `+hhmm` or `+hh:mm`.
pub(super) fn offset(text: &str) -> Option<TimeZone> {
    let two = |digits: &[u8]| {
        digits.iter().try_fold(0, |sum, digit| Some(sum * 10 + char::from(*digit).to_digit(10)? as i32))
    };
    let (sign, hours, minutes) = match *text.as_bytes() {
        [sign, a, b] => (sign, two(&[a, b])?, 0),
        [sign, a, b, c, d] | [sign, a, b, b':', c, d] => (sign, two(&[a, b])?, two(&[c, d])?),
        _ => return None,
    };
    let sign = match sign {
        b'+' => 1,
        b'-' => -1,
        _ => return None,
    };
    Offset::from_seconds(sign * (hours * 3600 + minutes * 60)).ok().map(TimeZone::fixed)
}
