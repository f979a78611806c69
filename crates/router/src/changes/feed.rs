//! One group's *feed*: the changes that committed in that group, in order, wherever they are now kept.
//!
//! Invariant: each change is in exactly one feed, that of the group which its position names. So a group's feed leaves out the rows
//! that it has adopted, and a removed group's is found among the others' rows.

use std::collections::BTreeSet;
use std::sync::Arc;

use waybill_protocol::{ChangesRead, GroupId, Position, Timestamp, request};

use super::{Changes, Event, Merge, history_lost};
use crate::error::Cause;

/// The router's thread renders a page without a break, which takes about a millisecond.
const PAGE_BYTES: u32 = 512 << 10;

pub(crate) struct Feed {
    group: GroupId,
    /// All before this has been given out.
    position: Position,
    /// Present once the group is known to have been removed.
    heirs: Option<Merge>,
}

impl Feed {
    pub(crate) fn new(group: GroupId, position: Position) -> Self {
        Self { group, position, heirs: None }
    }

    pub(crate) fn position(&self) -> &Position {
        &self.position
    }

    /// Reads one page. The position stays where it was if a prepared transaction holds the rest back.
    pub(crate) async fn advance(&mut self, worker: &Changes, through: Timestamp) -> Result<Vec<Arc<Event>>, Cause> {
        let (scopes, mut events) = (BTreeSet::from([String::new()]), Vec::new());
        let is_removed = || worker.directory().is_removed(self.group);
        if !is_removed() {
            let from = self.position.clone();
            let read = request::ReadChanges { from, through, scopes: scopes.clone(), bytes_max: PAGE_BYTES };
            match worker.call(self.group, read, None).await {
                Ok(ChangesRead::Gone(_)) => return Err(history_lost()),
                Ok(ChangesRead::Page(page)) => {
                    worker.note_era(self.group);
                    for (position, row) in page.rows.into_iter().filter(|(it, _)| it.group() == Some(self.group)) {
                        Event::decode(position, row, |event| events.push(Arc::new(event)))?;
                    }
                    self.position = page.next;
                    return Ok(events);
                }
                Err(cause) => {
                    worker.load_groups().await?;
                    is_removed().then_some(()).ok_or(cause)?;
                }
            }
        }
        // Its heirs may have been removed in their turn, and a merge knows how to follow that.
        let heirs = self.heirs.get_or_insert_with(|| Merge::new(self.position.clone()));
        loop {
            events = heirs.advance(worker, &scopes, through).await?;
            if *heirs.position() > self.position || heirs.has_heard_all() {
                events.retain(|event| event.row_position().group() == Some(self.group));
                self.position = heirs.position().clone();
                return Ok(events);
            }
        }
    }
}
