//! The log entry that replaces a member.

use bytes::Bytes;
use waybill_protocol::{Roster, decode, encode};

use crate::{Batch, Mutation, Table};

/// The latest roster is also a row, so that a checkpoint carries it and every primary starts with it.
pub const ROSTER_KEY: &[u8] = b"#roster";

pub fn roster_entry(roster: &Roster) -> Bytes {
    let mut batch = Batch::default();
    batch.push(Mutation::Put { table: Table::Records, key: ROSTER_KEY, value: &encode(roster) });
    batch.into_entry()
}

/// A roster has an entry to itself, with no operations, so ordinary entries are told apart by their first four bytes.
pub fn roster_in(entry: &[u8]) -> Option<Roster> {
    match (Batch::operations(entry) == 0).then(|| Batch::mutations(entry).next())?? {
        Ok(Mutation::Put { table: Table::Records, key: ROSTER_KEY, value }) => decode(value).ok(),
        _ => None,
    }
}
