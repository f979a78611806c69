//! What every Waybill process does about logs, panics, signals and limits.

use std::io::{self, IsTerminal};
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant, SystemTime};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;
use waybill_protocol::{Now, Timestamp};

use crate::log_file::LogFile;
use crate::recent_log::RecentLog;
use crate::{LogFormat, Settings};

/// Call this once, before starting any thread.
pub(crate) fn prepare(settings: &Settings) -> anyhow::Result<()> {
    let log_format = settings.log_format;
    let levels = log_levels()?;
    let file = LogFile::new(settings.log_file_mib << 20);
    // A full disk must not turn a log line into a panic.
    let lines = tracing_subscriber::fmt::layer().with_writer(move || file.writer()).log_internal_errors(false);
    let lines = match log_format {
        LogFormat::Text => lines.with_ansi(io::stderr().is_terminal()).boxed(),
        LogFormat::Json => lines.json().flatten_event(true).boxed(),
    };
    let recent = tracing_subscriber::fmt::layer().with_writer(|| RecentLog).json().flatten_event(true);
    tracing_subscriber::registry().with(lines).with(recent).with(levels).try_init()?;

    // A node that has lost a thread could look alive and never sync again. Its peers cope better with a dead one.
    let report = std::panic::take_hook();
    waybill_document::survive_panics();
    std::panic::set_hook(Box::new(move |panic| {
        if waybill_document::is_panic_survivable() {
            // The message may quote a document.
            let place = panic.location().map(ToString::to_string);
            return tracing::error!(place, "evaluation panicked, and its request has failed");
        }
        match log_format {
            LogFormat::Text => report(panic),
            LogFormat::Json => tracing::error!("{panic}"),
        }
        std::process::abort();
    }));

    if settings.test_commands {
        waybill_document::arm_fail_point(strike);
    }

    let limit = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }) {
        tracing::warn!(%error, limit = limit.current, "cannot raise the limit on open files");
    }
    Ok(())
}

pub(crate) fn log_levels() -> anyhow::Result<Targets> {
    match std::env::var("WAYBILL_LOG") {
        Ok(levels) => levels.parse().map_err(|error| anyhow::anyhow!("WAYBILL_LOG: {error}; try `debug`")),
        Err(_) => Ok(Targets::new().with_default(LevelFilter::INFO)),
    }
}

/// Stages the bugs that evaluation could have.
fn strike(fault: &str) {
    match fault {
        "panic" => panic!("a test asked for this"),
        "abort" => std::process::abort(),
        // SAFETY: none is meant. Nothing is mapped there.
        #[allow(unsafe_code)]
        "segfault" => unsafe { std::ptr::without_provenance_mut::<u64>(8).write_volatile(0) },
        "overflow" => overflow(0),
        "swell" => swell(),
        "spin" => {
            let began = Instant::now();
            while began.elapsed() < Duration::from_secs(8) {}
        }
        "toil" => toil(),
        _ => {
            let switch = fault.strip_prefix("panic while ");
            assert!(!switch.is_some_and(|path| std::path::Path::new(path).exists()), "a test asked for this");
        }
    }
}

/// Takes seconds in the kernel, as copying a large entry does where fresh memory is slow.
fn toil() {
    let (began, mut pages) = (Instant::now(), vec![0; 1 << 20]);
    let mut zeros = std::fs::File::open("/dev/zero").expect("a test's machine has this device");
    while began.elapsed() < Duration::from_secs(2) && io::Read::read_exact(&mut zeros, &mut pages).is_ok() {}
}

/// Grows the process, and ends it as the kernel would. Mapping one file again and again takes next to no processor time.
#[allow(unsafe_code)]
fn swell() {
    const STEP_BYTES: usize = 16 << 20;
    let file = tempfile::tempfile().and_then(|file| file.set_len(STEP_BYTES as u64).map(|()| file));
    let (file, flags) = (file.expect("a test has room for a file"), libc::MAP_SHARED | libc::MAP_POPULATE);
    for _ in 0..40 {
        // SAFETY: the kernel chooses the address, and nothing uses it.
        unsafe { libc::mmap(std::ptr::null_mut(), STEP_BYTES, libc::PROT_READ, flags, file.as_raw_fd(), 0) };
        std::thread::sleep(Duration::from_millis(20));
    }
    let _ = signal_hook::low_level::raise(libc::SIGKILL);
}

fn overflow(depth: u64) {
    if std::hint::black_box(depth) < u64::MAX {
        overflow(depth + 1);
    }
    std::hint::black_box([depth; 64]);
}

/// As it is now: an operator can change it while the process runs.
pub(crate) fn descriptors_max() -> usize {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(i32::MAX as u64) as usize
}

/// Makes the kernel's table of descriptors large enough for `count`. Call it before starting any thread: afterwards
/// each doubling stops `accept` for tens of milliseconds, just when drivers are opening connections in a hurry.
pub(crate) fn reserve_descriptors(count: usize) {
    let highest = count.min(descriptors_max()).saturating_sub(1);
    if let Err(error) = rustix::io::fcntl_dupfd_cloexec(io::stderr(), highest as i32) {
        tracing::warn!(%error, "cannot reserve file descriptors");
    }
}

/// In bytes, from one of the kernel's lists of figures in kB. Zero if it is not there.
pub(crate) fn memory_figure(file: &str, label: &str) -> u64 {
    let text = std::fs::read_to_string(file).unwrap_or_default();
    let figure = text.lines().find_map(|line| line.strip_prefix(label)?.split_whitespace().next()?.parse::<u64>().ok());
    figure.unwrap_or(0) << 10
}

/// Calls `stop` with the signal, on SIGTERM or SIGINT. A second signal ends the process at once.
pub(crate) fn on_termination(stop: impl FnOnce(i32) + Send + 'static) -> io::Result<()> {
    let mut signals = Signals::new([SIGTERM, SIGINT])?;
    spawn("signals", move || {
        let mut signals = signals.forever();
        let first = signals.next().unwrap_or(SIGINT);
        if spawn("stopping", move || stop(first)).is_err() {
            exit(1);
        }
        signals.next();
        exit(1);
    })
}

/// Ends the process without running the destructors of C++ statics, which RocksDB's threads may be using.
pub(crate) fn exit(code: i32) -> ! {
    #[cfg(recording_profile)]
    save_profile();
    signal_hook::low_level::exit(code)
}

/// For `scripts/record-profile`. The compiler's runtime would do this in one of the destructors that `exit` skips.
#[cfg(recording_profile)]
#[allow(unsafe_code)]
fn save_profile() {
    unsafe extern "C" {
        safe fn __llvm_profile_write_file() -> i32;
    }
    __llvm_profile_write_file();
}

pub(crate) fn spawn(name: &str, run: impl FnOnce() + Send + 'static) -> io::Result<()> {
    std::thread::Builder::new().name(name.into()).spawn(run).map(drop)
}

/// A process that was just killed keeps its ports and locks until its last thread is gone, so its successor waits.
pub(crate) fn wait_for_predecessor<T, E>(
    mut claim: impl FnMut() -> Result<T, E>,
    is_taken: impl Fn(&E) -> bool,
) -> Result<T, E> {
    let give_up_at = Instant::now() + Duration::from_secs(2);
    loop {
        match claim() {
            Err(error) if is_taken(&error) && Instant::now() < give_up_at => {
                std::thread::sleep(Duration::from_millis(20));
            }
            outcome => return outcome,
        }
    }
}

pub(crate) fn random() -> u64 {
    getrandom::u64().expect("the kernel supplies randomness")
}

pub(crate) fn secret_bytes() -> [u8; 32] {
    let mut bytes = [0; 32];
    getrandom::fill(&mut bytes).expect("the kernel supplies randomness");
    bytes
}

/// Translates between the machine's clocks and a core's.
#[derive(Clone, Copy)]
pub(crate) struct Clocks {
    started: Instant,
}

impl Clocks {
    pub(crate) fn start() -> Self {
        Self { started: Instant::now() }
    }

    pub(crate) fn read(self) -> (Instant, Now) {
        let instant = Instant::now();
        let wall = Timestamp::from_wall_clock(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
        (instant, Now { instant: waybill_protocol::Instant(instant - self.started), wall })
    }

    pub(crate) fn elapsed(self) -> waybill_protocol::Instant {
        waybill_protocol::Instant(self.started.elapsed())
    }

    /// `None` for a deadline so far off that it never comes.
    pub(crate) fn to_machine(self, deadline: waybill_protocol::Instant) -> Option<Instant> {
        self.started.checked_add(deadline.0)
    }
}
