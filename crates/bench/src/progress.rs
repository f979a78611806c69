//! Live progress, on standard error.

use std::fmt::Arguments;
use std::io::Write;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::record::{Record, Second, percentile_ms};

pub(crate) struct Progress {
    is_quiet: bool,
    /// For each thread, how many of its moves earlier lines covered.
    moves_shown: Vec<usize>,
}

impl Progress {
    pub(crate) fn new(is_quiet: bool) -> Self {
        Self { is_quiet, moves_shown: Vec::new() }
    }

    /// A closed pipe must not cost the run its audit, so errors are ignored.
    pub(crate) fn say(&self, line: Arguments) {
        if !self.is_quiet {
            _ = writeln!(std::io::stderr(), "{line}");
        }
    }

    /// One line on the second that has just ended.
    pub(crate) fn show_second(&mut self, index: usize, records: &[Arc<Mutex<Record>>]) {
        self.moves_shown.resize(records.len(), 0);
        let (mut second, mut moves, mut wrong) = (Second::default(), Vec::new(), 0);
        for (record, shown) in records.iter().zip(&mut self.moves_shown) {
            let record = record.lock();
            second.merge(&record.seconds.get(index).copied().unwrap_or_default());
            moves.extend_from_slice(&record.moves[std::mem::replace(shown, record.moves.len())..]);
            wrong += record.violations.total();
        }
        let p99 = percentile_ms(&moves, 0.99).map_or("-".to_owned(), |ms| format!("{ms:.1}"));
        let count = |count, what| if count == 0 { String::new() } else { format!("  {count} {what}") };
        let Second { writes, moves, reads, failures, .. } = second;
        self.say(format_args!(
            "{:4} s {writes:7} writes/s {moves:6} moves/s {reads:7} reads/s   move p99 {p99:>7} ms{}{}",
            index + 1,
            count(failures, "failed"),
            count(wrong, "WRONG so far"),
        ));
    }
}
