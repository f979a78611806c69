//! One computed field of a group: an accumulator over an expression, or the first or last few values in some order.

use std::collections::VecDeque;

use crate::{
    Error, Result, Sort,
    accumulator::{Accumulator, ENTRY_BYTES},
    expression::{Expression, Names, Scope, positive_count},
    key,
    percentile::{Fractions, Sketch},
    value::{ArrayWriter, Value, ValueBuf},
};

pub(super) struct Output {
    pub name: String,
    input: Expression,
    /// The order of a `Ranking`.
    order: Order,
    /// The `n` of a `Ranking`, if that depends on the group's `_id`.
    count: Option<Expression>,
    start: State,
}

/// The arguments of `$firstN`, `$top` and their kin.
pub(super) struct Selection {
    pub input: Expression,
    pub sort: Option<Sort>,
    pub count: Option<Expression>,
}

enum Order {
    Arrival,
    Ascending,
    Descending,
    By(Sort),
}

#[derive(Clone)]
pub(super) enum State {
    Summary(Accumulator),
    Ranking(Ranking),
}

/// The first or last `count` values by their keys, with ties in order of arrival.
#[derive(Clone)]
pub(super) struct Ranking {
    /// Without a count, the result is one value and not an array.
    count: Option<usize>,
    keeps_last: bool,
    entries: VecDeque<(Vec<u8>, ValueBuf)>,
}

impl Output {
    pub(super) fn parse((name, spec): (&str, Value)) -> Result<Self> {
        ensure!(spec.is_operator(), 40234, "The field '{name}' must be an accumulator object");
        ensure!(!name.contains('.'), 40235, "The field name '{name}' cannot contain '.'");
        ensure!(!name.starts_with('$'), 40236, "The field name '{name}' cannot be an operator name");
        ensure!(spec.len() == 1, 40238, "The field '{name}' must specify one accumulator");
        let (operator, operand) = (spec.first_key().unwrap_or_default(), spec.item(0));
        ensure!(!operand.is_array(), 40237, "The {operator} accumulator is a unary operator");
        match operator {
            "$count" => {
                ensure!(operand == Value::EMPTY_DOCUMENT, TypeMismatch, "$count takes no arguments, i.e. $count:{{}}");
                Ok(Self::count(name))
            }
            "$firstN" | "$lastN" | "$minN" | "$maxN" | "$top" | "$bottom" | "$topN" | "$bottomN" => {
                Self::ranking(name, operator, operand)
            }
            "$median" | "$percentile" => {
                let not_document = if operator == "$median" { 7436100 } else { 7429703 };
                let (fractions, input) = Fractions::parse(operator, operand, not_document)?;
                Ok(Self::summary(
                    name,
                    Expression::parse(input)?,
                    Accumulator::Percentiles(fractions, Sketch::default()),
                ))
            }
            "$accumulator" | "$concatArrays" | "$setUnion" => {
                Err(Error::unsupported(format_args!("the {operator} accumulator")))
            }
            _ => {
                let start =
                    Accumulator::named(operator).ok_or_else(|| error!(15952, "unknown group operator '{operator}'"))?;
                Ok(Self::summary(name, Expression::parse(operand)?, start))
            }
        }
    }

    pub(super) fn count(name: &str) -> Self {
        Self::summary(name, Expression::Constant(1.into()), Accumulator::Sum(Default::default()))
    }

    pub(super) fn is_count(&self) -> bool {
        matches!((&self.start, &self.input), (State::Summary(Accumulator::Sum(_)), Expression::Constant(one)) if *one == 1.into())
    }

    pub(super) fn is_first(&self) -> bool {
        matches!(self.start, State::Summary(Accumulator::First(_)))
    }

    fn summary(name: &str, input: Expression, start: Accumulator) -> Self {
        Self { name: name.to_owned(), input, order: Order::Arrival, count: None, start: State::Summary(start) }
    }

    fn ranking(name: &str, operator: &str, operand: Value) -> Result<Self> {
        let Selection { input, sort, count } = Selection::parse(operator, operand)?;
        let order = match (sort, operator) {
            (Some(sort), _) => Order::By(sort),
            (None, "$minN") => Order::Ascending,
            (None, "$maxN") => Order::Descending,
            (None, _) => Order::Arrival,
        };
        let constant = count.as_ref().map(Expression::constant).transpose()?.flatten();
        let constant = constant.map(|count| positive_count(count.view())).transpose()?;
        let keeps_last = matches!(operator, "$lastN" | "$bottom" | "$bottomN");
        let start = State::Ranking(Ranking { count: constant, keeps_last, entries: VecDeque::new() });
        Ok(Self { name: name.to_owned(), input, order, count: count.filter(|_| constant.is_none()), start })
    }

    /// For the group with this `_id`, whose fields are all that an `n` can read.
    pub(super) fn start(&self, id: Value) -> Result<State> {
        let mut state = self.start.clone();
        if let (State::Ranking(ranking), Some(count)) = (&mut state, &self.count) {
            let fields = if id.is_document() { id } else { Value::EMPTY_DOCUMENT };
            ranking.count = Some(positive_count(count.evaluate(&Scope::new(fields, None))?.view())?);
        }
        Ok(state)
    }

    /// Returns by how many bytes the state grew.
    pub(super) fn add(&self, state: &mut State, scope: &Scope) -> Result<isize> {
        let value = self.input.evaluate(scope)?;
        let ranking = match state {
            State::Summary(accumulator) => return accumulator.add(value.view()),
            State::Ranking(ranking) => ranking,
        };
        let mut key = match &self.order {
            Order::Arrival => Vec::new(),
            Order::By(sort) => sort.key_in_group(scope.root)?,
            _ if value.view().is_nullish() => return Ok(0),
            Order::Ascending | Order::Descending => key::of(value.view()),
        };
        if matches!(self.order, Order::Descending) {
            key::invert(&mut key);
        }
        Ok(ranking.add((key, value)))
    }

    pub(super) fn may_fill_holes(&self) -> bool {
        self.input.may_fill_holes()
    }

    pub(super) fn paths<'a>(&'a self, visit: &mut dyn FnMut(&'a str)) -> bool {
        if let Order::By(sort) = &self.order {
            sort.paths().for_each(&mut *visit);
        }
        self.input.paths(visit)
    }
}

impl Selection {
    pub(super) fn parse(operator: &str, operand: Value) -> Result<Self> {
        const SORTED: Names = Names::new(&[("output", 5788004), ("sortBy", 5788005)], 5788001, 5788002);
        const SORTED_N: Names =
            Names::new(&[("output", 5788004), ("sortBy", 5788005), ("n", 5788003)], 5788001, 5788002);
        const BY_ARRIVAL: Names = Names::new(&[("input", 5787907), ("n", 5787906)], 5787801, 5787901);
        const BY_VALUE: Names = Names::new(&[("input", 5787907), ("n", 5787906)], 5787900, 5787901);
        let names = match operator {
            "$firstN" | "$lastN" => BY_ARRIVAL,
            "$minN" | "$maxN" => BY_VALUE,
            "$top" | "$bottom" => SORTED,
            _ => SORTED_N,
        };
        let input = Expression::parse(names.read(operator, operand)?[0])?;
        ensure!(operand.get("sortBy") != Value::EMPTY_DOCUMENT, 9657900, "{operator} needs a field in its 'sortBy'");
        let sort = |sort: Value| Sort::parse(sort.document().ok_or_else(|| error!(10065, "sortBy must be an object"))?);
        let sort = operand.get("sortBy").present().map(sort).transpose()?;
        Ok(Self { input, sort, count: operand.get("n").present().map(Expression::parse).transpose()? })
    }
}

impl Ranking {
    fn add(&mut self, entry: (Vec<u8>, ValueBuf)) -> isize {
        let size = |(key, value): &(Vec<u8>, ValueBuf)| (key.len() + value.view().bytes.len() + ENTRY_BYTES) as isize;
        let growth = size(&entry);
        self.entries.insert(self.entries.partition_point(|(key, _)| *key <= entry.0), entry);
        if self.entries.len() <= self.count.unwrap_or(1) {
            return growth;
        }
        let dropped = if self.keeps_last { self.entries.pop_front() } else { self.entries.pop_back() };
        growth - dropped.as_ref().map_or(0, size)
    }
}

impl State {
    /// A form that `merge` takes.
    pub(super) fn save(self) -> ValueBuf {
        match self {
            Self::Summary(accumulator) => accumulator.save(),
            Self::Ranking(ranking) => {
                let mut saved = ArrayWriter::new();
                for (key, value) in ranking.entries {
                    saved.push(ValueBuf::array([ValueBuf::binary(&key).view(), value.view()]).view());
                }
                saved.finish()
            }
        }
    }

    /// Takes in the state of documents that came later. Returns by how many bytes this one grew.
    pub(super) fn merge(&mut self, saved: Value) -> Result<isize> {
        match self {
            Self::Summary(accumulator) => accumulator.merge(saved),
            Self::Ranking(ranking) => {
                let entry = |pair: Value| (pair.item(0).binary().unwrap_or_default().1.to_vec(), pair.item(1).into());
                Ok(saved.items().map(|pair| ranking.add(entry(pair))).sum())
            }
        }
    }

    pub(super) fn finish(self) -> ValueBuf {
        match self {
            Self::Summary(accumulator) => accumulator.finish(),
            Self::Ranking(Ranking { count: None, mut entries, .. }) => {
                entries.pop_front().map_or_else(ValueBuf::null, |(_, value)| value)
            }
            Self::Ranking(ranking) => ValueBuf::array(ranking.entries.iter().map(|(_, value)| value.view())),
        }
    }
}
