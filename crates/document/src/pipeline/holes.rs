//! As in MongoDB, a field that one stage removes and a later one sets returns to its old place, if the first or an earlier
//! stage computed anything. Between the two, documents have a *hole* there: see `Writer::leaving_holes`.
//!
//! Invariant: a document with holes is not BSON, so it goes only to stages that expect it, and never leaves its process.
//! No filter sees a hole, and a hole decides nothing but the order of fields: see also `expression/holes.rs`.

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

/// What MongoDB would have done to the documents before some stage: see `Projection::follow_rewriting`.
#[derive(Clone, Copy, Default)]
pub(super) struct Past {
    pub(super) is_rewritten: bool,
    /// Other branches of a `$facet` may need any field.
    pub(super) is_whole: bool,
}

impl Touched<'_> {
    /// For a stage that has expressions whose results are never given holes, but which may fill some.
    pub(super) fn filling_any_if(mut self, may_fill: bool) -> Self {
        self.fills.extend(may_fill.then_some(ANY));
        self
    }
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
            stages[0].expect_no_holes();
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

/// The paths that MongoDB hands whole to the stage after these, whatever that needs. Nothing if that is all of them.
pub(super) fn surely_whole(stages: &[Box<dyn Stage>]) -> Option<Vec<String>> {
    let mut paths = Vec::new();
    // It runs a filter on the stored document, if it can.
    let mut others = stages.iter().rev().filter(|stage| stage.locality() != Locality::Filtering);
    others.all(|stage| stage.whole_paths(&mut paths)).then_some(paths)
}

/// The names of the holes in their input that these stages could fill.
pub(super) fn filled_by(stages: &[Box<dyn Stage>]) -> Vec<String> {
    passing(stages).1.by_name.into_keys().map(str::to_owned).collect()
}

/// Whether the results of these stages could have holes of their own making, and holes from their input.
pub(super) fn passed_out_by(stages: &mut Vec<Box<dyn Stage>>) -> (bool, bool) {
    stages.push(Box::new(Edge::Outlet));
    let (passes, wanted) = passing(stages);
    let found = (passes.iter().rev().nth(1) == Some(&true), wanted.last == Some(stages.len() - 1));
    stages.pop();
    found
}

/// As `keep`, for the stages within one that is in a run, so that their results keep their holes. Also says whether their
/// input may have any.
pub(super) fn keep_throughout(mut stages: Vec<Box<dyn Stage>>) -> (Vec<Box<dyn Stage>>, bool) {
    stages.push(Box::new(Edge::Outlet));
    let takes_holes = passing(&stages).1.last.is_some();
    if takes_holes {
        stages.insert(0, Box::new(Edge::Inlet));
    }
    let mut kept = keep(stages);
    kept.pop();
    (kept, takes_holes)
}

/// Stands for whatever may leave any hole before some stages, or fill any after them.
enum Edge {
    Inlet,
    Outlet,
}

impl Stage for Edge {
    fn push(&mut self, document: RawDocumentBuf) -> Result<Option<RawDocumentBuf>> {
        Ok(Some(document))
    }

    fn holes(&self) -> Option<Touched<'_>> {
        Some(match self {
            Self::Inlet => Touched { leaves: vec![ANY], ..Touched::default() },
            Self::Outlet => Touched { fills: vec![ANY], ..Touched::default() },
        })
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
        let until = |name, value: &Expression| wanted.until(name).or(value.may_fill_holes().then_some(place));
        let copies: Vec<_> =
            copies.into_iter().filter_map(|(name, value)| Some((value, until(name, value)?))).collect();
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
