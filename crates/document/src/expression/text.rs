//! Values as text.

use std::fmt::Write;

use bson::oid::ObjectId;

use super::{binary::Format, check_size, date_text};
use crate::{
    Error, Result,
    value::{Kind, Value},
    work,
};

/// What `$toString` gives.
pub(super) fn of_any(value: Value) -> Result<String> {
    work::charge(2 * work::ENTRY_WORK);
    if let Some((pattern, options)) = value.regex() {
        return Ok(format!("/{pattern}/{options}"));
    }
    Ok(match value.kind {
        Kind::String | Kind::Symbol | Kind::Code => {
            work::charge(value.bytes.len());
            String::from_utf8_lossy(value.text()).into_owned()
        }
        Kind::Double => double(f64::from_le_bytes(value.leading())),
        Kind::Int | Kind::Long | Kind::Decimal | Kind::Bool | Kind::Timestamp => value.to_string(),
        Kind::ObjectId => ObjectId::from_bytes(value.leading()).to_hex(),
        Kind::Date => date_text::iso(i64::from_le_bytes(value.leading()))?,
        Kind::Binary => Format::Auto.encode(value)?.expect("any bytes can be written in base 64"),
        Kind::MinKey => "MinKey".into(),
        Kind::MaxKey => "MaxKey".into(),
        Kind::Array | Kind::Document => {
            let mut text = String::new();
            json(value, &mut text)?;
            text
        }
        kind => return Err(Error::unsupported(format_args!("converting a {kind} to text"))),
    })
}

/// The shortest text that reads back as the same double, with C's form of exponent for the very large and small.
fn double(double: f64) -> String {
    let scientific = format!("{double:e}");
    match scientific.split_once('e').and_then(|(digits, exponent)| Some((digits, exponent.parse::<i32>().ok()?))) {
        Some((_, -4..16)) => double.to_string(),
        Some((digits, exponent)) => format!("{digits}e{exponent:+03}"),
        None => scientific.replace("inf", "Infinity"),
    }
}

/// A value that JSON has no form for is its text in quotes.
fn json(value: Value, out: &mut String) -> Result<()> {
    if value.is_container() {
        out.push(if value.is_array() { '[' } else { '{' });
        for (place, (name, item)) in value.fields().enumerate() {
            out.extend((place > 0).then_some(','));
            if value.is_document() {
                quote(name, out);
                out.push(':');
            }
            json(item, out)?;
        }
        out.push(if value.is_array() { ']' } else { '}' });
    } else if value.is_nullish() {
        out.push_str("null");
    } else {
        let text = of_any(value)?;
        let is_finite = value.number().is_some() && text.ends_with(|last: char| last.is_ascii_digit());
        if is_finite || value.kind == Kind::Bool { out.push_str(&text) } else { quote(&text, out) }
    }
    check_size(out.len())
}

fn quote(text: &str, out: &mut String) {
    work::charge(4 * text.len());
    out.push('"');
    for character in text.chars() {
        match character {
            '"' | '\\' => out.extend(['\\', character]),
            '\x08' => out.push_str("\\b"),
            '\x0c' => out.push_str("\\f"),
            '\n' => out.push_str("\\n"),
            '\r' => out.push_str("\\r"),
            '\t' => out.push_str("\\t"),
            _ if character.is_ascii_control() => {
                work::charge(work::STEP_WORK);
                write!(out, "\\u{:04x}", u32::from(character)).expect("a string accepts any write")
            }
            _ => out.push(character),
        }
    }
    out.push('"');
}
