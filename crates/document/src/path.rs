//! Dotted paths, such as `stops.0.site`.

use bson::RawDocumentBuf;

use crate::{
    Result,
    validate::DEPTH_MAX,
    value::{Value, Writer},
    work,
};

/// The first name, and the rest if there is any.
#[inline]
pub(crate) fn split(path: &str) -> (&str, Option<&str>) {
    let dot = path.bytes().position(|byte| byte == b'.');
    work::charge(12 + dot.unwrap_or(path.len()));
    match dot {
        Some(dot) => (&path[..dot], Some(&path[dot + 1..])),
        None => (path, None),
    }
}

/// The array index that a name spells, with no sign or leading zero.
pub(crate) fn index(name: &str) -> Option<usize> {
    let canonical = name.bytes().all(|byte| byte.is_ascii_digit()) && (name == "0" || !name.starts_with('0'));
    if canonical { name.parse().ok() } else { None }
}

/// What follows `prefix` and a dot in `path`.
pub(crate) fn beneath<'a>(path: &'a str, prefix: &str) -> Option<&'a str> {
    path.strip_prefix(prefix)?.strip_prefix('.')
}

/// Whether `path` is `prefix` or lies beneath it.
pub(crate) fn is_within(path: &str, prefix: &str) -> bool {
    path == prefix || beneath(path, prefix).is_some()
}

pub(crate) fn depth(path: &str) -> usize {
    work::charge(path.len() / 4);
    1 + path.bytes().filter(|&byte| byte == b'.').count()
}

/// The value at a path through documents alone, or the first array on the way with what is left of the path.
#[inline]
pub(crate) fn descend<'a, 'p>(mut value: Value<'a>, mut path: &'p str) -> (Value<'a>, Option<&'p str>) {
    loop {
        let (name, rest) = split(path);
        value = value.get(name);
        match rest {
            Some(rest) if value.is_document() => path = rest,
            Some(_) if !value.is_array() => return (Value::MISSING, None),
            _ => return (value, rest),
        }
    }
}

/// The value at a path in which only an index can enter an array.
pub(crate) fn exact<'a>(value: Value<'a>, path: &str) -> Value<'a> {
    work::charge(4 * path.len());
    path.split('.').fold(value, Value::get)
}

/// The rules for a path in a sort, a projection or an expression.
pub(crate) fn check(path: &str) -> Result<()> {
    ensure!(!path.is_empty(), 40352, "FieldPath cannot be constructed with empty string");
    ensure!(!path.ends_with('.'), 40353, "FieldPath must not end with a '.'.");
    ensure!(depth(path) <= DEPTH_MAX, Overflow, "FieldPath is too long");
    path.split('.').try_for_each(check_name)
}

pub(crate) fn check_name(name: &str) -> Result<()> {
    ensure!(!name.is_empty(), 15998, "FieldPath field names may not be empty strings.");
    let reserved = name.starts_with('$') && !matches!(name, "$ref" | "$id" | "$db");
    ensure!(!reserved, 16410, "FieldPath field names may not start with '$'. Consider using $getField or $setField.");
    ensure!(!name.contains('\0'), 16411, "FieldPath field names may not contain '\\0'.");
    ensure!(!name.contains('.'), 16412, "FieldPath field names may not contain '.'.");
    Ok(())
}

/// The document with `value` at that path, replacing anything on the way that is not a document.
pub(crate) fn with(document: Value, path: &str, value: Value) -> RawDocumentBuf {
    with_or_hole(document, path, value, false)
}

/// As `with`. If it `leaves_hole`, a missing value keeps its place; see `Writer::leaving_holes`.
pub(crate) fn with_or_hole(document: Value, path: &str, value: Value, leaves_hole: bool) -> RawDocumentBuf {
    let (name, rest) = split(path);
    let document = if document.is_document() { document } else { Value::EMPTY_DOCUMENT };
    let inner = rest.map(|rest| with_or_hole(document.get(name), rest, value, leaves_hole));
    let mut new = Some(inner.as_ref().map_or(value, Value::from));
    let mut out = Writer::new().leaving_holes(leaves_hole);
    for element in document.elements() {
        match new.take_if(|_| element.name == name.as_bytes()) {
            Some(new) => out.field(name, new),
            None => out.raw(element.raw),
        }
    }
    new.into_iter().for_each(|new| out.field(name, new));
    out.finish()
}

/// Visits the values that a join uses. An array stands for its items, unless the path picks one by its number.
pub(crate) fn each_value<'a>(value: Value<'a>, path: Option<&str>, visit: &mut dyn FnMut(Value<'a>)) {
    match path.map(split) {
        None => value.items_or_self().filter(|item| !item.is_missing()).for_each(visit),
        Some((name, _)) if value.is_array() && index(name).is_none() => {
            value.items().filter(|item| item.is_document()).for_each(|item| each_value(item, path, visit))
        }
        Some((name, rest)) => each_value(value.get(name), rest, visit),
    }
}
