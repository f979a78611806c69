//! What a server or a simulator drives: frames from clients go in, and frames for clients come out.

use std::cell::{Cell, RefCell};
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use waybill_protocol::Instant;
use waybill_router::{ReplyMemory, TaskId, Worker};

use crate::access::{LoginAttempt, LoginThrottle, Ration};
use crate::activity::{Activities, Review, lock};
use crate::connection::{Connection, Detached};
use crate::fail_point::FailPoints;
use crate::finished::Finished;
use crate::frame::Malformed;
use crate::leaving::LeavingFlag;
use crate::missing::MissingFeatures;
use crate::pools::Pools;
use crate::process::Process;
use crate::queries::{QueryStats, Table};
use crate::refusal::{Refusal, UNAUTHENTICATED_CLIENT_BYTES_MAX};

/// The client connections of one router thread. Commands run as tasks of that thread's `Worker`.
///
/// Its driver loops: pass in what has arrived (`handle_*`), call `Worker::run`, then call `drain_effects`.
pub struct Frontend {
    pub(crate) host: Rc<Host>,
    pub(crate) review: Review,
    queries: Arc<Mutex<Table>>,
    pub(crate) connections: FxHashMap<ConnectionId, (Rc<Connection>, TaskId)>,
}

/// What the frontends of one router process share. Make one, and clone it for each thread.
#[derive(Clone, Default)]
pub struct Service(pub(crate) Arc<Shared>);

/// Where the router runs, for the commands that ask.
#[derive(Clone, Debug, Default)]
pub struct Machine {
    /// The name that the router was given with `--cluster`.
    pub cluster: String,
    /// `host:port`.
    pub address: String,
    pub pid: u32,
    pub cores: usize,
    pub memory_bytes: u64,
    pub connections_max: usize,
    /// Measures the process's resident memory, in bytes.
    pub resident_bytes: Option<fn() -> u64>,
}

/// Chosen by the driver, and never reused on one frontend.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// Stands for a reply until it has left the process.
#[derive(Debug)]
pub struct Unsent {
    pub(crate) _memory: Option<ReplyMemory>,
    /// The next reply of a stream waits for this to be dropped.
    pub(crate) _next: Option<futures::channel::oneshot::Sender<()>>,
}

/// An effect may name a connection that has closed since.
#[derive(Debug)]
pub enum Effect {
    /// Write this whole frame, after those before it. Do not read from a client that leaves much of it unread.
    /// Keep `memory` until the frame has been written.
    Send { connection: ConnectionId, frame: Vec<u8>, memory: Option<Unsent> },
    /// Read from this connection again, after `handle_frame` said to stop.
    Resume { connection: ConnectionId },
    /// Close the socket, and call `handle_closed`. There is no `cause` when a fail point asked for it.
    Close { connection: ConnectionId, cause: Option<Malformed> },
}

#[derive(Default)]
pub(crate) struct Shared {
    pub(crate) machine: Machine,
    pub(crate) process: Option<Box<dyn Process>>,
    pub(crate) activities: Activities,
    pub(crate) pools: Pools,
    pub(crate) queries: QueryStats,
    pub(crate) fail_points: FailPoints,
    pub(crate) leaving: LeavingFlag,
    pub(crate) missing_features: MissingFeatures,
    pub(crate) connections_opened: AtomicU64,
    pub(crate) connections_open: AtomicU64,
    /// Zero for none.
    pub(crate) default_time_limit_ms: AtomicU64,
    pub(crate) logins: LoginThrottle,
    pub(crate) roleless: Ration,
    /// For users who may not write.
    pub(crate) inquiries: Ration,
    /// For those users' transactions in sessions that this router has not met.
    pub(crate) new_sessions: Ration,
}

/// What the connections of one thread share.
pub(crate) struct Host {
    pub(crate) worker: Worker,
    pub(crate) shared: Arc<Shared>,
    pub(crate) effects: RefCell<Vec<Effect>>,
    /// A command other than `hello` has begun since `poll_activity`.
    pub(crate) has_worked: Cell<bool>,
    /// Absent unless the driver collects them.
    pub(crate) finished: RefCell<Option<Vec<Finished>>>,
    pub(crate) shape_scratch: RefCell<String>,
    pub(crate) holders: crate::conflicts::Holders,
}

impl Service {
    pub fn new(machine: Machine, process: impl Process + 'static) -> Self {
        Self(Arc::new(Shared { machine, process: Some(Box::new(process)), ..Shared::default() }))
    }
}

impl Frontend {
    pub fn new(service: &Service, worker: Worker) -> Self {
        let host = Host {
            worker,
            shared: service.0.clone(),
            effects: RefCell::default(),
            has_worked: Cell::default(),
            finished: RefCell::default(),
            shape_scratch: RefCell::default(),
            holders: Default::default(),
        };
        let queries = service.0.queries.add_table();
        Self { host: Rc::new(host), review: Review::default(), queries, connections: FxHashMap::default() }
    }

    pub fn handle_opened(&mut self, id: ConnectionId, address: SocketAddr) {
        self.host.shared.connections_open.fetch_add(1, Ordering::Relaxed);
        let serial = self.host.shared.connections_opened.fetch_add(1, Ordering::Relaxed) + 1;
        let member = self.host.shared.pools.open(serial, address.ip(), self.host.worker.now().instant);
        let connection = Rc::new(Connection::new(self.host.clone(), id, serial, address.ip(), member));
        connection.tracker.activity.set_peer(waybill_router::Peer { address, application: None });
        self.host.shared.activities.open(&connection);
        self.serve(id, connection);
    }

    /// Takes out a connection that `is_idle`, for another frontend of the same `Service` to `attach`.
    pub fn detach(&mut self, id: ConnectionId) -> Detached {
        let (connection, task) = self.connections.remove(&id).expect("only an open connection is detached");
        self.host.worker.cancel(task);
        Rc::into_inner(connection).expect("only its task shared it").detach()
    }

    pub fn attach(&mut self, id: ConnectionId, detached: Detached) {
        self.serve(id, Rc::new(Connection::attach(self.host.clone(), id, detached)));
    }

    fn serve(&mut self, id: ConnectionId, connection: Rc<Connection>) {
        let task = self.host.worker.spawn(connection.clone().serve());
        let earlier = self.connections.insert(id, (connection, task));
        assert!(earlier.is_none(), "{id:?} was opened twice");
    }

    /// Whether the connection must log in, and has no user.
    pub fn is_unauthenticated_client(&self, id: ConnectionId) -> bool {
        self.connections.get(&id).is_some_and(|(connection, _)| connection.is_unauthenticated_client())
    }

    /// Whether none of its frames is running or waiting to.
    pub fn is_idle(&self, id: ConnectionId) -> bool {
        self.connections.get(&id).is_none_or(|(connection, _)| connection.is_idle())
    }

    /// For a password that the driver has checked itself. Gives how long to wait before answering.
    pub fn record_login(&self, attempt: &LoginAttempt) -> Duration {
        self.host.shared.audit_login(attempt, None);
        self.host.shared.logins.record(attempt, self.host.worker.now().instant)
    }

    /// Whether reads are waiting for the memory that unsent replies hold.
    pub fn is_short_of_memory(&self) -> bool {
        self.host.worker.router().memory_waiters() > 0
    }

    /// Why a frame of this length should be answered without being kept, if it should.
    pub fn refusal(&self, id: ConnectionId, length: usize) -> Option<Refusal> {
        (length > UNAUTHENTICATED_CLIENT_BYTES_MAX && self.is_unauthenticated_client(id))
            .then_some(Refusal::TooLargeForUnauthenticatedClient)
    }

    /// Takes one whole frame, as [`frame_length`](crate::frame_length) measured it. A connection's frames run one at a
    /// time, in order.
    ///
    /// Returns whether to go on reading from the connection. If not, `Effect::Resume` will follow. Frames that have
    /// been read already may still be passed in.
    #[must_use]
    pub fn handle_frame(&mut self, id: ConnectionId, frame: Bytes) -> bool {
        self.connections.get(&id).is_none_or(|(connection, _)| connection.receive(frame))
    }

    /// Drops the command that the client was waiting for, if any. Its unacknowledged writes still run.
    pub fn handle_closed(&mut self, id: ConnectionId) {
        let Some((connection, task)) = self.connections.remove(&id) else { return };
        self.host.shared.connections_open.fetch_sub(1, Ordering::Relaxed);
        self.host.shared.activities.close(&connection);
        // Nobody else's commands may outlive their connections, which are what bounds them.
        if connection.owes_reply() || !connection.may_change_anything() {
            self.host.worker.cancel(task);
        } else {
            connection.close();
        }
        self.host.shared.pools.close(&connection.member);
        if let Some(pinned) = connection.pinned.take() {
            pinned.end(&self.host.worker);
        }
    }

    /// Swaps `finished`, which must be empty, for the commands that have ended since the last call. None are kept
    /// before the first. If there are any, it adds them to the statistics, and returns the time that `clock` gave.
    pub fn collect_finished(
        &mut self,
        finished: &mut Vec<Finished>,
        clock: impl FnOnce() -> Instant,
    ) -> Option<Instant> {
        std::mem::swap(self.host.finished.borrow_mut().get_or_insert_default(), finished);
        let ended = (!finished.is_empty()).then(clock)?;
        let (mut table, wall) = (lock(&self.queries), self.host.worker.now().wall);
        finished.iter_mut().for_each(|command| self.host.shared.queries.record(&mut table, command, ended, wall));
        Some(ended)
    }

    /// Ends a turn. `apply` may call this frontend.
    pub fn drain_effects(&mut self, mut apply: impl FnMut(&mut Self, Effect)) {
        self.review();
        let mut effects = self.host.effects.take();
        effects.drain(..).for_each(|effect| apply(self, effect));
        // Only tasks add effects, and none has run since. The buffer goes back for the sake of its capacity.
        effects.append(&mut self.host.effects.borrow_mut());
        self.host.effects.replace(effects);
    }
}
