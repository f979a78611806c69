//! One machine's storage: the log's files, the store and the mark, with exactly the durability that their traits
//! promise and no more.

mod files;
mod store;

use std::cell::{RefCell, RefMut};
use std::io;
use std::rc::Rc;

use rustc_hash::FxHashSet;
use waybill_storage::{Mark, MarkFile, Table};

pub(crate) use store::{SimulatedStore, rows_after_compaction};

use crate::dice::Dice;
use crate::model::WriteId;

/// A handle that the node and the simulator share.
#[derive(Clone)]
pub(crate) struct Disk(Rc<RefCell<Drive>>);

pub(crate) struct Drive {
    pub contents: Contents,
    mark: Option<Mark>,
    dice: Dice,
    /// The node is told that space is low, though writes may still succeed.
    pub short_of_space: bool,
    pub full: bool,
    pub next_sync: Option<SyncFailure>,
    /// The running process has been handed an error, so it may stop.
    pub has_failed: bool,
    /// Every write whose number has ever been in a synced part of the log.
    pub synced_writes: FxHashSet<WriteId>,
    /// Another node has taken its member's place, so what it syncs from now on is no copy that the group has.
    pub is_disowned: bool,
}

/// The data directory: what a backup copies, and a restore puts back.
#[derive(Clone, Default)]
pub(crate) struct Contents {
    log: files::Directory,
    store: store::Files,
    /// The version that the store's directory is marked with, or 0.
    pub format: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SyncFailure {
    /// Some of the write reaches the disk, and the rest is gone.
    Torn,
    /// None does. But Linux marks the pages clean, so they go on being read although no later sync will write them.
    PagesKept,
}

/// What a process may find that it did not leave.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Harm {
    Empty,
    EmptyLog,
    EmptyStore,
    Old,
    OldLog,
    OldStore,
    DamagedLog,
    DamagedStore,
}

impl Harm {
    pub(crate) const ALL: [Harm; 8] = [
        Self::Empty,
        Self::EmptyLog,
        Self::EmptyStore,
        Self::Old,
        Self::OldLog,
        Self::OldStore,
        Self::DamagedLog,
        Self::DamagedStore,
    ];
}

impl Disk {
    pub(crate) fn new(dice: Dice) -> Self {
        Self(Rc::new(RefCell::new(Drive {
            contents: Contents::default(),
            mark: None,
            dice,
            short_of_space: false,
            full: false,
            next_sync: None,
            has_failed: false,
            synced_writes: FxHashSet::default(),
            is_disowned: false,
        })))
    }

    pub(crate) fn drive(&self) -> RefMut<'_, Drive> {
        self.0.borrow_mut()
    }
}

impl Drive {
    /// The store keeps recent writes in the process's memory, so they go with it. The kernel still has the log's.
    pub(crate) fn lose_process(&mut self) {
        self.contents.store.lose_memory(&mut self.dice);
        self.has_failed = false;
    }

    pub(crate) fn lose_power(&mut self) {
        self.contents.log.lose_power(&mut self.dice);
        self.contents.store.garble_staged(&mut self.dice);
        self.mark = None;
    }

    pub(crate) fn back_up(&mut self) -> Contents {
        let mut backup = self.contents.clone();
        backup.store.lose_memory(&mut self.dice);
        backup
    }

    pub(crate) fn harm(&mut self, harm: Harm, backup: &Contents) {
        let Self { contents, dice, .. } = self;
        match harm {
            Harm::Empty => *contents = Contents::default(),
            Harm::EmptyLog => contents.log = Default::default(),
            Harm::EmptyStore => (contents.store, contents.format) = Default::default(),
            Harm::Old => contents.clone_from(backup),
            Harm::OldLog => contents.log.clone_from(&backup.log),
            Harm::OldStore => (contents.store, contents.format) = (backup.store.clone(), backup.format),
            Harm::DamagedLog => contents.log.damage(dice),
            Harm::DamagedStore => contents.store.damaged = Some(dice.pick(&Table::ALL)),
        }
    }

    /// How much of a peer's checkpoint has been copied and not yet installed.
    pub(crate) fn staged_bytes(&self) -> usize {
        self.contents.store.staged.values().map(Vec::len).sum()
    }

    /// Damage that nothing has read yet.
    pub(crate) fn hides_damage(&self) -> bool {
        self.contents.store.damaged.is_some()
    }
}

impl MarkFile for Disk {
    fn load(&self) -> Option<Mark> {
        self.drive().mark
    }

    fn store(&mut self, mark: Option<Mark>) -> io::Result<()> {
        self.drive().mark = mark;
        Ok(())
    }
}
