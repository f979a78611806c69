//! What can still be read of a log that is too damaged to use. It is only ever shown to an operator.

use std::collections::BTreeMap;

use bytes::Bytes;
use waybill_protocol::LogIndex;

use super::frame::{FRAME_HEADER_BYTES, FrameHeader, Record};
use crate::{Log, LogFiles, LogPosition};

impl<F: LogFiles> Log<F> {
    /// The entries after `applied` of every whole frame, in order, and perhaps with gaps. The first job destroys them.
    pub fn remnants(&self, applied: LogIndex) -> Vec<(LogPosition, Bytes)> {
        let listing = self.files.list().unwrap_or_default();
        let heads = listing.iter().filter_map(|&(file, _)| self.files.read(file, 0, FRAME_HEADER_BYTES).ok());
        let mut logs: BTreeMap<_, _> =
            heads.filter_map(|head| Some((FrameHeader::parse(&head)?.salt, BTreeMap::new()))).collect();
        for bytes in listing.iter().filter_map(|&(file, length)| self.files.read(file, 0, length as usize).ok()) {
            for (salt, frames) in &mut logs {
                let salt = salt.to_le_bytes();
                frames.extend(memchr::memmem::find_iter(&bytes, &salt).filter_map(|at| frame(&bytes[at..], applied)));
            }
        }
        // Spare files may be left of an earlier log, whose syncs have lower numbers.
        let frames = logs.into_values().max_by_key(|frames| frames.keys().next_back().copied()).unwrap_or_default();
        let mut entries: Vec<(LogPosition, Bytes)> = Vec::new();
        for (position, entry) in frames.into_values().flatten() {
            entries.truncate(entries.partition_point(|(earlier, _)| earlier.index < position.index));
            entries.push((position, entry));
        }
        entries
    }
}

/// With its sync number.
fn frame(bytes: &[u8], applied: LogIndex) -> Option<(u64, Vec<(LogPosition, Bytes)>)> {
    let header = FrameHeader::parse(bytes)?;
    let entries = header.verify(bytes)?.into_iter().filter_map(|(_, record)| match record {
        Record::Entry(position, entry) if position.index > applied => Some((position, Bytes::copy_from_slice(entry))),
        _ => None,
    });
    Some((header.sync, entries.collect()))
}
