//! The oldest time that this router still reads at, which its pings ask the groups to keep.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use waybill_protocol::Timestamp;

use crate::runtime::lock;

#[derive(Default)]
pub(crate) struct Pins(Arc<Mutex<Times>>);

#[derive(Default)]
struct Times {
    scans: BTreeMap<Timestamp, u32>,
    /// Found by a periodic sweep, so that starting a transaction takes no lock here.
    oldest_transaction: Option<Timestamp>,
}

/// Held by a scan that has pages to come.
pub(crate) struct Pin(Arc<Mutex<Times>>, Timestamp);

impl Pins {
    pub(crate) fn oldest(&self) -> Option<Timestamp> {
        let times = lock(&self.0);
        times.scans.keys().next().copied().into_iter().chain(times.oldest_transaction).min()
    }

    /// `Timestamp::MAX` if there is none.
    pub(super) fn set_oldest_transaction(&self, snapshot: Timestamp) {
        lock(&self.0).oldest_transaction = Some(snapshot).filter(|&snapshot| snapshot != Timestamp::MAX);
    }

    pub(crate) fn pin(&self, time: Timestamp) -> Pin {
        *lock(&self.0).scans.entry(time).or_default() += 1;
        Pin(self.0.clone(), time)
    }
}

impl Drop for Pin {
    fn drop(&mut self) {
        let scans = &mut lock(&self.0).scans;
        match scans.get_mut(&self.1) {
            Some(holders) if *holders > 1 => *holders -= 1,
            _ => drop(scans.remove(&self.1)),
        }
    }
}
