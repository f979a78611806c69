//! What a query takes from its collection's definition. A router writes that into the query, which then means the same to
//! whoever parses it. Only what lasts as long as the collection belongs here, since a request is resent as it is under a later route.

use waybill_document::{Collation, Result, trusted};
use waybill_protocol::Query;

use crate::CollectionEntry;
use crate::fields::shared;

#[derive(Debug)]
pub struct Binding {
    collation: Collation,
}

impl Binding {
    pub(crate) fn new(entry: &CollectionEntry) -> Result<Self> {
        Ok(Self { collation: entry.collation()? })
    }

    /// The collection's default.
    pub fn collation(&self) -> Collation {
        self.collation
    }

    /// Nothing if the query is complete as it is.
    pub fn bind(&self, query: &Query) -> Option<Query> {
        let filter = trusted(&query.filter);
        let inherits = !self.collation.is_simple() && Collation::of_filter(filter).is_none();
        inherits.then(|| Query { filter: shared(&self.collation.attach(filter)), ..query.clone() })
    }
}
