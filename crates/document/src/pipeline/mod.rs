//! Aggregation pipelines. The caller pulls results out, and is the `Host` through which collections are read.
//!
//! Invariants: all that a stage keeps is counted against the process's `Resources`, and no step handles more than one
//! document, so the host is asked often whether to pause. Between two results a pipeline is plain data, which any
//! thread can carry on with.

mod arguments;
mod bucket_auto;
mod chain;
mod densify;
mod destination;
mod facet;
mod fill;
mod granularity;
mod graph;
mod group;
mod holes;
mod join_key;
mod lookup;
mod measured;
mod namespaces;
mod output;
mod partial;
mod redact;
mod reorder;
mod reshape;
mod sort;
mod source;
mod stages;
mod union;
mod unwind;
mod window;

use std::{
    any::Any,
    collections::BTreeMap,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bson::{RawArray, RawArrayBuf, RawDocumentBuf};

pub(crate) use self::reshape::Reshape;
use self::{
    chain::{Chain, Step},
    stages::Spec,
};
pub use self::{
    destination::{Destination, Merge, Unmatched},
    namespaces::{Access, namespaces},
    partial::Partial,
    reorder::lets_filters_past,
    source::Source,
};
use crate::{
    Collation, DOCUMENT_BYTES_MAX, FirstOfEach, PatternMeter, Reservation, Resources, Result, Variables,
    accumulator::ENTRY_BYTES,
    expression::may_be_random,
    faults,
    value::{Value, ValueBuf},
    work,
};

pub struct Pipeline {
    input: Input,
    chain: Chain,
    destination: Option<Destination>,
    /// For the parsed stages themselves, and any documents that were given.
    memory: Reservation,
    collation: Collation,
}

/// What a pipeline shares with those nested in it.
#[derive(Default)]
pub struct Environment {
    /// Where the collections that stages name are.
    pub database: String,
    pub resources: Resources,
    pub collation: Collation,
    /// Whether a `Source` is to list the stages, as they will be run.
    pub explains: bool,
    /// For `$sample` and `$rand`.
    pub seed: AtomicU64,
    /// Collections that the caller has made in memory, by namespace. The host is never asked for these.
    pub given: BTreeMap<String, Arc<Vec<RawDocumentBuf>>>,
    /// For each view that a stage may join: the collection beneath it, and all of its stages with their variables bound.
    pub views: BTreeMap<String, Arc<(String, RawArrayBuf)>>,
}

/// Reads collections for a pipeline, all at one time.
pub trait Host {
    fn open<'a>(&'a mut self, namespace: &'a str, source: &'a Source) -> Task<'a, Feed>;

    /// A document, or for a source with a `partial`, one of the outputs of that.
    fn next<'a>(&'a mut self, feed: &'a mut Feed) -> Task<'a, Option<Vec<u8>>>;

    /// A pause for other work, if one is due. The pipeline has `held_bytes` in hand that no stage has counted.
    fn pause(&mut self, held_bytes: usize) -> Option<Task<'_, ()>>;
}

/// A host whose panics and whose collation are its own.
struct Exposed<'h>(&'h mut dyn Host);

impl Host for Exposed<'_> {
    fn open<'a>(&'a mut self, namespace: &'a str, source: &'a Source) -> Task<'a, Feed> {
        Box::pin(exposed(self.0.open(namespace, source)))
    }

    fn next<'a>(&'a mut self, feed: &'a mut Feed) -> Task<'a, Option<Vec<u8>>> {
        Box::pin(exposed(self.0.next(feed)))
    }

    fn pause(&mut self, held_bytes: usize) -> Option<Task<'_, ()>> {
        Some(Box::pin(exposed(self.0.pause(held_bytes)?)))
    }
}

fn exposed<T>(callback: impl Future<Output = T>) -> impl Future<Output = T> {
    Collation::SIMPLE.apply_to_future(faults::expose(callback))
}

/// The host's own state for one source.
pub type Feed = Box<dyn Any + Send>;
pub type Task<'a, T> = Pin<Box<dyn Future<Output = Result<T>> + 'a>>;

enum Input {
    Unopened(String, Box<Source>),
    /// With how many stages the groups have run already.
    Open(Feed, usize),
    /// The documents at these places.
    Given(Arc<Vec<RawDocumentBuf>>, std::vec::IntoIter<usize>),
    Ended,
}

/// Where in a command some stages lie.
#[derive(Clone)]
struct Context {
    environment: Arc<Environment>,
    depth: usize,
    /// They are only being checked, for a join whose variables have no values yet.
    is_trial: bool,
}

const STAGES_MAX: usize = 1000;
const NESTING_MAX: usize = 20;
/// A parsed stage is about this many times the size of its BSON.
pub const PARSED_GROWTH: usize = 8;

impl Pipeline {
    /// Without a namespace, the first stage must be `$documents`. Variables must have been bound.
    pub fn parse(namespace: Option<&str>, stages: &RawArray, environment: Environment) -> Result<Self> {
        environment.collation.bounded(|| {
            let context = Context::outermost(environment);
            let seeded = context.seeded(stages.into())?;
            let mut specs = stages::split(seeded.as_ref().map_or(stages.into(), ValueBuf::view))?;
            let last = specs.pop_if(|(name, _)| matches!(*name, "$out" | "$merge"));
            let pipeline = Self::on_collection(namespace, &specs, &context)?;
            let destination = last.map(|last| Destination::parse(last, &context.environment.database)).transpose()?;
            Ok(Self { destination, ..pipeline })
        })
    }

    /// A part of `parse`, for a caller that has work to do for each stage first.
    pub fn check_length(stages: usize) -> Result<()> {
        ensure!(stages <= STAGES_MAX, FailedToParse, "Pipeline length must be no longer than {STAGES_MAX} stages");
        Ok(())
    }

    /// The leading stages, which the host runs as a find. Absent if no collection is read, or once it has been opened.
    pub fn source(&self) -> Option<&Source> {
        match &self.input {
            Input::Unopened(_, source) => Some(source),
            _ => None,
        }
    }

    /// What the host opened for `source`, until that has ended.
    pub fn feed(&mut self) -> Option<&mut Feed> {
        match &mut self.input {
            Input::Open(feed, _) => Some(feed),
            _ => None,
        }
    }

    /// Where the caller must write the results, in place of returning them.
    pub fn take_destination(&mut self) -> Option<Destination> {
        self.destination.take()
    }

    /// Fixes what the pipeline reads, which `next` would otherwise do.
    pub async fn open(&mut self, host: &mut dyn Host) -> Result<()> {
        if let Input::Unopened(namespace, source) = &self.input {
            self.input = Input::Open(host.open(namespace, source).await?, source.partial_stages);
        }
        Ok(())
    }

    pub async fn next(&mut self, host: &mut dyn Host) -> Result<Option<RawDocumentBuf>> {
        let result = faults::contain_future(self.collation.apply_to_future(self.pull(&mut Exposed(host)))).await?;
        let size = result.as_ref().map_or(0, |document| document.as_bytes().len());
        ensure!(
            size <= DOCUMENT_BYTES_MAX,
            BSONObjectTooLarge,
            "a result of {size} bytes exceeds the maximum document size"
        );
        Ok(result)
    }

    /// Passes one document through stages that keep nothing and read nothing, in place of `next`.
    pub fn transform(&mut self, document: RawDocumentBuf) -> Result<Option<RawDocumentBuf>> {
        self.chain.push(document);
        let mut result = None;
        loop {
            match self.collation.apply(|| self.chain.step())? {
                Step::Document(document) => result = Some(document),
                Step::Again => {}
                Step::Hungry | Step::Fetch | Step::End => return Ok(result),
            }
        }
    }

    fn on_collection(namespace: Option<&str>, specs: &[Spec], context: &Context) -> Result<Self> {
        work::bounded(|| {
            if let Some(view) = namespace.and_then(|namespace| context.environment.views.get(namespace)) {
                // Views may join each other in a cycle, which the limit on nesting ends.
                let (own, context) = (Value::from(&*view.1), context.nested()?);
                let seeded = context.seeded(own)?;
                let all = [&stages::split(seeded.as_ref().map_or(own, ValueBuf::view))?, specs].concat();
                return Self::on_collection(Some(&view.0), &all, &context);
            }
            let (specs, kept) = measured::split_kept(specs);
            let given = match (namespace, specs) {
                (None, [("$documents", operand), rest @ ..]) => {
                    Some((Arc::new(stages::documents(*operand, context)?), rest))
                }
                _ => namespace
                    .and_then(|namespace| context.environment.given.get(namespace))
                    .map(|it| (it.clone(), specs)),
            };
            if let Some((documents, specs)) = given {
                let bytes: usize = documents.iter().map(|document| document.as_bytes().len() + ENTRY_BYTES).sum();
                let measured = measured::rewrite_unmeasured(specs, &kept)?;
                let specs = &measured::or_written(&measured, specs);
                let mut pipeline = Self::on_documents(Vec::from_iter(0..documents.len()), documents, specs, context)?;
                return pipeline.memory.grow(bytes as isize).map(|()| pipeline);
            }
            let measured = measured::rewrite(specs, &kept, context.is_trial)?;
            let specs = &measured::or_written(&measured, specs)[..];
            let patterns = PatternMeter::start();
            let mut stages = stages::parse(specs, context)?;
            // Parsing them again must not be what makes them too much work.
            let reordered = (work::remaining() > work::WORK_MAX / 4 * 3).then(|| reorder::reorder(specs)).flatten();
            let reordered = reordered.as_ref().map(|all| Vec::from_iter(all.iter().map(|it| (it.0, it.1.view()))));
            let specs = reordered.as_deref().unwrap_or(specs);
            if reordered.is_some() {
                stages = stages::parse(specs, context)?;
            }
            let namespace = namespace.ok_or_else(|| error!(InvalidNamespace, "this pipeline needs a collection"))?;
            let source = Source::take(specs, &mut stages, context).under(context.environment.collation);
            Self::new(
                Input::Unopened(namespace.to_owned(), Box::new(source)),
                Chain::new(stages),
                specs,
                &patterns,
                context,
            )
        })
    }

    fn on_documents(
        places: Vec<usize>,
        documents: Arc<Vec<RawDocumentBuf>>,
        specs: &[Spec],
        context: &Context,
    ) -> Result<Self> {
        let patterns = PatternMeter::start();
        let chain = Chain::new(stages::parse(specs, context)?);
        Self::new(Input::Given(documents, places.into_iter()), chain, specs, &patterns, context)
    }

    fn new(input: Input, chain: Chain, specs: &[Spec], patterns: &PatternMeter, context: &Context) -> Result<Self> {
        let bytes = specs.iter().map(|(_, operand)| operand.bytes.len() + 64).sum::<usize>() * PARSED_GROWTH;
        let mut memory = context.reserve();
        memory.resize(bytes + patterns.bytes())?;
        Ok(Self { input, chain, destination: None, memory, collation: context.environment.collation })
    }

    /// As `next`, for a pipeline within another, whose documents may be larger than a client's.
    async fn pull(&mut self, host: &mut dyn Host) -> Result<Option<RawDocumentBuf>> {
        loop {
            let step = self.chain.pull(host).await?;
            if self.chain.has_ended() {
                self.input = Input::Ended;
            }
            match step {
                Step::Document(document) => return Ok(Some(document)),
                Step::End => return Ok(None),
                _ => self.feed_chain(host).await?,
            }
        }
    }

    async fn feed_chain(&mut self, host: &mut dyn Host) -> Result<()> {
        match &mut self.input {
            Input::Unopened(..) => self.open(host).await?,
            Input::Open(feed, stages_run) => match host.next(feed).await? {
                Some(output) if *stages_run > 0 => partial::receive(output, *stages_run, &mut self.chain)?,
                Some(document) => self.chain.push(RawDocumentBuf::from_bytes(document)?),
                None => self.input = Input::Ended,
            },
            Input::Given(documents, places) => match places.next() {
                Some(place) => self.chain.push(documents[place].clone()),
                None => self.input = Input::Ended,
            },
            Input::Ended => self.chain.end(),
        }
        Ok(())
    }
}

impl Context {
    fn outermost(environment: Environment) -> Self {
        Self { environment: Arc::new(environment), depth: 0, is_trial: false }
    }

    fn nested(&self) -> Result<Self> {
        ensure!(
            self.depth < NESTING_MAX,
            232,
            "Maximum number of nested sub-pipelines exceeded. Limit is {NESTING_MAX}."
        );
        Ok(Self { depth: self.depth + 1, ..self.clone() })
    }

    fn next_seed(&self) -> u64 {
        self.environment.seed.fetch_add(1, Relaxed)
    }

    /// These stages with a new seed in each `$rand`, if they have any.
    fn seeded(&self, stages: Value) -> Result<Option<ValueBuf>> {
        may_be_random(stages.bytes).then(|| Variables::only_seed(self.next_seed()).bind_pipeline(stages)).transpose()
    }

    fn reserve(&self) -> Reservation {
        self.environment.resources.reserve()
    }

    /// As `find`, in some order. It may leave out all but the `first` matches.
    fn find_first(&self, namespace: &str, filter: Value, sort: Option<Value>, first: FirstOfEach) -> Result<Pipeline> {
        let specs = Vec::from_iter([("$match", filter)].into_iter().chain(sort.map(|sort| ("$sort", sort))));
        let mut pipeline = Pipeline::on_collection(Some(namespace), &specs, self)?;
        if let (Input::Unopened(_, source), false) =
            (&mut pipeline.input, self.environment.views.contains_key(namespace))
        {
            source.first = Some(first);
        }
        Ok(pipeline)
    }

    /// A plain search of another collection.
    fn find(&self, namespace: &str, filter: Value) -> Result<Pipeline> {
        Pipeline::on_collection(Some(namespace), &[("$match", filter)], self)
    }
}

/// For stages that nest their input, which could otherwise deepen it without limit.
fn bounded(document: RawDocumentBuf) -> Result<RawDocumentBuf> {
    crate::validate::check_computed_depth((&document).into()).map(|()| document)
}
