//! No input panics, overflows the stack, or takes unbounded memory or time.

use std::{fs, path::Path};

use bson::{Bson, DateTime, Document, RawDocument, RawDocumentBuf, Timestamp, bson, doc, oid::ObjectId};
use proptest::{collection::vec, prelude::*, sample::Index};
use waybill_document::*;

use crate::random::{self, raw};

const CONTEXT: UpdateContext =
    UpdateContext { now: DateTime::from_millis(0), timestamp: Timestamp { time: 1, increment: 1 } };

fn aggregate(stages: Bson, documents: &[RawDocumentBuf]) -> Result<Vec<RawDocumentBuf>> {
    crate::memory_host::aggregate(raw(&doc! { "": stages }).get_array("")?, documents, 1 << 20)
}

/// Uses `spec` as everything that a document can be. Errors are fine, but whatever is produced must be well formed.
fn use_in_every_way(spec: &RawDocument, document: &RawDocument) {
    let filter =
        Filter::parse(spec.get_document("q").or(spec.get_document("filter")).unwrap_or(spec)).unwrap_or_default();
    let _ = (filter.matches(document), plan(&filter, None, None, &[]));
    let _ = Sort::parse(spec).map(|sort| sort.key(document));
    let _ =
        IndexSpec::parse(spec).map(|index| (index.keys(document), index.duplicate_key_error("n", document, Some(&[]))));
    key::encode(spec.into(), &mut Vec::new()).unwrap();
    compare(spec.into(), document.into()).unwrap();
    let update = Update::parse(spec);
    let produced = [
        storable(spec, || ObjectId::from_bytes([0; 12])).map(|stored| stored.into_owned()),
        Projection::parse(spec).and_then(|projection| projection.apply(document, &filter)),
        update.clone().and_then(|update| update.apply(document, &filter, &CONTEXT)),
        update.and_then(|update| update.upsert(&filter, &CONTEXT, ObjectId::from_bytes([0; 12]))),
    ];
    let mut out: Vec<_> = produced.into_iter().flatten().collect();
    if let Ok(stages) = spec.get_array("pipeline") {
        out.extend(crate::memory_host::aggregate(stages, &[document.to_owned()], 0).into_iter().flatten());
    }
    let variables = Variables::new(spec.get_document("let").ok(), CONTEXT).unwrap_or_default();
    out.extend([variables.bind_filter(spec), variables.bind_update(spec)].into_iter().flatten().flatten());
    assert!(out.iter().all(|produced| validate(produced.as_bytes()).is_ok()));
}

/// The questions in the golden files, which between them use nearly every operator.
fn questions() -> Vec<Document> {
    let mut files: Vec<_> = fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/golden"))
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .collect();
    files.sort();
    let text: String = files.iter().map(|file| fs::read_to_string(file).unwrap()).collect();
    let question = |line| {
        let mut case = Document::try_from(serde_json::from_str::<serde_json::Map<_, _>>(line).unwrap()).unwrap();
        case.remove("result");
        if let Some(expression) = case.get("expression") {
            return doc! { "pipeline": [{ "$set": { "v": expression } }] };
        }
        ["update", "index", "projection", "sort"]
            .iter()
            .find_map(|name| case.get_document(name).ok())
            .unwrap_or(&case)
            .clone()
    };
    text.lines().filter(|line| !line.starts_with("{\"documents")).map(question).collect()
}

/// Every value in a tree that holds no others.
fn leaves<'a>(value: &'a mut Bson, out: &mut Vec<&'a mut Bson>) {
    match value {
        Bson::Array(items) => items.iter_mut().for_each(|item| leaves(item, out)),
        Bson::Document(fields) => fields.iter_mut().for_each(|(_, field)| leaves(field, out)),
        leaf => out.push(leaf),
    }
}

#[test]
fn odd_operands_never_panic() {
    let questions = questions();
    let dates = proptest::sample::select(&[i64::MIN, i64::MAX, -377705023201000, 253402207200000][..]);
    let date = dates.prop_map(|millis| DateTime::from_millis(millis).into());
    let odd = prop_oneof![3 => random::value(), 3 => random::number(), 1 => date];
    let changes = vec((any::<Index>(), odd), 1..3);
    let fields = (random::value(), random::value());
    proptest!(random::config(20_000), |(question: Index, changes in changes, (a, b) in fields)| {
        let mut question = Bson::Document(question.get(&questions).clone());
        let mut places = Vec::new();
        leaves(&mut question, &mut places);
        let count = places.len();
        for (place, value) in changes.into_iter().filter(|_| count > 0) {
            *places[place.index(count)] = value;
        }
        use_in_every_way(&raw(question.as_document().unwrap()), &raw(&doc! { "_id": 1, "a": a, "b": b }));
    });
}

#[test]
fn damaged_bytes_are_refused_or_safe() {
    let questions = questions();
    let byte = prop_oneof![0..20u8, any::<u8>(), Just(b'$'), Just(b'.')];
    let damage = vec((any::<Index>(), byte), 1..3);
    proptest!(random::config(20_000), |(question: Index, extra in random::value(), damage in damage)| {
        let mut question = question.get(&questions).clone();
        question.insert("$comment", extra);
        let mut bytes = raw(&question).into_bytes();
        for (place, byte) in damage {
            *place.get_mut(&mut bytes) = byte;
        }
        if let Ok(document) = validate(&bytes) {
            prop_assert!(Document::try_from(document).is_ok(), "the bson crate cannot read {bytes:?}");
            use_in_every_way(document, document);
        }
    });
}

fn nested(levels: usize, wrap: fn(Bson) -> Bson) -> Bson {
    (0..levels).fold(Bson::Int32(1), |inner, _| wrap(inner))
}

#[test]
fn depth_is_bounded() {
    let deep = |levels| raw(nested(levels, |inner| bson!({ "a": inner })).as_document().unwrap());
    assert_eq!(validate(deep(202).as_bytes()).unwrap_err().code, Code::Overflow);
    use_in_every_way(validate(deep(200).as_bytes()).unwrap(), &deep(200));
    assert!(storable(&deep(180), || ObjectId::from_bytes([0; 12])).is_ok());
    assert_eq!(storable(&deep(181), || ObjectId::from_bytes([0; 12])).unwrap_err().code, Code::Overflow);

    let one = [raw(&doc! { "a": 1 })];
    let reduce = doc! { "input": { "$range": [0, 5000] }, "initialValue": 0, "in": ["$$value"] };
    let wrapping = bson!([{ "$set": { "v": { "$reduce": reduce } } }]);
    assert_eq!(aggregate(wrapping, &one).unwrap_err().code, Code::Overflow);
    for stage in [
        bson!({ "$group": { "_id": "$$ROOT" } }),
        bson!({ "$facet": { "a": [{ "$skip": 0 }] } }),
        bson!({ "$project": { "a": "$$ROOT" } }),
    ] {
        assert_eq!(aggregate(vec![stage; 1000].into(), &one).unwrap_err().code, Code::Overflow);
    }
    let mut longest = vec![bson!({ "$unwind": "$a" }); 999];
    longest.push(bson!({ "$set": { "v": nested(195, |inner| bson!({ "$abs": inner })) } }));
    assert_eq!(aggregate(longest.into(), &[raw(&doc! { "a": [[[1]]] })]).unwrap().len(), 1);
}

#[test]
fn the_scope_of_javascript_counts_towards_every_limit_on_depth() {
    let code = |levels| {
        nested(levels, |inner| bson::JavaScriptCodeWithScope { code: "f".into(), scope: doc! { "a": inner } }.into())
    };
    let path = ["a"; 100].join(".");
    let (empty, id) = (raw(&doc! { "_id": 1 }), || ObjectId::from_bytes([0; 12]));
    for (levels, expected) in [(80, Ok(())), (81, Err(Code::Overflow))] {
        let update = raw(&doc! { "u": { "$set": { &path: code(levels) } } });
        let updated = Update::parse(&update).and_then(|update| update.apply(&empty, &Filter::default(), &CONTEXT));
        let whole = raw(&doc! { "_id": 1, "a": code(levels + 99) });
        for checked in [updated.map(drop), storable(&whole, id).map(drop), check_stored(&whole, None)] {
            assert_eq!(checked.map_err(|error| error.code), expected);
        }
    }
    let held = [raw(&doc! { "_id": 1, "code": code(150) })];
    assert_eq!(aggregate(bson!([{ "$project": { &path: "$code" } }]), &held).unwrap_err().code, Code::Overflow);
    let variables = Variables::new(Some(&raw(&doc! { "code": code(150) })), CONTEXT).unwrap();
    let filter = raw(&doc! { "$expr": (0..100).fold(Bson::from("$$code"), |inner, _| bson!({ "a": inner })) });
    assert_eq!(variables.bind_filter(&filter).unwrap_err().code, Code::Overflow);
}

#[test]
fn what_no_decoder_would_read_is_not_stored() {
    let mut bytes = raw(&doc! { "_id": 1, "text": "x" }).into_bytes();
    let letter = bytes.len() - 3;
    bytes[letter] = 0xff;
    assert_eq!(check_stored(trusted(&bytes), None).unwrap_err().code, Code::InvalidBSON);
}

#[test]
fn memory_and_work_are_bounded() {
    let code = |stages, documents: &[RawDocumentBuf]| {
        aggregate(stages, documents).map(|out| out.len()).map_err(|error| error.code)
    };
    let large = [raw(&doc! { "n": (0..120).collect::<Vec<_>>(), "text": "x".repeat(1 << 20) })];
    let too_much = Err(Code::ExceededMemoryLimit);
    assert_eq!(code(bson!([{ "$unwind": "$n" }, { "$sort": { "n": -1 } }]), &large), Ok(120));
    assert_eq!(code(bson!([{ "$unwind": "$n" }, { "$sort": { "n": -1 } }, { "$limit": 2 }]), &large), Ok(2));
    assert_eq!(
        code(bson!([{ "$unwind": "$n" }, { "$group": { "_id": 0, "all": { "$push": "$text" } } }]), &large),
        too_much
    );
    assert_eq!(
        code(bson!([{ "$unwind": "$n" }, { "$group": { "_id": 0, "one": { "$last": "$text" } } }]), &large),
        Ok(1)
    );

    let each = |count: i32, body: Bson| {
        let input = doc! { "$range": [0, count] };
        bson!({ "$reduce": { "input": input, "initialValue": "x", "in": body } })
    };
    let doubling = each(64, bson!({ "$concat": ["$$value", "$$value"] }));
    let inner = doc! { "input": { "$range": ["$$this", 100_000] }, "in": { "$strLenBytes": "$text" } };
    let endless = each(100_000, bson!({ "$map": inner }));
    for expression in [doubling, endless, bson!({ "$range": [0, i32::MAX] })] {
        assert_eq!(code(bson!([{ "$project": { "v": expression } }]), &large), Err(Code::ExceededMemoryLimit));
    }

    let apply =
        |update: Document| Update::parse(&raw(&doc! { "u": update }))?.apply(&large[0], &Filter::default(), &CONTEXT);
    assert_eq!(apply(doc! { "$set": { "n.$[]": "x".repeat(1 << 20) } }).unwrap_err().code, Code(17419));
    assert_eq!(apply(doc! { "$set": { "n.99999999999": 1 } }).unwrap_err().code, Code::CannotBackfillArray);
}
