//! Threads' ends and a node's links, on real sockets. One thread drives them all, so that any of them can be held up.

use std::net::Ipv4Addr;
use std::sync::atomic::AtomicBool;

use mio::Events;
use waybill_protocol::{MemberId, NEWEST_FORMAT};

use super::exchange::UNREAD_BYTES_MAX;
use super::*;
use crate::metrics::LinkMetrics;
use crate::net::{self, HoldPolicy, LinkEvent, Listener, Outgoing, Party, SCRATCH_BYTES};

const NODE: NodeId = NodeId { group: GroupId(0), member: MemberId(1) };

struct Rig {
    first_poll: Poll,
    threads: Vec<SharedLinks>,
    was_woken: Vec<Arc<AtomicBool>>,
    /// By each thread.
    heard: Vec<Vec<String>>,
    held_up: Option<usize>,
    node: Node,
}

struct Node {
    poll: Poll,
    listener: Listener,
    links: Links,
    metrics: LinkMetrics,
    heard: Vec<(LinkId, String)>,
}

impl Rig {
    /// Three threads have links to a node whose build speaks up to this version.
    fn linked(node_format: u32) -> Self {
        let (first_poll, poll, ip) = (Poll::new().unwrap(), Poll::new().unwrap(), Ipv4Addr::LOCALHOST.into());
        let listener = Listener::register((ip, 0).into(), poll.registry(), Source::Listener.into()).unwrap();
        let (metrics, own) = (LinkMetrics::default(), Party::Node(NODE.group, NODE.member));
        let links = Links::new("larkspur", own, ip, poll.registry().try_clone().unwrap(), metrics.clone());
        let links = if node_format == NEWEST_FORMAT { links } else { links.speaking_only(node_format) };
        let was_woken = Vec::from_iter((0..3).map(|_| Arc::new(AtomicBool::new(false))));
        let wakers = was_woken.iter().cloned().map(|flag| Box::new(move || flag.store(true, SeqCst)) as _).collect();
        let holds = HoldPolicy { share_of_round_trip: 2.0, from_per_s: 0.0 };
        let new = |registry| Links::new("larkspur", Party::Router, ip, registry, Default::default()).with_holds(holds);
        let mut threads = SharedLinks::for_threads(first_poll.registry(), wakers, new).unwrap();
        threads.iter_mut().for_each(|thread| thread.dial(NODE.group, &[listener.address().to_string()]));
        let node = Node { poll, listener, links, metrics, heard: Vec::new() };
        let mut rig = Self { first_poll, threads, was_woken, heard: vec![Vec::new(); 3], held_up: None, node };
        rig.run_until(|rig| rig.heard == [["up"]; 3]);
        (0..3).for_each(|seat| rig.say(seat, &format!("I am {seat}")));
        rig.run_until(|rig| rig.node.heard.len() == 6);
        rig
    }

    fn say(&mut self, seat: usize, text: &str) {
        self.threads[seat].send(NODE, &text, Kind::Sent);
    }

    /// As the node knows it.
    fn link_of(&self, seat: usize) -> LinkId {
        self.node.heard.iter().find(|(_, text)| *text == format!("I am {seat}")).unwrap().0
    }

    fn heard_from(&self, seat: usize) -> Vec<&str> {
        let link = self.link_of(seat);
        self.node.heard.iter().filter(|heard| heard.0 == link).map(|heard| heard.1.as_str()).skip(2).collect()
    }

    fn turn_threads(&mut self) {
        let mut events = Events::with_capacity(4);
        if self.held_up != Some(0) {
            net::wait(&mut self.first_poll, &mut events, &[Some(Instant::now())]);
        }
        for (seat, thread) in self.threads.iter_mut().enumerate().filter(|(seat, _)| Some(*seat) != self.held_up) {
            thread.receive(Instant::now(), !events.is_empty(), |_, event| {
                self.heard[seat].push(match event {
                    NodeEvent::Up => "up".into(),
                    NodeEvent::Message(bytes) => net::decode::<&str>(bytes).map(summary)?,
                    NodeEvent::Down => "down".into(),
                });
                Ok(())
            });
            thread.flush(Instant::now());
        }
    }

    fn run_until(&mut self, done: impl Fn(&Self) -> bool) {
        let started = Instant::now();
        while !done(self) {
            assert!(started.elapsed() < Duration::from_secs(60), "stuck after {:?}", self.heard);
            self.turn_threads();
            self.node.turn();
        }
    }
}

impl Node {
    fn turn(&mut self) {
        let (mut events, now) = (Events::with_capacity(16), Instant::now());
        net::wait(&mut self.poll, &mut events, &[self.links.deadline(now), Some(now + Duration::from_millis(1))]);
        for event in &events {
            if let Source::Link(id) = event.token().into() {
                self.links.note(id, event);
            }
        }
        while let Some(socket) = self.listener.accept(now) {
            self.links.adopt(now, socket);
        }
        self.links.receive(now, &mut vec![0; SCRATCH_BYTES], |id, _, event| {
            let text = match event {
                LinkEvent::Up(_) => "up".into(),
                LinkEvent::Message(payload) => net::decode::<&str>(&payload).map(summary)?,
                LinkEvent::Down => "down".into(),
            };
            self.heard.push((id, text));
            Ok(())
        });
        self.links.flush();
    }
}

fn summary(text: &str) -> String {
    if text.len() > 100 { format!("{} MiB of {}", text.len() >> 20, &text[..1]) } else { text.into() }
}

#[test]
fn each_thread_has_its_own_link_on_one_connection_or_with_an_old_node_on_its_own() {
    for (format, connections) in [(NEWEST_FORMAT, 1), (31, 3)].into_iter().filter(|it| it.0 >= NEWEST_FORMAT - 1) {
        let mut rig = Rig::linked(format);
        assert_eq!(rig.node.metrics.open.get(), connections);
        for seat in 0..3 {
            let large = seat.to_string().repeat(2 << 20);
            rig.say(seat, &large);
            rig.node.links.post(rig.link_of(seat), &Outgoing::prepare(large, |_| Vec::new()), Kind::Sent);
        }
        rig.run_until(|rig| rig.node.heard.len() == 9 && rig.heard.iter().all(|heard| heard.len() == 2));
        rig.node.links.send_to_each(|_| true, &"to all");
        rig.run_until(|rig| rig.heard.iter().all(|heard| heard.len() == 3));
        for seat in 0..3 {
            assert_eq!(rig.heard[seat], ["up", &format!("2 MiB of {seat}"), "to all"]);
            assert_eq!(rig.heard_from(seat), [format!("2 MiB of {seat}")]);
        }
    }
}

#[test]
fn a_node_and_every_thread_hear_that_their_connection_has_ended() {
    let mut rig = Rig::linked(NEWEST_FORMAT);
    rig.node.links.post_encoded(rig.link_of(1), &[0xFF], Kind::Sent);
    rig.node.links.send(rig.link_of(1), &"after the garbled one");
    rig.run_until(|rig| rig.heard.iter().all(|heard| heard.len() == 3) && rig.node.heard.len() == 10);
    assert_eq!(rig.heard, [["up", "down", "up"]; 3]);
    assert!((0..3).all(|seat| rig.heard_from(seat) == ["down"]));
}

#[test]
fn a_thread_that_is_held_up_holds_up_no_other_and_loses_nothing() {
    let mut rig = Rig::linked(NEWEST_FORMAT);
    rig.held_up = Some(0);
    (0..3).for_each(|seat| rig.node.links.send(rig.link_of(seat), &"reply"));
    let now = Instant::now();
    rig.say(1, "request");
    rig.threads[1].flush(now);
    assert!(rig.threads[1].prepare_to_sleep(now) <= now + ALARM_MIN, "nothing else would wake it");
    rig.run_until(|rig| rig.heard[1..] == [["up", "reply"]; 2]);
    rig.held_up = None;
    rig.run_until(|rig| rig.heard[0] == ["up", "reply"]);
}

#[test]
fn a_sleeping_thread_is_woken_for_its_own_news_alone() {
    let mut rig = Rig::linked(NEWEST_FORMAT);
    rig.held_up = Some(2);
    rig.threads[2].prepare_to_sleep(Instant::now());
    rig.node.links.send(rig.link_of(1), &"for another");
    rig.run_until(|rig| rig.heard[1].len() == 2);
    assert!(!rig.was_woken[2].load(SeqCst));
    rig.node.links.send(rig.link_of(2), &"reply");
    rig.run_until(|rig| rig.was_woken[2].load(SeqCst));
}

#[test]
fn a_thread_that_reads_nothing_costs_a_connection_and_not_memory() {
    let mut rig = Rig::linked(NEWEST_FORMAT);
    rig.held_up = Some(2);
    let page = Outgoing::prepare("x".repeat(16 << 20), |_| Vec::new());
    (0..24).for_each(|_| rig.node.links.post(rig.link_of(2), &page, Kind::Sent));
    rig.run_until(|rig| rig.heard[0] == ["up", "down", "up"]);
    rig.held_up = None;
    rig.turn_threads();
    assert_eq!(rig.heard[2].len(), 3 + UNREAD_BYTES_MAX / (16 << 20));
}

#[test]
fn a_thread_that_fills_its_link_waits_and_leaves_the_others_room() {
    let mut rig = Rig::linked(NEWEST_FORMAT);
    let (large, mut sent) = ("x".repeat(1 << 20), 0);
    while rig.threads[0].has_room(NODE, large.len()) {
        rig.say(0, &large);
        rig.turn_threads();
        sent += 1;
        assert!(sent < 100, "the node has read nothing");
    }
    assert!(rig.threads[0].has_room(NODE, 10));
    for _ in 0..6 {
        assert!(rig.threads[1].has_room(NODE, large.len()));
        rig.say(1, &large);
        (0..2).for_each(|_| rig.turn_threads());
    }
    rig.say(2, "small");
    rig.run_until(|rig| rig.heard_from(0).len() == sent && rig.heard_from(1).len() == 6);
    let place = |text| rig.node.heard.iter().rposition(|heard| heard.1 == text).unwrap();
    assert!(place("small") + 6 < place("1 MiB of x"));
    rig.run_until(|rig| rig.threads[0].has_room(NODE, large.len()));
}

#[test]
fn held_messages_leave_by_themselves_and_keep_their_order() {
    let mut rig = Rig::linked(NEWEST_FORMAT);
    let (mut sent, mut holds, started) = (Vec::new(), 0, Instant::now());
    while holds < 20 {
        assert!(started.elapsed() < Duration::from_secs(60), "only {holds} replies were held");
        let kind = if sent.len() % 5 == 4 { Kind::Sent } else { Kind::Patient };
        sent.push(sent.len().to_string());
        rig.threads[0].send(NODE, sent.last().unwrap(), kind);
        rig.node.links.post(rig.link_of(0), &Outgoing::Plain(sent.last().unwrap()), kind);
        rig.turn_threads();
        // This stands for the network.
        std::thread::sleep(Duration::from_millis(1));
        rig.node.turn();
        let soon = Instant::now() + Duration::from_millis(4);
        holds += usize::from(rig.node.links.deadline(Instant::now()).is_some_and(|due| due <= soon));
    }
    rig.run_until(|rig| rig.heard[0].len() > sent.len() && rig.heard_from(0).len() == sent.len());
    assert!(rig.heard[0][1..] == sent && rig.heard_from(0) == sent);
}
