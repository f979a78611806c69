//! The log entry that replaces a member.

use bytes::Bytes;
use waybill_protocol::{Membership, decode, encode};

use crate::{Batch, Mutation, Table};

/// The latest membership is also a row, so that a checkpoint carries it and every primary starts with it.
pub const MEMBERSHIP_KEY: &[u8] = b"#roster";

/// It also puts an empty row under `marker`, if there is one.
pub fn membership_entry(membership: &Membership, marker: Option<&[u8]>) -> Bytes {
    let mut batch = Batch::default();
    batch.push(Mutation::Put { table: Table::Records, key: MEMBERSHIP_KEY, value: &encode(membership) });
    if let Some(key) = marker {
        batch.push(Mutation::Put { table: Table::Records, key, value: &[] });
    }
    batch.into_entry()
}

/// A membership has an entry to itself, with no operations, so ordinary entries are told apart by their first four bytes.
pub fn membership_in(entry: &[u8]) -> Option<Membership> {
    match (Batch::operations(entry) == 0).then(|| Batch::mutations(entry).next())?? {
        Ok(Mutation::Put { table: Table::Records, key: MEMBERSHIP_KEY, value }) => decode(value).ok(),
        _ => None,
    }
}
