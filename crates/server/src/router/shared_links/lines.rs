//! Which threads share which connection. A *line* is a standing call to one node at one address, whose connections come and go.
//!
//! Invariant: a thread's link leads to the address that the thread itself asked for, and is on a channel that no other link
//! has had. So threads that disagree on an address have a line each, and a connection ends if any of its threads leaves.
//!
//! A node of the last release has no channels. Each thread then has a line to itself, until the node has been upgraded.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use waybill_protocol::LinkId;
use waybill_router::NodeId;

use super::tray::News;
use crate::net::{Opening, channel_of, connection_of, link_on};

/// A node, and the number of a line to it.
type Key = (NodeId, u32);

#[derive(Default)]
pub(super) struct Lines {
    lines: BTreeMap<Key, Line>,
    /// By the connections that are up.
    keys: FxHashMap<LinkId, Key>,
    /// By the links that are up.
    seats: FxHashMap<LinkId, usize>,
    last_number: u32,
    news: Vec<(usize, News)>,
    changes: Vec<Change>,
}

#[derive(Debug, PartialEq)]
pub(super) enum Change {
    Call(NodeId, u32, String),
    HangUp(NodeId, u32),
    Cut(LinkId),
}

struct Line {
    address: String,
    /// Its threads, in the order of their channels.
    seats: Vec<usize>,
    connection: Option<LinkId>,
    /// Its node is believed to have no channels.
    is_private: bool,
}

impl Lines {
    /// With no address, the thread wants no link to that node.
    pub(super) fn dial(&mut self, seat: usize, node: NodeId, address: Option<&str>) {
        let present = self.find(node, |line| line.seats.contains(&seat));
        if present.map(|key| self.lines[&key].address.as_str()) != address {
            present.into_iter().for_each(|key| self.leave(seat, key));
            address.into_iter().for_each(|address| self.join(seat, node, address, false));
        }
    }

    pub(super) fn handle_up(&mut self, node: NodeId, link: LinkId, Opening { line, has_channels }: Opening) {
        let key = (node, line);
        // The other channels came up with the first.
        let Some(line) = self.lines.get_mut(&key).filter(|_| channel_of(link) == 0) else { return };
        let (address, first) = (line.address.clone(), line.seats[0]);
        if !has_channels {
            line.is_private = true;
            line.seats.split_off(1).into_iter().for_each(|seat| self.join(seat, node, &address, true));
        } else if line.is_private && self.find_shared(node, &address).is_some() {
            self.leave(first, key);
            return self.join(first, node, &address, false);
        }
        let line = self.lines.get_mut(&key).expect("its first thread has stayed");
        (line.connection, line.is_private) = (Some(link), !has_channels);
        self.keys.insert(link, key);
        for (channel, seat) in line.seats.clone().into_iter().enumerate() {
            self.open(seat, node, link_on(link, channel));
        }
    }

    pub(super) fn handle_down(&mut self, link: LinkId) {
        let connection = connection_of(link);
        let Some(key) = self.keys.remove(&connection) else { return };
        let line = self.lines.get_mut(&key).expect("a line is removed only once it is down");
        line.connection = None;
        for (channel, &seat) in line.seats.iter().enumerate() {
            self.seats.remove(&link_on(connection, channel));
            self.news.push((seat, News::Down(key.0, link_on(connection, channel))));
        }
    }

    /// The thread whose link this is, while it is up.
    pub(super) fn seat_of(&self, link: LinkId) -> Option<usize> {
        self.seats.get(&link).copied()
    }

    /// Each with the thread that it is for.
    pub(super) fn drain_news(&mut self) -> impl Iterator<Item = (usize, News)> {
        self.news.drain(..)
    }

    pub(super) fn drain_changes(&mut self) -> impl Iterator<Item = Change> {
        self.changes.drain(..)
    }

    fn join(&mut self, seat: usize, node: NodeId, address: &str, is_private: bool) {
        let key = self.find_shared(node, address).filter(|_| !is_private).unwrap_or_else(|| {
            self.last_number += 1;
            self.changes.push(Change::Call(node, self.last_number, address.into()));
            (node, self.last_number)
        });
        let new = || Line { address: address.into(), seats: Vec::new(), connection: None, is_private };
        let line = self.lines.entry(key).or_insert_with(new);
        line.seats.push(seat);
        if let Some(link) = line.connection.map(|connection| link_on(connection, line.seats.len() - 1)) {
            self.open(seat, node, link);
        }
    }

    fn open(&mut self, seat: usize, node: NodeId, link: LinkId) {
        assert!(self.seats.insert(link, seat).is_none(), "two threads have {link:?}");
        self.news.push((seat, News::Up(node, link)));
    }

    fn leave(&mut self, seat: usize, key: Key) {
        let connection = self.lines[&key].connection;
        connection.into_iter().for_each(|connection| self.handle_down(connection));
        let seats = &mut self.lines.get_mut(&key).expect("the thread is on it").seats;
        seats.retain(|&other| other != seat);
        if seats.is_empty() {
            self.lines.remove(&key);
            self.changes.push(Change::HangUp(key.0, key.1));
        } else {
            self.changes.extend(connection.map(Change::Cut));
        }
    }

    fn find_shared(&self, node: NodeId, address: &str) -> Option<Key> {
        self.find(node, |line| !line.is_private && line.address == address)
    }

    fn find(&self, node: NodeId, is_wanted: impl Fn(&Line) -> bool) -> Option<Key> {
        self.lines.range((node, 0)..=(node, u32::MAX)).find(|(_, line)| is_wanted(line)).map(|(key, _)| *key)
    }
}

#[cfg(test)]
mod tests {
    use waybill_protocol::{GroupId, MemberId};

    use super::*;

    const NODE: NodeId = NodeId { group: GroupId(0), member: MemberId(1) };

    fn story(lines: &mut Lines) -> String {
        let mut told = Vec::from_iter(lines.drain_changes().map(|change| match change {
            Change::Call(_, line, address) => format!("call {address} on {line}"),
            Change::HangUp(_, line) => format!("hang up {line}"),
            Change::Cut(link) => format!("cut {}", link.0),
        }));
        told.extend(lines.drain_news().map(|(seat, news)| match news {
            News::Up(_, link) => format!("{seat} has {}", link.0),
            News::Down(_, link) => format!("{seat} loses {}", link.0),
            _ => unreachable!("lines tell of nothing else"),
        }));
        told.join(", ")
    }

    fn connect(lines: &mut Lines, line: u32, link: u64, has_channels: bool) -> String {
        lines.handle_up(NODE, LinkId(link), Opening { line, has_channels });
        story(lines)
    }

    #[test]
    fn threads_share_a_connection_only_while_they_agree_on_the_address() {
        let lines = &mut Lines::default();
        lines.dial(1, NODE, Some("old"));
        assert_eq!(connect(lines, 1, 4, true), "call old on 1, 1 has 4");
        [0, 1].into_iter().for_each(|seat| lines.dial(seat, NODE, Some("old")));
        assert_eq!(story(lines), "0 has 5");
        lines.dial(1, NODE, Some("new"));
        assert_eq!(story(lines), "cut 4, call new on 2, 1 loses 4, 0 loses 5");
        assert_eq!(lines.seat_of(LinkId(5)), None);
        assert_eq!([connect(lines, 1, 8, true), connect(lines, 2, 12, true)], ["0 has 8", "1 has 12"]);
        lines.handle_down(LinkId(4));
        lines.dial(0, NODE, Some("new"));
        assert_eq!(story(lines), "hang up 1, 0 loses 8, 0 has 13");
        [0, 1].into_iter().for_each(|seat| lines.dial(seat, NODE, None));
        assert_eq!(story(lines), "cut 12, hang up 2, 1 loses 12, 0 loses 13");
    }

    #[test]
    fn threads_have_a_connection_each_to_a_node_without_channels_until_it_is_upgraded() {
        let lines = &mut Lines::default();
        [0, 1].into_iter().for_each(|seat| lines.dial(seat, NODE, Some("a")));
        assert_eq!(connect(lines, 1, 4, false), "call a on 1, call a on 2, 0 has 4");
        lines.dial(2, NODE, Some("a"));
        assert_eq!([connect(lines, 2, 8, false), connect(lines, 3, 12, false)], ["call a on 3, 1 has 8", "2 has 12"]);
        [4, 8, 12].into_iter().for_each(|link| lines.handle_down(LinkId(link)));
        assert_eq!(connect(lines, 2, 16, true), "0 loses 4, 1 loses 8, 2 loses 12, 1 has 16");
        assert_eq!(
            [connect(lines, 1, 20, true), connect(lines, 3, 24, true)],
            ["hang up 1, 0 has 17", "hang up 3, 2 has 18"]
        );
        lines.handle_down(LinkId(16));
        story(lines);
        assert_eq!(connect(lines, 2, 28, false), "call a on 4, call a on 5, 1 has 28", "the upgrade was taken back");
    }
}
