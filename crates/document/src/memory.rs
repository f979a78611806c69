//! The memory that all of a process's queries share, and the disk that they may use when it runs short.
//!
//! Invariant: whatever a query keeps from one document to the next is counted by a `Reservation`, and the reservations
//! together stay within the budget. Sorts, groups and idle cursors go to disk once half of it is used.
//!
//! Each client has a *share*, which may grow only to some multiple of what is still free. So a client that is alone can
//! use most of the budget, and yet always leaves room for the next. Large cursors are refused first, then small ones,
//! and last the work of running queries.

use std::{
    fmt, io,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use crate::Result;

/// Cheap to clone, and the clones share one budget.
#[derive(Clone, Debug)]
pub struct Resources {
    used: Arc<AtomicUsize>,
    /// The part of `used` that is one client's. Absent for the process's own work.
    share: Option<Arc<AtomicUsize>>,
    bytes_max: usize,
    /// What one sort or group may hold.
    stage_bytes_max: usize,
    scratch: Option<Arc<dyn Scratch>>,
}

/// Makes files that vanish when they are dropped, or when the process ends.
pub trait Scratch: fmt::Debug + Send + Sync {
    fn create(&self) -> io::Result<Box<dyn ScratchFile>>;

    /// The same disk, for one more client, who must leave some of it to the others.
    fn new_share(&self) -> Arc<dyn Scratch>;
}

pub trait ScratchFile: Send {
    fn append(&mut self, bytes: &[u8]) -> io::Result<()>;
    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()>;
}

/// Part of the budget, which is given back when this is dropped.
#[derive(Debug)]
pub struct Reservation {
    resources: Resources,
    bytes: usize,
}

/// What a stage may gather for one result: a group's arrays, a join's matches, a `$facet`'s document.
pub(crate) const RESULT_BYTES_MAX: usize = 100 << 20;
/// The shared count moves in steps of this, so that threads seldom meet at it.
const STEP_BYTES: usize = 4 << 10;
/// A shorter run would cost as much to merge as it saves.
const RUN_BYTES_MIN: usize = 1 << 20;
/// How many times the free memory a share may be: 3/4, 7/8 and 15/16 of the budget for a client that is alone.
const LARGE_CURSOR_RATIO: usize = 3;
const SMALL_CURSOR_RATIO: usize = 7;
const WORK_RATIO: usize = 15;
const SMALL_CURSOR_BYTES: usize = 256 << 10;

impl Default for Resources {
    fn default() -> Self {
        Self::new(1 << 30, 100 << 20, None)
    }
}

impl Resources {
    pub fn new(bytes_max: usize, stage_bytes_max: usize, scratch: Option<Arc<dyn Scratch>>) -> Self {
        Self { used: Arc::default(), share: None, bytes_max, stage_bytes_max, scratch }
    }

    /// The same budget, for one more client. Clones of the result use that client's share.
    pub fn new_share(&self) -> Self {
        let scratch = self.scratch.as_ref().map(|scratch| scratch.new_share());
        Self { share: Some(Arc::default()), scratch, ..self.clone() }
    }

    /// Whether any clone or reservation of this share exists.
    pub fn is_share_in_use(&self) -> bool {
        self.share.as_ref().is_some_and(|share| Arc::strong_count(share) > 1)
    }

    /// Whether so much more should go to the disk, if it can.
    pub fn is_tight(&self, bytes: usize) -> bool {
        self.used_bytes() + bytes > self.bytes_max / 2
    }

    pub fn scratch(&self) -> Option<&dyn Scratch> {
        self.scratch.as_deref()
    }

    /// For `allowDiskUse: false`.
    pub fn without_disk(self) -> Self {
        Self { scratch: None, ..self }
    }

    pub fn used_bytes(&self) -> usize {
        self.used.load(Relaxed)
    }

    pub fn reserve(&self) -> Reservation {
        Reservation { resources: self.clone(), bytes: 0 }
    }

    /// For what a cursor holds while its client is away.
    pub fn reserve_idle(&self, bytes: usize) -> Result<Reservation> {
        let bytes = bytes.next_multiple_of(STEP_BYTES);
        ensure!(
            self.leaves_room(bytes, if bytes <= SMALL_CURSOR_BYTES { SMALL_CURSOR_RATIO } else { LARGE_CURSOR_RATIO }),
            ExceededMemoryLimit,
            "open cursors, transactions and queries have used up this client's share of memory: close some, or raise query_memory_mib"
        );
        let mut reservation = self.reserve();
        reservation.resize(bytes).map(|()| reservation)
    }

    fn leaves_room(&self, more: usize, ratio: usize) -> bool {
        let held = self.share.as_ref().unwrap_or(&self.used).load(Relaxed);
        held + more <= self.bytes_max.saturating_sub(self.used_bytes() + more).saturating_mul(ratio)
    }
}

impl Reservation {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn grow(&mut self, bytes: isize) -> Result<()> {
        self.resize(self.bytes.saturating_add_signed(bytes))
    }

    pub fn resize(&mut self, bytes: usize) -> Result<()> {
        let (old, new) = (self.bytes / STEP_BYTES * STEP_BYTES, bytes / STEP_BYTES * STEP_BYTES);
        let Resources { used, share, bytes_max, .. } = &self.resources;
        if new != old {
            let change = |used: usize| Some(used - old + new).filter(|used| new < old || used <= bytes_max);
            let is_fair = new < old || share.is_none() || self.resources.leaves_room(new - old, WORK_RATIO);
            ensure!(
                is_fair && used.fetch_update(Relaxed, Relaxed, change).is_ok(),
                ExceededMemoryLimit,
                "queries have used up the {bytes_max} bytes that they share: try again, or raise query_memory_mib"
            );
            share.iter().for_each(|share| _ = share.fetch_add(new.wrapping_sub(old), Relaxed));
        }
        self.bytes = bytes;
        Ok(())
    }

    /// Whether a sort or a group that holds this should now write it out.
    pub(crate) fn must_spill(&self) -> bool {
        let Resources { stage_bytes_max, scratch, .. } = &self.resources;
        self.bytes > *stage_bytes_max || self.bytes >= RUN_BYTES_MIN && scratch.is_some() && self.resources.is_tight(0)
    }

    pub(crate) fn scratch(&self) -> Result<&dyn Scratch> {
        self.resources.scratch().ok_or_else(|| {
            error!(
                QueryExceededMemoryLimitNoDiskUseAllowed,
                "a sort or a group needs more than {} bytes, and may not use the disk: pass allowDiskUse: true",
                self.resources.stage_bytes_max
            )
        })
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.resize(0).expect("shrinking never fails");
    }
}
