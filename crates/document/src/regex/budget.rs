//! How much the regular expressions of one query may cost to compile, and on one document to run.
//!
//! A search cannot be interrupted and a core has no clock, so each is charged beforehand, in about nanoseconds.

use std::cell::Cell;

use crate::Result;

/// Well short of an election's timeout.
const COST_MAX: usize = 250_000_000;

thread_local! {
    /// `None` outside any budget, where each charge stands alone.
    static SPENT: Cell<Option<usize>> = const { Cell::new(None) };
}

/// All that is charged on this thread until it is dropped counts together. One that is opened inside another adds nothing.
pub(crate) struct RegexBudget {
    is_outermost: bool,
}

impl RegexBudget {
    pub(crate) fn open() -> Self {
        let spent = SPENT.get();
        SPENT.set(spent.or(Some(0)));
        Self { is_outermost: spent.is_none() }
    }
}

impl Drop for RegexBudget {
    fn drop(&mut self) {
        if self.is_outermost {
            SPENT.set(None);
        }
    }
}

/// Whether it fits with room to spare, so that a way with a tighter bound is not worth preparing.
pub(super) fn is_slight(cost: usize) -> bool {
    SPENT.get().unwrap_or(0).saturating_add(cost) <= COST_MAX / 8
}

pub(super) fn check(cost: usize) -> Result<()> {
    let fits = SPENT.get().unwrap_or(0).saturating_add(cost) <= COST_MAX;
    ensure!(fits, 51156, "The regular expressions could take too long: use fewer, simpler ones, or shorter strings");
    Ok(())
}

pub(super) fn charge(cost: usize) -> Result<()> {
    check(cost)?;
    SPENT.set(SPENT.get().map(|spent| spent + cost));
    crate::work::count(cost / 4);
    Ok(())
}
