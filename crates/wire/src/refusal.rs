//! Errors that are answered from a message's first bytes, without the rest being kept or read.

use waybill_document::{Code, Error};

use crate::frame::Envelope;
use crate::frontend::Frontend;
use crate::reply;
use crate::writer::Writer;

/// Room for any handshake or step of a login. An unauthenticated client can make a router hold only a few of these.
pub(crate) const UNAUTHENTICATED_CLIENT_BYTES_MAX: usize = 16 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("the router has as many connections as its setting connections_max allows")]
    TooManyConnections,
    #[error("the router is out of file descriptors; raise its limit with `ulimit -n`, or LimitNOFILE under systemd")]
    OutOfDescriptors,
    #[error("this address has too many connections that have not logged in; see the setting connections_max")]
    TooManyUnauthenticatedClients,
    #[error("a message of more than {UNAUTHENTICATED_CLIENT_BYTES_MAX} bytes requires authentication")]
    TooLargeForUnauthenticatedClient,
}

impl Refusal {
    /// The frame that answers a message of `length` bytes, once `received` has enough of its start. It is empty if the
    /// message wants no reply.
    pub fn reply_to(self, frontend: &Frontend, received: &[u8], length: usize) -> Option<Vec<u8>> {
        let envelope = Envelope::peek(received, length)?;
        if !envelope.wants_reply {
            return Some(Vec::new());
        }
        let code =
            if self == Self::TooLargeForUnauthenticatedClient { Code::Unauthorized } else { Code::TooManyFilesOpen };
        let mut frame = Vec::new();
        envelope.start_reply(&mut frame);
        let mut reply = Writer::open(frame);
        reply::failure(&mut reply, &Error::new(code, self.to_string()), &[], None);
        reply::topology_version(&mut reply, &frontend.host.worker);
        Some(envelope.finish_reply(reply.close(), 0, false))
    }
}
