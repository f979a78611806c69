//! MongoDB's `updateDescription`, found by comparing a document with what it became.
//!
//! Invariant: removing, truncating and then setting what it says, in its order, gives the new document byte for byte. Where
//! paths cannot say that, as when fields have changed places or share a name, the value around them is given whole.
//! It is never larger than a document may be, since no stream could divide it.

use bson::raw::{CString, RawElement};
use bson::spec::ElementType;
use bson::{RawArrayBuf, RawBson, RawDocumentBuf, cstr, rawdoc};
use smallvec::SmallVec;
use waybill_document::{DOCUMENT_BYTES_MAX, trusted};

/// A description may outgrow its document by this much. Long names above many small changes would otherwise multiply.
const GROWTH_BYTES_MAX: usize = 4096;
/// A value with more fields changed than this is given whole.
const PATHS_MAX: usize = 4096;

/// Nothing if only the whole document will do.
pub(super) fn describe(old: &[u8], new: &[u8]) -> Option<RawDocumentBuf> {
    let mut found = Description { room_bytes: new.len() + GROWTH_BYTES_MAX, ..Description::default() };
    found.compare(old, new, false)?.then_some(())?;
    let Description { updated, removed, truncated, disambiguated, .. } = found;
    let mut description = rawdoc! { "updatedFields": updated, "removedFields": removed, "truncatedArrays": truncated };
    if !disambiguated.is_empty() {
        description.append(cstr!("disambiguatedPaths"), disambiguated);
    }
    (description.as_bytes().len() <= DOCUMENT_BYTES_MAX).then_some(description)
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

fn fields(document: &[u8]) -> impl Iterator<Item = Field<'_>> {
    let mut next = size_of::<i32>();
    trusted(document).iter_elements().map_while(Result::ok).map(move |element| {
        let name = element.key().as_str();
        let start = next + 1 + name.len() + 1;
        next = start + element.size();
        Field { name, element, bytes: &document[start..next] }
    })
}

/// Whether one of these names, which are sorted, belongs to several of its fields.
fn repeats_any(document: &[u8], names: &[&str]) -> bool {
    let mut is_seen = SmallVec::<[_; 8]>::from_elem(false, names.len());
    let mut places = fields(document).filter_map(|field| names.binary_search(&field.name).ok());
    places.any(|place| std::mem::replace(&mut is_seen[place], true))
}

/// BSON lets an array's items have any names.
fn is_misnumbered(array: &[u8]) -> bool {
    fields(array).enumerate().any(|(place, item)| item.name.parse() != Ok(place))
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
        let mut rest = fields(new).peekable();
        let (mut kept, mut gone, mut changed) = (0, Vec::new(), SmallVec::<[_; 4]>::new());
        for field in fields(old) {
            match rest.next_if(|next| next.name == field.name) {
                Some(next) => {
                    kept += 1;
                    changed.extend((!field.is_same(&next)).then_some((Some(field), next)));
                }
                None => gone.push(field),
            }
            if gone.len() + changed.len() > PATHS_MAX {
                return Some(false);
            }
        }
        changed.extend(rest.take(PATHS_MAX + 1).map(|added| (None, added)));
        gone.sort_unstable_by_key(|field| field.name);
        let has_moved = |field: &Field| gone.binary_search_by_key(&field.name, |it| it.name).is_ok();
        let has_paths =
            gone.iter().all(Field::has_path) && changed.iter().all(|(_, it)| it.has_path() && !has_moved(it));
        // MongoDB too gives the whole array for the first `$push`, and for a `$pull`.
        let is_rebuilt = is_array && (kept == 0 || !gone.is_empty() && !changed.is_empty());
        if !has_paths || is_rebuilt || changed.len() > PATHS_MAX {
            return Some(false);
        }
        let named = gone.iter().chain(changed.iter().map(|(_, field)| field));
        let mut names: SmallVec<[_; 8]> = named.map(|field| field.name).collect();
        names.sort_unstable();
        if [old, new].into_iter().any(|it| if is_array { is_misnumbered(it) } else { repeats_any(it, &names) }) {
            return Some(false);
        }
        if is_array && !gone.is_empty() {
            let path = self.spell(0)?;
            self.truncated.push(rawdoc! { "field": path.as_str(), "newSize": kept });
            return Some(true);
        }
        for field in gone {
            self.path.push((field.name, false));
            let path = self.spell(0)?;
            self.removed.push(path.as_str());
            self.path.pop();
        }
        for (old, new) in changed {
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
        (self.disambiguated.as_bytes().len() <= DOCUMENT_BYTES_MAX).then_some(path)
    }
}
