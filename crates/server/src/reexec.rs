//! Starting a node afresh in its own process, so that it needs no supervisor to come back.
//!
//! To the node this is a crash and a restart: the kernel ends every thread, drops all memory, and closes every file but those
//! that the first run inherited. The pid stays, and so does the build, even if its file has been replaced.
//!
//! Invariant: a run that begins so never founds a group, and a node that has been told to stop begins none.

use std::ffi::{CString, OsString, c_char};
use std::os::unix::ffi::OsStringExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::{env, io};

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::flag;

use crate::{STARTER_VARIABLE, process};

static PREPARED: OnceLock<Prepared> = OnceLock::new();

struct Prepared {
    /// An event loop keeps off some of these, and the next run would inherit that for all its threads.
    processors: Option<CpuSet>,
    is_told_to_stop: Arc<AtomicBool>,
    is_leaving: Arc<AtomicBool>,
}

/// Call this once, on the main thread, before the event loop runs and after `process::on_termination`.
pub(crate) fn prepare() -> io::Result<()> {
    let prepared = PREPARED.get_or_init(|| Prepared {
        processors: sched_getaffinity(None).ok(),
        is_told_to_stop: Arc::default(),
        is_leaving: Arc::default(),
    });
    for signal in [SIGTERM, SIGINT] {
        flag::register(signal, prepared.is_told_to_stop.clone())?;
        flag::register_conditional_shutdown(signal, 1, prepared.is_leaving.clone())?;
    }
    Ok(())
}

/// The kernel names a process after the path that it ran, so `ps` would call a later run `exe`.
pub(crate) fn restore_name() -> io::Result<()> {
    let program = env::args_os().next().unwrap_or_default();
    match Path::new(&program).file_name() {
        Some(name) if *rustix::thread::name()? == *c"exe" => Ok(rustix::thread::set_name(&c_string(name.into()))?),
        _ => Ok(()),
    }
}

/// Exits if the node has been told to stop, or cannot be started.
pub(crate) fn start_afresh() -> ! {
    let prepared = PREPARED.get().expect("a node prepares before it meets a peer");
    let arguments = Vec::from_iter(next_arguments(env::args_os()).map(c_string));
    let environment = Vec::from_iter(next_environment(env::vars_os()).map(c_string));
    if let Some(Err(error)) = prepared.processors.map(|processors| sched_setaffinity(None, &processors)) {
        tracing::warn!(%error, "cannot return to the processors that this node was given");
    }
    prepared.is_leaving.store(true, SeqCst);
    if !prepared.is_told_to_stop.load(SeqCst) {
        let (arguments, environment) = (pointers(&arguments), pointers(&environment));
        // The standard library's `exec` first stops ignoring SIGPIPE, while other threads still write to sockets.
        // SAFETY: both lists end with a null, and their strings outlive the call.
        #[allow(unsafe_code)]
        unsafe {
            libc::execve(c"/proc/self/exe".as_ptr(), arguments.as_ptr(), environment.as_ptr())
        };
        let error = io::Error::last_os_error();
        tracing::error!(%error, "stopping, because this node cannot start itself; start it again");
    }
    process::exit(1)
}

/// The disk may have been put back to when it was empty.
fn next_arguments(own: impl Iterator<Item = OsString>) -> impl Iterator<Item = OsString> {
    own.filter(|argument| argument != "--new-group")
}

/// The starter has had its answer, and will not speak again.
fn next_environment(own: impl Iterator<Item = (OsString, OsString)>) -> impl Iterator<Item = OsString> {
    own.filter(|(name, _)| name != STARTER_VARIABLE).map(|(name, value)| OsString::from_iter([name, "=".into(), value]))
}

fn c_string(text: OsString) -> CString {
    CString::new(text.into_vec()).expect("the kernel gave it as a C string")
}

fn pointers(strings: &[CString]) -> Vec<*const c_char> {
    strings.iter().map(|string| string.as_ptr()).chain([std::ptr::null()]).collect()
}
