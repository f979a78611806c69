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
use waybill_document::{field, trusted};
use waybill_protocol::GroupId;

use crate::error::Cause;
use crate::routing::{LossMark, Routing};

/// With the mark from when the first write to it that ran was sent.
type Written<T> = (T, LossMark);

#[derive(Default)]
pub(super) struct WrittenGroups {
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

    pub(super) fn include(&self, part: &Self) {
        part.groups.borrow().iter().for_each(|&(group, sent_under)| self.note_group(group, sent_under));
        part.routes.borrow().iter().for_each(|(route, sent_under)| self.note_route(route, *sent_under));
    }

    pub(super) async fn may_be_lost(&self, worker: &Routing) -> Result<bool, Cause> {
        let incarnations = worker.group_incarnations();
        if self.groups.borrow().iter().any(|&(group, since)| incarnations.has_successor_since(group, since)) {
            return Ok(true);
        }
        let routes = self.routes.borrow().clone();
        for (route, since) in routes {
            if since == incarnations.mark() {
                continue;
            }
            for group in worker.load_groups().await? {
                if incarnations.has_successor_since(group.id, since)
                    && lost_other_ranges(worker, &group, route.entry()).await?
                {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}

/// Whether the group's latest loss took ranges of the collection, and not just those that it has in this entry.
async fn lost_other_ranges(worker: &Routing, group: &GroupEntry, entry: &CollectionEntry) -> Result<bool, Cause> {
    let id = LostRanges::record_id(group.id, group.losses, entry.id);
    let records = worker.read_catalog(Counters, rawdoc! { "_id": id }).await?;
    let owned = LostRanges::of(&entry.layout, group.id)?.map(|ranges| ranges.to_document());
    let lost = records.iter().flat_map(|it| ["before", "after"].map(|name| trusted(it).get_document(name)));
    Ok(lost.flatten().any(|lost| owned.as_ref().is_none_or(|owned| field(owned, "ranges") != field(lost, "ranges"))))
}
