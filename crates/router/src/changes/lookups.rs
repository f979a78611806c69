//! Sharing `updateLookup`'s reads, so that many streams which show one update cost its group one read.

use std::collections::BTreeMap;
use std::time::Duration;

use waybill_protocol::{Document, Instant, Position};

use super::Changes;
use crate::runtime::lock;

const BYTES_MAX: usize = 16 << 20;
const ENTRY_BYTES: usize = 128;
/// How long after a read began other streams still take its result, or wait for it.
const SHARED_FOR: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Lookups {
    by_event: BTreeMap<Position, Lookup>,
    bytes: usize,
}

struct Lookup {
    began: Instant,
    /// Absent while it is under way.
    found: Option<Option<Document>>,
}

/// What a stream learns when it asks for an event's document.
pub(crate) enum Joined {
    Found(Option<Document>),
    /// Another stream is reading it.
    Awaited,
    /// The caller is to read it, and then to call `end_lookups`.
    Own,
}

impl Lookups {
    fn join(&mut self, event: &Position, now: Instant) -> Joined {
        match self.by_event.get(event).filter(|lookup| now - lookup.began < SHARED_FOR) {
            Some(lookup) => lookup.found.clone().map_or(Joined::Awaited, Joined::Found),
            None => {
                self.insert(event, Lookup { began: now, found: None });
                Joined::Own
            }
        }
    }

    fn insert(&mut self, event: &Position, lookup: Lookup) {
        self.bytes += lookup.bytes(event);
        self.bytes -= self.by_event.insert(event.clone(), lookup).map_or(0, |old| old.bytes(event));
        while self.bytes > BYTES_MAX
            && let Some((event, oldest)) = self.by_event.pop_first()
        {
            self.bytes -= oldest.bytes(&event);
        }
    }

    fn withdraw(&mut self, event: &Position) {
        self.bytes -= self.by_event.remove(event).map_or(0, |old| old.bytes(event));
    }
}

impl Lookup {
    fn bytes(&self, event: &Position) -> usize {
        ENTRY_BYTES + event.order.len() + self.found.iter().flatten().map(Document::len).sum::<usize>()
    }
}

impl Changes {
    pub(crate) fn join_lookups<'a>(&self, events: impl Iterator<Item = &'a Position>, now: Instant) -> Vec<Joined> {
        let mut lookups = lock(&self.process().lookups);
        events.map(|event| lookups.join(event, now)).collect()
    }

    /// Each event comes with what was found for it, or with nothing if it was not read after all.
    pub(crate) fn end_lookups<'a>(
        &self,
        outcomes: impl Iterator<Item = (&'a Position, Option<&'a Option<Document>>)>,
        began: Instant,
    ) {
        let mut lookups = lock(&self.process().lookups);
        for (event, found) in outcomes {
            match found {
                Some(found) => lookups.insert(event, Lookup { began, found: Some(found.clone()) }),
                None => lookups.withdraw(event),
            }
        }
    }
}
