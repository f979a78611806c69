//! `$densify`: adds a document at each step of a range that has none. Results come in order of partition, and then of the
//! field.

use bson::RawDocumentBuf;

use super::{
    Context,
    arguments::{self, REQUIRED, field_path, partition_fields, typed},
    chain::{Reads, Stage, Step},
};
use crate::{
    Reservation, Result, Sorter,
    expression::{OPTIONAL, Unit, follow},
    key, path,
    value::{Kind, Number, Value, ValueBuf},
    work,
};

pub(super) struct Densify {
    field: String,
    partition_by: Vec<String>,
    range: Range,
    sorter: Sorter,
    /// The least and the greatest value of the field so far.
    extremes: Option<(ValueBuf, ValueBuf)>,
    /// The next document in order, with its partition's key.
    next: Option<(Vec<u8>, RawDocumentBuf)>,
    partition: Option<Partition>,
    has_begun: bool,
    generated: usize,
    memory: Reservation,
}

struct Range {
    step: Number,
    unit: Option<Unit>,
    bounds: Bounds,
}

enum Bounds {
    /// From the least value in any partition, up to and including the greatest.
    Full,
    /// From each partition's least to its greatest.
    Partition,
    /// From the first, up to but not including the second.
    Between(ValueBuf, ValueBuf),
}

struct Partition {
    key: Vec<u8>,
    /// The fields that its documents share.
    template: RawDocumentBuf,
    /// The first step that has no document yet.
    due: ValueBuf,
}

/// As in MongoDB. It also ends a range whose step is too small to change a value.
const GENERATED_MAX: usize = 500_000;

impl Densify {
    pub(super) fn parse(operand: Value, context: &Context) -> Result<Self> {
        const NAMES: &[(&str, i32)] = &[("field", REQUIRED), ("range", REQUIRED), ("partitionByFields", OPTIONAL)];
        let given = arguments::read("$densify", NAMES, operand)?;
        let (field, partition_by) = (field_path("field", given[0])?, partition_fields(given[2])?);
        let range = Range::parse(typed("range", given[1], Kind::Document)?)?;
        for other in &partition_by {
            ensure!(
                !path::is_within(other, field),
                8993000,
                "$densify cannot partition by '{other}', since it sets that"
            );
            ensure!(
                !path::is_within(field, other),
                9554500,
                "$densify cannot partition by '{other}', which holds '{field}'"
            );
        }
        let is_legal = !partition_by.is_empty() || !matches!(range.bounds, Bounds::Partition);
        ensure!(is_legal, 5733408, "$densify's bounds cannot be 'partition' without 'partitionByFields'; try 'full'");
        Ok(Self {
            field: field.to_owned(),
            partition_by: partition_by.into_iter().map(str::to_owned).collect(),
            range,
            sorter: Sorter::new(None, &context.environment.resources),
            extremes: None,
            next: None,
            partition: None,
            has_begun: false,
            generated: 0,
            memory: context.reserve(),
        })
    }

    /// Nothing if it is null or missing.
    fn value_in<'a>(&self, document: &'a RawDocumentBuf) -> Option<Value<'a>> {
        let (value, rest) = path::descend(document.into(), &self.field);
        (rest.is_none() && !value.is_nullish()).then_some(value)
    }

    /// As in MongoDB, a missing field and a null one are different partitions.
    fn partition_key(&self, document: &RawDocumentBuf) -> Vec<u8> {
        let mut key = Vec::new();
        for path in &self.partition_by {
            let value = follow(document.into(), Some(path));
            key::append(value.view().or_null(), &mut key);
            key.push(u8::from(!value.view().is_missing()));
        }
        key
    }

    fn begin(&mut self, key: Vec<u8>, first: Value) -> Result<()> {
        let mut template = RawDocumentBuf::new();
        for path in &self.partition_by {
            if let Some(value) = follow(first, Some(path)).view().present() {
                template = path::with((&template).into(), path, value);
            }
        }
        let due = match (&self.range.bounds, &self.extremes) {
            (Bounds::Between(start, _), _) | (Bounds::Full, Some((start, _))) => start.clone(),
            _ => path::descend(first, &self.field).0.into(),
        };
        self.memory.resize(2 * key.len() + template.as_bytes().len())?;
        (self.partition, self.has_begun) = (Some(Partition { key, template, due }), true);
        Ok(())
    }

    fn step(&mut self) -> Result<Step> {
        if self.next.is_none()
            && let Some((_, document)) = self.sorter.pop()?
        {
            let document = RawDocumentBuf::from_bytes(document)?;
            self.next = Some((self.partition_key(&document), document));
        }
        let Some(partition) = &self.partition else { return self.step_between_partitions() };
        let next = self.next.as_ref().filter(|(key, _)| *key == partition.key);
        let (value, due) = (next.and_then(|(_, document)| self.value_in(document)), partition.due.view());
        let is_in_range = match (&self.range.bounds, &self.extremes) {
            (Bounds::Between(_, end), _) => due.compare(end.view()).is_lt(),
            (Bounds::Full, Some((_, greatest))) => due.compare(greatest.view()).is_le(),
            _ => value.is_some(),
        };
        let (step, due) = match value {
            _ if is_in_range && value.is_none_or(|value| due.compare(value).is_lt()) => {
                self.generated += 1;
                ensure!(self.generated <= GENERATED_MAX, 5897900, "$densify may add at most {GENERATED_MAX} documents");
                let document = super::bounded(path::with((&partition.template).into(), &self.field, due))?;
                (Some(document), self.range.after(due)?)
            }
            Some(value) if is_in_range && value.equals(due) => (None, self.range.after(value)?),
            Some(_) => (None, due.into()),
            None => {
                self.partition = None;
                return Ok(Step::Again);
            }
        };
        self.partition.iter_mut().for_each(|partition| partition.due = due.clone());
        Ok(step.or_else(|| self.next.take().map(|(_, document)| document)).map_or(Step::Again, Step::Document))
    }

    fn step_between_partitions(&mut self) -> Result<Step> {
        match self.next.take() {
            // These come first in their partitions.
            Some((_, document)) if self.value_in(&document).is_none() => return Ok(Step::Document(document)),
            Some((key, document)) => {
                self.begin(key.clone(), (&document).into())?;
                self.next = Some((key, document));
            }
            None if !self.has_begun
                && self.partition_by.is_empty()
                && matches!(self.range.bounds, Bounds::Between(..)) =>
            {
                self.begin(Vec::new(), Value::EMPTY_DOCUMENT)?;
            }
            None => return Ok(Step::End),
        }
        Ok(Step::Again)
    }
}

impl Range {
    fn parse(range: Value) -> Result<Self> {
        let given =
            arguments::read("$densify", &[("step", REQUIRED), ("bounds", REQUIRED), ("unit", OPTIONAL)], range)?;
        let step = given[0].number().ok_or_else(|| error!(TypeMismatch, "$densify's 'step' must be a number"))?;
        let unit = |name| Unit::named(name).ok_or_else(|| error!(FailedToParse, "'{name}' is not a unit of time"));
        let unit = typed("unit", given[2], Kind::String)?.str().map(unit).transpose()?;
        ensure!(step.compare(Number::Int(0)).is_gt(), 5733401, "$densify's 'step' must be positive");
        ensure!(
            unit.is_none() || step.exact().is_some(),
            6586400,
            "$densify's 'step' must be whole if it has a 'unit'"
        );
        let bounds = match (given[1].str(), given[1]) {
            (Some("full"), _) => Bounds::Full,
            (Some("partition"), _) => Bounds::Partition,
            (Some(other), _) => bail!(5946802, "$densify's 'bounds' must be 'full' or 'partition', not '{other}'"),
            (None, pair) => Self::between(pair, given[0].kind, unit.is_some())?,
        };
        Ok(Self { step, unit, bounds })
    }

    fn between(pair: Value, step: Kind, has_unit: bool) -> Result<Bounds> {
        ensure!(pair.is_array(), 5733404, "$densify's 'bounds' must be a string or an array");
        ensure!(pair.len() == 2, 5733403, "$densify needs two bounds");
        let (start, end) = (pair.item(0), pair.item(1));
        ensure!(start.compare(end).is_le(), 5733402, "$densify's bounds must ascend");
        if start.number().is_some() {
            ensure!(!has_unit, 5733409, "$densify takes no 'unit' with numbers as its bounds");
            ensure!(end.number().is_some(), 5733406, "$densify's bounds must be two numbers or two dates");
            ensure!(start.kind == step && end.kind == step, 5876900, "$densify's bounds and step must be of one type");
        } else {
            ensure!(start.date().is_some(), 5946800, "$densify's bounds must be numbers or dates");
            ensure!(end.date().is_some(), 5733405, "$densify's bounds must be two numbers or two dates");
            ensure!(has_unit, 5733410, "$densify needs a 'unit' with dates as its bounds");
        }
        Ok(Bounds::Between(start.into(), end.into()))
    }

    fn after(&self, value: Value) -> Result<ValueBuf> {
        match (self.unit.zip(value.date()), value.number()) {
            (Some((unit, date)), _) => unit.add(date, self.step.saturated()).map(ValueBuf::date),
            (None, number) => Ok(number.expect("a value is a number unless there is a unit").plus(self.step).into()),
        }
    }
}

impl Stage for Densify {
    fn push(&mut self, document: RawDocumentBuf) -> Result<Option<RawDocumentBuf>> {
        let (mut key, value) = (self.partition_key(&document), self.value_in(&document));
        key::append(value.unwrap_or(Value::NULL), &mut key);
        if let Some(value) = value {
            let is_date = value.date().is_some();
            ensure!(
                is_date || value.number().is_some(),
                5733201,
                "$densify needs numbers or dates, not {}",
                value.kind
            );
            ensure!(
                is_date == self.range.unit.is_some(),
                6053600,
                "$densify needs a 'unit' for dates, and none for numbers"
            );
            let (least, greatest) = self.extremes.get_or_insert_with(|| (value.into(), value.into()));
            if value.compare(least.view()).is_lt() {
                *least = value.into();
            } else if value.compare(greatest.view()).is_gt() {
                *greatest = value.into();
            }
        }
        self.sorter.push(key, document.as_bytes()).map(|()| None)
    }

    fn pull(&mut self, ended: bool) -> Result<Step> {
        if !ended {
            return Ok(if self.sorter.spill()? { Step::Again } else { Step::Hungry });
        }
        work::bounded(|| self.step())
    }

    fn reads<'a>(&'a self, visit: &mut dyn FnMut(&'a str)) -> Reads {
        self.partition_by.iter().chain([&self.field]).for_each(|path| visit(path));
        Reads::AtLeast
    }
}
