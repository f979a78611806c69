//! A thread that names the work which is stopping the node, while there is still time to say so.
//!
//! A router cannot tell which of its unanswered requests stopped a primary, and would give them all to the next. So
//! when one job keeps the core's thread, or the process aborts in the middle of it, its router is told which.
//!
//! The measure is that thread's processor time. A request that merely happened to be running when the process was
//! paused, starved, or left waiting for its disk uses none, and is not suspected.
//!
//! Whatever holds the thread up, routers are told that the process is running, so that they do not hasten an election.

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::thread::sleep;
use std::time::Duration;

use procfs::process::{Process, Task};
use signal_hook::consts::SIGABRT;
use waybill_node::{Activity, Job, Requester};
use waybill_protocol::NodeMessage;

use super::event_loop::lock;
use crate::net::Links;
use crate::process;

const PERIOD: Duration = Duration::from_millis(50);
/// Early enough to beat an election on a crowded machine. Suspicion costs a request nothing if its primary survives.
const PROCESSOR_TIME_MAX: Duration = Duration::from_millis(200);
/// How long an abort waits for the watchdog, which may need a lock that the aborting thread holds.
const LAST_WORDS_PERIODS: u32 = 10;
/// Sooner than a router would complain of silence, and later than the next heartbeat is due.
const BUSY_PERIODS: u32 = 4;
const STALLED_PERIODS: u32 = 10;

static PERIODS_SINCE_TURN: AtomicU32 = AtomicU32::new(0);
static IS_ABORTING: AtomicBool = AtomicBool::new(false);
static HAS_SPOKEN: AtomicBool = AtomicBool::new(false);

thread_local! {
    static IS_WATCHED: Cell<bool> = const { Cell::new(false) };
}

struct Watchdog {
    activity: Activity,
    links: Arc<Mutex<Links>>,
    thread: Option<Task>,
    /// The job that was running at the last look, and the thread's processor time when it was first seen again.
    seen: Option<(u64, Option<Duration>)>,
    reported: Option<u64>,
}

/// Watches the calling thread.
pub(super) fn start(activity: Activity, links: Arc<Mutex<Links>>) -> std::io::Result<()> {
    let id = rustix::thread::gettid().as_raw_nonzero().get();
    let thread = Process::myself().and_then(|process| process.task_from_tid(id));
    let thread = thread.inspect_err(|error| tracing::warn!(%error, "cannot watch for requests that never end")).ok();
    IS_WATCHED.set(true);
    // SAFETY: the handler uses only atomics, a constant thread-local, `nanosleep` and the default action.
    #[allow(unsafe_code)]
    unsafe {
        signal_hook::low_level::register(SIGABRT, wait_for_last_words)?;
    }
    let mut watchdog = Watchdog { activity, links, thread, seen: None, reported: None };
    process::spawn("watchdog", move || {
        loop {
            sleep(PERIOD);
            watchdog.look();
        }
    })
}

/// The watched thread calls this at each turn of its loop.
pub(super) fn note_turn() {
    PERIODS_SINCE_TURN.store(0, Relaxed);
}

/// A panic, a failed allocation and a stack overflow all end in an abort on the thread that met them.
fn wait_for_last_words() {
    if IS_WATCHED.get() {
        IS_ABORTING.store(true, SeqCst);
        (0..LAST_WORDS_PERIODS).take_while(|_| !HAS_SPOKEN.load(SeqCst)).for_each(|_| sleep(PERIOD));
    }
    let _ = signal_hook::low_level::emulate_default_handler(SIGABRT);
}

impl Watchdog {
    fn look(&mut self) {
        let is_aborting = IS_ABORTING.load(SeqCst);
        match self.activity.current() {
            Some(job) if is_aborting => self.report(&job, "the node is crashing in the middle of this work"),
            Some(job) if self.reported != Some(job.serial) && self.time_spent_on(&job) >= PROCESSOR_TIME_MAX => {
                self.report(&job, "this work is holding up the primary");
            }
            _ => {}
        }
        let periods = PERIODS_SINCE_TURN.fetch_add(1, Relaxed) + 1;
        if periods == STALLED_PERIODS {
            self.report_stall();
        }
        if periods >= BUSY_PERIODS && !is_aborting {
            let mut links = lock(&self.links);
            links.send_to_routers(&NodeMessage::Busy);
            links.flush();
        }
        HAS_SPOKEN.store(is_aborting, SeqCst);
    }

    /// The kernel's state letter tells a thread that wants a processor (R) from one that waits for a disk (D).
    fn report_stall(&self) {
        let state = self.thread.as_ref().and_then(|thread| thread.stat().ok()).map(|stat| stat.state.to_string());
        let work = self.activity.current().map(|job| job.kind);
        tracing::warn!(state, work, "the node's thread has not turned for half a second");
    }

    /// At least this much.
    fn time_spent_on(&mut self, job: &Job) -> Duration {
        let Some((_, since)) = self.seen.as_mut().filter(|(serial, _)| *serial == job.serial) else {
            self.seen = Some((job.serial, None));
            return Duration::ZERO;
        };
        let Some(stat) = self.thread.as_ref().and_then(|thread| thread.stat().ok()) else { return Duration::ZERO };
        let used = Duration::from_millis((stat.utime + stat.stime) * 1000 / procfs::ticks_per_second());
        used.saturating_sub(*since.get_or_insert(used))
    }

    fn report(&mut self, job: &Job, complaint: &str) {
        self.reported = Some(job.serial);
        if let Some(Requester { link, id, term }) = job.requester {
            let mut links = lock(&self.links);
            links.send(link, &NodeMessage::Suspect { id, term });
            links.flush();
        }
        tracing::warn!(work = job.kind, namespace = job.namespace(), "{complaint}");
    }
}
