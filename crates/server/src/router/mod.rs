//! A router's process. The main thread accepts clients and deals them out. Each worker thread owns its clients and
//! its own link to every node, so a request never crosses threads.

mod admin;
mod allowance;
mod audit;
mod burdens;
mod clients;
mod console;
mod door;
mod drain;
mod event_loop;
mod scratch;
mod slow_log;
mod surroundings;
mod traffic;
mod unauthenticated_clients;
mod visits;

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use mio::Poll;
use prometheus_client::metrics::gauge::Gauge;
use waybill_document::Resources;
use waybill_router::{AccessConfig, Config, Router, Sparing};
use waybill_wire::{Machine, Service};

pub use admin::RouterStatus;

use crate::config::RouterConfig;
use crate::mailbox::Mailbox;
use crate::metrics::LinkMetrics;
use crate::net::{self, Links, Listener, Party, Source};
use crate::process::{self, Clocks};
use crate::{Settings, http};
use admin::Admin;
use allowance::Allowance;
use audit::AuditLog;
use clients::Clients;
use console::Console;
use door::WorkerThread;
use drain::Drain;
use event_loop::EventLoop;
use scratch::TemporaryFiles;
use surroundings::Surroundings;
use traffic::Traffic;

/// What one sort or group may hold before it goes to the disk, as in MongoDB.
const STAGE_BYTES_MAX: usize = 100 << 20;

pub(crate) fn run(config: &RouterConfig, settings: &Settings) -> anyhow::Result<()> {
    process::prepare(settings)?;
    settings.check_exposure([config.listen, config.http], true)?;
    let link_tls = settings.link_tls()?;
    let client_tls = settings.secrets().filter(|_| settings.tls).as_ref().map(net::tls::for_drivers).transpose()?;
    process::reserve_descriptors(settings.connections_max);
    let poll = Poll::new()?;
    let listener = Listener::register(config.listen, poll.registry(), Source::Listener.into())?;
    let scratch = Arc::new(TemporaryFiles::new(settings.query_disk_mib << 20));
    let query_bytes = (settings.query_memory_mib << 20) as usize;
    let transit_bytes_max = query_bytes / 4;
    let resources = Resources::new(query_bytes - transit_bytes_max, STAGE_BYTES_MAX, Some(scratch));
    let access = AccessConfig {
        is_enforced: settings.auth,
        entropy: process::secret_bytes(),
        admin_password: crate::admin_password()?,
        operator_password: settings.secrets().map(|secrets| secrets.operator_password()).transpose()?,
        stale_roles_max: Some(Duration::from_secs(settings.stale_roles_s)),
    };
    let mut core_config = Config {
        access,
        resources,
        transit_bytes_max,
        balancer_period: Some(Duration::from_secs(1)),
        sparing: Sparing {
            requests_per_second_min: settings.busy_requests_per_s,
            after_busy_for: Duration::from_secs(settings.busy_for_s),
            ..Sparing::default()
        },
        test_commands: settings.test_commands,
        claims_always: settings.claims_always,
        cursors_max: settings.cursors_max,
        global_indexes_from_groups: settings.global_indexes_from_groups,
        transaction_lifetime: Duration::from_secs(settings.transaction_lifetime_s),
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
    let service = Service::new(machine, Surroundings { audit: audit.clone() });
    let (clocks, links) = (Clocks::start(), LinkMetrics::default());
    let own_ip = config.dial_from.unwrap_or(Ipv4Addr::UNSPECIFIED.into());

    let traffic = Traffic::start()?;
    traffic.slow_log.set_threshold_ms(settings.slow_command_ms);
    let allowance = Allowance::new(settings);
    let mut workers = Vec::new();
    for number in 0..settings.router_threads {
        let poll = Poll::new()?;
        let (mailbox, inbox) = Mailbox::register(poll.registry())?;
        let links = Links::new(&config.cluster, Party::Router, own_ip, poll.registry().try_clone()?, links.clone())
            .with_tls(link_tls.clone());
        let (router, service, connections) = (router.clone(), service.clone(), Gauge::default());
        workers.push(WorkerThread { mailbox, connections: connections.clone() });
        let clients = Clients::new(connections, client_tls.clone(), allowance.clone(), settings.router_threads);
        let meter = traffic.meter();
        process::spawn(&format!("worker-{number}"), move || {
            EventLoop::new(&router, &service, clocks, poll, links, inbox, clients).run(meter)
        })?;
    }

    let connections = workers.iter().map(|worker| worker.connections.clone()).collect();
    let mailboxes: Vec<_> = workers.iter().map(|worker| worker.mailbox.clone()).collect();
    let (cluster, worker) = (config.cluster.clone(), mailboxes[0].clone());
    let logins = settings.auth.then(console::Logins::new).transpose()?;
    let console =
        Console { cluster, listen: config.listen, http: config.http, worker, traffic: traffic.clone(), logins };
    let drain = Drain { router: router.clone(), service: service.clone(), workers: workers.clone() };
    let admin = Admin {
        router: router.clone(),
        service,
        links,
        connections,
        workers: mailboxes,
        console,
        audit: audit.clone(),
    };
    http::serve(config.http, settings, move |request| admin.respond(&request))?;
    // Whatever the drain leaves, the groups settle once the links close.
    let drain_time = Duration::from_secs(settings.drain_s);
    process::on_termination(move |signal| {
        if signal == signal_hook::consts::SIGTERM {
            drain.run(drain_time);
        }
        traffic.slow_log.close_second();
        audit.close();
        tracing::info!("stopped");
        process::exit(0)
    })?;
    tracing::info!(listen = %config.listen, version = env!("CARGO_PKG_VERSION"), "started as a router");
    door::deal(poll, listener, &router, &workers, settings)
}
