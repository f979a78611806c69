//! Questions to single members, and how much of the cluster this thread reaches.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::join_all;
use rustc_hash::FxHashMap;
use waybill_protocol::{Directives, Document, RequestId};

use super::Runtime;
use super::links::{NodeId, cut_off};
use crate::error::Result;

const PATIENCE: Duration = Duration::from_millis(800);

/// How much of the cluster one worker can reach.
#[derive(Clone, Copy, Debug)]
pub struct Reach {
    /// The catalog's too.
    pub groups: usize,
    pub groups_without_primary: usize,
    /// Those whose primary it reaches only through a secondary.
    pub groups_relayed: usize,
    /// It reaches no primary, nor a majority of any group's members.
    pub is_cut_off: bool,
}

/// What a router's threads and its process tell each other of being cut off.
#[derive(Default)]
pub(crate) struct Outlook {
    pub(super) was_cut_off: AtomicBool,
    pub(super) are_others_no_better: AtomicBool,
}

impl Outlook {
    pub(crate) fn take_was_cut_off(&self) -> bool {
        self.was_cut_off.swap(false, Relaxed)
    }

    pub(crate) fn keep_clients(&self, keeps: bool) {
        self.are_others_no_better.store(keeps, Relaxed);
    }
}

/// The news of the cluster that one worker's tasks are waiting for.
#[derive(Default)]
pub(crate) struct Inspections {
    last_id: RequestId,
    waiting: FxHashMap<(NodeId, RequestId), oneshot::Sender<Document>>,
    /// Each goes off by being dropped.
    cut_off_alarms: Vec<oneshot::Sender<()>>,
}

impl Inspections {
    pub(super) fn review_alarms(&mut self, is_giving_up: bool) {
        self.cut_off_alarms.retain(|alarm| !is_giving_up && !alarm.is_canceled());
    }

    pub(crate) fn handle_report(&mut self, from: NodeId, id: RequestId, report: Document) {
        if let Some(asker) = self.waiting.remove(&(from, id)) {
            drop(asker.send(report));
        }
    }
}

impl Runtime {
    pub fn reach_now(&self) -> Reach {
        self.local().links.borrow().reach()
    }

    /// Fails as soon as this worker `is_giving_up`, or else succeeds after `span`.
    pub async fn stay_in_touch(&self, span: Duration) -> Result<()> {
        let (sender, alarm) = oneshot::channel();
        if !span.is_zero() && !self.is_giving_up() {
            self.local().inspections.borrow_mut().cut_off_alarms.push(sender);
            self.until(self.now().instant + span, pin!(alarm)).await;
        }
        if self.is_giving_up() { Err(cut_off().into()) } else { Ok(()) }
    }

    async fn inspect(&self, node: NodeId, id: RequestId, directives: &Directives) -> Option<Document> {
        if !self.local().links.borrow_mut().inspect(node, id, directives.clone().into()) {
            return None;
        }
        let (asker, report) = oneshot::channel();
        self.local().inspections.borrow_mut().waiting.insert((node, id), asker);
        let report = self.until(self.now().instant + PATIENCE, pin!(report)).await?.ok()?;
        waybill_document::validate(&report).is_ok().then_some(report)
    }

    pub(crate) fn members(&self) -> BTreeMap<NodeId, String> {
        self.local().links.borrow().members()
    }

    /// A report from each of these that answers in time.
    pub(crate) async fn inspect_all(
        &self,
        nodes: impl Iterator<Item = NodeId>,
        directives: &Directives,
    ) -> Vec<Option<Document>> {
        let id = {
            let mut inspections = self.local().inspections.borrow_mut();
            inspections.waiting.retain(|_, asker| !asker.is_canceled());
            inspections.last_id.0 += 1;
            inspections.last_id
        };
        join_all(nodes.map(|node| self.inspect(node, id, directives))).await
    }
}
