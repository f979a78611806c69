//! Sort orders.

use bson::{RawBsonRef, RawDocument};

use crate::{
    Code, Collation, Error, Result,
    index::{Field, Order, for_each_tuple},
    path,
    value::Value,
};

#[derive(Clone, Debug)]
pub struct Sort {
    pub(crate) fields: Vec<Field>,
    /// See `of_query`.
    is_of_lookup: bool,
    collation: Collation,
    /// How many of the fields come before the first that is `BY_BYTES`.
    collated_fields: usize,
}

pub(crate) const FIELDS_MAX: usize = 32;

impl Sort {
    /// A direction for the last fields of a sort: ascending by the simple collation, whatever the query's. It is a number that
    /// rounds to 1, so that a node of format 30 accepts it.
    pub(crate) const BY_BYTES: RawBsonRef<'static> = RawBsonRef::Double(1.0 + f64::EPSILON);

    pub fn parse(sort: &RawDocument) -> Result<Self> {
        let collated_fields =
            sort.iter().flatten().take(FIELDS_MAX).take_while(|(_, it)| *it != Self::BY_BYTES).count();
        let sort = Value::from(sort);
        if sort.first_key() == Some("$natural") {
            let is_legal = direction(sort.item(0)).is_ok() && sort.len() == 1;
            ensure!(is_legal, BadValue, "$natural sort cannot be set to a value other than -1 or 1.");
            return Err(no_natural_order());
        }
        let mut fields = Vec::new();
        for (path, order) in sort.fields() {
            ensure!(fields.len() < FIELDS_MAX, 13103, "too many compound keys");
            let order = direction(order)?;
            path::check(path)?;
            fields.push(Field { path: path.into(), order });
        }
        Ok(Self { fields, is_of_lookup: false, collation: Collation::current(), collated_fields })
    }

    /// No index has such an order.
    pub fn mixes_collations(&self) -> bool {
        !self.collation.is_simple() && self.collated_fields < self.fields.len()
    }

    /// Appends one field's part of a key.
    fn append(&self, place: usize, value: Value, key: &mut Vec<u8>) {
        let mut append = || self.fields[place].append(value, key);
        if place < self.collated_fields { append() } else { Collation::SIMPLE.apply(append) }
    }

    /// MongoDB does not sort the match of a bare `_id` with no hint, so no document fails such a query's sort. Here it must
    /// still order twins.
    pub fn of_query(sort: &RawDocument, filter: &RawDocument, has_hint: bool) -> Result<Self> {
        let collation = Collation::of_filter(filter).unwrap_or_default();
        Ok(Self { is_of_lookup: !has_hint && is_bare_id(filter.into()), collation, ..Self::parse(sort)? })
    }

    /// For a match that needs no sorting, being the only one: fails as sorting it would.
    pub fn check(&self, document: &RawDocument) -> Result<()> {
        if self.is_of_lookup { Ok(()) } else { self.key(document).map(drop) }
    }

    /// The paths that `key` reads.
    pub fn paths(&self) -> impl Iterator<Item = &str> {
        self.fields.iter().map(|field| &*field.path)
    }

    /// As `key`, for `$top` and its kin in a window, to which a path means what it does in an expression.
    pub(crate) fn key_of_expressions(&self, document: Value) -> Result<Vec<u8>> {
        let (key, arrays) = self.key_field_by_field(document);
        ensure!(arrays <= 1, BadValue, "cannot sort with keys that are parallel arrays");
        Ok(key)
    }

    /// As `key`, for `$top` and its kin in a group, to which a number in a path is a name and no position.
    pub(crate) fn key_in_group(&self, document: Value) -> Result<Vec<u8>> {
        let mut inner_names = self.paths().flat_map(|path| path.split('.').skip(1));
        match inner_names.any(|name| crate::path::index(name).is_some()) {
            true => self.key_of_expressions(document),
            false => self.key(crate::trusted(document.bytes)),
        }
    }

    /// Also counts the fields that gave arrays.
    fn key_field_by_field(&self, document: Value) -> (Vec<u8>, usize) {
        let (mut key, mut arrays) = (Vec::new(), 0);
        for (place, field) in self.fields.iter().enumerate() {
            let value = crate::expression::follow(document, Some(&field.path));
            let items = value.view().items_or_self();
            let first = match field.order {
                Order::Descending => items.max_by(|a, b| a.compare(*b)),
                _ => items.min_by(|a, b| a.compare(*b)),
            };
            self.append(place, first.unwrap_or(Value::UNDEFINED), &mut key);
            arrays += usize::from(value.view().is_array());
        }
        (key, arrays)
    }

    /// Bytes that order documents as this sort does. An array counts as whichever of its items comes first.
    pub fn key(&self, document: &RawDocument) -> Result<Vec<u8>> {
        self.collation.bounded(|| {
            let (mut least, mut key) = (Vec::new(), Vec::new());
            // Only a pipeline can make an `_id` an array, and MongoDB then sorts by the whole of it.
            if let [only] = &self.fields[..]
                && &*only.path == "_id"
            {
                self.append(0, Value::from(document).get("_id").or_null(), &mut key);
                return Ok(key);
            }
            let listed = for_each_tuple(&self.fields, document.into(), &mut |values| {
                key.clear();
                values.iter().enumerate().for_each(|(place, value)| self.append(place, *value, &mut key));
                if least.is_empty() || key < least {
                    std::mem::swap(&mut least, &mut key);
                }
            });
            match listed {
                Err(_) if self.is_of_lookup => Ok(self.key_field_by_field(document.into()).0),
                Err(error) if error.code == Code::CannotIndexParallelArrays => {
                    bail!(BadValue, "cannot sort with keys that are parallel arrays")
                }
                listed => listed.map(|_| least),
            }
        })
    }
}

/// Whether the filter is an equality on `_id`, and no more.
fn is_bare_id(filter: Value) -> bool {
    fn only(container: Value<'_>) -> Option<(&str, Value<'_>)> {
        let mut fields = container.fields();
        fields.next().filter(|_| fields.next().is_none())
    }
    let is_value = |value: Value| !value.is_operator() && value.regex().is_none();
    match only(filter) {
        Some(("$and" | "$or", clauses)) => only(clauses).is_some_and(|(_, clause)| is_bare_id(clause)),
        Some(("_id", test)) => match only(test) {
            Some(("$eq", _)) => true,
            Some(("$in", list)) => only(list).is_some_and(|(_, value)| is_value(value)),
            _ => is_value(test),
        },
        _ => false,
    }
}

/// Documents are stored by `_id`, so "the latest" would be another one unless `_id`s rise.
pub(crate) fn no_natural_order() -> Error {
    Error::unsupported(
        "$natural order, since it keeps the order of insertion only in a capped collection; sort by _id or by a time",
    )
}

fn direction(order: Value) -> Result<Order> {
    if order.is_document() && order.first_key() == Some("$meta") {
        return Err(crate::metadata::Measure::parse(order.item(0))?.unavailable());
    }
    match order.number().map(|number| number.saturated()) {
        Some(1) => Ok(Order::Ascending),
        Some(-1) => Ok(Order::Descending),
        Some(_) => bail!(15975, "$sort key ordering must be 1 (for ascending) or -1 (for descending)"),
        None if order.is_document() => bail!(17312, "$meta is the only expression supported by $sort right now"),
        None => bail!(15974, "Illegal key in $sort specification: {order}"),
    }
}
