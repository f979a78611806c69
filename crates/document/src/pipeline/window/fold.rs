//! Sums, means, deviations, covariances and integrals of a window.
//!
//! Invariant: nothing is ever subtracted, so a huge, infinite or decimal value leaves no trace once it has left. The window
//! is two stacks: the newer rows with their total, and the older ones, each with the total from it to the last of them.
//! When the older run out the newer take their place, so each row is combined three times in all.

use super::{Row, frame::Summary};
use crate::{
    Result,
    accumulator::Accumulator,
    value::{Number, Sum, Value, ValueBuf},
    work,
};

/// The summary of some adjacent rows. The default is that of none.
pub(super) trait Total: Copy + Default + Send {
    /// What the function was told, which is the same for every row.
    type Options: Copy + Send;

    fn of(row: &Row, options: Self::Options) -> Result<Self>;

    fn then(self, later: Self) -> Self;

    fn value(self, options: Self::Options, slides: bool) -> ValueBuf;
}

pub(super) struct Fold<T: Total> {
    options: T::Options,
    slides: bool,
    /// The oldest is last.
    older: Vec<T>,
    /// Empty unless the window slides.
    newer: Vec<T>,
    newer_total: T,
}

impl<T: Total> Fold<T> {
    pub(super) fn new(options: T::Options, slides: bool) -> Self {
        Self { options, slides, older: Vec::new(), newer: Vec::new(), newer_total: T::default() }
    }
}

impl<T: Total> Summary for Fold<T> {
    fn add(&mut self, row: Row) -> Result<()> {
        // Also for its move to the other stack, which it makes with all the rest.
        work::charge(2 * work::STEP_WORK);
        let single = T::of(&row, self.options)?;
        self.newer_total = self.newer_total.then(single);
        self.newer.extend(self.slides.then_some(single));
        Ok(())
    }

    fn remove_oldest(&mut self) {
        if self.older.is_empty() {
            std::mem::swap(&mut self.older, &mut self.newer);
            self.older.reverse();
            let mut later = T::default();
            for single in &mut self.older {
                later = single.then(later);
                *single = later;
            }
            self.newer_total = T::default();
        }
        self.older.pop();
    }

    fn value(&self) -> Result<ValueBuf> {
        let total = self.older.last().map_or(self.newer_total, |older| older.then(self.newer_total));
        Ok(total.value(self.options, self.slides))
    }

    fn bytes(&self) -> usize {
        (self.older.capacity() + self.newer.capacity()) * size_of::<T>()
    }
}

#[derive(Clone, Copy, Default)]
pub(super) struct Counted(Sum, i64);

#[derive(Clone, Copy)]
pub(super) enum Addition {
    Sum,
    Mean,
}

impl Total for Counted {
    type Options = Addition;

    fn of(row: &Row, _: Addition) -> Result<Self> {
        Ok(row.value.view().number().map_or_else(Self::default, |number| Self(Sum::of(number), 1)))
    }

    fn then(self, later: Self) -> Self {
        Self(self.0.plus(later.0), self.1 + later.1)
    }

    fn value(self, addition: Addition, slides: bool) -> ValueBuf {
        match (addition, self.0.total()) {
            (Addition::Mean, _) => Accumulator::Average(self.0, self.1).finish(),
            // As in MongoDB.
            (Addition::Sum, Number::Long(long)) if slides => ValueBuf::integer(long),
            (Addition::Sum, total) => total.into(),
        }
    }
}

/// Of pairs of numbers. A variance is the covariance of a number with itself.
#[derive(Clone, Copy, Default)]
pub(super) struct Moments {
    count: f64,
    means: [f64; 2],
    /// The sum of the products of the distances from the means.
    products: f64,
    has_decimal: bool,
}

#[derive(Clone, Copy)]
pub(super) struct Spread {
    pub is_covariance: bool,
    pub is_of_sample: bool,
}

impl Total for Moments {
    type Options = Spread;

    fn of(row: &Row, spread: Spread) -> Result<Self> {
        let value = row.value.view();
        let pair = match spread.is_covariance {
            false => [value; 2],
            true if value.is_array() && value.len() == 2 => [value.item(0), value.item(1)],
            true => [Value::MISSING; 2],
        };
        let [Some(x), Some(y)] = pair.map(Value::number) else { return Ok(Self::default()) };
        let means = [x, y].map(Number::to_double);
        let products = if means.iter().all(|mean| mean.is_finite()) { 0.0 } else { f64::NAN };
        Ok(Self { count: 1.0, means, products, has_decimal: x.is_decimal() || y.is_decimal() })
    }

    /// Chan's formula.
    fn then(self, later: Self) -> Self {
        if self.count == 0.0 || later.count == 0.0 {
            return if self.count == 0.0 { later } else { self };
        }
        let count = self.count + later.count;
        let distances = [0, 1].map(|axis| later.means[axis] - self.means[axis]);
        Self {
            count,
            means: [0, 1].map(|axis| self.means[axis] + distances[axis] * (later.count / count)),
            products: self.products + later.products + distances[0] * distances[1] * (self.count * later.count / count),
            has_decimal: self.has_decimal || later.has_decimal,
        }
    }

    fn value(self, spread: Spread, slides: bool) -> ValueBuf {
        let degrees = self.count - f64::from(spread.is_of_sample);
        let covariance = Number::Double(self.products / degrees);
        match spread.is_covariance {
            _ if degrees <= 0.0 => ValueBuf::null(),
            true if self.has_decimal => covariance.to_decimal().into(),
            true => covariance.into(),
            // As in MongoDB.
            false if slides && covariance.is_nan() => ValueBuf::null(),
            false => covariance.to_double().sqrt().into(),
        }
    }
}

/// The trapezoids under some points.
#[derive(Clone, Copy, Default)]
pub(super) struct Area {
    /// The first point and the last, each as x and y.
    ends: Option<[[Number; 2]; 2]>,
    sum: Sum,
}

impl Total for Area {
    /// The unit, in milliseconds.
    type Options = Option<i64>;

    fn of(row: &Row, unit: Option<i64>) -> Result<Self> {
        let position = row.position.view();
        let (Some(x), Some(y)) = (coordinate(position), row.value.view().number()) else {
            bail!(5423900, "$integral needs 'sortBy' to give numbers or dates, and 'input' to give numbers")
        };
        ensure!(
            unit.is_none() || position.date().is_some(),
            5423901,
            "$integral with a 'unit' needs dates in 'sortBy'"
        );
        ensure!(unit.is_some() || position.date().is_none(), 5423902, "$integral over dates needs a 'unit'");
        let sum = if x.is_nan() || y.is_nan() { Sum::of(Number::Double(f64::NAN)) } else { Sum::default() };
        Ok(Self { ends: Some([[x, y]; 2]), sum })
    }

    fn then(self, later: Self) -> Self {
        let (Some([first, left]), Some([right, last])) = (self.ends, later.ends) else {
            return if self.ends.is_none() { later } else { self };
        };
        let mut sum = self.sum.plus(later.sum);
        sum.add(left[1].plus(right[1]).times(right[0].minus(left[0])).over(Number::Int(2)));
        Self { ends: Some([first, last]), sum }
    }

    fn value(self, unit: Option<i64>, _: bool) -> ValueBuf {
        let area = self.sum.total();
        self.ends.map_or_else(ValueBuf::null, |_| unit.map_or(area, |unit| area.over(Number::Long(unit))).into())
    }
}

/// A number, or a date's milliseconds.
pub(super) fn coordinate(value: Value) -> Option<Number> {
    value.number().or(value.date().map(Number::Long))
}
