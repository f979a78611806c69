//! Building an index again, with other keys, while it serves.
//!
//! Groups build its *successor* beside it: the same index, hidden, with an id of its own and a few other stored options. One write to
//! the entry ends that, and puts the successor in the index's place or leaves the index as it was.
//!
//! Invariant: a successor is a state of its index, so no command can name it, change it or leave it behind.

use bson::{RawDocument, RawDocumentBuf, rawdoc};
use waybill_document::{Cap, IndexSpec, Result, trusted};
use waybill_protocol::{Document, IndexId};

use crate::fields::{number, owned, shared};
use crate::options::overlaid;
use crate::{CollectionEntry, IndexEntry};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Successor {
    pub id: IndexId,
    /// Where its specification differs from its index's.
    options: Document,
}

impl Successor {
    pub(crate) fn to_document(&self) -> RawDocumentBuf {
        rawdoc! { "id": i64::from(self.id.0), "options": owned(&self.options) }
    }

    pub(crate) fn from_document(document: &RawDocument) -> Option<Self> {
        Some(Self {
            id: IndexId(number(document, "id").ok()?),
            options: shared(document.get_document("options").ok()?),
        })
    }
}

impl IndexEntry {
    /// As groups are to build it.
    pub(crate) fn hidden_successor(&self) -> Option<Self> {
        let successor = self.successor.as_ref()?;
        let spec = overlaid(&overlaid(trusted(&self.spec), trusted(&successor.options)), &rawdoc! { "hidden": true });
        Some(Self { building: true, ..Self::new(successor.id, shared(&spec)) })
    }

    pub(crate) fn finish_renewal(&mut self) {
        let Successor { id, options } = self.successor.take().expect("only a successor's build ends a renewal");
        let spec = shared(&overlaid(trusted(&self.spec), trusted(&options)));
        let spec = IndexSpec::stored(&spec, &Default::default()).expect("it was parsed when its renewal was begun");
        (self.id, self.build, self.spec) = (id, id, shared(&spec.to_document()));
    }
}

impl CollectionEntry {
    /// The indexes that have the keys of an earlier release, each with its `IndexSpec::renewal`.
    pub fn outdated_indexes(&self) -> Result<Vec<(&IndexEntry, RawDocumentBuf)>> {
        let is_capped = Cap::of_options(trusted(&self.options))?.is_some();
        let mut outdated = Vec::new();
        for index in self.secondary_indexes() {
            outdated.extend(index.parsed()?.renewal(is_capped).map(|options| (index, options)));
        }
        Ok(outdated)
    }

    /// For an index that has no build under way. Its generations must be retiring, and their index shards must know it.
    pub fn begin_renewal(&self, index: &IndexEntry, options: &RawDocument) -> Result<Self> {
        assert!(self.build_of(index.id).is_none(), "{:?} of {} would have two builds", index.id, self.namespace);
        IndexSpec::stored(&shared(&overlaid(trusted(&index.spec), options)), &Default::default())?;
        let mut next = self.redefined();
        next.last_index = IndexId(self.last_index.0 + 1);
        let successor = Successor { id: next.last_index, options: shared(options) };
        next.indexes.iter_mut().filter(|it| it.id == index.id).for_each(|it| it.successor = Some(successor.clone()));
        next.generations.retain(|generation| generation.definition.index != index.id);
        Ok(next)
    }

    /// The build under way of this index, of its trial, or of its successor.
    pub fn build_of(&self, id: IndexId) -> Option<Vec<IndexId>> {
        let index = self.indexes.iter().find(|index| index.id == id)?;
        let own = [Some(id), index.conversion, index.successor.as_ref().map(|it| it.id)];
        self.builds().into_iter().find(|build| build.iter().any(|&built| own.contains(&Some(built))))
    }
}
