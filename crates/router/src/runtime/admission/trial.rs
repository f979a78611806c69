//! Switches for comparing the gate's rules, from the environment. See journal/decisions/the-gate.md.

use std::sync::LazyLock;

macro_rules! switches {
    ($($name:ident = $default:literal),*) => {$(
        pub(super) static $name: LazyLock<f64> = LazyLock::new(|| {
            std::env::var(concat!("GATE_", stringify!($name))).map_or($default, |it| it.parse().expect("a number"))
        });
    )*};
}

// A huge target turns its signal off. `FIXED` is a number of places for each thread, and `PROBE` finds that number by goodput.
switches!(
    TURN_MS = 6.0,
    RUSH = 192.0,
    BACKLOG_MS = 5.0,
    TRANSIT_MS = 8.0,
    NETWORK = 2.0,
    FIXED = 0.0,
    PROBE = 0.0,
    RERUNS = 2.0,
    THREAD_FLOOR = 64.0,
    LENDS = 1.0,
    PREDICTS = 1.0,
    TRACE = 0.0
);
