//! A collection that takes no writes, so that a copy of it can catch up and take its place.
//!
//! Invariant: only a collection with the same options and indexes replaces it. Nothing but its entry and its groups has
//! the flag, so no backup or standby inherits it.

use bson::{RawBsonRef, RawDocumentBuf};
use waybill_document::{Code, Error, IndexSpec, Result, field, trusted};
use waybill_protocol::{Document, READ_ONLY_OPTION};

use crate::collection::same_pattern;
use crate::fields::shared;
use crate::options::{defaults, overlaid};
use crate::{CollectionEntry, IndexEntry};

impl CollectionEntry {
    pub(crate) fn options_for_groups(&self) -> Document {
        let flag = RawDocumentBuf::from_iter([(READ_ONLY_OPTION, RawBsonRef::Boolean(true))]);
        if self.is_read_only { shared(&overlaid(trusted(&self.options), &flag)) } else { self.options.clone() }
    }

    /// For one that is read-only. The copy may have one more index, which is that of its shard key.
    pub fn check_replaceable_by(&self, copy: &Self) -> Result<()> {
        let [ours, theirs] = [self, copy].map(|entry| overlaid(&defaults(), trusted(&entry.options)));
        let mut names = ours.iter().chain(theirs.iter()).flatten().map(|(name, _)| name.as_str());
        let option = names.find(|name| field(&ours, name) != field(&theirs, name));
        let difference = match (option, self.index_unlike(copy)?) {
            (Some(name), _) => format!("the option {name}"),
            (None, Some(index)) => format!("the index {}", index.name()),
            (None, None) => return Ok(()),
        };
        let (old, new) = (&self.namespace, &copy.namespace);
        let message = format!("{old} is read-only, so only a copy can replace it, and {new} differs in {difference}");
        Err(Error::new(Code(125), message))
    }

    /// One that the copy lacks, or that only the copy has. That may have been dropped here, and have expired documents there.
    fn index_unlike(&self, copy: &Self) -> Result<Option<IndexSpec>> {
        for ours in self.secondary_indexes().iter().filter(|index| !index.building) {
            let ours = ours.parsed()?;
            if !has_like(copy.secondary_indexes().iter().filter(|index| !index.building), &ours)? {
                return Ok(Some(ours));
            }
        }
        let key = copy.layout.pattern()?;
        for theirs in copy.secondary_indexes() {
            let theirs = theirs.parsed()?;
            let is_on_key = key.as_ref().is_some_and(|key| same_pattern(theirs.pattern(), key));
            if !(is_on_key && theirs.lifetime().is_none() || has_like(self.secondary_indexes().iter(), &theirs)?) {
                return Ok(Some(theirs));
            }
        }
        Ok(None)
    }
}

/// Whether one of them behaves as `spec` does, however each was spelt.
fn has_like<'a>(indexes: impl Iterator<Item = &'a IndexEntry>, spec: &IndexSpec) -> Result<bool> {
    let settings = |it: &IndexSpec| (it.lifetime(), it.is_hidden(), it.refuses_duplicates(), it.pinned_global());
    for index in indexes {
        let other = index.parsed()?;
        if other.name() == spec.name() {
            return Ok(settings(&other) == settings(spec) && other.is_equivalent(spec)?);
        }
    }
    Ok(false)
}
