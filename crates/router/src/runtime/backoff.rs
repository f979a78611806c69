//! Pauses that double after each try.

use std::time::Duration;

/// Invariant: the pause is never zero, never shrinks, and never passes its limit.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Backoff {
    pause: Duration,
    longest: Duration,
}

impl Backoff {
    /// Use it for a constant, so that the compiler checks the two against each other.
    pub(crate) const fn new(first: Duration, longest: Duration) -> Self {
        assert!(!first.is_zero() && first.as_nanos() <= longest.as_nanos());
        Self { pause: first, longest }
    }

    pub(crate) const fn pause(self) -> Duration {
        self.pause
    }

    pub(crate) fn is_longest(self) -> bool {
        self.pause == self.longest
    }

    pub(crate) fn double(&mut self) {
        self.pause = self.pause.saturating_mul(2).min(self.longest);
    }
}

#[test]
fn it_doubles_up_to_its_limit_and_stays_there() {
    let mut backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(5));
    let steps = [(); 5].map(|()| {
        let step = (backoff.pause().as_secs(), backoff.is_longest());
        backoff.double();
        step
    });
    assert_eq!(steps, [(1, false), (2, false), (4, false), (5, true), (5, true)]);
}
