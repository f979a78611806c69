//! `$meta`: a match's text score, or its distance from a point.
//!
//! A filter with a `$measure` clause has its group give each match a field that holds the measure. Sorts, projections and stages are
//! rewritten to use that field, and to remove it, so nothing else knows of metadata and nothing is measured twice.

use bson::{RawDocument, RawDocumentBuf};

use crate::{
    Error, Filter, Projection, Result,
    expression::after_dollars,
    filter::may_be_special,
    value::{Value, ValueBuf, Writer},
    work,
};

/// For a `$meta` with no search before it. Stages that fail so by themselves may yet be right after those of a view.
pub const NO_METADATA: crate::Code = crate::Code(40218);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Measure {
    TextScore,
    Distance,
    Place,
}

/// Takes `$meta` out of the parts of one query, and notes which measures they need.
#[derive(Default)]
pub(crate) struct Rewriter {
    has_text: bool,
    has_near: bool,
    used: Vec<Measure>,
}

/// A query that has been rewritten.
pub struct Measured {
    pub filter: RawDocumentBuf,
    pub sort: Option<RawDocumentBuf>,
    pub projection: RawDocumentBuf,
}

impl Measure {
    pub(crate) const CLAUSE: &str = "$measure";
    const ALL: [Self; 3] = [Self::TextScore, Self::Distance, Self::Place];

    /// Its name, after a character that no application's field starts with.
    pub(crate) fn field(self) -> &'static str {
        ["\u{1}textScore", "\u{1}geoNearDistance", "\u{1}geoNearPoint"][self as usize]
    }

    pub(crate) fn name(self) -> &'static str {
        &self.field()[1..]
    }

    pub(crate) fn is_field(path: &str) -> bool {
        Self::ALL.iter().any(|measure| crate::path::is_within(path, measure.field()))
    }

    pub(crate) fn of_field(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|measure| measure.field() == name)
    }

    /// The document without its measures, if it has any.
    pub(crate) fn removed_from(document: Value) -> Option<ValueBuf> {
        let is_shown = |(name, _): &(&str, Value)| Self::of_field(name).is_none();
        (!document.fields().all(|it| is_shown(&it))).then(|| ValueBuf::document(document.fields().filter(is_shown)))
    }

    pub(crate) fn parse(name: Value) -> Result<Self> {
        let name = name.str().ok_or_else(|| error!(17307, "$meta only supports string arguments"))?;
        let found = Self::ALL.into_iter().find(|measure| measure.name() == name);
        found.ok_or_else(|| Error::unsupported("$meta other than textScore, geoNearDistance and geoNearPoint"))
    }

    pub(crate) fn unavailable(self) -> Error {
        error!({ NO_METADATA.0 }, "query requires {} metadata, but it is not available", self.name())
    }

    pub(crate) fn reference(self) -> ValueBuf {
        format!("${}", self.field()).into()
    }
}

impl Measured {
    /// Nothing for a query that needs no measure. One with `$near` and no sort is given one, by distance.
    pub fn of(
        filter: &RawDocument,
        sort: Option<&RawDocument>,
        projection: Option<&RawDocument>,
    ) -> Result<Option<Self>> {
        if !may_be_special(filter.as_bytes()) {
            return Ok(None);
        }
        work::bounded(|| {
            let mut rewriter = Rewriter::of(filter)?;
            let sort = match sort {
                Some(sort) => Some(rewriter.sort(sort.into())?),
                None => rewriter.has_near.then(|| rewriter.nearest_first()),
            };
            let projection = rewriter.expression(projection.map_or(Value::EMPTY_DOCUMENT, Value::from))?;
            if rewriter.used.is_empty() {
                return Ok(None);
            }
            let keeps_others = Projection::parse(crate::trusted(projection.view().bytes))?.keeps_others();
            let projection = if keeps_others { rewriter.flagging(projection.view(), false) } else { projection };
            let owned = |document: ValueBuf| crate::trusted(document.view().bytes).to_owned();
            Ok(Some(Self {
                filter: owned(rewriter.measuring(filter.into())?),
                sort: sort.map(owned),
                projection: owned(projection),
            }))
        })
    }
}

impl Rewriter {
    pub(crate) fn of(filter: &RawDocument) -> Result<Self> {
        let specials = Filter::parse(filter)?.specials.unwrap_or_default();
        Ok(Self { has_text: specials.text.is_some(), has_near: specials.near.is_some(), used: Vec::new() })
    }

    pub(crate) fn used(&self) -> &[Measure] {
        &self.used
    }

    /// The filter, asking for all that has been used.
    pub(crate) fn measuring(&mut self, filter: Value) -> Result<ValueBuf> {
        let filter = self.filter(filter)?;
        let names: Vec<_> = self.used.iter().map(|measure| ValueBuf::from(measure.name())).collect();
        Ok(ValueBuf::document(filter.view().fields().chain(names.iter().map(|name| (Measure::CLAUSE, name.view())))))
    }

    pub(crate) fn filter(&mut self, clauses: Value) -> Result<ValueBuf> {
        map_fields(clauses, |name, clause| match name {
            "$expr" => self.expression(clause),
            "$and" | "$or" | "$nor" => map_fields(clause, |_, branch| self.filter(branch)),
            _ => Ok(clause.into()),
        })
    }

    /// The projection, including or excluding all that has been used.
    pub(crate) fn flagging(&self, projection: Value, includes: bool) -> ValueBuf {
        let flag = ValueBuf::from(includes);
        ValueBuf::document(projection.fields().chain(self.used.iter().map(|measure| (measure.field(), flag.view()))))
    }

    pub(crate) fn nearest_first(&mut self) -> ValueBuf {
        self.note(Measure::Distance);
        ValueBuf::document([(Measure::Distance.field(), ValueBuf::from(1).view())])
    }

    /// A sort by metadata descends.
    pub(crate) fn sort(&mut self, sort: Value) -> Result<ValueBuf> {
        let mut out = Writer::new();
        for (path, order) in sort.fields() {
            match self.measure_in(order)? {
                Some(measure) => out.field(measure.field(), ValueBuf::from(-1).view()),
                None => out.field(path, order),
            }
        }
        Ok(if sort.is_document() { out.into_value(sort.kind) } else { sort.into() })
    }

    /// For an expression, or anything that is made of them.
    pub(crate) fn expression(&mut self, expression: Value) -> Result<ValueBuf> {
        if let Some(measure) = self.measure_in(expression)? {
            return Ok(measure.reference());
        }
        if matches!(expression.str(), Some("$$ROOT" | "$$CURRENT")) {
            let without = |root: ValueBuf, measure: Measure| {
                let operand =
                    ValueBuf::document([("field", ValueBuf::from(measure.field()).view()), ("input", root.view())]);
                ValueBuf::document([("$unsetField", operand.view())])
            };
            let carried = Measure::ALL.into_iter().filter(|measure| self.has(*measure) || self.used.contains(measure));
            return Ok(carried.fold(expression.into(), without));
        }
        map_fields(expression, |name, part| match name {
            "$literal" | "$const" | "$elemMatch" => Ok(part.into()),
            "$top" | "$topN" | "$bottom" | "$bottomN" => self.sorted_operand(part),
            _ => self.expression(part),
        })
    }

    /// For an operand that has a `sortBy` among its expressions.
    pub(crate) fn sorted_operand(&mut self, operand: Value) -> Result<ValueBuf> {
        map_fields(operand, |name, part| if name == "sortBy" { self.sort(part) } else { self.expression(part) })
    }

    fn measure_in(&mut self, value: Value) -> Result<Option<Measure>> {
        if !value.is_document() || value.first_key() != Some("$meta") || value.len() > 1 {
            return Ok(None);
        }
        let measure = Measure::parse(value.item(0))?;
        if !self.has(measure) {
            return Err(measure.unavailable());
        }
        self.note(measure);
        Ok(Some(measure))
    }

    fn has(&self, measure: Measure) -> bool {
        if measure == Measure::TextScore { self.has_text } else { self.has_near }
    }

    pub(crate) fn note(&mut self, measure: Measure) {
        if !self.used.contains(&measure) {
            self.used.push(measure);
        }
    }
}

/// Anything but a document or an array stays as it is.
pub(crate) fn map_fields(container: Value, mut map: impl FnMut(&str, Value) -> Result<ValueBuf>) -> Result<ValueBuf> {
    if !container.is_container() {
        return Ok(container.into());
    }
    let mut out = Writer::new();
    for (name, value) in container.fields() {
        out.field(name, map(name, value)?.view());
    }
    Ok(out.into_value(container.kind))
}

/// A stage after which no `$meta` tells anything of the places that these have searched, if they have.
pub fn forgetting_places<'a>(mut stages: impl Iterator<Item = &'a RawDocument>) -> Option<RawDocumentBuf> {
    stages.any(|stage| after_dollars(stage.as_bytes()).any(|name| name.starts_with(b"geoNear\0"))).then(|| {
        let no = ValueBuf::from(false);
        let fields = ValueBuf::document([Measure::Distance, Measure::Place].map(|it| (it.field(), no.view())));
        bson::rawdoc! { "$project": crate::trusted(fields.view().bytes).to_owned() }
    })
}

pub(crate) fn names_metadata(bytes: &[u8]) -> bool {
    after_dollars(bytes).any(|name| name.starts_with(b"meta\0"))
}
