//! Moving filters, sorts and limits towards the start of a pipeline, where a find can do them with indexes.
//!
//! Invariant: if the stages succeed as they are written, they give the same documents in the same order when rearranged.
//! They may succeed where they would have failed, since fewer documents reach some of them.

use bson::RawDocument;

use super::{Reshape, stages::Spec};
use crate::{
    Result,
    expression::{Expression, may_be_random},
    filter::{Condition, Parser, Test},
    path,
    value::{Value, ValueBuf},
    work,
};

/// Nothing if they are best as they are, or rearranging them is too much work. They must have been parsed once already.
pub(super) fn reorder<'a>(specs: &[Spec<'a>]) -> Option<Vec<(&'a str, ValueBuf)>> {
    let is_movable = |(name, _): &&Spec| matches!(*name, "$match" | "$sort" | "$skip" | "$limit");
    // Random numbers are drawn in the order in which documents arrive.
    if !specs.iter().skip_while(is_movable).any(|it| is_movable(&it))
        || specs.iter().any(|it| may_be_random(it.1.bytes))
    {
        return None;
    }
    let mut stages = Stages::default();
    work::within(work::remaining() / 16, || specs.iter().try_for_each(|&spec| stages.add(spec))).ok()?;
    stages.has_moved.then(|| stages.list.into_iter().map(|stage| (stage.name, stage.operand)).collect())
}

/// Whether a later filter might be tried on a document that these stages drop. It would then tell of that document by
/// whether it passes the limit on work. A leading filter is safe if it keeps its place ahead of those that join it.
pub fn lets_filters_past<'a>(stages: impl Iterator<Item = &'a RawDocument>) -> bool {
    let keeps_its_place = |(name, operand): &Spec| {
        let is_plain = |it: &Condition| !it.may_fail() && !matches!(it, Condition::Special(_));
        *name == "$match"
            && work::bounded(|| Parser::TOP_LEVEL.filter(*operand)).is_ok_and(|it| it.conjuncts().iter().all(is_plain))
    };
    let mut rest = stages.flat_map(|stage| Value::from(stage).fields()).skip_while(keeps_its_place);
    rest.any(|(name, _)| !matches!(name, "$project" | "$addFields" | "$set" | "$unset" | "$lookup" | "$sort"))
}

#[derive(Default)]
struct Stages<'a> {
    list: Vec<Stage<'a>>,
    has_moved: bool,
}

struct Stage<'a> {
    name: &'a str,
    operand: ValueBuf,
    reshape: Option<Reshape>,
}

impl<'a> Stages<'a> {
    fn add(&mut self, (name, operand): Spec<'a>) -> Result<()> {
        match name {
            // The first may have operators that must stay where they are.
            "$match" if !self.list.is_empty() => self.add_filter(operand),
            "$sort" => {
                let (place, sort) = self.place_of_sort(operand).unwrap_or((self.list.len(), operand.into()));
                self.insert(place, name, sort)
            }
            "$skip" | "$limit" => {
                let passed = self.list.iter().rev().take_while(|stage| stage.is_one_for_one()).count();
                self.insert(self.list.len() - passed, name, operand.into())
            }
            _ => self.insert(self.list.len(), name, operand.into()),
        }
    }

    fn insert(&mut self, place: usize, name: &'a str, operand: ValueBuf) -> Result<()> {
        self.has_moved |= place < self.list.len();
        work::charge(work::ENTRY_WORK + 32 * (self.list.len() - place));
        match self.list[..place].last_mut() {
            Some(earlier) if place > 1 && (earlier.name, name) == ("$match", "$match") => {
                let lone = [earlier.operand.view()];
                let is_list = earlier.operand.view().first_key() == Some("$and");
                let clauses: Vec<_> = if is_list { lone[0].item(0).items().collect() } else { lone.into() };
                let all = ValueBuf::array(clauses.into_iter().chain([operand.view()]));
                earlier.operand = ValueBuf::document([("$and", all.view())]);
            }
            _ => self.list.insert(place, Stage { name, reshape: Reshape::parse(name, operand.view())?, operand }),
        }
        Ok(())
    }

    /// Each clause goes as far as it can by itself.
    fn add_filter(&mut self, filter: Value) -> Result<()> {
        for (name, operand) in filter.fields() {
            if name == "$and" {
                operand.items().try_for_each(|filter| self.add_filter(filter))?;
                continue;
            }
            let (mut clause, mut place) = (ValueBuf::document([(name, operand)]), self.list.len());
            // It may fail on the very documents that an earlier stage drops, and so tell what a view hides.
            let may_fail = Parser::TOP_LEVEL.filter(clause.view())?.may_fail();
            for (earlier, stage) in self.list.iter().enumerate().rev() {
                if may_fail && !stage.is_one_for_one() {
                    break;
                } else if stage.name != "$match" {
                    let Some(moved) = stage.filter_before(clause.view()) else { break };
                    (clause, place) = (moved, earlier);
                }
            }
            self.insert(place, "$match", clause)?;
        }
        Ok(())
    }

    /// A sort gains by moving only if it becomes part of the find.
    fn place_of_sort(&self, sort: Value) -> Option<(usize, ValueBuf)> {
        let place = self.list.iter().take_while(|stage| stage.name == "$match").count();
        let passed = &self.list[place..];
        // Without a join the groups can run all of these and the sort, on only the documents that are left.
        if !passed.iter().all(Stage::is_one_for_one) && !passed.iter().any(Stage::is_join) {
            return None;
        }
        if passed.iter().any(|stage| stage.name == "$sort") {
            return None;
        }
        let mut fields = Vec::<(String, Value)>::new();
        for (path, order) in sort.fields() {
            let origin = passed.iter().rev().try_fold(path.to_owned(), |path, stage| stage.origin(&path, false))?;
            // An array in an `_id` sorts as a whole.
            if path == "_id" && origin != path || fields.iter().any(|(other, _)| *other == origin) {
                return None;
            }
            // Copies of one array are parallel, and a sort by both is an error.
            let share_root = |a: &str, b: &str| path::split(a).0 == path::split(b).0;
            let mut earlier = sort.fields().zip(&fields);
            if earlier.any(|((written, _), (other, _))| share_root(other, &origin) && !share_root(written, path)) {
                return None;
            }
            fields.push((origin, order));
        }
        // Parallel arrays fail a sort, as does a number that is both a position and a name.
        let may_fail = fields.iter().filter(|(path, _)| path != "_id").count() > 1
            || fields.iter().any(|(path, _)| path.split('.').any(|name| path::index(name).is_some()));
        if may_fail && !passed.iter().all(Stage::is_one_for_one) {
            return None;
        }
        Some((place, ValueBuf::document(fields.iter().map(|(path, order)| (&**path, *order)))))
    }
}

impl Stage<'_> {
    fn is_join(&self) -> bool {
        matches!(self.name, "$lookup" | "$graphLookup")
    }

    fn is_one_for_one(&self) -> bool {
        self.reshape.is_some() || self.is_join()
    }

    /// The path in its input that has what this one has in its output; see `Projection::origin`.
    fn origin(&self, path: &str, of_filter: bool) -> Option<String> {
        work::charge(work::ENTRY_WORK + path.len());
        let (operand, root) = (self.operand.view(), path::split(path).0);
        let changed = match (&self.reshape, self.name) {
            (Some(Reshape::Project(projection)), _) => {
                return Some([projection.origin(path, of_filter)?, &path[root.len()..]].concat());
            }
            (_, "$match" | "$sort") => [Value::MISSING; 3],
            (_, "$unwind") => [operand, operand.get("path"), operand.get("includeArrayIndex")],
            _ if self.is_join() => [operand.get("as"); 3],
            _ => return None,
        };
        let mut changed =
            changed.into_iter().filter_map(Value::str).map(|it| path::split(it.trim_start_matches('$')).0);
        changed.all(|changed| changed != root).then(|| path.to_owned())
    }

    /// A filter of its input that has the effect of this one on its output.
    fn filter_before(&self, filter: Value) -> Option<ValueBuf> {
        // Any other stage may make documents of its own, and a clause that names no field must reach those too.
        if !self.is_one_for_one() && !matches!(self.name, "$sort" | "$unwind" | "$group") {
            return None;
        }
        let mut clauses = Vec::<(String, ValueBuf)>::new();
        for (name, operand) in filter.fields() {
            clauses.push(match name {
                "$and" | "$or" | "$nor" => {
                    let parts = operand.items().map(|part| self.filter_before(part)).collect::<Option<Vec<_>>>()?;
                    (name.to_owned(), ValueBuf::array(parts.iter().map(ValueBuf::view)))
                }
                "$expr" => {
                    let mut is_kept = true;
                    let mut check =
                        |path: &str| is_kept &= self.origin(path, false).is_some_and(|origin| origin == path);
                    let is_known = Expression::parse(operand).ok()?.paths(&mut check);
                    (is_known && is_kept).then(|| (name.to_owned(), operand.into()))?
                }
                _ if name.starts_with('$') => return None,
                _ if self.name == "$group" => (self.grouped_by(name, operand)?, operand.into()),
                _ => (self.origin(name, true).filter(|origin| !origin.starts_with('$'))?, operand.into()),
            });
        }
        Some(ValueBuf::document(clauses.iter().map(|(name, operand)| (&**name, operand.view()))))
    }

    /// The field that this part of a group's `_id` is, if the test treats all of a group's documents alike.
    fn grouped_by(&self, path: &str, test: Value) -> Option<String> {
        fn only_compares(condition: &Condition) -> bool {
            match condition {
                Condition::And(all) => all.iter().all(only_compares),
                Condition::Not(inner) => only_compares(inner),
                other => matches!(other, Condition::Path(_, Test::Compare(..) | Test::In(..))),
            }
        }
        let (source, None) = path::descend(self.operand.view(), path) else { return None };
        let field = source.str()?.strip_prefix('$').filter(|field| !field.contains(['.', '$']))?;
        let is_safe =
            path::is_within(path, "_id") && !path.contains('$') && only_compares(&Parser::path(path, test).ok()?);
        is_safe.then(|| field.to_owned())
    }
}
