//! The end of a log of format 20, which has the rows that its store had not yet flushed.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::ensure;
use crc32c::{crc32c, crc32c_append};
use waybill_protocol::{GroupId, MemberId, decode};
use waybill_storage::{LogDirectory, LogFiles, LogPosition};

const ENTRY: u8 = 0;
const SUMMED_HEADER_BYTES: usize = 20;

pub(super) struct Tail {
    pub group: GroupId,
    pub member: MemberId,
    pub entries: Vec<Vec<u8>>,
}

/// One sync.
struct Frame {
    salt: u64,
    number: u64,
    owner: Option<(GroupId, MemberId)>,
    /// By index. Only those that follow the store's last are kept.
    entries: Vec<(u64, Option<Vec<u8>>)>,
}

pub(super) fn read(directory: &Path, applied: LogPosition) -> anyhow::Result<Tail> {
    let (files, mut frames) = (LogDirectory::open(directory)?, Vec::<Frame>::new());
    for (file, length) in files.list()? {
        let (bytes, mut next) = (files.read(file, 0, length as usize)?, None);
        let mut rest = &bytes[..];
        // A file is reused, so an earlier life's frames may follow its last.
        while let Some(frame) =
            Frame::take(&mut rest, applied).filter(|it| next.is_none_or(|next| next == (it.salt, it.number)))
        {
            next = Some((frame.salt, frame.number + 1));
            frames.push(frame);
        }
    }
    frames.sort_by_key(|frame| frame.number);
    let (salt, mut owner, mut entries) = (frames.last().map(|frame| frame.salt), None, BTreeMap::new());
    for frame in frames.into_iter().filter(|frame| Some(frame.salt) == salt) {
        owner = frame.owner.or(owner);
        for (index, entry) in frame.entries {
            // An index that comes again is a rollback.
            entries.split_off(&index);
            entries.extend(entry.map(|entry| (index, entry)));
        }
    }
    ensure!(entries.keys().zip(applied.index.0 + 1..).all(|(index, due)| *index == due), "its log lacks some entries");
    let (group, member) = owner.ok_or_else(|| anyhow::anyhow!("its log is empty or damaged"))?;
    Ok(Tail { group, member, entries: entries.into_values().collect() })
}

impl Frame {
    fn take(bytes: &mut &[u8], applied: LogPosition) -> Option<Self> {
        let header = bytes.get(..SUMMED_HEADER_BYTES)?;
        let (salt, number) = (u64::from_le_bytes(take(bytes)?), u64::from_le_bytes(take(bytes)?));
        let (mut records, checksum) = take_summed(bytes)?;
        let (mut frame, mut sum) = (Self { salt, number, owner: None, entries: Vec::new() }, 0);
        while !records.is_empty() {
            sum = crc32c_append(sum, records.get(..8)?);
            let (mut payload, _) = take_summed(&mut records).filter(|(payload, sum)| crc32c(payload) == *sum)?;
            if take(&mut payload)? == [ENTRY] {
                let (index, term) = (u64::from_le_bytes(take(&mut payload)?), u64::from_le_bytes(take(&mut payload)?));
                // A resync leaves the old log's files, whose last entries it may have rolled back.
                let follows = index > applied.index.0 && term >= applied.term.0;
                frame.entries.push((index, follows.then(|| payload.to_vec())));
            } else {
                frame.owner = Some(decode::<(u32, _)>(payload).ok()?.1);
            }
        }
        (crc32c_append(sum, header) == checksum).then_some(frame)
    }
}

/// A length, a checksum, and so many bytes.
fn take_summed<'a>(bytes: &mut &'a [u8]) -> Option<(&'a [u8], u32)> {
    let (length, checksum) = (u32::from_le_bytes(take(bytes)?), u32::from_le_bytes(take(bytes)?));
    Some((bytes.split_off(..length as usize)?, checksum))
}

fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.split_off(..N)?.try_into().ok()
}
