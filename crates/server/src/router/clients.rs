//! One worker's client sockets. A client that gets ahead, or leaves its replies unread, is not read from until that
//! has passed, so what it can make the router hold is bounded. `allowance` bounds how long, and what all hold together.

use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Instant;

use bytes::Bytes;
use mio::Registry;
use mio::event::Event;
use mio::net::TcpStream;
use rustc_hash::FxHashMap;
use socket2::{SockRef, TcpKeepalive};
use waybill_router::Reach;
use waybill_wire::{
    ConnectionId, Detached, Effect, Frontend, MESSAGE_BYTES_MAX, Refusal, frame_length, unpacked_length,
};

use super::Workers;
use super::allowance::{Allowance, Usage};
use super::balance::{Balance, Connectivity, RequestCounts};
use super::burdens::Burdens;
use super::door::{Admission, spare_descriptors};
use super::unauthenticated_clients::UnauthenticatedClient;
use super::visits::Mail;
use crate::net::{self, Certificates, Complaints, Source, Stream};

/// Requests that were read earlier can still add replies. No driver lets them pile up like this.
const UNSENT_BYTES_MAX: usize = 2 * MESSAGE_BYTES_MAX;
/// How soon the kernel starts to check on a client whose machine may have vanished.
const PROBE_AFTER: std::time::Duration = std::time::Duration::from_secs(120);
const TOO_BURDENSOME: &str =
    "connections that have not logged in hold too much memory, and this is the oldest of those";

pub(super) struct Clients {
    clients: FxHashMap<ConnectionId, Client>,
    last_id: u64,
    /// Those with something to read or write, or that have failed.
    ready: Vec<ConnectionId>,
    workers: Workers,
    balance: Balance,
    tls: Option<Certificates>,
    allowance: Allowance,
    burdens: Burdens,
    complaints: Complaints,
}

struct Client {
    stream: Stream,
    is_ready: bool,
    is_paused: bool,
    failure: Option<io::Error>,
    usage: Usage,
    /// Counts the replies that are in `stream`.
    unsent: Vec<waybill_wire::Unsent>,
    /// It is here only to be told why it cannot stay.
    turned_away: Option<Refusal>,
    /// Absent without logins.
    unauthenticated_client: Option<UnauthenticatedClient>,
    /// What it has sent as an unauthenticated client, since it last had nothing under way.
    unanswered_bytes: usize,
    /// A whole message is among those.
    has_asked: bool,
    /// What is still to come of a message that has been refused unread.
    skipped_bytes: usize,
    /// Absent until this worker has read from it, so that no client is passed on for ever.
    requests: Option<RequestCounts>,
}

/// A client on its way from one worker to another.
pub(super) struct MovedClient {
    client: Client,
    connection: Detached,
}

impl Clients {
    pub(super) fn new(workers: Workers, own: usize, tls: Option<Certificates>, allowance: Allowance) -> Self {
        let (clients, ready, complaints) = Default::default();
        let balance = Balance::new(workers.loads.clone(), own, Instant::now());
        let burdens = Burdens::new(workers.loads.started(), workers.burden_bytes.clone());
        Self { clients, last_id: 0, ready, workers, balance, tls, allowance, burdens, complaints }
    }

    pub(super) fn note_turn(&mut self, began: Instant, links: usize, reach: impl FnOnce() -> Reach) {
        self.balance.note_turn(began, Instant::now(), || {
            let Reach { groups, groups_without_primary, .. } = reach();
            // Links may have half of what clients have left, even with nodes of the last release, for which threads share none.
            let descriptors = (spare_descriptors(0).0 - self.workers.connections.get()).max(0) as usize / 2;
            Connectivity {
                primaries: groups - groups_without_primary,
                threads_max: descriptors.checked_div(links).unwrap_or(0),
            }
        });
    }

    pub(super) fn take_over(&mut self, moved: MovedClient, registry: &Registry, frontend: &mut Frontend) {
        self.last_id += 1;
        let (id, mut client) = (ConnectionId(self.last_id), Client { requests: None, ..moved.client });
        if let Err(error) = client.stream.register_again(registry, Source::Client(id.0).into()) {
            client.failure = Some(error);
        }
        client.settle(id, &mut self.ready, &mut self.allowance);
        self.clients.insert(id, client);
        frontend.attach(id, moved.connection);
    }

    fn pass_on(&mut self, id: ConnectionId, to: usize, registry: &Registry, frontend: &mut Frontend) {
        let mut client = self.clients.remove(&id).expect("it was about to be read");
        client.failure = client.stream.deregister(registry).err();
        self.burdens.release(id);
        self.workers.moves.inc();
        let moved = MovedClient { client, connection: frontend.detach(id) };
        self.workers.mailboxes[to].post(Mail::MovedClient(Box::new(moved)));
    }

    pub(super) fn adopt(
        &mut self,
        socket: TcpStream,
        admission: Admission,
        registry: &Registry,
        frontend: &mut Frontend,
    ) {
        self.last_id += 1;
        let id = ConnectionId(self.last_id);
        let register = || {
            SockRef::from(&socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(PROBE_AFTER))?;
            let session = self.tls.as_ref().map(Certificates::serve_driver).transpose()?;
            // A client that has gone already has no address, and the first read will find that out.
            let address = socket.peer_addr().map_or((Ipv4Addr::UNSPECIFIED, 0).into(), |peer| {
                SocketAddr::new(peer.ip().to_canonical(), peer.port())
            });
            let stream = Stream::register(socket, registry, Source::Client(id.0).into(), 0)?.with_tls(session);
            io::Result::Ok((stream, address))
        };
        match register() {
            Ok((stream, address)) => {
                let (is_ready, is_paused, failure, unsent, skipped_bytes) = Default::default();
                let (turned_away, unauthenticated_client) =
                    (admission.as_ref().err().copied(), admission.ok().flatten());
                let usage = self.allowance.admit(turned_away.is_some());
                self.clients.insert(
                    id,
                    Client {
                        stream,
                        is_ready,
                        is_paused,
                        failure,
                        usage,
                        unsent,
                        turned_away,
                        unauthenticated_client,
                        unanswered_bytes: 0,
                        has_asked: false,
                        skipped_bytes,
                        requests: None,
                    },
                );
                frontend.handle_opened(id, address);
            }
            Err(error) => {
                self.workers.connections.dec();
                tracing::warn!(%error, "cannot take a client");
            }
        }
    }

    pub(super) fn note(&mut self, id: ConnectionId, event: &Event) {
        if let Some(client) = self.clients.get_mut(&id) {
            client.stream.note(event);
            client.flush();
            client.settle(id, &mut self.ready, &mut self.allowance);
        }
    }

    /// Reads each ready client once, or passes it to another worker, and closes those that have failed.
    pub(super) fn receive(&mut self, now: Instant, registry: &Registry, frontend: &mut Frontend, scratch: &mut [u8]) {
        if self.allowance.advance(now) {
            self.review(frontend);
        }
        let count = self.ready.len();
        for index in 0..count {
            let id = self.ready[index];
            let Some(client) = self.clients.get_mut(&id) else { continue };
            client.is_ready = false;
            let holds_nothing = client.failure.is_none() && !client.is_paused && client.stream.held_bytes() == 0;
            let may_move = || holds_nothing && frontend.is_idle(id) && !frontend.is_unauthenticated_client(id);
            if let Some(to) = client.requests.as_mut().and_then(|it| self.balance.take_destination(it, may_move)) {
                self.pass_on(id, to, registry, frontend);
                continue;
            }
            self.balance.note_request(client.requests.get_or_insert_default());
            // A client that has given up must be seen to have gone before its command begins, and that takes a second read.
            let reads = 1 + usize::from(client.stream.is_closing());
            match (0..reads).try_for_each(|_| client.receive(id, frontend, scratch)) {
                Ok(()) => {
                    self.burdens.note(id, client.unanswered_bytes, 0);
                    client.settle(id, &mut self.ready, &mut self.allowance);
                    self.close_burdensome(frontend);
                }
                Err(error) => {
                    if error.kind() == ErrorKind::InvalidData
                        && let Some(unlogged) = self.complaints.allow(now)
                    {
                        tracing::warn!(%error, client = client.stream.peer(), unlogged, "closed a client's connection");
                    }
                    self.allowance.record(&mut client.usage, 0);
                    self.burdens.release(id);
                    self.clients.remove(&id);
                    self.workers.connections.dec();
                    frontend.handle_closed(id);
                }
            }
        }
        self.ready.drain(..count);
    }

    /// A client has one request in flight, so there is nothing to gather: each reply is written at once.
    pub(super) fn send(&mut self, frontend: &mut Frontend) {
        frontend.drain_effects(|frontend, effect| {
            let (Effect::Send { connection, .. } | Effect::Resume { connection } | Effect::Close { connection, .. }) =
                effect;
            let Some(client) = self.clients.get_mut(&connection) else { return };
            match effect {
                Effect::Send { frame, memory, .. } => {
                    client.unsent.extend(memory);
                    client.send(frame);
                    if client.stream.unsent_bytes() > 0 && frontend.is_unauthenticated_client(connection) {
                        self.burdens.note(connection, client.unanswered_bytes, client.stream.unsent_bytes());
                    }
                }
                Effect::Resume { .. } => client.is_paused = false,
                Effect::Close { cause: Some(cause), .. } => client.failure = Some(net::invalid(cause)),
                Effect::Close { cause: None, .. } => client.failure = Some(ErrorKind::ConnectionAborted.into()),
            }
            client.settle(connection, &mut self.ready, &mut self.allowance);
        });
        self.close_burdensome(frontend);
    }

    /// Whether `receive` must be called again without waiting for an event.
    pub(super) fn has_work(&self) -> bool {
        !self.ready.is_empty()
    }

    fn close_burdensome(&mut self, frontend: &Frontend) {
        while let Some(id) = self.burdens.take_excess() {
            if frontend.is_unauthenticated_client(id) {
                let client = self.clients.get_mut(&id).expect("a charge ends with its connection");
                client.failure.get_or_insert_with(|| net::invalid(TOO_BURDENSOME));
                client.settle(id, &mut self.ready, &mut self.allowance);
            }
        }
    }

    fn review(&mut self, frontend: &Frontend) {
        self.burdens.share_among(self.workers.loads.started());
        for (&id, client) in &mut self.clients {
            let Some(unauthenticated_client) = &mut client.unauthenticated_client else { continue };
            let is_unauthenticated_client = frontend.is_unauthenticated_client(id);
            if !is_unauthenticated_client {
                self.burdens.release(id);
            }
            if !unauthenticated_client.review(is_unauthenticated_client) {
                client.failure.get_or_insert_with(|| net::invalid(Refusal::TooManyUnauthenticatedClients));
                client.settle(id, &mut self.ready, &mut self.allowance);
            }
        }
        self.close_burdensome(frontend);
        let all = self.clients.iter().map(|(id, client)| (*id, &client.usage, !client.unsent.is_empty()));
        for (id, reason) in
            self.allowance.review(all, frontend.is_short_of_memory(), |id| frontend.is_unauthenticated_client(id))
        {
            let client = self.clients.get_mut(&id).expect("it was just reviewed");
            client.failure.get_or_insert_with(|| net::invalid(reason));
            client.settle(id, &mut self.ready, &mut self.allowance);
        }
    }
}

impl Client {
    /// After anything that may have changed its buffers or its state.
    fn settle(&mut self, id: ConnectionId, ready: &mut Vec<ConnectionId>, allowance: &mut Allowance) {
        allowance.record(&mut self.usage, self.stream.held_bytes());
        if (self.failure.is_some() || self.may_read()) && !std::mem::replace(&mut self.is_ready, true) {
            ready.push(id);
        }
    }

    fn may_read(&self) -> bool {
        self.stream.is_readable() && !self.is_paused && self.stream.unsent_bytes() == 0
    }

    fn receive(&mut self, id: ConnectionId, frontend: &mut Frontend, scratch: &mut [u8]) -> io::Result<()> {
        if let Some(error) = self.failure.take() {
            return Err(error);
        }
        if !self.may_read() {
            return Ok(());
        }
        let is_unauthenticated_client = self.unauthenticated_client.is_some() && frontend.is_unauthenticated_client(id);
        if !is_unauthenticated_client || self.has_asked && self.stream.held_bytes() == 0 && frontend.is_idle(id) {
            (self.unanswered_bytes, self.has_asked) = (0, false);
        }
        let (mut refusals, mut unpacked_bytes) = (Vec::new(), 0);
        let received_bytes = self.stream.receive(scratch, |bytes| {
            let mut rest = bytes;
            loop {
                let skipped = self.skipped_bytes.min(rest.len());
                (rest, self.skipped_bytes) = (&rest[skipped..], self.skipped_bytes - skipped);
                let Some(length) = frame_length(rest).map_err(net::invalid)? else { break };
                if let Some(refusal) = self.turned_away.or_else(|| frontend.refusal(id, length)) {
                    let Some(reply) = refusal.reply_to(frontend, rest, length) else { break };
                    refusals.extend(reply);
                    self.skipped_bytes = length;
                } else if let Some(frame) = rest.split_off(..length) {
                    self.usage.note_message();
                    self.has_asked = true;
                    unpacked_bytes += unpacked_length(frame).unwrap_or_default();
                    self.is_paused |= !frontend.handle_frame(id, Bytes::copy_from_slice(frame));
                } else {
                    break;
                }
            }
            Ok(bytes.len() - rest.len())
        })?;
        if is_unauthenticated_client {
            self.unanswered_bytes += received_bytes + unpacked_bytes;
        }
        if !refusals.is_empty() {
            self.send(refusals);
            if self.turned_away.is_some() {
                return Err(ErrorKind::ConnectionRefused.into());
            }
        }
        Ok(())
    }

    fn send(&mut self, frame: Vec<u8>) {
        match self.stream.unsent_bytes() {
            0 => {
                self.usage.note_message();
                *self.stream.output() = frame;
            }
            1..UNSENT_BYTES_MAX => self.stream.output().extend_from_slice(&frame),
            _ => self.failure = Some(net::invalid("it does not read its replies")),
        }
        self.flush();
    }

    fn flush(&mut self) {
        if let Err(error) = self.stream.flush() {
            self.failure.get_or_insert(error);
        }
        if self.stream.unsent_bytes() == 0 {
            self.unsent.clear();
        }
    }
}
