//! A primary that may have been frozen, clocks and all, gives no date until a secondary has answered.

use std::time::Duration;

use bson::rawdoc;
use waybill_document::trusted;
use waybill_protocol::request;
use waybill_protocol::*;
use waybill_shard::ShardConfig;

use crate::primary::*;

const FROZEN_FOR: Duration = Duration::from_secs(7200);

/// Sends a renewal, alone or in a transaction, or else a router's question.
fn send(primary: &mut Primary, kind: u32) -> RequestId {
    let target = Target { query: query(rawdoc! { "_id": 0 }), only: None };
    let update = bytes(rawdoc! { "u": { "$currentDate": { "at": true } } });
    let renewal = Change::Update { target, update, upsert: Some([0; 12]), image: Some(Image::After) };
    let request = match kind {
        0 => primary.alone(renewal),
        1 => {
            let mut transaction = primary.begin();
            return primary.send_in(&mut transaction, renewal, false);
        }
        _ => Request::from(request::Date),
    };
    primary.send(request)
}

fn await_seconds(primary: &mut Primary, id: RequestId) -> u32 {
    match primary.await_answer(id) {
        Ok(Reply::Date(date)) => date.seconds(),
        answer => match result(answer) {
            StatementResult::Done { image: Some(image), .. } => {
                (trusted(&image).get_datetime("at").unwrap().timestamp_millis() / 1000) as u32
            }
            other => panic!("{other:?}"),
        },
    }
}

#[test]
fn a_thawed_primary_gives_no_date_until_its_secondaries_have_told_it_the_time() {
    for kind in 0..3 {
        let (mut primary, mut clock_peers) = (Primary::new(ShardConfig::default()), ClockPeers::default());
        let (now, truth) = (primary.now, primary.now.wall.after(FROZEN_FOR));
        (1..3).for_each(|secondary| clock_peers.hear(now.instant, secondary, now.wall));
        primary.shard.set_peer_clocks(clock_peers.peer_clocks());
        let id = send(&mut primary, kind);
        for secondary in 1..3 {
            clock_peers.hear(now.instant, secondary, truth);
            primary.shard.set_peer_clocks(clock_peers.peer_clocks());
            primary.pass(100);
        }
        assert_eq!(await_seconds(&mut primary, id), truth.seconds(), "{kind}");
    }
}

#[test]
fn a_secondary_that_has_leapt_ahead_holds_a_date_up_only_for_a_while() {
    let (mut primary, mut clock_peers) = (Primary::new(ShardConfig::default()), ClockPeers::default());
    let now = primary.now;
    (1..3).for_each(|secondary| clock_peers.hear(now.instant, secondary, now.wall));
    clock_peers.hear(now.instant, 1, now.wall.after(FROZEN_FOR));
    primary.shard.set_peer_clocks(clock_peers.peer_clocks());
    let id = send(&mut primary, 0);
    assert!(await_seconds(&mut primary, id) <= primary.now.wall.seconds());
}
