//! Which forming of its group a disk belongs to.
//!
//! Invariant: entries, votes and stores never pass between two incarnations, though these have the same name, addresses,
//! terms and indexes.
//!
//! The first member draws the incarnation when all three stand at the gate with none. Any other empty disk takes it from
//! its peers' answers as it leaves the gate, and keeps it for good. Every message names it. So does a row of the store,
//! which can be mounted or restored apart from the log.
//!
//! A disk of another incarnation is never overwritten: it may be the one that the operator wants.

use bytes::Bytes;
use rand::Rng;
use waybill_protocol::{GroupId, GroupIncarnation, decode, encode};
use waybill_storage::{Batch, LogFiles, MarkFile, Mutation, ReplicaStore, Standing, StoreError, Table};

use crate::{Fatal, Replica};

/// The row that says whose store this is.
pub const GROUP_INCARNATION_KEY: &[u8] = b"#founding";

impl<S: ReplicaStore, F: LogFiles, M: MarkFile> Replica<S, F, M> {
    /// Absent while an empty disk waits at the gate.
    pub fn group_incarnation(&self) -> Option<GroupIncarnation> {
        self.log().standing().group_incarnation
    }

    fn set_group_incarnation(&mut self, group_incarnation: GroupIncarnation) {
        let standing = Standing { group_incarnation: Some(group_incarnation), ..self.log().standing() };
        self.log_mut().set_standing(standing);
    }

    pub(crate) fn is_foreign(&self, group_incarnation: Option<GroupIncarnation>) -> bool {
        self.group_incarnation().zip(group_incarnation).is_some_and(|(own, other)| own != other)
    }

    /// Whether it now has an incarnation, without which it cannot leave the gate. With `may_found`, it draws one if no
    /// member has any.
    pub(crate) fn settle_group_incarnation(&mut self, may_found: bool) -> bool {
        if self.group_incarnation().is_none() {
            match self.reported_group_incarnations()[..] {
                [group_incarnation] => self.set_group_incarnation(group_incarnation),
                [] if may_found && self.peers.iter().all(|peer| peer.report.is_some()) => {
                    let group_incarnation = GroupIncarnation(self.random.random());
                    self.set_group_incarnation(group_incarnation);
                }
                _ => {}
            }
        }
        self.group_incarnation().is_some()
    }

    fn reported_group_incarnations(&self) -> Vec<GroupIncarnation> {
        let mut group_incarnations: Vec<_> =
            self.peers.iter().filter_map(|peer| peer.report?.group_incarnation).collect();
        group_incarnations.dedup();
        group_incarnations
    }

    /// What a store applies in place of the group's first entry, which is the empty one of its first primary.
    pub(crate) fn group_incarnation_entry(&self) -> Bytes {
        let mut batch = Batch::default();
        if let Some(group_incarnation) = self.group_incarnation() {
            let value = &encode(&(self.config.group, group_incarnation));
            batch.push(Mutation::Put { table: Table::Records, key: GROUP_INCARNATION_KEY, value });
        }
        batch.into_entry()
    }

    /// At the start, before anything rests on the store. If the log is lost, the store says whose disk this is.
    pub(crate) fn examine_store(&mut self) -> Result<(), Fatal> {
        let malformed = |error| StoreError::Damaged(format!("the founding: {error}"));
        let row = self.store.get(Table::Records, GROUP_INCARNATION_KEY);
        let owner = row.and_then(|row| row.map(|row| decode(&row).map_err(malformed)).transpose());
        let Some((group, group_incarnation)): Option<(GroupId, GroupIncarnation)> = self.check(owner).flatten() else {
            return Ok(());
        };
        let own = self.config.group;
        let owner = if group != own {
            format!("group {group}, not to group {own}")
        } else if self.is_foreign(Some(group_incarnation)) {
            format!("another cluster's group {own}, or to one from before the group was formed again")
        } else {
            self.set_group_incarnation(group_incarnation);
            return Ok(());
        };
        Err(Fatal(format!(
            "the store in this data directory belongs to {owner}; put the right one back, or move this one away to \
             copy the data from the other members"
        )))
    }

    pub(crate) fn group_incarnation_waits_for(&self) -> Option<String> {
        if self.peers.iter().filter(|peer| peer.is_foreign).count() > self.peers_needed() {
            return Some(
                "an operator: the other members belong to another cluster, or the group has been formed again without \
                 this disk; to join them, move this data directory away and restart on an empty one"
                    .to_owned(),
            );
        }
        (self.group_incarnation().is_none() && self.reported_group_incarnations().len() > 1).then(|| {
            "an operator: the other members' disks belong to different clusters, or one is from before the group was \
             formed again"
                .to_owned()
        })
    }
}
