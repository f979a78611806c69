//! A thread that names the work which is stopping the node, while there is still time to say so.
//!
//! A router cannot tell which of its unanswered requests stopped a primary, and would give them all to the next. So
//! when one job keeps its thread or swells the process, or the process crashes in the middle of it, routers are
//! told which. A process that is killed for memory can say nothing then, so it must have spoken before.
//!
//! The measure is that thread's processor time. A request that merely happened to be running when the process was
//! paused, starved, or left waiting for its disk uses none, and is not suspected.
//!
//! Whatever holds the thread up, routers are told that the process is running, so that they do not hasten an election.
//!
//! All of this goes to every router, both directly and through the other members. The way that a request came may be a
//! relay, or may have failed since; but a router that can give it to a successor can hear from that successor.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::sleep;
use std::time::Duration;

use procfs::process::{Process, Task};
use rustix::thread::{Pid, gettid};
use waybill_node::{Activity, Job, Requester};
use waybill_protocol::NodeMessage;

use super::event_loop::lock;
use super::last_words;
use crate::net::{Links, MemberMessage, Party};
use crate::process;

const PERIOD: Duration = Duration::from_millis(50);
/// Early enough to beat an election on a crowded machine. Suspicion costs a request nothing if its primary survives.
const PROCESSOR_TIME_MAX: Duration = Duration::from_millis(200);
/// Several copies of the largest document, and a quarter of what a member is given beyond its cache.
const GROWTH_BYTES_MAX: u64 = 128 << 20;
/// Sooner than a router would complain of silence, and later than the next heartbeat is due.
const BUSY_PERIODS: u32 = 4;
const STALLED_PERIODS: u32 = 10;

static PERIODS_SINCE_TURN: AtomicU32 = AtomicU32::new(0);

/// The core's thread, and then its workers.
static WATCHED: parking_lot::Mutex<Vec<Watched>> = parking_lot::Mutex::new(Vec::new());

struct Watchdog {
    /// The node's own, and those that it has lent to the `link_thread`.
    links: [Arc<Mutex<Links>>; 2],
}

struct Watched {
    activity: Activity,
    id: Pid,
    thread: Option<Task>,
    /// The job that was running at the last look, and what had been used when it was first seen.
    seen: Option<(u64, Usage)>,
    reported: Option<u64>,
}

#[derive(Clone, Copy)]
struct Usage {
    processor_time: Duration,
    resident_bytes: u64,
}

/// Watches the calling thread.
pub(super) fn start(activity: Activity, links: [Arc<Mutex<Links>>; 2]) -> std::io::Result<()> {
    watch(activity);
    last_words::reserve()?;
    let watchdog = Watchdog { links };
    process::spawn("watchdog", move || {
        loop {
            sleep(PERIOD);
            watchdog.look();
        }
    })
}

/// Watches the calling thread as well.
pub(super) fn watch(activity: Activity) {
    let id = gettid();
    let thread = Process::myself().and_then(|process| process.task_from_tid(id.as_raw_nonzero().get()));
    let thread = thread.inspect_err(|error| tracing::warn!(%error, "cannot watch for requests that never end")).ok();
    last_words::watch();
    WATCHED.lock().push(Watched { activity, id, thread, seen: None, reported: None });
}

/// The core's thread calls this at each turn of its loop.
pub(super) fn note_turn() {
    PERIODS_SINCE_TURN.store(0, Relaxed);
}

/// Whether the core's thread is overdue for its next turn.
pub(super) fn is_busy() -> bool {
    PERIODS_SINCE_TURN.load(Relaxed) >= BUSY_PERIODS
}

impl Watchdog {
    fn look(&self) {
        let (crashing, mut threads) = (last_words::awaited_by(), WATCHED.lock());
        for watched in threads.iter_mut() {
            if let Some(job) = watched.activity.current().filter(|job| watched.reported != Some(job.serial))
                && let Some(complaint) = watched.complaint_about(&job, crashing == Some(watched.id))
            {
                watched.reported = Some(job.serial);
                self.report(&job, complaint);
            }
        }
        let periods = PERIODS_SINCE_TURN.fetch_add(1, Relaxed) + 1;
        if periods == STALLED_PERIODS {
            threads[0].report_stall();
        }
        if crashing.is_some() {
            if self.lock_links().map(|mut links| links.flush_blindly()) == [true; 2] {
                last_words::note_spoken();
            }
        } else if periods >= BUSY_PERIODS {
            self.tell_routers(NodeMessage::Busy);
        }
    }

    fn report(&self, job: &Job, complaint: &str) {
        if let Some(Requester { id, term }) = job.requester {
            self.tell_routers(NodeMessage::Suspect { id, term });
        }
        tracing::warn!(work = job.kind, namespace = job.namespace(), "{complaint}");
    }

    fn tell_routers(&self, message: NodeMessage) {
        for mut links in self.lock_links() {
            links.send_to_each(|party| party == Party::Router, &message);
            links.send_to_each(|party| party != Party::Router, &MemberMessage::ForRouters(message.clone()));
            links.flush_blindly();
        }
    }

    /// Both at once, so that no link is missed as it moves.
    fn lock_links(&self) -> [MutexGuard<'_, Links>; 2] {
        self.links.each_ref().map(|links| lock(links))
    }
}

impl Watched {
    /// The kernel's state letter tells a thread that wants a processor (R) from one that waits for a disk (D).
    fn report_stall(&self) {
        let state = self.thread.as_ref().and_then(|thread| thread.stat().ok()).map(|stat| stat.state.to_string());
        let work = self.activity.current().map(|job| job.kind);
        tracing::warn!(state, work, "the node's thread has not turned for half a second");
    }

    fn complaint_about(&mut self, job: &Job, is_crashing: bool) -> Option<&'static str> {
        if is_crashing {
            return Some("the node is crashing in the middle of this work");
        }
        let stat = self.thread.as_ref()?.stat().ok()?;
        let processor_time = Duration::from_millis((stat.utime + stat.stime) * 1000 / procfs::ticks_per_second());
        let now = Usage { processor_time, resident_bytes: stat.rss * procfs::page_size() };
        self.seen.take_if(|(serial, _)| *serial != job.serial);
        let (_, first) = *self.seen.get_or_insert((job.serial, now));
        if now.resident_bytes >= first.resident_bytes + GROWTH_BYTES_MAX {
            return Some("this work is filling the primary's memory");
        }
        (now.processor_time >= first.processor_time + PROCESSOR_TIME_MAX)
            .then_some("this work is holding up the primary")
    }
}
