//! One thread's core, and the interface by which a server or a simulator drives it.

use std::cell::{Cell, RefCell};
use std::future::Future;
use std::rc::Rc;
use std::time::Duration;

use futures::channel::oneshot;
use rand::RngCore;
use rand::rngs::SmallRng;
use rustc_hash::FxHashSet;
use waybill_document::Code;
use waybill_protocol::{
    Attempt, CollectionId, GroupId, IndexId, Instant, MemberId, NodeMessage, Now, RouterMessage, Stall, Timestamp,
    TransactionId, WallClock, Witnesses,
};

use crate::admin::expiry::EXPIRY_INTERVAL;
use crate::error::Cause;
use crate::router::Process;
use crate::routing::Loads;
use crate::runtime::{Executor, Introduction, Links, Pace, Timers, lock};
use crate::{Effect, NodeId, Permit, Result, Router, TaskId, Tenant};

const PING_INTERVAL: Duration = Duration::from_millis(250);
const HOUSEKEEPING_INTERVAL: Duration = Duration::from_secs(1);

/// One thread's core. Cheap to clone, and not `Send`.
///
/// Its driver loops: pass in what has arrived (`handle_*`, `spawn`, `cancel`), call `run`, call `drain_effects`, and
/// wait for more input or for `poll_timeout`.
#[derive(Clone)]
pub struct Worker(pub(crate) Rc<Core>, Terms);

/// What binds the work that is done through one handle.
#[derive(Clone, Default)]
struct Terms {
    permit: Option<Rc<Permit>>,
    has_quota: bool,
    may_use_reserve: bool,
}

pub(crate) struct Core {
    router: Router,
    now: Cell<Now>,
    wall_clock: RefCell<WallClock>,
    pub(crate) witnesses: RefCell<Witnesses<GroupId>>,
    executor: Executor,
    pub(crate) timers: RefCell<Timers>,
    pub(crate) links: RefCell<Links>,
    pub(crate) loads: RefCell<Loads>,
    pub(crate) inspections: RefCell<crate::admin::survey::Inspections>,
    /// The router's own sessions that no write is using, each with the last number that it used.
    pub(crate) spare_ids: RefCell<Vec<TransactionId>>,
    pub(crate) rivals: crate::write::Rivals,
    pub(crate) freshness_probes: crate::commit::FreshnessProbes,
    pub(crate) retry_limiter: crate::transaction::RetryLimiter,
    pub(crate) spacing: crate::reshape::Spacing,
    chores: RefCell<FxHashSet<Chore>>,
    random: RefCell<SmallRng>,
    pub(crate) pace: Cell<Pace>,
    ping_due: Cell<Instant>,
    /// The last eight bytes of the latest ObjectId.
    object_ids: Cell<u64>,
}

/// Background work that is worth doing only once at a time.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Chore {
    LoadGroups,
    ReadLossWatermarks,
    ReportUnseated,
    LoadClaimPlacement,
    MoveClaimReplicas,
    StoreBookmark(GroupId),
    RestateClaimReplicas(GroupId),
    ForgetDropped,
    RenewViewHolders,
    RenewCopies,
    LookForRefreshes,
    PublishExpired,
    SummarizeRestores,
    RefreshAccounts,
    RecordMembership(GroupId),
    Settle(Attempt),
    Release(GroupId, Attempt),
    BuildIndexes(CollectionId),
    SettleProvisional(CollectionId),
    RefreshRoute(CollectionId),
    Shard(CollectionId),
    ReviewGlobalIndexes(CollectionId),
    FillGlobalIndex(CollectionId, IndexId),
    StartExpiry,
    Expire(CollectionId),
    /// For the databases whose names have this hash.
    ExpireCostly(u64),
    TellLaggard(GroupId),
    TellIfDropped(GroupId, CollectionId),
}

impl Worker {
    pub(crate) fn new(router: Router, mut random: SmallRng, now: Now) -> Self {
        let first = random.next_u64();
        let mut links = Links::new(router.id(), router.config().election_wait, first);
        links.add_group(now.instant, GroupId::CATALOG, &router.config().catalog);
        let core = Core {
            router,
            now: Cell::new(now),
            wall_clock: RefCell::default(),
            witnesses: RefCell::default(),
            executor: Executor::default(),
            timers: RefCell::default(),
            links: RefCell::new(links),
            loads: RefCell::default(),
            inspections: RefCell::default(),
            spare_ids: RefCell::default(),
            rivals: Default::default(),
            freshness_probes: Default::default(),
            retry_limiter: Default::default(),
            spacing: Default::default(),
            chores: RefCell::default(),
            object_ids: Cell::new(first),
            random: RefCell::new(random),
            pace: Cell::default(),
            ping_due: Cell::new(now.instant),
        };
        Self(Rc::new(core), Terms::default())
    }

    /// The same core, for work that may write to the catalog only while this permit is current.
    pub(crate) fn under(&self, permit: Option<Permit>) -> Self {
        Self(self.0.clone(), Terms { permit: permit.map(Rc::new), ..Terms::default() })
    }

    pub(crate) fn with_quota(&self, has_quota: bool) -> Self {
        Self(self.0.clone(), Terms { has_quota, ..self.1.clone() })
    }

    /// For the steps that end a change to the catalog. A full catalog lets none begin, so they are few.
    pub(crate) fn with_reserve(&self) -> Self {
        Self(self.0.clone(), Terms { may_use_reserve: true, ..self.1.clone() })
    }

    pub(crate) fn may_use_reserve(&self) -> bool {
        self.1.may_use_reserve
    }

    pub(crate) fn has_quota(&self) -> bool {
        self.1.has_quota
    }

    pub(crate) fn permit(&self) -> Option<&Permit> {
        self.1.permit.as_deref()
    }

    pub fn handle_message(&self, now: Now, from: NodeId, message: NodeMessage) {
        self.0.now.set(now);
        self.receive(now, from, None, message);
    }

    /// `via` is the member that relayed it, if any did.
    fn receive(&self, now: Now, from: NodeId, via: Option<MemberId>, message: NodeMessage) {
        match message {
            NodeMessage::Relayed { from: member, message } => {
                if let (None, Ok(message)) = (via, NodeMessage::decode(&message)) {
                    self.receive(now, NodeId { member, ..from }, Some(from.member), message);
                }
            }
            NodeMessage::RelayIsFull(is_full) => {
                self.0.links.borrow_mut().handle_relay_fullness(now.instant, from, is_full)
            }
            NodeMessage::Busy => self.0.links.borrow_mut().handle_busy(from),
            NodeMessage::Leadership { term, primary, clock, wall, identity } => {
                let is_foreign = self.process().group_incarnations.is_foreign(from.group, identity);
                let mut links = self.0.links.borrow_mut();
                links.note_listing(from.group, self.process().group_incarnations.of(from.group));
                links.handle_introduction(now.instant, from, via, Introduction { identity, is_foreign });
                if !is_foreign {
                    if from.group == GroupId::CATALOG && identity.is_primary {
                        self.process().routes.note_catalog_term(term);
                    }
                    self.process().clock.observe(clock, now);
                    if self.process().config.follows_fastest_clock {
                        self.process().clock.follow(wall, now);
                    }
                    links.handle_leadership(now.instant, from, via, term, primary);
                }
            }
            // These come unasked, so they may be from a stranger.
            NodeMessage::Membership(_)
            | NodeMessage::Lead(_)
            | NodeMessage::Date(_)
            | NodeMessage::InDoubt(_)
            | NodeMessage::CatalogServes
                if !self.0.links.borrow().is_trusted(NodeId { member: via.unwrap_or(from.member), ..from }) => {}
            NodeMessage::InDoubt(_) if self.process().group_incarnations.of(from.group).is_none() => {}
            NodeMessage::Reply { id, clock, epoch, result } => {
                epoch.into_iter().for_each(|began| self.process().epochs.hear(began));
                self.process().clock.observe(clock, now);
                self.0.links.borrow_mut().handle_reply(now.instant, from, id, result);
            }
            NodeMessage::Queued { id, stall } => self.0.links.borrow_mut().handle_queued(now.instant, from, id, stall),
            NodeMessage::Suspect { id, term } => self.0.links.borrow_mut().handle_suspect(from, id, term),
            NodeMessage::Wounded { id, attempt, stall } => {
                // One that is stranded goes on waiting: its reruns would only be stranded in their turn.
                if stall != Stall::Stranded {
                    self.0.links.borrow_mut().handle_wound(attempt);
                }
                self.abort_wounded(from.group, id, attempt, stall);
            }
            NodeMessage::Membership(membership) => self.handle_membership(from.group, membership),
            NodeMessage::Lead(lead) => self.handle_lead(from.group, lead),
            NodeMessage::CatalogServes => self.handle_catalog_serves(),
            NodeMessage::Date(date) => {
                let mut witnesses = self.0.witnesses.borrow_mut();
                witnesses.hear(now.instant, from.group, date);
                *self.process().peer_clocks.lock().unwrap() = witnesses.peer_clocks();
            }
            NodeMessage::InDoubt(doubt) => self.handle_doubt(doubt),
            NodeMessage::StillOpen(attempts) => self.release_ended(from.group, attempts),
            NodeMessage::Report { id, report } => self.0.inspections.borrow_mut().handle_report(from, id, report),
        }
    }

    pub fn handle_link_up(&self, now: Now, node: NodeId) {
        self.0.now.set(now);
        self.0.links.borrow_mut().handle_link(now.instant, node, true);
    }

    pub fn handle_link_down(&self, now: Now, node: NodeId) {
        self.0.now.set(now);
        self.0.links.borrow_mut().handle_link(now.instant, node, false);
    }

    /// Fires the timers that are due, and runs tasks until all of them wait or have had their share.
    pub fn run(&self, now: Now) {
        self.0.now.set(now);
        // Primaries then hear of it before any write that it dates.
        let has_jumped = self.0.wall_clock.borrow_mut().has_jumped_ahead(now);
        if has_jumped && self.process().config.follows_fastest_clock || now.instant >= self.0.ping_due.get() {
            self.0.ping_due.set(now.instant + PING_INTERVAL);
            self.keep_house();
            self.keep_accounts_current();
            self.dial_new_groups();
            self.0.links.borrow_mut().ping(now.instant, self.process().pins.oldest(), self.reads_users());
            self.0.inspections.borrow_mut().review_alarms(self.0.links.borrow().is_cut_off());
        }
        self.0.links.borrow_mut().handle_timeout(now.instant);
        self.0.timers.borrow_mut().fire(now.instant);
        self.0.executor.run();
    }

    /// `apply` must not call this worker.
    pub fn drain_effects(&self, apply: impl FnMut(Effect<'_>)) {
        self.drain_effects_within(|_, _| true, apply);
    }

    /// Holds a request back while the link to its node has no room for one of so many bytes. Call it again when one has.
    pub fn drain_effects_within(&self, has_room: impl Fn(NodeId, usize) -> bool, apply: impl FnMut(Effect<'_>)) {
        let wall = if self.process().config.follows_fastest_clock { self.now().wall } else { Timestamp::ZERO };
        self.0.links.borrow_mut().drain(self.now().instant, wall, has_room, apply);
    }

    /// When `run` is next needed, if nothing arrives first.
    pub fn poll_timeout(&self) -> Option<Instant> {
        if self.0.executor.has_ready() {
            return Some(self.now().instant);
        }
        let others = [self.0.timers.borrow().next(), self.0.links.borrow().poll_timeout()];
        others.into_iter().flatten().chain([self.0.ping_due.get()]).min()
    }

    /// The task first runs in the next `run`, or in this one if a task spawned it. Ordinary wakers work, so it may
    /// await channels and combinators, provided that this thread is the one that wakes them.
    pub fn spawn(&self, task: impl Future<Output = ()> + 'static) -> TaskId {
        self.0.executor.spawn(Box::pin(task))
    }

    /// Counts the calling task's work against this tenant's share of the thread, and that of its user's database, from now on.
    pub fn work_for(&self, tenant: Tenant, database: Option<&str>) {
        self.0.executor.work_for(tenant, database);
    }

    /// Drops a task, as when its client has gone. Any future of this crate may be dropped at any point: its requests
    /// are cancelled and its open transaction is aborted, while a commit or a change to the catalog carries on.
    pub fn cancel(&self, task: TaskId) {
        self.0.executor.cancel(task);
    }

    /// Drops every task. Tasks hold their worker, so without this neither is ever freed.
    pub fn shut_down(&self) {
        self.0.executor.clear();
    }

    pub fn now(&self) -> Now {
        self.0.now.get()
    }

    /// The wall clock, for whatever may be stored. It is put forward if the groups say that it is slow.
    pub(crate) fn stamp(&self) -> Timestamp {
        let own = Some(self.0.witnesses.borrow().peer_clocks()).filter(|own| !own.is_empty());
        own.unwrap_or_else(|| *self.process().peer_clocks.lock().unwrap()).stamp(self.now())
    }

    pub fn random(&self) -> u64 {
        self.0.random.borrow_mut().next_u64()
    }

    pub fn object_id(&self) -> [u8; 12] {
        let serial = self.0.object_ids.get().wrapping_add(1);
        self.0.object_ids.set(serial);
        let mut id = [0; 12];
        id[..4].copy_from_slice(&self.stamp().seconds().to_be_bytes());
        id[4..].copy_from_slice(&serial.to_be_bytes());
        id
    }

    pub fn router(&self) -> &Router {
        &self.0.router
    }

    /// At or above every time that any finished operation saw or wrote. Read it after each command, failed or not, for
    /// both `operationTime` and `$clusterTime`.
    pub fn cluster_time(&self) -> Timestamp {
        match self.process().clock.latest() {
            Timestamp::ZERO => self.tick(),
            latest => latest,
        }
    }

    pub(crate) fn process(&self) -> &Process {
        &self.0.router.0
    }

    pub(crate) fn date(&self) -> bson::DateTime {
        crate::runtime::dating::to_date(self.stamp())
    }

    pub(crate) fn tick(&self) -> Timestamp {
        self.process().clock.tick(self.now())
    }

    /// The earliest time that a request which starts now may read or write at.
    pub(crate) fn floor(&self) -> Timestamp {
        self.process().clock.read(self.now())
    }

    /// Sends a message that may be lost.
    pub(crate) fn tell(&self, group: GroupId, message: RouterMessage) {
        self.0.links.borrow_mut().tell(group, message);
    }

    /// Runs `work` to its end, even if the caller stops waiting.
    pub(crate) async fn uninterrupted<T: 'static>(
        &self,
        work: impl Future<Output = Result<T, Cause>> + 'static,
    ) -> Result<T, Cause> {
        let (sender, receiver) = oneshot::channel();
        self.0.executor.delegate(Box::pin(async move { drop(sender.send(work.await)) }));
        receiver.await.unwrap_or_else(|_| Err(Cause::new(Code::Interrupted, "the router is shutting down")))
    }

    /// Does nothing if this worker is at that chore already. Whatever prompted a chore that fails prompts it again.
    pub(crate) fn start_chore(&self, chore: Chore, work: impl AsyncFnOnce(&Worker) -> Result<(), Cause> + 'static) {
        if self.0.chores.borrow_mut().insert(chore) {
            let worker = self.under(None);
            self.spawn(async move {
                if let Err(cause) = work(&worker).await {
                    tracing::debug!(%cause, "background work failed");
                }
                worker.0.chores.borrow_mut().remove(&chore);
            });
        }
    }

    fn keep_house(&self) {
        let (process, now) = (self.process(), self.now().instant);
        {
            let mut due = lock(&process.housekeeping_due);
            if now < *due {
                return;
            }
            *due = now + HOUSEKEEPING_INTERVAL;
        }
        process.clock.age_leads(self.now());
        self.abort_shut_out();
        self.expire_sessions();
        self.forget_dropped_if_due();
        self.publish_expired_if_due();
        self.renew_copies_if_due();
        self.spread_primaries();
        self.tend_claim_replicas();
        self.report_unseated_if_any();
        self.renew_view_holders_if_due();
        process.cursors.expire(now, &process.config, &process.kept_sessions);
        self.look_for_refreshes_if_due();
        process.shares.forget_unused();
        let mut expiry_due = lock(&process.expiry_due);
        if now >= *expiry_due {
            *expiry_due = now + EXPIRY_INTERVAL;
            self.start_chore(Chore::StartExpiry, async |worker| worker.start_expiry().await);
        }
        self.start_chore(Chore::SummarizeRestores, async |worker| worker.summarize_restores().await);
        // A group asks any router to settle its transactions, so every router must come to know every group.
        self.start_chore(Chore::LoadGroups, async |worker| {
            worker.load_groups().await?;
            worker.read_loss_watermarks_ahead();
            Ok(())
        });
    }
}
