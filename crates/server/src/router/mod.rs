//! A router's process, on a work-stealing runtime. All clients share one core and one link to each node.

mod admin;
mod clients;
mod nodes;

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use prometheus_client::metrics::gauge::Gauge;
use tokio::net::TcpListener;
use waybill_router::{Config, Router, Runtime};
use waybill_wire::Service;

pub use admin::RouterStatus;

use crate::config::RouterConfig;
use crate::metrics::LinkMetrics;
use crate::process::{self, Clocks};
use crate::{Settings, http, net};
use admin::Admin;
use nodes::Nodes;

const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

pub(crate) fn run(config: &RouterConfig, settings: &Settings) -> anyhow::Result<()> {
    process::prepare(settings.log_format)?;
    process::reserve_descriptors(settings.connections_max);
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(settings.router_threads).enable_all().build()?;
    let _entered = runtime.enter();
    let listener = net::bind(config.listen)?;
    listener.set_nonblocking(true)?;
    let listener = TcpListener::from_std(listener)?;
    let core_config = Config { test_commands: settings.test_commands, ..Config::new(config.catalog.clone()) };
    let router = Router::new(core_config, process::random());
    let (service, clocks, connections) = (Service::default(), Clocks::start(), Gauge::default());
    let core = router.worker(clocks.read().1);
    core.run_on(Runtime { spawn: |task| drop(tokio::spawn(task)), now: Box::new(move || clocks.read().1) });
    let own_ip = config.dial_from.unwrap_or(Ipv4Addr::UNSPECIFIED.into());
    let nodes = Nodes { core: core.clone(), clocks, cluster: config.cluster.clone(), own_ip, links: <_>::default() };
    tokio::spawn(Arc::new(nodes).pump());

    let admin = Admin { router, links: LinkMetrics::default(), connections: vec![connections.clone()] };
    http::serve(config.http, move |request| admin.respond(&request))?;
    // A router has nothing to hand over. Its links close, and the groups settle what it had begun.
    process::on_termination(|| {
        tracing::info!("stopped");
        process::exit(0)
    })?;
    tracing::info!(listen = %config.listen, version = env!("CARGO_PKG_VERSION"), "started as a router");
    runtime.block_on(async {
        loop {
            match listener.accept().await {
                Ok((socket, _)) if connections.get() < settings.connections_max as i64 => {
                    let (client, connections) =
                        (clients::serve(socket, service.clone(), core.clone()), connections.clone());
                    connections.inc();
                    core.spawn(async move {
                        _ = client.await;
                        connections.dec();
                    });
                }
                Ok(_) => {}
                Err(_) => tokio::time::sleep(ACCEPT_PAUSE).await,
            }
        }
    })
}
