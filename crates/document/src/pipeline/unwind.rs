//! `$unwind`: one document for each item of an array.

use bson::RawDocumentBuf;

use super::{
    Context,
    chain::{Locality, Reads, Stage, Step},
    holes::Touched,
};
use crate::{
    Reservation, Result, path,
    value::{Kind, Value, ValueBuf},
};

pub(super) struct Unwind {
    path: String,
    index_path: Option<String>,
    /// Whether a document with no items is passed on.
    preserves: bool,
    has_holes: bool,
    unwinding: Option<Unwinding>,
    memory: Reservation,
}

struct Unwinding {
    document: RawDocumentBuf,
    /// The next item's place in the array, in items and in bytes.
    index: i64,
    bytes_done: usize,
}

impl Unwind {
    pub(super) fn parse(operand: Value, context: &Context) -> Result<Self> {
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
        Ok(Self {
            path: path.to_owned(),
            index_path,
            preserves,
            has_holes: false,
            unwinding: None,
            memory: context.reserve(),
        })
    }

    fn value_in<'a>(&self, document: &'a RawDocumentBuf) -> Value<'a> {
        match path::descend(document.into(), &self.path) {
            (value, None) => value,
            _ => Value::MISSING,
        }
    }

    fn indexed(&self, document: RawDocumentBuf, index: ValueBuf) -> Result<RawDocumentBuf> {
        match &self.index_path {
            Some(path) => super::bounded(path::with((&document).into(), path, index.view())),
            None => Ok(document),
        }
    }

    /// An empty array is removed, but the index may take its place.
    fn without_array(&self, document: &RawDocumentBuf) -> Result<RawDocumentBuf> {
        let emptied = path::with_or_hole(document.into(), &self.path, Value::MISSING, true);
        let indexed = self.indexed(emptied, ValueBuf::null())?;
        Ok(if self.has_holes { indexed } else { Value::from(&indexed).without_holes() })
    }
}

impl Stage for Unwind {
    fn push(&mut self, document: RawDocumentBuf) -> Result<Option<RawDocumentBuf>> {
        let value = self.value_in(&document);
        let single = match value.kind {
            Kind::Array if !value.is_empty() => {
                self.memory.resize(document.as_bytes().len())?;
                self.unwinding = Some(Unwinding { document, index: 0, bytes_done: 0 });
                return Ok(None);
            }
            _ if (value.is_array() || value.is_nullish()) && !self.preserves => return Ok(None),
            Kind::Array => return self.without_array(&document).map(Some),
            _ => document,
        };
        self.indexed(single, ValueBuf::null()).map(Some)
    }

    fn pull(&mut self, ended: bool) -> Result<Step> {
        let Some(Unwinding { document, index, bytes_done }) = self.unwinding.take() else {
            return Ok(Step::idle(ended));
        };
        let Some(item) = self.value_in(&document).elements_after(bytes_done).next() else {
            return self.memory.resize(0).map(|()| Step::idle(ended));
        };
        let unwound = self.indexed(path::with((&document).into(), &self.path, item.value), index.into())?;
        self.unwinding = Some(Unwinding { bytes_done: bytes_done + item.raw.len(), index: index + 1, document });
        Ok(Step::Document(unwound))
    }

    fn holes(&self) -> Option<Touched<'_>> {
        let leaves = Vec::from_iter(self.preserves.then(|| path::split(&self.path).0));
        Some(Touched {
            leaves,
            fills: self.index_path.iter().map(|path| path::split(path).0).collect(),
            copies: Vec::new(),
        })
    }

    fn expect_holes(&mut self) {
        self.has_holes = true;
    }

    fn reads<'a>(&'a self, visit: &mut dyn FnMut(&'a str)) -> Reads {
        std::iter::once(&self.path).chain(&self.index_path).for_each(|path| visit(path));
        Reads::AtLeast
    }

    fn locality(&self) -> Locality {
        Locality::Anywhere
    }
}
