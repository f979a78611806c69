//! The stages that a group runs on each page of a scan: filters, and then perhaps a partial group, count or top-k sort.
//!
//! Invariant: the router gets the same answer as if it had run them itself. A group has one thread for everything, so
//! it hands a page over untouched if a document costs too much. So it does if one fails, for a later `$limit` might
//! have spared the pipeline that error.

use std::sync::Arc;

use bson::{RawDocument, RawDocumentBuf};
use bytes::Bytes;

use super::{
    Context, Environment,
    chain::{Chain, Locality, Stage, Step},
    stages,
};
use crate::{Collation, Resources, Result, value::Value, work};

pub struct Partial {
    collation: Collation,
    inputs: Vec<Bytes>,
    input_bytes: usize,
    /// Absent once the page is to be handed over untouched.
    progress: Option<Progress>,
}

struct Progress {
    streaming: Chain,
    mergeable: Option<Box<dyn Stage>>,
    resources: Resources,
    outputs: Vec<RawDocumentBuf>,
    output_bytes: usize,
}

/// A few milliseconds.
const DOCUMENT_WORK_MAX: usize = 4 << 20;

/// Each output ends with one of these: a last field with no name, so that it is still a document.
const UNTOUCHED: &[u8] = &[8, 0, 0, 0];
const PROCESSED: &[u8] = &[8, 0, 1, 0];

impl Partial {
    /// From `Source::partial`.
    pub fn parse(partial: &RawDocument) -> Result<Self> {
        let collation = Collation::of_filter(partial).unwrap_or_default();
        let context = Context { environment: Arc::new(Environment { collation, ..Environment::default() }), depth: 0 };
        let specs = stages::split(Value::from(partial).get("stages"))?;
        let mut stages = collation.apply(|| stages::parse(&specs, &context))?;
        let streams = |stage: &dyn Stage| matches!(stage.locality(), Locality::Anywhere | Locality::Filtering);
        let streaming = stages.iter().take_while(|stage| streams(&***stage)).count();
        let mergeable = stages.drain(streaming..).next().filter(|stage| stage.locality() == Locality::Mergeable);
        let (streaming, resources) = (Chain::new(stages), context.environment.resources.clone());
        let progress = Progress { streaming, mergeable, resources, outputs: Vec::new(), output_bytes: 0 };
        Ok(Self { collation, inputs: Vec::new(), input_bytes: 0, progress: Some(progress) })
    }

    pub fn add(&mut self, document: Bytes) {
        let allowed = DOCUMENT_WORK_MAX + 4 * document.len();
        let add = |progress: &mut Progress| work::within(allowed, || progress.add(crate::trusted(&document)));
        self.progress.take_if(|progress| self.collation.apply(|| add(progress)).is_err());
        self.input_bytes += document.len();
        self.inputs.push(document);
    }

    /// About how large the outputs would be now.
    pub fn bytes(&self) -> usize {
        self.progress.as_ref().map_or(self.input_bytes, |it| it.output_bytes + it.resources.used_bytes())
    }

    pub fn finish(self) -> Result<Vec<Vec<u8>>> {
        let marked = |document: &[u8], mark| {
            let mut output = document.to_vec();
            replace_end(&mut output, 1, mark);
            output
        };
        let outputs = match self.progress {
            Some(Progress { mergeable: Some(mut stage), .. }) => {
                crate::faults::contain(|| self.collation.apply(|| stage.take_partials()))?
            }
            Some(progress) => progress.outputs,
            None => return Ok(self.inputs.iter().map(|input| marked(input, UNTOUCHED)).collect()),
        };
        Ok(outputs.iter().map(|output| marked(output.as_bytes(), PROCESSED)).collect())
    }
}

impl Progress {
    fn add(&mut self, document: &RawDocument) -> Result<()> {
        self.streaming.push(document.to_owned());
        loop {
            match (self.streaming.step()?, &mut self.mergeable) {
                (Step::Document(result), Some(stage)) => drop(stage.push(result)?),
                (Step::Document(result), None) => {
                    self.output_bytes += result.as_bytes().len();
                    self.outputs.push(result);
                }
                (Step::Again, _) => {}
                _ => return Ok(()),
            }
        }
    }
}

/// Puts an output into the router's chain, whose first `stages` are those that the group ran.
pub(super) fn receive(mut output: Vec<u8>, stages: usize, chain: &mut Chain) -> Result<()> {
    let is_processed = output.ends_with(PROCESSED);
    replace_end(&mut output, PROCESSED.len(), &[0]);
    // Those bytes may have been a part of some other field.
    ensure!(crate::is_well_formed(&output), InternalError, "a group sent a malformed result");
    let document = RawDocumentBuf::from_bytes(output)?;
    if is_processed {
        return chain.push_after(stages, document);
    }
    chain.push(document);
    Ok(())
}

fn replace_end(document: &mut Vec<u8>, bytes: usize, end: &[u8]) {
    document.splice(document.len().saturating_sub(bytes).., end.iter().copied());
    let length = (document.len() as u32).to_le_bytes();
    document.iter_mut().zip(length).for_each(|(byte, new)| *byte = new);
}
