//! Variables that are given from outside an expression: a command's `let`, a `$lookup`'s, the time, and the seeds of `$rand`.
//!
//! Each is a constant by the time that anything uses it, so its value is written in place of its name. Groups then
//! never hear of variables, and a comparison with one can use an index or a shard key like any other.
//!
//! Invariant: two copies of a command are bound alike but for what comes from the time, and that is marked in both. A
//! seed counts as coming from the time.

use std::borrow::Cow;
use std::cell::Cell;

use bson::{RawArray, RawArrayBuf, RawBsonRef, RawDocument, RawDocumentBuf, rawdoc};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Result, UpdateContext,
    expression::{Expression, Random, Scope, after_dollars, check_variable_name, follow, names_random},
    filter::is_rate,
    path,
    validate::check_computed_depth,
    value::{Kind, Value, ValueBuf, Writer},
    work,
};

#[derive(Default)]
pub struct Variables {
    /// A later one hides an earlier one of its name.
    values: Vec<Variable>,
    time: Option<UpdateContext>,
    has_used_time: Cell<bool>,
    /// The last that was written. Without one, `$rand` is left as it is.
    seed: Cell<Option<u64>>,
    written: Cell<usize>,
    /// A batch binds all of its statements with no pause, so they share one budget.
    spent: Cell<usize>,
}

struct Variable {
    name: Box<str>,
    /// Absent if it is not known yet.
    value: Option<ValueBuf>,
    /// Whether it may come from the time.
    is_timed: bool,
}

/// It means the same as `$literal`, and marks a value that may come from the time.
const TIMED: &str = "$const";
/// What is written for a missing value, which has no room for that mark.
const MISSING: &str = "$$REMOVE";

/// A value can be named any number of times, so what is written for them all must be bounded.
const WRITTEN_BYTES_MAX: usize = 64 << 20;
/// Each use of a variable looks through them all.
const VARIABLES_MAX: usize = 1000;

/// What a value is to its parser, which decides where variables can be in it.
#[derive(Clone, Copy)]
enum Role {
    Other,
    Expression,
    Filter,
    /// A pipeline, or a document of them.
    Stages,
    /// An update statement, with its `u`.
    Update,
    /// The operand of a stage that reads or writes another collection.
    Join,
    GeoNear,
}

impl Variables {
    /// `definitions` is a command's `let`. Each may use those before it.
    pub fn new(definitions: Option<&RawDocument>, time: UpdateContext) -> Result<Self> {
        Self::defined(definitions, time, None, true)
    }

    /// As `new`, for a command that may use `$rand`. `Pipeline::parse` sees to a pipeline's own stages.
    pub fn seeded(definitions: Option<&RawDocument>, time: UpdateContext, seed: Option<u64>) -> Result<Self> {
        Self::defined(definitions, time, seed, true)
    }

    pub(crate) fn only_seed(seed: u64) -> Self {
        Self { seed: Some(seed).into(), ..Self::default() }
    }

    /// As `new`, but those that may come from the time are missing. What this binds must not run. It has the `timeless_clauses` of
    /// every copy of the command, and if it cannot be bound then none of them can.
    pub fn timeless(definitions: Option<&RawDocument>, time: UpdateContext) -> Result<Self> {
        Self::defined(definitions, time, Some(0), false)
    }

    fn defined(
        definitions: Option<&RawDocument>,
        time: UpdateContext,
        seed: Option<u64>,
        evaluates_timed: bool,
    ) -> Result<Self> {
        work::bounded(|| {
            let mut variables = Self { time: Some(time), seed: seed.into(), ..Self::default() };
            for (name, definition) in definitions.into_iter().flat_map(|definitions| Value::from(definitions).fields())
            {
                let bound = variables.bind_expression(definition)?;
                let is_timed = is_timed(bound.as_bytes());
                let value = if is_timed && !evaluates_timed {
                    Some(Value::MISSING.into())
                } else {
                    parsed(&bound)?.evaluate_alone()?
                };
                let value = value.ok_or_else(|| {
                    error!(4890500, "Command let Expression tried to access a field, but this is not allowed")
                })?;
                variables.define(name, Some(value), is_timed)?;
            }
            Ok(variables)
        })
    }

    /// In a definition, or in anything that has been bound so far.
    pub fn has_used_time(&self) -> bool {
        self.has_used_time.get()
    }

    /// This and its kin give nothing for a document that names no variable.
    pub fn bind_filter(&self, filter: &RawDocument) -> Result<Option<RawDocumentBuf>> {
        self.bind_if_named(filter, Role::Filter)
    }

    pub fn bind_projection(&self, projection: &RawDocument) -> Result<Option<RawDocumentBuf>> {
        self.bind_if_named(projection, Role::Expression)
    }

    /// `statement` is as in `Update::parse`.
    pub fn bind_update(&self, statement: &RawDocument) -> Result<Option<RawDocumentBuf>> {
        self.bind_if_named(statement, Role::Update)
    }

    pub fn bind_stage(&self, stage: &RawDocument) -> Result<Option<RawDocumentBuf>> {
        self.bind_if_named(stage, Role::Stages)
    }

    pub(crate) fn bind_pipeline(&self, stages: Value) -> Result<ValueBuf> {
        Ok(ValueBuf::new(Kind::Array, &[self.bind(stages, Role::Stages)?.as_bytes()]))
    }

    /// An expression's value, if it needs no document.
    pub(crate) fn evaluate(&self, expression: Value) -> Result<Option<ValueBuf>> {
        work::bounded(|| parsed(&self.bind_expression(expression)?)?.constant())
    }

    /// The result is a document of one field, whose name is empty.
    fn bind_expression(&self, expression: Value) -> Result<RawDocumentBuf> {
        self.bind(ValueBuf::document([("", expression)]).view(), Role::Expression)
    }

    pub(crate) fn bytes(&self) -> usize {
        self.written.get() + self.values.len() * size_of::<(Box<str>, ValueBuf)>()
    }

    fn define(&mut self, name: &str, value: Option<ValueBuf>, is_timed: bool) -> Result<()> {
        check_variable_name(name, |first| first.is_ascii_lowercase())?;
        ensure!(self.values.len() < VARIABLES_MAX, BadValue, "at most {VARIABLES_MAX} variables may be defined");
        self.count(value.as_ref().map_or(0, |value| value.view().bytes.len()))?;
        self.values.push(Variable { name: name.into(), value, is_timed });
        Ok(())
    }

    fn bind_if_named(&self, document: &RawDocument, role: Role) -> Result<Option<RawDocumentBuf>> {
        let names_any = after_dollars(document.as_bytes()).any(|name| name.starts_with(b"$") || names_random(name));
        if !names_any {
            return Ok(None);
        }
        let meter = work::WorkMeter::start();
        let bound = work::within(work::WORK_MAX.saturating_sub(self.spent.get()), || self.bind(document.into(), role));
        self.spent.set(self.spent.get() + meter.read());
        bound.map(Some)
    }

    fn bind(&self, container: Value, role: Role) -> Result<RawDocumentBuf> {
        work::bounded(|| {
            let mut out = Writer::with_capacity(container.bytes.len() + 64);
            self.write_fields(container, role, "", &mut Vec::new(), &mut out)?;
            let bound = out.finish();
            check_computed_depth((&bound).into())?;
            Ok(bound)
        })
    }

    /// `owner` is the container's own name. `hidden` lists the variables that it lies within the scope of.
    fn write_fields<'a>(
        &self,
        container: Value<'a>,
        role: Role,
        owner: &str,
        hidden: &mut Vec<&'a str>,
        out: &mut Writer,
    ) -> Result<()> {
        for (name, value) in container.fields() {
            if self.write_seeded(role, name, value, out) {
                continue;
            }
            let outer = hidden.len();
            hidden.extend(declared(owner, container, name));
            ensure!(hidden.len() <= VARIABLES_MAX, BadValue, "at most {VARIABLES_MAX} variables may be defined");
            match (role.of_field(container, owner, name, value), value.str()) {
                (Role::Expression, Some(text)) => self.write_reference(name, text, value, hidden, out)?,
                (role, _) if value.is_container() && !matches!(role, Role::Other) => {
                    let open = out.open(name, value.kind);
                    self.write_fields(value, role, name, hidden, out)?;
                    out.close(open);
                }
                _ => out.field(name, value),
            }
            hidden.truncate(outer);
        }
        Ok(())
    }

    /// Returns false, and writes nothing, unless this field draws numbers and there is a seed. Each use gets another.
    fn write_seeded(&self, role: Role, name: &str, operand: Value, out: &mut Writer) -> bool {
        let draws = match (role, name) {
            (Role::Expression, "$rand") => Random::takes_seed(operand),
            (Role::Filter, "$sampleRate") => is_rate(operand),
            _ => false,
        };
        let Some(last) = self.seed.get().filter(|_| draws) else { return false };
        let seed = xxh3_64(&last.to_le_bytes());
        self.seed.set(Some(seed));
        self.has_used_time.set(true);
        let seeded = ValueBuf::document([(TIMED, ValueBuf::from(seed.cast_signed()).view())]);
        if name == "$rand" {
            out.field(name, seeded.view());
        } else {
            let operands = ValueBuf::array([ValueBuf::document([("$rand", seeded.view())]).view(), operand]);
            out.field("$expr", ValueBuf::document([("$lt", operands.view())]).view());
        }
        true
    }

    fn write_reference(&self, name: &str, text: &str, value: Value, hidden: &[&str], out: &mut Writer) -> Result<()> {
        work::charge(2 * (self.values.len() + hidden.len()));
        let reference = text.strip_prefix("$$").map(path::split).filter(|(variable, _)| !hidden.contains(variable));
        let now = self.time.map(|time| ValueBuf::date(time.now.timestamp_millis()));
        let cluster_time = self.time.map(|time| ValueBuf::from(RawBsonRef::Timestamp(time.timestamp)));
        let known = reference.and_then(|(variable, _)| match variable {
            "NOW" => now.as_ref().map(|now| (Some(now), true)),
            "CLUSTER_TIME" => cluster_time.as_ref().map(|time| (Some(time), true)),
            _ => self.values.iter().rfind(|it| *it.name == *variable).map(|it| (it.value.as_ref(), it.is_timed)),
        });
        let (Some((known, is_timed)), Some((_, path))) = (known, reference) else {
            out.field(name, value);
            return Ok(());
        };
        self.has_used_time.set(self.has_used_time.get() || is_timed);
        path.map(path::check).transpose()?;
        match known.map(|known| follow(known.view(), path)) {
            // Any expression that is not constant will do, for checking the rest.
            None => out.field(name, ValueBuf::from("$_id").view()),
            Some(value) if value.view().is_missing() => out.field(name, ValueBuf::from(MISSING).view()),
            Some(value) => {
                self.count(value.view().bytes.len())?;
                let literal = out.open(name, Kind::Document);
                out.field(if is_timed { TIMED } else { "$literal" }, value.view());
                out.close(literal);
            }
        }
        Ok(())
    }

    fn count(&self, bytes: usize) -> Result<()> {
        self.written.set(self.written.get() + bytes);
        work::charge_copy(bytes);
        let fits = self.written.get() <= WRITTEN_BYTES_MAX;
        ensure!(fits, ExceededMemoryLimit, "the variables come to over {WRITTEN_BYTES_MAX} bytes, counting each use");
        Ok(())
    }
}

/// The clauses of a bound filter that are the same whenever it was bound. It is borrowed if they all are.
pub fn timeless_clauses(filter: &RawDocument) -> Result<Cow<'_, RawDocument>> {
    let may_vary = |bytes: &[u8]| contains(bytes, "$expr\0") && is_timed(bytes);
    if !may_vary(filter.as_bytes()) {
        return Ok(Cow::Borrowed(filter));
    }
    let others = |list: &RawArray, varies: &dyn Fn(&[u8]) -> bool| {
        let kept: RawArrayBuf = list.into_iter().flatten().filter(|&it| !varies(bytes_of(it))).collect();
        Some(kept).filter(|kept| !kept.is_empty())
    };
    let mut kept = RawDocumentBuf::new();
    for clause in filter {
        let (name, value) = clause?;
        match name.as_str() {
            "$expr" if is_timed(bytes_of(value)) => {
                let conjuncts = value.as_document().and_then(|it| it.get_array("$and").ok());
                if let Some(conjuncts) = conjuncts.and_then(|list| others(list, &is_timed)) {
                    kept.append(name, rawdoc! { "$and": conjuncts });
                }
            }
            "$and" if may_vary(bytes_of(value)) => {
                if let Some(conjuncts) = value.as_array().and_then(|list| others(list, &may_vary)) {
                    kept.append(name, conjuncts);
                }
            }
            "$or" | "$nor" if may_vary(bytes_of(value)) => {}
            _ => kept.append(name, value),
        }
    }
    Ok(Cow::Owned(kept))
}

/// Whether something that has been bound may differ between copies. It errs towards yes, and in the same way for every copy.
pub fn is_timed(bound: &[u8]) -> bool {
    contains(bound, TIMED) || contains(bound, MISSING)
}

fn contains(bytes: &[u8], text: &str) -> bool {
    bytes.windows(text.len()).any(|window| window == text.as_bytes())
}

/// Those in which a variable could have been bound.
fn bytes_of(value: RawBsonRef<'_>) -> &[u8] {
    match value {
        RawBsonRef::Document(document) => document.as_bytes(),
        RawBsonRef::Array(array) => array.as_bytes(),
        RawBsonRef::String(text) => text.as_bytes(),
        _ => &[],
    }
}

fn parsed(bound: &RawDocumentBuf) -> Result<Expression> {
    Expression::parse(Value::from(bound).get(""))
}

impl Role {
    fn of_field(self, container: Value, owner: &str, name: &str, value: Value) -> Self {
        match (self, name) {
            (Self::Expression, "$literal" | "$const" | "$elemMatch") => Self::Other,
            (Self::Expression, _) => self,
            (Self::Filter, "$expr") => Self::Expression,
            (Self::Filter, "$and" | "$or" | "$nor") => self,
            (Self::Filter | Self::Stages, _) if container.is_array() => self,
            (Self::Stages, _) if owner == "$facet" => self,
            (Self::Stages, "$facet") => self,
            (Self::Stages, "$match") | (Self::Join, "restrictSearchWithMatch") => Self::Filter,
            (Self::Stages, "$lookup" | "$graphLookup" | "$unionWith" | "$merge") => Self::Join,
            (Self::Stages, "$geoNear") => Self::GeoNear,
            (Self::GeoNear, "query") => Self::Filter,
            (Self::GeoNear, "near" | "minDistance" | "maxDistance") => Self::Expression,
            (Self::Stages, "$unwind" | "$unset" | "$count" | "$sort" | "$out") => Self::Other,
            (Self::Stages, _) | (Self::Join, "let" | "startWith") => Self::Expression,
            (Self::Update, "u") | (Self::Join, "pipeline" | "whenMatched") if value.is_array() => Self::Stages,
            _ => Self::Other,
        }
    }
}

/// The variables that an operator declares for one of its arguments.
fn declared<'a>(operator: &str, arguments: Value<'a>, argument: &str) -> Vec<&'a str> {
    let names = |field| arguments.get(field).fields().map(|(name, _)| name);
    match (operator, argument) {
        ("$let", "in") => names("vars").collect(),
        ("$map", "in") | ("$filter", "cond") => vec![arguments.get("as").str().unwrap_or("this")],
        ("$reduce", "in") => vec!["this", "value"],
        ("$lookup", "pipeline") => names("let").collect(),
        ("$merge", "whenMatched") => names("let").chain(["new"]).collect(),
        _ => Vec::new(),
    }
}

/// A stage's `let`: variables whose values come from each document.
pub(crate) struct Definitions(Vec<(Box<str>, Expression)>);

impl Definitions {
    pub(crate) fn parse(definitions: Value) -> Result<Self> {
        let definition = |(name, value): (&str, Value)| Ok((name.into(), Expression::parse(value)?));
        definitions.fields().map(definition).collect::<Result<_>>().map(Self)
    }

    /// Without a document, the variables serve only to check what uses them.
    pub(crate) fn evaluate(&self, document: Option<Scope>) -> Result<Variables> {
        let mut variables = Variables::default();
        for (name, expression) in &self.0 {
            let value = document.as_ref().map(|scope| expression.evaluate(scope));
            variables.define(name, value.transpose()?, false)?;
        }
        Ok(variables)
    }

    pub(crate) fn may_fill_holes(&self) -> bool {
        self.0.iter().any(|(_, expression)| expression.may_fill_holes())
    }

    pub(crate) fn paths<'a>(&'a self, visit: &mut dyn FnMut(&'a str)) -> bool {
        self.0.iter().all(|(_, expression)| expression.paths(visit))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It checks that `Variables::timeless` agrees.
    fn timeless_at(moment: u32, filter: &RawDocument) -> RawDocumentBuf {
        let now = bson::DateTime::from_millis(moment.into());
        let time = UpdateContext { now, timestamp: bson::Timestamp { time: moment, increment: 1 } };
        let definitions = rawdoc! {
            "moment": { "$toLong": "$$NOW" },
            "site": 7,
            "next": { "$add": ["$$moment", 1] },
            "at_first": { "$cond": [{ "$eq": ["$$moment", 1] }, { "a": 1 }, "$$REMOVE"] },
        };
        let [kept, stand_in] = [Variables::new, Variables::timeless].map(|define| {
            let bound = define(Some(&definitions), time).unwrap().bind_filter(filter).unwrap().unwrap();
            timeless_clauses(&bound).unwrap().into_owned()
        });
        assert_eq!(kept, stand_in);
        kept
    }

    #[test]
    fn every_copy_of_a_filter_keeps_the_clauses_that_owe_nothing_to_the_time() {
        let (given, bound) = (rawdoc! { "$eq": ["$k", "$$site"] }, rawdoc! { "$eq": ["$k", { "$literal": 7 }] });
        for timed in ["$$NOW", "$$CLUSTER_TIME", "$$next", "$$at_first", "$$at_first.a"] {
            let is_it = rawdoc! { "$eq": ["$k", timed] };
            let cases = [
                (rawdoc! { "$expr": given.clone() }, rawdoc! { "$expr": bound.clone() }),
                (rawdoc! { "$expr": timed, "k": 1 }, rawdoc! { "k": 1 }),
                (rawdoc! { "$expr": { "$and": timed } }, rawdoc! {}),
                (rawdoc! { "$or": [{ "$expr": is_it.clone() }, { "k": 1 }] }, rawdoc! {}),
                (
                    rawdoc! { "$expr": { "$and": [timed, is_it.clone(), given.clone()] } },
                    rawdoc! { "$expr": { "$and": [bound.clone()] } },
                ),
                (
                    rawdoc! { "$and": [{ "$expr": is_it }, { "$expr": given.clone() }] },
                    rawdoc! { "$and": [{ "$expr": bound.clone() }] },
                ),
            ];
            for (filter, kept) in cases {
                assert_eq!([timeless_at(1, &filter), timeless_at(2, &filter)], [kept.clone(), kept], "{timed}");
            }
        }
    }
}
