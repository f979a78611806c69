//! The update operators: how each is written, and what it does to one field.

use bson::RawBsonRef;

use super::{
    arrays::{self, Pull, Push},
    splice::Target,
};
use crate::{
    Result, path,
    validate::check_depth,
    value::{Kind, Number, Pair, Value, ValueBuf},
    work,
};

#[derive(Clone, Debug)]
pub(super) enum Operation {
    Set(ValueBuf),
    SetOnInsert(ValueBuf),
    Unset,
    Increment(Number),
    Multiply(Number),
    Min(ValueBuf),
    Max(ValueBuf),
    CurrentDate,
    CurrentTimestamp,
    Bits(Vec<(Bitwise, Number)>),
    /// The two ends of a `$rename`. The target becomes a `Set` once the document is known.
    RenameTo(Box<str>),
    RenameFrom(Box<str>),
    Push(Push),
    /// An array of the values.
    AddToSet(ValueBuf),
    PopFirst,
    PopLast,
    Pull(Box<Pull>),
}

type Bitwise = fn(i64, i64) -> i64;

pub(super) fn parser(operator: &str) -> Result<fn(Value) -> Result<Operation>> {
    Ok(match operator {
        "$set" => |value| Ok(Operation::Set(value.into())),
        "$setOnInsert" => |value| Ok(Operation::SetOnInsert(value.into())),
        "$unset" => |_| Ok(Operation::Unset),
        "$inc" => |value| number("increment", value).map(Operation::Increment),
        "$mul" => |value| number("multiply", value).map(Operation::Multiply),
        "$min" => |value| Ok(Operation::Min(value.into())),
        "$max" => |value| Ok(Operation::Max(value.into())),
        "$currentDate" => current_date,
        "$bit" => bits,
        "$rename" => |target| match target.str().filter(|target| !target.contains('\0')) {
            Some(target) => Ok(Operation::RenameTo(target.into())),
            None => bail!(BadValue, "The 'to' field for $rename must be a string with no null byte: {target}"),
        },
        "$push" => |value| Push::parse(value).map(Operation::Push),
        "$addToSet" => |value| arrays::parse_add_to_set(value).map(Operation::AddToSet),
        "$pop" => |end| match end.integer() {
            Some(-1) => Ok(Operation::PopFirst),
            Some(1) => Ok(Operation::PopLast),
            _ => bail!(FailedToParse, "$pop expects 1 or -1, found: {end}"),
        },
        "$pull" => |condition| Ok(Operation::Pull(Box::new(Pull::parse(condition)?))),
        "$pullAll" => |values| {
            ensure!(values.is_array(), BadValue, "$pullAll requires an array argument but was given a {}", values.kind);
            let mut values = values.items().map(ValueBuf::from).collect();
            ValueBuf::sort_distinct(&mut values);
            Ok(Operation::Pull(Box::new(Pull::AnyOf(values))))
        },
        _ => bail!(FailedToParse, "Unknown modifier: {operator}. Expected a valid update modifier or a pipeline"),
    })
}

impl Operation {
    /// Whether it gives a value to a field that has none.
    pub(super) fn creates(&self) -> bool {
        !matches!(self, Self::Unset | Self::RenameTo(_) | Self::PopFirst | Self::PopLast | Self::Pull(_))
    }

    pub(super) fn apply(&self, old: Value, mut target: Target) -> Result<()> {
        match self {
            Self::Set(new) | Self::SetOnInsert(new) => target.set(new.view()),
            Self::Unset | Self::RenameTo(_) => target.set(if target.in_array { Value::NULL } else { Value::MISSING }),
            Self::RenameFrom(_) => unreachable!("a rename's target is resolved before it is applied"),
            Self::Increment(by) if old.is_missing() => target.set(ValueBuf::from(*by).view()),
            Self::Increment(by) => arithmetic("$inc", old, |old| old.checked_add(*by), target),
            Self::Multiply(by) => arithmetic("$mul", old, |old| old.checked_mul(*by), target),
            Self::Min(new) => {
                target.set(if old.is_missing() || new.view().compare(old).is_lt() { new.view() } else { old })
            }
            Self::Max(new) => {
                target.set(if old.is_missing() || new.view().compare(old).is_gt() { new.view() } else { old })
            }
            Self::CurrentDate => target.set(ValueBuf::date(target.context.now.timestamp_millis()).view()),
            Self::CurrentTimestamp => {
                target.set(ValueBuf::from(RawBsonRef::Timestamp(target.context.timestamp)).view())
            }
            Self::Bits(steps) => apply_bits(steps, old, target),
            Self::Push(push) => push.apply(old, target),
            Self::AddToSet(values) => arrays::add_to_set(values.view(), old, target),
            Self::PopFirst | Self::PopLast => {
                ensure!(
                    old.is_array(),
                    TypeMismatch,
                    "Path '{}' contains an element of non-array type '{}'",
                    target.path,
                    old.kind
                );
                let skip = usize::from(matches!(self, Self::PopFirst));
                target.set_items(old.items().skip(skip).take(old.len().saturating_sub(1)));
                Ok(())
            }
            Self::Pull(pull) => pull.apply(old, target),
        }
    }
}

impl Target<'_> {
    fn set(&mut self, value: Value) -> Result<()> {
        if value.may_nest() {
            check_depth(value, path::depth(self.path))?;
        }
        self.out.field(self.name, value);
        Ok(())
    }
}

fn number(verb: &str, value: Value) -> Result<Number> {
    value.number().ok_or_else(|| error!(TypeMismatch, "Cannot {verb} with non-numeric argument: {value}"))
}

fn arithmetic(
    operator: &str,
    old: Value,
    operation: impl Fn(Number) -> Option<Number>,
    mut target: Target,
) -> Result<()> {
    let Some(number) = old.present().map_or(Some(Number::Int(0)), Value::number) else {
        bail!(
            TypeMismatch,
            "Cannot apply {operator} to a value of non-numeric type. The field '{}' is of non-numeric type {}",
            target.path,
            old.kind
        )
    };
    let new = operation(number)
        .ok_or_else(|| error!(BadValue, "Failed to apply {operator} operations to current value ({old})"))?;
    let new = ValueBuf::from(new);
    // An equal decimal with more digits is no change.
    target.set(if new.kind() == old.kind && new.view().equals(old) { old } else { new.view() })
}

fn current_date(kind: Value) -> Result<Operation> {
    match kind.get("$type").str().filter(|_| kind.len() == 1) {
        None if kind.kind == Kind::Bool => Ok(Operation::CurrentDate),
        Some("date") => Ok(Operation::CurrentDate),
        Some("timestamp") => Ok(Operation::CurrentTimestamp),
        _ => bail!(BadValue, "$currentDate takes a boolean or {{$type: 'timestamp'/'date'}}, not {kind}"),
    }
}

fn bits(steps: Value) -> Result<Operation> {
    ensure!(
        steps.is_document() && !steps.is_empty(),
        BadValue,
        "The $bit modifier takes {{and/or/xor: <integer>}}, not {steps}"
    );
    let step = |(name, operand): (&str, Value)| {
        let operation: Bitwise = match name {
            "and" => |a, b| a & b,
            "or" => |a, b| a | b,
            "xor" => |a, b| a ^ b,
            _ => bail!(BadValue, "The $bit modifier only supports 'and', 'or', and 'xor', not '{name}'"),
        };
        let number = operand.number().filter(|number| number.integral().is_some());
        Ok((
            operation,
            number.ok_or_else(|| {
                error!(BadValue, "The $bit modifier field must be an Integer(32/64 bit), not {}", operand.kind)
            })?,
        ))
    };
    steps.fields().map(step).collect::<Result<_>>().map(Operation::Bits)
}

fn apply_bits(steps: &[(Bitwise, Number)], old: Value, mut target: Target) -> Result<()> {
    work::charge(8 * steps.len());
    let step = |number: Number, (operation, operand): &(Bitwise, Number)| match number.widen(*operand) {
        Pair::Ints(a, b) => Some(Number::narrowest(operation(a, b))),
        Pair::Longs(a, b) => Some(Number::Long(operation(a, b))),
        _ => None,
    };
    let new =
        old.present().map_or(Some(Number::Int(0)), Value::number).and_then(|old| steps.iter().try_fold(old, step));
    let new =
        new.ok_or_else(|| error!(BadValue, "Cannot apply $bit to a value of non-integral type at '{}'", target.path))?;
    target.set(ValueBuf::from(new).view())
}
