//! Links between two event loops, on real sockets.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::{Duration, Instant};

use mio::{Events, Poll};
use waybill_protocol::{GroupId, LinkId, MemberId};

use super::*;
use crate::metrics::LinkMetrics;

const NODE: Party = Party::Node(GroupId(0), MemberId(1));

struct End {
    poll: Poll,
    listener: Listener,
    links: Links,
    metrics: LinkMetrics,
    link: Option<LinkId>,
    heard: Vec<String>,
    callers: Vec<SocketAddr>,
}

impl End {
    fn new(cluster: &str, own: Party, address: SocketAddr) -> Self {
        let poll = Poll::new().unwrap();
        let listener = Listener::register(address, poll.registry(), Source::Listener.into()).unwrap();
        let metrics = LinkMetrics::default();
        let links = Links::new(cluster, own, address.ip(), poll.registry().try_clone().unwrap(), metrics.clone());
        Self { poll, listener, links, metrics, link: None, heard: Vec::new(), callers: Vec::new() }
    }

    fn node(cluster: &str) -> Self {
        Self::new(cluster, NODE, (Ipv4Addr::LOCALHOST, 0).into())
    }

    fn router(calling: Party, address: &str) -> Self {
        let mut router = Self::new("larkspur", Party::Router, ([127, 0, 0, 9], 0).into());
        router.links.call(Instant::now(), calling, address);
        router
    }

    fn turn(&mut self) {
        let mut events = Events::with_capacity(16);
        let now = Instant::now();
        wait(&mut self.poll, &mut events, &[self.links.deadline(now), Some(now + Duration::from_millis(1))]);
        for event in &events {
            if let Source::Link(id) = event.token().into() {
                self.links.note(id, event);
            }
        }
        while let Some(socket) = self.listener.accept(now) {
            self.callers.push(socket.peer_addr().unwrap());
            self.links.adopt(now, socket);
        }
        self.links.receive(now, &mut vec![0; SCRATCH_BYTES], |id, _, event| {
            self.link = Some(id);
            self.heard.push(match event {
                LinkEvent::Up(_) => "up".into(),
                LinkEvent::Message(payload) => decode(&payload)?,
                LinkEvent::Down => "down".into(),
            });
            Ok(())
        });
        self.links.flush();
    }

    fn say(&mut self, text: &str) {
        self.links.send(self.link.unwrap(), &text);
    }

    fn offer(&mut self, text: &str) {
        self.links.post(self.link.unwrap(), &Outgoing::Plain(text), Kind::Offered);
    }

    fn relay(&mut self, text: &str) {
        self.links.post(self.link.unwrap(), &Outgoing::Plain(text), Kind::Relayed);
    }
}

fn run_until(router: &mut End, node: &mut End, done: impl Fn(&End, &End) -> bool) {
    let started = Instant::now();
    while !done(router, node) {
        assert!(started.elapsed() < Duration::from_secs(60), "stuck after {} events", router.heard.len());
        router.turn();
        node.turn();
    }
}

fn linked() -> (End, End) {
    let mut node = End::node("larkspur");
    let mut router = End::router(NODE, &format!("localhost:{}", node.listener.address().port()));
    run_until(&mut router, &mut node, |router, _| router.heard == ["up"]);
    (router, node)
}

#[test]
fn messages_of_any_size_arrive_in_order_from_the_callers_own_address() {
    let (mut router, mut node) = linked();
    let messages = ["first".into(), "x".repeat(20 << 20), "last".into()];
    messages.iter().for_each(|message| router.offer(message));
    run_until(&mut router, &mut node, |_, node| node.heard.len() == 4);
    assert!(node.heard[1..] == messages);
    assert_eq!(node.callers[0].ip(), Ipv4Addr::new(127, 0, 0, 9));
}

#[test]
fn a_link_loses_nothing_when_it_moves_to_another_loop_in_the_middle_of_messages() {
    let ((mut router, mut node), mut other) = (linked(), End::node("larkspur"));
    let messages = Vec::from_iter((0..60).map(|number| number.to_string().repeat(1 << (number % 22))));
    messages.iter().for_each(|message| [&mut router, &mut node].into_iter().for_each(|end| end.offer(message)));
    let started = Instant::now();
    while [&router, &node].iter().any(|end| end.heard.len() <= messages.len()) {
        assert!(started.elapsed() < Duration::from_secs(60), "stuck after {} events", router.heard.len());
        node.links.move_routers_to(&mut other.links);
        other.heard = std::mem::take(&mut node.heard);
        std::mem::swap(&mut node, &mut other);
        [&mut router, &mut other, &mut node].into_iter().for_each(End::turn);
    }
    assert!(node.heard[1..] == messages && router.heard[1..] == messages && other.heard.is_empty());
}

#[test]
fn a_restarted_node_is_dialled_again_on_a_new_link() {
    let (mut router, node) = linked();
    let (first, address) = (router.link, node.listener.address());
    drop(node);
    let mut node = End::new("larkspur", NODE, address);
    run_until(&mut router, &mut node, |router, _| router.heard == ["up", "down", "up"]);
    assert_ne!(router.link, first);
}

#[test]
fn what_a_member_relays_does_not_crowd_out_its_own_messages() {
    let (mut member, mut primary) = linked();
    let request = "x".repeat(1 << 20);
    (0..100).for_each(|_| member.relay(&request));
    member.offer("stored");
    assert_eq!(member.metrics.dropped_messages.get(), 0);
    run_until(&mut member, &mut primary, |_, primary| primary.heard.last().is_some_and(|last| last == "stored"));
    // Once they have left, they are no longer allowed for.
    (0..100).for_each(|_| member.offer(&request));
    assert_eq!(member.metrics.dropped_messages.get(), 100 - 64);
}

#[test]
fn nor_do_relayed_messages_that_fit_in_one_piece() {
    let (mut member, mut primary) = linked();
    let request = "x".repeat(frame::PIECE_BYTES / 2);
    (0..800).for_each(|_| member.relay(&request));
    member.offer("stored");
    assert_eq!(member.metrics.dropped_messages.get(), 0);
    run_until(&mut member, &mut primary, |_, primary| primary.heard.last().is_some_and(|last| last == "stored"));
    assert_eq!(primary.heard.iter().filter(|heard| **heard == request).count(), 800);
}

#[test]
fn a_link_that_is_full_of_both_drops_messages_and_is_not_broken() {
    let (mut member, _paused) = linked();
    let request = "x".repeat(1 << 20);
    (0..383).for_each(|_| member.relay(&request));
    member.relay(&"x".repeat(waybill_protocol::MESSAGE_BYTES_MAX));
    (0..100).for_each(|_| member.offer(&request));
    member.say("heartbeat");
    member.turn();
    assert_eq!(member.heard, ["up"]);
    assert_eq!(member.metrics.dropped_messages.get(), 100);
}

#[test]
fn a_node_that_does_not_read_costs_messages_and_not_memory() {
    let (mut router, _paused) = linked();
    let message = "x".repeat(1 << 20);
    (0..200).for_each(|_| router.offer(&message));
    assert_eq!(router.metrics.dropped_messages.get(), 200 - 64);
    let mut bystander = End::node("larkspur");
    run_until(&mut router, &mut bystander, |router, _| router.heard == ["up", "down"]);
}

#[test]
fn a_call_for_another_cluster_or_member_is_refused() {
    for (cluster, callee) in [("other", NODE), ("larkspur", Party::Node(GroupId(0), MemberId(2)))] {
        let mut node = End::node(cluster);
        let mut router = End::router(callee, &node.listener.address().to_string());
        run_until(&mut router, &mut node, |router, node| node.callers.len() == 2 || !router.heard.is_empty());
        assert!(router.heard.is_empty() && node.heard.is_empty());
    }
}

#[test]
fn a_small_message_passes_large_ones_and_none_is_dropped() {
    let (mut router, mut node) = linked();
    let sizes = (frame::PIECE_BYTES - 8..frame::PIECE_BYTES + 2).chain([30 << 20, 30 << 20, 30 << 20, 1 << 20]);
    let large: Vec<_> = sizes.map(|size| "x".repeat(size)).collect();
    large.iter().for_each(|message| router.say(message));
    router.turn();
    let link = router.link.unwrap();
    assert!(router.links.has_room(link, 100) && !router.links.has_room(link, 1 << 20));
    assert_eq!(router.links.backlogs().count(), 1);
    router.say("heartbeat");
    run_until(&mut router, &mut node, |_, node| node.heard.len() == large.len() + 2);
    let place = node.heard.iter().position(|message| message == "heartbeat").unwrap();
    node.heard.remove(place);
    assert!(place <= 12 && node.heard[1..] == large, "it came in place {place}");
    assert!(router.links.has_room(link, 1 << 20) && router.links.backlogs().next().is_none());
}

#[test]
fn a_link_whose_sender_does_not_heed_it_is_broken() {
    let (mut router, mut node) = linked();
    let message = "x".repeat(32 << 20);
    (0..18).for_each(|_| router.say(&message));
    run_until(&mut router, &mut node, |router, _| router.heard.len() > 1);
    assert_eq!(router.heard[1], "down");
}

#[test]
fn a_large_field_is_sent_from_where_it_lies() {
    let (mut router, mut node) = linked();
    let entry = bytes::Bytes::from("x".repeat(20 << 20));
    let message = Outgoing::prepare(entry.clone(), |entry| vec![entry]);
    assert!(matches!(message, Outgoing::Framed(_)) && !entry.is_unique());
    (0..2).for_each(|_| router.links.post(router.link.unwrap(), &message, Kind::Offered));
    drop(message);
    run_until(&mut router, &mut node, |_, node| node.heard.len() == 3);
    assert!(node.heard[1..].iter().all(|heard| *heard == entry) && entry.is_unique());
}

#[test]
fn a_blind_flush_copies_little_of_a_large_message() {
    let (mut router, mut node) = linked();
    let large = "x".repeat(20 << 20);
    router.offer(&large);
    router.links.flush_blindly();
    let (.., unsent) = router.links.backlogs().next().unwrap();
    assert!(unsent >= large.len() - super::frame::PIECE_BYTES, "{unsent}");
    run_until(&mut router, &mut node, |_, node| node.heard.len() == 2);
    assert!(node.heard[1] == large);
}
