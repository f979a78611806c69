//! `fullDocument: "updateLookup"`: the document as it is now, by an ordinary read.
//!
//! A stream reads the documents of many updates ahead, with one query for each collection in each group. Whatever that cannot
//! settle is looked up singly.
//!
//! Invariant: each read begins after its event was known, so it shows the document at some moment after the update.

mod batch;
mod single;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bson::RawDocument;
use futures::{StreamExt, stream};
use waybill_document::trusted;
use waybill_protocol::{CollectionId, Document, Position};

use self::batch::Batches;
use self::single::{Shardings, look_up};
use crate::changes::{Event, Joined};
use crate::error::Cause;
use crate::operation::Operation;

const READS_AT_ONCE: usize = 64;
const AHEAD_EVENTS_MAX: usize = 4096;
const AHEAD_KEY_BYTES_MAX: usize = 1 << 20;
/// The second holds while memory is short.
const AHEAD_BYTES_MAX: [usize; 2] = [4 << 20, 1 << 20];
const FIRST_REACH: usize = 16;
const REACH_GROWTH: usize = 8;
/// How soon a stream looks again at a read that another has under way.
const LOOK_PERIOD: Duration = Duration::from_millis(1);

/// The documents of a stream's next updates.
#[derive(Default)]
pub(super) struct LookedUp {
    found: BTreeMap<Position, Option<Document>>,
    shardings: Shardings,
    /// How many updates to read at once. It follows the sizes of the last documents, since nothing tells those of the next.
    reach: Option<usize>,
}

#[derive(Clone, Copy)]
struct Update<'a> {
    event: &'a Event,
    collection: CollectionId,
    key: &'a RawDocument,
}

/// Each update that a read has settled, with its document unless that has gone.
type Settled<'a> = Vec<(Update<'a>, Option<Document>)>;

impl LookedUp {
    pub(super) fn bytes(&self) -> usize {
        self.found.values().flatten().map(Document::len).sum()
    }

    /// Nothing if the event's document has yet to be looked up.
    pub(super) fn bytes_of(&self, event: &Position) -> Option<usize> {
        Some(self.found.get(event)?.as_ref().map_or(0, Document::len))
    }

    pub(super) fn take(&mut self, event: &Position) -> Option<Document> {
        self.found.remove(event).flatten()
    }

    /// Looks up the first update among these events, and perhaps others.
    pub(super) async fn fetch(
        &mut self,
        operation: &Operation,
        events: &VecDeque<Arc<Event>>,
        is_dropped: impl Fn(&Event) -> bool,
    ) -> Result<(), Cause> {
        let (worker, mut events) = (&operation.worker, events.iter().take(AHEAD_EVENTS_MAX));
        let Some(first) = events.find_map(|event| Update::of(event)) else { return Ok(()) };
        // A filter may be costly, so this looks only as far ahead as one slice of work reaches.
        let (pacer, mut key_bytes) = (worker.pacer(), 0);
        let later = (events.take_while(|_| !pacer.is_due()))
            .filter_map(|event| Update::of(event))
            .take(self.reach.unwrap_or(FIRST_REACH) - 1)
            .filter(|it| !self.found.contains_key(&it.event.position) && !is_dropped(it.event))
            .take_while(|it| {
                key_bytes += it.key.as_bytes().len();
                key_bytes <= AHEAD_KEY_BYTES_MAX
            });
        let mut wanted = Vec::from_iter(std::iter::once(first).chain(later));
        let bytes_max = AHEAD_BYTES_MAX[usize::from(operation.share().is_tight(2 * AHEAD_BYTES_MAX[0]))];
        let (mut bytes, mut may_batch, held) = (0, true, self.found.len());
        loop {
            let (began, mut own, mut awaited) = (worker.now().instant, Vec::new(), Vec::new());
            for (update, joined) in wanted.iter().zip(worker.join_lookups(wanted.iter().map(Update::position), began)) {
                match joined {
                    Joined::Found(found) if bytes < bytes_max || update.is(first) => bytes += self.keep(*update, found),
                    Joined::Found(_) => {}
                    Joined::Awaited => awaited.push(*update),
                    Joined::Own => own.push(*update),
                }
            }
            let read = self.read(operation, &own, first, may_batch, bytes_max.saturating_sub(bytes)).await;
            worker.end_lookups(own.iter().map(|it| (it.position(), self.found.get(it.position()))), began);
            bytes += read?;
            if self.found.contains_key(first.position()) {
                break;
            } else if own.first().is_some_and(|it| it.is(first)) {
                (wanted, may_batch) = (vec![first], false);
            } else {
                wanted = awaited;
                worker.sleep(LOOK_PERIOD).await;
            }
        }
        let (count, reach) = (self.found.len() - held, self.reach.unwrap_or(FIRST_REACH));
        let reach_max = if may_batch { AHEAD_EVENTS_MAX.min(REACH_GROWTH * reach) } else { FIRST_REACH };
        // The margin keeps most reads from being cut short.
        self.reach = Some((bytes_max * 3 / 4 * count / bytes.max(1)).clamp(1, reach_max));
        Ok(())
    }

    /// Gives the size of what it has kept. Past `bytes_max` it goes on only for `first`.
    async fn read(
        &mut self,
        operation: &Operation,
        updates: &[Update<'_>],
        first: Update<'_>,
        may_batch: bool,
        bytes_max: usize,
    ) -> Result<usize, Cause> {
        let Batches { together, alone } =
            if may_batch && updates.len() > 1 { Batches::plan(operation, updates).await? } else { updates.into() };
        let shardings = &self.shardings;
        let singles = alone.into_iter().map(|update @ Update { event, collection, key }| async move {
            Ok(vec![(update, Box::pin(look_up(operation, shardings, event, collection, key)).await?)])
        });
        let batches = together.into_iter().map(|batch| Box::pin(batch.read(operation, bytes_max)));
        let reads = batches.map(futures::future::Either::Left).chain(singles.map(futures::future::Either::Right));
        let (mut reads, mut bytes) = (stream::iter(reads).buffer_unordered(READS_AT_ONCE), 0);
        let mut lacks_first = updates.first().is_some_and(|it| it.is(first));
        while (bytes < bytes_max || lacks_first)
            && let Some(settled) = reads.next().await
        {
            let settled: Settled = settled?;
            for (update, found) in settled {
                if bytes < bytes_max || update.is(first) {
                    lacks_first &= !update.is(first);
                    bytes += found.as_ref().map_or(0, Document::len);
                    self.found.insert(update.position().clone(), found);
                }
            }
        }
        Ok(bytes)
    }

    /// Gives its size.
    fn keep(&mut self, update: Update, found: Option<Document>) -> usize {
        let bytes = found.as_ref().map_or(0, Document::len);
        self.found.insert(update.position().clone(), found);
        bytes
    }
}

impl<'a> Update<'a> {
    fn of(event: &'a Event) -> Option<Self> {
        event.updated().map(|(collection, key)| Self { event, collection, key: trusted(key) })
    }

    fn position(&self) -> &Position {
        &self.event.position
    }

    fn is(self, other: Update) -> bool {
        std::ptr::eq(self.event, other.event)
    }
}
