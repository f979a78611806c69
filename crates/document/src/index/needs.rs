//! What a reader needs of a query's matches, which may be so little that index entries can stand in for them.

use bson::RawDocumentBuf;
use serde::{Deserialize, Serialize};

use super::{Candidate, Contents, KeyPattern, Order, Plan, entries::parts};
use crate::{
    Filter, Sort, path,
    value::{Value, Writer},
};

/// The default is the whole of every match.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Needs {
    /// If it reads no others.
    pub paths: Option<Vec<String>>,
    pub first: Option<FirstOfEach>,
    pub only_counts: bool,
    pub sample: Option<Sample>,
}

/// Only so many of the matches are needed, at random.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sample {
    pub size: u64,
    pub seed: u64,
}

impl Sample {
    /// One of a series of random numbers.
    pub fn draw(self, number: u64) -> u64 {
        xxhash_rust::xxh3::xxh3_64_with_seed(&number.to_le_bytes(), self.seed)
    }
}

/// Of the matches that have one value at `path`, only the first `count` are needed. To give more does no harm.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FirstOfEach {
    pub path: String,
    pub count: u64,
    /// Each item of an array is a value, as to `distinct`, and any match that has it will do.
    pub is_of_items: bool,
}

impl Needs {
    pub fn count() -> Self {
        Self { paths: Some(Vec::new()), only_counts: true, ..Self::default() }
    }
}

/// Makes, from an index entry alone, as much of its document as a query needs.
#[derive(Clone, Debug)]
pub struct Cover {
    /// Positions in the key, where `_id` comes last, in the order of the documents' fields.
    fields: Vec<usize>,
    contents: Contents,
    is_nested: bool,
}

impl Cover {
    pub fn of(plan: &Plan, candidate: Candidate, filter: &Filter, sort: Option<&Sort>, needs: &Needs) -> Option<Self> {
        let mut paths: Vec<_> = needs.paths.as_ref().filter(|_| plan.once)?.iter().map(String::as_str).collect();
        paths.extend(sort.filter(|_| !plan.is_sorted()).into_iter().flat_map(Sort::paths));
        let is_plain = candidate.spec.is_plain() && filter.collation().is_simple() && filter.specials.is_none();
        if !(is_plain && (plan.exact || filter.root.paths(&mut |path| paths.push(path)))) {
            return None;
        }
        let (pattern, contents) = (candidate.spec.pattern(), candidate.contents.cloned().unwrap_or_default());
        let holds = |position: usize, path| {
            path::is_within(path, path_at(pattern, position))
                && contents.reach(position) == 0
                && pattern.fields.get(position).is_none_or(|field| field.order != Order::Hashed)
        };
        let positions = paths.into_iter().map(|path| (0..=pattern.fields.len()).find(|&it| holds(it, path)));
        let mut unplaced = positions.collect::<Option<Vec<_>>>()?;
        unplaced.sort_unstable();
        unplaced.dedup();
        let mut fields = Vec::new();
        while !unplaced.is_empty() {
            let is_first = |&field: &usize| !unplaced.iter().any(|&other| contents.has_followed(field, other));
            fields.push(unplaced.remove(unplaced.iter().position(is_first)?));
        }
        Some(Self { is_nested: fields.iter().any(|&field| path_at(pattern, field).contains('.')), fields, contents })
    }

    pub fn needs_no_field(&self) -> bool {
        self.fields.is_empty()
    }

    /// Nothing if the entry does not say exactly what the document has.
    pub fn document(&self, pattern: &KeyPattern, key: &[u8], id: &[u8]) -> Option<RawDocumentBuf> {
        let parts = parts(pattern, key, id)?;
        let mut values = self.fields.iter().map(|&it| (path_at(pattern, it), self.contents.decode(it, parts[it])));
        if self.is_nested {
            // If a value is missing, the documents on the way to it may or may not be.
            return values.try_fold(RawDocumentBuf::new(), |document, (path, value)| {
                Some(path::with(Value::from(&document), path, value?.view().present()?))
            });
        }
        let mut document = Writer::with_capacity(64);
        values.try_for_each(|(name, value)| value.map(|value| document.field(name, value.view())))?;
        Some(document.finish())
    }
}

fn path_at(pattern: &KeyPattern, position: usize) -> &str {
    pattern.fields.get(position).map_or("_id", |field| &field.path)
}
