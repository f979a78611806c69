//! One generator's part of a job that several share.
//!
//! Invariant: every document belongs to exactly one generator, which alone writes and audits it. So each keeps its own
//! ledger and every check stays exact. They share the collections, and divide the items by turns.

use std::fmt;
use std::str::FromStr;

use anyhow::{Context, ensure};

/// The `K/N` of `--generator`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    /// From 0.
    pub(crate) index: u32,
    pub(crate) count: u32,
}

const GENERATORS_MAX: u32 = 100;
/// Each generator numbers its paperwork in a span of its own, so that its audit is a scan of one range of `_id`.
const SPAN_BITS: u32 = 40;

impl Part {
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    pub(crate) fn is_first(self) -> bool {
        self.index == 0
    }

    pub(crate) fn owns_item(self, item: u32) -> bool {
        item % self.count == self.index
    }

    /// Whether a shipment, invoice or customs document is this generator's. A stray one is the last generator's.
    pub(crate) fn owns_number(self, number: u64) -> bool {
        (number >> SPAN_BITS).min((self.count - 1).into()) == u64::from(self.index)
    }

    /// This generator's share of `total`. The shares add up to it.
    pub(crate) fn of(self, total: u64) -> u64 {
        let count = u64::from(self.count);
        total / count + u64::from(u64::from(self.index) < total % count)
    }

    pub(crate) fn first_number(self) -> u64 {
        u64::from(self.index) << SPAN_BITS
    }

    pub(crate) fn next(self) -> Option<Self> {
        (self.index + 1 < self.count).then_some(Self { index: self.index + 1, ..self })
    }
}

impl FromStr for Part {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (number, count) = text.split_once('/').context("write it as K/N, such as 2/6")?;
        let (number, count): (u32, u32) = (number.parse()?, count.parse()?);
        ensure!((1..=count).contains(&number), "K must be from 1 to N");
        ensure!(count <= GENERATORS_MAX, "at most {GENERATORS_MAX} generators can share a job");
        Ok(Self { index: number - 1, count })
    }
}

impl fmt::Display for Part {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}/{}", self.index + 1, self.count)
    }
}
