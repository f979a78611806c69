//! What may still be written when a group's disks are nearly full.
//!
//! Invariant: there is room to carry out every vote that has been given, and then to go on logging the ceilings that
//! reads need.
//!
//! Statements are refused first, at the reserve. Half of that is then *room* for transactions that are already open.
//! The small rows that rule on an ID may take most of the rest, since no transaction can read, nor status settle, without
//! one. So may the steps that end a change to the catalog, which reads wait for. The last of it is never promised to anything.

use waybill_protocol::Attempt;

use crate::shard::Shard;

/// A row goes to the log, and to the store.
const COPIES: u64 = 2;

impl Shard {
    /// While set, ordinary statements fail. Decisions still go through, so that no lock is stranded.
    pub fn set_disk_full(&mut self, full: bool) {
        self.disk_full = full;
    }

    /// What the disks can take, beyond all that has been proposed. Until this is called, it is ample.
    pub fn set_room(&mut self, room_bytes: u64) {
        self.room_bytes = room_bytes;
    }

    /// Likewise, for claims and the refusals that a status leaves, which may have more.
    pub fn set_room_for_claim_results(&mut self, room_bytes: u64) {
        self.claim_result_room_bytes = room_bytes;
    }

    pub(crate) fn has_room_to_rule(&self) -> bool {
        self.promised_bytes(0) < self.room_bytes.max(self.claim_result_room_bytes)
    }

    /// For anything else that would grow without bound while statements are refused.
    pub(crate) fn has_room(&self) -> bool {
        self.has_room_for(0)
    }

    /// Its writes are stored in its prepare record, and again when it commits.
    pub(crate) fn has_room_to_vote(&self, attempt: Attempt) -> bool {
        let writes = self.open.get(attempt).map(|open| &open.writes);
        let writes = writes.filter(|writes| !writes.edits.is_empty() || !writes.shares.is_empty());
        writes.is_none_or(|writes| self.has_room_for(2 * writes.bytes))
    }

    fn has_room_for(&self, bytes: usize) -> bool {
        self.promised_bytes(bytes) < self.room_bytes
    }

    fn promised_bytes(&self, more: usize) -> u64 {
        COPIES * (self.overlay.bytes() + self.prepared.unwritten_bytes() + self.escrow.unwritten_bytes() + more) as u64
    }
}
