//! BSON's types.

use std::fmt;

use super::Value;
use crate::{Result, work};

macro_rules! kinds {
    ($($kind:ident = $byte:literal $name:literal,)*) => {
        /// BSON's type byte. `Missing` is the absence of a field, which queries treat much like a value.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        #[repr(u8)]
        pub(crate) enum Kind {
            $($kind = $byte,)*
        }

        impl Kind {
            #[inline]
            pub(crate) fn from_byte(byte: u8) -> Option<Self> {
                match byte {
                    $($byte => Some(Self::$kind),)*
                    _ => None,
                }
            }

            pub(crate) fn from_name(name: &str) -> Option<Self> {
                match name {
                    $($name => Some(Self::$kind),)*
                    _ => None,
                }
                .filter(|&kind| kind != Self::Missing)
            }

            pub(crate) fn name(self) -> &'static str {
                match self {
                    $(Self::$kind => $name,)*
                }
            }
        }
    };
}

kinds! {
    Missing = 0 "missing",
    Double = 1 "double",
    String = 2 "string",
    Document = 3 "object",
    Array = 4 "array",
    Binary = 5 "binData",
    Undefined = 6 "undefined",
    ObjectId = 7 "objectId",
    Bool = 8 "bool",
    Date = 9 "date",
    Null = 10 "null",
    Regex = 11 "regex",
    DbPointer = 12 "dbPointer",
    Code = 13 "javascript",
    Symbol = 14 "symbol",
    CodeWithScope = 15 "javascriptWithScope",
    Int = 16 "int",
    Timestamp = 17 "timestamp",
    Long = 18 "long",
    Decimal = 19 "decimal",
    MaxKey = 127 "maxKey",
    MinKey = 255 "minKey",
}

impl Kind {
    /// From the number that users write, in which MinKey is -1.
    pub(crate) fn from_number(number: i64) -> Option<Self> {
        Self::from_byte(i8::try_from(number).ok()?.cast_unsigned()).filter(|&kind| kind != Self::Missing)
    }

    /// The type's place in the order of all values. Types of one rank compare with each other. Keys start with these
    /// bytes, so they can never change.
    pub(crate) fn rank(self) -> u8 {
        match self {
            Self::MinKey => 0x08,
            Self::Missing | Self::Undefined => 0x10,
            Self::Null => 0x18,
            Self::Int | Self::Long | Self::Double | Self::Decimal => 0x20,
            Self::String | Self::Symbol => 0x40,
            Self::Document => 0x48,
            Self::Array => 0x50,
            Self::Binary => 0x58,
            Self::ObjectId => 0x60,
            Self::Bool => 0x68,
            Self::Date => 0x70,
            Self::Timestamp => 0x78,
            Self::Regex => 0x80,
            Self::DbPointer => 0x88,
            Self::Code => 0x90,
            Self::CodeWithScope => 0x98,
            Self::MaxKey => 0xF0,
        }
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

/// A set of types, as `$type` and `bsonType` name them.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Kinds(pub Vec<Kind>);

impl Kinds {
    pub(crate) const NUMBERS: [Kind; 4] = [Kind::Int, Kind::Long, Kind::Double, Kind::Decimal];

    /// From a name, a number, or an array of them.
    pub(crate) fn parse(names: Value) -> Result<Self> {
        let mut kinds = Vec::new();
        for name in names.items_or_self() {
            let kind = match name.str() {
                Some("number") => {
                    kinds.extend(Self::NUMBERS);
                    continue;
                }
                Some(name) => Kind::from_name(name),
                None if name.number().is_some() => name.integer().and_then(Kind::from_number),
                None => bail!(TypeMismatch, "type must be represented as a number or a string"),
            };
            kinds.push(kind.ok_or_else(|| error!(BadValue, "Unknown type name or code: {name}"))?);
        }
        Ok(Self(kinds))
    }

    pub(crate) fn contains(&self, kind: Kind) -> bool {
        work::charge(self.0.len());
        self.0.contains(&kind)
    }
}
