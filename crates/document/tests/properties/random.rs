//! Random values, documents, filters and key patterns, drawn from pools small enough that they often meet.

use bson::{
    Binary, Bson, DateTime, Decimal128, Document, JavaScriptCodeWithScope, RawDocumentBuf, Regex, Timestamp, bson, doc,
    oid::ObjectId,
};
use proptest::{collection::vec, prelude::*, sample::select, test_runner::RngSeed};

/// Fixed, so that a failure repeats. `PROPTEST_CASES` asks for a longer run.
pub(crate) fn config(cases: u32) -> ProptestConfig {
    let cases = std::env::var("PROPTEST_CASES").map_or(cases, |cases| cases.parse().unwrap());
    ProptestConfig { cases, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() }
}

pub(crate) fn raw(document: &Document) -> RawDocumentBuf {
    document.try_into().unwrap()
}

/// The same few magnitudes in every type, and their neighbours: where an encoding is most likely to slip.
pub(crate) fn number() -> BoxedStrategy<Bson> {
    let near_power = (0..64u32, -2..3i64, any::<bool>()).prop_map(|(power, offset, negative)| {
        (1i64 << power).wrapping_add(offset).wrapping_mul(if negative { -1 } else { 1 })
    });
    let whole = prop_oneof![-3..4i64, near_power].boxed();
    let decimal = |text: String| Bson::Decimal128(text.parse().unwrap());
    let fraction =
        select(&["", ".0", ".5", ".1", ".10000000000001", ".09999999999999", "E-330", "E+300", "E+6000"][..]);
    prop_oneof![
        whole.clone().prop_map(|whole| i32::try_from(whole).map_or(Bson::Int64(whole), Bson::Int32)),
        whole.clone().prop_map(Bson::Int64),
        (whole.clone(), fraction.clone()).prop_map(move |(whole, fraction)| decimal(format!("{whole}{fraction}"))),
        (whole, fraction).prop_map(|(whole, fraction)| Bson::Double(format!("{whole}{fraction}").parse().unwrap())),
        prop::num::f64::ANY.prop_map(Bson::Double),
        any::<[u8; 16]>().prop_map(|bytes| Bson::Decimal128(Decimal128::from_bytes(bytes))),
        select(&["NaN", "Infinity", "-Infinity", "-0"][..]).prop_map(move |text| decimal(text.into())),
    ]
    .boxed()
}

fn regex() -> impl Strategy<Value = Bson> + Clone {
    (select(&["^a", "^ab", "^ab?", "^a|b", "b", "^", r"^a\0"][..]), select(&["", "i", "m"][..])).prop_map(
        |(pattern, options)| {
            Regex { pattern: pattern.try_into().unwrap(), options: options.try_into().unwrap() }.into()
        },
    )
}

pub(crate) fn scalar() -> BoxedStrategy<Bson> {
    let text = select(&["", "a", "ab", "A", "b", "a\0", "a\0b", "b\na", "é"][..]).prop_map(String::from);
    let rare = prop_oneof![
        select(vec![Bson::MinKey, Bson::MaxKey, Bson::Undefined, true.into(), false.into()]),
        (-1..2i64).prop_map(|millis| DateTime::from_millis(millis * 255).into()),
        (0..2u32, 0..2u32).prop_map(|(time, increment)| Timestamp { time: time << 31, increment }.into()),
        select(&[0u8, 0xFF][..]).prop_map(|byte| ObjectId::from_bytes([byte; 12]).into()),
        (0..4u8, vec(select(&[0u8, 0xFF][..]), 0..3)).prop_map(|(subtype, bytes)| Binary {
            subtype: subtype.into(),
            bytes
        }
        .into()),
        regex(),
        text.clone().prop_map(Bson::Symbol),
        text.clone().prop_map(Bson::JavaScriptCode),
        (text.clone(), 0..2).prop_map(|(code, a)| JavaScriptCodeWithScope { code, scope: doc! { "a": a } }.into()),
    ];
    prop_oneof![8 => (0..4).prop_map(Bson::Int32), 1 => number(), 3 => text.prop_map(Bson::String), 2 => Just(Bson::Null), 2 => rare].boxed()
}

fn fields(value: BoxedStrategy<Bson>) -> impl Strategy<Value = Document> {
    vec((select(&["a", "a", "b", "b", "0"][..]).prop_map(String::from), value), 0..4).prop_map(Document::from_iter)
}

pub(crate) fn value() -> BoxedStrategy<Bson> {
    let nest = |inner: BoxedStrategy<Bson>| {
        prop_oneof![2 => scalar(), 1 => vec(inner.clone(), 0..3).prop_map(Bson::Array), 1 => fields(inner).prop_map(Bson::Document)].boxed()
    };
    nest(nest(nest(scalar())))
}

/// Half the time there are no arrays, so that indexes are not multikey.
pub(crate) fn collection() -> impl Strategy<Value = Vec<RawDocumentBuf>> {
    let flat = prop_oneof![3 => scalar(), 1 => fields(scalar()).prop_map(Bson::Document)].boxed();
    prop_oneof![vec(fields(flat), 16), vec(fields(value()), 16)].prop_map(numbered)
}

fn path() -> impl Strategy<Value = String> + Clone {
    select(&["a", "a", "a", "b", "b", "a.a", "a.b", "a.0", "_id"][..]).prop_map(String::from)
}

fn test() -> BoxedStrategy<Document> {
    let operand = prop_oneof![4 => scalar(), 1 => value()].boxed();
    let one = prop_oneof![
        8 => (select(&["$eq", "$eq", "$eq", "$lt", "$lte", "$gt", "$gte", "$ne"][..]), operand.clone()),
        3 => (select(&["$in", "$in", "$nin", "$all"][..]), vec(operand, 0..4).prop_map(Bson::Array)),
        1 => (Just("$regex"), regex()),
        1 => (Just("$exists"), any::<bool>().prop_map(Bson::Boolean)),
        1 => (Just("$type"), select(&["number", "int", "string", "null", "array", "object", "undefined"][..]).prop_map(Bson::from)),
        1 => select(vec![("$mod", bson!([2, 1])), ("$size", bson!(1))]),
    ];
    vec(one, 1..3).prop_map(|tests| tests.into_iter().map(|(name, operand)| (name.into(), operand)).collect()).boxed()
}

pub(crate) fn filter() -> BoxedStrategy<Document> {
    let item = prop_oneof![test(), (select(&["a", "b", "0"][..]), test()).prop_map(|(name, test)| doc! { name: test })];
    let condition = prop_oneof![
        8 => test(),
        2 => item.prop_map(|item| doc! { "$elemMatch": item }),
        1 => test().prop_map(|test| doc! { "$elemMatch": { "$elemMatch": test } }),
        1 => test().prop_map(|test| doc! { "$not": test }),
    ];
    let plain = vec((path(), condition.prop_map(Bson::Document)), 0..3).prop_map(Document::from_iter).boxed();
    let logic = (select(&["$and", "$or", "$or", "$nor"][..]), vec(plain.clone(), 1..3), plain.clone());
    prop_oneof![2 => plain, 1 => logic.prop_map(|(name, clauses, rest)| doc! { name: clauses }.into_iter().chain(rest).collect())].boxed()
}

/// Arrays of documents over three values, with indexes and filters to suit. Different items often pass different
/// tests.
pub(crate) fn crowded()
-> (impl Strategy<Value = Vec<RawDocumentBuf>>, impl Strategy<Value = Document>, impl Strategy<Value = Document>) {
    let small = prop_oneof![4 => (0..3).prop_map(Bson::Int32), 1 => Just(Bson::Null)].boxed();
    let item = prop_oneof![1 => small.clone(), 2 => fields(small.clone()).prop_map(Bson::Document)];
    let documents = vec(fields(vec(item, 0..4).prop_map(Bson::Array).boxed()), 16).prop_map(numbered);
    let test = (select(&["$eq", "$eq", "$gt", "$lt"][..]), small).prop_map(|(name, operand)| bson!({ name: operand }));
    let path = select(&["a", "a.a", "a.b", "a.0"][..]).prop_map(String::from);
    let key = vec((path.clone(), select(&[1, -1][..]).prop_map(Bson::Int32)), 1..3);
    let index = key.prop_map(|key| doc! { "key": Document::from_iter(key) });
    (documents, index, vec((path, test), 1..4).prop_map(Document::from_iter))
}

fn numbered(documents: Vec<Document>) -> Vec<RawDocumentBuf> {
    let with_id = |(id, fields): (i32, Document)| raw(&doc! { "_id": id }.into_iter().chain(fields).collect());
    (0..).zip(documents).map(with_id).collect()
}

pub(crate) fn pattern(hashed: bool) -> impl Strategy<Value = Document> {
    let mut orders = vec![bson!(1), bson!(1), bson!(-1), bson!(-1)];
    orders.extend(hashed.then(|| bson!("hashed")));
    vec((path(), select(orders)), 1..4).prop_map(Document::from_iter)
}
