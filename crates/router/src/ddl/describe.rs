//! What the catalog holds, as clients are shown it.

use std::collections::BTreeSet;

use bson::{RawDocument, RawDocumentBuf, rawdoc};
use futures::{StreamExt, TryStreamExt, stream};
use waybill_catalog::{
    Buckets, CollectionEntry, GroupEntry, Sharding, Stage, SystemCollection, View, ZoneRange, database_of,
};
use waybill_document::{Code, trusted};
use waybill_protocol::{CollectionId, Document, GroupId, IndexId, Timestamp};

use super::{Ddl, DdlCommand};
use crate::error::{Cause, Result};
use crate::operation::perform;

/// How many drops and renames a listing helps along at once.
const CHANGES_AT_ONCE: usize = 32;

#[derive(Clone, Debug)]
pub struct CollectionInfo {
    pub namespace: String,
    pub id: CollectionId,
    pub shard_key: Option<Sharding>,
    /// As `listCollections` shows them.
    pub options: Document,
    /// As `listIndexes` shows them, `_id_` first.
    pub indexes: Vec<Document>,
    /// For each of those: whether it is global, and if it was withdrawn, why.
    pub global_states: Vec<String>,
    pub(crate) index_ids: Vec<IndexId>,
    pub(crate) groups: Vec<GroupId>,
    /// One range with empty bounds, if it is not sharded.
    pub ranges: Vec<RangeInfo>,
    pub zone_ranges: Vec<ZoneRange>,
    pub is_balancing_off: bool,
    pub is_read_only: bool,
    /// When each of its recent moves ended, and the donor's name.
    pub moves: Vec<(Timestamp, String)>,
    /// In a list, large options and indexes lack their long fields.
    pub is_abridged: bool,
}

#[derive(Clone, Debug)]
pub struct RangeInfo {
    pub min: Document,
    pub max: Document,
    pub group: String,
    /// It holds a value of the shard key that is too large or too busy.
    pub is_jumbo: bool,
}

/// What there was at one moment, ordered by namespace.
#[derive(Debug, Default)]
pub struct Contents {
    pub collections: Vec<CollectionInfo>,
    /// Those that are large have no definition here.
    pub views: Vec<(String, Option<View>)>,
}

/// As `Contents`, but only the namespaces.
#[derive(Debug, Default)]
pub struct Names {
    pub collections: Vec<String>,
    pub views: Vec<String>,
    /// Those of the collections that are.
    pub time_series: BTreeSet<String>,
}

impl Names {
    fn push(&mut self, namespace: &str, is_view: bool, options: Option<&RawDocument>) {
        self.time_series.extend(options.and_then(Buckets::of_options).map(|_| namespace.to_owned()));
        if is_view { &mut self.views } else { &mut self.collections }.push(namespace.to_owned());
    }
}

impl CollectionInfo {
    pub(crate) fn of(entry: &CollectionEntry) -> Result<Self, Cause> {
        let built = entry.secondary_indexes().iter().filter(|index| !index.building).map(|index| index.id);
        let index_ids: Vec<_> = std::iter::once(entry.id_index()).chain(built).collect();
        let jumbos = BTreeSet::from_iter(entry.jumbo_ranges()?.into_iter().filter_map(|it| Some(it.key?.1)));
        let ranges = entry.layout.ranges.iter().enumerate().map(|(place, range)| {
            let max = entry.layout.max_of(place)?;
            Ok(RangeInfo {
                min: range.min.clone(),
                max,
                group: GroupEntry::name_of(range.group),
                is_jumbo: jumbos.contains(&place),
            })
        });
        Ok(Self {
            namespace: entry.namespace.clone(),
            id: entry.id,
            shard_key: Sharding::of(&entry.layout),
            options: entry.options.clone(),
            indexes: index_ids.iter().filter_map(|&id| entry.listed_spec_of(id)).collect(),
            global_states: index_ids.iter().map(|&id| entry.global_state(id)).collect(),
            index_ids,
            zone_ranges: entry.whole_zone_ranges()?,
            is_balancing_off: entry.is_balancing_off,
            is_read_only: entry.is_read_only,
            is_abridged: entry.is_abridged,
            groups: entry.layout.groups(),
            moves: entry.moves.past.iter().map(|moved| (moved.time, GroupEntry::name_of(moved.from))).collect(),
            ranges: ranges.collect::<Result<_, Cause>>()?,
        })
    }
}

impl DdlCommand<'_> {
    /// Fresh from the catalog, as are the lists.
    pub async fn describe_collection(&mut self, namespace: &str) -> Result<Option<CollectionInfo>> {
        perform!(self.operation, async {
            let route = match self.worker().load_existing(namespace).await {
                Err(cause) if cause.code == Code::NamespaceNotFound => return Ok(None),
                route => route?,
            };
            self.worker().resume_index_builds(route.entry());
            self.worker().tell_rules(route.entry()).await?;
            CollectionInfo::of(route.entry()).map(Some)
        })
    }

    pub async fn list_collections(&mut self, database: Option<&str>) -> Result<Vec<CollectionInfo>> {
        Ok(self.list_contents(database).await?.collections)
    }

    /// Of one database, or of all. Clients are shown options only from a list of the first kind, so the second does not
    /// wait until the groups enforce them.
    pub async fn list_contents(&mut self, database: Option<&str>) -> Result<Contents> {
        perform!(self.operation, async {
            let mut contents = Contents::default();
            for entry in self.worker().list_existing(database).await? {
                if entry.view_source().is_some() {
                    contents.views.push((entry.namespace.clone(), entry.view()));
                    continue;
                } else if database.is_some() {
                    self.worker().tell_rules(&entry).await?;
                }
                contents.collections.push(CollectionInfo::of(&entry)?);
            }
            Ok(contents)
        })
    }

    pub async fn list_names(&mut self, database: &str) -> Result<Names> {
        perform!(self.operation, async { self.worker().list_names(Some(database)).await })
    }

    pub async fn list_databases(&mut self) -> Result<Vec<String>> {
        perform!(self.operation, async {
            let Names { collections, views, .. } = self.worker().list_names(None).await?;
            let names: BTreeSet<_> = collections.iter().chain(&views).map(|name| database_of(name)).collect();
            Ok(names.into_iter().map(str::to_owned).collect())
        })
    }
}

impl Ddl {
    /// While no name is changing, it decodes no entry, which would be most of the cost.
    async fn list_names(&self, database: Option<&str>) -> Result<Names, Cause> {
        let (mut names, mut are_settled) = (Names::default(), true);
        let note = async |document: Document| {
            match CollectionEntry::settled_name(trusted(&document)) {
                Some((namespace, is_view)) => {
                    names.push(namespace, is_view, trusted(&document).get_document("options").ok())
                }
                None => are_settled = false,
            }
            Ok(())
        };
        self.walk_catalog(SystemCollection::Collections, within(database, in_use()), note).await?;
        if !are_settled {
            names = Names::default();
            for entry in self.list_existing(database).await? {
                names.push(&entry.namespace, entry.view_source().is_some(), Some(trusted(&entry.options)));
            }
        }
        names.collections.sort_unstable();
        names.views.sort_unstable();
        Ok(names)
    }

    /// The collections of one moment, each once, however many are being renamed. One whose rename was under way at that
    /// moment is not `Ready`, and has its old name unless the rename had been decided. Large ones are abridged.
    pub(crate) async fn list_entries(&self, database: Option<&str>) -> Result<Vec<CollectionEntry>, Cause> {
        self.list_matching(within(database, rawdoc! { "stage": { "$ne": "dropped" } })).await
    }

    /// The same, for a time from after such a listing.
    pub(super) async fn list_matching_at(
        &self,
        filter: RawDocumentBuf,
        time: Timestamp,
    ) -> Result<Vec<CollectionEntry>, Cause> {
        self.read_and_continue(Some(time), filter).await.map(each_once)
    }

    pub(super) async fn list_matching(&self, filter: RawDocumentBuf) -> Result<Vec<CollectionEntry>, Cause> {
        let mut entries = self.read_and_continue(None, filter.clone()).await?;
        if entries.iter().any(is_changing_name) {
            // That has decided the renames whose routers had died. There is no waiting for a moment with none at all.
            entries = self.read_and_continue(None, filter).await?;
        }
        Ok(each_once(entries))
    }

    /// By the time it returns, the drops and the decided renames that the entries show have ended.
    async fn read_and_continue(
        &self,
        at: Option<Timestamp>,
        filter: RawDocumentBuf,
    ) -> Result<Vec<CollectionEntry>, Cause> {
        let entries = self.read_entries_at(at, filter).await?;
        let continue_change = async |entry: &CollectionEntry| {
            let Some(entry) = self.whole_or_later(entry).await? else { return Ok(()) };
            self.find_groups(&entry.holders()).await?;
            self.continue_change(&entry).await
        };
        let changing = entries.iter().filter(|entry| is_changing_name(entry));
        stream::iter(changing).map(Ok).try_for_each_concurrent(CHANGES_AT_ONCE, &continue_change).await?;
        Ok(entries)
    }

    /// Once it returns, no group serves a collection that these entries are dropping. It needs no room in the catalog.
    pub(crate) async fn tell_of_drops(&self, entries: impl Iterator<Item = &CollectionEntry>) -> Result<(), Cause> {
        let tell = async |entry: &CollectionEntry| {
            let entry = self.whole_or_later(entry).await?.filter(|entry| entry.stage == Stage::Dropping);
            let Some(entry) = entry else { return Ok(()) };
            self.find_groups(&entry.holders()).await?;
            self.tell_of_drop(&entry).await
        };
        stream::iter(entries).map(Ok).try_for_each_concurrent(CHANGES_AT_ONCE, &tell).await
    }

    /// Those of one database, or of all, that match. Large ones are abridged, since nothing limits their number.
    pub(crate) async fn read_entries(
        &self,
        database: Option<&str>,
        filter: RawDocumentBuf,
    ) -> Result<Vec<CollectionEntry>, Cause> {
        self.read_entries_at(None, within(database, filter)).await
    }

    /// The entry with nothing left out, unless it was abridged and has changed since.
    pub(crate) async fn whole(&self, listed: &CollectionEntry) -> Result<Option<CollectionEntry>, Cause> {
        Ok(self.whole_or_later(listed).await?.filter(|entry| entry.revision == listed.revision))
    }

    /// As `whole`, but a later entry of the same collection under that name will do.
    pub(crate) async fn whole_or_later(&self, listed: &CollectionEntry) -> Result<Option<CollectionEntry>, Cause> {
        if !listed.is_abridged {
            return Ok(Some(listed.clone()));
        }
        let filter = rawdoc! { "_id": listed.namespace.as_str(), "id": i64::from(listed.id.0) };
        let found = self.read_catalog(SystemCollection::Collections, filter).await?;
        found.first().map(|found| CollectionEntry::from_document(trusted(found))).transpose()
    }
}

/// Matches the entries of collections, at whatever stage, and of views.
pub(crate) fn in_use() -> RawDocumentBuf {
    rawdoc! { "$or": [{ "stage": { "$ne": "dropped" } }, { "options.viewOn": { "$exists": true } }] }
}

pub(crate) fn within(database: Option<&str>, mut filter: RawDocumentBuf) -> RawDocumentBuf {
    if let Some(name) = database {
        // A slash is the character after a dot.
        filter.append(bson::cstr!("_id"), rawdoc! { "$gt": format!("{name}."), "$lt": format!("{name}/") });
    }
    filter
}

/// In order, without those that are being dropped, or the old names of those whose renames have been decided.
fn each_once(mut entries: Vec<CollectionEntry>) -> Vec<CollectionEntry> {
    let arriving = entries.iter().filter(|entry| matches!(entry.stage, Stage::Arriving(_)));
    let renamed: BTreeSet<_> = arriving.map(|entry| entry.id).collect();
    entries.retain(|entry| match entry.stage {
        Stage::Leaving(_) => !renamed.contains(&entry.id),
        _ => entry.stage != Stage::Dropping,
    });
    entries.sort_by(|a, b| a.namespace.cmp(&b.namespace));
    entries
}

/// The collection that the entry is dropping. One that a rename replaces has stopped serving before any entry says so.
pub(crate) fn doomed_by(entry: &CollectionEntry) -> Option<CollectionId> {
    (entry.stage == Stage::Dropping).then_some(entry.id)
}

fn is_changing_name(entry: &CollectionEntry) -> bool {
    matches!(entry.stage, Stage::Dropping | Stage::Leaving(_) | Stage::Yielding { .. } | Stage::Arriving(_))
}
