//! `$graphLookup`: a breadth-first walk through another collection, with one search for each level.

use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hasher};

use bson::RawDocumentBuf;

use super::{
    Context, Host, Task,
    chain::{Reads, Stage, Step},
    holes::{Touched, visible},
    join_key::{all_of, any_of},
    namespaces::named_by,
};
use crate::{
    Result,
    accumulator::ENTRY_BYTES,
    expression::{Expression, Scope},
    filter::Parser,
    key,
    memory::RESULT_BYTES_MAX,
    path,
    value::{ArrayWriter, Value, ValueBuf},
    work,
};

pub(super) struct GraphLookup {
    context: Context,
    from: String,
    start: Expression,
    connect_from: String,
    connect_to: String,
    target: String,
    depth_max: i64,
    depth_field: Option<String>,
    restriction: ValueBuf,
    has_holes: bool,
    input: Option<RawDocumentBuf>,
    joined: Option<RawDocumentBuf>,
}

const VALUES_PER_SEARCH: usize = 4096;

impl GraphLookup {
    pub(super) fn parse(operand: Value, context: &Context) -> Result<Self> {
        ensure!(operand.is_document(), FailedToParse, "the $graphLookup specification must be an object");
        for (name, value) in operand.fields() {
            match name {
                "from" | "startWith" => {}
                "maxDepth" => {
                    let depth =
                        value.number().ok_or_else(|| error!(40100, "maxDepth must be numeric, found {value}"))?;
                    ensure!(depth.saturated() >= 0, 40101, "maxDepth requires a nonnegative argument, found {value}");
                    ensure!(depth.exact().is_some(), 40102, "maxDepth could not be represented as a long: {value}");
                }
                "restrictSearchWithMatch" => {
                    ensure!(value.is_document(), 40185, "restrictSearchWithMatch must be an object, found {value}");
                    Parser::TOP_LEVEL.filter(value)?;
                }
                "as" | "connectFromField" | "connectToField" if value.str() == Some("") => {
                    bail!(40105, "{name} cannot be empty")
                }
                "as" | "connectFromField" | "connectToField" | "depthField" => path::check(
                    value.str().ok_or_else(|| error!(40103, "expected a string for {name}, found {value}"))?,
                )?,
                _ => bail!(40104, "Unknown argument to $graphLookup: {name}"),
            }
        }
        let text = |name| operand.get(name).str().map(str::to_owned);
        let from = named_by(&context.environment.database, "$graphLookup", operand)?;
        let from = from.ok_or_else(|| error!(FailedToParse, "missing 'from' option to $graphLookup"))?;
        let (Some(start), Some(connect_from), Some(connect_to), Some(target)) =
            (operand.get("startWith").present(), text("connectFromField"), text("connectToField"), text("as"))
        else {
            bail!(40105, "$graphLookup requires 'from', 'as', 'startWith', 'connectFromField' and 'connectToField'")
        };
        Ok(Self {
            context: context.nested()?,
            from,
            start: Expression::parse(start)?,
            connect_from,
            connect_to,
            target,
            depth_max: operand.get("maxDepth").integer().unwrap_or(i64::MAX),
            depth_field: text("depthField"),
            restriction: operand.get("restrictSearchWithMatch").present().unwrap_or(Value::EMPTY_DOCUMENT).into(),
            has_holes: false,
            input: None,
            joined: None,
        })
    }

    async fn walk(&self, start: Value<'_>, host: &mut dyn Host) -> Result<ValueBuf> {
        let (mut walk, mut memory) = (Walk::default(), self.context.reserve());
        let (mut visited, mut results) = (BTreeSet::new(), ArrayWriter::new());
        work::bounded(|| {
            start.items_or_self().filter_map(Value::present).for_each(|value| walk.reach(value));
            Ok(())
        })?;
        for depth in 0..=self.depth_max {
            let level = std::mem::take(&mut walk.frontier);
            if level.is_empty() {
                break;
            }
            for values in level.chunks(VALUES_PER_SEARCH) {
                // Unlike a `$lookup`'s, this null does not match absence.
                let exists = ValueBuf::document([("$exists", ValueBuf::from(true).view())]);
                let exists = ValueBuf::document([(&*self.connect_to, exists.view())]);
                let filter = all_of([any_of(&self.connect_to, values).view(), exists.view(), self.restriction.view()]);
                let mut search = self.context.find(&self.from, filter.view())?;
                while let Some(found) = search.pull(host).await? {
                    let (found, depth) = (Value::from(&found), ValueBuf::from(depth));
                    if !visited.insert(work::bounded(|| Ok(identity(found)))?) {
                        continue;
                    }
                    work::bounded(|| {
                        path::each_value(found, Some(&self.connect_from), &mut |value| walk.reach(value));
                        Ok(())
                    })?;
                    let marked = self.depth_field.as_ref().map(|field| path::with(found, field, depth.view()));
                    results.push(marked.as_ref().map_or(found, Value::from));
                    let size = results.size() + walk.bytes + visited.len() * ENTRY_BYTES;
                    ensure!(size <= RESULT_BYTES_MAX, 40099, "$graphLookup reached maximum memory consumption");
                    memory.resize(size)?;
                }
            }
        }
        Ok(results.finish())
    }
}

/// Documents with different shard keys may share an `_id`. A walk reads one snapshot, so their bytes tell them apart.
fn identity(document: Value) -> (Vec<u8>, u64) {
    let mut hasher = DefaultHasher::new();
    hasher.write(document.bytes);
    (key::of(document.get("_id")), hasher.finish())
}

#[derive(Default)]
struct Walk {
    /// The values that the next level is searched by.
    frontier: Vec<ValueBuf>,
    reached: BTreeSet<Vec<u8>>,
    bytes: usize,
}

impl Walk {
    /// Past the limit nothing more is kept, for the walk is about to fail.
    fn reach(&mut self, value: Value) {
        if self.bytes <= RESULT_BYTES_MAX && self.reached.insert(key::of(value)) {
            self.bytes += 2 * value.bytes.len() + ENTRY_BYTES;
            self.frontier.push(value.into());
        }
    }
}

impl Stage for GraphLookup {
    fn push(&mut self, document: RawDocumentBuf) -> Result<Option<RawDocumentBuf>> {
        self.input = Some(document);
        Ok(None)
    }

    fn pull(&mut self, ended: bool) -> Result<Step> {
        let otherwise = if self.input.is_some() { Step::Fetch } else { Step::idle(ended) };
        Ok(self.joined.take().map_or(otherwise, Step::Document))
    }

    fn fetch<'a>(&'a mut self, host: &'a mut dyn Host) -> Task<'a, ()> {
        Box::pin(async move {
            let Some(document) = self.input.take() else { return Ok(()) };
            let start = work::bounded(|| {
                let input = visible(&document, self.has_holes);
                self.start.evaluate(&Scope::new((&*input).into(), None).beside((&document).into()))
            })?;
            let mut memory = self.context.reserve();
            memory.resize(document.as_bytes().len() + 2 * start.view().bytes.len())?;
            let reached = self.walk(start.view(), host).await?;
            self.joined = Some(super::bounded(path::with((&document).into(), &self.target, reached.view()))?);
            Ok(())
        })
    }

    fn holes(&self) -> Option<Touched<'_>> {
        let touched = Touched { fills: vec![path::split(&self.target).0], ..Touched::default() };
        Some(touched.filling_any_if(self.start.may_fill_holes()))
    }

    fn expect_holes(&mut self) {
        self.has_holes = true;
    }

    fn reads<'a>(&'a self, visit: &mut dyn FnMut(&'a str)) -> Reads {
        visit(&self.target);
        Reads::AtLeast.if_known(self.start.paths(visit))
    }
}
