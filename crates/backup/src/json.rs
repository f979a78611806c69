//! MongoDB's Extended JSON. It is written in the canonical form, which keeps every type, and read in either form.

use anyhow::{Context, Result, bail, ensure};
use bson::{Bson, Document, RawDocument, RawDocumentBuf};
use serde::Deserialize;
use serde_json::Value;

/// Room for the deepest document, with the wrappers around its values. It bounds the parser's stack.
const DEPTH_MAX: usize = 210;

pub(crate) fn of(document: Document) -> Value {
    Bson::Document(document).into_canonical_extjson()
}

pub(crate) fn to_document(value: Value) -> Result<Document> {
    match value.try_into()? {
        Bson::Document(document) => Ok(document),
        _ => bail!("it is not a document"),
    }
}

pub(crate) fn parse(text: &[u8]) -> Result<Value> {
    ensure!(depth(text) <= DEPTH_MAX, "it is nested more than {DEPTH_MAX} deep");
    let mut parser = serde_json::Deserializer::from_slice(text);
    parser.disable_recursion_limit();
    let value = Value::deserialize(&mut parser)?;
    parser.end()?;
    Ok(value)
}

pub(crate) fn read(text: &[u8]) -> Result<RawDocumentBuf> {
    Ok(RawDocumentBuf::try_from(&to_document(parse(text)?)?)?)
}

/// Fails for a document that would not read back the same: one with a repeated field, or with a field that is named
/// like one of Extended JSON's wrappers. Only a NaN's spare bits may be lost.
pub(crate) fn write(document: &RawDocument) -> Result<String> {
    let text = |document: &RawDocument| anyhow::Ok(of(document.try_into()?).to_string());
    let written = text(document)?;
    let is_same = |read: &RawDocumentBuf| {
        read.as_bytes() == document.as_bytes()
            || read.as_bytes().len() == document.as_bytes().len() && text(read).is_ok_and(|again| again == written)
    };
    read(written.as_bytes()).ok().filter(is_same).context("JSON cannot hold it exactly; export it as BSON")?;
    Ok(written)
}

fn depth(text: &[u8]) -> usize {
    let (mut depth, mut deepest, mut in_string, mut bytes) = (0_usize, 0, false, text.iter());
    while let Some(byte) = bytes.next() {
        match (byte, in_string) {
            (b'"', _) => in_string = !in_string,
            (b'\\', true) => _ = bytes.next(),
            (b'{' | b'[', false) => depth += 1,
            (b'}' | b']', false) => depth = depth.saturating_sub(1),
            _ => {}
        }
        deepest = deepest.max(depth);
    }
    deepest
}

#[cfg(test)]
mod tests {
    use bson::rawdoc;

    use super::*;

    #[test]
    fn what_would_change_is_refused() {
        assert!(write(&rawdoc! {"a": 1, "a": 2}).is_err());
        assert!(write(&rawdoc! {"a": {"$numberInt": "1"}}).is_err());
        assert!(write(&rawdoc! {"a": -f64::NAN, "b": -0.0, "c": 5e-324, "d": {"$gt": "[[\\\"{"}}).is_ok());
    }

    #[test]
    fn depth_is_bounded() {
        let nested = |levels| format!("{}1{}", r#"{"a":"#.repeat(levels), "}".repeat(levels));
        assert!(read(nested(180).as_bytes()).is_ok());
        assert!(read(nested(1_000_000).as_bytes()).is_err());
    }
}
