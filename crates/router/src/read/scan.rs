//! One query's pages from every group that may hold a match, merged into one sequence at one time.
//!
//! A fresh read lets each group pick its own time, and each says since when its page has been the same. The latest of
//! those is the scan's time. A page read at or after it is good as it is; only a group that read earlier is asked
//! again. To make that rare, they all stay as near to the router's time as their acknowledged writes allow.

mod current;
mod locking;
mod stranded;

use std::sync::Arc;

use bytes::Bytes;
use smallvec::{SmallVec, smallvec};
use waybill_catalog::{Groups, Route};
use waybill_document::{Code, Filter, Resources, Sort, Sorter, trusted};
use waybill_protocol::{
    BackupRead, Document, GroupId, LocationHintKey, Page, Query, Read, ReadIndex, ReadTime, Rule, Timestamp, Yield,
};

use self::stranded::Asks;
use super::buffer::Buffer;
use super::narrow::{Candidates, Narrowing};
use super::results::shared;
use super::trim;
use crate::error::{Cause, Fault};
use crate::operation::{Loan, Operation};
use crate::routing::OR_MOVED_TOO_OFTEN;
use crate::runtime::try_join_all;
use crate::transaction::{Limit, Pin};

const PAGE_DOCUMENTS: u32 = 1000;
/// A page has more documents if they are small.
const PAGE_BYTES_MIN: usize = 256 << 10;
const FILTER_BYTES_PER_DOCUMENT: usize = 64;
/// How many groups' pages an unsorted scan fetches at once. It bounds what a cursor holds.
const READ_AHEAD_GROUPS: usize = 8;
/// A part that is waiting for its turn asks for no more pages once it holds this much.
const GATHERED_BYTES_MAX: usize = 512 << 10;

pub(crate) struct Scan {
    route: Arc<Route>,
    plan: ScanPlan,
    sort: Option<Sort>,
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

/// One group's part, or a part of that.
pub(super) struct Stream {
    pub(super) group: GroupId,
    documents: Buffer,
    loan: Loan,
    /// The size of its latest page, which is the best guess at the next.
    page_bytes: usize,
    /// The mean in that page, or zero.
    document_bytes: usize,
    /// The sort key of the first of them, once it has been needed.
    head: Option<Vec<u8>>,
    resume: Option<Bytes>,
    /// While it has one, its pages come from a backup.
    read_index: Option<Box<ReadIndex>>,
    limit: Option<u64>,
    /// As in `Read`, for the first page.
    trimmed_limit: Option<u32>,
    /// In place of the query's: one that matches the same documents in this group.
    filter: Option<Document>,
    ordered: bool,
    /// It is a later part of a split scan, and the one before it has not ended. Until then it only gathers pages.
    is_waiting: bool,
    may_have_twins: bool,
    pub(super) matched: u64,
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
    pub(crate) async fn open(operation: &mut Operation, route: Arc<Route>, plan: ScanPlan) -> Result<Self, Fault> {
        let time = operation.snapshot().unwrap_or(Timestamp::MAX);
        let mut targets = route.targets_at(trusted(&plan.query.filter), time)?;
        if targets.is_empty() {
            // Some group must still check the route and the query.
            targets.push(Box::pin(operation.worker.any_that_answers(route.groups())).await);
        }
        if operation.transaction().is_some_and(|transaction| transaction.copies.has_deferred()) {
            Box::pin(operation.send_deferred(&route, &targets)).await?;
        }
        let is_fresh = operation.snapshot().is_none();
        if is_fresh {
            operation.renew_epoch();
        }
        let scan = match operation.lookup_key(&route, &plan, targets.len()) {
            Some(key) => Box::pin(Self::look_up(operation, route, plan, &targets, key)).await?,
            None => Self::open_among(operation, route, plan, &targets).await?,
        };
        scan.check_epoch(operation).map_err(|cause| if is_fresh { Fault::Moved } else { cause.into() })?;
        Ok(scan)
    }

    /// The catalog outlasts every epoch.
    fn check_epoch(&self, operation: &Operation) -> Result<(), Cause> {
        if self.streams.iter().any(|stream| stream.group != GroupId::CATALOG) {
            return operation.check_epoch(self.time);
        }
        operation.worker.epochs().note_catalog_time(self.time);
        Ok(())
    }

    /// Tries first where the value was last located.
    async fn look_up(
        operation: &mut Operation,
        route: Arc<Route>,
        plan: ScanPlan,
        targets: &[GroupId],
        key: LocationHintKey,
    ) -> Result<Self, Fault> {
        if let Some(group) = operation.worker.whereabouts(&route, key).await.filter(|group| targets.contains(group)) {
            let scan = Self::open_in(operation, route.clone(), plan.clone(), &[group]).await?;
            if scan.streams[0].matched > 0 {
                return Ok(scan);
            }
        }
        let scan = Self::open_among(operation, route, plan, targets).await?;
        if let Some(stream) = scan.streams.iter().find(|stream| stream.matched > 0) {
            operation.worker.report_location_hint(&scan.route, key, stream.group);
        }
        Ok(scan)
    }

    /// Asks only those of the `targets` that a global index points to, if there is one that can.
    async fn open_among(
        operation: &mut Operation,
        route: Arc<Route>,
        plan: ScanPlan,
        targets: &[GroupId],
    ) -> Result<Self, Fault> {
        if targets.len() > 1
            && let Some(narrowing) = Narrowing::plan(&route, &plan.query, plan.limit, first_time(operation), targets)
            && narrowing.is_worth_trying(&operation.worker)
        {
            for entries in narrowing.tries() {
                let time = first_time(operation);
                let Some(candidates) = Box::pin(narrowing.look_up(operation, &route, time, entries)).await? else {
                    break;
                };
                let narrowed = Self::open_narrowed(operation, &route, &plan, &narrowing, candidates, time);
                if let Some((scan, pages)) = Box::pin(narrowed).await? {
                    operation.worker.process().narrowed.increment();
                    // A match may yet appear in any group.
                    let limit = plan.limit.filter(|_| scan.plan.query.hint != plan.query.hint);
                    let limit = limit.map(|documents| Limit { documents, index: pages[0].page.index });
                    if let Some(transaction) = operation.transaction_mut() {
                        transaction.note_read(&route, &plan.query, targets.iter().map(|&group| (group, limit)), None);
                    }
                    return scan.begin(operation, pages).await;
                }
            }
            narrowing.note_miss(&operation.worker);
        }
        Self::open_in(operation, route, plan, targets).await
    }

    /// `None` if the candidates turn out not to be enough.
    async fn open_narrowed(
        operation: &mut Operation,
        route: &Arc<Route>,
        plan: &ScanPlan,
        narrowing: &Narrowing,
        candidates: Candidates,
        time: ReadTime,
    ) -> Result<Option<(Self, Pages)>, Fault> {
        let (mut plan, mut wanted) = (plan.clone(), 0);
        if let Some((keys, limit)) = candidates.keys.as_ref().zip(plan.limit) {
            plan.first_page = limit as u32;
            if Rule::CutOffPage.holds() {
                plan.query.hint = Some(narrowing.hint_for(keys));
            }
            if Rule::FillCutOffPage.holds() {
                wanted = limit;
            }
        }
        let mut scan = Self::new(operation, route.clone(), plan, &candidates.groups)?;
        scan.narrowed_by = Some(narrowing.index_name.clone());
        operation.probe_early(route, true, &candidates.groups);
        let pages = async {
            let mut pages = scan.first_pages_and_answers(operation, time.no_earlier_than(candidates.time)).await?;
            if scan.time > candidates.time && Rule::LookUpAgain.holds() {
                let Some(missed) = narrowing.catch_up(operation, route, &candidates, scan.time).await? else {
                    return Ok(None);
                };
                for group in missed {
                    let place = scan.streams.partition_point(|stream| stream.group < group);
                    scan.streams.insert(place, Stream::new(group, scan.plan.limit));
                    pages.insert(place, scan.read(operation, place, ReadTime::At(scan.time)).await?);
                }
            }
            Ok(Some(pages).filter(|pages| pages.iter().map(|it| it.page.matched).sum::<u64>() >= wanted))
        };
        match pages.await {
            // The hint may be to blame, if the index has just been hidden or dropped.
            Err(Fault::Failed(cause)) if cause.code == Code::BadValue => Ok(None),
            pages => match pages.transpose() {
                Some(pages) => Ok(Some(scan.keep_if_current(operation, pages).await?).map(|pages| (scan, pages))),
                None => Ok(None),
            },
        }
    }

    fn new(operation: &Operation, route: Arc<Route>, plan: ScanPlan, groups: &[GroupId]) -> Result<Self, Cause> {
        let sort = plan.query.parsed_sort()?;
        let streams = groups.iter().map(|&group| Stream::new(group, plan.limit)).collect();
        let may_use_backups = operation.may_use_backups && operation.transaction().is_none() && !plan.yields.is_ids();
        Ok(Self {
            route,
            plan,
            sort,
            sorted: None,
            time: Timestamp::ZERO,
            streams,
            narrowed_by: None,
            time_pin: None,
            may_use_backups,
        })
    }

    async fn open_in(
        operation: &mut Operation,
        route: Arc<Route>,
        plan: ScanPlan,
        targets: &[GroupId],
    ) -> Result<Self, Fault> {
        let mut scan = Self::new(operation, route, plan, targets)?;
        let time = first_time(operation);
        if targets.len() > 1 {
            scan.share_out(time, operation.worker.config().trim_margin);
        }
        let mut pages = match operation.transaction() {
            Some(_) => {
                operation.probe_early(&scan.route, true, targets);
                if operation.may_be_far_behind(targets) {
                    Box::pin(operation.try_to_catch_up(&scan.route, targets)).await?;
                    (first_time(operation) == time).then_some(()).ok_or(Fault::Moved)?;
                }
                let pages = Box::pin(scan.first_pages_in_transaction(operation)).await;
                scan.keep_if_current(operation, pages).await?
            }
            None => scan.first_pages(operation, time).await?,
        };
        let pin = match &mut pages[..] {
            [only] => only.page.pin.take().map(|pin| (pin, only.page.matched > 0)),
            _ => None,
        };
        if let Some(transaction) = operation.transaction_mut() {
            let parts =
                scan.streams.iter().zip(&pages).map(|(it, fetched)| (it.group, scan.limit_of(it, &fetched.page)));
            transaction.note_read(&scan.route, &scan.plan.query, parts, pin);
        }
        scan.begin(operation, pages).await
    }

    /// How far the answer can reach in the stream that has this first page.
    fn limit_of(&self, stream: &Stream, page: &Page) -> Option<Limit> {
        let limit = if stream.was_trimmed(page) { Some(page.matched) } else { self.plan.limit };
        limit.map(|documents| Limit { documents, index: page.index })
    }

    /// Asks each group for no more than its share of a limit, and of a list of shard keys.
    fn share_out(&mut self, time: ReadTime, trim_margin: f64) {
        let trimmed_limit = trim::trimmed_limit(&self.plan, self.streams.len(), trim_margin);
        let time = if let ReadTime::At(time) = time { time } else { Timestamp::MAX };
        let mut filters = self.route.split_list(trusted(&self.plan.query.filter), time).unwrap_or_default();
        for stream in &mut self.streams {
            (stream.trimmed_limit, stream.filter) = (trimmed_limit, filters.remove(&stream.group).map(shared));
        }
    }

    async fn begin(mut self, operation: &mut Operation, pages: Pages) -> Result<Self, Fault> {
        for (place, mut fetched) in pages.into_iter().enumerate().rev() {
            let (first, later) = (&mut self.streams[place], std::mem::take(&mut fetched.page.later_parts));
            first.take(fetched)?;
            let later: Vec<_> = later.into_iter().map(|resume| first.later_part(resume)).collect();
            self.streams.insert_many(place + 1, later);
        }
        operation.read_time = self.time;
        if self.streams.iter().any(|stream| stream.resume.is_some()) {
            self.time_pin = Some(operation.worker.pins().pin(self.time));
        }
        if self.streams.iter().any(|stream| !stream.ordered) && !matches!(self.plan.yields, Yield::Total) {
            Box::pin(self.sort_unordered(operation)).await?;
        }
        Ok(self)
    }

    /// If it is by one `_id` and may have met twins, the query to run in its place. That gives them in the order of their
    /// shard keys, where this would in an order that a move can change.
    pub(crate) fn query_for_twins(&self) -> Option<Query> {
        let holders = self.streams.iter().filter(|stream| stream.matched > 0 || stream.resume.is_some()).count();
        let key = self.route.shard_key().filter(|_| holders > 1 || self.streams.iter().any(|it| it.may_have_twins))?;
        let query = &self.plan.query;
        let sort = key.twins_order(&Filter::parse(trusted(&query.filter)).ok()?, query.sort.as_deref().map(trusted))?;
        Some(Query { sort: Some(shared(sort)), ..query.clone() })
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
        let place = match &self.sort {
            Some(_) if self.streams.iter().any(Stream::needs_page) => None,
            Some(sort) if self.streams.len() > 1 => {
                for stream in self.streams.iter_mut().filter(|stream| stream.head.is_none()) {
                    stream.head = stream.documents.front()?.map(|document| sort.key(trusted(document))).transpose()?;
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
        let at_once = if self.sort.is_some() || counting { usize::MAX } else { READ_AHEAD_GROUPS };
        let places = Vec::from_iter((0..self.streams.len()).filter(|&place| self.streams[place].needs_page()));
        // Only a scan that sends little is split, so all of a group's parts count as one.
        let groups = places.chunk_by(|&a, &b| self.streams[a].group == self.streams[b].group);
        let count = groups.take(at_once).map(<[usize]>::len).sum();
        self.fetch_for(operation, &places[..count]).await
    }

    async fn first_pages(&mut self, operation: &Operation, mut time: ReadTime) -> Result<Pages, Fault> {
        // A write would only have to search again, if it were given documents that have since changed.
        if let ReadTime::Fresh { floor } = time
            && (self.streams.len() > 1 || self.narrowed_by.is_some())
            && !self.plan.yields.is_ids()
            // A group is sure to have the tally only of its present.
            && !(trusted(&self.plan.query.filter).is_empty() && self.plan.yields.needs().only_counts)
        {
            time = ReadTime::EarliestFresh { floor };
        }
        let mut pages: Pages = match self.streams.len() {
            1 => smallvec![self.read(operation, 0, time).await?],
            count => self.read_each(operation, &Vec::from_iter(0..count), time).await?.into(),
        };
        loop {
            let changed_at = pages.iter().map(|it| it.page.unchanged_since).max().unwrap_or_default();
            // Rows that were trimmed off may have changed later still, so a fresh read that wants them must settle anew.
            time = time.no_earlier_than(changed_at);
            self.time = time.floor();
            let early: Vec<_> = (0..pages.len()).filter(|&place| pages[place].page.time < self.time).collect();
            if !early.is_empty() {
                operation.worker.process().read_again.add(early.len() as u64);
            }
            self.read_again(operation, &mut pages, &early, ReadTime::At(self.time)).await?;
            let short = self.trimmed_too_far(&pages)?;
            if short.is_empty() {
                return Ok(pages);
            }
            short.iter().for_each(|&place| self.streams[place].trimmed_limit = None);
            self.read_again(operation, &mut pages, &short, time).await?;
        }
    }

    async fn read_again(
        &self,
        operation: &Operation,
        pages: &mut Pages,
        places: &[usize],
        time: ReadTime,
    ) -> Result<(), Fault> {
        if !places.is_empty() {
            let again = self.read_each(operation, places, time).await?;
            places.iter().zip(again).for_each(|(&place, page)| pages[place] = page);
        }
        Ok(())
    }

    /// The places of the pages that may have left out part of the answer.
    fn trimmed_too_far(&self, pages: &Pages) -> Result<Vec<usize>, Cause> {
        let is_trimmed = |&place: &usize| self.streams[place].was_trimmed(&pages[place].page);
        if !(0..pages.len()).any(|place| is_trimmed(&place)) || !Rule::RefillTrimmedPages.holds() {
            return Ok(Vec::new());
        }
        let rows: Vec<_> = pages.iter().map(|fetched| &fetched.page).collect();
        let used_up = trim::used_up(&rows, self.sort.as_ref(), self.plan.limit.unwrap_or(u64::MAX))?;
        Ok(used_up.into_iter().filter(is_trimmed).collect())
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

    async fn read_each(&self, operation: &Operation, places: &[usize], time: ReadTime) -> Result<Vec<Fetched>, Fault> {
        let asks = Asks::default();
        let read = || try_join_all(places.iter().map(|&place| self.read_on_loan(operation, place, time, &asks)));
        self.outlast_outages(operation, places, time, &asks, read).await
    }

    async fn read(&self, operation: &Operation, place: usize, time: ReadTime) -> Result<Fetched, Fault> {
        let asks = Asks::default();
        let read = || self.read_on_loan(operation, place, time, &asks);
        self.outlast_outages(operation, &[place], time, &asks, read).await
    }

    /// Most first pages are small, so none is paid for in advance. One that proves too large for the memory that is free
    /// is dropped, and read again when there is room.
    async fn read_on_loan(
        &self,
        operation: &Operation,
        place: usize,
        time: ReadTime,
        asks: &Asks,
    ) -> Result<Fetched, Fault> {
        // A write keeps its IDs while it waits for locks, so a lock's holder must not come to wait for their memory.
        let borrower = || operation.borrower().filter(|_| !self.plan.yields.is_ids());
        let (mut loan, mut bytes) = (Loan::default(), self.streams[place].page_bytes);
        loop {
            if !loan.covers(bytes)
                && let Some(borrower) = borrower()
            {
                // With a margin, or every page that is a little larger than the last would be read twice.
                Box::pin(borrower.grow(&mut loan, bytes + bytes / 8, &operation.worker)).await;
            }
            asks.begin(place, operation.worker.now().instant);
            let page = self.ask(operation, place, time).await?;
            asks.end(place);
            bytes = page.documents.iter().map(Document::len).sum();
            if loan.covers(bytes) || borrower().is_none_or(|borrower| borrower.grow_now(&mut loan, bytes)) {
                return Ok(Fetched { page, bytes, loan, is_current: false });
            }
        }
    }

    async fn ask(&self, operation: &Operation, place: usize, time: ReadTime) -> Result<Page, Fault> {
        let stream = &self.streams[place];
        let page_documents_max = match (&self.plan.yields, &stream.resume) {
            (Yield::Total, _) if self.plan.first_page < u32::MAX => {
                self.plan.first_page.saturating_sub(stream.matched as u32)
            }
            (Yield::Count | Yield::Total | Yield::Partial(_) | Yield::Distinct { .. }, _) => u32::MAX,
            (_, None) => self.plan.first_page.max(1),
            // Each page sends, parses and plans the filter again, which must not outweigh its documents.
            (_, Some(_)) => {
                let to_outweigh = (self.plan.query.filter.len() / FILTER_BYTES_PER_DOCUMENT) as u32;
                let to_fill = PAGE_BYTES_MIN.checked_div(stream.document_bytes).unwrap_or(0) as u32;
                self.plan.first_page.max(PAGE_DOCUMENTS).max(to_outweigh).max(to_fill)
            }
        };
        let read = Read {
            collection: self.route.reference(stream.group),
            query: Query {
                filter: stream.filter.as_ref().unwrap_or(&self.plan.query.filter).clone(),
                ..self.plan.query.clone()
            },
            time,
            transaction: operation.transaction().and_then(|transaction| transaction.writes_at(stream.group)),
            yields: self.plan.yields.clone(),
            limit: stream.limit,
            trimmed_limit: stream.trimmed_limit,
            page_documents_max,
            may_split: true,
            may_use_backups: self.may_use_backups,
            reader_confirms: false,
            resume: stream.resume.clone(),
        };
        if let Some(read_index) = &stream.read_index
            && let Some(page) = Box::pin(self.ask_backup(operation, stream.group, &read, **read_index)).await?
        {
            return Ok(page);
        }
        operation.ask_read(&self.route, stream.group, read).await
    }

    async fn ask_backup(
        &self,
        operation: &Operation,
        group: GroupId,
        read: &Read,
        read_index: ReadIndex,
    ) -> Result<Option<Page>, Cause> {
        let page =
            operation.ask_backup_to_read(&self.route, group, BackupRead { read: read.clone(), read_index }).await?;
        let counters = operation.worker.process();
        if page.is_some() { &counters.backup_pages } else { &counters.backup_fallbacks }.increment();
        Ok(page.map(|page| Page { read_index: Some(read_index.into()), ..page }))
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

fn first_time(operation: &Operation) -> ReadTime {
    operation.snapshot().map_or_else(|| ReadTime::Fresh { floor: operation.worker.floor() }, ReadTime::At)
}

impl Stream {
    fn new(group: GroupId, limit: Option<u64>) -> Self {
        let (documents, loan, page_bytes) = Default::default();
        Self {
            group,
            documents,
            loan,
            page_bytes,
            document_bytes: 0,
            head: None,
            resume: None,
            read_index: None,
            limit,
            trimmed_limit: None,
            filter: None,
            ordered: true,
            is_waiting: false,
            may_have_twins: false,
            matched: 0,
        }
    }

    fn needs_page(&self) -> bool {
        (self.documents.is_empty()
            || self.is_waiting && self.documents.memory_bytes() < GATHERED_BYTES_MAX && !self.documents.is_spilled())
            && self.resume.is_some()
    }

    fn has_ended(&self) -> bool {
        !self.is_waiting && self.documents.is_empty() && self.resume.is_none()
    }

    fn later_part(&self, resume: Bytes) -> Self {
        let (filter, ordered, read_index) = (self.filter.clone(), self.ordered, self.read_index.clone());
        Self {
            resume: Some(resume),
            read_index,
            filter,
            ordered,
            is_waiting: true,
            document_bytes: self.document_bytes,
            ..Self::new(self.group, self.limit)
        }
    }

    fn was_trimmed(&self, page: &Page) -> bool {
        page.ordered && self.trimmed_limit.is_some_and(|rows| page.matched >= rows.into())
    }

    /// Only when the last page has been used up, or while it is waiting.
    fn take(&mut self, Fetched { page, bytes, loan, .. }: Fetched) -> Result<(), Cause> {
        (self.loan, self.page_bytes, self.trimmed_limit) = (loan, bytes, None);
        self.document_bytes = bytes / page.documents.len().max(1);
        if page.ordered {
            self.limit = self.limit.map(|limit| limit.saturating_sub(page.matched));
        }
        self.resume = page.resume.filter(|_| self.limit != Some(0));
        self.read_index = page.read_index;
        if self.documents.is_empty() {
            self.documents = page.documents.into();
        } else {
            page.documents.into_iter().try_for_each(|document| self.documents.push(document))?;
        }
        (self.ordered, self.may_have_twins) = (page.ordered, page.may_have_twins);
        self.matched = self.matched.saturating_add(page.matched);
        Ok(())
    }
}
