#![allow(unused_variables, clippy::todo)]
use crate::Result;
use bson::{RawArray, RawDocument, RawDocumentBuf};
use std::ops::ControlFlow;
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
