//! One thread of load. It owns its connections and sessions, and shares only the ledger with the others.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::sync::Notify;

use crate::job::{Clerk, Job, Operation};
use crate::record::{Details, Ending, Finished, Record};
use crate::schedule::{Alarm, Arrivals, Clock};
use crate::silence::Silences;
use waybill_client::{ClusterTime, Pool, Session, Topology};

/// One thread's part of the load.
pub(crate) struct Share {
    pub(crate) seed: u64,
    pub(crate) clients: usize,
    /// Connections to open before the run.
    pub(crate) full_pool: Option<usize>,
    /// None means flat out.
    pub(crate) writes_per_second: Option<f64>,
    pub(crate) burst: Option<Range<Duration>>,
}

/// What the threads share once the clock has started.
pub(crate) struct Stage {
    pub(crate) job: Job,
    pub(crate) clock: std::sync::OnceLock<Clock>,
    pub(crate) silences: Silences,
}

pub(crate) struct Worker {
    stage: Arc<Stage>,
    record: Arc<Mutex<Record>>,
    pool: Rc<Pool>,
    share: Share,
    /// Last in, first out, as drivers pool their sessions.
    idle: RefCell<Vec<Clerk>>,
    busy: Cell<usize>,
    became_idle: Notify,
}

const WARM_CONNECTIONS: usize = 64;
/// Arrivals closer together than this share a wake-up. The delay is charged to the operation.
const SLEEP_MIN: Duration = Duration::from_micros(100);
/// How soon a thread with nothing due notices that the run was ended early.
const SLEEP_MAX: Duration = Duration::from_millis(50);
/// How long after the end a backlog may still be started.
const GRACE: Duration = Duration::from_secs(5);

impl Worker {
    pub(crate) async fn connect(
        stage: Arc<Stage>,
        topology: Arc<Topology>,
        record: Arc<Mutex<Record>>,
        share: Share,
    ) -> Rc<Self> {
        let pool = Pool::new(topology, share.clients + WARM_CONNECTIONS);
        pool.warm(share.full_pool.unwrap_or(WARM_CONNECTIONS).min(share.clients)).await;
        Rc::new(Self {
            stage,
            record,
            pool,
            share,
            idle: RefCell::default(),
            busy: 0.into(),
            became_idle: Notify::new(),
        })
    }

    /// Waits for the clock to start. Returns a time that covers every answer that this thread was given.
    pub(crate) async fn run(self: Rc<Self>) -> anyhow::Result<ClusterTime> {
        let mut random = SmallRng::seed_from_u64(self.share.seed);
        match self.share.writes_per_second {
            Some(rate) => self.offer(rate * self.stage.job.operations_per_write(), &mut random).await?,
            None => self.run_flat_out(&mut random),
        }
        while self.busy.get() > 0 {
            self.became_idle.notified().await;
        }
        let sessions: Vec<_> = self.idle.take().into_iter().map(|clerk| clerk.session).collect();
        let latest = sessions.iter().map(Session::operation_time).max().unwrap_or_default();
        Session::end_all(sessions).await;
        Ok(latest)
    }

    fn clock(&self) -> &Clock {
        self.stage.clock.wait()
    }

    /// Starts each operation when it is due, or as soon after as a client is free.
    async fn offer(self: &Rc<Self>, per_second: f64, random: &mut SmallRng) -> anyhow::Result<()> {
        let (alarm, clock) = (Alarm::new()?, self.clock());
        let mut arrivals = Arrivals::new(per_second, self.share.burst.clone(), random.random());
        let mut last_full = Duration::ZERO;
        loop {
            let (due, operation) = (arrivals.next_due(), self.stage.job.draw_operation(random));
            while let Some(early) = due.min(clock.end()).checked_sub(clock.now()) {
                alarm.sleep(early.clamp(SLEEP_MIN, SLEEP_MAX)).await?;
            }
            if due >= clock.end() {
                return Ok(());
            }
            while self.busy.get() == self.share.clients {
                self.became_idle.notified().await;
                last_full = clock.now();
            }
            if due < last_full {
                self.record.lock().second(due).waited_for_client += 1;
            }
            if clock.now() > clock.end() + GRACE {
                self.note(operation, due, Ending::NeverStarted, Details::default());
                continue;
            }
            let (worker, mut clerk) = (self.clone(), self.hire(random));
            tokio::task::spawn_local(async move {
                worker.perform(&mut clerk, operation, due).await;
                worker.release(clerk);
            });
            // A thread that has fallen behind must still read its replies.
            tokio::task::coop::consume_budget().await;
        }
    }

    fn run_flat_out(self: &Rc<Self>, random: &mut SmallRng) {
        for _ in 0..self.share.clients {
            let (worker, mut clerk) = (self.clone(), self.hire(random));
            tokio::task::spawn_local(async move {
                let clock = worker.clock();
                while let Some(now) = Some(clock.now()).filter(|&now| now < clock.end()) {
                    let operation = worker.stage.job.draw_operation(&mut clerk.random);
                    worker.perform(&mut clerk, operation, now).await;
                }
                worker.release(clerk);
            });
        }
    }

    fn hire(&self, random: &mut SmallRng) -> Clerk {
        self.busy.update(|busy| busy + 1);
        // Drawn even when unused, so that the order of operations does not depend on the server's speed.
        let seed = random.random();
        self.idle.borrow_mut().pop().unwrap_or_else(|| self.stage.job.clerk(&self.pool, seed))
    }

    fn release(&self, clerk: Clerk) {
        self.idle.borrow_mut().push(clerk);
        self.busy.update(|busy| busy - 1);
        self.became_idle.notify_one();
    }

    async fn perform(&self, clerk: &mut Clerk, operation: Operation, due: Duration) {
        let job = &self.stage.job;
        clerk.session.begin_operation(job.timeout);
        let mut details = Details::default();
        let mut locate = |id| details.groups = job.placement.groups_of(&job.schema, [id]);
        let result = match operation {
            Operation::Update => clerk.update(job).await.map(&mut locate),
            Operation::Insert => clerk.insert(job).await.map(&mut locate),
            Operation::Read(read) => clerk.read(job, read).await,
            Operation::Move => {
                let attempted = clerk.move_pallet(job).await;
                details = attempted.details;
                attempted.result
            }
        };
        self.note(operation, due, result.map_or_else(Ending::Failed, |()| Ending::Acknowledged), details);
    }

    fn note(&self, operation: Operation, due: Duration, ending: Ending, details: Details) {
        let (at, end) = (self.clock().now(), self.clock().end());
        if matches!(ending, Ending::Acknowledged) && at < end {
            details.groups.as_slice().iter().for_each(|&group| self.stage.silences.note_write(group, at));
        }
        let mut record = self.record.lock();
        record.second(at).waited_for_connection += self.pool.take_connection_waits();
        record.add(Finished { operation, due, at, ending, details }, end);
    }
}
