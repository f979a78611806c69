//! Slowing down the guessing of passwords, for drivers and the console alike.
//!
//! Once an address has failed as some user, each answer to that pair is delayed, for twice as long after each failure.
//! A right password is delayed too, or a guesser would learn enough from the silence and not wait. An address that
//! tries many names has its failures delayed in the same way.
//!
//! Invariant: a right password always succeeds within `DELAY_MAX`, and is never delayed by failures at another address
//! or under another name. So nobody can be locked out.

use std::hash::BuildHasher;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Mutex;
use std::time::Duration;

use hashlink::LruCache;
use rustc_hash::FxBuildHasher;
use waybill_catalog::UserName;
use waybill_protocol::Instant;

const DELAY_FIRST: Duration = Duration::from_millis(100);
const DELAY_MAX: Duration = Duration::from_secs(2);
const FORGET_AFTER: Duration = Duration::from_secs(10 * 60);
const REMEMBERED_MAX: usize = 20_000;
/// So many of an address's failures are all logged, and do not slow its failures under other names.
const MISTAKES: u32 = 8;
/// So that an unauthenticated client cannot fill the disk.
const LINES_PER_SECOND: u32 = 20;

/// A password that has been checked.
pub struct LoginAttempt<'a> {
    pub address: IpAddr,
    pub name: &'a UserName,
    pub user_exists: bool,
    pub succeeded: bool,
    /// For the log: `driver` or `console`.
    pub through: &'static str,
}

pub(crate) struct LoginThrottle(Mutex<State>);

struct State {
    /// By network, and by network and a hash of the name.
    failures: LruCache<(IpAddr, Option<u64>), Failures, FxBuildHasher>,
    /// A second, and the lines logged in it.
    logged: (u64, u32),
}

#[derive(Clone, Copy, Default)]
struct Failures {
    count: u32,
    latest: Instant,
}

impl Default for LoginThrottle {
    fn default() -> Self {
        Self(Mutex::new(State { failures: LruCache::with_hasher(REMEMBERED_MAX, FxBuildHasher), logged: (0, 0) }))
    }
}

impl LoginThrottle {
    /// How long to wait before answering.
    pub(crate) fn record(&self, attempt: &LoginAttempt, now: Instant) -> Duration {
        let mut state = self.0.lock().unwrap_or_else(std::sync::PoisonError::into_inner);
        let network = network_of(attempt.address);
        let pair = (network, Some(FxBuildHasher.hash_one(attempt.name)));
        if attempt.succeeded {
            return delay(state.failures.remove(&pair).map_or(0, |failures| failures.recent(now)));
        }
        let (of_pair, failures) = (state.count(pair, now), state.count((network, None), now));
        if (failures <= MISTAKES || of_pair == 1 || failures.is_power_of_two()) && state.may_log(now) {
            // A name that is nobody's may be a password that was typed in the wrong place.
            let user = if attempt.user_exists { attempt.name.to_string() } else { "an unknown user".to_owned() };
            tracing::warn!(address = %attempt.address, user, through = attempt.through, failures, "a login failed");
        }
        delay(of_pair.max(failures.saturating_sub(MISTAKES)))
    }
}

impl State {
    fn count(&mut self, key: (IpAddr, Option<u64>), now: Instant) -> u32 {
        let count = self.failures.peek(&key).map_or(0, |failures| failures.recent(now)).saturating_add(1);
        self.failures.insert(key, Failures { count, latest: now });
        count
    }

    fn may_log(&mut self, now: Instant) -> bool {
        if self.logged.0 < now.0.as_secs() {
            self.logged = (now.0.as_secs(), 0);
        }
        self.logged.1 = self.logged.1.saturating_add(1);
        self.logged.1 <= LINES_PER_SECOND
    }
}

impl Failures {
    fn recent(self, now: Instant) -> u32 {
        if now < self.latest + FORGET_AFTER { self.count } else { 0 }
    }
}

fn delay(failures: u32) -> Duration {
    match failures.checked_sub(1) {
        Some(doublings) => DELAY_FIRST.saturating_mul(2u32.saturating_pow(doublings)).min(DELAY_MAX),
        None => Duration::ZERO,
    }
}

/// One machine may have all of an IPv6 network's addresses.
fn network_of(address: IpAddr) -> IpAddr {
    match address {
        IpAddr::V4(_) => address,
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
    }
}

#[test]
fn failures_slow_only_their_own_address_and_name() {
    let throttle = LoginThrottle::default();
    let delay_ms = |host, user, succeeded, second| {
        let (address, name) = (IpAddr::from([10, 0, 0, host]), &UserName::new(user, "admin"));
        let attempt = LoginAttempt { address, name, user_exists: true, succeeded, through: "driver" };
        throttle.record(&attempt, Instant(Duration::from_secs(second))).as_millis()
    };
    assert_eq!([(); 7].map(|()| delay_ms(1, "ada", false, 0)), [100, 200, 400, 800, 1600, 2000, 2000]);
    assert_eq!([delay_ms(2, "ada", true, 0), delay_ms(1, "bob", true, 0)], [0, 0]);
    assert_eq!([(); 2].map(|()| delay_ms(1, "ada", true, 0)), [2000, 0]);
    assert_eq!(["c", "d", "e", "f"].map(|user| delay_ms(1, user, false, 0)), [100, 100, 200, 400]);
    assert_eq!(delay_ms(1, "f", false, 600), 100);
}
