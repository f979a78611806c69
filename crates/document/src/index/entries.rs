//! What a scan can tell from an entry's key, without its document: whether to skip ahead, and its place in a merge.
//!
//! A key that cannot be split into fields is a long one. It was written after the plan was made, so the scan's time
//! does not have it, and it may go anywhere.

use smallvec::SmallVec;

use super::{Contents, KeyPattern, KeyRange, Order, Plan, range::after};
use crate::{Sort, key, key::Reader};

/// After so many matches, a scan skips the other entries that share their fields up to this one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Skips {
    pub field: usize,
    pub count: u64,
    /// Present if null must be told from absence, as `distinct` does.
    pub contents: Option<Contents>,
}

impl Plan {
    /// Nothing if a key in the ranges is within the limits of the later fields too. Otherwise, a bound beyond it, before
    /// which no other is.
    pub fn skip_unless_admitted(&self, pattern: &KeyPattern, key: &[u8]) -> Option<Vec<u8>> {
        self.later_limits.iter().find_map(|(field, ranges)| {
            let (prefix, part) = split_at_field(pattern, key, *field)?;
            let next = ranges.partition_point(|range| *range.end <= *part);
            let bound = match ranges.get(next) {
                Some(range) if range.contains(part) => return None,
                _ if self.reverse => ranges[..next].last().map(|range| &range.end),
                range => range.map(|range| &range.start),
            };
            Some(bound.map_or_else(|| self.beyond(prefix), |bound| [prefix, bound].concat()))
        })
    }

    pub fn skips_repeats(&self) -> bool {
        self.skips.is_some()
    }

    /// Whether a match may be given at any of its keys, and at several.
    pub fn skips_items(&self) -> bool {
        self.skips.as_ref().is_some_and(|skips| skips.contents.is_some())
    }

    /// If only so many matches are needed among the keys that start as this one does: that start, and the number.
    pub fn repeats<'k>(&self, pattern: &KeyPattern, key: &'k [u8]) -> Option<(&'k [u8], u64)> {
        let Skips { field, count, contents } = self.skips.as_deref()?;
        let (prefix, part) = split_at_field(pattern, key, *field)?;
        let is_unclear = contents.as_ref().is_some_and(|it| it.hides_absence(*field, reader(pattern, *field, part)));
        (!is_unclear).then_some((&key[..prefix.len() + part.len()], *count))
    }

    /// The bound just past all the keys with this start, in the scan's direction.
    pub fn beyond(&self, prefix: &[u8]) -> Vec<u8> {
        if self.reverse { prefix.to_vec() } else { after(prefix.to_vec()) }
    }

    /// Its ranges, in runs that are each in the sort's order.
    pub fn sorted_runs<'a>(&'a self, pattern: &'a KeyPattern) -> impl Iterator<Item = &'a [KeyRange]> {
        self.ranges.chunk_by(move |a, b| {
            let listed =
                self.merged_fields.and_then(|fields| split_at_field(pattern, &a.start, fields.checked_sub(1)?));
            listed.is_none_or(|(prefix, part)| b.start.starts_with(&a.start[..prefix.len() + part.len()]))
        })
    }
}

impl Sort {
    /// As `key`, from an entry of a plan that can be merged.
    pub fn key_of_entry(&self, pattern: &KeyPattern, key: &[u8], id: &[u8]) -> Vec<u8> {
        let mut sort_key = Vec::with_capacity(key.len());
        for wanted in &self.fields {
            let (part, order) = match pattern.fields.iter().position(|field| field.path == wanted.path) {
                Some(field) => (split_at_field(pattern, key, field).unwrap_or_default().1, pattern.fields[field].order),
                None => (id, Order::Ascending),
            };
            let start = sort_key.len();
            sort_key.extend_from_slice(part);
            if order != wanted.order {
                key::invert(&mut sort_key[start..]);
            }
        }
        sort_key
    }
}

/// A reader for each field, and then for `_id`.
pub(super) fn parts<'k>(pattern: &KeyPattern, mut key: &'k [u8], id: &'k [u8]) -> Option<SmallVec<[Reader<'k>; 4]>> {
    let mut parts = SmallVec::<[Reader; 4]>::new();
    for field in 0..pattern.fields.len() {
        key = parts.last().map_or(Some(key), |last| Some(last.split()?.1))?;
        parts.push(reader(pattern, field, key));
    }
    parts.push(Reader::new(id, false));
    Some(parts)
}

/// The earlier fields' part of a key, and this one's.
fn split_at_field<'k>(pattern: &KeyPattern, key: &'k [u8], field: usize) -> Option<(&'k [u8], &'k [u8])> {
    let rest = (0..field).try_fold(key, |rest, earlier| Some(reader(pattern, earlier, rest).split()?.1))?;
    Some((&key[..key.len() - rest.len()], reader(pattern, field, rest).split()?.0))
}

fn reader<'k>(pattern: &KeyPattern, field: usize, key: &'k [u8]) -> Reader<'k> {
    Reader::new(key, pattern.fields[field].order == Order::Descending)
}
