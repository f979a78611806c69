//! What every thread knows about the deployment: which servers take writes, and the latest cluster time.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bson::{RawBsonRef, RawDocument, RawDocumentBuf, rawdoc};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::connection::{Connection, body, frame};
use crate::dialer::Dialer;
use crate::uri::Uri;
use crate::{ClusterTime, block_on};

pub struct Topology {
    pub(crate) servers: Vec<Server>,
    /// The servers are routers, not members of a replica set.
    pub is_sharded: bool,
    pub(crate) became_available: Notify,
    /// The time inside `signed_time`, readable without its lock.
    cluster_time: AtomicU64,
    signed_time: Mutex<Vec<u8>>,
    /// A server whose heartbeat takes this long is lost.
    pub(crate) silence_max: Mutex<Duration>,
}

pub(crate) struct Server {
    pub(crate) address: String,
    pub(crate) dialer: Arc<Dialer>,
    /// It is preferred to all others, as by a driver whose `localThresholdMS` is 0.
    pub(crate) is_near: bool,
    /// It answers, and is a router or the primary.
    available: AtomicBool,
    /// Its last heartbeat was slow. Drivers avoid such a server, and a router that is about to stop relies on that.
    is_slow: AtomicBool,
    /// Rises when the server is lost, so that connections made before are not used again.
    generation: AtomicU64,
}

const HEARTBEAT: Duration = Duration::from_millis(500);
const SLOW_HEARTBEAT: Duration = Duration::from_millis(450);
/// At the first contact, each host has this long to answer before the next is tried too.
const HEAD_START: Duration = Duration::from_secs(1);
pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);

impl Topology {
    /// Finds the servers, and watches them from a thread of their own for as long as the result lives.
    pub async fn discover(uri: &str, near: Option<&str>) -> anyhow::Result<Arc<Self>> {
        let uri = Uri::parse(uri)?;
        let dialer = Arc::new(Dialer::new(&uri)?);
        let Uri { mut hosts, direct, .. } = uri;
        let (mut connection, hello) = first_hello(&dialer, &hosts).await?;
        // Only a router fails `hello`. One of Waybill's may pose as a replica set, for the frameworks that need one.
        let is_sharded = hello.get_str("msg").is_ok_and(|msg| msg == "isdbgrid")
            || hello.get_str("errmsg").is_ok()
            || ask(&mut connection, &rawdoc! {"buildInfo": 1}).await?.get_str("waybillVersion").is_ok();
        if let (false, Ok(members)) = (direct || is_sharded, hello.get_array("hosts")) {
            hosts = members.into_iter().flatten().filter_map(RawBsonRef::as_str).map(str::to_owned).collect();
        }
        ensure!(near.is_none_or(|near| hosts.iter().any(|host| host == near)), "--near must be one of {hosts:?}");
        let server = |address: String| Server {
            is_near: Some(&*address) == near,
            address,
            dialer: dialer.clone(),
            available: false.into(),
            is_slow: false.into(),
            generation: 0.into(),
        };
        let topology = Arc::new(Self {
            servers: hosts.into_iter().map(server).collect(),
            is_sharded,
            became_available: Notify::new(),
            cluster_time: 0.into(),
            signed_time: Mutex::default(),
            silence_max: CONNECT_TIMEOUT.into(),
        });
        let monitors: Vec<_> = (0..topology.servers.len()).map(|i| (Arc::downgrade(&topology), i)).collect();
        std::thread::Builder::new().name("bench-monitor".into()).spawn(move || {
            let monitors = monitors.into_iter().map(|(topology, index)| monitor(topology, index));
            block_on(async { Ok(futures::future::join_all(monitors).await) })
        })?;
        Ok(topology)
    }

    /// Notes a reply's `$clusterTime`.
    pub(crate) fn advance_cluster_time(&self, time: ClusterTime, signed: &RawDocument) {
        if time.0 > self.cluster_time.load(Relaxed) {
            let mut latest = self.signed_time.lock();
            if time.0 > self.cluster_time.fetch_max(time.0, Relaxed) {
                signed.as_bytes().clone_into(&mut latest);
            }
        }
    }

    /// Calls `send` with the latest `$clusterTime` that any session has seen.
    pub(crate) fn gossip(&self, send: impl FnOnce(&RawDocument)) {
        if let Ok(signed) = RawDocument::from_bytes(&*self.signed_time.lock()) {
            send(signed);
        }
    }
}

impl Server {
    pub(crate) fn is_available(&self) -> bool {
        self.available.load(Relaxed)
    }

    pub(crate) fn is_slow(&self) -> bool {
        self.is_slow.load(Relaxed)
    }

    pub(crate) fn generation(&self) -> u64 {
        self.generation.load(Relaxed)
    }

    /// Takes the server out of selection until its next good heartbeat, and leaves its connections open.
    pub(crate) fn mark_not_primary(&self) {
        self.available.store(false, Relaxed);
    }

    /// An error on a connection from an earlier `generation` is old news, and changes nothing.
    pub(crate) fn mark_lost(&self, generation: u64) {
        if self.generation.compare_exchange(generation, generation + 1, Relaxed, Relaxed).is_ok() {
            self.available.store(false, Relaxed);
        }
    }
}

/// Sends a command once, even if every server is turning drivers away.
pub(crate) async fn ask_any(uri: &str, command: &RawDocument) -> anyhow::Result<RawDocumentBuf> {
    let uri = Uri::parse(uri)?;
    let (mut connection, _) = first_hello(&Dialer::new(&uri)?, &uri.hosts).await?;
    ask_for_success(&mut connection, command).await
}

pub(crate) async fn ask_one(uri: &str, address: &str, command: &RawDocument) -> anyhow::Result<Option<RawDocumentBuf>> {
    let dialer = Dialer::new(&Uri::parse(uri)?)?;
    match timeout(CONNECT_TIMEOUT, Connection::open(&dialer, address, &mut Vec::new())).await.context("no answer")? {
        Err(error) if error.kind() == std::io::ErrorKind::ConnectionRefused => Ok(None),
        connection => ask_for_success(&mut connection?, command).await.map(Some),
    }
}

async fn ask_for_success(connection: &mut Connection, command: &RawDocument) -> anyhow::Result<RawDocumentBuf> {
    let reply = ask(connection, command).await?;
    reply.get_str("errmsg").map_or_else(|_| Ok(reply.clone()), |message| bail!("{message}"))
}

/// The reply may report a failure.
async fn ask(connection: &mut Connection, command: &RawDocument) -> anyhow::Result<RawDocumentBuf> {
    let (mut request, mut reply) = (Vec::new(), Vec::new());
    frame(&mut request, |writer| _ = writer.fields_of(command).str("$db", "admin"), None);
    timeout(CONNECT_TIMEOUT, connection.round_trip(&mut request, &mut reply)).await.context("no answer")??;
    Ok(body(&reply)?.to_owned())
}

#[derive(Debug, thiserror::Error)]
#[error("cannot reach a server ({}); check the connection string, and add ?tls=true&tlsCAFile=ca.pem if it uses TLS", .problems.join(", "))]
pub struct NoServer {
    problems: Vec<String>,
    /// Some server seemed to be down, and had not turned us away.
    pub may_pass: bool,
}

/// A router that is cut off fails it, and is chosen only if no other answers. One that hangs holds up the next for only a moment.
async fn first_hello(dialer: &Dialer, hosts: &[String]) -> anyhow::Result<(Connection, RawDocumentBuf)> {
    let (mut problems, mut may_pass, mut cut_off) = (Vec::new(), false, None);
    let greet = async |host| {
        let mut reply = Vec::new();
        (timeout(CONNECT_TIMEOUT, Connection::open(dialer, host, &mut reply)).await, host, reply)
    };
    let (mut untried, mut greetings) = (hosts.iter().map(String::as_str), FuturesUnordered::new());
    loop {
        greetings.extend(untried.next().map(greet));
        let Ok(answered) = timeout(HEAD_START, greetings.next()).await else { continue };
        let Some((outcome, host, reply)) = answered else { break };
        match outcome {
            Ok(Ok(connection)) => match body(&reply).context("malformed hello")?.to_owned() {
                hello if hello.get_str("errmsg").is_ok() => cut_off = Some((connection, hello)),
                hello => return Ok((connection, hello)),
            },
            Ok(Err(error)) => {
                use std::io::ErrorKind::*;
                may_pass |=
                    matches!(error.kind(), ConnectionRefused | ConnectionReset | UnexpectedEof | HostUnreachable);
                problems.push(format!("{host}: {error}"));
            }
            Err(_) => {
                may_pass = true;
                problems.push(format!("{host}: no answer"));
            }
        }
    }
    Ok(cut_off.ok_or(NoServer { problems, may_pass })?)
}

async fn monitor(topology: Weak<Topology>, index: usize) {
    let mut connection = None;
    while let Some(topology) = topology.upgrade() {
        let server = &topology.servers[index];
        let (generation, asked_at) = (server.generation(), std::time::Instant::now());
        let silence_max = *topology.silence_max.lock();
        match timeout(silence_max, takes_writes(server, &mut connection)).await {
            Ok(Ok(true)) => {
                server.is_slow.store(asked_at.elapsed() > SLOW_HEARTBEAT, Relaxed);
                server.available.store(true, Relaxed);
                topology.became_available.notify_waiters();
            }
            Ok(Ok(false)) => server.mark_not_primary(),
            Ok(Err(_)) | Err(_) => server.mark_lost(generation),
        }
        drop(topology);
        sleep(HEARTBEAT).await;
    }
}

/// One heartbeat. `kept` holds a connection afterwards only if this succeeded.
async fn takes_writes(server: &Server, kept: &mut Option<Connection>) -> anyhow::Result<bool> {
    let mut reply = Vec::new();
    *kept = Some(match kept.take() {
        Some(mut connection) => connection.hello(&RawDocumentBuf::new(), &mut reply).await.map(|()| connection)?,
        None => Connection::open(&server.dialer, &server.address, &mut reply).await?,
    });
    Ok(body(&reply)?.get_bool("isWritablePrimary").unwrap_or(false))
}
