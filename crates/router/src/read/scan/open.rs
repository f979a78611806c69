//! Opening a scan: which groups to ask, by the route, a location hint or a global index, and what a transaction notes of it.

use std::sync::Arc;

use waybill_catalog::Route;
use waybill_document::{Code, trusted};
use waybill_protocol::{GroupId, LocationHintKey, Page, ReadTime, Rule, Timestamp, Yield};

use super::{Pages, Scan, ScanPlan, Stream};
use crate::error::{Cause, Fault};
use crate::operation::Operation;
use crate::read::narrow::{Candidates, Narrowing};
use crate::read::results::shared;
use crate::read::trim;
use crate::runtime::in_box;
use crate::transaction::Limit;

impl Scan {
    pub(crate) async fn open(operation: &mut Operation, route: Arc<Route>, plan: ScanPlan) -> Result<Self, Fault> {
        Self::open_by(operation, route, &plan).await
    }

    /// It is for the path of every `find`, where each future that took the plan would keep two copies.
    pub(in crate::read) async fn open_by(
        operation: &mut Operation,
        route: Arc<Route>,
        plan: &ScanPlan,
    ) -> Result<Self, Fault> {
        let time = operation.snapshot().unwrap_or(Timestamp::MAX);
        let mut targets = operation.worker.paced(|| route.targets_at(trusted(&plan.query.filter), time)).await?;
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
        // A spanning index costs no more than a location hint, and is never wrong.
        let is_sure = || Narrowing::by_unique_keys(&route, &plan.query, first_time(operation), &targets).is_some();
        let key = || operation.lookup_key(&route, plan, targets.len()).filter(|_| !is_sure());
        let scan = match operation.worker.paced(key).await {
            Some(key) => Box::pin(Self::look_up(operation, route, plan, &targets, key)).await?,
            None => Self::open_among(operation, route, plan, &targets).await?,
        };
        scan.check_epoch(operation).map_err(|cause| if is_fresh { Fault::Moved } else { cause.into() })?;
        Ok(scan)
    }

    /// Reads the present, outside any transaction, and only in a group that the caller has picked by this route.
    pub(in crate::read) async fn open_in_owner(
        operation: &mut Operation,
        route: Arc<Route>,
        plan: ScanPlan,
        owner: GroupId,
    ) -> Result<Self, Fault> {
        operation.renew_epoch();
        let scan = Self::open_in(operation, route, &plan, &[owner]).await?;
        scan.check_epoch(operation).map_err(|_| Fault::Moved)?;
        Ok(scan)
    }

    /// Tries first where the value was last located.
    async fn look_up(
        operation: &mut Operation,
        route: Arc<Route>,
        plan: &ScanPlan,
        targets: &[GroupId],
        key: LocationHintKey,
    ) -> Result<Self, Fault> {
        if let Some(group) = operation.worker.whereabouts(&route, key).await.filter(|group| targets.contains(group)) {
            let scan = Self::open_in(operation, route.clone(), plan, &[group]).await?;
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
        plan: &ScanPlan,
        targets: &[GroupId],
    ) -> Result<Self, Fault> {
        let narrow = || Narrowing::plan(&route, &plan.query, plan.limit, first_time(operation), targets);
        if targets.len() > 1
            && let Some(narrowing) = operation.worker.paced(narrow).await
            && narrowing.is_worth_trying(&operation.worker)
        {
            for entries in narrowing.tries() {
                let time = first_time(operation);
                let Some(candidates) = Box::pin(narrowing.look_up(operation, &route, time, entries)).await? else {
                    break;
                };
                let narrowed = Self::open_narrowed(operation, &route, plan, &narrowing, candidates, time);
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
            index_order: None,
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
        plan: &ScanPlan,
        targets: &[GroupId],
    ) -> Result<Self, Fault> {
        let mut scan = Self::new(operation, route, plan.clone(), targets)?;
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
                let pages = in_box(|| scan.first_pages_in_transaction(operation)).await;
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
    pub(super) fn limit_of(&self, stream: &Stream, page: &Page) -> Option<Limit> {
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
}

pub(super) fn first_time(operation: &Operation) -> ReadTime {
    operation.snapshot().map_or_else(|| ReadTime::Fresh { floor: operation.worker.floor() }, ReadTime::At)
}
