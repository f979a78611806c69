//! Accepting clients, and turning away those that there is no room for.
//!
//! Invariant: clients never take the last file descriptors, which links to nodes and the HTTP port need. The kernel
//! hands out the lowest free number, so it is enough to refuse a client that was given one of the highest.

use std::os::fd::{AsRawFd, RawFd};
use std::time::{Duration, Instant};

use mio::{Events, Poll};
use waybill_router::Router;
use waybill_wire::Refusal;

use super::Workers;
use super::unauthenticated_clients::{UnauthenticatedClient, UnauthenticatedClients};
use super::visits::Mail;
use crate::net::{self, Complaints, Listener};
use crate::{Settings, process};

/// New clients go to a second worker past this many, to a third past four times as many, and so on. That shares out the
/// handshakes of a crowd. `balance` then moves them to where they are best served.
const CLIENTS_OF_A_LONE_WORKER: i64 = 32;
/// So many may be waiting to be told why they are refused. Any more are just closed.
const TURNED_AWAY_MAX: i64 = 64;
const TURNED_AWAY_STAY_MAX: Duration = Duration::from_secs(2);

/// A client that is let in counts as an unauthenticated client, if logins are required.
pub(super) type Admission = Result<Option<UnauthenticatedClient>, Refusal>;

/// How many descriptors from this one on may be used for clients, and how many after those are kept from them.
pub(super) fn spare_descriptors(descriptor: RawFd) -> (i64, i64) {
    let limit = process::descriptors_max() as i64;
    let reserve = if limit >= 16_384 { limit / 8 } else { (limit / 4).min(128) };
    (limit - reserve - i64::from(descriptor), reserve)
}

/// How many unauthenticated clients have lately been told why they are refused.
struct Told {
    since: Instant,
    count: i64,
}

impl Told {
    fn allows(&mut self, now: Instant) -> bool {
        if now - self.since > TURNED_AWAY_STAY_MAX {
            *self = Self { since: now, count: 0 };
        }
        self.count += 1;
        self.count <= TURNED_AWAY_MAX / 2
    }
}

/// Gives new clients to the workers in turn.
pub(super) fn deal(
    mut poll: Poll,
    mut listener: Listener,
    router: &Router,
    workers: &Workers,
    settings: &Settings,
) -> ! {
    let mut events = Events::with_capacity(1);
    let (mut complaints, unauthenticated_clients) =
        (Complaints::default(), UnauthenticatedClients::new(settings.connections_max));
    let mut told = Told { since: Instant::now(), count: 0 };
    let mut turn = 0;
    loop {
        net::wait(&mut poll, &mut events, &[listener.retry_at()]);
        let now = Instant::now();
        while let Some(socket) = listener.accept(now) {
            let clients = workers.connections.get();
            let (seats, (descriptors, reserve)) =
                (settings.connections_max as i64 - clients, spare_descriptors(socket.as_raw_fd()));
            let address = socket.peer_addr().ok().map(|peer| peer.ip().to_canonical());
            let admission = match (seats, descriptors, address.filter(|_| settings.auth)) {
                (..=0, ..) => Err(Refusal::TooManyConnections),
                (_, ..=0, _) => Err(Refusal::OutOfDescriptors),
                (.., None) => Ok(None),
                (.., Some(address)) => {
                    // Descriptors are reused, so a low one does not show that there is room.
                    let room = seats.min(spare_descriptors(0).0 - clients);
                    unauthenticated_clients.admit(address, room).map(Some).ok_or(Refusal::TooManyUnauthenticatedClients)
                }
            };
            if let Err(refusal) = admission {
                router.note_turned_away(address.filter(|_| refusal == Refusal::TooManyUnauthenticatedClients));
                if let Some(unlogged) = complaints.allow(now) {
                    tracing::error!(clients, ?address, unlogged, "turning a client away: {refusal}");
                }
            }
            // Those that are turned away take room too, until they have been told why.
            let may_stay = !matches!(admission, Err(Refusal::TooManyUnauthenticatedClients)) || told.allows(now);
            if may_stay && seats > -TURNED_AWAY_MAX && descriptors > -TURNED_AWAY_MAX.min(reserve / 4) {
                let wanted = (clients / CLIENTS_OF_A_LONE_WORKER).isqrt() as usize + 1;
                turn = workers.loads.next_ready(turn, wanted);
                workers.connections.inc();
                workers.mailboxes[turn].post(Mail::Client(socket, admission));
            }
        }
    }
}
