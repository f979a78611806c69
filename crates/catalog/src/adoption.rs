//! Entries for a catalog that was vouched for on an old disk, and has found groups ahead of it.

use waybill_document::{Code, Error, Result};
use waybill_protocol::Collection;

use crate::{CollectionEntry, Moves, Stage};

impl CollectionEntry {
    /// Whether a group may hold this version with nothing having been forgotten.
    pub fn has_or_intends(&self, version: u64) -> bool {
        let awaits_choice = self.moves.turn.is_some() || matches!(self.stage, Stage::Relocating(_));
        version <= self.version + u64::from(awaits_choice)
    }

    /// For a collection that one of its owners has dropped.
    pub fn found_dropped(&self) -> Self {
        Self { moves: Moves { running: Vec::new(), turn: None, ..self.moves.clone() }, ..self.begin_drop() }
    }

    /// For a group's copy of a collection that has no entry. It takes the name of `vacancy`.
    pub fn adopted_over(&self, vacancy: &Self, held: &Collection) -> Result<Self> {
        let placed = Self {
            namespace: vacancy.namespace.clone(),
            revision: self.revision.max(vacancy.revision),
            retries_after: self.retries_after.max(vacancy.retries_after),
            is_temporary: self.is_temporary && self.namespace == held.namespace,
            ..self.clone()
        };
        placed.caught_up_with(held, &[])
    }

    /// `held` is the latest definition in any group, and `copies` are the groups' copies of entries.
    ///
    /// A forgotten rename is undone, since its target may have been used again. Who owns a key is never guessed.
    pub fn caught_up_with(&self, held: &Collection, copies: &[Self]) -> Result<Self> {
        let own = copies.iter().filter(|copy| copy.id == self.id);
        let latest = own.fold(self, |latest, copy| if copy.is_after(latest) { copy } else { latest });
        let revision = self.revision.max(latest.revision) + 1;
        let mut next = Self { namespace: self.namespace.clone(), revision, ..latest.clone() };
        if held.namespace == next.namespace && next.has_or_intends(held.version) {
            return Ok(next);
        }
        let known = next.definition();
        if (known.shard_key, known.ownership.starts) != (held.shard_key.clone(), held.ownership.starts.clone())
            || known.global_indexes != held.global_indexes
        {
            let message =
                format!("the catalog has forgotten where {} is, and no group has a copy of its entry", self.namespace);
            return Err(Error::new(Code::InternalError, message));
        }
        (next.version, next.stage, next.is_untold, next.moves.turn) = (held.version + 1, Stage::Ready, true, None);
        next.placed_at = next.placed_at.max(held.placed_at);
        next.last_index = held.indexes.iter().map(|index| index.id).fold(next.last_index, Ord::max);
        Ok(next)
    }
}
