//! Sharing `updateLookup`'s reads, so that many streams which show one update cost its group one read.

use std::collections::BTreeMap;
use std::time::Duration;

use waybill_protocol::{Document, Instant, Position};

use super::Changes;
use crate::error::Cause;
use crate::runtime::lock;

const BYTES_MAX: usize = 16 << 20;
const ENTRY_BYTES: usize = 128;
/// How long after a read began other streams still take its result, or wait for it.
const SHARED_FOR: Duration = Duration::from_millis(100);
const LOOK_PERIOD: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(super) struct Lookups {
    by_event: BTreeMap<Position, Lookup>,
    bytes: usize,
}

#[derive(Clone)]
struct Lookup {
    began: Instant,
    /// Absent while it is under way.
    found: Option<Option<Document>>,
}

impl Lookups {
    /// Another stream's read, if that is recent. Otherwise it is the caller's turn.
    fn join(&mut self, event: &Position, now: Instant) -> Option<Lookup> {
        let recent = self.by_event.get(event).filter(|lookup| now - lookup.began < SHARED_FOR).cloned();
        if recent.is_none() {
            self.insert(event, Lookup { began: now, found: None });
        }
        recent
    }

    fn insert(&mut self, event: &Position, lookup: Lookup) {
        let size = |event: &Position, lookup: &Lookup| {
            ENTRY_BYTES + event.order.len() + lookup.found.iter().flatten().map(Document::len).sum::<usize>()
        };
        self.bytes += size(event, &lookup);
        self.bytes -= self.by_event.insert(event.clone(), lookup).map_or(0, |old| size(event, &old));
        while self.bytes > BYTES_MAX
            && let Some((event, oldest)) = self.by_event.pop_first()
        {
            self.bytes -= size(&event, &oldest);
        }
    }
}

impl Changes {
    pub(crate) async fn share_lookup(
        &self,
        event: &Position,
        read: impl Future<Output = Result<Option<Document>, Cause>>,
    ) -> Result<Option<Document>, Cause> {
        loop {
            let began = self.now().instant;
            let joined = lock(&self.process().lookups).join(event, began);
            match joined {
                Some(Lookup { found: Some(found), .. }) => return Ok(found),
                Some(_) => self.sleep(LOOK_PERIOD).await,
                None => {
                    let found = read.await?;
                    lock(&self.process().lookups).insert(event, Lookup { began, found: Some(found.clone()) });
                    return Ok(found);
                }
            }
        }
    }
}
