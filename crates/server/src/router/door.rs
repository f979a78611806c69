//! Accepting clients, and turning away those that there is no room for.
//!
//! Invariant: clients never take the last file descriptors, which links to nodes and the HTTP port need. The kernel
//! hands out the lowest free number, so it is enough to refuse a client that was given one of the highest.

use std::os::fd::{AsRawFd, RawFd};
use std::time::Instant;

use mio::{Events, Poll};
use prometheus_client::metrics::gauge::Gauge;
use waybill_wire::Refusal;

use super::visits::Mail;
use crate::mailbox::Mailbox;
use crate::net::{self, Complaints, Listener};
use crate::process;

/// A worker batches only its own clients' requests, so the second is used only past this many clients, the third past
/// four times as many, and the fourth past nine times.
const CLIENTS_OF_A_LONE_WORKER: i64 = 32;
/// So many may be waiting to be told why they are refused. Any more are just closed.
const TURNED_AWAY_MAX: i64 = 64;

#[derive(Clone)]
pub(super) struct WorkerThread {
    pub mailbox: Mailbox<Mail>,
    pub connections: Gauge,
}

/// How many descriptors from this one on may be used for clients, and how many after those are kept from them.
pub(super) fn spare_descriptors(descriptor: RawFd) -> (i64, i64) {
    let limit = process::descriptors_max() as i64;
    let reserve = if limit >= 16_384 { limit / 8 } else { (limit / 4).min(128) };
    (limit - reserve - i64::from(descriptor), reserve)
}

/// Gives each new client to the worker that has fewest, of those in use.
pub(super) fn deal(mut poll: Poll, mut listener: Listener, workers: &[WorkerThread], connections_max: usize) -> ! {
    let mut events = Events::with_capacity(1);
    let mut complaints = Complaints::default();
    loop {
        net::wait(&mut poll, &mut events, &[listener.retry_at()]);
        let now = Instant::now();
        while let Some(socket) = listener.accept(now) {
            let clients: i64 = workers.iter().map(|worker| worker.connections.get()).sum();
            let (seats, (descriptors, reserve)) =
                (connections_max as i64 - clients, spare_descriptors(socket.as_raw_fd()));
            let refusal = match (seats, descriptors) {
                (..=0, _) => Some(Refusal::TooManyConnections),
                (_, ..=0) => Some(Refusal::OutOfDescriptors),
                _ => None,
            };
            if let Some(refusal) = refusal
                && let Some(unlogged) = complaints.allow(now)
            {
                tracing::error!(clients, unlogged, "turning a client away: {refusal}");
            }
            if seats > -TURNED_AWAY_MAX && descriptors > -TURNED_AWAY_MAX.min(reserve / 4) {
                let in_use = (clients / CLIENTS_OF_A_LONE_WORKER).isqrt() as usize + 1;
                let worker = workers.iter().take(in_use).min_by_key(|worker| worker.connections.get());
                let worker = worker.expect("there is a worker");
                worker.connections.inc();
                worker.mailbox.post(Mail::Client(socket, refusal));
            }
        }
    }
}
