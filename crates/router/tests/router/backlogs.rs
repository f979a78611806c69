//! The gate, before a crowd of clients that is far more than one group can serve.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use bson::rawdoc;
use waybill_document::Code;
use waybill_protocol::{CommitRequest, Request};
use waybill_router::{Advice, Batching, Bottleneck, Mode, Result, WriteOp};

use crate::client::*;
use crate::cluster::{Cluster, Pending};

const CLIENTS: usize = 3000;
/// The crowd's tenant, which is also everyone's unless a test names another.
const CROWD: u8 = 1;

/// Each client reads from one group, through router 0 or 1, again and again.
struct Crowd {
    served: Rc<Cell<usize>>,
    is_over: Rc<Cell<bool>>,
    clients: Vec<Pending<()>>,
}

impl Crowd {
    fn start(cluster: &mut Cluster, site: i32) -> Self {
        let (served, is_over) = (Rc::new(Cell::new(0)), Rc::new(Cell::new(false)));
        let start = |place: usize| {
            let (served, is_over) = (served.clone(), is_over.clone());
            cluster.start(place % 2, async move |client| {
                while !is_over.get() {
                    read(&client, CROWD, site).await.unwrap();
                    served.update(|served| served + 1);
                }
            })
        };
        let clients = (0..CLIENTS).map(start).collect();
        Self { served, is_over, clients }
    }

    /// It reads from g0. This returns once the first rush, which no router could have seen coming, has been served.
    fn gather(cluster: &mut Cluster) -> Self {
        let crowd = Self::start(cluster, 0);
        cluster.pass_until(|_| crowd.served.get() >= CLIENTS);
        crowd
    }

    /// As `gather`, and then waits until the gates have settled.
    fn settled(cluster: &mut Cluster) -> Self {
        let crowd = Self::gather(cluster);
        cluster.pass_until(|_| crowd.served.get() >= 2 * CLIENTS);
        crowd
    }

    /// How many of the crowd's reads are served meanwhile.
    fn served_during(&self, work: impl FnOnce()) -> usize {
        let before = self.served.get();
        work();
        self.served.get() - before
    }

    fn disperse(self, cluster: &mut Cluster) {
        self.is_over.set(true);
        self.clients.into_iter().for_each(|client| cluster.finish(client));
    }
}

async fn read(client: &Client, tenant: u8, site: i32) -> Result<()> {
    read_as(client, tenant, "find", site).await
}

async fn read_as(client: &Client, tenant: u8, command: &str, site: i32) -> Result<()> {
    let filter = rawdoc! { "site": site, "_id": -1 };
    let mut operation = client.admitted(tenant, command, filter.clone()).await?;
    operation.find(STOCK, find(filter), Batching::default()).await?;
    operation.succeed();
    Ok(())
}

/// It is of the same kind as the crowd's reads, so it has no claim on the reserve.
async fn write(client: &Client, site: i32, write: WriteOp) -> Result<()> {
    let mut operation = client.admitted(CROWD, "find", rawdoc! { "site": site }).await?;
    operation.write(STOCK, vec![write], true).await?.remove(0).result?;
    operation.succeed();
    Ok(())
}

/// The transaction adds one at each site in turn, and is left open.
async fn visit(client: &Client, session: u32, sites: &[i32]) -> Result<()> {
    for (place, &site) in sites.iter().enumerate() {
        let mode = Mode::Transaction { number: 1, start: place == 0, at: None };
        write(&client.in_mode(id(session).session, mode), site, add(site, 1)).await?;
    }
    Ok(())
}

fn waiting(cluster: &Cluster) -> usize {
    cluster.statuses().map(|status| status.waiting).sum()
}

fn in_line(cluster: &Cluster, bottleneck: Bottleneck) -> u64 {
    cluster.worker(0).router().gate_status().lines.get(&bottleneck).map_or(0, |line| line.waiting)
}

#[test]
fn a_crowd_waits_in_its_routers_and_not_in_the_primary() {
    let mut cluster = Cluster::with_stock();
    let crowd = Crowd::gather(&mut cluster);
    let mut idle_steps = 0;
    while crowd.served.get() < 3 * CLIENTS {
        idle_steps += usize::from(crowd.served_during(|| cluster.pass(1)) == 0);
        assert!(waiting(&cluster) < 1000, "{} wait in the primary", waiting(&cluster));
    }
    assert_eq!(idle_steps, 0, "the gates left the primary without work");
    assert!(in_line(&cluster, Bottleneck::Group(G0)) > 1000);
    crowd.disperse(&mut cluster);
    cluster.pass(300);
    assert!(cluster.worker(0).router().gate_status().lines.is_empty());
}

#[test]
fn other_groups_other_tenants_and_transactions_that_have_begun_pass_a_crowd() {
    let mut cluster = Cluster::with_stock();
    let crowd = Crowd::settled(&mut cluster);
    let passed_by = crowd.served_during(|| {
        cluster.run(0, async |client| write(&client, 2, add(2, 1)).await).unwrap();
        cluster.run(0, async |client| visit(&client, 1, &[1, 0]).await).unwrap();
        cluster.commit(0, id(1), None).unwrap();
        let others = Vec::from_iter((0..20).map(|_| cluster.start(0, async |client| read(&client, 2, 0).await)));
        others.into_iter().for_each(|other| cluster.finish(other).unwrap());
    });
    assert!(passed_by < CLIENTS / 10, "{passed_by} went first");
    crowd.disperse(&mut cluster);
    assert_eq!(cluster.counts(), [1, 1, 1]);
}

#[test]
fn a_rare_kind_of_command_passes_a_crowd_of_its_own_tenant_even_after_it_has_found_the_reserve_in_use() {
    let mut cluster = Cluster::with_stock();
    let crowd = Crowd::settled(&mut cluster);
    let count = async |client: Client| read_as(&client, CROWD, "count", 0).await;
    let passed_by = crowd.served_during(|| {
        Vec::from_iter((0..20).map(|_| cluster.start(0, count))).into_iter().for_each(|it| cluster.finish(it).unwrap());
    });
    assert!(passed_by < CLIENTS / 10, "{passed_by} went first");
    crowd.disperse(&mut cluster);
}

#[test]
fn transactions_that_usually_go_on_to_a_full_group_wait_before_they_claim_or_lock_anything() {
    let mut cluster = Cluster::with_stock();
    for session in 1..=8 {
        cluster.run(0, async move |client| visit(&client, session, &[1, 0]).await).unwrap();
        cluster.commit(0, id(session), None).unwrap();
    }
    let crowd = Crowd::settled(&mut cluster);
    cluster.requests.clear();
    let start = |session| {
        cluster.start(0, async move |client| {
            visit(&client, session, &[1, 0]).await?;
            client.worker.commit_transaction(id(session), None, None).await
        })
    };
    // They are too many to be a rare kind.
    let moves = Vec::from_iter((100..250).map(start));
    cluster.pass(100);
    let writes_to_g1 = cluster.requests.iter().filter(|it| matches!(it, (G1, Request::Write(_)))).count();
    let claimed = cluster.requests.iter().filter_map(|(_, request)| match request {
        Request::Commit(CommitRequest::Claim(claim)) => Some(claim.id.session),
        _ => None,
    });
    // The reserve lets the first few of a kind through.
    assert_eq!((writes_to_g1, std::collections::BTreeSet::from_iter(claimed).len()), (4, 4));
    moves.into_iter().for_each(|it| cluster.finish(it).unwrap());
    crowd.disperse(&mut cluster);
    assert_eq!(cluster.counts(), [158, 158, 0]);
}

#[test]
fn writes_that_wait_for_a_lock_and_idle_transactions_use_up_no_places() {
    let mut cluster = Cluster::with_stock();
    let set = || update(rawdoc! { "site": 0, "_id": 0 }, rawdoc! { "$set": { "count": 7 } }, false, false);
    let new = |id: u32| insert(rawdoc! { "site": 0, "_id": id as i32 });
    let crowd = Crowd::settled(&mut cluster);
    let token = cluster.write_in(0, id(1), vec![set()]).unwrap();
    let writes =
        Vec::from_iter((0..1200).map(|_| cluster.start(0, async move |client| write(&client, 0, set()).await)));
    let open = |session| {
        cluster.start(0, async move |client| write(&client.in_transaction(id(session)), 0, new(session)).await)
    };
    let idle = Vec::from_iter((100..400).map(open));
    cluster.run(0, async move |client| write(&client, 0, new(9)).await).unwrap();
    idle.into_iter().for_each(|it| cluster.finish(it).unwrap());
    assert!(waiting(&cluster) >= writes.len() && !writes.iter().any(Pending::is_done));
    cluster.commit(0, id(1), Some(token)).unwrap();
    crowd.disperse(&mut cluster);
    writes.into_iter().for_each(|write| cluster.finish(write).unwrap());
}

#[test]
fn a_groups_limit_ends_with_its_primary() {
    let mut cluster = Cluster::with_stock();
    let crowd = Crowd::settled(&mut cluster);
    crowd.is_over.set(true);
    cluster.elect_with_turns_of(G0, 10_000);
    // A limit that was kept would take 60 ms to grow as large as its line.
    cluster.pass(30);
    assert!(crowd.clients.iter().all(Pending::is_done));
    assert_eq!(in_line(&cluster, Bottleneck::Group(G0)), 0);
}

#[test]
fn a_full_group_that_loses_its_primary_holds_up_no_transaction_that_does_without_it() {
    let mut cluster = Cluster::with_stock();
    for session in 1..=8 {
        cluster.run(0, async move |client| visit(&client, session, &[1, 0]).await).unwrap();
        cluster.commit(0, id(session), None).unwrap();
    }
    let crowd = Crowd::settled(&mut cluster);
    cluster.lose_primary(G0);
    cluster.pass(1500);
    let held = cluster.worker(0).router().gate_status().held;
    let start = |session| {
        let new = insert(rawdoc! { "site": 1, "_id": session as i32 });
        cluster.start(0, async move |client| write(&client.in_transaction(id(session)), 1, new).await)
    };
    Vec::from_iter((100..120).map(start)).into_iter().for_each(|it| cluster.finish(it).unwrap());
    assert_eq!(cluster.worker(0).router().gate_status().held, held);
    cluster.elect(G0);
    crowd.disperse(&mut cluster);
}

#[test]
fn work_whose_client_has_gone_or_whose_time_is_up_never_reaches_a_group() {
    let mut cluster = Cluster::with_stock();
    let crowd = Crowd::settled(&mut cluster);
    cluster.requests.clear();
    let gone = cluster.start(0, async |client| write(&client.retryable(id(1)), 0, add(0, 1)).await);
    let late = cluster.run(0, async |mut client| {
        client.context.time_limit = Some(Duration::from_millis(50));
        write(&client.retryable(id(2)), 0, add(0, 1)).await
    });
    cluster.worker(0).cancel(gone.task);
    assert_eq!(late.unwrap_err().cause.code, Code::MaxTimeMSExpired);
    crowd.disperse(&mut cluster);
    assert!(!cluster.requests.iter().any(|(_, request)| matches!(request, Request::Write(_) | Request::Commit(_))));
    assert_eq!(cluster.worker(0).router().gate_status().dropped, 2);
}

#[test]
fn after_ten_seconds_in_line_each_kind_of_command_is_told_what_it_may_do() {
    let mut cluster = Cluster::with_stock();
    let crowd = Crowd::settled(&mut cluster);
    let excess = Vec::from_iter((0..40_000).map(|_| cluster.start(0, async |client| read(&client, CROWD, 0).await)));
    // They use up the reserve, and are too many to be a rare kind.
    let ahead = (10..3010).map(|session| cluster.start(0, async move |client| visit(&client, session, &[0]).await));
    let ahead = Vec::from_iter(ahead);
    let last = [
        cluster.start(0, async |client| write(&client, 0, add(0, 1)).await),
        cluster.start(0, async |client| write(&client.retryable(id(1)), 0, add(0, 1)).await),
        cluster.start(0, async |client| visit(&client, 2, &[0]).await),
    ];
    crowd.is_over.set(true);
    let errors = last.map(|it| cluster.finish(it).unwrap_err());
    assert!(errors.iter().all(|error| error.cause.code == Code::IngressRequestRateLimitExceeded), "{errors:?}");
    assert_eq!(errors.map(|error| error.advice), [Advice::BackOff, Advice::BackOff, Advice::RerunTransaction]);
    assert_eq!(cluster.status(1, id(2)), waybill_router::Status::Aborted);
    cluster.pass_until(|_| excess.iter().chain(&ahead).all(Pending::is_done));
    assert_eq!(cluster.counts(), [0, 0, 0]);
}

#[test]
fn a_rush_is_let_in_no_faster_than_its_group_answers_and_holds_up_no_other_group() {
    let mut cluster = Cluster::with_stock();
    cluster.elect_with_turns_of(G1, 1_000_000);
    cluster.pass(300);
    cluster.run(0, async |client| read(&client, CROWD, 1).await).unwrap();
    cluster.lags.insert(G1, Duration::from_millis(150));
    cluster.requests.clear();
    let rush = Vec::from_iter((0..CLIENTS).map(|_| cluster.start(0, async |client| read(&client, CROWD, 1).await)));
    let other = cluster.start(0, async |client| read(&client, CROWD, 2).await);
    cluster.pass(100);
    let sent = cluster.requests.iter().filter(|it| matches!(it, (G1, Request::Read(_)))).count();
    assert!(sent < 30 && other.is_done(), "{sent} were sent before any was answered");
    cluster.pass(1900);
    assert!(rush.iter().all(Pending::is_done));
}

#[test]
fn a_new_kind_of_transaction_begins_with_a_few_and_is_soon_free_though_none_ends() {
    let mut cluster = Cluster::with_stock();
    cluster.elect_with_turns_of(G1, 1_000_000);
    cluster.pass(300);
    let open = |session: u32| {
        let new = insert(rawdoc! { "site": 1, "_id": session as i32 });
        cluster.start(0, async move |client| write(&client.in_transaction(id(session)), 1, new).await)
    };
    let opened = Vec::from_iter((100..600).map(open));
    let count = || opened.iter().filter(|it| it.is_done()).count();
    cluster.pass(100);
    assert!((1..20).contains(&count()), "{} began before any had ended", count());
    cluster.pass(1200);
    assert_eq!(count(), opened.len());
}

#[test]
fn a_path_with_jitter_and_no_queue_holds_nobody_back() {
    let mut cluster = Cluster::with_stock();
    cluster.elect_with_turns_of(G1, 1_000_000);
    cluster.pass(300);
    (0..20).for_each(|_| cluster.run(0, async |client| read(&client, CROWD, 1).await).unwrap());
    let (mut reads, mut held) = (Vec::new(), 0);
    for step in 0..3000 {
        cluster.lags.insert(G1, Duration::from_millis(10 + step * 23 % 41));
        reads.push(cluster.start(0, async |client| read(&client, CROWD, 1).await));
        cluster.pass(1);
        if step == 2000 {
            held = cluster.worker(0).router().gate_status().held;
        }
    }
    assert_eq!(cluster.worker(0).router().gate_status().held, held);
    reads.into_iter().for_each(|read| cluster.finish(read).unwrap());
}

#[test]
fn a_path_that_becomes_longer_is_soon_no_longer_taken_for_a_queue() {
    let mut cluster = Cluster::with_stock();
    cluster.elect_with_turns_of(G1, 1_000_000);
    cluster.pass(300);
    (0..20).for_each(|_| cluster.run(0, async |client| read(&client, CROWD, 1).await).unwrap());
    cluster.lags.insert(G1, Duration::from_millis(30));
    let crowd = Crowd::start(&mut cluster, 1);
    cluster.pass(700);
    assert!(crowd.served_during(|| cluster.pass(100)) >= 2 * CLIENTS);
    assert_eq!(in_line(&cluster, Bottleneck::Group(G1)), 0);
    crowd.disperse(&mut cluster);
}
