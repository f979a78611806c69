//! A member's disk in memory. It outlives the replica, and can be copied, emptied and spoilt.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::io;
use std::rc::Rc;

use bytes::Bytes;
use waybill_protocol::{LogIndex, decode, encode};
use waybill_replica::{GROUP_INCARNATION_KEY, PAST_REPLACEMENT_PREFIX};
use waybill_storage::{
    Batch, CheckpointFile, FileNumber, GivenUp, LogFiles, LogPosition, MEMBERSHIP_KEY, Mark, MarkFile, Mutation,
    ReplicaStore, Rows, Scan, Store, StoreError, Table,
};

#[derive(Clone, Default)]
pub(crate) struct Disk(pub(crate) Rc<RefCell<Image>>);

#[derive(Clone, Default)]
pub(crate) struct Image {
    pub(crate) log: BTreeMap<FileNumber, Vec<u8>>,
    pub(crate) store: Applied,
    pub(crate) applying: (Vec<Bytes>, LogPosition),
    /// What a crash leaves of the store.
    pub(crate) flushed: Applied,
    pub(crate) checkpoint: Option<Vec<u8>>,
    pub(crate) staged: BTreeMap<String, Vec<u8>>,
    pub(crate) set_aside: Vec<Vec<u64>>,
    pub(crate) has_no_room_aside: bool,
    /// The only other rows that a replica reads. No checkpoint carries them.
    pub(crate) membership_rows: BTreeMap<Vec<u8>, Vec<u8>>,
    /// What reads of the log's files give, until they are told to go to the disk.
    pub(crate) cached: BTreeMap<FileNumber, Vec<u8>>,
    pub(crate) full: bool,
    /// The store finishes no write, though the log does.
    pub(crate) is_store_stuck: bool,
    /// A stuck store finishes the write that it has in hand, and no other.
    pub(crate) is_store_let_through: bool,
    /// The store alone has no room.
    pub(crate) is_store_full: bool,
    /// For the store and the staged files together. Only staging heeds it.
    pub(crate) capacity_bytes: Option<usize>,
    /// Staging has been refused since the last copy was installed.
    pub(crate) has_lacked_room: bool,
    /// Stores that were wiped to make room.
    pub(crate) discards: u32,
    /// Every read of the log fails.
    pub(crate) is_unreadable: bool,
    pub(crate) overstates_checkpoints: bool,
    /// How many more times it says that its checkpoint is not ready.
    pub(crate) checkpoint_delays: u32,
    /// The test has told the replica that this store is damaged, and nothing has replaced it since.
    pub(crate) is_said_damaged: bool,
}

impl Image {
    pub(crate) fn used_bytes(&self) -> usize {
        encode(&self.store).len() + self.staged.values().map(Vec::len).sum::<usize>()
    }
}

/// The store is the list of the writes applied to it, so two histories are easy to compare; and the row that says whose
/// it is.
pub(crate) type Applied = (LogPosition, Vec<u64>, Option<Vec<u8>>);

pub(crate) fn entry(write: u64) -> Bytes {
    entry_of(write, &[7; 100])
}

pub(crate) fn entry_of(write: u64, value: &[u8]) -> Bytes {
    let mut batch = Batch::default();
    batch.push(Mutation::Put { table: Table::Records, key: &write.to_le_bytes(), value });
    batch.count_operation();
    batch.into_entry()
}

fn writes_in(entry: &[u8]) -> impl Iterator<Item = u64> {
    let writes = rows_in(entry).filter(|(key, _)| *key != GROUP_INCARNATION_KEY && !is_of_membership(key));
    writes.map(|(key, _)| u64::from_le_bytes(key.try_into().unwrap()))
}

fn is_of_membership(key: &[u8]) -> bool {
    key == MEMBERSHIP_KEY || key.starts_with(PAST_REPLACEMENT_PREFIX)
}

fn rows_in(entry: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    Batch::mutations(entry).filter_map(|mutation| match mutation.unwrap() {
        Mutation::Put { key, value, .. } => Some((key, value)),
        _ => None,
    })
}

/// The mark, and whether the hypervisor says that the running machine has been restored.
#[derive(Clone, Default)]
pub(crate) struct Tmpfs(pub(crate) Rc<RefCell<Option<Mark>>>, pub(crate) Rc<Cell<bool>>);

impl MarkFile for Tmpfs {
    fn load(&self) -> Option<Mark> {
        *self.0.borrow()
    }

    fn store(&mut self, mark: Option<Mark>) -> io::Result<()> {
        self.0.replace(mark);
        Ok(())
    }

    fn is_machine_restored(&self) -> bool {
        self.1.get()
    }
}

impl LogFiles for Disk {
    fn list(&self) -> io::Result<Vec<(FileNumber, u64)>> {
        Ok(self.0.borrow().log.iter().map(|(file, bytes)| (*file, bytes.len() as u64)).collect())
    }

    fn read(&self, file: FileNumber, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let image = self.0.borrow();
        if image.is_unreadable {
            return Err(io::Error::other("a bad sector"));
        }
        let bytes = image.cached.get(&file).or(image.log.get(&file));
        let bytes = bytes.and_then(|bytes| bytes.get(offset as usize..offset as usize + length));
        bytes.map(<[u8]>::to_vec).ok_or(io::ErrorKind::UnexpectedEof.into())
    }

    fn uncache(&self, file: FileNumber) {
        self.0.borrow_mut().cached.remove(&file);
    }

    fn write(&mut self, file: FileNumber, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut image = self.0.borrow_mut();
        if image.full {
            return Err(io::ErrorKind::StorageFull.into());
        }
        write_at(image.log.entry(file).or_default(), offset, bytes);
        Ok(())
    }

    fn sync(&mut self, _: FileNumber) -> io::Result<()> {
        Ok(())
    }

    fn remove(&mut self, file: FileNumber) -> io::Result<()> {
        self.0.borrow_mut().log.remove(&file);
        Ok(())
    }
}

fn write_at(file: &mut Vec<u8>, offset: u64, bytes: &[u8]) {
    let end = offset as usize + bytes.len();
    file.resize(file.len().max(end), 0);
    file[offset as usize..end].copy_from_slice(bytes);
}

impl Store for Disk {
    fn get(&self, _: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        let image = self.0.borrow();
        Ok(if key == GROUP_INCARNATION_KEY { image.store.2.clone() } else { image.membership_rows.get(key).cloned() })
    }

    fn scan<'a>(&'a self, _: Scan<'_>) -> Box<dyn Rows + 'a> {
        unreachable!("a replica reads no rows")
    }
}

const CHECKPOINT_FILE: &str = "writes";

impl ReplicaStore for Disk {
    fn applied(&self) -> Result<LogPosition, StoreError> {
        Ok(self.0.borrow().store.0)
    }

    fn start_apply(&mut self, entries: Vec<Bytes>, through: LogPosition) {
        self.0.borrow_mut().applying = (entries, through);
    }

    fn finish_apply(&mut self) -> Option<Result<(), StoreError>> {
        let mut image = self.0.borrow_mut();
        if image.is_store_stuck && !std::mem::take(&mut image.is_store_let_through) {
            return None;
        }
        let (entries, through) = std::mem::take(&mut image.applying);
        if image.full || image.is_store_full {
            return Some(Err(StoreError::Full));
        }
        assert_eq!(image.store.0.index.0 + entries.len() as u64, through.index.0, "entries are applied in order");
        image.store.1.extend(entries.iter().flat_map(|entry| writes_in(entry)));
        if let Some((_, row)) = rows_in(&entries[0]).find(|(key, _)| *key == GROUP_INCARNATION_KEY) {
            image.store.2 = Some(row.to_vec());
        }
        for (key, row) in entries.iter().flat_map(|entry| rows_in(entry)).filter(|(key, _)| is_of_membership(key)) {
            image.membership_rows.insert(key.to_vec(), row.to_vec());
        }
        image.store.0 = through;
        Some(Ok(()))
    }

    fn persisted(&self) -> Result<LogIndex, StoreError> {
        Ok(self.0.borrow().flushed.0.index)
    }

    fn request_flush(&mut self) -> Result<(), StoreError> {
        let mut image = self.0.borrow_mut();
        image.flushed = image.store.clone();
        Ok(())
    }

    fn checkpoint(&mut self) -> Result<Option<Vec<CheckpointFile>>, StoreError> {
        let mut image = self.0.borrow_mut();
        if image.checkpoint_delays > 0 {
            image.checkpoint_delays -= 1;
            return Ok(None);
        }
        let Some(bytes) = &image.checkpoint else {
            image.checkpoint = Some(encode(&image.store));
            return Ok(None);
        };
        let file = |name: &str, size_bytes| CheckpointFile { name: name.to_owned(), size_bytes };
        let claimed = if image.overstates_checkpoints { u64::MAX } else { 0 };
        Ok(Some(vec![file("empty", claimed), file(CHECKPOINT_FILE, bytes.len() as u64)]))
    }

    fn read_checkpoint(&mut self, _: &str, offset: u64, length: usize) -> Result<Vec<u8>, StoreError> {
        Ok(self.0.borrow().checkpoint.as_ref().unwrap()[offset as usize..][..length].to_vec())
    }

    fn drop_checkpoint(&mut self) -> Result<(), StoreError> {
        self.0.borrow_mut().checkpoint = None;
        Ok(())
    }

    fn read_staged(&mut self, name: &str, offset: u64, length: usize) -> Result<Vec<u8>, StoreError> {
        let image = self.0.borrow();
        Ok(image.staged.get(name).into_iter().flatten().skip(offset as usize).take(length).copied().collect())
    }

    fn write_staged(&mut self, name: &str, offset: u64, bytes: &[u8]) -> Result<(), StoreError> {
        let mut image = self.0.borrow_mut();
        let growth = (offset as usize + bytes.len()).saturating_sub(image.staged.get(name).map_or(0, Vec::len));
        if growth > 0 && image.capacity_bytes.is_some_and(|capacity| image.used_bytes() + growth > capacity) {
            image.has_lacked_room = true;
            return Err(StoreError::Full);
        }
        write_at(image.staged.entry(name.to_owned()).or_default(), offset, bytes);
        Ok(())
    }

    fn prune_staged(&mut self, files: &[CheckpointFile]) -> Result<(), StoreError> {
        self.0.borrow_mut().staged.retain(|name, _| files.iter().any(|file| file.name == *name));
        Ok(())
    }

    fn install(&mut self, files: &[CheckpointFile]) -> Result<(), StoreError> {
        let mut image = self.0.borrow_mut();
        let staged = std::mem::take(&mut image.staged);
        image.store = decode(&staged[CHECKPOINT_FILE][..files[1].size_bytes as usize]).unwrap();
        image.flushed = image.store.clone();
        (image.is_said_damaged, image.has_lacked_room) = (false, false);
        Ok(())
    }

    fn wipe(&mut self) -> Result<(), StoreError> {
        let mut image = self.0.borrow_mut();
        if image.has_lacked_room {
            (image.store, image.flushed, image.is_said_damaged) = Default::default();
            image.discards += 1;
            return Ok(());
        }
        if image.set_aside.last().is_some_and(|kept| kept.starts_with(&image.store.1)) {
            (image.store, image.flushed, image.is_said_damaged) = Default::default();
            return Ok(());
        }
        // A store that is found damaged before anything is committed starts again from the log.
        assert!(std::mem::take(&mut image.is_said_damaged), "every copy here is good");
        assert_eq!(image.store.0.index, LogIndex(0), "a store that holds writes is replaced, never wiped");
        Ok(())
    }

    /// Only an operator reads remnants, and there is none here.
    fn keep_remnants(&mut self, _: Vec<(LogPosition, Bytes)>) -> Result<(), StoreError> {
        Ok(())
    }

    fn settle_remnants(&mut self, _: waybill_protocol::Term) -> Result<(), StoreError> {
        Ok(())
    }

    fn set_aside(
        &mut self,
        _: GivenUp,
        entries: &mut dyn Iterator<Item = (LogIndex, Bytes)>,
    ) -> Result<(), StoreError> {
        let entries: Vec<_> = entries.collect();
        let mut image = self.0.borrow_mut();
        if image.full || image.has_no_room_aside {
            return Err(StoreError::Full);
        }
        let (applied, mut writes, _) = image.store.clone();
        for (_, entry) in entries.into_iter().filter(|(index, _)| *index > applied.index) {
            writes.extend(writes_in(&entry));
        }
        image.set_aside.push(writes);
        Ok(())
    }
}
