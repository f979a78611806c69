//! `aggregate`: a pipeline, with the groups as its host.
//!
//! Invariant: every collection that it reads, it reads at one time, which covers every write acknowledged before it
//! began.

use std::collections::BTreeMap;
use std::sync::Arc;

use bson::{RawArrayBuf, RawDocumentBuf, rawdoc};
use futures::future::try_join_all;
use waybill_document::{Access, Code, Environment, Feed, Host, Pipeline, Source, Task, Variables, namespaces, trusted};
use waybill_protocol::{Document, Query, Read, ReadTime, Timestamp, Yield};

use super::pins::Pin;
use super::results::{Found, Results, shared};
use crate::error::{Cause, Fault, unexpected_reply};
use crate::operation::{Scope, perform};
use crate::runtime::Pacer;
use crate::{Batch, Batching, Find, Operation, Result};

/// In place of a collection's name, for a pipeline that runs on a database.
pub const NO_COLLECTION: &str = "$cmd.aggregate";

/// A pipeline between two batches.
pub(crate) struct Aggregation {
    pipeline: Pipeline,
    /// Present if it may open more collections, outside a transaction.
    time: Option<(Timestamp, Pin)>,
}

struct Reader<'a> {
    operation: &'a mut Operation,
    time: Option<Timestamp>,
    hint: Option<Document>,
    pacer: &'a mut Pacer,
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
                match self.run_pipeline(namespace, namespace, stages, hint.clone(), BTreeMap::new(), batching).await {
                    // Not if it may have written something: the view is then one that it joins or writes to.
                    Err(cause) if cause.code == Code::CommandNotSupportedOnView && self.read_only => {
                        self.aggregate_view(namespace, stages, hint.clone(), batching).await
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
        perform!(self, Box::pin(self.run_pipeline(namespace, namespace, stages, None, given, batching)))
    }

    /// The cursor bears the name that the client used, which may be a view's.
    pub(super) async fn run_pipeline(
        &mut self,
        cursor_namespace: &str,
        namespace: &str,
        stages: &[Document],
        hint: Option<Document>,
        given: BTreeMap<String, Vec<RawDocumentBuf>>,
        batching: Batching,
    ) -> Result<Batch, Cause> {
        let (database, collection) = namespace.split_once('.').unwrap_or((namespace, NO_COLLECTION));
        let (variables, mut bound) = (Variables::new(None, self.time())?, RawArrayBuf::new());
        for stage in stages {
            bound.push(variables.bind_stage(trusted(stage))?.as_deref().unwrap_or(trusted(stage)));
        }
        let mut others = namespaces(database, stages.iter().map(|stage| trusted(stage)));
        others.retain(|(other, access)| *access == Access::Read && !given.contains_key(other));
        let own = Some(namespace).filter(|_| collection != NO_COLLECTION || given.contains_key(namespace));
        let environment = Environment {
            database: database.to_owned(),
            resources: self.resources(),
            seed: self.worker.random().into(),
            given: given.into_iter().map(|(namespace, documents)| (namespace, Arc::new(documents))).collect(),
        };
        let mut pipeline = Pipeline::parse(own, &bound, environment)?;
        let destination = pipeline.take_destination();
        if destination.is_some() {
            self.check_may_write_results()?;
        }

        let time = match self.scope {
            Scope::Transaction(_) => None,
            _ if others.is_empty() => None,
            Scope::Snapshot(Some(at)) => Some(at),
            _ => {
                let own = pipeline.source().map(|source| (namespace, source.filter.clone()));
                let others = others.iter().map(|(other, _)| (other.as_str(), rawdoc! {}));
                Some(self.fresh_time(own.into_iter().chain(others).collect()).await?)
            }
        };
        let pin = time.map(|time| (time, self.worker.process().pins.pin(time)));
        self.read_time = time.or(self.snapshot()).unwrap_or_else(|| self.worker.cluster_time());
        let pacer = &mut self.worker.pacer();
        pipeline.open(&mut Reader { operation: self, time, hint, pacer }).await?;
        let aggregation = Aggregation { pipeline, time: pin };
        match destination {
            Some(destination) => {
                self.write_results(aggregation, destination).await?;
                Ok(Batch { documents: Vec::new(), cursor: None })
            }
            None => self.first_batch(cursor_namespace, Results::of_pipeline(aggregation), batching).await,
        }
    }

    fn check_may_write_results(&self) -> Result<(), Cause> {
        match self.scope {
            Scope::Transaction(_) => Err(Cause::new(
                Code::OperationNotSupportedInTransaction,
                "$out and $merge cannot be used in a transaction",
            )),
            Scope::Snapshot(_) => {
                Err(Cause::new(Code::InvalidOptions, "$out and $merge cannot have read concern snapshot"))
            }
            _ => Ok(()),
        }
    }

    /// A time that covers every acknowledged write that matches any of these filters. A scan's own first pages settle
    /// on a time that is fresh only for what they examined.
    async fn fresh_time(&mut self, searches: Vec<(&str, RawDocumentBuf)>) -> Result<Timestamp, Cause> {
        loop {
            let (floor, mut probes) = (self.worker.floor(), Vec::new());
            for (namespace, filter) in &searches {
                if let Some(route) = self.route(namespace, false).await? {
                    let query = Query { filter: shared(filter.clone()), sort: None, hint: None };
                    probes
                        .extend(route.targets(filter)?.into_iter().map(|group| (route.clone(), group, query.clone())));
                }
            }
            let pages = probes.iter().map(|(route, group, query)| {
                let read = Read {
                    collection: route.reference(*group),
                    query: query.clone(),
                    time: ReadTime::Fresh { floor },
                    transaction: None,
                    yields: Yield::Count,
                    limit: Some(1),
                    trimmed_limit: None,
                    page_documents_max: 1,
                    resume: None,
                };
                self.ask_read(route, *group, read)
            });
            if let Some(pages) = Fault::unless_moved(try_join_all(pages).await)? {
                let placements = probes.iter().map(|(route, ..)| route.entry().placed_at);
                return Ok(pages.iter().map(|page| page.time).chain(placements).fold(floor, Timestamp::max));
            }
        }
    }
}

impl Aggregation {
    /// The scan of its own collection, and not those of its joins and unions.
    pub(super) fn found(&mut self) -> Option<&mut Found> {
        self.pipeline.feed()?.downcast_mut()
    }

    pub(crate) async fn next(
        &mut self,
        operation: &mut Operation,
        pacer: &mut Pacer,
    ) -> Result<Option<Document>, Cause> {
        let mut reader = Reader { operation, time: self.time.as_ref().map(|(time, _)| *time), hint: None, pacer };
        Ok(self.pipeline.next(&mut reader).await?.map(shared))
    }
}

impl Host for Reader<'_> {
    fn open<'a>(&'a mut self, namespace: &'a str, source: &'a Source) -> Task<'a, Feed> {
        Box::pin(async move {
            let Source { filter, sort, skip, limit, projection, partial, .. } = source.clone();
            let query = Query { filter: shared(filter), sort: sort.map(shared), hint: self.hint.take() };
            let find = Find { query, projection: projection.map(shared), skip, limit };
            let mut fixed = self.time.map(|time| self.operation.reading_at(time));
            let operation = fixed.as_mut().unwrap_or(self.operation);
            let mut found =
                operation.found(namespace, find, partial.map(shared), Batching::default().first_size()).await?;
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
