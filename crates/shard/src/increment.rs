//! Guarded increments, which many transactions can make to one document at once.
//!
//! A statement such as `updateOne({_id, count: {$gte: 5}}, {$inc: {count: -5}})` tells its client only that it matched.
//! If its guard holds whichever of the other pending increments commit, and theirs hold with it, then that answer is
//! right in any order of commits, and no one need wait. This is O'Neil's escrow.

use std::ops::RangeInclusive;

use bson::{RawBsonRef, RawDocument, RawDocumentBuf};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use waybill_document::{Error, Filter, Update, UpdateContext, field, trusted};
use waybill_protocol::Document;

/// With these limits, no run of increments can make a document too large: applying one must never fail.
const STATEMENT_BYTES_MAX: usize = 4 << 10;
const FIELDS_MAX: usize = 64;
const DOCUMENT_BYTES_MAX: usize = 1 << 20;

/// The statement, as a prepare record holds it. It is run when its turn to commit comes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Increment {
    #[serde(deserialize_with = "waybill_protocol::well_formed")]
    pub(crate) filter: Document,
    #[serde(deserialize_with = "waybill_protocol::well_formed")]
    pub(crate) update: Document,
}

/// What an increment does with a top-level field. All the increments pending on a document must agree.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Role {
    /// An integer that is added to, or held between bounds.
    Counter,
    /// Tested by a filter, so nobody may change it.
    Fixed,
    /// Overwritten, so nobody may test it.
    Assigned,
}

/// The fields that a document's pending increments use.
#[derive(Clone, Debug, Default)]
pub(crate) struct Roles(Vec<(String, Role)>);

/// What one increment adds to and demands of each counter.
#[derive(Clone, Debug, Default)]
pub(crate) struct Terms(SmallVec<[Term; 2]>);

#[derive(Clone, Debug)]
struct Term {
    /// Its place in `Roles`.
    counter: usize,
    added: i128,
    allowed: RangeInclusive<i128>,
}

const ANY: RangeInclusive<i128> = i64::MIN as i128..=i64::MAX as i128;

impl Increment {
    /// Adds its fields to `roles`. Returns nothing if the statement is of some other kind, or they clash.
    pub(crate) fn terms(&self, roles: &mut Roles) -> Option<Terms> {
        let statement = trusted(&self.update);
        if self.update.len() > STATEMENT_BYTES_MAX || field(statement, "arrayFilters").is_some() {
            return None;
        }
        let mut terms = Terms::default();
        for (operator, fields) in elements(field(statement, "u")?.as_document()?) {
            for (name, value) in elements(fields.as_document()?) {
                match operator {
                    _ if name.contains(['.', '$']) => return None,
                    "$inc" => terms.of(roles.cast(name, Role::Counter)?).added = integer(value)?,
                    "$set" => drop(roles.cast(name, Role::Assigned)?),
                    "$setOnInsert" => {}
                    // Not `$currentDate`: it would be applied after writes that read the clock later.
                    _ => return None,
                }
            }
        }
        for (path, condition) in elements(trusted(&self.filter)) {
            match bounds(condition).filter(|_| !path.contains('.')) {
                _ if path.starts_with('$') => return None,
                Some(allowed) => {
                    let term = terms.of(roles.cast(path, Role::Counter)?);
                    term.allowed = *term.allowed.start().max(allowed.start())..=*term.allowed.end().min(allowed.end());
                }
                None => drop(roles.cast(root(path), Role::Fixed)?),
            }
        }
        // The client is told that the document was modified.
        terms.0.iter().any(|term| term.added != 0).then_some(terms)
    }

    pub(crate) fn apply(&self, body: &[u8]) -> Result<Document, Error> {
        // Only a positional path would consult the filter, whose cost a decision could neither spread nor refuse.
        let (update, filter) = (Update::parse(trusted(&self.update))?, Filter::parse(&RawDocumentBuf::new())?);
        // Nothing in it reads the clock.
        let context = UpdateContext { now: bson::DateTime::MIN, timestamp: bson::Timestamp { time: 0, increment: 0 } };
        Ok(update.apply(trusted(body), &filter, &context)?.into_bytes().into())
    }
}

impl Roles {
    fn cast(&mut self, name: &str, role: Role) -> Option<usize> {
        let place = self.0.iter().position(|(known, _)| known == name).unwrap_or_else(|| {
            self.0.push((name.to_owned(), role));
            self.0.len() - 1
        });
        (self.0[place].1 == role && place < FIELDS_MAX).then_some(place)
    }

    /// The fields that may change.
    pub(crate) fn changing(&self) -> impl Iterator<Item = &str> {
        self.0.iter().filter(|(_, role)| *role != Role::Fixed).map(|(name, _)| name.as_str())
    }

    /// Whether another write leaves alone the fields that filters test, and grows the document no more than an increment can.
    pub(crate) fn allow_change(&self, before: &[u8], after: &[u8]) -> bool {
        let mut fixed = self.0.iter().filter(|(_, role)| *role == Role::Fixed);
        after.len() <= before.len() + STATEMENT_BYTES_MAX
            && fixed.all(|(name, _)| field(trusted(before), name) == field(trusted(after), name))
    }

    /// Whether every guard holds, and no counter overflows, whichever of these increments commit and in any order.
    pub(crate) fn all_hold<'a>(&self, body: &[u8], pending: impl Iterator<Item = &'a Terms> + Clone) -> bool {
        let holds = |counter: usize, name: &str| {
            let Some(value) = field(trusted(body), name).and_then(integer) else { return false };
            let mut terms = pending.clone().flat_map(|terms| &terms.0).filter(|term| term.counter == counter);
            let widen = |(least, most), term: &Term| (least + term.added.min(0), most + term.added.max(0));
            let (least, most) = terms.clone().fold((value, value), widen);
            // A guard is tested before its own increment is applied.
            let guard_holds = |term: &Term| {
                term.allowed.contains(&(least - term.added.min(0)))
                    && term.allowed.contains(&(most - term.added.max(0)))
            };
            ANY.contains(&least) && ANY.contains(&most) && terms.all(guard_holds)
        };
        let mut counters = self.0.iter().enumerate().filter(|(_, (_, role))| *role == Role::Counter);
        body.len() <= DOCUMENT_BYTES_MAX && counters.all(|(counter, (name, _))| holds(counter, name))
    }
}

impl Terms {
    fn of(&mut self, counter: usize) -> &mut Term {
        let place = self.0.iter().position(|term| term.counter == counter).unwrap_or_else(|| {
            self.0.push(Term { counter, added: 0, allowed: ANY });
            self.0.len() - 1
        });
        &mut self.0[place]
    }
}

pub(crate) fn root(path: &str) -> &str {
    path.split_once('.').map_or(path, |(root, _)| root)
}

fn elements(document: &RawDocument) -> impl Iterator<Item = (&str, RawBsonRef<'_>)> {
    document.iter().map_while(Result::ok).map(|(name, value)| (name.as_str(), value))
}

/// Only integers add up to the same sum in any order.
fn integer(value: RawBsonRef<'_>) -> Option<i128> {
    value.as_i64().or(value.as_i32().map(i64::from)).map(i128::from)
}

/// The integers that a condition allows, if it is made of comparisons with integers alone.
fn bounds(condition: RawBsonRef<'_>) -> Option<RangeInclusive<i128>> {
    let comparisons = condition.as_document().filter(|comparisons| !comparisons.is_empty())?;
    elements(comparisons).try_fold(ANY, |allowed, (operator, operand)| {
        let (operand, (least, most)) = (integer(operand)?, allowed.into_inner());
        match operator {
            "$gte" => Some(least.max(operand)..=most),
            "$gt" => Some(least.max(operand + 1)..=most),
            "$lte" => Some(least..=most.min(operand)),
            "$lt" => Some(least..=most.min(operand - 1)),
            _ => None,
        }
    })
}
