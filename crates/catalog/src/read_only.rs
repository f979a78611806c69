//! A collection that takes no writes, so that a copy of it can catch up and take its place.
//!
//! Invariant: only a collection with the same options and indexes replaces it. Nothing but its entry and its groups has
//! the flag, so no backup or standby inherits it.

use bson::{RawBsonRef, RawDocument, RawDocumentBuf, rawdoc};
use waybill_document::{Code, Error, Result, field, trusted};
use waybill_protocol::{Document, READ_ONLY_OPTION};

use crate::fields::shared;
use crate::options::{defaults, overlaid};
use crate::{CollectionEntry, Modification};

impl CollectionEntry {
    pub(crate) fn options_for_groups(&self) -> Document {
        let flag = RawDocumentBuf::from_iter([(READ_ONLY_OPTION, RawBsonRef::Boolean(true))]);
        if self.is_read_only { shared(&overlaid(trusted(&self.options), &flag)) } else { self.options.clone() }
    }

    /// Whether it is read-only after this `collMod`.
    pub(crate) fn is_read_only_after(&self, change: &Modification) -> bool {
        let gives_validator = field(trusted(&change.options), "validator").is_some();
        change.read_only.unwrap_or(self.is_read_only && !(gives_validator && self.is_closed_by_validator()))
    }

    /// As the manual of 0.5.0 closed both a collection and its copy. Its steps reopen the first by giving it another.
    pub fn is_closed_by_validator(&self) -> bool {
        closes(trusted(&self.options))
    }

    /// For one that is read-only. The copy may have more indexes, such as that of its shard key.
    pub fn check_replaceable_by(&self, copy: &Self) -> Result<()> {
        let [ours, theirs] = [self, copy].map(|entry| overlaid(&defaults(), trusted(&entry.options)));
        let mut names = ours.iter().chain(theirs.iter()).flatten().map(|(name, _)| name.as_str());
        let option = names.find(|name| field(&ours, name) != field(&theirs, name));
        let [ours, theirs] = [self, copy].map(|entry| {
            let built = entry.secondary_indexes().iter().filter(|index| !index.building);
            Vec::from_iter(built.filter_map(|index| entry.listed_spec_of(index.id)))
        });
        let index = ours.iter().find(|index| !theirs.contains(index));
        let difference = match (option, index) {
            (Some(name), _) => format!("the option {name}"),
            (None, Some(index)) => format!("the index {}", trusted(index).get_str("name")?),
            (None, None) => return Ok(()),
        };
        let (old, new) = (&self.namespace, &copy.namespace);
        let message = format!("{old} is read-only, so only a copy can replace it, and {new} differs in {difference}");
        Err(Error::new(Code(125), message))
    }
}

impl Modification {
    /// Whether it is the one by which the manual of 0.5.0 stopped writes.
    pub fn closes_by_validator(&self) -> bool {
        closes(trusted(&self.options))
    }
}

fn closes(options: &RawDocument) -> bool {
    let closed = overlaid(&defaults(), &rawdoc! { "validator": { "$expr": false } });
    closed.iter().flatten().all(|(name, value)| field(options, name.as_str()) == Some(value))
}
