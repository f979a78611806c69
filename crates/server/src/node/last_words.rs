//! Holding a crash of one thread back, until another has said what it was doing.
//!
//! A panic and a failed allocation end in an abort on the thread that met them. The other signals here are the
//! processor's, and go to the thread that was at fault.

#![allow(unsafe_code, reason = "no safe interface handles a fault, on the stack that is kept for one")]

use std::cell::Cell;
use std::io;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicI32, Ordering::SeqCst};
use std::time::Duration;

use libc::{SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGTRAP, c_int, c_void, siginfo_t};
use rustix::thread::{Pid, gettid};

const SIGNALS: [c_int; 6] = [SIGABRT, SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGTRAP];
const LOOK_AGAIN: Duration = Duration::from_millis(10);
/// The speaker may need a lock that the crashing thread holds.
const LOOKS_MAX: u32 = 50;

static AWAITED_BY: AtomicI32 = AtomicI32::new(0);
static ARE_SPOKEN: AtomicBool = AtomicBool::new(false);
/// The standard library's handler, which tells a stack overflow from other faults.
static ON_SEGV: OnceLock<libc::sigaction> = OnceLock::new();

thread_local! {
    static IS_WATCHED: Cell<bool> = const { Cell::new(false) };
}

/// A crash of the calling thread will be held back.
pub(super) fn watch() {
    IS_WATCHED.set(true);
}

/// Call it once.
pub(super) fn reserve() -> io::Result<()> {
    for signal in SIGNALS {
        // SAFETY: zeros are a valid `sigaction`, with an empty mask.
        let [mut action, mut previous]: [libc::sigaction; 2] = unsafe { std::mem::zeroed() };
        action.sa_sigaction = hold_back as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
        // SAFETY: the handler uses only atomics, a constant thread-local, `gettid`, `nanosleep`, `sigaction` and `raise`.
        if unsafe { libc::sigaction(signal, &action, &mut previous) } != 0 {
            return Err(io::Error::last_os_error());
        }
        if signal == SIGSEGV {
            ON_SEGV.get_or_init(|| previous);
        }
    }
    Ok(())
}

/// The thread whose crash is being held back.
pub(super) fn awaited_by() -> Option<Pid> {
    Pid::from_raw(AWAITED_BY.load(SeqCst))
}

pub(super) fn note_spoken() {
    ARE_SPOKEN.store(true, SeqCst);
}

extern "C" fn hold_back(signal: c_int, info: *mut siginfo_t, _: *mut c_void) {
    // SAFETY: the kernel gives a valid `info`.
    let code = unsafe { (*info).si_code };
    // An operator's `kill` is no fault of the work that it interrupts.
    if IS_WATCHED.get() && code != libc::SI_USER {
        // The parts of a scan may crash together. Only the first is named, but any of them would end the process.
        _ = AWAITED_BY.compare_exchange(0, gettid().as_raw_nonzero().get(), SeqCst, SeqCst);
        (0..LOOKS_MAX).take_while(|_| !ARE_SPOKEN.load(SeqCst)).for_each(|_| std::thread::sleep(LOOK_AGAIN));
    }
    // SAFETY: these calls are allowed in a handler.
    unsafe {
        match ON_SEGV.get() {
            // The fault comes again on return.
            Some(previous) if signal == SIGSEGV && code > 0 => {
                libc::sigaction(signal, previous, std::ptr::null_mut());
            }
            _ => {
                libc::signal(signal, libc::SIG_DFL);
                libc::raise(signal);
            }
        }
    }
}
