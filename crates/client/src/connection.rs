//! One socket, and OP_MSG framing.

use std::io;
use std::pin::Pin;
use std::sync::LazyLock;

use bson::oid::ObjectId;
use bson::{RawDocument, rawdoc};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::dialer::{Dialer, Socket};
use crate::writer::length_prefixed;
use crate::{Sequence, Writer};

/// Holds no buffer: with one request at a time, nothing is left over after a reply.
pub(crate) struct Connection {
    stream: Pin<Box<dyn Socket>>,
    request_id: u32,
}

/// A named run of documents sent beside the command, as drivers send inserts and updates.
pub(crate) type Documents<'a> = (&'static str, &'a dyn Fn(&mut Sequence));

const OP_MSG: u32 = 2013;
/// The message header, the flags, and the kind of the first section.
const BODY_OFFSET: usize = 21;
const MESSAGE_BYTES_MAX: usize = 48_000_000;
/// Most replies fit, and so take one system call.
const FIRST_READ_BYTES: usize = 8192;

impl Connection {
    pub(crate) fn over(stream: Pin<Box<dyn Socket>>) -> Self {
        Self { stream, request_id: 0 }
    }

    /// Connects, shakes hands and logs in, leaving the server's `hello` in `reply`.
    pub(crate) async fn open(dialer: &Dialer, address: &str, reply: &mut Vec<u8>) -> io::Result<Self> {
        let mut connection = Self::over(dialer.connect(address).await?);
        let client = rawdoc! {
            "application": {"name": application_name()},
            "driver": {"name": "waybill-bench", "version": env!("CARGO_PKG_VERSION")},
            "os": {"type": std::env::consts::OS},
        };
        connection.hello(&rawdoc! {"client": client}, reply).await?;
        dialer.log_in(&mut connection).await.map_err(io::Error::other)?;
        Ok(connection)
    }

    pub(crate) async fn hello(&mut self, extra: &RawDocument, reply: &mut Vec<u8>) -> io::Result<()> {
        let mut request = Vec::new();
        frame(&mut request, |w| _ = w.int("hello", 1).fields_of(extra).str("$db", "admin"), None);
        self.round_trip(&mut request, reply).await
    }

    /// After an error, or if this future is dropped, the connection must not be used again.
    pub(crate) async fn round_trip(&mut self, request: &mut [u8], reply: &mut Vec<u8>) -> io::Result<()> {
        self.request_id = self.request_id.wrapping_add(1);
        request[4..8].copy_from_slice(&self.request_id.to_le_bytes());
        self.stream.write_all(request).await?;
        self.stream.flush().await?;

        reply.clear();
        reply.reserve(FIRST_READ_BYTES);
        self.fill(reply, BODY_OFFSET).await?;
        let length = word(reply, 0) as usize;
        let answers_request = word(reply, 8) == self.request_id && word(reply, 12) == OP_MSG;
        let is_plain_body = word(reply, 16) == 0 && reply[BODY_OFFSET - 1] == 0;
        if !answers_request || !is_plain_body || !(reply.len()..=MESSAGE_BYTES_MAX).contains(&length) {
            return Err(io::Error::other("the reply's header does not answer the request"));
        }
        reply.reserve(length - reply.len());
        self.fill(reply, length).await
    }

    async fn fill(&mut self, reply: &mut Vec<u8>, length: usize) -> io::Result<()> {
        while reply.len() < length {
            if self.stream.read_buf(reply).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(())
    }
}

/// By this a server tells this process's connections from all others.
pub fn application_name() -> &'static str {
    static NAME: LazyLock<String> = LazyLock::new(|| format!("waybill-{}", ObjectId::new()));
    &NAME
}

/// Replaces `request` with a message. [`Connection::round_trip`] numbers it.
pub(crate) fn frame(request: &mut Vec<u8>, body: impl FnOnce(&mut Writer), documents: Option<Documents>) {
    request.clear();
    length_prefixed(request, |request| {
        request.extend([0, 0, OP_MSG, 0].into_iter().flat_map(u32::to_le_bytes));
        request.push(0);
        Sequence(request).push(body);
        if let Some((name, documents)) = documents {
            request.push(1);
            length_prefixed(request, |request| {
                request.extend_from_slice(name.as_bytes());
                request.push(0);
                documents(&mut Sequence(request));
            });
        }
    });
}

pub(crate) fn body(reply: &[u8]) -> bson::error::Result<&RawDocument> {
    RawDocument::from_bytes(reply.get(BODY_OFFSET..).unwrap_or_default())
}

fn word(message: &[u8], offset: usize) -> u32 {
    u32::from_le_bytes(std::array::from_fn(|i| message[offset + i]))
}
