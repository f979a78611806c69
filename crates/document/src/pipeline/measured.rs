//! Pipelines that begin with `$geoNear` or a text search, rewritten as ordinary stages: see `metadata`.

use super::stages::{Spec, split};
use crate::{
    Filter, Projection, Result,
    expression::{Expression, after_dollars},
    filter::{Condition, Special, check_written, may_be_special},
    geo::Near,
    metadata::{Measure, Rewriter, map_fields, names_metadata},
    path,
    projection::Dialect,
    value::{Value, ValueBuf},
};

/// Each is a document of one field.
type Stages = Vec<ValueBuf>;

/// Nothing if these stages can be parsed as they are. Their results are to have the measures that are `kept`, and no others.
/// In a trial, a join's variables have no values yet.
pub(super) fn rewrite(specs: &[Spec], kept: &[Measure], is_trial: bool) -> Result<Option<Stages>> {
    if let [("$match", filter), ..] = specs {
        check_written(*filter)?;
    }
    let (filter, outputs) = match specs.first().filter(|first| may_need_index(first)) {
        Some(&("$geoNear", operand)) => geo_near(operand, is_trial)?,
        Some(&(_, filter)) => (filter.into(), Vec::new()),
        None => return rewrite_unmeasured(specs, kept),
    };
    let (mut rewriter, mut rest) = (Rewriter::of(crate::trusted(filter.view().bytes))?, specs[1..].to_vec());
    let order = (specs[0].0 == "$geoNear").then(|| rewriter.nearest_first());
    if let Some(order) = &order {
        // After any limit, so that the groups are told of it.
        let place = window(&rest);
        rest.splice(place..place, outputs.iter().map(|outputs| ("$set", outputs.view())));
        rest.insert(0, ("$sort", order.view()));
    }
    let readers = usize::from(order.is_some());
    // The first pass finds which measures the earlier stages must carry.
    carry(&mut rewriter, &rest, readers, kept)?;
    if rewriter.used().is_empty() {
        return Ok(None);
    }
    let mut stages = carry(&mut rewriter, &rest, readers, kept)?;
    stages.insert(0, ValueBuf::document([("$match", rewriter.measuring(filter.view())?.view())]));
    Ok(Some(stages))
}

/// As `rewrite`, for stages whose input has no measures. A union among them may bring some.
pub(super) fn rewrite_unmeasured(specs: &[Spec], kept: &[Measure]) -> Result<Option<Stages>> {
    let may_gain = !kept.is_empty() && specs.iter().any(|(name, _)| *name == "$unionWith");
    may_gain.then(|| carry(&mut Rewriter::default(), specs, 0, kept)).transpose()
}

/// What `rewrite` made, or else what it was given.
pub(super) fn or_written<'a>(rewritten: &'a Option<Stages>, written: &[Spec<'a>]) -> Vec<Spec<'a>> {
    rewritten
        .as_ref()
        .map_or_else(|| written.to_vec(), |it| it.iter().flat_map(|stage| stage.view().fields()).collect())
}

/// Of a first stage. It errs towards yes.
fn may_need_index(&(name, operand): &Spec) -> bool {
    name == "$geoNear" || name == "$match" && operand.is_document() && may_be_special(operand.bytes)
}

/// Whether these can be run only on their collection.
pub(super) fn needs_index(specs: &[Spec]) -> bool {
    specs.first().filter(|first| may_need_index(first)).is_some_and(|&(name, operand)| {
        name == "$geoNear" || Filter::parse(crate::trusted(operand.bytes)).is_ok_and(|filter| filter.needs_index())
    })
}

/// For the filter of a `$match` that has so many stages before it.
pub(super) fn check_place(condition: &Condition, place: usize) -> Result<()> {
    let has_near = condition.has_special(|it| matches!(it, Special::Near(near) if !near.is_of_stage));
    ensure!(!has_near, 5626500, "$near and $nearSphere are not allowed in a $match: use the $geoNear stage");
    let is_misplaced = place > 0 && condition.has_special(|_| true);
    ensure!(!is_misplaced, 17313, "$match with $text is only allowed as the first pipeline stage");
    Ok(())
}

/// Its filter, and the `$set`s that give its fields.
fn geo_near(operand: Value, is_trial: bool) -> Result<(ValueBuf, Vec<ValueBuf>)> {
    const SETTINGS: [&str; 5] = ["near", "key", "spherical", "minDistance", "maxDistance"];
    ensure!(operand.is_document(), 10065, "$geoNear must be an object");
    let settings = ValueBuf::document(operand.fields().filter(|(name, _)| SETTINGS.contains(name)));
    let settings = map_fields(settings.view(), |name, value| evaluated(name, value, is_trial))?;
    let multiplier = Near::number_in(operand, "distanceMultiplier")?.map(ValueBuf::from);
    let (mut clauses, mut outputs) = (vec![("$geoNear", settings.view())], Vec::new());
    for (name, value) in operand.fields().filter(|(name, _)| !SETTINGS.contains(name)) {
        match name {
            "query" => {
                ensure!(value.is_document(), TypeMismatch, "$geoNear's 'query' must be an object");
                check_written(value)?;
                clauses.extend(value.fields());
            }
            "distanceField" | "includeLocs" => {
                let path = value.str().ok_or_else(|| error!(TypeMismatch, "$geoNear's '{name}' must be a string"))?;
                let measure = if name == "distanceField" { Measure::Distance } else { Measure::Place };
                path::check(path)?;
                let mut value = ValueBuf::document([("$meta", ValueBuf::from(measure.name()).view())]);
                if let (Measure::Distance, Some(multiplier)) = (measure, &multiplier) {
                    value = call("$multiply", [value.view(), multiplier.view()]);
                }
                outputs.extend(setting(path, value.view()));
            }
            "limit" | "num" => {
                bail!(50858, "$geoNear no longer supports the '{name}' parameter. Use a $limit stage instead.")
            }
            "uniqueDocs" | "distanceMultiplier" => {}
            _ => bail!(BadValue, "Unknown argument to $geoNear: {name}"),
        }
    }
    Ok((ValueBuf::document(clauses), outputs))
}

/// The `$set`s that put one value at the path. A single one would pass through arrays, so those are replaced first.
fn setting(path: &str, value: Value) -> Vec<ValueBuf> {
    let replacing_array = |(dot, _)| {
        let parent = ValueBuf::from(format!("${}", &path[..dot]));
        let replaced = call("$cond", [call("$isArray", [parent.view()]).view(), Value::EMPTY_DOCUMENT, parent.view()]);
        ValueBuf::document([(&path[..dot], replaced.view())])
    };
    path.match_indices('.').map(replacing_array).chain([ValueBuf::document([(path, value)])]).collect()
}

fn call<const N: usize>(operator: &str, arguments: [Value; N]) -> ValueBuf {
    ValueBuf::document([(operator, ValueBuf::array(arguments).view())])
}

/// The point and the distances may be expressions, if those need no document.
fn evaluated(setting: &str, value: Value, is_trial: bool) -> Result<ValueBuf> {
    let is_computed = (value.is_container() || value.str().is_some()) && after_dollars(value.bytes).next().is_some();
    if !is_computed || !["near", "minDistance", "maxDistance"].contains(&setting) {
        return Ok(value.into());
    }
    let zero = ValueBuf::from(0);
    match (Expression::parse(value)?.constant()?, setting) {
        (Some(constant), _) => Ok(constant),
        (None, "near") if is_trial => Ok(ValueBuf::array([zero.view(), zero.view()])),
        (None, _) if is_trial => Ok(zero),
        (None, "near") => bail!(5860402, "$geoNear requires a constant near argument"),
        (None, _) => bail!(7555701, "$geoNear requires {setting} to evaluate to a constant number"),
    }
}

/// Keeps the measures as far as the last stage that reads one, and then removes them. The first `readers` are known to.
fn carry(rewriter: &mut Rewriter, specs: &[Spec], readers: usize, kept: &[Measure]) -> Result<Stages> {
    kept.iter().for_each(|&measure| rewriter.note(measure));
    let last = specs.iter().rposition(|(_, operand)| !kept.is_empty() || names_metadata(operand.bytes));
    let readers = last.map_or(readers, |last| readers.max(last + 1));
    let (carrying, others) = specs.split_at(readers + window(&specs[readers..]));
    let mut stages = Stages::new();
    for &(name, operand) in carrying {
        stages.push(ValueBuf::document([(name, stage(rewriter, name, operand)?.view())]));
    }
    let no = ValueBuf::from(false);
    let spent = rewriter.used().iter().filter(|measure| !kept.contains(measure));
    let spent = ValueBuf::document(spent.map(|measure| (measure.field(), no.view())));
    stages.extend((!spent.view().is_empty()).then(|| ValueBuf::document([("$project", spent.view())])));
    stages.extend(others.iter().map(|&spec| ValueBuf::document([spec])));
    Ok(stages)
}

/// A union's documents keep the measures of their own search. Its pipeline is told so by last stages that are named for them,
/// since only whoever parses that knows whether its collection is a view.
fn asking_to_keep(union: Value, measures: &[Measure]) -> ValueBuf {
    let union = if union.str().is_some() { ValueBuf::document([("coll", union)]) } else { union.into() };
    let own = union.view().get("pipeline");
    if !union.view().is_document() || !own.is_missing() && !own.is_array() {
        return union;
    }
    let requests = Vec::from_iter(measures.iter().map(|it| ValueBuf::document([(it.field(), Value::NULL)])));
    let stages = ValueBuf::array(own.items().chain(requests.iter().map(ValueBuf::view)));
    Value::from(&path::with(union.view(), "pipeline", stages.view())).into()
}

/// Undoes `asking_to_keep`.
pub(super) fn split_kept<'s, 'a>(specs: &'s [Spec<'a>]) -> (&'s [Spec<'a>], Vec<Measure>) {
    let kept = Vec::from_iter(specs.iter().rev().map_while(|(name, _)| Measure::of_field(name)));
    (&specs[..specs.len() - kept.len()], kept)
}

fn window(specs: &[Spec]) -> usize {
    specs.iter().take_while(|(name, _)| matches!(*name, "$skip" | "$limit")).count()
}

fn stage(rewriter: &mut Rewriter, name: &str, operand: Value) -> Result<ValueBuf> {
    match name {
        "$sort" => rewriter.sort(operand),
        "$match" => rewriter.filter(operand),
        "$project" if operand.is_document() => {
            let projection = rewriter.expression(operand)?;
            let keeps_others = Projection::parse_as(projection.view(), Dialect::Project)?.keeps_others();
            Ok(if keeps_others { projection } else { rewriter.flagging(projection.view(), true) })
        }
        "$replaceWith" => root(rewriter, operand),
        "$replaceRoot" => map_fields(operand, |_, new| root(rewriter, new)),
        "$facet" => map_fields(operand, |_, facet| {
            if !facet.is_array() || facet.is_empty() {
                return Ok(facet.into());
            }
            let stages = carry(rewriter, &split(facet)?, 0, &[])?;

            Ok(ValueBuf::array(stages.iter().map(ValueBuf::view)))
        }),
        // The rest is about the other collection's documents.
        "$lookup" | "$graphLookup" => map_fields(operand, |name, part| match name {
            "let" | "startWith" => rewriter.expression(part),
            _ => Ok(part.into()),
        }),
        "$unionWith" => Ok(asking_to_keep(operand, rewriter.used())),
        "$setWindowFields" | "$fill" => rewriter.sorted_operand(operand),
        _ => rewriter.expression(operand),
    }
}

/// An expression for a whole new document, which takes the old one's measures.
fn root(rewriter: &mut Rewriter, new: Value) -> Result<ValueBuf> {
    let new = rewriter.expression(new)?;
    Ok(rewriter.used().iter().fold(new, |new, measure| {
        let (field, value) = (ValueBuf::from(measure.field()), measure.reference());
        let operand = ValueBuf::document([("field", field.view()), ("input", new.view()), ("value", value.view())]);
        ValueBuf::document([("$setField", operand.view())])
    }))
}
