//! Keys that are too long to store whole change no answer.

use bson::{RawBson, RawDocumentBuf, rawdoc};
use waybill_document::{Code, Filter, trusted};
use waybill_protocol::*;
use waybill_shard::ShardConfig;
use waybill_storage::{Scan, Store, Table};

use crate::primary::*;

/// Around the length at which a key is cut, and far beyond it.
fn texts() -> Vec<String> {
    let ends = |length: usize| ["", "a", "b", "z"].map(|end| "m".repeat(length) + end);
    let mut texts: Vec<_> = [1, 8188, 8189, 8190, 8191, 8192, 20_000].into_iter().flat_map(ends).collect();
    texts.sort();
    texts
}

fn ids(primary: &mut Primary, query: Query) -> Vec<usize> {
    let found = primary.read(primary.read_request(query, ReadTime::Fresh { floor: Timestamp::ZERO }, None));
    let mut ids: Vec<_> = found.0.iter().map(|it| trusted(it).get_i32("_id").unwrap() as usize).collect();
    // What is not in order is sorted by the router.
    if !found.1 {
        ids.sort_unstable();
    }
    ids
}

#[test]
fn long_keys_are_stored_short_and_are_still_found_sorted_confined_and_unique() {
    let texts = texts();
    let document = |id: usize| rawdoc! { "_id": id as i32, "t": texts[id % texts.len()].as_str() };
    for direction in [1, -1] {
        let mut primary = Primary::new(ShardConfig::default());
        let install = primary.add_index(rawdoc! { "key": { "t": direction }, "name": "t", "unique": true });
        primary.call(install).unwrap();
        primary.pass(100);
        for id in 0..texts.len() {
            assert!(matches!(primary.write(Change::Insert(bytes(document(id)))), StatementResult::Done { .. }));
            let again = primary.write(Change::Insert(bytes(document(id + texts.len()))));
            assert!(matches!(again, StatementResult::Failed(error) if error.code == Code::DuplicateKey));
        }
        let all = Scan { table: Table::Indexes, start: &[], end: &[0xFF], reverse: false, one_document: false };
        let mut rows = primary.store.scan(all);
        while rows.advance().unwrap() {
            assert!(rows.key().len() < 9000);
        }
        drop(rows);

        for (place, text) in texts.iter().enumerate() {
            let (text, other) = (text.as_str(), texts[(place + 5) % texts.len()].as_str());
            let prefix = bson::Regex {
                pattern: format!("^{:.7000}", text).try_into().unwrap(),
                options: "".try_into().unwrap(),
            };
            let filters = [
                rawdoc! { "t": text },
                rawdoc! { "t": { "$in": [text, other] } },
                rawdoc! { "t": { "$gt": text } },
                rawdoc! { "t": { "$lte": text } },
                rawdoc! { "t": { "$gte": text, "$lt": other } },
                rawdoc! { "$or": [{ "t": { "$lt": text } }, { "t": { "$gt": other } }] },
                rawdoc! { "t": RawBson::RegularExpression(prefix) },
            ];
            for filter in filters {
                let parsed = Filter::parse(&filter).unwrap();
                let expected: Vec<_> = (0..texts.len()).filter(|&id| parsed.matches(&document(id)).unwrap()).collect();
                let sorted = Query { sort: Some(bytes(rawdoc! { "t": 1 })), ..query(filter) };
                assert_eq!(ids(&mut primary, sorted), expected);
            }
            let hint = Some(bytes(rawdoc! { "hint": "t", "min": { "t": text } }));
            let mut found = ids(&mut primary, Query { hint, ..query(RawDocumentBuf::new()) });
            found.sort_unstable();
            assert_eq!(found, Vec::from_iter(if direction == 1 { place..texts.len() } else { 0..place + 1 }));
        }
    }
}
