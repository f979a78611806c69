//! Copying another member's store, when the log cannot bring this one up to date.
//!
//! The member in need does the driving: it picks a donor, keeps the pace, and asks the others to keep the log from the
//! checkpoint on. Its own log, term and vote are untouched until the copy is installed, so it keeps its promises
//! throughout.
//!
//! A copy resumes by content. Before it fetches a chunk, the member sums whatever it has staged there, and the donor
//! sends the bytes only if its own differ. That needs no record of progress, and is right after any crash.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use waybill_protocol::{Instant, LogIndex, MemberId, Term, YieldingPace};
use waybill_storage::{LogFiles, LogPosition, MarkFile, ReplicaStore, StoreError};

use crate::given_up::Parting;
use crate::message::{Body, ChunkId, Offer};
use crate::progress::{Progress, Start, Unit};
use crate::room::Room;
use crate::{Replica, ResyncProgress};

#[derive(Default)]
pub(crate) struct Resync {
    source: Option<Source>,
    /// The donor that last failed it, so that another is tried.
    failed: Option<MemberId>,
    /// Where the last copy came from. If that turns out damaged, the fault may be the donor's.
    last_donor: Option<MemberId>,
    /// It has asked the others to keep their logs, and has not yet caught up.
    pinning: bool,
}

struct Source {
    donor: MemberId,
    heard_at: Instant,
    copy: Option<Copy>,
}

struct Copy {
    offer: Offer,
    /// The next chunk to ask for; past the last file once all have been.
    next: ChunkId,
    outstanding: BTreeMap<ChunkId, Fetch>,
    pace: YieldingPace,
    /// The throttle: nothing more is asked for until then.
    paid_until: Instant,
    /// When it last asked for a chunk that has since come. Any that it asked for sooner has been lost.
    answered_through: Instant,
    /// Others may only be queued on a slow link, so they are asked for again once the donor has been silent for this long.
    patience: Duration,
    done_bytes: u64,
    total_bytes: u64,
    began: Instant,
}

#[derive(Clone, Copy)]
struct Fetch {
    length: u32,
    staged: Option<u32>,
    sent_at: Instant,
}

/// A group of three can spare no other disk until the copy ends, so it never slows beyond this.
const ASSURED_BYTES_PER_SECOND: u64 = 64 << 20;
const WINDOW_CHUNKS: usize = 8;
/// Checking a staged chunk costs both sides a read, and no more.
const CHECK_DISCOUNT: u32 = 8;
/// How much of the throttle's allowance can be saved up, to make up for timers that fire late.
const BURST: Duration = Duration::from_millis(10);
// In election timeouts.
const RESEND: f64 = 1.0;
pub(crate) const DONOR_SILENCE: f64 = 5.0;

impl Resync {
    pub(crate) fn next_fetch(&self) -> Option<Instant> {
        let copy = self.source.as_ref()?.copy.as_ref()?;
        (copy.next.file < copy.offer.files.len() && copy.outstanding.len() < WINDOW_CHUNKS).then_some(copy.paid_until)
    }

    pub(crate) fn offer(&self) -> Option<&Offer> {
        Some(&self.source.as_ref()?.copy.as_ref()?.offer)
    }

    fn copy_mut(&mut self) -> Option<(MemberId, &mut Copy)> {
        self.source.as_mut().and_then(|source| Some((source.donor, source.copy.as_mut()?)))
    }

    fn heard_from(&mut self, member: MemberId, now: Instant) -> Option<&mut Source> {
        let source = self.source.as_mut().filter(|source| source.donor == member)?;
        source.heard_at = now;
        Some(source)
    }

    pub(crate) fn hear_verdict(&mut self, now: Instant, is_strained: bool) {
        if let Some((_, copy)) = self.copy_mut() {
            copy.pace.hear_verdict(now, is_strained);
        }
    }

    fn give_up_donor(&mut self) {
        self.failed = self.source.take().map(|source| source.donor);
    }

    pub(crate) fn copying(&self) -> Option<ResyncProgress> {
        let Source { donor, copy: Some(copy), .. } = self.source.as_ref()? else { return None };
        Some(ResyncProgress { donor: *donor, done_bytes: copy.done_bytes, total_bytes: copy.total_bytes })
    }

    pub(crate) fn progress(&self, now: Instant) -> Option<Progress> {
        let (ResyncProgress { done_bytes, total_bytes, .. }, copy) =
            (self.copying()?, self.source.as_ref()?.copy.as_ref()?);
        Some(Start { at: copy.began, left: total_bytes }.progress(now, Unit::Bytes, done_bytes, total_bytes))
    }

    pub(crate) fn waits_for(&self) -> String {
        match self.copying() {
            Some(ResyncProgress { donor, done_bytes, total_bytes }) => {
                format!("a resync from member {donor} ({} of {} MiB copied)", done_bytes >> 20, total_bytes >> 20)
            }
            None => "another member to offer a checkpoint to resync from".to_owned(),
        }
    }
}

impl<S: ReplicaStore, F: LogFiles, M: MarkFile> Replica<S, F, M> {
    /// Where the primary's log begins, if this one does not lead there.
    pub(crate) fn unreachable_base(&self) -> Option<LogPosition> {
        let base = self.following.heartbeat.filter(|heartbeat| heartbeat.term == self.term())?.base;
        (self.majority_committed() < base.index && !self.log_holds(base)).then_some(base)
    }

    /// If a resync is needed, the least that its checkpoint must hold.
    pub(crate) fn resync_need(&self) -> Option<LogIndex> {
        // A log that was given up goes with the store, so the copy need not reach it.
        self.unreachable_base().map(|base| base.index).max(self.following.given_up_before.or(self.store_need()))
    }

    /// Until an entry is known to be committed, no member may have a store to copy, and this one's log may be the only
    /// one fit to lead. But then the log is whole, so nothing is lost by starting the store again from it.
    fn wipe_if_log_is_whole(&mut self) {
        let log = self.log();
        let is_whole = log.base().index.0 == 0 && log.end().index.0 > 0 && log.damaged_through().is_none();
        if self.applier.damage.is_some() && self.majority_committed().0 == 0 && is_whole {
            self.applier.replacements += 1;
            let wiped = self.store.wipe();
            self.applier.damage.take_if(|_| wiped.is_ok());
            self.check(wiped);
        }
    }

    pub(crate) fn tend_resync(&mut self) {
        self.wipe_if_log_is_whole();
        let Some(need) = self.resync_need() else {
            (self.resync.source, self.room) = (None, Room::default());
            if self.resync.pinning {
                self.resync.pinning = !self.following.caught_up;
                self.pin(self.majority_committed());
                if self.following.caught_up {
                    // It may have done so from a new primary's log, and left a copy unfinished.
                    let pruned = self.store.prune_staged(&[]);
                    self.check(pruned);
                }
            }
            return;
        };
        (self.following.caught_up, self.resync.pinning) = (false, true);
        let (now, resend, silence) = (self.now, self.election_timeouts(RESEND), self.election_timeouts(DONOR_SILENCE));
        if self.resync.source.as_ref().is_some_and(|source| now - source.heard_at > silence) {
            self.resync.give_up_donor();
        }
        let committed = self.last_committed();
        let needed = self.log().term(need).filter(|_| need <= committed.index);
        let needed = needed.map_or(committed, |term| LogPosition { term, index: need });
        // A secondary has more time to spare than the primary.
        let suspect = self.resync.failed.or(self.resync.last_donor.filter(|_| self.applier.damage.is_some()));
        // After a failure they are tried in turn, since two of five may be down.
        let is_later = |member: MemberId| self.resync.failed.map_or(member.0 == self.raft.leader_id, |it| member < it);
        let preference = |member: &MemberId| (Some(*member) == suspect, is_later(*member));
        let Some(donor) = self.peers.iter().map(|peer| peer.member).min_by_key(preference) else { return };
        let source = self.resync.source.get_or_insert(Source { donor, heard_at: now, copy: None });
        source.copy.take_if(|copy| copy.offer.applied < need);

        let (donor, mut requests) = (source.donor, Vec::new());
        let from = source.copy.as_ref().map_or(need, |copy| copy.offer.applied);
        match &mut source.copy {
            None => requests.push(Body::RequestCheckpoint { at_least: need, committed: [committed, needed] }),
            Some(copy) => {
                let asked_at = copy.outstanding.values().map(|fetch| fetch.sent_at).min();
                let is_silent = asked_at.is_some_and(|at| now - at.max(source.heard_at) > copy.patience);
                if is_silent {
                    copy.patience = (2 * copy.patience).min(silence - resend);
                }
                let is_lost = |sent_at| is_silent || now - sent_at > resend && sent_at < copy.answered_through;
                for (chunk, fetch) in copy.outstanding.iter_mut().filter(|(_, fetch)| is_lost(fetch.sent_at)) {
                    fetch.sent_at = now;
                    requests.push(Body::Fetch { chunk: *chunk, length: fetch.length, staged: fetch.staged });
                }
            }
        }
        self.pin(from.max(committed.index));
        for request in requests {
            self.send(donor, request);
        }
        self.make_room();
    }

    /// Nothing is kept for a member that waits for space: it may wait for ever, and would fill the others' disks too.
    fn pin(&mut self, index: LogIndex) {
        let is_moving = self.resync.pinning && !self.room.is_lacking && !self.is_stopped_for_space();
        self.send_to_all(&Body::Pin(is_moving.then_some(index)));
    }

    pub(crate) fn handle_no_checkpoint(&mut self, from: MemberId, checkpoint: Option<u64>) {
        if let Some(source) = self.resync.heard_from(from, self.now)
            && source.copy.as_ref().map(|copy| copy.offer.checkpoint) == checkpoint
            // A donor that has only lost its checkpoint is asked for another, which will share most of its files.
            && source.copy.take().is_none()
        {
            self.resync.give_up_donor();
        }
    }

    pub(crate) fn handle_offer(&mut self, from: MemberId, offer: Offer) {
        let plain = |name: &str| !matches!(name, "" | "." | "..") && !name.contains(['/', '\0']);
        let fits = self.resync_need().is_some_and(|need| need <= offer.applied);
        if self.may_be_given_up(from, &offer) || offer.is_empty() && self.following.given_up_before.is_none() {
            return self.handle_no_checkpoint(from, None);
        }
        if fits
            && offer.files.iter().all(|file| plain(&file.name))
            && let Some(total_bytes) = offer.total_bytes()
            && let Some(source @ Source { copy: None, .. }) = self.resync.heard_from(from, self.now)
        {
            tracing::info!(donor = from.0, applied = offer.applied.0, files = offer.files.len(), "resyncing");
            let pruned = self.store.prune_staged(&offer.files);
            let next = ChunkId { checkpoint: offer.checkpoint, file: 0, offset: 0 };
            source.copy = Some(Copy {
                offer,
                next,
                outstanding: BTreeMap::new(),
                pace: YieldingPace::new(self.now, ASSURED_BYTES_PER_SECOND),
                paid_until: self.now,
                answered_through: self.now,
                patience: self.config.election_timeout.mul_f64(RESEND),
                done_bytes: 0,
                total_bytes,
                began: self.now,
            });
            self.check(pruned);
        }
    }

    /// The throttle is for the sake of live traffic, and a group that is waiting for this copy has none.
    fn resync_rate(&self) -> u64 {
        let serving = self.primary().is_some() && self.following.heartbeat.is_some_and(|heartbeat| !heartbeat.starved);
        let copy = self.resync.source.as_ref().and_then(|source| source.copy.as_ref()).filter(|_| serving);
        copy.map_or(u64::MAX, |copy| copy.pace.bytes_per_second(self.config.resync_bytes_per_second))
    }

    pub(crate) fn fetch_chunks(&mut self) {
        let rate = self.resync_rate();
        while self.resync.next_fetch().is_some_and(|due| due <= self.now)
            && let Some((donor, copy)) = self.resync.copy_mut()
        {
            let (chunk, file) = (copy.next, &copy.offer.files[copy.next.file]);
            let length = (file.size_bytes - chunk.offset).min(self.config.resync_chunk_bytes.max(1) as u64);
            if length == 0 {
                copy.next = ChunkId { file: chunk.file + 1, offset: 0, ..chunk };
                continue;
            }
            copy.next.offset += length;
            let staged = self.store.read_staged(&file.name, chunk.offset, length as usize).ok();
            let staged = staged.filter(|bytes| bytes.len() as u64 == length).map(|bytes| crc32c::crc32c(&bytes));
            let cost = transfer_time(length, rate);
            let earliest = Instant(self.now.0.saturating_sub(BURST));
            copy.paid_until = copy.paid_until.max(earliest) + staged.map_or(cost, |_| cost / CHECK_DISCOUNT);
            let length = length as u32;
            copy.outstanding.insert(chunk, Fetch { length, staged, sent_at: self.now });
            self.send(donor, Body::Fetch { chunk, length, staged });
        }
        if let Some((_, copy)) = self.resync.copy_mut()
            && copy.next.file == copy.offer.files.len()
            && copy.outstanding.is_empty()
            && !self.applier.is_busy()
        {
            self.install();
        }
    }

    pub(crate) fn handle_chunk(&mut self, from: MemberId, chunk: ChunkId, checksum: u32, bytes: Option<Bytes>) {
        let rate = self.resync_rate();
        let Some(Source { copy: Some(copy), .. }) = self.resync.heard_from(from, self.now) else { return };
        let Some(&Fetch { length, staged, sent_at }) = copy.outstanding.get(&chunk) else { return };
        copy.answered_through = copy.answered_through.max(sent_at);
        let is_new = bytes.is_some();
        match bytes {
            None if staged == Some(checksum) => self.counters.resync_bytes_reused += u64::from(length),
            Some(bytes) if bytes.len() == length as usize && crc32c::crc32c(&bytes) == checksum => {
                if let Err(error) = self.store.write_staged(&copy.offer.files[chunk.file].name, chunk.offset, &bytes) {
                    // The write may have spoilt what was staged.
                    copy.outstanding.entry(chunk).and_modify(|fetch| fetch.staged = None);
                    self.room.is_lacking = matches!(error, StoreError::Full);
                    return self.handle_store_error(error);
                }
                if staged.is_some() {
                    copy.paid_until = copy.paid_until + transfer_time(length.into(), rate);
                }
                self.counters.resync_bytes_copied += u64::from(length);
            }
            _ => return,
        }
        copy.outstanding.remove(&chunk);
        copy.done_bytes += u64::from(length);
        copy.pace.note_copied(length.into());
        self.room.is_lacking &= !is_new;
    }

    pub(crate) fn term_of_copy(&self, offer: &Offer) -> Term {
        offer.terms.term(offer.applied).unwrap_or_default().max(self.term())
    }

    fn install(&mut self) {
        let Some(Source { donor, copy, .. }) = &mut self.resync.source else { return };
        let (donor, Some(Copy { offer, .. })) = (*donor, copy.take()) else { return };
        // Someone may have vouched since it was offered.
        if self.resync_need().is_none_or(|need| offer.applied < need) || self.may_be_given_up(donor, &offer) {
            return;
        }
        let term = self.term_of_copy(&offer);
        let given_up = Parting::from_terms(self.log(), &offer.terms).filter(|it| self.is_given_up(*it, term));
        if given_up.map_or(offer.is_empty(), |it| !self.set_aside_if_given_up(it, term)) {
            return;
        }
        self.drop_donation();
        self.applier.replacements += 1;
        let replaced = if offer.is_empty() { self.store.wipe() } else { self.store.install(&offer.files) };
        let mut installed = replaced.and_then(|()| self.store.applied());
        if self.primary() != Some(donor) {
            // It may hold more than was offered.
            installed = installed.and_then(|applied| self.check_store_is_not_given_up(applied));
        }
        let applied = match installed {
            Ok(applied) if applied.index >= offer.applied => applied,
            Ok(_) | Err(StoreError::Damaged(_)) => {
                tracing::warn!(?installed, "the copied checkpoint is no good");
                self.resync.give_up_donor();
                self.applier.damage = Some("the copy that was to replace it was no good".to_owned());
                return;
            }
            Err(error) => return self.handle_store_error(error),
        };
        tracing::info!(applied = applied.index.0, "installed a checkpoint");
        self.counters.resyncs += 1;
        self.record(crate::EventKind::Resynced);
        self.resync.last_donor = self.resync.source.take().map(|source| source.donor);
        (self.resync.failed, self.applier.damage) = (None, None);
        self.room = Room::default();
        if !self.log_holds(applied) {
            let differs = |index: &LogIndex| match index.cmp(&offer.applied) {
                std::cmp::Ordering::Greater => *index == applied.index,
                _ => offer.terms.term(*index).is_some_and(|term| self.log().term(*index) != Some(term)),
            };
            let unsure = self.majority_committed().0 + 1..=self.log().end().index.0;
            if let Some(first) = unsure.map(LogIndex).find(differs) {
                self.count_rollback(first);
            }
        }
        if given_up.is_some() && self.following.given_up_before.is_some() && applied < self.log().end() {
            // The copy is from before the histories part. Until the log is past that, it votes as it would have.
            self.raise_floor(self.log().end());
            self.restart_log_at(applied);
        }
        self.adopt_store(applied);
        self.load_membership();
        (self.following.caught_up, self.following.contradicted_in) = (false, None);
        self.following.given_up_before = None;
    }
}

fn transfer_time(bytes: u64, bytes_per_second: u64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / bytes_per_second.max(1) as f64)
}
