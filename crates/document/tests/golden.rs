//! Replays questions that were put to MongoDB 8.3, and expects its answers: the same types, field order and error
//! codes. A case marked `differs` says why Waybill's answer is another, and must not agree.
//!
//! `tests/differential/golden.py` writes them; set `WAYBILL_CASES` to a directory of them to replay a larger run.

mod memory_host;

use std::{collections::BTreeMap, fs, path::PathBuf};

use bson::{Bson, DateTime, Document, RawDocument, RawDocumentBuf, Timestamp, doc, oid::ObjectId, rawdoc};
use waybill_document::{Filter, IndexSpec, Result, Update, UpdateContext};

#[test]
fn answers_match_mongodb() {
    let golden = || PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("tests/golden");
    let directory = std::env::var_os("WAYBILL_CASES").map_or_else(golden, PathBuf::from);
    let (mut cases, mut differences) = (0, 0);
    for file in fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()) {
        let mut documents = Vec::new();
        for line in fs::read_to_string(&file).unwrap().lines() {
            let case = Document::try_from(serde_json::from_str::<serde_json::Map<_, _>>(line).unwrap()).unwrap();
            if let Ok(listed) = case.get_array("documents") {
                documents = listed.iter().map(|document| raw(document.as_document().unwrap())).collect();
                continue;
            }
            let input = case.get_i32("on").map_or(&documents[..], |on| &documents[on as usize..][..1]);
            let answer = replay(&raw(&case), input);
            let agrees = match (&answer, case.get("result")) {
                (Ok(results), Some(expected)) if seeds_in_any_order(&case) => {
                    same(&sorted(&Bson::Array(results.clone())), &sorted(expected))
                }
                (Ok(results), Some(expected)) => same(&Bson::Array(results.clone()), expected),
                (Err(error), None) => Some(error.code.0) == case.get_i32("error").ok(),
                _ => false,
            };
            cases += 1;
            if agrees == case.contains_key("differs") {
                differences += 1;
                let on =
                    if let [on] = input { format!(" on {}", Document::try_from(on).unwrap()) } else { String::new() };
                let answer = answer.map_or_else(
                    |error| format!("error {} {error}", error.code.0),
                    |results| Bson::Array(results).to_string(),
                );
                println!("{}: {line}{} gave {answer:?}", file.file_stem().unwrap().display(), on.escape_debug());
            }
        }
    }
    assert!(cases > 0);
    assert_eq!(differences, 0, "of {cases} cases");
}

/// MongoDB adds an upsert's equalities in the order of a hash table, which differs from one run of it to the next.
fn seeds_in_any_order(case: &Document) -> bool {
    let Ok(statement) = case.get_document("update") else { return false };
    let filter = statement.get_document("q").unwrap();
    statement.contains_key("upsert") && filter.keys().filter(|path| *path != "_id").count() > 1
}

fn sorted(value: &Bson) -> Bson {
    match value {
        Bson::Array(items) => items.iter().map(sorted).collect(),
        Bson::Document(fields) => {
            let by_name: BTreeMap<_, _> = fields.iter().map(|(name, field)| (name.clone(), sorted(field))).collect();
            Document::from_iter(by_name).into()
        }
        other => other.clone(),
    }
}

fn replay(case: &RawDocument, input: &[RawDocumentBuf]) -> Result<Vec<Bson>> {
    let part = |name| case.get_document(name).ok();
    let results = if let Some(statement) = part("update") {
        vec![update(statement, &input[0])?]
    } else if let Some(spec) = part("index") {
        IndexSpec::parse(spec)?.keys(&input[0])?;
        Vec::new()
    } else if let Some(expression) = part("expression") {
        aggregate(&rawdoc! { "pipeline": [{ "$replaceWith": { "v": expression.to_owned() } }] }, input)?
    } else if let Some(filter) = part("filter") {
        let found = memory_host::find(filter, part("sort"), part("projection"), input)?;
        if part("projection").is_none() {
            return Ok(found.iter().map(|document| document.get_i32("_id").unwrap().into()).collect());
        }
        found
    } else {
        aggregate(case, input)?
    };
    let decode = |result: &RawDocumentBuf| {
        Document::try_from(waybill_document::validate(result.as_bytes()).unwrap()).unwrap().into()
    };
    Ok(results.iter().map(decode).collect())
}

fn update(statement: &RawDocument, document: &RawDocument) -> Result<RawDocumentBuf> {
    let context = UpdateContext { now: DateTime::from_millis(0), timestamp: Timestamp { time: 1, increment: 1 } };
    let (update, filter) = (Update::parse(statement)?, Filter::parse(statement.get_document("q")?)?);
    if statement.get_bool("upsert").is_ok() {
        return update.upsert(&filter, &context, ObjectId::from_bytes([0; 12]));
    }
    if filter.matches(document)? { update.apply(document, &filter, &context) } else { Ok(document.to_owned()) }
}

/// Spilling, even of every document, must change nothing.
fn aggregate(case: &RawDocument, input: &[RawDocumentBuf]) -> Result<Vec<RawDocumentBuf>> {
    let run = |stage_bytes_max| memory_host::aggregate(case.get_array("pipeline")?, input, stage_bytes_max);
    let [results, spilled @ ..] = [usize::MAX, 500, 0].map(run);
    let decode =
        |results: &[RawDocumentBuf]| results.iter().map(|result| Document::try_from(result).unwrap()).collect();
    for spilled in spilled {
        match (&results, &spilled) {
            (Ok(a), Ok(b)) => assert!(same(&decode(a), &decode(b)), "{case:?}: {a:?} became {b:?}"),
            _ => assert_eq!(results, spilled),
        }
    }
    results
}

/// Identical, but for a NaN's payload and a double's last bits, which depend on the maths library.
fn same(a: &Bson, b: &Bson) -> bool {
    match (a, b) {
        (Bson::Double(a), Bson::Double(b)) => a.is_nan() && b.is_nan() || a.to_bits().abs_diff(b.to_bits()) <= 2,
        (Bson::Array(a), Bson::Array(b)) => a.len() == b.len() && a.iter().zip(b).all(|(a, b)| same(a, b)),
        (Bson::Document(a), Bson::Document(b)) => {
            a.keys().eq(b.keys()) && a.values().zip(b.values()).all(|(a, b)| same(a, b))
        }
        _ => raw(&doc! { "": a }) == raw(&doc! { "": b }),
    }
}

fn raw(document: &Document) -> RawDocumentBuf {
    document.try_into().unwrap()
}
