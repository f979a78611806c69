//! Dialling without blocking: neither a connection nor a host name may hold up the thread that serves requests.

use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use mio::net::TcpStream;
use rustix::io::Errno;
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};

/// How long the other machine may stay silent before a link is given up. TCP by itself would keep doubling its
/// pauses, and could take as long again to notice that a partition has healed.
const SILENCE_MAX: Duration = Duration::from_millis(2500);
const LOOK_UP_EVERY: Duration = Duration::from_secs(1);

/// Starts to connect to `to`, from this process's own address if it has one.
pub(crate) fn connect(from: IpAddr, to: SocketAddr) -> io::Result<TcpStream> {
    let socket = Socket::new(Domain::for_address(to), Type::STREAM.nonblocking(), None)?;
    if !from.is_unspecified() && from.is_ipv4() == to.is_ipv4() && from.is_loopback() == to.ip().is_loopback() {
        socket.bind(&SocketAddr::new(from, 0).into())?;
    }
    match socket.connect(&to.into()) {
        Err(error) if Errno::from_io_error(&error) != Some(Errno::INPROGRESS) => Err(error),
        _ => Ok(TcpStream::from_std(socket.into())),
    }
}

/// Leaves watching a link to the kernel, whose probes wake neither process. It also gives up on a process that has taken
/// nothing for as long, with its buffers full. That frees the backlog, which is stale by then and could grow to half a gigabyte.
pub(crate) fn fail_when_silent(socket: &TcpStream) -> io::Result<()> {
    let socket = SockRef::from(socket);
    let second = Duration::from_secs(1);
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(second).with_interval(second))?;
    socket.set_tcp_user_timeout(Some(SILENCE_MAX))
}

/// A `host:port`, and what it was last found to mean. A name is looked up again while dialling fails, since the
/// machine may have been replaced.
pub(crate) struct Destination {
    name: String,
    addresses: Vec<SocketAddr>,
    lookup: Option<JoinHandle<io::Result<Vec<SocketAddr>>>>,
    /// `None` for a numeric address.
    look_up_at: Option<Instant>,
}

impl Destination {
    pub(crate) fn new(name: &str, now: Instant) -> Self {
        let numeric = name.parse::<SocketAddr>().ok();
        let look_up_at = numeric.is_none().then_some(now);
        Self { name: name.into(), addresses: numeric.into_iter().collect(), lookup: None, look_up_at }
    }

    pub(crate) fn name(&self) -> &str {
        &self.name
    }

    /// The address to try next, or `None` while the first look-up runs.
    pub(crate) fn next_address(&mut self, now: Instant) -> io::Result<Option<SocketAddr>> {
        if let Some(lookup) = self.lookup.take_if(|lookup| lookup.is_finished()) {
            match lookup.join().expect("a panic ends the process") {
                Ok(found) if found.iter().all(|address| self.addresses.contains(address)) => {}
                Ok(found) => self.addresses = found,
                // The last known addresses outlive a failure of the name service.
                Err(error) if self.addresses.is_empty() => return Err(error),
                Err(_) => {}
            }
        }
        if self.lookup.is_none() && self.look_up_at.is_some_and(|due| due <= now) {
            self.look_up_at = Some(now + LOOK_UP_EVERY);
            let name = self.name.clone();
            let thread = std::thread::Builder::new().name("look-up".into());
            self.lookup = Some(thread.spawn(move || name.to_socket_addrs().map(Iterator::collect))?);
        }
        let next = self.addresses.first().copied();
        self.addresses.rotate_left(usize::from(next.is_some()));
        Ok(next)
    }
}
