//! Keys order as values do, and never change.

use std::cmp::Ordering;

use bson::{Bson, RawBson, bson};
use proptest::{collection::vec, prelude::*};
use waybill_document::{compare, key};

use crate::random;

fn encode(value: &RawBson) -> Vec<u8> {
    let mut key = Vec::new();
    key::encode(value.as_raw_bson_ref(), &mut key).unwrap();
    key
}

fn check_every_pair(values: Vec<Bson>) {
    let values: Vec<RawBson> = values.into_iter().map(|value| value.try_into().unwrap()).collect();
    let keys: Vec<_> = values.iter().map(encode).collect();
    for (a, a_key) in values.iter().zip(&keys) {
        assert!(!matches!(a_key[0], 0x00 | 0xFF), "{a:?}");
        for (b, b_key) in values.iter().zip(&keys) {
            let order = compare(a.as_raw_bson_ref(), b.as_raw_bson_ref()).unwrap();
            assert_eq!(a_key.cmp(b_key), order, "{a:?} and {b:?}");
            assert_eq!(a_key.starts_with(b_key), order.is_eq(), "{a:?} and {b:?}");
        }
    }
}

proptest! {
    #![proptest_config(random::config(300))]

    #[test]
    fn values_order_as_their_keys(values in vec(random::value(), 24)) {
        check_every_pair(values);
    }

    #[test]
    fn numbers_order_as_their_keys(numbers in vec(random::number(), 24)) {
        check_every_pair(numbers);
    }
}

#[test]
fn numbers_compare_exactly_across_types() {
    let decimal = |text: &str| RawBson::Decimal128(text.parse().unwrap());
    let ascending = [
        vec![f64::NAN.into(), decimal("NaN")],
        vec![f64::NEG_INFINITY.into(), decimal("-Infinity")],
        vec![decimal("-1E+400")],
        vec![i64::MIN.into(), (i64::MIN as f64).into(), decimal("-9223372036854775808")],
        vec![(i64::MIN + 1).into()],
        vec![0.into(), (-0.0).into(), decimal("-0E+10")],
        vec![decimal("1E-400")],
        vec![5e-324.into()],
        vec![decimal("0.1")],
        vec![decimal("0.1000000000000000055511151231257827")],
        vec![0.1.into()],
        vec![decimal("0.1000000000000000055511151231257828")],
        vec![1.into(), 1i64.into(), 1.0.into(), decimal("1.000")],
        vec![2.5.into(), decimal("2.50")],
        vec![9007199254740992.0.into()],
        vec![decimal("9007199254740992.5")],
        vec![9007199254740993i64.into()],
        vec![i64::MAX.into()],
        vec![(i64::MAX as f64).into()],
    ];
    let ranked: Vec<_> =
        ascending.iter().enumerate().flat_map(|(rank, equal)| equal.iter().map(move |value| (rank, value))).collect();
    for (a_rank, a) in &ranked {
        for (b_rank, b) in &ranked {
            let expected: Ordering = a_rank.cmp(b_rank);
            assert_eq!(compare(a.as_raw_bson_ref(), b.as_raw_bson_ref()).unwrap(), expected, "{a:?} and {b:?}");
            assert_eq!(encode(a).cmp(&encode(b)), expected, "{a:?} and {b:?}");
            assert_eq!(
                key::hash(a.as_raw_bson_ref()).unwrap() == key::hash(b.as_raw_bson_ref()).unwrap(),
                expected.is_eq()
            );
        }
    }
}

/// Stored keys and the placement of every hashed collection depend on these.
#[test]
fn the_encoding_is_fixed() {
    let sample = bson!([0, 1, -1, 300, 2.5, Bson::Decimal128("0.1".parse().unwrap()), "ab", null, true, { "a": [] },
        bson::DateTime::from_millis(1), bson::oid::ObjectId::from_bytes([7; 12])]);
    let sample = RawBson::try_from(sample).unwrap();
    let hex: String = encode(&sample).iter().map(|byte| format!("{byte:02x}")).collect();
    let expected = "503031022ffd3202583105800800000000000031017f733333333333337fff00314dc6448d9338c15b0a000000\
        0040626300186801485062005000007080000000000000016007070707070707070707070700";
    assert_eq!(hex, expected);
    assert_eq!(key::hash(sample.as_raw_bson_ref()).unwrap(), -8257388510905707053);
}
