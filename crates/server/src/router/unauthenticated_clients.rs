//! How many connections each address holds that have not logged in.
//!
//! An address may have only as many as the router has room left. So one address can take half of the room, two can take
//! two thirds, and there is always some for others. Unauthenticated clients are not simply closed to make room: drivers' monitors never log in.
//!
//! Each takes some memory, so an address also has a *ration* of them. Its logins add to that, since the many drivers
//! behind a load balancer have one address.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;

use parking_lot::Mutex;

/// An address may have this many however little room is left, so that the last of it can still be used.
const ALWAYS_ALLOWED: i64 = 64;
const RATION_MIN: i64 = 8192;
/// A driver has two monitors, and some of its neighbours may have no other connection to this router.
const RATION_PER_LOGIN: i64 = 8;

#[derive(Clone)]
pub(super) struct UnauthenticatedClients {
    /// Of an address with no login.
    ration: i64,
    by_origin: Arc<Mutex<HashMap<IpAddr, Counts>>>,
}

#[derive(Default, PartialEq)]
struct Counts {
    unauthenticated_clients: i64,
    logins: i64,
}

/// Counts one connection, as an unauthenticated client for as long as it has no login.
pub(super) struct UnauthenticatedClient {
    all: UnauthenticatedClients,
    origin: IpAddr,
    has_login: bool,
}

impl UnauthenticatedClients {
    pub(super) fn new(connections_max: usize) -> Self {
        Self { ration: RATION_MIN.max(connections_max as i64 / 8), by_origin: Arc::default() }
    }

    /// `room` is how many more connections the router could take.
    pub(super) fn admit(&self, address: IpAddr, room: i64) -> Option<UnauthenticatedClient> {
        // One host can use every address of its IPv6 network.
        let origin = match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        };
        let mut by_origin = self.by_origin.lock();
        let counts = by_origin.entry(origin).or_default();
        if counts.unauthenticated_clients
            >= room.min(self.ration + RATION_PER_LOGIN * counts.logins).max(ALWAYS_ALLOWED)
        {
            return None;
        }
        counts.unauthenticated_clients += 1;
        Some(UnauthenticatedClient { all: self.clone(), origin, has_login: false })
    }
}

impl UnauthenticatedClient {
    /// Whether the connection may stay. One that has lost its login may only if its address has few unauthenticated clients.
    pub(super) fn review(&mut self, is_unauthenticated_client: bool) -> bool {
        if self.has_login != is_unauthenticated_client {
            return true;
        }
        let mut by_origin = self.all.by_origin.lock();
        let counts = by_origin.entry(self.origin).or_default();
        if is_unauthenticated_client && counts.unauthenticated_clients >= ALWAYS_ALLOWED {
            return false;
        }
        *counts.of(self.has_login) -= 1;
        self.has_login = !is_unauthenticated_client;
        *counts.of(self.has_login) += 1;
        true
    }
}

impl Counts {
    fn of(&mut self, has_login: bool) -> &mut i64 {
        if has_login { &mut self.logins } else { &mut self.unauthenticated_clients }
    }
}

impl Drop for UnauthenticatedClient {
    fn drop(&mut self) {
        let mut by_origin = self.all.by_origin.lock();
        let counts = by_origin.entry(self.origin).or_default();
        *counts.of(self.has_login) -= 1;
        if *counts == Counts::default() {
            by_origin.remove(&self.origin);
        }
    }
}

#[test]
fn an_address_has_a_ration_of_unauthenticated_clients_and_its_logins_add_to_it() {
    let unauthenticated_clients = UnauthenticatedClients::new(65_536);
    let fill = |host| {
        Vec::from_iter((0..30_000).map_while(|_| unauthenticated_clients.admit([10, 0, 0, host].into(), 60_000)))
    };
    let mut crowd = fill(1);
    assert_eq!([crowd.len(), fill(2).len()], [8192; 2]);
    assert!(crowd[..100].iter_mut().all(|unauthenticated_client| unauthenticated_client.review(false)));
    assert_eq!(fill(1).len(), 100 + 800);
    assert!(!crowd[0].review(true), "logging out is no way round it");
    drop(crowd);
    assert!(unauthenticated_clients.by_origin.lock().is_empty());
}
