//! Folds among flushes, compactions of some files, checkpoints and crashes, against a record of every version.

use std::collections::BTreeMap;
use std::path::Path;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rust_rocksdb::WaitForCompactOptions;
use rust_rocksdb::checkpoint::Checkpoint;
use waybill_protocol::encode;
use waybill_storage::{
    Chain, HORIZON_KEY, Mutation, Piece, Store, VersionKind, split_version, version_key, versions_end,
};

use super::*;
use crate::clearing::Clearing;
use crate::removal::STEPS_MAX;

const TABLE: Table = Table::Documents;
const DOCUMENTS: u8 = 10;
const ENTRIES_KEY: &[u8] = b"entries";

/// Levels are so small that a document's rows lie in several, and most compactions see only some.
fn open(path: &Path) -> Database {
    let budget = crate::Budget { block_cache_bytes: 1 << 20, write_buffer_bytes: 1 << 20 };
    let database = Database::open(path, budget).unwrap();
    let options = [
        ("level0_file_num_compaction_trigger", "2"),
        ("max_bytes_for_level_base", "2000"),
        ("max_bytes_for_level_multiplier", "1.5"),
        ("target_file_size_base", "1000"),
        ("block_based_table_factory", "{block_size=256;}"),
    ];
    database.rocks.set_options_cf(database.family(TABLE), &options).unwrap();
    database
}

fn entry<'a>(mutations: impl IntoIterator<Item = Mutation<'a>>) -> Bytes {
    let mut entry = Batch::default();
    mutations.into_iter().for_each(|mutation| entry.push(mutation));
    entry.into_entry()
}

fn write(database: &Database, entries: &[Bytes]) {
    let mut batch = WriteBatch::new();
    translate(entries, database, &mut batch).unwrap();
    database.write(&batch).unwrap();
}

fn read(database: &Database, document: u8, time: u64) -> Option<Vec<u8>> {
    let (start, end) = (&version_key(&[document], Timestamp(time), VersionKind::Whole), &versions_end(&[document]));
    let scan = Scan { table: TABLE, start, end, reverse: false, one_document: true };
    let (mut rows, mut chain) = (RocksRows::open(database.reader(), scan), Chain::default());
    while rows.advance().unwrap() {
        match split_version(rows.key()).unwrap() {
            (_, _, VersionKind::Whole) => return Some(chain.apply_to(rows.value()).unwrap()),
            (_, _, VersionKind::Deleted) => break,
            (_, time, kind) => chain.push(time, kind, rows.value()),
        }
    }
    assert_eq!(chain.deltas(), 0);
    None
}

/// The row of a document's next version, and that version. Rows of either kind may be large enough for a blob file.
fn change(random: &mut SmallRng, old: Option<Vec<u8>>) -> (VersionKind, Vec<u8>, Option<Vec<u8>>) {
    let bytes = Vec::from_iter((0..1 << random.random_range(8..15)).map(|_| random.random::<u8>()));
    match (old, random.random_range(0..30)) {
        (Some(_), 0) => (VersionKind::Deleted, Vec::new(), None),
        (None, _) | (_, 1) => (VersionKind::Whole, bytes.clone(), Some(bytes)),
        (Some(old), size) => {
            let new = &bytes[..bytes.len().min(if size < 6 { 600 } else { size })];
            let cut = random.random_range(0..=old.len());
            let rest = old.len().min(cut + random.random_range(0..30));
            let delta = encode(&vec![Piece::Old(0, cut), Piece::New(new), Piece::Old(rest, old.len() - rest)]);
            (VersionKind::Delta, delta, Some([&old[..cut], new, &old[rest..]].concat()))
        }
    }
}

#[test]
fn every_version_from_the_horizon_on_outlasts_folds_compactions_and_crashes() {
    let mut folded = [0; 2];
    for seed in 0..2 {
        let (mut random, directory) = (SmallRng::seed_from_u64(seed), tempfile::tempdir().unwrap());
        let mut path = directory.path().join("first");
        std::fs::create_dir(&path).unwrap();
        let (mut database, mut log, mut folds) = (open(&path), Vec::new(), Vec::new());
        let mut versions = BTreeMap::<(u8, u64), Option<Vec<u8>>>::new();
        let at = |versions: &BTreeMap<_, Option<Vec<u8>>>, document: u8, time: u64| {
            versions.range((document, 0)..=(document, time)).next_back().and_then(|(_, body)| body.clone())
        };
        for now in 10..600_u64 {
            let (document, horizon) = (random.random_range(0..DOCUMENTS), now - 3);
            let (kind, value, version) = change(&mut random, at(&versions, document, now));
            versions.insert((document, now), version);
            let (key, range) = (&version_key(&[document], Timestamp(now), kind), [[document], [document + 1]]);
            let (horizon_row, entries) = (horizon.to_be_bytes(), (log.len() + 1).to_be_bytes());
            let mut mutations = vec![
                Mutation::Put { table: TABLE, key, value: &value },
                Mutation::Put { table: Table::Records, key: HORIZON_KEY, value: &horizon_row },
                Mutation::Put { table: Table::Records, key: ENTRIES_KEY, value: &entries },
            ];
            let deleted = (0..DOCUMENTS).find(|&document| versions.get(&(document, horizon)) == Some(&None));
            let deletion = deleted.map(|document| version_key(&[document], Timestamp(horizon), VersionKind::Deleted));
            mutations.extend(deletion.as_deref().map(|newest| Mutation::DeleteVersions { newest }));
            if random.random_ratio(1, 100) {
                mutations.push(Mutation::DeleteRange { table: TABLE, start: &range[0], end: &range[1] });
                versions.retain(|&(of, _), _| of != document);
            }
            log.push(entry(mutations));
            write(&database, &log[log.len() - 1..]);

            match random.random_range(0..100) {
                0..10 => folds = find(&database, b"").unwrap().0,
                10..30 => {
                    apply(&database, &folds).unwrap();
                    let merges = folds.drain(..).filter(|fold| matches!(fold, Fold::Merge { .. }));
                    merges.for_each(|fold| folded[usize::from(fold.mutations().count() > 2)] += 1);
                }
                30..42 => {
                    database.flush(true).unwrap();
                    database.rocks.wait_for_compact(&WaitForCompactOptions::default()).unwrap();
                    database.sweep_by_flushed_horizon().unwrap();
                }
                event @ 42..44 => {
                    if event == 42 {
                        path = directory.path().join(now.to_string());
                        Checkpoint::new(&database.rocks).unwrap().create_checkpoint(&path).unwrap();
                    }
                    drop(database);
                    (database, folds) = (open(&path), Vec::new());
                    let kept = database.reader().get(Table::Records, ENTRIES_KEY).unwrap();
                    write(&database, &log[kept.map_or(0, |row| usize::from_be_bytes(row.try_into().unwrap()))..]);
                }
                _ => continue,
            }
            for (document, time) in (0..DOCUMENTS).flat_map(|it| (horizon..=now).map(move |time| (it, time))) {
                assert!(read(&database, document, time) == at(&versions, document, time), "seed {seed}, at {now}");
            }
        }
    }
    assert!(folded.iter().all(|&count| count > 25), "merged, and stored whole: {folded:?}");
}

/// Each life has a few versions or very many, so that some removals are carried out and some are left.
#[test]
fn a_reused_key_never_shows_an_earlier_life_and_leaves_no_row_in_the_end() {
    let (mut random, directory) = (SmallRng::seed_from_u64(0), tempfile::tempdir().unwrap());
    let (mut database, mut log, mut clearing) = (open(directory.path()), Vec::new(), Clearing::default());
    let (mut now, mut due, mut removals) = (0_u64, Vec::<Vec<u8>>::new(), [0; 2]);
    for _ in 0..300 {
        let (document, horizon) = (random.random_range(0..DOCUMENTS), now);
        let versions = if random.random_ratio(1, 8) { 2 * STEPS_MAX as u64 } else { random.random_range(1..9) };
        now += versions + 1;
        let kind_at = |time| if time < now { VersionKind::Whole } else { VersionKind::Deleted };
        let keys = Vec::from_iter((horizon + 1..=now).map(|it| version_key(&[document], Timestamp(it), kind_at(it))));
        let (horizon_row, entries) = (horizon.to_be_bytes(), (log.len() + 1).to_be_bytes());
        let removed = Vec::from_iter(due.drain(..random.random_range(0..=due.len())));
        let mutations = keys.iter().map(|key| Mutation::Put { table: TABLE, key, value: key }).chain([
            Mutation::Put { table: Table::Records, key: HORIZON_KEY, value: &horizon_row },
            Mutation::Put { table: Table::Records, key: ENTRIES_KEY, value: &entries },
        ]);
        log.push(entry(mutations.chain(removed.iter().map(|newest| Mutation::DeleteVersions { newest }))));
        write(&database, &log[log.len() - 1..]);
        due.extend(keys.last().cloned());
        removed.iter().for_each(|key| removals[usize::from(database.reader().get(TABLE, key).unwrap().is_some())] += 1);

        match random.random_range(0..20) {
            0 | 1 => apply(&database, &find(&database, b"").unwrap().0).unwrap(),
            2..6 => {
                database.flush(true).unwrap();
                database.rocks.wait_for_compact(&WaitForCompactOptions::default()).unwrap();
                database.sweep_by_flushed_horizon().unwrap();
            }
            7..15 => drop(clearing.try_step(&database).unwrap()),
            6 => {
                drop(database);
                (database, clearing) = (open(directory.path()), Clearing::default());
                let kept = database.reader().get(Table::Records, ENTRIES_KEY).unwrap();
                write(&database, &log[kept.map_or(0, |row| usize::from_be_bytes(row.try_into().unwrap()))..]);
            }
            _ => {}
        }
        for (any, time) in (0..DOCUMENTS).flat_map(|any| [(any, horizon), (any, now)]) {
            assert_eq!(read(&database, any, time), None, "at {time}");
        }
        assert_eq!(read(&database, document, horizon + 1).as_ref(), keys.first());
    }
    assert!(removals.iter().all(|&count| count > 25), "carried out, and left: {removals:?}");

    write(&database, &[entry([Mutation::Put { table: Table::Records, key: HORIZON_KEY, value: &now.to_be_bytes() }])]);
    database.background.raise_horizon(&now.to_be_bytes());
    let fold_all = || {
        let mut next = Some(Vec::new());
        while let Some((folds, rest)) = next.map(|start| find(&database, &start).unwrap()) {
            apply(&database, &folds).unwrap();
            next = rest;
        }
    };
    fold_all();
    while clearing.try_step(&database).unwrap() {}
    let mut rows = keys_from(&database, b"");
    while rows.advance().unwrap() {
        assert!(matches!(split_version(rows.key()), Some((.., VersionKind::Deleted))), "a past is left");
    }
    let mut options = rust_rocksdb::CompactOptions::default();
    options.set_bottommost_level_compaction(rust_rocksdb::BottommostLevelCompaction::Force);
    database.rocks.compact_range_cf_opt(database.family(TABLE), None::<&[u8]>, None::<&[u8]>, &options);
    fold_all();
    assert!(!keys_from(&database, b"").advance().unwrap());
}

#[test]
fn a_document_that_is_removed_while_it_is_folded_stays_removed() {
    let (table, newest) = (TABLE, &version_key(b"pallet", Timestamp(3), VersionKind::Deleted));
    for removal in [Mutation::DeleteVersions { newest }, Mutation::DeleteRange { table, start: b"p", end: b"q" }] {
        let directory = tempfile::tempdir().unwrap();
        let database = open(directory.path());
        let delta = encode(&vec![Piece::Old(0, 2), Piece::New(b"aka")]);
        for (time, kind, value) in [(1, VersionKind::Whole, &b"oslo"[..]), (2, VersionKind::Delta, &delta)] {
            let key = &version_key(b"pallet", Timestamp(time), kind);
            write(&database, &[entry([Mutation::Put { table, key, value }])]);
        }
        database.background.raise_horizon(&2u64.to_be_bytes());
        let (folds, _) = find(&database, b"").unwrap();
        assert_eq!(folds.len(), 1);
        write(&database, &[entry([removal])]);
        apply(&database, &folds).unwrap();
        assert!(!keys_from(&database, b"").advance().unwrap());
    }
}
