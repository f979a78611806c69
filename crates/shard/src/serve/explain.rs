//! What a group tells of a query's plan.

use bson::raw::CString;
use bson::{RawArrayBuf, RawDocumentBuf, rawdoc};
use waybill_document::{Candidate, IndexSpec};
use waybill_protocol::{AccessPath, Document, Effort, IndexId};

use crate::data::scan::Searched;
use crate::data::search::{Leg, Search};

/// The one document of a page that yields `Yield::Plan`.
pub(crate) fn plan_page(search: &Search, searched: &Searched, bytes_matched: usize) -> Document {
    let scans = (0..).zip(search.legs()).map(|(number, leg)| leg_scan(search, number, leg));
    let join = if search.is_merged() { "SORT_MERGE" } else { "OR" };
    let joined = || rawdoc! { "stage": join, "inputStages": scans.collect::<RawArrayBuf>() };
    let stage = match search.legs() {
        [] => {
            let primary = Candidate::without_arrays(IndexSpec::primary());
            fetch(index_scan("IXSCAN", primary, false, primary.bounds(&search.filter)))
        }
        [leg] if leg.index.is_none() && !search.uses_id_index() => {
            rawdoc! { "stage": "COLLSCAN", "direction": direction(leg.plan.reverse) }
        }
        [leg] => {
            let scan = if search.is_merged() && !leg.plan.ordered { joined() } else { leg_scan(search, 0, leg) };
            if leg.cover.is_some() {
                rawdoc! { "stage": "PROJECTION_COVERED", "inputStage": scan }
            } else {
                fetch(scan)
            }
        }
        _ => fetch(joined()),
    };
    let stage = if search.is_ordered() {
        stage
    } else {
        rawdoc! { "stage": "SORT", "inputStage": stage }
    };
    // Documents are stored by `_id`, so each one that its index leads to is also a key.
    let keys = effort(search, searched).keys_examined;
    rawdoc! { "plan": stage, "keys": keys as i64, "bytes": bytes_matched as i64 }.into_bytes().into()
}

fn fetch(input: RawDocumentBuf) -> RawDocumentBuf {
    rawdoc! { "stage": "FETCH", "inputStage": input }
}

fn leg_scan(search: &Search, number: usize, leg: &Leg) -> RawDocumentBuf {
    let (index, filter) = (leg.candidate(), &search.filter);
    let bounds = search.union().map_or_else(|| index.bounds(filter), |union| union.bounds(filter, number, index));
    index_scan(if leg.plan.skips_repeats() { "DISTINCT_SCAN" } else { "IXSCAN" }, index, leg.plan.reverse, bounds)
}

fn index_scan(stage: &str, index: Candidate, reverse: bool, bounds: Vec<(&str, Vec<String>)>) -> RawDocumentBuf {
    let Candidate { spec, multikey, .. } = index;
    let bounds =
        bounds.into_iter().filter_map(|(path, all)| Some((CString::try_from(path).ok()?, RawArrayBuf::from_iter(all))));
    rawdoc! {
        "stage": stage,
        "keyPattern": spec.pattern().as_document().to_owned(),
        "indexName": spec.name(),
        "isMultiKey": multikey,
        "isUnique": spec.is_unique() || spec == IndexSpec::primary(),
        "isSparse": spec.is_sparse(),
        "isPartial": spec.partial_filter().is_some(),
        "direction": direction(reverse),
        "indexBounds": RawDocumentBuf::from_iter(bounds),
    }
}

fn direction(reverse: bool) -> &'static str {
    if reverse { "backward" } else { "forward" }
}

/// What one run of a search adds to the statistics of its query.
pub(crate) fn effort(search: &Search, searched: &Searched) -> Effort {
    let uses_id_index = search.uses_id_index();
    let access_path = match search.legs() {
        [] => AccessPath::OneId,
        [leg] => match &leg.index {
            Some(index) => AccessPath::Index(index.id),
            None if uses_id_index => AccessPath::Index(IndexId::PRIMARY),
            None => AccessPath::CollectionScan,
        },
        _ => AccessPath::Union,
    };
    Effort {
        keys_examined: (searched.keys + if uses_id_index { searched.documents_by_id } else { 0 }).into(),
        documents_examined: searched.documents.into(),
        access_path: Some(access_path),
        ..Effort::default()
    }
}
