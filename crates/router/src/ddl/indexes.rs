//! Building and dropping indexes. Groups build by themselves; the router finds out whether all of them could.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bson::{RawArrayBuf, rawdoc};
use waybill_catalog::{CollectionEntry, IndexChoice, Route};
use waybill_document::{Code, IndexSpec, trusted};
use waybill_protocol::{Document, IndexId, VersionGate, Writer, request};

use super::global::Builder;
use super::{Chore, Ddl, DdlCommand, unfinished};
use crate::error::{Cause, Result, is_outage};
use crate::operation::perform_noted;
use crate::runtime::try_join_all;

/// Far more than a collection may have. An index that exists may be listed again, and each is compared with all.
const LISTED_MAX: usize = 1000;
const FOLLOWERS_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
pub struct IndexesCreated {
    pub created_collection: bool,
    pub indexes_before: usize,
    pub indexes_after: usize,
}

impl DdlCommand<'_> {
    /// Checks the specifications, creates the collection if need be, and returns when the indexes are built.
    pub async fn create_indexes(&mut self, namespace: &str, specs: Vec<Document>) -> Result<IndexesCreated> {
        if self.operation.transaction().is_some() {
            return perform_noted!(self.operation, async {
                self.worker().check_lifetimes(&specs)?;
                let specs = self.worker().new_indexes(&specs).await?;
                self.index_in_transaction(namespace, &specs).await
            });
        }
        self.change(namespace, async move |worker, namespace| {
            worker.check_lifetimes(&specs)?;
            let created = worker.create_indexes(namespace, &specs).await?;
            Builder { worker, namespace }.make_a_start().await;
            Ok(created)
        })
        .await
    }

    /// How many indexes there were before.
    pub async fn drop_indexes(&mut self, namespace: &str, which: IndexChoice) -> Result<usize> {
        self.change(namespace, async move |worker, namespace| {
            loop {
                let route = worker.load_existing(namespace).await?;
                let chosen = match worker.choose_droppable(route.entry(), &which).await {
                    Err(refusal) => return worker.tell_rules(route.entry()).await.and(Err(refusal)),
                    Ok(chosen) => chosen,
                };
                if worker.remove_indexes(route.entry(), &chosen).await? {
                    return Ok(route.entry().secondary_indexes().len() + 1);
                }
            }
        })
        .await
    }
}

impl Ddl {
    /// False if the entry must be loaded again first.
    pub(super) async fn remove_indexes(&self, entry: &CollectionEntry, ids: &[IndexId]) -> Result<bool, Cause> {
        if let Some(retiring) = entry.retire_generations_of(ids) {
            return self.store_entry(&retiring).await.map(|_| false);
        }
        let next = entry.without_indexes(ids);
        let is_stored = Builder { worker: self, namespace: &entry.namespace }.remove_retiring(entry, &next).await?;
        if is_stored {
            self.tell_rules(&next).await.map_err(unfinished)?;
        }
        Ok(is_stored)
    }

    /// As `load_existing`, once what was begun earlier has ended: a build of this index, which could fail after the change had
    /// been acknowledged, and a sharding, which the change could rule out after that had made its own index.
    pub(super) async fn load_to_change_index(
        &self,
        namespace: &str,
        choice: &IndexChoice,
    ) -> Result<Arc<Route>, Cause> {
        loop {
            let route = self.load_existing(namespace).await?;
            let entry = route.entry();
            let index = entry.find_index(choice)?;
            let own = [index.map(|it| it.id), index.and_then(|it| Some(it.successor.as_ref()?.id))];
            if let Some(coming) = &entry.coming_shard_key {
                Box::pin(self.resume_sharding(entry, coming)).await?;
            } else if let Some(build) =
                entry.builds().iter().find(|build| build.iter().any(|&id| own.contains(&Some(id))))
            {
                self.finish_build(entry, build).await?.ok();
            } else {
                return Ok(route);
            }
        }
    }

    /// Whether a client's change would leave the shard key without its index. A tool's source had one: a restore replaces the index that
    /// sharding has made by the backup's own, and a standby may still be building the replacement.
    pub(super) fn strands_shard_key(&self, entry: &CollectionEntry, next: &CollectionEntry) -> Result<bool, Cause> {
        Ok(!self.is_tool() && entry.loses_key_index(next)?)
    }

    async fn choose_droppable(&self, entry: &CollectionEntry, which: &IndexChoice) -> Result<Vec<IndexId>, Cause> {
        let chosen = entry.choose_indexes(which)?;
        if self.strands_shard_key(entry, &entry.without_indexes(&chosen))? && !self.are_broken(entry, &chosen).await? {
            let message = "Cannot drop the only compatible index for this collection's shard key";
            return Err(Cause::new(Code::CannotDropShardKeyIndex, message));
        }
        Ok(chosen)
    }

    /// In case the router that began them has died.
    pub(crate) fn resume_index_builds(&self, entry: &CollectionEntry) {
        let builds = entry.builds();
        if !builds.is_empty() {
            let entry = entry.clone();
            self.start_chore(Chore::BuildIndexes(entry.id), async move |worker| {
                let Some(entry) = worker.whole(&entry).await? else { return Ok(()) };
                for build in builds {
                    worker.finish_build(&entry, &build).await?.ok();
                }
                Ok(())
            });
        }
    }

    /// Only a tool may ask for one that means nothing, since a restore brings back the spares that its backup has.
    pub(super) fn check_lifetimes(&self, specs: &[Document]) -> Result<(), Cause> {
        specs.iter().filter(|_| !self.is_tool()).try_for_each(|spec| IndexSpec::check_may_expire(trusted(spec)))
    }

    /// Each with the latest keys that every member can make.
    async fn new_indexes(&self, specs: &[Document]) -> Result<Vec<IndexSpec>, Cause> {
        let (specs, is_open) = (parse_all(specs)?, self.is_open(VersionGate::RENEWED_INDEXES).await?);
        specs.into_iter().map(|spec| spec.with_latest_keys(is_open)).collect()
    }

    pub(super) async fn create_indexes(&self, namespace: &str, specs: &[Document]) -> Result<IndexesCreated, Cause> {
        let specs = self.new_indexes(specs).await?;
        let (mut created_collection, mut has_given_way) = (false, false);
        loop {
            let (route, created) = self.create_with(namespace, &|new| new.begin_indexes(&specs).map(|_| new)).await?;
            created_collection |= created;
            if let Some(coming) = &route.entry().coming_shard_key
                && specs.iter().any(IndexSpec::refuses_duplicates)
            {
                Box::pin(self.resume_sharding(route.entry(), coming)).await?;
            } else if !has_given_way
                && !route.entry().moves.running.is_empty()
                && route.entry().begin_indexes(&specs)?.0.is_some()
            {
                Box::pin(self.give_way_to_moves(route.entry())).await?;
                has_given_way = true;
            } else if let Some(added) = self.add_indexes(route.entry(), &specs).await? {
                let indexes_before = route.entry().secondary_indexes().len() + 1;
                return Ok(IndexesCreated {
                    created_collection,
                    indexes_before,
                    indexes_after: indexes_before + added,
                });
            }
        }
    }

    /// Builds those that the entry lacks, and says how many those were. `None` if it must be loaded again first.
    pub(super) async fn add_indexes(
        &self,
        entry: &CollectionEntry,
        specs: &[IndexSpec],
    ) -> Result<Option<usize>, Cause> {
        let (next, wanted) = entry.begin_indexes(specs)?;
        let is_wanted = |index| wanted.contains(index);
        // Another command's build could fail after this one had succeeded, so it ends first.
        if let Some(other) = entry.builds().iter().find(|build| build.iter().any(is_wanted)) {
            return match self.finish_or_leave_build(entry, other).await? {
                Some(Err(cause)) if other.iter().all(is_wanted) => Err(cause),
                None if wanted.iter().all(|index| other.contains(index)) => Ok(Some(0)),
                _ => Ok(None),
            };
        }
        let Some(next) = next else { return self.tell_rules(entry).await.map(|()| Some(0)) };
        let _admitted = self.admit_growth(entry, &next).await?;
        if !self.store_entry(&next).await? {
            return Ok(None);
        }
        let build = next.builds().pop().unwrap_or_default();
        self.see_build_through(&next, &build).await.map(|()| Some(build.len()))
    }

    /// A standby's follower would fall behind by the whole build, so it keeps track of that itself. It waits for a unique index, whose
    /// build its batches could spoil.
    fn may_leave_building(&self, entry: &CollectionEntry, build: &[IndexId]) -> Result<bool, Cause> {
        let mut may = matches!(self.writer(), Some(Writer::Follower(_)));
        for index in entry.secondary_indexes().iter().filter(|index| build.contains(&index.id)) {
            may = may && !index.parsed()?.refuses_duplicates();
        }
        Ok(may)
    }

    /// As `finish_build`, or nothing if it has been left to go on by itself.
    async fn finish_or_leave_build(
        &self,
        entry: &CollectionEntry,
        build: &[IndexId],
    ) -> Result<Option<Result<(), Cause>>, Cause> {
        let built = pin!(self.finish_build(entry, build));
        if !self.may_leave_building(entry, build)? {
            return built.await.map(Some);
        }
        let outcome = self.until(self.now().instant + FOLLOWERS_PATIENCE, built).await;
        if outcome.is_none() {
            self.resume_index_builds(entry);
        }
        outcome.transpose()
    }

    /// The answer for a command whose build this entry has begun.
    pub(super) async fn see_build_through(&self, entry: &CollectionEntry, build: &[IndexId]) -> Result<(), Cause> {
        let outcome = self.finish_or_leave_build(entry, build).await.map_err(unfinished)?.unwrap_or(Ok(()));
        let is_aborted = outcome.as_ref().is_err_and(|cause| cause.code == Code::IndexBuildAborted);
        if is_aborted && self.may_have_heir(entry, build).await.map_err(unfinished)? {
            let message = "its collection has been replaced, perhaps by one that has inherited its indexes";
            return Err(unfinished(Cause::new(Code::IndexBuildAborted, message)));
        }
        outcome
    }

    /// Whether `$out` has replaced the collection, under whatever name, by one that has the whole build. Another router
    /// may have finished it first. An index is known by its name, since `collMod` may have changed the rest.
    async fn may_have_heir(&self, entry: &CollectionEntry, build: &[IndexId]) -> Result<bool, Cause> {
        let specs: Vec<_> = build.iter().filter_map(|&id| entry.spec_of(entry.subject_of(id))).collect();
        let names: RawArrayBuf = specs.iter().filter_map(|spec| trusted(spec).get_str("name").ok()).collect();
        let heirs = rawdoc! {
            "ancestor": i64::from(entry.ancestor.0),
            "id": { "$gt": i64::from(entry.id.0) },
            "indexes.spec.name": { "$all": names },
        };
        Ok(!self.read_entries(None, heirs).await?.is_empty())
    }

    /// Marks a build's indexes built, or removes them all, and says which was done, by whatever router. An outer error
    /// leaves the build for later.
    pub(super) async fn finish_build(
        &self,
        entry: &CollectionEntry,
        build: &[IndexId],
    ) -> Result<Result<(), Cause>, Cause> {
        self.install_everywhere(entry).await?;
        let groups = entry.layout.groups();
        let built =
            |&index| self.call_each(&groups, move |_| request::AwaitIndex { collection: entry.id, index }).all();
        let mut failure = match try_join_all(build.iter().map(built)).await {
            Err(cause) if is_outage(cause.code) => return Err(cause),
            Err(cause) => Some(cause),
            Ok(_) => Box::pin(self.find_duplicate_across_groups(entry, build)).await?,
        };
        while let Some(route) = self.load_same(entry).await? {
            let mut now = route.entry().clone();
            if now.builds().iter().any(|unfinished| unfinished == build) {
                now = if failure.is_none() { now.finish_indexes(build) } else { now.without_indexes(build) };
                if let Some(duplicate) = failure.as_ref().filter(|cause| cause.code == Code::DuplicateKey)
                    && self.is_open(VersionGate::REFUSED_BUILDS).await?
                {
                    now.note_refused_build(build[0], duplicate);
                }
                if !self.store_entry(&now).await? {
                    continue;
                } else if failure.is_none() {
                    self.share(&now);
                }
            }
            if build.iter().any(|&index| now.spec_of(index).is_some()) {
                return Ok(Ok(()));
            }
            // Until a group hears of the removal, it goes on enforcing a unique index.
            self.tell_rules(&now).await?;
            if let Some(subject) = now.indexes.iter().find(|index| index.id == entry.subject_of(build[0]))
                && subject.parsed()?.is_unique()
            {
                return Ok(Ok(()));
            }
            let refused = now.refused_build.filter(|(index, _)| *index == build[0]).map(|(_, duplicate)| duplicate);
            failure = failure.filter(|cause| cause.code != Code::IndexNotFound).or(refused);
            break;
        }
        let message = "the index build was aborted: it failed, or the index or its collection was dropped";
        let failure = failure.filter(|cause| cause.code != Code::IndexNotFound);
        Ok(Err(failure.unwrap_or_else(|| Cause::new(Code::IndexBuildAborted, message))))
    }
}

fn parse_all(specs: &[Document]) -> Result<Vec<IndexSpec>, Cause> {
    if specs.len() > LISTED_MAX {
        return Err(Cause::new(Code::CannotCreateIndex, format!("one command may list {LISTED_MAX} indexes")));
    }
    let meter = waybill_document::WorkMeter::start();
    specs.iter().map(|spec| meter.check().and_then(|()| IndexSpec::parse(trusted(spec)))).collect()
}
