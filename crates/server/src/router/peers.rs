//! Finding out whether sending clients away can help them, once this router is cut off from the nodes.
//!
//! If the nodes are away, or every router is cut off, a client that is sent away only spends its retries. So a router keeps its
//! clients if every other says that it is not ready either. One that does not answer may be serving beyond the cut.

use std::io::{self, Read, Write};
use std::net::{IpAddr, SocketAddr, TcpStream, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use waybill_router::{Router, RouterAddress};

use super::visits::{Mail, run_task};
use crate::config::{RouterConfig, host_name};
use crate::mailbox::Mailbox;
use crate::net::Certificates;

const LIST_EVERY: Duration = Duration::from_secs(1);
const LIST_PATIENCE: Duration = Duration::from_secs(5);
/// Routers that start together may be missing from each other's first lists. So those come sooner, and do not show that it is alone.
const FIRST_LISTS: u32 = 12;
const FIRST_LISTS_EVERY: Duration = Duration::from_millis(250);
/// A little more than the time between a thread's pings.
const ASK_EVERY: Duration = Duration::from_millis(300);
const ASK_PATIENCE: Duration = Duration::from_millis(500);

pub(super) struct Peers {
    router: Router,
    own: RouterAddress,
    /// If routers serve HTTP over TLS.
    tls: Option<Certificates>,
    /// `None` while it is not known who they are.
    others: Mutex<Option<Vec<RouterAddress>>>,
}

impl Peers {
    pub(super) fn start(
        config: &RouterConfig,
        router: Router,
        worker: Mailbox<Mail>,
        tls: Option<Certificates>,
    ) -> io::Result<()> {
        let [http, listen] = [config.http, config.listen].map(|bound| reachable(config, bound).to_string());
        let own = RouterAddress { machine: host_name(), http, listen };
        router.keep_clients(true);
        let peers = Arc::new(Self { router, own, tls, others: Mutex::default() });
        let lister = peers.clone();
        crate::process::spawn("roster", move || lister.keep_list(&worker))?;
        crate::process::spawn("peers", move || peers.advise())
    }

    fn keep_list(&self, worker: &Mailbox<Mail>) {
        let mut lists = 0_u32;
        loop {
            let own = self.own.clone();
            let list = async move |it: waybill_router::Worker| it.other_routers(&own).await;
            let listed = run_task(worker, LIST_PATIENCE, list);
            let is_early = lists < FIRST_LISTS && !matches!(listed, Some(Ok(None)));
            if let Some(Ok(others)) = listed {
                lists = lists.saturating_add(others.is_some().into());
                *self.others.lock() = others.filter(|others| !others.is_empty() || lists >= FIRST_LISTS);
            }
            std::thread::sleep(if is_early { FIRST_LISTS_EVERY } else { LIST_EVERY });
        }
    }

    fn advise(&self) {
        let mut was_worse_off = false;
        loop {
            let is_worse_off = self.router.take_was_cut_off() && !self.are_all_others_unready();
            // When the nodes return, some router is the first to hear them.
            self.router.keep_clients(!(is_worse_off && was_worse_off));
            was_worse_off = is_worse_off;
            std::thread::sleep(ASK_EVERY);
        }
    }

    fn are_all_others_unready(&self) -> bool {
        let others = self.others.lock().clone();
        others.is_some_and(|others| others.iter().all(|other| self.says_unready(other).unwrap_or(false)))
    }

    fn says_unready(&self, other: &RouterAddress) -> io::Result<bool> {
        let address: SocketAddr = other.http.parse().map_err(io::Error::other)?;
        if address.ip().is_loopback() && other.machine != self.own.machine {
            return Ok(false);
        }
        let socket = TcpStream::connect_timeout(&address, ASK_PATIENCE)?;
        socket.set_read_timeout(Some(ASK_PATIENCE))?;
        match &self.tls {
            Some(tls) => is_unready(rustls::StreamOwned::new(tls.call_member()?, socket)),
            None => is_unready(socket),
        }
    }
}

fn is_unready(mut stream: impl Read + Write) -> io::Result<bool> {
    const UNREADY: &[u8; 12] = b"HTTP/1.0 503";
    stream.write_all(b"GET /ready HTTP/1.0\r\n\r\n")?;
    let mut status = [0; UNREADY.len()];
    stream.read_exact(&mut status)?;
    Ok(status == *UNREADY)
}

/// If it listens on every address, the one from which it reaches the nodes. Connecting a UDP socket sends nothing.
fn reachable(config: &RouterConfig, bound: SocketAddr) -> SocketAddr {
    let source_for = |node: &String| -> io::Result<IpAddr> {
        let socket = UdpSocket::bind((bound.ip(), 0))?;
        socket.connect(node)?;
        Ok(socket.local_addr()?.ip().to_canonical())
    };
    let ip = Some(bound.ip()).filter(|ip| !ip.is_unspecified());
    let ip = ip.or_else(|| config.catalog.iter().find_map(|node| source_for(node).ok()));
    SocketAddr::new(ip.unwrap_or(std::net::Ipv4Addr::LOCALHOST.into()), bound.port())
}
