//! The thread that owns a node's sockets and its core.

use std::sync::mpsc::{Receiver, Sender};
use std::time::{Duration, Instant};

use mio::{Events, Poll};
use waybill_node::{Effect, Fatal, PeerMessage};
use waybill_protocol::{NodeMessage, Now, RouterMessage};
use waybill_storage::LogJob;

use super::disk::Disk;
use super::peers::Peers;
use super::{Core, Mail};
use crate::net::{self, LinkEvent, Links, Listener, Party, SCRATCH_BYTES, Source};
use crate::process::Clocks;

const FREE_SPACE_EVERY: Duration = Duration::from_millis(500);
const REPORT_EVERY: Duration = Duration::from_secs(2);

pub(super) struct EventLoop {
    pub core: Core,
    pub disk: Disk,
    pub clocks: Clocks,
    pub poll: Poll,
    pub listener: Listener,
    pub links: Links,
    pub peers: Peers,
    /// It was started as a replacement, and has not yet said that it has caught up.
    pub is_newcomer: bool,
    pub inbox: Receiver<Mail>,
    pub log_jobs: Sender<LogJob>,
}

impl EventLoop {
    /// Runs until the node has retired.
    pub(super) fn run(&mut self) -> Result<(), Fatal> {
        crate::avoid_disk_interrupts();
        let mut events = Events::with_capacity(1024);
        let mut scratch = vec![0; SCRATCH_BYTES];
        let mut measure_space_at = Instant::now();
        let mut report_at = Instant::now() + REPORT_EVERY;
        loop {
            let (instant, now) = self.clocks.read();
            self.note(instant, &events);
            self.read_mail(now);
            self.read_links(instant, now, &mut scratch);
            // No wake-up is spent on this: heartbeats come more often.
            if measure_space_at <= instant {
                measure_space_at = instant + FREE_SPACE_EVERY;
                self.disk.free_bytes().into_iter().for_each(|bytes| self.core.handle_free_space(bytes));
            }
            if report_at <= instant {
                report_at = instant + REPORT_EVERY;
                self.report_progress();
            }

            self.core.flush(now)?;
            self.carry_out_effects();
            self.peers.arrange_calls(instant, &mut self.links, self.core.roster().version(), || self.core.addresses());
            if self.core.is_retired() {
                return Ok(());
            }
            let core_deadline = self.clocks.to_machine(self.core.poll_timeout());
            let deadlines = [core_deadline, self.links.deadline(instant), self.listener.retry_at()];
            net::wait(&mut self.poll, &mut events, &deadlines);
        }
    }

    /// Whoever started a replacement is watching its output.
    fn report_progress(&mut self) {
        if !self.is_newcomer {
            return;
        }
        let status = self.core.status().replica;
        match (status.progress, status.waiting_for) {
            (Some(progress), _) => tracing::info!("catching up: {progress}"),
            (None, Some(wait)) => tracing::info!("waiting for {wait}"),
            (None, None) => {
                tracing::info!("caught up: this node now votes");
                self.is_newcomer = false;
            }
        }
    }

    fn note(&mut self, instant: Instant, events: &Events) {
        let mut has_callers = self.listener.retry_at().is_some_and(|due| due <= instant);
        for event in events {
            match event.token().into() {
                Source::Link(id) => self.links.note(id, event),
                Source::Listener => has_callers = true,
                Source::Waker | Source::Client(_) => {}
            }
        }
        while has_callers && let Some(socket) = self.listener.accept(instant) {
            self.links.adopt(instant, socket);
        }
    }

    fn read_mail(&mut self, now: Now) {
        for mail in self.inbox.try_iter() {
            match mail {
                Mail::LogDone(result) => self.core.handle_log_done(now, result),
                Mail::Visit(visit) => visit(&mut self.core, now),
                Mail::Stop => {
                    tracing::info!("asked to stop");
                    self.core.retire(now);
                }
            }
        }
    }

    fn read_links(&mut self, instant: Instant, now: Now, scratch: &mut [u8]) {
        let Self { core, peers, links, .. } = self;
        let mut inspections = Vec::new();
        links.receive(instant, scratch, |link, party, event| {
            match (party, event) {
                (Party::Router, LinkEvent::Up) => core.handle_link_opened(link),
                (Party::Router, LinkEvent::Message(bytes)) => match net::decode(bytes)? {
                    RouterMessage::Inspect { id } => inspections.push((link, id)),
                    message => core.handle_router_message(now, link, message),
                },
                (Party::Router, LinkEvent::Down) => core.handle_link_closed(now, link),
                (Party::Node(_, peer), LinkEvent::Up) => peers.add(peer, link),
                (Party::Node(_, peer), LinkEvent::Message(bytes)) => {
                    let message: PeerMessage = net::decode(bytes)?;
                    if message.from != peer {
                        return Err(net::invalid(format!("member {peer} sent a message as {}", message.from)));
                    }
                    core.handle_peer_message(now, message);
                }
                (Party::Node(_, peer), LinkEvent::Down) => {
                    if peers.remove(peer, link) {
                        core.handle_peer_lost(now, peer);
                    }
                }
            }
            Ok(())
        });
        if !inspections.is_empty() {
            let report = super::report::of(core, now);
            for (link, id) in inspections {
                links.send(link, &NodeMessage::Report { id, report: report.clone() });
            }
        }
    }

    /// The log's job starts before any socket is written, so the sync runs while the entries travel.
    fn carry_out_effects(&mut self) {
        while let Some(effect) = self.core.poll_effect() {
            match effect {
                Effect::WriteLog(job) => self.log_jobs.send(job).expect("the log's thread never ends"),
                Effect::ToRouter { link, message } => self.links.send(link, &message),
                Effect::ToPeer(message) => {
                    self.peers.links_with(message.to).for_each(|link| self.links.send(link, &message));
                }
            }
        }
        self.links.flush();
    }
}
