//! Letting a move end beside a stream of changes to its collection.
//!
//! A move keeps its copy through any change of definition, but hands over only between changes, and while no index is being
//! built. So a change gives way, for a bounded time, to a move that is about to end.

use std::pin::pin;
use std::time::Duration;

use waybill_catalog::{CollectionEntry, Move};
use waybill_protocol::{Backlog, Sending};

use crate::ddl::Ddl;
use crate::error::Cause;

/// Longer than an open transaction can hold a handover up.
const WAIT_MAX: Duration = Duration::from_secs(5);
const FIRST_WAIT: Duration = Duration::from_millis(100);
const PAUSE: Duration = Duration::from_millis(10);

impl Ddl {
    /// Ends the entry's turn, for a change that cannot be stored during one. The more turns have been missed in a row, the
    /// longer this one is given to end by itself.
    pub(crate) async fn cut_turn_short(&self, entry: &CollectionEntry) -> Result<(), Cause> {
        let patience = (FIRST_WAIT * ((1 << entry.moves.missed_turns.min(8)) - 1)).min(WAIT_MAX);
        let deadline = self.now().instant + patience;
        while entry.moves.turn.is_some() && self.now().instant < deadline {
            self.sleep(PAUSE).await;
            if self.load_route(&entry.namespace).await?.is_none_or(|route| route.entry().moves.turn != entry.moves.turn)
            {
                return Ok(());
            }
        }
        self.settle_turn(entry, None).await
    }

    /// Comes before a build. Waits for those of the entry's moves that have been copied, and for the builds that they wait for.
    pub(crate) async fn give_way_to_moves(&self, entry: &CollectionEntry) -> Result<(), Cause> {
        let mut deadline = self.now().instant + WAIT_MAX;
        for running in &entry.moves.running {
            while let Some(ending) = self.until(deadline, pin!(self.ending_of(entry, running))).await
                && self.now().instant < deadline
            {
                match ending? {
                    Ending::No => break,
                    Ending::AfterBuilds => deadline = self.now().instant + WAIT_MAX,
                    Ending::Now => {}
                }
                self.sleep(PAUSE).await;
            }
        }
        Ok(())
    }

    async fn ending_of(&self, entry: &CollectionEntry, running: &Move) -> Result<Ending, Cause> {
        let is_copied = |it: &Sending| it.id == running.id && it.is_carried && it.left != Backlog::FirstPass;
        let donor = self.holding_unless_removed(running.donor, entry.id).await?;
        if !donor.is_some_and(|held| held.sending.iter().any(is_copied)) {
            return Ok(Ending::No);
        }
        let is_building = self.load_route(&entry.namespace).await?.is_some_and(|it| !it.entry().building().is_empty())
            || self.holding_unless_removed(running.recipient, entry.id).await?.is_some_and(|held| held.is_building);
        Ok(if is_building { Ending::AfterBuilds } else { Ending::Now })
    }
}

enum Ending {
    No,
    AfterBuilds,
    Now,
}
