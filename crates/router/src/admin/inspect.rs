//! Looking at a query or a collection group by group: `explain`, sizes, and `validate`.

use std::sync::Arc;

use bson::{RawDocumentBuf, rawdoc};
use waybill_catalog::{GroupEntry, Route};
use waybill_document::{Cap, Code, Digest, Filter, FilterCache, IndexSpec, Needs, Sort, Validator, trusted};
use waybill_protocol::{
    CollectionId, Document, Footprint, GroupId, IndexId, Query, Read, ReadTime, Tally, Timestamp, Yield, request,
};

use super::AdminCommand;
use crate::ddl::{CollectionInfo, DdlCommand};
use crate::error::{Cause, Fault, Result, unexpected_reply};
use crate::operation::{Scope, perform};
use crate::read::{Scan, ScanPlan};
use crate::runtime::try_join_all;

/// How one group ran a query.
#[derive(Clone, Debug, Default)]
pub struct GroupPlan {
    pub group: String,
    /// The global index that pointed to this group, if one did.
    pub global_index: Option<String>,
    /// The tree of stages, as `explain` shows it.
    pub stages: RawDocumentBuf,
    pub keys_examined: u64,
    pub examined: u64,
    pub matched: u64,
    pub bytes_matched: u64,
}

/// What a collection takes in one group's store, with the versions that are still kept.
#[derive(Clone, Debug, Default)]
pub struct GroupSize {
    pub group: String,
    pub documents: u64,
    /// By name. The index on `_id` is the order of the documents themselves, and takes nothing.
    pub indexes: Vec<(String, u64)>,
    /// How many requests each of those has served since the group's last election.
    pub uses: Vec<u64>,
    pub counted_since: Timestamp,
    pub tally: Tally,
}

#[derive(Clone, Debug, Default)]
pub struct Validation {
    pub documents: u64,
    /// Those that break the collection's validator.
    pub noncompliant: u64,
    /// How many keys the documents have in each index.
    pub keys: Vec<(String, u64)>,
    pub errors: Vec<String>,
    pub warnings: Vec<String>,
}

impl AdminCommand<'_> {
    /// Runs the query in each group that it would go to, as far as `limit` would take it there. Unless `to_the_end`,
    /// each group only starts it, which is enough to learn its plan.
    pub async fn explain(
        &mut self,
        namespace: &str,
        query: Query,
        needs: &Needs,
        limit: Option<u64>,
        to_the_end: bool,
    ) -> Result<Vec<GroupPlan>> {
        perform!(self.operation, async {
            let query = query.measured(None)?.map_or(query.clone(), |(query, _)| query);
            let mut may_repeat = true;
            while let Some(route) = self.operation.route(namespace, false).await? {
                let Some(query) = self.operation.bind(&route, query.clone(), false).await? else { continue };
                let plans = self.explain_by(&route, &query, needs, limit, to_the_end).await;
                let Some(plans) = Fault::unless_moved(plans)? else { continue };
                // If the groups have corrected the route, the next query will not run as this one did.
                let was_stale =
                    self.operation.route(namespace, false).await?.is_some_and(|now| !Arc::ptr_eq(&now, &route));
                if !(was_stale && std::mem::take(&mut may_repeat)) {
                    return Ok(plans);
                }
            }
            Filter::parse(trusted(&query.filter))?;
            query.sort.as_ref().map(|sort| Sort::parse(trusted(sort))).transpose()?;
            Ok(Vec::new())
        })
    }

    /// Quick whatever the collection's size: these are the stores' own estimates.
    pub async fn measure(&mut self, collection: &CollectionInfo) -> Result<Vec<GroupSize>> {
        let groups = collection.groups.iter();
        perform!(self.operation, try_join_all(groups.map(|&group| self.measure_in(collection, group))))
    }

    /// As `measure`, with each group's latest tally, which has every acknowledged write. `figures` gives those of one time.
    pub async fn tally(&mut self, collection: &CollectionInfo) -> Result<Vec<GroupSize>> {
        perform!(self.operation, async {
            Ok(self.tally_by_name(collection).await?.map_or(Vec::new(), |(_, sizes)| sizes))
        })
    }

    /// Of whichever collection has that one's name now.
    pub(super) async fn tally_by_name(
        &mut self,
        collection: &CollectionInfo,
    ) -> Result<Option<(CollectionId, Vec<GroupSize>)>, Cause> {
        loop {
            let route = match self.operation.route(&collection.namespace, false).await {
                Ok(Some(route)) => route,
                Err(cause) if cause.code != Code::CommandNotSupportedOnView => return Err(cause),
                _ => return Ok(None),
            };
            let sizes = try_join_all(route.groups().iter().map(|&group| self.tally_in(collection, &route, group)));
            if let Some(sizes) = Fault::unless_moved(sizes.await)? {
                return Ok(Some((route.entry().id, sizes)));
            }
        }
    }

    /// Reads every document and every index at one snapshot, and checks them against each other. `None` if there is
    /// no such collection.
    pub async fn validate(&mut self, namespace: &str, tries_validator: bool) -> Result<Option<Validation>> {
        perform!(self.operation, async {
            while let Some(route) = self.worker().load_ready(namespace).await? {
                let mut reader = self.operation.worker.operation(Scope::Plain);
                let found = AdminCommand::of(&mut reader).check_all(route, tries_validator).await;
                if let Some(found) = Fault::unless_moved(found)? {
                    return Ok(Some(found));
                }
            }
            Ok(None)
        })
    }

    /// Of every document, at one snapshot. `None` if there is no such collection.
    pub async fn digest(&mut self, namespace: &str) -> Result<Option<Digest>> {
        perform!(self.operation, async {
            while let Some(route) = self.worker().load_ready(namespace).await? {
                let mut reader = self.operation.worker.operation(Scope::Plain);
                if let Some(found) = Fault::unless_moved(AdminCommand::of(&mut reader).digest_all(route).await)? {
                    return Ok(Some(found));
                }
            }
            Ok(None)
        })
    }

    async fn digest_all(&mut self, route: Arc<Route>) -> Result<Digest, Fault> {
        let everything = Query { filter: Cap::stored_from(None).into_bytes().into(), sort: None, hint: None };
        let mut scan = Scan::open(self.operation, route, ScanPlan::whole(everything, Yield::Documents)).await?;
        let _pin = self.operation.worker.pins().pin(self.operation.read_time);
        let (mut digest, mut pacer) = (Digest::default(), self.operation.worker.pacer());
        while let Some((_, document)) = scan.next(self.operation).await? {
            digest.add(trusted(&document));
            if pacer.is_due() {
                Box::pin(pacer.pause()).await;
            }
        }
        Ok(digest)
    }

    async fn explain_by(
        &mut self,
        route: &Arc<Route>,
        query: &Query,
        needs: &Needs,
        limit: Option<u64>,
        to_the_end: bool,
    ) -> Result<Vec<GroupPlan>, Fault> {
        let mut narrowed = None;
        if !route.global_indexes().is_empty() {
            // As a snapshot, so that a location hint does not hide the index.
            let plan = ScanPlan { query: query.clone(), yields: Yield::Documents, limit, first_page: 1 };
            let scan =
                Scan::open(&mut self.operation.worker.operation(Scope::Snapshot(None)), route.clone(), plan).await?;
            narrowed = Some(scan).filter(|scan| scan.narrowed_by.is_some());
        }
        let (groups, query) = match &narrowed {
            Some(scan) => scan.parts(),
            None => (route.targets(trusted(&query.filter))?, query),
        };
        let explain = |&group| self.explain_in(route, group, query, needs, limit, to_the_end);
        let plans = try_join_all(groups.iter().map(explain)).await?;
        let global_index = narrowed.and_then(|scan| scan.narrowed_by);
        Ok(plans.into_iter().map(|plan| GroupPlan { global_index: global_index.clone(), ..plan }).collect())
    }

    async fn explain_in(
        &self,
        route: &Arc<Route>,
        group: GroupId,
        query: &Query,
        needs: &Needs,
        limit: Option<u64>,
        to_the_end: bool,
    ) -> Result<GroupPlan, Fault> {
        let mut read = Read {
            yields: Yield::Plan(needs.clone().into()),
            limit,
            page_documents_max: if to_the_end { u32::MAX } else { 1 },
            ..Read::new(route.reference(group), query.clone(), ReadTime::Fresh { floor: self.operation.worker.floor() })
        };
        let (mut plan, mut pin) = (GroupPlan { group: GroupEntry::name_of(group), ..GroupPlan::default() }, None);
        loop {
            let page = self.operation.ask_read(route, group, read.clone()).await?;
            plan.add(page.documents.first().ok_or_else(unexpected_reply)?)?;
            plan.examined += u64::from(page.examined);
            plan.matched += page.matched;
            if page.resume.is_none() || !to_the_end {
                return Ok(plan);
            }
            pin.get_or_insert_with(|| self.operation.worker.pins().pin(page.time));
            let limit = read.limit.map(|limit| limit.saturating_sub(if page.ordered { page.matched } else { 0 }));
            read = Read { time: ReadTime::At(page.time), limit, resume: page.resume, ..read };
        }
    }

    pub(super) async fn measure_in(&self, collection: &CollectionInfo, group: GroupId) -> Result<GroupSize, Cause> {
        self.operation.worker.find_groups(&[group]).await?;
        Ok(GroupSize::of(
            collection,
            group,
            self.operation.worker.call(group, request::Measure(collection.id), None).await?,
        ))
    }

    async fn tally_in(
        &self,
        collection: &CollectionInfo,
        route: &Arc<Route>,
        group: GroupId,
    ) -> Result<GroupSize, Fault> {
        let (_, footprint) = self.operation.ask(route, group, request::TallyNow(route.reference(group))).await?;
        Ok(GroupSize::of(collection, group, footprint))
    }

    async fn check_all(&mut self, route: Arc<Route>, tries_validator: bool) -> Result<Validation, Fault> {
        let built = route.entry().indexes.iter().filter(|index| !index.building);
        let specs = built.map(|index| index.parsed()).collect::<Result<Vec<_>, _>>()?;
        let validator = Validator::stored(&route.entry().options, &FilterCache::default())?.filter(|_| tries_validator);
        let everything = Query { filter: Cap::stored_from(None).into_bytes().into(), sort: None, hint: None };
        let mut scan =
            Scan::open(self.operation, route.clone(), ScanPlan::whole(everything.clone(), Yield::Documents)).await?;
        let _pin = self.operation.worker.pins().pin(self.operation.read_time);

        let validator = validator.as_ref().map(|validator| validator.at(self.operation.time())).transpose()?;
        let mut found = Validation::default();
        // For each index, the documents that it should hold, and their keys.
        let mut expected = vec![(0, 0); specs.len()];
        let mut keyless = 0;
        let mut pacer = self.operation.worker.pacer();
        while let Some((_, document)) = scan.next(self.operation).await? {
            let document = trusted(&document);
            found.documents += 1;
            keyless += u64::from(route.shard_key().is_some_and(|key| key.shard_key(document).is_err()));
            if pacer.is_due() {
                Box::pin(pacer.pause()).await;
            }
            if let Some(validator) = &validator {
                let shown = route.binding().is_capped().then(|| Cap::with_position(document, None));
                found.noncompliant += u64::from(!validator.accepts(shown.as_deref().unwrap_or(document))?);
            }
            for (spec, (documents, keys)) in specs.iter().zip(&mut expected) {
                if pacer.is_due() {
                    Box::pin(pacer.pause()).await;
                }
                let listed = spec.keys(document)?.keys.len() as u64;
                (*documents, *keys) = (*documents + listed.min(1), *keys + listed);
            }
        }

        if keyless > 0 {
            found.errors.push(format!("documents with an array in their shard key: {keyless}"));
        }
        found.keys.push((IndexSpec::primary().name().to_owned(), found.documents));
        // Only a disk that was vouched for can have brought such a key back. Its value is not shown, since the user may not read it.
        for index in route.spanning_indexes().iter().filter(|index| specs.contains(&index.spec)) {
            let mut reader = self.operation.worker.operation(Scope::Plain);
            if DdlCommand::of(&mut reader).compare_keys(&route, index.id).await?.is_some() {
                found.errors.push(format!("the unique index {} has duplicates", index.spec.name()));
            }
        }
        self.operation.scope = Scope::Snapshot(Some(self.operation.read_time));
        for (spec, (documents, keys)) in specs.iter().zip(expected) {
            let name = spec.name();
            found.keys.extend(
                (!spec.is_collated_id() && ![Cap::INDEX, waybill_catalog::TimeSeries::INDEX].contains(&name))
                    .then(|| (name.to_owned(), keys)),
            );
            // A scan gives a document only at the entry for its first key, so it counts those that are not missing.
            let query = Query { hint: Some(rawdoc! { "hint": name }.into_bytes().into()), ..everything.clone() };
            match self.operation.count_by(Yield::Count, &route.entry().namespace, query, 0, None).await {
                Ok(count) if count == documents => {}
                Ok(count) => found.errors.push(format!("the index {name} holds {count} documents of {documents}")),
                Err(error) if error.cause.code == Code::BadValue => {
                    found.warnings.push(format!("the index {name} is hidden or gone, and was not checked"));
                }
                Err(error) => return Err(error.cause.into()),
            }
        }
        Ok(found)
    }
}

impl GroupSize {
    pub(crate) fn of(collection: &CollectionInfo, group: GroupId, footprint: Footprint) -> Self {
        let each_index = |figures: &[(IndexId, u64)]| {
            let of = |id| figures.iter().find(|(index, _)| index == id).map_or(0, |(_, figure)| *figure);
            collection.index_ids.iter().map(of).collect::<Vec<_>>()
        };
        let names = collection.indexes.iter().map(|spec| trusted(spec).get_str("name").unwrap_or_default().to_owned());
        Self {
            group: GroupEntry::name_of(group),
            documents: footprint.documents,
            indexes: names.zip(each_index(&footprint.indexes)).collect(),
            uses: each_index(&footprint.uses),
            counted_since: footprint.counted_since,
            tally: footprint.tally,
        }
    }
}

impl GroupPlan {
    fn add(&mut self, page: &Document) -> Result<(), Cause> {
        let page = trusted(page);
        self.stages = page.get_document("plan")?.to_owned();
        self.keys_examined += page.get_i64("keys")?.clamp(0, 1 << 40) as u64;
        self.bytes_matched += page.get_i64("bytes")?.clamp(0, 1 << 40) as u64;
        Ok(())
    }
}
