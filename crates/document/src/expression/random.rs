//! `$rand`. A core has no randomness of its own, so `Variables` writes a seed into each use of it, as `{$rand: {$const: seed}}`.
//!
//! Invariant: in a query's filter or projection, and in an update, the numbers depend only on the seed and the stored document.
//! A write may test its filter against one document several times, in several processes, and a fresh draw each time would
//! square the odds. In any other stage of a pipeline documents may be alike, so the numbers come from a counter; such a stage
//! runs once, in the router.

use std::{
    cell::{Cell, OnceCell},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::Scope;
use crate::{
    Result,
    value::{Value, ValueBuf},
    work,
};

#[derive(Clone, Debug)]
pub(crate) struct Random {
    seed: u64,
    drawn: Arc<AtomicU64>,
}

/// The numbers that have been drawn for one stored document.
pub(crate) struct Draws<'a> {
    document: &'a [u8],
    hash: OnceCell<u64>,
    drawn: Cell<u64>,
}

impl Random {
    pub(super) fn parse(operand: Value) -> Result<Self> {
        if let Some(seed) = operand.get("$const").integer() {
            return Ok(Self { seed: seed.cast_unsigned(), drawn: Arc::default() });
        }
        ensure!(operand.is_container(), 10065, "$rand takes an empty object");
        ensure!(operand.is_empty(), 3040501, "$rand takes no arguments");
        bail!(QueryFeatureNotAllowed, "$rand can be used only in a query, an update or a pipeline")
    }

    /// Whether this operand of `$rand` is legal, with a seed or without.
    pub(crate) fn takes_seed(operand: Value) -> bool {
        operand.is_container() && operand.is_empty() || operand.get("$const").integer().is_some()
    }

    /// From 0 up to 1.
    pub(super) fn draw(&self, scope: &Scope) -> ValueBuf {
        let (subject, drawn) = scope.draws.map_or_else(|| (0, self.drawn.fetch_add(1, Relaxed)), Draws::next);
        let bits = xxh3_64_with_seed([subject, drawn].map(u64::to_le_bytes).as_flattened(), self.seed);
        ((bits >> 11) as f64 / (1_u64 << 53) as f64).into()
    }
}

impl<'a> Draws<'a> {
    pub(crate) fn of(document: Value<'a>) -> Self {
        Self { document: document.bytes, hash: OnceCell::new(), drawn: Cell::new(0) }
    }

    fn next(&self) -> (u64, u64) {
        let hash = self.hash.get_or_init(|| {
            work::charge(self.document.len() / 8);
            xxh3_64(self.document)
        });
        (*hash, self.drawn.replace(self.drawn.get() + 1))
    }
}

impl<'a> Scope<'a> {
    pub(crate) fn drawing(self, draws: &'a Draws<'a>) -> Self {
        Self { draws: Some(draws), ..self }
    }

    /// For each `$expr` of a filter, so that the order in which they are tested makes no difference.
    pub(crate) fn draw_afresh(&self) {
        self.draws.iter().for_each(|draws| draws.drawn.set(0));
    }
}

/// Whether some part of a command may draw numbers. It errs towards yes.
pub fn may_be_random(bytes: &[u8]) -> bool {
    after_dollars(bytes).any(names_random)
}

/// What follows each dollar sign.
pub(crate) fn after_dollars(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    memchr::memchr_iter(b'$', bytes).map(|place| &bytes[place + 1..])
}

pub(crate) fn names_random(name: &[u8]) -> bool {
    name.starts_with(b"rand\0") || name.starts_with(b"sampleRate\0")
}
