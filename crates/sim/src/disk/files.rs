//! The log's directory. A power loss keeps any part of what was not synced, and may bring removed files back.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use waybill_storage::{FileNumber, LogFiles};

use super::{Disk, SyncFailure};
use crate::dice::Dice;
use crate::model::WriteId;

#[derive(Clone, Default)]
pub(super) struct Directory {
    files: BTreeMap<FileNumber, File>,
    /// Removed since the directory was last synced.
    removed: BTreeMap<FileNumber, File>,
}

#[derive(Clone, Default)]
struct File {
    cached: Vec<u8>,
    durable: Vec<u8>,
    dirty: Vec<Range<usize>>,
    name_synced: bool,
}

impl LogFiles for Disk {
    fn list(&self) -> io::Result<Vec<(FileNumber, u64)>> {
        let drive = &mut *self.drive();
        let mut files: Vec<_> =
            drive.contents.log.files.iter().map(|(&number, file)| (number, file.cached.len() as u64)).collect();
        drive.dice.shuffle(&mut files);
        Ok(files)
    }

    fn read(&self, file: FileNumber, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let drive = self.drive();
        let file = drive.contents.log.files.get(&file).ok_or(io::ErrorKind::NotFound)?;
        Ok(file.cached.get(offset as usize..offset as usize + length).ok_or(io::ErrorKind::UnexpectedEof)?.to_vec())
    }

    fn write(&mut self, file: FileNumber, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let drive = &mut *self.drive();
        let (file, offset) = (drive.contents.log.files.entry(file).or_default(), offset as usize);
        assert!(offset <= file.cached.len(), "a write at {offset} is past the file's end, {}", file.cached.len());
        let fits = if drive.full { drive.dice.within(0..=bytes.len() / 2) } else { bytes.len() };
        overwrite(&mut file.cached, offset, &bytes[..fits]);
        file.dirty.push(offset..offset + fits);
        if drive.full { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn sync(&mut self, file: FileNumber) -> io::Result<()> {
        let drive = &mut *self.drive();
        let directory = &mut drive.contents.log;
        let file = directory.files.entry(file).or_default();
        if let Some(failure) = drive.next_sync.take() {
            match failure {
                SyncFailure::Torn => file.tear(&mut drive.dice),
                SyncFailure::PagesKept => file.dirty.clear(),
            }
            drive.has_failed = true;
            return Err(io::Error::other("a simulated I/O error"));
        }
        for range in file.dirty.drain(..) {
            overwrite(&mut file.durable, range.start, &file.cached[range.clone()]);
            if !drive.is_disowned {
                drive.synced_writes.extend(WriteId::found_in(&file.cached[range]));
            }
        }
        if !std::mem::replace(&mut file.name_synced, true) {
            directory.removed.clear();
        }
        Ok(())
    }

    fn remove(&mut self, file: FileNumber) -> io::Result<()> {
        let directory = &mut self.drive().contents.log;
        directory.removed.extend(directory.files.remove_entry(&file));
        Ok(())
    }
}

impl Directory {
    pub(super) fn lose_power(&mut self, dice: &mut Dice) {
        self.files.retain(|_, file| file.name_synced || dice.chance(0.5));
        for (number, file) in std::mem::take(&mut self.removed) {
            if dice.chance(0.5) {
                self.files.entry(number).or_insert(file);
            }
        }
        for file in self.files.values_mut() {
            file.tear(dice);
            file.name_synced = true;
        }
    }

    /// Flips a bit, blanks a stretch, cuts a file short, or loses one.
    pub(super) fn damage(&mut self, dice: &mut Dice) {
        let numbers: Vec<_> = self.files.keys().copied().collect();
        let Some(number) = (!numbers.is_empty()).then(|| dice.pick(&numbers)) else { return };
        let mut bytes = self.files.remove(&number).map(|file| file.cached).unwrap_or_default();
        let Some(used) = bytes.iter().rposition(|&byte| byte != 0) else { return };
        let at = dice.within(0..=used);
        match dice.within(0..4) {
            0 => bytes[at] ^= 1 << dice.within(0..8),
            1 => bytes[at..].iter_mut().take(512).for_each(|byte| *byte = 0),
            2 => bytes.truncate(at),
            _ => return,
        }
        self.files.insert(number, File { durable: bytes.clone(), cached: bytes, dirty: Vec::new(), name_synced: true });
    }
}

impl File {
    /// Keeps some pieces of what was not synced, not necessarily the first ones.
    fn tear(&mut self, dice: &mut Dice) {
        let (piece_bytes, survival) = (dice.pick(&[16, 512, 4096]), dice.pick(&[0.0, 0.5, 0.9, 1.0]));
        for range in self.dirty.drain(..) {
            for start in range.clone().step_by(piece_bytes).filter(|_| dice.chance(survival)) {
                overwrite(&mut self.durable, start, &self.cached[start..range.end.min(start + piece_bytes)]);
            }
        }
        self.cached.clone_from(&self.durable);
    }
}

pub(super) fn overwrite(file: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    file.resize(file.len().max(offset + bytes.len()), 0);
    file[offset..offset + bytes.len()].copy_from_slice(bytes);
}
