//! What a group does by itself in a move. The simulator cannot show this: routers' own clocks cover for it.

use waybill_protocol::{GroupId, KeySpan, Ownership, PastMove, Timestamp};
use waybill_shard::ShardConfig;

use crate::primary::{GROUP, Primary};

#[test]
fn a_recipients_clock_is_above_the_donors_even_after_an_election() {
    let (mut primary, handover) = (Primary::new(ShardConfig::default()), Timestamp::new(9000, 0));
    let moved = PastMove { keys: KeySpan::default(), from: GroupId(9), time: handover };
    primary.collection.ownership =
        Ownership { starts: vec![(Default::default(), GROUP)], moves: vec![moved], ..Ownership::default() };
    primary.collection.version += 1;
    primary.install();
    primary.fail_over();
    assert!(primary.shard.cluster_time() > handover);
}
