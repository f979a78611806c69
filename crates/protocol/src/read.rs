//! Reads. A group keeps no cursor: each page says where the next begins, so a scan outlives a failover.

use bson::rawdoc;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waybill_document::{Filter, FirstOfEach, Measured, Needs, Partial, Projection, Sort, trusted};

use crate::{
    CollectionRef, Document, Effort, GroupId, GroupIncarnation, IndexId, LogIndex, NameHash, Participation, Term,
    Timestamp,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Query {
    #[serde(deserialize_with = "crate::well_formed")]
    pub filter: Document,
    #[serde(deserialize_with = "crate::well_formed")]
    pub sort: Option<Document>,
    /// `{hint: <index name or key pattern>, min?, max?}`. A router may add `from` and `until`, which list the ends of ranges of
    /// that index, to leave out the matches beyond them. Or else it is an `Expiry`.
    #[serde(deserialize_with = "crate::well_formed")]
    pub hint: Option<Document>,
}

impl Query {
    /// Whether one match is as good as another. A hint orders them too, by its index, so the first must then be shown to stay first.
    pub fn takes_any_match(&self) -> bool {
        self.sort.is_none() && self.hint.is_none()
    }

    /// As `Measured::of`: the query and the projection to use in place of these.
    pub fn measured(&self, projection: Option<&Document>) -> waybill_document::Result<Option<(Self, Document)>> {
        let shared = |document: bson::RawDocumentBuf| Document::from(document.into_bytes());
        let measured =
            Measured::of(trusted(&self.filter), self.sort.as_deref().map(trusted), projection.map(|it| trusted(it)))?;
        Ok(measured.map(|Measured { filter, sort, projection }| {
            (Self { filter: shared(filter), sort: sort.map(shared), hint: self.hint.clone() }, shared(projection))
        }))
    }

    /// With the filter, which applying it takes.
    pub fn parsed_projection(&self, projection: &Document) -> waybill_document::Result<(Projection, Filter)> {
        let filter = Filter::parse(trusted(&self.filter))?;
        Ok((Projection::of_query(trusted(projection), &filter)?, filter))
    }

    pub fn parsed_sort(&self) -> waybill_document::Result<Option<Sort>> {
        let parse = |sort| Sort::of_query(trusted(sort), trusted(&self.filter), self.hint.is_some());
        self.sort.as_deref().map(parse).transpose()
    }
}

/// Marks a query that a router makes to expire documents, and that no client waits for.
#[derive(Clone, Copy, Debug)]
pub struct Expiry {
    /// A read scans this, even if it is hidden, so it need not repeat a partial index's filter. But while the index is not
    /// ready, the read finds the documents outside it too.
    pub index: IndexId,
    /// The collection's filters are known to take long to compile.
    pub is_costly: bool,
}

impl Expiry {
    pub fn of(query: &Query) -> Option<Self> {
        let hint = trusted(query.hint.as_ref()?);
        let index = IndexId(hint.get_i32("expiring").ok()?.cast_unsigned());
        Some(Self { index, is_costly: hint.get_bool("costly").ok()? })
    }

    pub fn to_hint(self) -> Document {
        rawdoc! { "expiring": self.index.0.cast_signed(), "costly": self.is_costly }.into_bytes().into()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    pub collection: CollectionRef,
    pub query: Query,
    pub time: ReadTime,
    /// Present once the reading transaction has written to this group, so that it sees its own writes. Its
    /// `sequence` is that of the next write.
    pub transaction: Option<Participation>,
    pub yields: Yield,
    /// How many more documents the whole scan could need from this group: the query's skip plus its limit, less what
    /// earlier ordered pages gave. On reaching it, an ordered scan is complete.
    pub limit: Option<u64>,
    /// Takes the place of `limit`, if the scan proves to be ordered. A scan that is not must examine every match anyway,
    /// and should not have to do so twice.
    pub trimmed_limit: Option<u32>,
    /// A page ends at this many documents, or sooner when it is large or has examined many.
    pub page_documents_max: u32,
    /// Whether the reader heeds `Page::later_parts`.
    pub may_split: bool,
    /// Whether it would take later pages from a secondary, given a `Page::read_index`.
    pub may_use_backups: bool,
    /// For a fresh read: the primary need not confirm that it leads, since the reader checks `Page::configuration`.
    pub reader_confirms: bool,
    /// From the previous page, whose time must then be given as `ReadTime::At`.
    pub resume: Option<Bytes>,
}

impl Read {
    /// Asks a primary for the first page of all the documents that match, outside any transaction.
    pub fn new(collection: CollectionRef, query: Query, time: ReadTime) -> Self {
        Self {
            collection,
            query,
            time,
            transaction: None,
            yields: Yield::Documents,
            limit: None,
            trimmed_limit: None,
            page_documents_max: u32::MAX,
            may_split: false,
            may_use_backups: false,
            reader_confirms: false,
            resume: None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadTime {
    At(Timestamp),
    /// The group picks a time, no earlier than this, that covers every write acknowledged before the request arrived,
    /// whatever the query.
    Fresh {
        floor: Timestamp,
    },
    /// As `Fresh`, but only for what the query could find, and the earliest such time that the group can be sure of. Groups that
    /// are given the same floor then seldom see anything above it, however long the request took to reach them.
    EarliestFresh {
        floor: Timestamp,
    },
}

impl ReadTime {
    pub fn is_fresh(self) -> bool {
        !matches!(self, Self::At(_))
    }

    /// The read is at this time or later.
    pub fn floor(self) -> Timestamp {
        let (Self::At(floor) | Self::Fresh { floor } | Self::EarliestFresh { floor }) = self;
        floor
    }

    /// Of the same kind, with this floor if that is later. An exact time stays as it is.
    pub fn no_earlier_than(self, time: Timestamp) -> Self {
        match self {
            Self::At(_) => self,
            Self::Fresh { floor } => Self::Fresh { floor: floor.max(time) },
            Self::EarliestFresh { floor } => Self::EarliestFresh { floor: floor.max(time) },
        }
    }
}

/// What a page holds for each matching document.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Yield {
    Documents,
    /// The document under this `find` projection. With a sort, it must keep the fields that the router merges by.
    Projected(#[serde(deserialize_with = "crate::well_formed")] Document),
    /// As `Projected`, or else `Documents`, but a page may leave out all but the `first` matches, and rows that it has already.
    Distinct {
        #[serde(deserialize_with = "crate::well_formed")]
        projection: Option<Document>,
        first: Box<FirstOfEach>,
    },
    /// `{_id}`, and in a sharded collection the encoded shard key as `key`.
    Ids,
    /// As `Ids`, for those that have had a `DocumentIncarnation` since this time.
    IdsPresentSince(Timestamp),
    /// Nothing but `Page::matched`. Each match is read, so `Page::unchanged_since` speaks for its contents too.
    Count,
    /// As `Count`, by the quickest way: from index entries alone, or from the collection's tally.
    Total,
    /// As `Count`, and the page has one document: `{plan: <stages>, keys: <examined>, bytes: <of the matches>}`.
    /// It is planned for a reader with these needs.
    Plan(Box<Needs>),
    /// In place of the documents, what these leading stages of a pipeline make of the whole page: see `Partial` in the
    /// document crate. Not with a sort or a limit.
    Partial(#[serde(deserialize_with = "crate::well_formed")] Document),
    /// For a backup: every document that the group then held under the collection's id, orphans included. The group
    /// answers whatever version it holds, and even if the collection has since been dropped.
    Stored,
    /// As `Stored`, for one slice of the store's keys. It goes on by its own `from`, and not by `Read::resume`.
    Slice(Box<crate::SliceRead>),
}

impl Yield {
    pub fn projection(&self) -> Option<&Document> {
        match self {
            Self::Projected(projection) | Self::Distinct { projection: Some(projection), .. } => Some(projection),
            _ => None,
        }
    }

    /// One that cannot be parsed needs everything, and fails when it is used.
    pub fn needs(&self) -> Needs {
        let paths = || Projection::parse(trusted(self.projection()?)).ok()?.needed_paths();
        match self {
            Self::Projected(_) => Needs { paths: paths(), ..Needs::default() },
            Self::Distinct { first, .. } => {
                Needs { paths: paths(), first: Some((**first).clone()), ..Needs::default() }
            }
            Self::Total => Needs::count(),
            Self::Plan(needs) => (**needs).clone(),
            Self::Partial(stages) => Partial::parse(trusted(stages)).map(Partial::into_needs).unwrap_or_default(),
            Self::Documents | Self::Ids | Self::IdsPresentSince(_) | Self::Count | Self::Stored | Self::Slice(_) => {
                Needs::default()
            }
        }
    }

    pub fn is_ids(&self) -> bool {
        matches!(self, Self::Ids | Self::IdsPresentSince(_))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page {
    #[serde(deserialize_with = "crate::well_formed")]
    pub documents: Vec<Document>,
    #[serde(deserialize_with = "crate::checked::amount")]
    pub matched: u64,
    /// The time that was read at; for `EarliestFresh`, perhaps a later one that would have given the same page. Nothing
    /// will ever be written at or beneath it in what was examined.
    pub time: Timestamp,
    /// The same read would have given the same page at every time from this one to `time`. It lets a router join
    /// pages that groups read at different times, and lets a transaction check that a read still holds. It equals
    /// `time` on a fresh read with pages to come.
    pub unchanged_since: Timestamp,
    /// Whether this scan's pages follow the query's sort; always, if it has none. If not, the router must read them
    /// all and sort. Such a page leaves out documents that `limit` others in it precede.
    pub ordered: bool,
    /// Absent when the scan is complete. A page may be empty and still have a successor.
    pub resume: Option<Bytes>,
    /// A first page may split the rest of a long scan, so that several cores can read it. These resume the parts that come after
    /// `resume`'s, in order.
    pub later_parts: Vec<Bytes>,
    /// For the pages that `resume` and `later_parts` lead to, once the read has proved to be long.
    pub read_index: Option<Box<ReadIndex>>,
    /// Filled in by the node, if it is still the primary that read the page.
    pub configuration: Option<crate::Configuration>,
    /// On a read `At` a time: the one document that the whole answer depends on, if there is such a one.
    pub pin: Option<Pin>,
    /// Transactions that read the pinned document have lately gone on to write it, and lost a race. One that has not
    /// shown this page yet does better to `Change::Lock` the document.
    pub contended: bool,
    /// The query gives an `_id` that several documents here may have, and does not say which comes first. The group's
    /// own order of them would change with a move; see `KeyPattern::twins_order`.
    pub may_have_twins: bool,
    /// Tells plans apart: the index that was scanned, or a digest of several.
    pub index: Option<crate::IndexId>,
    /// For `explain`.
    pub examined: u32,
}

impl Page {
    /// The only page of a read at `time` that has found nothing, and speaks for no earlier time.
    pub fn empty(time: Timestamp) -> Self {
        Self {
            documents: Vec::new(),
            matched: 0,
            time,
            unchanged_since: time,
            ordered: true,
            resume: None,
            later_parts: Vec::new(),
            read_index: None,
            configuration: None,
            pin: None,
            contended: false,
            may_have_twins: false,
            index: None,
            examined: 0,
        }
    }
}

/// A primary's word that all which a query can find at `time` is in the log by one majority-committed entry. Any member
/// that has applied that entry can read the query's pages.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReadIndex {
    pub time: Timestamp,
    pub name: NameHash,
    /// A shard does not know where its entries lie, so its node fills this in.
    pub entry: Option<CommittedEntry>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CommittedEntry {
    pub group_incarnation: GroupIncarnation,
    pub term: Term,
    pub index: LogIndex,
}

/// A later page of a read, for a secondary.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BackupRead {
    pub read: Read,
    pub read_index: ReadIndex,
}

/// A secondary gives no errors: only the primary's are sure to be current.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum BackupPage {
    Read(Box<Page>, Effort),
    /// This read needs the primary.
    Refused,
    /// This member is behind, busy or unwell, and would do no better with another read.
    Unavailable,
}

/// A group's own name for a document, which need not exist.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pin(pub Bytes);

/// A router put or found a document with some indexed value in this group. It may no longer be there.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LocationHint {
    pub key: LocationHintKey,
    pub group: GroupId,
}

/// A hash of a collection, one of its indexes, and a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LocationHintKey(pub u64);
