//! Applying an event's `updateDescription`, which gives the new document byte for byte.
//!
//! No name in its paths has a dot, and every path leads through values that the old document has. So an array can be taken for a
//! document whose names are numbers.
//!
//! Format 30 also described changes to fields that share a name, by a path that may not say which is meant. Such a field is left
//! as it was, and the result is marked, so that one document neither stops a restore nor comes back wrong in silence.

use bson::spec::ElementType;
use bson::{RawBsonRef, RawDocument, RawDocumentBuf};
use hashlink::LinkedHashMap;

use crate::{Code, Error, Result};

/// A document to which change events are being applied.
pub struct Version {
    pub document: RawDocumentBuf,
    /// Some change to it could not be applied.
    pub is_in_doubt: bool,
}

/// What becomes of one value.
#[derive(Default)]
struct Edit<'a> {
    is_removed: bool,
    replacement: Option<Value<'a>>,
    length: Option<usize>,
    /// New fields are added in this order.
    within: LinkedHashMap<&'a str, Edit<'a>>,
    /// How many of the description's paths end here.
    paths: usize,
    /// How many of the old fields it could be meant for.
    candidates: usize,
}

type Value<'a> = (ElementType, &'a [u8]);

impl Version {
    pub fn of(document: &RawDocument) -> Self {
        Self { document: document.to_owned(), is_in_doubt: false }
    }

    pub fn update(&mut self, description: &RawDocument) -> Result<()> {
        let mut edit = Edit::default();
        for path in description.get_array("removedFields")? {
            edit.at(path?.as_str().ok_or_else(malformed)?).is_removed = true;
        }
        for array in description.get_array("truncatedArrays")? {
            let array = array?.as_document().ok_or_else(malformed)?;
            let length = match array.get("newSize")? {
                Some(RawBsonRef::Int32(length)) => usize::try_from(length).ok(),
                Some(RawBsonRef::Int64(length)) => usize::try_from(length).ok(),
                _ => None,
            };
            edit.at(array.get_str("field")?).length = Some(length.ok_or_else(malformed)?);
        }
        for field in fields(description.get_document("updatedFields")?) {
            let (path, value) = field?;
            edit.at(path).replacement = Some(value);
        }
        let mut new = Vec::with_capacity(self.document.as_bytes().len() + description.as_bytes().len());
        edit.write(&self.document, &mut new, &mut self.is_in_doubt)?;
        self.document = RawDocumentBuf::from_bytes(new)?;
        Ok(())
    }
}

impl<'a> Edit<'a> {
    fn at(&mut self, path: &'a str) -> &mut Self {
        let edit = path.split('.').fold(self, |edit, name| edit.within.entry(name).or_insert_with(Self::default));
        edit.paths += 1;
        edit
    }

    fn suits(&self, kind: ElementType) -> bool {
        self.is_removed
            || self.replacement.is_some()
            || matches!(kind, ElementType::EmbeddedDocument | ElementType::Array)
    }

    fn write(&mut self, old: &RawDocument, out: &mut Vec<u8>, is_in_doubt: &mut bool) -> Result<()> {
        let (start, length) = (out.len(), self.length.unwrap_or(usize::MAX));
        out.extend([0; 4]);
        for field in fields(old).take(length) {
            let (name, (kind, _)) = field?;
            self.within.get_mut(name).into_iter().for_each(|edit| edit.candidates += usize::from(edit.suits(kind)));
        }
        for field in fields(old).take(length) {
            let (name, (kind, bytes)) = field?;
            match self.within.get_mut(name).filter(|edit| edit.candidates == 1 && edit.suits(kind)) {
                None => append(out, name, (kind, bytes)),
                Some(Edit { replacement: Some(value), .. }) => append(out, name, *value),
                Some(Edit { is_removed: true, .. }) => {}
                Some(edit) => {
                    append(out, name, (kind, &[]));
                    edit.write(RawDocument::from_bytes(bytes)?, out, is_in_doubt)?;
                }
            }
        }
        for (name, edit) in &self.within {
            match (edit.candidates, edit.replacement) {
                (0, Some(value)) => append(out, name, value),
                (candidates, _) => *is_in_doubt |= candidates != 1,
            }
            *is_in_doubt |= edit.paths > 1 || edit.replacement.is_some() && !edit.within.is_empty();
        }
        out.push(0);
        let length = u32::try_from(out.len() - start).map_err(|_| malformed())?;
        out[start..start + 4].copy_from_slice(&length.to_le_bytes());
        Ok(())
    }
}

fn malformed() -> Error {
    Error::new(Code::BadValue, "a malformed updateDescription")
}

fn fields(document: &RawDocument) -> impl Iterator<Item = Result<(&str, Value<'_>)>> {
    let mut end = size_of::<i32>();
    document.iter_elements().map(move |element| {
        let element = element?;
        let start = end + 1 + element.key().len() + 1;
        end = start + element.size();
        Ok((element.key().as_str(), (element.element_type(), &document.as_bytes()[start..end])))
    })
}

fn append(out: &mut Vec<u8>, name: &str, (kind, bytes): Value) {
    [&[kind as u8], name.as_bytes(), &[0], bytes].into_iter().for_each(|part| out.extend(part));
}

#[cfg(test)]
mod tests {
    use bson::rawdoc;

    use super::*;

    fn after_setting(fields: RawDocumentBuf, old: RawDocumentBuf) -> (RawDocumentBuf, bool) {
        let mut version = Version::of(&old);
        version.update(&rawdoc! {"updatedFields": fields, "removedFields": [], "truncatedArrays": []}).unwrap();
        (version.document, version.is_in_doubt)
    }

    #[test]
    fn format_30s_path_through_a_repeated_name_is_followed_if_only_one_field_suits_it() {
        let found = after_setting(rawdoc! {"seal.by": 2}, rawdoc! {"seal": "A", "seal": {"by": 1}});
        assert_eq!(found, (rawdoc! {"seal": "A", "seal": {"by": 2}}, false));
    }

    #[test]
    fn if_several_do_they_are_left_and_the_rest_is_applied() {
        let found = after_setting(rawdoc! {"seal": "C", "n": 2}, rawdoc! {"seal": "A", "seal": "B", "n": 1});
        assert_eq!(found, (rawdoc! {"seal": "A", "seal": "B", "n": 2}, true));
    }
}
