//! As in MongoDB, a field that one stage removes and a later one sets returns to its old place. Between the two, documents
//! have a *hole* there: see `Writer::leaving_holes`.
//!
//! Invariant: a document with holes is not BSON, so it goes only to stages that expect it, and never leaves its process.
//! No expression or filter sees a hole.

use std::borrow::Cow;
use std::collections::BTreeMap;

use bson::{RawDocument, RawDocumentBuf};

use super::{
    Host, Task,
    chain::{Locality, Reads, Stage, Step},
};
use crate::{Result, value::Value};

/// The top-level fields in or beneath which a stage may leave a hole, and fill one.
#[derive(Default)]
pub(super) struct Touched<'a> {
    pub(super) leaves: Vec<&'a str>,
    pub(super) fills: Vec<&'a str>,
}

/// What a stage's expressions are to read.
pub(super) fn visible(document: &RawDocument, has_holes: bool) -> Cow<'_, RawDocument> {
    if has_holes { Cow::Owned(Value::from(document).without_holes()) } else { Cow::Borrowed(document) }
}

/// Most pipelines have no hole that could be filled, and are left as they are.
pub(super) fn keep(mut stages: Vec<Box<dyn Stage>>) -> Vec<Box<dyn Stage>> {
    let passes_holes = passing(&stages);
    let mut kept = Vec::with_capacity(stages.len());
    for run in passes_holes.split_inclusive(|passes| !passes) {
        if run.len() == 1 {
            kept.extend(stages.drain(..1));
            continue;
        }
        // A group runs all of these stages or none.
        let has = |locality| stages[..run.len()].iter().any(|stage| stage.locality() == locality);
        let (within, at_end) = match (has(Locality::Router) || has(Locality::Mergeable), has(Locality::Filtering)) {
            (true, _) => (Locality::Router, Locality::Router),
            (false, true) => (Locality::Anywhere, Locality::Filtering),
            (false, false) => (Locality::Anywhere, Locality::Anywhere),
        };
        for (mut stage, &passes) in stages.drain(..run.len()).zip(run) {
            stage.expect_holes();
            kept.push(Box::new(Holed { stage, locality: if passes { within } else { at_end }, is_last: !passes }));
        }
    }
    kept
}

/// The names of the holes in their input that these stages could fill.
pub(super) fn filled_by(stages: &[Box<dyn Stage>]) -> Vec<String> {
    stages.iter().map_while(|stage| stage.holes()).flat_map(|touched| touched.fills).map(str::to_owned).collect()
}

/// As `keep`. If they `fill` any, their input may have holes.
pub(super) fn keep_given(mut stages: Vec<Box<dyn Stage>>, fill: Vec<String>) -> Vec<Box<dyn Stage>> {
    if !fill.is_empty() {
        stages.insert(0, Box::new(Inlet(fill)));
    }
    keep(stages)
}

/// Stands for whatever left holes of these names.
struct Inlet(Vec<String>);

impl Stage for Inlet {
    fn push(&mut self, document: RawDocumentBuf) -> Result<Option<RawDocumentBuf>> {
        Ok(Some(document))
    }

    fn holes(&self) -> Option<Touched<'_>> {
        Some(Touched { leaves: self.0.iter().map(String::as_str).collect(), fills: Vec::new() })
    }

    fn reads<'a>(&'a self, _: &mut dyn FnMut(&'a str)) -> Reads {
        Reads::AtLeast
    }
}

/// Whether each stage must pass holes on to the next.
fn passing(stages: &[Box<dyn Stage>]) -> Vec<bool> {
    let (mut passes, mut first_left) = (vec![false; stages.len()], BTreeMap::new());
    for (place, stage) in stages.iter().enumerate() {
        let Some(Touched { leaves, fills }) = stage.holes() else {
            first_left.clear();
            continue;
        };
        if let Some(&start) = fills.iter().filter_map(|name| first_left.get(name)).min() {
            passes[start..place].fill(true);
        }
        for name in leaves {
            first_left.entry(name).or_insert(place);
        }
    }
    passes
}

/// One of a run of stages that keep holes. The last takes them out.
struct Holed {
    stage: Box<dyn Stage>,
    locality: Locality,
    is_last: bool,
}

impl Holed {
    fn pass_on(&self, document: RawDocumentBuf) -> RawDocumentBuf {
        if self.is_last { Value::from(&document).without_holes() } else { document }
    }
}

impl Stage for Holed {
    fn push(&mut self, document: RawDocumentBuf) -> Result<Option<RawDocumentBuf>> {
        Ok(self.stage.push(document)?.map(|document| self.pass_on(document)))
    }

    fn pull(&mut self, ended: bool) -> Result<Step> {
        Ok(match self.stage.pull(ended)? {
            Step::Document(document) => Step::Document(self.pass_on(document)),
            step => step,
        })
    }

    fn fetch<'a>(&'a mut self, host: &'a mut dyn Host) -> Task<'a, ()> {
        self.stage.fetch(host)
    }

    fn reads<'a>(&'a self, visit: &mut dyn FnMut(&'a str)) -> Reads {
        self.stage.reads(visit)
    }

    fn locality(&self) -> Locality {
        self.locality
    }
}
