//! Replacing a member with a node at a new address.
//!
//! Invariant: once a replacement takes part, its predecessor can never again be one of a majority.
//!
//! A replacement changes no majority; `resize` does that. To the others, a replacement is a member
//! that has lost its disk, and the restart gate makes it keep every promise that its predecessor may have made. What
//! the gate takes for granted is that the predecessor has stopped making them. That is this module's job:
//!
//! 1. The newcomer applies to the primary, which logs a new *membership* if the other two members are well. The log puts
//!    replacements in one order. From that entry on, no primary counts the predecessor's syncs. So by the time that it is
//!    shut out, *both* other members hold every committed entry, and its disk is not one of only two copies.
//! 2. A message is heeded only between nodes with the same membership, and a member syncs its membership before it answers a
//!    probe. A node that hears of a later membership adopts it, and leaves if it is left out. See also `doubt`.
//! 3. The newcomer passes the gate only when both others have answered, so by then neither heeds the predecessor. It
//!    asks twice: a member that forgets the membership after its second answer is told again by the other.
//!
//! Among five, three others stand for those two; see `gate`. A fourth or fifth member applies in the same way, for a vacant place.
//!
//! Invariant: a newcomer that stops because it is refused is not seated by an application that is still on its way.
//! An application is accepted only if it names the primary's `Invitation`, and a refusal voids all that came before it.
//!
//! Invariant: a node that has been replaced does not come back by the flags that once seated it. On an empty directory those are all
//! that is left of it, so the group records each replacement, and repeats one only for an application that names the present holder.

use std::collections::{BTreeMap, BTreeSet};

use waybill_protocol::{Instant, LogIndex, MemberId, Membership, Rule, decode};
use waybill_storage::{
    DiskGeneration, LogFiles, MEMBERSHIP_KEY, MarkFile, ReplicaStore, StoreError, Table, membership_entry,
};

use crate::Replica;
use crate::gate::Gate;
use crate::message::{Application, Body, Invitation, PeerMessage};
use crate::resize::Size;

/// In election timeouts. A new primary refuses until it has heard from its secondaries, so one refusal is not final.
const REFUSAL_FINAL: f64 = 3.0;
/// In election timeouts. It applies at every heartbeat, so after a longer pause the refusals are counted afresh.
const REFUSAL_LAPSES: f64 = 1.0;

pub const PAST_REPLACEMENT_PREFIX: &[u8] = b"#replaced ";

impl Application {
    /// The address of the node to be replaced and, if it is given, the version that seated that node.
    pub(crate) fn predecessor(&self) -> Option<(&str, Option<&str>)> {
        let replaces = self.replaces.as_deref()?;
        Some(replaces.split_once('@').map_or((replaces, None), |(address, since)| (address, Some(since))))
    }

    /// Of the row that says that this replacement has been made.
    fn key(&self) -> Option<Vec<u8>> {
        let (old, _) = self.predecessor()?;
        Some([PAST_REPLACEMENT_PREFIX, format!("{} {old} {}", self.member, self.address).as_bytes()].concat())
    }
}

/// An unbroken run of refusals.
struct Refused {
    reason: String,
    first_at: Instant,
    last_at: Instant,
}

#[derive(Default)]
pub(crate) struct Replacing {
    /// Of `Log::membership`, which every message is checked against.
    pub(crate) version: u32,
    /// The sync that covers the last change of voters.
    pub(crate) voters_sync: u64,
    /// This node has asked to replace a member, and is not one yet.
    pub(crate) is_applicant: bool,
    /// It stays only until more members have synced the news than may lose their disks. Were all to forget it, they would
    /// wait at the gate for this node.
    pub(crate) is_replaced: bool,
    dismissed_by: BTreeSet<MemberId>,
    /// Where other replacements in a lost group are said to be, and how often that has changed.
    pub(crate) introduced: BTreeMap<MemberId, String>,
    pub(crate) introductions: u64,
    refusal: Option<Refused>,
    /// The latest that it has applied with.
    invitation: Option<Invitation>,
    /// How many it has sent, as a primary.
    refusals: u64,
    /// It has just become a member, and the answers that it is collecting are the first of two rounds.
    pub(crate) must_ask_again: bool,
}

impl<S: ReplicaStore, F: LogFiles, M: MarkFile> Replica<S, F, M> {
    pub fn membership(&self) -> &Membership {
        self.log().membership()
    }

    /// Where each member is, as far as this one knows.
    pub fn addresses(&self) -> Vec<String> {
        self.membership().correct(&self.config.addresses[..Membership::FOUNDERS])
    }

    /// As `addresses`, but a lost disk that has heard of no membership tries all that it was given.
    pub fn addresses_to_call(&self) -> Vec<String> {
        let is_uninformed = self.replacing.version == 0 && self.gate.is_lost();
        let listed = if is_uninformed { self.config.addresses.clone() } else { self.addresses() };
        let introduced = |member| {
            self.replacing.introduced.get(&member).filter(|_| self.membership().replacement(member).is_none()).cloned()
        };
        (1..).map(MemberId).zip(listed).map(|(member, listed)| introduced(member).unwrap_or(listed)).collect()
    }

    /// It rises when `addresses_to_call` changes.
    pub fn addresses_revision(&self) -> u64 {
        u64::from(self.replacing.version) + self.replacing.introductions
    }

    /// Whether its sender is of this incarnation of the group, and not known to have been replaced.
    pub fn is_from_own_group(&self, message: &PeerMessage) -> bool {
        self.group_incarnation().is_some_and(|own| message.group_incarnation == Some(own))
            && message.membership_version >= self.replacing.version
            && !message.body.is_about_membership()
    }

    pub(crate) fn recall_membership(&mut self) {
        self.replacing.version = self.membership().version();
        self.resize();
        self.replacing.is_applicant = self.config.is_newcomer() && !self.is_named_in(self.membership());
        if self.replacing.is_applicant && !self.gate.is_lost() {
            // Then its group has been formed again, or is about to be, with this node among the founders.
            if self.config.began_as_replacement && Size::AS_FOUNDED.votes(self.config.member) {
                self.replacing.is_applicant = self.membership().replacement(self.config.member).is_some();
            }
            if self.replacing.is_applicant {
                self.stop(
                    "this data directory has been a member's; a replacement must start on an empty one".to_owned(),
                );
            }
        }
    }

    /// The version of the membership that gave this node a vacant place. Its driver keeps that, for `ReplicaConfig::added_in`.
    pub fn added_in(&self) -> Option<u32> {
        let seat = self.membership().replacement(self.config.member)?;
        (self.config.replaces.is_none() && self.config.is_newcomer() && self.is_member()).then_some(seat.since)
    }

    /// Then that membership either names this node, or has removed it.
    pub(crate) fn was_added_before(&self, version: u32) -> bool {
        self.config.replaces.is_none() && self.config.added_in.is_some_and(|added_in| added_in < version)
    }

    fn own_address(&self) -> &str {
        &self.config.addresses[self.config.member.0 as usize - 1]
    }

    fn is_named_in(&self, membership: &Membership) -> bool {
        membership.replacement(self.config.member).is_some_and(|holder| holder.address == self.own_address())
    }

    /// After the store has been opened or replaced, or has taken a membership's entry.
    pub(crate) fn load_membership(&mut self) {
        let malformed = |error| StoreError::Damaged(format!("the roster: {error}"));
        let row = self.store.get(Table::Records, MEMBERSHIP_KEY);
        let stored = row.and_then(|row| row.map(|row| decode(&row).map_err(malformed)).transpose());
        if let Some(Some(membership)) = self.check(stored) {
            self.adopt_membership(membership);
        }
    }

    pub(crate) fn adopt_membership(&mut self, membership: Membership) {
        let own = self.config.member;
        if membership.version() <= self.replacing.version || self.replacing.is_replaced {
            return;
        }
        let is_changed = |member: &MemberId| membership.replacement(*member) != self.membership().replacement(*member);
        let changed: Vec<_> = (1..=Membership::SIZE_MAX as u64).map(MemberId).filter(is_changed).collect();
        let keeps_its_disk = self.is_unnamed_founder() && self.is_named_in(&membership) && !self.gate.is_lost();
        if changed.contains(&own) && !keeps_its_disk {
            if self.is_named_in(&membership) && self.gate.is_closed() {
                self.gate = Gate::Closed { lost: Some("new".to_owned()) };
                (self.replacing.is_applicant, self.replacing.refusal) = (false, None);
                self.replacing.must_ask_again = true;
            } else if !self.replacing.is_applicant && Rule::ShutOutPredecessor.holds() {
                self.withdraw();
            }
        }
        if self.replacing.is_applicant && self.was_added_before(membership.version()) {
            self.withdraw();
        }
        self.replacing.version = membership.version();
        self.log_mut().set_membership(membership);
        tracing::info!(members = self.addresses().join(","), "the members have changed");
        self.discard_reports();
        for member in self.size.members().filter(|member| *member != own && changed.contains(member)) {
            self.forget_run(member);
        }
        self.send_to_all(&Body::Membership(self.membership().clone()));
        self.resize();
    }

    /// An empty node at a new address that was not told to replace anyone would share its place with the old one, and
    /// routers would never find it. Machines may spell addresses differently, so it checks that this peer does not.
    pub(crate) fn has_strayed(&self, peer: MemberId, theirs: &[String]) -> bool {
        let ours = self.addresses();
        let agrees_on = |member: MemberId| ours.get(member.0 as usize - 1) == theirs.get(member.0 as usize - 1);
        let is_elsewhere = !agrees_on(self.config.member) && !self.is_predecessor_in(theirs);
        self.gate.is_lost() && ours.len() == theirs.len() && agrees_on(peer) && is_elsewhere
    }

    pub(crate) fn stop_straying(&mut self, theirs: &[String]) {
        let own = self.config.member;
        let expected = &theirs[own.0 as usize - 1];
        self.stop(format!(
            "the group has member {own} at {expected}, not at {}; to take its place, add --replaces {expected}",
            self.own_address()
        ));
    }

    /// From now on it neither writes to its disk nor promises anything.
    fn withdraw(&mut self) {
        self.become_follower(self.term());
        self.replacing.is_replaced = true;
        (self.gate, self.outbox) = (Gate::Closed { lost: Some("retired".to_owned()) }, Default::default());
    }

    pub(crate) fn is_member(&self) -> bool {
        !self.replacing.is_applicant && !self.replacing.is_replaced
    }

    pub(crate) fn handle_farewell(&mut self, from: MemberId, membership: Membership) {
        let version = membership.version();
        self.hear_of_membership(membership);
        if !self.gate.is_lost() {
            self.send_once_durable(from, Body::Dismissal { version });
        }
    }

    pub(crate) fn handle_dismissal(&mut self, from: MemberId, version: u32) {
        if !self.replacing.is_replaced || version < self.replacing.version {
            return;
        }
        self.replacing.dismissed_by.insert(from);
        // A later membership was committed by a majority that had this one.
        if self.replacing.dismissed_by.len() > (self.voters() - 1) / 2 || version > self.replacing.version {
            // It will never rejoin, so it cannot learn whether its group has given up any of its writes.
            self.stop(format!(
                "{}. Its data directory may be deleted. But if anyone has vouched for a disk of this group, read it \
                 first with `waybill given-up --all`",
                self.epitaph()
            ));
        }
    }

    fn epitaph(&self) -> String {
        let own = self.config.member;
        match self.addresses().get(own.0 as usize - 1) {
            Some(address) => format!("this node has been replaced: member {own} is now at {address}"),
            None => format!("this node has been removed: the group no longer has a member {own}"),
        }
    }

    /// Every tick, while it is not a member, or is not named as one.
    pub(crate) fn ask_to_join_or_leave(&mut self) {
        if self.replacing.is_replaced {
            return self.send_to_all(&Body::Farewell(self.membership().clone()));
        }
        self.send_to_all(&Body::Apply(self.application()));
    }

    pub(crate) fn application(&self) -> Application {
        let replaces = self.config.replaces.clone();
        let (address, invitation) = (self.own_address().to_owned(), self.replacing.invitation);
        Application { member: self.config.member, replaces, address, invitation }
    }

    fn is_applying(&self) -> bool {
        self.replacing.is_applicant || self.is_unnamed_founder() && self.gate.is_open()
    }

    pub(crate) fn handle_invitation(&mut self, invitation: Invitation) {
        if self.is_applying() && self.replacing.invitation < Some(invitation) {
            self.replacing.invitation = Some(invitation);
            self.ask_to_join_or_leave();
        }
    }

    pub(crate) fn handle_refusal(&mut self, application: &Application, reason: String, voids: Invitation) {
        let is_overtaken = Some(voids) < self.replacing.invitation;
        if !self.is_applying() || application.address != self.own_address() || is_overtaken {
            return;
        }
        let goes_on = |run: &&Refused| self.now - run.last_at <= self.election_timeouts(REFUSAL_LAPSES);
        let first_at = self.replacing.refusal.as_ref().filter(goes_on).map_or(self.now, |run| run.first_at);
        if self.replacing.is_applicant && self.now - first_at > self.election_timeouts(REFUSAL_FINAL) {
            self.stop(format!("the group refuses this replacement: {reason}"));
        }
        self.replacing.refusal = Some(Refused { reason, first_at, last_at: self.now });
    }

    pub(crate) fn membership_waits_for(&self) -> Option<String> {
        if self.replacing.is_replaced {
            return Some(format!("the other members to let it stop, because {}", self.epitaph()));
        }
        self.is_applying().then(|| match &self.replacing.refusal {
            Some(Refused { reason, .. }) => {
                format!("the primary to accept it as a member; so far it refuses: {reason}")
            }
            None if self.config.member.0 > self.group_size() as u64 + 1 => "member 4 to join first".to_owned(),
            None if self.peers_needed() > 1 => "a primary to accept it, which takes three other members".to_owned(),
            None => "a primary to accept it as a member, which takes both of the other members".to_owned(),
        })
    }

    pub(crate) fn handle_application(&mut self, from: MemberId, disk: DiskGeneration, application: Application) {
        let member = application.member;
        let seats_it = |membership: &Membership| {
            membership.replacement(member).is_some_and(|it| it.address == application.address)
        };
        let is_logged =
            self.is_replacing() && self.log().last_membership_entry().is_some_and(|(_, next)| seats_it(next));
        // A fifth waits for the fourth.
        let is_next = (1..=Membership::SIZE_MAX.min(self.group_size() + 1) as u64).contains(&member.0);
        if seats_it(self.membership()) || !self.gate.is_open() || !is_next {
            return;
        }
        let invitation = Invitation { term: self.term(), refusals: self.replacing.refusals };
        // An unnamed founder turns nobody out, so it does not matter whom it once replaced.
        let holds_place = from == member && disk.is_held && disk.is_same_as(self.disk_generation_of(member));
        let is_founder = holds_place && self.membership().replacement(member).is_none();
        let mistake = self.mistake_in(&application).filter(|_| !is_founder);
        if !self.is_primary() {
            // An applicant has no link with its predecessor.
            if from == member && self.primary() == Some(member) && mistake.is_none() {
                self.send(member, Body::Apply(application));
            }
        } else if member == self.config.member {
            // Its successor decides, and can answer.
            self.handover.is_wanted = mistake.is_none();
        } else if is_logged {
            // Too late to refuse: the newcomer would give up, and the entry could still shut its predecessor out.
        } else if let Some(reason) = mistake.or_else(|| self.danger_in_replacing(member)) {
            self.counters.replacements_refused += 1;
            self.replacing.refusals += 1;
            self.send(member, Body::Refusal { application, reason, voids: invitation });
        } else if application.invitation != Some(invitation) {
            self.send(member, Body::Invite(invitation));
        } else {
            self.accept(application);
        }
    }

    pub(crate) fn accept(&mut self, application: Application) {
        if self.may_propose() && !self.is_replacing() {
            let key = application.key();
            let next = self.membership().replacing(application.member, application.address);
            self.propose_membership(&next, key.as_deref());
            self.counters.replacements_accepted += u64::from(application.replaces.is_some());
        }
    }

    fn mistake_in(&self, application @ Application { member, address, .. }: &Application) -> Option<String> {
        let (addresses, place) = (self.addresses(), member.0 as usize - 1);
        // This member's own configuration may have been brought up to date ahead of the replacement.
        let is_expected = self.membership().replacement(*member).is_none() && addresses.get(place) == Some(address);
        let replaces = application.predecessor().map(|(address, _)| address);
        match (addresses.get(place).map(String::as_str), replaces) {
            (holder, _) if is_expected || holder == replaces => {}
            (Some(holder), Some(replaces)) => {
                return Some(format!("member {member} is at {holder}, not at {replaces}"));
            }
            (Some(holder), None) => return Some(format!("member {member} is at {holder}; add --replaces {holder}")),
            (None, _) => return Some(format!("the group has no member {member}; to add one, leave out --replaces")),
        }
        let other = addresses.iter().position(|taken| taken == address).filter(|other| *other != place);
        let clash = other.map(|other| format!("{address} is the address of member {}", other + 1));
        clash.or_else(|| self.unmeant_repeat(application))
    }

    fn unmeant_repeat(&self, application: &Application) -> Option<String> {
        let (old, given) = application.predecessor()?;
        let since = self.membership().replacement(application.member)?.since.to_string();
        if given == Some(&since) {
            return None;
        }
        match self.store.get(Table::Records, &application.key()?) {
            Ok(None) => None,
            Ok(Some(_)) => Some(format!(
                "the node at {} has taken the place of {old} before, and has itself been replaced since; if it is meant \
                 to do so again, start it with --replaces {old}@{since}",
                application.address
            )),
            Err(error) => Some(format!("its record of replacements cannot be read: {error}")),
        }
    }

    /// Until the newcomer has caught up, the others must make a majority.
    pub(crate) fn danger_in_replacing(&self, member: MemberId) -> Option<String> {
        self.size.votes(member).then_some(())?;
        let others = || self.voting_secondaries().filter(|secondary| secondary.member != member);
        let is_short = others().filter(|secondary| secondary.is_fit_and_level()).count() < self.peers_needed();
        let unfit = others().find(|secondary| is_short && !secondary.is_fit_and_level());
        let unfit = if self.has_disk_trouble() { self.config.member } else { unfit?.member };
        Some(format!(
            "a majority needs member {member}, because member {unfit} is down, catching up or has disk trouble; \
             bring that one back or replace it first"
        ))
    }

    /// A late copy of a removed member's application must not add it again.
    pub(crate) fn void_invitations(&mut self) {
        self.replacing.refusals += 1;
    }

    pub(crate) fn is_replacing(&self) -> bool {
        self.log().last_membership_entry().is_some_and(|(index, _)| index > self.applied())
    }

    /// If the log holds a membership that is to shut this member's node out, the entry from which its syncs do not count.
    /// There is only ever one: a node takes entries only from a primary with the same membership as its own.
    pub(crate) fn discounted_from(&self, member: MemberId) -> Option<LogIndex> {
        let (index, next) = self.log().last_membership_entry()?;
        let is_shut_out = next.replacement(member) != self.membership().replacement(member);
        // Any three of four include a majority of the founders. Without the fourth, one founder's death would stop the group.
        let is_last_to_leave = next.size() == Membership::FOUNDERS && member.0 > Membership::FOUNDERS as u64;
        (next.version() > self.replacing.version && is_shut_out && !is_last_to_leave).then_some(index)
    }

    pub(crate) fn propose_membership(&mut self, membership: &Membership, marker: Option<&[u8]>) {
        self.propose(membership_entry(membership, marker));
    }
}
