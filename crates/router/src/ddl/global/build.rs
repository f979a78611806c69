//! Beginning, filling and removing generations. Any router may take any step, and take it again.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bson::raw::CStr;
use bson::{RawDocumentBuf, cstr, rawdoc};
use waybill_catalog::{Circumstances, CollectionEntry, GlobalRoute, Phase, Route};
use waybill_document::{Code, KeyPattern, KeyRange, field, trusted};
use waybill_protocol::{Document, GlobalIndex, GroupId, IndexId, Lookup, Query, ReadTime, Rule, Timestamp, Yield};

use crate::ddl::Ddl;
use crate::error::{Cause, Fault};
use crate::operation::Scope;
use crate::read::{Scan, ScanPlan, shared};

const POSTINGS_AT_ONCE: usize = 2048;
/// A leaving index shard's entries all go to a few groups, so each page of them takes at least this long.
const INHERITED_PAGE_TIME: Duration = Duration::from_millis(60);
/// How long a command spends on a collection's global indexes, before it leaves them to the index manager.
const COMMAND_TIME_MAX: Duration = Duration::from_secs(2);

/// Brings one collection's generations to what they should be.
pub(crate) struct Builder<'a> {
    pub(crate) worker: &'a Ddl,
    pub(crate) namespace: &'a str,
}

impl Builder<'_> {
    /// For a command that has changed an index. The index serves queries meanwhile, so nothing here fails the command.
    pub(crate) async fn make_a_start(&self) {
        let work = pin!(async {
            for filling in self.review(&[]).await? {
                self.fill(&filling).await?;
            }
            Ok::<_, Cause>(())
        });
        self.worker.until(self.worker.now().instant + COMMAND_TIME_MAX, work).await;
    }

    /// Takes every step but filling, and returns the generations that need that.
    pub(crate) async fn review(&self, worn: &[IndexId]) -> Result<Vec<GlobalIndex>, Cause> {
        let worker = self.worker;
        let (staying, groups_min) = (worker.active_groups().await?, worker.tuning().global_indexes_from_groups);
        while let Some(route) = worker.load_ready(self.namespace).await? {
            let entry = route.entry();
            if let Some(next) = entry.review_generations(Circumstances { staying: &staying, groups_min, worn })? {
                worker.store_entry(&next).await?;
            } else if entry.retiring_index_shards().is_empty() {
                let filling = entry.generations.iter().filter(|generation| generation.phase == Phase::Filling);
                return Ok(filling.map(|generation| generation.definition.clone()).collect());
            } else {
                self.remove_retiring(entry, &entry.without_retiring_generations()).await?;
            }
        }
        Ok(Vec::new())
    }

    /// Stores `next`, which lacks some of the generations that are retiring in `entry`. Whether it was stored.
    pub(crate) async fn remove_retiring(&self, entry: &CollectionEntry, next: &CollectionEntry) -> Result<bool, Cause> {
        let (worker, index_shards) = (self.worker, entry.retiring_index_shards());
        if Rule::RetireBeforeRemoval.holds() {
            worker.call_each(&index_shards, |_| entry.install()).all().await?;
        }
        let is_stored = worker.store_entry(next).await?;
        if is_stored {
            self.announce(next, &entry.holders());
        }
        Ok(is_stored)
    }

    /// Posts the entries of the documents that predate a generation, and makes it ready.
    pub(super) async fn fill(&self, generation: &GlobalIndex) -> Result<(), Cause> {
        let worker = self.worker;
        let (collection, (time, entries_per_document)) = loop {
            let Some(route) = worker.load_ready(self.namespace).await? else { return Ok(()) };
            let Some(filling) = find(&route, generation).filter(|it| it.phase == Phase::Filling) else { return Ok(()) };
            worker.install_everywhere(route.entry()).await?;
            if let Some(time) = self.copy_predecessor(&route, generation).await? {
                let earlier = route.entry().generations_of(generation.index).map(|it| it.entries_per_document);
                break (route.entry().id, (time, earlier.max().unwrap_or(1)));
            }
            if let Some(filled) = Fault::unless_moved(self.post_all(&route, filling).await)? {
                break (route.entry().id, filled);
            }
        };
        while let Some(route) = worker.load_ready(self.namespace).await?.filter(|it| it.entry().id == collection)
            && let Some(next) = route.entry().publish_generation(generation, time, entries_per_document)
        {
            if worker.store_entry(&next).await? {
                tracing::info!(
                    namespace = self.namespace,
                    generation = generation.generation.0,
                    "a global index is ready"
                );
                self.announce(&next, &next.holders());
            }
        }
        self.review(&[]).await.map(drop)
    }

    /// Returns the time that it read at, and `Generation::entries_per_document`. Every group demands postings by now, and a fresh read waits for what was
    /// prepared before, so any key gained later than that time has been posted by its writer.
    ///
    /// That held for any earlier fill too, so this one goes on from the `_id` that it reached.
    async fn post_all(&self, route: &Arc<Route>, global: &GlobalRoute) -> Result<(Timestamp, u32), Fault> {
        let shard_key = route.shard_key().ok_or(Fault::Moved)?;
        let generation = route.entry().generations.iter().find(|it| it.definition == global.definition);
        let filled_to = generation.and_then(|it| it.filled_to.as_ref());
        let rest = Query {
            filter: shared(RawDocumentBuf::new()),
            sort: Some(shared(rawdoc! { "_id": 1 })),
            hint: filled_to.map(|id| shared(rawdoc! { "hint": { "_id": 1 }, "min": trusted(id).to_owned() })),
        };
        let mut operation = self.worker.operation(Scope::Plain);
        let plan = ScanPlan::whole(rest, needed_fields(global, shard_key)?);
        let mut scan = Scan::open(&mut operation, route.clone(), plan).await?;
        let (mut pacer, step) = (self.worker.pacer(), self.worker.config().documents_per_fill_step);
        let (mut postings, mut read, mut entries) = (Vec::new(), 0, 0);
        while Rule::FillBeforeReady.holds()
            && let Some((_, document)) = scan.next(&operation).await?
        {
            let own = global.definition.postings(&global.spec, shard_key, trusted(&document))?;
            entries += own.iter().filter(|posting| posting.entry.is_some()).count() as u64;
            postings.extend(own);
            read += 1;
            if postings.len() >= POSTINGS_AT_ONCE || read % step == 0 {
                operation.poster.post(&operation, route, std::mem::take(&mut postings)).await?;
                let latest = self.route_while_filling(route, &global.definition).await?;
                // If another change to the entry comes first, the next step will record more.
                if read % step == 0
                    && let Some(next) = latest.entry().with_fill_progress(&global.definition, id_of(&document))
                {
                    self.worker.store_entry(&next).await?;
                }
            }
            if pacer.is_due() {
                pacer.pause().await;
            }
        }
        operation.poster.post(&operation, route, postings).await?;
        Ok((operation.read_time, entries.div_ceil((read as u64).max(1)).clamp(1, u32::MAX.into()) as u32))
    }

    /// A generation that only changes the index shards need not read the documents: whatever was written without posting to it
    /// had been posted to the ready one. Returns the time that both serve from, or `None` if there is none to copy.
    async fn copy_predecessor(&self, route: &Arc<Route>, target: &GlobalIndex) -> Result<Option<Timestamp>, Cause> {
        let predecessor = route.global_indexes().iter().find_map(|it| match it.phase {
            // With the same index shards, the point is to leave its stale entries behind.
            Phase::Ready(from)
                if it.definition.index == target.index && it.definition.index_shards != target.index_shards =>
            {
                Some((&it.definition, from))
            }
            _ => None,
        });
        let Some((source, from)) = predecessor else { return Ok(None) };
        let operation = self.worker.operation(Scope::Plain);
        let shares_rows = source.stored_as == target.stored_as;
        let places = source.index_shards.iter().enumerate();
        let changed = places.filter(|&(place, index_shard)| {
            !shares_rows || target.index_shards.get(place) != Some(index_shard) && Rule::CopyLeavingIndexShard.holds()
        });
        for index_shard in changed.map(|(_, &index_shard)| index_shard).collect::<BTreeSet<_>>() {
            let mut unread = Some(KeyRange::full()).filter(|_| Rule::FillBeforeReady.holds());
            while let Some(keys) = unread.clone() {
                let due = self.worker.now().instant + INHERITED_PAGE_TIME;
                let route = self.route_while_filling(route, target).await?;
                if find(&route, source).is_none_or(|it| it.phase != Phase::Ready(from)) {
                    return Ok(None);
                }
                let lookup = Lookup {
                    collection: route.reference(index_shard),
                    generation: source.generation,
                    ranges: vec![keys],
                    reverse: false,
                    entries_max: POSTINGS_AT_ONCE as u32,
                    time: ReadTime::Fresh { floor: self.worker.floor() },
                    spares: 0,
                };
                let page = match Fault::unless_moved(operation.ask_index_shard(&route, index_shard, lookup).await)? {
                    Some(Some(page)) => page,
                    // Only the documents say which index shards an irregular one concerns, or what a lost index shard had.
                    Some(None) => return Ok(None),
                    None => continue,
                };
                let rest = page.next.and(page.entries.last()).map(|last| KeyRange {
                    start: KeyRange::prefixed([&last.key[..], &last.shard_key].concat()).end,
                    ..KeyRange::full()
                });
                let postings = page.entries.into_iter().map(|entry| target.posting_of(entry)).collect();
                if Fault::unless_moved(operation.poster.post(&operation, &route, postings).await)?.is_some() {
                    unread = rest;
                }
                if shares_rows && unread.is_some() {
                    self.worker.until(due, pin!(std::future::pending::<()>())).await;
                }
            }
        }
        Ok(Some(from))
    }

    /// The collection's latest route. Fails if the generation has been retired, or another router has filled it.
    async fn route_while_filling(&self, first: &Route, generation: &GlobalIndex) -> Result<Arc<Route>, Cause> {
        let route = self.worker.load_ready(self.namespace).await?.filter(|route| {
            route.entry().id == first.entry().id && find(route, generation).is_some_and(|it| it.phase == Phase::Filling)
        });
        route.ok_or_else(|| Cause::new(Code::IndexBuildAborted, "the global index is no longer being filled"))
    }

    /// Routers learn of a change when a group turns their route away.
    fn announce(&self, entry: &CollectionEntry, groups: &[GroupId]) {
        self.worker.call_each(groups, |_| entry.install()).detach();
    }
}

fn find<'r>(route: &'r Route, generation: &GlobalIndex) -> Option<&'r GlobalRoute> {
    route.global_indexes().iter().find(|it| it.definition == *generation)
}

fn id_of(document: &Document) -> Document {
    shared(field(trusted(document), "_id").map(|id| (cstr!("_id"), id)).into_iter().collect())
}

fn needed_fields(global: &GlobalRoute, shard_key: &KeyPattern) -> Result<Yield, Cause> {
    if global.spec.partial_filter().is_some() {
        return Ok(Yield::Documents);
    }
    let paths = global.spec.pattern().paths().chain(shard_key.paths());
    let roots: BTreeSet<_> = paths.filter_map(|path| path.split('.').next()).collect();
    let mut projection = RawDocumentBuf::new();
    for root in roots {
        projection.append(<&CStr>::try_from(root)?, 1);
    }
    Ok(Yield::Projected(shared(projection)))
}
