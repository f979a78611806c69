//! One thread's connections, and the choice of a server for each request.

use std::cell::{Cell, RefCell};
use std::io;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::Semaphore;
use tokio::time::{timeout, timeout_at};

use crate::connection::Connection;
use crate::topology::{CONNECT_TIMEOUT, Server};
use crate::{Error, Topology};

pub struct Pool {
    pub(crate) topology: Arc<Topology>,
    /// In the order of the topology's servers.
    lanes: Vec<Lane>,
    connections_max: usize,
    /// Where the next search for a server starts, so that idle servers take turns.
    turn: Cell<usize>,
    connection_waits: Cell<u64>,
}

struct Lane {
    /// Last in, first out. Each is kept with the server's generation when it was opened.
    idle: RefCell<Vec<(Connection, u64)>>,
    in_flight: Cell<usize>,
    /// As drivers' `maxConnecting`: a stall must not become a storm of new connections.
    connecting: Semaphore,
}

/// A wait for a connection is counted from this length on, since it is the client's delay and not the server's.
const CONNECTION_WAIT_MIN: Duration = Duration::from_millis(10);
const SELECTION_TIMEOUT: Duration = Duration::from_secs(30);
/// How often a request that has no reply looks at its deadline, and at whether its server has been lost.
const PATIENCE_CHECK: Duration = Duration::from_secs(1);

impl Pool {
    pub fn new(topology: Arc<Topology>, connections_max: usize) -> Rc<Self> {
        let lane = |_| Lane { idle: RefCell::default(), in_flight: 0.into(), connecting: Semaphore::new(2) };
        let lanes = topology.servers.iter().map(lane).collect();
        Rc::new(Self { topology, lanes, connections_max, turn: 0.into(), connection_waits: 0.into() })
    }

    /// Opens about `count` connections ahead of need, as drivers' `minPoolSize` does.
    pub async fn warm(&self, count: usize) {
        for _ in 0..count {
            let Some(index) = self.least_busy(None) else { return };
            let server = &self.topology.servers[index];
            let Ok(opened) = open(server).await else { return };
            self.lanes[index].idle.borrow_mut().push(opened);
        }
    }

    /// How many requests have had a long wait for a connection since the last call.
    pub fn take_connection_waits(&self) -> u64 {
        self.connection_waits.take()
    }

    /// Waits for a server that takes writes, and prefers any other to `avoid`.
    pub(crate) async fn select(&self, avoid: Option<usize>, deadline: Instant) -> Result<usize, Error> {
        if let Some(index) = self.least_busy(avoid) {
            return Ok(index);
        }
        let give_up = deadline.min(Instant::now() + SELECTION_TIMEOUT);
        loop {
            let change = self.topology.became_available.notified();
            if let Some(index) = self.least_busy(avoid) {
                return Ok(index);
            }
            timeout_at(give_up.into(), change).await.map_err(|_| Error::NoServer)?;
        }
    }

    fn least_busy(&self, avoid: Option<usize>) -> Option<usize> {
        let (count, first) = (self.lanes.len(), self.turn.replace(self.turn.get().wrapping_add(1)));
        (0..count)
            .map(|step| first.wrapping_add(step) % count)
            .filter(|&index| self.topology.servers[index].is_available())
            .min_by_key(|&index| {
                let server = &self.topology.servers[index];
                (Some(index) == avoid, server.is_slow(), !server.is_near, self.lanes[index].in_flight.get())
            })
    }

    pub(crate) async fn round_trip(
        &self,
        index: usize,
        request: &mut [u8],
        reply: &mut Vec<u8>,
        deadline: Instant,
    ) -> Result<(), Error> {
        let (server, lane) = (&self.topology.servers[index], &self.lanes[index]);
        let generation = server.generation();
        let mut exchange = pin!(async {
            let (mut connection, generation) = self.check_out(server, lane).await?;
            connection.round_trip(request, reply).await?;
            lane.idle.borrow_mut().push((connection, generation));
            Ok(())
        });
        lane.in_flight.update(|count| count + 1);
        let result = loop {
            match timeout(PATIENCE_CHECK, &mut exchange).await {
                Ok(result) => break result.map_err(Error::Network),
                Err(_) if Instant::now() >= deadline => break Err(Error::TimedOut),
                Err(_) if server.generation() != generation && !server.is_available() => {
                    break Err(io::Error::other("the server stopped answering").into());
                }
                Err(_) => {}
            }
        };
        lane.in_flight.update(|count| count - 1);
        if matches!(result, Err(Error::Network(_))) {
            server.mark_lost(generation);
        }
        result
    }

    async fn check_out(&self, server: &Server, lane: &Lane) -> io::Result<(Connection, u64)> {
        if let Some(idle) = lane.take_idle(server) {
            return Ok(idle);
        }
        let began = Instant::now();
        let connection = self.wait_for_connection(server, lane).await;
        self.connection_waits.update(|waits| waits + u64::from(began.elapsed() >= CONNECTION_WAIT_MIN));
        connection
    }

    async fn wait_for_connection(&self, server: &Server, lane: &Lane) -> io::Result<(Connection, u64)> {
        let _turn = lane.connecting.acquire().await;
        if let Some(idle) = lane.take_idle(server) {
            return Ok(idle);
        }
        self.make_room();
        // Boxed because it is rare and large, and would otherwise be part of every operation's future.
        Box::pin(open(server)).await
    }

    /// Closes an idle connection to another server, so that the total keeps within the file descriptors allowed for.
    fn make_room(&self) {
        let total: usize = self.lanes.iter().map(|lane| lane.in_flight.get() + lane.idle.borrow().len()).sum();
        if total > self.connections_max {
            self.lanes.iter().find_map(|lane| lane.idle.borrow_mut().pop());
        }
    }
}

impl Lane {
    fn take_idle(&self, server: &Server) -> Option<(Connection, u64)> {
        let mut idle = self.idle.borrow_mut();
        std::iter::from_fn(|| idle.pop()).find(|(_, generation)| *generation == server.generation())
    }
}

async fn open(server: &Server) -> io::Result<(Connection, u64)> {
    let generation = server.generation();
    let connection =
        timeout(CONNECT_TIMEOUT, Connection::open(&server.dialer, &server.address, &mut Vec::new())).await??;
    Ok((connection, generation))
}
