//! A driver's side of MongoDB's OP_MSG framing, written apart from the server's.

use bson::Document;
use bytes::Bytes;

const OP_MSG: u32 = 2013;
/// A length, two request numbers, the operation, flags, and the body section's kind.
const HEADER_BYTES: usize = 21;

pub(crate) fn encode(request: u32, command: &Document) -> Bytes {
    let body = command.to_vec().expect("workloads build valid documents");
    let header = [(HEADER_BYTES + body.len()) as u32, request, 0, OP_MSG, 0].map(u32::to_le_bytes);
    [header.as_flattened(), &[0], &body].concat().into()
}

/// The number of the request that this answers, and the body.
pub(crate) fn decode(frame: &[u8]) -> Option<(u32, Document)> {
    let (header, body) = frame.split_at_checked(HEADER_BYTES)?;
    let word = |place: usize| u32::from_le_bytes(header.as_chunks().0[place]);
    let well_formed = word(0) as usize == frame.len() && word(3) == OP_MSG && header[HEADER_BYTES - 1] == 0;
    well_formed.then_some((word(2), Document::from_reader(body).ok()?))
}
