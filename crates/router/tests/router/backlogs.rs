//! A crowd of clients that is far more than one group can serve.

use std::cell::Cell;
use std::rc::Rc;

use bson::rawdoc;

use crate::client::*;
use crate::cluster::{Cluster, Pending};

const CLIENTS: usize = 3000;

/// Each client reads from g0, through router 0 or 1, again and again.
struct Crowd {
    served: Rc<Cell<usize>>,
    is_over: Rc<Cell<bool>>,
    clients: Vec<Pending<()>>,
}

impl Crowd {
    /// Returns once the first rush, which no router could have seen coming, has been served.
    fn gather(cluster: &mut Cluster) -> Self {
        let (served, is_over) = (Rc::new(Cell::new(0)), Rc::new(Cell::new(false)));
        let start = |place: usize| {
            let (served, is_over) = (served.clone(), is_over.clone());
            cluster.start(place % 2, async move |client| {
                while !is_over.get() {
                    client.find(find(rawdoc! { "site": 0, "_id": -1 })).await.unwrap();
                    served.update(|served| served + 1);
                }
            })
        };
        let clients = (0..CLIENTS).map(start).collect();
        cluster.pass_until(|_| served.get() >= CLIENTS);
        Self { served, is_over, clients }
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

fn waiting(cluster: &Cluster) -> usize {
    cluster.statuses().map(|status| status.waiting).sum()
}

#[test]
fn a_crowd_waits_in_its_routers_and_not_in_the_primary() {
    let mut cluster = Cluster::with_stock();
    let crowd = Crowd::gather(&mut cluster);
    while crowd.served.get() < 2 * CLIENTS {
        cluster.pass(1);
        assert!((1..1000).contains(&waiting(&cluster)), "{} wait in the primary", waiting(&cluster));
    }
    crowd.disperse(&mut cluster);
}

#[test]
fn other_groups_and_transactions_with_locks_pass_a_crowd() {
    let mut cluster = Cluster::with_stock();
    let crowd = Crowd::gather(&mut cluster);
    let passed_by = crowd.served_during(|| {
        cluster.run(0, async |client| {
            client.write(add(2, 1)).await.unwrap();
            client.in_transaction(id(1)).write(add(1, 1)).await.unwrap();
            let mode = waybill_router::Mode::Transaction { number: 1, start: false, at: None };
            client.in_mode(id(1).session, mode).write(add(0, 1)).await.unwrap();
        });
        cluster.commit(0, id(1), None).unwrap();
        let token = cluster.write_in(0, id(2), vec![add(0, 1), add(1, 1)]).unwrap();
        cluster.commit(0, id(2), Some(token)).unwrap();
    });
    assert!(passed_by < CLIENTS / 10, "{passed_by} went first");
    crowd.disperse(&mut cluster);
    assert_eq!(cluster.counts(), [2, 2, 1]);
}

#[test]
fn writes_that_wait_for_a_lock_use_up_no_window() {
    let mut cluster = Cluster::with_stock();
    let set = || update(rawdoc! { "site": 0, "_id": 0 }, rawdoc! { "$set": { "count": 7 } }, false, false);
    let crowd = Crowd::gather(&mut cluster);
    let token = cluster.write_in(0, id(1), vec![set()]).unwrap();
    let writes = Vec::from_iter((0..1200).map(|_| cluster.start(0, async move |client| client.write(set()).await)));
    cluster.run(0, async |client| client.write(insert(rawdoc! { "site": 0, "_id": 9 })).await).unwrap();
    assert!(waiting(&cluster) >= writes.len() && !writes.iter().any(Pending::is_done));
    cluster.commit(0, id(1), Some(token)).unwrap();
    crowd.disperse(&mut cluster);
    writes.into_iter().for_each(|write| _ = cluster.finish(write).unwrap());
}

#[test]
fn a_window_ends_with_its_primary() {
    let mut cluster = Cluster::with_stock();
    let crowd = Crowd::gather(&mut cluster);
    crowd.is_over.set(true);
    cluster.elect_with_turns_of(G0, 10_000);
    cluster.pass(600);
    assert!(crowd.clients.iter().all(Pending::is_done));
}
