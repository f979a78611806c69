//! Which keys a document has in an index.

use bson::RawDocument;
use smallvec::SmallVec;

use super::IndexSpec;
use crate::{
    Error, KeptFilter, Result,
    collation::sparing,
    index::{Contents, KeyRange, for_each_tuple, long, old_null, tuples::for_each_tuple_and_array},
    value::{Value, ValueBuf, Writer},
    work,
};

#[derive(Clone, Debug, Default)]
pub struct IndexKeys {
    /// Sorted and distinct. There are none if a sparse or partial index leaves the document out.
    pub keys: SmallVec<[Vec<u8>; 1]>,
    /// Whether an indexed path met an array, even one of a single item, or a key is too long to store whole. Plans must be
    /// told once that has happened.
    pub multikey: bool,
    /// Absent if a key is long, or the index is no ordinary one.
    pub contents: Option<Contents>,
    /// Of the whole keys.
    pub bytes: usize,
    /// What listing them took. It is the same every time.
    pub work: usize,
    /// The part of that which was drawn from the allowance for risen prices.
    pub excused_work: usize,
}

impl IndexKeys {
    fn none_after(meter: &work::WorkMeter) -> Self {
        Self { work: meter.read(), excused_work: meter.excused(), ..Self::default() }
    }
}

impl PartialEq for IndexKeys {
    fn eq(&self, other: &Self) -> bool {
        (&self.keys, self.multikey) == (&other.keys, other.multikey)
    }
}

/// Bounds one document's keys, which a long string beside a long array would otherwise multiply.
const KEY_BYTES_MAX: usize = 64 << 20;

impl IndexSpec {
    /// As in `IndexKeys`, before it has any entry.
    pub fn no_contents(&self) -> Option<Contents> {
        self.special.is_none().then(|| Contents::empty(self.pattern.fields.len()))
    }

    /// As they are stored.
    pub fn keys(&self, document: &RawDocument) -> Result<IndexKeys> {
        self.keys_within(document, None)
    }

    /// As `keys`, but it may leave out those that are outside these ranges.
    pub fn keys_within(&self, document: &RawDocument, wanted: Option<&[KeyRange]>) -> Result<IndexKeys> {
        self.stored_keys(document, wanted, work::WORK_MAX)
    }

    /// As `keys`, for a document that is known to have its entries. An earlier release may have charged less for them.
    pub fn keys_of_indexed(&self, document: &RawDocument) -> Result<IndexKeys> {
        self.stored_keys(document, None, work::INDEXED_WORK_MAX)
    }

    fn stored_keys(&self, document: &RawDocument, wanted: Option<&[KeyRange]>, budget: usize) -> Result<IndexKeys> {
        let mut listed = self.whole_keys(document, wanted, budget)?;
        if listed.keys.iter().any(|key| long::is_long(key)) {
            listed.keys.iter_mut().for_each(|key| *key = long::stored_key(key).into());
            listed.keys.sort_unstable();
            listed.keys.dedup();
            (listed.multikey, listed.contents) = (true, None);
        }
        Ok(listed)
    }

    pub fn has_key_in(&self, document: &RawDocument, range: &KeyRange) -> Result<bool> {
        Ok(self.whole_keys(document, None, work::WORK_MAX)?.keys.iter().any(|key| range.contains(key)))
    }

    fn whole_keys(&self, document: &RawDocument, wanted: Option<&[KeyRange]>, budget: usize) -> Result<IndexKeys> {
        // Before the meter starts, since what it reads must not depend on the cache.
        let partial = self.partial.as_ref().map(KeptFilter::compiled).transpose()?;
        let meter = work::WorkMeter::start();
        let list = || {
            if self.partial.is_some() {
                crate::faults::strike_if_marked(document.into());
            }
            if let Some(filter) = &partial
                && !if self.null_excludes_undefined {
                    filter.matches(document)?
                } else {
                    old_null::matches(&filter.root, document.into())?
                }
            {
                return Ok(IndexKeys { contents: self.no_contents(), ..IndexKeys::none_after(&meter) });
            }
            let mut keys = SmallVec::<[Vec<u8>; 1]>::new();
            let (mut bytes, mut contents) = (0, None);
            let multikey = if let Some(special) = &self.special {
                special.keys(document.into(), wanted, &mut |head, tail| {
                    work::charge(work::ENTRY_WORK + (head.len() + tail.len()) / 2);
                    bytes += head.len() + tail.len();
                    keys.extend((bytes <= KEY_BYTES_MAX).then(|| [head, tail].concat()));
                })
            } else {
                let id = Value::from(document).get("_id");
                let [mut seen, mut arrays] = [(); 2].map(|()| Contents::empty(self.pattern.fields.len()));
                let meet = &mut |field, reach| arrays.note_array(field, reach);
                let listed = for_each_tuple_and_array(
                    &self.pattern.fields,
                    document.into(),
                    &mut |values| {
                        seen.note_values(document.into(), values.iter().copied().chain([id]));
                        let is_absent = || values[..self.pattern.listed().len()].iter().all(|it| it.is_missing());
                        if bytes <= KEY_BYTES_MAX && !(self.sparse && is_absent()) {
                            work::charge(work::ENTRY_WORK);
                            let key = self.key_of(values);
                            bytes += key.len();
                            keys.push(key);
                        }
                    },
                    meet,
                );
                contents.insert(seen).widen(&arrays);
                listed
            }?;
            ensure!(
                bytes <= KEY_BYTES_MAX,
                ExceededMemoryLimit,
                "the document has too many keys in index {}",
                self.name
            );
            ensure!(
                !(multikey && self.pattern.is_hashed()),
                16766,
                "hashed indexes do not currently support array values"
            );
            keys.sort_unstable();
            keys.dedup();
            Ok(IndexKeys {
                bytes: keys.iter().map(Vec::len).sum(),
                keys,
                multikey,
                contents,
                ..IndexKeys::none_after(&meter)
            })
        };
        // A stored filter must go on working for every document that format 30 let it.
        sparing(usize::MAX, || self.collation().apply(|| work::within(budget, list)))
    }

    fn key_of(&self, values: &[Value]) -> Vec<u8> {
        let mut key = Vec::with_capacity(48);
        self.pattern.fields.iter().zip(values).for_each(|(field, value)| field.append(*value, &mut key));
        key
    }

    /// The error for a document that this index refuses. Of several keys, it shows the one that is stored as `taken`, or else the first.
    pub fn duplicate_key_error(&self, namespace: &str, document: &RawDocument, taken: Option<&[u8]>) -> Error {
        let (mut shown, mut is_found) = (None, false);
        // A document whose keys cannot be listed is never a duplicate.
        let _ = self.collation().bounded(|| {
            for_each_tuple(&self.pattern.fields, document.into(), &mut |values| {
                let is_taken =
                    !is_found && taken.is_some_and(|taken| *long::stored_key(&self.key_of(values)) == *taken);
                is_found |= is_taken;
                if is_taken || shown.is_none() {
                    shown = Some(ValueBuf::document(self.pattern.paths().zip(values.iter().map(|it| it.or_null()))));
                }
            })
        });
        let key = shown.unwrap_or_else(|| Value::EMPTY_DOCUMENT.into());
        let mut details = Writer::new();
        details.field("keyPattern", self.pattern.as_document().into());
        details.field("keyValue", key.view());
        error!(DuplicateKey, "E11000 duplicate key error collection: {namespace} index: {} dup key: {key}", self.name)
            .with_details(details.finish())
    }
}
