//! What a group knows of a collection. The catalog is the authority; routers carry its definitions to the groups.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{CollectionId, Document, GlobalIndex, GroupId, IndexId, Ownership, Term, Timestamp};

/// The version of a collection by which a router planned a request, as far as that concerns the request's group: see
/// `Handovers`. A group serves only the version that it holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CollectionRef {
    pub id: CollectionId,
    pub version: u64,
}

/// The option of a collection that a restore is about to replace. No client may use its documents.
pub const RESTORING_OPTION: &str = "restoring";

/// Among a definition's options while its groups must refuse every write to it.
pub const READ_ONLY_OPTION: &bson::raw::CStr = bson::cstr!("readOnly");

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Collection {
    pub id: CollectionId,
    /// Rises with every change to the collection's name, options, indexes or ranges.
    pub version: u64,
    /// `database.collection`. Empty while a rename has suspended the collection.
    pub namespace: String,
    /// A group refuses an update that would change a document's shard key.
    #[serde(deserialize_with = "crate::well_formed")]
    pub shard_key: Option<Document>,
    /// The key that the collection is about to be sharded by, or refined to. Writes must suit it while the documents are checked.
    #[serde(deserialize_with = "crate::well_formed")]
    pub coming_shard_key: Option<Document>,
    /// All but the index on `_id`.
    pub indexes: Vec<Index>,
    /// A document may gain a key in one of these only once its entry has been posted.
    pub global_indexes: Vec<GlobalIndex>,
    /// As `listCollections` shows them. A group enforces the validator.
    #[serde(deserialize_with = "crate::well_formed")]
    pub options: Document,
    pub ownership: Ownership,
    /// Reads at earlier times fail: nobody knows any more where their versions are. A group that installs the
    /// definition raises its clock to this, so as not to write beneath the last owner's reads.
    pub placed_at: Timestamp,
    /// Final: the group answers every later request with `Failure::StaleRouting`, and deletes the documents once its
    /// horizon has passed the drop.
    pub dropped: bool,
}

impl CollectionId {
    /// Always empty. It stands in for any collection that does not exist.
    pub const NOTHING: Self = Self(5);
    /// The catalog's lists of groups, of collections, and of the databases that are being dropped.
    pub const GROUPS: Self = Self(1);
    pub const COLLECTIONS: Self = Self(2);
    pub const DROPS: Self = Self(12);
    pub const FENCES: Self = Self(4);
    pub const OUTCOMES: Self = Self(11);
    pub const LOSS_WATERMARKS: Self = Self(14);
    /// Users' collections have ids above this.
    pub const SYSTEM_MAX: Self = Self(15);

    pub fn is_system(self) -> bool {
        self <= Self::SYSTEM_MAX
    }
}

impl Collection {
    /// With no name, index, shard key or history.
    pub fn blank(id: CollectionId) -> Self {
        Self {
            id,
            version: 0,
            namespace: String::new(),
            shard_key: None,
            coming_shard_key: None,
            indexes: Vec::new(),
            global_indexes: Vec::new(),
            options: bson::RawDocumentBuf::new().into_bytes().into(),
            ownership: Default::default(),
            placed_at: Timestamp::ZERO,
            dropped: false,
        }
    }

    /// No route has this version, and the next may have any name.
    pub fn is_suspended(&self) -> bool {
        self.namespace.is_empty()
    }

    pub fn reference(&self) -> CollectionRef {
        CollectionRef { id: self.id, version: self.version }
    }

    /// What requests to this group must name.
    pub fn version_in(&self, group: GroupId) -> u64 {
        self.ownership.handovers.version_in(group, self.version)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Index {
    pub id: IndexId,
    /// As `listIndexes` shows it: `{v, key, name, unique, ...}`.
    #[serde(deserialize_with = "crate::well_formed")]
    pub spec: Document,
}

/// Gives a group a definition. It has no effect on a group that holds the same version or a later one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Install {
    pub collection: Collection,
    /// For sharding that takes ranges away with no move, which is safe only while the collection is empty here.
    /// If it has a document or a transaction's write, the group installs this other definition in its place. Both
    /// carry the same version, so the choice is made once, whoever asks. If `collection` is chosen, the group sets
    /// its `placed_at`.
    pub unless_empty: Option<Collection>,
    /// The router's clock, which the group's rises to. So whatever is done under a definition has a later time than
    /// the catalog's record of it, and a backup can read the catalog and the documents at one time.
    pub floor: Timestamp,
    /// Kept if it is the latest, whatever becomes of the definition.
    pub copy: Option<EntryCopy>,
}

/// The catalog's entry for a collection, which a group keeps unread for routers that cannot reach the catalog.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EntryCopy {
    pub version: u64,
    pub revision: u64,
    #[serde(deserialize_with = "crate::well_formed")]
    pub entry: Document,
    /// The catalog's count of restored outcomes, if the sender has read that since the collection got its name.
    pub restored_batches: Option<u64>,
    /// A view had this definition by then.
    pub sent_at: Timestamp,
    /// The catalog had this collection, or this view, in that term's era.
    pub known_in: Term,
}

impl Install {
    pub fn of(collection: Collection) -> Self {
        Self { collection, unless_empty: None, floor: Timestamp::ZERO, copy: None }
    }
}

/// Every collection with an id up to `through` has been dropped, or will never be made, except for these.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Survivors {
    pub through: CollectionId,
    pub ids: BTreeSet<CollectionId>,
}

impl Survivors {
    /// No collection has the id zero.
    pub fn rules_out(&self, id: CollectionId) -> bool {
        (1..=self.through.0).contains(&id.0) && !self.ids.contains(&id)
    }
}

/// Asks what has become of a collection in this group, once no prepared transaction has written to it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Probe {
    /// Its first version.
    pub collection: CollectionRef,
    /// Drops it if it is `Unused`.
    pub evicts: bool,
    /// Counts as read at, so whoever evicts the collection afterwards hears of a later time.
    pub time: Timestamp,
}

/// Only `Unused` can change into `Used`, and nothing changes back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Occupancy {
    /// No write to it has ever committed here, and it has no later version. The group need not have heard of it.
    Unused,
    Used,
    Dropped,
    /// The group has closed, and so will never use it. That says nothing of whether another does.
    Closed,
    /// As `Used`, and every write that has committed so far is known to be later than the probe's time.
    UsedLater,
}

/// The answer to `Install`, sent once it is majority-committed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Placement {
    /// What the group now holds.
    pub collection: Collection,
    /// As `SessionPage::complete_from`.
    pub sessions_complete_from: Timestamp,
}

/// The bytes that a collection takes in one group's store, with the versions that are still kept. An estimate.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Footprint {
    #[serde(deserialize_with = "crate::checked::amount")]
    pub documents: u64,
    #[serde(deserialize_with = "crate::checked::amounts")]
    pub indexes: Vec<(IndexId, u64)>,
    /// How many reads and writes each index has served since this primary took over.
    #[serde(deserialize_with = "crate::checked::amounts")]
    pub uses: Vec<(IndexId, u64)>,
    pub counted_since: Timestamp,
    /// About how many entries have been posted here to each generation of a global index.
    #[serde(deserialize_with = "crate::checked::amounts")]
    pub postings: Vec<(IndexId, u64)>,
    /// Of the documents that the group owns.
    pub tally: Tally,
}

/// A group's running count of some documents' latest versions. It is exact, since it is logged with them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    #[serde(deserialize_with = "crate::checked::amount")]
    pub documents: u64,
    #[serde(deserialize_with = "crate::checked::amount")]
    pub bytes: u64,
}

/// It has the code of a validator's refusal, which programs that wait out a change of shard key know to repeat.
pub fn read_only_refusal(namespace: &str) -> waybill_document::Error {
    let message = format!("{namespace} is read-only, until a copy replaces it or collMod sets readOnly to false");
    waybill_document::Error::new(waybill_document::Code::DocumentValidationFailure, message)
}
