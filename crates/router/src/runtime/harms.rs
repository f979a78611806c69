//! How long background work rests after it seems to have stopped a primary.
//!
//! A primary that is killed blames whatever it was doing, so one such failure proves little. Only their repeating does.

use std::collections::BTreeMap;
use std::time::Duration;

use waybill_protocol::Instant;

const REST_MIN: Duration = Duration::from_secs(5);
const REST_MAX: Duration = Duration::from_secs(24 * 60 * 60);
const GROWTH: u32 = 4;

/// When each subject's work last did, and how long it then rested.
pub(crate) struct Harms<K>(BTreeMap<K, (Instant, Duration)>);

impl<K> Default for Harms<K> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K: Ord> Harms<K> {
    pub(crate) fn rest_after_another(&mut self, subject: K, now: Instant, least: Duration) -> Duration {
        self.0.retain(|_, (then, rest)| now < *then + *rest + REST_MAX);
        let rest = self.0.get(&subject).map_or(least.max(REST_MIN), |&(_, last)| (GROWTH * last).min(REST_MAX));
        self.0.insert(subject, (now, rest));
        rest
    }
}

#[test]
fn only_repeated_harm_brings_a_long_rest() {
    let mut harms = Harms::default();
    let mut rest =
        |subject, days| harms.rest_after_another(subject, Instant(days * REST_MAX), Duration::ZERO).as_secs();
    assert_eq!([1; 9].map(|subject| rest(subject, 0_u32)), [5, 20, 80, 320, 1280, 5120, 20_480, 81_920, 86_400]);
    assert_eq!([rest(2, 0), rest(1, 1), rest(1, 3)], [5, 86_400, 5]);
}
