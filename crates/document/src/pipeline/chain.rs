//! What a stage is, and how documents move along a list of them.
//!
//! One document moves at a time, as far down as it can. When it stops, the nearest stage above is asked for another,
//! so a stage is given a document only when it has nothing left to pass on.

use bson::RawDocumentBuf;

use super::{Host, Task, holes::Touched};
use crate::{FirstOfEach, Result, work};

pub(super) trait Stage: Send {
    /// May answer with a document at once, as a stage that keeps nothing does.
    fn push(&mut self, document: RawDocumentBuf) -> Result<Option<RawDocumentBuf>>;

    /// Passes on what the stage has kept. Once its input has `ended`, it must not be `Hungry`.
    fn pull(&mut self, ended: bool) -> Result<Step> {
        Ok(Step::idle(ended))
    }

    /// Called after `Step::Fetch`.
    fn fetch<'a>(&'a mut self, _host: &'a mut dyn Host) -> Task<'a, ()> {
        Box::pin(async { Ok(()) })
    }

    /// Calls `visit` with each path that the stage reads.
    fn reads<'a>(&'a self, visit: &mut dyn FnMut(&'a str)) -> Reads;

    /// Adds the paths that it reads or sets as a whole. Returns false if those may be all that it passes on.
    fn whole_paths(&self, paths: &mut Vec<String>) -> bool {
        self.reads(&mut |path| paths.push(path.to_owned())) == Reads::AtLeast
    }

    fn locality(&self) -> Locality {
        Locality::Router
    }

    /// Present if it makes no use of the other documents.
    fn first_of_each(&self) -> Option<FirstOfEach> {
        None
    }

    /// If it only counts its input: takes so many documents unseen, and returns true.
    fn push_count(&mut self, _count: usize) -> Result<bool> {
        Ok(false)
    }

    /// For one that draws random numbers.
    fn reseed(&mut self, _seed: u64) {}

    /// For a `$sample`: its input was itself picked at random, as this share of the documents.
    fn note_share(&mut self, _share: f64) {}

    /// Nothing if it cannot be given documents with holes.
    fn holes(&self) -> Option<Touched<'_>> {
        None
    }

    /// From now on it is given documents with holes, and keeps them.
    fn expect_holes(&mut self) {}

    /// One of the two is called, once, before it runs.
    fn expect_no_holes(&mut self) {}

    /// For `Locality::Mergeable`: gives up all that it holds, in a form that another copy can `merge`.
    fn take_partials(&mut self) -> Result<Vec<RawDocumentBuf>> {
        Ok(Vec::new())
    }

    fn merge(&mut self, partial: RawDocumentBuf) -> Result<()> {
        self.push(partial).map(drop)
    }
}

pub(super) enum Step {
    Document(RawDocumentBuf),
    /// It needs more input.
    Hungry,
    /// It has done a little work, and has more to do.
    Again,
    /// It needs the host.
    Fetch,
    /// It will pass on no more, and wants no more.
    End,
}

#[derive(PartialEq, Eq)]
pub(super) enum Reads {
    /// The stage needs the paths visited, and passes no others on.
    Only,
    /// It needs the paths visited, and later stages may need more.
    AtLeast,
    Anything,
}

/// Whether a stage can run in the groups, on each page of documents apart.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Locality {
    /// Yes, though that alone saves nothing.
    Anywhere,
    /// Yes, and fewer documents then travel.
    Filtering,
    /// Yes, if the router merges what they make.
    Mergeable,
    Router,
}

pub(super) struct Chain {
    /// Those that have ended are dropped, with all above them.
    stages: Vec<Box<dyn Stage>>,
    /// The stage that `moving` enters next, or beneath the one to pull from.
    place: usize,
    moving: Option<RawDocumentBuf>,
    /// The first stage gets no more input.
    ended: bool,
}

/// What a move costs besides its document's bytes.
const MOVE_WORK: usize = 8 * work::STEP_WORK;

impl Chain {
    pub(super) fn new(stages: Vec<Box<dyn Stage>>) -> Self {
        Self { stages, place: 0, moving: None, ended: false }
    }

    /// This and the next two are for a chain that is `Hungry`.
    pub(super) fn push(&mut self, document: RawDocumentBuf) {
        self.moving = Some(document);
    }

    /// Takes what the first so many stages made elsewhere.
    pub(super) fn push_after(&mut self, stages: usize, output: RawDocumentBuf) -> Result<()> {
        self.place = stages;
        match &mut self.stages[stages - 1] {
            last if last.locality() == Locality::Mergeable => work::bounded(|| last.merge(output))?,
            _ => self.moving = Some(output),
        }
        Ok(())
    }

    pub(super) fn end(&mut self) {
        (self.ended, self.place) = (true, self.stages.len().min(1));
    }

    pub(super) fn has_ended(&self) -> bool {
        self.ended
    }

    /// Gives a document, `Hungry` or `End`.
    pub(super) async fn pull(&mut self, host: &mut dyn Host) -> Result<Step> {
        loop {
            if let Some(pause) = host.pause(self.moving_bytes()) {
                pause.await?;
            }
            match self.step()? {
                Step::Again => {}
                Step::Fetch => self.stages[self.place - 1].fetch(host).await?,
                step => return Ok(step),
            }
        }
    }

    pub(super) fn step(&mut self) -> Result<Step> {
        work::charge(MOVE_WORK + self.moving_bytes());
        if let Some(document) = self.moving.take() {
            let Some(stage) = self.stages.get_mut(self.place) else { return Ok(Step::Document(document)) };
            self.moving =
                crate::collation::sparing(document.as_bytes().len(), || work::bounded(|| stage.push(document)))?;
            self.place += 1;
            return Ok(Step::Again);
        }
        let Some(above) = self.place.checked_sub(1) else { return Ok(Step::idle(self.ended)) };
        match self.stages[above].pull(self.ended && above == 0)? {
            Step::Document(document) => self.moving = Some(document),
            Step::Hungry => self.place = above,
            Step::End => {
                self.stages.drain(..=above);
                self.end();
            }
            step => return Ok(step),
        }
        Ok(Step::Again)
    }

    fn moving_bytes(&self) -> usize {
        self.moving.as_ref().map_or(0, |document| document.as_bytes().len())
    }

    pub(super) fn stages(&self) -> &[Box<dyn Stage>] {
        &self.stages
    }
}

/// The only paths of their input that these stages read or pass on, if that can be told.
pub(super) fn paths_read(stages: &[Box<dyn Stage>]) -> Option<Vec<&str>> {
    let mut paths = Vec::new();
    let last = stages.iter().map(|stage| stage.reads(&mut |path| paths.push(path))).find(|it| *it != Reads::AtLeast)?;
    (last == Reads::Only).then_some(paths)
}

impl Step {
    /// From a stage that holds nothing.
    pub(super) fn idle(ended: bool) -> Self {
        if ended { Self::End } else { Self::Hungry }
    }
}

impl Reads {
    pub(super) fn if_known(self, known: bool) -> Self {
        if known { self } else { Self::Anything }
    }
}
