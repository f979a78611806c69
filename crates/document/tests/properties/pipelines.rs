//! A pipeline on a collection is rearranged, and partly run in the groups. It gives what its stages give as they are written.

use bson::{Bson, Document, RawDocumentBuf, bson, doc};
use proptest::{collection::vec, prelude::*, sample::select};

use crate::memory_host::aggregate;
use crate::random::{self, raw};

fn stage() -> impl Strategy<Value = Document> {
    let path = || select(&["a", "b", "a", "b", "c", "_id", "a.b"][..]);
    let templates = (path(), path(), 1..6).prop_flat_map(|(to, from, count)| {
        let value = format!("${from}");
        let join = |pipeline: Bson| {
            doc! { "$lookup": { "from": "c", "localField": from, "foreignField": "b", "as": to, "pipeline": pipeline } }
        };
        select(vec![
            doc! { "$project": { to: 1 } },
            doc! { "$project": { to: 0 } },
            doc! { "$project": { "b": 1, to: &value } },
            doc! { "$set": { to: &value } },
            doc! { "$set": { to: count } },
            doc! { "$replaceWith": { "a": &value, "b": "$b" } },
            doc! { "$unwind": &value },
            doc! { "$unwind": { "path": &value, "includeArrayIndex": to, "preserveNullAndEmptyArrays": true } },
            doc! { "$group": { "_id": &value, "a": { "$sum": 1 } } },
            doc! { "$group": { "_id": &value, "b": { "$first": "$_id" } } },
            doc! { "$group": { "_id": count, "a": { "$sum": count }, "b": { "$count": {} } } },
            doc! { "$match": { "$expr": { "$gt": [&value, 1] } } },
            doc! { "$match": { to: { "$ne": count } } },
            doc! { "$limit": count },
            doc! { "$skip": count },
            join(bson!([])),
            join(bson!([{ "$sort": { "_id": -1 } }, { "$limit": count }])),
        ])
    });
    prop_oneof![
        6 => templates,
        3 => random::filter().prop_map(|filter| doc! { "$match": filter }),
        2 => random::pattern(false).prop_map(|order| doc! { "$sort": order }),
    ]
}

fn run(stages: Bson, input: &[RawDocumentBuf]) -> Option<Vec<String>> {
    let results = aggregate(raw(&doc! { "": stages }).get_array("").unwrap(), input, 1 << 20).ok()?;
    Some(results.iter().map(|result| format!("{:?}", Document::try_from(result).unwrap())).collect())
}

proptest! {
    #![proptest_config(random::config(400))]

    #[test]
    fn rearranging_stages_changes_no_answer(documents in random::collection(), pipelines in vec(vec(stage(), 2..6), 12)) {
        let listed: Vec<_> = documents.iter().map(|document| Document::try_from(document).unwrap()).collect();
        for stages in pipelines {
            // Stages that follow `$documents` are run as they are written.
            let literal = [vec![doc! { "$documents": { "$literal": &listed } }], stages.clone()].concat();
            if let Some(expected) = run(bson!([{ "$match": { "_id": -1 } }, { "$unionWith": { "pipeline": literal } }]), &documents) {
                prop_assert_eq!(run(bson!(&stages), &documents), Some(expected), "{}", bson!(&stages));
            }
        }
    }

    #[test]
    fn a_batch_is_joined_as_each_document_would_be_alone(documents in random::collection(), count in 1..4) {
        let graph = doc! {
            "from": "c", "startWith": "$a", "connectFromField": "a", "connectToField": "b", "as": "c",
            "depthField": "d", "maxDepth": count - 1, "restrictSearchWithMatch": { "_id": { "$ne": count } },
        };
        let latest = bson!([{ "$match": { "_id": { "$ne": 9 } } }, { "$sort": { "_id": -1 } }, { "$skip": 1 }, { "$limit": count }]);
        let older = bson!([{ "$match": { "$expr": { "$and": [{ "$eq": ["$b", "$$a"] }, { "$gt": ["$_id", "$$id"] }] } } }, { "$limit": count }]);
        for stages in [
            vec![doc! { "$graphLookup": graph }, doc! { "$set": { "c": { "$sortArray": { "input": "$c", "sortBy": { "_id": 1 } } } } }],
            vec![doc! { "$lookup": { "from": "c", "localField": "a", "foreignField": "b", "as": "c", "pipeline": latest } }],
            vec![doc! { "$lookup": { "from": "c", "let": { "a": "$a", "id": "$_id" }, "as": "c", "pipeline": older } }],
        ] {
            let alone = |id: i32| run(bson!([vec![doc! { "$match": { "_id": id } }], stages.clone()].concat()), &documents);
            if let Some(expected) = (0..documents.len() as i32).map(alone).collect::<Option<Vec<_>>>() {
                prop_assert_eq!(run(bson!(&stages), &documents), Some(expected.concat()), "{}", bson!(&stages));
            }
        }
    }
}
