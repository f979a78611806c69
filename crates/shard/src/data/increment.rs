//! Guarded increments, which many transactions can make to one document at once.
//!
//! A statement such as `updateOne({_id, count: {$gte: 5}}, {$inc: {count: -5}})` tells its client only that it matched.
//! If its guard holds whichever of the other pending increments commit, and theirs hold with it, then that answer is
//! right in any order of commits, and no one need wait. This is O'Neil's escrow.
//!
//! Counters, amounts and bounds are all in fixed point, so integers and decimals are treated alike.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use bson::{RawBsonRef, RawDocument, RawDocumentBuf};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use waybill_document::{
    Error, FIXED_POINT_RANGE as ANY, FieldChange, Filter, Update, UpdateContext, Validator, field, from_fixed_point,
    to_fixed_point, trusted,
};
use waybill_protocol::{Change, Document};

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
    /// A number that is added to, or held between bounds.
    Counter,
    /// Tested by a filter, or shown to a client, so nobody may change it.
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

/// The sum of a document's pending terms, so that admitting one more takes no longer among thousands.
#[derive(Default)]
pub(crate) struct Totals(Vec<Total>);

/// For one counter.
#[derive(Default)]
struct Total {
    /// What it would gain if only the negative terms committed, and if only the positive ones did.
    least_added: i128,
    most_added: i128,
    /// How many terms have each `floor`, and each `ceiling`.
    floors: BTreeMap<i128, usize>,
    ceilings: BTreeMap<i128, usize>,
}

impl Increment {
    /// It may still be of some other kind; see `terms`. A client that is shown a whole document is shown its counters.
    pub(crate) fn of(change: &Change) -> Option<Self> {
        let Change::Update { target, update, image, .. } = change else { return None };
        (image.is_none() || Update::shown_fields(trusted(update)).is_some())
            .then(|| Self { filter: target.query.filter.clone(), update: update.clone() })
    }

    /// Whether a primary of format 31 would misread it.
    pub(crate) fn is_wider_than_format_31(&self) -> bool {
        let is_decimal = |(_, amount)| matches!(amount, RawBsonRef::Decimal128(_));
        let guards = elements(trusted(&self.filter)).filter_map(|(name, it)| Some((name, it.as_document()?)));
        Update::shown_fields(trusted(&self.update)).is_some()
            || self.amounts().any(is_decimal)
            || guards.filter(|(name, _)| self.adds_to(name)).any(|(_, guard)| elements(guard).any(is_decimal))
    }

    fn amounts(&self) -> impl Iterator<Item = (&str, RawBsonRef<'_>)> {
        let operators =
            field(trusted(&self.update), "u").and_then(|it| it.as_document()).into_iter().flat_map(elements);
        operators.filter(|(operator, _)| *operator == "$inc").filter_map(|(_, it)| it.as_document()).flat_map(elements)
    }

    fn adds_to(&self, name: &str) -> bool {
        self.amounts().any(|(counter, _)| counter == name)
    }

    /// Whether its client would be shown the same of either.
    pub(crate) fn shows_alike(&self, one: &[u8], other: &[u8]) -> bool {
        let mut shown = Update::shown_fields(trusted(&self.update)).into_iter().flatten();
        shown.all(|name| field(trusted(one), name) == field(trusted(other), name))
    }

    /// Whether the validator accepts what it alone makes of the document.
    pub(crate) fn is_valid_on(&self, body: &[u8], validator: &Validator) -> bool {
        self.apply(body).and_then(|after| validator.accepts(trusted(&after))) == Ok(true)
    }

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
                    "$inc" => terms.of(roles.cast(name, Role::Counter)?).added = to_fixed_point(value)?,
                    "$set" => drop(roles.cast(name, Role::Assigned)?),
                    "$setOnInsert" => {}
                    // Not `$currentDate`: it would be applied after writes that read the clock later.
                    _ => return None,
                }
            }
        }
        for (path, condition) in elements(trusted(&self.filter)) {
            // Format 31 took a field with a decimal bound to be fixed, and its records must be read as it read them.
            match bounds(condition, || self.adds_to(path)).filter(|_| !path.contains('.')) {
                _ if path.starts_with('$') => return None,
                Some(allowed) => {
                    let term = terms.of(roles.cast(path, Role::Counter)?);
                    term.allowed = *term.allowed.start().max(allowed.start())..=*term.allowed.end().min(allowed.end());
                }
                None => drop(roles.cast(root(path), Role::Fixed)?),
            }
        }
        for name in Update::shown_fields(statement).into_iter().flatten() {
            roles.cast(name, Role::Fixed)?;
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

    pub(crate) fn may_change(&self, path: &str) -> bool {
        self.changing().any(|name| name == root(path))
    }

    pub(crate) fn changing(&self) -> impl Iterator<Item = &str> {
        self.0.iter().filter(|(_, role)| *role != Role::Fixed).map(|(name, _)| name.as_str())
    }

    /// Whether another write leaves alone the fields that filters test, and grows the document no more than an
    /// increment can.
    pub(crate) fn allow_change(&self, before: &[u8], after: &[u8]) -> bool {
        let mut fixed = self.0.iter().filter(|(_, role)| *role == Role::Fixed);
        after.len() <= before.len() + STATEMENT_BYTES_MAX
            && fixed.all(|(name, _)| field(trusted(before), name) == field(trusted(after), name))
    }

    /// Whether every guard holds, and no counter overflows, whichever of these increments commit and in any order.
    pub(crate) fn all_hold(&self, body: &[u8], pending: &Totals, new: &Terms) -> bool {
        let none = Total::default();
        let holds = |counter: usize, name: &str| {
            let Some(value) = field(trusted(body), name).and_then(to_fixed_point) else { return false };
            let [least, most] = pending.extremes(counter, value, new);
            let (total, new) = (pending.0.get(counter).unwrap_or(&none), new.get(counter));
            let mut floors = total.floors.keys().next_back().copied().into_iter().chain(new.map(Term::floor));
            let mut ceilings = total.ceilings.keys().next().copied().into_iter().chain(new.map(Term::ceiling));
            ANY.contains(&least)
                && ANY.contains(&most)
                && floors.all(|floor| floor <= least)
                && ceilings.all(|ceiling| most <= ceiling)
        };
        body.len() <= DOCUMENT_BYTES_MAX && self.counters().all(|(counter, name)| holds(counter, name))
    }

    /// Whether the validator accepts the document whichever of these increments commit. Each must be `is_valid_on` it too.
    pub(crate) fn all_valid(&self, body: &[u8], pending: &Totals, new: &Terms, validator: &Validator) -> bool {
        let change = |role| if role == Role::Counter { FieldChange::AddedTo } else { FieldChange::Assigned };
        let changing = self.0.iter().filter(|(_, role)| *role != Role::Fixed);
        let changes: SmallVec<[_; 4]> = changing.map(|(name, role)| (name.as_str(), change(*role))).collect();
        // A counter that would outgrow its type has no such extreme, since the rule may be about its type.
        let at_extreme = |side: usize| {
            let mut extreme = RawDocumentBuf::new();
            for (name, value) in trusted(body).iter().map_while(Result::ok) {
                match self.counters().find(|(_, counter)| *counter == name.as_str()) {
                    Some((counter, _)) => {
                        let units = pending.extremes(counter, to_fixed_point(value)?, new)[side];
                        extreme.append(name, from_fixed_point(units, value)?);
                    }
                    None => extreme.append(name, value),
                }
            }
            Some(extreme)
        };
        validator.is_settled_by_extremes(&changes)
            && (0..2).all(|side| at_extreme(side).is_some_and(|it| validator.accepts(&it) == Ok(true)))
    }

    pub(crate) fn keep_their_types(&self, before: &[u8], after: &[u8]) -> bool {
        let type_in = |body, name| field(trusted(body), name).map(|value| value.element_type());
        self.counters().all(|(_, name)| type_in(before, name) == type_in(after, name))
    }

    /// Each comes with its place.
    fn counters(&self) -> impl Iterator<Item = (usize, &str)> {
        let counters = self.0.iter().enumerate().filter(|(_, (_, role))| *role == Role::Counter);
        counters.map(|(place, (name, _))| (place, name.as_str()))
    }
}

/// A guard is tested before its own increment is applied. These are its bounds on the counter with that applied too,
/// if that takes the counter towards the bound.
impl Term {
    fn floor(&self) -> i128 {
        self.allowed.start() + self.added.min(0)
    }

    fn ceiling(&self) -> i128 {
        self.allowed.end() + self.added.max(0)
    }
}

impl Totals {
    /// The least and the most that these and the new terms can make of a counter's value.
    fn extremes(&self, counter: usize, value: i128, new: &Terms) -> [i128; 2] {
        let (least, most) = self.0.get(counter).map_or((0, 0), |total| (total.least_added, total.most_added));
        let added = new.get(counter).map_or(0, |term| term.added);
        [value + least + added.min(0), value + most + added.max(0)]
    }

    pub(crate) fn add(&mut self, terms: &Terms) {
        for term in &terms.0 {
            self.0.resize_with(self.0.len().max(term.counter + 1), Total::default);
            let total = &mut self.0[term.counter];
            total.least_added += term.added.min(0);
            total.most_added += term.added.max(0);
            *total.floors.entry(term.floor()).or_default() += 1;
            *total.ceilings.entry(term.ceiling()).or_default() += 1;
        }
    }

    pub(crate) fn remove(&mut self, terms: &Terms) {
        for term in &terms.0 {
            let total = &mut self.0[term.counter];
            total.least_added -= term.added.min(0);
            total.most_added -= term.added.max(0);
            for (bounds, bound) in [(&mut total.floors, term.floor()), (&mut total.ceilings, term.ceiling())] {
                let count = bounds.get_mut(&bound).expect("only terms that were added are removed");
                *count -= 1;
                if *count == 0 {
                    bounds.remove(&bound);
                }
            }
        }
    }
}

impl Terms {
    fn get(&self, counter: usize) -> Option<&Term> {
        self.0.iter().find(|term| term.counter == counter)
    }

    fn of(&mut self, counter: usize) -> &mut Term {
        let place = self.0.iter().position(|term| term.counter == counter).unwrap_or_else(|| {
            self.0.push(Term { counter, added: 0, allowed: ANY });
            self.0.len() - 1
        });
        &mut self.0[place]
    }
}

fn root(path: &str) -> &str {
    path.split_once('.').map_or(path, |(root, _)| root)
}

fn elements(document: &RawDocument) -> impl Iterator<Item = (&str, RawBsonRef<'_>)> {
    document.iter().map_while(Result::ok).map(|(name, value)| (name.as_str(), value))
}

/// The numbers that a condition allows, if it is made of comparisons with such numbers alone.
fn bounds(condition: RawBsonRef<'_>, takes_decimals: impl Fn() -> bool) -> Option<RangeInclusive<i128>> {
    let comparisons = condition.as_document().filter(|comparisons| !comparisons.is_empty())?;
    elements(comparisons).try_fold(ANY, |allowed, (operator, operand)| {
        let operand = Some(operand).filter(|it| !matches!(it, RawBsonRef::Decimal128(_)) || takes_decimals())?;
        let (operand, (least, most)) = (to_fixed_point(operand)?, allowed.into_inner());
        match operator {
            "$gte" => Some(least.max(operand)..=most),
            "$gt" => Some(least.max(operand + 1)..=most),
            "$lte" => Some(least..=most.min(operand)),
            "$lt" => Some(least..=most.min(operand - 1)),
            _ => None,
        }
    })
}

#[cfg(test)]
mod tests {
    use bson::rawdoc;

    use super::*;

    /// The amount, and the bounds of its guard.
    type Step = (i32, i32, i32);

    fn holds_in_every_order(count: i32, steps: &[Step]) -> bool {
        steps.iter().enumerate().all(|(place, &(added, least, most))| {
            let rest = [&steps[..place], &steps[place + 1..]].concat();
            (least..=most).contains(&count) && holds_in_every_order(count + added, &rest)
        })
    }

    #[test]
    fn totals_agree_with_trying_every_order() {
        let guards = [(-9, 9), (0, 9), (2, 9), (-9, 3), (1, 4), (3, 2)];
        let kinds: Vec<Step> = [-2, -1, 1, 3].iter().flat_map(|&by| guards.map(|(from, to)| (by, from, to))).collect();
        let mut roles = Roles::default();
        let mut terms_of = |&(added, least, most): &Step| {
            let filter = rawdoc! { "count": { "$gte": least, "$lte": most } }.into_bytes().into();
            let update = rawdoc! { "u": { "$inc": { "count": added } } }.into_bytes().into();
            Increment { filter, update }.terms(&mut roles).unwrap()
        };
        let kinds: Vec<_> = kinds.iter().map(|step| (*step, terms_of(step))).collect();
        let mut totals = Totals::default();
        for (first, second) in kinds.iter().flat_map(|first| kinds.iter().map(move |second| (first, second))) {
            [first, second].iter().for_each(|(_, terms)| totals.add(terms));
            for ((third, terms), count) in kinds.iter().flat_map(|third| (0..6).map(move |count| (third, count))) {
                let (steps, body) = ([first.0, second.0, *third], rawdoc! { "count": count });
                let holds = roles.all_hold(body.as_bytes(), &totals, terms);
                assert_eq!(holds, holds_in_every_order(count, &steps), "{steps:?} from {count}");
            }
            [first, second].iter().for_each(|(_, terms)| totals.remove(terms));
        }
    }

    #[test]
    fn increments_that_are_all_valid_are_so_in_every_combination() {
        let decimal = |text: &str| bson::RawBson::Decimal128(text.parse().unwrap());
        let numbers = [(-2).into(), 1.into(), 3i64.into(), (i32::MAX - 4).into(), decimal("-0.5"), decimal("2.00")];
        let adding = |amount: &bson::RawBson| Increment {
            filter: rawdoc! {}.into_bytes().into(),
            update: rawdoc! { "u": { "$inc": { "count": amount.clone() } } }.into_bytes().into(),
        };
        let of_count = |schema| rawdoc! { "$jsonSchema": { "properties": { "count": schema } } };
        for rule in [
            rawdoc! { "count": { "$gt": -2, "$lte": 6 } },
            rawdoc! { "count": { "$type": ["int", "decimal"] } },
            of_count(rawdoc! { "bsonType": ["int", "long"], "minimum": 0 }),
            of_count(rawdoc! { "multipleOf": 2 }),
        ] {
            let validator = Validator::parse(&rawdoc! { "validator": rule.clone() }).unwrap().unwrap();
            let mut most_shared = 0;
            // Each case has a count to start from, and three amounts.
            for case in 0..numbers.len().pow(4) {
                let number = |digit| &numbers[case / numbers.len().pow(digit) % numbers.len()];
                let body = Document::from(rawdoc! { "count": number(0).clone() }.into_bytes());
                let (mut roles, mut totals, mut outcomes) = (Roles::default(), Totals::default(), vec![body.clone()]);
                for increment in (1..4).map(number).map(adding) {
                    let terms = increment.terms(&mut roles).unwrap();
                    if increment.is_valid_on(&body, &validator) && roles.all_valid(&body, &totals, &terms, &validator) {
                        totals.add(&terms);
                        outcomes.extend(outcomes.clone().iter().map(|it| increment.apply(it).unwrap()));
                    }
                }
                assert!(
                    outcomes[1..].iter().all(|it| validator.accepts(trusted(it)).unwrap()),
                    "{rule:?}, case {case}"
                );
                most_shared = outcomes.len().ilog2().max(most_shared);
            }
            assert_eq!(most_shared, 3, "{rule:?}");
        }
    }
}
