//! A thread that names the work which is stopping the node, while there is still time to say so.
//!
//! A router cannot tell which of its unanswered requests stopped a primary, and would give them all to the next. So
//! when one job keeps its thread or swells the process, or the process crashes in the middle of it, routers are
//! told which. A process that is killed for memory can say nothing then, so it must have spoken before.
//!
//! The measure is that thread's processor time. A request that merely happened to be running when the process was
//! paused, starved, or left waiting for its disk uses none, and is not suspected. A lawful request may take long too, so routers
//! hear of a primary's slow work only once the primary falls silent. One that the node has got over is acquitted.
//!
//! Whatever holds the thread up, routers are told that the process is running, so that they do not hasten an election.
//! While it is getting on, the other members are sent its `pulse`.
//!
//! All of this goes to every router, both directly and through the other members. The way that a request came may be a
//! relay, or may have failed since; but a router that can give it to a successor can hear from that successor.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, mpsc};
use std::thread::sleep;
use std::time::{Duration, Instant};

use procfs::process::{Process, Task};
use rustix::thread::{Pid, gettid};
use waybill_document::Odometer;
use waybill_node::{Activity, Job, Requester};
use waybill_protocol::NodeMessage;

use super::event_loop::lock;
use super::last_words;
use super::pulse::{self, LongTurn, Pulse, Scheduling};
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
/// In election timeouts, beyond the heartbeat or two before a long turn is noticed. After more, an election may be under way.
const HARMLESS_SILENCE: f64 = 0.6;
/// Likewise. It leaves time to name the suspects before that.
const WORRYING_SILENCE: f64 = 0.2;

static PERIODS_SINCE_TURN: AtomicU32 = AtomicU32::new(0);

/// The core's thread, and then its workers.
static WATCHED: parking_lot::Mutex<Vec<Watched>> = parking_lot::Mutex::new(Vec::new());

struct Watchdog {
    /// The node's own, and those that it has lent to the `link_thread`.
    links: [Arc<Mutex<Links>>; 2],
    pulse: Pulse,
    election_timeout: Duration,
    long_turn: Option<LongTurn>,
    /// Those that may yet be acquitted.
    suspects: Vec<Suspect>,
    /// Another thread logs for this one, which must not wait for the disk.
    logger: mpsc::Sender<LogLine>,
}

struct Suspect {
    requester: Requester,
    /// Routers have been told.
    is_named: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Complaint {
    Slow,
    Swelling,
    Crashing,
}

type LogLine = Box<dyn FnOnce() + Send>;

struct Watched {
    activity: Activity,
    id: Pid,
    thread: Option<Task>,
    odometer: Odometer,
    /// The job that was running at the last look.
    seen: Option<Sighting>,
    /// The last job to be, by its serial.
    reported: Option<(u64, Complaint)>,
}

#[derive(Clone, Copy)]
struct Sighting {
    serial: u64,
    is_request: bool,
    first: Usage,
    /// When it was last seen to have done counted work.
    counted: Usage,
    last: Usage,
}

#[derive(Clone, Copy)]
struct Usage {
    at: Instant,
    processor_time: Duration,
    /// The part of that outside the kernel.
    computed: Duration,
    odometer: u64,
    resident_bytes: u64,
}

/// Watches the calling thread.
pub(super) fn start(
    activity: Activity,
    links: [Arc<Mutex<Links>>; 2],
    pulse: Pulse,
    election_timeout: Duration,
) -> std::io::Result<()> {
    watch(activity);
    last_words::reserve()?;
    let (logger, lines) = mpsc::channel::<LogLine>();
    process::spawn("watchdog-log", move || lines.into_iter().for_each(|log| log()))?;
    let mut watchdog = Watchdog { links, pulse, election_timeout, long_turn: None, suspects: Vec::new(), logger };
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
    WATCHED.lock().push(Watched {
        activity,
        id,
        thread,
        odometer: Odometer::of_this_thread(),
        seen: None,
        reported: None,
    });
}

/// The core's thread calls this at each turn of its loop.
pub(super) fn note_turn() {
    PERIODS_SINCE_TURN.store(0, Relaxed);
}

/// Whether the core's thread is overdue for its next turn.
pub(super) fn is_busy() -> bool {
    PERIODS_SINCE_TURN.load(Relaxed) >= BUSY_PERIODS
}

fn time_of(ticks: u64) -> Duration {
    Duration::from_millis(ticks * 1000 / procfs::ticks_per_second())
}

impl Watchdog {
    fn look(&mut self) {
        let (crashing, mut threads) = (last_words::awaited_by(), WATCHED.lock());
        let was_clear = threads.iter().all(Watched::is_clear);
        for watched in threads.iter_mut() {
            if let Some(job) = watched.follow_job()
                && let Some(complaint) = watched.complaint(crashing == Some(watched.id))
                && watched.reported < Some((job.serial, complaint))
            {
                job.requester.into_iter().for_each(|requester| self.suspect(requester, complaint));
                if watched.is_clear() {
                    self.log(complaint.about(job.clone()));
                }
                watched.reported = Some((job.serial, complaint));
            }
        }
        let periods = PERIODS_SINCE_TURN.fetch_add(1, Relaxed) + 1;
        if periods == STALLED_PERIODS {
            self.log(threads[0].describe_stall());
        }
        let is_late = periods >= BUSY_PERIODS || periods > 1 && self.pulse.is_heartbeat_overdue();
        // One look sooner than it is wanted, so as to have something to compare with.
        if periods + 1 < BUSY_PERIODS && !is_late {
            self.long_turn = None;
        } else if crashing.is_none() {
            self.keep_pulse(&threads);
        }
        if periods == 1 && was_clear && threads.iter().all(Watched::is_clear) {
            self.acquit();
        }
        if crashing.is_some() {
            self.name_suspects();
            if self.lock_links().map(|mut links| links.flush_blindly()) == [true; 2] {
                last_words::note_spoken();
            }
        } else if is_late {
            self.tell_routers(NodeMessage::Busy);
        }
    }

    fn keep_pulse(&mut self, threads: &[Watched]) {
        let now = Instant::now();
        let mut latest = Scheduling::default();
        threads.iter().for_each(|watched| watched.add_to(&mut latest));
        let is_running_away =
            threads.iter().filter_map(|it| it.seen).any(|job| job.is_running_away(self.election_timeout));
        let turn = self.long_turn.get_or_insert_with(|| LongTurn::new(now, latest, self.election_timeout));
        if turn.poll_repeat(now, latest, is_running_away, self.pulse.has_uncrowded_secondaries()) {
            self.pulse.repeat(&mut lock(&self.links[0]));
        }
        let silence = turn.silence(now).div_duration_f64(self.election_timeout);
        if silence > WORRYING_SILENCE {
            self.name_suspects();
        }
        if silence > HARMLESS_SILENCE {
            self.suspects.clear();
        }
    }

    /// Once the node's thread has turned after their work ended.
    fn acquit(&mut self) {
        for Suspect { requester: Requester { id, term }, .. } in std::mem::take(&mut self.suspects) {
            self.tell_routers(NodeMessage::Acquitted { id, term });
            self.log(Box::new(|| tracing::info!("the request that was suspected has done no harm")));
        }
    }

    fn log(&self, line: LogLine) {
        if last_words::awaited_by().is_some() { line() } else { _ = self.logger.send(line) }
    }

    fn suspect(&mut self, requester @ Requester { id, term }: Requester, complaint: Complaint) {
        // A read holds up no secondary's thread, so no silence would follow.
        let is_named = complaint > Complaint::Slow || !self.pulse.is_leading();
        if is_named {
            self.tell_routers(NodeMessage::Suspect { id, term });
        }
        self.suspects.retain(|suspect| suspect.requester.id != id);
        self.suspects.push(Suspect { requester, is_named });
    }

    fn name_suspects(&mut self) {
        let unnamed = self.suspects.iter().filter(|suspect| !suspect.is_named).map(|suspect| suspect.requester);
        unnamed.for_each(|Requester { id, term }| self.tell_routers(NodeMessage::Suspect { id, term }));
        self.suspects.iter_mut().for_each(|suspect| suspect.is_named = true);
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

impl Complaint {
    fn about(self, job: Job) -> LogLine {
        let complaint = match self {
            Self::Slow => "this work is holding up the primary",
            Self::Swelling => "this work is filling the primary's memory",
            Self::Crashing => "the node is crashing in the middle of this work",
        };
        Box::new(move || tracing::warn!(work = job.kind, namespace = job.namespace(), "{complaint}"))
    }
}

impl Sighting {
    fn is_running_away(&self, election_timeout: Duration) -> bool {
        let uncounted = self.last.computed.saturating_sub(self.counted.computed);
        self.is_request && uncounted >= pulse::UNCOUNTED_IN_REQUEST_MAX
            || pulse::is_running_away(uncounted, self.last.at - self.counted.at, election_timeout)
    }
}

impl Watched {
    /// The kernel's state letter tells a thread that wants a processor (R) from one that waits for a disk (D).
    fn describe_stall(&self) -> LogLine {
        let state = self.thread.as_ref().and_then(|thread| thread.stat().ok()).map(|stat| stat.state.to_string());
        let work = self.activity.current().map(|job| job.kind);
        Box::new(move || tracing::warn!(state, work, "the node's thread has not turned for half a second"))
    }

    /// Whether, at the last look, it was not in a job that has been reported.
    fn is_clear(&self) -> bool {
        self.seen.zip(self.reported).is_none_or(|(seen, (serial, _))| seen.serial != serial)
    }

    fn usage(&self) -> Option<Usage> {
        let stat = self.thread.as_ref()?.stat().ok()?;
        Some(Usage {
            at: Instant::now(),
            processor_time: time_of(stat.utime + stat.stime),
            computed: time_of(stat.utime),
            odometer: self.odometer.read(),
            resident_bytes: stat.rss * procfs::page_size(),
        })
    }

    fn add_to(&self, total: &mut Scheduling) {
        let Some(thread) = &self.thread else { return };
        if let Ok(stat) = thread.stat() {
            total.processor_time += time_of(stat.utime + stat.stime);
            total.is_runnable |= stat.state == 'R';
        }
        if let Ok(counts) = thread.schedstat() {
            total.running += Duration::from_nanos(counts.sum_exec_runtime);
            total.queued += Duration::from_nanos(counts.run_delay);
        }
    }

    /// Notes what the job that is running has used, and returns it.
    fn follow_job(&mut self) -> Option<Job> {
        let (seen, job) = (self.seen.take(), self.activity.current()?);
        self.seen = self.usage().map(|last| match seen.filter(|seen| seen.serial == job.serial) {
            Some(seen) if seen.last.odometer == last.odometer => Sighting { last, ..seen },
            Some(seen) => Sighting { counted: last, last, ..seen },
            None => {
                Sighting { serial: job.serial, is_request: job.requester.is_some(), first: last, counted: last, last }
            }
        });
        Some(job)
    }

    fn complaint(&self, is_crashing: bool) -> Option<Complaint> {
        if is_crashing {
            return Some(Complaint::Crashing);
        }
        let Sighting { first, last: now, .. } = self.seen?;
        if now.resident_bytes >= first.resident_bytes + GROWTH_BYTES_MAX {
            return Some(Complaint::Swelling);
        }
        (now.processor_time >= first.processor_time + PROCESSOR_TIME_MAX).then_some(Complaint::Slow)
    }
}
