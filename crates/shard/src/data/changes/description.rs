//! MongoDB's `updateDescription`, found by comparing a document with what it became.
//!
//! Invariant: removing, truncating and then setting what it says, in its order, gives the new document byte for byte. Where
//! paths cannot say that, as when fields have changed places, the value around them is given whole.

use bson::raw::{CString, RawElement};
use bson::spec::ElementType;
use bson::{RawArrayBuf, RawBson, RawDocumentBuf, cstr, rawdoc};
use smallvec::SmallVec;
use waybill_document::trusted;

/// A description may outgrow its document by this much. Long names above many small changes would otherwise multiply.
const GROWTH_BYTES_MAX: usize = 4096;

/// Nothing if only the whole document will do.
pub(super) fn describe(old: &[u8], new: &[u8]) -> Option<RawDocumentBuf> {
    let mut found = Description { room_bytes: new.len() + GROWTH_BYTES_MAX, ..Description::default() };
    found.compare(old, new, false)?.then_some(())?;
    let Description { updated, removed, truncated, disambiguated, .. } = found;
    let mut description = rawdoc! { "updatedFields": updated, "removedFields": removed, "truncatedArrays": truncated };
    if !disambiguated.is_empty() {
        description.append(cstr!("disambiguatedPaths"), disambiguated);
    }
    Some(description)
}

#[derive(Default)]
struct Description<'a> {
    /// Each name, and whether it is a place in an array.
    path: SmallVec<[(&'a str, bool); 8]>,
    room_bytes: usize,
    updated: RawDocumentBuf,
    removed: RawArrayBuf,
    truncated: RawArrayBuf,
    disambiguated: RawDocumentBuf,
}

struct Field<'a> {
    name: &'a str,
    element: RawElement<'a>,
    bytes: &'a [u8],
}

fn fields(document: &[u8]) -> Vec<Field<'_>> {
    let (mut next, mut fields) = (size_of::<i32>(), Vec::with_capacity(24));
    for element in trusted(document).iter_elements().map_while(Result::ok) {
        let name = element.key().as_str();
        let start = next + 1 + name.len() + 1;
        next = start + element.size();
        fields.push(Field { name, element, bytes: &document[start..next] });
    }
    fields
}

impl Field<'_> {
    fn is_same(&self, other: &Self) -> bool {
        self.element.element_type() == other.element.element_type() && self.bytes == other.bytes
    }

    fn has_path(&self) -> bool {
        !self.name.is_empty() && !self.name.contains('.') && !self.name.starts_with('$')
    }
}

impl<'a> Description<'a> {
    /// False, with nothing noted, if the new value must be given whole. Nothing once there is no room.
    fn compare(&mut self, old: &'a [u8], new: &'a [u8], is_array: bool) -> Option<bool> {
        let (old, new) = (fields(old), fields(new));
        let (mut added, mut gone, mut changed) = (&new[..], Vec::new(), SmallVec::<[_; 8]>::new());
        for field in &old {
            match added.split_first().filter(|(next, _)| next.name == field.name) {
                Some((next, rest)) => {
                    changed.extend((!field.is_same(next)).then_some((field, next)));
                    added = rest;
                }
                None => gone.push(field),
            }
        }
        if is_array {
            // As MongoDB gives a `$pull`, and the first `$push`.
            if old.is_empty() || new.is_empty() || !gone.is_empty() && !changed.is_empty() {
                return Some(false);
            }
            if !gone.is_empty() {
                let path = self.spell(0)?;
                self.truncated.push(rawdoc! { "field": path.as_str(), "newSize": new.len() as i32 });
                gone.clear();
            }
        } else {
            gone.sort_unstable_by_key(|field| field.name);
            let has_moved = |field: &Field| gone.binary_search_by_key(&field.name, |it| it.name).is_ok();
            let mut touched = gone.iter().copied().chain(added).chain(changed.iter().map(|pair| pair.1));
            if added.iter().any(has_moved) || !touched.all(Field::has_path) {
                return Some(false);
            }
        }
        for field in gone {
            self.path.push((field.name, false));
            let path = self.spell(0)?;
            self.removed.push(path.as_str());
            self.path.pop();
        }
        let added = added.iter().map(|field| (None, field));
        for (old, new) in changed.into_iter().map(|(old, new)| (Some(old), new)).chain(added) {
            self.path.push((new.name, is_array));
            let kind = new.element.element_type();
            let is_nested = matches!(kind, ElementType::EmbeddedDocument | ElementType::Array);
            let is_described = match old.filter(|old| is_nested && old.element.element_type() == kind) {
                Some(old) => self.compare(old.bytes, new.bytes, kind == ElementType::Array)?,
                None => false,
            };
            if !is_described {
                let path = self.spell(new.bytes.len())?;
                self.updated.append(path, new.element.value().ok()?);
            }
            self.path.pop();
        }
        Some(true)
    }

    /// The present path, which is about to be noted with a value of so many bytes.
    fn spell(&mut self, value_bytes: usize) -> Option<CString> {
        let names: SmallVec<[&str; 8]> = self.path.iter().map(|(name, _)| *name).collect();
        let path = CString::try_from(names.join(".")).ok()?;
        self.room_bytes = self.room_bytes.checked_sub(path.len() + value_bytes)?;
        let looks_like_place =
            |&(name, is_place): &(&str, bool)| !is_place && name.bytes().all(|it| it.is_ascii_digit());
        if self.path[1..].iter().any(looks_like_place) {
            let part = |&(name, is_place): &(&str, bool)| match name.parse() {
                Ok(place) if is_place => RawBson::Int32(place),
                _ => RawBson::String(name.to_owned()),
            };
            self.disambiguated.append(&path, self.path.iter().map(part).collect::<RawArrayBuf>());
        }
        Some(path)
    }
}
