//! Serving a checkpoint to a member that resyncs. The donor only answers; the other member sets the pace.

use std::time::Duration;

use rand::Rng;
use waybill_protocol::{Instant, LogIndex, MemberId};
use waybill_storage::{CheckpointFile, LogFiles, LogPosition, MarkFile, ReplicaStore};

use crate::Replica;
use crate::message::{Body, ChunkId, Offer};
use crate::resync::DONOR_SILENCE;

pub(crate) struct Donation {
    checkpoint: u64,
    applied: LogIndex,
    /// Absent until the store has made it.
    files: Option<Vec<CheckpointFile>>,
    used_at: Instant,
}

/// A checkpoint keeps the store's old files on disk, so it goes soon after it was last asked for.
const IDLE_MAX: Duration = Duration::from_secs(20);
const CHUNK_BYTES_MAX: u32 = 16 << 20;

impl<S: ReplicaStore, F: LogFiles, M: MarkFile> Replica<S, F, M> {
    pub(crate) fn handle_checkpoint_request(
        &mut self,
        from: MemberId,
        at_least: LogIndex,
        committed: [LogPosition; 2],
    ) {
        // The group may be unable to elect until the sender has a store, and then nobody else can say what to apply.
        if let Some(held) = committed.into_iter().find(|position| self.log_holds(*position)) {
            self.raft.raft_log.commit_to(held.index.0);
        }
        let answer = self.offer(at_least).unwrap_or(Body::NoCheckpoint { checkpoint: None });
        self.send(from, answer);
    }

    fn offer(&mut self, at_least: LogIndex) -> Option<Body> {
        if self.applier.damage.is_some() || self.applied() < at_least {
            return None;
        }
        if self.applied() == LogIndex(0) {
            // It may be unable to commit until a member that holds given-up writes has put them away.
            let terms = self.log().terms().clone();
            let empty = Offer { checkpoint: 0, applied: LogIndex(0), files: Vec::new(), terms };
            return self.leading.is_some().then_some(Body::Offer(empty));
        }
        if self.donation.as_ref().is_none_or(|donation| donation.applied < at_least) {
            let dropped = self.store.drop_checkpoint();
            self.check(dropped)?;
            let checkpoint = self.random.random();
            self.donation = Some(Donation { checkpoint, applied: self.applied(), files: None, used_at: self.now });
            self.counters.checkpoints_served += 1;
        }
        let files = self.store.checkpoint();
        let files = self.check(files)?;
        let terms = self.log().terms().clone();
        let donation = self.donation.as_mut()?;
        (donation.files, donation.used_at) = (files.clone(), self.now);
        let Donation { checkpoint, applied, .. } = *donation;
        Some(files.map_or(Body::PreparingCheckpoint, |files| Body::Offer(Offer { checkpoint, applied, files, terms })))
    }

    pub(crate) fn handle_fetch(&mut self, from: MemberId, chunk: ChunkId, length: u32, staged: Option<u32>) {
        let answer = match self.read_chunk(chunk, length) {
            Some(bytes) => {
                let checksum = crc32c::crc32c(&bytes);
                Body::Chunk { chunk, checksum, bytes: (staged != Some(checksum)).then(|| bytes.into()) }
            }
            None => Body::NoCheckpoint { checkpoint: Some(chunk.checkpoint) },
        };
        self.send(from, answer);
    }

    fn read_chunk(&mut self, chunk: ChunkId, length: u32) -> Option<Vec<u8>> {
        let donation = self.donation.as_mut().filter(|donation| donation.checkpoint == chunk.checkpoint)?;
        let file = donation.files.as_ref()?.get(chunk.file)?;
        let within = chunk.offset.checked_add(length.into())? <= file.size_bytes && length <= CHUNK_BYTES_MAX;
        if !within || self.applier.damage.is_some() {
            return None;
        }
        donation.used_at = self.now;
        let bytes = self.store.read_checkpoint(&file.name, chunk.offset, length as usize);
        self.check(bytes)
    }

    pub(crate) fn tend_donation(&mut self) {
        // A member that found this one slow tries every other donor before it comes back.
        let idle_max = IDLE_MAX.max(self.election_timeouts(DONOR_SILENCE * self.group_size() as f64));
        if self.donation.as_ref().is_some_and(|donation| self.now - donation.used_at > idle_max) {
            self.drop_donation();
        }
    }

    pub(crate) fn drop_donation(&mut self) {
        if self.donation.take().is_some() {
            let dropped = self.store.drop_checkpoint();
            self.check(dropped);
        }
    }
}
