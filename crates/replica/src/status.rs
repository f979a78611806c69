//! What a replica reports about itself.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use waybill_protocol::{LogIndex, MemberId, Term};
use waybill_storage::{LogFiles, MarkFile, ReplicaStore};

use crate::Replica;
use crate::progress::{Progress, Start, Unit};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub state: State,
    pub term: Term,
    /// The member believed to lead this term.
    pub primary: Option<MemberId>,
    /// Why the state is `Recovering`, or what else holds the member up, in words for an operator.
    pub waiting_for: Option<String>,
    /// Where it believes each member to be.
    pub members: Vec<String>,
    /// Present while it is catching up.
    pub progress: Option<Progress>,
    /// The log holds the entries after this one.
    pub log_base: LogIndex,
    pub last_index: LogIndex,
    pub majority_committed: LogIndex,
    pub applied: LogIndex,
    /// Entries not yet applied here; on a primary, entries that its slowest secondary lacks.
    pub lag_entries: u64,
    pub log_bytes: u64,
    pub disk_full: bool,
    /// It is primary, and its own disk or too many of its secondaries' are full.
    pub refuses_writes: bool,
    /// It did catch up, but has since been cut off or left behind, so the group cannot spare another member.
    pub fallen_behind: bool,
    pub counters: Counters,
    pub resync: Option<ResyncProgress>,
    /// Oldest first.
    pub events: Vec<crate::Event>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResyncProgress {
    pub donor: MemberId,
    pub done_bytes: u64,
    pub total_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum State {
    /// Elected, and has applied an entry of its own term.
    Primary,
    /// A voter that has caught up since it started.
    #[serde(rename = "backup")]
    Secondary,
    Recovering,
}

/// It outlasts a stall under load, and an election at the usual timeout.
const FALLEN_BEHIND_AFTER: Duration = Duration::from_secs(3);

/// Counts since the process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    /// Elections won.
    pub elections: u64,
    /// Times that it asked for pre-votes.
    pub campaigns: u64,
    /// Times that it gave up on a primary before the timeout, because routers were waiting.
    pub early_suspicions: u64,
    /// Times that it stopped being primary.
    pub step_downs: u64,
    /// Times that it offered its place as primary to a chosen secondary.
    pub handovers: u64,
    /// Requests to replace a member that it agreed to.
    pub replacements_accepted: u64,
    /// Requests to replace a member that it refused.
    pub replacements_refused: u64,
    /// Times that it dropped entries which no majority had stored.
    pub rollbacks: u64,
    /// Operations in the entries that it rolled back.
    pub rolled_back_ops: u64,
    /// Times that it kept writes which vouching had given up.
    pub histories_set_aside: u64,
    /// Checkpoints installed.
    pub resyncs: u64,
    /// Copied from another member's store.
    pub resync_bytes_copied: u64,
    /// Found already staged by an earlier attempt.
    pub resync_bytes_reused: u64,
    /// Checkpoints of its store that it made for other members to copy.
    pub checkpoints_served: u64,
    /// Times that the mark in shared memory proved its disk current.
    pub proven_by_mark: u64,
    /// Times that it needed both peers' word to rejoin.
    pub proven_by_peers: u64,
    /// Times that an operator vouched for its disk.
    pub proven_by_operator: u64,
    /// Starts on a disk found empty, old or damaged.
    pub lost_disks: u64,
    /// Unfinished writes cut from the end of the log.
    pub torn_tails: u64,
    /// Times that it found its log damaged.
    pub damaged_logs: u64,
    /// Times that it found its store damaged.
    pub damaged_stores: u64,
    /// Times that the log or the store had to wait for space.
    pub full_disk_waits: u64,
    /// Times that old segments of the log were deleted.
    pub log_truncations: u64,
    /// Reads of entries that had left the cache.
    pub log_reads: u64,
    pub log_syncs: u64,
    pub log_bytes_written: u64,
    pub entries_proposed: u64,
    /// Rounds in which a primary checked that it still leads.
    pub confirmations: u64,
    /// To the other members.
    pub messages_sent: u64,
}

/// What a member's disk and mark show of its group's past.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum DiskState {
    /// The disk is empty, and the machine knows of no earlier one.
    Blank,
    /// The disk is empty, but an earlier one has left its mark.
    Emptied,
    /// The member is founding its group, or has joined one, and holds no entry yet.
    Forming,
    /// The disk holds entries, or may have held some.
    Used,
}

impl<S: ReplicaStore, F: LogFiles, M: MarkFile> Replica<S, F, M> {
    pub fn status(&self) -> ReplicaStatus {
        let recovering = self.recovery_waits_for();
        let state = match recovering {
            // Its group is not yet whole, whoever leads it.
            _ if self.is_primary() && !self.is_unnamed_founder() => State::Primary,
            None => State::Secondary,
            Some(_) => State::Recovering,
        };
        let last_index = self.log().end().index;
        let lag_entries = match &self.leading {
            Some(leading) => {
                last_index.0
                    - leading
                        .secondaries
                        .iter()
                        .map(|secondary| self.likely_held_by(secondary))
                        .fold(last_index, Ord::min)
                        .0
            }
            None => {
                let target = self.following.heartbeat.map(|heartbeat| heartbeat.target).unwrap_or_default();
                target.max(self.majority_committed()).0.saturating_sub(self.applied().0)
            }
        };
        let stall = self.is_store_stalled().then_some("its store to finish a write");
        let disk = self.is_disk_full().then_some("space on its disk").or(stall).map(str::to_owned);
        let is_adrift = state == State::Secondary && self.now - self.following.kept_up_at > FALLEN_BEHIND_AFTER;
        let recovering = recovering.or_else(|| is_adrift.then(|| "a primary that it can keep up with".to_owned()));
        ReplicaStatus {
            state,
            term: self.term(),
            primary: self.primary(),
            waiting_for: match (recovering, disk) {
                (Some(recovering), Some(disk)) => Some(format!("{disk}, and {recovering}")),
                (recovering, disk) => recovering.or(disk),
            },
            members: self.addresses(),
            progress: self.resync.progress(self.now).or_else(|| {
                let (start, heartbeat) = self.following.lagging_since.zip(self.following.heartbeat)?;
                let lag = start.progress(self.now, Unit::Entries, self.applied().0, heartbeat.target.0);
                (state == State::Recovering).then_some(lag)
            }),
            log_base: self.log().base().index,
            last_index,
            majority_committed: self.majority_committed(),
            applied: self.applied(),
            lag_entries,
            log_bytes: self.log().bytes(),
            disk_full: self.is_disk_full(),
            refuses_writes: state == State::Primary && self.is_out_of_space(),
            fallen_behind: is_adrift || state == State::Secondary && self.is_store_stalled(),
            counters: Counters { log_reads: self.log().file_reads(), ..self.counters },
            resync: self.resync.copying(),
            events: self.events.iter().copied().collect(),
        }
    }

    pub(crate) fn note_lag(&mut self) {
        if self.leading.is_some() || !self.following.caught_up {
            self.following.kept_up_at = self.now;
        }
        let is_lagging = !self.following.caught_up && self.resync_need().is_none();
        let target = self.following.heartbeat.filter(|_| is_lagging).map(|heartbeat| heartbeat.target);
        let start = target.map(|target| Start { at: self.now, left: target.0.saturating_sub(self.applied().0) });
        self.following.lagging_since = start.and(self.following.lagging_since.or(start));
    }

    /// Whether the store may be read, if only for a count.
    pub fn has_sound_store(&self) -> bool {
        self.applier.damage.is_none()
    }

    fn recovery_waits_for(&self) -> Option<String> {
        if let Some(wait) = self
            .group_incarnation_waits_for()
            .or_else(|| self.dispute_waits_for())
            .or_else(|| self.known_commit_waits_for())
        {
            return Some(wait);
        }
        if self.gate.is_open() && self.resync_need().is_some() {
            let reason = match &self.applier.damage {
                _ if self.room.has_discarded => "it has discarded its store to make room for the copy".to_owned(),
                Some(why) => format!("its store is damaged ({why})"),
                None if self.following.given_up_before.is_some() => "it holds writes that were given up".to_owned(),
                None => "the log no longer reaches back to its store".to_owned(),
            };
            return Some(format!("{}, because {reason}", self.resync.waits_for()));
        }
        if self.following.contradicted_in == Some(self.term()) {
            return Some(
                "an operator: the primary lacks writes that this member knows to be committed, as happens when \
                two disks are put back to old copies; this disk may hold the only copy, so do not erase it"
                    .to_owned(),
            );
        }
        self.gate_waits_for().or_else(|| {
            let goal = self.primary().map_or("a primary to be elected", |_| "the entries that it missed");
            (!self.following.caught_up).then(|| goal.to_owned()).or_else(|| self.size_waits_for())
        })
    }
}
