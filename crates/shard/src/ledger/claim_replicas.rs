//! The claim replicas that this group holds: they rule on claims to transactions' IDs, and move as groups come and go.
//!
//! Invariant: a claim replica that is open here has every row that it has ever had anywhere, and is open nowhere else.
//! Its donor closes it before listing a row, and it opens here only after the last. Each move has a higher version than
//! the one before, and a step is heeded only if its version is above the claim replica's here, so a late one changes
//! nothing.
//!
//! Rows are never deleted: when a claim replica comes back, its newer rows replace all that it left behind.
//!
//! While a group has all five of a bucket, it stores a session's new number in one *joint row*. That stands for any of the five own
//! rows that has a lower number. It is never stored without them, so whatever lists the own rows finds every session.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use waybill_protocol::{
    CLAIM_REPLICAS_PER_BUCKET, Claim, ClaimReplica, ClaimResult, ClaimRow, ClaimRows, GroupId, Records, Reservations,
    Rule, SessionId, VersionGate,
};
use waybill_storage::{Scan, Store, StoreError, Table};

use crate::base::cache::Cache;
use crate::base::halt::{Result, damaged, decode_row};
use crate::base::keys::{self};
use crate::data::version;
use crate::env::Env;
use crate::ledger::namesakes::count_namesake;
use crate::log::Log;
use crate::log::overlay::View;

pub(crate) struct ClaimReplicas {
    /// Only those that have moved to or from this group.
    moved: BTreeMap<ClaimReplica, OrphanRanges>,
    /// Every claim replica begins in the catalog's group.
    is_first_home: bool,
    /// What those two say of each claim replica, by its index.
    are_open: [bool; ClaimReplica::COUNT],
    /// The group's version has been found to allow joint rows.
    may_share_rows: bool,
    /// A claim's reply waits for all that is staged, so these need not say which entry wrote them.
    /// They are in the order of the session's bucket. One that is absent must be read.
    recent_rows: Cache<SessionId, [Option<ClaimRow>; CLAIM_REPLICAS_PER_BUCKET]>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct OrphanRanges {
    /// Of the move that brought the claim replica here, or took it away.
    version: u64,
    is_open: bool,
}

impl ClaimReplicas {
    pub(crate) fn load(env: &Env, store: &dyn Store) -> Result<Self, StoreError> {
        let moved = store.get(Table::Records, keys::CLAIM_REPLICAS)?.as_deref().map(decode_row).transpose()?;
        let moved: BTreeMap<ClaimReplica, OrphanRanges> = moved.unwrap_or_default();
        let is_first_home = env.group() == GroupId::CATALOG;
        let mut are_open = [is_first_home; ClaimReplica::COUNT];
        moved.iter().for_each(|(claim_replica, held)| are_open[claim_replica.index()] = held.is_open);
        Ok(Self {
            moved,
            is_first_home,
            are_open,
            may_share_rows: false,
            recent_rows: Cache::new((env.config().cache_bytes / 32).max(env.config().session_bytes_min / 3)),
        })
    }

    /// It changes nothing before its last read, so `store` may miss.
    pub(crate) fn rule(
        &mut self,
        store: &dyn Store,
        log: &mut Log,
        claim: &Claim,
    ) -> Result<[Option<ClaimResult>; CLAIM_REPLICAS_PER_BUCKET], StoreError> {
        let (mut claim_results, mut changes) =
            ([None; CLAIM_REPLICAS_PER_BUCKET], SmallVec::<[_; CLAIM_REPLICAS_PER_BUCKET]>::new());
        let mut raised = 0;
        let mut recent = self.recent_rows.peek(&claim.id.session).copied().unwrap_or_default();
        for (place, claim_replica) in ClaimReplica::bucket_of(claim.id.session).into_iter().enumerate() {
            if self.are_open[claim_replica.index()] {
                let before = match recent[place] {
                    Some(row) => Some(row),
                    None => row_of(log.view(store), claim_replica, claim.id.session)?,
                };
                let (verdict, after) = claim.rule(before);
                claim_results[place] = Some(verdict);
                changes.extend((before != Some(after)).then_some((place, claim_replica, after)));
                raised += usize::from(before.is_some_and(|before| before.number() < after.number()));
            }
        }
        let are_alike = raised == CLAIM_REPLICAS_PER_BUCKET && changes.windows(2).all(|pair| pair[0].2 == pair[1].2);
        if are_alike && !self.may_share_rows {
            self.may_share_rows = VersionGate::JOINT_CLAIM_ROWS.is_open_at(version::of_group(log.view(store))?);
        }
        let is_joint = self.may_share_rows && are_alike;
        if is_joint {
            log.put_record(keys::joint_claim(claim.id.session), &changes[0].2);
        }
        if !changes.is_empty() {
            log.count_operation();
        }
        for &(place, claim_replica, row) in &changes {
            if !is_joint {
                log.put_record(keys::claim(claim_replica, claim.id.session), &row);
            }
            recent[place] = Some(row);
        }
        if !changes.is_empty() {
            self.recent_rows.insert(claim.id.session, recent, 0);
        }
        Ok(claim_results)
    }

    pub(crate) fn close(&mut self, log: &mut Log, version: u64, claim_replicas: &[ClaimReplica]) {
        if Rule::CloseClaimReplicas.holds() {
            self.change(log, claim_replicas, OrphanRanges { version, is_open: false });
        }
    }

    pub(crate) fn open(&mut self, log: &mut Log, version: u64, claim_replicas: &[ClaimReplica]) {
        self.change(log, claim_replicas, OrphanRanges { version, is_open: true });
    }

    pub(crate) fn import(&mut self, log: &mut Log, version: u64, rows: &ClaimRows) {
        for (claim_replica, session, row, reservations) in rows.iter().filter(|_| Rule::CarryClaims.holds()) {
            if version > self.orphan_ranges(*claim_replica).version {
                self.recent_rows.take(session);
                log.put_record(keys::claim(*claim_replica, *session), row);
                if !reservations.is_empty() && Rule::CarryReservations.holds() {
                    log.put_record(keys::reservations(*claim_replica, *session), reservations);
                }
            }
        }
    }

    fn orphan_ranges(&self, claim_replica: ClaimReplica) -> OrphanRanges {
        self.moved.get(&claim_replica).copied().unwrap_or(OrphanRanges { version: 0, is_open: self.is_first_home })
    }

    fn change(&mut self, log: &mut Log, claim_replicas: &[ClaimReplica], next: OrphanRanges) {
        let is_news = |held: OrphanRanges| next.version > held.version && !(next.is_open && held.is_open);
        let changed: Vec<_> =
            claim_replicas.iter().filter(|&&claim_replica| is_news(self.orphan_ranges(claim_replica))).collect();
        if !changed.is_empty() {
            changed.iter().for_each(|claim_replica| self.are_open[claim_replica.index()] = next.is_open);
            self.moved.extend(changed.into_iter().map(|&claim_replica| (claim_replica, next)));
            log.append_record(keys::CLAIM_REPLICAS, &self.moved);
        }
    }
}

fn row_of(view: View<'_>, claim_replica: ClaimReplica, session: SessionId) -> Result<Option<ClaimRow>, StoreError> {
    view.record(&keys::claim(claim_replica, session))?.map(|own| or_joint_row(view, session, own)).transpose()
}

fn or_joint_row(view: View<'_>, session: SessionId, own: ClaimRow) -> Result<ClaimRow, StoreError> {
    Ok(view
        .record::<ClaimRow>(&keys::joint_claim(session))?
        .filter(|joint| joint.number() > own.number())
        .unwrap_or(own))
}

/// Claim replicas that have moved away count too.
pub(crate) fn claims_of(view: View<'_>, session: SessionId) -> Result<Vec<ClaimRow>, StoreError> {
    let row_in = |claim_replica| row_of(view, claim_replica, session).transpose();
    ClaimReplica::bucket_of(session).into_iter().filter_map(row_in).collect()
}

/// Those that have begun a transaction, though it may have written nothing. Claim replicas that have moved away count
/// too.
pub(crate) fn claiming_namesakes(view: View<'_>, of: SessionId) -> Result<Vec<SessionId>> {
    let mut found = Vec::new();
    for claim_replica in ClaimReplica::bucket_of(of) {
        let [start, mut end] = of.namesakes().map(|session| keys::claim(claim_replica, session));
        end.push(0);
        let scan = Scan { table: Table::Records, start: &start, end: &end, reverse: false, one_document: false };
        let (mut scan, mut passed) = (view.scan(scan), 0);
        while scan.advance()? {
            count_namesake(&mut passed)?;
            found.push(claimant(scan.key())?.0);
        }
    }
    Ok(found)
}

fn claimant(key: &[u8]) -> Result<(SessionId, bool), StoreError> {
    keys::claimant(key).ok_or_else(|| damaged("a claim's key"))
}

/// Goes through `claim_replicas` in the order given.
pub(crate) fn list_claims(
    view: View<'_>,
    claim_replicas: &[ClaimReplica],
    resume: Option<(ClaimReplica, SessionId)>,
    rows_max: usize,
) -> Result<Records, StoreError> {
    let mut rows = ClaimRows::new();
    for &claim_replica in
        claim_replicas.iter().skip_while(|&&claim_replica| resume.is_some_and(|(first, _)| claim_replica != first))
    {
        let [start, end] = keys::claims_of(claim_replica);
        let start = resume
            .filter(|&(first, _)| first == claim_replica)
            .map_or(start, |(_, from)| keys::claim(claim_replica, from));
        let scan = Scan { table: Table::Records, start: &start, end: &end, reverse: false, one_document: false };
        let mut scan = view.scan(scan);
        while scan.advance()? {
            let (session, is_reservations) = claimant(scan.key())?;
            if is_reservations {
                let claim = rows.last_mut().filter(|last| last.1 == session);
                claim.ok_or_else(|| damaged("a reservation's key"))?.3 = decode_row(scan.value())?;
                continue;
            }
            if rows.len() == rows_max {
                return Ok(Records::Claims { rows, resume: Some((claim_replica, session)) });
            }
            let row = or_joint_row(view, session, decode_row(scan.value())?)?;
            rows.push((claim_replica, session, row, Reservations::default()));
        }
    }
    Ok(Records::Claims { rows, resume: None })
}

pub(crate) fn claims_page(
    env: &mut Env,
    log: &Log,
    store: &dyn Store,
    claim_replicas: &[ClaimReplica],
    resume: Option<(ClaimReplica, SessionId)>,
) -> Result<Records, StoreError> {
    let rows = env.config().rows_per_turn as usize;
    env.charge(rows);
    list_claims(log.view(store), claim_replicas, resume, CLAIMS_PER_ROW * rows)
}
/// Copying this many of a claim replica's rows takes about as long as examining a document.
pub(crate) const CLAIMS_PER_ROW: usize = 4;
