//! The list of stages, and the simplest of them. A new stage is a `Stage` and a line in `parse`.

use bson::{RawDocumentBuf, rawdoc};

use super::{
    Context, Pipeline, Reshape,
    bucket_auto::BucketAuto,
    chain::{Locality, Reads, Stage, Step},
    densify::Densify,
    facet::Facet,
    fill,
    graph::GraphLookup,
    group::Group,
    holes::{self, Past, Touched, visible},
    lookup::Lookup,
    redact::Redact,
    reshape::Reshaping,
    sort::Sorting,
    union::Union,
    unwind::Unwind,
    window::Windows,
};
use crate::{
    Error, Result,
    expression::{Expression, Scope, check_distinct_names},
    filter::{Condition, Parser},
    value::{Value, ValueBuf, Writer},
    work,
};

/// A stage as written: its name and its operand.
pub(super) type Spec<'a> = (&'a str, Value<'a>);

pub(super) fn split(stages: Value<'_>) -> Result<Vec<Spec<'_>>> {
    Pipeline::check_length(stages.len())?;
    stages.items().map(spec).collect()
}

fn spec(stage: Value<'_>) -> Result<Spec<'_>> {
    ensure!(stage.is_document(), TypeMismatch, "Each element of the 'pipeline' array must be an object");
    let only = stage.fields().next().filter(|_| stage.len() == 1);
    let (name, operand) =
        only.ok_or_else(|| error!(40323, "A pipeline stage specification object must contain exactly one field."))?;
    // A filter heeds every repeat, and projections and expressions have errors of their own.
    let takes_names =
        !matches!(name, "$match" | "$project" | "$addFields" | "$set" | "$replaceWith" | "$sortByCount" | "$redact");
    if takes_names && operand.is_document() {
        let ids = operand.fields().filter(|(field, _)| name == "$group" && *field == "_id");
        ensure!(ids.count() <= 1, 15948, "a group's _id may only be specified once");
        check_distinct_names(name, operand).map_err(|error| match name {
            "$sort" => error!(7472500, "$sort key must not contain duplicate keys"),
            _ => error,
        })?;
    }
    Ok((name, operand))
}

/// Up to the first that groups or sorts, each gives one `Stage`, which a `Source` relies on.
pub(super) fn parse(specs: &[Spec], context: &Context) -> Result<Vec<Box<dyn Stage>>> {
    work::bounded(|| parse_each(specs, context, Past::default()).map(holes::keep))
}

/// With no regard to the holes that one leaves for another.
pub(super) fn parse_each(specs: &[Spec], context: &Context, mut past: Past) -> Result<Vec<Box<dyn Stage>>> {
    work::bounded(|| {
        let mut stages = Vec::<Box<dyn Stage>>::new();
        let searching =
            specs.iter().take_while(|(name, _)| matches!(*name, "$match" | "$sort" | "$skip" | "$limit")).count();
        for (index, &(name, operand)) in specs.iter().enumerate() {
            work::charge(4 * work::ENTRY_WORK);
            let wanted = || wanted(&specs[index + 1..]);
            let stage: Box<dyn Stage> = match name {
                "$match" => {
                    ensure!(operand.is_document(), 15959, "the match filter must be an expression in an object");
                    let mut condition = Parser::TOP_LEVEL.filter(operand)?;
                    condition.overlook_measures();
                    super::measured::check_place(&condition, index)?;
                    Box::new(Match { condition, has_holes: false })
                }
                "$collStats" | "$indexStats" if index == 0 && context.depth > 0 => {
                    return Err(Error::unsupported(format_args!("{name} in a join or a union")));
                }
                "$skip" => Box::new(Skip(skip(operand)?)),
                "$limit" => Box::new(Limit(limit(operand)?)),
                "$count" => Box::new(Count::parse(operand)?),
                "$sort" => Box::new(Sorting::parse(operand, wanted(), context)?),
                "$sample" => Box::new(Sorting::parse_sample(operand, context)?),
                "$unwind" => Box::new(Unwind::parse(operand, context)?),
                "$group" => Box::new(Group::parse(operand, context)?),
                "$bucket" => Box::new(Group::parse_bucket(operand, context)?),
                "$sortByCount" => {
                    stages.push(Box::new(Group::parse_count_by(operand, context)?));
                    Box::new(Sorting::parse((&rawdoc! { "count": -1 }).into(), wanted(), context)?)
                }
                "$bucketAuto" => Box::new(BucketAuto::parse(operand, context)?),
                "$setWindowFields" => Box::new(Windows::parse(operand, context)?),
                "$densify" => Box::new(Densify::parse(operand, context)?),
                "$redact" => Box::new(Redact::parse(operand)?),
                "$fill" => {
                    let (windows, values) = fill::rewrite(operand)?;
                    if let Some(windows) = windows {
                        stages.push(Box::new(Windows::parse(windows.view(), context)?));
                    }
                    let set = [("$set", values.as_ref().map_or(Value::EMPTY_DOCUMENT, ValueBuf::view))];
                    parse_each(&set, context, past)?.remove(0)
                }
                "$facet" => Box::new(Facet::parse(operand, context, Past { is_whole: true, ..past })?),
                "$lookup" => Box::new(Lookup::parse(operand, context)?),
                "$graphLookup" => Box::new(GraphLookup::parse(operand, context)?),
                "$unionWith" => Box::new(Union::parse(operand, context)?),
                "$geoNear" => bail!(40603, "$geoNear is only valid as the first stage in a pipeline"),
                "$out" | "$merge" => bail!(40601, "{name} can only be the final stage in the pipeline"),
                "$documents" => bail!(InvalidNamespace, "$documents must come first, in a pipeline with no collection"),
                _ => {
                    let mut reshape = Reshape::parse(name, operand)?.ok_or_else(|| unknown(name))?;
                    if past.is_rewritten {
                        reshape
                            .follow_rewriting(|| holes::surely_whole(&stages[searching..]).filter(|_| !past.is_whole));
                    }
                    past.is_rewritten |= reshape.rewrites();
                    Box::new(Reshaping::from(reshape))
                }
            };
            past.is_rewritten |=
                matches!(name, "$unwind" | "$group" | "$bucket" | "$facet" | "$lookup" | "$graphLookup")
                    || matches!(name, "$bucketAuto" | "$setWindowFields" | "$fill" | "$redact");
            stages.push(stage);
        }
        Ok(stages)
    })
}

/// Refuses these stages within another.
pub(super) fn forbid(specs: &[Spec], names: &[&str], owner: &str, code: i32) -> Result<()> {
    let found = specs.iter().find(|(name, _)| names.contains(name));
    found.map_or(Ok(()), |(name, _)| Err(error!({ code }, "{name} is not allowed to be used within a {owner} stage")))
}

/// What `$documents` lists.
pub(super) fn documents(operand: Value, context: &Context) -> Result<Vec<RawDocumentBuf>> {
    let list = Expression::parse(operand)?;
    if context.is_trial {
        return Ok(Vec::new());
    }
    let list = list.evaluate(&Scope::new(Value::EMPTY_DOCUMENT, None))?;
    ensure!(list.view().is_array(), 5858203, "$documents expects an array, but found {list}");
    let document = |item: Value| item.document().map(ToOwned::to_owned);
    let documents: Option<_> = list.view().items().map(document).collect();
    documents.ok_or_else(|| error!(40228, "each item of $documents must be an object"))
}

fn unknown(name: &str) -> Error {
    const UNSUPPORTED: &str = "$listCatalog $listClusterCatalog \
        $listSampledQueries $listSearchIndexes $listSessions $planCacheStats $querySettings $rankFusion $score \
        $scoreFusion $search $searchMeta $vectorSearch";
    // A router makes these stages' documents itself, if they begin a command's own pipeline.
    if matches!(
        name,
        "$changeStream"
            | "$collStats"
            | "$currentOp"
            | "$indexStats"
            | "$listLocalSessions"
            | "$queryStats"
            | "$shardedDataDistribution"
    ) {
        return error!(40602, "{name} is only valid as the first stage of the outermost pipeline");
    }
    if name == "$changeStreamSplitLargeEvent" {
        return error!(IllegalOperation, "{name} can only be used in a $changeStream pipeline");
    }
    if UNSUPPORTED.split(' ').any(|known| known == name) {
        return Error::unsupported(format_args!("the {name} stage"));
    }
    error!(40324, "Unrecognized pipeline stage name: '{name}'")
}

/// How many documents these stages can use, if they start with a limit.
pub(super) fn wanted(specs: &[Spec]) -> Option<u64> {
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

struct Match {
    condition: Condition,
    has_holes: bool,
}

impl Stage for Match {
    fn push(&mut self, document: RawDocumentBuf) -> Result<Option<RawDocumentBuf>> {
        // In MongoDB too, not even a filter's `$setField` meets a hole.
        let matches = self.condition.matches((&*visible(&document, self.has_holes)).into())?;
        Ok(matches.then_some(document))
    }

    fn holes(&self) -> Option<Touched<'_>> {
        Some(Touched::default())
    }

    fn expect_holes(&mut self) {
        self.has_holes = true;
    }

    fn reads<'a>(&'a self, visit: &mut dyn FnMut(&'a str)) -> Reads {
        Reads::AtLeast.if_known(self.condition.paths(visit))
    }

    fn locality(&self) -> Locality {
        Locality::Filtering
    }
}

struct Skip(u64);

impl Stage for Skip {
    fn push(&mut self, document: RawDocumentBuf) -> Result<Option<RawDocumentBuf>> {
        let Some(remaining) = self.0.checked_sub(1) else { return Ok(Some(document)) };
        self.0 = remaining;
        Ok(None)
    }

    fn holes(&self) -> Option<Touched<'_>> {
        Some(Touched::default())
    }

    fn reads<'a>(&'a self, _: &mut dyn FnMut(&'a str)) -> Reads {
        Reads::AtLeast
    }
}

struct Limit(u64);

impl Stage for Limit {
    fn push(&mut self, document: RawDocumentBuf) -> Result<Option<RawDocumentBuf>> {
        self.0 -= 1;
        Ok(Some(document))
    }

    fn pull(&mut self, ended: bool) -> Result<Step> {
        Ok(Step::idle(ended || self.0 == 0))
    }

    fn holes(&self) -> Option<Touched<'_>> {
        Some(Touched::default())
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
    fn push(&mut self, _: RawDocumentBuf) -> Result<Option<RawDocumentBuf>> {
        self.count += 1;
        Ok(None)
    }

    fn pull(&mut self, ended: bool) -> Result<Step> {
        let total = if ended { self.take_partials()?.pop() } else { None };
        Ok(total.map_or(Step::idle(ended), Step::Document))
    }

    fn reads<'a>(&'a self, _: &mut dyn FnMut(&'a str)) -> Reads {
        Reads::Only
    }

    fn locality(&self) -> Locality {
        Locality::Mergeable
    }

    fn push_count(&mut self, count: usize) -> Result<bool> {
        self.count += count;
        Ok(true)
    }

    fn take_partials(&mut self) -> Result<Vec<RawDocumentBuf>> {
        let mut total = Writer::new();
        total.field(&self.name, ValueBuf::count(self.count).view());
        Ok(Vec::from_iter((std::mem::take(&mut self.count) > 0).then(|| total.finish())))
    }

    fn merge(&mut self, partial: RawDocumentBuf) -> Result<()> {
        self.count += Value::from(&partial).item(0).integer().unwrap_or(0) as usize;
        Ok(())
    }
}
