//! The part of a pipeline that a find can do, near the data and with indexes.

use std::collections::BTreeSet;

use bson::{RawArray, RawDocumentBuf};

use super::{
    Context, Environment, Pipeline,
    chain::{Locality, Stage, paths_read},
    stages::{self, Spec},
};
use crate::{
    Collation, Filter, FirstOfEach, Result,
    expression::may_be_random,
    path, projection,
    value::{Value, ValueBuf, Writer},
    work,
};

#[derive(Clone, Debug, Default)]
pub struct Source {
    /// With no collation attached it is simple, whatever its collection's default.
    pub filter: RawDocumentBuf,
    pub sort: Option<RawDocumentBuf>,
    pub skip: u64,
    pub limit: Option<u64>,
    /// The fields that the sort and later stages need, if known. It is only a saving: whole documents do as well.
    pub projection: Option<RawDocumentBuf>,
    /// Further stages that the groups must run, for `Partial::parse`. There is then no sort, skip, limit or projection.
    pub partial: Option<RawDocumentBuf>,
    pub(super) partial_stages: usize,
    /// Only a saving too: the later stages make no use of other matches.
    pub first: Option<FirstOfEach>,
    /// Whether it is a join's or a union's, and not the command's own.
    pub is_joined: bool,
    /// For `explain`: the stages that the groups have a part in, and the rest.
    pub split: [Vec<RawDocumentBuf>; 2],
}

impl Source {
    /// What a pipeline on this collection would ask of it.
    pub fn of(namespace: &str, stages: &RawArray) -> Result<Self> {
        let environment =
            Environment { database: path::split(namespace).0.to_owned(), explains: true, ..Environment::default() };
        Ok(Pipeline::parse(Some(namespace), stages, environment)?.source().cloned().unwrap_or_default())
    }

    /// Removes the leading stages that it can stand for.
    pub(super) fn take(specs: &[Spec], stages: &mut Vec<Box<dyn Stage>>, context: &Context) -> Self {
        let mut source = Self { is_joined: context.depth > 0, ..Self::default() };
        let mut filters = Vec::new();
        let taken =
            specs.iter().take_while(|&&(name, operand)| source.absorb(name, operand, &mut filters).is_some()).count();
        stages.drain(..taken);
        source.filter = match filters[..] {
            [] => RawDocumentBuf::new(),
            [only] => crate::trusted(only.bytes).to_owned(),
            _ => {
                let mut all = Writer::new();
                all.field("$and", ValueBuf::array(filters).view());
                all.finish()
            }
        };
        if source.sort.is_none() && source.skip == 0 && source.limit.is_none() && !source.gives_id() {
            source.delegate(&specs[taken..], stages, context);
        }
        if context.environment.explains {
            let written = |&spec: &Spec| crate::trusted(ValueBuf::document([spec]).view().bytes).to_owned();
            let parts: [_; 2] = specs.split_at(taken + source.partial_stages).into();
            source.split = parts.map(|specs| specs.iter().map(written).collect());
        }
        if source.partial.is_none() {
            let is_whole = source.skip == 0 && source.limit.is_none();
            source.first = stages.first().filter(|_| is_whole).and_then(|stage| stage.first_of_each());
            source.projection = source.needed_fields(stages);
        }
        source
    }

    pub(super) fn under(self, collation: Collation) -> Self {
        if collation.is_simple() {
            return self;
        }
        let partial = self.partial.map(|partial| collation.attach(&partial));
        Self { filter: collation.attach(&self.filter), partial, ..self }
    }

    fn absorb<'a>(&mut self, name: &str, operand: Value<'a>, filters: &mut Vec<Value<'a>>) -> Option<()> {
        let is_whole = self.skip == 0 && self.limit.is_none();
        match name {
            "$match" if is_whole => filters.push(operand),
            "$sort" if is_whole && self.sort.is_none() => self.sort = Some(operand.document()?.to_owned()),
            "$limit" => self.limit = Some(stages::limit(operand).ok()?.min(self.limit.unwrap_or(u64::MAX))),
            "$skip" => {
                let skip = stages::skip(operand).ok().filter(|&skip| self.limit.is_none_or(|limit| skip < limit))?;
                self.skip = self.skip.checked_add(skip).filter(|&total| i64::try_from(total).is_ok())?;
                self.limit = self.limit.map(|limit| limit - skip);
            }
            _ => return None,
        }
        Some(())
    }

    /// Its matches are then twins, which the later stages must meet in an order that no one group can give them.
    fn gives_id(&self) -> bool {
        self.filter.as_bytes().windows(4).any(|name| name == b"_id\0")
            && work::for_free(|| Filter::parse(&self.filter)).is_ok_and(|filter| filter.given("_id").is_some())
    }

    /// Has the groups run every leading stage up to the last that makes their pages smaller.
    fn delegate(&mut self, specs: &[Spec], stages: &[Box<dyn Stage>], context: &Context) {
        let mut sent = 0;
        for (count, stage) in (1..).zip(stages) {
            match stage.locality() {
                // Each page would begin the same series of numbers.
                _ if may_be_random(specs[count - 1].1.bytes) => break,
                Locality::Anywhere => {}
                Locality::Filtering => (self.partial_stages, sent) = (count, count),
                Locality::Mergeable => {
                    // A sort learns from these how many it need keep.
                    let window = specs[count..].iter().take_while(|(name, _)| matches!(*name, "$skip" | "$limit"));
                    (self.partial_stages, sent) = (count, count + window.count());
                    break;
                }
                Locality::Router => break,
            }
        }
        if sent > 0 {
            let stages: Vec<_> = specs[..sent].iter().map(|&spec| ValueBuf::document([spec])).collect();
            let mut partial = Writer::new();
            partial.field("stages", ValueBuf::array(stages.iter().map(ValueBuf::view)).view());
            if specs[..sent].iter().any(|(name, _)| *name == "$sample") {
                partial.field("seed", ValueBuf::from(context.next_seed().cast_signed()).view());
            }
            self.partial = Some(partial.finish());
        }
    }

    fn needed_fields(&self, stages: &[Box<dyn Stage>]) -> Option<RawDocumentBuf> {
        let mut names = BTreeSet::from(["_id"]);
        names.extend(self.sort.iter().flat_map(|sort| Value::from(sort).fields()).map(|(path, _)| path::split(path).0));
        names.extend(paths_read(stages)?.into_iter().map(|path| path::split(path).0));
        projection::including(names)
    }
}
