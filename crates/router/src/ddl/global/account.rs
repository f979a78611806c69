//! Whether an index is worth keeping global: the requests that its reads save, against what its updates cost.
//!
//! Inserts do not count, or every first load of a collection would withdraw its indexes just before they were needed.

use std::time::Duration;

use waybill_protocol::{IndexTraffic, Instant};

/// An update that must post costs about this many requests of a query that asks every group.
const REQUESTS_PER_CHANGE: i64 = 20;
/// An index that has been withdrawn returns only if it would pay this many times over, since it must be built again.
const MARGIN_TO_RETURN: i64 = 4;
/// About a second of a large cluster's busiest field, or 5,000 changes.
const DEBT_MAX: i64 = 100_000;
/// Bounds how long past reads can pay for new changes. It is also what earns a return.
const CREDIT_MAX: i64 = 1_000_000;
const UNUSED_MAX: Duration = Duration::from_secs(24 * 60 * 60);

pub(super) struct Account {
    /// In requests.
    balance: i64,
    read_at: Instant,
    is_irregular: bool,
}

impl Account {
    pub(super) fn new(now: Instant) -> Self {
        Self { balance: 0, read_at: now, is_irregular: false }
    }

    pub(super) fn add(&mut self, now: Instant, traffic: &IndexTraffic, is_global: bool) {
        let price = REQUESTS_PER_CHANGE * if is_global { 1 } else { MARGIN_TO_RETURN };
        self.balance += i64::from(traffic.reads) - price * i64::from(traffic.changes);
        self.balance = self.balance.clamp(-DEBT_MAX, CREDIT_MAX);
        self.is_irregular |= traffic.is_irregular;
        if traffic.reads > 0 {
            self.read_at = now;
        }
    }

    pub(super) fn reason_to_withdraw(&self, now: Instant) -> Option<&'static str> {
        if self.is_irregular {
            Some("some document has an array on an indexed path, or a very long key")
        } else if self.balance == -DEBT_MAX {
            Some("its updates cost more than its queries saved")
        } else {
            (now - self.read_at >= UNUSED_MAX).then_some("no query had used it for a day")
        }
    }

    pub(super) fn has_earned_return(&self) -> bool {
        self.balance == CREDIT_MAX && !self.is_irregular
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after_a_minute_of(reads: u32, changes: u32, is_global: bool) -> Account {
        let (now, traffic) = (Instant::default(), IndexTraffic { reads, changes, is_irregular: false });
        let mut account = Account::new(now);
        (0..60).for_each(|_| account.add(now, &traffic, is_global));
        account
    }

    #[test]
    fn an_index_that_barely_pays_stays_as_it_is() {
        assert_eq!(after_a_minute_of(60_000, 2000, true).reason_to_withdraw(Instant::default()), None);
        assert!(!after_a_minute_of(60_000, 2000, false).has_earned_return());
        assert!(after_a_minute_of(60_000, 4000, true).reason_to_withdraw(Instant::default()).is_some());
        assert!(after_a_minute_of(60_000, 100, false).has_earned_return());
    }

    #[test]
    fn one_that_nobody_reads_goes_after_a_day() {
        let account = after_a_minute_of(0, 0, true);
        assert_eq!(account.reason_to_withdraw(Instant(UNUSED_MAX / 2)), None);
        assert!(account.reason_to_withdraw(Instant(UNUSED_MAX)).is_some());
    }
}
