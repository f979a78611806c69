//! Pages that have been asked of secondaries. Each is sent once, and its asker turns to the primary if no page comes.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::channel::oneshot;
use rustc_hash::FxHashMap;
use waybill_catalog::GroupEntry;
use waybill_document::Code;
use waybill_protocol::{
    BackupPage, BackupRead, Document, Effort, GroupId, Instant, Page, RequestId, RouterMessage, Timestamp,
};

use super::outbox::Outgoing;
use super::{Links, NodeId};
use crate::error::Cause;
use crate::runtime::Runtime;

const PATIENCE: Duration = Duration::from_secs(2);
/// For a page that its secondary has named as a suspect, and that so has nowhere else to go.
const PATIENCE_WITH_SUSPECT: Duration = Duration::from_secs(10);
const LOOK_PERIOD: Duration = Duration::from_millis(50);
/// How long a secondary is left alone after it has said that it is unavailable, and after it has said nothing.
const REST: Duration = Duration::from_secs(1);
const REST_AFTER_SILENCE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct SecondaryReads {
    asked: BTreeMap<(NodeId, RequestId), Asked>,
    resting_until: FxHashMap<NodeId, Instant>,
}

struct Asked {
    asker: Option<oneshot::Sender<BackupPage>>,
    is_suspect: bool,
    /// Its time and its filter, which all the parts of a scan share.
    scan: (Timestamp, Document),
}

/// Forgets the request when it is dropped.
struct Asking<'w>(&'w Runtime, (NodeId, RequestId));

impl Runtime {
    /// `None` if the primary must be asked. A read that seems to have stopped a secondary fails, or it would stop the primary too.
    pub(crate) async fn ask_secondary_for_page(
        &self,
        group: GroupId,
        read: BackupRead,
    ) -> Result<Option<(Page, Effort)>, Cause> {
        let (links, began) = (&self.local().links, self.now().instant);
        let (asker, answer) = oneshot::channel();
        let Some(key) = links.borrow_mut().send_to_secondary(began, group, read, asker) else { return Ok(None) };
        let (asking, mut answer) = (Asking(self, key), std::pin::pin!(answer));
        let mut page = self.until(began + PATIENCE, answer.as_mut()).await;
        if page.is_none() && asking.is_suspect() {
            page = self.until(began + PATIENCE_WITH_SUSPECT, answer).await;
        }
        match page.and_then(Result::ok) {
            Some(BackupPage::Read(page, effort)) => return Ok(Some((*page, effort))),
            Some(BackupPage::Refused) => {}
            Some(BackupPage::Unavailable) => asking.rest_secondary(REST),
            None => {
                asking.rest_secondary(REST_AFTER_SILENCE);
                if asking.is_suspect() {
                    let name = GroupEntry::name_of(group);
                    let message = format!(
                        "this read seems to have stopped a secondary of group {name}, and was not given to its primary"
                    );
                    return Err(Cause::new(Code::RequestStoppedPrimary, message));
                }
            }
        }
        // Or the parts that were queued behind a fatal one would take the same query to the primary.
        let scan = links.borrow().secondary_reads.asked[&key].scan.clone();
        drop(asking);
        while links.borrow().secondary_reads.asked.values().any(|other| other.is_suspect && other.scan == scan) {
            self.sleep(LOOK_PERIOD).await;
        }
        Ok(None)
    }
}

impl Asking<'_> {
    fn is_suspect(&self) -> bool {
        self.0.local().links.borrow().secondary_reads.asked[&self.1].is_suspect
    }

    fn rest_secondary(&self, span: Duration) {
        let Self(worker, (secondary, _)) = *self;
        worker.local().links.borrow_mut().secondary_reads.resting_until.insert(secondary, worker.now().instant + span);
    }
}

impl Drop for Asking<'_> {
    fn drop(&mut self) {
        self.0.local().links.borrow_mut().secondary_reads.asked.remove(&self.1);
    }
}

impl Links {
    /// Takes the secondary whose last trouble is oldest, and then the last by number, since transactions ask the first to confirm
    /// their primary.
    fn send_to_secondary(
        &mut self,
        now: Instant,
        group: GroupId,
        read: BackupRead,
        asker: oneshot::Sender<BackupPage>,
    ) -> Option<(NodeId, RequestId)> {
        let resting_until = |secondary: &NodeId| self.secondary_reads.resting_until.get(secondary).copied();
        let secondaries = self.groups.get(&group)?.secondaries().rev().map(|member| NodeId { group, member });
        let secondary = secondaries.filter(|it| resting_until(it) <= Some(now)).min_by_key(resting_until)?;
        // A suspect is named by its number alone, so these share the numbering of requests.
        self.last_id.0 += 1;
        let (id, scan) = (self.last_id, (read.read_index.time, read.read.query.filter.clone()));
        self.outbox.push(Outgoing::ToMember(secondary, RouterMessage::BackupRead { id, read: read.into() }));
        self.secondary_reads.asked.insert((secondary, id), Asked { asker: Some(asker), is_suspect: false, scan });
        Some((secondary, id))
    }

    pub(crate) fn handle_secondary_page(&mut self, from: NodeId, id: RequestId, page: BackupPage) {
        self.secondary_reads.answer(from, id, page);
    }
}

impl SecondaryReads {
    pub(super) fn answer(&mut self, from: NodeId, id: RequestId, page: BackupPage) {
        if let Some(asker) = self.asked.get_mut(&(from, id)).and_then(|asked| asked.asker.take()) {
            _ = asker.send(page);
        }
    }

    pub(super) fn suspect(&mut self, from: NodeId, id: RequestId) {
        self.asked.entry((from, id)).and_modify(|asked| asked.is_suspect = true);
    }

    /// No answer will come to what was sent on it.
    pub(super) fn close_link(&mut self, node: NodeId) {
        self.asked.iter_mut().filter(|((to, _), _)| *to == node).for_each(|(_, asked)| asked.asker = None);
    }
}
