//! Nothing uses up the last of a nearly full disk.

use bson::rawdoc;
use waybill_document::Code;
use waybill_protocol::*;
use waybill_protocol::{AbortReason, request};
use waybill_shard::ShardConfig;

use crate::prepared::{TWO_GROUPS, prepare, sharers};
use crate::primary::*;

const SCAN_BYTES: u64 = 100_000;

fn open_with_a_scan(primary: &mut Primary, id: i32) -> Transaction {
    let mut transaction = primary.begin();
    let scan = rawdoc! { "_id": id, "image": "x".repeat(SCAN_BYTES as usize) };
    primary.write_in(&mut transaction, Change::Insert(bytes(scan)));
    transaction
}

fn lacks_space(vote: Vote) -> bool {
    matches!(vote, Vote::Refused { reason: AbortReason::NoSpace })
}

#[test]
fn a_vote_needs_room_for_its_writes_and_for_all_that_is_prepared_even_by_an_earlier_primary() {
    let mut primary = Primary::new(ShardConfig::default());
    let first = open_with_a_scan(&mut primary, 0);
    let decision = prepare(&mut primary, &first);
    primary.fail_over();
    let [second, third, fourth] = [1, 2, 3].map(|id| open_with_a_scan(&mut primary, id));
    let mut small = primary.begin();
    primary.write_in(&mut small, Change::Insert(bytes(rawdoc! { "_id": 4 })));
    primary.shard.set_disk_full(true);
    primary.shard.set_room(5 * SCAN_BYTES);
    assert!(lacks_space(primary.prepare(&second, &TWO_GROUPS)) && lacks_space(primary.prepare(&third, &[GROUP])));
    assert!(matches!(primary.prepare(&small, &[GROUP]), Vote::Committed { .. }));

    // A vote that has been given stands, and is carried out, with no room at all.
    primary.shard.set_room(0);
    assert!(matches!(primary.prepare(&first, &TWO_GROUPS), Vote::Prepared { .. }));
    primary.call(decision).unwrap();
    primary.pass(1);
    primary.shard.set_room(5 * SCAN_BYTES);
    prepare(&mut primary, &fourth);
}

#[test]
fn a_prepared_increment_keeps_room_to_store_its_whole_document() {
    for fails_over in [false, true] {
        let mut primary = Primary::new(ShardConfig::default());
        let scan = rawdoc! { "_id": 0, "count": 0, "image": "x".repeat(SCAN_BYTES as usize) };
        primary.write(Change::Insert(bytes(scan)));
        let decisions: Vec<_> = sharers(&mut primary, 3, 1).iter().map(|it| prepare(&mut primary, it)).collect();
        if fails_over {
            primary.fail_over();
        }
        let [early, late] = [1, 2].map(|id| open_with_a_scan(&mut primary, id));
        primary.pass(1);
        primary.shard.set_room(7 * SCAN_BYTES);
        assert!(lacks_space(primary.prepare(&early, &TWO_GROUPS)));
        decisions.into_iter().for_each(|decision| drop(primary.call(decision).unwrap()));
        primary.pass(1);
        prepare(&mut primary, &late);
    }
}

#[test]
fn with_no_room_no_row_is_written_for_a_claim_or_a_status_and_doubts_are_still_settled() {
    let mut primary = Primary::new(ShardConfig::default());
    let (committed, open) = (open_with_a_scan(&mut primary, 0), open_with_a_scan(&mut primary, 1));
    primary.prepare(&committed, &[GROUP]);
    primary.shard.set_disk_full(true);
    primary.shard.set_room(0);
    let Participation { id, attempt, .. } = open.participation;
    let claim = Claim { insists: true, ..Claim::to_start(id, attempt) };
    assert!(matches!(primary.call(claim), Ok(Reply::Done)));
    let status = primary.call(request::Poll { id, attempt: None });
    assert!(matches!(status, Err(Failure::Error(error)) if error.code == Code::OutOfDiskSpace));
    let status = primary.call(request::Poll { id: committed.participation.id, attempt: None });
    assert!(matches!(vote(status), Vote::Committed { .. }));
    assert!(matches!(vote(primary.call(request::Poll { id, attempt: Some(attempt) })), Vote::Refused { .. }));
}

#[test]
fn the_last_room_is_for_a_status_and_for_a_claim_that_cannot_go_elsewhere() {
    let mut primary = Primary::new(ShardConfig::default());
    let (asked_about, prepared) = (open_with_a_scan(&mut primary, 0), open_with_a_scan(&mut primary, 1));
    primary.shard.set_disk_full(true);
    primary.shard.set_room(0);
    primary.shard.set_room_for_claim_results(SCAN_BYTES * 10);
    assert!(lacks_space(primary.prepare(&prepared, &[GROUP])));
    let Participation { id, attempt, .. } = asked_about.participation;
    let claim = |insists| Request::from(Claim { insists, ..Claim::to_start(id, attempt) });
    assert!(matches!(primary.call(claim(false)), Ok(Reply::Done)));
    assert!(matches!(primary.call(claim(true)), Ok(Reply::ClaimResults(_))));
    assert!(matches!(vote(primary.call(request::Poll { id, attempt: None })), Vote::Refused { .. }));
}
