//! `$linearFill`: a null takes its value from the line between the nearest numbers on either side.

use std::collections::VecDeque;

use super::{Column, Progress, Row, fold::coordinate};
use crate::{
    Result,
    value::{Number, ValueBuf},
};

#[derive(Default)]
pub(super) struct Interpolation {
    /// The positions of the rows that lack a value.
    positions: VecDeque<Number>,
    /// Those of them that have a number, as x and y.
    points: VecDeque<[Number; 2]>,
    /// The last that had one, of the rows before those.
    behind: Option<[Number; 2]>,
    /// The last position to arrive, and whether it was a date.
    latest: Option<(Number, bool)>,
}

impl Column for Interpolation {
    fn push(&mut self, row: Row) -> Result<()> {
        let (position, value) = (row.position.view(), row.value.view());
        let y = value.number();
        ensure!(
            y.is_some() || value.is_nullish(),
            TypeMismatch,
            "only numbers can be interpolated, not {}",
            value.kind
        );
        let is_date = position.date().is_some();
        let x = coordinate(position).filter(|_| self.latest.is_none_or(|(_, was_date)| was_date == is_date));
        let x = x.ok_or_else(|| error!(TypeMismatch, "to interpolate, 'sortBy' must give all numbers or all dates"))?;
        let is_repeat = self.latest.replace((x, is_date)).is_some_and(|(latest, _)| latest.compare(x).is_eq());
        ensure!(!is_repeat, 6050106, "to interpolate, 'sortBy' must not repeat a value in a partition: {position}");
        self.positions.push_back(x);
        self.points.extend(y.map(|y| [x, y]));
        Ok(())
    }

    fn advance(&mut self, is_complete: bool) -> Result<Progress> {
        let is_known = self.behind.is_none() || !self.points.is_empty();
        Ok(if is_known || is_complete { Progress::Ready } else { Progress::Hungry })
    }

    fn take(&mut self) -> Result<ValueBuf> {
        let x = self.positions.pop_front().expect("a row lacks its value");
        if let Some(own) = self.points.pop_front_if(|[at, _]| at.compare(x).is_eq()) {
            self.behind = Some(own);
            return Ok(own[1].into());
        }
        let Some(([x1, y1], &[x2, y2])) = self.behind.zip(self.points.front()) else { return Ok(ValueBuf::null()) };
        Ok(y2.minus(y1).over(x2.minus(x1)).times(x.minus(x1)).plus(y1).into())
    }

    fn bytes(&self) -> usize {
        (self.positions.capacity() + 2 * self.points.capacity()) * size_of::<Number>()
    }
}
