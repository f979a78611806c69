//! The crate's signatures, ahead of their implementations.
#![allow(unused_variables, clippy::todo)]
use crate::{Error, Result};
use bson::{RawArray, RawBsonRef, RawDocument, RawDocumentBuf, oid::ObjectId};
use smallvec::SmallVec;
use std::{borrow::Cow, cmp::Ordering, ops::ControlFlow};

pub const DOCUMENT_BYTES_MAX: usize = 16 << 20;
/// The full structural check, made once on entry.
pub fn validate(bytes: &[u8]) -> Result<&RawDocument> {
    Ok(RawDocument::from_bytes(bytes)?)
}
/// For bytes validated earlier.
pub fn trusted(bytes: &[u8]) -> &RawDocument {
    RawDocument::from_bytes(bytes).expect("validated earlier")
}
pub fn field<'a>(doc: &'a RawDocument, name: &str) -> Option<RawBsonRef<'a>> {
    doc.get(name).ok().flatten()
}
/// Applies the rules for an insert: `_id` present, first and legal; size; depth.
pub fn storable(doc: &RawDocument, new_id: impl FnOnce() -> ObjectId) -> Result<Cow<'_, RawDocument>> {
    todo!()
}
pub fn compare(a: RawBsonRef, b: RawBsonRef) -> Ordering {
    todo!()
}
pub mod key {
    use bson::RawBsonRef;
    pub fn encode(value: RawBsonRef, out: &mut Vec<u8>) {
        todo!()
    }
    pub fn hash(value: RawBsonRef) -> i64 {
        todo!()
    }
}
/// The keys in `[start, end)`.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct KeyRange {
    pub start: Vec<u8>,
    pub end: Vec<u8>,
}
impl KeyRange {
    pub fn full() -> Self {
        Self { start: vec![], end: vec![0xFF] }
    }
    pub fn contains(&self, key: &[u8]) -> bool {
        self.start.as_slice() <= key && key < self.end.as_slice()
    }
}
#[derive(Clone, Debug, Default)]
pub struct Filter {}
impl Filter {
    pub fn parse(filter: &RawDocument) -> Result<Filter> {
        todo!()
    }
    pub fn matches(&self, doc: &RawDocument) -> Result<bool> {
        todo!()
    }
    pub fn equality(&self, path: &str) -> Option<RawBsonRef<'_>> {
        todo!()
    }
}
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyPattern {}
impl KeyPattern {
    pub fn parse(pattern: &RawDocument) -> Result<KeyPattern> {
        todo!()
    }
    pub fn as_document(&self) -> &RawDocument {
        todo!()
    }
    pub fn is_hashed(&self) -> bool {
        todo!()
    }
    pub fn paths(&self) -> impl Iterator<Item = &str> {
        std::iter::empty()
    }
    pub fn shard_key(&self, doc: &RawDocument) -> Result<Vec<u8>> {
        todo!()
    }
    pub fn encode_bound(&self, bound: &RawDocument) -> Result<Vec<u8>> {
        todo!()
    }
    pub fn ranges(&self, filter: &Filter) -> Vec<KeyRange> {
        todo!()
    }
}
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IndexSpec {}
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct IndexKeys {
    pub keys: SmallVec<[Vec<u8>; 1]>,
    pub multikey: bool,
}
impl IndexSpec {
    pub fn parse(spec: &RawDocument) -> Result<IndexSpec> {
        todo!()
    }
    pub fn name(&self) -> &str {
        todo!()
    }
    pub fn pattern(&self) -> &KeyPattern {
        todo!()
    }
    pub fn is_unique(&self) -> bool {
        todo!()
    }
    pub fn to_document(&self) -> RawDocumentBuf {
        todo!()
    }
    pub fn keys(&self, doc: &RawDocument) -> Result<IndexKeys> {
        todo!()
    }
    pub fn duplicate_key_error(&self, namespace: &str, doc: &RawDocument) -> Error {
        todo!()
    }
    pub fn primary() -> &'static IndexSpec {
        todo!()
    }
}
#[derive(Clone, Copy, Debug)]
pub struct Candidate<'a> {
    pub spec: &'a IndexSpec,
    pub multikey: bool,
}
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Plan {
    pub index: Option<usize>,
    pub ranges: Vec<KeyRange>,
    pub reverse: bool,
    pub ordered: bool,
    pub point: Option<Vec<u8>>,
}
pub fn plan(filter: &Filter, sort: Option<&Sort>, hint: Option<RawBsonRef>, candidates: &[Candidate]) -> Result<Plan> {
    todo!()
}
#[derive(Clone, Debug)]
pub struct Sort {}
impl Sort {
    pub fn parse(sort: &RawDocument) -> Result<Sort> {
        todo!()
    }
    pub fn key(&self, doc: &RawDocument) -> Result<Vec<u8>> {
        todo!()
    }
}
#[derive(Clone, Debug)]
pub struct Projection {}
impl Projection {
    pub fn parse(projection: &RawDocument) -> Result<Projection> {
        todo!()
    }
    pub fn apply(&self, doc: &RawDocument, filter: &Filter) -> Result<RawDocumentBuf> {
        todo!()
    }
}
#[derive(Clone, Copy, Debug)]
pub struct UpdateContext {
    pub now: bson::DateTime,
    pub timestamp: bson::Timestamp,
}
#[derive(Clone, Debug)]
pub struct Update {}
impl Update {
    pub fn parse(statement: &RawDocument) -> Result<Update> {
        todo!()
    }
    pub fn is_replacement(&self) -> bool {
        todo!()
    }
    pub fn apply(&self, doc: &RawDocument, filter: &Filter, context: &UpdateContext) -> Result<RawDocumentBuf> {
        todo!()
    }
    pub fn upsert(&self, filter: &Filter, context: &UpdateContext, new_id: ObjectId) -> Result<RawDocumentBuf> {
        todo!()
    }
}
/// A pipeline's leading stages, which the caller runs as a find.
#[derive(Clone, Debug, Default)]
pub struct Source {
    pub filter: RawDocumentBuf,
    pub sort: Option<RawDocumentBuf>,
    pub skip: u64,
    pub limit: Option<u64>,
    pub projection: Option<RawDocumentBuf>,
}
pub struct Pipeline {}
impl Pipeline {
    pub fn parse(stages: &RawArray, now: bson::DateTime) -> Result<Pipeline> {
        todo!()
    }
    pub fn source(&self) -> &Source {
        todo!()
    }
    pub fn push(&mut self, doc: &RawDocument, out: &mut Vec<RawDocumentBuf>) -> Result<ControlFlow<()>> {
        todo!()
    }
    pub fn finish(&mut self, out: &mut Vec<RawDocumentBuf>) -> Result<()> {
        todo!()
    }
}
