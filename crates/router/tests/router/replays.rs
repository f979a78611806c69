//! What a restored backup's outcomes cost the sessions that it did not know.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use bson::rawdoc;
use siphasher::sip128::SipHasher24;
use waybill_catalog::UserName;
use waybill_document::{Code, Resources, Scratch, ScratchFile};
use waybill_protocol::{Document, GroupId, SessionId, TransactionId};
use waybill_router::{Config, Error, format_20_namings, format_20_session};

use crate::client::*;
use crate::cluster::Cluster;

/// Of a backup in which the session of `id(1)` had committed its number 2.
fn outcomes() -> Vec<Document> {
    outcomes_of([id(1).session])
}

fn outcomes_of(sessions: impl IntoIterator<Item = SessionId>) -> Vec<Document> {
    let binary = |bytes: &[u8]| bson::Binary { subtype: bson::spec::BinarySubtype::Generic, bytes: bytes.to_vec() };
    let listings = sessions.into_iter().map(|session| {
        let prefix: String = session.with_tag(0).0.map(|byte| format!("{byte:02x}")).concat();
        let block = rawdoc! { "session": binary(&session.0), "first": 0_i64, "bits": binary(&[0b100]) };
        rawdoc! { "_id": format!("s.{prefix}.1"), "certain": true, "blocks": [block] }
    });
    listings.chain([rawdoc! { "_id": "o.1", "stems": binary(&[0; 32]), "removed": [] }]).map(bytes).collect()
}

#[derive(Clone, Debug, Default)]
struct Disk {
    is_broken: Arc<AtomicBool>,
}

struct File(Disk, Vec<u8>);

impl Disk {
    fn check(&self) -> io::Result<()> {
        if self.is_broken.load(SeqCst) { Err(io::ErrorKind::Other.into()) } else { Ok(()) }
    }
}

impl Scratch for Disk {
    fn create(&self) -> io::Result<Box<dyn ScratchFile>> {
        Ok(Box::new(File(self.clone(), Vec::new())))
    }

    fn new_share(&self) -> Arc<dyn Scratch> {
        Arc::new(self.clone())
    }
}

impl ScratchFile for File {
    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.0.check().map(|()| self.1.extend(bytes))
    }

    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.0.check().map(|()| bytes.copy_from_slice(&self.1[offset as usize..][..bytes.len()]))
    }
}

#[test]
fn sessions_that_do_not_fit_in_memory_need_no_catalog_and_a_broken_disk_forgets_none() {
    let disk = Disk::default();
    let resources = Resources::new(1 << 30, 50_000, Some(Arc::new(disk.clone())));
    let mut cluster = Cluster::configured(1, |config| Config {
        restored_sessions_in_memory: 10,
        resources: resources.clone(),
        ..config
    });
    cluster.run(0, async |client| client.write(insert(rawdoc! { "_id": 0 })).await).unwrap();
    let session = |place: u128| SessionId((place << 112).to_be_bytes());
    let outcomes = outcomes_of((0..600).map(|place| session(2 * place)));
    let may_be_restored = |cluster: &mut Cluster, place, number| {
        cluster.worker(0).may_be_restored(TransactionId { session: session(place), number })
    };

    disk.is_broken.store(true, SeqCst);
    cluster.run(1, async |client| client.begin().await?.admin().restore_outcomes(outcomes).await).unwrap();
    cluster.pass(2000);
    assert!((0..1200).step_by(2).all(|place| may_be_restored(&mut cluster, place, 2)));

    disk.is_broken.store(false, SeqCst);
    cluster.pass(62_000);
    cluster.lose_primary(GroupId::CATALOG);
    for place in 0..1200 {
        let found = [2, 3].map(|number| may_be_restored(&mut cluster, place, number));
        assert_eq!(found, [place % 2 == 0, false], "session {place}");
    }
    let next = TransactionId { session: session(2), number: 3 };
    cluster.run(0, async move |client| client.retryable(next).write(insert(rawdoc! { "_id": 1 })).await).unwrap();

    disk.is_broken.store(true, SeqCst);
    assert!((0..1200).step_by(2).all(|place| may_be_restored(&mut cluster, place, 2)));
}

#[test]
fn a_restored_cluster_refuses_replays_and_needs_no_catalog_for_other_writes() {
    let session = id(1).session;
    let mut cluster = Cluster::with_stock();
    cluster.run(1, async |client| client.begin().await?.admin().restore_outcomes(outcomes()).await).unwrap();
    cluster.pass(2000);
    let write = |cluster: &mut Cluster, id| cluster.run(0, async move |it| it.retryable(id).write(add(1, 1)).await);
    let replay = write(&mut cluster, TransactionId { session, number: 2 });
    assert_eq!(replay.unwrap_err().cause.code, Code::TransactionTooOld);

    cluster.lose_primary(GroupId::CATALOG);
    write(&mut cluster, TransactionId { session, number: 3 }).unwrap();
    write(&mut cluster, TransactionId { session: SessionId([7; 16]), number: 1 }).unwrap();
    cluster.elect(GroupId::CATALOG);
    assert_eq!(cluster.counts(), [0, 2, 0]);
}

/// Router 0 has the replaced collection's route, and router 2 has none. Neither has had time to read the count.
#[test]
fn a_groups_copy_of_a_restored_route_lets_no_replay_through_wherever_the_catalog_is_lost() {
    const PART: &str = "staging.part";
    let replayed = TransactionId { session: id(1).session, number: 2 };
    for (router, is_transaction) in [(0, false), (0, true), (2, false), (2, true)] {
        for steps in 0.. {
            let mut cluster = Cluster::with_stock();
            cluster
                .run(1, async |client| {
                    let document = insert(rawdoc! { "site": 1, "_id": 1, "count": 50 });
                    client.begin().await?.write(PART, vec![document], true).await?;
                    client.begin().await?.admin().restore_outcomes(outcomes()).await
                })
                .unwrap();
            let rename =
                cluster.start(1, async |it| it.begin().await?.ddl().rename_collection(PART, STOCK, true).await);
            cluster.pass(steps);
            let is_last = rename.is_done();
            cluster.lose_primary(GroupId::CATALOG);
            let replay = cluster.start(router, async move |client| {
                if !is_transaction {
                    return client.retryable(replayed).write(add(1, 1)).await.map(drop);
                }
                client.in_transaction(replayed).write(add(1, 1)).await?;
                client.worker.commit_transaction(replayed, None, None).await.map(drop)
            });
            cluster.pass(500);
            cluster.elect(GroupId::CATALOG);
            let outcome = cluster.finish(replay);
            cluster.finish(rename).unwrap();
            assert_eq!(cluster.counts(), [50], "through router {router}, after {steps} steps");
            if is_last {
                assert_eq!(outcome.unwrap_err().cause.code, Code::TransactionTooOld);
                break;
            }
        }
    }
}

/// No naming of the backup finds the session: only its user's name does.
#[test]
fn a_user_whom_format_20_had_dropped_replays_nothing_whenever_the_router_hears_of_the_restore() {
    const SECRET: &[u8] = b"of the old cluster";
    let replayed = TransactionId { session: id(1).session, number: 2 };
    for has_heard in [true, false] {
        let mut cluster = Cluster::with_stock();
        let key = waybill_scram::sign(SECRET, b"sessions:freight.leaver");
        let mut stored =
            SessionId(SipHasher24::new_with_key(key.first_chunk().unwrap()).hash(&replayed.session.0).as_bytes());
        stored.0[..5].copy_from_slice(&key[27..]);
        let mut outcomes = format_20_namings(SECRET, &[], &[], [stored].into_iter());
        outcomes.push(format_20_session(stored, 0, &[0b100], true));
        cluster.paused = Some(0);
        let restore = async |it: Client| {
            it.begin().await?.write("staging.part", vec![insert(rawdoc! { "site": 1, "_id": 1 })], true).await?;
            it.begin().await?.admin().restore_outcomes(outcomes).await?;
            it.begin().await?.ddl().rename_collection("staging.part", STOCK, true).await
        };
        cluster.run(1, restore).unwrap();
        cluster.paused = None;
        cluster.pass(if has_heard { 2000 } else { 0 });
        let replay = cluster.run(0, async move |it| {
            let user = Some(Arc::new(UserName::new("leaver", "freight")));
            let mut operation = it.worker.begin_beside_claim(it.in_transaction(replayed).context, user).await?;
            // A router that has heard refuses even a first statement that will only read.
            assert!(!has_heard);
            operation.write(STOCK, vec![add(1, 1)], true).await?.remove(0).result.map_err(Error::from)
        });
        assert_eq!(replay.unwrap_err().cause.code, Code::TransactionTooOld, "{has_heard}");
    }
}
