//! Applying an event's `updateDescription`, which gives the new document byte for byte.
//!
//! No name in its paths has a dot, and every path leads through values that the old document has. So an array can be taken for a
//! document whose names are numbers.

use anyhow::{Context, Result, ensure};
use bson::spec::ElementType;
use bson::{RawDocument, RawDocumentBuf};
use hashlink::LinkedHashMap;

use crate::client::documents;
use crate::definition::count_in;

/// What becomes of one value.
#[derive(Default)]
struct Edit<'a> {
    is_removed: bool,
    replacement: Option<Value<'a>>,
    length: Option<usize>,
    /// New fields are added in this order.
    within: LinkedHashMap<&'a str, Edit<'a>>,
}

type Value<'a> = (ElementType, &'a [u8]);

pub(super) fn updated(old: &RawDocument, description: &RawDocument) -> Result<RawDocumentBuf> {
    let mut edit = Edit::default();
    for path in description.get_array("removedFields")? {
        edit.at(path?.as_str().context("a malformed path")?).is_removed = true;
    }
    for array in documents(description, "truncatedArrays")? {
        edit.at(array.get_str("field")?).length = Some(count_in(array, "newSize")?.try_into()?);
    }
    for field in fields(description.get_document("updatedFields")?) {
        let (path, value) = field?;
        edit.at(path).replacement = Some(value);
    }
    let mut new = Vec::with_capacity(old.as_bytes().len() + description.as_bytes().len());
    edit.write(old, &mut new)?;
    Ok(RawDocumentBuf::from_bytes(new)?)
}

impl<'a> Edit<'a> {
    fn at(&mut self, path: &'a str) -> &mut Self {
        path.split('.').fold(self, |edit, name| edit.within.entry(name).or_insert_with(Self::default))
    }

    fn write(mut self, old: &RawDocument, out: &mut Vec<u8>) -> Result<()> {
        let start = out.len();
        out.extend([0; 4]);
        for field in fields(old).take(self.length.unwrap_or(usize::MAX)) {
            let (name, (kind, bytes)) = field?;
            match self.within.remove(name) {
                None => append(out, name, (kind, bytes)),
                Some(Edit { replacement: Some(value), .. }) => append(out, name, value),
                Some(Edit { is_removed: true, .. }) => {}
                Some(edit) => {
                    ensure!(matches!(kind, ElementType::EmbeddedDocument | ElementType::Array), "{name} has no fields");
                    append(out, name, (kind, &[]));
                    edit.write(RawDocument::from_bytes(bytes)?, out)?;
                }
            }
        }
        for (name, edit) in self.within {
            append(out, name, edit.replacement.with_context(|| format!("it lacks the field {name}"))?);
        }
        out.push(0);
        let length = u32::try_from(out.len() - start)?;
        out[start..start + 4].copy_from_slice(&length.to_le_bytes());
        Ok(())
    }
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
