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

/// Counts one connection for as long as it has no login.
pub(super) struct Stranger {
    all: Strangers,
    origin: IpAddr,
    is_counted: bool,
}

impl Strangers {
    /// `room` is how many more connections the router could take.
    pub(super) fn admit(&self, address: IpAddr, room: i64) -> Option<Stranger> {
        // One host can use every address of its IPv6 network.
        let origin = match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        };
        let mut stranger = Stranger { all: self.clone(), origin, is_counted: false };
        stranger.count(room).then_some(stranger)
    }
}

impl Stranger {
    /// Whether the connection may stay. One that has lost its login may only if its address has few strangers.
    pub(super) fn review(&mut self, is_stranger: bool) -> bool {
        if !is_stranger {
            self.uncount();
        }
        !is_stranger || self.is_counted || self.count(0)
    }

    fn count(&mut self, room: i64) -> bool {
        let mut counts = self.all.0.lock();
        let count = counts.entry(self.origin).or_default();
        self.is_counted = *count < room.max(ALWAYS_ALLOWED);
        *count += i64::from(self.is_counted);
        self.is_counted
    }

    fn uncount(&mut self) {
        if std::mem::take(&mut self.is_counted) {
            let mut counts = self.all.0.lock();
            counts.entry(self.origin).and_modify(|count| *count -= 1);
            if counts.get(&self.origin) == Some(&0) {
                counts.remove(&self.origin);
            }
        }
    }
}

impl Drop for Stranger {
    fn drop(&mut self) {
        self.uncount();
    }
}
