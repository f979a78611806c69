//! Requests to the groups that the directory lists, with what an `Install` must carry of the cache.

use waybill_protocol::request::Decide;
use waybill_protocol::{Ask, ClusterRequest, DefinitionRequest, GroupId, Request};

use super::Routing;
use crate::runtime::{Call, Calls, Watch};

impl Routing {
    pub(crate) fn call<Q: Ask>(&self, group: GroupId, request: Q, watch: Option<Watch>) -> Call<'_, Q> {
        let mut request = request.into();
        self.complete(group, &mut request);
        self.send(group, request, watch)
    }

    /// On a busy link the reply rides on other traffic. So does the decision, unless it `is_awaited`, or the primary says so.
    pub(crate) fn call_to_decide(&self, group: GroupId, decide: Decide, is_awaited: bool) -> Call<'_, Decide> {
        match self.takes_riders(group) {
            true => self.send_riding_decision(group, decide, is_awaited),
            false => self.call(group, decide, None),
        }
    }

    pub(crate) fn takes_riders(&self, group: GroupId) -> bool {
        self.is_link_busy(group)
    }

    fn complete(&self, group: GroupId, request: &mut Request) {
        if !self.knows(group) {
            self.dial_new_groups();
        }
        if matches!(
            request,
            Request::Definition(DefinitionRequest::Install(_)) | Request::Cluster(ClusterRequest::WriteOff(_))
        ) {
            self.note_listing(group, self.process().group_incarnations.of(group));
        }
        if let Request::Definition(DefinitionRequest::Install(install)) = request {
            install.floor = self.floor();
            if let Some(copy) = &mut install.copy {
                let is_known = self.process().routes.has(&install.collection.namespace, install.collection.id);
                (copy.restored_batches, copy.sent_at) = (is_known.then(|| self.restored_batches()), install.floor);
                copy.known_in = self.process().routes.known_in(&install.collection.namespace, install.collection.id);
            }
        }
    }

    pub(crate) fn call_each<Q: Ask>(&self, groups: &[GroupId], request: impl Fn(GroupId) -> Q) -> Calls<'_, Q> {
        groups.iter().map(|&group| (group, self.call(group, request(group), None))).collect()
    }
}
