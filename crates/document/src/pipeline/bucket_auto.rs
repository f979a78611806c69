//! `$bucketAuto`: a grouping into ranges that hold about as many documents each.
//!
//! The values are sorted by themselves, to find the boundaries. The documents wait, on the disk if need be, and are then
//! grouped in the order that they came.

use bson::RawDocumentBuf;

use super::{
    Context,
    chain::{Reads, Stage, Step},
    granularity::Granularity,
    group::{Group, is_computed},
    output::Output,
};
use crate::{
    Reservation, Result, Sorter,
    accumulator::ENTRY_BYTES,
    expression::{Expression, Names, OPTIONAL, Scope},
    key,
    value::{ArrayWriter, Number, Value, ValueBuf},
    work,
};

pub(super) struct BucketAuto {
    group_by: Expression,
    wanted: usize,
    granularity: Option<Granularity>,
    count: usize,
    /// Each is an array of one value.
    values: Sorter,
    /// Each is an array of a value and its document.
    documents: Sorter,
    buckets: Vec<Bucket>,
    group: Group,
    phase: Phase,
    memory: Reservation,
}

struct Bucket {
    min: ValueBuf,
    /// The greatest value that is in it.
    greatest: ValueBuf,
    /// With a granularity, it is known once the bucket is full. Otherwise it is the next one's `min`.
    max: Option<ValueBuf>,
    count: usize,
}

enum Phase {
    Dividing,
    Grouping,
    Finishing,
}

impl BucketAuto {
    pub(super) fn parse(operand: Value, context: &Context) -> Result<Self> {
        const NAMES: Names = Names::new(
            &[("groupBy", 40246), ("buckets", 40246), ("output", OPTIONAL), ("granularity", OPTIONAL)],
            40240,
            40245,
        );
        let given = NAMES.read("$bucketAuto", operand)?;
        ensure!(is_computed(given[0]), 40239, "$bucketAuto's 'groupBy' must be a $-prefixed path or an expression");
        ensure!(given[1].number().is_some(), 40241, "$bucketAuto's 'buckets' must be a number");
        let wanted = given[1].small_integer().ok_or_else(|| error!(40242, "'buckets' must be a 32-bit integer"))?;
        ensure!(wanted > 0, 40243, "$bucketAuto's 'buckets' must be greater than 0");
        ensure!(given[2].is_missing() || given[2].is_document(), 40244, "$bucketAuto's 'output' must be an object");
        ensure!(given[2].get("_id").is_missing(), 15948, "a group's _id may only be specified once");
        let mut outputs = given[2].fields().map(Output::parse).collect::<Result<Vec<_>>>()?;
        outputs.extend(outputs.is_empty().then(|| Output::count("count")));
        let granularity = |name: Value| {
            let name = name.str().ok_or_else(|| error!(40261, "$bucketAuto's 'granularity' must be a string"))?;
            Granularity::named(name).ok_or_else(|| error!(40257, "Unknown rounding granularity '{name}'"))
        };
        let sorter = || Sorter::new(None, &context.environment.resources);
        Ok(Self {
            group_by: Expression::parse(given[0])?,
            wanted: wanted as usize,
            granularity: given[3].present().map(granularity).transpose()?,
            count: 0,
            values: sorter(),
            documents: sorter(),
            buckets: Vec::new(),
            group: Group::of_given_ids(outputs, context),
            phase: Phase::Dividing,
            memory: context.reserve(),
        })
    }

    /// Takes the values in order, and then nothing.
    fn divide(&mut self, value: Option<Value>) -> Result<()> {
        let size = ((self.count as f64 / self.wanted as f64).round() as usize).max(1);
        let is_last = self.buckets.len() == self.wanted;
        let round = |value: Value, round: fn(&Granularity, Number) -> Result<Number>| {
            let rounded = self.granularity.as_ref().zip(value.number()).map(|(series, number)| round(series, number));
            Ok::<_, crate::Error>(rounded.transpose()?.map(ValueBuf::from))
        };
        let mut min = None;
        if let Some(bucket) = self.buckets.last_mut() {
            let is_full = bucket.count >= size && !is_last;
            if bucket.max.is_none() && (is_full || value.is_none()) {
                bucket.max = round(bucket.greatest.view(), Granularity::above)?;
            }
            let Some(value) = value else { return Ok(()) };
            let is_within = bucket.max.as_ref().is_some_and(|max| value.compare(max.view()).is_lt());
            if !is_full || is_within || value.equals(bucket.greatest.view()) {
                self.memory.grow(value.bytes.len() as isize - bucket.greatest.view().bytes.len() as isize)?;
                (bucket.greatest, bucket.count) = (value.into(), bucket.count + 1);
                return Ok(());
            }
            // No number of a series is next after zero.
            if bucket.max.as_ref().is_none_or(|max| !max.view().is_true()) {
                bucket.max = Some(round(value, Granularity::below)?.unwrap_or_else(|| value.into()));
            }
            min.clone_from(&bucket.max);
        }
        let Some(value) = value else { return Ok(()) };
        let min = min.map_or_else(|| round(value, Granularity::below), |min| Ok(Some(min)))?;
        self.memory.grow((3 * value.bytes.len() + 2 * size_of::<Bucket>() + ENTRY_BYTES) as isize)?;
        let min = min.unwrap_or_else(|| value.into());
        self.buckets.push(Bucket { min, greatest: value.into(), max: None, count: 1 });
        Ok(())
    }

    fn assign(&mut self, value: Value, document: Value) -> Result<()> {
        let place = self.buckets.partition_point(|bucket| bucket.greatest.view().compare(value).is_lt());
        let Bucket { min, greatest, max, .. } = &self.buckets[place];
        let id = ValueBuf::document([("min", min.view()), ("max", max.as_ref().unwrap_or(greatest).view())]);
        self.group.add(id.view(), &Scope::new(document, None))
    }

    fn step(&mut self) -> Result<Step> {
        let unpack =
            |popped: Option<(_, Vec<u8>)>| popped.map(|(_, parts)| RawDocumentBuf::from_bytes(parts)).transpose();
        match self.phase {
            Phase::Dividing => {
                let next = unpack(self.values.pop()?)?;
                self.divide(next.as_ref().map(|parts| Value::from(parts).item(0)))?;
                if next.is_none() {
                    self.phase = Phase::Grouping;
                }
            }
            // The group may have to spill.
            Phase::Grouping if matches!(self.group.pull(false)?, Step::Again) => {}
            Phase::Grouping => match unpack(self.documents.pop()?)? {
                Some(parts) => self.assign(Value::from(&parts).item(0), Value::from(&parts).item(1))?,
                None => self.phase = Phase::Finishing,
            },
            Phase::Finishing => return self.group.pull(true),
        }
        Ok(Step::Again)
    }
}

impl Stage for BucketAuto {
    fn push(&mut self, document: RawDocumentBuf) -> Result<Option<RawDocumentBuf>> {
        let value = self.group_by.evaluate(&Scope::new((&document).into(), None))?;
        let value = value.view().or_null();
        if self.granularity.is_some() {
            let number =
                value.number().ok_or_else(|| error!(40258, "a 'granularity' needs numbers, not {}", value.kind))?;
            ensure!(!number.is_nan(), 40259, "a 'granularity' needs numbers, not NaN");
            ensure!(!number.is_negative(), 40260, "a 'granularity' needs numbers that are not negative, not {value}");
        }
        let packed = |parts: &[Value]| {
            let mut array = ArrayWriter::new();
            parts.iter().for_each(|part| array.push(*part));
            array.into_document()
        };
        self.count += 1;
        self.values.push(key::of(value), packed(&[value]).as_bytes())?;
        self.documents.push(Vec::new(), packed(&[value, (&document).into()]).as_bytes()).map(|()| None)
    }

    fn pull(&mut self, ended: bool) -> Result<Step> {
        if !ended {
            return Ok(if self.documents.spill()? || self.values.spill()? { Step::Again } else { Step::Hungry });
        }
        work::bounded(|| self.step())
    }

    fn reads<'a>(&'a self, visit: &mut dyn FnMut(&'a str)) -> Reads {
        Reads::Only.if_known(self.group_by.paths(visit) && self.group.reads(visit) == Reads::Only)
    }
}
