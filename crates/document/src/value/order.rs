//! MongoDB's total order: by the rank of the type, then by value.

use std::cmp::Ordering;

use bson::RawBsonRef;

use super::{Kind, Value, ValueBuf};
use crate::{Collation, Result, work};

pub fn compare(a: RawBsonRef, b: RawBsonRef) -> Result<Ordering> {
    work::bounded(|| Ok(ValueBuf::from(a).view().compare(ValueBuf::from(b).view())))
}

impl Value<'_> {
    /// Equality under `compare`, by which 1 equals 1.0.
    pub(crate) fn equals(self, other: Value) -> bool {
        self.compare(other).is_eq()
    }

    pub(crate) fn compare(self, other: Value) -> Ordering {
        work::charge(20 + self.bytes.len().min(other.bytes.len()) / 32);
        if let (Some(a), Some(b)) = (self.number(), other.number()) {
            return a.compare(b);
        }
        self.kind.rank().cmp(&other.kind.rank()).then_with(|| match self.kind {
            Kind::String | Kind::Symbol if !Collation::current().is_simple() => {
                crate::collation::compare(self.text(), other.text())
            }
            Kind::String | Kind::Symbol | Kind::Code => self.text().cmp(other.text()),
            Kind::Document | Kind::Array => compare_containers(self, other),
            Kind::Date => self.date().cmp(&other.date()),
            Kind::Timestamp => u64::from_le_bytes(self.leading()).cmp(&u64::from_le_bytes(other.leading())),
            Kind::Binary | Kind::DbPointer => (self.bytes.len(), self.bytes).cmp(&(other.bytes.len(), other.bytes)),
            Kind::CodeWithScope => {
                let (a, b) = (self.code_and_scope(), other.code_and_scope());
                a.0.compare(b.0).then_with(|| a.1.compare(b.1))
            }
            _ => self.bytes.cmp(other.bytes),
        })
    }
}

fn compare_containers(a: Value, b: Value) -> Ordering {
    let mut others = b.present_elements();
    for element in a.present_elements() {
        let Some(other) = others.next() else { return Ordering::Greater };
        let order = (element.value.kind.rank().cmp(&other.value.kind.rank()))
            .then_with(|| if a.is_array() { Ordering::Equal } else { element.name.cmp(other.name) })
            .then_with(|| element.value.compare(other.value));
        if order.is_ne() {
            return order;
        }
    }
    if others.next().is_some() { Ordering::Less } else { Ordering::Equal }
}
