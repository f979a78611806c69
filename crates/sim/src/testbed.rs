//! A small cluster for fuzzers to attack: with commands, with forged messages between its processes, or with edits to
//! its logs. A lie may rightly lead to a wrong answer, so the only promise that is checked is `KeepsRunning`.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use waybill_protocol::{GroupId, MemberId};
use waybill_storage::LogFiles;

use crate::client::LockPredictor;
use crate::dice::{Dice, millis, seconds};
use crate::disk::{Contents, Harm};
use crate::network::Process;
use crate::violation::{Promise, Violation};
use crate::workload::{Client, Workload};
use crate::world::{Death, Shape, World};

/// Every method panics if a process panics or stops. Once any other promise is broken, they do nothing more.
pub struct Testbed {
    world: World,
    dice: Dice,
    is_over: bool,
    /// A node may then refuse to start, with an error.
    has_edited_logs: bool,
}

/// Sees each message that a process sends, and may return a forgery, which is delivered just ahead of it.
pub type Forger = Box<dyn FnMut(Channel, &[u8]) -> Option<Vec<u8>>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Channel {
    ToNode,
    ToRouter,
    ToMember,
}

const GROUPS: u32 = 2;

impl Testbed {
    /// Limits are low, so that a little data reaches what lies behind them.
    pub fn new(seed: u64) -> Self {
        let (mut shape, mut dice) = (Shape::new(GROUPS, 1), Dice::new(seed));
        shape.node.replica.log_retention_bytes = 16 << 10;
        shape.node.replica.resync_chunk_bytes = 4 << 10;
        shape.node.shard.rows_per_turn = 10;
        let mut world = World::new(shape, dice.fork(), false).expect("a cluster starts");
        world.register_groups(GROUPS).expect("a cluster forms");
        Self { world, dice, is_over: false, has_edited_logs: false }
    }

    /// Sends one frame from a client, and returns the reply if it comes soon.
    pub fn call(&mut self, frame: Bytes) -> Option<Bytes> {
        let reply = Rc::new(Cell::new(None));
        let slot = reply.clone();
        self.attempt(|world| {
            let client = world.spawn(world.patient_lock_predictor(), async move |driver| {
                slot.set(driver.port.call(0, frame, seconds(1)).await);
                Ok(())
            });
            world.finish(&[client], seconds(2), "a call")
        });
        reply.take()
    }

    /// Starts the simulator's own workload, so that whatever is added to that comes under attack too.
    pub fn start_workload(&mut self) {
        let workload = Workload { pause_max: millis(200), ..Workload::draw(&mut self.dice.fork(), GROUPS) };
        let workload = Rc::new(workload);
        self.attempt(|world| {
            let (lock_predictor, ledger) =
                (LockPredictor { timeout: millis(300), ..world.patient_lock_predictor() }, world.ledger.clone());
            let client = |driver| Client::new(driver, workload.clone(), ledger.clone());
            let installer = world.spawn(lock_predictor, |driver| client(driver).set_up());
            world.finish(&[installer], seconds(2), "creating the collections")?;
            for owner in 0..workload.clients.min(3) {
                world.spawn(lock_predictor, |driver| excused(client(driver).work(owner)));
            }
            world.spawn(lock_predictor, |driver| excused(client(driver).change_indexes()));
            world.spawn(lock_predictor, |driver| excused(client(driver).rearrange()));
            Ok(())
        });
    }

    pub fn forge(&mut self, forger: Forger) {
        self.world.forger = Some(forger);
    }

    pub fn run_for(&mut self, span: Duration) {
        self.attempt(|world| world.run_for(span));
    }

    /// Kills the first group's primary, or the catalog's, and starts it again with its disk or with an empty one.
    pub fn replace_primary(&mut self, of_catalog: bool, loses_disk: bool) {
        self.attempt(|world| {
            let group = if of_catalog { GroupId::CATALOG } else { GroupId(0) };
            let Some(node) = world.primary(world.node_index(group, MemberId(1))) else { return Ok(()) };
            world.stop(Process::Node(node), Death::Killed);
            if loses_disk {
                world.nodes[node].disk.drive().harm(Harm::Empty, &Contents::default());
            }
            world.start(Process::Node(node))
        });
    }

    /// Restarts the whole first group. In between, `edit` is given each member's number and its log's files.
    pub fn edit_logs(&mut self, mut edit: impl FnMut(usize, &mut [Vec<u8>])) {
        self.has_edited_logs = true;
        self.forge(Box::new(|_, _| None));
        self.attempt(|world| {
            for node in World::members(0) {
                world.stop(Process::Node(node), Death::Killed);
                let mut disk = world.nodes[node].disk.clone();
                let mut listing = disk.list().expect("the disk is sound");
                listing.sort_unstable();
                let read = |&(file, size)| disk.read(file, 0, size as usize).expect("the disk is sound");
                let mut files: Vec<_> = listing.iter().map(read).collect();
                edit(node, &mut files);
                for ((file, _), bytes) in listing.into_iter().zip(files) {
                    disk.write(file, 0, &bytes).expect("the disk is sound");
                }
            }
            World::members(0).try_for_each(|node| world.start(Process::Node(node)))
        });
    }

    fn attempt(&mut self, step: impl FnOnce(&mut World) -> Result<(), Violation>) {
        if !self.is_over
            && let Err(violation) = step(&mut self.world)
        {
            // A member that is told of its replacement leaves in good order, and cannot know a lie from the truth.
            let is_excused = self.has_edited_logs
                || ["has been replaced", "--replaces"].iter().any(|why| violation.evidence.contains(why));
            assert!(violation.promise != Promise::KeepsRunning || is_excused, "{violation}");
            self.is_over = true;
        }
    }
}

/// A client that is told something impossible stops, and the run goes on.
async fn excused(client: impl Future<Output = Result<(), Violation>>) -> Result<(), Violation> {
    client.await.or(Ok(()))
}
