//! The HTTP port's connections. When there are too many, one makes way for the newcomer.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard};

use tokio::task::AbortHandle;

#[derive(Clone, Default)]
pub(super) struct Callers(Arc<Mutex<Table>>);

/// One connection's place, until this is dropped.
pub(super) struct Seat {
    callers: Callers,
    serial: u64,
    pub(super) address: IpAddr,
}

#[derive(Default)]
struct Table {
    seated: BTreeMap<u64, Caller>,
    last_serial: u64,
}

struct Caller {
    address: IpAddr,
    /// It is waiting for us, and not we for it.
    is_busy: bool,
    task: AbortHandle,
}

impl Callers {
    /// Runs `serve` as a task, which a later caller may abort.
    pub(super) fn admit<F>(&self, address: IpAddr, seats: usize, serve: impl FnOnce(Seat) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let mut table = self.table();
        while table.seated.len() >= seats {
            table.displace();
        }
        table.last_serial += 1;
        let serial = table.last_serial;
        let task = tokio::spawn(serve(Seat { callers: self.clone(), serial, address })).abort_handle();
        table.seated.insert(serial, Caller { address, is_busy: false, task });
    }

    fn table(&self) -> MutexGuard<'_, Table> {
        self.0.lock().expect("a panic ends the process")
    }
}

impl Table {
    /// Of the address that has most connections, the oldest that keeps us waiting, or else just the oldest.
    fn displace(&mut self) {
        let mut counts = BTreeMap::<IpAddr, usize>::new();
        self.seated.values().for_each(|caller| *counts.entry(caller.address).or_default() += 1);
        let order = self.seated.iter().map(|(&serial, it)| (Reverse(counts[&it.address]), it.is_busy, serial));
        if let Some(caller) = order.min().and_then(|(.., serial)| self.seated.remove(&serial)) {
            caller.task.abort();
        }
    }
}

impl Seat {
    pub(super) fn set_busy(&self, is_busy: bool) {
        self.callers.table().seated.entry(self.serial).and_modify(|caller| caller.is_busy = is_busy);
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.callers.table().seated.remove(&self.serial);
    }
}
