//! Renaming, which changes two entries although each is stored by itself.
//!
//! Invariant: a rename is decided only once no group serves either collection, and it then needs no group. Until then it
//! can be called off, which needs none either. Neither entry is served while it shows a rename, and whoever meets one goes on with it:
//!
//! 1. The source's entry says that it is `Leaving`, and names the revision of the target that it may replace.
//! 2. If that revision is a collection's, the next says that it is `Yielding`.
//! 3. Their groups install a version of each that has no name. No route ever has that version, so they turn every
//!    request away. The target's receipts are passed on, as the source's are when its name is next used.
//! 4. The target's entry is replaced by one that is `Arriving`. This is the decision. If any other change to that entry gets
//!    there first, the rename can never happen, and each collection is made ready again, at the version after the nameless one.
//! 5. The rename's *ticket* is marked. Then the source's entry is marked dropped, and only then the target's ready.
//!
//! Both entries may change many times before the router that began the rename looks again. Its ticket tells it the
//! outcome: once the source has stopped leaving, the ticket is marked if and only if the rename happened.

use bson::{RawArrayBuf, RawDocument, RawDocumentBuf, cstr, rawdoc};
use waybill_document::Result;
use waybill_protocol::{Collection, CollectionId, GroupId, Install, Timestamp};

use crate::fields::{group_id, list, number};
use crate::{CollectionEntry, Stage};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Departure {
    pub to: String,
    pub replaces_revision: u64,
    ticket: i64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Arrival {
    pub from: String,
    pub replaced: Option<Replaced>,
    /// All the groups that hold `replaced`.
    pub holders: Vec<GroupId>,
    pub ticket: i64,
}

/// The collection that had the name, and must be dropped.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Replaced {
    pub id: CollectionId,
    version: u64,
}

impl CollectionEntry {
    pub fn begin_rename(&self, target: &CollectionEntry, ticket: i64) -> Self {
        let departure = Departure { to: target.namespace.clone(), replaces_revision: target.revision, ticket };
        Self { stage: Stage::Leaving(departure), ..self.revised() }
    }

    /// For the collection that `source` is to replace.
    pub fn yield_to(&self, source: &CollectionEntry) -> Self {
        Self { stage: Stage::Yielding { to: source.namespace.clone() }, ..self.revised() }
    }

    /// The rename that this collection is leaving by, if that can be decided by replacing `target`.
    pub fn departure_for(&self, target: &CollectionEntry) -> Option<&Departure> {
        let Stage::Leaving(departure) = &self.stage else { return None };
        let is_vacant = match &target.stage {
            Stage::Dropped => target.revision == departure.replaces_revision,
            Stage::Yielding { to } => *to == self.namespace && target.revision == departure.replaces_revision + 1,
            _ => false,
        };
        (is_vacant && target.namespace == departure.to).then_some(departure)
    }

    /// What the groups of a collection that is leaving or yielding are told.
    pub fn suspend(&self) -> Install {
        assert!(matches!(self.stage, Stage::Leaving(_) | Stage::Yielding { .. }), "{} is in no rename", self.namespace);
        Install::of(Collection { namespace: String::new(), version: self.version + 1, ..self.definition() })
    }

    /// The next entry of a collection that is leaving or yielding. Some groups may have its nameless version.
    fn resumed(&self) -> Self {
        Self { version: self.version + 2, ..self.revised() }
    }

    /// The target's next entry. `time` is later than every request that either collection has served.
    pub fn arrive(&self, departure: &Departure, target: &CollectionEntry, time: Timestamp) -> Self {
        let replaced =
            (target.stage != Stage::Dropped).then(|| Replaced { id: target.id, version: target.resumed().version });
        let (holders, ticket) = (target.holders(), departure.ticket);
        Self {
            namespace: departure.to.clone(),
            ancestor: if self.is_temporary && replaced.is_some() { target.ancestor } else { self.ancestor },
            revision: target.revision + 1,
            placed_at: time.max(self.placed_at).max(target.placed_at),
            retries_after: self.retries_after.max(target.retries_after),
            losses: self.losses.max(target.losses),
            stage: Stage::Arriving(Arrival { from: self.namespace.clone(), replaced, holders, ticket }),
            is_untold: false,
            is_temporary: false,
            ..self.resumed()
        }
    }

    /// At any other version, the collection is part of some other rename.
    pub fn is_leaving_for(&self, target: &CollectionEntry) -> bool {
        (self.id, self.version + 2) == (target.id, target.version)
    }

    /// For the target's entry, and only once that has changed for the source's.
    pub fn cancel_rename(&self) -> Self {
        if self.stage == Stage::Dropped { self.revised() } else { Self { stage: Stage::Ready, ..self.resumed() } }
    }

    /// What the groups of the collection that this one replaces are told.
    pub fn evict(&self, replaced: &Replaced) -> Install {
        Self::gone(waybill_protocol::CollectionRef { id: replaced.id, version: replaced.version - 1 })
    }

    /// The collection lives on, so the entry that it leaves behind must not have its id.
    pub fn finish_departure(&self, time: Timestamp) -> Self {
        Self { id: CollectionId(0), ..self.finish_drop(time) }
    }

    /// `time` is later than every request under either name.
    pub fn finish_arrival(&self, time: Timestamp) -> Self {
        Self { stage: Stage::Ready, placed_at: time.max(self.placed_at), ..self.revised() }
    }
}

impl Departure {
    pub(crate) fn to_document(&self) -> RawDocumentBuf {
        rawdoc! { "to": self.to.as_str(), "replaces": self.replaces_revision as i64, "ticket": self.ticket }
    }

    pub(crate) fn from_document(document: &RawDocument) -> Result<Self> {
        Ok(Self {
            to: document.get_str("to")?.to_owned(),
            replaces_revision: number(document, "replaces")?,
            ticket: number(document, "ticket")?,
        })
    }
}

impl Arrival {
    pub(crate) fn to_document(&self) -> RawDocumentBuf {
        let holders: RawArrayBuf = self.holders.iter().map(|group| i64::from(group.0)).collect();
        let mut document = rawdoc! { "from": self.from.as_str(), "holders": holders, "ticket": self.ticket };
        if let Some(Replaced { id, version }) = &self.replaced {
            let replaced = rawdoc! { "id": i64::from(id.0), "version": *version as i64 };
            document.append(cstr!("replaced"), replaced);
        }
        document
    }

    pub(crate) fn from_document(document: &RawDocument) -> Result<Self> {
        let replaced = |replaced| -> Result<_> {
            Ok(Replaced { id: CollectionId(number(replaced, "id")?), version: number(replaced, "version")? })
        };
        let replaced = document.get_document("replaced").ok().map(replaced).transpose()?;
        Ok(Self {
            from: document.get_str("from")?.to_owned(),
            replaced,
            holders: list(document, "holders", group_id)?,
            ticket: number(document, "ticket")?,
        })
    }
}
