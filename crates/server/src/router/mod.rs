//! A router's process. The main thread accepts clients and deals them out. Each worker thread owns its clients and
//! its own link to every node, so a request never crosses threads.

mod admin;
mod clients;
mod console;
mod event_loop;
mod scratch;
mod slow_log;
mod traffic;
mod visits;

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::{Events, Poll};
use prometheus_client::metrics::gauge::Gauge;
use waybill_document::Resources;
use waybill_router::{AccessConfig, Config, Router};
use waybill_wire::Service;

pub use admin::RouterStatus;

use crate::config::RouterConfig;
use crate::mailbox::Mailbox;
use crate::metrics::LinkMetrics;
use crate::net::{self, Links, Listener, Party, Source};
use crate::process::{self, Clocks};
use crate::{Settings, http};
use admin::Admin;
use console::Console;
use event_loop::EventLoop;
use scratch::TemporaryFiles;
use traffic::Traffic;
use visits::Mail;

/// What one sort or group may hold before it goes to the disk, as in MongoDB.
const STAGE_BYTES_MAX: usize = 100 << 20;

const COMPLAIN_EVERY: Duration = Duration::from_secs(5);

/// A worker batches only its own clients' requests, so the second is used only past this many clients, the third past
/// four times as many, and the fourth past nine times.
const CLIENTS_OF_A_LONE_WORKER: i64 = 32;

struct WorkerThread {
    mailbox: Mailbox<Mail>,
    connections: Gauge,
}

pub(crate) fn run(config: &RouterConfig, settings: &Settings) -> anyhow::Result<()> {
    process::prepare(settings.log_format)?;
    process::reserve_descriptors(settings.connections_max);
    let poll = Poll::new()?;
    let listener = Listener::register(config.listen, poll.registry(), Source::Listener.into())?;
    let scratch = Arc::new(TemporaryFiles::new(settings.query_disk_mib << 20));
    let resources = Resources::new((settings.query_memory_mib << 20) as usize, STAGE_BYTES_MAX, Some(scratch));
    let access = AccessConfig {
        is_enforced: settings.auth,
        entropy: process::secret_bytes(),
        admin_password: crate::admin_password()?,
        operator_password: settings.secrets().map(|secrets| secrets.operator_password()).transpose()?,
    };
    let core_config =
        Config { access, resources, test_commands: settings.test_commands, ..Config::new(config.catalog.clone()) };
    let router = Router::new(core_config, process::random());
    let (service, clocks, links) = (Service::default(), Clocks::start(), LinkMetrics::default());
    let own_ip = config.dial_from.unwrap_or(Ipv4Addr::UNSPECIFIED.into());

    let traffic = Traffic::start(Duration::from_millis(settings.slow_command_ms))?;
    let mut workers = Vec::new();
    for number in 0..settings.router_threads {
        let poll = Poll::new()?;
        let (mailbox, inbox) = Mailbox::register(poll.registry())?;
        let links = Links::new(&config.cluster, Party::Router, own_ip, poll.registry().try_clone()?, links.clone());
        let (router, service, connections) = (router.clone(), service.clone(), Gauge::default());
        workers.push(WorkerThread { mailbox, connections: connections.clone() });
        let meter = traffic.meter();
        process::spawn(&format!("worker-{number}"), move || {
            EventLoop::new(&router, &service, clocks, poll, links, inbox, connections).run(meter)
        })?;
    }

    let connections = workers.iter().map(|worker| worker.connections.clone()).collect();
    let mailboxes: Vec<_> = workers.iter().map(|worker| worker.mailbox.clone()).collect();
    let (cluster, worker) = (config.cluster.clone(), mailboxes[0].clone());
    let console = Console { cluster, listen: config.listen, http: config.http, worker, traffic };
    let admin = Admin { router, links, connections, workers: mailboxes, console };
    http::serve(config.http, move |request| admin.respond(&request))?;
    // A router has nothing to hand over. Its links close, and the groups settle what it had begun.
    process::on_termination(|| {
        tracing::info!("stopped");
        process::exit(0)
    })?;
    tracing::info!(listen = %config.listen, version = env!("CARGO_PKG_VERSION"), "started as a router");
    deal(poll, listener, &workers, settings.connections_max)
}

/// Gives each new client to the worker that has fewest, of those in use.
fn deal(mut poll: Poll, mut listener: Listener, workers: &[WorkerThread], connections_max: usize) -> ! {
    let mut events = Events::with_capacity(1);
    let mut complain_at = Instant::now();
    loop {
        net::wait(&mut poll, &mut events, &[listener.retry_at()]);
        let now = Instant::now();
        while let Some(socket) = listener.accept(now) {
            let clients: i64 = workers.iter().map(|worker| worker.connections.get()).sum();
            if clients < connections_max as i64 {
                let in_use = (clients / CLIENTS_OF_A_LONE_WORKER).isqrt() as usize + 1;
                let worker = workers.iter().take(in_use).min_by_key(|worker| worker.connections.get());
                let worker = worker.expect("there is a worker");
                worker.connections.inc();
                worker.mailbox.post(Mail::Client(socket));
            } else if complain_at <= now {
                complain_at = now + COMPLAIN_EVERY;
                tracing::error!(
                    "turning clients away: {connections_max} are connected; see the setting connections_max"
                );
            }
        }
    }
}
