//! Key patterns, such as `{site: 1, due: -1}`, which both indexes and shard keys have.

use bson::{RawDocument, RawDocumentBuf};
use smallvec::SmallVec;

use super::{KeyRange, bounds, collated, for_each_tuple};
use crate::{
    Cap, Collation, Error, Filter, Result, Sort, key, path,
    value::{Kind, Value, ValueBuf},
    work,
};

#[derive(Clone, Debug)]
pub struct KeyPattern {
    document: RawDocumentBuf,
    /// Those of the document, and then a capped collection's position if `ends_in_position`.
    pub(crate) fields: Vec<Field>,
    ends_in_position: bool,
    /// How many fields a shard key had before it was first refined. Absent if it never has been.
    unrefined_fields: Option<usize>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Field {
    pub path: Box<str>,
    pub order: Order,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Order {
    Ascending,
    Descending,
    Hashed,
    Text,
    /// `2d`.
    Flat,
    /// `2dsphere`.
    Sphere,
}

const FIELDS_MAX: usize = 32;

impl KeyPattern {
    /// Refuses what only a text, geospatial or wildcard index may have.
    pub fn parse(pattern: &RawDocument) -> Result<Self> {
        let parsed = Self::of_index(pattern)?;
        let is_ordinary = !parsed.fields.iter().any(Field::is_special);
        ensure!(is_ordinary, BadValue, "{} must give each of its paths 1, -1 or \"hashed\"", Value::from(pattern));
        Ok(parsed)
    }

    pub fn of_index(pattern: &RawDocument) -> Result<Self> {
        let mut fields = Vec::<Field>::new();
        for (path, order) in Value::from(pattern).fields() {
            ensure!(fields.len() < FIELDS_MAX, 13103, "too many compound keys");
            ensure!(fields.iter().all(|field| *field.path != *path), CannotCreateIndex, "{path} is in the key twice");
            check_path(path)?;
            fields.push(Field { path: path.into(), order: Order::parse(order)? });
        }
        ensure!(!fields.is_empty(), CannotCreateIndex, "Index keys cannot be empty.");
        let hashed = fields.iter().filter(|field| field.order == Order::Hashed).count();
        ensure!(hashed <= 1, 31303, "A maximum of one index field is allowed to be hashed but found {hashed}");
        Ok(Self { document: pattern.to_owned(), fields, ends_in_position: false, unrefined_fields: None })
    }

    /// Makes it a shard key that began with this many fields. Its bounds are then encoded as they were before it had more.
    pub fn refined_from(self, unrefined_fields: Option<usize>) -> Self {
        Self { unrefined_fields, ..self }
    }

    /// The pattern that has no more than this many of its fields.
    pub fn first_fields(&self, count: usize) -> Self {
        let fields = self.listed().iter().take(count).cloned().collect();
        let document = self.document.iter().flatten().take(count).collect();
        Self { document, fields, ends_in_position: false, unrefined_fields: self.unrefined_fields }
    }

    pub(crate) fn ends_in_position(&self) -> bool {
        self.ends_in_position
    }

    pub(super) fn set_ends_in_position(&mut self, ends_in_position: bool) {
        self.fields.truncate(self.listed().len());
        self.fields.extend(ends_in_position.then(|| Field { path: Cap::POSITION.into(), order: Order::Ascending }));
        self.ends_in_position = ends_in_position;
    }

    /// The fields that clients know of.
    pub(crate) fn listed(&self) -> &[Field] {
        &self.fields[..self.fields.len() - usize::from(self.ends_in_position)]
    }

    pub fn as_document(&self) -> &RawDocument {
        &self.document
    }

    /// Whether any field is hashed.
    pub fn is_hashed(&self) -> bool {
        self.fields.iter().any(|field| field.order == Order::Hashed)
    }

    pub fn paths(&self) -> impl Iterator<Item = &str> {
        self.listed().iter().map(|field| &*field.path)
    }

    /// Asked of a shard key, about a filter that gives an `_id`. If documents that share it could tie in `sort`, a longer
    /// sort that puts them in the order of their shard keys.
    pub fn twins_order(&self, filter: &Filter, sort: Option<&RawDocument>) -> Option<RawDocumentBuf> {
        filter.given("_id")?;
        // Shard keys are compared by their bytes, whatever the query's collation.
        let is_collated = !filter.collation().is_simple();
        let direction = if is_collated { Sort::BY_BYTES } else { 1.into() };
        let sorted = || sort.into_iter().flatten().flatten().filter(|(_, given)| !is_collated || *given == direction);
        let is_fixed = |path: &str| {
            crate::path::is_within(path, "_id") && filter.equality("_id").is_some()
                || filter.equality(path).is_some()
                || sorted().any(|(name, _)| name.as_str() == path)
        };
        let mut paths = self.paths().filter(|path| !is_fixed(path)).peekable();
        paths.peek()?;
        let mut order = sort.map(RawDocument::to_owned).unwrap_or_default();
        for path in paths {
            order.append(<&bson::raw::CStr>::try_from(path).ok()?, direction);
        }
        Some(order).filter(|order| order.iter().count() <= crate::sort::FIELDS_MAX)
    }

    /// The document's one key. A missing field counts as null, and an array is an error.
    pub fn shard_key(&self, document: &RawDocument) -> Result<Vec<u8>> {
        self.encode_values(self.shard_key_values(document)?)
    }

    /// As `shard_key`, for a version that is stored already, and may be from before the key was refined. An array counts as
    /// `MinKey`, so that the fields before it still say who owns the document. It is empty if it cannot be encoded.
    pub fn placing_key(&self, document: &RawDocument) -> Vec<u8> {
        let values = self.fields.iter().map(|field| path::descend(document.into(), &field.path).0);
        let values = values.map(|value| if value.is_array() { Value::MIN_KEY } else { value });
        self.encode_values(values.collect()).unwrap_or_default()
    }

    fn encode_values(&self, values: SmallVec<[Value<'_>; 4]>) -> Result<Vec<u8>> {
        // Finding the values is left out, so that no document's size can cost it its key.
        work::bounded(|| {
            let mut key = Vec::with_capacity(32);
            self.fields.iter().zip(values).for_each(|(field, value)| field.append(value, &mut key));
            Ok(key)
        })
    }

    /// Whether both have a shard key, and it is written alike. Keys may be equal even if they are not.
    pub fn has_identical_shard_keys(&self, one: &RawDocument, other: &RawDocument) -> bool {
        matches!((self.shard_key_values(one), self.shard_key_values(other)), (Ok(one), Ok(other)) if one == other)
    }

    fn shard_key_values<'a>(&self, document: &'a RawDocument) -> Result<SmallVec<[Value<'a>; 4]>> {
        let mut values = SmallVec::new();
        for field in &self.fields {
            let (value, _) = path::descend(document.into(), &field.path);
            ensure!(!value.is_array(), ShardKeyNotFound, "Shard key cannot contain array values or array descendants.");
            values.push(value);
        }
        Ok(values)
    }

    /// The bound of a range that would start at this document.
    pub fn bound_of(&self, document: &RawDocument) -> Result<RawDocumentBuf> {
        self.shard_key(document)?;
        self.bound_of_values(self.fields.iter().map(|field| path::descend(document.into(), &field.path).0.or_null()))
    }

    /// The same for every match, if the filter gives the whole key.
    pub fn bound_given_by(&self, filter: &Filter) -> Option<RawDocumentBuf> {
        let value = |field: &Field| filter.equal_value(&field.path).map(ValueBuf::view).filter(|it| !it.is_array());
        let values: Vec<_> = self.fields.iter().map(value).collect::<Option<_>>()?;
        let bound = self.bound_of_values(values.into_iter()).ok()?;
        self.encode_bound(&bound).is_ok().then_some(bound)
    }

    fn bound_of_values<'a>(&self, values: impl Iterator<Item = Value<'a>>) -> Result<RawDocumentBuf> {
        let mut bound = crate::value::Writer::new();
        for (field, value) in self.fields.iter().zip(values) {
            match field.order {
                Order::Hashed => {
                    let hash = work::bounded(|| Ok(key::hash_encoded(&key::of(value))))?;
                    bound.field(&*field.path, ValueBuf::from(hash).view());
                }
                _ => bound.field(&*field.path, value),
            }
        }
        Ok(bound.finish())
    }

    /// The key of a chunk's bound, which names each field by its whole path. A hashed field's value is the hash itself.
    pub fn encode_bound(&self, bound: &RawDocument) -> Result<Vec<u8>> {
        let bound = Value::from(bound);
        let fits = bound.len() == self.listed().len()
            && self.paths().map(|path| bound.get(path)).all(|value| !value.is_missing() && !value.is_array());
        ensure!(fits, BadValue, "{bound} is not a value of the shard key {}", Value::from(&self.document));
        // No key lies between a bound that ends in `MinKey` and the same without it.
        let mut fields = self.listed();
        while let Some((last, rest)) = fields.split_last()
            && self.unrefined_fields.is_some_and(|count| rest.len() >= count)
            && bound.get(&*last.path).kind == Kind::MinKey
        {
            fields = rest;
        }
        work::bounded(|| {
            let mut key = Vec::new();
            for field in fields {
                let start = key.len();
                key::append(bound.get(&*field.path), &mut key);
                if field.order == Order::Descending {
                    key::invert(&mut key[start..]);
                }
            }
            Ok(key)
        })
    }

    /// Sorted, disjoint ranges that hold the shard key of every document that matches. That is all keys, if
    /// narrowing them is too much work.
    pub fn ranges(&self, filter: &Filter) -> Vec<KeyRange> {
        let ranges = work::bounded(|| Ok(scan(&self.fields, filter, false).ranges));
        ranges.unwrap_or_else(|_| vec![KeyRange::full()])
    }

    /// The first field's part of each of the document's keys, leaving out nulls.
    pub fn leading_values_of(&self, document: &RawDocument) -> Result<Vec<Vec<u8>>> {
        let mut values = Vec::new();
        work::bounded(|| {
            for_each_tuple(&self.fields, document.into(), &mut |tuple| {
                if !matches!(tuple[0].or_null().kind, Kind::Null | Kind::Undefined) {
                    values.push(self.fields[0].part(tuple[0]));
                }
            })
        })?;
        Ok(values)
    }

    /// Every document that matches has one of these among its `leading_values_of`, even if it holds arrays. Absent
    /// unless the filter lists the first field's values, and null is not one of them.
    pub fn leading_values_in(&self, filter: &Filter) -> Option<Vec<Vec<u8>>> {
        let list = || {
            let scan = scan(&self.fields[..1], filter, true);
            let values: Vec<_> = scan.ranges.into_iter().map(|range| range.start).collect();
            let has_null =
                [Value::NULL, Value::UNDEFINED].iter().any(|&null| values.contains(&self.fields[0].part(null)));
            Ok((scan.listed == 1 && !has_null).then_some(values))
        };
        work::bounded(list).ok()?
    }
}

/// Of keys that have the simple collation.
fn scan(fields: &[Field], filter: &Filter, multikey: bool) -> bounds::Scan {
    let scan = |condition: &_| bounds::Scan::new(fields, condition, multikey);
    filter.collation().apply(|| collated::under(Collation::SIMPLE, fields, &filter.root, scan))
}

/// By meaning, so that `{a: 1}` equals `{a: 1.0}`.
impl PartialEq for KeyPattern {
    fn eq(&self, other: &Self) -> bool {
        self.listed() == other.listed()
    }
}

impl Eq for KeyPattern {}

fn check_path(path: &str) -> Result<()> {
    ensure!(path::depth(path) <= crate::validate::DEPTH_MAX, CannotCreateIndex, "Index key path is too long.");
    for name in path.strip_suffix(".$**").unwrap_or(path).split('.').filter(|_| path != "$**") {
        ensure!(
            path::check_name(name).is_ok(),
            CannotCreateIndex,
            "Index key contains an illegal field name: '{path}'"
        );
    }
    Ok(())
}

impl Order {
    pub(super) fn is_special(self) -> bool {
        matches!(self, Self::Text | Self::Flat | Self::Sphere)
    }

    fn parse(order: Value) -> Result<Self> {
        match (order.number(), order.str()) {
            (Some(number), _) if number.is_negative() => Ok(Self::Descending),
            (Some(number), _) if !number.is_zero() && !number.is_nan() => Ok(Self::Ascending),
            (_, Some("hashed")) => Ok(Self::Hashed),
            (_, Some("text")) => Ok(Self::Text),
            (_, Some("2d")) => Ok(Self::Flat),
            (_, Some("2dsphere")) => Ok(Self::Sphere),
            (_, Some(kind @ ("geoHaystack" | "columnstore"))) => {
                Err(Error::unsupported(format_args!("{kind} indexes")))
            }
            _ => bail!(CannotCreateIndex, "Values in a key pattern must be 1, -1 or a kind of index, not {order}"),
        }
    }
}

impl Field {
    pub(super) fn is_wildcard(&self) -> bool {
        self.path.rsplit('.').next() == Some("$**")
    }

    pub(super) fn is_special(&self) -> bool {
        self.order.is_special() || self.is_wildcard()
    }

    /// Appends this field's part of a key.
    pub(crate) fn append(&self, value: Value, key: &mut Vec<u8>) {
        let start = key.len();
        key::append(value.or_null(), key);
        self.arrange(key, start);
    }

    fn part(&self, value: Value) -> Vec<u8> {
        let mut part = Vec::new();
        self.append(value, &mut part);
        part
    }

    /// Turns the value encoded from `start` on into this field's part of a key.
    pub(super) fn arrange(&self, key: &mut Vec<u8>, start: usize) {
        match self.order {
            Order::Ascending | Order::Text | Order::Flat | Order::Sphere => {}
            Order::Descending => key::invert(&mut key[start..]),
            Order::Hashed => {
                let hash = key::hash_encoded(&key[start..]);
                key.truncate(start);
                key::append(ValueBuf::from(hash).view(), key);
            }
        }
    }
}
