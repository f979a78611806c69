//! Counters, what is done to them, and the record of what clients were told.

use std::ops::RangeInclusive;
use std::time::Duration;

use bson::{Bson, Document, doc};
use waybill_protocol::Timestamp;

use crate::client::ClusterTime;
use crate::history::Outcome;

pub(super) const COUNTERS: &str = "counters";
pub(super) const RECEIPTS: &str = "receipts";

/// Low, so that guards bind.
pub(super) const FIRST_BALANCE: i64 = 6;
pub(super) const ANY_BALANCE: RangeInclusive<i64> = i64::MIN..=i64::MAX;

#[derive(Debug, Default)]
pub(super) struct Record {
    /// An operation's place here is its number.
    pub operations: Vec<Operation>,
    /// Each counter that was there at the end.
    pub final_rows: Vec<(i32, Row)>,
    pub set_up_at: Option<ClusterTime>,
    pub closing: bool,
}

#[derive(Debug, Default)]
pub(super) struct Operation {
    pub began: Duration,
    pub time: ReadTime,
    pub is_plain_write: bool,
    pub steps: Vec<Step>,
    /// For one that wrote, what its client was told, and when.
    pub told: Option<(Outcome, Duration)>,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) enum ReadTime {
    #[default]
    Any,
    /// No earlier than any commit to what it reads that was acknowledged before it began.
    Fresh,
    At(Timestamp),
}

#[derive(Clone, Debug)]
pub(super) struct Step {
    pub counter: i32,
    /// The balances that its filter allowed.
    pub guard: RangeInclusive<i64>,
    pub event: Event,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Event {
    /// A write that matched nothing saw nothing.
    Saw(Option<Row>),
    Added(i64),
    Set(i64),
    Inserted(i64),
    Deleted,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Row {
    pub balance: i64,
    /// How many statements of transactions have changed it since the last plain write.
    pub since: i64,
    /// The last transaction to change it.
    pub last: Option<usize>,
    /// The plain writes, each with the `since` that it found, which places it among the transactions.
    pub plain: Vec<(usize, i64)>,
}

impl Row {
    pub(super) fn parse(document: &Document) -> Option<(i32, Self)> {
        let count = |name: &str| document.get(name).map_or(Some(0), Bson::as_i64);
        let plain = document.get_array("plain").map_or(&[][..], Vec::as_slice).iter().map(|number| {
            let number = number.as_i64()?;
            Some((number as usize, count(&format!("before{number}"))?))
        });
        let row = Self {
            balance: document.get_i64("balance").ok()?,
            since: count("since")?,
            last: document.get_i64("last").ok().map(|number| number as usize),
            plain: plain.collect::<Option<_>>()?,
        };
        Some((document.get_i32("_id").ok()?, row))
    }
}

/// Only these take plain writes, and only the others are deleted: a deletion would erase `Row::plain`.
pub(super) fn is_permanent(counter: i32) -> bool {
    counter % 4 != 3
}

pub(super) fn site_of(counter: i32) -> i32 {
    counter % 3
}

pub(super) fn new_counter(counter: i32) -> Document {
    let mut document =
        doc! {"_id": counter, "site": site_of(counter), "name": counter, "balance": FIRST_BALANCE, "since": 0_i64};
    // Large enough for its versions to be deltas.
    if counter % 2 == 0 {
        document.insert("padding", "x".repeat(300));
    }
    document
}

pub(super) fn guarded(mut filter: Document, guard: &RangeInclusive<i64>) -> Document {
    let mut bounds = Document::new();
    bounds.extend((*guard.start() > i64::MIN).then(|| ("$gte".to_owned(), Bson::from(*guard.start()))));
    bounds.extend((*guard.end() < i64::MAX).then(|| ("$lt".to_owned(), Bson::from(*guard.end() + 1))));
    filter.extend((!bounds.is_empty()).then(|| ("balance".to_owned(), bounds.into())));
    filter
}
