//! Routers and groups in one thread. A group is a shard on a store, whose entries commit as soon as they are made.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use waybill_document::WorkMeter;
use waybill_protocol::*;
use waybill_router::{Config, Effect, NodeId, Router, TaskId, Worker};
use waybill_shard::{Shard, ShardConfig, ShardStatus};
use waybill_storage::{MemoryStore, Scan, Store, Table};

use crate::client::Client;
use crate::jitter::{Held, Jitter};

pub(crate) const ROUTERS: usize = 3;
const MEMBER: MemberId = MemberId(1);
pub(crate) const SESSION_TIMEOUT: Duration = Duration::from_secs(40);
const STEP: Duration = Duration::from_millis(1);

type Loss = Box<dyn FnMut(GroupId, &Request) -> Lose>;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Lose {
    Nothing,
    Request,
    Reply,
    /// The group says that it is overloaded.
    ToOverload,
}

pub(crate) struct Cluster {
    now: Now,
    groups: BTreeMap<GroupId, Group>,
    /// A dead one is `None`.
    workers: Vec<Option<Worker>>,
    /// Each router's at every group: its place, and `ROUTERS` more for each restart.
    links: [LinkId; ROUTERS],
    configs: Vec<Config>,
    pub(crate) jitter: Jitter,
    /// For the primaries that are elected from now on. It is small, so that a few dozen documents take several pages.
    pub(crate) rows_per_turn: u32,
    /// This too is for the primaries that are elected from now on.
    pub(crate) outcome_log_rows: u64,
    /// A router that does nothing, and finds its replies waiting when it goes on.
    pub(crate) paused: Option<usize>,
    /// All the routers but this one are paused.
    pub(crate) awake: Option<usize>,
    /// The answers to this router's pings of this group are lost, as a relay might lose them.
    pub(crate) unanswered: Option<(usize, GroupId)>,
    /// A primary that is in one long turn, and sends nothing until that ends.
    pub(crate) busy: Option<GroupId>,
    /// All that these groups say reaches the routers so much later.
    pub(crate) lags: BTreeMap<GroupId, Duration>,
    /// What these groups say of their members, after each answer to a ping.
    pub(crate) memberships: BTreeMap<GroupId, waybill_protocol::Membership>,
    /// What each group's node keeps of the catalog's.
    pub(crate) catalog_vintages: BTreeMap<GroupId, CatalogVintage>,
    /// Each with when it arrives, and at which router.
    lagging: Vec<(Instant, usize, GroupId, NodeMessage)>,
    /// Every link lacks room for a request of this size.
    pub(crate) no_room_from: usize,
    loss: Loss,
    doomed_replies: Vec<(usize, RequestId)>,
    /// Every request delivered to a group other than the catalog.
    pub(crate) requests: Vec<(GroupId, Request)>,
    /// Those that were riders, to any group.
    pub(crate) riders: Vec<(GroupId, Request)>,
    /// By the last ping of any router.
    pub(crate) reaches_catalog: bool,
    /// The most that any router has asked of the query engine without giving its thread back.
    pub(crate) unbroken_work: usize,
    /// What every member reports. A cluster whose first group is added with an older one is not finalised.
    pub(crate) members_format: u32,
    /// No majority confirms this group's primary any more, but it has not heard so.
    pub(crate) deposed: Option<GroupId>,
}

struct Group {
    group_incarnation: GroupIncarnation,
    store: MemoryStore,
    /// Absent during an election.
    shard: Option<Shard>,
    term: Term,
    lead: Duration,
    /// The others are stand-ins, which always say that the first leads.
    members: u64,
}

pub(crate) struct Pending<T> {
    pub(crate) task: TaskId,
    output: Rc<RefCell<Option<T>>>,
}

impl<T> Pending<T> {
    pub(crate) fn is_done(&self) -> bool {
        self.output.borrow().is_some()
    }
}

impl Cluster {
    /// With three routers.
    pub(crate) fn new(groups: u32) -> Self {
        Self::with_balancer(groups, None)
    }

    pub(crate) fn with_balancer(groups: u32, balancer_period: Option<Duration>) -> Self {
        Self::configured(groups, |config| Config { balancer_period, ..config })
    }

    pub(crate) fn configured(groups: u32, change: impl Fn(Config) -> Config) -> Self {
        let mut cluster = Self {
            now: Now { instant: Instant::default(), wall: Timestamp::new(1_000_000, 0) },
            groups: BTreeMap::new(),
            workers: Vec::new(),
            links: [0, 1, 2].map(LinkId),
            configs: Vec::new(),
            jitter: Jitter::default(),
            rows_per_turn: 40,
            outcome_log_rows: ShardConfig::default().outcome_log_rows,
            paused: None,
            awake: None,
            unanswered: None,
            no_room_from: usize::MAX,
            busy: None,
            lags: BTreeMap::new(),
            memberships: BTreeMap::new(),
            catalog_vintages: BTreeMap::new(),
            lagging: Vec::new(),
            loss: Box::new(|_, _| Lose::Nothing),
            doomed_replies: Vec::new(),
            requests: Vec::new(),
            riders: Vec::new(),
            reaches_catalog: false,
            unbroken_work: 0,
            members_format: NEWEST_FORMAT,
            deposed: None,
        };
        cluster.start_group(GroupId::CATALOG);
        for seed in 0..3 {
            let config = Config {
                test_commands: true,
                location_hints_from_groups: 3,
                resources: waybill_document::Resources::new(1 << 30, 50_000, None),
                sessions_ample: 100,
                documents_per_fill_step: 100,
                retry_window: SESSION_TIMEOUT,
                ..Config::new(vec!["catalog".into()])
            };
            let config = change(config);
            cluster.configs.push(config.clone());
            cluster.workers.push(Some(Router::new(config, seed).worker(cluster.now)));
        }
        (0..groups).for_each(|group| cluster.add_group(group));
        cluster.pass(1500);
        cluster
    }

    pub(crate) fn add_group(&mut self, group: u32) {
        self.add_group_of(group, 1);
    }

    pub(crate) fn add_group_of(&mut self, group: u32, members: u64) {
        self.start_group(GroupId(group));
        self.groups.get_mut(&GroupId(group)).unwrap().members = members;
        let name = format!("g{group}");
        let addresses = [name.clone()].into_iter().chain((1..members).map(|it| format!("{name}-{it}"))).collect();
        self.run(0, async move |client| client.begin().await?.ddl().add_group(&name, addresses).await).unwrap();
    }

    /// Its nodes are wiped and started as a new group, at the same addresses.
    pub(crate) fn form_again(&mut self, id: GroupId) {
        self.workers.iter().flatten().for_each(|worker| worker.handle_link_down(self.now, node(id)));
        self.lagging.retain(|(_, _, from, _)| *from != id);
        self.start_group(id);
        self.workers.iter().flatten().for_each(|worker| worker.handle_link_up(self.now, node(id)));
    }

    /// As `form_again`, but its old disks are kept. Gives what starts its nodes on those again.
    pub(crate) fn form_again_by_mistake(&mut self, id: GroupId) -> impl FnOnce(&mut Self) + use<> {
        let Group { group_incarnation, term, .. } = self.groups[&id];
        let store = self.store_of(id);
        self.form_again(id);
        move |cluster| {
            cluster.workers.iter().flatten().for_each(|worker| worker.handle_link_down(cluster.now, node(id)));
            cluster
                .groups
                .insert(id, Group { group_incarnation, store, shard: None, term, lead: Duration::ZERO, members: 1 });
            cluster.elect(id);
            cluster.workers.iter().flatten().for_each(|worker| worker.handle_link_up(cluster.now, node(id)));
        }
    }

    pub(crate) fn identity(&self, id: GroupId) -> Identity {
        self.groups[&id].identity()
    }

    pub(crate) fn start_group(&mut self, id: GroupId) {
        let group_incarnation =
            GroupIncarnation(self.groups.values().map(|group| group.group_incarnation.0 + 1).max().unwrap_or(0));
        let group = Group {
            group_incarnation,
            store: MemoryStore::default(),
            shard: None,
            term: Term(0),
            lead: Duration::ZERO,
            members: 1,
        };
        self.groups.insert(id, group);
        self.elect(id);
    }

    /// As if an operator had vouched for disks from before the group was added.
    pub(crate) fn forget_everything(&mut self, id: GroupId) {
        self.groups.get_mut(&id).unwrap().store = MemoryStore::default();
        self.elect(id);
    }

    pub(crate) fn store_of(&self, id: GroupId) -> MemoryStore {
        self.groups[&id].store.clone()
    }

    /// Changes a document of the catalog, to make it as an earlier format left it.
    pub(crate) fn change_catalog(&mut self, collection: waybill_catalog::SystemCollection, change: Change) {
        let write = Write {
            collection: collection.route().reference(GroupId::CATALOG),
            scope: WriteScope::Alone { id: crate::client::id(9), floor: Timestamp::ZERO },
            statements: vec![Statement { number: 0, change, digest: None }],
            ordered: true,
            unvalidated: false,
            may_use_reserve: false,
            posted: Vec::new(),
        };
        self.deliver_again(GroupId::CATALOG, write.into());
    }

    /// Stores a row as an earlier format left it. The primary must not have that key in memory.
    pub(crate) fn put_record(&mut self, id: GroupId, key: &[u8], value: &[u8]) {
        let mut batch = waybill_storage::Batch::default();
        batch.push(waybill_storage::Mutation::Put { table: waybill_storage::Table::Records, key, value });
        self.apply(id, batch);
    }

    pub(crate) fn apply(&mut self, id: GroupId, batch: waybill_storage::Batch) {
        self.groups.get_mut(&id).unwrap().store.apply_entry(&batch.into_entry()).unwrap();
    }

    /// It is for a cluster whose routers were configured with an older format.
    pub(crate) fn upgrade_routers(&mut self) {
        for router in 0..ROUTERS {
            self.configs[router].newest_format = NEWEST_FORMAT;
            self.restart_router(router);
        }
        self.pass(1500);
    }

    /// Its terms leap to the wall clock, in microseconds.
    pub(crate) fn vouch_for(&mut self, id: GroupId, old: MemoryStore) {
        let group = self.groups.get_mut(&id).unwrap();
        (group.store, group.term) = (old, Term(self.now.wall.to_unix().as_micros() as u64));
        self.elect(id);
    }

    /// As if old machines had elected among themselves, with no operator.
    pub(crate) fn fork(&mut self, id: GroupId, old: MemoryStore) {
        self.groups.get_mut(&id).unwrap().store = old;
        self.elect(id);
    }

    /// No router hears of the new term before its next ping, as when a secondary relays for it and the news is lost.
    pub(crate) fn vouch_unannounced(&mut self, id: GroupId, old: MemoryStore) {
        let workers = std::mem::take(&mut self.workers);
        self.vouch_for(id, old);
        self.workers = workers;
    }

    /// The primary falls silent, and all that it held in memory is lost.
    pub(crate) fn lose_primary(&mut self, id: GroupId) {
        self.groups.get_mut(&id).unwrap().shard = None;
    }

    pub(crate) fn drop_link(&mut self, router: usize, id: GroupId) {
        self.worker(router).handle_link_down(self.now, node(id));
    }

    pub(crate) fn mend_link(&mut self, router: usize, id: GroupId) {
        self.worker(router).handle_link_up(self.now, node(id));
    }

    pub(crate) fn elect(&mut self, id: GroupId) {
        self.elect_with_turns_of(id, self.rows_per_turn);
    }

    pub(crate) fn elect_with_turns_of(&mut self, id: GroupId, rows_per_turn: u32) {
        let group = self.groups.get_mut(&id).unwrap();
        group.term.0 += 1;
        let (session_timeout, required_format) = (SESSION_TIMEOUT, NEWEST_FORMAT);
        let outcome_log_rows = self.outcome_log_rows;
        let config =
            ShardConfig { rows_per_turn, outcome_log_rows, session_timeout, required_format, ..ShardConfig::default() };
        group.shard = Some(Shard::open(&group.store, config, id, group.term, group.local(self.now)).unwrap());
        for worker in self.workers.iter().flatten() {
            worker.handle_message(self.now, node(id), group.leadership());
        }
    }

    pub(crate) fn set_clock_ahead(&mut self, id: GroupId, lead: Duration) {
        self.groups.get_mut(&id).unwrap().lead = lead;
    }

    /// Every router hears that group's primary give a date this far ahead. Returns the true one.
    pub(crate) fn tell_date(&mut self, id: GroupId, lead: Duration) -> Timestamp {
        for worker in self.workers.iter().flatten() {
            worker.handle_message(self.now, node(id), NodeMessage::Date(self.now.wall.after(lead)));
        }
        self.now.wall
    }

    pub(crate) fn set_disk_full(&mut self, id: GroupId, full: bool) {
        self.groups.get_mut(&id).unwrap().shard.as_mut().unwrap().set_disk_full(full);
    }

    /// Until its next election.
    pub(crate) fn leave_a_member_behind(&mut self, id: GroupId) {
        self.groups.get_mut(&id).unwrap().shard.as_mut().unwrap().set_level_at(Instant::default());
    }

    pub(crate) fn set_room(&mut self, id: GroupId, bytes: u64) {
        self.groups.get_mut(&id).unwrap().shard.as_mut().unwrap().set_room(bytes);
    }

    pub(crate) fn set_spare(&mut self, id: GroupId, bytes: u64) {
        self.groups.get_mut(&id).unwrap().shard.as_mut().unwrap().set_spare(bytes);
    }

    /// Not even in the reserve.
    pub(crate) fn set_no_room(&mut self, id: GroupId) {
        self.set_room(id, 0);
        self.groups.get_mut(&id).unwrap().shard.as_mut().unwrap().set_room_for_claim_results(0);
    }

    pub(crate) fn begin_handover(&mut self, id: GroupId) {
        self.groups.get_mut(&id).unwrap().shard.as_mut().unwrap().set_draining(true);
    }

    pub(crate) fn kill_router(&mut self, router: usize) {
        self.workers[router].take().unwrap().shut_down();
    }

    pub(crate) fn restart_router(&mut self, router: usize) {
        self.kill_router(router);
        for group in self.groups.values_mut() {
            let now = group.local(self.now);
            if let Some(shard) = &mut group.shard {
                shard.handle_link_closed(&group.store, now, self.links[router]).unwrap();
            }
        }
        self.links[router].0 += ROUTERS as u64;
        self.workers[router] = Some(Router::new(self.configs[router].clone(), self.links[router].0).worker(self.now));
    }

    pub(crate) fn restart_router_with(&mut self, router: usize, change: impl FnOnce(&mut Config)) {
        change(&mut self.configs[router]);
        self.restart_router(router);
    }

    pub(crate) fn instant(&self) -> Instant {
        self.now.instant
    }

    pub(crate) fn lose(&mut self, loss: impl FnMut(GroupId, &Request) -> Lose + 'static) {
        self.loss = Box::new(loss);
    }

    pub(crate) fn heal(&mut self) {
        self.lose(|_, _| Lose::Nothing);
    }

    pub(crate) fn worker(&self, router: usize) -> &Worker {
        self.workers[router].as_ref().unwrap()
    }

    /// How many rows of one kind a group has.
    pub(crate) fn rows(&self, id: GroupId, table: Table, prefix: &[u8]) -> usize {
        let end = [prefix, &[0xFF; 64]].concat();
        let store = &self.groups[&id].store;
        let mut rows = store.scan(Scan { table, start: prefix, end: &end, reverse: false, one_document: false });
        std::iter::from_fn(|| rows.advance().unwrap().then_some(())).count()
    }

    /// However many versions each has.
    pub(crate) fn documents(&self, id: GroupId) -> usize {
        let scan = Scan { table: Table::Documents, start: &[], end: &[0xFF; 64], reverse: false, one_document: false };
        let (mut rows, mut keys) = (self.groups[&id].store.scan(scan), std::collections::BTreeSet::new());
        while rows.advance().unwrap() {
            keys.extend(waybill_storage::split_version(rows.key()).map(|(document, ..)| document.to_vec()));
        }
        keys.len()
    }

    pub(crate) fn statuses(&self) -> impl Iterator<Item = ShardStatus> {
        self.groups.values().filter_map(|group| Some(group.shard.as_ref()?.status()))
    }

    /// Whether no group holds anything of any transaction.
    pub(crate) fn is_quiet(&self) -> bool {
        self.statuses().all(|status| status.open + status.prepared + status.outcomes + status.waiting == 0)
    }

    pub(crate) fn start<T: 'static>(
        &mut self,
        router: usize,
        work: impl AsyncFnOnce(Client) -> T + 'static,
    ) -> Pending<T> {
        let output = Rc::new(RefCell::new(None));
        let (slot, client) = (output.clone(), Client::new(self.worker(router).clone()));
        let task = self.worker(router).spawn(async move {
            let result = work(client).await;
            *slot.borrow_mut() = Some(result);
        });
        Pending { task, output }
    }

    pub(crate) fn finish<T>(&mut self, pending: Pending<T>) -> T {
        self.pass_until(|_| pending.is_done());
        pending.output.take().unwrap()
    }

    pub(crate) fn run<T: 'static>(&mut self, router: usize, work: impl AsyncFnOnce(Client) -> T + 'static) -> T {
        let pending = self.start(router, work);
        self.finish(pending)
    }

    #[track_caller]
    pub(crate) fn pass_until(&mut self, done: impl Fn(&Self) -> bool) {
        let deadline = self.now.instant + Duration::from_secs(100);
        while !done(self) {
            assert!(self.now.instant < deadline, "still waiting after 100 seconds");
            self.pass(1);
        }
    }

    /// A copy of a request that the network held up. Its reply goes to nobody.
    pub(crate) fn deliver_again(&mut self, to: GroupId, request: Request) {
        let (id, group) = (RequestId(u64::MAX), self.groups.get_mut(&to).unwrap());
        self.doomed_replies.push((0, id));
        let (now, message) = (group.local(self.now), RouterMessage::Request { id, request });
        group.shard.as_mut().unwrap().handle_message(&group.store, now, LinkId(0), message).unwrap();
        self.pass(1);
    }

    /// A round trip takes one millisecond.
    pub(crate) fn pass(&mut self, milliseconds: u64) {
        for _ in 0..milliseconds {
            self.now = Now { instant: self.now.instant + STEP, wall: self.now.wall.after(STEP) };
            (0..self.workers.len()).for_each(|router| self.run_router(router));
            self.deliver_held();
            self.run_groups();
        }
    }

    fn run_router(&mut self, router: usize) {
        let is_awake = self.paused != Some(router) && self.awake.is_none_or(|awake| awake == router);
        let Some(worker) = self.workers[router].clone().filter(|_| is_awake) else { return };
        let (mut dialled, mut sent) = (Vec::new(), Vec::new());
        let meter = WorkMeter::start();
        worker.run(self.now);
        self.unbroken_work = self.unbroken_work.max(meter.read());
        let has_room = |_, bytes| bytes < self.no_room_from;
        worker.drain_effects_within(has_room, |effect| match effect {
            Effect::Dial { group, .. } => dialled.push(group),
            Effect::HangUp { .. } => {}
            Effect::Send { to, message, .. } => sent.push((to, message.clone())),
        });
        for group in dialled.into_iter().filter(|group| self.groups.contains_key(group)) {
            for member in (1..=self.groups[&group].members).map(MemberId) {
                worker.handle_link_up(self.now, NodeId { group, member });
            }
        }
        for (addressee, message) in sent {
            let to = addressee.group;
            let group = self.groups.get_mut(&to).unwrap();
            let (now, leadership) = (group.local(self.now), group.leadership());
            if let RouterMessage::Inspect { id, .. } = message {
                let format = i64::from(self.members_format);
                let report =
                    bson::rawdoc! { "required_format": format, "newest_format": format, "routers_format": format };
                worker.handle_message(
                    self.now,
                    if group.members > 1 { addressee } else { node(to) },
                    NodeMessage::Report { id, report: report.into_bytes().into() },
                );
            }
            if group.members > 1 && addressee.member != MEMBER {
                group
                    .answer_as_secondary(&message)
                    .into_iter()
                    .for_each(|it| worker.handle_message(self.now, addressee, it));
                continue;
            }
            let Some(shard) = &mut group.shard else { continue };
            let unwrapped = as_request(&message);
            match unwrapped.as_ref().unwrap_or(&message) {
                RouterMessage::CatalogVintage(told) if told.is_news_to(self.catalog_vintages.get(&to).copied()) => {
                    self.catalog_vintages.insert(to, *told);
                }
                RouterMessage::Ping { reaches_catalog, .. } => {
                    if let Some(&kept) = self.catalog_vintages.get(&to) {
                        let due = self.now.instant + self.lags.get(&to).copied().unwrap_or_default();
                        match self.lags.contains_key(&to) {
                            true => self.lagging.push((due, router, to, NodeMessage::CatalogVintage(kept))),
                            false => worker.handle_message(self.now, node(to), NodeMessage::CatalogVintage(kept)),
                        }
                    }
                    self.reaches_catalog = *reaches_catalog;
                    match self.lags.get(&to) {
                        _ if self.unanswered == Some((router, to)) => {}
                        Some(&lag) => self.lagging.push((self.now.instant + lag, router, to, leadership)),
                        None => worker.handle_message(self.now, node(to), leadership),
                    }
                    if let Some(membership) = self.memberships.get(&to) {
                        worker.handle_message(self.now, node(to), NodeMessage::Membership(membership.clone()));
                    }
                }
                RouterMessage::Request { id, request } => {
                    match (self.loss)(to, request) {
                        Lose::Request => continue,
                        Lose::Reply | Lose::ToOverload if is_unanswered(&message) => {}
                        Lose::Reply => self.doomed_replies.push((router, *id)),
                        Lose::ToOverload => {
                            let (id, result) = (*id, Err(Failure::Overloaded));
                            let refusal = NodeMessage::Reply {
                                id,
                                clock: Timestamp::ZERO,
                                epoch: None,
                                result,
                                effort: Default::default(),
                            };
                            self.lagging.push((self.now.instant, router, to, refusal));
                            continue;
                        }
                        Lose::Nothing => {}
                    }
                    self.riders.extend(unwrapped.is_some().then(|| (to, request.clone())));
                    self.requests.extend((to != GroupId::CATALOG).then(|| (to, request.clone())));
                }
                _ => {}
            }
            let link = self.links[router];
            if let Some(message) = self.jitter.carry_request(now.instant, (link, to, group.term), message) {
                shard.handle_message(&group.store, now, link, message).unwrap();
            }
        }
    }

    fn deliver_held(&mut self) {
        for held in self.jitter.take_due(self.now.instant) {
            match held {
                Held::Request { link, to, term, message } => {
                    let group = self.groups.get_mut(&to).unwrap();
                    let now = group.local(self.now);
                    if let Some(shard) = group.shard.as_mut().filter(|_| term.is_none_or(|term| term == group.term)) {
                        shard.handle_message(&group.store, now, link, message).unwrap();
                    }
                }
                Held::Reply { link, from, message } => {
                    if let Some(router) = self.links.iter().position(|it| *it == link) {
                        self.worker(router).handle_message(self.now, node(from), message);
                    }
                }
            }
        }
    }

    fn run_groups(&mut self) {
        for (&from, group) in self.groups.iter_mut().filter(|(id, _)| self.busy != Some(**id)) {
            let now = group.local(self.now);
            let Some(shard) = &mut group.shard else { continue };
            shard.handle_timeout(&group.store, now).unwrap();
            while let Some((number, entry)) = shard.take_entry(now) {
                group.store.apply_entry(&entry).unwrap();
                shard.handle_committed(number);
                shard.handle_applied(number);
            }
            if let Some(round) = shard.take_confirmation().filter(|_| self.deposed != Some(from)) {
                shard.handle_confirmed(round);
            }
            while let Some((link, mut message)) = shard.poll_message() {
                if let NodeMessage::Reply { result: Ok(Reply::Page(page)), .. } = &mut message {
                    page.configuration = (group.members > 1).then_some(Configuration(group.term.0));
                }
                let Some(router) = self.links.iter().position(|it| *it == link) else { continue };
                if let NodeMessage::Reply { id, .. } = &message
                    && let Some(place) = self.doomed_replies.iter().position(|doomed| *doomed == (router, *id))
                {
                    self.doomed_replies.swap_remove(place);
                } else if let Some(&lag) = self.lags.get(&from) {
                    self.lagging.push((self.now.instant + lag, router, from, message));
                } else if let Some(worker) = &self.workers[router]
                    && let Some(message) = self.jitter.carry_reply(now.instant, (link, from), message)
                {
                    worker.handle_message(self.now, node(from), message);
                }
            }
        }
        for (_, router, from, message) in self.lagging.extract_if(.., |(due, ..)| *due <= self.now.instant) {
            if let Some(worker) = &self.workers[router] {
                worker.handle_message(self.now, node(from), message);
            }
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.workers.iter().flatten().for_each(Worker::shut_down);
    }
}

impl Group {
    fn local(&self, now: Now) -> Now {
        Now { wall: now.wall.after(self.lead), ..now }
    }

    fn leadership(&self) -> NodeMessage {
        NodeMessage::Leadership {
            term: self.term,
            primary: Some(MEMBER),
            clock: Timestamp::ZERO,
            wall: Timestamp::ZERO,
            identity: self.identity(),
        }
    }

    fn answer_as_secondary(&self, message: &RouterMessage) -> Option<NodeMessage> {
        match *message {
            RouterMessage::AskConfiguration { id } => {
                Some(NodeMessage::Configuration { id, configuration: Some(Configuration(self.term.0)) })
            }
            RouterMessage::Ping { .. } => {
                let (clock, wall, identity) =
                    (Timestamp::ZERO, Timestamp::ZERO, Identity { is_primary: false, ..self.identity() });
                Some(NodeMessage::Leadership { term: self.term, primary: Some(MEMBER), clock, wall, identity })
            }
            _ => None,
        }
    }

    fn identity(&self) -> Identity {
        let cluster = self.shard.as_ref().and_then(Shard::cluster);
        Identity {
            group_incarnation: Some(self.group_incarnation),
            members: self.members as _,
            is_primary: self.shard.is_some(),
            cluster,
        }
    }
}

fn node(group: GroupId) -> NodeId {
    NodeId { group, member: MEMBER }
}

/// A rider as the ordinary request that it stands for, so that whatever loses or repeats requests meets riders too.
pub(crate) fn as_request(message: &RouterMessage) -> Option<RouterMessage> {
    let RouterMessage::Rider { id, rider } = message else { return None };
    Some(RouterMessage::Request { id: *id, request: rider.to_request() })
}

fn is_unanswered(message: &RouterMessage) -> bool {
    matches!(message, RouterMessage::Rider { rider, .. } if rider.answering() == Answering::Never)
}
