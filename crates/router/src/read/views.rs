//! Reading a view: the query becomes stages, after the view's own, over the collection beneath it.
//!
//! A read is tried as one of a collection first, and comes here when that is refused, so others pay nothing for views.
//!
//! Invariant: the definitions that a read goes by are those that held at its time.

use std::collections::{BTreeMap, BTreeSet};

use bson::{RawDocumentBuf, rawdoc};
use waybill_catalog::{Route, database_of};
use waybill_document::{Code, Collation, field, forgetting_places, lets_filters_past, trusted};
use waybill_protocol::{Document, Query};

use super::commands::Find;
use super::cursor::{Batch, Batching};
use super::results::shared;
use crate::error::Cause;
use crate::operation::Operation;
use crate::routing::{Resolved, replaced};

impl Operation {
    pub(super) async fn aggregate_view(
        &mut self,
        namespace: &str,
        stages: &[Document],
        hint: Option<Document>,
        collation: Option<Collation>,
        batching: Batching,
    ) -> Result<(Batch, Collation), Cause> {
        let resolved = self.resolve_met_view(namespace).await?;
        let collation = resolved.collation_for(collation)?;
        let hint = self.hint_beneath(&resolved, hint)?;
        // Only reading the collection proves whether it sorts a `metaField`.
        let mut assumed = self.sorted_for_series(&resolved, stages).unwrap_or_else(|| stages.to_vec());
        let started = loop {
            let all = [&self.stages_of_view(&resolved)[..], &assumed].concat();
            let started = self.start_pipeline(&resolved.source, &all, hint.clone(), BTreeMap::new(), collation).await;
            match self.sorted_for_series(&resolved, stages).filter(|met| started.is_ok() && *met != assumed) {
                Some(met) => assumed = met,
                None => break started,
            }
        };
        // What was taken for the collection beneath it may have become a view.
        if started.as_ref().is_err_and(|cause| cause.code == Code::CommandNotSupportedOnView)
            && self.worker.resolve_view(namespace, self.snapshot(), None).await? != resolved
        {
            return Err(replaced(namespace));
        }
        let started = started?;
        self.check_view_held(namespace, &resolved).await?;
        let collation = collation.or(self.met_collation).unwrap_or_default();
        Ok((self.finish_pipeline(namespace, started, batching).await?, collation))
    }

    /// The stages, with their first filter sorted if the view shows a time series' sorted `metaField` as it is.
    /// Nothing if the collection's route is not at hand.
    fn sorted_for_series(&self, view: &Resolved, stages: &[Document]) -> Option<Vec<Document>> {
        let (route, mut stages) = (self.worker.routes().get(&view.source)?, stages.to_vec());
        if let Some(meta_field) = route.binding().meta_field()
            && let Some(first) = stages.first_mut()
            && let Some(sorted) = meta_field.sort_stage_after(view.stages.iter().map(|it| trusted(it)), trusted(first))
        {
            *first = shared(sorted);
        }
        Some(stages)
    }

    /// Otherwise its user may learn only what the view returns.
    pub(super) fn sees_beneath(&self, view: &Resolved) -> bool {
        self.may_read.as_ref().is_none_or(|may_read| may_read(&view.source))
    }

    /// With a limit that nothing reaches, if its reader's filters must be kept from what it drops: none is moved past one.
    pub(super) fn stages_of_view(&self, view: &Resolved) -> Vec<Document> {
        let own = || view.stages.iter().map(|it| trusted(it));
        let joined = waybill_document::namespaces(database_of(&view.source), own());
        let sees_joined = self.may_read.as_ref().is_none_or(|may_read| joined.iter().all(|(it, _)| may_read(it)));
        if self.sees_beneath(view) && sees_joined {
            return view.stages.to_vec();
        }
        let barriers = [lets_filters_past(own()).then(|| rawdoc! { "$limit": i64::MAX }), forgetting_places(own())];
        view.stages.iter().cloned().chain(barriers.into_iter().flatten().map(shared)).collect()
    }

    /// The index would give away the order of a hidden field, and a sparse one who has it. `$natural` names none.
    pub(super) fn hint_beneath(&self, view: &Resolved, hint: Option<Document>) -> Result<Option<Document>, Cause> {
        if hint.as_ref().is_some_and(|hint| trusted(hint).iter().count() > 1) {
            return Err(Cause::unsupported("min and max on a view"));
        }
        let is_natural = |hint: &Document| {
            let pattern = trusted(hint).get_document("hint");
            pattern.is_ok_and(|pattern| pattern.iter().flatten().all(|(name, _)| name.as_str() == "$natural"))
        };
        Ok(hint.filter(|hint| is_natural(hint) || self.sees_beneath(view)))
    }

    async fn query_view(
        &mut self,
        namespace: &str,
        query: &Query,
        stages: &[Document],
        batching: Batching,
    ) -> Result<(Batch, Collation), Cause> {
        let collation = Collation::of_filter(trusted(&query.filter));
        self.aggregate_view(namespace, stages, query.hint.clone(), collation, batching).await
    }

    /// Takes the views out of the namespaces that a pipeline reads, and puts in the collections that those read.
    pub(super) async fn resolve_joined_views(
        &mut self,
        namespaces: &mut Vec<String>,
    ) -> Result<BTreeMap<String, Resolved>, Cause> {
        let (mut views, mut collections) = (BTreeMap::new(), BTreeSet::new());
        while let Some(namespace) = namespaces.pop() {
            if views.contains_key(&namespace) || collections.contains(&namespace) {
                continue;
            }
            // Any other failure is left for the search to meet, which may never be made.
            let is_view = self.worker.routes().get(&namespace).is_none()
                && self.route(&namespace, false).await.is_err_and(|it| it.code == Code::CommandNotSupportedOnView);
            if !is_view {
                collections.insert(namespace);
                continue;
            }
            let resolved = self.resolve_met_view(&namespace).await?;
            if resolved.source == namespace {
                return Err(replaced(&namespace));
            }
            let joined =
                waybill_document::namespaces(database_of(&namespace), resolved.stages.iter().map(|it| trusted(it)));
            namespaces.extend(joined.into_iter().map(|(joined, _)| joined).chain([resolved.source.clone()]));
            views.insert(namespace, resolved);
        }
        namespaces.extend(collections);
        Ok(views)
    }

    pub(super) async fn resolve_met_view(&mut self, namespace: &str) -> Result<Resolved, Cause> {
        let met = self.met_view.take();
        let met = met.as_deref().map(Route::entry);
        let resolved = self.worker.resolve_view(namespace, self.snapshot(), met).await?;
        // No freshness probe goes to the catalog, so a change above the snapshot may have been acknowledged before it was taken.
        // And a right to a view is to what it shows now, whatever time its reader names.
        let must_be_current = self.must_cover_earlier_writes() || self.may_read.is_some() && self.snapshot().is_some();
        if must_be_current && self.worker.resolve_view(namespace, None, met).await? != resolved {
            return Err(replaced(namespace));
        }
        Ok(resolved)
    }

    /// For a read that has only now found its time. Nothing has been shown or written, so it can start again.
    pub(super) async fn check_view_held(&self, namespace: &str, resolved: &Resolved) -> Result<(), Cause> {
        if self.snapshot().is_none() {
            let _pin = self.worker.pins().pin(self.read_time);
            if !self.worker.has_held_until(resolved, self.read_time).await? {
                return Err(replaced(namespace));
            }
        }
        Ok(())
    }

    pub(super) async fn find_in_view(
        &mut self,
        namespace: &str,
        find: &Find,
        batching: Batching,
    ) -> Result<Batch, Cause> {
        let mut stages = stages_of(&find.query, find.skip, find.limit);
        stages.extend(find.projection.as_ref().map(|it| shared(rawdoc! { "$project": trusted(it).to_owned() })));
        Ok(self.query_view(namespace, &find.query, &stages, batching).await?.0)
    }

    pub(super) async fn count_in_view(
        &mut self,
        namespace: &str,
        query: &Query,
        skip: u64,
        limit: Option<u64>,
    ) -> Result<u64, Cause> {
        let mut stages = stages_of(query, skip, limit);
        stages.push(shared(rawdoc! { "$count": "n" }));
        let batching = Batching { single_batch: true, ..Batching::default() };
        Ok(self.query_view(namespace, query, &stages, batching).await?.0.counted())
    }

    pub(super) async fn visit_view(
        &mut self,
        namespace: &str,
        query: &Query,
        mut visit: impl FnMut(&Document, Collation) -> Result<(), Cause>,
    ) -> Result<(), Cause> {
        let stages = stages_of(query, 0, None);
        let (mut batch, collation) = self.query_view(namespace, query, &stages, Batching::default()).await?;
        let mut pacer = self.worker.pacer();
        loop {
            let visit_all = async {
                for document in &batch.documents {
                    pacer.pause_if_due().await;
                    visit(document, collation)?;
                }
                Ok(())
            };
            let visited = visit_all.await;
            let Some(cursor) = batch.cursor else { return visited };
            visited.inspect_err(|_| _ = self.worker.kill_cursor(cursor))?;
            batch = self.next_batch(namespace, cursor, None).await?;
        }
    }
}

impl Batch {
    /// The answer of a pipeline that ends with `{$count: "n"}`.
    pub fn counted(&self) -> u64 {
        let count = self.documents.first().and_then(|document| field(trusted(document), "n"));
        count.and_then(|count| count.as_i64().or(count.as_i32().map(i64::from))).map_or(0, i64::unsigned_abs)
    }
}

pub(super) fn stages_of(query: &Query, skip: u64, limit: Option<u64>) -> Vec<Document> {
    let number = |count: u64| i64::try_from(count).unwrap_or(i64::MAX);
    let stages: [Option<RawDocumentBuf>; 4] = [
        Some(rawdoc! { "$match": Collation::detach(trusted(&query.filter)) }),
        query.sort.as_ref().map(|sort| rawdoc! { "$sort": trusted(sort).to_owned() }),
        (skip > 0).then(|| rawdoc! { "$skip": number(skip) }),
        limit.map(|limit| rawdoc! { "$limit": number(limit) }),
    ];
    stages.into_iter().flatten().map(shared).collect()
}
