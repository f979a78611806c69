//! Memory for results on their way to a client: pages from the groups, the batch made of them, and the reply until its
//! socket has taken it. A command that finds no room waits, behind its own tenant's earlier commands only.
//!
//! Commands wait while they hold memory, so they could all wait for each other. To prevent that, one command of each
//! tenant may *overdraw*: it never waits. This also means that no tenant waits for another.
//!
//! A command that waits for a group with no primary may not end for long. So it *stands aside*: it may no longer
//! overdraw, and its loans count against a second limit of the same size.
//!
//! Invariant: the loans stay within those limits, apart from one command's for each tenant.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::Operations;
use crate::runtime::{Tenant, lock};

/// Less is not counted, so that small reads take no lock and never wait.
const SMALL_BYTES: usize = 16 << 10;
/// A tenant may hold this many times what is still free, and so three quarters of the pool if it is alone.
const HELD_PER_FREE: usize = 3;
/// No thread can wake another's tasks, so a waiter looks again after this long for each place up to its own.
const POLL_PER_PLACE: Duration = Duration::from_micros(500);
const POLL_PLACES_MAX: usize = 200;

/// One router's pool. Cheap to clone.
#[derive(Clone)]
pub(crate) struct Transit(Arc<Mutex<Pool>>);

/// One command's account. Its loans end with it, even those that a cursor's pages still carry.
#[derive(Clone)]
pub(crate) struct Borrower(Arc<Account>);

/// Given back when it is dropped.
#[derive(Default)]
pub(crate) struct Loan {
    account: std::sync::Weak<Account>,
    bytes: usize,
}

/// Counts a reply against the pool. Drop it once the reply has left the process.
pub struct ReplyMemory(#[expect(dead_code, reason = "held for its drop")] Arc<Account>);

/// A command stands aside until this is dropped.
pub(crate) struct Aside<'a>(&'a Account, usize);

struct Pool {
    bytes_max: usize,
    lent: usize,
    /// The part of `lent` whose commands stand aside.
    aside: usize,
    last_serial: u64,
    tenants: FxHashMap<Tenant, Share>,
}

#[derive(Default)]
struct Share {
    accounts: usize,
    lent: usize,
    aside: usize,
    overdrawer: Option<u64>,
    /// By the age of the command, and then of the wait.
    queue: BTreeSet<(u64, u64)>,
}

struct Account {
    pool: Transit,
    tenant: Tenant,
    serial: u64,
    /// Changed only under the pool's lock.
    lent: AtomicUsize,
}

/// A place in a tenant's queue.
struct Waiting<'a>(&'a Account, (u64, u64));

impl Transit {
    pub(crate) fn new(bytes_max: usize) -> Self {
        Self(Arc::new(Mutex::new(Pool { bytes_max, lent: 0, aside: 0, last_serial: 0, tenants: FxHashMap::default() })))
    }

    pub(crate) fn open(&self, tenant: Tenant) -> Borrower {
        let mut pool = lock(&self.0);
        pool.tenants.entry(tenant).or_default().accounts += 1;
        let serial = pool.next_serial();
        Borrower(Arc::new(Account { pool: self.clone(), tenant, serial, lent: AtomicUsize::new(0) }))
    }

    pub(super) fn lent_bytes(&self) -> usize {
        lock(&self.0).lent
    }

    pub(crate) fn waiters(&self) -> usize {
        lock(&self.0).tenants.values().map(|share| share.queue.len()).sum()
    }
}

impl Borrower {
    /// Makes the loan at least this large, if that can be done at once and without overdrawing.
    pub(crate) fn try_grow(&self, loan: &mut Loan, bytes: usize) -> bool {
        self.0
            .lend(loan, bytes, |pool, more| pool.share(&self.0).queue.is_empty() && pool.has_room(self.0.tenant, more))
    }

    /// As `try_grow`, and overdraws if it is this command's turn to.
    pub(crate) fn grow_now(&self, loan: &mut Loan, bytes: usize) -> bool {
        self.0.lend(loan, bytes, |pool, more| pool.admits(&self.0, None, more))
    }

    pub(crate) async fn grow(&self, loan: &mut Loan, bytes: usize, worker: &Operations) {
        self.grow_unless(loan, bytes, worker, || false).await;
    }

    /// Whether the loan grew before `stop` held. A command that stops and then waits again has not lost its place.
    pub(crate) async fn grow_unless(
        &self,
        loan: &mut Loan,
        bytes: usize,
        worker: &Operations,
        stop: impl Fn() -> bool,
    ) -> bool {
        let waiting = Waiting::join(&self.0);
        while !self.0.lend(loan, bytes, |pool, more| pool.admits(&self.0, Some(waiting.1), more)) {
            if stop() {
                return false;
            }
            worker.sleep(POLL_PER_PLACE * (waiting.ahead() + 1) as u32).await;
        }
        true
    }

    /// `None` if too much stands aside already.
    pub(crate) fn stand_aside(&self) -> Option<Aside<'_>> {
        let mut pool = lock(&self.0.pool.0);
        let bytes = self.0.lent.load(Relaxed);
        let (own, all) = (pool.share(&self.0).aside + bytes, pool.aside + bytes);
        if bytes > 0 && !pool.is_within_share(own, all) {
            return None;
        }
        pool.aside = all;
        let share = pool.share(&self.0);
        share.aside = own;
        share.overdrawer.take_if(|serial| *serial == self.0.serial);
        Some(Aside(&self.0, bytes))
    }

    /// Whether any command of its tenant is waiting for memory.
    pub(crate) fn is_waited_for(&self) -> bool {
        !lock(&self.0.pool.0).share(&self.0).queue.is_empty()
    }

    /// Replaces all of the command's loans with one for its reply, which exists already and so cannot be refused.
    pub(super) fn into_reply(self, bytes: usize) -> ReplyMemory {
        let mut pool = lock(&self.0.pool.0);
        pool.set(&self.0, bytes);
        // A new account, so that the old loans find none to repay.
        pool.share(&self.0).accounts += 1;
        let Account { tenant, serial, .. } = *self.0;
        let lent = AtomicUsize::new(self.0.lent.swap(0, Relaxed));
        drop(pool);
        ReplyMemory(Arc::new(Account { pool: self.0.pool.clone(), tenant, serial, lent }))
    }
}

impl Loan {
    pub(crate) fn covers(&self, bytes: usize) -> bool {
        bytes <= self.bytes.max(SMALL_BYTES)
    }
}

impl Account {
    fn lend(self: &Arc<Self>, loan: &mut Loan, bytes: usize, may: impl FnOnce(&mut Pool, usize) -> bool) -> bool {
        let (mut pool, more) = (lock(&self.pool.0), bytes.saturating_sub(loan.bytes));
        let is_granted = may(&mut pool, more);
        if is_granted {
            pool.set(self, self.lent.load(Relaxed) + more);
            (loan.account, loan.bytes) = (Arc::downgrade(self), loan.bytes + more);
        }
        is_granted
    }
}

impl Pool {
    fn next_serial(&mut self) -> u64 {
        self.last_serial += 1;
        self.last_serial
    }

    fn share(&mut self, account: &Account) -> &mut Share {
        self.tenants.get_mut(&account.tenant).expect("a share lasts as long as its accounts")
    }

    fn has_room(&self, tenant: Tenant, more: usize) -> bool {
        let share = &self.tenants[&tenant];
        self.is_within_share(share.lent.saturating_sub(share.aside) + more, self.lent.saturating_sub(self.aside) + more)
    }

    fn is_within_share(&self, own_bytes: usize, all_bytes: usize) -> bool {
        own_bytes <= HELD_PER_FREE * self.bytes_max.saturating_sub(all_bytes)
    }

    fn admits(&mut self, account: &Account, place: Option<(u64, u64)>, more: usize) -> bool {
        let (has_room, share) = (self.has_room(account.tenant, more), self.share(account));
        let is_first = share.queue.first().copied() == place;
        if is_first && !has_room {
            share.overdrawer.get_or_insert(account.serial);
        }
        is_first && has_room || share.overdrawer == Some(account.serial)
    }

    fn set(&mut self, account: &Account, bytes: usize) {
        let old = account.lent.swap(bytes, Relaxed);
        self.lent = self.lent - old + bytes;
        let share = self.share(account);
        share.lent = share.lent - old + bytes;
        let is_repaid = bytes == 0 && share.overdrawer == Some(account.serial);
        if bytes < old && (is_repaid || self.has_room(account.tenant, 0)) {
            self.share(account).overdrawer = None;
        }
    }
}

impl<'a> Waiting<'a> {
    fn join(account: &'a Account) -> Self {
        let mut pool = lock(&account.pool.0);
        let place = (account.serial, pool.next_serial());
        pool.share(account).queue.insert(place);
        Self(account, place)
    }

    fn ahead(&self) -> usize {
        lock(&self.0.pool.0).share(self.0).queue.range(..self.1).take(POLL_PLACES_MAX).count()
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        lock(&self.0.pool.0).share(self.0).queue.remove(&self.1);
    }
}

impl Drop for Aside<'_> {
    fn drop(&mut self) {
        let mut pool = lock(&self.0.pool.0);
        pool.aside -= self.1;
        pool.share(self.0).aside -= self.1;
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        if let Some(account) = self.account.upgrade() {
            let mut pool = lock(&account.pool.0);
            pool.set(&account, account.lent.load(Relaxed) - self.bytes);
        }
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        let mut pool = lock(&self.pool.0);
        pool.set(self, 0);
        pool.share(self).accounts -= 1;
        if pool.share(self).accounts == 0 {
            pool.tenants.remove(&self.tenant);
        }
    }
}

impl std::fmt::Debug for ReplyMemory {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("ReplyMemory")
    }
}

#[cfg(test)]
mod tests {
    use std::net::IpAddr;

    use super::*;

    const MIB: usize = 1 << 20;

    fn open(pool: &Transit, tenant: u8) -> (Borrower, Loan) {
        (pool.open(IpAddr::from([10, 0, 0, tenant]).into()), Loan::default())
    }

    #[test]
    fn one_command_of_each_tenant_may_overdraw_until_its_reply_has_left() {
        let pool = Transit::new(4 * MIB);
        let [mut first, mut second, mut third] = [1, 1, 1].map(|tenant| open(&pool, tenant));
        assert!(first.0.try_grow(&mut first.1, 3 * MIB));
        assert!(!second.0.try_grow(&mut second.1, MIB) && second.0.grow_now(&mut second.1, 9 * MIB));
        assert!(!third.0.grow_now(&mut third.1, MIB));

        let mut other = open(&pool, 2);
        assert!(other.0.grow_now(&mut other.1, MIB));
        drop(other);

        let reply = second.0.into_reply(8 * MIB);
        drop(second.1);
        assert_eq!(pool.lent_bytes(), 11 * MIB);
        assert!(!third.0.grow_now(&mut third.1, MIB));
        drop(reply);
        assert!(third.0.grow_now(&mut third.1, MIB));
        drop((first, third));
        assert_eq!((pool.lent_bytes(), lock(&pool.0).tenants.len()), (0, 0));
    }
}
