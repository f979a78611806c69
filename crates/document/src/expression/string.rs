//! Strings. As in MongoDB, case is changed for ASCII letters only.

use super::{
    Call,
    Form::{Any, Between, Exactly, Named},
    Names, OPTIONAL, Operator, check_size, collect, text,
};
use crate::{
    Result,
    value::{Kind, Number, Value, ValueBuf},
    work,
};

pub(super) const OPERATORS: &[Operator] = &[
    Operator::new("$concat", Any, concat),
    Operator::new("$toLower", Exactly(1), |call| Ok(coerced(call, 0)?.to_ascii_lowercase().into())),
    Operator::new("$toUpper", Exactly(1), |call| Ok(coerced(call, 0)?.to_ascii_uppercase().into())),
    Operator::new("$strcasecmp", Exactly(2), |call| {
        Ok((coerced(call, 0)?.to_ascii_uppercase().cmp(&coerced(call, 1)?.to_ascii_uppercase()) as i32).into())
    }),
    Operator::new("$strLenBytes", Exactly(1), |call| Ok(ValueBuf::count(call.str(&call.get(0)?, 34473)?.len()))),
    Operator::new("$strLenCP", Exactly(1), |call| Ok(ValueBuf::count(call.str(&call.get(0)?, 34471)?.chars().count()))),
    Operator::new("$substr", Exactly(3), substring_by_bytes),
    Operator::new("$substrBytes", Exactly(3), substring_by_bytes),
    Operator::new("$substrCP", Exactly(3), substring_by_characters),
    Operator::new("$indexOfBytes", Between(2, 4), |call| index_of(call, false, [40091, 40092])),
    Operator::new("$indexOfCP", Between(2, 4), |call| index_of(call, true, [40093, 40094])),
    Operator::new("$split", Exactly(2), split),
    Operator::new("$trim", Named(TRIM), |call| trim(call, |text, unwanted| text.trim_matches(unwanted))),
    Operator::new("$ltrim", Named(TRIM), |call| trim(call, |text, unwanted| text.trim_start_matches(unwanted))),
    Operator::new("$rtrim", Named(TRIM), |call| trim(call, |text, unwanted| text.trim_end_matches(unwanted))),
    Operator::new("$replaceOne", Named(REPLACE), |call| replace(call, 1)),
    Operator::new("$replaceAll", Named(REPLACE), |call| replace(call, usize::MAX)),
    Operator::new("$binarySize", Exactly(1), |call| {
        let value = or_null!(call.non_null(0)?);
        let bytes = value.view().str().map(str::as_bytes).or(value.view().binary().map(|(_, bytes)| bytes));
        Ok(ValueBuf::count(call.expect(bytes, "a string or binary data", value.view(), 51276)?.len()))
    }),
];

const TRIM: Names = Names::new(&[("input", 50695), ("chars", OPTIONAL)], 50696, 50694);
const REPLACE: Names = Names::new(&[("input", 51749), ("find", 51748), ("replacement", 51747)], 51751, 51750);

impl Call<'_> {
    pub(super) fn str<'v>(&self, value: &'v ValueBuf, code: i32) -> Result<&'v str> {
        // Most of what is done with text goes a character at a time.
        work::charge(value.view().bytes.len());
        self.expect(value.view().str(), "a string", value.view(), code)
    }

    /// The optional third and fourth arguments of a search: where to start and where to stop.
    pub(super) fn search_range(&self) -> Result<std::ops::Range<usize>> {
        let [not_whole, negative] = if self.name == "$indexOfArray" { [9711600, 9711601] } else { [40096, 40097] };
        let bound = |index, default| {
            let Some(value) = self.optional(index)? else { return Ok(default) };
            let bound = self.integer(value.view(), [not_whole; 2])?;
            self.expect(usize::try_from(bound).ok(), "a nonnegative index", value.view(), negative)
        };
        Ok(bound(2, 0)?..bound(3, usize::MAX)?)
    }
}

/// The older operators take numbers and dates as text, and null as no text.
fn coerced(call: &Call, index: usize) -> Result<String> {
    let value = call.get(index)?;
    match value.kind() {
        _ if value.view().is_nullish() => Ok(String::new()),
        Kind::Symbol | Kind::Code => Ok(String::from_utf8_lossy(value.view().text()).into_owned()),
        Kind::Double if let Some(number) = value.view().number() => Ok(six_digits(number.to_double())),
        Kind::String | Kind::Int | Kind::Long | Kind::Decimal | Kind::Date => text::of_any(value.view()),
        kind => bail!(16007, "can't convert from BSON type {kind} to String"),
    }
}

/// As C's `%g` prints it. `$toString` keeps every digit instead.
fn six_digits(double: f64) -> String {
    let trimmed = |digits: &str| match digits.contains('.') {
        true => digits.trim_end_matches('0').trim_end_matches('.').to_owned(),
        false => digits.to_owned(),
    };
    let scientific = format!("{double:.5e}");
    match scientific.split_once('e').and_then(|(digits, exponent)| Some((digits, exponent.parse::<i32>().ok()?))) {
        Some((_, exponent @ -4..6)) => trimmed(&format!("{double:.*}", (5 - exponent) as usize)),
        Some((digits, exponent)) => format!("{}e{exponent:+03}", trimmed(digits)),
        None => scientific.to_ascii_lowercase(),
    }
}

fn concat(call: &Call) -> Result<ValueBuf> {
    let mut text = String::new();
    for index in 0..call.arguments.len() {
        text.push_str(call.str(&or_null!(call.non_null(index)?), 16702)?);
        check_size(text.len())?;
    }
    Ok(text.into())
}

fn substring_by_bytes(call: &Call) -> Result<ValueBuf> {
    let text = coerced(call, 0)?;
    let number = |value: Value, code| call.expect(value.number(), "a number", value, code);
    let (start, length) = (number(call.get(1)?.view(), 16034)?, number(call.get(2)?.view(), 16035)?);
    let whole = |number: Number| match number.is_decimal() {
        // As in MongoDB, a decimal is rounded and a double cut off.
        true => Ok(Number::Double(number.to_double().round_ties_even()).truncated().unwrap_or(i64::MIN)),
        false => number.truncated().ok_or_else(|| error!(31109, "{}: can't coerce out of range value", call.name)),
    };
    let start = usize::try_from(whole(start)?)
        .map_err(|_| error!(50752, "{}: starting index must be non-negative", call.name))?;
    let (start, length) = (start.min(text.len()), whole(length)?);
    let end = usize::try_from(length).map_or(text.len(), |length| start.saturating_add(length).min(text.len()));
    ensure!(text.is_char_boundary(start), 28656, "{}: the starting index is a UTF-8 continuation byte", call.name);
    ensure!(text.is_char_boundary(end), 28657, "{}: the ending index is in the middle of a UTF-8 character", call.name);
    Ok(text[start..end].into())
}

fn substring_by_characters(call: &Call) -> Result<ValueBuf> {
    let text = coerced(call, 0)?;
    work::charge(3 * text.len());
    let (start, length) =
        (call.integer(call.get(1)?.view(), [34450, 34451])?, call.integer(call.get(2)?.view(), [34452, 34453])?);
    ensure!(length >= 0, 34454, "$substrCP: length must be a nonnegative integer.");
    ensure!(start >= 0, 34455, "$substrCP: the starting index must be nonnegative integer.");
    Ok(text.chars().skip(start as usize).take(length as usize).collect::<String>().into())
}

fn index_of(call: &Call, by_characters: bool, codes: [i32; 2]) -> Result<ValueBuf> {
    let text = or_null!(call.non_null(0)?);
    let text = call.str(&text, codes[0])?;
    let sought = call.get(1)?;
    let sought = call.str(&sought, codes[1])?;
    let range = call.search_range()?;
    work::charge(2 * text.len());
    let offset = |index: usize| match by_characters {
        true => text.char_indices().map(|(offset, _)| offset).chain([text.len()]).nth(index),
        false => (index <= text.len()).then_some(index),
    };
    let found = offset(range.start).and_then(|start| {
        let end = offset(range.end).unwrap_or(text.len());
        if sought.is_empty() {
            // Counting characters, MongoDB finds it only before one, unless there are none.
            return (start < end || start == end && (!by_characters || text.is_empty())).then_some(range.start);
        }
        // Counting characters, a match need only begin within the range. Counting bytes, it must end there too.
        if by_characters {
            let found = start + text[start..].find(sought)?;
            return (found < end).then(|| text[..found].chars().count());
        }
        let start = text.ceil_char_boundary(start);
        Some(start + text.get(start..text.floor_char_boundary(end))?.find(sought)?)
    });
    Ok(found.map_or((-1).into(), ValueBuf::count))
}

fn split(call: &Call) -> Result<ValueBuf> {
    let [text, separator] = or_null!(call.all_non_null()?);
    let (text, separator) = (call.str(&text, 40085)?, call.str(&separator, 40086)?);
    ensure!(!separator.is_empty(), 40087, "$split requires a non-empty separator");
    collect(text.split(separator).inspect(|_| work::charge(work::STEP_WORK)).map(|part| Ok(part.into())))
}

fn trim(call: &Call, trim: for<'t> fn(&'t str, &dyn Fn(char) -> bool) -> &'t str) -> Result<ValueBuf> {
    let text = or_null!(call.non_null(0)?);
    let text = call.str(&text, 50699)?;
    if !call.is_given(1) {
        let is_space = |c| matches!(c, '\0' | '\t'..='\r' | ' ' | '\u{A0}' | '\u{1680}' | '\u{2000}'..='\u{200A}');
        return Ok(trim(text, &is_space).into());
    }
    let unwanted = or_null!(call.non_null(1)?);
    let unwanted = call.str(&unwanted, 50700)?;
    let mut is_unwanted = vec![false; unwanted.chars().max().map_or(0, |greatest| greatest as usize + 1)];
    work::charge(is_unwanted.len() / 16 + 3 * (unwanted.len() + text.len()));
    unwanted.chars().for_each(|character| is_unwanted[character as usize] = true);
    Ok(trim(text, &|character| is_unwanted.get(character as usize) == Some(&true)).into())
}

fn replace(call: &Call, times: usize) -> Result<ValueBuf> {
    let values = [call.non_null(0)?, call.non_null(1)?, call.non_null(2)?];
    let text = |index: usize, code| values[index].as_ref().map(|value| call.str(value, code)).transpose();
    let (input, sought, replacement) = (text(0, 10503904)?, text(1, 10503903)?, text(2, 10503902)?);
    let (input, sought, replacement) = (or_null!(input), or_null!(sought), or_null!(replacement));
    let found = input.matches(sought).take(times).inspect(|_| work::charge(work::STEP_WORK)).count();
    check_size(found.saturating_mul(replacement.len()))?;
    Ok(input.replacen(sought, replacement, times).into())
}
