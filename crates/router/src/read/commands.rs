//! The commands that read.

use std::collections::BTreeMap;

use bson::raw::CStr;
use bson::{RawArrayBuf, RawBson, RawBsonRef, RawDocumentBuf, cstr};
use waybill_catalog::Buckets;
use waybill_catalog::Route;
use waybill_document::{
    Code, Collation, DOCUMENT_BYTES_MAX, Filter, FirstOfEach, PARSED_GROWTH, PatternMeter, Projection, Sort, Source,
    bounded, field, trusted,
};
use waybill_protocol::{Document, Query, Yield};

use super::cursor::{Batch, Batching};
use super::results::{Found, Results, shared};
use super::scan::{Scan, ScanPlan};
use crate::error::{Cause, Fault, Result};
use crate::operation::{Operation, Scope};
use crate::runtime::rarely;

#[derive(Clone, Debug)]
pub struct Find {
    pub query: Query,
    pub projection: Option<Document>,
    pub skip: u64,
    /// Never zero: MongoDB's `limit: 0` is `None`.
    pub limit: Option<u64>,
}

/// What a query's comparisons take from its collection: the collation, and the order of names in a `MetaField`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Inherits {
    All,
    /// A pipeline has one for all the collections that it reads.
    AllButCollation,
    Nothing,
}

/// What a pipeline lets the groups do, so as to send less; see `Source`.
pub(super) enum Saving {
    None,
    Partial(Document),
    First(FirstOfEach),
}

const PROJECTED_DEPTH_MAX: usize = 32;
/// Sending fewer documents than this costs less than another round trip.
const SKIP_IN_GROUP_MIN: u64 = 200;

impl Saving {
    pub(super) fn applied_to(self, yields: Yield) -> Yield {
        match self {
            Self::None => yields,
            Self::Partial(stages) => Yield::Partial(stages),
            Self::First(first) => Yield::Distinct { projection: yields.projection().cloned(), first: first.into() },
        }
    }
}

impl Find {
    pub(super) fn of_source(source: Source, hint: Option<Document>) -> (Self, Saving) {
        let Source { filter, sort, skip, limit, projection, partial, first, .. } = source;
        let query = Query { filter: shared(filter), sort: sort.map(shared), hint };
        let saving = partial.map(shared).map(Saving::Partial).or(first.map(Saving::First));
        (Self { query, projection: projection.map(shared), skip, limit }, saving.unwrap_or(Saving::None))
    }
}

impl Operation {
    pub async fn find(&mut self, namespace: &str, find: Find, batching: Batching) -> Result<Batch> {
        perform_read!(self, async {
            let measured = match find.query.measured(find.projection.as_ref())? {
                Some((query, projection)) => Find { query, projection: Some(projection), ..find },
                None => find.clone(),
            };
            let found = match self.found(namespace, measured, Saving::None, batching.first_size(), Inherits::All).await
            {
                Err(cause) if cause.code == Code::CommandNotSupportedOnView => {
                    return rarely(|| self.find_in_view(namespace, &find, batching)).await;
                }
                found => found?,
            };
            self.first_batch(namespace, Results::of_scan(found), batching).await
        })
    }

    /// Finds measurements in `series`, and gives each as a bucket, by a cursor on `namespace`.
    pub async fn find_buckets(
        &mut self,
        [namespace, series]: [&str; 2],
        buckets: Buckets,
        find: Find,
        batching: Batching,
    ) -> Result<Batch> {
        perform_read!(self, async {
            let found = self.found(series, find.clone(), Saving::None, batching.first_size(), Inherits::All).await?;
            let mut results = Results::of_scan(found);
            results.buckets = Some(Box::new(buckets.clone().numbered_from(self.worker.random())));
            self.first_batch(namespace, results, batching).await
        })
    }

    pub async fn count(&mut self, namespace: &str, query: Query, skip: u64, limit: Option<u64>) -> Result<u64> {
        self.count_by(Yield::Total, namespace, query, skip, limit).await
    }

    pub(crate) async fn count_by(
        &mut self,
        yields: Yield,
        namespace: &str,
        query: Query,
        skip: u64,
        limit: Option<u64>,
    ) -> Result<u64> {
        perform_read!(self, async {
            let needed = limit.map(|limit| limit.saturating_add(skip));
            let plan =
                ScanPlan { limit: needed, ..ScanPlan::whole(Query { sort: None, ..query.clone() }, yields.clone()) };
            let scan = match self.scan(namespace, &plan, Inherits::All).await {
                Err(cause) if cause.code == Code::CommandNotSupportedOnView => {
                    return Box::pin(self.count_in_view(namespace, &query, skip, limit)).await;
                }
                scan => scan?,
            };
            let Some(mut scan) = scan else { return Ok(0) };
            scan.next(self).await?;
            let matched: u64 = scan.streams.iter().map(|stream| stream.matched).sum();
            Ok(matched.min(needed.unwrap_or(u64::MAX)).saturating_sub(skip))
        })
    }

    pub async fn distinct(&mut self, namespace: &str, path: &str, query: Query) -> Result<RawArrayBuf> {
        perform_read!(self, async {
            let plan = ScanPlan::whole(Query { sort: None, ..query.clone() }, values_at(path)?);
            let path: Vec<_> = path.split('.').collect();
            let mut values = Distinct::default();
            let mut gather = |document: &Document, collation| {
                values.collation = collation;
                bounded(|| values.gather(trusted(document).into(), &path))
            };
            match self.scan(namespace, &plan, Inherits::All).await {
                Ok(Some(mut scan)) => {
                    let mut pacer = self.worker.pacer();
                    let collation = Collation::of_filter(trusted(&scan.query().filter)).unwrap_or_default();
                    while let Some((_, document)) = scan.next(self).await? {
                        pacer.pause_if_due().await;
                        gather(&document, collation)?;
                    }
                }
                Err(cause) if cause.code == Code::CommandNotSupportedOnView => {
                    Box::pin(self.visit_view(namespace, &query, gather)).await?
                }
                absent => drop(absent?),
            }
            Ok(values.by_key.into_values().collect())
        })
    }

    pub(super) fn may_read_again(&self, cause: &Cause) -> bool {
        matches!(cause.code, Code::QueryPlanKilled | Code::SnapshotUnavailable)
            && matches!(self.scope, Scope::Plain | Scope::Snapshot(None))
            && self.read_only
    }

    pub(super) async fn found(
        &mut self,
        namespace: &str,
        find: Find,
        saving: Saving,
        first_batch: u32,
        inherits: Inherits,
    ) -> Result<Found, Cause> {
        let Find { query, projection, skip, limit } = find;
        let (asked, is_partial) = (projection.clone(), matches!(saving, Saving::Partial(_)));
        let (yields, mut projection) = match (projection, &query.sort) {
            (Some(projection), Some(sort)) if waybill_catalog::natural_direction(trusted(sort)).is_none() => {
                let parse = || {
                    let patterns = PatternMeter::start();
                    query.parsed_projection(&projection).map(|parsed| (parsed, patterns.bytes()))
                };
                let ((parsed, filter), pattern_bytes) = self.worker.paced(parse).await?;
                let sort = Sort::parse(trusted(sort))?;
                if parsed.may_precede(&sort) {
                    (Yield::Projected(projection), None)
                } else {
                    let inputs = parsed.inputs_with(&sort).map(shared);
                    let bytes = (projection.len() + query.filter.len()) * PARSED_GROWTH + pattern_bytes;
                    (inputs.map_or(Yield::Documents, Yield::Projected), Some(Box::new((parsed, filter, bytes))))
                }
            }
            (projection, _) => (projection.map_or(Yield::Documents, Yield::Projected), None),
        };
        let yields = saving.applied_to(yields);
        let first_page = skip.saturating_add(first_batch.into()).try_into().unwrap_or(u32::MAX);
        let unbound = query.filter.clone();
        let plan = ScanPlan { query, yields, limit: limit.map(|limit| limit.saturating_add(skip)), first_page };
        let (scan, unskipped) = match skip {
            ..SKIP_IN_GROUP_MIN => (self.scan(namespace, &plan, inherits).await?, skip),
            _ => rarely(|| self.scan_skipping(namespace, &plan, skip, inherits)).await?,
        };
        let scan = scan.filter(|_| limit != Some(0));
        if let Some(query) = scan.as_ref().filter(|_| !is_partial).and_then(Scan::query_for_twins) {
            drop(scan);
            let find = Find { query, projection: asked, skip, limit };
            return rarely(|| self.found(namespace, find, Saving::None, first_batch, inherits)).await;
        }
        if let (Some(kept), Some(asked), Some(scan)) = (&mut projection, &asked, &scan)
            && let bound = scan.route.binding().bind_projection(asked)
            && (bound.is_some() || scan.query().filter != unbound)
        {
            (kept.0, kept.1) = scan.query().parsed_projection(bound.as_ref().unwrap_or(asked))?;
        }
        Ok(Found { scan, skip: unskipped, limit, projection, pages: None })
    }

    /// Also gives how many documents the caller has still to skip.
    async fn scan_skipping(
        &mut self,
        namespace: &str,
        plan: &ScanPlan,
        skip: u64,
        inherits: Inherits,
    ) -> Result<(Option<Scan>, u64), Cause> {
        match self.scan_beyond(namespace, plan, skip, inherits).await? {
            Some(scan) => Ok((Some(scan), 0)),
            None => Ok((self.scan(namespace, plan, inherits).await?, skip)),
        }
    }

    /// Has a query's one group pass over its first matches, which it can often do in an index alone. `None` if it cannot.
    async fn scan_beyond(
        &mut self,
        namespace: &str,
        plan: &ScanPlan,
        skip: u64,
        inherits: Inherits,
    ) -> Result<Option<Scan>, Cause> {
        let route = self.worker.routes().get(namespace);
        let groups = self.worker.paced(|| route?.targets(trusted(&plan.query.filter)).ok()).await;
        let is_plain = matches!(plan.yields, Yield::Documents | Yield::Projected(_)) && self.transaction().is_none();
        if !is_plain || plan.first_page == u32::MAX || groups.is_none_or(|groups| groups.len() != 1) {
            return Ok(None);
        }
        let counting = ScanPlan { yields: Yield::Total, first_page: skip as u32, ..plan.clone() };
        let Some(scan) = self.scan(namespace, &counting, inherits).await? else { return Ok(None) };
        let yields = bound_yields(plan.yields.clone(), &scan.route);
        scan.go_on_as(self, yields, plan.first_page - skip as u32).await
    }

    /// `None` if there is no such collection.
    async fn scan(&mut self, namespace: &str, plan: &ScanPlan, inherits: Inherits) -> Result<Option<Scan>, Cause> {
        self.read_time = loop {
            if let Some(route) = self.route(namespace, false).await? {
                let default = route.binding().collation();
                let mut plan = plan.clone();
                let filter = trusted(&plan.query.filter);
                if inherits != Inherits::All && !default.is_simple() && Collation::of_filter(filter).is_none() {
                    plan.query.filter = shared(Collation::SIMPLE.attach(filter));
                }
                let Some(query) = self.bind(&route, plan.query, inherits == Inherits::Nothing).await? else { continue };
                (plan.query, plan.yields) = (query, bound_yields(plan.yields, &route));
                if let Some(scan) = Fault::unless_moved(Scan::open_by(self, route, &plan).await).transpose() {
                    self.met_collation.get_or_insert(default);
                    return scan.map(Some);
                }
                continue;
            }
            let time = self.snapshot().unwrap_or_else(|| self.worker.tick());
            // A session's later reads will be at this time, and the catalog's answer was for an earlier one.
            let is_chosen_here = matches!(self.scope, Scope::Snapshot(None));
            if !is_chosen_here || Box::pin(self.reading_at(time).route(namespace, false)).await?.is_none() {
                break time;
            }
        };
        self.met_collation.get_or_insert_default();
        // No group will look at the query, and a bad one is an error all the same.
        Filter::parse(trusted(&plan.query.filter))?;
        plan.query.sort.as_ref().map(|sort| Sort::parse(trusted(sort))).transpose()?;
        if let Some(projection) = plan.yields.projection() {
            Projection::parse(trusted(projection))?;
        }
        Ok(None)
    }
}

fn bound_yields(yields: Yield, route: &Route) -> Yield {
    let Yield::Projected(projection) = &yields else { return yields };
    route.binding().bind_projection(projection).map_or(yields, Yield::Projected)
}

pub(super) fn values_at(path: &str) -> Result<Yield, Cause> {
    // A projection cannot pick an array's item by its number, so it stops short of one.
    let is_name = |&(depth, name): &(usize, &str)| {
        !name.is_empty()
            && !name.starts_with('$')
            && (depth == 0 || name.parse::<usize>().is_err() && !name.contains('\0'))
    };
    let names: Vec<_> =
        path.split('.').enumerate().take(PROJECTED_DEPTH_MAX).take_while(is_name).map(|it| it.1).collect();
    let Some(&root) = names.first() else { return Ok(Yield::Documents) };
    let mut projection = RawDocumentBuf::new();
    projection.append(<&CStr>::try_from(names.join(".").as_str())?, 1);
    if root != "_id" {
        projection.append(cstr!("_id"), 0);
    }
    let first = FirstOfEach { path: path.to_owned(), count: 1, is_of_items: true }.into();
    Ok(Yield::Distinct { projection: Some(shared(projection)), first })
}

#[derive(Default)]
struct Distinct {
    collation: Collation,
    by_key: BTreeMap<Vec<u8>, RawBson>,
    bytes: usize,
    key_bytes: usize,
}

impl Distinct {
    /// A collation's keys may be several times as long as their texts.
    const KEY_BYTES_MAX: usize = 8 * DOCUMENT_BYTES_MAX;

    /// An array stands for its elements, at the end of the path and along it, unless the path picks one by number.
    fn gather(&mut self, value: RawBsonRef, path: &[&str]) -> Result<(), Cause> {
        match (value, path) {
            (RawBsonRef::Array(array), []) => array.into_iter().try_for_each(|element| self.add(element?)),
            (_, []) => self.add(value),
            (RawBsonRef::Document(document), [name, rest @ ..]) => {
                field(document, name).map_or(Ok(()), |value| self.gather(value, rest))
            }
            // As in MongoDB, digits can only be a position, and `01` is none.
            (RawBsonRef::Array(array), [name, rest @ ..])
                if !name.is_empty() && name.bytes().all(|it| it.is_ascii_digit()) =>
            {
                let place = name.parse::<usize>().ok().filter(|_| *name == "0" || !name.starts_with('0'));
                place.map_or(Ok(None), |place| array.get(place))?.map_or(Ok(()), |element| self.gather(element, rest))
            }
            (RawBsonRef::Array(array), _) => array.into_iter().try_for_each(|element| match element? {
                element @ RawBsonRef::Document(_) => self.gather(element, path),
                _ => Ok(()),
            }),
            _ => Ok(()),
        }
    }

    fn add(&mut self, value: RawBsonRef) -> Result<(), Cause> {
        let mut encoded = Vec::new();
        self.collation.encode(value, &mut encoded)?;
        if !self.by_key.contains_key(&encoded) {
            let further_digits = self.by_key.len().checked_ilog10().unwrap_or(0) as usize;
            let as_first = RawArrayBuf::from_iter([value]).as_bytes().len() - RawArrayBuf::new().as_bytes().len();
            self.bytes += as_first + further_digits;
            self.key_bytes += encoded.len();
            self.by_key.insert(encoded, value.into());
        }
        if self.bytes > DOCUMENT_BYTES_MAX || self.key_bytes > Self::KEY_BYTES_MAX {
            return Err(Cause::new(Code(17217), "distinct too big, 16mb cap"));
        }
        Ok(())
    }
}
