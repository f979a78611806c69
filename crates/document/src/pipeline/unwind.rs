//! `$unwind`: one document for each item of an array.

use bson::RawDocumentBuf;

use super::{CONTINUE, Flow, Next, Reads, Stage};
use crate::{
    Result, path,
    value::{Kind, Value, ValueBuf, Writer},
};

pub(super) struct Unwind {
    path: String,
    index_path: Option<String>,
    /// Whether a document with no items is passed on.
    preserves: bool,
}

impl Unwind {
    pub(super) fn parse(operand: Value) -> Result<Self> {
        let legal = operand.is_document() || operand.kind == Kind::String;
        ensure!(
            legal,
            15981,
            "expected either a string or an object as specification for $unwind stage, got {}",
            operand.kind
        );
        let (mut path, mut index_path, mut preserves) = (operand.str().unwrap_or_default(), None, false);
        for (name, value) in operand.fields() {
            match name {
                "path" => {
                    path =
                        value.str().ok_or_else(|| error!(28808, "expected a string as the path for $unwind stage"))?
                }
                "preserveNullAndEmptyArrays" => {
                    preserves = value.boolean().ok_or_else(|| error!(28809, "expected a boolean for {name}"))?
                }
                "includeArrayIndex" => {
                    let index = value.str().filter(|index| !index.is_empty());
                    let index = index.ok_or_else(|| error!(28810, "expected a non-empty string for {name}"))?;
                    ensure!(!index.starts_with('$'), 28822, "{name} should not be prefixed with a '$': {index}");
                    path::check(index)?;
                    index_path = Some(index.to_owned());
                }
                _ => bail!(28811, "unrecognized option to $unwind stage: {name}"),
            }
        }
        ensure!(!path.is_empty(), 28812, "no path specified to $unwind stage");
        let path = path
            .strip_prefix('$')
            .ok_or_else(|| error!(28818, "path option to $unwind stage should be prefixed with a '$': {path}"))?;
        path::check(path)?;
        Ok(Self { path: path.to_owned(), index_path, preserves })
    }

    fn indexed(&self, document: RawDocumentBuf, index: ValueBuf) -> RawDocumentBuf {
        match &self.index_path {
            Some(path) => with((&document).into(), path, index.view()),
            None => document,
        }
    }
}

impl Stage for Unwind {
    fn push(&mut self, document: Value, next: &mut Next) -> Flow {
        let value = match path::descend(document, &self.path) {
            (value, None) => value,
            _ => Value::MISSING,
        };
        let single = match value.kind {
            Kind::Array if !value.is_empty() => {
                let unwound = |(index, item)| Ok(self.indexed(with(document, &self.path, item), ValueBuf::from(index)));
                return next.push_all((0i64..).zip(value.items()).map(unwound));
            }
            _ if (value.is_array() || value.is_nullish()) && !self.preserves => return CONTINUE,
            Kind::Array => with(document, &self.path, Value::MISSING),
            _ => crate::trusted(document.bytes).to_owned(),
        };
        next.push((&self.indexed(single, ValueBuf::null())).into())
    }

    fn reads<'a>(&'a self, visit: &mut dyn FnMut(&'a str)) -> Reads {
        std::iter::once(&self.path).chain(&self.index_path).for_each(|path| visit(path));
        Reads::AtLeast
    }
}

/// The document with `value` at that path, replacing anything on the way that is not a document.
fn with(document: Value, path: &str, value: Value) -> RawDocumentBuf {
    let (name, rest) = path::split(path);
    let document = if document.is_document() { document } else { Value::EMPTY_DOCUMENT };
    let inner = rest.map(|rest| with(document.get(name), rest, value));
    let mut new = Some(inner.as_ref().map_or(value, Value::from));
    let mut out = Writer::new();
    for element in document.elements() {
        match new.take_if(|_| element.name == name.as_bytes()) {
            Some(new) => out.field(name, new),
            None => out.raw(element.raw),
        }
    }
    out.field(name, new.unwrap_or(Value::MISSING));
    out.finish()
}
