//! Sends a read or a write by a route, and brings the group or the route up to date if they disagree.
//!
//! A request and its answer are boxed here. An `async fn` keeps each argument twice, and every command in flight holds these futures.

use std::sync::Arc;

use futures::FutureExt;
use waybill_catalog::{CollectionEntry, Route};
use waybill_document::Code;
use waybill_protocol::{
    Ask, BackupRead, DefinitionRequest, Entries, Failure, GlobalRequest, GroupId, ListKeys, Lookup, Page, Post, Read,
    ReadTime, Reply, Request, Rule, SealIndex, Term, Write, WriteScope, Written,
};

use super::Operation;
use super::admit::hotspot_of;
use super::loss_guard::Dispatch;
use crate::error::{Cause, Fault, unexpected_reply};
use crate::routing::{Repair, WayOut};
use crate::runtime::{Answer, Call, Question, in_box, rarely, reply_to};

impl Operation {
    pub(crate) fn ask_read(
        &self,
        route: &Arc<Route>,
        group: GroupId,
        read: Read,
    ) -> impl Future<Output = Result<Page, Fault>> {
        self.send_read(route, group, read.time.is_fresh(), Box::new(read.into()))
    }

    async fn send_read(
        &self,
        route: &Arc<Route>,
        group: GroupId,
        is_fresh: bool,
        read: Box<Request>,
    ) -> Result<Page, Fault> {
        let mut page = match is_fresh.then(|| self.worker.ask_secondary_beside_read(group)).flatten() {
            Some(question) => in_box(|| self.read_and_confirm(route, group, read, question)).await?,
            None => parts_of::<Read>(*self.answer_to(route, group, read).await?)?.1,
        };
        if self.worker.may_be_successor_since(group, route.entry().id, page.time) {
            rarely(|| self.worker.check_listed_at(group, page.time)).await?;
        }
        // A successor has seen none of the changes from before its time, and only the page's own has been checked.
        if self.worker.may_be_successor_since(group, route.entry().id, page.unchanged_since) {
            let listed_by = self.worker.group_incarnations().mark().time();
            page.unchanged_since = page.time.min(listed_by);
        }
        Ok(page)
    }

    /// The `question` was put after the read began. If its answer does not confirm the primary, that reads again and confirms itself.
    async fn read_and_confirm(
        &self,
        route: &Arc<Route>,
        group: GroupId,
        request: Box<Request>,
        mut question: Question<'_>,
    ) -> Result<Page, Fault> {
        let Request::Read(read) = *request else { unreachable!("only a read is confirmed") };
        if !question.is_heeded() {
            let (_, page) = self.ask(route, group, read).await?;
            question.note_confirmed(page.configuration);
            return Ok(page);
        }
        let (_, page) = self.ask(route, group, Read { reader_confirms: true, ..read.clone() }).await?;
        if !Rule::ConfirmPages.holds() || question.confirms(page.configuration).await {
            return Ok(page);
        }
        Ok(self.ask(route, group, read).await?.1)
    }

    /// `None` if the primary must be asked. That has checked the read's time, in the same incarnation of the group.
    pub(crate) async fn ask_secondary_to_read(
        &self,
        route: &Arc<Route>,
        group: GroupId,
        request: BackupRead,
    ) -> Result<Option<Page>, Cause> {
        let Some((page, effort)) = self.worker.ask_secondary_for_page(group, request).await? else { return Ok(None) };
        if let Some(cost) = &self.cost {
            cost.note_request(group);
            cost.note_work(route, effort, page.matched);
        }
        Ok(Some(page))
    }

    /// The request comes back too, in case some of its statements must be sent again.
    pub(crate) fn ask_write(
        &self,
        route: &Arc<Route>,
        group: GroupId,
        write: Write,
    ) -> impl Future<Output = Result<(Write, Written), Fault>> {
        self.send_write(route, group, Box::new(write.into()))
    }

    async fn send_write(
        &self,
        route: &Arc<Route>,
        group: GroupId,
        write: Box<Request>,
    ) -> Result<(Write, Written), Fault> {
        let (Request::Write(mut write), written) = parts_of::<Write>(*self.answer_to(route, group, write).await?)?
        else {
            unreachable!("a request comes back as the kind that it was sent as")
        };
        self.note_write_claimed(&mut write.scope);
        if let WriteScope::Transaction { snapshot, .. } = write.scope {
            let time = written.refreshed_to.unwrap_or(snapshot);
            // A first statement that names no time has been shown nothing yet, and so may as well have come after the loss.
            if self.worker.may_be_successor_since(group, route.entry().id, time)
                && !self.is_snapshot_unused()
                && Rule::CheckWritesSnapshot.holds()
            {
                rarely(|| self.worker.check_listed_at(group, time)).await?;
            }
            self.check_epoch(time)?;
        }
        Ok((write, written))
    }

    /// `None` if the index shard cannot say.
    pub(crate) async fn ask_index_shard(
        &self,
        route: &Arc<Route>,
        index_shard: GroupId,
        lookup: Lookup,
    ) -> Result<Option<Entries>, Fault> {
        let (entries, is_whole) = self.ask_keeper_of_entries(route, index_shard, lookup).await?;
        Ok(entries.filter(|_| is_whole))
    }

    /// With the reply, whether the index shard is sure to have had all of its entries.
    pub(crate) async fn ask_keeper_of_entries<Q: Ask>(
        &self,
        route: &Arc<Route>,
        index_shard: GroupId,
        request: Q,
    ) -> Result<(Q::Reply, bool), Fault> {
        // A successor has none of its predecessor's entries, and is sure to know that only once it has joined.
        let group_incarnations = self.worker.group_incarnations();
        let (successors, is_joining) =
            (group_incarnations.mark(), group_incarnations.is_joining_successor(index_shard));
        let (_, reply) = self.ask(route, index_shard, request).await?;
        Ok((reply, !is_joining && group_incarnations.mark() == successors))
    }

    pub(crate) async fn ask<Q: Ask>(
        &self,
        route: &Arc<Route>,
        group: GroupId,
        request: Q,
    ) -> Result<(Request, Q::Reply), Fault> {
        Ok(parts_of::<Q>(*self.answer_to(route, group, Box::new(request.into())).await?)?)
    }

    /// The answer has a reply, and no failure.
    async fn answer_to(&self, route: &Arc<Route>, group: GroupId, request: Box<Request>) -> Result<Box<Answer>, Fault> {
        let answer = self.call_by(route, group, request).await?;
        if answer.result.is_ok() { Ok(answer) } else { rarely(|| self.ask_again(route.clone(), group, answer)).await }
    }

    async fn ask_again(
        &self,
        mut route: Arc<Route>,
        group: GroupId,
        mut answer: Box<Answer>,
    ) -> Result<Box<Answer>, Fault> {
        while answer.result.is_err() {
            let Answer { mut request, mut result, .. } = *answer;
            if self.has_left(group, &request, &result) && route.entry().involves(group) {
                let (worker, stale) = (&self.worker, route.entry());
                let is_out_already =
                    async || worker.route_from_groups(&stale.namespace, Some(stale), None).await.map(drop);
                worker.with_stand_in(worker.take_out_of(group, &stale.namespace), is_out_already).await?;
                result = Err(Failure::StaleRouting);
            }
            if matches!(result, Err(Failure::UnknownCollection))
                && self.is_stale_unbeknown(group, route.entry()).await?
            {
                result = Err(Failure::StaleRouting);
            }
            match result {
                Ok(_) => unreachable!("the request has failed"),
                Err(Failure::UnknownCollection) => {
                    self.call(group, route.entry().install()).await?;
                }
                Err(Failure::StaleRouting) => {
                    // A removed group may still serve reads, but not one that takes locks. No later route would help.
                    let takes_locks =
                        matches!(request, Request::Write(Write { scope: WriteScope::Transaction { .. }, .. }));
                    let is_gone =
                        self.worker.is_gone(group) || takes_locks && self.worker.directory().is_removed(group);
                    if is_gone && !route.groups().contains(&group) {
                        let message = "the group that held the documents of that time has been removed";
                        return Err(Cause::new(Code::SnapshotUnavailable, message).into());
                    }
                    let later = self.worker.route_after(&route).await?;
                    route = later.filter(|later| self.may_follow(&request, &route, later)).ok_or(Fault::Moved)?;
                    if let Request::Read(Read { collection, .. })
                    | Request::Write(Write { collection, .. })
                    | Request::Global(GlobalRequest::Post(Post { collection, .. }))
                    | Request::Global(GlobalRequest::SealIndex(SealIndex { collection, .. }))
                    | Request::Global(GlobalRequest::ListKeys(ListKeys { collection, .. })) = &mut request
                    {
                        *collection = route.reference(group);
                    }
                }
                Err(Failure::Unclaimed) => {
                    let Request::Write(Write { scope: scope @ WriteScope::Claiming { .. }, .. }) = &mut request else {
                        return Err(unexpected_reply().into());
                    };
                    self.settle_write_claim().await?;
                    self.note_write_claimed(scope);
                }
                Err(Failure::Error(cause))
                    if self.outlasts_overload && cause.code == Code::IngressRequestRateLimitExceeded => {}
                Err(failure) => return Err(failure.into_error().unwrap_or_else(unexpected_reply).into()),
            }
            answer = self.call_by(&route, group, Box::new(request)).await?;
        }
        Ok(answer)
    }

    /// A group that was vouched for may have forgotten a collection's whole life, and would take its definition for a new one.
    async fn is_stale_unbeknown(&self, group: GroupId, entry: &CollectionEntry) -> Result<bool, Cause> {
        let may_have_forgotten = !entry.id.is_system() && self.worker.term(group).was_vouched_since(Term(0));
        Ok(may_have_forgotten && !Box::pin(self.worker.confirm_route(entry)).await?)
    }

    /// Whether the request failed because the group has closed, or has been removed.
    fn has_left(&self, group: GroupId, request: &Request, result: &Result<Reply, Failure>) -> bool {
        match result {
            Err(Failure::Closed) => matches!(
                request,
                Request::Read(_) | Request::Global(GlobalRequest::PostGains(_) | GlobalRequest::CheckKeys(_))
            ),
            Err(Failure::StaleRouting) => self.worker.directory().is_removed(group),
            _ => false,
        }
    }

    /// Sends the request again if the group is replaced meanwhile.
    async fn call_by(
        &self,
        route: &Arc<Route>,
        group: GroupId,
        mut request: Box<Request>,
    ) -> Result<Box<Answer>, Cause> {
        let suspect = self.transaction().and_then(|transaction| Some((transaction, hotspot_of(group, &request)?)));
        suspect.inspect(|(transaction, hotspot)| transaction.suspect(*hotspot, false));
        self.place().inspect(|place| place.note_group(group));
        let (guard, way_out) = (&self.loss_guard, WayOut::of(&request));
        let dispatch = Dispatch::new(self, route, group, &request);
        guard.before_first_send(dispatch).await?;
        loop {
            let Some(sent_under) = guard.before_send(dispatch).await? else {
                let (resends, effort) = Default::default();
                let result = Err(Failure::StaleRouting);
                return Ok(Box::new(Answer { request: *request, result, was_sent: false, resends, effort }));
            };
            self.cost.iter().for_each(|cost| cost.note_request(group));
            let mut call = self.call(group, *request);
            let mut answer = match call.unless_held_up().map(|answer| answer.map(Box::new)).await {
                Some(answer) => answer,
                None => {
                    suspect.inspect(|(transaction, hotspot)| transaction.suspect(*hotspot, true));
                    self.place().inspect(|place| place.stand_aside());
                    Box::new(rarely(|| self.worker.await_unless_overtaken(call, route, group, way_out)).await)
                }
            };
            self.place().inspect(|place| place.note_word());
            self.cost.iter().for_each(|cost| cost.note_answer(route, &answer));
            if !matches!(answer.result, Err(Failure::Replaced)) {
                guard.after_reply(dispatch, sent_under, &mut answer).await?;
                return Ok(answer);
            }
            *request = answer.request;
        }
    }

    /// Whether a request that was planned by one route is right for a later one.
    fn may_follow(&self, request: &Request, route: &Route, later: &Route) -> bool {
        let is_same_collection = later.entry().id == route.entry().id;
        match request {
            Request::Global(GlobalRequest::Post(_)) => is_same_collection,
            // Its generation may be retiring.
            Request::Global(GlobalRequest::Lookup(_)) => false,
            // A clearing goes by one route.
            Request::Global(GlobalRequest::PostGains(_) | GlobalRequest::CheckKeys(_)) => false,
            // The index may have been dropped, or another router may have ended its build.
            Request::Global(GlobalRequest::ListKeys(ListKeys { index, .. })) => {
                later.places_like(route) && later.spanning_index(*index).is_some()
            }
            // The other groups' tallies are by the first route.
            Request::Definition(DefinitionRequest::TallyNow(_)) => false,
            _ if self.needs_same_definition => false,
            // A scan's groups have all answered at its time, so any later move is later than that too.
            Request::Read(Read { resume: Some(_), time: ReadTime::At(time), .. }) => {
                later.places_like(route) || is_same_collection && later.entry().placed_at <= *time
            }
            // A transaction judges by the first route whether a lock can stand for the reply, and which writes may share a round.
            _ => {
                let spans_alike = || later.spanning_indexes().iter().all(|it| route.spanning_index(it.id).is_some());
                later.places_like(route) && (self.transaction().is_none() || route.names_like(later) && spans_alike())
            }
        }
    }

    fn call<Q: Ask>(&self, group: GroupId, request: Q) -> Call<'_, Q> {
        let watch = self.transaction().map_or_else(|| self.watch.clone(), |transaction| transaction.watch(group));
        self.worker.call(group, request, watch)
    }
}

fn parts_of<Q: Ask>(Answer { request, result, .. }: Answer) -> Result<(Request, Q::Reply), Cause> {
    Ok((request, reply_to::<Q>(result.map_err(|_| unexpected_reply())?)?))
}
