//! Turning what is to be sent into effects, as far as the links have room.

use std::time::Duration;

use waybill_catalog::Groups;
use waybill_protocol::{
    BackupPage, GroupId, Instant, LARGE_MESSAGE_BYTES, MemberId, RequestId, RouterMessage, Timestamp, encode,
    encoded_size,
};

use super::flight::Flight;
use super::sweep::SWEEP_GAP;
use super::{Links, NodeId};
use crate::runtime::group::Group;

/// A large request is given longer, or its copies could fill a slow link.
const RESEND_AFTER_PER_MIB: Duration = Duration::from_millis(250);

#[derive(Debug)]
pub enum Effect<'a> {
    /// Keep a link open to each of these from now on, dialling again whenever one fails, and report each with
    /// `handle_link_up` and `handle_link_down`. `addresses[0]` is `MemberId(1)`. It comes again when an address
    /// changes: that member's link is to be closed and dialled afresh, and the others left alone.
    Dial { group: GroupId, addresses: &'a [String] },
    /// The group has been removed: close its links, and dial it no more.
    HangUp { group: GroupId, members: usize },
    /// Only ever for a link that is up. It may be lost. If it `is_patient`, it may wait a little to share a packet.
    Send { to: NodeId, message: &'a RouterMessage, is_patient: bool },
}

pub(super) enum Outgoing {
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
    /// `wall` is for the pings.
    pub(crate) fn drain(
        &mut self,
        now: Instant,
        wall: Timestamp,
        has_room: impl Fn(NodeId, usize) -> bool,
        mut apply: impl FnMut(Effect<'_>),
    ) {
        self.send_overdue_riders(now);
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
        let (mut moving, mut is_giving_way) = (Groups::new(), false);
        for outgoing in self.outbox.drain(..) {
            let mut request = None;
            // Only for a large request.
            let mut unsent_since = None;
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
                        apply(Effect::Send { to: via, message: &relay(to, &ping), is_patient: false });
                    }
                    continue;
                }
                Outgoing::Request(id) => match self.flights.get(*id).filter(|flight| flight.is_unanswered()) {
                    Some(flight) => {
                        request = Some((*id, flight.bytes));
                        unsent_since =
                            (flight.bytes >= LARGE_MESSAGE_BYTES && !flight.was_sent).then_some(flight.started);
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
            let is_routed = |(id, _)| self.flights.get(id).is_some_and(Flight::is_routed);
            if !group.is_up(to.member) || group.awaits_reconciliation() && request.is_some_and(is_routed) {
                continue;
            }
            let must_wait = |bytes| !has_room(to, bytes) || bytes >= LARGE_MESSAGE_BYTES && group.detour.is_full(now);
            if let Some((id, _)) = request.filter(|&(_, bytes)| must_wait(bytes)) {
                self.held_back.insert(id);
                if let Some((started, place)) = unsent_since.zip(moving.iter().position(|&it| it == to.group)) {
                    self.send_order.note_next(now, moving.swap_remove(place), started);
                }
                continue;
            }
            if let Some(((id, _), started)) = request.zip(unsent_since)
                && self.send_order.must_wait(now, to.group, started)
            {
                self.held_back.insert(id);
                is_giving_way = true;
                continue;
            }
            if let RouterMessage::BackupRead { id, read } = message
                && !has_room(to, encoded_size(read))
            {
                self.secondary_reads.answer(to, *id, BackupPage::Unavailable);
                continue;
            }
            let mut send = |message: &RouterMessage, is_patient| match via {
                Some(_) => apply(Effect::Send { to, message: &relay(addressee, message), is_patient }),
                None => apply(Effect::Send { to, message, is_patient }),
            };
            if group.primary == Some(addressee) && via == group.detour.via() {
                group.riders.board(now).for_each(|rider| send(&rider, true));
            }
            // A rider that leaves by itself is overdue, or is awaited after all.
            send(message, message.is_patient());
            if let Some(started) = unsent_since {
                self.send_order.note_sent(to.group, started);
                if !moving.contains(&to.group) {
                    moving.push(to.group);
                }
            }
            if let Some((id, bytes)) = request
                && let Some(flight) = self.flights.get_mut(id)
            {
                flight.resends += u32::from(flight.was_sent);
                flight.was_sent = true;
                if was_holding_back || bytes >> 20 > 0 {
                    flight.resend_due = now + flight.resend_after.pause() + RESEND_AFTER_PER_MIB * (bytes >> 20) as u32;
                }
            }
        }
        // No thread can wake another.
        if is_giving_way {
            self.sweep_by(now + SWEEP_GAP);
        }
    }
}

fn relay(to: MemberId, message: &RouterMessage) -> RouterMessage {
    RouterMessage::Relay { to, message: encode(message).into() }
}
