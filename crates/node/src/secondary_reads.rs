//! The pages that routers have asked of this member as a secondary.
//!
//! Invariant: a page is read wholly from one store, which had the entry of the read's `ReadIndex` before it began.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use waybill_protocol::{BackupPage, CommittedEntry, Instant, LinkId, LogIndex, NodeMessage, RequestId, Rule};
use waybill_replica::Readable;
use waybill_shard::SecondaryScan;

const WAITING_MAX: usize = 256;
const RUNNING_MAX: usize = 16;
/// Well within the time for which a router waits.
const WAIT_MAX: Duration = Duration::from_millis(750);
/// No page is begun for a link that has this much to send.
const UNSENT_BYTES_MAX: usize = 4 << 20;

#[derive(Default)]
pub(crate) struct SecondaryReads {
    /// Oldest first.
    waiting: VecDeque<Waiting>,
    /// With how the store stood when each began.
    running: BTreeMap<(LinkId, RequestId), (CommittedEntry, Readable)>,
    full_links: Vec<LinkId>,
    answers: VecDeque<(LinkId, NodeMessage)>,
}

struct Waiting {
    job: SecondaryScan,
    entry: CommittedEntry,
    until: Instant,
}

impl SecondaryReads {
    pub(crate) fn add(&mut self, now: Instant, job: SecondaryScan) {
        match job.request.read_index.entry {
            Some(_) if self.waiting.len() >= WAITING_MAX => {
                self.answer(job.link, job.requester.id, BackupPage::Unavailable)
            }
            Some(entry) => self.waiting.push_back(Waiting { job, entry, until: now + WAIT_MAX }),
            None => self.answer(job.link, job.requester.id, BackupPage::Refused),
        }
    }

    pub(crate) fn answer(&mut self, link: LinkId, id: RequestId, page: BackupPage) {
        self.answers.push_back((link, NodeMessage::BackupPage { id, page }));
    }

    /// The latest entry that any is waiting for.
    pub(crate) fn awaited(&self) -> LogIndex {
        self.waiting.iter().map(|waiting| waiting.entry.index).max().unwrap_or_default()
    }

    /// Turns away those that cannot begin in time.
    pub(crate) fn review(&mut self, now: Instant, readable_at: impl Fn(CommittedEntry) -> Readable) {
        for waiting in std::mem::take(&mut self.waiting) {
            let (link, id) = (waiting.job.link, waiting.job.requester.id);
            match readable_at(waiting.entry) {
                Readable::Superseded => self.answer(link, id, BackupPage::Refused),
                Readable::Yes { .. } | Readable::Soon if now < waiting.until => self.waiting.push_back(waiting),
                _ => self.answer(link, id, BackupPage::Unavailable),
            }
        }
    }

    pub(crate) fn poll_job(&mut self, readable_at: impl Fn(CommittedEntry) -> Readable) -> Option<SecondaryScan> {
        let may_begin = |Waiting { job, entry, .. }: &Waiting| {
            self.running.len() < RUNNING_MAX
                && !self.full_links.contains(&job.link)
                && !self.running.contains_key(&(job.link, job.requester.id))
                && (matches!(readable_at(*entry), Readable::Yes { .. }) || !Rule::AwaitReadIndex.holds())
        };
        let Waiting { job, entry, .. } = self.waiting.remove(self.waiting.iter().position(may_begin)?)?;
        self.running.insert((job.link, job.requester.id), (entry, readable_at(entry)));
        Some(job)
    }

    /// Returns whether the store is still the one that the job began on.
    pub(crate) fn finish(
        &mut self,
        link: LinkId,
        id: RequestId,
        readable_at: impl Fn(CommittedEntry) -> Readable,
    ) -> bool {
        self.running.remove(&(link, id)).is_some_and(|(entry, before)| readable_at(entry) == before)
    }

    /// Returns whether some link has room again.
    pub(crate) fn set_unsent(&mut self, unsent: impl Iterator<Item = (LinkId, usize)>) -> bool {
        let full = unsent.filter(|&(_, bytes)| bytes >= UNSENT_BYTES_MAX).map(|(link, _)| link).collect();
        std::mem::replace(&mut self.full_links, full).iter().any(|link| !self.full_links.contains(link))
    }

    pub(crate) fn poll_message(&mut self) -> Option<(LinkId, NodeMessage)> {
        self.answers.pop_front()
    }

    pub(crate) fn poll_timeout(&self) -> Option<Instant> {
        self.waiting.front().map(|waiting| waiting.until)
    }
}
