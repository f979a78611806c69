//! A plan's ranges hold every match, and its order is the one that it claims.

use std::collections::BTreeSet;

use bson::{Document, RawBsonRef, RawDocumentBuf, doc, rawdoc};
use proptest::{collection::vec, option, prelude::*};
use waybill_document::{Candidate, Filter, IndexSpec, KeyPattern, KeyRange, Plan, Sort, key, plan};

use crate::random::{self, raw};

fn id_key(document: &RawDocumentBuf) -> Vec<u8> {
    let mut key = Vec::new();
    key::encode(document.get("_id").unwrap().unwrap(), &mut key).unwrap();
    key
}

fn check_sorted_and_disjoint(ranges: &[KeyRange]) {
    assert!(ranges.iter().all(|range| range.start < range.end), "{ranges:?}");
    assert!(ranges.windows(2).all(|pair| pair[0].end <= pair[1].start), "{ranges:?}");
}

/// Does what a group does with a plan.
fn scan<'a>(plan: &Plan, indexes: &[IndexSpec], documents: &'a [RawDocumentBuf]) -> Vec<&'a RawDocumentBuf> {
    let mut entries = Vec::new();
    for document in documents {
        let keys = plan.index.map_or(vec![Vec::new()], |index| indexes[index].keys(document).unwrap().keys.into_vec());
        entries.extend(keys.into_iter().map(|key| ([key, id_key(document)].concat(), document)));
    }
    entries.retain(|(entry, _)| plan.ranges.iter().any(|range| range.contains(entry)));
    entries.retain(|(entry, _)| plan.point.as_ref().is_none_or(|point| point == entry));
    entries.sort_by(|a, b| if plan.reverse { b.0.cmp(&a.0) } else { a.0.cmp(&b.0) });
    let mut seen = BTreeSet::new();
    entries.into_iter().map(|(_, document)| document).filter(|document| seen.insert(id_key(document))).collect()
}

fn index() -> impl Strategy<Value = Document> {
    let options = prop_oneof![
        3 => Just(doc! {}),
        1 => Just(doc! { "sparse": true }),
        1 => random::filter().prop_map(|filter| doc! { "partialFilterExpression": filter }),
    ];
    (random::pattern(true), options).prop_map(|(key, options)| doc! { "key": key }.into_iter().chain(options).collect())
}

/// A filter, a sort, and whether to hint.
type Query = (Document, Option<Document>, bool);

fn queries(filter: impl Strategy<Value = Document>) -> impl Strategy<Value = Vec<Query>> {
    vec((filter, option::of(random::pattern(false)), any::<bool>()), 12)
}

fn check_plans(
    mut documents: Vec<RawDocumentBuf>,
    specs: &[Document],
    queries: Vec<Query>,
) -> Result<(), TestCaseError> {
    let indexes: Vec<_> = specs.iter().filter_map(|spec| IndexSpec::parse(&raw(spec)).ok()).collect();
    documents.retain(|document| indexes.iter().all(|index| index.keys(document).is_ok()));
    let is_multikey = |spec: &IndexSpec| documents.iter().any(|document| spec.keys(document).unwrap().multikey);
    let candidates: Vec<_> =
        indexes.iter().map(|spec| Candidate { spec, multikey: is_multikey(spec), contents: None }).collect();
    // A hint makes even a poor index serve, unless it may leave documents out.
    let whole = indexes.first().filter(|index| index.to_document().iter().count() == 3).map(IndexSpec::name);
    for (written, sort, hinted) in queries {
        let Ok(filter) = Filter::parse(&raw(&written)) else { continue };
        let sort = sort.map(|sort| Sort::parse(&raw(&sort)).unwrap());
        let hint = whole.filter(|_| hinted).map(RawBsonRef::String);
        let plan = plan(&filter, sort.as_ref(), hint, &candidates).unwrap();
        check_sorted_and_disjoint(&plan.ranges);
        let matches = |document: &&RawDocumentBuf| filter.matches(document).unwrap();
        let found: Vec<_> = scan(&plan, &indexes, &documents).into_iter().filter(matches).collect();
        let missed = documents.iter().filter(matches).find(|document| !found.contains(document));
        prop_assert_eq!(missed.map(|missed| Document::try_from(missed).unwrap()), None, "{}", written);
        prop_assert!(plan.ordered || sort.is_some());
        if let Some(sort) = sort.filter(|_| plan.ordered) {
            prop_assert!(found.iter().filter_map(|document| sort.key(document).ok()).is_sorted(), "{written}");
        }
    }
    Ok(())
}

proptest! {
    #![proptest_config(random::config(1500))]

    #[test]
    fn plans_hold_for_any_values(
        documents in random::collection(),
        specs in vec(index(), 1..3),
        queries in queries(random::filter()),
    ) {
        check_plans(documents, &specs, queries)?;
    }

    #[test]
    fn plans_hold_for_crowded_arrays(
        documents in random::crowded().0,
        specs in vec(random::crowded().1, 1),
        queries in queries(random::crowded().2),
    ) {
        check_plans(documents, &specs, queries)?;
    }

    #[test]
    fn shard_key_ranges_hold_every_match(
        documents in random::collection(),
        pattern in random::pattern(true),
        filters in vec(random::filter(), 12),
    ) {
        let Ok(pattern) = KeyPattern::parse(&raw(&pattern)) else { return Ok(()) };
        for filter in filters.iter().filter_map(|filter| Filter::parse(&raw(filter)).ok()) {
            let ranges = pattern.ranges(&filter);
            check_sorted_and_disjoint(&ranges);
            for document in documents.iter().filter(|document| filter.matches(document).unwrap()) {
                let Ok(key) = pattern.shard_key(document) else { continue };
                prop_assert!(ranges.iter().any(|range| range.contains(&key)), "{filter:?} {document:?}");
            }
        }
    }
}

#[test]
fn a_sparse_index_is_not_searched_for_the_items_that_it_leaves_out() {
    let stops = [
        rawdoc! { "_id": 1, "stops": [{ "site": "riga", "due": 5 }, { "note": "to be planned" }] },
        rawdoc! { "_id": 2, "stops": [{ "site": null, "due": 5 }] },
    ];
    let filters = [
        doc! { "stops.site": null, "stops.due": { "$lte": 5 } },
        doc! { "stops.site": { "$exists": true, "$in": [null, ""] } },
        doc! { "stops": { "$elemMatch": { "site": null } }, "stops.site": { "$type": "string" } },
    ];
    for key in [doc! { "stops.site": 1 }, doc! { "stops.site": -1, "stops.due": 1 }] {
        let queries = filters.iter().map(|filter| (filter.clone(), None, false)).collect();
        check_plans(stops.to_vec(), &[doc! { "key": key, "sparse": true }], queries).unwrap();
    }
}

/// A scan of everything would pass the tests above, so this one asks for good plans.
#[test]
fn plans_are_selective() {
    let indexes = [
        rawdoc! { "key": { "site": 1, "due": -1 } },
        rawdoc! { "key": { "code": 1 }, "unique": true },
        rawdoc! { "key": { "tags": 1 } },
        rawdoc! { "key": { "owed": 1 }, "partialFilterExpression": { "owed": { "$gt": 90 } } },
    ]
    .map(|spec| IndexSpec::parse(&spec).unwrap());
    let candidates: Vec<_> =
        indexes.iter().map(|spec| Candidate { spec, multikey: spec.name() == "tags_1", contents: None }).collect();
    let document =
        |n: i32| rawdoc! { "_id": n, "site": n % 4, "due": n, "code": format!("c{n}"), "tags": [n, n + 50], "owed": n };
    let documents: Vec<_> = (0..100).map(document).collect();
    // The index used, how many documents it reads, and whether they come in order.
    let outcome = |filter: RawDocumentBuf, sort: RawDocumentBuf| {
        let plan =
            plan(&Filter::parse(&filter).unwrap(), Some(&Sort::parse(&sort).unwrap()), None, &candidates).unwrap();
        (plan.index, scan(&plan, &indexes, &documents).len(), plan.ordered)
    };
    let none = RawDocumentBuf::new;
    assert_eq!(outcome(rawdoc! { "_id": 7.0, "site": 3 }, rawdoc! { "due": 1 }), (None, 1, true));
    assert_eq!(outcome(rawdoc! { "_id": { "$in": [1, 2] }, "site": 1 }, none()), (None, 2, true));
    assert_eq!(
        outcome(rawdoc! { "site": 1, "due": { "$gt": 9, "$lte": 21 } }, rawdoc! { "due": 1 }),
        (Some(0), 3, true)
    );
    assert_eq!(outcome(rawdoc! { "site": { "$in": [1, 2] } }, rawdoc! { "due": 1 }), (Some(0), 50, false));
    assert_eq!(outcome(rawdoc! { "site": 1, "code": "c5" }, none()), (Some(1), 1, true));
    assert_eq!(outcome(rawdoc! { "code": { "$regex": "^c7" } }, none()), (Some(1), 11, true));
    assert_eq!(outcome(rawdoc! { "$or": [{ "code": "c1" }, { "code": "c2" }] }, none()), (Some(1), 2, true));
    assert_eq!(outcome(none(), rawdoc! { "code": -1 }), (Some(1), 100, true));
    assert_eq!(outcome(rawdoc! { "tags": { "$elemMatch": { "$gte": 60, "$lt": 62 } } }, none()), (Some(2), 4, true));
    assert_eq!(outcome(rawdoc! { "owed": { "$gte": 95 } }, none()), (Some(3), 5, true));
    assert_eq!(outcome(rawdoc! { "owed": { "$gte": 90 } }, none()), (None, 100, true));
}

#[test]
fn a_hashed_shard_key_routes_equalities_to_their_hash() {
    let pattern = KeyPattern::parse(&rawdoc! { "a.b": "hashed" }).unwrap();
    let key = pattern.shard_key(&rawdoc! { "a": { "b": 5 } }).unwrap();
    assert_eq!(pattern.encode_bound(&rawdoc! { "a.b": key::hash(5.into()).unwrap() }).unwrap(), key);
    let ranges = |filter: RawDocumentBuf| pattern.ranges(&Filter::parse(&filter).unwrap());
    assert_eq!(ranges(rawdoc! { "a.b": 5.0 }), [KeyRange::prefixed(key)]);
    assert_eq!(ranges(rawdoc! { "a.b": { "$gt": 5 } }), [KeyRange::full()]);
}
