//! `$out` and `$merge`: where a pipeline's results go. The caller does the writing.

use bson::{RawDocument, RawDocumentBuf};

use super::{Reshape, namespaces::named_by, stages::Spec};
use crate::{
    Code, Collation, Result, Update,
    expression::Scope,
    path,
    value::{Value, ValueBuf, Writer},
    variables::Definitions,
};

pub enum Destination {
    /// The results replace this collection.
    Out(String),
    Merge(Merge),
}

pub struct Merge {
    pub namespace: String,
    /// The fields that identify a document, unless they are left to the default.
    pub on: Option<Vec<String>>,
    matched: Matched,
    pub unmatched: Unmatched,
    /// The pipeline's, which need not be the one that documents are matched by.
    collation: Collation,
}

enum Matched {
    Replace,
    Keep,
    Merge,
    Fail,
    Pipeline(ValueBuf, Definitions),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Unmatched {
    Insert,
    Discard,
    Fail,
}

impl Destination {
    pub(super) fn parse((name, operand): Spec, database: &str) -> Result<Self> {
        let is_out = name == "$out";
        let legal = operand.is_document() || operand.str().is_some();
        ensure!(
            legal,
            if is_out { 16990 } else { Code::TypeMismatch.0 },
            "{name} requires a string or an object, not {operand}"
        );
        if is_out && !operand.get("timeseries").is_missing() {
            return Err(crate::Error::unsupported("timeseries in $out"));
        }
        let namespace = named_by(database, name, operand)?;
        let namespace = namespace.ok_or_else(|| error!(40414, "BSON field '$merge.into' is missing but required"))?;
        let (database, collection) = path::split(&namespace);
        let is_internal = matches!(database, "admin" | "config" | "local");
        ensure!(!is_internal, if is_out { 31321 } else { 31320 }, "Cannot {name} to internal database: {database}");
        let code = if is_out { Code::IllegalOperation } else { Code::InvalidNamespace };
        ensure!(!namespace.contains('$'), code.0, "Cannot {name} to a collection with $ in its name");
        let is_special = collection.is_some_and(|collection| collection.starts_with("system."));
        ensure!(!is_special, if is_out { 17385 } else { 31319 }, "Cannot {name} to special collection: {namespace}");
        if is_out { Ok(Self::Out(namespace)) } else { Merge::parse(namespace, operand).map(Self::Merge) }
    }
}

impl Merge {
    /// Picks out the document that `result` is to be merged with.
    pub fn filter<'a>(result: &RawDocument, on: impl IntoIterator<Item = &'a String>) -> Result<RawDocumentBuf> {
        let mut filter = Writer::new();
        for path in on {
            let (value, _) = path::descend(result.into(), path);
            ensure!(!value.is_array(), 51185, "$merge write error: 'on' field '{path}' is an array");
            ensure!(value != Value::UNDEFINED, 51132, "$merge write error: 'on' field '{path}' is undefined");
            filter.field(path, ValueBuf::document([("$eq", value.or_null())]).view());
        }
        Ok(filter.finish())
    }

    pub fn lacks(result: &RawDocument, path: &str) -> bool {
        path::descend(result.into(), path).0.is_missing()
    }

    /// Whether there must be no document that matches a result.
    pub fn refuses_matches(&self) -> bool {
        matches!(self.matched, Matched::Fail)
    }

    /// For fields that only a sparse index keeps unique, so that many documents could match a null.
    pub fn check_present(result: &RawDocument, on: &[String]) -> Result<()> {
        let absent = on.iter().find(|path| path::descend(result.into(), path).0.is_nullish());
        absent.map_or(Ok(()), |path| {
            bail!(51132, "$merge write error: 'on' field '{path}' cannot be missing or null, since its index is sparse")
        })
    }

    /// Whether merging could change this field of a document that was matched on it. Errs towards yes.
    pub fn may_change(&self, path: &str) -> bool {
        let Matched::Pipeline(stages, _) = &self.matched else { return false };
        let is_other = |name: &str| path::split(name).0 != path::split(path).0;
        !stages.view().items_or_self().flat_map(Value::fields).all(|(name, operand)| match name {
            "$set" | "$addFields" => operand.fields().all(|(name, _)| is_other(name)),
            "$unset" => operand.items_or_self().all(|name| name.str().is_some_and(is_other)),
            _ => false,
        })
    }

    /// What to do to that document, as `Update::parse` takes it. As an upsert, it inserts the result as it is.
    pub fn update(&self, result: &RawDocument, is_upsert: bool) -> Result<RawDocumentBuf> {
        let (result, mut statement) = (Value::from(result), Writer::new());
        let update = match &self.matched {
            Matched::Replace => result.into(),
            Matched::Keep | Matched::Fail => ValueBuf::document([("$set", Value::EMPTY_DOCUMENT)]),
            Matched::Merge => ValueBuf::document([("$set", result)]),
            Matched::Pipeline(stages, definitions) => {
                statement.field(Update::COLLATION, (&self.collation.attach(&RawDocumentBuf::new())).into());
                self.collation
                    .apply(|| definitions.evaluate(Some(Scope::new(result, None)))?.bind_pipeline(stages.view()))?
            }
        };
        statement.field("u", update.view());
        if is_upsert {
            statement.field(Update::SUPPLIED, result);
        }
        Ok(statement.finish())
    }

    fn parse(namespace: String, operand: Value) -> Result<Self> {
        for (name, _) in operand.fields() {
            let known = matches!(name, "into" | "on" | "let" | "whenMatched" | "whenNotMatched");
            ensure!(known, 40415, "BSON field '$merge.{name}' is an unknown field.");
        }
        let unmatched = match operand.get("whenNotMatched").present().map(Value::str) {
            None | Some(Some("insert")) => Unmatched::Insert,
            Some(Some("discard")) => Unmatched::Discard,
            Some(Some("fail")) => Unmatched::Fail,
            Some(Some(other)) => bail!(BadValue, "'{other}' is not a valid value for '$merge.whenNotMatched'"),
            Some(None) => bail!(TypeMismatch, "BSON field '$merge.whenNotMatched' must be a string"),
        };
        let matched = Matched::parse(operand.get("whenMatched"), operand.get("let"))?;
        let legal = unmatched == Unmatched::Insert || !matches!(matched, Matched::Keep | Matched::Fail);
        ensure!(legal, 51181, "this combination of 'whenMatched' and 'whenNotMatched' is not supported");
        Ok(Self {
            namespace,
            on: operand.get("on").present().map(on_fields).transpose()?,
            matched,
            unmatched,
            collation: Collation::current(),
        })
    }
}

impl Matched {
    fn parse(mode: Value, definitions: Value) -> Result<Self> {
        ensure!(definitions.is_missing() || definitions.is_document(), TypeMismatch, "'let' must be an object");
        if mode.is_array() {
            let root = ValueBuf::from("$$ROOT");
            let new = definitions.get("new").present().unwrap_or(root.view());
            ensure!(new == root.view(), 51273, "'let' may not define a value for the reserved 'new' variable");
            let definitions =
                Definitions::parse(ValueBuf::document(definitions.fields().chain([("new", new)])).view())?;
            Reshape::parse_update(definitions.evaluate(None)?.bind_pipeline(mode)?.view())?;
            return Ok(Self::Pipeline(mode.into(), definitions));
        }
        ensure!(definitions.is_missing(), 51199, "$merge can use 'let' only with a pipeline for 'whenMatched'");
        Ok(match mode.present().map(Value::str) {
            None | Some(Some("merge")) => Self::Merge,
            Some(Some("replace")) => Self::Replace,
            Some(Some("keepExisting")) => Self::Keep,
            Some(Some("fail")) => Self::Fail,
            Some(Some(other)) => bail!(BadValue, "'{other}' is not a valid value for '$merge.whenMatched'"),
            Some(None) => bail!(51191, "$merge 'whenMatched' field must be either a string or an array"),
        })
    }
}

fn on_fields(on: Value) -> Result<Vec<String>> {
    ensure!(on.is_array() || on.str().is_some(), 51186, "$merge 'on' field must be a string or an array of strings");
    let mut paths = Vec::new();
    for path in on.items_or_self() {
        let path = path.str().ok_or_else(|| error!(51134, "$merge 'on' array elements must be strings"))?;
        path::check(path)?;
        paths.push(path.to_owned());
    }
    ensure!(!paths.is_empty(), 51187, "If explicitly specifying $merge 'on', must include at least one field");
    paths.sort();
    ensure!(paths.windows(2).all(|pair| pair[0] != pair[1]), 31465, "Found a duplicate field in $merge 'on'");
    Ok(paths)
}
