//! The store on real files, held against the one in memory.

use std::collections::BTreeSet;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::io::ReadWriteFlags;
use waybill_protocol::{LogIndex, Term, Timestamp};
use waybill_rocks::{Budget, RocksStore};
use waybill_storage::{
    Batch, CheckpointFile, GivenUp, HORIZON_KEY, IndexEntry, LogPosition, MemoryStore, Miss, Mutation, Piece,
    ReplicaStore, Scan, Store, StoreError, Table, VersionKind, apply_delta, version_key, versions_end,
};

const DOCUMENTS: u32 = 3000;

fn open(directory: &Path) -> RocksStore {
    RocksStore::open(directory, Budget { block_cache_bytes: 1 << 20, write_buffer_bytes: 256 << 10 }).unwrap()
}

fn position(index: u64) -> LogPosition {
    LogPosition { term: Term(1), index: LogIndex(index) }
}

/// Keys of several lengths, none a prefix of another.
fn document(number: u32) -> Vec<u8> {
    format!("{number}.").into_bytes()
}

/// The same for one `index`, whoever asks.
fn entry(index: u64) -> Bytes {
    let mut random = SmallRng::seed_from_u64(index);
    let mut batch = Batch::default();
    for _ in 0..20 {
        let key = document(random.random_range(0..DOCUMENTS));
        let kind = [VersionKind::Whole, VersionKind::Delta, VersionKind::Deleted][random.random_range(0..3)];
        let value: Vec<u8> = (0..random.random_range(0..400)).map(|_| random.random()).collect();
        batch.push(Mutation::Put {
            table: Table::Documents,
            key: &version_key(&key, Timestamp(index), kind),
            value: &value,
        });
        if random.random_ratio(1, 5) {
            let newest = version_key(&key, Timestamp(index - random.random_range(0..2)), VersionKind::Whole);
            batch.push(Mutation::DeleteVersions { newest: &newest });
        }
        let state = if random.random() { IndexEntry::Live } else { IndexEntry::DeadSince(Timestamp(index)) };
        batch.push(Mutation::Put { table: Table::Indexes, key: &key, value: &state.encode() });
        batch.push(match random.random_range(0..3) {
            0 => Mutation::Delete { table: Table::Records, key: &key },
            _ => Mutation::Put { table: Table::Records, key: &key, value: &value },
        });
    }
    if index.is_multiple_of(50) {
        // Half of these end before they start.
        let [start, end] = [(); 2].map(|()| format!("2{}", random.random_range(0..10)).into_bytes());
        batch.push(Mutation::DeleteRange { table: Table::ALL[random.random_range(0..3)], start: &start, end: &end });
    }
    batch.into_entry()
}

fn fill(store: &mut RocksStore, through: u64) {
    for index in store.applied().unwrap().index.0 + 1..=through {
        apply(store, entry(index), position(index)).unwrap();
    }
}

fn model(through: u64) -> MemoryStore {
    let mut model = MemoryStore::default();
    (1..=through).for_each(|index| model.apply_entry(&entry(index)).unwrap());
    model
}

type Row = (Vec<u8>, Vec<u8>);

fn rows(store: &(impl Store + ?Sized), scan: Scan<'_>) -> Result<Vec<Row>, StoreError> {
    let (mut rows, mut found) = (store.scan(scan), Vec::new());
    while rows.advance()? {
        found.push((rows.key().to_vec(), rows.value().to_vec()));
    }
    Ok(found)
}

fn whole(table: Table) -> Scan<'static> {
    Scan { table, start: b"", end: b"\xff", reverse: false, one_document: false }
}

fn assert_same(store: &RocksStore, model: &MemoryStore) {
    let check = |scan: Scan<'_>| assert!(rows(store, scan).unwrap() == rows(model, scan).unwrap(), "{scan:?}");
    for (table, reverse) in Table::ALL.into_iter().flat_map(|table| [(table, false), (table, true)]) {
        check(Scan { reverse, ..whole(table) });
        for (start, end) in [("1", "2"), ("15", "1500.and more than nine bytes"), ("150000000000", "16"), ("7", "3")] {
            check(Scan { start: start.as_bytes(), end: end.as_bytes(), reverse, ..whole(table) });
        }
    }
    for key in (0..DOCUMENTS + 10).map(document) {
        let end = [&key[..], &[0xff; 9]].concat();
        for time in [Timestamp::MAX, Timestamp(200)] {
            let start = version_key(&key, time, VersionKind::Whole);
            check(Scan { start: &start, end: &end, one_document: true, ..whole(Table::Documents) });
        }
        assert_eq!(store.get(Table::Records, &key).unwrap(), model.get(Table::Records, &key).unwrap());
    }
}

fn eventually<T>(mut condition: impl FnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(value) = condition() {
            return value;
        }
        assert!(started.elapsed() < Duration::from_secs(120), "gave up waiting");
        std::thread::sleep(Duration::from_millis(2));
    }
}

fn persist(store: &mut RocksStore) {
    eventually(|| {
        store.request_flush().unwrap();
        (store.persisted().unwrap() == store.applied().unwrap().index).then_some(())
    });
}

fn copy_checkpoint(source: &mut RocksStore, target: &mut RocksStore) -> Vec<CheckpointFile> {
    let files = eventually(|| source.checkpoint().unwrap());
    for file in files.iter().filter(|file| file.size_bytes > 0) {
        let bytes = source.read_checkpoint(&file.name, 0, file.size_bytes as usize).unwrap();
        target.write_staged(&file.name, 0, &bytes).unwrap();
        assert!(target.read_staged(&file.name, 0, bytes.len() + 1).unwrap().starts_with(&bytes));
    }
    files
}

fn largest_file(directory: &Path) -> PathBuf {
    let files = std::fs::read_dir(directory.join("live")).unwrap().map(|entry| entry.unwrap().path());
    files.max_by_key(|path| path.metadata().unwrap().len()).unwrap()
}

#[test]
fn reads_agree_with_the_model_across_flushes_and_compactions() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = open(directory.path());
    for through in [5, 300, 1000] {
        fill(&mut store, through);
        assert_same(&store, &model(through));
    }
    store.compact().unwrap();
    assert_same(&store, &model(1000));
}

#[test]
fn compaction_sweeps_to_the_applied_horizon_also_after_a_restart() {
    for restart in [false, true] {
        let directory = tempfile::tempdir().unwrap();
        let (mut store, mut model) = (open(directory.path()), model(600));
        fill(&mut store, 600);
        let mut batch = Batch::default();
        batch.push(Mutation::Put { table: Table::Records, key: HORIZON_KEY, value: &400u64.to_be_bytes() });
        let horizon = batch.into_entry();
        model.apply_entry(&horizon).unwrap();
        apply(&mut store, horizon, position(601)).unwrap();
        if restart {
            persist(&mut store);
            drop(store);
            store = open(directory.path());
        }
        let unswept = model.clone();
        model.compact();
        assert!(model != unswept);
        store.compact().unwrap();
        assert_same(&store, &model);
    }
}

#[test]
fn idle_documents_deltas_are_merged_unasked_once_the_horizon_has_passed_them() {
    let directory = tempfile::tempdir().unwrap();
    let (mut store, mut batch, table) = (open(directory.path()), Batch::default(), Table::Documents);
    let key = |number, time, kind| version_key(&document(number), Timestamp(time), kind);
    for number in 0..DOCUMENTS {
        batch.push(Mutation::Put { table, key: &key(number, 0, VersionKind::Whole), value: &[0; 2000] });
        for time in 1..=4 {
            let value = &waybill_protocol::encode(&vec![Piece::Old(1, 1999), Piece::New(&[time])]);
            batch.push(Mutation::Put { table, key: &key(number, time.into(), VersionKind::Delta), value });
        }
    }
    batch.push(Mutation::Put { table: Table::Records, key: HORIZON_KEY, value: &4u64.to_be_bytes() });
    apply(&mut store, batch.into_entry(), position(1)).unwrap();
    persist(&mut store);

    let merged = |number| eventually(|| store.get(table, &key(number, 4, VersionKind::Merged)).unwrap());
    for number in 0..DOCUMENTS {
        assert_eq!(apply_delta(&[0; 2000], &merged(number)).unwrap()[1995..], [0, 1, 2, 3, 4]);
    }
    store.compact().unwrap();
    assert_eq!(rows(&store, whole(table)).unwrap().len(), 2 * DOCUMENTS as usize);
}

#[test]
fn long_keys_stay_out_of_memory_and_are_spread_over_files() {
    let directory = tempfile::tempdir().unwrap();
    let mut store =
        RocksStore::open(directory.path(), Budget { block_cache_bytes: 1 << 20, write_buffer_bytes: 8 << 20 }).unwrap();
    // Out of order, so that the files that are flushed must be merged.
    let key = |number: u64| [&[b'x'; 60_000][..], &(number * 7 % 1000).to_be_bytes()].concat();
    for number in 1..=1000 {
        let mut batch = Batch::default();
        batch.push(Mutation::Put { table: Table::Indexes, key: &key(number), value: &IndexEntry::Live.encode() });
        apply(&mut store, batch.into_entry(), position(number)).unwrap();
    }
    persist(&mut store);
    store.compact().unwrap();
    drop(store);

    let store = open(directory.path());
    assert_eq!(rows(&store, whole(Table::Indexes)).unwrap().len(), 1000);
    // The scrub may be using one file's.
    eventually(|| (store.property("rocksdb.block-cache-pinned-usage") < 4 << 20).then_some(()));
    let files = std::fs::read_dir(directory.path().join("live")).unwrap().map(|entry| entry.unwrap().path());
    let tables = files.filter(|path| path.extension().is_some_and(|it| it == "sst"));
    assert!(tables.filter(|path| path.metadata().unwrap().len() > 3_000).count() >= 4);
}

#[test]
fn indexes_are_pinned_only_while_they_fit_the_cache() {
    let directory = tempfile::tempdir().unwrap();
    let mut store =
        RocksStore::open(directory.path(), Budget { block_cache_bytes: 64 << 10, write_buffer_bytes: 64 << 20 })
            .unwrap();
    let mut pinned_with = |rows: u32| {
        let mut batch = Batch::default();
        (0..rows)
            .for_each(|row| batch.push(Mutation::Put { table: Table::Records, key: &row.to_be_bytes(), value: b"" }));
        let next = position(store.applied().unwrap().index.0 + 1);
        apply(&mut store, batch.into_entry(), next).unwrap();
        store.compact().unwrap();
        std::thread::sleep(Duration::from_millis(200));
        // Each of the three tables counts the one cache.
        store.property("rocksdb.block-cache-pinned-usage") / 3
    };
    // A filter has ten bits for each row.
    eventually(|| (pinned_with(10_000) > 12_000).then_some(()));
    eventually(|| (pinned_with(40_000) < 4_000).then_some(()));
}

#[test]
fn a_flushed_files_index_is_a_small_part_of_its_long_keys() {
    // Alike but for their ends, in runs of that many. In pairs, no prefix is common to what the index would hold.
    for run in [2, 200] {
        let directory = tempfile::tempdir().unwrap();
        let budget = Budget { block_cache_bytes: 64 << 20, write_buffer_bytes: 64 << 20 };
        let mut store = RocksStore::open(directory.path(), budget).unwrap();
        let key = |number: u8| [&[number / run][..], &[b'x'; 60_000], &[number], &[0; 16]].concat();
        let mut batch = Batch::default();
        for number in 0..200 {
            batch.push(Mutation::Put { table: Table::Indexes, key: &key(number), value: &IndexEntry::Live.encode() });
        }
        apply(&mut store, batch.into_entry(), position(1)).unwrap();
        persist(&mut store);
        drop(store);

        let store = RocksStore::open(directory.path(), budget).unwrap();
        // Opening a file reads its top-level index. Each of the three tables counts the one cache.
        assert!(store.property("rocksdb.block-cache-usage") < 4 << 20);
        let found = rows(&store, whole(Table::Indexes)).unwrap();
        assert!(found.iter().map(|(key, _)| key.to_vec()).eq((0..200).map(key)));
        // Not one key stays pinned, once the scrub has done with the file.
        eventually(|| (store.property("rocksdb.block-cache-pinned-usage") < 60_000).then_some(()));
    }
}

/// Ten rounds of large versions of 200 documents, with all but the last two beneath the horizon.
fn fill_with_large_versions(store: &mut RocksStore) -> MemoryStore {
    let (mut random, mut model) = (SmallRng::seed_from_u64(1), MemoryStore::default());
    for round in 1..=10u64 {
        let mut batch = Batch::default();
        for key in (0..200).map(|number| version_key(&document(number), Timestamp(round), VersionKind::Whole)) {
            let value: Vec<u8> = (0..4000).map(|_| random.random()).collect();
            batch.push(Mutation::Put { table: Table::Documents, key: &key, value: &value });
        }
        if round == 10 {
            batch.push(Mutation::Put { table: Table::Records, key: HORIZON_KEY, value: &9u64.to_be_bytes() });
        }
        let entry = batch.into_entry();
        model.apply_entry(&entry).unwrap();
        apply(store, entry, position(round)).unwrap();
        persist(store);
    }
    store.compact().unwrap();
    model.compact();
    model
}

#[test]
fn a_range_that_is_dropped_gives_its_space_back_with_no_further_writes() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = open(directory.path());
    fill_with_large_versions(&mut store);
    let blob_bytes = |store: &RocksStore| store.property("rocksdb.live-blob-file-size");
    assert!(blob_bytes(&store) > 1 << 20);
    let mut batch = Batch::default();
    batch.push(Mutation::DeleteRange { table: Table::Documents, start: b"0", end: b":" });
    apply(&mut store, batch.into_entry(), position(11)).unwrap();
    persist(&mut store);
    eventually(|| (blob_bytes(&store) == 0).then_some(()));
}

/// As the history of changes is: its keys only rise, so no later write leads a compaction to them.
#[test]
fn so_does_a_range_of_records() {
    let directory = tempfile::tempdir().unwrap();
    let (mut store, mut random, mut batch) = (open(directory.path()), SmallRng::seed_from_u64(1), Batch::default());
    for number in 0..=u8::MAX {
        let value = Vec::from_iter((0..8192).map(|_| random.random::<u8>()));
        batch.push(Mutation::Put { table: Table::Records, key: &[b'C', number], value: &value });
    }
    apply(&mut store, batch.into_entry(), position(1)).unwrap();
    persist(&mut store);
    let file_bytes = |store: &RocksStore| store.property("rocksdb.live-sst-files-size");
    assert!(file_bytes(&store) > 1 << 20);
    let mut batch = Batch::default();
    batch.push(Mutation::DeleteRange { table: Table::Records, start: b"C", end: b"D" });
    apply(&mut store, batch.into_entry(), position(2)).unwrap();
    persist(&mut store);
    eventually(|| (file_bytes(&store) < 100 << 10).then_some(()));
}

/// As when a range of hashes moves away, or the latest documents are deleted: no old file is half garbage.
#[test]
fn deleted_documents_give_their_space_back_with_no_further_writes() {
    let choices: [fn(&u32) -> bool; 2] = [|number| number % 3 == 0, |number| *number >= 2000];
    for (files, is_deleted) in [(3, choices[0]), (30, choices[1])] {
        let directory = tempfile::tempdir().unwrap();
        let budget = Budget { block_cache_bytes: 1 << 20, write_buffer_bytes: 64 << 20 };
        let mut store = RocksStore::open(directory.path(), budget).unwrap();
        let (mut random, mut model) = (SmallRng::seed_from_u64(1), MemoryStore::default());
        let key = |number| version_key(&document(number), Timestamp(1), VersionKind::Whole);
        let mut write = |store: &mut RocksStore, batch: Batch| {
            let (entry, index) = (batch.into_entry(), store.applied().unwrap().index.0 + 1);
            model.apply_entry(&entry).unwrap();
            apply(store, entry, position(index)).unwrap();
            persist(store);
        };
        for numbers in Vec::from_iter(0..DOCUMENTS).chunks((DOCUMENTS / files) as usize) {
            let mut batch = Batch::default();
            for &number in numbers {
                let mut value = [0; 2000];
                random.fill(&mut value);
                batch.push(Mutation::Put { table: Table::Documents, key: &key(number), value: &value });
            }
            write(&mut store, batch);
        }
        store.compact().unwrap();
        let (loaded, mut batch) = (store.property("rocksdb.live-blob-file-size"), Batch::default());
        (0..DOCUMENTS).filter(is_deleted).for_each(|it| batch.push(Mutation::DeleteVersions { newest: &key(it) }));
        write(&mut store, batch);
        eventually(|| (store.property("rocksdb.live-blob-file-size") < loaded * 3 / 4).then_some(()));
        assert_same(&store, &model);
    }
}

#[test]
fn a_deleted_document_with_a_long_past_leaves_neither_blobs_nor_tombstones() {
    for is_in_files in [true, false] {
        let directory = tempfile::tempdir().unwrap();
        let budget = Budget { block_cache_bytes: 1 << 20, write_buffer_bytes: 64 << 20 };
        let (mut store, mut batch) = (RocksStore::open(directory.path(), budget).unwrap(), Batch::default());
        let (table, mut value) = (Table::Documents, [0; 600]);
        SmallRng::seed_from_u64(1).fill(&mut value);
        for key in (1..20_000).map(|time| version_key(b"counter", Timestamp(time), VersionKind::Whole)) {
            batch.push(Mutation::Put { table, key: &key, value: &value });
        }
        let newest = &version_key(b"counter", Timestamp(20_000), VersionKind::Deleted);
        batch.push(Mutation::Put { table, key: newest, value: b"" });
        apply(&mut store, batch.into_entry(), position(1)).unwrap();
        if is_in_files {
            store.compact().unwrap();
            assert!(store.property("rocksdb.live-blob-file-size") > 10_000_000);
        }

        let mut batch = Batch::default();
        batch.push(Mutation::Put { table: Table::Records, key: HORIZON_KEY, value: &20_000_u64.to_be_bytes() });
        batch.push(Mutation::DeleteVersions { newest });
        apply(&mut store, batch.into_entry(), position(2)).unwrap();
        let is_alone = || !store.holds_at_least(whole(table), 2).unwrap();
        eventually(|| (store.property("rocksdb.live-blob-file-size") == 0 && is_alone()).then_some(()));
        assert_eq!(rows(&store, whole(table)).unwrap(), [(newest.clone(), Vec::new())]);
    }
}

/// As after a load and then some quiet days: the oldest tenth of the files has nearly all of the bytes.
#[test]
fn collecting_needs_no_room_for_a_copy_of_the_store() {
    let directory = tempfile::tempdir().unwrap();
    let budget = Budget { block_cache_bytes: 1 << 20, write_buffer_bytes: 64 << 20 };
    let mut store = RocksStore::open(directory.path(), budget).unwrap();
    let mut random = SmallRng::seed_from_u64(1);
    let key = |number| version_key(&document(number), Timestamp(1), VersionKind::Whole);
    let write = |store: &mut RocksStore, batch: Batch| {
        apply(store, batch.into_entry(), position(store.applied().unwrap().index.0 + 1)).unwrap();
        persist(store);
    };
    let loads = (0..10).map(|file| 300 * file..300 * (file + 1));
    for numbers in loads.chain((3000..3090).map(|number| number..number + 1)) {
        let mut batch = Batch::default();
        for number in numbers {
            let mut value = [0; 2000];
            random.fill(&mut value);
            batch.push(Mutation::Put { table: Table::Documents, key: &key(number), value: &value });
        }
        write(&mut store, batch);
    }
    store.compact().unwrap();
    let (loaded, mut batch) = (store.property("rocksdb.live-blob-file-size"), Batch::default());
    (0..3000).step_by(3).for_each(|number| batch.push(Mutation::DeleteVersions { newest: &key(number) }));
    write(&mut store, batch);
    eventually(|| (store.property("rocksdb.live-blob-file-size") < loaded * 4 / 5).then_some(()));

    // Each was written whole before any of the files that it replaces could go.
    let files = std::fs::read_dir(directory.path().join("live")).unwrap();
    let largest = files.filter_map(|entry| Some(entry.ok()?.metadata().ok()?.len())).max().unwrap();
    assert!(largest < loaded / 4, "{largest} of {loaded} bytes were copied at once");
}

#[test]
fn large_versions_are_kept_apart_swept_and_copied() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [mut store, mut copy] = directories.each_ref().map(|directory| open(directory.path()));
    let model = fill_with_large_versions(&mut store);
    assert_same(&store, &model);
    assert!((1_600_000..2_000_000).contains(&store.property("rocksdb.live-blob-file-size")));

    let files = copy_checkpoint(&mut store, &mut copy);
    copy.install(&files).unwrap();
    assert_same(&copy, &model);
}

#[test]
fn live_blobs_are_moved_only_while_that_frees_much() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = open(directory.path());
    let mut random = SmallRng::seed_from_u64(1);
    let mut write = |store: &mut RocksStore, round: u64, numbers: std::ops::Range<u32>| {
        let mut batch = Batch::default();
        for key in numbers.map(|number| version_key(&document(number), Timestamp(round), VersionKind::Whole)) {
            let value: Vec<u8> = (0..4000).map(|_| random.random()).collect();
            batch.push(Mutation::Put { table: Table::Documents, key: &key, value: &value });
        }
        batch.push(Mutation::Put { table: Table::Records, key: HORIZON_KEY, value: &round.to_be_bytes() });
        apply(store, batch.into_entry(), position(round)).unwrap();
        persist(store);
    };
    let blob_files = || {
        let paths = std::fs::read_dir(directory.path().join("live")).unwrap().map(|entry| entry.unwrap().path());
        paths.filter(|path| path.extension() == Some("blob".as_ref())).collect::<BTreeSet<_>>()
    };

    (0..20).for_each(|round| write(&mut store, u64::from(round) + 1, 10 * round..10 * round + 10));
    let flushed = blob_files();
    store.compact().unwrap();
    assert!(flushed.len() == 20 && blob_files() == flushed);

    // Each of those files keeps one document.
    (0..20).for_each(|round| write(&mut store, u64::from(round) + 21, 10 * round..10 * round + 9));
    eventually(|| {
        store.compact().unwrap();
        (store.property("rocksdb.live-blob-file-size") < 1_000_000).then_some(())
    });
}

#[test]
fn scans_of_one_document_from_memory_see_every_write_and_survive_misses() {
    let directory = tempfile::tempdir().unwrap();
    let (mut store, mut model) = (open(directory.path()), MemoryStore::default());
    for index in 1..=600 {
        fill(&mut store, index);
        model.apply_entry(&entry(index)).unwrap();
        if index.is_multiple_of(150) {
            persist(&mut store);
            evict(directory.path());
        }
        let cached = store.cached().unwrap();
        let written = Batch::mutations(&entry(index))
            .filter_map(|mutation| match mutation.unwrap() {
                Mutation::Put { table: Table::Indexes, key, .. } => Some(key.to_vec()),
                _ => None,
            })
            .collect::<Vec<_>>();
        for key in written.into_iter().chain((2000..3010).step_by(25).map(document)) {
            for (newest, oldest) in [(u64::MAX, 0), (index - 1, index / 2)] {
                let [start, end] = [newest, oldest].map(|time| version_key(&key, Timestamp(time), VersionKind::Whole));
                let scan = Scan { start: &start, end: &end, one_document: true, ..whole(Table::Documents) };
                // One that is still open must not disturb another.
                let _open = index.is_multiple_of(7).then(|| cached.scan(scan));
                let found = rows(&*cached, scan);
                let found = if matches!(found, Err(StoreError::Miss)) { rows(&store, scan) } else { found };
                assert!(found.unwrap() == rows(&model, scan).unwrap(), "{scan:?} after {index}");
            }
        }
    }
}

#[test]
fn a_shared_reader_shows_every_write_that_has_been_applied_and_ends_with_its_store() {
    let directory = tempfile::tempdir().unwrap();
    let (mut store, mut model) = (open(directory.path()), MemoryStore::default());
    let (shared, documents) = (store.shared(), Vec::from_iter((0..200).map(document)));
    shared.read(|reader| {
        for index in 1..=300 {
            fill(&mut store, index);
            model.apply_entry(&entry(index)).unwrap();
            for key in &documents {
                let (start, end) = (version_key(key, Timestamp::MAX, VersionKind::Whole), versions_end(key));
                let scan = Scan { start: &start, end: &end, one_document: true, ..whole(Table::Documents) };
                let (mut found, mut expected) = (reader.unwrap().scan(scan), model.scan(scan));
                while expected.advance().unwrap() {
                    assert!(found.advance().unwrap(), "{scan:?} after {index}");
                    assert!(
                        (found.key(), found.value()) == (expected.key(), expected.value()),
                        "{scan:?} after {index}"
                    );
                }
                assert!(!found.advance().unwrap(), "{scan:?} after {index}");
            }
        }
    });
    store.wipe().unwrap();
    assert!(shared.read(|reader| reader.is_none()) && store.shared().read(|reader| reader.is_some()));
}

#[test]
fn a_damaged_short_or_missing_blob_file_is_never_served_and_is_found_without_a_read() {
    let harms: [fn(&Path); 3] = [
        |path| std::fs::File::options().write(true).open(path).unwrap().write_all_at(b"rot", 400_000).unwrap(),
        |path| std::fs::File::options().write(true).open(path).unwrap().set_len(400_000).unwrap(),
        |path| std::fs::remove_file(path).unwrap(),
    ];
    for harm in harms {
        let directory = tempfile::tempdir().unwrap();
        fill_with_large_versions(&mut open(directory.path()));
        // Opening removes the files that are no longer needed.
        drop(open(directory.path()));
        harm(&largest_file(directory.path()));

        let store = open(directory.path());
        assert!(matches!(eventually(|| store.persisted().err()), StoreError::Damaged(_)));
        assert!(matches!(rows(&store, whole(Table::Documents)), Err(StoreError::Damaged(_))));
    }
}

#[test]
fn a_crash_takes_rows_and_position_back_together_but_not_past_persisted() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = open(directory.path());
    for through in [3, 200, 450] {
        fill(&mut store, through - 1);
        if through == 200 {
            persist(&mut store);
        }
        fill(&mut store, through);
        let persisted = store.persisted().unwrap();
        // Closing flushes nothing, so it loses what a crash would.
        drop(store);
        store = open(directory.path());
        let survived = store.applied().unwrap().index;
        assert!(persisted <= survived && survived.0 < through, "{persisted}, {survived}, {through}");
        assert_same(&store, &model(survived.0));
    }
}

#[test]
fn a_checkpoint_is_frozen_and_installs_durably_over_whatever_was_there() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [mut source, mut target] = [0, 1].map(|index| open(directories[index].path()));
    fill(&mut source, 300);
    fill(&mut target, 40);
    eventually(|| source.checkpoint().unwrap());
    fill(&mut source, 500);
    source.compact().unwrap();

    target.write_staged("CURRENT", 0, &[7; 1000]).unwrap();
    target.write_staged("MANIFEST-999999", 0, b"from an earlier attempt").unwrap();
    assert!(target.write_staged("../live/CURRENT", 0, b"escaped").is_err());
    let files = copy_checkpoint(&mut source, &mut target);
    target.install(&files).unwrap();
    drop(target);
    let mut target = open(directories[1].path());
    assert_eq!(target.applied().unwrap(), position(300));
    assert_same(&target, &model(300));

    source.drop_checkpoint().unwrap();
    let files = copy_checkpoint(&mut source, &mut target);
    target.install(&files).unwrap();
    assert_eq!(target.applied().unwrap(), position(500));
}

#[test]
fn room_is_made_for_a_copy_without_losing_what_is_staged_of_it() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [mut source, mut target] = [0, 1].map(|index| open(directories[index].path()));
    fill(&mut source, 100);
    fill(&mut target, 40);
    persist(&mut target);
    target.write_staged("999999.sst", 0, b"from an earlier attempt").unwrap();
    target.write_staged("CURRENT", 0, &[7; 1000]).unwrap();
    let files = copy_checkpoint(&mut source, &mut target);
    target.prune_staged(&files).unwrap();
    assert!(target.read_staged("999999.sst", 0, 1).unwrap().is_empty());
    assert!(target.read_staged("CURRENT", 100, 1).unwrap().is_empty());

    // As a crash in the middle of a wipe leaves it.
    drop(target);
    let root = directories[1].path();
    std::fs::rename(root.join("live"), root.join("discarded")).unwrap();
    let mut target = open(root);
    assert!(target.applied().unwrap() == LogPosition::default() && !root.join("discarded").exists());
    target.wipe().unwrap();
    target.install(&files).unwrap();
    assert_same(&target, &model(100));
}

#[test]
fn a_file_that_has_rotted_is_never_served_whole_to_a_peer_in_any_order() {
    for (suffix, is_reversed) in [(".blob", false), (".blob", true), (".sst", false)] {
        let directory = tempfile::tempdir().unwrap();
        let mut store = open(directory.path());
        fill_with_large_versions(&mut store);
        let files = eventually(|| store.checkpoint().unwrap());
        let file = files.iter().filter(|file| file.name.ends_with(suffix)).max_by_key(|file| file.size_bytes).unwrap();
        let mut serve = || {
            let mut offsets: Vec<_> = (0..file.size_bytes).step_by(500).collect();
            if is_reversed {
                offsets[1..].reverse();
            }
            let length = |offset: u64| (file.size_bytes - offset).min(500) as usize;
            offsets
                .into_iter()
                .try_for_each(|offset| store.read_checkpoint(&file.name, offset, length(offset)).map(drop))
        };
        serve().unwrap();

        // In a copy of the file, which the scrub cannot come upon.
        let path = directory.path().join("checkpoints/1").join(&file.name);
        let mut bytes = std::fs::read(&path).unwrap();
        bytes[file.size_bytes as usize / 2] ^= 1;
        std::fs::remove_file(&path).unwrap();
        std::fs::write(&path, bytes).unwrap();
        assert!(matches!(serve(), Err(StoreError::Damaged(_))), "{suffix}");
    }
}

#[test]
fn a_bad_copy_is_damage_and_replaces_nothing() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [mut source, mut target] = [0, 1].map(|index| open(directories[index].path()));
    fill(&mut source, 100);
    fill(&mut target, 40);
    for lost in [".sst", "MANIFEST", "CURRENT"] {
        let mut files = copy_checkpoint(&mut source, &mut target);
        files.retain(|file| !file.name.contains(lost));
        assert!(matches!(target.install(&files), Err(StoreError::Damaged(_))), "without {lost}");
        assert_same(&target, &model(40));
    }
    target.wipe().unwrap();
    assert_same(&target, &model(0));
}

#[test]
fn a_damaged_block_is_never_served_and_is_found_without_a_read() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = open(directory.path());
    fill(&mut store, 300);
    store.compact().unwrap();
    drop(store);
    let file = std::fs::File::options().write(true).open(largest_file(directory.path())).unwrap();
    file.write_all_at(b"rot", file.metadata().unwrap().len() / 2).unwrap();

    let mut store = open(directory.path());
    assert!(matches!(eventually(|| store.persisted().err()), StoreError::Damaged(_)));
    assert!(matches!(apply(&mut store, entry(301), position(301)), Err(StoreError::Damaged(_))));
    assert!(matches!(rows(&store, whole(Table::Documents)), Err(StoreError::Damaged(_))));
    store.wipe().unwrap();
    fill(&mut store, 10);
    assert_same(&store, &model(10));
}

#[test]
fn a_store_too_damaged_to_open_is_kept_until_the_damage_passes_or_a_copy_replaces_it() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [mut source, mut store] = [0, 1].map(|index| open(directories[index].path()));
    let (directory, away) = (directories[1].path(), directories[1].path().join("away"));
    fill(&mut store, 300);
    store.compact().unwrap();
    drop(store);
    // Opening removes the files that are no longer needed.
    drop(open(directory));
    for file in [largest_file(directory), directory.join("live/CURRENT")] {
        std::fs::rename(&file, &away).unwrap();
        assert!(matches!(open(directory).applied(), Err(StoreError::Damaged(_))), "without {file:?}");
        std::fs::rename(&away, &file).unwrap();
        assert_same(&open(directory), &model(300));
    }

    std::fs::remove_file(largest_file(directory)).unwrap();
    let mut store = open(directory);
    assert!(matches!(rows(&store, whole(Table::Documents)), Err(StoreError::Damaged(_))));
    store.set_aside(GivenUp { first: None, end: position(300) }, &mut std::iter::empty()).unwrap();
    fill(&mut source, 400);
    let files = copy_checkpoint(&mut source, &mut store);
    store.install(&files).unwrap();
    assert_same(&store, &model(400));
    assert!(directory.join("given-up/1-300/damaged-store/CURRENT").exists());
}

#[test]
fn a_manifest_that_rocksdb_would_read_for_ever_is_damage_and_a_torn_one_is_not() {
    let opening = std::thread::spawn(|| {
        (0..=u8::MAX).filter(|kind| *kind < 16 || (128..136).contains(kind) || *kind == u8::MAX).for_each(|kind| {
            let directory = tempfile::tempdir().unwrap();
            drop(open(directory.path()));
            let live = directory.path().join("live");
            let manifest = live.join(std::fs::read_to_string(live.join("CURRENT")).unwrap().trim_end());
            let torn_record = vec![1, 2, 3, 4, 200, 0, kind, 5, 6, 7, 8, 9];
            std::fs::write(&manifest, [std::fs::read(&manifest).unwrap(), torn_record].concat()).unwrap();
            let is_damaged = matches!(open(directory.path()).applied(), Err(StoreError::Damaged(_)));
            assert_eq!(is_damaged, matches!(kind, 5..=8 | 11 | 131), "type {kind}");
        })
    });
    eventually(|| opening.is_finished().then_some(()));
    opening.join().unwrap();
}

/// A small file system, which only root can make.
struct SmallDisk(tempfile::TempDir);

impl SmallDisk {
    fn mount() -> Option<Self> {
        let directory = tempfile::tempdir().unwrap();
        let mount =
            Command::new("mount").args(["-t", "tmpfs", "-o", "size=64m", "tmpfs"]).arg(directory.path()).output();
        mount.is_ok_and(|output| output.status.success()).then(|| Self(directory))
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        Command::new("umount").arg("--lazy").arg(self.0.path()).status().unwrap();
    }
}

#[test]
fn a_full_disk_refuses_writes_keeps_reads_and_recovers() {
    let Some(disk) = SmallDisk::mount() else { return eprintln!("skipped: cannot mount a tmpfs") };
    let mut store = open(&disk.0.path().join("store"));
    fill(&mut store, 100);
    let filler = disk.0.path().join("filler");
    std::fs::write(&filler, vec![1; 64 << 20]).unwrap_err();

    let refused = (101..5000).find_map(|index| apply(&mut store, entry(index), position(index)).err());
    assert!(matches!(refused, Some(StoreError::Full)), "{refused:?}");
    let applied = store.applied().unwrap().index.0;
    assert_same(&store, &model(applied));
    assert!(matches!(store.request_flush(), Ok(()) | Err(StoreError::Full)));

    std::fs::remove_file(filler).unwrap();
    eventually(|| match apply(&mut store, entry(applied + 1), position(applied + 1)) {
        Err(StoreError::Full) => None,
        outcome => Some(outcome),
    })
    .unwrap();
    eventually(|| store.checkpoint().ok().flatten());
    fill(&mut store, applied + 200);
    persist(&mut store);
    drop(store);
    assert_same(&open(&disk.0.path().join("store")), &model(applied + 200));
}

fn apply(store: &mut RocksStore, entry: Bytes, through: LogPosition) -> Result<(), StoreError> {
    store.start_apply(vec![entry], through);
    loop {
        match store.finish_apply() {
            Some(result) => return result,
            None => std::thread::yield_now(),
        }
    }
}

#[test]
fn tombstones_are_counted_and_a_probe_stops_among_them() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = open(directory.path());
    let (table, mut batch) = (Table::Indexes, Batch::default());
    batch.push(Mutation::Put { table, key: &[200], value: &[] });
    (0..100).for_each(|key| batch.push(Mutation::Delete { table, key: &[key] }));
    store.start_apply(vec![batch.into_entry()], position(1));
    std::iter::repeat_with(|| store.finish_apply()).flatten().next().unwrap().unwrap();
    for reverse in [false, true] {
        let from = |start| Scan { table, start, end: &[255], reverse, one_document: false };
        let mut rows = store.scan(from(&[0]));
        while rows.advance().unwrap() {}
        assert_eq!(rows.tombstones_passed(), 100);
        assert!(store.holds_at_least(from(&[0]), 16).unwrap());
        assert!(!store.holds_at_least(from(&[95]), 16).unwrap());
    }
}

/// Empties the kernel's cache of the store's files. Returns whether their file system can tell a miss from a hit.
fn evict(directory: &Path) -> bool {
    let files = std::fs::read_dir(directory.join("live")).unwrap().map(|entry| entry.unwrap().path());
    for file in files.filter_map(|path| std::fs::File::open(path).ok()) {
        file.sync_all().unwrap();
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
    }
    // Any file will tell, and compaction may delete a table at any moment.
    let (file, mut byte) = (std::fs::File::open(directory.join("live/CURRENT")).unwrap(), [0]);
    let read = rustix::io::preadv2(&file, &mut [std::io::IoSliceMut::new(&mut byte)], 0, ReadWriteFlags::NOWAIT);
    read != Err(rustix::io::Errno::OPNOTSUPP)
}

#[test]
fn a_read_from_memory_gives_the_right_rows_or_a_miss_and_a_prefetch_ends_the_misses() {
    let directory = tempfile::tempdir().unwrap();
    let (mut store, mut model) = (open(directory.path()), model(1000));
    fill(&mut store, 1000);
    let mut blobs = Batch::default();
    for number in 0..DOCUMENTS {
        let key = version_key(&document(number), Timestamp(500), VersionKind::Whole);
        let mut random = SmallRng::seed_from_u64(number.into());
        let value: Vec<u8> = (0..2000).map(|_| random.random()).collect();
        blobs.push(Mutation::Put { table: Table::Documents, key: &key, value: &value });
    }
    let blobs = blobs.into_entry();
    model.apply_entry(&blobs).unwrap();
    apply(&mut store, blobs, position(1001)).unwrap();
    persist(&mut store);

    let (mut misses, mut can_miss) = (0, false);
    for (table, reverse) in Table::ALL.into_iter().flat_map(|table| [(table, false), (table, true)]) {
        let scan = Scan { reverse, ..whole(table) };
        let expected = rows(&model, scan).unwrap();
        can_miss = evict(directory.path());
        for attempt in 0.. {
            assert!(attempt < 100, "prefetches do not help {scan:?}");
            let (cached, mut found) = (store.cached().unwrap(), Vec::new());
            let mut cursor = cached.scan(scan);
            let end = loop {
                match cursor.advance() {
                    Ok(true) => found.push((cursor.key().to_vec(), cursor.value().to_vec())),
                    end => break end,
                }
            };
            drop(cursor);
            drop(cached);
            if end.is_ok() {
                assert!(found == expected, "{scan:?}");
                break;
            }
            assert!(matches!(end, Err(StoreError::Miss)) && expected.starts_with(&found), "{end:?} in {scan:?}");
            misses += 1;
            let (start, end, rows) = (scan.start.to_vec(), scan.end.to_vec(), 2 * found.len() + 1);
            let (done, ended) = std::sync::mpsc::channel();
            store.prefetch(vec![Miss::Scan { table, start, end, reverse, rows }], move || done.send(()).unwrap());
            ended.recv().unwrap();
        }
    }
    assert!(misses > 0 || !can_miss);
    assert_same(&store, &model);
}

/// What devices have given the calling thread.
fn bytes_from_disk() -> u64 {
    let figures = std::fs::read_to_string("/proc/thread-self/io").unwrap_or_default();
    figures.lines().find_map(|line| line.strip_prefix("read_bytes: ")?.parse().ok()).unwrap_or(0)
}

/// Whether files there are on a device whose reads the kernel counts.
fn counts_reads(directory: &Path) -> bool {
    let (path, before) = (directory.join("probe"), bytes_from_disk());
    std::fs::write(&path, [1; 1 << 16]).unwrap();
    let file = std::fs::File::open(&path).unwrap();
    file.sync_all().unwrap();
    rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
    std::fs::read(&path).unwrap();
    bytes_from_disk() >= before + (1 << 16)
}

#[test]
fn what_an_earlier_run_has_staged_is_read_from_the_disk() {
    let directory = tempfile::tempdir().unwrap();
    let (is_counted, chunk) = (counts_reads(directory.path()), vec![7; 8 << 20]);
    open(directory.path()).write_staged("1.sst", 0, &chunk).unwrap();
    let mut store = open(directory.path());
    let before = bytes_from_disk();
    assert!(store.read_staged("1.sst", 0, chunk.len()).unwrap() == chunk);
    assert!(!is_counted || bytes_from_disk() >= before + chunk.len() as u64);
}
