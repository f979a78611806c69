//! Documents are not all that a primary has staged. No reply may rest on the rest, either, before a majority has it.

use std::time::Duration;

use bson::rawdoc;
use waybill_document::Code;
use waybill_protocol::request;
use waybill_protocol::*;
use waybill_shard::ShardConfig;

use crate::primary::*;

fn with_pallets(count: i32) -> Primary {
    let mut primary = Primary::new(ShardConfig::default());
    primary.collection.id = CollectionId(8);
    primary.collection.shard_key = Some(bytes(rawdoc! { "site": 1 }));
    primary.collection.ownership = Ownership { starts: vec![(Default::default(), GROUP)], ..Ownership::default() };
    primary.install();
    for id in 0..count {
        primary.write(Change::Insert(bytes(rawdoc! { "_id": id, "site": 0, "status": "open" })));
    }
    primary
}

/// Sends the request to a primary that is sure of its lead, and checks that it is answered only once all is replicated.
fn held_until_replicated(primary: &mut Primary, request: Request) -> Reply {
    let id = primary.send(request);
    primary.shard.handle_timeout(&primary.store, primary.now).unwrap();
    primary.shard.take_confirmation().into_iter().for_each(|round| primary.shard.handle_confirmed(round));
    let early = primary.answer(id);
    assert!(early.is_none(), "{early:?}");
    primary.replicate();
    primary.answer(id).unwrap().unwrap()
}

fn stage(primary: &mut Primary, change: Change) {
    let write = primary.alone(change);
    primary.send(write);
}

/// An index whose definition has been replicated, and whose build has ended in an entry that has not.
fn with_an_index_just_built() -> (Primary, Read) {
    let mut primary = with_pallets(10);
    primary.collection.version += 1;
    let spec = bytes(rawdoc! { "key": { "status": 1 }, "name": "status" });
    primary.collection.indexes.push(Index { id: IndexId(2), spec });
    let collection = primary.collection.clone();
    primary.send(Install::of(collection));
    primary.replicate();
    primary.now.instant = primary.now.instant + Duration::from_millis(10);
    primary.shard.handle_timeout(&primary.store, primary.now).unwrap();
    let time = ReadTime::At(primary.shard.cluster_time());
    let read = primary.read_request(query(rawdoc! { "status": "open" }), time, None);
    (primary, read)
}

#[test]
fn a_page_from_a_new_index_waits_for_the_end_of_its_build() {
    let (mut primary, read) = with_an_index_just_built();
    let page = page(Ok(held_until_replicated(&mut primary, Request::Read(read))));
    assert_eq!(page.index, Some(IndexId(2)));
}

#[test]
fn a_cursor_does_not_resume_on_an_index_that_is_not_built() {
    let (mut other, read) = with_an_index_just_built();
    let resume = page(other.call(Request::Read(read.clone()))).resume;
    let (mut primary, _) = with_an_index_just_built();
    primary.fail_over();
    let answer = primary.call(Request::Read(Read { resume, ..read }));
    assert!(matches!(&answer, Err(Failure::Error(error)) if error.code == Code::QueryPlanKilled), "{answer:?}");
}

/// The hint may be a router's own, so its client must not be told that it gave a bad one.
#[test]
fn nor_on_one_that_its_hint_named_and_that_has_been_dropped() {
    let (mut primary, mut read) = with_an_index_just_built();
    read.query.hint = Some(bytes(rawdoc! { "hint": "status" }));
    let resume = page(primary.call(Request::Read(read.clone()))).resume;
    primary.collection.version += 1;
    primary.collection.indexes.pop();
    primary.call(Install::of(primary.collection.clone())).unwrap();
    let answer = primary.call(Request::Read(Read { resume, ..primary.read_request(read.query, read.time, None) }));
    assert!(matches!(&answer, Err(Failure::Error(error)) if error.code == Code::QueryPlanKilled), "{answer:?}");
}

/// A successor without the note would look for one document, and so repeat it on the next page.
#[test]
fn a_page_that_is_planned_for_twins_waits_for_the_note_of_them() {
    let mut primary = with_pallets(1);
    let before = ReadTime::At(primary.shard.cluster_time());
    stage(&mut primary, Change::InsertTwin(bytes(rawdoc! { "_id": 0, "site": 1 })));
    let read = Read { page_documents_max: 1, ..primary.read_request(query(rawdoc! { "_id": 0 }), before, None) };
    assert!(page(Ok(held_until_replicated(&mut primary, Request::Read(read)))).resume.is_some());
}

#[test]
fn a_read_index_waits_for_the_writes_that_only_later_pages_will_see() {
    for switched_off in [Some(Rule::ReplicateReadIndex), None] {
        Rule::switch_off(switched_off);
        let mut primary = with_pallets(1100);
        let read = primary.read_request(query(rawdoc! {}), ReadTime::Fresh { floor: Timestamp::ZERO }, None);
        let read = Read { page_documents_max: u32::MAX, may_use_backups: true, ..read };
        stage(&mut primary, delete(rawdoc! { "_id": 1099 }));
        let id = primary.send(read);
        primary.shard.handle_timeout(&primary.store, primary.now).unwrap();
        primary.shard.take_confirmation().into_iter().for_each(|round| primary.shard.handle_confirmed(round));
        let early = primary.answer(id);
        assert_eq!(early.is_some(), switched_off.is_some());
        assert!(page(early.unwrap_or_else(|| primary.await_answer(id))).read_index.is_some());
    }
}

#[test]
fn a_tally_waits_for_the_writes_that_it_counts() {
    let mut primary = with_pallets(1);
    stage(&mut primary, Change::Insert(bytes(rawdoc! { "_id": 1, "site": 0 })));
    let measure = Request::from(request::Measure(primary.collection.id));
    let Reply::Footprint(footprint) = held_until_replicated(&mut primary, measure) else { panic!("no footprint") };
    assert_eq!(footprint.tally.documents, 2);
}

#[test]
fn a_tally_waits_for_a_check_of_the_lead() {
    let mut primary = with_pallets(1);
    let measure = primary.send(request::Measure(primary.collection.id));
    assert!(primary.answer(measure).is_none());
    primary.await_answer(measure).unwrap();
}

#[test]
fn usage_and_samples_wait_for_the_writes_that_they_show() {
    let (collection, keys) = (CollectionId(8), KeySpan::default());
    let survey = request::Survey { collection, keys, bytes_per_sample: 1, resume: None };
    for transfer in [request::ListUsage { from: CollectionId(0), limit: u16::MAX }.into(), survey.into()] {
        let mut primary = with_pallets(1);
        stage(&mut primary, Change::Insert(bytes(rawdoc! { "_id": 1, "site": 1 })));
        held_until_replicated(&mut primary, transfer);
    }
}
