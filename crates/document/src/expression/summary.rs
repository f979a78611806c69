//! `$group`'s accumulators, applied to their arguments or to the items of an array.

use super::{
    Call, Expression,
    Form::{Any, Custom, Named},
    Names, Operator,
    parse::Parser,
};
use crate::{
    Result,
    accumulator::Accumulator,
    percentile::{Fractions, observation},
    value::{Value, ValueBuf},
};

pub(super) const OPERATORS: &[Operator] = &[
    Operator::new("$sum", Any, summarize),
    Operator::new("$avg", Any, summarize),
    Operator::new("$min", Any, summarize),
    Operator::new("$max", Any, summarize),
    Operator::new("$stdDevPop", Any, summarize),
    Operator::new("$stdDevSamp", Any, summarize),
    Operator::new("$mergeObjects", Any, summarize),
    Operator::new(
        "$median",
        Custom(|parser, operand| parse_percentiles(parser, "$median", operand, 7436201)),
        percentiles,
    ),
    Operator::new(
        "$percentile",
        Custom(|parser, it| parse_percentiles(parser, "$percentile", it, 7436200)),
        percentiles,
    ),
    Operator::new("$firstN", Named(Names::new(SOME, 5787801, 5787901)), |call| take(call, |_| {})),
    Operator::new("$lastN", Named(Names::new(SOME, 5787801, 5787901)), |call| {
        let (count, array) = count_and_array(call)?;
        Ok(ValueBuf::array(array.view().items().skip(array.view().len().saturating_sub(count))))
    }),
    Operator::new("$minN", Named(Names::new(SOME, 5787900, 5787901)), |call| take(call, ascending)),
    Operator::new("$maxN", Named(Names::new(SOME, 5787900, 5787901)), |call| {
        take(call, |items| {
            ascending(items);
            items.reverse();
        })
    }),
];

const SOME: &[(&str, i32)] = &[("n", 5787906), ("input", 5787907)];

fn summarize(call: &Call) -> Result<ValueBuf> {
    let mut accumulator = Accumulator::named(call.name).expect("each of these operators names an accumulator");
    let values = call.first(call.arguments.len())?;
    match &values[..] {
        [only] => only.view().items_or_self().try_for_each(|item| accumulator.add(item).map(drop))?,
        several => several.iter().try_for_each(|value| accumulator.add(value.view()).map(drop))?,
    }
    Ok(accumulator.finish())
}

/// The input, and the fractions unless it is the median.
fn parse_percentiles(parser: &mut Parser, name: &str, operand: Value, not_document: i32) -> Result<Vec<Expression>> {
    let (fractions, input) = Fractions::parse(name, operand, not_document)?;
    Ok([parser.expression(input)?].into_iter().chain(fractions.to_list().map(Expression::Constant)).collect())
}

fn percentiles(call: &Call) -> Result<ValueBuf> {
    let fractions = call.optional(1)?.map_or(Ok(Fractions::Median), |list| Fractions::of(list.view()))?;
    let input = call.operand(0)?;
    // As in MongoDB, NaN by itself is its own percentile.
    let items = || input.view().items_or_self().filter_map(observation).collect();
    Ok(fractions.answer_exactly(input.view().number().map_or_else(items, |only| vec![only.to_double()])))
}

/// The `n` of `$firstN` and its kin.
pub(crate) fn positive_count(count: Value) -> Result<usize> {
    let number =
        count.number().ok_or_else(|| error!(5787902, "Value for 'n' must be of integral type, but found {count}"))?;
    ensure!(
        number.is_decimal() || number.truncated().is_some(),
        31109,
        "Can't coerce out of range value {count} to long"
    );
    let count =
        count.integer().ok_or_else(|| error!(5787903, "Value for 'n' must be of integral type, but found {count}"))?;
    usize::try_from(count)
        .ok()
        .filter(|count| *count > 0)
        .ok_or_else(|| error!(5787908, "'n' must be greater than 0, found {count}"))
}

fn count_and_array(call: &Call) -> Result<(usize, ValueBuf)> {
    let (count, array) = (positive_count(call.get(0)?.view())?, call.get(1)?);
    ensure!(array.view().is_array(), 5788200, "Input must be an array");
    Ok((count, array))
}

fn take(call: &Call, arrange: fn(&mut Vec<Value>)) -> Result<ValueBuf> {
    let (count, array) = count_and_array(call)?;
    let mut items = array.view().items().collect();
    arrange(&mut items);
    Ok(ValueBuf::array(items.into_iter().take(count)))
}

fn ascending(items: &mut Vec<Value>) {
    items.retain(|item| !item.is_nullish());
    crate::collation::sort_list(items, |it| *it);
}
