//! Finding one document by an indexed value, without its shard key and without asking every group.
//!
//! Routers report where they put or found each value. One group, chosen by the value's hash, remembers that *location hint*.
//! A read that wants any one match asks it, and then reads in the group that it names.
//!
//! Invariant: no answer rests on a location hint. The document comes from an ordinary fresh read of a group that the route
//! names, and any match is a right answer to a query with a limit of one and no sort. If that group has none, every
//! group is asked as usual. So a location hint that is lost, stale or wrong, after an election or a move, costs only time.
//! Transactions and snapshots do not use them, since a repeated read there should give the same match.

use std::pin::pin;
use std::time::Duration;

use bson::RawDocument;
use waybill_catalog::Route;
use waybill_document::{Filter, trusted};
use waybill_protocol::{GroupId, LocationHint, LocationHintKey, request};

use super::Reads;
use super::scan::ScanPlan;
use crate::operation::{Operation, Scope};

/// A read must not wait out the election of a group that has only a guess to offer.
const INDEX_SHARD_PATIENCE: Duration = Duration::from_millis(50);

impl Operation {
    /// If the plan is such a lookup, and there are enough `targets` to be worth another round trip.
    pub(super) fn lookup_key(&self, route: &Route, plan: &ScanPlan, targets: usize) -> Option<LocationHintKey> {
        let wants_any_one = plan.limit == Some(1) && plan.query.sort.is_none() && matches!(self.scope, Scope::Plain);
        if !wants_any_one || targets < self.worker.config().location_hints_from_groups {
            return None;
        }
        route.lookup_fields().key_in(&Filter::parse(trusted(&plan.query.filter)).ok()?)
    }
}

impl Reads {
    pub(super) async fn whereabouts(&self, route: &Route, key: LocationHintKey) -> Option<GroupId> {
        let (index_shard, now) = (route.index_shard_of(key), self.now().instant);
        // Not merely silent: that would turn one group's brief stall into reads of every group.
        self.serving_term(index_shard)?;
        let asked = pin!(self.call(index_shard, request::Whereabouts(key), None));
        self.until(now + INDEX_SHARD_PATIENCE, asked).await?.ok()?
    }

    pub(super) fn report_location_hint(&self, route: &Route, key: LocationHintKey, group: GroupId) {
        self.tell_location_hint(route.index_shard_of(key), LocationHint { key, group });
    }

    /// As it is sent, since nothing is harmed if it then fails.
    pub(crate) fn report_insert(&self, route: &Route, document: &RawDocument, group: GroupId) {
        if route.groups().len() >= self.config().location_hints_from_groups {
            route.lookup_fields().keys_of(document).for_each(|key| self.report_location_hint(route, key, group));
        }
    }
}
