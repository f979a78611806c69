//! A process's side of its start by `waybill cluster`, which holds the other end of its standard input, a socket.
//!
//! The starter sends a byte once the pid file is written. The process answers with one when nothing more can refuse its start.

use std::io::Read;

use anyhow::Context;

/// Set for a process whose standard input is that socket.
pub const STARTER_VARIABLE: &str = "WAYBILL_AWAIT_PID_FILE";

fn has_starter() -> bool {
    std::env::var_os(STARTER_VARIABLE).is_some()
}

pub fn await_pid_file() -> anyhow::Result<()> {
    if has_starter() {
        std::io::stdin().read_exact(&mut [0]).context("the command that was starting this process has ended")?;
    }
    Ok(())
}

pub(crate) fn confirm() {
    if has_starter() {
        // Most starters have not waited for this.
        let _ = rustix::io::write(std::io::stdin(), b"\n");
    }
}
