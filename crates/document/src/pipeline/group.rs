//! `$group`, and the stages that are groupings under other names. Results come in the order of their `_id`.
//!
//! A group can be saved as a *partial*, an array of its `_id` and its outputs' states, and merged with another. That
//! is how groups come from the nodes that hold the documents, and how they go to the disk and back.

use std::collections::{BTreeMap, btree_map::Entry};

use bson::RawDocumentBuf;

use super::{
    Context,
    chain::{Locality, Reads, Stage, Step},
    holes::{Touched, visible},
    output::{Output, State},
};
use crate::{
    FirstOfEach, Reservation, Result, Sorter,
    accumulator::ENTRY_BYTES,
    expression::{Expression, Names, OPTIONAL, Scope},
    key,
    memory::RESULT_BYTES_MAX,
    value::{ArrayWriter, Value, ValueBuf, Writer},
    work,
};

pub(super) struct Group {
    id: Expression,
    buckets: Option<Buckets>,
    outputs: Vec<Output>,
    groups: BTreeMap<Vec<u8>, Gathered>,
    memory: Reservation,
    spilled: Sorter,
    phase: Phase,
    has_holes: bool,
}

struct Gathered {
    id: ValueBuf,
    states: Vec<State>,
    bytes: usize,
}

#[derive(PartialEq, Eq)]
enum Phase {
    Gathering,
    Spilling,
    /// Reading partials back. The first group is complete once there is a second.
    Merging,
}

struct Buckets {
    boundaries: Vec<ValueBuf>,
    default: ValueBuf,
}

impl Group {
    pub(super) fn parse(operand: Value, context: &Context) -> Result<Self> {
        ensure!(operand.is_document(), 15947, "a group's fields must be specified in an object");
        let outputs = operand.fields().filter(|(name, _)| *name != "_id").map(Output::parse).collect::<Result<_>>()?;
        let id =
            operand.get("_id").present().ok_or_else(|| error!(15955, "a group specification must include an _id"))?;
        let includes = id.is_document()
            && !id.is_operator()
            && id.items().any(|item| item.number().is_some() || item.boolean().is_some());
        ensure!(!includes, 17390, "$group does not support inclusion-style expressions");
        Ok(Self::new(Expression::parse(id)?, None, outputs, context))
    }

    /// The grouping that `$sortByCount` sorts.
    pub(super) fn parse_count_by(operand: Value, context: &Context) -> Result<Self> {
        let code = if operand.is_document() {
            40147
        } else if operand.str().is_some() {
            40148
        } else {
            40149
        };
        ensure!(is_computed(operand), { code }, "the sortByCount field must be a $-prefixed path or an expression");
        Ok(Self::new(Expression::parse(operand)?, None, vec![Output::count("count")], context))
    }

    pub(super) fn parse_bucket(operand: Value, context: &Context) -> Result<Self> {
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
            output if output.is_document() => {
                ensure!(output.get("_id").is_missing(), 15948, "a group's _id may only be specified once");
                output.fields().map(Output::parse).collect::<Result<_>>()?
            }
            _ => bail!(40196, "The $bucket 'output' field must be an object"),
        };
        Ok(Self::new(Expression::parse(given[0])?, Some(buckets), outputs, context))
    }

    /// For a stage that works out each document's `_id` itself, and calls `add`.
    pub(super) fn of_given_ids(outputs: Vec<Output>, context: &Context) -> Self {
        Self::new(Expression::Constant(ValueBuf::null()), None, outputs, context)
    }

    pub(super) fn add(&mut self, id: Value, scope: &Scope) -> Result<()> {
        self.update(id, |output, state| output.add(state, scope))
    }

    fn new(id: Expression, buckets: Option<Buckets>, outputs: Vec<Output>, context: &Context) -> Self {
        let (memory, spilled) = (context.reserve(), Sorter::new(None, &context.environment.resources));
        Self {
            id,
            buckets,
            outputs,
            groups: BTreeMap::new(),
            memory,
            spilled,
            phase: Phase::Gathering,
            has_holes: false,
        }
    }

    /// `add` changes one output's state, and says by how many bytes it grew.
    fn update(&mut self, id: Value, mut add: impl FnMut(&Output, &mut State) -> Result<isize>) -> Result<()> {
        let group = match self.groups.entry(key::of(id)) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => {
                let bytes = 2 * (id.bytes.len() + ENTRY_BYTES) + self.outputs.len() * size_of::<State>();
                self.memory.grow(bytes as isize)?;
                let states = self.outputs.iter().map(|output| output.start(id)).collect::<Result<_>>()?;
                new.insert(Gathered { id: id.into(), states, bytes })
            }
        };
        for (output, state) in self.outputs.iter().zip(&mut group.states) {
            let growth = add(output, state)?;
            group.bytes = group.bytes.saturating_add_signed(growth);
            ensure!(
                group.bytes <= RESULT_BYTES_MAX,
                ExceededMemoryLimit,
                "one group holds over {RESULT_BYTES_MAX} bytes in '{}', and a single group cannot spill to disk",
                output.name
            );
            self.memory.grow(growth)?;
        }
        Ok(())
    }

    fn take_first(&mut self) -> Result<Option<(Vec<u8>, Gathered)>> {
        let first = self.groups.pop_first();
        self.memory.grow(first.as_ref().map_or(0, |(_, group)| -(group.bytes as isize))).map(|()| first)
    }

    fn spill_first(&mut self) -> Result<()> {
        if let Some((key, group)) = self.take_first()? {
            self.phase = Phase::Spilling;
            return self.spilled.append(&key, group.save().as_bytes());
        }
        self.phase = Phase::Gathering;
        self.spilled.end_run()
    }

    fn finish_first(&mut self) -> Result<Step> {
        let Some((_, group)) = self.take_first()? else { return Ok(Step::End) };
        let mut document = Writer::new();
        document.field("_id", group.id.view());
        work::bounded(|| {
            for (output, state) in self.outputs.iter().zip(group.states) {
                document.field(&output.name, state.finish().view().or_null());
            }
            Ok(())
        })?;
        super::bounded(document.finish()).map(Step::Document)
    }
}

impl Gathered {
    fn save(self) -> RawDocumentBuf {
        let mut partial = ArrayWriter::new();
        partial.push(self.id.view());
        self.states.into_iter().for_each(|state| partial.push(state.save().view()));
        partial.into_document()
    }
}

pub(super) fn is_computed(value: Value) -> bool {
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
    fn push(&mut self, document: RawDocumentBuf) -> Result<Option<RawDocumentBuf>> {
        let input = visible(&document, self.has_holes);
        let scope = Scope::new((&*input).into(), None).beside((&document).into());
        let id = match (&self.id, self.id.evaluate(&scope)?) {
            // MongoDB groups an `_id` of one field by that field alone, so that its absence counts as null.
            (Expression::Document(fields), id) if fields.len() == 1 && id.view().is_empty() => {
                ValueBuf::document([(&*fields[0].0, Value::NULL)])
            }
            (_, id) => id,
        };
        let id = self.buckets.as_ref().map_or(Ok(id.view().or_null()), |buckets| buckets.of(id.view()))?;
        let id = ValueBuf::from(id);
        self.add(id.view(), &scope).map(|()| None)
    }

    fn pull(&mut self, ended: bool) -> Result<Step> {
        let is_last_run = ended && self.spilled.has_spilled() && !self.groups.is_empty();
        match self.phase {
            Phase::Spilling => self.spill_first()?,
            Phase::Gathering if is_last_run || !ended && self.memory.must_spill() => self.spill_first()?,
            Phase::Gathering if !ended => return Ok(Step::Hungry),
            Phase::Gathering => self.phase = Phase::Merging,
            Phase::Merging if self.groups.len() > 1 => return self.finish_first(),
            Phase::Merging => match self.spilled.pop()? {
                Some((_, partial)) => work::bounded(|| self.merge(RawDocumentBuf::from_bytes(partial)?))?,
                None => return self.finish_first(),
            },
        }
        Ok(Step::Again)
    }

    /// It keeps none, since its state may cross the network. Nor does MongoDB's, once it has, or has spilled.
    fn holes(&self) -> Option<Touched<'_>> {
        let may_fill = self.id.may_fill_holes() || self.outputs.iter().any(Output::may_fill_holes);
        may_fill.then(|| Touched::default().filling_any_if(true))
    }

    fn expect_holes(&mut self) {
        self.has_holes = true;
    }

    fn locality(&self) -> Locality {
        Locality::Mergeable
    }

    fn first_of_each(&self) -> Option<FirstOfEach> {
        let path =
            self.id.as_field().filter(|_| self.buckets.is_none() && self.outputs.iter().all(Output::is_first))?;
        Some(FirstOfEach { path: path.to_owned(), count: 1, is_of_items: false })
    }

    fn push_count(&mut self, count: usize) -> Result<bool> {
        let (Expression::Constant(id), None, true) =
            (&self.id, &self.buckets, self.outputs.iter().all(Output::is_count))
        else {
            return Ok(false);
        };
        if count > 0 {
            let (id, count) = (ValueBuf::from(id.view().or_null()), ValueBuf::count(count));
            self.update(
                id.view(),
                |_, state| if let State::Summary(sum) = state { sum.add(count.view()) } else { Ok(0) },
            )?;
        }
        Ok(true)
    }

    fn take_partials(&mut self) -> Result<Vec<RawDocumentBuf>> {
        self.memory.resize(0)?;
        Ok(std::mem::take(&mut self.groups).into_values().map(Gathered::save).collect())
    }

    fn merge(&mut self, partial: RawDocumentBuf) -> Result<()> {
        let mut parts = Value::from(&partial).items();
        let id = parts.next().unwrap_or(Value::NULL);
        self.update(id, |_, state| state.merge(parts.next().unwrap_or(Value::MISSING)))
    }

    fn reads<'a>(&'a self, visit: &mut dyn FnMut(&'a str)) -> Reads {
        Reads::Only.if_known(self.id.paths(visit) && self.outputs.iter().all(|output| output.paths(visit)))
    }
}
