//! `$group`, and the stages that are groupings under other names. Results come in the order of their `_id`.

use std::collections::BTreeMap;

use super::{
    CONTINUE, Flow, Memory, Next, Reads, Stage,
    output::{Output, State},
};
use crate::{
    Result,
    accumulator::ENTRY_BYTES,
    expression::{Expression, Names, OPTIONAL},
    key,
    value::{Value, ValueBuf, Writer},
};

pub(super) struct Group {
    id: Expression,
    buckets: Option<Buckets>,
    outputs: Vec<Output>,
    groups: BTreeMap<Vec<u8>, (ValueBuf, Vec<State>)>,
    memory: Memory,
}

struct Buckets {
    boundaries: Vec<ValueBuf>,
    default: ValueBuf,
}

impl Group {
    pub(super) fn parse(operand: Value) -> Result<Self> {
        ensure!(operand.is_document(), 15947, "a group's fields must be specified in an object");
        let outputs = operand.fields().filter(|(name, _)| *name != "_id").map(Output::parse).collect::<Result<_>>()?;
        let id =
            operand.get("_id").present().ok_or_else(|| error!(15955, "a group specification must include an _id"))?;
        let includes = id.is_document()
            && !id.is_operator()
            && id.items().any(|item| item.number().is_some() || item.boolean().is_some());
        ensure!(!includes, 17390, "$group does not support inclusion-style expressions");
        Ok(Self::new(Expression::parse(id)?, None, outputs))
    }

    /// The grouping that `$sortByCount` sorts.
    pub(super) fn parse_count_by(operand: Value) -> Result<Self> {
        let code = if operand.is_document() {
            40147
        } else if operand.str().is_some() {
            40148
        } else {
            40149
        };
        ensure!(is_computed(operand), { code }, "the sortByCount field must be a $-prefixed path or an expression");
        Ok(Self::new(Expression::parse(operand)?, None, vec![Output::count("count")]))
    }

    pub(super) fn parse_bucket(operand: Value) -> Result<Self> {
        const NAMES: Names = Names::new(
            &[("groupBy", 40198), ("boundaries", 40198), ("default", OPTIONAL), ("output", OPTIONAL)],
            40201,
            40197,
        );
        let given = NAMES.read("$bucket", operand)?;
        ensure!(is_computed(given[0]), 40202, "The $bucket 'groupBy' field must be a $-prefixed path or an expression");
        let buckets = Buckets::parse(given[1], given[2])?;
        let outputs = match given[3] {
            output if output.is_missing() => vec![Output::count("count")],
            output if output.is_document() => output.fields().map(Output::parse).collect::<Result<_>>()?,
            _ => bail!(40196, "The $bucket 'output' field must be an object"),
        };
        Ok(Self::new(Expression::parse(given[0])?, Some(buckets), outputs))
    }

    fn new(id: Expression, buckets: Option<Buckets>, outputs: Vec<Output>) -> Self {
        Self { id, buckets, outputs, groups: BTreeMap::new(), memory: Memory::default() }
    }
}

fn is_computed(value: Value) -> bool {
    value.is_operator() || value.str().is_some_and(|text| text.starts_with('$'))
}

impl Buckets {
    fn parse(boundaries: Value, default: Value) -> Result<Self> {
        ensure!(boundaries.is_array(), 40200, "The $bucket 'boundaries' field must be an array");
        let constant = |value: Value, code: i32| {
            Expression::parse(value)?
                .constant()?
                .ok_or_else(|| error!({ code }, "$bucket needs a constant, not {value}"))
        };
        let boundaries = boundaries.items().map(|boundary| constant(boundary, 40191)).collect::<Result<Vec<_>>>()?;
        let [first, .., last] = &boundaries[..] else {
            bail!(40192, "The $bucket 'boundaries' field must have at least 2 values")
        };
        for pair in boundaries.windows(2) {
            ensure!(
                pair[0].kind().rank() == pair[1].kind().rank(),
                40193,
                "All $bucket boundaries must have the same type"
            );
            ensure!(
                pair[0].view().compare(pair[1].view()).is_lt(),
                40194,
                "The $bucket boundaries must be in ascending order"
            );
        }
        let default = constant(default, 40195)?;
        let outside = default.view().compare(first.view()).is_lt() || default.view().compare(last.view()).is_ge();
        ensure!(outside, 40199, "The $bucket 'default' field must be outside the boundaries");
        Ok(Self { boundaries, default })
    }

    fn of(&self, value: Value) -> Result<Value<'_>> {
        let above = self.boundaries.partition_point(|boundary| boundary.view().compare(value).is_le());
        if (1..self.boundaries.len()).contains(&above) {
            return Ok(self.boundaries[above - 1].view());
        }
        self.default
            .view()
            .present()
            .ok_or_else(|| error!(40066, "$bucket has no bucket for {value}, and no default was specified."))
    }
}

impl Stage for Group {
    fn push(&mut self, document: Value, next: &mut Next) -> Flow {
        let scope = next.scope(document);
        let id = match (&self.id, self.id.evaluate(&scope)?) {
            // MongoDB groups an `_id` of one field by that field alone, so that its absence counts as null.
            (Expression::Document(fields), id) if fields.len() == 1 && id.view().is_empty() => {
                ValueBuf::document([(&*fields[0].0, Value::NULL)])
            }
            (_, id) => id,
        };
        let id = self.buckets.as_ref().map_or(Ok(id.view().or_null()), |buckets| buckets.of(id.view()))?;
        let mut growth = 0;
        let (_, states) = self.groups.entry(key::of(id)).or_insert_with(|| {
            growth = (2 * id.bytes.len() + ENTRY_BYTES + self.outputs.len() * size_of::<State>()) as isize;
            (id.into(), self.outputs.iter().map(Output::start).collect())
        });
        self.memory.grow("$group", growth)?;
        for (output, state) in self.outputs.iter().zip(states) {
            self.memory.grow("$group", output.add(state, &scope)?)?;
        }
        CONTINUE
    }

    fn finish(&mut self, next: &mut Next) -> Result<()> {
        let result = |(id, states): (ValueBuf, Vec<State>)| {
            let mut document = Writer::new();
            document.field("_id", id.view());
            for (output, state) in self.outputs.iter().zip(states) {
                document.field(&output.name, state.finish().view().or_null());
            }
            super::bounded(document.finish())
        };
        next.push_all(std::mem::take(&mut self.groups).into_values().map(result)).map(drop)
    }

    fn reads<'a>(&'a self, visit: &mut dyn FnMut(&'a str)) -> Reads {
        Reads::Only.if_known(self.id.paths(visit) && self.outputs.iter().all(|output| output.paths(visit)))
    }
}
