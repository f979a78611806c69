//! Ruling documents out without reading them, for one that many filters are tested against.

use std::hash::{BuildHasher, Hash};

use bson::{RawBsonRef, RawDocument};
use rustc_hash::FxBuildHasher;

use super::Filter;

const WORDS: usize = 8;
const BITS_PER_ITEM: u32 = 3;
const PLACE_BITS: u32 = (WORDS * 64).ilog2();
const STRING_BYTES_MAX: usize = 64;
/// More would fill it, and take long.
const FIELDS_MAX: usize = 200;
const EQUALITIES_MAX: usize = 4;

/// A Bloom filter of the top-level fields of some documents, with their values.
#[derive(Clone, Debug, Default)]
pub struct FieldDigest([u64; WORDS]);

/// What a filter needs a `FieldDigest` to have: for each equality, that value, or an unknown one in that field.
pub struct Equalities(Vec<[u64; 2]>);

impl FieldDigest {
    pub fn of<'a>(documents: impl IntoIterator<Item = &'a RawDocument>) -> Self {
        let mut digest = Self::default();
        for field in documents.into_iter().flatten().enumerate() {
            let (..FIELDS_MAX, Ok((name, value))) = field else { return Self([u64::MAX; WORDS]) };
            digest.insert(hash_of_field(name.as_str(), value).unwrap_or_else(|| hash_of(name.as_str())));
        }
        digest
    }

    /// The field may have any value.
    pub fn add_unknown(&mut self, name: &str) {
        self.insert(hash_of(name));
    }

    /// False only if none of the documents matches the filter.
    pub fn may_match(&self, equalities: &Equalities) -> bool {
        let contains = |&hash: &u64| bits_of(hash).all(|(word, bit)| self.0[word] & bit != 0);
        equalities.0.iter().all(|either| either.iter().any(contains))
    }

    fn insert(&mut self, hash: u64) {
        bits_of(hash).for_each(|(word, bit)| self.0[word] |= bit);
    }
}

impl Equalities {
    pub fn of(filter: &Filter) -> Self {
        let names =
            filter.equalities().map(|(path, _)| path).filter(|it| !it.contains('.') && filter.specials.is_none());
        let hashes = |name| Some([hash_of_field(name, filter.equality(name)?)?, hash_of(name)]);
        Self(names.take(EQUALITIES_MAX).filter_map(hashes).collect())
    }

    /// Then every digest may match.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// Only for the common types. Any other may equal one of them, as a decimal or a symbol can, or contain one.
fn hash_of_field(name: &str, value: RawBsonRef<'_>) -> Option<u64> {
    // Adding zero makes the two zeros one.
    let number = |number: f64| (!number.is_nan()).then(|| hash_of((name, (number + 0.0).to_be_bytes())));
    match value {
        RawBsonRef::Int32(it) => number(it.into()),
        RawBsonRef::Int64(it) => number(it as f64),
        RawBsonRef::Double(it) => number(it),
        RawBsonRef::String(it) => Some(hash_of((name, &it.as_bytes()[..it.len().min(STRING_BYTES_MAX)]))),
        RawBsonRef::ObjectId(it) => Some(hash_of((name, it.bytes()))),
        _ => None,
    }
}

fn hash_of(value: impl Hash) -> u64 {
    FxBuildHasher.hash_one(value)
}

fn bits_of(hash: u64) -> impl Iterator<Item = (usize, u64)> {
    (0..BITS_PER_ITEM).map(move |nth| (hash >> (nth * PLACE_BITS)) as usize).map(|it| (it / 64 % WORDS, 1 << (it % 64)))
}

#[cfg(test)]
mod tests {
    use bson::{RawBson, rawbson, rawdoc};

    use super::*;

    #[test]
    fn a_digest_rules_out_no_match_and_nearly_all_else() {
        let mut values = vec![RawBson::Symbol("5".into()), RawBson::Decimal128("5.0".parse().unwrap())];
        values.extend([5.0, 0.0, -0.0, f64::NAN, -f64::NAN, 2_f64.powi(60)].map(RawBson::Double));
        values.extend([5, 1 << 60, (1 << 60) + 1].map(RawBson::Int64));
        values.extend([rawbson!("5"), rawbson!([5, "5"]), rawbson!({ "b": 5 }), RawBson::Null]);
        values.extend((0..100).map(RawBson::Int32));
        let mut needless = 0;
        for (stored, sought) in values.iter().flat_map(|stored| values.iter().map(move |sought| (stored, sought))) {
            let document = rawdoc! { "_id": 1, "a": stored.clone() };
            for path in ["a", "a.b", "missing"] {
                let filter = Filter::parse(
                    &bson::RawDocumentBuf::try_from(
                        &bson::doc! { path: bson::Bson::try_from(sought.clone()).unwrap() },
                    )
                    .unwrap(),
                )
                .unwrap();
                let may_match = FieldDigest::of([&*document]).may_match(&Equalities::of(&filter));
                assert!(may_match || !filter.matches(&document).unwrap(), "{stored:?} at {path}, {sought:?}");
                needless += usize::from(
                    may_match && stored != sought && stored.as_i32().and(sought.as_i32()).is_some() && path == "a",
                );
            }
        }
        assert!(needless < 100, "{needless} of 9,900");
    }
}
