//! One of each thing that this crate encodes by hand, for `waybill-formats` to hold to their golden bytes.

use waybill_protocol::{LogIndex, Term, Timestamp};

use crate::fs::{Seal, encode_mark};
use crate::log::FrameBuilder;
use crate::{Batch, IndexEntry, LogPosition, Mark, Mutation, Table, VersionKind, version_key};

#[doc(hidden)]
pub fn format_samples() -> Vec<(&'static str, Vec<u8>)> {
    let mut batch = Batch::default();
    batch.push(Mutation::Put { table: Table::Indexes, key: b"key", value: b"value" });
    batch.count_operation();
    let entry = batch.into_entry();
    let mut frame = FrameBuilder::new(0);
    frame.push_entry(LogPosition { term: Term(3), index: LogIndex(4) }, &entry);
    let mut known_commit = FrameBuilder::new(0);
    known_commit.push_known_commit(LogPosition { term: Term(3), index: LogIndex(4) });
    let time = Timestamp(0x0304);
    vec![
        ("log entry", entry.to_vec()),
        ("log frame", frame.finish(1, 2)),
        ("log frame of hearsay", known_commit.finish(1, 2)),
        ("mark", encode_mark(Mark { token: 1, syncs: 2 }, Seal { inode: 3, changed_at_ns: 4, generation: 0 }).into()),
        ("whole version's key", version_key(b"id", time, VersionKind::Whole)),
        ("delta's key", version_key(b"id", time, VersionKind::Delta)),
        ("deleted version's key", version_key(b"id", time, VersionKind::Deleted)),
        ("merged delta's key", version_key(b"id", time, VersionKind::Merged)),
        ("live index entry", IndexEntry::Live.encode()),
        ("dated index entry", IndexEntry::LiveSince(time).encode()),
        ("dead index entry", IndexEntry::DeadSince(time).encode()),
    ]
}
