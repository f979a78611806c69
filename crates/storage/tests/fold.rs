//! Folding and sweeping, at any moments and on any subsets, against a record of every version.

use std::collections::BTreeMap;

use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use waybill_protocol::{Timestamp, encode};
use waybill_storage::{
    Batch, Chain, Fold, MemoryStore, Mutation, Piece, Scan, Store, Sweeper, Table, VersionKind, apply_delta,
    split_version, version_key, versions_end,
};

const ALL: Scan<'_> = Scan { table: Table::Documents, start: b"", end: b"\xff", reverse: false, one_document: false };

fn write<'a>(store: &mut MemoryStore, mutations: impl IntoIterator<Item = Mutation<'a>>) {
    let mut batch = Batch::default();
    mutations.into_iter().for_each(|mutation| batch.push(mutation));
    store.apply_entry(&batch.into_entry()).unwrap();
}

fn keys(store: &MemoryStore) -> Vec<Vec<u8>> {
    let mut rows = store.scan(ALL);
    std::iter::from_fn(|| rows.advance().unwrap().then(|| rows.key().to_vec())).collect()
}

fn read(store: &MemoryStore, document: u8, time: u64) -> Option<Vec<u8>> {
    let (start, end) = (&version_key(&[document], Timestamp(time), VersionKind::Whole), &versions_end(&[document]));
    let (mut rows, mut chain) = (store.scan(Scan { start, end, ..ALL }), Chain::default());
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

fn fold(store: &mut MemoryStore, horizon: u64) {
    let mut next = Some(Vec::new());
    while let Some(start) = &next {
        let (folds, rest) =
            Fold::find(store, &mut *store.scan_keys(Scan { start, ..ALL }), Timestamp(horizon), 7).unwrap();
        write(store, folds.iter().flat_map(Fold::mutations));
        next = rest;
    }
}

fn sweep(store: &mut MemoryStore, horizon: u64, mut is_included: impl FnMut() -> bool) {
    let (mut sweeper, mut garbage) = (Sweeper::new(Table::Documents, Timestamp(horizon)), keys(store));
    garbage.retain(|key| is_included() && sweeper.is_garbage(key, &[]));
    write(store, garbage.iter().map(|key| Mutation::Delete { table: Table::Documents, key }));
}

/// The row of a document's next version, and that version.
fn change(random: &mut SmallRng, old: Option<&Vec<u8>>) -> (VersionKind, Vec<u8>, Option<Vec<u8>>) {
    let bytes = Vec::from_iter((0..random.random_range(100..2000)).map(|_| random.random::<u8>()));
    match (old, random.random_range(0..20)) {
        (Some(_), 0 | 2) => (VersionKind::Deleted, Vec::new(), None),
        (None, _) | (_, 1) => (VersionKind::Whole, bytes.clone(), Some(bytes)),
        (Some(old), _) => {
            let cut = random.random_range(0..=old.len());
            let (new, rest) = (&bytes[..random.random_range(0..100)], old.len().min(cut + random.random_range(0..100)));
            let delta = encode(&vec![Piece::Old(0, cut), Piece::New(new), Piece::Old(rest, old.len() - rest)]);
            let version = [&old[..cut], new, &old[rest..]].concat();
            assert_eq!(apply_delta(old, &delta).as_ref(), Some(&version));
            (VersionKind::Delta, delta, Some(version))
        }
    }
}

#[test]
fn no_read_from_the_horizon_on_can_tell_and_an_idle_document_keeps_one_delta_at_most() {
    let mut merged = 0;
    for seed in 0..20 {
        let (mut random, mut store) = (SmallRng::seed_from_u64(seed), MemoryStore::default());
        let (mut versions, mut logged) = (BTreeMap::<(u8, u64), Option<Vec<u8>>>::new(), Vec::new());
        let at = |versions: &BTreeMap<_, Option<Vec<u8>>>, document: u8, time: u64| {
            versions.range((document, 0)..=(document, time)).next_back().and_then(|(_, body)| body.clone())
        };
        for now in 10..400 {
            let document = random.random_range(0..8);
            let (kind, value, version) = change(&mut random, at(&versions, document, now).as_ref());
            let key = version_key(&[document], Timestamp(now), kind);
            write(&mut store, [Mutation::Put { table: Table::Documents, key: &key, value: &value }]);
            versions.insert((document, now), version);
            logged.push((key, value));

            let horizon = now - 5;
            match random.random_range(0..20) {
                0 => fold(&mut store, horizon),
                1 => sweep(&mut store, horizon, || random.random()),
                // A store may carry out a removal, or keep the deletion and clear some of the rows beneath it.
                2 | 3 => {
                    let deletions = versions.iter().filter(|&(&(_, time), body)| time <= horizon && body.is_none());
                    let Some((&(document, time), _)) = deletions.choose(&mut random) else { continue };
                    let key = &version_key(&[document], Timestamp(time), VersionKind::Deleted);
                    let mut cleared = keys(&store);
                    cleared.retain(|row| row[0] == document && row > key && random.random());
                    write(&mut store, cleared.iter().map(|key| Mutation::Delete { table: Table::Documents, key }));
                    write(&mut store, random.random::<bool>().then_some(Mutation::DeleteVersions { newest: key }));
                }
                _ => continue,
            }
            // As a primary sees it, if its overlay still has the latest rows.
            let (mut view, staged) = (store.clone(), &logged[random.random_range(0..=logged.len())..]);
            write(&mut view, staged.iter().map(|(key, value)| Mutation::Put { table: Table::Documents, key, value }));
            for (document, time) in (0..8).flat_map(|document| (horizon..=now).map(move |time| (document, time))) {
                let expected = at(&versions, document, time);
                assert!(
                    read(&store, document, time) == expected && read(&view, document, time) == expected,
                    "seed {seed}"
                );
            }
        }
        fold(&mut store, 400);
        sweep(&mut store, 400, || true);
        for document in 0..8 {
            let kinds = Vec::from_iter(
                keys(&store).iter().filter(|key| key[0] == document).map(|key| split_version(key).unwrap().2),
            );
            assert!(kinds.iter().filter(|kind| matches!(kind, VersionKind::Delta | VersionKind::Merged)).count() <= 1);
            assert!(!kinds.contains(&VersionKind::Deleted), "seed {seed} left a deletion");
            assert!(read(&store, document, 400) == at(&versions, document, 400));
            merged += usize::from(kinds.contains(&VersionKind::Merged));
        }
    }
    assert!(merged > 10, "only {merged} documents ended with a merged delta");
}
