//! From a filter document to conditions, and the operators that apply to a whole document.

use super::{Comparison, Condition, Special, operators, schema::Schema, special::GEO_INDEXES};
use crate::{
    Collation, Error, Result, expression::Expression, geo::Near, metadata::Measure, text::TextSearch, value::Value,
    work,
};

#[derive(Clone, Copy)]
pub(crate) struct Parser {
    /// The code with which to refuse operators that need the whole document, where there is only part of one.
    refusal: Option<crate::Code>,
}

impl Parser {
    pub(crate) const TOP_LEVEL: Self = Self { refusal: None };
    /// For `$pull` and `arrayFilters`.
    pub(crate) const IN_UPDATE: Self = Self { refusal: Some(crate::Code::QueryFeatureNotAllowed) };
    pub(super) const NESTED: Self = Self { refusal: Some(crate::Code::BadValue) };

    pub(crate) fn filter(self, filter: Value) -> Result<Condition> {
        self.all_of(filter.fields())
    }

    pub(super) fn all_of<'a>(self, clauses: impl Iterator<Item = (&'a str, Value<'a>)>) -> Result<Condition> {
        let mut conditions = Conjunction::default();
        for (name, operand) in clauses {
            let condition = match name {
                "$and" => self.clauses(name, operand)?.into_iter().collect(),
                "$or" => Condition::any_of(self.clauses(name, operand)?),
                "$nor" => Condition::any_of(self.clauses(name, operand)?).negated(),
                "$expr" => {
                    self.need_whole_document(name)?;
                    Condition::Expression(Expression::parse(operand)?.into())
                }
                "$jsonSchema" => {
                    self.need_whole_document(name)?;
                    let schema = Collation::SIMPLE.apply(|| Schema::parse(operand))?.into();
                    Condition::Schema { schema, overlooks_measures: false }
                }
                "$alwaysTrue" | "$alwaysFalse" => {
                    ensure!(operand.integer() == Some(1), FailedToParse, "{name} must be an integer value of 1");
                    if name == "$alwaysTrue" { Condition::default() } else { Condition::Or(Vec::new()) }
                }
                "$comment" => continue,
                "$ref" | "$id" | "$db" => operators::compare(name, Comparison::Eq, operand)?,
                // `Variables` has made an `$expr` of any that is legal.
                "$sampleRate" => {
                    self.need_whole_document(name)?;
                    ensure!(is_rate(operand), BadValue, "$sampleRate must be a number from 0 to 1, not {operand}");
                    bail!(QueryFeatureNotAllowed, "$sampleRate can be used only in a query or a pipeline")
                }
                "$where" => return Err(Error::unsupported(name)),
                "$text" => {
                    self.need_whole_document(name)?;
                    Condition::Special(Special::Text(TextSearch::parse(operand)?.into()))
                }
                crate::collation::FIELD if let Some(Err(error)) = operand.document().map(crate::Collation::parse) => {
                    return Err(error);
                }
                // Rewriting makes these four.
                "$geoNear" if self.refusal.is_none() => {
                    Condition::Special(Special::Near(Near::parse_stage(operand)?.into()))
                }
                GEO_INDEXES => Condition::Special(Special::GeoIndexes(operand.into())),
                crate::Cap::SHOWING => Condition::Special(Special::Positions),
                Measure::CLAUSE => Condition::Special(Special::Measure(Measure::parse(operand)?)),
                _ if name.starts_with('$') => bail!(BadValue, "unknown top level operator: {name}"),
                path if operators::are_operators(operand) => {
                    if self.refusal.is_none()
                        && let Some(near) = Near::find(path, operand)
                    {
                        conditions.push(Condition::Special(Special::Near(near?.into())));
                        continue;
                    }
                    for condition in operators::each(path, operand) {
                        conditions.push(condition?);
                    }
                    continue;
                }
                path => operators::literal(path, operand)?,
            };
            conditions.push(condition);
        }
        Ok(conditions.finish())
    }

    /// The condition that `{path: operand}` stands for.
    pub(crate) fn path(path: &str, operand: Value) -> Result<Condition> {
        if operators::are_operators(operand) {
            operators::parse(path, operand)
        } else {
            operators::literal(path, operand)
        }
    }

    /// Whether a document holds tests of one value, like `{$gt: 1}`, and is not a filter, like `{$or: [...]}`.
    pub(crate) fn tests_a_value(operand: Value) -> bool {
        const ON_DOCUMENTS: [&str; 14] = [
            "$and",
            "$or",
            "$nor",
            "$expr",
            "$jsonSchema",
            "$alwaysTrue",
            "$alwaysFalse",
            "$comment",
            "$ref",
            "$id",
            "$db",
            "$where",
            "$text",
            "$sampleRate",
        ];
        operand.is_operator() && operand.first_key().is_some_and(|name| !ON_DOCUMENTS.contains(&name))
    }

    fn clauses(self, name: &str, clauses: Value) -> Result<Vec<Condition>> {
        ensure!(clauses.is_array() && !clauses.is_empty(), BadValue, "{name} must be a nonempty array");
        let clause = |clause: Value| {
            ensure!(clause.is_document(), BadValue, "$or/$and/$nor entries need to be full objects");
            self.filter(clause)
        };
        clauses.items().map(clause).collect()
    }

    fn need_whole_document(self, name: &str) -> Result<()> {
        self.refusal.map_or(Ok(()), |code| {
            Err(Error::new(code, format!("{name} can only be applied to the top-level document")))
        })
    }
}

/// Whether `$sampleRate` takes it.
pub(crate) fn is_rate(operand: Value) -> bool {
    operand.number().is_some_and(|rate| (0.0..=1.0).contains(&rate.to_double()))
}

impl Condition {
    /// Keeps conjunctions flat, and a lone condition out of a list, which spares the commonest filter an allocation.
    pub(super) fn and(&mut self, other: Self) {
        work::charge(work::ENTRY_WORK);
        match (&mut *self, other) {
            (Self::And(conditions), other) if conditions.is_empty() => *self = other,
            (Self::And(conditions), Self::And(others)) => conditions.extend(others),
            (Self::And(conditions), other) => conditions.push(other),
            (_, other) => {
                let mut conditions = Vec::with_capacity(4);
                conditions.push(std::mem::take(self));
                *self = Self::And(conditions);
                self.and(other);
            }
        }
    }

    pub(super) fn any_of(mut conditions: Vec<Self>) -> Self {
        conditions.retain(|condition| !condition.is_never());
        <[Self; 1]>::try_from(conditions).map_or_else(Self::Or, |[only]| only)
    }

    pub(super) fn is_never(&self) -> bool {
        matches!(self, Self::Or(branches) if branches.is_empty())
    }

    pub(super) fn negated(self) -> Self {
        Self::Not(Box::new(self))
    }
}

/// Conditions that must all hold. As in MongoDB, those of a nested conjunction go last, which `position` rests on.
#[derive(Default)]
struct Conjunction {
    own: Condition,
    nested: Vec<Condition>,
}

impl Conjunction {
    fn push(&mut self, condition: Condition) {
        match condition {
            Condition::And(conditions) => self.nested.extend(conditions),
            single => self.own.and(single),
        }
    }

    fn finish(mut self) -> Condition {
        self.nested.into_iter().for_each(|condition| self.own.and(condition));
        self.own
    }
}

/// Collects a conjunction.
impl FromIterator<Self> for Condition {
    fn from_iter<I: IntoIterator<Item = Self>>(conditions: I) -> Self {
        let mut all = Conjunction::default();
        conditions.into_iter().for_each(|condition| all.push(condition));
        all.finish()
    }
}
