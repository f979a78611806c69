//! BSON and the query language. Errors are fine, but whatever is produced must be well formed.

use bson::{DateTime, Document, RawDocument, RawDocumentBuf, Timestamp, oid::ObjectId, rawdoc};
use waybill_document::{
    Filter, IndexSpec, KeyPattern, Projection, Result, Sort, Update, UpdateContext, Validator, Variables, compare, key,
    storable, validate,
};

use crate::documents::split;
use crate::memory_host;

const CONTEXT: UpdateContext =
    UpdateContext { now: DateTime::from_millis(0), timestamp: Timestamp { time: 1, increment: 1 } };
/// So little that sorts and groups spill.
const SPILLING_BYTES: usize = 200;
const NEW_ID: ObjectId = ObjectId::from_bytes([0; 12]);

/// What passes validation can be read by another library, and its keys sort as its values do.
pub(super) fn bytes(input: &[u8]) {
    let _ = validate(input);
    let documents = split(input);
    for document in &documents {
        assert!(Document::try_from(*document).is_ok(), "the bson crate cannot read a valid document");
        check(storable(document, || NEW_ID).map(|stored| stored.into_owned()));
        ask(document, &[document]);
    }
    let values: Vec<_> = documents.iter().flat_map(|document| document.iter().flatten()).take(24).collect();
    let encoded = |value| {
        let mut bytes = Vec::new();
        key::encode(value, &mut bytes).map(|()| bytes)
    };
    for pair in values.windows(2) {
        let (a, b) = (pair[0].1, pair[1].1);
        if let (Ok(a_key), Ok(b_key), Ok(order)) = (encoded(a), encoded(b), compare(a, b)) {
            assert_eq!(a_key.cmp(&b_key), order, "keys and values differ in order");
        }
    }
}

/// The first document is shaped like a golden case, and is asked of the others.
pub(super) fn question(input: &[u8]) {
    if let [case, documents @ ..] = &split(input)[..] {
        ask(case, documents);
    }
}

fn ask(case: &RawDocument, documents: &[&RawDocument]) {
    let part = |name| case.get_document(name).unwrap_or(case);
    let filter = Filter::parse(part("update").get_document("q").unwrap_or(part("filter"))).unwrap_or_default();
    let (sort, index) = (Sort::parse(part("sort")), IndexSpec::parse(part("index")));
    let (projection, update) = (Projection::parse(part("projection")), Update::parse(part("update")));
    let pattern = KeyPattern::parse(part("index").get_document("key").unwrap_or(part("sort")));
    plan(&filter, sort.as_ref().ok(), index.as_ref().ok());
    let variables = Variables::new(case.get_document("let").ok(), CONTEXT).unwrap_or_default();
    let bound =
        [variables.bind_filter(part("filter")), variables.bind_update(part("update")), variables.bind_stage(case)];
    bound.into_iter().filter_map(Result::transpose).for_each(check);
    let validator = Validator::parse(&rawdoc! {"validator": part("filter").to_owned()}).unwrap_or_default();
    for document in documents {
        let _ = validator.as_ref().map(|validator| (validator.accepts(document), validator.refusal(document)));
        let _ = filter.matches(document);
        let _ = sort.as_ref().map(|sort| sort.key(document));
        let _ = pattern.as_ref().map(|pattern| pattern.shard_key(document));
        let _ =
            index.as_ref().map(|index| (index.keys(document), index.duplicate_key_error("d.c", document, Some(&[]))));
        projection.iter().for_each(|projection| check(projection.apply(document, &filter)));
        update.iter().for_each(|update| check(update.apply(document, &filter, &CONTEXT)));
    }
    update.iter().for_each(|update| check(update.upsert(&filter, &CONTEXT, NEW_ID)));
    let _ = match case.get("expression") {
        Ok(Some(expression)) => aggregate(&rawdoc! {"pipeline": [{"$set": {"v": expression.to_owned()}}]}, documents),
        _ => aggregate(case, documents),
    };
}

fn plan(filter: &Filter, sort: Option<&Sort>, index: Option<&IndexSpec>) {
    let usual = IndexSpec::parse(&rawdoc! {"key": {"a": 1, "b": -1}, "name": "usual"}).expect("it is valid");
    for multikey in [false, true] {
        let specs = index.into_iter().chain([&usual]);
        let candidates: Vec<_> =
            specs.map(|spec| waybill_document::Candidate { spec, multikey, contents: None }).collect();
        let _ = waybill_document::plan(filter, sort, None, &candidates);
    }
}

fn aggregate(case: &RawDocument, documents: &[&RawDocument]) -> Result<()> {
    let documents: Vec<_> = documents.iter().map(|&document| document.to_owned()).collect();
    for stage_bytes_max in [SPILLING_BYTES, 1 << 20] {
        let out = memory_host::aggregate(case.get_array("pipeline")?, &documents, stage_bytes_max)?;
        out.into_iter().map(Ok).for_each(check);
    }
    Ok(())
}

fn check(produced: Result<RawDocumentBuf>) {
    if let Some(Err(error)) = produced.as_ref().ok().map(|document| validate(document.as_bytes())) {
        panic!("a malformed document was produced: {error}");
    }
}
