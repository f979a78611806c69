//! CPU time of processes on this machine, from `/proc`.

use anyhow::Context;

/// The CPU time that some processes have used since it was made.
pub(crate) struct CpuMeter(Vec<Process>);

struct Process {
    pid: u32,
    first_ticks: u64,
    latest_ticks: u64,
    has_exited: bool,
}

impl CpuMeter {
    pub(crate) fn start(pids: &[u32]) -> Self {
        let process = |&pid| {
            let ticks = ticks(pid);
            Process {
                pid,
                first_ticks: ticks.unwrap_or(0),
                latest_ticks: ticks.unwrap_or(0),
                has_exited: ticks.is_none(),
            }
        };
        Self(pids.iter().map(process).collect())
    }

    pub(crate) fn ensure_running(pids: &[u32]) -> anyhow::Result<()> {
        pids.iter().try_for_each(|&pid| ticks(pid).map(drop).with_context(|| format!("--pids: {pid} is not running")))
    }

    /// Call this often: a process that dies is charged only up to the last sample.
    pub(crate) fn sample(&mut self) {
        for process in self.0.iter_mut().filter(|process| !process.has_exited) {
            match ticks(process.pid) {
                Some(ticks) => process.latest_ticks = ticks,
                None => process.has_exited = true,
            }
        }
    }

    pub(crate) fn seconds(&self) -> f64 {
        let ticks: u64 = self.0.iter().map(|process| process.latest_ticks.saturating_sub(process.first_ticks)).sum();
        ticks as f64 / rustix::param::clock_ticks_per_second() as f64
    }

    pub(crate) fn exited(&self) -> Vec<u32> {
        self.0.iter().filter(|process| process.has_exited).map(|process| process.pid).collect()
    }
}

/// User and system time, over all the process's threads.
fn ticks(pid: u32) -> Option<u64> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // The command's name, in brackets, may itself hold spaces and brackets.
    let fields: Vec<_> = stat.rsplit_once(')')?.1.split_whitespace().collect();
    if fields.first() == Some(&"Z") {
        return None;
    }
    fields.get(11..13)?.iter().map(|field| field.parse::<u64>().ok()).sum()
}
