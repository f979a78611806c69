use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use waybill_protocol::{Instant, SessionId, Timestamp};
use waybill_router::{LockWait, Sender};

use super::pauses::Setback;
use super::waiters::{Place, Verdict};
use super::{Member, Pools};

/// One address's connections, numbered from 1.
struct Clients {
    pools: Pools,
    members: Vec<Arc<Member>>,
    places: Vec<Option<Place>>,
    now: Instant,
    sessions: u128,
}

impl Clients {
    /// Each pool's connections have carried one session.
    fn with_pools(sizes: &[usize]) -> Self {
        let (pools, now) = (Pools::default(), Instant(Duration::from_secs(1)));
        let mut members = Vec::new();
        for (pool, &size) in sizes.iter().enumerate() {
            for _ in 0..size {
                members.push(pools.open(members.len() as u64 + 1, Ipv4Addr::LOCALHOST.into(), Instant::default()));
                pools.note_session(&members[members.len() - 1], SessionId([pool as u8 + 1; 16]), now);
            }
        }
        Self { pools, places: vec![None; members.len()], members, now, sessions: 0 }
    }

    fn idle_transaction(&self, connection: usize) -> Sender {
        self.members[connection].sender.clone()
    }

    /// A new session's command comes, and waits. Each transaction is younger than the last.
    fn wait(&mut self, connection: usize, wait: Option<LockWait>) {
        self.sessions += 1;
        let member = &self.members[connection];
        let wait = wait.unwrap_or(LockWait::Transaction { age: Timestamp(self.sessions as u64) });
        member.set_busy(true, self.now);
        self.pools.note_session(member, SessionId(self.sessions.to_le_bytes()), self.now);
        self.places[connection] = Some(Place { wait, connection: member.serial });
        self.pools.move_waiter(member, self.places[connection], self.now);
    }

    fn open(&mut self) -> usize {
        self.members.push(self.pools.open(self.members.len() as u64 + 1, Ipv4Addr::LOCALHOST.into(), self.now));
        self.places.push(None);
        self.members.len() - 1
    }

    /// A new session's command is answered at once.
    fn serve(&mut self, connection: usize) {
        self.sessions += 1;
        self.members[connection].set_busy(true, self.now);
        self.pools.note_session(&self.members[connection], SessionId(self.sessions.to_le_bytes()), self.now);
        self.members[connection].set_busy(false, self.now);
    }

    fn seconds_until_abort(&mut self) -> Option<u64> {
        (1..=60).find(|_| self.review(1000).1)
    }

    /// Every waiter looks, `millis` later. Returns those that give their connections back, and whether holders are aborted.
    fn review(&mut self, millis: u64) -> (Vec<usize>, bool) {
        self.now = self.now + Duration::from_millis(millis);
        let (mut given_back, mut aborts) = (Vec::new(), false);
        for (connection, member) in self.members.iter().enumerate().rev() {
            match self.places[connection].map(|place| self.pools.review(member, place, self.now, self.now)) {
                Some(Verdict::GiveBack) => {
                    self.places[connection] = None;
                    self.pools.move_waiter(member, None, self.now);
                    self.pools.watch(member, self.now);
                    member.set_busy(false, self.now);
                    given_back.push(connection);
                    self.now = self.now + Duration::from_millis(2);
                }
                Some(Verdict::AbortHolders(_)) => aborts = true,
                _ => {}
            }
        }
        (given_back, aborts)
    }

    /// The first `size` connections are one pool, with more commands queued for it.
    fn exhaust(&mut self, size: usize) {
        (0..size).for_each(|connection| self.wait(connection, None));
        for millis in [30, 2] {
            assert_eq!(self.review(millis).0, [size - 1]);
            self.wait(size - 1, None);
        }
    }
}

#[test]
fn a_pool_with_a_free_connection_gives_none_back() {
    let mut clients = Clients::with_pools(&[20]);
    let _holder = clients.idle_transaction(0);
    (0..19).for_each(|connection| clients.wait(connection, None));
    assert!((0..100).all(|_| clients.review(100) == (vec![], false)));
}

#[test]
fn a_slow_holder_costs_one_rerun_if_nobody_wants_the_connection() {
    let mut clients = Clients::with_pools(&[20]);
    let _holder = clients.idle_transaction(0);
    (0..20).for_each(|connection| clients.wait(connection, None));
    assert_eq!((0..100).flat_map(|_| clients.review(20).0).collect::<Vec<_>>(), [19]);
}

#[test]
fn a_connection_that_is_taken_after_another_has_moved_shows_nothing() {
    let mut clients = Clients::with_pools(&[12]);
    let _holder = clients.idle_transaction(0);
    (0..12).for_each(|connection| clients.wait(connection, None));
    assert_eq!(clients.review(30).0, [11]);
    [0, 11].into_iter().for_each(|connection| clients.wait(connection, None));
    assert_eq!(clients.review(2).0, [0; 0]);
}

#[test]
fn an_exhausted_pool_keeps_its_oldest_waiters_though_another_process_has_free_connections() {
    let mut clients = Clients::with_pools(&[12, 12]);
    let _holder = clients.idle_transaction(0);
    clients.exhaust(12);
    assert_eq!(clients.review(2).0, [11, 10, 9]);
    clients.wait(11, Some(LockWait::Transaction { age: Timestamp::ZERO }));
    assert_eq!(clients.review(2).0, [8], "an old rerun takes the youngest's place");
    (12..23).for_each(|connection| clients.wait(connection, None));
    assert_eq!(clients.review(2).0, [0; 0]);
}

#[test]
fn writes_that_cannot_be_sent_back_cost_the_holder_its_transaction() {
    let mut clients = Clients::with_pools(&[12]);
    let _holder = clients.idle_transaction(0);
    (0..12).for_each(|connection| clients.wait(connection, Some(LockWait::Write)));
    assert_eq!([clients.review(4900), clients.review(200)], [(vec![], false), (vec![], true)]);
}

#[test]
fn a_holder_is_given_longer_if_a_connection_that_may_be_its_drivers_has_been_served() {
    // The holder's pool comes first, and the pool whose connection is served comes last.
    for (sizes, is_served_on_new, seconds) in [
        (&[1, 4, 4, 3, 1][..], false, 29),
        (&[1, 4, 4, 3], true, 29),
        (&[12], true, 29),
        (&[12, 1], false, 4),
        (&[1, 4, 4, 3, 12], false, 4),
    ] {
        let mut clients = Clients::with_pools(sizes);
        let _holder = clients.idle_transaction(0);
        (0..12).for_each(|connection| clients.wait(connection, Some(LockWait::Write)));
        clients.review(1000);
        let served = if is_served_on_new { clients.open() } else { clients.members.len() - 1 };
        clients.serve(served);
        assert_eq!(clients.seconds_until_abort(), Some(seconds), "{sizes:?}");
    }
}

#[test]
fn a_monitor_is_no_sign_of_room() {
    let mut clients = Clients::with_pools(&[1, 4, 4, 3]);
    let (_holder, monitor) = (clients.idle_transaction(0), clients.open());
    (0..12).for_each(|connection| clients.wait(connection, Some(LockWait::Write)));
    clients.members[monitor].set_busy(true, clients.now);
    assert_eq!(clients.seconds_until_abort(), Some(5));
}

#[test]
fn an_aborted_holder_that_comes_at_once_shows_the_pool_exhausted_and_a_slow_one_is_given_longer() {
    for (comes_after, next_abort_after) in [(5, 30), (500, 10_000)] {
        let mut clients = Clients::with_pools(&[12]);
        let _holder = clients.idle_transaction(0);
        let fill = |clients: &mut Clients| (0..12).for_each(|it| clients.wait(it, Some(LockWait::Write)));
        fill(&mut clients);
        assert_eq!(clients.review(5000), (vec![], true));
        clients.members[0].set_busy(false, clients.now);
        clients.now = clients.now + Duration::from_millis(comes_after);
        clients.members[0].set_busy(true, clients.now);
        clients.pools.note_late_holder(&clients.members[0], clients.now);
        fill(&mut clients);
        assert_eq!([clients.review(next_abort_after - 10), clients.review(10)], [(vec![], false), (vec![], true)]);
    }
}

#[test]
fn a_write_that_takes_the_connection_of_the_only_probe_leaves_no_long_deadlock() {
    let mut clients = Clients::with_pools(&[12]);
    let _holder = clients.idle_transaction(0);
    (0..11).for_each(|connection| clients.wait(connection, Some(LockWait::Write)));
    clients.wait(11, None);
    assert_eq!(clients.review(30), (vec![11], false));
    clients.wait(11, Some(LockWait::Write));
    assert_eq!(clients.review(400), (vec![], true));
}

#[test]
fn the_more_are_sent_back_the_longer_they_pause() {
    let mut clients = Clients::with_pools(&[12]);
    let backoff = |clients: &Clients, setback| clients.pools.backoff(&clients.members[0], setback, clients.now);
    assert_eq!(backoff(&clients, Setback::Conflict), None);
    let _holder = clients.idle_transaction(0);
    clients.exhaust(12);
    let backoffs: Vec<_> = (0..5000).map(|_| backoff(&clients, Setback::Conflict).unwrap().as_millis()).collect();
    assert!(backoffs.is_sorted() && backoffs[0] < 50 && backoffs[4999] == 5000);
}

#[test]
fn a_connection_that_closes_while_it_waits_leaves_no_waiter_behind() {
    let mut clients = Clients::with_pools(&[2, 1]);
    (0..3).for_each(|connection| clients.wait(connection, None));
    for member in &clients.members[1..] {
        clients.pools.close(member);
        clients.pools.move_waiter(member, None, clients.now);
    }
    assert_eq!(clients.pools.with_pool(&clients.members[0], |_, crowd, _| crowd.waiters), Some(1));
}
