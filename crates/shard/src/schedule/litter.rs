//! Finished requests, on their way back to the workers that drafted them.
//!
//! A request and its draft are dozens of small allocations, most of which the primary's thread has never read. To free them it would
//! have to fetch each from another processor's cache.
//!
//! Invariant: no more than `BIN_REQUESTS_MAX` wait for a worker, and `Litter::clear` frees all that no worker has come for.

use std::sync::Arc;

use parking_lot::Mutex;
use waybill_protocol::Request;

use crate::data::draft::Drafts;

/// So many are handed over under one lock.
const REQUESTS_PER_BAG: usize = 16;
const BIN_REQUESTS_MAX: usize = 1024;
/// A batch may be large, and is freed at once.
const STATEMENTS_MAX: usize = 2;

type Bag = Vec<(Request, Drafts)>;

#[derive(Default)]
pub(crate) struct Litter {
    bag: Bag,
    bin: Bin,
}

/// Clones share it.
#[derive(Clone, Default)]
pub(crate) struct Bin(Arc<Mutex<Vec<Bag>>>);

impl Litter {
    pub(crate) fn bin(&self) -> Bin {
        self.bin.clone()
    }

    pub(super) fn discard(&mut self, request: Request, drafts: Drafts) {
        if drafts.traits.is_none() || drafts.statements.len() > STATEMENTS_MAX {
            return;
        }
        self.bag.push((request, drafts));
        if self.bag.len() == REQUESTS_PER_BAG {
            let bag = std::mem::replace(&mut self.bag, Vec::with_capacity(REQUESTS_PER_BAG));
            let mut bags = self.bin.0.lock();
            if bags.len() < BIN_REQUESTS_MAX / REQUESTS_PER_BAG {
                bags.push(bag);
            }
        }
    }

    pub(super) fn clear(&mut self) {
        self.bag.clear();
        self.bin.empty();
    }
}

impl Bin {
    pub(crate) fn empty(&self) {
        let bags = std::mem::take(&mut *self.0.lock());
        drop(bags);
    }
}
