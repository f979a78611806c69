//! Whose share of a router's time and memory a command uses.

use std::net::IpAddr;

/// Whose share a command uses: its user's or, without authentication, its machine's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Tenant(Identity);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Identity {
    User(u64),
    Address(IpAddr),
}

impl From<IpAddr> for Tenant {
    fn from(address: IpAddr) -> Self {
        Self(Identity::Address(address))
    }
}

impl Tenant {
    pub(crate) fn user(number: u64) -> Self {
        Self(Identity::User(number))
    }
}
