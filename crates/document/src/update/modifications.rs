//! An update by operators. Each is first resolved to edits of plain paths, which are then made in one pass.

use std::{borrow::Cow, cmp::Ordering};

use bson::RawDocumentBuf;
use smallvec::SmallVec;

use super::{
    UpdateContext, check_references, check_top_level_name, ensure_id_kept,
    operators::{self, Operation},
    positional::{self, ArrayFilters},
    splice::{Edit, splice},
};
use crate::{
    Filter, Result, path,
    validate::STORED_DEPTH_MAX,
    value::{Value, ValueBuf},
};

#[derive(Clone, Debug)]
pub(super) struct Modifications {
    /// In path order.
    list: Vec<(Box<str>, Operation)>,
    array_filters: ArrayFilters,
}

impl Modifications {
    pub(super) fn parse(update: Value, array_filters: Value) -> Result<Self> {
        let array_filters = ArrayFilters::parse(array_filters)?;
        let mut list = Vec::new();
        for (operator, operands) in update.fields() {
            let parse = operators::parser(operator)?;
            ensure!(
                operands.is_document(),
                FailedToParse,
                "Modifiers operate on fields but we found type {} instead",
                operands.kind
            );
            for (path, operand) in operands.fields() {
                check_path(path)?;
                array_filters.check_path(path)?;
                let operation = parse(operand)?;
                if let Operation::RenameTo(target) = &operation {
                    check_rename(path, target)?;
                    list.push((target.clone(), Operation::RenameFrom(path.into())));
                }
                list.push((path.into(), operation));
            }
        }
        list.sort_by(|a, b| path_order(&a.0, &b.0));
        for pair in list.windows(2) {
            check_apart(&pair[0].0, &pair[1].0)?;
            positional::check_compatible(&pair[0].0, &pair[1].0)?;
        }
        array_filters.check_used(list.iter().map(|(path, _)| &**path))?;
        Ok(Self { list, array_filters })
    }

    pub(super) fn stores_timestamp(&self) -> bool {
        self.list.iter().any(|(_, operation)| matches!(operation, Operation::CurrentTimestamp))
    }

    pub(super) fn reads_clock(&self) -> bool {
        self.list.iter().any(|(_, operation)| matches!(operation, Operation::CurrentDate | Operation::CurrentTimestamp))
    }

    /// The document that an upsert starts from.
    pub(super) fn seed<'a>(
        equalities: impl Iterator<Item = (&'a str, &'a ValueBuf)>,
        context: &UpdateContext,
    ) -> Result<RawDocumentBuf> {
        let mut edits: Vec<_> = equalities.map(|(path, value)| Edit::set(path, value.view())).collect();
        edits.iter().try_for_each(|edit| check_path(&edit.path))?;
        edits.sort_by(|a, b| path_order(&a.path, &b.path));
        if let Some(pair) = edits.windows(2).find(|pair| path::is_within(&pair[1].path, &pair[0].path)) {
            bail!(NotSingleValueField, "cannot infer query fields to set, path '{}' is matched twice", pair[0].path);
        }
        splice(Value::EMPTY_DOCUMENT, &edits, context)
    }

    /// There is no filter when inserting.
    pub(super) fn apply(
        &self,
        document: Value,
        filter: Option<&Filter>,
        context: &UpdateContext,
    ) -> Result<RawDocumentBuf> {
        let mut edits = SmallVec::<[Edit; 8]>::new();
        let (mut expanded, mut idle_targets) = (false, Vec::new());
        for (path, operation) in &self.list {
            match operation {
                Operation::RenameFrom(source) => {
                    let Some(value) = renamed(document, source, path)? else {
                        idle_targets.push(&**path);
                        continue;
                    };
                    // Unlike `$set`, a rename counts as a change even if the value is the same.
                    ensure_id_kept(!path::is_within(path, "_id") || document.get("_id").is_missing())?;
                    edits.push(Edit::set(path, value));
                }
                _ if positional::is_positional(path) => {
                    expanded = true;
                    let paths = positional::expand(path, document, filter, &self.array_filters)?;
                    edits.extend(paths.into_iter().map(|path| Edit::new(path, operation)));
                }
                _ => edits.push(Edit::new(&**path, operation)),
            }
        }
        if expanded {
            edits.sort_by(|a, b| path_order(&a.path, &b.path));
            // The target of a rename conflicts even if there is nothing to move.
            let mut paths: Vec<_> = edits.iter().map(|edit| &*edit.path).chain(idle_targets).collect();
            paths.sort_by(|a, b| path_order(a, b));
            paths.windows(2).try_for_each(|pair| check_apart(pair[0], pair[1]))?;
        }
        edits.retain(|edit| filter.is_none() || !matches!(*edit.operation, Operation::SetOnInsert(_)));
        let updated = splice(document, &edits, context)?;
        let mut may_break_reference = false;
        for edit in &edits {
            match path::split(&edit.path).0 {
                "_id" => ensure_id_kept(
                    document.get("_id").present().is_none_or(|old| old == Value::from(&updated).get("_id")),
                )?,
                name if name.starts_with('$') && edit.operation.creates() => {
                    check_top_level_name(name)?;
                    may_break_reference = true;
                }
                _ => {}
            }
        }
        if may_break_reference && filter.is_some() && document.bytes != updated.as_bytes() {
            check_references((&updated).into())?;
        }
        Ok(updated)
    }
}

impl<'a> Edit<'a> {
    fn new(path: impl Into<Cow<'a, str>>, operation: &'a Operation) -> Self {
        Self { path: path.into(), operation: Cow::Borrowed(operation) }
    }

    fn set(path: &'a str, value: Value) -> Self {
        Self { path: path.into(), operation: Cow::Owned(Operation::Set(value.into())) }
    }
}

fn check_path(path: &str) -> Result<()> {
    ensure!(!path.is_empty(), EmptyFieldName, "An empty update path is not valid.");
    let has_empty_name =
        path.starts_with('.') || path.ends_with('.') || path.as_bytes().windows(2).any(|pair| pair == b"..");
    ensure!(
        !has_empty_name,
        EmptyFieldName,
        "The update path '{path}' contains an empty field name, which is not allowed."
    );
    ensure!(
        path::depth(path) <= STORED_DEPTH_MAX,
        Overflow,
        "Document exceeds maximum nesting depth of {STORED_DEPTH_MAX}"
    );
    Ok(())
}

/// In path order a path is directly followed by those beneath it, so checking neighbours finds every conflict.
fn check_apart(first: &str, second: &str) -> Result<()> {
    ensure!(
        !path::is_within(second, first),
        ConflictingUpdateOperators,
        "Updating the path '{second}' would create a conflict at '{first}'"
    );
    Ok(())
}

fn check_rename(source: &str, target: &str) -> Result<()> {
    let apart = !path::is_within(source, target) && !path::is_within(target, source);
    ensure!(
        apart,
        BadValue,
        "The source and target field for $rename must not be on the same path: {source}: \"{target}\""
    );
    let plain = !positional::is_positional(source) && !positional::is_positional(target);
    ensure!(plain, BadValue, "The source and target field for $rename may not be dynamic: {source}: \"{target}\"");
    check_path(target)
}

/// The value that a rename moves, if there is one.
fn renamed<'a>(document: Value<'a>, source: &str, target: &str) -> Result<Option<Value<'a>>> {
    let mut value = document;
    for name in source.split('.') {
        let viable = value.is_document() || value.is_array() && path::index(name).is_some();
        ensure!(viable, PathNotViable, "cannot use the part ({name} of {source}) to traverse the element ({value})");
        value = value.get(name);
        if value.is_missing() {
            return Ok(None);
        }
    }
    for path in [source, target] {
        ensure!(path::descend(document, path).1.is_none(), BadValue, "$rename cannot move an array element: '{path}'");
    }
    Ok(Some(value))
}

fn path_order(a: &str, b: &str) -> Ordering {
    let ((a, a_rest), (b, b_rest)) = (path::split(a), path::split(b));
    name_order(a, b).then_with(|| match (a_rest, b_rest) {
        (Some(a), Some(b)) => path_order(a, b),
        (a, b) => a.is_some().cmp(&b.is_some()),
    })
}

/// Numbers by value, and then other names by their bytes.
pub(super) fn name_order(a: &str, b: &str) -> Ordering {
    let key = |name| if is_number(name) { (false, name.len(), name) } else { (true, 0, name) };
    key(a).cmp(&key(b))
}

/// Of any size, with no sign or leading zero.
pub(super) fn is_number(name: &str) -> bool {
    matches!(name.as_bytes(), [b'0'] | [b'1'..=b'9', ..]) && name.bytes().all(|byte| byte.is_ascii_digit())
}
