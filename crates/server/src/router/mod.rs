//! A router's process. The main thread accepts clients and deals them out. Each worker thread owns its clients and
//! its own link to every node, so one thread runs all of a request. Between requests a client may move; see `balance`.
//! The links of up to four threads go over the same connections; see `shared_links`.

mod admin;
mod allowance;
mod audit;
mod balance;
mod burdens;
mod clients;
mod console;
mod door;
mod drain;
mod event_loop;
mod gate;
mod history;
mod peers;
mod scratch;
mod shared_links;
mod slow_log;
mod steward;
mod surroundings;
mod traffic;
mod unauthenticated_clients;
mod visits;

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::{Duration, Instant};

use mio::Poll;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use waybill_document::Resources;
use waybill_router::{AccessConfig, Config, Router, Tuning};
use waybill_wire::{Machine, Service};

pub use admin::RouterStatus;

use crate::config::RouterConfig;
use crate::control::Control;
use crate::mailbox::Mailbox;
use crate::metrics::LinkMetrics;
use crate::net::{CHANNELS_MAX, HoldPolicy, Links, Listener, Party, Source};
use crate::process::{self, Clocks};
use crate::{Settings, http};
use admin::Admin;
use allowance::Allowance;
use audit::AuditLog;
use balance::Loads;
use clients::Clients;
use console::Console;
use drain::Drain;
use event_loop::EventLoop;
use history::History;
use scratch::TemporaryFiles;
use shared_links::SharedLinks;
use steward::Steward;
use surroundings::Surroundings;
use traffic::Traffic;
use visits::Mail;

/// What one sort or group may hold before it goes to the disk, as in MongoDB.
const STAGE_BYTES_MAX: usize = 100 << 20;

/// The threads that serve clients, as any thread sees them.
#[derive(Clone)]
struct Workers {
    mailboxes: Vec<Mailbox<Mail>>,
    loads: Loads,
    /// Raised by the thread that accepts, and lowered by the one that closes.
    connections: Gauge,
    moves: Counter,
    /// What the threads have sent to nodes, apart from pings.
    node_requests: Counter,
    /// See `Burdens`.
    burden_bytes: Arc<AtomicUsize>,
}

impl Workers {
    fn started(&self) -> &[Mailbox<Mail>] {
        &self.mailboxes[..self.loads.started()]
    }
}

pub(crate) fn run(config: &RouterConfig, settings: &Settings) -> anyhow::Result<()> {
    process::prepare(settings)?;
    settings.check_exposure([config.listen, config.http], true)?;
    let control = Arc::new(Control::new(settings)?);
    let (link_tls, client_tls) = (control.certificates(), control.certificates().filter(|_| settings.tls));
    process::reserve_descriptors(settings.connections_max);
    let poll = Poll::new()?;
    let listener = Listener::register(config.listen, poll.registry(), Source::Listener.into())?;
    let scratch = Arc::new(TemporaryFiles::new(settings.query_disk_mib << 20));
    let query_bytes = (settings.query_memory_mib << 20) as usize;
    let transit_bytes_max = query_bytes / 4;
    let resources = Resources::new(query_bytes - transit_bytes_max, STAGE_BYTES_MAX, Some(scratch));
    let Tuning { transaction_lifetime, cursors_max, global_indexes_from_groups, sparing, stale_roles_max } =
        steward::tuning(settings);
    let access = AccessConfig {
        is_enforced: settings.auth,
        heeds_required_logins: !settings.auth && !settings.insecure_without_logins,
        entropy: process::secret_bytes(),
        admin_password: crate::admin_password()?,
        operator_password: settings.secrets().map(|secrets| secrets.operator_password()).transpose()?,
        stale_roles_max,
    };
    let mut core_config = Config {
        access,
        resources,
        transit_bytes_max,
        balancer_period: Some(Duration::from_secs(1)),
        sparing,
        test_commands: settings.test_commands,
        claims_always: settings.claims_always,
        replica_set: settings.replica_set(),
        cursors_max,
        global_indexes_from_groups,
        transaction_lifetime,
        ..Config::new(config.catalog.clone())
    };
    settings.hasten([
        &mut core_config.cursor_idle_limit,
        &mut core_config.session_idle_limit,
        &mut core_config.retry_window,
    ]);
    let router = Router::new(core_config, process::random());
    let machine = Machine {
        cluster: config.cluster.clone(),
        address: format!("{}:{}", crate::config::host_name(), config.listen.port()),
        pid: std::process::id(),
        cores: std::thread::available_parallelism().map_or(1, usize::from),
        memory_bytes: process::memory_figure("/proc/meminfo", "MemTotal:"),
        connections_max: settings.connections_max,
        resident_bytes: Some(|| process::memory_figure("/proc/self/status", "VmRSS:")),
    };
    let audit = AuditLog::start(&machine.address, settings)?;
    let address = machine.address.clone();
    let service = Service::new(machine, Surroundings { audit: audit.clone(), control: control.clone() });
    service.set_default_time_limit_ms(settings.default_max_time_ms);
    let (clocks, links) = (Clocks::start(), LinkMetrics::default());
    let own_ip = config.dial_from.unwrap_or(Ipv4Addr::UNSPECIFIED.into());

    let traffic = Traffic::start()?;
    traffic.slow_log.set_threshold_ms(settings.slow_command_ms);
    let allowance = Allowance::new(settings);
    let polls = (0..settings.router_threads).map(|_| Poll::new()).collect::<Result<Vec<_>, _>>()?;
    let (mailboxes, inboxes): (_, Vec<_>) =
        polls.iter().map(|poll| Mailbox::register(poll.registry())).collect::<Result<_, _>>()?;
    let loads = Loads::new(settings.router_threads, Instant::now());
    let workers = Workers {
        mailboxes,
        loads,
        connections: Gauge::default(),
        moves: Counter::default(),
        node_requests: Counter::default(),
        burden_bytes: Arc::default(),
    };
    let holds = HoldPolicy {
        share_of_round_trip: settings.link_hold_percent as f64 / 100.0,
        from_per_s: settings.link_hold_from_per_s as f64,
    };
    let new_links = |registry| {
        Links::new(&config.cluster, Party::Router, own_ip, registry, links.clone())
            .with_tls(link_tls.clone())
            .with_holds(holds)
    };
    let mut ends = Vec::new();
    for (polls, mailboxes) in polls.chunks(CHANNELS_MAX).zip(workers.mailboxes.chunks(CHANNELS_MAX)) {
        let wakers = mailboxes.iter().cloned().map(|mailbox| Box::new(move || mailbox.wake()) as _).collect();
        ends.extend(SharedLinks::for_threads(polls[0].registry(), wakers, new_links)?);
    }
    for (number, ((poll, inbox), links)) in polls.into_iter().zip(inboxes).zip(ends).enumerate() {
        let (router, service, loads) = (router.clone(), service.clone(), workers.loads.clone());
        let clients = Clients::new(workers.clone(), number, client_tls.clone(), allowance.clone());
        let (meter, node_requests) = (traffic.meter(), workers.node_requests.clone());
        process::spawn(&format!("worker-{number}"), move || {
            loads.await_start(number);
            EventLoop::new(&router, &service, clocks, poll, links, inbox, clients).run(meter, &node_requests)
        })?;
    }

    let (cluster, worker) = (config.cluster.clone(), workers.mailboxes[0].clone());
    Steward {
        address,
        service: service.clone(),
        control: control.clone(),
        router: router.clone(),
        traffic: traffic.clone(),
        worker: worker.clone(),
    }
    .start()?;
    peers::Peers::start(config, router.clone(), worker.clone(), client_tls)?;
    let history = History::start(worker.clone(), traffic.clone())?;
    let logins = settings.auth.then(console::Logins::new).transpose()?;
    let console = Console {
        cluster,
        listen: config.listen,
        http: config.http,
        router: router.clone(),
        worker,
        traffic: traffic.clone(),
        history,
        control: control.clone(),
        logins,
    };
    let drain = Drain { router: router.clone(), service: service.clone(), workers: workers.clone() };
    let admin =
        Admin { router: router.clone(), service, links, workers: workers.clone(), console, audit: audit.clone() };
    http::serve(config.http, settings, control.certificates(), move |request| admin.respond(&request))?;
    // Whatever the drain leaves, the groups settle once the links close.
    process::on_termination(move |signal| {
        if signal == signal_hook::consts::SIGTERM {
            drain.run(Duration::from_secs(control.obeyed().settings.drain_s));
        }
        drain.deregister();
        traffic.slow_log.close_second();
        audit.close();
        tracing::info!("stopped");
        process::exit(0)
    })?;
    tracing::info!(listen = %config.listen, version = env!("CARGO_PKG_VERSION"), "started as a router");
    crate::starter::confirm();
    door::deal(poll, listener, &router, &workers, settings)
}
