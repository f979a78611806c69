//! A table's column: the field that it fills, and how its text becomes a value.

use std::cell::Cell;
use std::net::Ipv4Addr;

use anyhow::{Context, Result, bail, ensure};
use bson::spec::BinarySubtype;
use bson::{Binary, Bson, Document};
use data_encoding::{BASE32, BASE64, Encoding, HEXLOWER_PERMISSIVE};

use super::dates::{DateLayout, GO, MICROSOFT, ORACLE};
use super::decimal_marks::DecimalMark;

/// Deeper than any document may be.
const DEPTH_MAX: usize = 200;
/// No double has more, when it is written out exactly.
const DOUBLE_DIGITS_MAX: usize = 767;

pub(super) struct Column {
    /// Its dots make embedded documents.
    name: String,
    kind: Kind,
    /// Whether its last value was text. Absent until it has had one.
    had_text: Cell<Option<bool>>,
    has_warned: Cell<bool>,
}

enum Kind {
    Auto,
    String,
    Int32,
    Int64,
    Double,
    Decimal,
    Boolean,
    Binary(Encoding),
    Date(DateLayout),
}

impl Column {
    /// A blank name gives none. Fails if one column would overwrite another.
    pub(super) fn all(names: &[String], have_types: bool) -> Result<Vec<Option<Self>>> {
        let read = |name: &str| Self::read(name, have_types).with_context(|| format!("the column {name:?}"));
        let columns = names.iter().map(|name| Some(name.trim()).filter(|it| !it.is_empty()).map(read).transpose());
        let columns = columns.collect::<Result<Vec<_>>>()?;
        let mut paths = Vec::from_iter(columns.iter().flatten().map(|it| format!("{}.", it.name)));
        paths.sort();
        if let Some(pair) = paths.windows(2).find(|pair| pair[1].starts_with(&pair[0])) {
            bail!("two columns are for the field {}", pair[0].trim_end_matches('.'));
        }
        Ok(columns)
    }

    fn read(heading: &str, has_type: bool) -> Result<Self> {
        let (name, kind) = if has_type {
            let parts = heading.strip_suffix(')').and_then(|it| it.split_once('('));
            let parts = parts.and_then(|(front, argument)| Some((front.rsplit_once('.')?, argument)));
            let ((name, kind), argument) = parts.context("it must end in a type, such as .string()")?;
            (name, Kind::read(kind, argument)?)
        } else {
            (heading, Kind::Auto)
        };
        ensure!(
            !name.split('.').any(str::is_empty),
            "a dot makes an embedded document, so it must be between two names"
        );
        ensure!(name.split('.').count() <= DEPTH_MAX, "it is nested too deep");
        Ok(Self { name: name.to_owned(), kind, had_text: Cell::new(None), has_warned: Cell::new(false) })
    }

    pub(super) fn name(&self) -> &str {
        &self.name
    }

    pub(super) fn is_untyped(&self) -> bool {
        matches!(self.kind, Kind::Auto)
    }

    pub(super) fn set(&self, mut document: &mut Document, value: Bson) {
        let mut path = self.name.split('.');
        let last = path.next_back().expect("a split gives at least one part");
        for name in path {
            let inner = document.entry(name.to_owned()).or_insert_with(|| Document::new().into());
            document = inner.as_document_mut().expect("no column is inside another");
        }
        document.insert(last, value);
    }

    pub(super) fn parse(&self, text: &str, mark: Option<DecimalMark>) -> Result<Bson> {
        let is_number = matches!(self.kind, Kind::Int32 | Kind::Int64 | Kind::Double | Kind::Decimal);
        let bare = match mark.filter(|_| is_number) {
            Some(mark) => &mark.plain(text.trim()).context("it is no number with that --decimal-mark")?,
            None => text.trim(),
        };
        Ok(match &self.kind {
            Kind::Auto => Self::guess(text, mark),
            Kind::String => text.into(),
            Kind::Int32 => Bson::Int32(bare.parse()?),
            Kind::Int64 => Bson::Int64(bare.parse()?),
            Kind::Double => {
                let number: f64 = bare.parse()?;
                let is_in_range = number.is_finite() && number != 0.0 || significant_digits(bare).is_empty();
                ensure!(is_in_range, "it is too large or too small for a double");
                Bson::Double(number)
            }
            Kind::Decimal => Bson::Decimal128(bare.parse().ok().context("it is no decimal of 34 digits or fewer")?),
            Kind::Boolean => match bare.to_ascii_lowercase().as_str() {
                "true" | "1" => true.into(),
                "false" | "0" => false.into(),
                _ => bail!("it is not true, false, 1 or 0"),
            },
            Kind::Binary(code) => {
                Binary { subtype: BinarySubtype::Generic, bytes: code.decode(bare.as_bytes())? }.into()
            }
            Kind::Date(layout) => layout.parse(bare)?.into(),
        })
    }

    /// Once, for a column whose type is guessed. `1,200` or a row of totals is stored as it is, which may not be what was meant.
    pub(super) fn warn_of_surprises(&self, text: &str, value: &Bson) {
        if !self.is_untyped() || text.is_empty() || self.has_warned.get() {
            return;
        }
        let is_text = value.as_str().is_some();
        let surprise = if self.had_text.replace(Some(is_text)).is_some_and(|was_text| was_text != is_text) {
            "has both numbers and text; --columns-have-types gives it one type"
        } else if is_text && text.starts_with(' ') {
            "has values that begin with a space; --trim removes it"
        } else {
            return;
        };
        self.has_warned.set(true);
        eprintln!("warning: at {text:?}, the column {} {surprise}", self.name);
    }

    /// A number, if it is written as JSON writes one. So `007`, `+4930`, `12E3`, an IP address and a number too long to keep stay text.
    pub(super) fn guess(text: &str, mark: Option<DecimalMark>) -> Bson {
        let plain = mark
            .filter(|_| text.trim().parse::<Ipv4Addr>().is_err())
            .map(|mark| mark.plain(text.trim()).unwrap_or_default());
        let bare = plain.as_deref().unwrap_or(text.trim());
        let number = serde_json::from_str::<serde_json::Number>(bare).ok();
        let value = number.and_then(|number| match number.as_i64() {
            Some(whole) => Some(i32::try_from(whole).map_or(Bson::Int64(whole), Bson::Int32)),
            None => number.as_f64().filter(|&double| is_written_as(double, bare)).map(Bson::Double),
        });
        value.unwrap_or_else(|| text.into())
    }
}

impl Kind {
    fn read(name: &str, argument: &str) -> Result<Self> {
        Ok(match (name, argument) {
            ("auto", "") => Self::Auto,
            ("string", "") => Self::String,
            ("int32", "") => Self::Int32,
            ("int64", "") => Self::Int64,
            ("double", "") => Self::Double,
            ("decimal", "") => Self::Decimal,
            ("boolean", "") => Self::Boolean,
            ("binary", "base64") => Self::Binary(BASE64),
            ("binary", "base32") => Self::Binary(BASE32),
            ("binary", "hex") => Self::Binary(HEXLOWER_PERMISSIVE),
            ("date" | "date_go", layout) => Self::Date(DateLayout::new(layout, GO)?),
            ("date_ms", layout) => Self::Date(DateLayout::new(layout, MICROSOFT)?),
            ("date_oracle", layout) => Self::Date(DateLayout::new(&layout.to_uppercase(), ORACLE)?),
            _ => bail!("there is no type {name}({argument})"),
        })
    }
}

/// Whether a program that had this double might write this text. Codes such as `12E3` have neither a point nor a sign.
fn is_written_as(double: f64, text: &str) -> bool {
    let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, ""));
    let digits = significant_digits(mantissa);
    let is_kept = match digits.len().checked_sub(1) {
        None => significant_digits(exponent).is_empty(),
        Some(places) => [format!("{double:e}"), format!("{double:.*e}", places.min(DOUBLE_DIGITS_MAX))]
            .iter()
            .any(|written| significant_digits(written) == digits),
    };
    is_kept && (mantissa.contains('.') || exponent.starts_with(['+', '-']))
}

fn significant_digits(number: &str) -> String {
    let digits =
        String::from_iter(number.chars().take_while(|it| !matches!(it, 'e' | 'E')).filter(char::is_ascii_digit));
    digits.trim_matches('0').to_owned()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_a_number_would_keep_becomes_one() {
        let numbers =
            [("7", Bson::Int32(7)), (" -5000000000", Bson::Int64(-5_000_000_000)), ("2.50", Bson::Double(2.5))];
        numbers.into_iter().for_each(|(text, number)| assert_eq!(Column::guess(text, None), number));
        for text in ["007", "+4930", "1,5", "NaN", "inf", "12345678901234567890", "1e999", "", "true"] {
            assert_eq!(Column::guess(text, None), Bson::from(text));
        }
    }

    #[test]
    fn a_decimal_comma_makes_no_number_of_an_address_or_a_telephone_number() {
        let guess = |text| Column::guess(text, Some(DecimalMark::Comma));
        for text in ["192.168.100.200", "912 345 678", "1, 200", "12 34,5"] {
            assert_eq!(guess(text), Bson::from(text));
        }
        assert_eq!(guess("1 200,50"), Bson::Double(1200.5));
        assert_eq!(guess("1.500.000.000"), Bson::Int32(1_500_000_000));
    }
}
