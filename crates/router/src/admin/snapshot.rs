//! Reading the whole cluster at one time, for as long as a backup takes.
//!
//! Invariant: a router keeps nothing that a backup needs. Its reader carries each group's bookmark, and the groups
//! remember a hold for their whole `history` after they last heard of it. So any router can carry on for another.
//!
//! The catalog is read at the same time as the documents, and those are asked for by their collection's id. So nothing
//! that is done to a collection afterwards matters: not a rename, a new shard key, a move or a drop.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bson::{RawDocumentBuf, rawdoc};
use bytes::Bytes;
use waybill_catalog::{CollectionEntry, GroupEntry, Principals, Route, Stage, SystemCollection, View};
use waybill_document::{Code, trusted};
use waybill_protocol::{Document, GroupId, Read, ReadTime, Timestamp};

use super::AdminCommand;
use crate::access::without_vacancies;
use crate::ddl::{CollectionInfo, doomed_by};
use crate::error::{Cause, Result};
use crate::operation::{Scope, perform};
use crate::read::whole;
use crate::runtime::try_join_all;

/// A router goes on asking the groups to keep a time for this long after it was last told to.
const HOLD: Duration = Duration::from_secs(20);
/// Beside live traffic a group's pages are small, so one reply gathers many.
const REPLY_BYTES: usize = 1 << 20;
const REPLY_PAGES_MAX: usize = 64;
/// The search for a time fails once it has passed over this many for new or dropped collections, and has lasted this long.
const DOUBTS_MAX: u32 = 16;
const DOUBTING_MAX: Duration = Duration::from_secs(20);

/// What the catalog held.
#[derive(Debug, Default)]
pub struct SnapshotListing {
    pub collections: Vec<CollectionInfo>,
    /// Those that a `$out` was filling.
    pub temporary: Vec<CollectionInfo>,
    /// Those that are large have no definition here.
    pub views: Vec<(String, Option<View>)>,
    pub principals: Principals,
}

/// Some of one group's documents.
#[derive(Debug, Default)]
pub struct SnapshotPage {
    pub documents: Vec<Document>,
    /// Absent at the end.
    pub resume: Option<Bytes>,
}

/// One group's documents of a collection, at one time.
pub(super) struct GroupPart {
    pub(super) route: Arc<Route>,
    pub(super) group: GroupId,
    pub(super) time: Timestamp,
}

/// A collection's route at a time that has been read, which can therefore never change. Without it, each of a backup's replies
/// would take a read of the catalog.
#[derive(Clone)]
pub(super) struct PastRoute {
    time: Timestamp,
    route: Arc<Route>,
}

impl GroupPart {
    pub(super) fn owns(&self, document: &Document) -> bool {
        self.route.owner_of_stored(trusted(document)) == self.group
    }
}

impl AdminCommand<'_> {
    /// Keeps the versions of this operation's snapshot or, if it has none, of a time that covers every write so far.
    pub async fn hold_snapshot(&mut self) -> Result<Timestamp> {
        perform!(self.operation, async {
            let time = match self.snapshot_time() {
                Ok(time) => time,
                Err(_) => self.settled_time(rawdoc! { "stage": { "$ne": "dropped" } }).await?,
            };
            let (worker, pin) = (self.operation.worker.clone(), self.operation.worker.pins().pin(time));
            self.operation.worker.spawn(async move {
                worker.sleep(HOLD).await;
                drop(pin);
            });
            Ok(time)
        })
    }

    pub async fn list_snapshot(&mut self) -> Result<SnapshotListing> {
        perform!(self.operation, async {
            let (time, mut listing) = (self.snapshot_time()?, SnapshotListing::default());
            let entries = self.entries_at(time, rawdoc! {}).await?;
            let arriving = entries.iter().filter(|entry| matches!(entry.stage, Stage::Arriving(_)));
            let renamed: BTreeSet<_> = arriving.map(|entry| entry.id).collect();
            for entry in &entries {
                match entry.stage {
                    Stage::Leaving(_) if renamed.contains(&entry.id) => {}
                    Stage::Provisional if !self.operation.worker.had_documents(entry, time).await? => {}
                    Stage::Dropping | Stage::Dropped => {
                        listing.views.extend(entry.view_source().map(|_| (entry.namespace.clone(), entry.view())));
                    }
                    _ if entry.is_temporary => listing.temporary.push(CollectionInfo::of(entry)?),
                    _ => listing.collections.push(CollectionInfo::of(entry)?),
                }
            }
            Ok(SnapshotListing { principals: self.principals_at(time).await?, ..listing })
        })
    }

    /// As `list_snapshot`, with no collections or views.
    pub async fn list_users_in_snapshot(&mut self) -> Result<SnapshotListing> {
        perform!(self.operation, async {
            let principals = self.principals_at(self.snapshot_time()?).await?;
            Ok(SnapshotListing { principals, ..SnapshotListing::default() })
        })
    }

    async fn principals_at(&self, time: Timestamp) -> Result<Principals, Cause> {
        let users = without_vacancies(rawdoc! {});
        Principals::from_documents(&self.operation.worker.read_catalog_at(SystemCollection::Users, users, time).await?)
    }

    /// All of a collection that the listing has abridged.
    pub async fn describe_in_snapshot(&mut self, namespace: &str) -> Result<CollectionInfo> {
        perform!(self.operation, async { CollectionInfo::of(&self.entry_at(self.snapshot_time()?, namespace).await?) })
    }

    /// The names of those that then owned some of the collection.
    pub async fn groups_at(&mut self, time: Timestamp, namespace: &str) -> Result<Vec<String>> {
        perform!(self.operation, async {
            Ok(self.entry_at(time, namespace).await?.layout.groups().into_iter().map(GroupEntry::name_of).collect())
        })
    }

    pub async fn view_in_snapshot(&mut self, namespace: &str) -> Result<View> {
        perform!(self.operation, async {
            self.entry_at(self.snapshot_time()?, namespace).await?.view().ok_or_else(|| missing(namespace))
        })
    }

    /// The documents that the group then owned, of the collection that then had this name.
    pub async fn read_snapshot(&mut self, namespace: &str, group: &str, resume: Option<Bytes>) -> Result<SnapshotPage> {
        perform!(self.operation, async {
            let part = self.group_part(namespace, group).await?;
            let GroupPart { ref route, group, time } = part;
            let is_first = resume.is_none();
            let (mut gathered, mut bytes) = (SnapshotPage { documents: Vec::new(), resume }, 0);
            let (mut pages, mut pacer) = (0, self.operation.worker.pacer());
            while pages < REPLY_PAGES_MAX && bytes < REPLY_BYTES {
                let read =
                    Read { resume: gathered.resume.clone(), ..whole(route.reference(group), ReadTime::At(time)) };
                let page = self.operation.worker.read_stored(group, read).await?;
                let size: usize = page.documents.iter().map(Bytes::len).sum();
                // A page of very large documents waits for a reply of its own.
                if bytes > 0 && size > 8 * REPLY_BYTES {
                    break;
                }
                (pages, bytes, gathered.resume) = (pages + 1, bytes + size, page.resume);
                for document in page.documents {
                    pacer.pause_if_due().await;
                    gathered.documents.extend(Some(document).filter(|document| part.owns(document)));
                }
                if gathered.resume.is_none() {
                    break;
                }
            }
            self.check_part_was_whole(&part, is_first).await?;
            Ok(gathered)
        })
    }

    pub(super) async fn group_part(&self, namespace: &str, group: &str) -> Result<GroupPart, Cause> {
        let (time, group) = (self.snapshot_time()?, GroupEntry::id_of(group)?);
        if !self.operation.worker.find_groups(&[group]).await? {
            return Err(Cause::new(Code::ShardNotFound, "the cluster has no such group"));
        }
        let admin = self.worker();
        let kept = admin.local().past_route.borrow().clone();
        if let Some(kept) = kept.filter(|it| it.time == time && it.route.entry().namespace == namespace) {
            return Ok(GroupPart { route: kept.route, group, time });
        }
        let entry = self.entry_at(time, namespace).await?;
        if entry.stage == Stage::Dropped {
            return Err(missing(namespace));
        }
        let route = Arc::new(Route::new(entry)?);
        admin.local().past_route.replace(Some(PastRoute { time, route: route.clone() }));
        Ok(GroupPart { route, group, time })
    }

    /// Call it after reading. It fails if the group, or the catalog, has forgotten something of that time.
    pub(super) async fn check_part_was_whole(&self, part: &GroupPart, is_first: bool) -> Result<(), Cause> {
        let &GroupPart { ref route, group, time } = part;
        if self.operation.worker.may_be_successor_since(group, route.entry().id, time) {
            self.operation.worker.check_listed_at(group, time).await?;
        }
        let ddl = self.worker();
        if time < ddl.reconcile(GroupId::CATALOG).await?.max(ddl.reconcile(group).await?) {
            let message = "an operator has vouched for a disk since this snapshot was taken";
            return Err(Cause::new(Code::SnapshotUnavailable, message));
        }
        if is_first { ddl.check_had_its_ranges(group, route.entry(), time).await } else { Ok(()) }
    }

    /// A recent time at which the catalog was right about who owned every key. It lags for a moment whenever a donor
    /// gives ranges up, and a time that may have fallen in such a moment is passed over.
    ///
    /// So is one at which a provisional collection was empty and yet may have existed, since a listing goes by its documents.
    /// And one at which a collection was being dropped, unless its groups had been told before: a listing leaves it out, but
    /// they may have gone on serving it. All of this holds only for the entries that match `filter`.
    pub(super) async fn settled_time(&self, filter: RawDocumentBuf) -> Result<Timestamp, Cause> {
        let (mut doubts, mut told, deadline) = (0, BTreeSet::new(), self.operation.worker.now().instant + DOUBTING_MAX);
        'pick: loop {
            let time = self.latest_time().await?;
            let entries = self.entries_at(time, filter.clone()).await?;
            let is_untold = |entry: &&CollectionEntry| doomed_by(entry).is_some_and(|id| !told.contains(&id));
            let untold = Vec::from_iter(entries.iter().filter(is_untold));
            self.worker().tell_of_drops(untold.iter().copied()).await?;
            told = entries.iter().filter_map(doomed_by).collect();
            if self.worker().settle_empty_provisional(&entries, time).await? || !untold.is_empty() {
                doubts += 1;
                if doubts >= DOUBTS_MAX && self.operation.worker.now().instant >= deadline {
                    let message =
                        "found no moment at which no collection was being dropped, or made and emptied: try again";
                    return Err(Cause::new(Code::SnapshotUnavailable, message));
                }
                continue;
            }
            for entry in entries {
                let donor = match (&entry.stage, entry.moves.handing_over()) {
                    (Stage::Relocating(relocation), _) => relocation.donor,
                    (_, Some(current)) => current.donor,
                    _ => continue,
                };
                let entry = if entry.is_abridged { self.entry_at(time, &entry.namespace).await? } else { entry };
                // After this read, the donor can choose only a later time.
                self.operation.read_nothing(donor, ReadTime::At(time)).await?;
                let held = self.worker().holding(donor, entry.id).await?;
                // With no holding, it may have chosen and then dropped the collection.
                let is_current = match held {
                    Some(held) => held.collection.version <= entry.version,
                    None => self
                        .operation
                        .worker
                        .load_route(&entry.namespace)
                        .await?
                        .is_some_and(|now| *now.entry() == entry),
                };
                if !is_current {
                    self.worker().settle_turn(&entry, None).await?;
                    self.worker().load_finished(&entry.namespace).await?;
                    continue 'pick;
                }
            }
            return Ok(time);
        }
    }

    pub(super) async fn entries_at(
        &self,
        time: Timestamp,
        filter: RawDocumentBuf,
    ) -> Result<Vec<CollectionEntry>, Cause> {
        self.operation.worker.read_entries_at(Some(time), filter).await
    }

    /// It is never abridged.
    pub(super) async fn entry_at(&self, time: Timestamp, namespace: &str) -> Result<CollectionEntry, Cause> {
        let found = self
            .operation
            .worker
            .read_catalog_at(SystemCollection::Collections, rawdoc! { "_id": namespace }, time)
            .await?;
        CollectionEntry::from_document(trusted(found.first().ok_or_else(|| missing(namespace))?))
    }

    /// A commit's time is the latest of its groups' clocks, so the latest of all clocks covers every commit.
    pub(super) async fn latest_time(&self) -> Result<Timestamp, Cause> {
        let fresh = ReadTime::Fresh { floor: self.operation.worker.floor() };
        let groups = self.operation.worker.load_groups().await?;
        try_join_all(groups.iter().map(|group| self.operation.read_nothing(group.id, fresh))).await?;
        for group in groups.iter().map(|group| group.id).chain([GroupId::CATALOG]) {
            self.operation.worker.observe_time(self.worker().reconcile(group).await?);
        }
        Ok(self.operation.worker.tick())
    }

    pub(super) fn snapshot_time(&self) -> Result<Timestamp, Cause> {
        match self.operation.scope {
            Scope::Snapshot(Some(time)) => Ok(time),
            _ => Err(Cause::new(Code::InvalidOptions, "this needs read concern snapshot, with atClusterTime")),
        }
    }
}

fn missing(namespace: &str) -> Cause {
    Cause::new(Code::NamespaceNotFound, format!("{namespace} does not exist"))
}
