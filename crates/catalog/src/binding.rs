//! What a query takes from its collection's definition. A router writes that into the query, which then means the same to
//! whoever parses it. Only what lasts as long as the collection may change an answer, since a request is resent as it is under a later route.

use bson::{RawDocument, rawdoc};
use waybill_document::{
    Cap, Collation, Filter, IndexSpec, KeyPattern, KeyRange, MetaField, Result, compare, field, trusted,
};
use waybill_protocol::{Document, Query};

use crate::CollectionEntry;
use crate::fields::shared;

#[derive(Debug)]
pub struct Binding {
    collation: Collation,
    /// For a capped collection: the keys of the indexes that its users know of.
    capped: Option<Vec<KeyPattern>>,
    /// What a clustered collection calls the index on `_id`.
    clustered: Option<String>,
    meta_field: Option<MetaField>,
}

impl Binding {
    pub(crate) fn new(entry: &CollectionEntry) -> Result<Self> {
        let capped = Cap::of_options(trusted(&entry.options))?.map(|_| {
            let specs = entry.secondary_indexes().iter().filter_map(|index| index.parsed().ok());
            specs.chain([IndexSpec::primary().clone()]).map(|spec| spec.pattern().clone()).collect()
        });
        let clustered = entry.clustered_index().and_then(|index| index.get_str("name").ok()).map(Into::into);
        Ok(Self {
            collation: entry.collation()?,
            capped,
            clustered,
            meta_field: MetaField::of_options(trusted(&entry.options)),
        })
    }

    /// The collection's default.
    pub fn collation(&self) -> Collation {
        self.collation
    }

    pub fn is_capped(&self) -> bool {
        self.capped.is_some()
    }

    pub fn meta_field(&self) -> Option<&MetaField> {
        self.meta_field.as_ref()
    }

    /// Nothing if the query is complete as it is.
    pub fn bind(&self, query: &Query) -> Option<Query> {
        let sorted = self.meta_field().and_then(|field| field.sort_filter(trusted(&query.filter)));
        let sorted = sorted.map(|filter| Query { filter: shared(&filter), ..query.clone() });
        self.bind_joined(sorted.as_ref().unwrap_or(query)).or(sorted)
    }

    /// Likewise.
    pub fn bind_projection(&self, projection: &Document) -> Option<Document> {
        self.meta_field()?.sort_projection(trusted(projection)).map(|sorted| shared(&sorted))
    }

    /// As `bind`, but it keeps its values as they are, since a join may compare them again itself.
    pub fn bind_joined(&self, query: &Query) -> Option<Query> {
        let (filter, ordered) =
            (trusted(&query.filter), self.in_natural_order(query).or_else(|| self.by_clustered_index(query)));
        if self.collation.is_simple() || Collation::of_filter(filter).is_some() {
            return ordered;
        }
        Some(Query { filter: shared(&self.collation.attach(filter)), ..ordered.unwrap_or_else(|| query.clone()) })
    }

    fn by_clustered_index(&self, query: &Query) -> Option<Query> {
        let (name, hint) = (self.clustered.as_deref()?, trusted(query.hint.as_ref()?));
        let renamed = || shared(&crate::options::overlaid(hint, &rawdoc! { "hint": IndexSpec::primary().name() }));
        (hint.get_str("hint").ok()? == name).then(|| Query { hint: Some(renamed()), ..query.clone() })
    }

    /// If it asks for that, or would otherwise scan a capped collection by `_id` in a group of format 30. A later one's planner sees to that.
    fn in_natural_order(&self, query: &Query) -> Option<Query> {
        let keys = self.capped.as_ref()?;
        let direction = match (&query.sort, &query.hint) {
            (Some(sort), _) => natural_direction(trusted(sort))?,
            (None, Some(hint)) => natural_direction(trusted(hint).get_document("hint").ok()?)?,
            (None, None) => {
                let filter = Filter::parse(&Collation::detach(trusted(&query.filter))).ok()?;
                (!filter.needs_index() && keys.iter().all(|key| key.ranges(&filter) == [KeyRange::full()]))
                    .then_some(1)?
            }
        };
        let (sort, hint) = ((direction < 0).then(|| shared(&Cap::order(-1))), shared(&rawdoc! { "hint": Cap::INDEX }));
        Some(Query { filter: query.filter.clone(), sort, hint: Some(hint) })
    }
}

/// Of the sort or the hint `{$natural: ±1}`.
pub fn natural_direction(order: &RawDocument) -> Option<i32> {
    let given = field(order, "$natural").filter(|_| order.iter().count() == 1)?;
    [1, -1].into_iter().find(|&direction| compare(given, direction.into()).is_ok_and(|order| order.is_eq()))
}
