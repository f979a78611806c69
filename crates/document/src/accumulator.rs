//! Running summaries of values, for `$group` and for the expressions of the same names.

use std::{cmp::Ordering, collections::BTreeMap};

use crate::{
    Result, key,
    percentile::{Fractions, Sketch, observation},
    value::{ArrayWriter, Decimal, Kind, Number, Sum, Value, ValueBuf, Writer},
    work,
};

#[derive(Clone, Debug)]
pub(crate) enum Accumulator {
    Sum(Sum),
    Average(Sum, i64),
    /// Welford's method. `correction` is 1 for a sample and 0 for a population.
    Deviation {
        count: f64,
        mean: f64,
        squares: f64,
        correction: f64,
    },
    /// The value that stands in this order to all the others.
    Extreme(Ordering, Option<ValueBuf>),
    First(Option<ValueBuf>),
    Last(ValueBuf),
    Push(ArrayWriter),
    Set(BTreeMap<Vec<u8>, ValueBuf>),
    Merge(Merged),
    Percentiles(Fractions, Sketch),
}

/// What an entry in a map or a list costs beyond its bytes, roughly.
pub(crate) const ENTRY_BYTES: usize = 96;

impl Accumulator {
    pub(crate) fn named(name: &str) -> Option<Self> {
        let deviation = |correction| Self::Deviation { count: 0.0, mean: 0.0, squares: 0.0, correction };
        Some(match name {
            "$sum" => Self::Sum(Sum::default()),
            "$avg" => Self::Average(Sum::default(), 0),
            "$stdDevPop" => deviation(0.0),
            "$stdDevSamp" => deviation(1.0),
            "$min" => Self::Extreme(Ordering::Less, None),
            "$max" => Self::Extreme(Ordering::Greater, None),
            "$first" => Self::First(None),
            "$last" => Self::Last(ValueBuf::null()),
            "$push" => Self::Push(ArrayWriter::new()),
            "$addToSet" => Self::Set(BTreeMap::new()),
            "$mergeObjects" => Self::Merge(Merged::default()),
            _ => return None,
        })
    }

    /// Returns by how many bytes it grew.
    pub(crate) fn add(&mut self, value: Value) -> Result<isize> {
        work::charge(work::STEP_WORK / 2);
        let size = value.bytes.len() as isize;
        let size_of = |old: Option<ValueBuf>| old.map_or(0, |old| old.view().bytes.len() as isize);
        match (self, value.number()) {
            (Self::Sum(sum), Some(number)) => sum.add(number),
            (Self::Average(sum, count), Some(number)) => {
                sum.add(number);
                *count += 1;
            }
            (Self::Deviation { count, mean, squares, .. }, Some(number)) => {
                let distance = number.to_double() - *mean;
                *count += 1.0;
                *mean += distance / *count;
                *squares += distance * (number.to_double() - *mean);
            }
            (Self::Percentiles(_, sketch), _) if let Some(number) = observation(value) => return Ok(sketch.add(number)),
            (Self::Extreme(order, best), _)
                if !value.is_nullish() && best.as_ref().is_none_or(|best| value.compare(best.view()) == *order) =>
            {
                return Ok(size - size_of(best.replace(value.into())));
            }
            (Self::First(first @ None), _) => return Ok(size - size_of(first.replace(value.into()))),
            (Self::Last(last), _) => return Ok(size - size_of(Some(std::mem::replace(last, value.into())))),
            (Self::Push(items), _) if !value.is_missing() => {
                let before = items.size();
                items.push(value);
                return Ok((items.size() - before) as isize);
            }
            (Self::Set(items), _) if !value.is_missing() => {
                let before = items.len();
                items.entry(key::of(value)).or_insert_with(|| value.into());
                return Ok((items.len() - before) as isize * (2 * size + ENTRY_BYTES as isize));
            }
            (Self::Merge(merged), _) if !value.is_nullish() => {
                ensure!(
                    value.is_document(),
                    40400,
                    "$mergeObjects requires object inputs, but input {value} is of type {}",
                    value.kind
                );
                let fields = value.fields().filter(|(_, value)| !value.is_missing());
                return Ok(fields.map(|(name, value)| merged.set(name, value)).sum());
            }
            _ => {}
        }
        Ok(0)
    }

    /// A form that `merge` takes. Most results will do as they are.
    pub(crate) fn save(self) -> ValueBuf {
        let list = |parts: &[ValueBuf]| ValueBuf::array(parts.iter().map(ValueBuf::view));
        match self {
            Self::Sum(sum) => sum.save(),
            Self::Average(sum, count) => list(&[sum.save(), count.into()]),
            Self::Deviation { count, mean, squares, .. } => list(&[count.into(), mean.into(), squares.into()]),
            Self::Percentiles(_, sketch) => sketch.save(),
            other => other.finish(),
        }
    }

    /// Takes in the summary of values that came later. Returns by how many bytes it grew.
    pub(crate) fn merge(&mut self, saved: Value) -> Result<isize> {
        match self {
            Self::Sum(sum) => sum.merge(saved),
            Self::Average(sum, count) => {
                sum.merge(saved.item(0));
                *count += saved.item(1).integer().unwrap_or(0);
            }
            Self::Deviation { count, mean, squares, .. } => {
                let [more, their_mean, their_squares] =
                    [0, 1, 2].map(|n| saved.item(n).number().map_or(0.0, Number::to_double));
                if *count == 0.0 {
                    (*count, *mean, *squares) = (more, their_mean, their_squares);
                } else if more > 0.0 {
                    // Chan's formula.
                    let (distance, total) = (their_mean - *mean, *count + more);
                    *squares += their_squares + distance * distance * (*count * more / total);
                    (*mean, *count) = (*mean + distance * (more / total), total);
                }
            }
            Self::Push(_) | Self::Set(_) => return saved.items().map(|item| self.add(item)).sum(),
            Self::Percentiles(_, sketch) => return Ok(sketch.merge(saved)),
            _ => return self.add(saved),
        }
        Ok(0)
    }

    pub(crate) fn finish(self) -> ValueBuf {
        match self {
            Self::Sum(sum) => sum.total().into(),
            Self::Average(_, 0) => ValueBuf::null(),
            Self::Average(sum, count) => match sum.total() {
                Number::Decimal(total) => total.divide(Decimal::from_integer(count.into())).into(),
                total => (total.to_double() / count as f64).into(),
            },
            Self::Deviation { count, correction, .. } if count <= correction => ValueBuf::null(),
            Self::Deviation { count, squares, correction, .. } => (squares / (count - correction)).sqrt().into(),
            Self::Extreme(_, value) | Self::First(value) => value.unwrap_or_else(ValueBuf::null),
            Self::Last(value) => value,
            Self::Push(items) => items.finish(),
            Self::Set(items) => ValueBuf::array(items.values().map(ValueBuf::view)),
            Self::Merge(merged) => merged.finish(),
            Self::Percentiles(fractions, sketch) => sketch.finish(&fractions),
        }
    }
}

/// A document in which a name keeps its first place and its last value.
#[derive(Clone, Debug, Default)]
pub(crate) struct Merged {
    places: BTreeMap<Box<str>, usize>,
    fields: Vec<(Box<str>, ValueBuf)>,
}

impl Merged {
    /// Returns by how many bytes it grew.
    pub(crate) fn set(&mut self, name: &str, value: Value) -> isize {
        work::charge(2 * work::ENTRY_WORK + name.len());
        if let Some(&place) = self.places.get(name) {
            let old = std::mem::replace(&mut self.fields[place].1, value.into());
            return value.bytes.len() as isize - old.view().bytes.len() as isize;
        }
        self.places.insert(name.into(), self.fields.len());
        self.fields.push((name.into(), value.into()));
        (2 * name.len() + value.bytes.len() + ENTRY_BYTES) as isize
    }

    pub(crate) fn finish(self) -> ValueBuf {
        self.finish_leaving_holes(false)
    }

    pub(crate) fn finish_leaving_holes(self, leaves_holes: bool) -> ValueBuf {
        let mut document = Writer::new().leaving_holes(leaves_holes);
        self.fields.iter().for_each(|(name, value)| document.field(&**name, value.view()));
        document.into_value(Kind::Document)
    }
}
