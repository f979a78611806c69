//! Delivers each request to its group's primary, again and again, until it is answered or nobody waits for it.
//!
//! A request has no timer of its own. One sweep over all that are in flight runs when the earliest needs attention,
//! and at most once in `SWEEP_GAP`. A request waits as long as its primary answers pings, since it may be queued for a
//! lock, and for `election_wait` when none does, unless this router is cut off and another may do better.
//!
//! The exception is a request that its primary has named as a suspect, which never goes to a later primary.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::task::{Poll, Waker};
use std::time::Duration;

use rustc_hash::FxHashMap;
use waybill_catalog::{GroupEntry, Groups};
use waybill_document::Code;
use waybill_protocol::{
    Attempt, ClusterRequest, CollectionId, CommitRequest, DefinitionRequest, Failure, GroupId, GroupIncarnation,
    Identity, Instant, LARGE_MESSAGE_BYTES, LocationHint, MemberId, Reply, Request, RequestId, RouterId, RouterMessage,
    Stall, Term, Timestamp, Write, WriteScope, check_size, encode, encoded_size, replaced_meanwhile,
};

use super::flights::Flights;
use super::group::{Group, Introduction};
use super::inspections::Reach;
use super::removed::{StandIn, stand_in};
use crate::commit::RECEIPT_MAY_BE_LOST;
use crate::error::Cause;

const SWEEP_GAP: Duration = Duration::from_millis(5);
/// With thousands in flight the gap widens, or sweeping a backlog would take the time that is needed to drain it.
const SWEEP_GAP_PER_FLIGHT: Duration = Duration::from_micros(15);
/// Complaints of a silent primary must still come often enough to count.
const SWEEP_GAP_MAX: Duration = Duration::from_millis(40);
/// Links lose messages only when they break, which is noticed. So this is a last resort, and doubles each time.
const RESEND_AFTER: Duration = Duration::from_secs(1);
const RESEND_AFTER_MAX: Duration = Duration::from_secs(4);
/// A large request is given longer, or its copies could fill a slow link.
const RESEND_AFTER_PER_MIB: Duration = Duration::from_millis(250);
const BACKLOG_AT_ONCE: u32 = 64;
const BACKLOG_SPACING: Duration = Duration::from_micros(600);
const BACKLOG_TIME_MAX: Duration = Duration::from_secs(2);
/// Outlasts the backlog of a primary that was only paused.
const CONGESTION_WAIT: Duration = Duration::from_secs(2);
/// A request that nobody waits for may be all that frees a transaction's locks before they lapse by themselves.
const DETACHED_WAIT: Duration = Duration::from_secs(60);
const OVERLOAD_PAUSES: RangeInclusive<Duration> = SWEEP_GAP..=Duration::from_millis(200);
/// A congested group is a second behind, and turning away frequent copies could take all of its thread.
const CONGESTION_PAUSES: RangeInclusive<Duration> = Duration::from_millis(250)..=Duration::from_secs(1);
/// A group says when a write is queued for a lock, and while it is getting on with a long batch. This is for all other waits.
const STALLED_AFTER: Duration = Duration::from_millis(50);
/// No turn is this long, since it would depose its primary.
const PATIENCE: Duration = Duration::from_secs(1);
const STALL_REPEAT: Duration = Duration::from_millis(100);
/// After this long, a stall that has not changed is repeated only this often.
const LONG_STALL: Duration = Duration::from_secs(1);
/// Requests fail this long after the router is cut off. By then drivers have heard, and retry them elsewhere.
const CUT_OFF_WAIT: Duration = Duration::from_millis(400);
/// Seven bytes on a link.
const FIRST_ID_BITS: u32 = 48;
const UNSENT_LOCATION_HINTS_MAX: usize = 10_000;

/// A removed group that has had no primary for this long has been stopped.
const REMOVED_SILENCE_MAX: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NodeId {
    pub group: GroupId,
    pub member: MemberId,
}

#[derive(Debug)]
pub enum Effect<'a> {
    /// Keep a link open to each of these from now on, dialling again whenever one fails, and report each with
    /// `handle_link_up` and `handle_link_down`. `addresses[0]` is `MemberId(1)`. It comes again when an address
    /// changes: that member's link is to be closed and dialled afresh, and the others left alone.
    Dial { group: GroupId, addresses: &'a [String] },
    /// The group has been removed: close its links, and dial it no more.
    HangUp { group: GroupId, members: usize },
    /// Only ever for a link that is up. It may be lost.
    Send { to: NodeId, message: &'a RouterMessage },
}

/// The request comes back with its result, so that one which must be changed and sent again was never copied.
pub(crate) struct Answer<R = Reply> {
    pub(crate) request: Request,
    pub(crate) result: Result<R, Failure>,
    /// Some copy has left this router.
    pub(crate) was_sent: bool,
}

/// The groups to tell if a request is slow, because its transaction holds locks in them.
#[derive(Clone)]
pub(crate) struct Watch {
    pub(crate) attempt: Attempt,
    pub(crate) groups: Groups,
    /// Mere silence is not reported until it has lasted for `PATIENCE`, or pings have failed. It may be the request's own
    /// work that keeps the group silent, and that would cost every rerun its locks.
    pub(crate) is_patient: bool,
}

pub(crate) struct Links {
    router: RouterId,
    election_wait: Duration,
    oldest_snapshot: Option<Timestamp>,
    reads_users: bool,
    groups: FxHashMap<GroupId, Group>,
    removed: BTreeSet<GroupId>,
    flights: Flights,
    last_id: RequestId,
    sweep_due: Option<Instant>,
    /// No sweep runs before this.
    rested_at: Instant,
    /// Since when it has been in touch with no group at all.
    cut_off_since: Option<Instant>,
    outbox: Vec<Outgoing>,
    /// Requests that their links had no room for.
    held_back: BTreeSet<RequestId>,
}

pub(super) struct Flight {
    pub(super) group: GroupId,
    pub(super) message: RouterMessage,
    bytes: usize,
    waiter: Waiter,
    started: Instant,
    /// Then, or when its group last said that it was getting on.
    moved_at: Instant,
    resend_due: Instant,
    resend_after: Duration,
    watch: Option<Watch>,
    stall_due: Instant,
    /// What the watching groups were last told.
    stall: Stall,
    reported_at: Instant,
    /// Why it is known to be waiting: for a lock, for its place in a backlog, or for a handover.
    queued: Stall,
    /// Its group has lacked a primary, and its waiter has been woken to hear of that.
    has_met_outage: bool,
    /// Some copy has left this router.
    was_sent: bool,
}

enum Waiter {
    Waiting(Option<Waker>),
    Answered(Result<Reply, Failure>),
    /// The request matters, but its answer does not.
    Nobody,
}

enum Outgoing {
    Dial(GroupId),
    HangUp(GroupId, usize),
    /// To whoever is primary when the outbox is drained.
    Request(RequestId),
    ToPrimary(GroupId, RouterMessage),
    Ping(NodeId),
    /// Through that node, to that member of its group.
    RelayedPing(NodeId, MemberId),
    ToMember(NodeId, RouterMessage),
}

impl Links {
    /// A suspect is named to every thread of every router, so each numbers its requests from a `random` place.
    pub(crate) fn new(router: RouterId, election_wait: Duration, random: u64) -> Self {
        Self {
            router,
            election_wait,
            oldest_snapshot: None,
            reads_users: false,
            groups: FxHashMap::default(),
            removed: BTreeSet::new(),
            flights: Flights::default(),
            last_id: RequestId(random >> (u64::BITS - FIRST_ID_BITS)),
            sweep_due: None,
            rested_at: Instant::default(),
            cut_off_since: None,
            outbox: Vec::new(),
            held_back: BTreeSet::new(),
        }
    }

    pub(crate) fn add_group(&mut self, now: Instant, id: GroupId, addresses: &[String]) {
        match self.groups.get_mut(&id) {
            Some(group) if group.addresses == addresses => return,
            // The other members' links stay up, and so do the transactions that are open on them.
            Some(group) => group.move_to(addresses),
            None => drop(self.groups.insert(id, Group::new(now, addresses))),
        }
        self.outbox.push(Outgoing::Dial(id));
    }

    /// Called again and again, it also notices when the group's nodes have been stopped.
    pub(crate) fn remove_group(&mut self, now: Instant, id: GroupId) {
        let silent_since = self.groups.get(&id).and_then(|group| group.troubled_since);
        let stopped =
            silent_since.filter(|&since| now - since >= REMOVED_SILENCE_MAX).and_then(|_| self.groups.remove(&id));
        self.outbox.extend(stopped.as_ref().map(|group| Outgoing::HangUp(id, group.addresses.len())));
        if self.removed.insert(id) || stopped.is_some() {
            for request in self.flights.unanswered_by(id) {
                self.redirect(request);
            }
        }
    }

    /// Removed, and not answering reads either.
    pub(crate) fn is_gone(&self, group: GroupId) -> bool {
        self.removed.contains(&group) && !self.groups.contains_key(&group)
    }

    fn redirect(&mut self, id: RequestId) {
        let Some(Flight { group, message: RouterMessage::Request { request, .. }, .. }) = self.flights.get_mut(id)
        else {
            return;
        };
        match stand_in(*group, request, self.groups.contains_key(group)) {
            StandIn::Itself => {}
            StandIn::Catalog(poll) => {
                self.flights.readdress(id, GroupId::CATALOG, poll);
                self.outbox.push(Outgoing::Request(id));
            }
            StandIn::Answer(result) => self.answer(id, result),
        }
    }

    pub(crate) fn knows(&self, group: GroupId) -> bool {
        self.groups.contains_key(&group) || self.removed.contains(&group)
    }

    /// The latest in which a primary has been heard from.
    pub(crate) fn term(&self, group: GroupId) -> Term {
        self.groups.get(&group).map(|group| group.term).unwrap_or_default()
    }

    /// The term of the group's primary, if one is answering.
    pub(crate) fn serving_term(&self, group: GroupId) -> Option<Term> {
        self.groups.get(&group).filter(|group| group.troubled_since.is_none()).map(|group| group.term)
    }

    pub(crate) fn is_silent(&self, now: Instant, group: GroupId) -> bool {
        self.groups.get(&group).is_none_or(|group| group.is_silent(now))
    }

    pub(crate) fn is_troubled(&self, group: GroupId) -> bool {
        self.groups.get(&group).is_some_and(|group| group.troubled_since.is_some()) && !self.removed.contains(&group)
    }

    pub(crate) fn troubled_for(&self, now: Instant, group: GroupId) -> Duration {
        self.groups.get(&group).and_then(|group| group.troubled_since).map_or(Duration::ZERO, |since| now - since)
    }

    pub(crate) fn any_troubled(&self) -> bool {
        self.groups.iter().any(|(id, group)| group.troubled_since.is_some() && !self.removed.contains(id))
    }

    pub(crate) fn is_cut_off(&self) -> bool {
        self.cut_off_since.is_some()
    }

    pub(crate) fn reach(&self) -> Reach {
        let listed = || self.groups.iter().filter(|(id, _)| !self.removed.contains(id));
        let troubled = listed().filter(|(_, group)| group.troubled_since.is_some());
        Reach {
            groups: listed().count(),
            groups_without_primary: troubled.count(),
            groups_relayed: listed().filter(|(_, group)| group.detour.via().is_some()).count(),
            is_cut_off: self.is_cut_off(),
        }
    }

    /// With their addresses, in order.
    pub(crate) fn members(&self) -> BTreeMap<NodeId, String> {
        let members =
            self.groups.iter().filter(|(group, _)| !self.removed.contains(group)).flat_map(|(&group, known)| {
                (1..).map(move |member| NodeId { group, member: MemberId(member) }).zip(known.addresses.iter().cloned())
            });
        members.collect()
    }

    /// Whether there is a link to ask on.
    pub(crate) fn inspect(&mut self, node: NodeId, id: RequestId) -> bool {
        self.outbox.push(Outgoing::ToMember(node, RouterMessage::Inspect { id }));
        self.groups.get(&node.group).is_some_and(|group| group.is_up(node.member))
    }

    pub(crate) fn tell(&mut self, group: GroupId, message: RouterMessage) {
        self.outbox.push(Outgoing::ToPrimary(group, message));
    }

    /// Sent with the next ping at the latest, which is well before the group would report the attempt in doubt.
    pub(crate) fn forget(&mut self, group: GroupId, attempt: Attempt) {
        self.groups.get_mut(&group).into_iter().for_each(|group| group.finished.push(attempt));
    }

    pub(crate) fn report_location_hint(&mut self, index_shard: GroupId, location_hint: LocationHint) {
        if let Some(group) =
            self.groups.get_mut(&index_shard).filter(|it| it.location_hints.len() < UNSENT_LOCATION_HINTS_MAX)
        {
            group.location_hints.push(location_hint);
        }
    }

    pub(super) fn send(&mut self, now: Instant, group: GroupId, request: Request, watch: Option<Watch>) -> RequestId {
        let silent_at = self.groups.get_mut(&group).map_or(now, |group| group.handle_request(now));
        if let Some(due) = self.groups.get(&group).and_then(Group::complaint_due) {
            self.sweep_by(due.max(now + SWEEP_GAP));
        }
        self.last_id.0 += 1;
        let id = self.last_id;
        let bytes = encoded_size(&request);
        let flight = Flight {
            group,
            message: RouterMessage::Request { id, request },
            bytes,
            waiter: Waiter::Waiting(None),
            started: now,
            moved_at: now,
            resend_due: now + RESEND_AFTER,
            resend_after: RESEND_AFTER,
            watch,
            stall_due: silent_at.clamp(now + SWEEP_GAP, now + STALLED_AFTER),
            stall: Stall::Running,
            reported_at: now,
            queued: Stall::Running,
            has_met_outage: false,
            was_sent: false,
        };
        self.sweep_by(flight.due());
        self.flights.insert(id, flight);
        self.outbox.push(Outgoing::Request(id));
        if let Err(cause) = check_size(bytes) {
            self.answer(id, Err(cause.into()));
        } else if self.removed.contains(&group) {
            self.redirect(id);
        }
        id
    }

    pub(super) fn poll(&mut self, id: RequestId, waker: &Waker) -> Poll<Answer> {
        if let Some(Flight { waiter: Waiter::Waiting(waiting), .. }) = self.flights.get_mut(id) {
            *waiting = Some(waker.clone());
            return Poll::Pending;
        }
        match self.flights.remove(id) {
            Some(Flight {
                waiter: Waiter::Answered(result),
                message: RouterMessage::Request { request, .. },
                was_sent,
                ..
            }) => Poll::Ready(Answer { request, result, was_sent }),
            _ => unreachable!("request {id} was polled after it ended"),
        }
    }

    pub(super) fn has_met_outage(&self, id: RequestId) -> bool {
        self.flights.get(id).is_some_and(|flight| flight.has_met_outage)
    }

    /// Keeps sending the request, though nobody waits for its answer.
    pub(super) fn detach(&mut self, id: RequestId) {
        match self.flights.get_mut(id) {
            Some(Flight { waiter: waiter @ Waiter::Waiting(_), .. }) => *waiter = Waiter::Nobody,
            _ => drop(self.flights.remove(id)),
        }
    }

    pub(super) fn cancel(&mut self, id: RequestId) {
        if let Some(flight @ Flight { waiter: Waiter::Waiting(_), .. }) = self.flights.remove(id)
            && flight.is_statement()
        {
            self.tell(flight.group, RouterMessage::Cancel { id });
        }
    }

    pub(crate) fn handle_link(&mut self, now: Instant, node: NodeId, up: bool) {
        if let Some(group) = self.groups.get_mut(&node.group) {
            group.handle_link(now, node.member, up);
            self.outbox.push(Outgoing::Ping(node));
        }
    }

    pub(crate) fn handle_busy(&mut self, from: NodeId) {
        self.groups.get_mut(&from.group).into_iter().for_each(|group| group.handle_busy(from.member));
    }

    pub(crate) fn handle_relay_fullness(&mut self, now: Instant, from: NodeId, is_full: bool) {
        self.groups.get_mut(&from.group).into_iter().for_each(|it| it.detour.note_fullness(now, from.member, is_full));
    }

    pub(crate) fn handle_introduction(&mut self, now: Instant, from: NodeId, via: Option<MemberId>, new: Introduction) {
        let Some(group) = self.groups.get_mut(&from.group) else { return };
        if new.is_foreign && group.introduction(from.member).is_none_or(|old| !old.is_foreign) && via.is_none() {
            let (group, member) = (GroupEntry::name_of(from.group), from.member.0);
            tracing::warn!(group, member, "that node is another cluster's, or its group has been formed again");
        }
        group.handle_introduction(now, from.member, via, new);
    }

    /// Comes before a node is believed. A lost group's successor cannot tell a stale definition or route, nor at first an ID
    /// that was called aborted. So nothing that rests on those goes on to it, if it was meant for its predecessor.
    pub(crate) fn note_listing(&mut self, group: GroupId, group_incarnation: Option<GroupIncarnation>) {
        let before =
            self.groups.get_mut(&group).and_then(|group| std::mem::replace(&mut group.listed, group_incarnation));
        if before.is_none() || before == group_incarnation {
            return;
        }
        for id in self.flights.unanswered_by(group) {
            let Some(Flight { message: RouterMessage::Request { request, .. }, was_sent, .. }) = self.flights.get(id)
            else {
                continue;
            };
            let failure = match request {
                Request::Definition(DefinitionRequest::Install(install)) if !install.collection.dropped => {
                    Failure::Replaced
                }
                // Its document may have gone to another group since, under a new shard key and without its receipt.
                Request::Write(Write { scope: WriteScope::Alone { .. }, .. }) if *was_sent => {
                    Cause::new(Code::OutcomeUnknown, RECEIPT_MAY_BE_LOST).into()
                }
                Request::Write(_) | Request::Cluster(ClusterRequest::WriteOff(_)) => Failure::Replaced,
                // This is no outage, so the group is polled in its place.
                Request::Commit(CommitRequest::Prepare(_)) => {
                    Cause::new(Code::NoSuchTransaction, replaced_meanwhile().message).into()
                }
                _ => continue,
            };
            self.answer(id, Err(failure));
        }
    }

    /// The node on that link has said who it is, and is not foreign.
    pub(crate) fn is_trusted(&self, node: NodeId) -> bool {
        self.groups.get(&node.group).and_then(|group| group.introduction(node.member)).is_some_and(|it| !it.is_foreign)
    }

    /// What the node at each of the group's addresses says of itself, if it answers as that member.
    pub(crate) fn identities(&self, group: GroupId) -> Vec<Option<Identity>> {
        let introductions = self.groups.get(&group).into_iter().flat_map(|group| &group.introductions);
        introductions.map(|introduction| introduction.map(|it| it.identity)).collect()
    }

    pub(crate) fn is_usurped(&self, group: GroupId) -> bool {
        self.groups.get(&group).is_some_and(Group::is_usurped)
    }

    /// `via` is the member that relayed it, if any did.
    pub(crate) fn handle_leadership(
        &mut self,
        now: Instant,
        from: NodeId,
        via: Option<MemberId>,
        term: Term,
        primary: Option<MemberId>,
    ) {
        let Some(group) = self.groups.get_mut(&from.group) else { return };
        let has_changed = group.handle_leadership(now, from.member, via, term, primary);
        self.cut_off_since.take_if(|_| group.is_in_touch());
        if has_changed {
            self.fail_suspects(from.group);
            self.resend_backlog(now, from.group);
        }
    }

    pub(crate) fn handle_suspect(&mut self, from: NodeId, id: RequestId, term: Term) {
        self.flights.suspect(from.group, id, term);
        self.fail_suspects(from.group);
    }

    /// Those whose primary has been replaced.
    fn fail_suspects(&mut self, group: GroupId) {
        let Some(term) = self.groups.get(&group).map(|group| group.term) else { return };
        for id in self.flights.suspected_before(group, term) {
            let message = format!(
                "this request seems to have stopped the primary of group {}, and was not given to its successor; \
                 if it was a write outside a transaction, it may or may not have taken effect",
                GroupEntry::name_of(group)
            );
            self.answer(id, Err(Cause::new(Code::RequestStoppedPrimary, message).into()));
        }
    }

    /// In their first order, which is their order in queues for locks. Statements are spread out: all at once, they
    /// and the reruns that they cause would hold up this router's work for every other group.
    fn resend_backlog(&mut self, now: Instant, group: GroupId) {
        let backlog = self.flights.unanswered_by(group);
        let spacing = BACKLOG_SPACING.min(BACKLOG_TIME_MAX / backlog.len().max(1) as u32);
        for (place, id) in (0u32..).zip(backlog) {
            let Some(flight) = self.flights.get_mut(id) else { continue };
            flight.resend_after = RESEND_AFTER;
            if place > BACKLOG_AT_ONCE && flight.is_statement() {
                (flight.resend_due, flight.queued) = (now + spacing * (place - BACKLOG_AT_ONCE), Stall::Stranded);
            } else {
                flight.resend_due = now + RESEND_AFTER;
                self.outbox.push(Outgoing::Request(id));
            }
        }
        self.sweep_by(now + SWEEP_GAP);
    }

    pub(crate) fn handle_reply(&mut self, now: Instant, from: NodeId, id: RequestId, result: Result<Reply, Failure>) {
        if let Some(group) = self.groups.get_mut(&from.group) {
            group.handle_reply(from.member);
        }
        let Some(flight) = self.flights.get_mut(id).filter(|flight| flight.group == from.group) else { return };
        let (patience, pauses) = match result {
            Err(Failure::Congested) => (CONGESTION_WAIT, CONGESTION_PAUSES),
            _ => (self.election_wait, OVERLOAD_PAUSES),
        };
        match result {
            Err(Failure::Overloaded | Failure::Congested) if now - flight.started < patience => {
                flight.resend_due = now + (now - flight.started).clamp(*pauses.start(), *pauses.end());
                let due = flight.resend_due;
                // A primary that is handing over waits for its open transactions, and they may wait for this one.
                if matches!(result, Err(Failure::Overloaded)) && flight.is_unanswered() {
                    flight.queued = Stall::Stranded;
                    flight.report(Stall::Stranded, &mut self.outbox);
                }
                self.sweep_by(due);
            }
            Err(Failure::Overloaded | Failure::Congested) => {
                let message = format!("group {} is overloaded", GroupEntry::name_of(from.group));
                self.answer(id, Err(Cause::new(Code::IngressRequestRateLimitExceeded, message).into()));
            }
            result => self.answer(id, result),
        }
    }

    /// Whether the group has said that a write of a transaction of this age is waiting for a lock, or that some read of
    /// the collection is behind a transaction whose decision is overdue.
    pub(crate) fn is_holding_up(&self, group: GroupId, collection: CollectionId, of_age: Timestamp) -> bool {
        let mut flights = self.flights.unanswered_by(group).into_iter().filter_map(|id| self.flights.get(id));
        flights.any(|flight| match &flight.message {
            RouterMessage::Request { request: Request::Write(Write { scope, .. }), .. } => {
                flight.queued != Stall::Running
                    && matches!(scope, WriteScope::Transaction { age, .. } if *age == of_age)
            }
            RouterMessage::Request { request: Request::Read(read), .. } => {
                flight.queued == Stall::Stranded && read.collection.id == collection
            }
            _ => false,
        })
    }

    pub(crate) fn handle_queued(&mut self, now: Instant, from: NodeId, id: RequestId, stall: Stall) {
        if let Some(group) = self.groups.get_mut(&from.group) {
            group.handle_reply(from.member);
        }
        if let Some(flight) = self.flights.get_mut(id).filter(|flight| flight.is_unanswered()) {
            flight.queued = stall;
            if stall == Stall::Running {
                flight.moved_at = now;
            }
            if stall != Stall::Running || flight.stall != Stall::Running {
                flight.report(stall, &mut self.outbox);
            }
        }
    }

    /// Fails the write that the transaction is waiting on. That aborts it, and so releases it everywhere.
    pub(crate) fn handle_wound(&mut self, attempt: Attempt) {
        if let Some(id) = self.flights.first_write_of(attempt) {
            let message = "Write conflict: another transaction took a lock that this one held while it waited";
            self.answer(id, Err(Cause::new(Code::WriteConflict, message).into()));
        }
    }

    pub(crate) fn ping(&mut self, now: Instant, oldest_snapshot: Option<Timestamp>, reads_users: bool) {
        (self.oldest_snapshot, self.reads_users) = (oldest_snapshot, reads_users);
        for (&id, group) in &mut self.groups {
            self.outbox.extend(group.ping(now).map(|member| Outgoing::Ping(NodeId { group: id, member })));
            for (member, primary) in group.detour.ping(group.primary) {
                self.outbox.push(Outgoing::RelayedPing(NodeId { group: id, member }, primary));
            }
        }
        let is_cut_off = !self.groups.values().any(Group::is_in_touch);
        self.cut_off_since = is_cut_off.then(|| self.cut_off_since.unwrap_or(now));
        // To notice the requests that have waited too long for a primary.
        self.sweep_by(now);
    }

    pub(crate) fn poll_timeout(&self) -> Option<Instant> {
        self.sweep_due.filter(|_| !self.flights.is_empty()).map(|due| due.max(self.rested_at))
    }

    pub(super) fn handle_timeout(&mut self, now: Instant) {
        if now < self.rested_at || self.sweep_due.take_if(|due| *due <= now).is_none() {
            return;
        }
        self.rested_at = now + (SWEEP_GAP_PER_FLIGHT * self.flights.len() as u32).min(SWEEP_GAP_MAX);
        let mut expired = Vec::new();
        for (&id, flight) in self.flights.iter_mut().filter(|(_, flight)| flight.is_unanswered()) {
            let troubled_since = self.groups.get(&flight.group).map_or(Some(flight.started), |g| g.troubled_since);
            let is_detached = matches!(flight.waiter, Waiter::Nobody);
            let patience = if is_detached { self.election_wait.max(DETACHED_WAIT) } else { self.election_wait };
            let has_lasted =
                |since: Option<Instant>, span| since.is_some_and(|it| now - it.max(flight.started) >= span);
            if has_lasted(troubled_since, patience) || !is_detached && has_lasted(self.cut_off_since, CUT_OFF_WAIT) {
                expired.push((id, flight.group));
                continue;
            }
            if troubled_since.is_some()
                && !std::mem::replace(&mut flight.has_met_outage, true)
                && let Waiter::Waiting(Some(waker)) = &flight.waiter
            {
                waker.wake_by_ref();
            }
            if now >= flight.resend_due {
                flight.resend_after = (flight.resend_after * 2).min(RESEND_AFTER_MAX);
                flight.resend_due = now + flight.resend_after;
                self.outbox.push(Outgoing::Request(id));
            }
            if now >= flight.stall_due {
                let is_silent = self.groups.get(&flight.group).is_none_or(|group| group.is_silent(now));
                flight.review(now, is_silent, troubled_since.is_some(), &mut self.outbox);
            }
            let mut due = flight.due();
            if let Some(group) = self.groups.get_mut(&flight.group) {
                let (id, term) = (flight.group, group.term);
                let complaint =
                    |member| Outgoing::ToMember(NodeId { group: id, member }, RouterMessage::Unanswered { term });
                self.outbox.extend(group.complain(now).map(complaint));
                due = group.complaint_due().map_or(due, |complaint| complaint.min(due));
            }
            let due = due.max(now + SWEEP_GAP);
            self.sweep_due = Some(self.sweep_due.map_or(due, |earlier| earlier.min(due)));
        }
        for (id, group) in expired {
            let (name, wait) = (GroupEntry::name_of(group), self.election_wait);
            let cause = match self.cut_off_since {
                Some(_) => cut_off(),
                None if self.is_usurped(group) => Cause::new(Code::HostUnreachable, usurped(group)),
                None => Cause::new(Code::HostUnreachable, format!("group {name} has had no primary for {wait:?}")),
            };
            self.answer(id, Err(cause.into()));
        }
    }

    /// `wall` is for the pings.
    pub(crate) fn drain(
        &mut self,
        now: Instant,
        wall: Timestamp,
        has_room: impl Fn(NodeId, usize) -> bool,
        mut apply: impl FnMut(Effect<'_>),
    ) {
        // They go in their first order, and once each.
        let was_holding_back = !self.held_back.is_empty();
        if was_holding_back {
            self.outbox.retain(|outgoing| match outgoing {
                Outgoing::Request(id) => {
                    self.held_back.insert(*id);
                    false
                }
                _ => true,
            });
            self.outbox.extend(std::mem::take(&mut self.held_back).into_iter().map(Outgoing::Request));
        }
        let reaches_catalog = self.reads_users && self.serving_term(GroupId::CATALOG).is_some();
        let ping =
            RouterMessage::Ping { router: self.router, oldest_snapshot: self.oldest_snapshot, wall, reaches_catalog };
        for outgoing in self.outbox.drain(..) {
            let mut request = None;
            let (id, member, message) = match &outgoing {
                &Outgoing::Dial(group) => {
                    if let Some(Group { addresses, .. }) = self.groups.get(&group) {
                        apply(Effect::Dial { group, addresses });
                    }
                    continue;
                }
                &Outgoing::HangUp(group, members) => {
                    apply(Effect::HangUp { group, members });
                    continue;
                }
                &Outgoing::RelayedPing(via, to) => {
                    if self.groups.get(&via.group).is_some_and(|group| group.is_up(via.member)) {
                        apply(Effect::Send { to: via, message: &relay(to, &ping) });
                    }
                    continue;
                }
                Outgoing::Request(id) => match self.flights.get(*id).filter(|flight| flight.is_unanswered()) {
                    Some(flight) => {
                        request = Some((*id, flight.bytes));
                        (flight.group, None, &flight.message)
                    }
                    None => continue,
                },
                Outgoing::ToPrimary(group, message) => (*group, None, message),
                Outgoing::Ping(node) => (node.group, Some(node.member), &ping),
                Outgoing::ToMember(node, message) => (node.group, Some(node.member), message),
            };
            let Some(group) = self.groups.get_mut(&id) else { continue };
            let Some(addressee) = member.or(group.primary) else { continue };
            let via = group.detour.via().filter(|_| member.is_none());
            let to = NodeId { group: id, member: via.unwrap_or(addressee) };
            if !group.is_up(to.member) {
                continue;
            }
            let must_wait = |bytes| !has_room(to, bytes) || bytes >= LARGE_MESSAGE_BYTES && group.detour.is_full(now);
            if let Some((id, _)) = request.filter(|&(_, bytes)| must_wait(bytes)) {
                self.held_back.insert(id);
                continue;
            }
            let mut send = |message: &RouterMessage| match via {
                Some(_) => apply(Effect::Send { to, message: &relay(addressee, message) }),
                None => apply(Effect::Send { to, message }),
            };
            if group.primary == Some(addressee) && via == group.detour.via() {
                group.take_riders().for_each(|rider| send(&rider));
            }
            send(message);
            if let Some((id, bytes)) = request
                && let Some(flight) = self.flights.get_mut(id)
            {
                flight.was_sent = true;
                if was_holding_back || bytes >> 20 > 0 {
                    flight.resend_due = now + flight.resend_after + RESEND_AFTER_PER_MIB * (bytes >> 20) as u32;
                }
            }
        }
    }

    pub(super) fn answer(&mut self, id: RequestId, result: Result<Reply, Failure>) {
        let Some(flight) = self.flights.get_mut(id).filter(|flight| flight.is_unanswered()) else { return };
        if flight.stall != Stall::Running {
            flight.report(Stall::Running, &mut self.outbox);
        }
        // A copy that was sent while the answer was on its way may be waiting to fill the link again.
        if flight.resend_after > RESEND_AFTER && matches!(result, Ok(Reply::Page(_))) {
            self.outbox.push(Outgoing::ToPrimary(flight.group, RouterMessage::Cancel { id }));
        }
        match std::mem::replace(&mut flight.waiter, Waiter::Answered(result)) {
            Waiter::Waiting(Some(waker)) => waker.wake(),
            Waiter::Nobody => drop(self.flights.remove(id)),
            _ => {}
        }
    }

    fn sweep_by(&mut self, due: Instant) {
        self.sweep_due = Some(self.sweep_due.map_or(due, |earlier| earlier.min(due)));
    }
}

fn relay(to: MemberId, message: &RouterMessage) -> RouterMessage {
    RouterMessage::Relay { to, message: encode(message).into() }
}

pub(crate) fn usurped(group: GroupId) -> String {
    let remedy = match group {
        GroupId::CATALOG => "restart this router",
        _ => "to give up all that the group held, repeat its addShard with acceptDataLoss: true",
    };
    let name = GroupEntry::name_of(group);
    format!(
        "the nodes at the addresses of group {name} are another cluster's, or have been formed again; if that was meant, {remedy}"
    )
}

pub(crate) fn cut_off() -> Cause {
    Cause::new(Code::HostUnreachable, "this router reaches no primary, nor a majority of any group's members")
}

impl Flight {
    pub(super) fn is_unanswered(&self) -> bool {
        !matches!(self.waiter, Waiter::Answered(_))
    }

    fn is_statement(&self) -> bool {
        matches!(self.message, RouterMessage::Request { request: Request::Read(_) | Request::Write(_), .. })
    }

    pub(super) fn writer(&self) -> Option<Attempt> {
        let is_write = matches!(self.message, RouterMessage::Request { request: Request::Write(_), .. });
        self.watch.as_ref().filter(|_| is_write).map(|watch| watch.attempt)
    }

    fn due(&self) -> Instant {
        if self.watch.is_some() { self.stall_due.min(self.resend_due) } else { self.resend_due }
    }

    fn review(&mut self, now: Instant, group_is_silent: bool, group_is_troubled: bool, outbox: &mut Vec<Outgoing>) {
        let is_excused = self.queued == Stall::Running
            && !group_is_troubled
            && now - self.moved_at < PATIENCE
            && self.watch.as_ref().is_some_and(|watch| watch.is_patient);
        let stall = if is_excused {
            self.stall_due = now + STALLED_AFTER;
            return;
        } else if group_is_silent || self.queued == Stall::Stranded {
            Stall::Stranded
        } else if now - self.moved_at >= STALLED_AFTER {
            Stall::Waiting
        } else {
            self.stall_due = self.moved_at + STALLED_AFTER;
            return;
        };
        self.stall_due = now + STALL_REPEAT;
        if stall != self.stall || now - self.started < LONG_STALL || now - self.reported_at >= LONG_STALL {
            self.reported_at = now;
            self.report(stall, outbox);
        }
    }

    fn report(&mut self, stall: Stall, outbox: &mut Vec<Outgoing>) {
        self.stall = stall;
        if let Some(Watch { attempt, groups, .. }) = &self.watch {
            let message = || RouterMessage::Stalled { attempt: *attempt, stall };
            outbox.extend(groups.iter().map(|&group| Outgoing::ToPrimary(group, message())));
        }
    }
}

#[test]
fn large_requests_wait_while_their_relay_says_that_it_is_full() {
    let (group, start) = (GroupId(0), Instant::default());
    let [primary, backup] = [1, 2].map(|member| NodeId { group, member: MemberId(member) });
    let mut links = Links::new(RouterId(1), Duration::from_secs(10), 0);
    links.add_group(start, group, &["a", "b", "c"].map(String::from));
    links.handle_link(start, backup, true);
    links.handle_leadership(start, primary, Some(backup.member), Term(1), Some(primary.member));
    let relayed = |links: &mut Links, now| {
        let mut count = 0;
        let note = |effect: Effect<'_>| {
            count += usize::from(matches!(effect, Effect::Send { message: RouterMessage::Relay { .. }, .. }));
        };
        links.drain(now, Timestamp::ZERO, |_, _| true, note);
        count
    };
    let ids = vec![waybill_protocol::TransactionId { session: waybill_protocol::SessionId([7; 16]), number: 1 }; 5000];
    for is_told_of_room in [true, false] {
        links.handle_relay_fullness(start, backup, true);
        links.send(start, group, waybill_protocol::request::BarExpired(ids.clone()).into(), None);
        links.send(start, group, waybill_protocol::request::FreshnessProbe.into(), None);
        assert_eq!([relayed(&mut links, start), relayed(&mut links, start)], [1, 0]);
        links.handle_relay_fullness(start, backup, !is_told_of_room);
        assert_eq!(relayed(&mut links, if is_told_of_room { start } else { start + Duration::from_secs(1) }), 1);
    }
}
