//! Finding the cluster time that an operator means, and the segments that lead up to it.

use std::str::FromStr;

use anyhow::{Result, bail, ensure};
use bson::{DateTime, Timestamp};

use super::chunks::each_in;
use super::layout::{Archive, Segment};
use super::stream::time_of;
use crate::threads::share;

const SEGMENTS_READ_AHEAD: usize = 256;

#[derive(Clone, Copy)]
pub(in crate::backup) enum Moment {
    Latest,
    /// What happened at this time is left out.
    Wall {
        unix_ms: i64,
    },
    /// What committed at this time is included.
    Cluster(Timestamp),
}

pub(super) struct RestorePoint {
    /// What committed at this time is included.
    pub(super) time: Timestamp,
    pub(super) date: DateTime,
    /// From that of a base, to the first whose time is not earlier than `time`.
    pub(super) segments: Vec<Segment>,
}

impl FromStr for Moment {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let moment = match text.split_once(',').map(|(seconds, increment)| (seconds.parse(), increment.parse())) {
            Some((Ok(time), Ok(increment))) => Some(Self::Cluster(Timestamp { time, increment })),
            _ if text == "latest" => Some(Self::Latest),
            _ => (text.parse::<jiff::Timestamp>().ok())
                .filter(|date| date.subsec_nanosecond() == 0)
                .map(|date| Self::Wall { unix_ms: date.as_millisecond() }),
        };
        moment.ok_or("give a whole second with its zone, as in 2027-01-08T09:30:00Z; or `latest`; or SECONDS,INCREMENT")
    }
}

impl Moment {
    pub(super) fn locate(self, archive: &Archive, jobs: u16) -> Result<RestorePoint> {
        let (bases, last) = (archive.base_numbers()?, archive.last_number()?.unwrap_or(0));
        for number in bases.into_iter().rev() {
            let first = archive.segment(number)?;
            if self.includes(&first) {
                let Some(point) = self.locate_after(archive, first, last, jobs)? else { break };
                return Ok(point);
            }
        }
        bail!("it does not have that time. {}", archive.describe_times()?)
    }

    /// Nothing if the archive ends too soon, or has a gap. Damage to a segment that is not needed does no harm.
    fn locate_after(self, archive: &Archive, first: Segment, last: u64, jobs: u16) -> Result<Option<RestorePoint>> {
        let numbers = Vec::from_iter(first.number + 1..=last);
        let read = |numbers| share(numbers, jobs, |_| Ok(()), |(), &number, _| Ok(archive.segment(number)));
        let mut later =
            numbers.chunks(SEGMENTS_READ_AHEAD).flat_map(|it| read(it).unwrap_or_else(|error| vec![Err(error)]));
        let (mut time, mut newest, mut segments) = (first.time, first, Vec::new());
        while time == newest.time && !self.is_reached_by(&newest) {
            match later.next().transpose()? {
                Some(next) if next.unbroken_from == newest.unbroken_from => {
                    ensure!(newest.time < next.time, "segment {} is earlier than the one before it", next.number);
                    time = self.last_time_in(archive, &next)?;
                    segments.push(std::mem::replace(&mut newest, next));
                }
                _ if !matches!(self, Self::Latest) => return Ok(None),
                Some(_) => {
                    eprintln!(
                        "warning: the archive's latest changes follow a gap, and have no base yet. They are left out"
                    );
                    break;
                }
                None => break,
            }
        }
        let unix_ms = match self {
            Self::Wall { unix_ms } => unix_ms,
            _ => newest.before_unix_ms,
        };
        segments.push(newest);
        Ok(Some(RestorePoint { time, date: DateTime::from_millis(unix_ms), segments }))
    }

    /// Whether a base of the segment's time is early enough.
    fn includes(self, segment: &Segment) -> bool {
        match self {
            Self::Latest => true,
            Self::Wall { unix_ms } => segment.after_unix_ms < unix_ms,
            Self::Cluster(time) => segment.time <= time,
        }
    }

    /// Whether nothing after the segment is needed.
    fn is_reached_by(self, segment: &Segment) -> bool {
        match self {
            Self::Latest => false,
            Self::Wall { unix_ms } => unix_ms <= segment.before_unix_ms,
            Self::Cluster(time) => time <= segment.time,
        }
    }

    fn last_time_in(self, archive: &Archive, segment: &Segment) -> Result<Timestamp> {
        let unix_ms = match self {
            Self::Wall { unix_ms } if i64::from(segment.time.time) * 1000 >= unix_ms => unix_ms,
            Self::Cluster(time) => return Ok(time.min(segment.time)),
            _ => return Ok(segment.time),
        };
        let mut last = segment.time;
        each_in(archive, &segment.events, |event| {
            // Each can only be late: the cluster's time after a loss, and `wallTime` if the decision was slow to arrive.
            let (time, date) = (time_of(event)?, event.get_datetime("wallTime")?);
            if date.timestamp_millis().min(i64::from(time.time) * 1000) >= unix_ms {
                last = last.min(just_before(time));
            }
            Ok(())
        })?;
        Ok(last)
    }
}

fn just_before(Timestamp { time, increment }: Timestamp) -> Timestamp {
    Timestamp { time: time - u32::from(increment == 0), increment: increment.wrapping_sub(1) }
}
