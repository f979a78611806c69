//! What callers rely on that a comparison with MongoDB's answers cannot show.

use std::borrow::Cow;

use bson::{DateTime, RawBsonRef, RawDocumentBuf, Timestamp, oid::ObjectId, rawdoc};
use waybill_document::*;

const NEW_ID: ObjectId = ObjectId::from_bytes([9; 12]);
const CONTEXT: UpdateContext =
    UpdateContext { now: DateTime::from_millis(5), timestamp: Timestamp { time: 6, increment: 7 } };

fn pipeline(command: RawDocumentBuf) -> Result<Source> {
    Source::of("d.c", command.get_array("pipeline").unwrap())
}

#[test]
fn an_insert_gets_a_legal_id_in_first_place() {
    let stored =
        |document: RawDocumentBuf| storable(&document, || NEW_ID).map(Cow::into_owned).map_err(|error| error.code);
    assert!(matches!(storable(&rawdoc! { "_id": 1, "a": 2 }, || unreachable!()), Ok(Cow::Borrowed(_))));
    assert_eq!(stored(rawdoc! { "a": 2, "_id": 1 }), Ok(rawdoc! { "_id": 1, "a": 2 }));
    assert_eq!(stored(rawdoc! { "a": 2 }), Ok(rawdoc! { "_id": NEW_ID, "a": 2 }));
    assert_eq!(stored(rawdoc! { "_id": [1] }), Err(Code::InvalidIdField));
    assert_eq!(stored(rawdoc! { "_id": { "$a": 1 } }), Err(Code::DollarPrefixedFieldName));
    assert_eq!(stored(rawdoc! { "_id": 1, "_id": 2 }), Err(Code::BadValue));
    assert_eq!(stored(rawdoc! { "a": "x".repeat(DOCUMENT_BYTES_MAX - 20) }), Err(Code::BadValue));
}

#[test]
fn updates_take_their_time_and_new_id_from_the_caller() {
    let filter = Filter::parse(&rawdoc! { "$and": [{ "site": "oslo" }, { "count": { "$gt": 1 } }] }).unwrap();
    assert_eq!((filter.equality("site"), filter.equality("count")), (Some("oslo".into()), None));
    let upsert =
        |statement: RawDocumentBuf| Update::parse(&statement).unwrap().upsert(&filter, &CONTEXT, NEW_ID).unwrap();
    assert_eq!(
        upsert(rawdoc! { "u": { "$currentDate": { "a": true, "b": { "$type": "timestamp" } } } }),
        rawdoc! { "_id": NEW_ID, "site": "oslo", "a": CONTEXT.now, "b": CONTEXT.timestamp }
    );
    assert_eq!(
        upsert(rawdoc! { "u": [{ "$set": { "a": "$$NOW" } }] }),
        rawdoc! { "_id": NEW_ID, "site": "oslo", "a": CONTEXT.now }
    );
    assert_eq!(upsert(rawdoc! { "u": { "a": 1 } }), rawdoc! { "_id": NEW_ID, "a": 1 });
}

#[test]
fn an_update_of_many_fields_finds_each() {
    let numbered = |value: i32| {
        (0..30).rev().map(move |name: i32| (bson::raw::CString::try_from(name.to_string()).unwrap(), value))
    };
    let update = Update::parse(&rawdoc! { "u": { "$inc": numbered(2).collect::<RawDocumentBuf>() } }).unwrap();
    let updated = update.apply(&numbered(1).collect::<RawDocumentBuf>(), &Filter::default(), &CONTEXT);
    assert_eq!(updated.unwrap(), numbered(3).collect());
}

#[test]
fn an_index_has_a_normal_form_and_names_its_duplicates() {
    let index = IndexSpec::parse(&rawdoc! { "unique": 1, "sparse": false, "key": { "a.b": 1.0, "c": -1 } }).unwrap();
    let normal = rawdoc! { "v": 2, "key": { "a.b": 1.0, "c": -1 }, "name": "a.b_1_c_-1", "unique": true };
    assert_eq!(index.to_document(), normal);
    assert_eq!(IndexSpec::parse(&normal).unwrap(), index);

    let keys = |document: RawDocumentBuf| index.keys(&document).unwrap();
    assert_eq!(keys(rawdoc! { "a": { "b": 1 } }).keys, keys(rawdoc! { "a": { "b": 1.0 }, "c": null }).keys);
    let repeated = keys(rawdoc! { "a": [{ "b": 1 }, { "b": [2, 1] }] });
    assert_eq!((repeated.keys.len(), repeated.multikey), (2, true));

    let error = index.duplicate_key_error("d.c", &rawdoc! { "a": { "b": "x" } }, None);
    assert_eq!(
        error.message,
        r#"E11000 duplicate key error collection: d.c index: a.b_1_c_-1 dup key: { a.b: "x", c: null }"#
    );
    let details = rawdoc! { "keyPattern": { "a.b": 1.0, "c": -1 }, "keyValue": { "a.b": "x", "c": null } };
    assert_eq!(error.details.as_deref(), Some(details.as_bytes()));
}

#[test]
fn hints_are_obeyed_or_refused() {
    let spec = IndexSpec::parse(&rawdoc! { "key": { "a": 1 } }).unwrap();
    let filter = Filter::parse(&rawdoc! { "a": 1 }).unwrap();
    let hinted = |hint: RawBsonRef| {
        let plan = plan(&filter, None, Some(hint), &[Candidate::without_arrays(&spec)]);
        plan.map(|plan| (plan.index, plan.reverse)).map_err(|error| error.code)
    };
    assert_eq!(hinted("a_1".into()), Ok((Some(0), false)));
    assert_eq!(hinted((&rawdoc! { "a": 1.0 }).into()), Ok((Some(0), false)));
    assert_eq!(hinted("_id_".into()), Ok((None, false)));
    assert_eq!(hinted((&rawdoc! { "$natural": 1 }).into()), Ok((None, false)));
    assert_eq!(hinted((&rawdoc! { "$natural": -1 }).into()), Err(Code::NotImplemented));
    assert_eq!(hinted("b_1".into()), Err(Code::BadValue));
}

#[test]
fn a_pipeline_hands_its_leading_stages_to_the_caller() {
    let grouping = pipeline(rawdoc! { "pipeline": [
        { "$match": { "a": 1 } }, { "$sort": { "b.c": 1 } }, { "$match": { "d": 1 } }, { "$limit": 10 }, { "$skip": 3 },
        { "$group": { "_id": "$e.f", "total": { "$sum": "$g" } } },
    ] });
    let source = grouping.unwrap();
    assert_eq!(source.filter, rawdoc! { "$and": [{ "a": 1 }, { "d": 1 }] });
    assert_eq!((source.sort, source.skip, source.limit), (Some(rawdoc! { "b.c": 1 }), 3, Some(7)));
    assert_eq!(source.projection, Some(rawdoc! { "_id": 1, "b": 1, "e": 1, "g": 1 }));
}

#[test]
fn filters_groups_and_short_sorts_are_handed_to_the_groups() {
    let (set, group) = (rawdoc! { "$set": { "a": 1 } }, rawdoc! { "$group": { "_id": "$a" } });
    let (sort, limit, filter) = (rawdoc! { "$sort": { "a": 1 } }, rawdoc! { "$limit": 5 }, rawdoc! { "$match": {} });
    let handed = |stages: &[&RawDocumentBuf]| {
        let source = Source::of("d.c", &stages.iter().map(|&stage| stage.clone()).collect::<bson::RawArrayBuf>());
        source.unwrap().partial.map_or(0, |partial| partial.get_array("stages").unwrap().into_iter().count())
    };
    assert_eq!(handed(&[&filter, &set, &group, &sort]), 2);
    assert_eq!(handed(&[&set, &sort, &limit, &group]), 3);
    assert_eq!(handed(&[&set, &filter, &set, &sort]), 2);
    assert_eq!(handed(&[&set, &sort]), 0);
    assert_eq!(handed(&[&sort, &group]), 0);
}

#[test]
fn bitwise_expressions_keep_the_wider_type() {
    let bits = rawdoc! { "_id": 0, "a": { "$bitAnd": [0, 127] }, "o": { "$bitOr": [3, 5_i64] }, "x": { "$bitXor": [2, 3] }, "n": { "$bitNot": 2 } };
    let projected = Projection::parse(&bits).unwrap().apply(&rawdoc! {}, &Filter::default());
    assert_eq!(projected, Ok(rawdoc! { "a": 0, "o": 7_i64, "x": 1, "n": -3 }));
}

#[test]
fn a_group_leaves_a_costly_page_to_the_router() {
    let outputs = |count: i32| {
        let sum = rawdoc! { "$sum": { "$sum": { "$range": [0, "$count"] } } };
        let mut partial = Partial::parse(&rawdoc! { "stages": [{ "$group": { "_id": null, "sum": sum } }] }).unwrap();
        [1, count, 1].into_iter().for_each(|count| partial.add(rawdoc! { "count": count }.into_bytes().into()));
        partial.finish().unwrap().len()
    };
    assert_eq!((outputs(1000), outputs(1_000_000)), (1, 3));
}

#[test]
fn every_collection_that_a_pipeline_names_is_listed() {
    let union = rawdoc! { "$unionWith": { "coll": "u", "pipeline": [{ "$graphLookup": { "from": "g" } }] } };
    let facet = rawdoc! { "$facet": { "f": [{ "$lookup": { "from": "l", "pipeline": [union] } }] } };
    let merge = rawdoc! { "$merge": { "into": { "db": "e", "coll": "m" } } };
    let listed = namespaces("d", [&*facet, &merge, &rawdoc! { "$out": "o" }]);
    let expected = [
        ("d.g", Access::Read),
        ("d.l", Access::Read),
        ("d.o", Access::Replace),
        ("d.u", Access::Read),
        ("e.m", Access::Merge),
    ];
    assert_eq!(listed, expected.map(|(namespace, access)| (namespace.to_owned(), access)));
}

#[test]
fn what_is_missing_is_refused_by_name() {
    let refusals = [
        ("$where", Filter::parse(&rawdoc! { "$where": "true" }).err()),
        ("$function", Filter::parse(&rawdoc! { "$expr": { "$function": {} } }).err()),
        ("$$NOW", Filter::parse(&rawdoc! { "$expr": "$$NOW" }).and_then(|filter| filter.matches(&rawdoc! {})).err()),
        ("$meta", Sort::parse(&rawdoc! { "a": { "$meta": "searchScore" } }).err()),
        ("text", IndexSpec::parse(&rawdoc! { "key": { "a": "text" }, "unique": true }).err()),
        ("bucketSize", IndexSpec::parse(&rawdoc! { "key": { "a": 1 }, "bucketSize": 1 }).err()),
        (
            "backwards",
            IndexSpec::parse(&rawdoc! { "key": { "a": 1 }, "collation": { "locale": "nb", "backwards": true } }).err(),
        ),
        ("$listCatalog", pipeline(rawdoc! { "pipeline": [{ "$listCatalog": {} }] }).err()),
    ];
    for (name, error) in refusals {
        let error = error.unwrap();
        assert!(error.code == Code::NotImplemented && error.message.contains(name), "{error}");
    }
}

#[test]
fn parsed_forms_can_cross_threads() {
    fn crosses<T: Send + 'static>() {}
    crosses::<(Filter, Sort, Projection, Update, Pipeline, IndexSpec, Plan)>();
}

#[test]
fn sums_remainders_and_zoned_dates_are_as_in_mongodb_8() {
    let (decimal, date) = (|text: &str| text.parse::<bson::Decimal128>().unwrap(), bson::DateTime::from_millis);
    let in_zone = |zone: &str| rawdoc! { "$dateToString": { "date": date(0), "timezone": zone } };
    for (expression, expected) in [
        (rawdoc! { "$add": [decimal("1"), 0.1] }, rawdoc! { "v": decimal("1.100000000000000") }),
        (rawdoc! { "$add": [1e17, 1, -1e17] }, rawdoc! { "v": 0.0 }),
        (rawdoc! { "$add": [i32::MAX, 1, -1] }, rawdoc! { "v": i32::MAX }),
        (rawdoc! { "$add": [i64::MAX, 1] }, rawdoc! { "v": i64::MAX as f64 }),
        (rawdoc! { "$add": [0.5, date(0), 2.5] }, rawdoc! { "v": date(4) }),
        (rawdoc! { "$mod": [7, 2.0] }, rawdoc! { "v": 1.0 }),
        (in_zone("+02:00"), rawdoc! { "v": "1970-01-01T02:00:00.000" }),
        (in_zone("Africa/Abidjan"), rawdoc! { "v": "1970-01-01T00:00:00.000" }),
        (in_zone("+00:00"), rawdoc! { "v": "1970-01-01T00:00:00.000Z" }),
        (in_zone("UTC"), rawdoc! { "v": "1970-01-01T00:00:00.000Z" }),
    ] {
        let projection = Projection::parse(&rawdoc! { "v": expression.clone() }).unwrap();
        assert_eq!(projection.apply(&rawdoc! {}, &Filter::default()), Ok(expected), "{expression:?}");
    }
}

#[test]
fn a_partial_index_keeps_the_rule_for_null_that_it_was_built_by() {
    let stored = |spec: RawDocumentBuf| IndexSpec::stored(&spec.into_bytes().into(), &FilterCache::default()).unwrap();
    for test in [rawdoc! { "$eq": null }, rawdoc! { "$in": [null, 1] }, rawdoc! { "$gte": null }] {
        let filter = rawdoc! { "$or": [{ "owner": test, "kg": { "$gt": 0 } }, { "kg": 7 }] };
        let spec = rawdoc! { "v": 2, "key": { "kg": 1 }, "name": "i", "partialFilterExpression": filter };
        let new = IndexSpec::parse(&spec).unwrap().to_document();
        assert_eq!(IndexSpec::listed(&new), spec);
        let (old, new) = (stored(stored(spec).to_document()), stored(new));
        let entries = |document| [&old, &new].map(|index| index.keys(document).unwrap().keys.len());
        let documents = [
            (rawdoc! { "kg": 1, "owner": bson::RawBson::Undefined }, [1, 0]),
            (rawdoc! { "kg": 1, "owner": [bson::RawBson::Undefined] }, [1, 0]),
            (rawdoc! { "kg": 0, "owner": bson::RawBson::Undefined }, [0, 0]),
            (rawdoc! { "kg": 1, "owner": [] }, [0, 0]),
            (rawdoc! { "kg": 1 }, [1, 1]),
        ];
        for (document, expected) in &documents {
            assert_eq!(entries(document), *expected, "{document:?}");
        }
    }
}

#[test]
fn on_error_does_not_catch_a_conversion_that_is_missing() {
    for conversion in [
        rawdoc! { "input": "[1]", "to": "array", "onError": null },
        rawdoc! { "input": [1], "to": "binData", "onError": null },
        rawdoc! { "input": "ff", "to": "int", "base": 16, "onError": null },
    ] {
        let projection = Projection::parse(&rawdoc! { "v": { "$convert": conversion } }).unwrap();
        assert_eq!(projection.apply(&rawdoc! {}, &Filter::default()).unwrap_err().code, Code::NotImplemented);
    }
}

#[test]
fn a_long_list_in_no_order_holds_just_its_values() {
    let value = |number: i32| match number % 4 {
        0 => bson::RawBson::Int32(number - 3000),
        1 => bson::RawBson::Double(f64::from(number) - 3000.5),
        2 => bson::RawBson::Int64(i64::from(number) << 40),
        _ => bson::RawBson::String(format!("pallet number {number}")),
    };
    let listed = bson::RawArrayBuf::from_iter((0..4000).map(|place| value(place * 7919 % 2000 * 3)));
    let filter = Filter::parse(&rawdoc! { "a": { "$in": listed } }).unwrap();
    (0..6000).for_each(|number| assert_eq!(filter.matches(&rawdoc! { "a": value(number) }), Ok(number % 3 == 0)));
}
