//! What updates do to the keys of a large store, and to the time that a document takes to load; and what folding undoes.
//!
//!     cargo run --release -p waybill-rocks --example aged_store -- DOCUMENTS
//!
//! Each document has 3.3 KB, which compress to almost nothing, so that 15 million stand for 50 GB on a small disk. It gets
//! five deltas on average, while it is among the latest twentieth. The cache is in proportion: 256 MiB for 15 million.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use waybill_protocol::{LogIndex, Term, Timestamp, encode};
use waybill_rocks::{Budget, RocksStore};
use waybill_storage::{
    Batch, Chain, HORIZON_KEY, LogPosition, Mutation, Piece, ReplicaStore, Scan, Store, Table, VersionKind,
    split_version, version_key, versions_end,
};

const DOCUMENT_BYTES: usize = 3300;
const LOADS: u32 = 100_000;

fn main() {
    let documents: u64 = std::env::args().nth(1).map_or(1_000_000, |count| count.parse().expect("a number"));
    let directory = tempfile::tempdir().unwrap();
    let block_cache_bytes = (documents * (256 << 20) / 15_000_000) as usize;
    let budget = Budget { block_cache_bytes, write_buffer_bytes: 64 << 20 };
    let mut store = RocksStore::open(directory.path(), budget).unwrap();
    let latest = fill(&mut store, documents);
    report("unfolded", &mut store, documents);

    let mut batch = Batch::default();
    batch.push(Mutation::Put { table: Table::Records, key: HORIZON_KEY, value: &latest.to_be_bytes() });
    apply(&mut store, batch);
    report("folded", &mut store, documents);

    drop(store);
    report("restarted", &mut RocksStore::open(directory.path(), budget).unwrap(), documents);
}

/// Returns the time of the last version.
fn fill(store: &mut RocksStore, documents: u64) -> u64 {
    let (mut random, mut batch, mut time) = (SmallRng::seed_from_u64(1), Batch::default(), 0);
    for number in 0..documents {
        let mut put = |number: u64, kind, value: &[u8]| {
            time += 1;
            let key = &version_key(&number.to_be_bytes(), Timestamp(time), kind);
            batch.push(Mutation::Put { table: Table::Documents, key, value });
        };
        put(number, VersionKind::Whole, &[7; DOCUMENT_BYTES]);
        for _ in 0..5 {
            let fields: [[u8; 24]; 2] = random.random();
            let rest = Piece::Old(224, DOCUMENT_BYTES - 224);
            let delta =
                vec![Piece::Old(0, 100), Piece::New(&fields[0]), Piece::Old(124, 76), Piece::New(&fields[1]), rest];
            put(
                random.random_range(number.saturating_sub(documents / 20)..=number),
                VersionKind::Delta,
                &encode(&delta),
            );
        }
        if batch.size_bytes() > 4 << 20 {
            apply(store, std::mem::take(&mut batch));
        }
    }
    apply(store, batch);
    time
}

fn apply(store: &mut RocksStore, batch: Batch) {
    let index = LogIndex(store.applied().unwrap().index.0 + 1);
    store.start_apply(vec![batch.into_entry()], LogPosition { term: Term(1), index });
    while store.finish_apply().map(Result::unwrap).is_none() {
        std::thread::sleep(Duration::from_millis(1));
    }
}

fn report(stage: &str, store: &mut RocksStore, documents: u64) {
    let began = cpu("self");
    loop {
        let before = cpu("self");
        store.request_flush().unwrap();
        std::thread::sleep(Duration::from_secs(8));
        if cpu("self") - before < Duration::from_millis(50) {
            break;
        }
    }
    let settling = cpu("self") - began;
    let mut random = SmallRng::seed_from_u64(2);
    let mut time_loads = |store: &dyn Store| {
        let began = cpu("thread-self");
        let deltas: usize = (0..LOADS).map(|_| load(store, random.random_range(0..documents))).sum();
        ((cpu("thread-self") - began) / LOADS, deltas as f64 / f64::from(LOADS))
    };
    let runs = [(); 3].map(|()| store.shared().read(|store| time_loads(store.unwrap())));
    let key_mib = store.property("rocksdb.live-sst-files-size") >> 20;
    println!(
        "{stage}: {key_mib} MiB of keys, {:.2} deltas and {:.1?} a load, after {settling:.1?} of background work",
        runs[0].1,
        runs.map(|(time, _)| time)
    );
}

/// Returns how many deltas it applied.
fn load(store: &dyn Store, number: u64) -> usize {
    let document = number.to_be_bytes();
    let (start, end) = (&version_key(&document, Timestamp::MAX, VersionKind::Whole), &versions_end(&document));
    let mut rows = store.scan(Scan { table: Table::Documents, start, end, reverse: false, one_document: true });
    let mut chain = Chain::default();
    while rows.advance().unwrap()
        && let Some((_, time, kind @ (VersionKind::Delta | VersionKind::Merged))) = split_version(rows.key())
    {
        chain.push(time, kind, rows.value());
    }
    assert_eq!(chain.apply_to(rows.value()).unwrap().len(), DOCUMENT_BYTES);
    chain.deltas()
}

/// Of a process or a thread, by its name in `/proc`.
fn cpu(task: &str) -> Duration {
    let stat = std::fs::read_to_string(format!("/proc/{task}/stat")).unwrap();
    stat.split(' ').skip(13).take(2).map(|ticks| Duration::from_millis(10) * ticks.parse().unwrap()).sum()
}
