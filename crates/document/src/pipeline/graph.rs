//! `$graphLookup`: a breadth-first walk through another collection, with one search for each level.
//!
//! Walks from different documents mostly meet. So one walk is first made from all the starts of a batch, and what it finds is kept.
//! Each document's own walk searches only for the values that that one has left out.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::{DefaultHasher, Hasher};

use bson::RawDocumentBuf;

use super::{
    Context, Host, Task,
    chain::{Reads, Stage, Step},
    holes::{Touched, visible},
    join_key::{Candidates, JoinKey, all_of, any_of, is_plain},
    namespaces::named_by,
};
use crate::{
    Reservation, Result,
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
    /// Each with the value that its walk starts from. It is filled, and then emptied.
    batch: VecDeque<(RawDocumentBuf, ValueBuf)>,
    is_emptying: bool,
    /// Small at first, since a `$limit` may follow.
    batch_max: usize,
    batch_memory: Reservation,
    known: Known,
    joined: Option<RawDocumentBuf>,
}

/// The matches of the values that have been searched for.
struct Known {
    searches: Vec<Candidates>,
    /// The place in `searches` for each value's key.
    places: BTreeMap<Vec<u8>, usize>,
    memory: Reservation,
    bytes: usize,
}

const VALUES_PER_SEARCH: usize = 4096;
const BATCH_MAX: usize = 2048;
const BATCH_BYTES_MAX: usize = 2 << 20;
const KNOWN_BYTES_MAX: usize = 8 << 20;

impl Known {
    fn new(context: &Context) -> Self {
        Self { searches: Vec::new(), places: BTreeMap::new(), memory: context.reserve(), bytes: 0 }
    }

    /// Takes out the values that are known, and returns their matches.
    fn take_matches(&self, values: &mut Vec<ValueBuf>) -> Result<Vec<&RawDocumentBuf>> {
        work::bounded(|| {
            let (mut by_search, mut matches) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
            for value in std::mem::take(values) {
                match self.places.get(&key::of(value.view())) {
                    Some(&place) => by_search.entry(place).or_default().push(value),
                    None => values.push(value),
                }
            }
            for (place, values) in by_search {
                let search = &self.searches[place];
                matches.extend(search.having(&values)?.into_iter().map(|place| &search.documents[place]));
            }
            Ok(matches)
        })
    }
}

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
            batch: VecDeque::new(),
            is_emptying: false,
            batch_max: 32,
            batch_memory: context.reserve(),
            known: Known::new(context),
            joined: None,
        })
    }

    /// It may stop at any point, since it is only a saving.
    async fn walk_together(&mut self, host: &mut dyn Host) -> Result<()> {
        let join = JoinKey::restricted(&self.connect_to, self.restriction.clone());
        let Some(join) = join.filter(|_| self.batch.len() > 1) else { return Ok(()) };
        if self.known.bytes > KNOWN_BYTES_MAX {
            self.known = Known::new(&self.context);
        }
        let Ok(mut walk) = Walk::starting_at(self.batch.iter().map(|(_, start)| start.view())) else { return Ok(()) };
        for _ in 0..=self.depth_max {
            let mut level = std::mem::take(&mut walk.frontier);
            level.retain(|value| is_plain(value) && !value.view().is_nullish());
            if level.is_empty() {
                break;
            }
            let mut unknown = level.clone();
            self.known.take_matches(&mut unknown)?;
            for values in unknown.chunks(VALUES_PER_SEARCH) {
                let Known { searches, places, memory, bytes } = &mut self.known;
                let listed: usize = values.iter().map(|value| 2 * (value.view().bytes.len() + ENTRY_BYTES)).sum();
                if *bytes + walk.bytes > KNOWN_BYTES_MAX || memory.grow(listed as isize).is_err() {
                    return Ok(());
                }
                let Some(found) = join.fetch(values, &self.from, &self.context, host).await? else { return Ok(()) };
                let keys = work::bounded(|| Ok(Vec::from_iter(values.iter().map(|value| key::of(value.view())))))?;
                places.extend(keys.into_iter().map(|key| (key, searches.len())));
                *bytes += listed + found.bytes();
                searches.push(found);
            }
            for found in self.known.take_matches(&mut level)? {
                if let Some(pause) = host.pause(0) {
                    pause.await?;
                }
                walk.follow(found.into(), &self.connect_from)?;
            }
        }
        Ok(())
    }

    async fn walk(&self, start: Value<'_>, host: &mut dyn Host) -> Result<ValueBuf> {
        let (mut walk, mut memory) = (Walk::starting_at([start].into_iter())?, self.context.reserve());
        let (mut visited, mut results) = (BTreeSet::new(), ArrayWriter::new());
        for depth in 0..=self.depth_max {
            let mut level = std::mem::take(&mut walk.frontier);
            if level.is_empty() {
                break;
            }
            let depth = ValueBuf::from(depth);
            let mut visit = |found: Value| {
                if !visited.insert(work::bounded(|| Ok(identity(found)))?) {
                    return Ok(());
                }
                walk.follow(found, &self.connect_from)?;
                let marked = self.depth_field.as_ref().map(|field| path::with(found, field, depth.view()));
                results.push(marked.as_ref().map_or(found, Value::from));
                let size = results.size() + walk.bytes + visited.len() * ENTRY_BYTES;
                ensure!(size <= RESULT_BYTES_MAX, 40099, "$graphLookup reached maximum memory consumption");
                memory.resize(size)
            };
            for found in self.known.take_matches(&mut level)? {
                if let Some(pause) = host.pause(0) {
                    pause.await?;
                }
                visit(found.into())?;
            }
            for values in level.chunks(VALUES_PER_SEARCH) {
                // Unlike a `$lookup`'s, this null does not match absence.
                let exists = ValueBuf::document([("$exists", ValueBuf::from(true).view())]);
                let exists = ValueBuf::document([(&*self.connect_to, exists.view())]);
                let filter = all_of([any_of(&self.connect_to, values).view(), exists.view(), self.restriction.view()]);
                let mut search = self.context.find(&self.from, filter.view())?;
                while let Some(found) = search.pull(host).await? {
                    visit((&found).into())?;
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
    fn starting_at<'a>(starts: impl Iterator<Item = Value<'a>>) -> Result<Self> {
        work::bounded(|| {
            let mut walk = Self::default();
            starts.flat_map(Value::items_or_self).filter_map(Value::present).for_each(|value| walk.reach(value));
            Ok(walk)
        })
    }

    fn follow(&mut self, document: Value, path: &str) -> Result<()> {
        work::bounded(|| {
            path::each_value(document, Some(path), &mut |value| self.reach(value));
            Ok(())
        })
    }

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
        let input = visible(&document, self.has_holes);
        let start = self.start.evaluate(&Scope::new((&*input).into(), None).beside((&document).into()))?;
        self.batch_memory.grow((document.as_bytes().len() + 2 * start.view().bytes.len() + ENTRY_BYTES) as isize)?;
        self.batch.push_back((document, start));
        Ok(None)
    }

    fn pull(&mut self, ended: bool) -> Result<Step> {
        let is_full = self.batch.len() >= self.batch_max || self.batch_memory.bytes() >= BATCH_BYTES_MAX;
        Ok(match self.joined.take() {
            Some(joined) => Step::Document(joined),
            None if !self.batch.is_empty() && (ended || is_full || self.is_emptying) => Step::Fetch,
            None => Step::idle(ended),
        })
    }

    fn fetch<'a>(&'a mut self, host: &'a mut dyn Host) -> Task<'a, ()> {
        Box::pin(async move {
            if !std::mem::replace(&mut self.is_emptying, true) {
                self.walk_together(host).await?;
            }
            if let Some((document, start)) = self.batch.pop_front() {
                let reached = self.walk(start.view(), host).await?;
                self.joined = Some(super::bounded(path::with((&document).into(), &self.target, reached.view()))?);
            }
            if self.batch.is_empty() {
                (self.is_emptying, self.batch_max) = (false, BATCH_MAX.min(4 * self.batch_max));
                self.batch_memory.resize(0)?;
            }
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
