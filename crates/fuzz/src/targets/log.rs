//! Recovery of a log whose files have been edited, with their checksums mended or not.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::rc::Rc;

use crc32c::{crc32c, crc32c_append};
use waybill_protocol::{LogIndex, Term};
use waybill_storage::{Batch, FileNumber, Log, LogConfig, LogFiles, LogPosition, MemoryStore, Mutation, Table};

use crate::edit::Edit;

const CONFIG: LogConfig = LogConfig { segment_bytes: 400, cache_bytes: 0, salt: 0x5eed_5a17_0123_4567 };
const FRAME_HEADER_BYTES: usize = 24;
const RECORD_HEADER_BYTES: usize = 8;

/// Whatever recovery accepts can be read, applied, appended to and recovered again.
pub(super) fn recover(input: &[u8]) {
    let Some((&run, edits)) = input.split_first() else { return };
    let files = Files::default();
    let (mut log, _) = Log::open(files.clone(), CONFIG, LogPosition::default()).expect("an empty log opens");
    append(&mut log, &files, 16);
    if run % 2 == 0 {
        log.drop_segment(LogIndex(8));
        append(&mut log, &files, 4);
    }

    let (numbers, mut contents): (Vec<_>, Vec<_>) = files.0.take().into_iter().unzip();
    Edit::parse_all(edits).iter().for_each(|edit| edit_records(&mut contents, edit));
    files.0.replace(numbers.into_iter().zip(contents).collect());

    let index = u64::from(run / 2 % 24);
    let applied = LogPosition { term: Term(index.div_ceil(5)), index: LogIndex(index) };
    for _ in 0..2 {
        let Ok((mut log, _)) = Log::open(files.clone(), CONFIG, applied) else { return };
        let mut store = MemoryStore::default();
        for index in log.base().index.0 + 1..=log.end().index.0 {
            for entry in log.read(LogIndex(index), log.end().index, 100).unwrap_or_default() {
                let _ = store.apply_entry(&entry);
            }
        }
        store.compact();
        log.drop_segment(applied.index);
        append(&mut log, &files, 3);
    }
}

fn append(log: &mut Log<Files>, files: &Files, count: usize) {
    for _ in 0..count {
        let (end, mut batch) = (log.end(), Batch::default());
        let (key, table) = ([end.index.0 as u8; 16], Table::ALL[end.index.0 as usize % Table::ALL.len()]);
        batch.push(Mutation::Put { table, key: &key, value: &key[..9] });
        batch.push(match end.index.0 % 2 {
            0 => Mutation::DeleteVersions { newest: &key },
            _ => Mutation::DeleteRange { table, start: &[1], end: &[2] },
        });
        let term = Term(end.term.0 + u64::from(end.index.0 % 5 == 0));
        log.append(LogPosition { term, index: LogIndex(end.index.0 + 1) }, batch.into_entry());
        if let Some(job) = log.take_job() {
            job.run(&mut files.clone()).expect("the disk is sound");
            log.job_done();
        }
    }
}

/// Edits one record or one frame's header. Most edits keep the size and mend the checksums, so as to get past them.
pub(super) fn edit_records(files: &mut [Vec<u8>], edit: &Edit) {
    let mut parts = Vec::new();
    for (file, bytes) in files.iter().enumerate() {
        for frame in pieces(bytes, 0..bytes.len(), FRAME_HEADER_BYTES, 16) {
            let records = pieces(bytes, frame.start + FRAME_HEADER_BYTES..frame.end, RECORD_HEADER_BYTES, 0);
            let payloads = records.iter().map(|record| record.start + RECORD_HEADER_BYTES..record.end);
            let header = frame.start..frame.start + 16;
            parts.extend(payloads.chain([header]).map(|part| (file, frame.clone(), records.clone(), part)));
        }
    }
    let Some(place) = edit.item.checked_rem(parts.len()) else { return };
    let (file, frame, records, part) = parts.swap_remove(place);
    let bytes = &mut files[file];
    if edit.subject >= 224 {
        return edit.apply(bytes);
    }
    let mut edited = bytes[part.clone()].to_vec();
    edit.apply(&mut edited);
    edited.resize(part.len(), 0);
    bytes[part].copy_from_slice(&edited);

    let mut sum = 0;
    for record in records {
        let (header, payload) = bytes[record].split_at_mut(RECORD_HEADER_BYTES);
        header[4..].copy_from_slice(&crc32c(payload).to_le_bytes());
        sum = crc32c_append(sum, header);
    }
    let (header, rest) = bytes[frame].split_at_mut(FRAME_HEADER_BYTES - 4);
    rest[..4].copy_from_slice(&crc32c_append(sum, header).to_le_bytes());
}

/// Cuts `within` into pieces, each a header that holds its body's length, and then that body.
fn pieces(bytes: &[u8], mut within: Range<usize>, header_bytes: usize, length_at: usize) -> Vec<Range<usize>> {
    let next = || {
        let length = u32::from_le_bytes(*bytes.get(within.start + length_at..)?.first_chunk()?) as usize;
        let piece = within.start..within.start + header_bytes + length;
        within.start = piece.end;
        (length > 0 && piece.end <= within.end).then_some(piece)
    };
    std::iter::from_fn(next).collect()
}

#[derive(Clone, Default)]
struct Files(Rc<RefCell<BTreeMap<FileNumber, Vec<u8>>>>);

impl LogFiles for Files {
    fn list(&self) -> io::Result<Vec<(FileNumber, u64)>> {
        Ok(self.0.borrow().iter().map(|(file, bytes)| (*file, bytes.len() as u64)).collect())
    }

    fn read(&self, file: FileNumber, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let files = self.0.borrow();
        let bytes = files.get(&file).and_then(|bytes| bytes.get(offset as usize..)?.get(..length));
        Ok(bytes.ok_or(io::ErrorKind::UnexpectedEof)?.to_vec())
    }

    fn write(&mut self, file: FileNumber, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut files = self.0.borrow_mut();
        let (file, offset) = (files.entry(file).or_default(), offset as usize);
        file.splice(offset..file.len().min(offset + bytes.len()), bytes.iter().copied());
        Ok(())
    }

    fn sync(&mut self, _: FileNumber) -> io::Result<()> {
        Ok(())
    }

    fn remove(&mut self, file: FileNumber) -> io::Result<()> {
        self.0.borrow_mut().remove(&file);
        Ok(())
    }
}
