//! How many connections each address holds that have not logged in.
//!
//! An address may have only as many as the router has room left. So one address can take half of the room, two can take
//! two thirds, and there is always some for others. Strangers are not simply closed to make room: drivers' monitors never log in.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;

use parking_lot::Mutex;

/// An address may have this many however little room is left, so that the last of it can still be used.
const ALWAYS_ALLOWED: i64 = 64;

#[derive(Clone, Default)]
pub(super) struct Strangers(Arc<Mutex<HashMap<IpAddr, i64>>>);

/// Counts one connection, until it is dropped.
pub(super) struct Stranger {
    all: Strangers,
    origin: IpAddr,
}

impl Strangers {
    /// `room` is how many more connections the router could take.
    pub(super) fn admit(&self, address: IpAddr, room: i64) -> Option<Stranger> {
        // One host can use every address of its IPv6 network.
        let origin = match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        };
        let mut counts = self.0.lock();
        let count = counts.entry(origin).or_default();
        (*count < room.max(ALWAYS_ALLOWED)).then(|| {
            *count += 1;
            Stranger { all: self.clone(), origin }
        })
    }
}

impl Drop for Stranger {
    fn drop(&mut self) {
        let mut counts = self.all.0.lock();
        counts.entry(self.origin).and_modify(|count| *count -= 1);
        if counts.get(&self.origin) == Some(&0) {
            counts.remove(&self.origin);
        }
    }
}
