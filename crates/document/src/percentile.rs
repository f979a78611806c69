//! `$percentile` and `$median`. The answer for a fraction is the least value that at least that fraction of the values
//! do not exceed, as a double. Only numbers count, and NaN is none.

use std::sync::Arc;

use crate::{
    Error, Result,
    expression::{Expression, Names},
    value::{Number, Value, ValueBuf},
    work,
};

/// What is asked for.
#[derive(Clone, Debug)]
pub(crate) enum Fractions {
    Median,
    Each(Arc<[f64]>),
}

/// A group's values: all of them up to `LEVEL_MAX`, and beyond that a sample whose size grows with the logarithm of their
/// number. Each value of level `n` stands for 2^n, and a full level passes every other one up. So a rank is out by less than
/// one part in `LEVEL_MAX` for each level, and the least and the greatest are exact.
#[derive(Clone, Debug, Default)]
pub(crate) struct Sketch {
    levels: Vec<Vec<f64>>,
    /// Of the values that have left the first level.
    extremes: Option<(f64, f64)>,
    /// Alternates, so that the errors of two halvings tend to cancel.
    keeps_odd: bool,
}

const LEVEL_MAX: usize = 1 << 15;

impl Fractions {
    /// Also gives the `input`. `not_document` is the code for an operand that is no document.
    pub(crate) fn parse<'a>(operator: &str, operand: Value<'a>, not_document: i32) -> Result<(Self, Value<'a>)> {
        const NAMES: &[(&str, i32)] = &[("input", 40414), ("method", 40414), ("p", 40414)];
        let is_median = operator == "$median";
        let given =
            Names::new(if is_median { &NAMES[..2] } else { NAMES }, not_document, 40415).read(operator, operand)?;
        let method = given[1].str().ok_or_else(|| error!(TypeMismatch, "{operator}'s 'method' must be a string"))?;
        if matches!(method, "discrete" | "continuous") {
            return Err(Error::unsupported(format_args!("{operator}'s method '{method}'")));
        }
        ensure!(method == "approximate", BadValue, "{operator}'s 'method' must be 'approximate', not '{method}'");
        if is_median {
            return Ok((Self::Median, given[0]));
        }
        let list = Expression::parse(given[2])?.constant()?;
        let list = list.ok_or_else(|| error!(7750300, "$percentile's 'p' must be a constant"))?;
        Ok((Self::of(list.view())?, given[0]))
    }

    pub(crate) fn of(list: Value) -> Result<Self> {
        let bad = |code: i32| error!({ code }, "$percentile's 'p' must be an array of numbers from 0 to 1, not {list}");
        if !list.is_array() || list.is_empty() {
            return Err(bad(7750301));
        }
        let fraction = |item: Value| {
            let fraction = item.number().ok_or_else(|| bad(7750302))?.to_double();
            Some(fraction).filter(|it| (0.0..=1.0).contains(it)).ok_or_else(|| bad(7750303))
        };
        list.items().map(fraction).collect::<Result<_>>().map(Self::Each)
    }

    /// What `of` takes.
    pub(crate) fn to_list(&self) -> Option<ValueBuf> {
        let Self::Each(fractions) = self else { return None };
        let fractions: Vec<_> = fractions.iter().copied().map(ValueBuf::from).collect();
        Some(ValueBuf::array(fractions.iter().map(ValueBuf::view)))
    }

    /// `at` gives the value that so many others come before.
    pub(crate) fn answer(&self, count: usize, mut at: impl FnMut(usize) -> f64) -> ValueBuf {
        let mut one = |fraction: f64| {
            work::charge(work::STEP_WORK);
            let rank = ((count as f64 * fraction).ceil() as usize).saturating_sub(1);
            if count == 0 { ValueBuf::null() } else { at(rank.min(count - 1)).into() }
        };
        match self {
            Self::Median => one(0.5),
            Self::Each(fractions) => {
                let answers: Vec<_> = fractions.iter().map(|fraction| one(*fraction)).collect();
                ValueBuf::array(answers.iter().map(ValueBuf::view))
            }
        }
    }

    pub(crate) fn answer_exactly(&self, mut values: Vec<f64>) -> ValueBuf {
        sort(&mut values);
        self.answer(values.len(), |rank| values[rank])
    }
}

/// What a value counts as, if it does.
pub(crate) fn observation(value: Value) -> Option<f64> {
    value.number().map(Number::to_double).filter(|number| !number.is_nan())
}

fn sort(values: &mut [f64]) {
    work::charge(2 * values.len() * values.len().max(2).ilog2() as usize);
    values.sort_unstable_by(f64::total_cmp);
}

impl Sketch {
    /// Returns by how many bytes it grew, as `merge` does.
    pub(crate) fn add(&mut self, value: f64) -> isize {
        self.add_at(0, value)
    }

    fn add_at(&mut self, level: usize, value: f64) -> isize {
        // A vector may have twice the room that it uses.
        const BYTES: isize = 2 * size_of::<f64>() as isize;
        if self.levels.len() <= level {
            self.levels.resize_with(level + 1, Vec::new);
        }
        self.levels[level].push(value);
        if self.levels[level].len() <= LEVEL_MAX {
            return BYTES;
        }
        let mut full = std::mem::replace(&mut self.levels[level], vec![value]);
        full.pop();
        sort(&mut full);
        self.widen(full[0], full[LEVEL_MAX - 1]);
        self.keeps_odd = !self.keeps_odd;
        let kept = full.into_iter().skip(self.keeps_odd.into()).step_by(2);
        BYTES * (1 - LEVEL_MAX as isize) + kept.map(|value| self.add_at(level + 1, value)).sum::<isize>()
    }

    fn widen(&mut self, least: f64, greatest: f64) {
        let (low, high) = self.extremes.unwrap_or((least, greatest));
        self.extremes = Some((low.min(least), high.max(greatest)));
    }

    /// The extremes, and then each level.
    pub(crate) fn save(&self) -> ValueBuf {
        let extremes = self.extremes.map_or(Vec::new(), |(low, high)| vec![low, high]);
        let packed = |values: &Vec<f64>| {
            ValueBuf::binary(&values.iter().flat_map(|value| value.to_le_bytes()).collect::<Vec<_>>())
        };
        let lists: Vec<_> = std::iter::once(&extremes).chain(&self.levels).map(packed).collect();
        ValueBuf::array(lists.iter().map(ValueBuf::view))
    }

    pub(crate) fn merge(&mut self, saved: Value) -> isize {
        let mut growth = 0;
        for (place, list) in saved.items().enumerate() {
            let values = list.binary().unwrap_or_default().1.as_chunks().0;
            work::charge(8 * values.len());
            for value in values.iter().copied().map(f64::from_le_bytes) {
                match place.checked_sub(1) {
                    Some(level) => growth += self.add_at(level, value),
                    None => self.widen(value, value),
                }
            }
        }
        growth
    }

    pub(crate) fn finish(mut self, fractions: &Fractions) -> ValueBuf {
        let Some((least, greatest)) = self.extremes else {
            return fractions.answer_exactly(self.levels.pop().unwrap_or_default());
        };
        let weighed =
            self.levels.iter().enumerate().flat_map(|(level, all)| all.iter().map(move |&it| (it, 1 << level)));
        let mut sample: Vec<(f64, usize)> = weighed.collect();
        work::charge(sample.len() * work::STEP_WORK);
        sample.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
        let mut count = 0;
        for (_, weight) in &mut sample {
            count += *weight;
            *weight = count;
        }
        fractions.answer(count, |rank| {
            let (value, _) = sample[sample.partition_point(|&(_, reached)| reached <= rank)];
            match rank {
                0 => value.min(least),
                _ if rank == count - 1 => value.max(greatest),
                _ => value,
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sketch_of_many_values_is_small_and_close_whether_or_not_it_is_made_in_parts() {
        const COUNT: u32 = 1_000_000;
        let fractions = [0.0, 0.001, 0.5, 0.99, 1.0];
        for part_size in [COUNT, 100_000, 1000] {
            let (mut whole, mut bytes) = (Sketch::default(), 0);
            for start in (0..COUNT).step_by(part_size as usize) {
                let mut part = Sketch::default();
                (start..start + part_size).for_each(|n| _ = part.add((u64::from(n) * 7919 % u64::from(COUNT)) as f64));
                bytes += whole.merge(part.save().view());
            }
            assert_eq!(bytes as usize, 16 * whole.levels.iter().map(Vec::len).sum::<usize>());
            assert!(bytes < 3 << 20);
            let answers = whole.finish(&Fractions::Each(fractions.into()));
            for (fraction, answer) in fractions.into_iter().zip(answers.view().items().filter_map(observation)) {
                let allowed = if fraction.fract() == 0.0 { 0.0 } else { 200.0 };
                assert!((answer - fraction * f64::from(COUNT - 1)).abs() <= allowed, "{fraction}: {answer}");
            }
        }
    }
}
