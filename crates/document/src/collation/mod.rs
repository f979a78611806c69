//! Collations: a language's rules for comparing strings.
//!
//! A query's collation travels as the first field of its filter, so whatever keeps or compares filters tells collations
//! apart with no care of its own. Within this crate it is *current* for the length of an entry point, as the work budget is,
//! and `Value::compare` and `key::append` follow it. So a new operator obeys collations without its author's care.
//!
//! Invariants: the simple collation is current whenever control is outside this crate. Whatever is parsed under one
//! collation is evaluated under the same, since parsing sorts lists.

mod icu;
mod lists;
mod locales;
mod options;
mod price;

use std::{cell::Cell, future::poll_fn, pin::pin};

use bson::{RawBinaryRef, RawBsonRef, RawDocument, RawDocumentBuf, spec::BinarySubtype};

pub(crate) use self::{
    icu::{append_key, compare},
    lists::{find_in_list, seeking, sort_distinct, sort_list},
    price::sparing,
};
use crate::{
    Result, key,
    value::{Kind, Value, ValueBuf, Writer},
    work,
};

/// The default is the simple collation, which compares bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Collation {
    /// A place in `locales::NAMES`. Never stored.
    locale: u8,
    /// For each of `options::OPTIONS`, the place of its value.
    choices: [u8; 8],
}

/// The field that gives a filter its collation.
pub(crate) const FIELD: &str = "$collation";

thread_local! {
    static CURRENT: Cell<Collation> = const { Cell::new(Collation::SIMPLE) };
}

impl Collation {
    pub const SIMPLE: Self = Self { locale: 0, choices: [0; 8] };

    #[inline]
    pub fn is_simple(self) -> bool {
        self.locale == 0
    }

    /// The one that has been attached. A filter with none takes its collection's.
    #[inline]
    pub fn of_filter(filter: &RawDocument) -> Option<Self> {
        if filter.as_bytes().get(5) != Some(&b'$') {
            return None;
        }
        let first = Value::from(filter).elements().next().filter(|first| first.name == FIELD.as_bytes())?;
        let (&locale, choices) = first.value.binary()?.1.split_first()?;
        Some(Self { locale, choices: choices.try_into().ok()? }).filter(Self::is_legal)
    }

    pub fn attach(self, filter: &RawDocument) -> RawDocumentBuf {
        let bytes = &[&[self.locale], &self.choices[..]].concat();
        let packed = ValueBuf::from(RawBsonRef::Binary(RawBinaryRef { subtype: BinarySubtype::Generic, bytes }));
        let mut attached = Writer::with_capacity(filter.as_bytes().len() + 32);
        attached.field(FIELD, packed.view());
        Value::from(filter).elements().for_each(|element| attached.raw(element.raw));
        attached.finish()
    }

    /// For a collation that `parse` refuses: a filter that fails with the same error, wherever it is parsed.
    pub fn failing_filter(given: &RawDocument) -> RawDocumentBuf {
        let mut filter = Writer::new();
        filter.field(FIELD, given.into());
        filter.finish()
    }

    /// The filter as it was before `attach`.
    pub fn detach(filter: &RawDocument) -> RawDocumentBuf {
        let (mut rest, attached) = (Writer::new(), usize::from(Self::of_filter(filter).is_some()));
        Value::from(filter).elements().skip(attached).for_each(|element| rest.raw(element.raw));
        rest.finish()
    }

    /// As `key::encode`, under this collation.
    pub fn encode(self, value: RawBsonRef, out: &mut Vec<u8>) -> Result<()> {
        self.apply(|| key::encode(value, out))
    }

    #[inline]
    pub(crate) fn current() -> Self {
        CURRENT.get()
    }

    /// Runs `task` with this one current.
    #[inline]
    pub(crate) fn apply<T>(self, task: impl FnOnce() -> T) -> T {
        struct Restore(Collation);
        impl Drop for Restore {
            #[inline]
            fn drop(&mut self) {
                CURRENT.set(self.0);
            }
        }
        let _outer = Restore(CURRENT.replace(self));
        task()
    }

    /// For an entry point: `apply` and `work::bounded` together.
    #[inline]
    pub(crate) fn bounded<T>(self, task: impl FnOnce() -> Result<T>) -> Result<T> {
        self.apply(|| work::bounded(task))
    }

    /// As `bounded`, for work on one document.
    #[inline]
    pub(crate) fn bounded_on<T>(self, document: &RawDocument, task: impl FnOnce() -> Result<T>) -> Result<T> {
        sparing(document.as_bytes().len(), || self.bounded(task))
    }

    pub(crate) async fn apply_to_future<T>(self, task: impl Future<Output = T>) -> T {
        let mut task = pin!(task);
        poll_fn(|context| self.apply(|| task.as_mut().poll(context))).await
    }
}

impl Value<'_> {
    /// Whether a collation could change how anything compares with it.
    pub(crate) fn is_collatable(self) -> bool {
        match self.kind {
            Kind::String | Kind::Symbol | Kind::CodeWithScope => true,
            _ => self.is_container() && self.elements().any(|element| element.value.is_collatable()),
        }
    }
}
