//! Searching strings with regular expressions.

use std::borrow::Cow;

use super::{Call, Expression, Form::Named, Names, OPTIONAL, Operator, collect};
use crate::{
    Result,
    regex::Regex,
    value::{Value, ValueBuf},
};

pub(super) const OPERATORS: &[Operator] = &[
    Operator::new("$regexMatch", Named(NAMES), |call| match arguments(call)? {
        Some((text, regex)) => Ok(regex.is_match(&text)?.into()),
        None => Ok(false.into()),
    }),
    Operator::new("$regexFind", Named(NAMES), |call| {
        let (text, regex) = or_null!(arguments(call)?);
        matches(&text, &regex).next().unwrap_or(Ok(ValueBuf::null()))
    }),
    Operator::new("$regexFindAll", Named(NAMES), |call| match arguments(call)? {
        Some((text, regex)) => collect(matches(&text, &regex)),
        None => Ok(Value::EMPTY_ARRAY.into()),
    }),
];

const NAMES: Names = Names::new(&[("input", 31022), ("regex", 31023), ("options", OPTIONAL)], 51103, 31024);

/// Compiles the pattern once, when it is written out as it nearly always is.
pub(super) fn precompile(operator: &Operator, arguments: &mut [Expression]) -> Result<()> {
    if OPERATORS.iter().any(|own| own.name == operator.name)
        && let [_, Expression::Constant(pattern), Expression::Constant(options)] = &*arguments
        && let Some(regex) = compile(pattern.view(), options.view())?
    {
        arguments[1] = Expression::Pattern(pattern.clone(), Box::new(regex));
    }
    Ok(())
}

fn compile(pattern: Value, options: Value) -> Result<Option<Regex>> {
    let written = pattern.regex().or(pattern.str().map(|pattern| (pattern, "")));
    ensure!(written.is_some() || pattern.is_nullish(), 51105, "'regex' must be of type string or regex");
    ensure!(options.str().is_some() || options.is_nullish(), 51106, "'options' must be of type string");
    let Some((pattern, own_options)) = written else { return Ok(None) };
    ensure!(own_options.is_empty() || options.is_nullish(), 51107, "found regex options in both 'regex' and 'options'");
    ensure!(!pattern.contains('\0'), 51109, "regular expression cannot contain an embedded null byte");
    Regex::new(pattern, options.str().unwrap_or(own_options)).map(Some).map_err(|error| match error.code.0 {
        51091 => error!(51111, "{}", error.message),
        _ => error,
    })
}

fn arguments<'a>(call: &Call<'a>) -> Result<Option<(String, Cow<'a, Regex>)>> {
    let text = call.non_null(0)?.map(|text| call.str(&text, 51104).map(str::to_owned)).transpose()?;
    let regex = match &call.arguments[1] {
        Expression::Pattern(_, regex) => Some(Cow::Borrowed(&**regex)),
        _ => compile(call.get(1)?.view(), call.get(2)?.view())?.map(Cow::Owned),
    };
    Ok(text.zip(regex))
}

fn matches<'a>(text: &'a str, regex: &'a Regex) -> impl Iterator<Item = Result<ValueBuf>> + 'a {
    let (mut searcher, mut next) = (regex.searcher(text), Some(0));
    // Counting on from the last match keeps a long text linear.
    let (mut counted_bytes, mut characters) = (0, 0);
    std::iter::from_fn(move || {
        let captures = match searcher.captures(next.take()?) {
            Ok(captures) => captures?,
            Err(error) => return Some(Err(error)),
        };
        let whole = captures[0].clone()?;
        let end = if whole.is_empty() { text.ceil_char_boundary(whole.end + 1) } else { whole.end };
        next = (end < text.len()).then_some(end);
        characters += text.get(counted_bytes..whole.start)?.chars().count();
        counted_bytes = whole.start;
        let groups =
            captures.into_iter().skip(1).map(|group| Ok(group.map_or_else(ValueBuf::null, |group| text[group].into())));
        Some(collect(groups).map(|groups| {
            let (matched, index) = (ValueBuf::from(&text[whole]), ValueBuf::count(characters));
            ValueBuf::document([("match", matched.view()), ("idx", index.view()), ("captures", groups.view())])
        }))
    })
}
