//! The groups that a command has written to, and those that its writes may have moved to since.
//!
//! Invariant: a command does not succeed once its router has heard that one of them was lost after that. Its later steps would go on
//! in the empty successor, and it would be acknowledged with only those.

use std::cell::RefCell;
use std::sync::Arc;

use bson::rawdoc;
use smallvec::SmallVec;
use waybill_catalog::SystemCollection::Counters;
use waybill_catalog::{CollectionEntry, GroupEntry, LostRanges, Route};
use waybill_document::{Code, field, trusted};
use waybill_protocol::GroupId;

use super::Operation;
use crate::error::Cause;
use crate::routing::LossMark;

/// With the mark from when the first write to it that ran was sent.
type Written<T> = (T, LossMark);

#[derive(Default)]
pub(crate) struct WrittenGroups {
    groups: RefCell<SmallVec<[Written<GroupId>; 2]>>,
    /// For each collection, the route of that write.
    routes: RefCell<SmallVec<[Written<Arc<Route>>; 1]>>,
}

impl WrittenGroups {
    pub(super) fn note_group(&self, group: GroupId, sent_under: LossMark) {
        let mut groups = self.groups.borrow_mut();
        if groups.iter().all(|(other, _)| *other != group) {
            groups.push((group, sent_under));
        }
    }

    pub(super) fn note_route(&self, route: &Arc<Route>, sent_under: LossMark) {
        let (mut routes, id) = (self.routes.borrow_mut(), route.entry().id);
        if !id.is_system() && routes.iter().all(|(other, _)| other.entry().id != id) {
            routes.push((route.clone(), sent_under));
        }
    }

    /// For a part of the command that ran as a transaction.
    pub(crate) fn include(&self, part: &Self) {
        part.groups.borrow().iter().for_each(|&(group, sent_under)| self.note_group(group, sent_under));
        part.routes.borrow().iter().for_each(|(route, sent_under)| self.note_route(route, *sent_under));
    }
}

impl Operation {
    /// A transaction needs no such check, since it commits only in its own epoch.
    pub(crate) async fn check_no_write_lost(&self) -> Result<(), Cause> {
        if self.worker.group_incarnations().has_successors()
            && self.transaction().is_none()
            // If the catalog cannot tell, the outcome is just as unknown.
            && Box::pin(self.may_have_lost_a_write()).await.unwrap_or(true)
        {
            let message = "a group that may have held this command's writes has been lost, \
                           so only a part of it may have taken effect";
            return Err(Cause::new(Code::OutcomeUnknown, message));
        }
        Ok(())
    }

    async fn may_have_lost_a_write(&self) -> Result<bool, Cause> {
        let incarnations = self.worker.group_incarnations();
        if self.written.groups.borrow().iter().any(|&(group, since)| incarnations.has_successor_since(group, since)) {
            return Ok(true);
        }
        let routes = self.written.routes.borrow().clone();
        for (route, since) in routes {
            if since == incarnations.mark() {
                continue;
            }
            for group in self.worker.load_groups().await? {
                if incarnations.has_successor_since(group.id, since)
                    && self.lost_other_ranges(&group, route.entry()).await?
                {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Whether the group's latest loss took ranges of the collection, and not just those that it has in this entry.
    async fn lost_other_ranges(&self, group: &GroupEntry, entry: &CollectionEntry) -> Result<bool, Cause> {
        let id = LostRanges::record_id(group.id, group.losses, entry.id);
        let records = self.worker.read_catalog(Counters, rawdoc! { "_id": id }).await?;
        let owned = LostRanges::of(&entry.layout, group.id)?.map(|ranges| ranges.to_document());
        let lost = records.iter().flat_map(|it| ["before", "after"].map(|name| trusted(it).get_document(name)));
        Ok(lost
            .flatten()
            .any(|lost| owned.as_ref().is_none_or(|owned| field(owned, "ranges") != field(lost, "ranges"))))
    }
}
