//! What became of each session's transactions and retryable writes, and who has claimed their numbers.
//!
//! Invariant: a number that has been committed or refused stays so, for ever; see `sessions`. `Block::change` asserts
//! it.
//!
//! It knows nothing of a transaction that is only prepared, so `txn` looks for one of those first.

pub(crate) mod block;
pub(crate) mod claim_replicas;
mod closed_blocks;
mod epoch;
mod fates;
mod kept;
pub(crate) mod live_sessions;
pub(crate) mod namesakes;
mod new_names;
pub(crate) mod outcomes;
pub(crate) mod packing;
pub(crate) mod passed_on;
mod receipt_rows;
pub(crate) mod receipts;
pub(crate) mod sessions;

use bytes::Bytes;
use waybill_protocol::request::WatchName;
use waybill_protocol::{
    CLAIM_REPLICAS_PER_BUCKET, Claim, ClaimReplica, ClaimResult, ClaimRows, Recipient, SessionId, Timestamp,
};
use waybill_storage::{Store, StoreError, Table};

use crate::base::cache::Cache;
use crate::base::halt::decode_row;
use crate::base::keys;
use crate::env::Env;
use crate::ledger::claim_replicas::ClaimReplicas;
use crate::ledger::epoch::Epoch;
use crate::ledger::fates::LARGE_SESSIONS_BYTES_MAX;
use crate::ledger::live_sessions::Retirement;
use crate::ledger::new_names::NewNames;
use crate::ledger::passed_on::{FeedPlace, PassedOn};
use crate::ledger::sessions::Session;
use crate::log::Log;
use crate::log::overlay::View;

pub(crate) struct Ledger {
    /// One that has been taken out keeps its slot, since it is usually put back at once.
    cache: Cache<SessionId, Option<Box<Session>>>,
    /// Those whose receipts are costly to read again. Among the others, a crowd of ordinary sessions would push them out.
    large: Cache<SessionId, Box<Session>>,
    /// Counts changes to any session's `anyones`, so that the others need not look for that row at every write.
    common_changes: u64,
    /// The cost of reading sessions and their receipts. Only long batches' receipts and large documents come to any.
    uncounted_rows: usize,
    /// The key of the first loose row that has yet to be packed.
    loose_from: Bytes,
    passed_on: PassedOn,
    retirement: Retirement,
    new_names: NewNames,
    claim_replicas: ClaimReplicas,
    epoch: Epoch,
    /// See `CountKeyZones`.
    key_zones: u32,
}

impl Ledger {
    pub(crate) fn load(env: &Env, store: &dyn Store) -> Result<Self, StoreError> {
        Ok(Self {
            cache: Cache::new((env.config().cache_bytes / 8).max(env.config().session_bytes_min / 3 * 2)),
            large: Cache::new(LARGE_SESSIONS_BYTES_MAX),
            common_changes: 0,
            uncounted_rows: 0,
            loose_from: store
                .get(Table::Records, keys::LOOSE_FROM)?
                .map_or(Ok(Bytes::from_static(keys::LOOSE_BLOCKS[0])), |row| decode_row(&row))?,
            passed_on: PassedOn::load(store)?,
            retirement: Retirement::default(),
            new_names: NewNames::default(),
            claim_replicas: ClaimReplicas::load(env, store)?,
            epoch: Epoch::load(store)?,
            key_zones: store.get(Table::Records, keys::KEY_ZONES)?.map_or(Ok(0), |row| decode_row(&row))?,
        })
    }

    pub(crate) fn key_zones(&self) -> u32 {
        self.key_zones
    }

    pub(crate) fn count_key_zones(&mut self, log: &mut Log, count: u32) {
        self.key_zones = self.key_zones.max(count);
        log.append_record(keys::KEY_ZONES, &self.key_zones);
    }

    /// Only for a collection that this group has never held.
    pub(crate) fn watch_name(&mut self, env: &Env, request: &WatchName) {
        self.new_names.watch(request.name, request.collection, env.now().instant);
    }

    pub(crate) fn passed_on(&self) -> &PassedOn {
        &self.passed_on
    }

    pub(crate) fn epoch(&self) -> &Epoch {
        &self.epoch
    }

    /// Begins the feed, if there is none.
    pub(crate) fn feed_place(&mut self, log: &mut Log, recipient: Recipient, now: Timestamp) -> FeedPlace {
        self.passed_on.place_of(log, recipient, now)
    }

    /// The sessions in at most `limit` rows, from that one on.
    pub(crate) fn read_feed(&mut self, view: View<'_>, from: u64, limit: usize) -> Result<Vec<SessionId>, StoreError> {
        self.passed_on.read(view, from, limit)
    }

    /// The recipient has stored all that comes before `place`.
    pub(crate) fn advance_feed(&mut self, log: &mut Log, recipient: Recipient, place: FeedPlace) {
        self.passed_on.advance(log, recipient, place)
    }

    /// Ends the feeds that are no longer worth their log, and returns their recipients.
    pub(crate) fn end_unused_feeds(
        &mut self,
        env: &Env,
        log: &mut Log,
        may_be_awaited: impl Fn(Recipient) -> bool,
    ) -> Vec<Recipient> {
        self.passed_on.end_unused(log, env.now().wall, env.config().feed_lifetime, may_be_awaited)
    }

    /// It changes nothing before its last read, so `store` may miss.
    pub(crate) fn rule_on_claim(
        &mut self,
        store: &dyn Store,
        log: &mut Log,
        claim: &Claim,
    ) -> Result<[Option<ClaimResult>; CLAIM_REPLICAS_PER_BUCKET], StoreError> {
        self.claim_replicas.rule(store, log, claim)
    }

    pub(crate) fn close_claim_replicas(&mut self, log: &mut Log, version: u64, claim_replicas: &[ClaimReplica]) {
        self.claim_replicas.close(log, version, claim_replicas)
    }

    pub(crate) fn open_claim_replicas(&mut self, log: &mut Log, version: u64, claim_replicas: &[ClaimReplica]) {
        self.claim_replicas.open(log, version, claim_replicas)
    }

    pub(crate) fn import_claims(&mut self, log: &mut Log, version: u64, rows: &ClaimRows) {
        self.claim_replicas.import(log, version, rows)
    }
}
