//! Asking every member of every group to describe itself, for an operator.
//!
//! It needs no primary, not even the catalog's, since it is wanted most when there is none.

use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::join_all;
use rustc_hash::FxHashMap;
use waybill_catalog::GroupEntry;
use waybill_protocol::{Document, GroupId, RequestId};

use crate::runtime::{cut_off, usurped};
use crate::{NodeId, Worker};

const PATIENCE: Duration = Duration::from_millis(800);

#[derive(Clone, Debug)]
pub struct GroupSurvey {
    pub name: String,
    pub members: Vec<MemberSurvey>,
    /// Why this router sends the group nothing, however well its members say that they are.
    pub refusal: Option<String>,
}

#[derive(Clone, Debug)]
pub struct MemberSurvey {
    pub member: u64,
    pub address: String,
    /// Absent if it did not answer in time.
    pub report: Option<Document>,
}

/// How much of the cluster one worker can reach.
#[derive(Clone, Copy, Debug)]
pub struct Reach {
    /// The catalog's too.
    pub groups: usize,
    pub groups_without_primary: usize,
    /// Those whose primary it reaches only through a backup.
    pub groups_relayed: usize,
    /// It reaches no primary, nor a majority of any group's members.
    pub is_cut_off: bool,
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
    pub(crate) fn review_alarms(&mut self, is_cut_off: bool) {
        self.cut_off_alarms.retain(|alarm| !is_cut_off && !alarm.is_canceled());
    }

    pub(crate) fn handle_report(&mut self, from: NodeId, id: RequestId, report: Document) {
        if let Some(asker) = self.waiting.remove(&(from, id)) {
            drop(asker.send(report));
        }
    }
}

impl Worker {
    /// In the order of the groups, and of their members.
    pub async fn survey(&self) -> Vec<GroupSurvey> {
        self.dial_new_groups();
        let id = {
            let mut inspections = self.0.inspections.borrow_mut();
            inspections.waiting.retain(|_, asker| !asker.is_canceled());
            inspections.last_id.0 += 1;
            inspections.last_id
        };
        let members = self.0.links.borrow().members();
        let reports = join_all(members.keys().map(|node| self.inspect(*node, id))).await;

        let mut groups = Vec::<GroupSurvey>::new();
        for ((node, address), report) in members.into_iter().zip(reports) {
            let name = GroupEntry::name_of(node.group);
            let member = MemberSurvey { member: node.member.0, address, report };
            match groups.last_mut().filter(|group| group.name == name) {
                Some(group) => group.members.push(member),
                None => groups.push(GroupSurvey { name, members: vec![member], refusal: self.refusal_of(node.group) }),
            }
        }
        groups
    }

    /// The name of each group that this router refuses, and why.
    pub fn refusals(&self) -> BTreeMap<String, String> {
        let groups = self.0.links.borrow().members().into_keys().map(|node| node.group);
        groups.filter_map(|group| Some((GroupEntry::name_of(group), self.refusal_of(group)?))).collect()
    }

    fn refusal_of(&self, group: GroupId) -> Option<String> {
        self.0.links.borrow().is_usurped(group).then(|| usurped(group))
    }

    pub fn reach_now(&self) -> Reach {
        self.0.links.borrow().reach()
    }

    /// Fails as soon as this worker is cut off from every group, or else succeeds after `span`.
    pub async fn stay_in_touch(&self, span: Duration) -> crate::Result<()> {
        let (sender, alarm) = oneshot::channel();
        if !span.is_zero() && !self.0.links.borrow().is_cut_off() {
            self.0.inspections.borrow_mut().cut_off_alarms.push(sender);
            self.until(self.now().instant + span, pin!(alarm)).await;
        }
        if self.0.links.borrow().is_cut_off() { Err(cut_off().into()) } else { Ok(()) }
    }

    async fn inspect(&self, node: NodeId, id: RequestId) -> Option<Document> {
        if !self.0.links.borrow_mut().inspect(node, id) {
            return None;
        }
        let (asker, report) = oneshot::channel();
        self.0.inspections.borrow_mut().waiting.insert((node, id), asker);
        let report = self.until(self.now().instant + PATIENCE, pin!(report)).await?.ok()?;
        waybill_document::validate(&report).is_ok().then_some(report)
    }
}
