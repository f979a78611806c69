//! One group's claim replicas. Among a cluster's five, the others would hide a wrong one.

use waybill_protocol::request;
use waybill_protocol::*;
use waybill_shard::ShardConfig;

use crate::primary::*;

#[test]
fn claim_replicas_that_come_back_to_a_primary_know_what_they_granted_while_away() {
    let [mut home, mut away] = [(); 2].map(|()| Primary::new(ShardConfig::default()));
    let session = home.fresh_id().session;
    let claim_replicas = ClaimReplica::bucket_of(session).to_vec();
    let claim = |primary: &mut Primary, number| {
        let attempt = Attempt { router: ROUTER, serial: number };
        match primary.call(Claim::to_start(TransactionId { session, number }, attempt)) {
            Ok(Reply::ClaimResults(results)) => results,
            other => panic!("{other:?}"),
        }
    };
    let mut rows = Vec::new();
    for number in 1..5 {
        let open = claim_replicas.clone();
        home.call(request::TakeClaimReplicas { version: number, rows, open }).unwrap();
        if number > 2 {
            assert_eq!(claim(&mut home, number - 2), [Some(ClaimResult::Passed); 5]);
        }
        assert_eq!(claim(&mut home, number), [Some(ClaimResult::Granted); 5]);
        let claim_replicas = claim_replicas.clone();
        rows = match home.call(request::YieldClaimReplicas { version: number + 1, claim_replicas, resume: None }) {
            Ok(Reply::Records(Records::Claims { rows, resume: None })) => rows,
            other => panic!("{other:?}"),
        };
        assert_eq!(claim(&mut home, number), [None; 5]);
        std::mem::swap(&mut home, &mut away);
    }
}
