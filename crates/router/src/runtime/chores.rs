//! Background work that is worth doing only once at a time.

use std::cell::RefCell;
use std::fmt::Debug;
use std::hash::Hash;

use rustc_hash::FxHashSet;

/// Those of one handle's chores that one thread is at.
pub(crate) struct Chores<C>(RefCell<FxHashSet<C>>);

impl<C> Default for Chores<C> {
    fn default() -> Self {
        Self(RefCell::default())
    }
}

impl<C: Eq + Hash + Debug> Chores<C> {
    /// False if it is under way already.
    pub(crate) fn begin(&self, chore: C) -> bool {
        self.0.borrow_mut().insert(chore)
    }

    pub(crate) fn end(&self, chore: C) {
        assert!(self.0.borrow_mut().remove(&chore), "{chore:?} has ended without having begun");
    }
}
