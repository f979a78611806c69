//! What a command's reads and writes cost the groups, for the statistics of its shape and the slow log.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use waybill_catalog::Route;
use waybill_protocol::{AccessPath, Effort, Failure, GroupId, Reply};

use crate::runtime::Answer;

#[derive(Clone, Default)]
pub struct Cost {
    pub effort: Effort,
    /// A write's statement counts as one.
    pub documents_matched: u64,
    /// Each counts once, however many pages it gave.
    pub groups_asked: u32,
    /// Requests that were sent again: after an election, a loss or an overload, or by a newer route.
    pub retries: u32,
    /// Of the collection in which `effort.access_path` was taken. A pipeline may read several. It is absent for one `_id` in
    /// one group: that is most commands, and every thread would contend for the count of references.
    pub route: Option<Arc<Route>>,
}

/// Shared by the parts of one command. A connection uses one for all its commands, so counting allocates nothing.
#[derive(Clone, Default)]
pub struct CostMeter(Rc<RefCell<Reading>>);

#[derive(Default)]
struct Reading {
    cost: Cost,
    /// In order.
    groups: Vec<GroupId>,
}

impl CostMeter {
    /// Since the last call.
    pub fn take(&self) -> Cost {
        let Reading { cost, groups } = &mut *self.0.borrow_mut();
        Cost { groups_asked: groups.drain(..).len() as u32, ..std::mem::take(cost) }
    }

    pub(super) fn note_request(&self, group: GroupId) {
        let groups = &mut self.0.borrow_mut().groups;
        if let Err(place) = groups.binary_search(&group) {
            groups.insert(place, group);
        }
    }

    pub(super) fn note_answer(&self, route: &Arc<Route>, answer: &Answer) {
        let matched = match &answer.result {
            Ok(Reply::Page(page)) => page.matched,
            Ok(Reply::Written(written)) => written.results.len() as u64,
            _ => 0,
        };
        self.note_work(route, answer.effort, matched);
        let was_misrouted = matches!(answer.result, Err(Failure::StaleRouting));
        let retries = &mut self.0.borrow_mut().cost.retries;
        *retries = retries.saturating_add(answer.resends + u32::from(was_misrouted));
    }

    pub(super) fn note_work(&self, route: &Arc<Route>, effort: Effort, matched: u64) {
        let Reading { cost, groups } = &mut *self.0.borrow_mut();
        let path = effort.access_path;
        if (path > cost.effort.access_path || cost.route.is_none())
            && (path > Some(AccessPath::OneId) || groups.len() > 1)
        {
            cost.route = Some(route.clone());
        }
        cost.effort.add(effort);
        cost.documents_matched = cost.documents_matched.saturating_add(matched);
    }
}
