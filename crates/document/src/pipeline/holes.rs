//! As in MongoDB, a field that one stage removes and a later one sets returns to its old place. Between the two, documents
//! have a *hole* there: see `Writer::leaving_holes`.
//!
//! Invariant: a document with holes is not BSON, so it goes only to stages that expect it, and never leaves its process.
//! No filter sees a hole, and no value depends on one: see `Expression::evaluate_with_holes`.

use std::borrow::Cow;
use std::collections::BTreeMap;

use bson::{RawDocument, RawDocumentBuf};

use super::{
    Host, Task,
    chain::{Locality, Reads, Stage, Step},
};
use crate::{Result, expression::Expression, path, value::Value};

/// In place of a field's name, stands for all.
pub(super) const ANY: &str = "$$ROOT";

/// The top-level fields in or beneath which a stage may leave a hole, and fill one.
#[derive(Default)]
pub(super) struct Touched<'a> {
    pub(super) leaves: Vec<&'a str>,
    pub(super) fills: Vec<&'a str>,
    /// The expressions that may bring holes along, each with the field that takes its value.
    pub(super) copies: Vec<(&'a str, &'a Expression)>,
}

/// What a stage's expressions are to read.
pub(super) fn visible(document: &RawDocument, has_holes: bool) -> Cow<'_, RawDocument> {
    if has_holes { Cow::Owned(Value::from(document).without_holes()) } else { Cow::Borrowed(document) }
}

/// Most pipelines have no hole that could be filled, and are left as they are.
pub(super) fn keep(mut stages: Vec<Box<dyn Stage>>) -> Vec<Box<dyn Stage>> {
    let passes_holes = passing(&stages).0;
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
    passing(stages).1.by_name.into_keys().map(str::to_owned).collect()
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
        Some(Touched { leaves: self.0.iter().map(String::as_str).collect(), ..Touched::default() })
    }

    fn reads<'a>(&'a self, _: &mut dyn FnMut(&'a str)) -> Reads {
        Reads::AtLeast
    }
}

/// Whether each stage must pass holes on to the next, and which holes in the first one's input could be filled.
fn passing(stages: &[Box<dyn Stage>]) -> (Vec<bool>, Wanted<'_>) {
    let (mut passes, mut wanted) = (vec![false; stages.len()], Wanted::default());
    for (place, stage) in stages.iter().enumerate().rev() {
        let Some(Touched { leaves, fills, copies }) = stage.holes() else {
            wanted = Wanted::default();
            continue;
        };
        if let Some(end) = leaves.iter().filter_map(|name| wanted.until(name)).max() {
            passes[place..end].fill(true);
        }
        let copies: Vec<_> =
            copies.into_iter().filter_map(|(name, value)| Some((value, wanted.until(name)?))).collect();
        for (value, end) in copies {
            if !value.paths(&mut |path| wanted.add(path::split(path).0, end)) {
                wanted.add(ANY, end);
            }
        }
        fills.into_iter().for_each(|name| wanted.add(name, place));
    }
    (passes, wanted)
}

/// For each top-level field, the last stage that could fill a hole from in or beneath it.
#[derive(Default)]
struct Wanted<'a> {
    by_name: BTreeMap<&'a str, usize>,
    last: Option<usize>,
}

impl<'a> Wanted<'a> {
    fn add(&mut self, name: &'a str, place: usize) {
        let known = self.by_name.entry(name).or_default();
        *known = place.max(*known);
        self.last = self.last.max(Some(place));
    }

    fn until(&self, name: &str) -> Option<usize> {
        if name == ANY { self.last } else { self.by_name.get(name).max(self.by_name.get(ANY)).copied() }
    }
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
