//! The list of stages, and the simplest of them. A new stage is a `Stage` and a line in `parse`.

use std::ops::ControlFlow;

use bson::rawdoc;

use super::{
    CONTINUE, Flow, Next, Reads, Reshape, STAGES_MAX, Stage, facet::Facet, group::Group, sort::Sorter, unwind::Unwind,
};
use crate::{
    Error, Result,
    filter::{Condition, Parser},
    value::{Value, ValueBuf},
};

/// A stage as written: its name and its operand.
pub(super) type Spec<'a> = (&'a str, Value<'a>);

pub(super) fn split(stages: Value<'_>) -> Result<Vec<Spec<'_>>> {
    ensure!(stages.len() <= STAGES_MAX, FailedToParse, "Pipeline length must be no longer than {STAGES_MAX} stages");
    stages.items().map(spec).collect()
}

fn spec(stage: Value<'_>) -> Result<Spec<'_>> {
    ensure!(stage.is_document(), TypeMismatch, "Each element of the 'pipeline' array must be an object");
    let only = stage.fields().next().filter(|_| stage.len() == 1);
    only.ok_or_else(|| error!(40323, "A pipeline stage specification object must contain exactly one field."))
}

/// The leading stages that a `Source` can run give one `Stage` each.
pub(super) fn parse(specs: &[Spec]) -> Result<Vec<Box<dyn Stage>>> {
    let mut stages = Vec::<Box<dyn Stage>>::new();
    for (index, &(name, operand)) in specs.iter().enumerate() {
        let wanted = || wanted(&specs[index + 1..]);
        let stage: Box<dyn Stage> = match name {
            "$match" => {
                ensure!(operand.is_document(), 15959, "the match filter must be an expression in an object");
                Box::new(Match(Parser::TOP_LEVEL.filter(operand)?))
            }
            "$skip" => Box::new(Skip(skip(operand)?)),
            "$limit" => Box::new(Limit(limit(operand)?)),
            "$count" => Box::new(Count::parse(operand)?),
            "$sort" => Box::new(Sorter::parse(operand, wanted())?),
            "$sample" => Box::new(Sorter::parse_sample(operand)?),
            "$unwind" => Box::new(Unwind::parse(operand)?),
            "$group" => Box::new(Group::parse(operand)?),
            "$bucket" => Box::new(Group::parse_bucket(operand)?),
            "$sortByCount" => {
                stages.push(Box::new(Group::parse_count_by(operand)?));
                Box::new(Sorter::parse((&rawdoc! { "count": -1 }).into(), wanted())?)
            }
            "$facet" => Box::new(Facet::parse(operand)?),
            _ => Box::new(Reshape::parse(name, operand)?.ok_or_else(|| unknown(name))?),
        };
        stages.push(stage);
    }
    Ok(stages)
}

fn unknown(name: &str) -> Error {
    const UNSUPPORTED: &str = "$bucketAuto $changeStream $collStats $currentOp $densify $documents $fill $geoNear \
        $graphLookup $indexStats $listLocalSessions $listSessions $lookup $merge $out $planCacheStats $redact $search \
        $searchMeta $setWindowFields $unionWith $vectorSearch";
    if UNSUPPORTED.split(' ').any(|known| known == name) {
        return Error::unsupported(format_args!("the {name} stage"));
    }
    error!(40324, "Unrecognized pipeline stage name: '{name}'")
}

/// How many documents these stages can use, if they start with a limit.
fn wanted(specs: &[Spec]) -> Option<u64> {
    match specs.split_first()? {
        (&("$limit", count), _) => limit(count).ok(),
        (&("$skip", count), rest) => skip(count).ok()?.checked_add(wanted(rest)?),
        _ => None,
    }
}

pub(super) fn skip(count: Value) -> Result<u64> {
    let skip = count.integer().and_then(|count| count.try_into().ok());
    skip.ok_or_else(|| error!(5107200, "invalid argument to $skip stage: expected a non-negative integer, not {count}"))
}

pub(super) fn limit(count: Value) -> Result<u64> {
    match count.integer().map(u64::try_from) {
        Some(Ok(0)) => bail!(15958, "the limit must be positive"),
        Some(Ok(limit)) => Ok(limit),
        _ => bail!(5107201, "invalid argument to $limit stage: expected a positive integer, not {count}"),
    }
}

struct Match(Condition);

impl Stage for Match {
    fn push(&mut self, document: Value, next: &mut Next) -> Flow {
        if self.0.holds(&next.scope(document))? { next.push(document) } else { CONTINUE }
    }

    fn reads<'a>(&'a self, visit: &mut dyn FnMut(&'a str)) -> Reads {
        Reads::AtLeast.if_known(self.0.paths(visit))
    }
}

struct Skip(u64);

impl Stage for Skip {
    fn push(&mut self, document: Value, next: &mut Next) -> Flow {
        let Some(remaining) = self.0.checked_sub(1) else { return next.push(document) };
        self.0 = remaining;
        CONTINUE
    }

    fn reads<'a>(&'a self, _: &mut dyn FnMut(&'a str)) -> Reads {
        Reads::AtLeast
    }
}

struct Limit(u64);

impl Stage for Limit {
    fn push(&mut self, document: Value, next: &mut Next) -> Flow {
        if self.0 > 0 {
            self.0 = if next.push(document)?.is_break() { 0 } else { self.0 - 1 };
        }
        if self.0 > 0 { CONTINUE } else { Ok(ControlFlow::Break(())) }
    }

    fn reads<'a>(&'a self, _: &mut dyn FnMut(&'a str)) -> Reads {
        Reads::AtLeast
    }
}

struct Count {
    name: String,
    count: usize,
}

impl Count {
    fn parse(name: Value) -> Result<Self> {
        let name = name.str().ok_or_else(|| error!(40156, "the count field must be a non-empty string"))?;
        ensure!(!name.is_empty(), 40157, "the count field must be a non-empty string");
        ensure!(!name.starts_with('$'), 40158, "the count field cannot be a $-prefixed path");
        ensure!(!name.contains('\0'), 40159, "the count field cannot contain a null byte");
        ensure!(!name.contains('.'), 40160, "the count field cannot contain '.'");
        ensure!(name != "_id", 15948, "the count field cannot be _id");
        Ok(Self { name: name.to_owned(), count: 0 })
    }
}

impl Stage for Count {
    fn push(&mut self, _: Value, _: &mut Next) -> Flow {
        self.count += 1;
        CONTINUE
    }

    fn finish(&mut self, next: &mut Next) -> Result<()> {
        match std::mem::take(&mut self.count) {
            0 => Ok(()),
            count => next.push(ValueBuf::document([(&*self.name, ValueBuf::count(count).view())]).view()).map(drop),
        }
    }

    fn reads<'a>(&'a self, _: &mut dyn FnMut(&'a str)) -> Reads {
        Reads::Only
    }
}
