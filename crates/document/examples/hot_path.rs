//! Times what the main job asks of this crate, on a shipment of about 3.3 KB, beside the `bson` crate's own ways.
//!
//!     cargo run --release -p waybill-document --example hot_path

// The crate reads no clock, but a measurement must.
#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

use std::{hint::black_box, time::Instant};

use bson::{DateTime, Document, RawArrayBuf, RawDocumentBuf, Timestamp, oid::ObjectId, raw::CString, rawdoc};
use waybill_document::{Filter, IndexSpec, KeyPattern, Update, UpdateContext, field, plan, storable, validate};

fn main() {
    let shipment = shipment();
    println!("{} bytes", shipment.as_bytes().len());
    let by_id = rawdoc! { "_id": 123_456_789i64 };
    let scan = rawdoc! { "u": {
        "$set": { "status": "in transit" },
        "$inc": { "version": 1 },
        "$push": { "scans": { "site": "riga", "at": DateTime::from_millis(0) } },
    } };
    let context = UpdateContext { now: DateTime::from_millis(0), timestamp: Timestamp { time: 1, increment: 1 } };
    let (filter, update) = (Filter::parse(&by_id).unwrap(), Update::parse(&scan).unwrap());
    let index = IndexSpec::parse(&rawdoc! { "key": { "status": 1 } }).unwrap();
    let shard_key = KeyPattern::parse(&rawdoc! { "_id": "hashed" }).unwrap();

    time("validate", || validate(black_box(shipment.as_bytes())));
    time("storable", || storable(black_box(&shipment), || ObjectId::from_bytes([0; 12])));
    time("find the last field", || field(black_box(&shipment), "version"));
    time("  with bson's get", || black_box(&shipment).get("version"));
    time("parse a filter on _id", || Filter::parse(black_box(&by_id)));
    time("route it", || shard_key.ranges(black_box(&filter)));
    time("plan it", || plan(black_box(&filter), None, None, &[]));
    time("match it", || filter.matches(black_box(&shipment)));
    time("parse an update", || Update::parse(black_box(&scan)));
    time("apply it", || update.apply(black_box(&shipment), &filter, &context));
    time("  only decode and encode", || RawDocumentBuf::try_from(Document::try_from(black_box(&shipment)).unwrap()));
    time("index keys", || index.keys(black_box(&shipment)));
}

fn shipment() -> RawDocumentBuf {
    let mut shipment = rawdoc! { "_id": 123_456_789i64 };
    for number in 0..24 {
        shipment.append(CString::try_from(format!("detail{number}")).unwrap(), "some words of description");
    }
    let line = |number: i32| {
        let (item, note) = (format!("item-{number:08}"), "handle with care, this way up");
        rawdoc! { "item": item, "count": number, "weight": 2.5, "note": note }
    };
    let scan = |number: i64| rawdoc! { "site": "oslo", "at": DateTime::from_millis(number) };
    shipment.append(bson::raw::cstr!("lines"), (0..20).map(line).collect::<RawArrayBuf>());
    shipment.append(bson::raw::cstr!("scans"), (0..10).map(scan).collect::<RawArrayBuf>());
    shipment.append(bson::raw::cstr!("status"), "booked");
    shipment.append(bson::raw::cstr!("version"), 1);
    shipment
}

/// Prints the best of several runs, which is the one least disturbed.
fn time<T>(name: &str, mut work: impl FnMut() -> T) {
    const CALLS: u32 = 10_000;
    let run = |_| {
        let start = Instant::now();
        (0..CALLS).for_each(|_| drop(black_box(work())));
        start.elapsed() / CALLS
    };
    println!("{name:28}{:>8} ns", (0..15).map(run).min().unwrap().as_nanos());
}
