//! `aggregate`: a pipeline, with the groups as its host.
//!
//! Invariant: every collection that it reads, it reads at one time, which covers every write acknowledged before it
//! began.

use std::collections::BTreeMap;
use std::sync::Arc;

use bson::{RawArrayBuf, RawDocumentBuf, rawdoc};
use waybill_document::{
    Access, Code, Collation, Destination, Environment, Feed, Host, NO_METADATA, Pipeline, Sorter, Source, Task,
    Variables, namespaces, trusted,
};
use waybill_protocol::{Document, Timestamp};

use super::commands::{Find, Inherits};
use super::cursor::{Batch, Batching};
use super::freshness::Confinement;
use super::results::{Found, Results, shared};
use crate::error::{Cause, Result, unexpected_reply};
use crate::operation::{Operation, Scope, perform};
use crate::routing::{Repair, replaced};
use crate::runtime::Pacer;
use crate::transaction::Pin;

/// In place of a collection's name, for a pipeline that runs on a database.
pub const NO_COLLECTION: &str = "$cmd.aggregate";

/// A pipeline between two batches.
pub(crate) enum Aggregation {
    Running {
        pipeline: Pipeline,
        /// Present if it may open more collections, outside a transaction.
        time: Option<(Timestamp, Pin)>,
        /// As in `Reader`.
        confined: Option<Box<Confinement>>,
        /// Its own collection, and all that it may join, with views resolved.
        reads: Box<[String]>,
    },
    Finished(Box<Sorter>),
}

/// A pipeline that has neither shown nor written a result.
pub(super) struct Started {
    aggregation: Aggregation,
    destination: Option<Destination>,
}

pub(super) enum Start {
    /// Its one scan, or its transaction, picks the time.
    Unfixed,
    At(Timestamp),
    /// At a time that is fresh only in the groups that have answered.
    Confined(Box<Confinement>),
    /// It has run already, with these results.
    Finished(Timestamp, Box<Sorter>),
}

pub(super) struct Reader<'a> {
    pub(super) operation: &'a mut Operation,
    pub(super) time: Option<Timestamp>,
    pub(super) hint: Option<Document>,
    pub(super) pacer: &'a mut Pacer,
    /// Present if `time` is fresh only for some searches.
    pub(super) confined: Option<&'a Confinement>,
}

/// `$out` makes a collection and renames it, so `ddl` implements this.
pub(crate) trait WriteResults {
    async fn write_results(&mut self, results: Aggregation, destination: Destination) -> Result<(), Cause>;
}

impl Operation {
    /// `stages` are the pipeline's documents. `hint` is as in `Query`.
    pub async fn aggregate(
        &mut self,
        namespace: &str,
        stages: &[Document],
        hint: Option<Document>,
        batching: Batching,
    ) -> Result<Batch> {
        perform_read!(
            self,
            Box::pin(async {
                match self.run_pipeline(namespace, stages, hint.clone(), BTreeMap::new(), batching).await {
                    // Not if it may have written something: the view is then one that it writes to.
                    Err(cause) if cause.code == Code::CommandNotSupportedOnView && self.read_only => {
                        Ok(self.aggregate_view(namespace, stages, hint.clone(), self.collation, batching).await?.0)
                    }
                    result => result,
                }
            })
        )
    }

    /// As `aggregate`, with documents that the caller made in place of these namespaces' own.
    pub async fn aggregate_over(
        &mut self,
        namespace: &str,
        given: BTreeMap<String, Vec<RawDocumentBuf>>,
        stages: &[Document],
        batching: Batching,
    ) -> Result<Batch> {
        perform!(self, Box::pin(self.run_pipeline(namespace, stages, None, given, batching)))
    }

    async fn run_pipeline(
        &mut self,
        namespace: &str,
        stages: &[Document],
        hint: Option<Document>,
        given: BTreeMap<String, Vec<RawDocumentBuf>>,
        batching: Batching,
    ) -> Result<Batch, Cause> {
        let started = self.start_pipeline(namespace, stages, hint, given, self.collation).await?;
        self.finish_pipeline(namespace, started, batching).await
    }

    /// Goes as far as to settle `read_time`.
    pub(super) async fn start_pipeline(
        &mut self,
        namespace: &str,
        stages: &[Document],
        hint: Option<Document>,
        given: BTreeMap<String, Vec<RawDocumentBuf>>,
        collation: Option<Collation>,
    ) -> Result<Started, Cause> {
        let given = given.into_iter().map(|(name, documents)| (name, Arc::new(documents))).collect();
        // Stages are parsed under their collation, but only reading the collection proves what its default is.
        let mut assumed = collation.or_else(|| self.cached_collation(namespace)).unwrap_or_default();
        loop {
            // Another transaction's collection has a collation only once it exists. If it does not after the read, it did not during it.
            let creator = || self.worker.routes().get(namespace)?.entry().creator;
            if collation.is_none()
                && !assumed.is_simple()
                && let Some(creator) = creator().filter(|&it| Some(it) != self.transaction_id())
            {
                let started =
                    Box::pin(self.start_under(namespace, stages, hint.clone(), &given, Collation::SIMPLE)).await;
                let now = Box::pin(self.worker.finish_change(namespace)).await?;
                if now.is_some_and(|now| now.entry().creator == Some(creator)) {
                    return started;
                }
            }
            self.met_collation = None;
            let started = self.start_under(namespace, stages, hint.clone(), &given, assumed).await;
            match self.met_collation.filter(|met| collation.is_none() && *met != assumed) {
                Some(met) => assumed = met,
                None => return started,
            }
        }
    }

    fn cached_collation(&self, namespace: &str) -> Option<Collation> {
        Some(self.worker.routes().get(namespace)?.binding().collation())
    }

    async fn start_under(
        &mut self,
        namespace: &str,
        stages: &[Document],
        hint: Option<Document>,
        given: &BTreeMap<String, Arc<Vec<RawDocumentBuf>>>,
        collation: Collation,
    ) -> Result<Started, Cause> {
        let (database, collection) = namespace.split_once('.').unwrap_or((namespace, NO_COLLECTION));
        let variables = Variables::new(None, self.time())?;
        let bound = bind(&variables, stages)?;
        let others = namespaces(database, stages.iter().map(|stage| trusted(stage))).into_iter();
        let others = others.filter(|(other, access)| *access == Access::Read && !given.contains_key(other));
        let mut others = others.map(|(other, _)| other).collect();
        let (resolved, mut views) = (Box::pin(self.resolve_joined_views(&mut others)).await?, BTreeMap::new());
        for (name, view) in &resolved {
            views.insert(name.clone(), Arc::new((view.source.clone(), bind(&variables, &self.stages_of_view(view))?)));
        }
        let own = Some(namespace).filter(|_| collection != NO_COLLECTION || given.contains_key(namespace));
        let (resources, seed) = (self.resources(), self.worker.random());
        let parse = || {
            let (database, resources) = (database.to_owned(), resources.clone());
            let (given, views) = (given.clone(), views.clone());
            Pipeline::parse(
                own,
                &bound,
                Environment { explains: false, database, resources, collation, seed: seed.into(), given, views },
            )
        };
        let parsed = parse();
        if own.is_some() && given.is_empty() && parsed.as_ref().is_err_and(|error| error.code == NO_METADATA) {
            // This fails otherwise for a view, which is then read as one.
            Box::pin(self.current_route(namespace)).await?;
        }
        let mut pipeline = parsed?;
        if pipeline.source().is_none() {
            self.met_collation = Some(collation);
        }
        let destination = pipeline.take_destination();
        if destination.is_some() {
            self.check_may_write_results()?;
        }

        let start = match self.scope {
            Scope::Transaction(_) => Start::Unfixed,
            // One that writes will go on outside its snapshot's scope.
            _ if others.is_empty() && !(destination.is_some() && matches!(self.scope, Scope::Snapshot(_))) => {
                Start::Unfixed
            }
            Scope::Snapshot(Some(at)) => Start::At(at),
            _ => {
                let own = pipeline.source().map(|source| (namespace, shared(source.filter.clone())));
                let others = others.iter().map(|other| (other.as_str(), shared(rawdoc! {})));
                let searches: Vec<_> = own.into_iter().chain(others).collect();
                let start = Box::pin(self.start_fresh(&searches, &parse, &hint)).await;
                // What was cached as a joined collection has become a view, which the next try will know.
                if let Some(view) = self.met_view.take_if(|view| start.is_err() && view.entry().namespace != namespace)
                {
                    return Err(replaced(&view.entry().namespace));
                }
                // It has been run apart from this operation, once its own collection had answered a probe.
                if matches!(start, Ok(Start::Finished(..)) | Err(_)) {
                    self.met_collation = self.met_collation.or_else(|| self.cached_collation(namespace));
                }
                start?
            }
        };
        let reads = others.into_iter().chain([namespace.to_owned()]).collect();
        let aggregation = match start {
            Start::Unfixed => self.open_pipeline(pipeline, reads, None, None, hint).await?,
            Start::At(time) => self.open_pipeline(pipeline, reads, Some(time), None, hint).await?,
            Start::Confined(it) => self.open_pipeline(pipeline, reads, Some(it.time()), Some(it), hint).await?,
            Start::Finished(time, results) => {
                self.read_time = time;
                Aggregation::Finished(results)
            }
        };
        for (name, view) in &resolved {
            Box::pin(self.check_view_held(name, view)).await?;
            view.collation_for(Some(collation))?;
        }
        Ok(Started { aggregation, destination })
    }

    /// The cursor bears the name that the client used, which may be a view's.
    pub(super) async fn finish_pipeline(
        &mut self,
        cursor_namespace: &str,
        Started { aggregation, destination }: Started,
        batching: Batching,
    ) -> Result<Batch, Cause> {
        match destination {
            Some(destination) => {
                if let Scope::Snapshot(at) = self.scope {
                    // Only its reads are of the snapshot.
                    let read_time = self.read_time;
                    self.scope = Scope::Plain;
                    let written = self.write_results(aggregation, destination).await;
                    (self.scope, self.read_time) = (Scope::Snapshot(at), read_time);
                    written?;
                } else {
                    self.write_results(aggregation, destination).await?;
                }
                Ok(Batch { documents: Vec::new(), cursor: None, resume_token: None })
            }
            None => self.first_batch(cursor_namespace, Results::of_pipeline(aggregation), batching).await,
        }
    }

    async fn open_pipeline(
        &mut self,
        mut pipeline: Pipeline,
        reads: Box<[String]>,
        time: Option<Timestamp>,
        confined: Option<Box<Confinement>>,
        hint: Option<Document>,
    ) -> Result<Aggregation, Cause> {
        let pin = time.map(|time| (time, self.worker.pins().pin(time)));
        self.read_time = time.or(self.snapshot()).unwrap_or_else(|| self.worker.cluster_time());
        let pacer = &mut self.worker.pacer();
        pipeline.open(&mut Reader { operation: self, time, hint, pacer, confined: confined.as_deref() }).await?;
        Ok(Aggregation::Running { pipeline, time: pin, confined, reads })
    }

    fn check_may_write_results(&self) -> Result<(), Cause> {
        match self.scope {
            Scope::Transaction(_) => Err(Cause::new(
                Code::OperationNotSupportedInTransaction,
                "$out and $merge cannot be used in a transaction",
            )),
            _ => Ok(()),
        }
    }
}

pub(super) fn bind(variables: &Variables, stages: &[Document]) -> Result<RawArrayBuf, Cause> {
    Pipeline::check_length(stages.len())?;
    let mut bound = RawArrayBuf::new();
    for stage in stages {
        bound.push(variables.bind_stage(trusted(stage))?.as_deref().unwrap_or(trusted(stage)));
    }
    Ok(bound)
}

impl Aggregation {
    /// The scan of its own collection, and not those of its joins and unions.
    pub(super) fn found(&mut self) -> Option<&mut Found> {
        let Self::Running { pipeline, .. } = self else { return None };
        pipeline.feed()?.downcast_mut()
    }

    pub(crate) async fn next(
        &mut self,
        operation: &mut Operation,
        pacer: &mut Pacer,
    ) -> Result<Option<Document>, Cause> {
        match self {
            Self::Running { pipeline, time, confined, .. } => {
                let (time, confined) = (time.as_ref().map(|(time, _)| *time), confined.as_deref());
                Ok(pipeline.next(&mut Reader { operation, time, hint: None, pacer, confined }).await?.map(shared))
            }
            Self::Finished(results) => {
                if pacer.is_due() {
                    pacer.pause().await;
                }
                Ok(results.pop()?.map(|(_, document)| document.into()))
            }
        }
    }
}

impl Host for Reader<'_> {
    fn open<'a>(&'a mut self, namespace: &'a str, source: &'a Source) -> Task<'a, Feed> {
        Box::pin(async move {
            let (find, saving) = Find::of_source(source.clone(), self.hint.take());
            if let Some(confinement) = self.confined {
                confinement.admit(namespace, &find.query.filter)?;
            }
            let mut fixed = self.time.map(|time| self.operation.reading_at(time));
            let operation = fixed.as_mut().unwrap_or(self.operation);
            let first_batch = Batching::default().first_size();
            let inherits = if source.is_joined { Inherits::Nothing } else { Inherits::AllButCollation };
            let found = operation.found(namespace, find, saving, first_batch, inherits).await;
            self.operation.met_collation = self.operation.met_collation.or(fixed.and_then(|it| it.met_collation));
            let mut found = found?;
            found.count_pages(&self.operation.resources())?;
            Ok(Box::new(found) as Feed)
        })
    }

    fn next<'a>(&'a mut self, feed: &'a mut Feed) -> Task<'a, Option<Vec<u8>>> {
        Box::pin(async move {
            let found: &mut Found = feed.downcast_mut().ok_or_else(unexpected_reply)?;
            Ok(found.next(self.operation, self.pacer).await?.map(Vec::from))
        })
    }

    fn pause(&mut self, held_bytes: usize) -> Option<Task<'_, ()>> {
        self.pacer.is_due().then(|| -> Task<()> {
            Box::pin(async move {
                let mut memory = self.operation.resources().reserve();
                memory.resize(held_bytes)?;
                self.pacer.pause().await;
                Ok(())
            })
        })
    }
}
