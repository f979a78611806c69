//! The fields by which one document can be looked up without its shard key, and which group keeps each location hint.

use bson::{RawBsonRef, RawDocument};
use waybill_document::{Filter, KeyPattern, WorkMeter, field, key, trusted};
use waybill_protocol::{GroupId, IndexId, LocationHintKey};

use crate::CollectionEntry;

/// Each field that has an index to itself, unless it is the shard key.
#[derive(Debug, Default)]
pub struct LookupFields(Vec<LookupField>);

#[derive(Debug)]
struct LookupField {
    path: String,
    /// Tells one value in this field from the same in another.
    salt: u64,
}

impl LookupFields {
    pub(crate) fn new(entry: &CollectionEntry, shard_key: &KeyPattern) -> Self {
        let indexed = entry.indexes.iter().filter_map(|index| {
            let mut paths = field(trusted(&index.spec), "key")?.as_document()?.iter().flatten().map(|(path, _)| path);
            paths.next().filter(|_| paths.next().is_none()).map(|path| (index.id, path.as_str()))
        });
        let salt =
            |index: IndexId| key::hash_scalar(RawBsonRef::Int64((entry.id.0 as i64) << 16 ^ i64::from(index.0))) as u64;
        let fields = indexed.filter(|&(_, path)| path != "_id" && !shard_key.paths().eq([path]));
        Self(fields.map(|(index, path)| LookupField { path: path.to_owned(), salt: salt(index) }).collect())
    }

    pub fn keys_of<'a>(&'a self, document: &'a RawDocument) -> impl Iterator<Item = LocationHintKey> + 'a {
        let meter = WorkMeter::start();
        self.0.iter().take_while(move |_| meter.check().is_ok()).filter_map(move |lookup| {
            let mut names = lookup.path.split('.');
            let value = names.try_fold(RawBsonRef::from(document), |value, name| field(value.as_document()?, name))?;
            // An array is found by its elements, and those are located when they are first looked up.
            value.as_array().is_none().then(|| lookup.key(value))?
        })
    }

    /// For the first of the fields that the filter fixes. Not if it gives an `_id`, whose twin may come first.
    pub fn key_in(&self, filter: &Filter) -> Option<LocationHintKey> {
        if filter.given("_id").is_some() {
            return None;
        }
        let (lookup, value) = self.0.iter().find_map(|lookup| Some((lookup, filter.equality(&lookup.path)?)))?;
        lookup.key(value)
    }
}

impl LookupField {
    fn key(&self, value: RawBsonRef) -> Option<LocationHintKey> {
        Some(LocationHintKey(key::hash(value).ok()? as u64 ^ self.salt))
    }
}

/// Lamping and Veach's jump consistent hash, so that one more group takes only its share from the others.
pub(crate) fn index_shard(key: LocationHintKey, groups: &[GroupId]) -> GroupId {
    let (mut state, mut place) = (key.0, 0);
    loop {
        state = state.wrapping_mul(2_862_933_555_777_941_757).wrapping_add(1);
        let next = ((place + 1) << 31) / ((state >> 33) + 1);
        if next >= groups.len() as u64 {
            return groups[place as usize];
        }
        place = next;
    }
}
