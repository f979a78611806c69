//! The hours of each day in which the balancer may begin moves.

use bson::{RawDocument, RawDocumentBuf, rawdoc};
use jiff::civil::Time;
use waybill_document::{Code, Error};
use waybill_protocol::Timestamp;

const FORMAT: &str = "%H:%M";

/// In UTC. It wraps round midnight if `stop` is before `start`.
///
/// Invariant: the two differ.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ActiveWindow {
    start: Time,
    stop: Time,
}

impl ActiveWindow {
    /// From MongoDB's form: `{start: "23:00", stop: "6:00"}`.
    pub fn parse(given: &RawDocument) -> Result<Self, Error> {
        let time = |name| Time::strptime(FORMAT, given.get_str(name).ok()?).ok();
        match (time("start"), time("stop"), given.iter().count()) {
            (Some(start), Some(stop), 2) if start != stop => Ok(Self { start, stop }),
            _ => Err(Error::new(
                Code::BadValue,
                r#"activeWindow takes two different times of day in UTC, such as {start: "23:00", stop: "06:00"}"#,
            )),
        }
    }

    pub fn to_document(self) -> RawDocumentBuf {
        rawdoc! { "start": self.start.strftime(FORMAT).to_string(), "stop": self.stop.strftime(FORMAT).to_string() }
    }

    pub(crate) fn contains(self, wall: Timestamp) -> bool {
        assert_ne!(self.start, self.stop, "an active window has no length");
        let time = Time::MIN.wrapping_add(wall.to_unix());
        ((self.start <= time) == (time < self.stop)) == (self.start < self.stop)
    }
}

#[test]
fn a_window_holds_its_start_and_not_its_stop_on_either_side_of_midnight() {
    let hours_in = |start, stop| {
        let window = ActiveWindow::parse(&rawdoc! { "start": start, "stop": stop }).unwrap();
        Vec::from_iter((0..24).filter(|hour| window.contains(Timestamp::new(20_000 * 86_400 + hour * 3600, 0))))
    };
    assert_eq!(hours_in("9:00", "12:00"), [9, 10, 11]);
    assert_eq!(hours_in("22:30", "02:01"), [0, 1, 2, 23]);
    for (start, stop) in [("9:00", "09:00"), ("24:00", "1:00"), ("9", "10"), ("9:00pm", "10:00")] {
        assert!(ActiveWindow::parse(&rawdoc! { "start": start, "stop": stop }).is_err(), "{start} to {stop}");
    }
}
