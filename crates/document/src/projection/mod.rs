//! Projections: a `find`'s, and the stages that reshape a document.
//!
//! There are two passes, as in MongoDB, and they fix the order of the result's fields. The first keeps or drops
//! fields in the document's order. The second sets computed fields in the projection's order.

mod parse;

use std::collections::BTreeSet;

use bson::{RawDocument, RawDocumentBuf};

pub(crate) use self::parse::Dialect;
use crate::{
    Filter, Result, Sort,
    expression::{Draws, Expression, Scope, check_size},
    path,
    validate::check_computed_depth,
    value::{IndexName, Kind, Value, ValueBuf, Writer},
    work,
};

#[derive(Clone, Debug)]
pub struct Projection {
    root: Level,
    /// Whether fields that no rule names are kept.
    keeps_others: bool,
    /// An included path, whose first array is cut down to the item that the filter matched.
    positional: Option<Box<str>>,
    /// See `follow_rewriting`.
    follows_rewriting: bool,
}

/// The rules for the fields of one document.
#[derive(Clone, Debug, Default)]
struct Level {
    rules: Vec<(Box<str>, Rule)>,
    /// Whether the second pass has work here or beneath.
    computes: bool,
    /// Whether an inclusion leaves a hole where this level meets a value that has no fields, if earlier stages decide that.
    marks_place: Option<bool>,
}

#[derive(Clone, Debug)]
enum Rule {
    Include,
    Exclude,
    Nested(Level),
    Slice {
        skip: i64,
        limit: usize,
    },
    Computed(Expression),
    /// The first item that passes. The condition is on the whole document.
    ItemMatch(Filter),
}

/// What a projection's expressions read.
struct Input<'a> {
    scope: &'a Scope<'a>,
    /// The scope's document with its holes, if the result is to have holes.
    with_holes: Option<Value<'a>>,
}

impl Input<'_> {
    fn evaluate(&self, expression: &Expression) -> Result<ValueBuf> {
        match self.with_holes {
            Some(root) => expression.evaluate_with_holes(self.scope, root),
            None => expression.evaluate(self.scope),
        }
    }
}

impl Projection {
    pub fn parse(projection: &RawDocument) -> Result<Self> {
        work::bounded(|| Self::parse_as(projection.into(), Dialect::Find))
    }

    /// As `parse`, for the filter that it will be applied with.
    pub fn of_query(projection: &RawDocument, filter: &Filter) -> Result<Self> {
        filter.collation().apply(|| Self::parse(projection))
    }

    pub fn is_positional(&self) -> bool {
        self.positional.is_some()
    }

    /// The filter is the query's, which a positional projection consults.
    pub fn apply(&self, document: &RawDocument, filter: &Filter) -> Result<RawDocumentBuf> {
        let draws = Draws::of(document.into());
        filter
            .collation()
            .bounded_on(document, || self.apply_in(&Scope::new(document.into(), None).drawing(&draws), filter))
    }

    pub(crate) fn apply_in(&self, scope: &Scope, filter: &Filter) -> Result<RawDocumentBuf> {
        let narrowed = self
            .positional
            .as_ref()
            .map(|path| {
                let mut narrowed = Writer::new();
                let position = filter.position(scope.root)?;
                narrow(scope.root, path, position, &mut narrowed).map(|()| narrowed.finish())
            })
            .transpose()?;
        self.reshape(narrowed.as_ref().map_or(scope.root, Value::from), &Input { scope, with_holes: None })
    }

    /// `scope` has the same document without its holes.
    pub(crate) fn apply_with_holes(&self, document: Value, scope: &Scope) -> Result<RawDocumentBuf> {
        self.reshape(document, &Input { scope, with_holes: Some(document) })
    }

    /// Whether it only keeps and drops fields.
    pub(crate) fn is_bare(&self) -> bool {
        !self.root.computes
    }

    fn is_bare_inclusion(&self) -> bool {
        !self.keeps_others && self.is_bare()
    }

    fn excludes_without_holes(&self) -> bool {
        self.is_bare() && !(self.keeps_others && self.follows_rewriting)
    }

    /// MongoDB runs a bare projection on stored BSON, which can have no hole, unless an earlier stage has rewritten the document.
    /// Even then, what that stage had no need of is gone already. `whole` gives the paths that it did need, unless that is all.
    pub(crate) fn follow_rewriting(&mut self, whole: impl FnOnce() -> Option<Vec<String>>) {
        self.follows_rewriting = true;
        if !self.keeps_others && self.root.rules.iter().any(|(_, rule)| matches!(rule, Rule::Nested(_))) {
            let mut whole = whole();
            whole.take_if(|whole| !self.root.computed_paths(&mut |path| whole.push(path.to_owned())));
            self.root
                .mark_places(whole.as_ref().map(|whole| Vec::from_iter(whole.iter().map(String::as_str))).as_deref());
        }
    }

    /// As `Stage::whole_paths`.
    pub(crate) fn whole_paths(&self, paths: &mut Vec<String>) -> bool {
        self.root.set_paths("", paths);
        self.keeps_others && self.root.computed_paths(&mut |path| paths.push(path.to_owned()))
    }

    /// The top-level fields in or beneath which it may leave a hole.
    pub(crate) fn changed_names(&self) -> impl Iterator<Item = &str> {
        let may_remove = |rule: &Rule| match rule {
            Rule::Include => false,
            Rule::Computed(Expression::Constant(value)) => value.view().is_missing(),
            Rule::Nested(level) if self.is_bare_inclusion() => level.marks_any_place(),
            _ => !self.excludes_without_holes(),
        };
        self.root.rules.iter().filter(move |(_, rule)| may_remove(rule)).map(|(name, _)| &**name)
    }

    /// The top-level fields that it sets, or sets a part of, among others that it keeps.
    pub(crate) fn set_names(&self) -> impl Iterator<Item = &str> {
        self.root.rules.iter().filter(|(_, rule)| self.keeps_others && rule.computes()).map(|(name, _)| &**name)
    }

    /// Each expression, with the top-level field in or beneath which its value goes.
    pub(crate) fn expressions(&self) -> Vec<(&str, &Expression)> {
        let mut found = Vec::new();
        let mut rules: Vec<_> = self.root.rules.iter().map(|(name, rule)| (&**name, rule)).collect();
        while let Some((name, rule)) = rules.pop() {
            match rule {
                Rule::Computed(expression) => found.push((name, expression)),
                Rule::Nested(level) => rules.extend(level.rules.iter().map(|(_, rule)| (name, rule))),
                _ => {}
            }
        }
        found
    }

    fn reshape(&self, document: Value, input: &Input) -> Result<RawDocumentBuf> {
        let leaves_holes = input.with_holes.is_some();
        let capacity = if self.keeps_others { document.bytes.len() } else { 128 };
        let mut selected = Writer::with_capacity(capacity).leaving_holes(leaves_holes);
        self.select_fields(&self.root, document, &mut selected)?;
        if !self.root.computes {
            return Ok(selected.finish_tight());
        }
        let selected = selected.finish();
        let mut computed = Writer::with_capacity(selected.as_bytes().len() + 64).leaving_holes(leaves_holes);
        self.root.compute_fields((&selected).into(), input, &mut computed)?;
        let computed = computed.finish_tight();
        check_computed_depth((&computed).into())?;
        Ok(computed)
    }

    /// Whether it can run before the sort: it leaves the sorted fields as they are, and cannot fail on a document that
    /// the sort and a limit would have dropped.
    pub fn may_precede(&self, sort: &Sort) -> bool {
        let is_kept = |path| match self.root.rule(path::split(path).0.as_bytes()) {
            Some(rule) => matches!(rule, Rule::Include),
            None => self.keeps_others,
        };
        !self.root.computes && !self.is_positional() && sort.paths().all(is_kept)
    }

    /// A projection that keeps all that this one and the sort read, unless that may be anything.
    pub fn inputs_with(&self, sort: &Sort) -> Option<RawDocumentBuf> {
        let mut names: BTreeSet<_> = sort.paths().map(|path| path::split(path).0).chain(["_id"]).collect();
        let is_known = self.paths(&mut |path| names.extend([path::split(path).0]));
        (is_known && !self.keeps_others && !self.is_positional()).then(|| including(names))?
    }

    /// The top-level fields that it shows all or part of, if it shows no others and computes nothing.
    pub fn shown_fields(&self) -> Option<impl Iterator<Item = &str>> {
        let shown = self.root.rules.iter().filter(|(_, rule)| !matches!(rule, Rule::Exclude));
        (self.is_bare_inclusion() && !self.is_positional()).then(|| shown.map(|(name, _)| &**name))
    }

    /// The only paths that it reads, if that can be told.
    pub fn needed_paths(&self) -> Option<Vec<String>> {
        let mut paths = Vec::new();
        let is_known = !self.keeps_others
            && !self.is_positional()
            && self.root.computed_paths(&mut |it| paths.push(it.to_owned()));
        (is_known && self.root.kept_paths("", &mut paths)).then_some(paths)
    }

    /// The top-level field of its input in which this path has the value that it has in the result. `of_filter` allows
    /// for the items of an array to have been dropped, if they have no fields.
    pub(crate) fn origin<'a>(&'a self, path: &'a str, of_filter: bool) -> Option<&'a str> {
        let (root, mut rest) = path::split(path);
        let mut rule = self.root.rule(root.as_bytes());
        if let Some(Rule::Computed(expression)) = rule {
            return expression.as_field().filter(|source| !source.contains('.'));
        }
        while let Some(Rule::Nested(level @ Level { computes: false, .. })) = rule {
            let name;
            (name, rest) = path::split(rest.filter(|_| of_filter)?);
            rule = path::index(name).is_none().then(|| level.rule(name.as_bytes()))?;
        }
        rule.map_or(self.keeps_others, |rule| matches!(rule, Rule::Include)).then_some(root)
    }

    pub(crate) fn keeps_others(&self) -> bool {
        self.keeps_others
    }

    /// Calls `visit` with paths that hold all that the rules read. Returns false if they may read anything.
    pub(crate) fn paths<'a>(&'a self, visit: &mut dyn FnMut(&'a str)) -> bool {
        let read = self.root.rules.iter().filter(|(_, rule)| !matches!(rule, Rule::Exclude | Rule::Computed(_)));
        read.for_each(|(name, _)| visit(name));
        self.root.computed_paths(visit)
    }

    fn select_fields(&self, level: &Level, document: Value, out: &mut Writer) -> Result<()> {
        for element in document.elements().filter(|element| self.keeps_others || !element.value.is_missing()) {
            match level.rule(element.name) {
                None | Some(Rule::Computed(_) | Rule::ItemMatch(_)) if self.keeps_others => out.raw(element.raw),
                None | Some(Rule::Computed(_) | Rule::ItemMatch(_)) => {}
                Some(Rule::Exclude) if self.excludes_without_holes() => {}
                Some(Rule::Exclude) => out.field(element.name, Value::MISSING),
                Some(Rule::Include) => out.raw(element.raw),
                Some(Rule::Nested(level)) => {
                    let is_written = self.select(level, element.name, element.value, out)?;
                    if !is_written && level.marks_place.unwrap_or(!self.is_bare_inclusion()) {
                        out.field(element.name, Value::MISSING);
                    }
                }
                Some(Rule::Slice { skip, limit }) => {
                    out.field(element.name, slice(element.value, *skip, *limit).view())
                }
            }
        }
        Ok(())
    }

    /// Returns whether anything was written.
    fn select(&self, level: &Level, name: &[u8], value: Value, out: &mut Writer) -> Result<bool> {
        if !value.is_container() {
            // The second pass will put a document in this place.
            let kept = self.keeps_others || level.computes;
            if kept {
                out.field(name, value);
            }
            return Ok(kept);
        }
        let open = out.open(name, value.kind);
        if value.is_document() {
            self.select_fields(level, value, out)?;
        } else {
            let mut count = 0;
            for item in value.items() {
                count += usize::from(self.select(level, IndexName::new(count).as_ref(), item, out)?);
            }
        }
        out.close(open);
        Ok(true)
    }
}

impl Level {
    fn rule(&self, name: &[u8]) -> Option<&Rule> {
        self.place(name).map(|place| &self.rules[place].1)
    }

    fn place(&self, name: &[u8]) -> Option<usize> {
        let place = self.rules.iter().position(|(known, _)| known.as_bytes() == name);
        work::charge(place.unwrap_or(self.rules.len()) * (2 + name.len() / 32));
        place
    }

    /// Given the paths from here that are read whole, unless all are.
    fn mark_places(&mut self, whole: Option<&[&str]>) {
        for (name, rule) in &mut self.rules {
            let Rule::Nested(level) = rule else { continue };
            work::charge(whole.map_or(0, <[_]>::len) * (8 + name.len() / 16));
            let beneath: Option<Vec<_>> = (whole.filter(|whole| !whole.contains(&&**name)))
                .map(|whole| whole.iter().filter_map(|path| path::beneath(path, name)).collect());
            level.marks_place = Some(beneath.is_none());
            level.mark_places(beneath.as_deref());
        }
    }

    fn set_paths(&self, prefix: &str, paths: &mut Vec<String>) {
        for (name, rule) in self.rules.iter().filter(|(_, rule)| rule.computes()) {
            work::charge(work::ENTRY_WORK + 16 * (prefix.len() + name.len()));
            match rule {
                Rule::Nested(level) => level.set_paths(&format!("{prefix}{name}."), paths),
                _ => paths.push(format!("{prefix}{name}")),
            }
        }
    }

    /// False if there are more than an index could have, or a rule reads more than its own path.
    fn kept_paths(&self, prefix: &str, paths: &mut Vec<String>) -> bool {
        self.rules.iter().all(|(name, rule)| match rule {
            Rule::Include => {
                paths.push(format!("{prefix}{name}"));
                paths.len() <= 2 * crate::sort::FIELDS_MAX
            }
            Rule::Nested(level) => !level.computes && level.kept_paths(&format!("{prefix}{name}."), paths),
            Rule::Exclude | Rule::Computed(_) => true,
            _ => false,
        })
    }

    fn marks_any_place(&self) -> bool {
        self.marks_place == Some(true)
            || self.rules.iter().any(|(_, rule)| matches!(rule, Rule::Nested(it) if it.marks_any_place()))
    }

    fn compute_fields(&self, document: Value, input: &Input, out: &mut Writer) -> Result<()> {
        // MongoDB's second pass visits every nested rule, and leaves a hole for one that finds nothing.
        let leaves_holes = out.leaves_holes();
        let is_visited = |rule: &Rule| rule.computes() || leaves_holes && matches!(rule, Rule::Nested(_));
        for element in document.elements() {
            match self.rule(element.name).filter(|rule| is_visited(rule)) {
                Some(rule) => rule.compute(element.name, element.value, input, out)?,
                None => out.raw(element.raw),
            }
        }
        work::charge(self.rules.len());
        let has_place = |name: &str| document.elements().any(|element| element.name == name.as_bytes());
        for (name, rule) in self.rules.iter().filter(|(name, rule)| is_visited(rule) && !has_place(name)) {
            rule.compute(name.as_bytes(), Value::MISSING, input, out)?;
        }
        Ok(())
    }

    /// Computes in a document, in each item of an array, or in a new document in place of anything else.
    fn compute(&self, name: &[u8], value: Value, input: &Input, out: &mut Writer) -> Result<()> {
        if !self.computes && !value.is_container() {
            out.field(name, value);
            return Ok(());
        }
        let open = out.open(name, if value.is_array() { Kind::Array } else { Kind::Document });
        if value.is_array() {
            value.elements().try_for_each(|item| self.compute(item.name, item.value, input, out))?;
        } else {
            self.compute_fields(value, input, out)?;
        }
        out.close(open);
        Ok(())
    }

    fn computed_paths<'a>(&'a self, visit: &mut dyn FnMut(&'a str)) -> bool {
        self.rules.iter().all(|(_, rule)| match rule {
            Rule::Computed(expression) => expression.paths(visit),
            Rule::Nested(level) => level.computed_paths(visit),
            _ => true,
        })
    }
}

impl Rule {
    fn computes(&self) -> bool {
        matches!(self, Self::Computed(_) | Self::ItemMatch(_) | Self::Nested(Level { computes: true, .. }))
    }

    fn compute(&self, name: &[u8], value: Value, input: &Input, out: &mut Writer) -> Result<()> {
        match self {
            Self::Nested(level) => level.compute(name, value, input, out)?,
            Self::Computed(expression) => out.field(name, input.evaluate(expression)?.view()),
            Self::ItemMatch(filter) => {
                if let Some(position) = filter.position(input.scope.root)? {
                    out.field(name, ValueBuf::array([input.scope.root.get(name).item(position)]).view());
                }
            }
            _ => out.field(name, value),
        }
        check_size(out.len())
    }
}

/// A projection that keeps these fields, if each is a name that one can hold.
pub(crate) fn including(names: BTreeSet<&str>) -> Option<RawDocumentBuf> {
    let mut projection = Writer::new();
    for name in names {
        path::check_name(name).ok()?;
        projection.field(name, ValueBuf::from(1).view());
    }
    Some(projection.finish())
}

fn slice(value: Value, skip: i64, limit: usize) -> ValueBuf {
    if !value.is_array() {
        return value.into();
    }
    let start = if skip < 0 { (value.len() as i64 + skip).max(0) } else { skip };
    ValueBuf::array(value.items().skip(start as usize).take(limit))
}

/// Copies a document, keeping only the item at `position` of the first array on the path.
fn narrow(document: Value, path: &str, position: Option<usize>, out: &mut Writer) -> Result<()> {
    let (name, rest) = path::split(path);
    for element in document.elements() {
        match (element.value.kind, rest) {
            _ if element.name != name.as_bytes() => out.raw(element.raw),
            (Kind::Array, _) => {
                let Some(position) = position else {
                    bail!(51246, "positional operator '.$' couldn't find a matching element in the array")
                };
                let item = element.value.item(position);
                ensure!(
                    item.is_container() || rest.is_none() && !item.is_missing(),
                    51247,
                    "positional operator '.$' element mismatch"
                );
                out.field(name, ValueBuf::array([item]).view());
            }
            (Kind::Document, Some(rest)) => {
                let open = out.open(name, Kind::Document);
                narrow(element.value, rest, position, out)?;
                out.close(open);
            }
            _ => out.raw(element.raw),
        }
    }
    Ok(())
}
