//! A request or a reply that cannot be decoded fails that request, and not its link.
//!
//! It has passed its frame's checksum, so it was sent as it is, and would be sent so again on any new link. Only a message
//! that names no request is an error here.

use serde::Deserialize;
use waybill_document::{Code, Error};

use crate::{DecodeError, NodeMessage, Request, RequestId, RouterMessage, Timestamp, decode};

/// How a `RouterMessage` begins. The variants are in the same places.
#[derive(Deserialize)]
enum RouterHeader {
    Ping,
    Request { id: RequestId },
}

/// The same for a `NodeMessage`.
#[derive(Deserialize)]
enum NodeHeader {
    Leadership,
    Reply { id: RequestId, clock: Timestamp },
}

impl RouterMessage {
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        decode(bytes).or_else(|error| match decode(bytes) {
            Ok(RouterHeader::Request { id }) => Ok(Self::Request { id, request: Request::Undecodable }),
            Ok(RouterHeader::Ping) | Err(_) => Err(error),
        })
    }
}

impl NodeMessage {
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        decode(bytes).or_else(|error| match decode(bytes) {
            Ok(NodeHeader::Reply { id, clock }) => {
                let message = "a group's reply could not be decoded, which is a bug; please report it. If this was a \
                               write outside a transaction, it may or may not have taken effect";
                let result = Err(Error::new(Code::Undecodable, message).into());
                Ok(Self::Reply { id, clock, epoch: None, result, effort: Default::default() })
            }
            Ok(NodeHeader::Leadership) | Err(_) => Err(error),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Document, Failure, Reply, StatementResult, encode};

    const ID: RequestId = RequestId(300);

    #[test]
    fn a_request_keeps_its_id() {
        let bytes = encode(&RouterMessage::Request {
            id: ID,
            request: crate::request::Whereabouts(crate::LocationHintKey(7)).into(),
        });
        let cut = RouterMessage::decode(&bytes[..bytes.len() - 1]);
        assert!(matches!(cut, Ok(RouterMessage::Request { id: ID, request: Request::Undecodable })));
        assert!(RouterMessage::decode(&bytes[..1]).is_err());
    }

    #[test]
    fn a_reply_becomes_its_requests_error() {
        let image = Some(Document::from_static(b"\x08\0\0\0\x10a\0\0"));
        let result = StatementResult::Done { matched: true, modified: true, upserted_id: None, image };
        let result = Ok(Reply::Receipt(Some(result)));
        let reply = NodeMessage::Reply { id: ID, clock: Timestamp(9), epoch: None, result, effort: Default::default() };
        assert!(matches!(
            NodeMessage::decode(&encode(&reply)),
            Ok(NodeMessage::Reply { id: ID, clock: Timestamp(9), result: Err(Failure::Error(error)), .. })
                if error.code == Code::Undecodable
        ));
    }
}
