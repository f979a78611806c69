//! MongoDB's Extended JSON. It is written in the canonical form, which keeps every type, and read in either form.

use anyhow::{Context, Result, anyhow, bail, ensure};
use bson::{Bson, Document, RawDocument, RawDocumentBuf};
use serde::de::{Error as _, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::{Map, Value, json};

/// Room for the deepest document, with the wrappers around its values. It bounds the parser's stack.
const DEPTH_MAX: usize = 210;

pub(crate) fn of(document: Document) -> Value {
    Bson::Document(document).into_canonical_extjson()
}

pub(crate) fn to_document(mut value: Value) -> Result<Document> {
    modernise(&mut value)?;
    let plainly = |error: bson::error::Error| {
        anyhow!("a value is not valid Extended JSON: {}", error.message.clone().unwrap_or_else(|| error.to_string()))
    };
    match value.try_into().map_err(plainly)? {
        Bson::Document(document) => Ok(document),
        _ => bail!("it is not a document"),
    }
}

/// Rewrites the dates and binary values of the first version of Extended JSON. Its `$regex` is left as a document, since
/// that is also a filter's operator.
fn modernise(value: &mut Value) -> Result<()> {
    let fields = match value {
        Value::Object(fields) => fields,
        Value::Array(items) => return items.iter_mut().try_for_each(modernise),
        _ => return Ok(()),
    };
    let date = |millis: i64| json!({"$date": {"$numberLong": millis.to_string()}});
    *value = match (fields.len(), fields.get("$date"), fields.get("$binary"), fields.get("$type")) {
        (1, Some(Value::Number(millis)), ..) => date(millis.as_i64().context("a $date must be whole milliseconds")?),
        (1, Some(Value::String(text)), ..) if bson::DateTime::parse_rfc3339_str(text).is_err() => {
            let advice = || format!("the $date {text:?} needs a time and an offset, as in 2024-03-04T10:00:00Z");
            date(text.parse::<jiff::Timestamp>().ok().with_context(advice)?.as_millisecond())
        }
        (2, _, Some(Value::String(bytes)), Some(kind)) => json!({"$binary": {"base64": bytes, "subType": kind}}),
        _ => return fields.values_mut().try_for_each(modernise),
    };
    Ok(())
}

pub(crate) fn parse(text: &[u8]) -> Result<Value> {
    ensure!(depth(text) <= DEPTH_MAX, "it is nested more than {DEPTH_MAX} deep");
    let mut parser = serde_json::Deserializer::from_slice(text);
    parser.disable_recursion_limit();
    let Unrepeated(value) = Unrepeated::deserialize(&mut parser)?;
    parser.end()?;
    Ok(value)
}

pub(crate) fn read(text: &[u8]) -> Result<RawDocumentBuf> {
    let document = to_document(parse(text)?)?;
    check_whole_numbers(text)?;
    Ok(RawDocumentBuf::try_from(&document)?)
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

/// Fails for a document that repeats a field's name, since the result would keep only the last.
pub(crate) fn editable(raw: &RawDocument) -> Result<Document> {
    let document = Document::try_from(raw)?;
    let is_whole = RawDocumentBuf::try_from(&document)?.as_bytes().len() == raw.as_bytes().len();
    ensure!(is_whole, "it repeats a field's name, which JSON cannot hold");
    Ok(document)
}

/// A value in which no object repeats a name. Parsed as a plain `Value`, such an object would lose a field.
struct Unrepeated(Value);

struct UnrepeatedVisitor;

impl<'de> Deserialize<'de> for Unrepeated {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        input.deserialize_any(UnrepeatedVisitor).map(Self)
    }
}

impl<'de> Visitor<'de> for UnrepeatedVisitor {
    type Value = Value;

    fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("any JSON value")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut input: A) -> Result<Value, A::Error> {
        let mut fields = Map::new();
        while let Some((name, Unrepeated(value))) = input.next_entry::<String, _>()? {
            if fields.contains_key(&name) {
                return Err(A::Error::custom(format_args!("the field {name:?} is repeated")));
            }
            fields.insert(name, value);
        }
        Ok(fields.into())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut input: A) -> Result<Value, A::Error> {
        std::iter::from_fn(|| input.next_element().transpose()).map(|it| it.map(|Unrepeated(value)| value)).collect()
    }

    fn visit_unit<E>(self) -> Result<Value, E> {
        Ok(Value::Null)
    }

    fn visit_bool<E>(self, value: bool) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_i64<E>(self, value: i64) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_u64<E>(self, value: u64) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_f64<E>(self, value: f64) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_str<E>(self, value: &str) -> Result<Value, E> {
        Ok(value.into())
    }
}

pub(crate) fn depth(text: &[u8]) -> usize {
    let (mut depth, mut deepest) = (0_usize, 0);
    for byte in outside_strings(text) {
        match byte {
            b'{' | b'[' => depth += 1,
            b'}' | b']' => depth = depth.saturating_sub(1),
            _ => {}
        }
        deepest = deepest.max(depth);
    }
    deepest
}

/// The parser rounds to a double any that has more than 64 bits.
fn check_whole_numbers(text: &[u8]) -> Result<()> {
    let bare = String::from_iter(outside_strings(text).map(char::from));
    for word in bare.split(|it: char| !it.is_ascii_alphanumeric() && !"+-.".contains(it)) {
        if let (false, Err(_), Ok(double)) = (word.contains(['.', 'e', 'E']), word.parse::<i64>(), word.parse::<f64>())
        {
            let is_kept = double.to_string() == word || format!("{double:.0}") == word;
            ensure!(is_kept, "{word} is too long to keep as a number; write it as a string, or as a $numberDecimal");
        }
    }
    Ok(())
}

fn outside_strings(text: &[u8]) -> impl Iterator<Item = u8> {
    let (mut in_string, mut is_escaped) = (false, false);
    text.iter().copied().filter(move |&byte| {
        in_string ^= byte == b'"' && !is_escaped;
        is_escaped = in_string && byte == b'\\' && !is_escaped;
        !in_string
    })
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
