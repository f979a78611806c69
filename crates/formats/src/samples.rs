//! The bytes of all that is encoded by hand, and of each kind of value in serde's encoding.

use anyhow::Result;
use bson::raw::RawJavaScriptCodeWithScope;
use bson::spec::BinarySubtype;
use bson::{Binary, DateTime, Decimal128, RawBson, RawDocumentBuf, Regex, cstr, oid::ObjectId, rawbson, rawdoc};
use waybill_document::{IndexSpec, KeyPattern, key};
use waybill_protocol::{GroupId, SessionId, Timestamp, encode};

pub(crate) fn describe() -> Result<String> {
    let mut samples = vec![
        ("integers".to_owned(), encode(&(7_u8, 300_u16, 70_000_u32, u64::MAX, -2_i32, i64::MIN, 1_u128 << 100))),
        ("scalars".to_owned(), encode(&(true, 1.5_f64, "pallet", Timestamp(0x0102_0304_0506_0708)))),
        ("containers".to_owned(), encode(&(None::<u8>, Some(1_u8), vec![2_u16, 3], [4_u8; 2], Err::<(), u8>(5)))),
        ("session of a removed group".to_owned(), SessionId([5; 16]).kept_for(GroupId(3)).0.into()),
    ];
    let private = waybill_storage::format_samples().into_iter().chain(waybill_shard::format_samples());
    samples.extend(private.map(|(name, bytes)| (name.to_owned(), bytes)));

    for value in values()? {
        let (mut encoded, value) = (Vec::new(), value.as_raw_bson_ref());
        key::encode(value, &mut encoded)?;
        samples.push((format!("key of {:?}", value.element_type()), encoded));
        samples.push((format!("hash of {:?}", value.element_type()), key::hash(value)?.to_be_bytes().into()));
    }
    let document = rawdoc! { "a": 1, "b": "oslo", "list": [2, { "c": 3 }], "empty": [] };
    for pattern in [rawdoc! { "a": 1, "b": -1 }, rawdoc! { "b": "hashed" }, rawdoc! { "missing": 1 }] {
        samples.push((format!("shard key {}", show(&pattern)), KeyPattern::parse(&pattern)?.shard_key(&document)?));
    }
    for pattern in [
        rawdoc! { "a": 1, "b": -1 },
        rawdoc! { "b": "hashed" },
        rawdoc! { "list": 1, "a": 1 },
        rawdoc! { "list.c": -1 },
        rawdoc! { "empty": 1, "missing": 1 },
    ] {
        let keys = IndexSpec::parse(&rawdoc! { "key": pattern.clone(), "name": "sample" })?.keys(&document)?.keys;
        samples.extend(keys.into_iter().map(|key| (format!("index key {}", show(&pattern)), key)));
    }
    let hex = |bytes: &[u8]| bytes.iter().map(|byte| format!("{byte:02x}")).collect::<String>();
    Ok(samples.iter().map(|(name, bytes)| format!("{name} = {}\n", hex(bytes))).collect())
}

fn show(pattern: &RawDocumentBuf) -> String {
    pattern.iter().flatten().map(|(path, _)| path.as_str()).collect::<Vec<_>>().join(" and ")
}

fn values() -> Result<Vec<RawBson>> {
    let decimal = |text: &str| text.parse::<Decimal128>().map(RawBson::Decimal128);
    let mut values = vec![RawBson::MinKey, RawBson::Undefined, RawBson::Null, RawBson::MaxKey];
    values.extend([0, -7, 300].map(RawBson::Int32));
    values.extend([i64::MIN, (1 << 53) + 1].map(RawBson::Int64));
    values.extend([-0.5, 1e300, 5e-324, f64::INFINITY, f64::NAN].map(RawBson::Double));
    values.extend([decimal("0.1")?, decimal("-1E+6000")?]);
    values.extend([rawbson!(""), rawbson!("o\0sl\u{f8}"), rawbson!({ "a": 1, "b": {} }), rawbson!([1, ["a"]])]);
    values.extend([
        RawBson::Boolean(true),
        RawBson::Symbol("oslo".into()),
        RawBson::Binary(Binary { subtype: BinarySubtype::Uuid, bytes: vec![0, 1, 255] }),
        RawBson::ObjectId(ObjectId::from_bytes(*b"pallet-00001")),
        RawBson::DateTime(DateTime::from_millis(-1_000)),
        RawBson::Timestamp(bson::Timestamp { time: 1, increment: 2 }),
        RawBson::RegularExpression(Regex { pattern: cstr!("^a").into(), options: cstr!("i").into() }),
        RawBson::JavaScriptCode("f()".into()),
        RawBson::JavaScriptCodeWithScope(RawJavaScriptCodeWithScope { code: "f()".into(), scope: rawdoc! { "a": 1 } }),
    ]);
    Ok(values)
}
