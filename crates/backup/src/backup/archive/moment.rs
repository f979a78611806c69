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
            Self::Wall { unix_ms } if i64::from(segment.time.time) * 1000 >= unix_ms && !self.includes(segment) => {
                unix_ms
            }
            Self::Cluster(time) => return Ok(time.min(segment.time)),
            _ => return Ok(segment.time),
        };
        let mut cut = Cut::new(unix_ms, segment.time);
        each_in(archive, &segment.events, |event| {
            cut.note(time_of(event)?, event.get_datetime("wallTime")?.timestamp_millis());
            Ok(())
        })?;
        Ok(cut.last_time())
    }
}

/// Finds where a second began among one segment's events, which come in any order.
///
/// Each of an event's times can only be late: the cluster's after a loss, and `wallTime` if its decision was slow to arrive.
struct Cut {
    unix_ms: i64,
    limit: Timestamp,
    last_early: Option<Timestamp>,
    /// Only their `wallTime` says that these are late. They are not, if an early one follows them.
    doubtful: Vec<Timestamp>,
}

impl Cut {
    fn new(unix_ms: i64, limit: Timestamp) -> Self {
        Self { unix_ms, limit, last_early: None, doubtful: Vec::new() }
    }

    fn note(&mut self, time: Timestamp, wall_ms: i64) {
        let cluster_ms = i64::from(time.time) * 1000;
        if wall_ms.min(cluster_ms) < self.unix_ms {
            self.last_early = self.last_early.max(Some(time));
        } else if cluster_ms > wall_ms {
            self.doubtful.push(time);
        } else {
            self.limit = self.limit.min(just_before(time));
        }
    }

    fn last_time(self) -> Timestamp {
        let late = self.doubtful.into_iter().filter(|&time| Some(time) > self.last_early);
        late.map(just_before).fold(self.limit, Timestamp::min)
    }
}

fn just_before(Timestamp { time, increment }: Timestamp) -> Timestamp {
    Timestamp { time: time - u32::from(increment == 0), increment: increment.wrapping_sub(1) }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each event is its cluster time and its `wallTime`, in seconds. The cut is at 100.
    fn last_second(events: &[(u32, i64)]) -> u32 {
        let mut cut = Cut::new(100_000, Timestamp { time: 9999, increment: 0 });
        events.iter().for_each(|&(time, wall)| cut.note(Timestamp { time, increment: 0 }, wall * 1000));
        cut.last_time().time
    }

    #[test]
    fn after_a_loss_a_slow_decision_does_not_cut_off_the_writes_that_followed_it() {
        assert_eq!(last_second(&[(3701, 101), (3690, 103), (3695, 95)]), 3700);
    }

    #[test]
    fn a_slow_clock_does_not_bring_in_what_the_clusters_time_shows_to_be_late() {
        assert_eq!(last_second(&[(99, 103), (101, 101), (102, 42)]), 100);
    }
}
