//! The two ways in which an operation goes badly: no answer, which may be forgiven, and a wrong one, which is not.

use serde::{Deserialize, Serialize};

use waybill_client::{BodyFailure, Error};

#[derive(Debug, thiserror::Error)]
pub(crate) enum Failure {
    #[error(transparent)]
    Error(#[from] Error),
    #[error(transparent)]
    Wrong(#[from] Violation),
}

impl BodyFailure for Failure {
    fn as_error(&self) -> Option<&Error> {
        match self {
            Self::Error(error) => Some(error),
            Self::Wrong(_) => None,
        }
    }
}

/// An answer, or a document in the audit, that no correct server could have given.
#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
#[error("{detail}")]
pub struct Violation {
    pub kind: ViolationKind,
    pub detail: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    /// A document whose insert was acknowledged is not there.
    MissingDocument,
    /// A document that nobody inserted, a second copy, or one that does not match the query.
    UnexpectedDocument,
    /// A field is absent, mistyped, or not as it was inserted.
    DamagedDocument,
    /// A write that was acknowledged, or that had already been read, is not there.
    LostWrite,
    /// A write took effect twice, or after it was reported aborted.
    ExtraWrite,
    /// A document has had the right number of writes, but not the ones that were made.
    WrongWrites,
    /// A write matched too few or too many documents.
    WrongCount,
    WrongOrder,
    /// An item's units, added up over its warehouses, have changed.
    StockNotConserved,
    /// A warehouse's stock differs from the pallets that are in it.
    StockMisplaced,
    PalletMisplaced,
    /// An invoice's lines are not those of its moves, or do not add up to its total.
    InvoiceMismatch,
}

/// Returns a [`Violation`] of the given kind unless the condition holds.
macro_rules! require {
    ($condition:expr, $kind:ident, $($detail:tt)+) => {
        if !$condition {
            let kind = $crate::failure::ViolationKind::$kind;
            return Err($crate::failure::Violation { kind, detail: format!($($detail)+) }.into());
        }
    };
}
pub(crate) use require;

impl From<bson::error::Error> for Violation {
    fn from(error: bson::error::Error) -> Self {
        Self { kind: ViolationKind::DamagedDocument, detail: error.to_string() }
    }
}

/// Every violation counted, and the first few of each kind kept.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Violations {
    pub counts: std::collections::BTreeMap<ViolationKind, u64>,
    pub examples: Vec<Violation>,
}

const EXAMPLES_PER_KIND: usize = 3;

impl Violations {
    pub fn total(&self) -> u64 {
        self.counts.values().sum()
    }

    pub(crate) fn add(&mut self, violation: Violation) {
        *self.counts.entry(violation.kind).or_default() += 1;
        self.keep_example(violation);
    }

    pub(crate) fn merge(&mut self, other: Violations) {
        for (kind, count) in other.counts {
            *self.counts.entry(kind).or_default() += count;
        }
        other.examples.into_iter().for_each(|example| self.keep_example(example));
    }

    fn keep_example(&mut self, violation: Violation) {
        if self.examples.iter().filter(|example| example.kind == violation.kind).count() < EXAMPLES_PER_KIND {
            self.examples.push(violation);
        }
    }
}
