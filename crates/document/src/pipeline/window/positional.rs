//! Functions that go by the order of a window's rows: its ends, its ranks, and what is carried from each row to the next.

use std::collections::VecDeque;

use super::{Row, fold::coordinate, frame::Summary};
use crate::{
    Result,
    accumulator::Accumulator,
    expression::collect,
    value::{Decimal, Number, ValueBuf},
};

#[derive(Clone)]
pub(super) enum Part {
    /// With the value for when there is none.
    First(ValueBuf),
    Last,
    FirstN(usize),
    LastN(usize),
    /// But for missing values.
    All,
    /// Between the first row and the last, for each unit of so many milliseconds.
    Slope(Option<i64>),
}

/// The rows in a window, or if it does not slide, those that may be wanted.
pub(super) struct Rows {
    part: Part,
    slides: bool,
    rows: VecDeque<Row>,
    bytes: usize,
}

impl Rows {
    pub(super) fn new(part: Part, slides: bool) -> Self {
        Self { part, slides, rows: VecDeque::new(), bytes: 0 }
    }
}

impl Summary for Rows {
    fn add(&mut self, row: Row) -> Result<()> {
        let is_missing = row.value.view().is_missing();
        self.bytes += row.bytes();
        self.rows.push_back(row);
        let dropped = match (&self.part, self.rows.len()) {
            _ if self.slides => None,
            (Part::First(_), 2) => self.rows.pop_back(),
            (Part::Last, 2) => self.rows.pop_front(),
            (Part::FirstN(count), length) if length > *count => self.rows.pop_back(),
            (Part::LastN(count), length) if length > *count => self.rows.pop_front(),
            (Part::All, _) if is_missing => self.rows.pop_back(),
            (Part::Slope(_), 3) => self.rows.remove(1),
            _ => None,
        };
        self.bytes -= dropped.as_ref().map_or(0, Row::bytes);
        Ok(())
    }

    fn remove_oldest(&mut self) {
        self.bytes -= self.rows.pop_front().as_ref().map_or(0, Row::bytes);
    }

    fn value(&self) -> Result<ValueBuf> {
        let mut values = self.rows.iter().map(|row| row.value.clone());
        match &self.part {
            Part::First(default) => {
                Ok(values.next().filter(|first| !first.view().is_missing()).unwrap_or_else(|| default.clone()))
            }
            Part::Last => Ok(values.next_back().unwrap_or_else(ValueBuf::null)),
            Part::FirstN(count) => collect(values.take(*count).map(Ok)),
            Part::LastN(count) => {
                collect(self.rows.range(self.rows.len().saturating_sub(*count)..).map(|row| Ok(row.value.clone())))
            }
            Part::All => collect(values.filter(|value| !value.view().is_missing()).map(Ok)),
            Part::Slope(unit) => match self.rows.front().zip(self.rows.back()) {
                Some((first, last)) => slope(first, last, *unit),
                None => Ok(ValueBuf::null()),
            },
        }
    }

    fn bytes(&self) -> usize {
        self.bytes
    }
}

fn slope(first: &Row, last: &Row, unit: Option<i64>) -> Result<ValueBuf> {
    let x = |row: &Row| match (unit, row.position.view().date()) {
        (Some(_), None) => bail!(5624900, "$derivative with a 'unit' needs dates in 'sortBy'"),
        (None, Some(_)) => bail!(5624901, "$derivative over dates needs a 'unit'"),
        _ => coordinate(row.position.view()).ok_or_else(|| error!(5624902, "$derivative needs numbers in 'sortBy'")),
    };
    let run = x(last)?.minus(x(first)?);
    let (from, to) = (first.value.view(), last.value.view());
    ensure!(!from.is_nullish() && !to.is_nullish(), 5624903, "$derivative's input must not be null or missing");
    let rise = coordinate(to).zip(coordinate(from)).filter(|_| from.date().is_some() == to.date().is_some());
    let (to, from) = rise.ok_or_else(|| error!(TypeMismatch, "$derivative cannot subtract {from} from {to}"))?;
    if run.is_zero() {
        return Ok(ValueBuf::null());
    }
    let slope = to.minus(from).over(run);
    Ok(unit.map_or(slope, |unit| slope.times(Number::Long(unit))).into())
}

/// A function of all the rows so far.
#[derive(Clone)]
pub(super) enum Running {
    Rank {
        is_dense: bool,
        seen: usize,
        rank: usize,
        key: Vec<u8>,
    },
    /// The last value that was not null.
    Carried(ValueBuf),
    /// Each value has this weight, as a double or as a decimal, and the average before it has the rest.
    Smoothed {
        weights: (f64, Decimal),
        average: Option<Number>,
    },
    /// With its size.
    Merged(Accumulator, usize),
}

impl Running {
    pub(super) fn smoothed(weight: Number) -> Self {
        Self::Smoothed { weights: (weight.to_double(), weight.to_decimal()), average: None }
    }
}

impl Summary for Running {
    fn add(&mut self, row: Row) -> Result<()> {
        match self {
            Self::Rank { is_dense, seen, rank, key } => {
                *seen += 1;
                if row.key != *key {
                    (*rank, *key) = (if *is_dense { *rank + 1 } else { *seen }, row.key);
                }
            }
            Self::Carried(_) if row.value.view().is_nullish() => {}
            Self::Carried(last) => *last = row.value,
            Self::Smoothed { weights, average } => {
                let Some(number) = row.value.view().number() else { return Ok(()) };
                let (number, weight) = if number.is_decimal() || average.is_some_and(Number::is_decimal) {
                    (number, Number::Decimal(weights.1))
                } else {
                    (Number::Double(number.to_double()), Number::Double(weights.0))
                };
                let blend = |old: Number| number.times(weight).plus(old.times(Number::Int(1).minus(weight)));
                *average = Some(average.map_or(number, blend));
            }
            Self::Merged(merged, bytes) => *bytes = bytes.saturating_add_signed(merged.add(row.value.view())?),
        }
        Ok(())
    }

    fn value(&self) -> Result<ValueBuf> {
        Ok(match self {
            Self::Rank { rank, .. } => ValueBuf::count(*rank),
            Self::Carried(last) => last.clone(),
            Self::Smoothed { average, .. } => average.map_or_else(ValueBuf::null, ValueBuf::from),
            Self::Merged(merged, _) => merged.clone().finish(),
        })
    }

    fn bytes(&self) -> usize {
        match self {
            Self::Rank { key, .. } => key.len(),
            Self::Carried(last) => last.view().bytes.len(),
            Self::Smoothed { .. } => 0,
            Self::Merged(_, bytes) => *bytes,
        }
    }
}
