//! What a group tells of a query's plan.

use bson::{RawArrayBuf, RawDocumentBuf, rawdoc};
use waybill_document::IndexSpec;
use waybill_protocol::{AccessPath, Document, Effort, IndexId};

use crate::data::scan::Searched;
use crate::data::search::{Leg, Search};

/// The one document of a page that yields `Yield::Plan`.
pub(crate) fn plan_page(search: &Search, searched: &Searched, bytes_matched: usize) -> Document {
    let stage = match search.legs() {
        [] => fetch(index_scan(IndexSpec::primary(), false, false)),
        [leg] if leg.index.is_none() && !search.uses_id_index() => {
            rawdoc! { "stage": "COLLSCAN", "direction": direction(leg.plan.reverse) }
        }
        [leg] => fetch(leg_scan(leg)),
        legs => fetch(rawdoc! { "stage": "OR", "inputStages": legs.iter().map(leg_scan).collect::<RawArrayBuf>() }),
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

fn leg_scan(leg: &Leg) -> RawDocumentBuf {
    match &leg.index {
        Some(index) => index_scan(&index.spec, index.state.multikey, leg.plan.reverse),
        None => index_scan(IndexSpec::primary(), false, leg.plan.reverse),
    }
}

fn index_scan(spec: &IndexSpec, multikey: bool, reverse: bool) -> RawDocumentBuf {
    rawdoc! {
        "stage": "IXSCAN",
        "keyPattern": spec.pattern().as_document().to_owned(),
        "indexName": spec.name(),
        "isMultiKey": multikey,
        "isUnique": spec.is_unique() || spec == IndexSpec::primary(),
        "isSparse": spec.is_sparse(),
        "isPartial": spec.partial_filter().is_some(),
        "direction": direction(reverse),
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
