//! Aggregation pipelines. The caller pushes documents in, and each stage pushes its results to the next.
//!
//! Invariant: memory is bounded. A stage that must hold documents fails once it holds `MEMORY_BYTES_MAX`, and so does
//! a single call that produces more than a few times that.

mod facet;
mod group;
mod namespaces;
mod output;
mod reshape;
mod sort;
mod source;
mod stages;
mod unwind;

use std::ops::ControlFlow;

use bson::{DateTime, RawArray, RawDocument, RawDocumentBuf};

pub(crate) use self::reshape::Reshape;
pub use self::{
    namespaces::{Access, namespaces},
    source::Source,
};
use crate::{DOCUMENT_BYTES_MAX, Result, expression::Scope, value::Value};

pub struct Pipeline {
    source: Source,
    stages: Vec<Box<dyn Stage>>,
    now: DateTime,
}

const STAGES_MAX: usize = 1000;
const MEMORY_BYTES_MAX: usize = 100 << 20;
const OUTPUT_BYTES_MAX: usize = 4 * MEMORY_BYTES_MAX;

impl Pipeline {
    /// `now` is the value of `$$NOW`, and the seed for `$sample`.
    pub fn parse(stages: &RawArray, now: DateTime) -> Result<Self> {
        let specs = stages::split(stages.into())?;
        let mut stages = stages::parse(&specs)?;
        let source = Source::take(&specs, &mut stages);
        Ok(Self { source, stages, now })
    }

    /// The leading stages, which the caller runs as a find. They are not run again here.
    pub fn source(&self) -> &Source {
        &self.source
    }

    /// Takes the source's next document. `Break` means that no more can change the result.
    pub fn push(&mut self, document: &RawDocument, out: &mut Vec<RawDocumentBuf>) -> Result<ControlFlow<()>> {
        Next { stages: &mut self.stages, sink: &mut sink(out), now: self.now }.push(document.into())
    }

    /// Ends the input, even after a `Break`.
    pub fn finish(&mut self, out: &mut Vec<RawDocumentBuf>) -> Result<()> {
        Next { stages: &mut self.stages, sink: &mut sink(out), now: self.now }.finish()
    }
}

fn sink(out: &mut Vec<RawDocumentBuf>) -> impl FnMut(Value) -> Result<()> {
    let mut bytes = 0;
    move |document| {
        let size = document.bytes.len();
        ensure!(
            size <= DOCUMENT_BYTES_MAX,
            BSONObjectTooLarge,
            "a result of {size} bytes exceeds the maximum document size"
        );
        bytes += size;
        ensure!(
            bytes <= OUTPUT_BYTES_MAX,
            ExceededMemoryLimit,
            "the pipeline produced over {OUTPUT_BYTES_MAX} bytes in one step"
        );
        out.push(crate::trusted(document.bytes).to_owned());
        Ok(())
    }
}

type Flow = Result<ControlFlow<()>>;

const CONTINUE: Flow = Ok(ControlFlow::Continue(()));

trait Stage: Send {
    fn push(&mut self, document: Value, next: &mut Next) -> Flow;

    /// Passes on whatever the stage has held back.
    fn finish(&mut self, _next: &mut Next) -> Result<()> {
        Ok(())
    }

    /// Calls `visit` with each path that the stage reads.
    fn reads<'a>(&'a self, visit: &mut dyn FnMut(&'a str)) -> Reads;
}

#[derive(PartialEq, Eq)]
enum Reads {
    /// The stage needs the paths visited, and passes no others on.
    Only,
    /// It needs the paths visited, and later stages may need more.
    AtLeast,
    Anything,
}

impl Reads {
    fn if_known(self, known: bool) -> Self {
        if known { self } else { Self::Anything }
    }
}

/// The rest of a pipeline.
struct Next<'a> {
    stages: &'a mut [Box<dyn Stage>],
    sink: &'a mut dyn FnMut(Value) -> Result<()>,
    now: DateTime,
}

impl Next<'_> {
    fn push(&mut self, document: Value) -> Flow {
        match self.stages.split_first_mut() {
            Some((stage, stages)) => stage.push(document, &mut Next { stages, sink: self.sink, now: self.now }),
            None => (self.sink)(document).map(ControlFlow::Continue),
        }
    }

    /// Pushes documents for as long as they are wanted.
    fn push_all(&mut self, documents: impl IntoIterator<Item = Result<RawDocumentBuf>>) -> Flow {
        for document in documents {
            if self.push((&document?).into())?.is_break() {
                return Ok(ControlFlow::Break(()));
            }
        }
        CONTINUE
    }

    fn finish(self) -> Result<()> {
        let mut remaining = self.stages;
        while let Some((stage, stages)) = remaining.split_first_mut() {
            stage.finish(&mut Next { stages, sink: self.sink, now: self.now })?;
            remaining = stages;
        }
        Ok(())
    }

    fn scope<'a>(&self, document: Value<'a>) -> Scope<'a> {
        Scope::new(document, Some(self.now))
    }
}

/// The bytes that a stage holds.
#[derive(Default)]
struct Memory(usize);

impl Memory {
    fn grow(&mut self, stage: &str, bytes: isize) -> Result<()> {
        self.0 = self.0.saturating_add_signed(bytes);
        ensure!(
            self.0 <= MEMORY_BYTES_MAX,
            QueryExceededMemoryLimitNoDiskUseAllowed,
            "{stage} exceeded its memory limit of {MEMORY_BYTES_MAX} bytes, and Waybill does not spill to disk"
        );
        Ok(())
    }
}

/// For stages that nest their input, which could otherwise deepen it without limit.
fn bounded(document: RawDocumentBuf) -> Result<RawDocumentBuf> {
    crate::validate::check_computed_depth((&document).into()).map(|()| document)
}
