//! Admission control: which work a primary takes on, which waits, and which it turns away.
//!
//! Invariant: memory does not grow without bound, and all that ends a transaction is let in, since it frees
//! memory. No answer rests on anything here.
//!
//! The less urgent some work is, the sooner it gives way. `Request::demand` says which row a request is in.
//!
//! | Work | When the thread is behind | Its part of the overlay | Beyond that |
//! |---|---|---|---|
//! | Votes and decisions | Go first | No limit | |
//! | Transactions' statements | Have a head start | All | Shed |
//! | Other reads and writes | Queue | All | Shed |
//! | Those to a collection with large writes | The same | Half | Shed |
//! | Imports of ranges | Take short slices | A quarter | One step at a time |
//! | Index builds and sweeps | Take short slices, and rest | A sixteenth | One step at a time |
//!
//! When the queue is long, `schedule::timings` tells the routers, and new work waits at their gates.

mod deference;
mod headroom;
mod slices;

use waybill_protocol::{CollectionId, Failure, Instant, Request, Staging, encoded_size};

use crate::admission::deference::Deference;
use crate::admission::headroom::Headroom;
use crate::admission::slices::TimeSlices;

const REQUESTS_MAX: usize = 100_000;
/// Of the requests that are parked.
const PARKED_BYTES_MAX: usize = 256 << 20;
/// For beginning to wait for a lock. It is lower, so that the holders' own requests are still let in.
const PARKED_FOR_LOCKS_BYTES_MAX: usize = 192 << 20;
/// `REQUESTS_MAX` is bound enough for requests up to this size.
const SMALL_REQUEST_BYTES: usize = 1 << 10;

pub(crate) struct Admission {
    overlay_bytes_max: usize,
    headroom: Headroom,
    /// One for each kind of `Background` work, so that none starves another.
    deferences: [Deference; 3],
    slices: TimeSlices,
}

/// Work that no client is waiting for.
#[derive(Clone, Copy)]
pub(crate) enum Background {
    Import,
    IndexBuild,
    Sweep,
}

/// How far behind a primary is.
#[derive(Clone, Copy, Default)]
pub(crate) struct Pressure {
    /// Those that are parked, or have their replies held.
    pub(crate) requests: usize,
    pub(crate) parked_bytes: usize,
    pub(crate) overlay_bytes: usize,
}

/// How far the store is behind what has been staged.
#[derive(Clone, Copy)]
pub(crate) struct StoreLag {
    pub(crate) bytes: usize,
    pub(crate) staged_entry: u64,
    pub(crate) applied_entry: u64,
}

impl Pressure {
    /// Once much is parked, a request may take only one of so many `parts` of what is left. So large ones never shut out smaller ones.
    fn has_room_for(&self, request: &Request, bytes_max: usize, parts: usize) -> bool {
        self.parked_bytes < PARKED_BYTES_MAX / 2
            || encoded_size(request) <= SMALL_REQUEST_BYTES.max(bytes_max.saturating_sub(self.parked_bytes) / parts)
    }
}

impl Admission {
    pub(crate) fn new(overlay_bytes_max: usize, slice_rows_max: u32) -> Self {
        let (headroom, deferences) = Default::default();
        Self { overlay_bytes_max, headroom, deferences, slices: TimeSlices::new(slice_rows_max) }
    }

    pub(crate) fn reason_to_shed(&self, request: &Request, pressure: Pressure, now: Instant) -> Option<Failure> {
        let demand = Some(request.demand()).filter(|it| it.may_shed())?;
        let is_overlay_full = match demand.staging() {
            Staging::Unlimited => false,
            Staging::WholeOverlay => pressure.overlay_bytes >= self.overlay_bytes_max,
            Staging::ShareOf(collection) => pressure.overlay_bytes >= self.overlay_bytes_for(collection, now),
        };
        let lacks_room = !pressure.has_room_for(request, PARKED_BYTES_MAX, 2);
        (pressure.requests >= REQUESTS_MAX || lacks_room || is_overlay_full).then_some(Failure::Overloaded)
    }

    /// If not, the request waits in its router, which sends it again.
    pub(crate) fn admits_wait_for_lock(&self, request: &Request, pressure: Pressure) -> bool {
        !request.demand().may_shed() || pressure.has_room_for(request, PARKED_FOR_LOCKS_BYTES_MAX, 16)
    }

    /// Routers do not wait for a group whose claim replicas they can do without, so nothing else would hold their
    /// claims back.
    pub(crate) fn admits_claim(&self, pressure: Pressure) -> bool {
        pressure.requests < REQUESTS_MAX && pressure.overlay_bytes < self.overlay_bytes_max
    }

    /// If it does, the caller takes one step.
    pub(crate) fn admits_step(&mut self, work: Background, lag: StoreLag, now: Instant) -> bool {
        let parts = match work {
            Background::Import => 4,
            Background::IndexBuild | Background::Sweep => 16,
        };
        self.deferences[work as usize].may_step(lag, self.overlay_bytes_max / parts, now)
    }

    /// Outside transactions, the collection's writes stop while the overlay holds this much.
    pub(crate) fn overlay_bytes_for(&self, collection: CollectionId, now: Instant) -> usize {
        if self.headroom.is_heavy(collection, now) { self.overlay_bytes_max / 2 } else { self.overlay_bytes_max }
    }

    /// For one slice of a write outside a transaction.
    pub(crate) fn note_logged(&mut self, collection: CollectionId, bytes: usize, now: Instant) {
        self.headroom.note_logged(collection, bytes, now);
    }

    pub(crate) fn slices(&self) -> &TimeSlices {
        &self.slices
    }

    pub(crate) fn slices_mut(&mut self) -> &mut TimeSlices {
        &mut self.slices
    }
}

#[test]
fn as_the_overlay_fills_the_least_urgent_work_gives_way_first() {
    let (now, heavy, light) = (Instant::default(), CollectionId(1), CollectionId(2));
    let admitted_at = |bytes| {
        let mut admission = Admission::new(1600, 1000);
        admission.note_logged(heavy, 1 << 20, now);
        let lag = StoreLag { bytes, staged_entry: 2, applied_entry: 1 };
        let steps = [Background::IndexBuild, Background::Import].map(|work| admission.admits_step(work, lag, now));
        [steps, [heavy, light].map(|collection| bytes < admission.overlay_bytes_for(collection, now))].concat()
    };
    for (refused, bytes) in [100, 101, 401, 800, 1600].into_iter().enumerate() {
        assert_eq!(admitted_at(bytes), Vec::from_iter((0..4).map(|place| place >= refused)), "at {bytes}");
    }
}
