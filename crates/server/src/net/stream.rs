//! A non-blocking socket with the bytes that it could not yet use or send.
//!
//! An idle stream holds almost no memory: reads go through a buffer that the whole thread shares, and only an
//! incomplete message is kept here.

use std::io::{self, ErrorKind, Read, Write};

use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};

use super::tls::Session;

/// The size of a thread's shared read buffer, and so the most that one stream is read in one turn of the loop.
pub(crate) const SCRATCH_BYTES: usize = 256 << 10;

pub(crate) struct Stream {
    socket: TcpStream,
    tls: Option<Box<Session>>,
    incomplete: Vec<u8>,
    output: Vec<u8>,
    /// How much of `output`, or with TLS of what it was sealed into, the kernel has taken.
    sent: usize,
    /// A buffer larger than this is given back once most of it is unused.
    kept_bytes_max: usize,
    /// Readiness is edge-triggered, so it is remembered until a call uses it up.
    readable: bool,
    writable: bool,
    closing: bool,
}

impl Stream {
    pub(crate) fn register(
        mut socket: TcpStream,
        registry: &Registry,
        token: Token,
        kept_bytes_max: usize,
    ) -> io::Result<Self> {
        socket.set_nodelay(true)?;
        registry.register(&mut socket, token, Interest::READABLE | Interest::WRITABLE)?;
        let (incomplete, output) = (Vec::new(), Vec::new());
        Ok(Self {
            socket,
            tls: None,
            incomplete,
            output,
            sent: 0,
            kept_bytes_max,
            readable: false,
            writable: false,
            closing: false,
        })
    }

    /// The new poll reports whatever the socket is ready for, so no event is lost on the way.
    pub(crate) fn change_poll(&mut self, old: &Registry, new: &Registry, token: Token) -> io::Result<()> {
        self.deregister(old)?;
        self.register_again(new, token)
    }

    pub(crate) fn deregister(&mut self, registry: &Registry) -> io::Result<()> {
        registry.deregister(&mut self.socket)
    }

    /// After `deregister`.
    pub(crate) fn register_again(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut self.socket, token, Interest::READABLE | Interest::WRITABLE)
    }

    pub(crate) fn with_tls(self, tls: Option<Box<Session>>) -> Self {
        Self { tls, ..self }
    }

    /// For a log.
    pub(crate) fn peer(&self) -> Option<String> {
        self.socket.peer_addr().ok().map(|address| address.to_string())
    }

    pub(crate) fn note(&mut self, event: &Event) {
        self.closing |= event.is_read_closed() || event.is_error();
        self.readable |= event.is_readable() || self.closing;
        self.writable |= event.is_writable() || event.is_error();
    }

    pub(crate) fn assume_room(&mut self) {
        self.writable = true;
    }

    /// Whether `receive` may find more without another event.
    pub(crate) fn is_readable(&self) -> bool {
        self.readable
    }

    /// The other end has closed, though what it sent first may be still unread.
    pub(crate) fn is_closing(&self) -> bool {
        self.closing
    }

    /// Reads once, and offers all unused bytes to `consume`, which says how many of them it used. Gives how many
    /// came from the socket.
    pub(crate) fn receive(
        &mut self,
        scratch: &mut [u8],
        consume: impl FnOnce(&[u8]) -> io::Result<usize>,
    ) -> io::Result<usize> {
        if !self.readable {
            return Ok(0);
        }
        let count = match self.socket.read(scratch) {
            Ok(0) => return Err(io::Error::new(ErrorKind::UnexpectedEof, "closed by the other end")),
            Ok(count) => count,
            Err(error) if error.kind() == ErrorKind::Interrupted => return Ok(0),
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                self.readable = false;
                return Ok(0);
            }
            Err(error) => return Err(error),
        };
        // A short read emptied the socket, so asking again would only waste a system call. The end of the stream is
        // the exception: it brings no further event.
        self.readable = count == scratch.len() || self.closing;

        let fresh = &scratch[..count];
        if self.incomplete.is_empty() && self.tls.is_none() {
            let used = consume(fresh)?;
            self.incomplete.extend_from_slice(&fresh[used..]);
        } else {
            self.take_in(fresh)?;
            let used = consume(&self.incomplete)?;
            self.incomplete.drain(..used);
            release(&mut self.incomplete, self.kept_bytes_max);
        }
        Ok(count)
    }

    /// Bytes appended here go out with the next `flush`.
    pub(crate) fn output(&mut self) -> &mut Vec<u8> {
        &mut self.output
    }

    pub(crate) fn unsent_bytes(&self) -> usize {
        self.output.len() + self.tls.as_ref().map_or(0, |tls| tls.sealed.len()) - self.sent
    }

    /// What waits for the other end, to send more or to read.
    pub(crate) fn held_bytes(&self) -> usize {
        self.incomplete.len() + self.unsent_bytes()
    }

    /// Writes what the kernel will take. The rest waits for an event that says there is room.
    pub(crate) fn flush(&mut self) -> io::Result<()> {
        let output = match &mut self.tls {
            None => &mut self.output,
            Some(tls) => {
                tls.seal(&mut self.output)?;
                release(&mut self.output, self.kept_bytes_max);
                &mut tls.sealed
            }
        };
        while self.writable && self.sent < output.len() {
            match self.socket.write(&output[self.sent..]) {
                Ok(count) => self.sent += count,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.writable = false,
                Err(error) => return Err(error),
            }
        }
        // Moving the rest only once it is the smaller half keeps the copying linear.
        if 2 * self.sent >= output.len() {
            output.drain(..self.sent);
            self.sent = 0;
            release(output, self.kept_bytes_max);
        }
        Ok(())
    }

    fn take_in(&mut self, fresh: &[u8]) -> io::Result<()> {
        let Some(tls) = &mut self.tls else {
            self.incomplete.extend_from_slice(fresh);
            return Ok(());
        };
        let opened = tls.open(fresh, &mut self.incomplete);
        // A step of the handshake, or the alert that tells the other end why it failed.
        if tls.has_its_own_to_say() { opened.and(self.flush()) } else { opened }
    }
}

/// Keeps a buffer's size near to what `held_bytes` counts. One that is only growing is at least half full, and is left alone.
fn release(buffer: &mut Vec<u8>, kept_bytes_max: usize) {
    if buffer.capacity() > kept_bytes_max && buffer.len() < buffer.capacity().div_ceil(3) {
        *buffer = buffer.to_vec();
    }
}

#[test]
fn a_leftover_byte_does_not_keep_a_large_buffer() {
    let mut buffer = vec![7; SCRATCH_BYTES];
    buffer.drain(1..);
    release(&mut buffer, 0);
    assert!(buffer == [7] && buffer.capacity() < 64);
}
