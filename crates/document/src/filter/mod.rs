//! Query filters: a tree of logic over tests on paths.
//!
//! A path can lead to many values, since it fans out at each array, and a test holds if any of them passes. Negation
//! applies to that whole answer, which is why `$ne` is "not `$eq`" and no test of its own.

mod digest;
mod extremes;
mod hidden;
mod kept;
mod operators;
mod parse;
mod position;
mod schema;
mod special;
mod test;
mod walk;

use std::sync::Arc;

use bson::{RawBsonRef, RawDocument, RawDocumentBuf};

pub use self::digest::{Equalities, FieldDigest};
pub use self::extremes::FieldChange;
pub use self::kept::{FilterCache, KeptFilter};
use self::test::Tally;
pub(crate) use self::{
    parse::{Parser, is_rate},
    special::{Special, Specials, check_written, may_be_special},
    test::{Comparison, Test},
    walk::each_reached,
};
use crate::{
    Cap, Collation, IndexSpec, Result,
    expression::{Draws, Expression, Scope},
    metadata::Measure,
    value::{Value, ValueBuf},
    work,
};

/// The default matches everything.
#[derive(Clone, Debug, Default)]
pub struct Filter {
    pub(crate) root: Condition,
    collation: Collation,
    pub(crate) specials: Option<Box<Specials>>,
}

#[derive(Clone, Debug)]
pub(crate) enum Condition {
    And(Vec<Condition>),
    Or(Vec<Condition>),
    Not(Box<Condition>),
    Path(Box<str>, Test),
    Expression(Arc<Expression>),
    Schema { schema: Arc<schema::Schema>, overlooks_measures: bool },
    Special(Special),
}

impl Filter {
    pub fn parse(filter: &RawDocument) -> Result<Self> {
        let attached = Collation::of_filter(filter);
        let clauses = Value::from(filter).fields().skip(attached.is_some().into());
        attached.unwrap_or_default().bounded(|| {
            let mut root = Parser::TOP_LEVEL.all_of(clauses)?;
            Ok(Self { specials: Specials::take(&mut root)?, ..Self::of(root) })
        })
    }

    /// For a filter as a client sends it, which may have none of the clauses that routers and groups add.
    pub fn check_written(filter: &RawDocument) -> Result<()> {
        check_written(filter.into())
    }

    /// As `parse`, for a filter that `needs_index`, on a collection with these.
    pub fn with_indexes<'a>(
        source: &RawDocument,
        indexes: impl Iterator<Item = &'a IndexSpec> + Clone,
    ) -> Result<Self> {
        Self::parse(&special::SpecialIndexes::among(indexes).bind(source))
    }

    /// Whether it has `$text` or `$near`.
    pub fn needs_index(&self) -> bool {
        self.specials.as_ref().is_some_and(|specials| specials.text.is_some() || specials.near.is_some())
    }

    /// Whether it is a `$geoNear` with no `key`, which takes its field from an index.
    pub fn is_keyless(&self) -> bool {
        self.specials.as_ref().and_then(|specials| specials.near.as_ref()).is_some_and(|near| !near.names_path)
    }

    /// Fails if it `needs_index`, and has not been given one.
    pub fn check_indexed(&self) -> Result<()> {
        self.specials.as_ref().map_or(Ok(()), |specials| specials.check_indexed())
    }

    /// Whether `with_indexes` takes anything from such an index.
    pub fn depends_on(&self, index: &IndexSpec) -> bool {
        self.specials.as_ref().is_some_and(|specials| {
            specials.text.is_some() && index.is_text() || specials.near.is_some() && index.is_geospatial()
        })
    }

    /// Whether it asks for documents and indexes as they are stored, which no client's can: see `Cap::stored_from`.
    pub fn is_for_stored(&self) -> bool {
        self.specials.as_ref().is_some_and(|specials| specials.shows_positions)
    }

    /// For a capped collection: it neither sees positions nor shows them, unless it has asked to.
    pub fn hiding_positions(mut self) -> Self {
        let specials = self.specials.get_or_insert_default();
        specials.hides_positions = !specials.shows_positions;
        if specials.hides_positions {
            self.root.overlook_positions();
            let mut names_position = false;
            let is_listed = self.root.paths(&mut |path| names_position |= crate::path::is_within(path, Cap::POSITION));
            specials.is_measured_first |= names_position || !is_listed;
        }
        self
    }

    /// For one that is a part of something else, and so has the current collation.
    pub(crate) fn nested(filter: &RawDocument) -> Result<Self> {
        let root = Parser::TOP_LEVEL.filter(filter.into())?;
        ensure!(
            !root.has_special(|_| true),
            BadValue,
            "$text, $geoNear, $near and $nearSphere are not allowed in this context"
        );
        Ok(Self::of(root))
    }

    /// Under the current collation.
    pub(crate) fn of(root: Condition) -> Self {
        Self { root, collation: Collation::current(), specials: None }
    }

    pub fn is_empty(&self) -> bool {
        self.root.conjuncts().is_empty() && self.specials.is_none()
    }

    /// Whether it asks nothing of its collection, and shows each match as it is stored.
    pub fn is_plain(&self) -> bool {
        self.specials.is_none()
    }

    pub fn collation(&self) -> Collation {
        self.collation
    }

    /// Whether these can all be parsed in about a millisecond. Finding out takes no longer.
    pub fn are_cheap<'a>(mut filters: impl Iterator<Item = &'a RawDocument>) -> bool {
        work::within(work::WORK_MAX / 256, || filters.try_for_each(|filter| Self::parse(filter).map(drop))).is_ok()
    }

    pub fn matches(&self, document: &RawDocument) -> Result<bool> {
        self.collation
            .bounded_on(document, || self.root.matches_stored(self.as_tested(document)?.as_deref().unwrap_or(document)))
    }

    /// What its conditions must see, if that is not the document as it is stored.
    #[inline]
    pub(crate) fn as_tested(&self, document: &RawDocument) -> Result<Option<RawDocumentBuf>> {
        self.specials
            .as_ref()
            .filter(|it| it.is_measured_first)
            .map_or(Ok(None), |it| it.measured(document.into(), document.into()))
    }

    /// A match as sorts, projections and stages must see it, if that is not as it is stored: see `Measured`.
    #[inline]
    pub fn measured(&self, document: &RawDocument) -> Result<Option<RawDocumentBuf>> {
        self.measured_as(document, document)
    }

    /// As `measured`, for what an update has made of the document that matched.
    pub fn measured_as(&self, matched: &RawDocument, shown: &RawDocument) -> Result<Option<RawDocumentBuf>> {
        self.specials
            .as_ref()
            .map_or(Ok(None), |it| self.collation.bounded(|| it.measured(matched.into(), shown.into())))
    }

    /// False only if the document would not match whatever it had at the paths that are `unknown`.
    pub fn may_match(&self, document: &RawDocument, unknown: &dyn Fn(&str) -> bool) -> Result<bool> {
        if self.specials.as_ref().is_some_and(|specials| specials.is_measured_first) {
            return Ok(true);
        }
        self.collation
            .bounded_on(document, || Ok(self.root.verdict(&Scope::new(document.into(), None), unknown)? != Some(false)))
    }

    /// Fails if an `$expr` has a constant part that does, as MongoDB's optimiser would before anything was matched.
    pub fn check_constants(filter: &RawDocument) -> Result<()> {
        let mut check = |expression: Value| Expression::parse(expression)?.check_constants();
        match Collation::of_filter(filter)
            .unwrap_or_default()
            .bounded(|| for_each_expression(filter.into(), &mut check))
        {
            // This evaluates parts that no document reaches, so it may be too much work when the filter is not.
            Err(error) if error.code == crate::Code::ExceededMemoryLimit => Ok(()),
            checked => checked,
        }
    }

    /// The value that every match must equal at that path, by the simple collation. It is for finding where matches are stored.
    /// To know whether a client has given a key, ask `given`.
    pub fn equality(&self, path: &str) -> Option<RawBsonRef<'_>> {
        self.equal_value(path)?.as_raw()
    }

    /// The value that every match must equal at that path, by the filter's own collation. It may be a part of a subdocument that is given.
    pub fn given(&self, wanted: &str) -> Option<RawBsonRef<'_>> {
        self.equalities().find_map(|(path, value)| match crate::path::beneath(wanted, path) {
            Some(rest) => {
                let part = rest.split('.').try_fold(value.as_raw()?, |it, name| crate::field(it.as_document()?, name));
                Some(part.unwrap_or(RawBsonRef::Null))
            }
            None => value.as_raw().filter(|_| path == wanted),
        })
    }

    /// Whether every match must pass a test of its `_id`, or of a part of that.
    pub fn constrains_id(&self) -> bool {
        let is_on_id = |it: &Condition| matches!(it, Condition::Path(path, _) if crate::path::is_within(path, "_id"));
        self.root.conjuncts().iter().any(is_on_id)
    }

    pub(crate) fn equal_value(&self, wanted: &str) -> Option<&ValueBuf> {
        let is_exact = |value: &ValueBuf| self.collation.is_simple() || !value.view().is_collatable();
        self.equalities().find(|(path, value)| *path == wanted && is_exact(value)).map(|(_, value)| value)
    }

    pub(crate) fn equalities(&self) -> impl Iterator<Item = (&str, &ValueBuf)> {
        self.root.conjuncts().iter().filter_map(|condition| match condition {
            Condition::Path(path, Test::Compare(Comparison::Eq, value)) => Some((&**path, value)),
            _ => None,
        })
    }

    /// The index of the array item that made the document match, which is what `$` stands for in a path.
    pub(crate) fn position(&self, document: Value) -> Result<Option<usize>> {
        position::find(&self.root, &Scope::new(document, None).drawing(&Draws::of(document)))
    }
}

impl Default for Condition {
    fn default() -> Self {
        Self::And(Vec::new())
    }
}

impl Condition {
    /// The conditions that must all hold. The parser leaves no `And` directly inside another.
    pub(crate) fn conjuncts(&self) -> &[Self] {
        match self {
            Self::And(conditions) => conditions,
            single => std::slice::from_ref(single),
        }
    }

    pub(crate) fn matches(&self, document: Value) -> Result<bool> {
        self.holds(&Scope::new(document, None))
    }

    /// Whether a document's values can make it an error, as an expression's operands can, or a string that a pattern takes too long over.
    pub(crate) fn may_fail(&self) -> bool {
        match self {
            Self::And(conditions) | Self::Or(conditions) => conditions.iter().any(Self::may_fail),
            Self::Not(inner) | Self::Path(_, Test::ItemMatches(inner) | Test::ItemPasses(inner)) => inner.may_fail(),
            Self::Path(_, Test::In(_, patterns)) => !patterns.is_empty(),
            Self::Path(_, Test::Regex(_)) | Self::Expression(_) | Self::Schema { .. } => true,
            Self::Path(..) | Self::Special(_) => false,
        }
    }

    /// As `matches`, but the verdict is the same each time, even if it is random.
    pub(crate) fn matches_stored(&self, document: &RawDocument) -> Result<bool> {
        self.holds(&Scope::new(document.into(), None).drawing(&Draws::of(document.into())))
    }

    pub(crate) fn holds(&self, scope: &Scope) -> Result<bool> {
        self.evaluate(scope, &mut None)
    }

    fn evaluate(&self, scope: &Scope, position: &mut Option<usize>) -> Result<bool> {
        work::charge(work::STEP_WORK);
        match self {
            Self::And(conditions) => all(conditions, |condition| condition.evaluate(scope, position)),
            Self::Or(conditions) => any(conditions, |condition| condition.holds(scope)),
            Self::Not(condition) => Ok(!condition.holds(scope)?),
            Self::Path(path, Test::All(values)) => walk::document(scope.root, path, &Tally::new(values), &mut None),
            Self::Path(path, test) => walk::document(scope.root, path, test, position),
            Self::Special(special) => special.holds(scope.root),
            Self::Schema { schema, overlooks_measures } => {
                let shown = overlooks_measures.then(|| Measure::removed_from(scope.root)).flatten();
                Collation::SIMPLE.apply(|| schema.accepts(shown.as_ref().map_or(scope.root, ValueBuf::view)))
            }
            Self::Expression(expression) => {
                scope.draw_afresh();
                Ok(expression.evaluate(scope)?.view().is_true())
            }
        }
    }

    /// Absent if it may depend on an unknown path.
    fn verdict(&self, scope: &Scope, unknown: &dyn Fn(&str) -> bool) -> Result<Option<bool>> {
        work::charge(work::STEP_WORK);
        match self {
            Self::And(conditions) | Self::Or(conditions) => {
                let decisive = matches!(self, Self::Or(_));
                let mut verdict = Some(!decisive);
                for condition in conditions {
                    match condition.verdict(scope, unknown)? {
                        Some(part) if part == decisive => return Ok(Some(decisive)),
                        Some(_) => {}
                        None => verdict = None,
                    }
                }
                Ok(verdict)
            }
            Self::Not(condition) => Ok(condition.verdict(scope, unknown)?.map(|holds| !holds)),
            Self::Path(..) | Self::Expression(_) | Self::Schema { .. } | Self::Special(_) => {
                let mut is_known = true;
                let is_listed = self.paths(&mut |path| is_known &= !unknown(path));
                (is_listed && is_known).then(|| self.holds(scope)).transpose()
            }
        }
    }

    /// Applies the tests to one value as it stands, whatever their paths, as `$elemMatch: {$gt: 1}` does.
    pub(crate) fn matches_value(&self, value: Value) -> Result<bool> {
        match self {
            Self::And(conditions) => all(conditions, |condition| condition.matches_value(value)),
            Self::Or(conditions) => any(conditions, |condition| condition.matches_value(value)),
            Self::Not(condition) => Ok(!condition.matches_value(value)?),
            Self::Path(_, test) => test.passes(value, &mut None),
            whole_document => whole_document.matches(value),
        }
    }

    /// Applies the tests to one value as if each path led to it, so that an array's items are tested too.
    pub(crate) fn matches_leaf(&self, value: Value) -> Result<bool> {
        match self {
            Self::And(conditions) => all(conditions, |condition| condition.matches_leaf(value)),
            Self::Not(condition) => Ok(!condition.matches_leaf(value)?),
            Self::Path(_, Test::All(values)) => walk::leaf(value, &Tally::new(values), &mut None),
            Self::Path(_, test) => walk::leaf(value, test, &mut None),
            other => other.matches_value(value),
        }
    }

    /// Calls `visit` with each path tested. Returns false if the condition may read anything else.
    pub(crate) fn paths<'a>(&'a self, visit: &mut dyn FnMut(&'a str)) -> bool {
        match self {
            Self::And(conditions) | Self::Or(conditions) => conditions.iter().all(|condition| condition.paths(visit)),
            Self::Not(condition) => condition.paths(visit),
            Self::Path(path, _) => {
                visit(path);
                true
            }
            Self::Expression(expression) => expression.paths(visit),
            Self::Schema { .. } | Self::Special(_) => false,
        }
    }
}

fn any<T>(items: impl IntoIterator<Item = T>, mut holds: impl FnMut(T) -> Result<bool>) -> Result<bool> {
    for item in items {
        work::charge(4);
        if holds(item)? {
            return Ok(true);
        }
    }
    Ok(false)
}

fn all<T>(items: impl IntoIterator<Item = T>, mut holds: impl FnMut(T) -> Result<bool>) -> Result<bool> {
    Ok(!any(items, |item| Ok(!holds(item)?))?)
}

/// Visits the operand of each `$expr` in a filter as it is written.
pub(crate) fn for_each_expression(filter: Value, visit: &mut dyn FnMut(Value) -> Result<()>) -> Result<()> {
    filter.elements().try_for_each(|element| match element.name {
        b"$and" | b"$or" | b"$nor" => element.value.items().try_for_each(|clause| for_each_expression(clause, visit)),
        b"$expr" => visit(element.value),
        _ => Ok(()),
    })
}
