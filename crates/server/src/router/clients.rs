//! One worker's client sockets. A client that gets ahead, or leaves its replies unread, is not read from until that
//! has passed, so what it can make the router hold is bounded.

use std::io::{self, ErrorKind};

use bytes::Bytes;
use mio::Registry;
use mio::event::Event;
use mio::net::TcpStream;
use prometheus_client::metrics::gauge::Gauge;
use rustc_hash::FxHashMap;
use socket2::{SockRef, TcpKeepalive};
use waybill_wire::{ConnectionId, Effect, Frontend, MESSAGE_BYTES_MAX, frame_length};

use crate::net::{self, Source, Stream};

/// Requests that were read earlier can still add replies. No driver lets them pile up like this.
const UNSENT_BYTES_MAX: usize = 2 * MESSAGE_BYTES_MAX;
/// How soon the kernel starts to check on a client whose machine may have vanished.
const PROBE_AFTER: std::time::Duration = std::time::Duration::from_secs(120);

pub(super) struct Clients {
    clients: FxHashMap<ConnectionId, Client>,
    last_id: u64,
    /// Those with something to read or write, or that have failed.
    ready: Vec<ConnectionId>,
    /// Raised by the thread that accepts, and lowered here.
    connections: Gauge,
}

struct Client {
    stream: Stream,
    is_ready: bool,
    is_paused: bool,
    failure: Option<io::Error>,
}

impl Clients {
    pub(super) fn new(connections: Gauge) -> Self {
        Self { clients: FxHashMap::default(), last_id: 0, ready: Vec::new(), connections }
    }

    pub(super) fn adopt(&mut self, socket: TcpStream, registry: &Registry, frontend: &mut Frontend) {
        self.last_id += 1;
        let id = ConnectionId(self.last_id);
        let probed = SockRef::from(&socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(PROBE_AFTER));
        match probed.and_then(|()| Stream::register(socket, registry, Source::Client(id.0).into(), 0)) {
            Ok(stream) => {
                self.clients.insert(id, Client { stream, is_ready: false, is_paused: false, failure: None });
                frontend.handle_opened(id);
            }
            Err(error) => {
                self.connections.dec();
                tracing::warn!(%error, "cannot take a client");
            }
        }
    }

    pub(super) fn note(&mut self, id: ConnectionId, event: &Event) {
        if let Some(client) = self.clients.get_mut(&id) {
            client.stream.note(event);
            client.flush();
            client.enlist(id, &mut self.ready);
        }
    }

    /// Reads each ready client once, and closes those that have failed.
    pub(super) fn receive(&mut self, frontend: &mut Frontend, scratch: &mut [u8]) {
        let count = self.ready.len();
        for index in 0..count {
            let id = self.ready[index];
            let Some(client) = self.clients.get_mut(&id) else { continue };
            client.is_ready = false;
            match client.receive(id, frontend, scratch) {
                Ok(()) => client.enlist(id, &mut self.ready),
                Err(error) => {
                    if error.kind() == ErrorKind::InvalidData {
                        tracing::warn!(%error, "closed a client's connection");
                    }
                    self.clients.remove(&id);
                    self.connections.dec();
                    frontend.handle_closed(id);
                }
            }
        }
        self.ready.drain(..count);
    }

    /// A client has one request in flight, so there is nothing to gather: each reply is written at once.
    pub(super) fn send(&mut self, frontend: &mut Frontend) {
        frontend.drain_effects(|_, effect| {
            let (Effect::Send { connection, .. } | Effect::Resume { connection } | Effect::Close { connection, .. }) =
                effect;
            let Some(client) = self.clients.get_mut(&connection) else { return };
            match effect {
                Effect::Send { frame, .. } => client.send(frame),
                Effect::Resume { .. } => client.is_paused = false,
                Effect::Close { cause: Some(cause), .. } => client.failure = Some(net::invalid(cause)),
                Effect::Close { cause: None, .. } => client.failure = Some(ErrorKind::ConnectionAborted.into()),
            }
            client.enlist(connection, &mut self.ready);
        });
    }

    /// Whether `receive` must be called again without waiting for an event.
    pub(super) fn has_work(&self) -> bool {
        !self.ready.is_empty()
    }
}

impl Client {
    fn enlist(&mut self, id: ConnectionId, ready: &mut Vec<ConnectionId>) {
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
        self.stream.receive(scratch, |bytes| {
            let mut rest = bytes;
            while let Some(length) = frame_length(rest).map_err(net::invalid)?
                && let Some(frame) = rest.split_off(..length)
            {
                self.is_paused |= !frontend.handle_frame(id, Bytes::copy_from_slice(frame));
            }
            Ok(bytes.len() - rest.len())
        })
    }

    fn send(&mut self, frame: Vec<u8>) {
        match self.stream.unsent_bytes() {
            0 => *self.stream.output() = frame,
            1..UNSENT_BYTES_MAX => self.stream.output().extend_from_slice(&frame),
            _ => self.failure = Some(net::invalid("it does not read its replies")),
        }
        self.flush();
    }

    fn flush(&mut self) {
        if let Err(error) = self.stream.flush() {
            self.failure.get_or_insert(error);
        }
    }
}
