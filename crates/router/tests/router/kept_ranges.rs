//! A cluster of format 31 whose donor has kept a range.

use std::time::Duration;

use bson::rawdoc;
use waybill_document::Code;
use waybill_protocol::{KeptRange, NEWEST_FORMAT, Request, Timestamp, Transfer, encode};
use waybill_router::*;
use waybill_storage::MemoryStore;

use crate::arrivals::{all_ids, site};
use crate::client::*;
use crate::cluster::{Cluster, Lose};

/// Site 0 has gone from g0 to g1, which has a member down. Also gives that member's disk.
fn with_kept_range() -> (Cluster, MemoryStore) {
    let balancer_period = Some(Duration::from_millis(100));
    let mut cluster = Cluster::configured(3, |it| Config { newest_format: 31, balancer_period, ..it }).with_pallets();
    cluster.pass(500);
    let lagging = cluster.store_of(G1);
    cluster.requests.clear();
    let step = |request: &Request| if let Request::Transfer(step) = request { Some(*step.clone()) } else { None };
    cluster
        .lose(move |_, it| if matches!(step(it), Some(Transfer::HandOver(_))) { Lose::Request } else { Lose::Nothing });
    let moving = cluster.start(0, async |it| it.begin().await?.ddl().move_range(STOCK, site(0), "g1").await);
    cluster.pass(300);
    let offer = |(_, request): &_| if let Transfer::Offer(offer) = step(request)? { Some(offer) } else { None };
    let offer = cluster.requests.iter().find_map(offer).unwrap();
    // This is the row that format 31 wrote with the handover.
    let (collection, of) = (offer.migration_attempt.collection, offer.migration_attempt.of);
    let range = KeptRange { collection, of, recipient: offer.recipient, time: Timestamp::new(1_000_000, 0) };
    let key = [b"K".as_slice(), &collection.0.to_be_bytes(), &of.0.to_be_bytes()].concat();
    let value = encode(&(range, offer.keys, Some(bytes(rawdoc! { "site": 1 }))));
    cluster
        .lose(|_, it| if matches!(it, Request::Transfer(it) if is_check(it)) { Lose::Request } else { Lose::Nothing });
    cluster.put_record(G0, &key, &value);
    cluster.elect(G0);
    cluster.finish(moving).unwrap();
    cluster.leave_a_member_behind(G1);
    cluster.heal();
    cluster.upgrade_routers();
    (cluster, lagging)
}

fn is_check(step: &Transfer) -> bool {
    matches!(step, Transfer::Keeping(waybill_protocol::Keeping::CheckArrival(_)))
}

fn finalize(cluster: &mut Cluster) -> Result<(), Code> {
    let finalize = async |it: Client| it.begin().await?.ddl().finalize_upgrade(NEWEST_FORMAT.into()).await;
    cluster.run(0, finalize).map(drop).map_err(|it| it.cause.code)
}

fn copies_in_donor(cluster: &mut Cluster) -> u64 {
    cluster.pass(1000);
    let shares = cluster.run(1, async |it| it.begin().await?.balancer().shares().await).unwrap();
    shares.iter().filter(|share| share.group == "g0").map(|share| share.documents).sum()
}

#[test]
fn a_range_that_was_kept_is_swept_and_no_document_is_lost() {
    let (mut cluster, _) = with_kept_range();
    cluster.elect(G0);
    cluster.elect(G1);
    assert_eq!(finalize(&mut cluster), Ok(()));
    assert_eq!(copies_in_donor(&mut cluster), 0);
    assert_eq!(cluster.read_all().unwrap().len(), all_ids().len());
    cluster.try_to_move(site(0), "g0").unwrap();
    assert_eq!(cluster.read_all().unwrap().len(), all_ids().len());
}

#[test]
fn a_vouched_member_that_lacks_the_range_gives_no_short_answer() {
    let (mut cluster, lagging) = with_kept_range();
    cluster.vouch_for(G1, lagging);
    assert_eq!(cluster.read_all(), Err(Code::RangeLost));
}
