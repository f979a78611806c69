//! The operators that apply to a path. One that existing tests can express is added in `operator` alone.

use super::{Comparison, Condition, Parser, Test};
use crate::{
    Result,
    geo::Region,
    regex::Regex,
    value::{Kind, Kinds, Value, ValueBuf},
    work,
};

/// Parses a document of operators, such as `{$gt: 1, $lt: 5}`.
pub(super) fn parse(path: &str, operators: Value) -> Result<Condition> {
    each(path, operators).collect()
}

pub(super) fn each(path: &str, operators: Value) -> impl Iterator<Item = Result<Condition>> {
    operators.fields().map(move |(name, operand)| operator(path, name, operand, operators))
}

fn operator(path: &str, name: &str, operand: Value, siblings: Value) -> Result<Condition> {
    work::charge_copy(path.len());
    let on_path = |test| Condition::Path(path.into(), test);
    Ok(match name {
        "$eq" => compare(path, Comparison::Eq, operand)?,
        "$lt" => compare(path, Comparison::Lt, operand)?,
        "$lte" => compare(path, Comparison::Lte, operand)?,
        "$gt" => compare(path, Comparison::Gt, operand)?,
        "$gte" => compare(path, Comparison::Gte, operand)?,
        "$ne" => {
            ensure!(operand.kind != Kind::Regex, BadValue, "Can't have regex as arg to $ne.");
            compare(path, Comparison::Eq, operand)?.negated()
        }
        "$in" => on_path(one_of(name, operand)?),
        "$nin" => on_path(one_of(name, operand)?).negated(),
        "$not" => not(path, operand)?,
        "$exists" if operand.is_true() => on_path(Test::Exists),
        "$exists" => on_path(Test::Exists).negated(),
        "$type" => {
            let kinds = Kinds::parse(operand)?;
            ensure!(!kinds.0.is_empty(), FailedToParse, "{path} must match at least one type");
            on_path(Test::Type(kinds))
        }
        "$regex" => on_path(regex(operand, siblings.get("$options"))?),
        "$options" => {
            ensure!(!siblings.get("$regex").is_missing(), BadValue, "$options needs a $regex");
            Condition::default()
        }
        "$mod" => on_path(modulo(operand)?),
        "$bitsAllSet" => on_path(Test::Bits { positions: bit_positions(name, operand)?, set: true, all: true }),
        "$bitsAnySet" => on_path(Test::Bits { positions: bit_positions(name, operand)?, set: true, all: false }),
        "$bitsAllClear" => on_path(Test::Bits { positions: bit_positions(name, operand)?, set: false, all: true }),
        "$bitsAnyClear" => on_path(Test::Bits { positions: bit_positions(name, operand)?, set: false, all: false }),
        "$size" => match operand.small_integer().map(usize::try_from) {
            Some(Ok(size)) => on_path(Test::Size(size)),
            _ => bail!(BadValue, "$size needs a non-negative whole number, not {operand}"),
        },
        "$all" => all(path, operand)?,
        "$elemMatch" => on_path(item_match(operand)?),
        "$geoWithin" | "$within" | "$geoIntersects" => on_path(Test::Geo(Region::parse(name, operand)?.into())),
        "$near" | "$nearSphere" | "$geoNear" => bail!(BadValue, "geo $near must be top-level expr"),
        _ => bail!(BadValue, "unknown operator: {name}"),
    })
}

/// A DBRef's names start with `$` too, but it is a value.
pub(super) fn are_operators(operand: Value) -> bool {
    operand.is_operator() && (operand.get("$ref").is_missing() || operand.get("$id").is_missing())
}

/// A value with no operator asks for equality, unless it is a regular expression.
pub(super) fn literal(path: &str, operand: Value) -> Result<Condition> {
    work::charge_copy(path.len());
    match operand.regex() {
        Some((pattern, options)) => Ok(Condition::Path(path.into(), Test::Regex(Regex::new(pattern, options)?))),
        None => compare(path, Comparison::Eq, operand),
    }
}

pub(super) fn compare(path: &str, comparison: Comparison, operand: Value) -> Result<Condition> {
    ensure!(operand.kind != Kind::Undefined, BadValue, "cannot compare to undefined");
    let legal = operand.kind != Kind::Regex || comparison == Comparison::Eq;
    ensure!(legal, BadValue, "Can't have RegEx as arg to predicate over field '{path}'.");
    Ok(Condition::Path(path.into(), Test::Compare(comparison, operand.into())))
}

fn one_of(name: &str, list: Value) -> Result<Test> {
    ensure!(list.is_array(), BadValue, "{name} needs an array");
    let (mut values, mut regexes) = (Vec::<ValueBuf>::new(), Vec::new());
    for item in list.items() {
        ensure!(!are_operators(item), BadValue, "cannot nest $ under {name}");
        ensure!(item.kind != Kind::Undefined, BadValue, "{name} cannot hold undefined");
        match item.regex() {
            Some((pattern, options)) => regexes.push(Regex::new(pattern, options)?),
            None => values.push(item.into()),
        }
    }
    ValueBuf::sort_distinct(&mut values);
    Ok(if values.len() == 1 && regexes.is_empty() {
        Test::Compare(Comparison::Eq, values.remove(0))
    } else {
        Test::In(values, regexes)
    })
}

fn not(path: &str, operand: Value) -> Result<Condition> {
    Ok(match operand.kind {
        Kind::Regex => literal(path, operand)?.negated(),
        Kind::Document if operand.is_empty() => bail!(BadValue, "$not cannot be empty"),
        Kind::Document => parse(path, operand)?.negated(),
        _ => bail!(BadValue, "$not needs a regex or a document"),
    })
}

fn regex(operand: Value, options: Value) -> Result<Test> {
    let Some((pattern, own_options)) = operand.regex().or(operand.str().map(|pattern| (pattern, ""))) else {
        bail!(BadValue, "$regex has to be a string")
    };
    let options = match options.str() {
        None if options.is_missing() => own_options,
        None => bail!(BadValue, "$options has to be a string"),
        Some(_) if !own_options.is_empty() => bail!(51075, "options set in both $regex and $options"),
        Some(options) => options,
    };
    Ok(Test::Regex(Regex::new(pattern, options)?))
}

fn modulo(operand: Value) -> Result<Test> {
    ensure!(operand.is_array() && operand.len() == 2, BadValue, "malformed mod, needs to be an array of two numbers");
    let whole = |index| operand.item(index).number().and_then(|number| number.truncated());
    match (whole(0), whole(1)) {
        (Some(0), _) => bail!(BadValue, "divisor cannot be 0"),
        (Some(divisor), Some(remainder)) => Ok(Test::Mod { divisor, remainder }),
        _ => bail!(BadValue, "malformed mod, the divisor and remainder must be numbers that fit in 64 bits"),
    }
}

fn bit_positions(name: &str, operand: Value) -> Result<Vec<u32>> {
    let set_bits =
        |mask: &[u8]| (0..mask.len() as u32 * 8).filter(|bit| mask[*bit as usize / 8] >> (bit % 8) & 1 == 1).collect();
    if let Some((_, mask)) = operand.binary() {
        work::charge(8 * 4 * mask.len());
        return Ok(set_bits(mask));
    }
    if operand.number().is_some() {
        let mask = operand.integer().filter(|mask| *mask >= 0);
        let mask = mask.ok_or_else(|| error!(FailedToParse, "{name} needs a non-negative integer, not {operand}"))?;
        return Ok(set_bits(&mask.to_le_bytes()));
    }
    ensure!(operand.is_array(), BadValue, "{name} takes an Array, a number, or a BinData but received: {operand}");
    let position = |item: Value| {
        let position = item.small_integer().and_then(|position| position.try_into().ok());
        position.ok_or_else(|| error!(BadValue, "bit positions must be non-negative integers but got: {item}"))
    };
    operand.items().map(position).collect()
}

/// A longer `$all` is checked in one pass over the document.
const SEPARATE_TESTS_MAX: usize = 16;

fn all(path: &str, list: Value) -> Result<Condition> {
    ensure!(list.is_array(), BadValue, "$all needs an array");
    if list.is_empty() {
        return Ok(Condition::Or(Vec::new()));
    }
    let is_item_match = |item: Value| item.is_document() && item.first_key() == Some("$elemMatch");
    let item_matches = is_item_match(list.item(0));
    let condition = |item: Value| {
        work::charge_copy(path.len());
        if item_matches {
            ensure!(is_item_match(item), BadValue, "$all/$elemMatch has to be consistent");
            return Ok(Condition::Path(path.into(), item_match(item.item(0))?));
        }
        ensure!(!Parser::tests_a_value(item), BadValue, "no $ expressions in $all");
        literal(path, item)
    };
    let length = list.len();
    if item_matches || length <= SEPARATE_TESTS_MAX {
        return list.items().map(condition).collect();
    }
    // The ends stay tests of their own, for the planner and the positional operator to use.
    let (mut conditions, mut values) = (Condition::default(), Vec::new());
    for (index, item) in list.items().enumerate() {
        match condition(item)? {
            Condition::Path(_, Test::Compare(_, value)) if (1..length - 1).contains(&index) && !item.is_nullish() => {
                values.push(value)
            }
            other => conditions.and(other),
        }
    }
    if !values.is_empty() {
        ValueBuf::sort_distinct(&mut values);
        conditions.and(Condition::Path(path.into(), Test::All(values)));
    }
    Ok(conditions)
}

fn item_match(operand: Value) -> Result<Test> {
    work::charge(work::ENTRY_WORK);
    ensure!(operand.is_document(), BadValue, "$elemMatch needs an Object");
    Ok(if Parser::tests_a_value(operand) {
        Test::ItemPasses(Box::new(parse("", operand)?))
    } else {
        Test::ItemMatches(Box::new(Parser::NESTED.filter(operand)?))
    })
}
