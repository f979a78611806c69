//! The stages that a group runs on each page of a scan: filters, and then perhaps a partial group, count or top-k sort.
//!
//! Invariant: the router gets the same answer as if it had run them itself. A group has one thread for everything, so
//! it hands over as it stands any document that costs too much, and any that fails: a later `$limit` might have spared
//! the pipeline that error.

use std::sync::Arc;

use bson::{RawDocument, RawDocumentBuf};

use super::{
    Context, Environment,
    chain::{Chain, Locality, Stage, Step},
    stages,
};
use crate::regex::RegexBudget;
use crate::{Result, WorkMeter, value::Value};

pub struct Partial<'a> {
    specs: Vec<stages::Spec<'a>>,
    context: Context,
    streaming: Chain,
    mergeable: Option<Box<dyn Stage>>,
    outputs: Vec<Vec<u8>>,
    output_bytes: usize,
}

const DOCUMENT_WORK_MAX: usize = 4 << 20;

/// Each output ends with one of these: a last field with no name, so that it is still a document.
const UNTOUCHED: &[u8] = &[8, 0, 0, 0];
const PROCESSED: &[u8] = &[8, 0, 1, 0];

impl<'a> Partial<'a> {
    /// From `Source::partial`.
    pub fn parse(partial: &'a RawDocument) -> Result<Self> {
        let _budget = RegexBudget::open();
        let mut specs = stages::split(Value::from(partial).get("stages"))?;
        let context = Context { environment: Arc::new(Environment::default()), depth: 0 };
        let mut stages = stages::parse(&specs, &context)?;
        let streams = |stage: &dyn Stage| matches!(stage.locality(), Locality::Anywhere | Locality::Filtering);
        specs.truncate(stages.iter().take_while(|stage| streams(&***stage)).count());
        let mergeable = stages.drain(specs.len()..).next().filter(|stage| stage.locality() == Locality::Mergeable);
        Ok(Self { specs, context, streaming: Chain::new(stages), mergeable, outputs: Vec::new(), output_bytes: 0 })
    }

    pub fn add(&mut self, document: &RawDocument) -> Result<()> {
        let Some(results) = self.stream(document) else {
            self.streaming = Chain::new(stages::parse(&self.specs, &self.context)?);
            // What came before it must be merged before it.
            self.flush()?;
            self.output(document.to_owned(), UNTOUCHED);
            return Ok(());
        };
        for result in results {
            match &mut self.mergeable {
                Some(stage) => drop(stage.push(result)?),
                None => self.output(result, PROCESSED),
            }
        }
        Ok(())
    }

    /// About how large the outputs would be now.
    pub fn bytes(&self) -> usize {
        self.output_bytes + self.context.environment.resources.used_bytes()
    }

    pub fn finish(mut self) -> Result<Vec<Vec<u8>>> {
        self.flush().map(|()| self.outputs)
    }

    fn stream(&mut self, document: &RawDocument) -> Option<Vec<RawDocumentBuf>> {
        let (meter, mut results) = (WorkMeter::start(), Vec::new());
        self.streaming.push(document.to_owned());
        while meter.read() <= DOCUMENT_WORK_MAX + document.as_bytes().len() {
            match self.streaming.step().ok()? {
                Step::Document(result) => results.push(result),
                Step::Hungry => return Some(results),
                _ => {}
            }
        }
        None
    }

    fn flush(&mut self) -> Result<()> {
        let partials = self.mergeable.as_mut().map(|stage| stage.take_partials()).transpose()?;
        partials.into_iter().flatten().for_each(|partial| self.output(partial, PROCESSED));
        Ok(())
    }

    fn output(&mut self, document: RawDocumentBuf, mark: &[u8]) {
        let mut output = document.into_bytes();
        replace_end(&mut output, 1, mark);
        self.output_bytes += output.len();
        self.outputs.push(output);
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
