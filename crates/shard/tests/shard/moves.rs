//! What a group does by itself in a move. The simulator cannot show this: routers' own clocks cover for it.

use bson::rawdoc;
use waybill_document::{KeyPattern, encode_id};
use waybill_protocol::*;
use waybill_shard::ShardConfig;

use crate::primary::{GROUP, Primary, bytes};

#[test]
fn a_recipients_clock_is_above_the_donors_even_after_an_election() {
    let (mut primary, handover) = (Primary::new(ShardConfig::default()), Timestamp::new(9000, 0));
    let moved = PastMove { keys: KeySpan::default(), from: GroupId(9), time: handover };
    primary.collection.ownership =
        Ownership { starts: vec![(Default::default(), GROUP)], moves: vec![moved], ..Ownership::default() };
    primary.collection.version += 1;
    primary.install();
    primary.fail_over();
    assert!(primary.shard.cluster_time() > handover);
}

const MIB: usize = 1 << 20;

/// Sharded by `site`, with every key in `owner`. A turn is worth 320 KiB of documents.
fn sharded(owner: GroupId) -> Primary {
    let mut primary = Primary::new(ShardConfig { rows_per_turn: 40, ..ShardConfig::default() });
    primary.collection.id = CollectionId(8);
    primary.collection.shard_key = Some(bytes(rawdoc! { "site": 1 }));
    primary.collection.ownership = Ownership { starts: vec![(Default::default(), owner)], ..Ownership::default() };
    primary.install();
    primary
}

#[test]
fn a_survey_counts_the_long_shard_keys_that_it_passes_over() {
    let mut primary = sharded(GROUP);
    for id in 0..20 {
        primary.write(Change::Insert(bytes(rawdoc! { "_id": id, "site": "x".repeat(MIB) })));
    }
    let (collection, keys, last_took) = (primary.collection.id, KeySpan::default(), Default::default());
    let survey = Transfer::Survey { collection, keys, bytes_per_sample: 1 << 50, last_took, resume: None };
    let Ok(Reply::Transferred(Transferred::Samples { bytes, resume, .. })) =
        primary.call(Request::Transfer(survey.into()))
    else {
        panic!("no samples")
    };
    assert!(resume.is_some() && bytes < 3 * MIB as u64, "{bytes} bytes of keys in one step");
}

#[test]
fn a_parcel_that_deletes_large_documents_takes_several_turns() {
    let mut primary = sharded(GroupId(9));
    let leg = Leg { collection: primary.collection.id, of: MoveId(1), number: 0 };
    let import = |sequence, parcel| Request::Transfer(Transfer::Import { leg, sequence, parcel }.into());
    primary.call(Request::Transfer(Transfer::Receive { leg, keys: KeySpan::default() }.into())).unwrap();
    for id in 0..20_i32 {
        let documents = vec![bytes(rawdoc! { "_id": id, "site": 0, "text": "x".repeat(MIB) })];
        primary.call(import(id as u64, Parcel { documents, ..Parcel::default() })).unwrap();
    }
    let site = KeyPattern::parse(&rawdoc! { "site": 1 }).unwrap().shard_key(&rawdoc! { "site": 0 }).unwrap();
    let name = |id: i32| [&leg.collection.0.to_be_bytes()[..], &encode_id(id.into()).unwrap(), &[0x80]].concat();
    let departed = (0..20).map(|id| (name(id).into(), site.clone().into())).collect();
    let deleting = primary.send(import(20, Parcel { departed, ..Parcel::default() }));
    primary.replicate();
    let early = primary.answer(deleting);
    assert!(early.is_none(), "{early:?}");
    assert!(matches!(primary.await_answer(deleting), Ok(Reply::Transferred(Transferred::Imported { bytes: 0, .. }))));
}
