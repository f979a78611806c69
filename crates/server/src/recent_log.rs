//! The last lines of the process's log, in JSON, for `getLog`.

use std::collections::VecDeque;
use std::io;

use parking_lot::Mutex;

/// As in MongoDB.
const LINES_MAX: usize = 1024;
const LINE_CHARACTERS_MAX: usize = 4096;

static RECENT: Mutex<(u64, VecDeque<String>)> = Mutex::new((0, VecDeque::new()));

/// Each write is one whole line.
pub(crate) struct RecentLog;

impl RecentLog {
    /// With the number of lines ever written.
    pub(crate) fn lines() -> (u64, Vec<String>) {
        let (total, lines) = &*RECENT.lock();
        (*total, lines.iter().cloned().collect())
    }
}

impl io::Write for RecentLog {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let (total, lines) = &mut *RECENT.lock();
        if lines.len() == LINES_MAX {
            lines.pop_front();
        }
        lines.push_back(format!("{:.LINE_CHARACTERS_MAX$}", String::from_utf8_lossy(line).trim_end()));
        *total += 1;
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
