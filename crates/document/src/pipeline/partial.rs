//! The stages that a group runs on each page of a scan: filters, and then perhaps a partial group, count or top-k sort.
//!
//! Invariant: the router gets the same answer as if it had run them itself. A group has one thread for everything, so
//! it hands a page over untouched if a document costs too much. So it does if one fails, for a later `$limit` might
//! have spared the pipeline that error.

use std::collections::BTreeSet;

use bson::{RawDocument, RawDocumentBuf};
use bytes::Bytes;

use super::{
    Context, Environment,
    chain::{Chain, Locality, Stage, Step, paths_read},
    stages,
};
use crate::{
    Collation, Needs, Resources, Result, Sample, path,
    value::{Value, Writer},
    work,
};

pub struct Partial {
    collation: Collation,
    needs: Needs,
    /// For a `$sample`, until the first document comes.
    seed: Option<u64>,
    inputs: Vec<Bytes>,
    input_bytes: usize,
    /// Absent once the page is to be handed over untouched.
    progress: Option<Progress>,
}

struct Progress {
    /// The only top-level fields that the stages need, if they are few. Stages copy what they are given, often many times.
    fields: Option<Vec<String>>,
    streaming: Chain,
    mergeable: Option<Box<dyn Stage>>,
    resources: Resources,
    outputs: Vec<RawDocumentBuf>,
    output_bytes: usize,
}

const PATHS_MAX: usize = 64;
/// A few milliseconds.
const DOCUMENT_WORK_MAX: usize = 4 << 20;

/// Each output ends with one of these: a last field with no name, so that it is still a document.
const UNTOUCHED: &[u8] = &[8, 0, 0, 0];
const PROCESSED: &[u8] = &[8, 0, 1, 0];

impl Partial {
    /// From `Source::partial`.
    pub fn parse(partial: &RawDocument) -> Result<Self> {
        let collation = Collation::of_filter(partial).unwrap_or_default();
        let context = Context::outermost(Environment { collation, ..Environment::default() });
        let specs = stages::split(Value::from(partial).get("stages"))?;
        let mut stages = collation.apply(|| stages::parse(&specs, &context))?;
        let paths = paths_read(&stages).filter(|paths| paths.len() <= PATHS_MAX);
        let fields =
            paths.as_ref().map(|paths| BTreeSet::from_iter(paths.iter().map(|it| path::split(it).0.to_owned())));
        let mut needs =
            Needs { paths: paths.map(|it| it.into_iter().map(str::to_owned).collect()), ..Needs::default() };
        if let Some(first) = stages.first_mut() {
            (needs.first, needs.only_counts) = (first.first_of_each(), first.push_count(0)?);
        }
        let seed = Value::from(partial).get("seed").integer().map(i64::cast_unsigned);
        if let (Some(seed), [("$sample", operand), ..]) = (seed, &specs[..]) {
            needs.sample = operand.get("size").integer().map(|size| Sample { size: size.cast_unsigned(), seed });
        }
        let streams = |stage: &dyn Stage| matches!(stage.locality(), Locality::Anywhere | Locality::Filtering);
        let streaming = stages.iter().take_while(|stage| streams(&***stage)).count();
        let mergeable = stages.drain(streaming..).next().filter(|stage| stage.locality() == Locality::Mergeable);
        let (streaming, resources) = (Chain::new(stages), context.environment.resources.clone());
        let progress = Progress {
            fields: fields.map(Vec::from_iter),
            streaming,
            mergeable,
            resources,
            outputs: Vec::new(),
            output_bytes: 0,
        };
        Ok(Self { collation, needs, seed, inputs: Vec::new(), input_bytes: 0, progress: Some(progress) })
    }

    pub fn into_needs(self) -> Needs {
        self.needs
    }

    /// For one that `only_counts`, in place of adding each document.
    pub fn add_count(&mut self, count: usize) -> Result<()> {
        let stage = self.progress.as_mut().and_then(|progress| progress.mergeable.as_mut());
        self.collation.bounded(|| stage.map_or(Ok(()), |stage| stage.push_count(count).map(drop)))
    }

    /// If its documents were picked for a `Sample`, their share of all.
    pub fn note_share(&mut self, share: f64) {
        self.progress.iter_mut().flat_map(|progress| &mut progress.mergeable).for_each(|stage| stage.note_share(share));
    }

    pub fn add(&mut self, document: Bytes) {
        if let (Some(seed), Some(Progress { mergeable: Some(stage), .. })) = (self.seed.take(), &mut self.progress) {
            // No two pages begin with the same document, so each draws numbers of its own.
            stage.reseed(xxhash_rust::xxh3::xxh3_64_with_seed(&document, seed));
        }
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
        let document = match &self.fields {
            Some(fields) => {
                let mut needed = Writer::new();
                let elements = Value::from(document).elements();
                let elements = elements.filter(|element| fields.iter().any(|name| name.as_bytes() == element.name));
                elements
                    .take(if fields.is_empty() { 0 } else { usize::MAX })
                    .for_each(|element| needed.raw(element.raw));
                needed.finish()
            }
            None => document.to_owned(),
        };
        if let (Some(stage), []) = (&mut self.mergeable, self.streaming.stages()) {
            return stage.push(document).map(drop);
        }
        self.streaming.push(document);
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
