//! Accepting connections, also when the process has run out of file descriptors.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::Context;
use mio::net::{TcpListener, TcpStream};
use mio::{Interest, Registry, Token};
use rustix::io::Errno;
use socket2::{Domain, Socket, Type};

const RETRY_AFTER: Duration = Duration::from_millis(100);
const COMPLAIN_EVERY: Duration = Duration::from_secs(5);

pub(crate) struct Listener {
    socket: TcpListener,
    /// Connections are waiting that could not be accepted, and no new event will announce them.
    retry_at: Option<Instant>,
    complained_at: Option<Instant>,
}

impl Listener {
    pub(crate) fn register(address: SocketAddr, registry: &Registry, token: Token) -> anyhow::Result<Self> {
        let socket = bind(address)?;
        socket.set_nonblocking(true)?;
        let mut socket = TcpListener::from_std(socket);
        registry.register(&mut socket, token, Interest::READABLE)?;
        Ok(Self { socket, retry_at: None, complained_at: None })
    }

    #[cfg(test)]
    pub(crate) fn address(&self) -> SocketAddr {
        self.socket.local_addr().unwrap()
    }

    /// Call this until it returns `None`: after an event, and at `retry_at`.
    pub(crate) fn accept(&mut self, now: Instant) -> Option<TcpStream> {
        self.retry_at = None;
        loop {
            match self.socket.accept() {
                Ok((socket, _)) => return Some(socket),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return None,
                Err(error) if matches!(error.kind(), ErrorKind::ConnectionAborted | ErrorKind::Interrupted) => {}
                Err(error) => {
                    self.retry_at = Some(now + RETRY_AFTER);
                    if self.complained_at.is_none_or(|then| now - then >= COMPLAIN_EVERY) {
                        self.complained_at = Some(now);
                        tracing::error!("cannot accept connections: {}", explain(&error));
                    }
                    return None;
                }
            }
        }
    }

    pub(crate) fn retry_at(&self) -> Option<Instant> {
        self.retry_at
    }
}

pub(crate) fn bind(address: SocketAddr) -> anyhow::Result<std::net::TcpListener> {
    let listen = || {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        socket.bind(&address.into())?;
        // The kernel trims this to its own limit. Thousands of drivers reconnect at once after a router restarts.
        socket.listen(i32::MAX)?;
        io::Result::Ok(socket.into())
    };
    crate::process::wait_for_predecessor(listen, |error| error.kind() == ErrorKind::AddrInUse)
        .with_context(|| format!("cannot listen on {address}: choose an address of this machine and a free port"))
}

fn explain(error: &io::Error) -> String {
    match Errno::from_io_error(error) {
        Some(Errno::MFILE | Errno::NFILE) => {
            format!("out of file descriptors ({error}); raise the limit with `ulimit -n`, or LimitNOFILE under systemd")
        }
        _ => error.to_string(),
    }
}
