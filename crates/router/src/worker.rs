//! One thread's core, and the interface by which a server or a simulator drives it.

use std::time::Duration;

use waybill_protocol::{GroupId, Instant, MemberId, NodeMessage, Now, Stall};

use crate::admin::Admin;
use crate::ddl::{Ddl, IndexManager};
use crate::reshape::Balancer;
use crate::router::Router;
use crate::routing::Routing;
use crate::runtime::{Driver, Effect, Introduction, NodeId, Runtime, TaskId};
use crate::state::Core;

/// One thread's core. Cheap to clone, and not `Send`.
///
/// Its driver loops: pass in what has arrived (`handle_*`, `spawn`, `cancel`), call `run`, call `drain_effects`, and
/// wait for more input or for `poll_timeout`.
///
/// It derefs to the last handle, and so has the public methods of all of them.
#[derive(Clone)]
pub struct Worker(Admin);

impl std::ops::Deref for Worker {
    type Target = Admin;

    fn deref(&self) -> &Admin {
        &self.0
    }
}

impl Worker {
    pub(crate) fn new(router: Router, now: Now) -> Self {
        let worker = Self(Admin::of(&Routing::new(Runtime::new(Core::new(router, now)))));
        if let Some(period) = worker.config().balancer_period.filter(|_| worker.driver().is_first()) {
            worker.spawn(Balancer::of(&worker).run_balancer(period));
            worker.spawn(IndexManager::run(Ddl::of(&worker), period));
        }
        worker
    }

    pub fn router(&self) -> &Router {
        &self.core().router
    }

    pub fn handle_message(&self, now: Now, from: NodeId, message: NodeMessage) {
        self.driver().set_now(now);
        self.receive(now, from, None, message);
    }

    /// `via` is the member that relayed it, if any did.
    fn receive(&self, now: Now, from: NodeId, via: Option<MemberId>, message: NodeMessage) {
        let nearest = NodeId { member: via.unwrap_or(from.member), ..from };
        match message {
            NodeMessage::Relayed { from: member, message } => {
                if let (None, Ok(message)) = (via, NodeMessage::decode(&message)) {
                    self.receive(now, NodeId { member, ..from }, Some(from.member), message);
                }
            }
            NodeMessage::RelayIsFull(is_full) => {
                self.driver().links().handle_relay_fullness(now.instant, from, is_full)
            }
            NodeMessage::Busy => self.driver().links().handle_busy(from),
            NodeMessage::Leadership { term, primary, clock, wall, identity } => {
                let is_foreign = self.group_incarnations().is_foreign(from.group, identity);
                let driver = self.driver();
                let mut links = driver.links();
                links.note_listing(from.group, self.group_incarnations().of(from.group));
                links.handle_introduction(now.instant, from, via, Introduction { identity, is_foreign });
                if via.is_none() {
                    links.note_term(from, term);
                }
                links.require_vintage(now.instant, from.group, self.vintage_of(from.group));
                if !is_foreign && !links.is_outdated(nearest) {
                    if from.group == GroupId::CATALOG && identity.is_primary {
                        self.routes().note_catalog_term(term);
                    }
                    self.observe_time(clock);
                    driver.follow(wall);
                    links.handle_leadership(now.instant, from, via, term, primary);
                    drop(links);
                    self.reconcile_if_vouched(from.group, driver.is_first());
                }
            }
            // These come unasked, so they may be from a stranger.
            NodeMessage::Membership(_)
            | NodeMessage::Lead(_)
            | NodeMessage::Date(_)
            | NodeMessage::InDoubt(_)
            | NodeMessage::CatalogServes
                if !self.driver().links().is_trusted(nearest) => {}
            NodeMessage::Lead(_) | NodeMessage::Date(_) | NodeMessage::InDoubt(_)
                if self.driver().links().is_outdated(nearest) => {}
            NodeMessage::InDoubt(_) if self.group_incarnations().of(from.group).is_none() => {}
            NodeMessage::Reply { id, clock, epoch, result, effort } => {
                epoch.into_iter().for_each(|began| self.recovery().hear_of_epoch(began));
                self.observe_time(clock);
                self.driver().links().handle_reply(now.instant, from, id, result, effort);
            }
            NodeMessage::Queued { id, stall } => self.driver().links().handle_queued(now.instant, from, id, stall),
            NodeMessage::Timing { id, held_micros, backlog_micros } => {
                let [held, backlog] = [held_micros, backlog_micros].map(|micros| Duration::from_micros(micros.into()));
                self.driver().handle_timing(from, id, held, backlog)
            }
            NodeMessage::Window { .. } => {}
            NodeMessage::DecisionAwaited => self.driver().links().handle_decision_awaited(now.instant, from),
            NodeMessage::Suspect { id, term } => self.driver().links().handle_suspect(from, id, term),
            NodeMessage::Acquitted { id, term } => self.driver().links().handle_acquittal(from, id, term),
            NodeMessage::Wounded { id, attempt, stall } => {
                // One that is stranded goes on waiting: its reruns would only be stranded in their turn.
                if stall != Stall::Stranded {
                    self.driver().links().handle_wound(attempt);
                }
                self.abort_wounded(from.group, id, attempt, stall);
            }
            NodeMessage::Membership(membership) => {
                if via.is_none()
                    && let Some((founding, vintage)) = self.driver().links().note_membership(from, membership.version())
                {
                    self.note_vintage(from.group, founding, vintage);
                }
                self.handle_membership(from.group, membership);
                if from.group == GroupId::CATALOG {
                    self.spread_catalog_vintage();
                }
            }
            // It names its catalog, so even a stranger's does no harm.
            NodeMessage::CatalogVintage(kept) => {
                if via.is_none() {
                    self.driver().links().note_catalog_vintage(from, kept);
                }
                self.note_vintage(GroupId::CATALOG, kept.group_incarnation, kept.vintage);
                self.require_vintage(GroupId::CATALOG, self.vintage_of(GroupId::CATALOG));
            }
            NodeMessage::Lead(lead) => self.handle_lead(from.group, lead),
            NodeMessage::CatalogServes => self.handle_catalog_serves(),
            NodeMessage::Date(date) => self.driver().handle_date(from.group, date),
            NodeMessage::InDoubt(doubt) => self.handle_doubt(doubt),
            NodeMessage::StillOpen(attempts) => self.release_ended(from.group, attempts),
            NodeMessage::Configuration { id, configuration } => {
                self.driver().handle_configuration(from, id, configuration)
            }
            NodeMessage::BackupPage { id, page } => self.driver().links().handle_secondary_page(from, id, page),
            NodeMessage::Report { id, report } => self.driver().handle_report(from, id, report),
        }
    }

    pub fn handle_link_up(&self, now: Now, node: NodeId) {
        self.driver().set_now(now);
        self.driver().handle_link(node, true);
    }

    pub fn handle_link_down(&self, now: Now, node: NodeId) {
        self.driver().set_now(now);
        self.driver().handle_link(node, false);
    }

    /// Fires the timers that are due, and runs tasks until all of them wait or have had their share.
    pub fn run(&self, now: Now) {
        let driver = self.driver();
        driver.set_now(now);
        if driver.is_ping_due() {
            if driver.begin_housekeeping() {
                self.keep_house();
            }
            self.keep_logins_current();
            self.keep_accounts_current();
            self.learn_cluster_version();
            self.dial_new_groups();
            driver.ping(self.pins().oldest(), self.reads_users());
        }
        driver.run();
    }

    /// `apply` must not call this worker.
    pub fn drain_effects(&self, apply: impl FnMut(Effect<'_>)) {
        self.drain_effects_within(|_, _| true, apply);
    }

    /// Holds a request back while the link to its node has no room for one of so many bytes. Call it again when one has.
    pub fn drain_effects_within(&self, has_room: impl Fn(NodeId, usize) -> bool, apply: impl FnMut(Effect<'_>)) {
        self.driver().drain(has_room, apply);
    }

    /// Tells the gate how long the thread took from one wait to the next. Without this, it never finds the thread full.
    pub fn note_turn(&self, took: Duration) {
        self.driver().note_turn(took);
    }

    /// When `run` is next needed, if nothing arrives first.
    pub fn poll_timeout(&self) -> Option<Instant> {
        self.driver().poll_timeout()
    }

    /// Drops a task, as when its client has gone. Any future of this crate may be dropped at any point: its requests
    /// are cancelled and its open transaction is aborted, while a commit or a change to the catalog carries on.
    pub fn cancel(&self, task: TaskId) {
        self.driver().cancel(task);
    }

    /// Drops every task. Tasks hold their worker, so without this neither is ever freed.
    pub fn shut_down(&self) {
        self.driver().shut_down();
    }

    fn driver(&self) -> Driver<'_> {
        Driver(self)
    }

    fn keep_house(&self) {
        self.abort_shut_out();
        self.report_aborts_at_risk();
        self.expire_sessions();
        self.forget_dropped_if_due();
        self.publish_expired_if_due();
        self.renew_copies_if_due();
        self.adopt_late_removal_if_any();
        self.spread_primaries();
        self.tend_claim_replicas();
        self.recovery().resume_reports();
        self.renew_view_holders_if_due();
        self.expire_cursors();
        self.look_for_refreshes_if_due();
        self.forget_unused_shares();
        self.start_expiry_if_due();
        self.keep_summary_current();
        self.keep_groups_current();
    }
}
