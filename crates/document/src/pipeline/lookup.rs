//! `$lookup`: for each document, the results of a pipeline on another collection.
//!
//! If the join rests on an equality, one search fetches the candidates for a whole batch, and each document's pipeline
//! runs on its share of them. Otherwise, or if they are too many, each document's pipeline runs on the collection.

use std::collections::VecDeque;

use bson::RawDocumentBuf;

use super::{
    Context, Host, Pipeline, Task,
    chain::{Reads, Stage, Step},
    holes::{Touched, visible},
    join_key::{Candidates, JoinKey, any_of, local_values},
    measured,
    namespaces::named_by,
    stages,
};
use crate::{
    Reservation, Result, Variables,
    accumulator::ENTRY_BYTES,
    expression::{Scope, may_be_random},
    memory::RESULT_BYTES_MAX,
    metadata::names_metadata,
    path,
    value::{ArrayWriter, Value, ValueBuf},
    variables::Definitions,
};

pub(super) struct Lookup {
    context: Context,
    from: Option<String>,
    /// The local one and the foreign one.
    fields: Option<(String, String)>,
    definitions: Definitions,
    pipeline: ValueBuf,
    target: String,
    key: Option<JoinKey>,
    has_holes: bool,

    batch: VecDeque<Waiting>,
    /// The batch is filled, and then emptied.
    is_emptying: bool,
    /// Small at first, since a `$limit` may follow.
    batch_max: usize,
    /// Falls whenever a batch has too many candidates.
    batch_ceiling: usize,
    candidates: Option<Candidates>,
    batch_memory: Reservation,
    /// The last pipeline that was run on the collection, and its results: the next is often the same.
    last: Option<(ValueBuf, ValueBuf, Reservation)>,
    joined: Option<RawDocumentBuf>,
}

struct Waiting {
    document: RawDocumentBuf,
    variables: Variables,
    /// As `JoinKey::values`.
    values: Option<Vec<ValueBuf>>,
}

const BATCH_BYTES_MAX: usize = 2 << 20;

impl Lookup {
    pub(super) fn parse(operand: Value, context: &Context) -> Result<Self> {
        ensure!(operand.is_document(), FailedToParse, "the $lookup specification must be an object");
        for (name, value) in operand.fields() {
            match name {
                "from" => {}
                "as" | "localField" | "foreignField" if value.str() == Some("") => {}
                "pipeline" => {
                    ensure!(value.is_array(), TypeMismatch, "'pipeline' option must be specified as an array")
                }
                "let" => ensure!(value.is_document(), FailedToParse, "$lookup argument 'let' must be an object"),
                "as" | "localField" | "foreignField" => path::check(
                    value.str().ok_or_else(|| error!(FailedToParse, "$lookup argument '{name}' must be a string"))?,
                )?,
                _ => bail!(FailedToParse, "unknown argument to $lookup: {name}"),
            }
        }
        let text = |name| operand.get(name).str().filter(|text| !text.is_empty()).map(str::to_owned);
        let target = text("as").ok_or_else(|| error!(FailedToParse, "must specify 'as' field for a $lookup"))?;
        let (pipeline, definitions) = (operand.get("pipeline"), operand.get("let"));
        let fields = match (text("localField"), text("foreignField")) {
            (Some(local), Some(foreign)) => Some((local, foreign)),
            (None, None) if pipeline.is_array() => None,
            _ => bail!(FailedToParse, "$lookup requires either 'pipeline' or both 'localField' and 'foreignField'"),
        };
        ensure!(pipeline.is_array() || definitions.is_missing(), FailedToParse, "$lookup with 'let' needs 'pipeline'");
        let (from, specs) = (named_by(&context.environment.database, "$lookup", operand)?, stages::split(pipeline)?);
        let has_input = from.is_some() || matches!(specs[..], [("$documents", _), ..]);
        ensure!(has_input, FailedToParse, "must specify 'from' field for a $lookup");
        stages::forbid(&specs, &["$out", "$merge"], "$lookup", 51047)?;
        let key = JoinKey::of(fields.as_ref(), &specs).filter(|_| from.is_some());
        let mut lookup = Self {
            context: context.nested()?,
            batch_ceiling: key.as_ref().map_or(1, JoinKey::batch_max),
            key,
            from,
            fields,
            definitions: Definitions::parse(definitions)?,
            pipeline: pipeline.present().unwrap_or(Value::EMPTY_ARRAY).into(),
            target,
            has_holes: false,
            batch: VecDeque::new(),
            is_emptying: false,
            batch_max: 32,
            candidates: None,
            batch_memory: context.reserve(),
            last: None,
            joined: None,
        };
        // A bad pipeline is an error even if no document comes.
        let unbound = lookup.definitions.evaluate(None)?.bind_pipeline(lookup.pipeline.view())?;
        let trial = Context { is_trial: true, ..lookup.context.clone() };
        let specs = stages::split(unbound.view())?;
        let (given, specs) = specs.split_at(usize::from(lookup.from.is_none()));
        given.iter().try_for_each(|&(_, list)| stages::documents(list, &trial).map(drop))?;
        // A view's stages come first, and may be the search whose measures these read.
        let view = lookup.from.as_ref().and_then(|from| context.environment.views.get(from));
        let view = view.filter(|_| names_metadata(unbound.view().bytes));
        let specs = &[&stages::split(view.map_or(Value::EMPTY_ARRAY, |view| Value::from(&*view.1)))?, specs].concat();
        let measured = measured::rewrite(specs, &[], true)?;
        stages::parse(&measured::or_written(&measured, specs), &trial)?;
        if measured::needs_index(specs) {
            (lookup.key, lookup.batch_ceiling) = (None, 1);
        }
        Ok(lookup)
    }

    async fn fetch_candidates(&mut self, host: &mut dyn Host) -> Result<()> {
        let values: Vec<_> = self.batch.iter().flat_map(|waiting| waiting.values.iter().flatten()).cloned().collect();
        let keyed = self.batch.iter().filter(|waiting| waiting.values.is_some()).count();
        let (Some(key), Some(from), 2..) = (&self.key, &self.from, keyed) else { return Ok(()) };
        self.candidates = key.fetch(&values, from, &self.context, host).await?;
        if self.candidates.is_none() {
            self.batch_ceiling = (self.batch.len() / 8).max(1);
        }
        self.batch_max = self.batch_ceiling.min(self.batch_max * 4);
        Ok(())
    }

    async fn matches(&mut self, waiting: &Waiting, host: &mut dyn Host) -> Result<ValueBuf> {
        let bound = waiting.variables.bind_pipeline(self.pipeline.view())?;
        let bound = self.context.seeded(bound.view())?.unwrap_or(bound);
        let mut specs = stages::split(bound.view())?;
        if let (Some(candidates), Some(values)) = (&self.candidates, &waiting.values) {
            let documents = candidates.documents.clone();
            let pipeline = Pipeline::on_documents(candidates.having(values)?, documents, &specs, &self.context)?;
            return Ok(gather(pipeline, self.context.reserve(), host).await?.0);
        }
        let local = |(local, foreign): &(String, String)| {
            any_of(foreign, &local_values((&*visible(&waiting.document, self.has_holes)).into(), local))
        };
        let filter = self.fields.as_ref().map(local);
        if let Some(filter) = &filter {
            specs.insert(usize::from(self.from.is_none() || measured::needs_index(&specs)), ("$match", filter.view()));
        }
        let question = ValueBuf::document(specs.iter().copied());
        let samples = |stages: &[u8]| stages.windows(7).any(|text| text == b"$sample");
        let views = || self.context.environment.views.values().map(|view| view.1.as_bytes());
        let is_random = || samples(question.view().bytes) || views().any(|it| samples(it) || may_be_random(it));
        if let Some((_, answer, _)) = self.last.as_ref().filter(|(last, ..)| *last == question && !is_random()) {
            return Ok(answer.clone());
        }
        self.last = None;
        let pipeline = Pipeline::on_collection(self.from.as_deref(), &specs, &self.context)?;
        let (answer, mut memory) = gather(pipeline, self.context.reserve(), host).await?;
        memory.grow(question.view().bytes.len() as isize)?;
        self.last = Some((question, answer.clone(), memory));
        Ok(answer)
    }
}

async fn gather(
    mut pipeline: Pipeline,
    mut memory: Reservation,
    host: &mut dyn Host,
) -> Result<(ValueBuf, Reservation)> {
    let mut results = ArrayWriter::new();
    while let Some(result) = pipeline.pull(host).await? {
        let size = results.size() + result.as_bytes().len();
        ensure!(size <= RESULT_BYTES_MAX, 4568, "one document's matches in a $lookup exceed {RESULT_BYTES_MAX} bytes");
        memory.resize(size)?;
        results.push((&result).into());
    }
    Ok((results.finish(), memory))
}

impl Stage for Lookup {
    fn push(&mut self, document: RawDocumentBuf) -> Result<Option<RawDocumentBuf>> {
        let input = visible(&document, self.has_holes);
        let variables =
            self.definitions.evaluate(Some(Scope::new((&*input).into(), None).beside((&document).into())))?;
        let values = self.key.as_ref().and_then(|key| key.values((&*input).into(), &variables));
        let listed: usize = values.iter().flatten().map(|value| size_of::<ValueBuf>() + value.view().bytes.len()).sum();
        self.batch_memory.grow((document.as_bytes().len() + variables.bytes() + listed + ENTRY_BYTES) as isize)?;
        self.batch.push_back(Waiting { document, variables, values });
        Ok(None)
    }

    fn pull(&mut self, ended: bool) -> Result<Step> {
        let is_full =
            self.key.is_none() || self.batch.len() >= self.batch_max || self.batch_memory.bytes() >= BATCH_BYTES_MAX;
        Ok(match self.joined.take() {
            Some(joined) => Step::Document(joined),
            None if !self.batch.is_empty() && (ended || is_full || self.is_emptying) => Step::Fetch,
            None => Step::idle(ended),
        })
    }

    fn fetch<'a>(&'a mut self, host: &'a mut dyn Host) -> Task<'a, ()> {
        Box::pin(async move {
            if !std::mem::replace(&mut self.is_emptying, true) {
                self.fetch_candidates(host).await?;
            }
            if let Some(waiting) = self.batch.pop_front() {
                let matches = self.matches(&waiting, host).await?;
                self.joined =
                    Some(super::bounded(path::with((&waiting.document).into(), &self.target, matches.view()))?);
            }
            if self.batch.is_empty() {
                (self.is_emptying, self.candidates) = (false, None);
                self.batch_memory.resize(0)?;
            }
            Ok(())
        })
    }

    fn holes(&self) -> Option<Touched<'_>> {
        let touched = Touched { fills: vec![path::split(&self.target).0], ..Touched::default() };
        Some(touched.filling_any_if(self.definitions.may_fill_holes()))
    }

    fn expect_holes(&mut self) {
        self.has_holes = true;
    }

    fn reads<'a>(&'a self, visit: &mut dyn FnMut(&'a str)) -> Reads {
        self.fields.iter().map(|(local, _)| local).chain([&self.target]).for_each(|path| visit(path));
        Reads::AtLeast.if_known(self.definitions.paths(visit))
    }
}
