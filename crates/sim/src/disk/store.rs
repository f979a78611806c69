//! A store that, like RocksDB without its own log, is durable only up to its last flush.

use std::collections::BTreeMap;

use bytes::Bytes;
use waybill_protocol::{LogIndex, Timestamp, decode, encode};
use waybill_storage::{
    Batch, Chain, CheckpointFile, Fold, GivenUp, HORIZON_KEY, LogPosition, MemoryStore, Mutation, ReplicaStore, Rows,
    Scan, Store, StoreError, Sweeper, Table, VersionKind, split_version, version_key,
};

use super::Disk;
use super::files::overwrite;
use crate::dice::Dice;

pub(crate) struct SimulatedStore {
    live: State,
    disk: Disk,
    miss_chance: f64,
    applying: Option<Applying>,
    flush_requested: bool,
    checkpoint: Option<(BTreeMap<String, Bytes>, Readiness)>,
    /// Applied since the simulator last looked, for comparing with the other members'.
    pub newly_applied: Vec<(Vec<Bytes>, LogPosition)>,
}

#[derive(Clone, Default)]
struct State {
    rows: MemoryStore,
    applied: LogPosition,
}

enum Applying {
    Queued(Vec<Bytes>, LogPosition),
    Done(Result<(), StoreError>),
}

#[derive(PartialEq)]
enum Readiness {
    Making,
    Ready,
}

#[derive(Clone, Default)]
pub(super) struct Files {
    flushed: State,
    unflushed: Vec<(Vec<Bytes>, LogPosition)>,
    pub staged: BTreeMap<String, Vec<u8>>,
    /// Reading this table fails its checksums.
    pub damaged: Option<Table>,
}

const POSITION_FILE: &str = "position";

impl SimulatedStore {
    pub(crate) fn open(disk: Disk, miss_chance: f64) -> Self {
        let live = disk.drive().contents.store.flushed.clone();
        Self {
            live,
            disk,
            miss_chance,
            applying: None,
            flush_requested: false,
            checkpoint: None,
            newly_applied: Vec::new(),
        }
    }

    pub(crate) fn rows(&self) -> &MemoryStore {
        &self.live.rows
    }

    /// What a store's own threads do. Returns how many rows a compaction dropped.
    pub(crate) fn work_in_background(&mut self, flush: bool, compact: bool) -> u64 {
        let drive = &mut *self.disk.drive();
        let files = &mut drive.contents.store;
        if drive.full {
            return 0;
        }
        if std::mem::take(&mut self.flush_requested) || flush {
            files.flush(files.unflushed.len());
        }
        if let Some((_, readiness)) = &mut self.checkpoint {
            *readiness = Readiness::Ready;
        }
        if !compact {
            return 0;
        }
        // A real compaction sees only some files. This one is harsher: its horizon need not have been flushed.
        let (horizon, share) = (horizon(&self.live.rows), drive.dice.pick(&[0.5, 1.0]));
        if share < 1.0 {
            fold(&mut files.flushed.rows);
        }
        fold(&mut self.live.rows);
        sweep(&mut files.flushed.rows, horizon, || drive.dice.chance(share));
        sweep(&mut self.live.rows, horizon, || drive.dice.chance(share))
    }

    /// What a compaction reports if it reads a bad block.
    pub(crate) fn stumble_on_damage(&self) -> Option<StoreError> {
        self.disk.drive().contents.store.damaged.map(damage)
    }

    /// The rows appear at some time of their own, and the node hears of it later.
    fn continue_apply(&mut self) {
        let is_due = self.disk.drive().dice.chance(0.7);
        if let Some(Applying::Queued(entries, through)) =
            self.applying.take_if(|it| is_due && matches!(it, Applying::Queued(..)))
        {
            let result = self.ensure_space().and_then(|()| self.live.apply(&entries, through));
            if result.is_ok() {
                self.disk.drive().contents.store.unflushed.push((entries.clone(), through));
                self.newly_applied.push((entries, through));
            }
            self.applying = Some(Applying::Done(result));
        }
    }

    fn verify(&self, table: Table) -> Result<(), StoreError> {
        let mut drive = self.disk.drive();
        if drive.contents.store.damaged == Some(table) {
            drive.has_failed = true;
            return Err(damage(table));
        }
        Ok(())
    }

    fn ensure_space(&self) -> Result<(), StoreError> {
        if self.disk.drive().full { Err(StoreError::Full) } else { Ok(()) }
    }

    fn replace(&mut self, state: State, staged: BTreeMap<String, Vec<u8>>) {
        assert!(self.applying.is_none(), "the store was replaced during a write");
        self.disk.drive().contents.store = Files { flushed: state.clone(), staged, ..Files::default() };
        self.live = state;
    }
}

impl Store for SimulatedStore {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        self.verify(table)?;
        self.live.rows.get(table, key)
    }

    fn scan<'a>(&'a self, scan: Scan<'_>) -> Box<dyn Rows + 'a> {
        match self.verify(scan.table) {
            Ok(()) => self.live.rows.scan(scan),
            Err(error) => Box::new(error),
        }
    }

    fn cached(&self) -> Option<Box<dyn Store + '_>> {
        (self.miss_chance > 0.0).then(|| Box::new(Forgetful(self)) as _)
    }
}

/// Misses at random, also in the middle of a scan.
#[derive(Clone, Copy)]
struct Forgetful<'a>(&'a SimulatedStore);

struct ForgetfulRows<'a>(Forgetful<'a>, Box<dyn Rows + 'a>);

impl Forgetful<'_> {
    fn recall(self) -> Result<(), StoreError> {
        if self.0.disk.drive().dice.chance(self.0.miss_chance) { Err(StoreError::Miss) } else { Ok(()) }
    }
}

impl Store for Forgetful<'_> {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        self.recall()?;
        self.0.get(table, key)
    }

    fn scan<'a>(&'a self, scan: Scan<'_>) -> Box<dyn Rows + 'a> {
        Box::new(ForgetfulRows(*self, self.0.scan(scan)))
    }
}

impl Rows for ForgetfulRows<'_> {
    fn advance(&mut self) -> Result<bool, StoreError> {
        self.0.recall()?;
        self.1.advance()
    }

    fn key(&self) -> &[u8] {
        self.1.key()
    }

    fn value(&self) -> &[u8] {
        self.1.value()
    }
}

impl ReplicaStore for SimulatedStore {
    fn applied(&self) -> Result<LogPosition, StoreError> {
        Ok(self.live.applied)
    }

    fn start_apply(&mut self, entries: Vec<Bytes>, through: LogPosition) {
        assert!(self.applying.replace(Applying::Queued(entries, through)).is_none(), "two writes at once");
        self.continue_apply();
    }

    fn finish_apply(&mut self) -> Option<Result<(), StoreError>> {
        match self.applying.take_if(|applying| matches!(applying, Applying::Done(_))) {
            Some(Applying::Done(result)) => Some(result),
            _ => {
                self.continue_apply();
                None
            }
        }
    }

    fn persisted(&self) -> Result<LogIndex, StoreError> {
        Ok(self.disk.drive().contents.store.flushed.applied.index)
    }

    fn request_flush(&mut self) -> Result<(), StoreError> {
        self.flush_requested = true;
        Ok(())
    }

    fn checkpoint(&mut self) -> Result<Option<Vec<CheckpointFile>>, StoreError> {
        Table::ALL.into_iter().try_for_each(|table| self.verify(table))?;
        let (files, readiness) = self.checkpoint.get_or_insert_with(|| (self.live.export(), Readiness::Making));
        let listing =
            files.iter().map(|(name, bytes)| CheckpointFile { name: name.clone(), size_bytes: bytes.len() as u64 });
        Ok((*readiness == Readiness::Ready).then(|| listing.collect()))
    }

    fn read_checkpoint(&mut self, name: &str, offset: u64, length: usize) -> Result<Vec<u8>, StoreError> {
        let file = self.checkpoint.as_ref().and_then(|(files, _)| files.get(name));
        let part = file.and_then(|file| file.get(offset as usize..offset as usize + length));
        part.map(<[u8]>::to_vec).ok_or_else(|| StoreError::Failed(format!("the checkpoint has no {name} at {offset}")))
    }

    fn drop_checkpoint(&mut self) -> Result<(), StoreError> {
        self.checkpoint = None;
        Ok(())
    }

    fn read_staged(&mut self, name: &str, offset: u64, length: usize) -> Result<Vec<u8>, StoreError> {
        let drive = self.disk.drive();
        let file = drive.contents.store.staged.get(name).into_iter().flatten();
        Ok(file.skip(offset as usize).take(length).copied().collect())
    }

    fn write_staged(&mut self, name: &str, offset: u64, bytes: &[u8]) -> Result<(), StoreError> {
        self.ensure_space()?;
        overwrite(self.disk.drive().contents.store.staged.entry(name.to_owned()).or_default(), offset as usize, bytes);
        Ok(())
    }

    fn prune_staged(&mut self, files: &[CheckpointFile]) -> Result<(), StoreError> {
        self.disk.drive().contents.store.staged.retain(|name, _| files.iter().any(|file| file.name == *name));
        Ok(())
    }

    /// These files have no checksums, so a copy that the node failed to verify shows up as replicas that differ.
    fn install(&mut self, files: &[CheckpointFile]) -> Result<(), StoreError> {
        let mut state = State::default();
        for CheckpointFile { name, size_bytes } in files {
            let bytes = self.read_staged(name, 0, *size_bytes as usize)?;
            assert_eq!(bytes.len() as u64, *size_bytes, "{name} was installed before it was all copied");
            if name == POSITION_FILE {
                state.applied = decode(&bytes).map_err(|error| StoreError::Damaged(error.to_string()))?;
            } else {
                state.rows.apply_entry(&bytes)?;
            }
        }
        self.replace(state, BTreeMap::new());
        Ok(())
    }

    fn wipe(&mut self) -> Result<(), StoreError> {
        let staged = std::mem::take(&mut self.disk.drive().contents.store.staged);
        self.replace(State::default(), staged);
        Ok(())
    }

    /// Only an operator reads remnants, and there is none here.
    fn keep_remnants(&mut self, _: Vec<(LogPosition, Bytes)>) -> Result<(), StoreError> {
        Ok(())
    }

    fn settle_remnants(&mut self, _: waybill_protocol::Term) -> Result<(), StoreError> {
        Ok(())
    }

    /// Nobody vouches here, so only a forged term leads to this.
    fn set_aside(&mut self, _: GivenUp, _: &mut dyn Iterator<Item = (LogIndex, Bytes)>) -> Result<(), StoreError> {
        Ok(())
    }
}

impl State {
    fn apply(&mut self, entries: &[Bytes], through: LogPosition) -> Result<(), StoreError> {
        self.applied = through;
        entries.iter().try_for_each(|entry| self.rows.apply_entry(entry))
    }

    fn export(&self) -> BTreeMap<String, Bytes> {
        let mut files = BTreeMap::from([(POSITION_FILE.to_owned(), encode(&self.applied).into())]);
        for table in Table::ALL {
            let mut batch = Batch::default();
            visit(&self.rows, table, |key, value| batch.push(Mutation::Put { table, key, value }));
            files.insert(format!("{table:?}"), batch.into_entry());
        }
        files
    }
}

impl Files {
    fn flush(&mut self, batches: usize) {
        for (entries, through) in self.unflushed.drain(..batches) {
            self.flushed.apply(&entries, through).expect("the live store took these same entries");
        }
    }

    pub(super) fn lose_memory(&mut self, dice: &mut Dice) {
        let survivors = if dice.chance(0.5) { 0 } else { dice.within(0..=self.unflushed.len()) };
        self.flush(survivors);
        self.unflushed.clear();
    }

    pub(super) fn garble_staged(&mut self, dice: &mut Dice) {
        for file in self.staged.values_mut() {
            let at = dice.within(0..=file.len());
            if dice.chance(0.5) { file.truncate(at) } else { file[at..].iter_mut().take(64).for_each(|byte| *byte = 0) }
        }
    }
}

/// Members compact and fold at different times, so their rows are compared without the garbage, and with each
/// document whole at the horizon, or absent if it was deleted by then.
pub(crate) fn rows_after_compaction(rows: &MemoryStore) -> Vec<(Table, Bytes, Bytes)> {
    let mut compacted = rows.clone();
    make_whole_at_horizon(&mut compacted);
    compacted.compact();
    let (horizon, mut all) = (horizon(rows), Vec::new());
    for table in Table::ALL {
        visit(&compacted, table, |key, value| {
            let is_expired_deletion = table == Table::Documents
                && matches!(split_version(key), Some((_, time, VersionKind::Deleted)) if time <= horizon);
            if !is_expired_deletion {
                all.push((table, Bytes::copy_from_slice(key), Bytes::copy_from_slice(value)));
            }
        });
    }
    all
}

fn damage(table: Table) -> StoreError {
    StoreError::Damaged(format!("a simulated bad block in {table:?}"))
}

fn horizon(rows: &MemoryStore) -> Timestamp {
    let stored = rows.get(Table::Records, HORIZON_KEY).ok().flatten();
    Timestamp(stored.and_then(|bytes| bytes.first_chunk().copied()).map_or(0, u64::from_be_bytes))
}

fn fold(rows: &mut MemoryStore) {
    let found = Fold::find(rows, &mut *rows.scan_keys(all_of(Table::Documents)), horizon(rows), usize::MAX);
    let ((folds, _), mut batch) = (found.expect("a store in memory cannot fail"), Batch::default());
    folds.iter().flat_map(Fold::mutations).for_each(|mutation| batch.push(mutation));
    rows.apply_entry(&batch.into_entry()).expect("the batch was just made");
}

fn make_whole_at_horizon(rows: &mut MemoryStore) {
    let (horizon, mut batch) = (horizon(rows), Batch::default());
    let (mut last_document, mut newest) = (Vec::new(), None);
    visit(rows, Table::Documents, |key, value| {
        let Some((document, time, kind)) = split_version(key).filter(|&(_, time, _)| time <= horizon) else { return };
        if document != last_document {
            (last_document, newest) = (document.to_vec(), Some((time, Chain::default())));
        }
        if matches!(kind, VersionKind::Delta | VersionKind::Merged) {
            newest.iter_mut().for_each(|(_, chain)| chain.push(time, kind, value));
        } else if let Some((time, chain)) = newest.take().filter(|_| kind == VersionKind::Whole) {
            let value = &chain.apply_to(value).expect("a document's deltas fit it");
            batch.push(Mutation::Put { table: Table::Documents, key: &version_key(document, time, kind), value });
        }
    });
    rows.apply_entry(&batch.into_entry()).expect("the batch was just made");
}

fn all_of(table: Table) -> Scan<'static> {
    Scan { table, start: &[], end: &[u8::MAX; 64], reverse: false, one_document: false }
}

fn sweep(rows: &mut MemoryStore, horizon: Timestamp, mut included: impl FnMut() -> bool) -> u64 {
    let (mut garbage, mut dropped) = (Batch::default(), 0);
    for table in Table::ALL {
        let mut sweeper = Sweeper::new(table, horizon);
        visit(rows, table, |key, value| {
            if included() && sweeper.is_garbage(key, value) {
                garbage.push(Mutation::Delete { table, key });
                dropped += 1;
            }
        });
    }
    rows.apply_entry(&garbage.into_entry()).expect("the batch was just made");
    dropped
}

fn visit(rows: &MemoryStore, table: Table, mut each: impl FnMut(&[u8], &[u8])) {
    let mut scan = rows.scan(all_of(table));
    while scan.advance().expect("a store in memory cannot fail") {
        each(scan.key(), scan.value());
    }
}
