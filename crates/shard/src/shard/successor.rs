//! A member that has been elected, and does not serve yet.
//!
//! It must first read the definitions, and take over the locks, votes and outcomes of earlier primaries. Clients choose
//! how much there is of each. A primary that fell silent for all of it would be deposed, and so would each of its
//! successors, so it is done a slice at a time, and documents are fetched away from the thread.
//!
//! Invariant: nobody is given the `Shard` until it holds every lock that a prepare record lists.

use std::collections::VecDeque;

use waybill_protocol::{Attempt, GroupId, Instant, Now, Term};
use waybill_storage::{Store, StoreError};

use crate::data::collections::Definitions;
use crate::data::documents::Version;
use crate::data::edit::StoredEdit;
use crate::env::config::ShardConfig;
use crate::schedule::prefetch::{Prefetch, PrefetchId};
use crate::shard::Shard;
use crate::txn::inherit::Holding;
use crate::txn::record::{first_key, rows_from};
use crate::txn::recovery_cost::{INHERITED_BYTES_PER_ROW, ROWS_PER_FETCH};

/// Call `take_slice` until it gives the shard, and `poll_prefetch` after each.
pub struct Successor {
    config: ShardConfig,
    group: GroupId,
    term: Term,
    due: Instant,
    definitions: Definitions,
    /// Present once the definitions have been read.
    heir: Option<Heir>,
}

impl Successor {
    /// The store that it is shown must hold every entry of earlier terms, and no later one.
    pub fn new(config: ShardConfig, group: GroupId, term: Term, now: Instant) -> Self {
        Self { config, group, term, due: now, definitions: Definitions::default(), heir: None }
    }

    pub fn term(&self) -> Term {
        self.term
    }

    pub fn take_slice(&mut self, store: &dyn Store, now: Now) -> Result<Option<Shard>, StoreError> {
        self.due = now.instant;
        if self.heir.is_none() {
            self.definitions.read_more(store)?;
            if self.definitions.are_complete() {
                let definitions = std::mem::take(&mut self.definitions);
                let shard = Shard::load(definitions, store, self.config.clone(), self.group, self.term, now)?;
                let next_record = Some(first_key(shard.log.marks()));
                self.heir = Some(Heir { shard, next_record, holdings: VecDeque::new(), taken: 0 });
            }
        }
        if let Some(heir) = &mut self.heir {
            heir.take_slice(store, now)?;
        }
        let is_ready = |heir: &mut Heir| heir.next_record.is_none() && heir.holdings.is_empty();
        Ok(self.heir.take_if(is_ready).map(|heir| heir.shard))
    }

    /// When the next slice is due, unless it waits for a prefetch.
    pub fn poll_timeout(&self) -> Option<Instant> {
        self.heir.as_ref().is_none_or(|heir| !heir.shard.scheduler.is_prefetching()).then_some(self.due)
    }

    pub fn poll_prefetch(&mut self) -> Option<Prefetch> {
        self.heir.as_mut()?.shard.poll_prefetch()
    }

    pub fn handle_prefetched(&mut self, id: PrefetchId) {
        if let Some(heir) = &mut self.heir {
            heir.shard.scheduler.end_prefetch(id);
        }
    }

    /// How many locks it has taken over so far.
    pub fn locks(&self) -> usize {
        self.heir.as_ref().map_or(0, |heir| heir.shard.txns.locks().len())
    }
}

struct Heir {
    shard: Shard,
    /// The key of the first record that is unread, if any may be.
    next_record: Option<Vec<u8>>,
    /// From the records that have been read.
    holdings: VecDeque<(Attempt, Holding)>,
    /// How many have been taken up, which names a step's reads.
    taken: usize,
}

impl Heir {
    fn take_slice(&mut self, store: &dyn Store, now: Now) -> Result<(), StoreError> {
        self.shard.env.set_now(now);
        if self.holdings.is_empty() {
            self.read_records(store)?;
        }
        let versions = self.fetch(store)?.unwrap_or_default();
        for version in versions {
            let (attempt, holding) = self.holdings.pop_front().expect("one was fetched for each");
            let Shard { env, txns, .. } = &mut self.shard;
            env.metered(|env, _| txns.take_up(env, attempt, holding, version))?;
            self.taken += 1;
            if env.has_used_slice(0) {
                break;
            }
        }
        self.shard.env.note_break();
        Ok(())
    }

    fn read_records(&mut self, store: &dyn Store) -> Result<(), StoreError> {
        let Some(start) = self.next_record.take() else { return Ok(()) };
        let (mut rows, mut cost) = (rows_from(store, &start), 0);
        while rows.advance()? {
            if cost + self.holdings.len() >= self.shard.env.config().rows_per_turn as usize {
                self.next_record = Some(rows.key().to_vec());
                break;
            }
            cost += 1 + rows.value().len() / INHERITED_BYTES_PER_ROW;
            let Shard { env, log, data, txns, .. } = &mut self.shard;
            txns.inherit_record(env, log, data, store, rows.value(), &mut self.holdings)?;
        }
        Ok(())
    }

    /// The latest version under each of a slice's worth of holdings. `None` while they are on their way from disk.
    fn fetch(&mut self, store: &dyn Store) -> Result<Option<Vec<Version>>, StoreError> {
        let Shard { env, log, data, ledger, scheduler, .. } = &mut self.shard;
        scheduler.read_step(store, &self.taken.to_be_bytes(), 0, env.now().instant, |store| {
            let (view, mut versions, mut rows, mut has_missed) = (log.view(store), Vec::new(), 0, false);
            for (_, holding) in &self.holdings {
                let read = match holding {
                    Holding::Session(id) => Some(ledger.fate(view, *id).map(|_| Version::default())),
                    Holding::Edit(StoredEdit { is_insert: true, .. }) | Holding::Lock(..) => None,
                    Holding::Edit(StoredEdit { key, .. }) | Holding::Share(key, _) => Some(data.latest(view, key)),
                };
                rows += if read.is_some() { ROWS_PER_FETCH } else { 1 };
                let version = match read {
                    // It goes on, so that all that it lacks is fetched together.
                    Some(Err(StoreError::Miss)) => {
                        has_missed = true;
                        Version::default()
                    }
                    read => read.transpose()?.unwrap_or_default(),
                };
                rows += version.body.as_ref().map_or(0, |body| body.len()) / INHERITED_BYTES_PER_ROW;
                versions.push(version);
                if rows >= env.config().rows_per_turn as usize {
                    break;
                }
            }
            if has_missed { Err(StoreError::Miss) } else { Ok(versions) }
        })
    }
}
