//! One query's pages from every group that may hold a match, merged into one sequence at one time.

mod current;
mod first_pages;
mod index_order;
mod locking;
mod open;
mod request;
mod stranded;
mod stream;

use std::sync::Arc;

use bson::RawDocument;
use smallvec::SmallVec;
use waybill_catalog::{Groups, Route};
use waybill_document::{Code, Filter, Resources, Sort, Sorter, trusted};
use waybill_protocol::{Document, GroupId, Page, Query, ReadTime, Timestamp, Yield};

pub(crate) use self::index_order::IndexOrder;
use self::stream::Stream;
use super::results::shared;
use crate::error::{Cause, Fault};
use crate::operation::{Loan, Operation};
use crate::routing::OR_MOVED_TOO_OFTEN;
use crate::transaction::Pin;

const PAGE_DOCUMENTS: u32 = 1000;
/// How many groups' pages an unsorted scan fetches at once. It bounds what a cursor holds.
const READ_AHEAD_GROUPS: usize = 8;
pub(crate) struct Scan {
    pub(super) route: Arc<Route>,
    plan: ScanPlan,
    sort: Option<Sort>,
    /// See `merge_by`.
    index_order: Option<Box<IndexOrder>>,
    /// All of the streams, if they had to be sorted here. Each key ends with its document's group.
    sorted: Option<Box<Sorter>>,
    time: Timestamp,
    pub(super) streams: SmallVec<[Stream; 1]>,
    /// The global index that chose those groups, if one did.
    pub(crate) narrowed_by: Option<String>,
    time_pin: Option<Pin>,
    /// As the command that opened it said: a `getMore` has no read preference.
    may_use_backups: bool,
}

#[derive(Clone)]
pub(crate) struct ScanPlan {
    pub(crate) query: Query,
    /// With a sort, this must keep the sorted fields.
    pub(crate) yields: Yield,
    /// The most that any one group need give. The scan as a whole may give more.
    pub(crate) limit: Option<u64>,
    /// With `Yield::Total`, how many matches to count before `go_on_as`, or the greatest number for all.
    pub(crate) first_page: u32,
}

pub(super) enum Next {
    Document(GroupId, Document),
    NeedsPages,
    End,
}

struct Fetched {
    page: Page,
    bytes: usize,
    loan: Loan,
    /// As in `Locked`.
    is_current: bool,
}

type Pages = SmallVec<[Fetched; 1]>;

impl ScanPlan {
    pub(crate) fn whole(query: Query, yields: Yield) -> Self {
        let first_page = if matches!(yields, Yield::Total) { u32::MAX } else { PAGE_DOCUMENTS };
        Self { query, yields, limit: None, first_page }
    }
}

impl Scan {
    /// The catalog outlasts every epoch.
    fn check_epoch(&self, operation: &Operation) -> Result<(), Cause> {
        if self.streams.iter().any(|stream| stream.group != GroupId::CATALOG) {
            return operation.check_epoch(self.time);
        }
        operation.worker.recovery().note_catalog_time(self.time);
        Ok(())
    }

    /// If it is by one `_id` and may have met twins, the query to run in its place. That gives them in the order of their
    /// shard keys, where this would in an order that a move can change.
    pub(crate) fn query_for_twins(&self) -> Option<Query> {
        let holders = || self.streams.iter().filter(|stream| stream.matched > 0 || stream.resume.is_some());
        let key = self.route.shard_key().filter(|_| holders().count() > 1 || holders().any(|it| it.may_have_twins))?;
        let query = &self.plan.query;
        let sort = key.twins_order(&Filter::parse(trusted(&query.filter)).ok()?, query.sort.as_deref().map(trusted))?;
        Some(Query { sort: Some(shared(sort)), ..query.clone() })
    }

    /// For a scan with no sort, of whole documents, that has given none yet.
    pub(crate) fn merge_by(&mut self, order: IndexOrder) {
        assert!(self.sort.is_none() && matches!(self.plan.yields, Yield::Documents), "it cannot be merged by an index");
        self.index_order = Some(Box::new(order));
    }

    fn is_merged(&self) -> bool {
        self.sort.is_some() || self.index_order.is_some()
    }

    pub(super) fn query(&self) -> &Query {
        &self.plan.query
    }

    /// The groups that it reads in, and the query that they run.
    pub(crate) fn parts(&self) -> (Groups, &Query) {
        (self.streams.iter().map(|stream| stream.group).collect(), &self.plan.query)
    }

    pub(crate) async fn next(&mut self, operation: &Operation) -> Result<Option<(GroupId, Document)>, Cause> {
        loop {
            match self.pop()? {
                Next::Document(group, document) => return Ok(Some((group, document))),
                Next::End => return Ok(None),
                Next::NeedsPages => Box::pin(self.fetch(operation)).await?,
            }
        }
    }

    /// For a scan that began by counting its `first_page` matches: gives those after them. `None` unless they all come
    /// from one group, in order.
    pub(super) async fn go_on_as(
        mut self,
        operation: &Operation,
        yields: Yield,
        first_page: u32,
    ) -> Result<Option<Self>, Cause> {
        while let ([stream @ Stream { ordered: true, .. }], None) = (&self.streams[..], &self.narrowed_by) {
            if stream.resume.is_none() || stream.matched >= self.plan.first_page.into() {
                (self.plan.yields, self.plan.first_page) = (yields, first_page);
                return Ok(Some(self));
            }
            self.fetch_for(operation, &[0]).await?;
        }
        Ok(None)
    }

    /// For a change of route that comes too late to start again.
    pub(crate) fn interrupted(&self, operation: &Operation) -> Cause {
        let code = if operation.transaction().is_some() { Code::SnapshotUnavailable } else { Code::QueryPlanKilled };
        let namespace = &self.route.entry().namespace;
        Cause::new(code, format!("{namespace} was dropped, renamed or sharded during the query, {OR_MOVED_TOO_OFTEN}"))
    }

    pub(super) fn is_exhausted(&self) -> bool {
        self.sorted.as_deref().is_none_or(Sorter::is_exhausted)
            && self.streams.iter().all(|stream| stream.documents.is_empty() && stream.resume.is_none())
    }

    /// What its pages and its query take up.
    pub(super) fn bytes(&self) -> usize {
        let shape = match &self.plan.yields {
            Yield::Partial(stages) => stages.len(),
            other => other.projection().map_or(0, Document::len),
        };
        let own = |stream: &Stream| stream.documents.memory_bytes() + stream.filter.as_ref().map_or(0, Document::len);
        self.plan.query.filter.len() + shape + self.streams.iter().map(own).sum::<usize>()
    }

    pub(super) fn spill(&mut self, resources: &Resources) {
        self.streams.iter_mut().for_each(|stream| stream.documents.spill(resources));
    }

    pub(super) fn pop(&mut self) -> Result<Next, Cause> {
        if let Some(sorted) = &mut self.sorted {
            let Some((key, document)) = sorted.pop()? else { return Ok(Next::End) };
            let group = key.last_chunk().expect("a key ends with its group");
            return Ok(Next::Document(GroupId(u32::from_be_bytes(*group)), document.into()));
        }
        for place in 1..self.streams.len() {
            self.streams[place].is_waiting &= !self.streams[place - 1].has_ended();
        }
        let place = match self.is_merged() {
            true if self.streams.iter().any(Stream::needs_page) => None,
            true if self.streams.len() > 1 => {
                let key = |document: &RawDocument| match &self.sort {
                    Some(sort) => sort.key(document),
                    None => Ok(self.index_order.as_ref().map(|order| order.key(document)).unwrap_or_default()),
                };
                for stream in self.streams.iter_mut().filter(|stream| stream.head.is_none()) {
                    stream.head = stream.documents.front()?.map(|document| key(trusted(document))).transpose()?;
                }
                let heads = self.streams.iter().enumerate();
                heads.filter_map(|(place, stream)| Some((stream.head.as_ref()?, place))).min().map(|(_, place)| place)
            }
            _ => self.streams.iter().position(|stream| !stream.is_waiting && !stream.documents.is_empty()),
        };
        if let Some(stream) = place.map(|place| &mut self.streams[place])
            && let Some(document) = stream.documents.pop()?
        {
            stream.head = None;
            return Ok(Next::Document(stream.group, document));
        }
        Ok(if self.is_exhausted() { Next::End } else { Next::NeedsPages })
    }

    pub(super) async fn fetch(&mut self, operation: &Operation) -> Result<(), Cause> {
        let counting = matches!(self.plan.yields, Yield::Count | Yield::Total);
        let at_once = if self.is_merged() || counting { usize::MAX } else { READ_AHEAD_GROUPS };
        let places = Vec::from_iter((0..self.streams.len()).filter(|&place| self.streams[place].needs_page()));
        // Only a scan that sends little is split, so all of a group's parts count as one.
        let groups = places.chunk_by(|&a, &b| self.streams[a].group == self.streams[b].group);
        let count = groups.take(at_once).map(<[usize]>::len).sum();
        self.fetch_for(operation, &places[..count]).await
    }

    async fn fetch_for(&mut self, operation: &Operation, places: &[usize]) -> Result<(), Cause> {
        assert!(
            places.is_empty() || self.time_pin.is_some(),
            "a scan would go on at {:?}, which is not pinned",
            self.time
        );
        places.iter().for_each(|&place| self.streams[place].loan = Loan::default());
        let pages = Fault::unless_moved(self.read_each(operation, places, ReadTime::At(self.time)).await)?;
        let pages = pages.ok_or_else(|| self.interrupted(operation))?;
        self.check_epoch(operation)?;
        places.iter().zip(pages).try_for_each(|(&place, page)| self.streams[place].take(page))
    }

    /// For when some group has no index to order its pages: reads them all, keeping only as many as the limit needs.
    async fn sort_unordered(&mut self, operation: &Operation) -> Result<(), Cause> {
        let Some(sort) = self.sort.take() else { return Ok(()) };
        let (mut sorter, mut pacer) = (Sorter::new(self.plan.limit, &operation.resources()), operation.worker.pacer());
        while let Some((group, document)) = self.next(operation).await? {
            let mut key = sort.key(trusted(&document))?;
            key.extend(group.0.to_be_bytes());
            sorter.push(key, &document)?;
            loop {
                if pacer.is_due() {
                    pacer.pause().await;
                }
                if !sorter.spill()? {
                    break;
                }
            }
        }
        (self.sorted, self.time_pin) = (Some(Box::new(sorter)), None);
        Ok(())
    }
}
