//! Sharing the node's one thread between live requests and the long work that no worker can do: batches of
//! statements, index builds, and the scans of a transaction that has written here.
//!
//! A transaction makes many trips to its groups, and each would wait out whatever slice it found under way. So beside
//! live requests, long work takes short slices, and rests in proportion to their number. With none about, it runs flat out.

use std::time::Duration;

use waybill_protocol::Instant;

use crate::base::halt::Result;
use crate::base::wait::Wait;

/// Slices stay short for this long after a live request.
const LIVE_FOR: Duration = Duration::from_millis(100);
const SHORT_SLICES_IN_ONE: u32 = 16;
/// With this many in `LIVE_FOR`, about one waits behind a full slice.
const LIVE_REQUESTS_AT_FULL_PAGE: u32 = 50;
/// Several times what a document that is not cached takes, so that all long work together gets a small share.
const REST_PER_ROW: Duration = Duration::from_micros(32);
/// A rest is due after this many. So 400 a second cost long work a tenth of its time, and ten times as many, most of it.
const LIVE_REQUESTS_PER_REST: u32 = 8;
/// Work counts as long after this many full slices' worth of rows.
const SLICES_WITHOUT_REST: usize = 2;

pub(crate) struct TimeSlices {
    rows_max: u32,
    live_until: Option<Instant>,
    live_since_rest: u32,
    live_requests: u32,
    /// When the present window of `LIVE_FOR` began, and the live requests in it and in the one before.
    window: (Instant, [u32; 2]),
    resting_until: Option<Instant>,
}

impl TimeSlices {
    pub(crate) fn new(rows_max: u32) -> Self {
        Self {
            rows_max,
            live_until: None,
            live_since_rest: 0,
            live_requests: 0,
            window: Default::default(),
            resting_until: None,
        }
    }

    /// For a request that needed only one slice.
    pub(crate) fn note_live(&mut self, now: Instant) {
        (self.live_until, self.live_since_rest) = (Some(now + LIVE_FOR), self.live_since_rest.saturating_add(1));
        self.live_requests = self.live_requests.saturating_add(1);
        let (began, [present, earlier]) = self.window_at(now);
        self.window = (began, [present.saturating_add(1), earlier]);
    }

    fn window_at(&self, now: Instant) -> (Instant, [u32; 2]) {
        match self.window {
            (began, _) if now < began + LIVE_FOR => self.window,
            (began, [last, _]) if now < began + 2 * LIVE_FOR => (now, [0, last]),
            _ => (now, [0, 0]),
        }
    }

    /// As `rows`, for a read's first page. That comes only once, and cutting it short costs a round trip. So it shrinks only as
    /// more requests would wait behind it.
    pub(crate) fn first_page_rows(&self, now: Instant) -> u32 {
        let (_, [present, earlier]) = self.window_at(now);
        let rows = self.rows_max.saturating_mul(LIVE_REQUESTS_AT_FULL_PAGE) / present.max(earlier).max(1);
        rows.clamp(self.rows(now), self.rows_max)
    }

    pub(crate) fn take_live_requests(&mut self) -> u32 {
        std::mem::take(&mut self.live_requests)
    }

    /// How many rows a slice that starts now may examine.
    pub(crate) fn rows(&self, now: Instant) -> u32 {
        if Some(now) < self.live_until { self.rows_max.div_ceil(SHORT_SLICES_IN_ONE) } else { self.rows_max }
    }

    /// Asked before each slice, of work that has examined `rows_so_far`.
    pub(crate) fn check_rested(&self, now: Instant, rows_so_far: usize) -> Result<()> {
        let is_long = rows_so_far >= SLICES_WITHOUT_REST * self.rows_max as usize;
        self.resting_until
            .filter(|until| is_long && now < *until)
            .map_or(Ok(()), |until| Err(Wait::Until(until).into()))
    }

    /// For a slice that left work undone.
    pub(crate) fn note_long(&mut self, now: Instant, rows: usize) {
        if self.live_since_rest >= LIVE_REQUESTS_PER_REST {
            self.live_since_rest = 0;
            // A rest under way is never made longer, or a stream of first slices could starve the later ones.
            let rest = REST_PER_ROW * rows.min(self.rows_max as usize) as u32;
            self.resting_until = self.resting_until.filter(|until| now < *until).or(Some(now + rest));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_first_page_shrinks_as_live_requests_thicken() {
        let (mut slices, now) = (TimeSlices::new(1000), Instant::default());
        let rows = [50, 150, 5000].map(|more| {
            (0..more).for_each(|_| slices.note_live(now));
            slices.first_page_rows(now)
        });
        assert_eq!((rows, slices.first_page_rows(now + LIVE_FOR)), ([1000, 250, 63], 1000));
    }

    #[test]
    fn long_work_gives_way_in_proportion_to_live_requests() {
        let (mut slices, now) = (TimeSlices::new(1000), Instant::default());
        slices.note_long(now, 1000);
        assert!(slices.check_rested(now, 5000).is_ok() && slices.rows(now) == 1000);

        slices.note_live(now);
        assert_eq!(slices.rows(now), 63);
        slices.note_long(now, 63);
        assert!(slices.check_rested(now, 5000).is_ok());
        (1..LIVE_REQUESTS_PER_REST).for_each(|_| slices.note_live(now));
        slices.note_long(now, 63);
        assert!(slices.check_rested(now, 5000).is_err() && slices.check_rested(now, 500).is_ok());

        let rested = now + REST_PER_ROW * 63;
        (0..LIVE_REQUESTS_PER_REST).for_each(|_| slices.note_live(now));
        slices.note_long(now + REST_PER_ROW, 63);
        assert!(slices.check_rested(rested, 5000).is_ok());
        slices.note_long(rested, 63);
        assert!(slices.check_rested(rested, 5000).is_ok());
        assert_eq!(slices.rows(now + LIVE_FOR), 1000);
    }
}
