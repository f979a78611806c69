//! What the main job's operations send does not grow with the cluster.

use bson::rawdoc;
use waybill_protocol::{ClusterRequest, CommitRequest, LedgerRequest, Request, TransactionId};
use waybill_router::{Mode, Status};

use crate::client::*;
use crate::cluster::Cluster;
use crate::freshness::with_groups;

const REPEATS: u64 = 20;

type Work = fn(&mut Cluster, TransactionId);

fn write(cluster: &mut Cluster, id: TransactionId) {
    cluster.run(0, async move |it| it.retryable(id).write(add(0, 1)).await).unwrap();
}

fn move_pallet(cluster: &mut Cluster, id: TransactionId) {
    (0..3).for_each(|site| drop(cluster.write_in(0, id, vec![add(site, 1)]).unwrap()));
    cluster.commit(0, id, None).unwrap();
}

fn read_snapshot(cluster: &mut Cluster, id: TransactionId) {
    let sites = find(rawdoc! { "site": { "$in": [0, 1, 2] } });
    let found = cluster.run(0, async move |it| it.in_mode(id.session, Mode::Snapshot { at: None }).find(sites).await);
    assert_eq!(found.unwrap().len(), 3);
}

fn read_in_transaction(cluster: &mut Cluster, id: TransactionId) {
    for site in 0..3 {
        let found = cluster.run(0, async move |it| it.in_transaction(id).find(find(rawdoc! { "site": site })).await);
        assert_eq!(found.unwrap().len(), 1);
    }
    cluster.commit(0, id, None).unwrap();
}

/// For each run, once the router has learned what it can: the probes, the claims, and the other requests.
fn cost(cluster: &mut Cluster, session: u32, work: Work) -> [u64; 3] {
    for number in 1..=2 * REPEATS {
        work(cluster, TransactionId { number, ..id(session) });
        // A decision may wait for other traffic.
        cluster.pass(if number % REPEATS == 0 { 25 } else { 3 });
        if number == REPEATS {
            cluster.requests.clear();
        }
    }
    let mut counts = [0; 3];
    for (_, request) in &cluster.requests {
        counts[match request {
            Request::Cluster(ClusterRequest::FreshnessProbe(_)) => 0,
            Request::Commit(CommitRequest::Claim(_)) => 1,
            // Each router's sweep of old sessions, which goes by the clock.
            Request::Ledger(LedgerRequest::ListExpired(_)) => continue,
            _ => 2,
        }] += 1;
    }
    counts.map(|count| count / REPEATS)
}

#[test]
fn an_operation_sends_as_much_with_three_hundred_groups_as_with_five() {
    for groups in [5, 60, 300] {
        let mut cluster = with_groups(groups);
        let works: [(Work, _); 4] =
            [(write, [0, 1]), (move_pallet, [3, 12]), (read_snapshot, [0, 3]), (read_in_transaction, [5, 3])];
        for (session, (work, [probes_max, others_max])) in (1..).zip(works) {
            let cost @ [probes, claims, others] = cost(&mut cluster, session, work);
            println!("{groups} groups, operation {session}: {cost:?}");
            assert!(
                probes <= probes_max && claims <= 10 && others == others_max,
                "{groups} groups, {session}: {cost:?}"
            );
        }
    }
}

#[test]
fn a_commits_status_stores_nothing_and_that_of_a_sessions_latest_asks_few_groups() {
    let mut cluster = with_groups(60);
    let [older, written, latest] = [1, 2, 3].map(|number| TransactionId { number, ..id(1) });
    move_pallet(&mut cluster, older);
    write(&mut cluster, written);
    move_pallet(&mut cluster, latest);
    cluster.pass_until(Cluster::is_quiet);
    for (id, requests_max) in [(latest, 6), (older, 65), (written, 65)] {
        cluster.requests.clear();
        assert_eq!(cluster.status(1, id), Status::Committed);
        // Each router's sweep of old sessions goes by the clock.
        cluster.requests.retain(|(_, it)| !matches!(it, Request::Ledger(LedgerRequest::ListExpired(_))));
        assert!(cluster.requests.len() <= requests_max, "{:?}", cluster.requests);
        // Any group that had not committed it would store a refusal.
        let mut polled =
            cluster.requests.iter().filter(|(_, it)| matches!(it, Request::Commit(CommitRequest::Poll(_))));
        assert!(polled.all(|&(group, _)| group == G0));
    }
}
