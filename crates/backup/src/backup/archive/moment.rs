//! Finding the cluster time that an operator means, and the segments that lead up to it.

use std::str::FromStr;

use anyhow::{Result, bail, ensure};
use bson::{DateTime, Timestamp};

use super::chunks::each_in;
use super::events::time_of;
use super::layout::{Archive, Segment};
use crate::threads::share;

const SEGMENTS_READ_AHEAD: usize = 256;
/// An election puts the cluster's time up to half a second ahead, too briefly for a segment to show it.
const ELECTIONS_LEAD_MS: i64 = 1000;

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
    /// The last of them that is surely not later than what was asked for. No event tells of users or of the balancer, so `time`
    /// may be after a second's start and after changes to those.
    pub(super) last_early: Segment,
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
            // An earlier time needs nothing of a base whose segment is damaged.
            let first =
                if let Self::Latest = self { Some(archive.segment(number)?) } else { archive.find_segment(number)? };
            if let Some(first) = first.filter(|it| self.includes(it)) {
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
        let (mut cut, mut newest, mut segments) = (Cut::default(), first, Vec::new());
        while !cut.is_final() && !self.is_reached_by(&newest) {
            match later.next().transpose()? {
                Some(next) if next.unbroken_from == newest.unbroken_from => {
                    ensure!(newest.time < next.time, "segment {} is earlier than the one before it", next.number);
                    self.note_events(archive, &newest, &next, &mut cut)?;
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
        let (time, unix_ms) = match self {
            Self::Latest => (newest.time, newest.before_unix_ms),
            Self::Wall { unix_ms } => (cut.last_time().unwrap_or(newest.time), unix_ms),
            Self::Cluster(time) => (time, newest.before_unix_ms),
        };
        segments.push(newest);
        segments.truncate(segments.partition_point(|segment| segment.time < time) + 1);
        let last_early =
            segments.iter().rfind(|it| it.time <= time && self.follows(it)).unwrap_or(&segments[0]).clone();
        Ok(Some(RestorePoint { time, date: DateTime::from_millis(unix_ms), segments, last_early }))
    }

    /// Whether a base of the segment's time is early enough.
    fn includes(self, segment: &Segment) -> bool {
        match self {
            Self::Latest => true,
            Self::Wall { unix_ms } => segment.after_unix_ms < unix_ms,
            Self::Cluster(time) => segment.time <= time,
        }
    }

    /// As `includes`, but the cluster's time may show it too, since that is never behind the date.
    fn follows(self, segment: &Segment) -> bool {
        self.includes(segment) || matches!(self, Self::Wall { unix_ms } if to_ms(segment.time) < unix_ms)
    }

    /// Whether nothing after the segment is needed.
    fn is_reached_by(self, segment: &Segment) -> bool {
        match self {
            Self::Latest => false,
            Self::Wall { unix_ms } => unix_ms <= segment.before_unix_ms,
            Self::Cluster(time) => time <= segment.time,
        }
    }

    fn note_events(self, archive: &Archive, previous: &Segment, segment: &Segment, cut: &mut Cut) -> Result<()> {
        let Self::Wall { unix_ms } = self else { return Ok(()) };
        if self.follows(segment) {
            cut.note(segment.time, Side::Early);
            return Ok(());
        }
        let lead_of = |segment: &Segment| (to_ms(segment.time) - segment.before_unix_ms).max(0);
        let second = Second { unix_ms, lead_ms: lead_of(previous).max(lead_of(segment)) + ELECTIONS_LEAD_MS };
        each_in(archive, &segment.events, |event| {
            let time = time_of(event)?;
            cut.note(time, second.side_of(time, event.get_datetime("wallTime")?.timestamp_millis()));
            Ok(())
        })
    }
}

/// The start of the second that is to be restored.
#[derive(Clone, Copy)]
struct Second {
    unix_ms: i64,
    /// How far ahead of the date the cluster's time may have been then.
    lead_ms: i64,
}

enum Side {
    Early,
    /// Late, unless an early event follows it.
    Doubtful,
    Late,
}

impl Second {
    /// Each of an event's times can only be late: the cluster's by its lead, and `wallTime` if the commit was slow to end.
    fn side_of(self, time: Timestamp, wall_ms: i64) -> Side {
        if wall_ms.min(to_ms(time)) < self.unix_ms {
            Side::Early
        } else if to_ms(time) < self.unix_ms + self.lead_ms || to_ms(time) > wall_ms {
            Side::Doubtful
        } else {
            Side::Late
        }
    }
}

/// Finds where a second began among events, which come in any order within a segment.
#[derive(Default)]
struct Cut {
    last_early: Option<Timestamp>,
    doubtful: Vec<Timestamp>,
    first_late: Option<Timestamp>,
}

impl Cut {
    fn note(&mut self, time: Timestamp, side: Side) {
        match side {
            Side::Early => self.last_early = self.last_early.max(Some(time)),
            Side::Doubtful => self.doubtful.push(time),
            Side::Late => self.first_late = Some(self.first_late.map_or(time, |it| it.min(time))),
        }
    }

    /// No later segment can move it.
    fn is_final(&self) -> bool {
        self.first_late.is_some()
    }

    /// Absent if no event is to be left out.
    fn last_time(self) -> Option<Timestamp> {
        let late = self.doubtful.into_iter().filter(|&time| Some(time) > self.last_early);
        late.chain(self.first_late).min().map(just_before)
    }
}

/// A cluster time's increment counts nanoseconds.
fn to_ms(time: Timestamp) -> i64 {
    i64::from(time.time) * 1000 + i64::from(time.increment / 1_000_000).min(999)
}

fn just_before(Timestamp { time, increment }: Timestamp) -> Timestamp {
    Timestamp { time: time - u32::from(increment == 0), increment: increment.wrapping_sub(1) }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn last_second(events: &[(u32, i64)]) -> u32 {
        last_second_with_lead(0, events)
    }

    /// Each event is its cluster time and its `wallTime`, in seconds. The cut is at 100.
    fn last_second_with_lead(lead_s: i64, events: &[(u32, i64)]) -> u32 {
        let (mut cut, second) =
            (Cut::default(), Second { unix_ms: 100_000, lead_ms: lead_s * 1000 + ELECTIONS_LEAD_MS });
        for &(time, wall) in events {
            let time = Timestamp { time, increment: 0 };
            cut.note(time, second.side_of(time, wall * 1000));
        }
        cut.last_time().unwrap().time
    }

    #[test]
    fn after_a_loss_a_slow_decision_does_not_cut_off_the_writes_that_followed_it() {
        assert_eq!(last_second(&[(3701, 101), (3690, 103), (3695, 95)]), 3700);
    }

    #[test]
    fn nor_does_it_once_the_lead_is_less_than_its_delay() {
        assert_eq!(last_second_with_lead(4, &[(102, 110), (103, 99), (105, 101)]), 104);
        assert_eq!(last_second(&[(100, 103), (100, 99), (102, 102)]), 101);
    }

    #[test]
    fn a_slow_clock_does_not_bring_in_what_the_clusters_time_shows_to_be_late() {
        assert_eq!(last_second(&[(99, 103), (101, 101), (102, 42)]), 100);
    }
}
