//! What a filter can ask of one value.

use std::{cell::Cell, cmp::Ordering, sync::Arc};

use super::{Condition, any, walk::Probe};
use crate::{
    Result,
    geo::Region,
    regex::Regex,
    value::{Kind, Kinds, Value, ValueBuf},
    work,
};

#[derive(Clone, Debug)]
pub(crate) enum Test {
    Compare(Comparison, ValueBuf),
    /// The values are sorted.
    In(Vec<ValueBuf>, Vec<Regex>),
    /// Each of these is among the values that the path reaches. They are sorted and distinct, and none is null.
    All(Vec<ValueBuf>),
    Exists,
    Type(Kinds),
    Regex(Regex),
    Mod {
        divisor: i64,
        remainder: i64,
    },
    /// Whether all of these bits, or else any, are `set`.
    Bits {
        positions: Vec<u32>,
        set: bool,
        all: bool,
    },
    Size(usize),
    Geo(Arc<Region>),
    /// Some item is a document that matches.
    ItemMatches(Box<Condition>),
    /// Some item passes all of these tests by itself.
    ItemPasses(Box<Condition>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Comparison {
    Eq,
    Lt,
    Lte,
    Gt,
    Gte,
}

impl Probe for Test {
    fn takes_whole_array(&self) -> bool {
        matches!(self, Self::Size(_) | Self::Geo(_) | Self::ItemMatches(_) | Self::ItemPasses(_))
    }

    fn passes(&self, value: Value, position: &mut Option<usize>) -> Result<bool> {
        Test::passes(self, value, position)
    }
}

/// Ticks off the values of a `Test::All` as a path reaches them, and passes the one that completes the list.
pub(super) struct Tally<'a> {
    values: &'a [ValueBuf],
    seen: Vec<Cell<bool>>,
    unseen: Cell<usize>,
}

impl<'a> Tally<'a> {
    pub(super) fn new(values: &'a [ValueBuf]) -> Self {
        work::charge_copy(values.len());
        Self { values, seen: vec![Cell::new(false); values.len()], unseen: Cell::new(values.len()) }
    }
}

impl Probe for Tally<'_> {
    fn takes_whole_array(&self) -> bool {
        false
    }

    fn passes(&self, value: Value, _: &mut Option<usize>) -> Result<bool> {
        if let Some(place) = crate::collation::find_in_list(self.values, ValueBuf::view, value)
            && !self.seen[place].replace(true)
        {
            self.unseen.set(self.unseen.get() - 1);
        }
        Ok(self.unseen.get() == 0)
    }
}

impl Test {
    /// A test of an array's items sets `position` to the one that passed.
    pub(crate) fn passes(&self, value: Value, position: &mut Option<usize>) -> Result<bool> {
        work::charge(28);
        Ok(match self {
            Self::Compare(comparison, operand) => comparison.holds(value, operand.view()),
            Self::In(values, regexes) => {
                crate::collation::find_in_list(values, ValueBuf::view, value.or_null()).is_some()
                    || any(regexes, |regex| matches_regex(regex, value))?
            }
            Self::All(values) => values.iter().all(|listed| listed.view().equals(value)),
            Self::Exists => !value.is_missing(),
            Self::Type(kinds) => kinds.contains(value.kind),
            Self::Regex(regex) => matches_regex(regex, value)?,
            Self::Mod { divisor, remainder } => value
                .number()
                .and_then(|number| number.truncated())
                .is_some_and(|n| n.wrapping_rem(*divisor) == *remainder),
            Self::Bits { positions, set, all } => bits(value, positions, *set, *all),
            Self::Geo(region) => region.accepts(value),
            Self::Size(size) => value.is_array() && value.len() == *size,
            Self::ItemMatches(condition) => {
                find_item(value, position, |item| Ok(item.is_container() && condition.matches(item)?))?
            }
            Self::ItemPasses(condition) => find_item(value, position, |item| condition.matches_value(item))?,
        })
    }
}

impl Comparison {
    /// Only values of one rank compare, except with MinKey and MaxKey. Absence equals null, as undefined does not, and
    /// NaN equals only itself.
    fn holds(self, value: Value, operand: Value) -> bool {
        if value.kind.rank() != operand.kind.rank() {
            return match operand.kind {
                Kind::Null => value.is_missing() && self.accepts(Ordering::Equal),
                Kind::MinKey | Kind::MaxKey => self.accepts(value.compare(operand)),
                _ => false,
            };
        }
        self.accepts(value.compare(operand)) && (self == Self::Eq || value.is_nan() == operand.is_nan())
    }

    pub(crate) fn accepts(self, order: Ordering) -> bool {
        match self {
            Self::Eq => order.is_eq(),
            Self::Lt => order.is_lt(),
            Self::Lte => order.is_le(),
            Self::Gt => order.is_gt(),
            Self::Gte => order.is_ge(),
        }
    }
}

fn matches_regex(regex: &Regex, value: Value) -> Result<bool> {
    work::charge(value.bytes.len() / 2);
    match value.kind {
        Kind::String | Kind::Symbol => regex.is_match(&String::from_utf8_lossy(value.text())),
        _ => Ok(regex.is(value)),
    }
}

fn bits(value: Value, positions: &[u32], set: bool, all: bool) -> bool {
    work::charge(2 * positions.len());
    let integer = value.integer().map(i64::to_le_bytes);
    let (bytes, beyond) = match (&integer, value.binary()) {
        (Some(bytes), _) => (&bytes[..], bytes[7] >= 0x80),
        (None, Some((_, bytes))) => (bytes, false),
        (None, None) => return false,
    };
    let wanted = |bit: &u32| set == bytes.get(*bit as usize / 8).map_or(beyond, |byte| byte >> (bit % 8) & 1 == 1);
    if all { positions.iter().all(wanted) } else { positions.iter().any(wanted) }
}

fn find_item(array: Value, position: &mut Option<usize>, passes: impl Fn(Value) -> Result<bool>) -> Result<bool> {
    if array.is_array() {
        for (index, item) in array.items().enumerate() {
            if passes(item)? {
                *position = Some(index);
                return Ok(true);
            }
        }
    }
    Ok(false)
}
