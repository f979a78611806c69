//! The conditions that need an index of their own kind, and that can measure a match: `$text`, and `$near` with its kin.
//!
//! Only a group knows which of those indexes there are, so only it can test them: see `Filter::with_indexes`.

use std::sync::Arc;

use bson::{RawDocument, RawDocumentBuf};

use super::Condition;
use crate::{
    Cap, IndexSpec, Result,
    expression::after_dollars,
    geo::Near,
    index::Order,
    metadata::Measure,
    path,
    text::TextSearch,
    value::{ArrayWriter, Kind, Value, ValueBuf, Writer},
};

#[derive(Clone, Debug)]
pub(crate) enum Special {
    Text(Arc<TextSearch>),
    Near(Arc<Near>),
    /// These hold of every document, and `Specials::take` removes them.
    GeoIndexes(ValueBuf),
    Measure(Measure),
    Positions,
}

/// Those of one filter.
#[derive(Clone, Debug, Default)]
pub(crate) struct Specials {
    pub text: Option<Arc<TextSearch>>,
    pub near: Option<Arc<Near>>,
    /// What each match is to be given.
    measures: Vec<Measure>,
    /// If the search is in an `$or`: what a document must pass to have matched by that, and so to have a score.
    text_branch: Option<Condition>,
    /// Whether the filter may test one of those.
    pub is_measured_first: bool,
    /// Whether it asks for documents as they are stored: see `Cap`.
    pub shows_positions: bool,
    pub hides_positions: bool,
}

/// A collection's text and geospatial indexes.
#[derive(Debug)]
pub(super) struct SpecialIndexes {
    text: Option<RawDocumentBuf>,
    geo: ValueBuf,
}

pub(super) const GEO_INDEXES: &str = "$geoIndexes";

impl Special {
    pub(super) fn holds(&self, document: Value) -> Result<bool> {
        match self {
            Self::Text(search) => search.matches(document),
            Self::Near(near) => near.matches(document),
            Self::GeoIndexes(_) | Self::Measure(_) | Self::Positions => Ok(true),
        }
    }
}

impl Condition {
    pub(crate) fn has_special(&self, is_it: fn(&Special) -> bool) -> bool {
        match self {
            Self::And(conditions) | Self::Or(conditions) => conditions.iter().any(|it| it.has_special(is_it)),
            Self::Not(condition) => condition.has_special(is_it),
            Self::Special(special) => is_it(special),
            _ => false,
        }
    }
}

impl Specials {
    pub(super) fn take(root: &mut Condition) -> Result<Option<Box<Self>>> {
        if !root.has_special(|_| true) {
            return Ok(None);
        }
        let (mut found, mut kept, mut indexes) = (Self::default(), Vec::new(), ValueBuf::missing());
        for condition in root.conjuncts() {
            match condition {
                Condition::Special(Special::GeoIndexes(given)) => indexes = given.clone(),
                Condition::Special(Special::Positions) => found.shows_positions = true,
                Condition::Special(Special::Measure(measure)) => found.measures.push(*measure),
                Condition::Special(Special::Near(near)) => {
                    ensure!(found.near.replace(near.clone()).is_none(), BadValue, "Too many geoNear expressions");
                }
                other => {
                    found.find_text(other, false)?;
                    kept.push(other.clone());
                }
            }
        }
        if let Some(near) = &mut found.near {
            Arc::make_mut(near).bind(indexes.view().item(0), indexes.view().item(1));
            kept.push(Condition::Special(Special::Near(near.clone())));
        }
        // Text costs far more to test than anything beside it. But it may be a view's, and an error must not tell what that hides.
        kept.sort_by_cached_key(|condition| (condition.may_fail(), matches!(condition, Condition::Special(_))));
        ensure!(found.text.is_none() || found.near.is_none(), BadValue, "text and geoNear not allowed in same query");
        *root = kept.into_iter().collect();
        if !found.measures.is_empty() {
            root.overlook_measures();
            found.text_branch =
                root.conjuncts().iter().filter(|it| matches!(it, Condition::Or(_))).find_map(through_text);
        }
        Ok(Some(found.into()))
    }

    fn find_text(&mut self, condition: &Condition, is_negated: bool) -> Result<()> {
        match condition {
            Condition::And(parts) | Condition::Or(parts) => {
                parts.iter().try_for_each(|it| self.find_text(it, is_negated))?
            }
            Condition::Not(part) => self.find_text(part, true)?,
            Condition::Special(Special::Text(search)) => {
                ensure!(!is_negated, BadValue, "text expression not allowed in nor");
                ensure!(self.text.replace(search.clone()).is_none(), BadValue, "Too many text expressions");
            }
            Condition::Special(_) => bail!(BadValue, "geo $near must be top-level expr"),
            Condition::Path(path, _) => self.is_measured_first |= Measure::is_field(path),
            Condition::Expression(_) => self.is_measured_first = true,
            Condition::Schema { .. } => {}
        }
        Ok(())
    }

    pub(crate) fn check_indexed(&self) -> Result<()> {
        self.text.iter().try_for_each(|search| search.fields().map(drop))?;
        self.near.as_ref().and_then(|near| near.unindexed.clone()).map_or(Ok(()), Err)
    }

    /// `shown` with a field for each measure of `document`, and without its position. Nothing if that changes nothing.
    pub(super) fn measured(&self, document: Value, shown: Value) -> Result<Option<RawDocumentBuf>> {
        if !self.measures.is_empty()
            && let Some((name, _)) = shown.fields().find(|(name, _)| Measure::of_field(name).is_some())
        {
            bail!(BadValue, "a match has a field named {name:?}, which a search needs for its scores and distances");
        }
        let mut measured = self.hides_positions.then(|| Cap::with_position(crate::trusted(shown.bytes), None));
        for &measure in &self.measures {
            let value = match (measure, &self.text, &self.near) {
                (Measure::TextScore, Some(search), _) => {
                    let is_found = self
                        .text_branch
                        .as_ref()
                        .map_or(Ok(true), |it| it.matches_stored(crate::trusted(document.bytes)))?;
                    is_found.then(|| search.score(document)).transpose()?.map(Into::into)
                }
                (Measure::Distance, _, Some(near)) => near.nearest(document)?.map(|it| it.0.into()),
                (Measure::Place, _, Some(near)) => near.nearest(document)?.map(|(_, place)| place),
                _ => None,
            };
            let value = value.unwrap_or_else(ValueBuf::missing);
            measured = Some(path::with(measured.as_ref().map_or(shown, Value::from), measure.field(), value.view()));
        }
        Ok(measured)
    }
}

/// The condition with each `$or` around its text search cut down to the branch that has it. Nothing if it has none.
fn through_text(condition: &Condition) -> Option<Condition> {
    match condition {
        _ if !condition.has_special(|it| matches!(it, Special::Text(_))) => None,
        Condition::Or(branches) => branches.iter().find_map(through_text),
        Condition::And(parts) => Some(parts.iter().map(|it| through_text(it).unwrap_or_else(|| it.clone())).collect()),
        search => Some(search.clone()),
    }
}

impl SpecialIndexes {
    pub(super) fn among<'a>(indexes: impl Iterator<Item = &'a IndexSpec> + Clone) -> Self {
        let text = indexes.clone().find_map(IndexSpec::text_fields).map(|fields| {
            let mut options = Writer::new();
            fields.write_options(&mut options);
            fields.version().write(&mut options);
            options.finish()
        });
        let paths = [Order::Flat, Order::Sphere].map(|order| {
            let mut paths = ArrayWriter::new();
            let fields = indexes.clone().flat_map(|index| &index.pattern().fields).filter(|field| field.order == order);
            fields.for_each(|field| paths.push(ValueBuf::from(&*field.path).view()));
            paths.finish()
        });
        Self { text, geo: ValueBuf::array(paths.iter().map(ValueBuf::view)) }
    }

    /// The filter, with what it needs to know of them written in.
    pub(super) fn bind(&self, filter: &RawDocument) -> RawDocumentBuf {
        let mut bound = Writer::new();
        self.write_bound(filter.into(), &mut bound);
        bound.field(GEO_INDEXES, self.geo.view());
        bound.finish()
    }

    fn write_bound(&self, clauses: Value, out: &mut Writer) {
        for element in clauses.elements() {
            let is_logic = clauses.is_array() || matches!(element.name, b"$and" | b"$or");
            match &self.text {
                Some(options) if element.name == b"$text" && element.value.kind == Kind::Document => {
                    out.field(element.name, (&path::with(element.value, TextSearch::INDEX, options.into())).into());
                }
                Some(_) if is_logic && element.value.is_container() => {
                    let open = out.open(element.name, element.value.kind);
                    self.write_bound(element.value, out);
                    out.close(open);
                }
                _ => out.raw(element.raw),
            }
        }
    }
}

/// Refuses the clauses that only rewriting may add.
pub(crate) fn check_written(filter: Value) -> Result<()> {
    const ADDED: [&str; 5] = [crate::collation::FIELD, "$geoNear", GEO_INDEXES, Cap::SHOWING, Measure::CLAUSE];
    for (name, operand) in filter.fields().filter(|(name, _)| name.starts_with('$')) {
        match name {
            "$and" | "$or" | "$nor" => operand.items().try_for_each(check_written)?,
            "$text" => ensure!(operand.get(TextSearch::INDEX).is_missing(), BadValue, "extra fields in $text"),
            _ => ensure!(!ADDED.contains(&name), BadValue, "unknown top level operator: {name}"),
        }
    }
    Ok(())
}

/// Of a filter, without parsing it. It errs towards yes.
pub(crate) fn may_be_special(bytes: &[u8]) -> bool {
    after_dollars(bytes).any(|name| [&b"text\0"[..], b"near", b"geoNear\0"].iter().any(|it| name.starts_with(it)))
}
