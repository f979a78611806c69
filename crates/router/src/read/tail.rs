//! Tailable cursors: a capped collection is read again and again, from the last position that was seen.
//!
//! The filter is applied here, so that the position moves on past documents that do not match.

use std::time::Duration;

use bson::rawdoc;
use waybill_document::{Cap, Code, Filter, PARSED_GROWTH, PatternMeter, Projection, trusted};
use waybill_protocol::{CollectionId, Document, Instant, Query};

use super::commands::{Find, Inherits, Saving};
use super::cursor::{Batch, Batching};
use super::results::{Found, Results, shared};
use crate::error::{Cause, Result};
use crate::operation::{Operation, perform};
use crate::runtime::{Backoff, Pacer};

/// Between two reads of a cursor that waits. It doubles from the first to the last.
const PAUSES: Backoff = Backoff::new(Duration::from_millis(2), Duration::from_millis(50));

pub(super) struct Tail {
    namespace: String,
    collection: CollectionId,
    filter: Filter,
    projection: Projection,
    parsed_bytes: usize,
    skip: u64,
    limit: Option<u64>,
    /// Of the last document that was examined.
    position: Option<i64>,
    /// Whether the present read has met that document again. If it is gone, later ones may be too.
    is_anchored: bool,
    /// Every read so far has found nothing, so the next document must be one that found the collection empty.
    was_empty: bool,
    /// Present if it waits for documents.
    pub(super) deadline: Option<Instant>,
}

impl Operation {
    /// `find` with `tailable`, and perhaps `awaitData`.
    pub async fn tail(&mut self, namespace: &str, find: Find, awaits: bool, batching: Batching) -> Result<Batch> {
        perform!(self, async {
            self.check_reads_the_present("a tailable cursor")?;
            let Some(route) = self.current_route(namespace).await? else {
                return self.first_batch(namespace, Results::default(), batching).await;
            };
            let is_forward = |sort: &Document| waybill_catalog::natural_direction(trusted(sort)) == Some(1);
            if !route.binding().is_capped() || !find.query.sort.as_ref().is_none_or(is_forward) {
                return Err(Cause::new(
                    Code::BadValue,
                    "a tailable cursor needs a capped collection, in its natural order",
                ));
            }
            let query = route.binding().bind(&find.query).unwrap_or(find.query);
            let shape = find.projection.unwrap_or_else(|| shared(rawdoc! {}));
            let patterns = PatternMeter::start();
            let (projection, filter) = query.parsed_projection(&shape)?;
            let mut tail = Tail {
                namespace: namespace.to_owned(),
                collection: route.entry().id,
                filter,
                projection,
                parsed_bytes: PARSED_GROWTH * (query.filter.len() + shape.len()) + patterns.bytes(),
                skip: find.skip,
                limit: find.limit,
                position: None,
                is_anchored: true,
                was_empty: false,
                deadline: awaits.then(|| self.worker.now().instant),
            };
            let found = tail.read(self).await?;
            self.first_batch(namespace, Results::of_tail(tail, found), batching).await
        })
    }
}

impl Tail {
    /// It reads again, and perhaps waits, only for the first document of a batch.
    pub(super) async fn next(
        &mut self,
        found: &mut Found,
        operation: &mut Operation,
        pacer: &mut Pacer,
        is_first: bool,
    ) -> Result<Option<Document>, Cause> {
        let (mut backoff, mut has_read_again) = (PAUSES, false);
        while !self.has_ended() {
            if let Some(stored) = found.next(operation, pacer).await? {
                if std::mem::take(&mut self.was_empty) && !Cap::position(trusted(&stored)).is_some_and(Cap::is_first) {
                    return Err(position_lost());
                }
                match self.show(&stored)? {
                    Some(document) => return Ok(Some(document)),
                    None => continue,
                }
            }
            if !self.is_anchored {
                return Err(position_lost());
            }
            self.was_empty = self.position.is_none();
            let is_over = has_read_again && self.deadline.is_none_or(|it| operation.worker.now().instant >= it);
            if !is_first || is_over {
                break;
            }
            if has_read_again {
                operation.worker.sleep(backoff.pause()).await;
                backoff.double();
            }
            has_read_again = true;
            *found = self.read(operation).await?;
        }
        Ok(None)
    }

    pub(super) fn has_ended(&self) -> bool {
        self.limit == Some(0)
    }

    pub(super) fn bytes(&self) -> usize {
        self.parsed_bytes
    }

    async fn read(&mut self, operation: &mut Operation) -> Result<Found, Cause> {
        self.is_anchored = self.position.is_none();
        let query = Query { filter: shared(Cap::stored_from(self.position)), sort: None, hint: None };
        let find = Find { query, projection: None, skip: 0, limit: None };
        let size = Batching::default().first_size();
        let found = operation.found(&self.namespace, find, Saving::None, size, Inherits::All).await?;
        if operation.route(&self.namespace, false).await?.is_none_or(|route| route.entry().id != self.collection) {
            return Err(Cause::new(
                Code::QueryPlanKilled,
                "this tailable cursor's collection has been dropped or renamed",
            ));
        }
        Ok(found)
    }

    fn show(&mut self, stored: &Document) -> Result<Option<Document>, Cause> {
        let position = Cap::position(trusted(stored)).ok_or_else(position_lost)?;
        let last = self.position.replace(position);
        if !std::mem::replace(&mut self.is_anchored, true) {
            return if last == self.position { Ok(None) } else { Err(position_lost()) };
        }
        let document = Cap::with_position(trusted(stored), None);
        if !self.filter.matches(&document)? {
            return Ok(None);
        }
        if self.skip > 0 {
            self.skip -= 1;
            return Ok(None);
        }
        self.limit = self.limit.map(|limit| limit - 1);
        Ok(Some(shared(self.projection.apply(&document, &self.filter)?)))
    }
}

fn position_lost() -> Cause {
    Cause::new(Code(136), "CappedPositionLost: the document that this tailable cursor had reached has been removed")
}
