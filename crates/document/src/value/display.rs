//! Values as MongoDB's error messages show them.

use std::fmt;

use bson::oid::ObjectId;

use super::{Kind, Number, Value, ValueBuf};

const ELEMENTS_SHOWN_MAX: usize = 16;
const CHARACTERS_SHOWN_MAX: usize = 256;

/// Long strings and containers are cut short.
pub fn show(value: bson::RawBsonRef<'_>) -> String {
    ValueBuf::from(value).to_string()
}

impl fmt::Display for Value<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(number) = self.number() {
            return number.fmt(f);
        }
        if let Some(string) = self.str() {
            let more = if string.chars().nth(CHARACTERS_SHOWN_MAX).is_some() { "..." } else { "" };
            return write!(f, "\"{string:.CHARACTERS_SHOWN_MAX$}{more}\"");
        }
        if let Some((pattern, options)) = self.regex() {
            return write!(f, "/{pattern:.CHARACTERS_SHOWN_MAX$}/{options:.8}");
        }
        if let Some((subtype, data)) = self.binary() {
            write!(f, "BinData({subtype}, ")?;
            data.iter().take(CHARACTERS_SHOWN_MAX / 2).try_for_each(|byte| write!(f, "{byte:02X}"))?;
            return f.write_str(")");
        }
        match self.kind {
            Kind::Document | Kind::Array => container(*self, f),
            Kind::Bool => self.is_true().fmt(f),
            Kind::ObjectId => write!(f, "ObjectId('{}')", ObjectId::from_bytes(self.leading())),
            Kind::Date => write!(f, "new Date({})", i64::from_le_bytes(self.leading())),
            Kind::Timestamp => {
                let time = u64::from_le_bytes(self.leading());
                write!(f, "Timestamp({}, {})", time >> 32, time as u32)
            }
            kind => kind.fmt(f),
        }
    }
}

fn container(value: Value, f: &mut fmt::Formatter<'_>) -> fmt::Result {
    let (open, close) = if value.is_array() { ("[", "]") } else { ("{", "}") };
    f.write_str(open)?;
    for (index, element) in value.present_elements().enumerate() {
        let (name, item) = (element.key(), element.value);
        f.write_str(if index == 0 { " " } else { ", " })?;
        if index == ELEMENTS_SHOWN_MAX {
            f.write_str("...")?;
            break;
        }
        if value.is_document() {
            write!(f, "{name:.CHARACTERS_SHOWN_MAX$}: ")?;
        }
        write!(f, "{item}")?;
    }
    write!(f, "{}{close}", if value.present_elements().next().is_none() { "" } else { " " })
}

impl fmt::Display for ValueBuf {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.view().fmt(f)
    }
}

impl fmt::Display for Number {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Int(int) => write!(f, "{int}"),
            Self::Long(long) => write!(f, "{long}"),
            Self::Double(double) => write!(f, "{double:?}"),
            Self::Decimal(decimal) => write!(f, "{decimal}"),
        }
    }
}
