//! What permanent status costs on one member's disk, once receipts have expired and the store has been compacted.
//!
//!     cargo run --release -p waybill-rocks --example status_cost
//!
//! It runs real transactions through a real primary into a real store. They change no document, so status is all that
//! is left.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use waybill_protocol::request;
use waybill_protocol::*;
use waybill_rocks::{Budget, RocksStore};
use waybill_shard::{Shard, ShardConfig};
use waybill_storage::{LogPosition, ReplicaStore};

const TRANSACTIONS: u64 = 500_000;
const GROUP: GroupId = GroupId(0);
const ROUTER: RouterId = RouterId(1);

fn main() {
    println!("bytes for each transaction that writes to this group, in one copy");
    // A session numbers all its transactions in one sequence, and a group sees only its share of them.
    for (name, sessions, share) in [
        ("long-lived sessions, all in this group", 100, 1.0),
        ("long-lived sessions, a fifth in this group", 100, 0.2),
        ("long-lived sessions, a fortieth in this group", 100, 0.025),
        ("a new session for each", TRANSACTIONS, 1.0),
    ] {
        let bytes = cost(sessions, share, Primary::commit);
        println!("{bytes:6.2}  {name}");
    }
    let refuse = |primary: &mut Primary, id| primary.ask(Request::from(request::Poll { id, attempt: None }));
    println!("{:6.2}  an unknown session whose status is asked for", cost(TRANSACTIONS, 1.0, refuse));
}

fn cost(sessions: u64, share: f64, act: impl Fn(&mut Primary, TransactionId)) -> f64 {
    let (directory, mut random) = (tempfile::tempdir().unwrap(), SmallRng::seed_from_u64(1));
    let mut primary = Primary::open(directory.path());
    let mut ids: Vec<_> =
        (0..sessions).map(|_| TransactionId { session: SessionId(random.random()), number: 0 }).collect();
    for place in (0..ids.len()).cycle().take(TRANSACTIONS as usize) {
        ids[place].number += (1..).find(|_| random.random_bool(share)).unwrap();
        act(&mut primary, ids[place]);
        primary.pass(Duration::from_millis(1));
    }
    (0..4 * 36_000).for_each(|_| primary.pass(Duration::from_millis(100)));
    primary.store.compact().unwrap();
    primary.store.property("rocksdb.live-sst-files-size") as f64 / TRANSACTIONS as f64
}

struct Primary {
    store: RocksStore,
    shard: Shard,
    now: Now,
    serial: u64,
    collection: CollectionRef,
}

impl Primary {
    fn open(directory: &std::path::Path) -> Self {
        let budget = Budget { block_cache_bytes: 64 << 20, write_buffer_bytes: 64 << 20 };
        let store = RocksStore::open(directory, budget).unwrap();
        let now = Now { instant: Instant::default(), wall: Timestamp::new(1_800_000_000, 0) };
        let shard = Shard::open(&store, ShardConfig::default(), GROUP, Term(1), now).unwrap();
        let entry = waybill_catalog::CollectionEntry::new("freight.pallets", CollectionId(16), GROUP, None);
        let install = entry.install();
        let mut primary = Self { store, shard, now, serial: 0, collection: install.collection.reference() };
        primary.ask(Request::from(install));
        primary
    }

    fn commit(&mut self, id: TransactionId) {
        let (attempt, snapshot) = (Attempt { router: ROUTER, serial: self.serial }, self.now.wall);
        let participation = Participation { id, attempt, sequence: 0, term: None };
        let query = Query { filter: bson::rawdoc! { "_id": 1 }.into_bytes().into(), sort: None, hint: None };
        let change = Change::Delete { target: Target { query, only: None }, image: false };
        let (may_refresh, may_share, pins, contended) = Default::default();
        let scope = WriteScope::Transaction {
            participation,
            snapshot,
            age: snapshot,
            may_refresh,
            may_share,
            pins,
            contended,
            wounds_from: None,
            wants_notice: false,
            deferred: Vec::new(),
        };
        let statements = vec![Statement { number: 0, change, digest: None }];
        self.ask(Request::Write(Write {
            collection: self.collection,
            scope,
            statements,
            ordered: true,
            unvalidated: false,
            may_use_reserve: false,
            posted: Vec::new(),
        }));
        let participation = Participation { sequence: 1, term: Some(Term(1)), ..participation };
        self.ask(Request::from(Prepare {
            receipt_elsewhere: None,
            deferred: Vec::new(),
            participation,
            groups: vec![GROUP],
            snapshot,
            receipt: None,
            posted_at: Timestamp::ZERO,
            contended: false,
            pinned_keys: Vec::new(),
            pins: Vec::new(),
        }));
        assert_eq!(self.shard.status().open, 0);
    }

    fn ask(&mut self, request: Request) {
        self.serial += 1;
        self.tell(RouterMessage::Request { id: RequestId(self.serial), request });
    }

    fn tell(&mut self, message: RouterMessage) {
        self.shard.handle_message(&self.store, self.now, LinkId(1), message).unwrap();
    }

    fn pass(&mut self, time: Duration) {
        self.now = Now { instant: self.now.instant + time, wall: self.now.wall.after(time) };
        self.tell(RouterMessage::Ping {
            router: ROUTER,
            oldest_snapshot: None,
            wall: Default::default(),
            reaches_catalog: true,
        });
        self.shard.handle_timeout(&self.store, self.now).unwrap();
        while let Some((number, entry)) = self.shard.take_entry(self.now) {
            self.serial += 1;
            self.store.start_apply(vec![entry], LogPosition { term: Term(1), index: LogIndex(self.serial) });
            std::iter::repeat_with(|| self.store.finish_apply()).flatten().next().unwrap().unwrap();
            self.shard.handle_committed(number);
            self.shard.handle_applied(number);
        }
        while let Some((_, message)) = self.shard.poll_message() {
            assert!(!matches!(message, NodeMessage::Reply { result: Err(_), .. }), "{message:?}");
        }
    }
}
