//! `$setWindowFields`: each document gains values that come from its neighbours, in a sorted partition.
//!
//! Invariant: a document enters each window once and leaves it once, so no window is summarised afresh. Only the documents
//! that a window reaches ahead to are kept waiting, and of the others only what the functions need.

mod bounds;
mod fold;
mod frame;
mod function;
mod interpolation;
mod ordered;
mod positional;

use std::collections::VecDeque;

use bson::{RawDocument, RawDocumentBuf};

use self::function::Function;
use super::{
    Context,
    arguments::{self, REQUIRED, typed},
    chain::{Reads, Stage, Step},
    holes::{Touched, visible},
};
use crate::{
    Reservation, Resources, Result, Sort, Sorter,
    accumulator::ENTRY_BYTES,
    expression::{Expression, OPTIONAL, Scope, check_distinct_names, check_size},
    key, path,
    value::{ArrayWriter, Kind, Value, ValueBuf},
    work,
};

pub(super) struct Windows {
    partition_by: Option<Expression>,
    sort: Option<Sort>,
    outputs: Vec<(String, Function)>,
    /// Absent if the order of arrival will do.
    sorter: Option<Sorter>,
    /// The next document, which is not yet in any partition.
    next: Option<Sorted>,
    partition: Option<Partition>,
    has_holes: bool,
    resources: Resources,
    memory: Reservation,
}

struct Sorted {
    partition_key: Vec<u8>,
    sort_key: Vec<u8>,
    document: RawDocumentBuf,
}

struct Partition {
    key: Vec<u8>,
    /// One for each output.
    columns: Vec<Box<dyn Column>>,
    waiting: Waiting,
    waiting_count: usize,
    is_complete: bool,
}

/// The documents that lack their outputs.
enum Waiting {
    Few {
        documents: VecDeque<RawDocumentBuf>,
        bytes: usize,
    },
    /// None leaves until the partition is complete, so they can wait on the disk.
    All(Box<Sorter>),
}

/// One output's values in one partition.
trait Column: Send {
    fn push(&mut self, row: Row) -> Result<()>;

    /// Works towards the value for the first row that lacks one. There must be such a row.
    fn advance(&mut self, is_complete: bool) -> Result<Progress>;

    /// That value, once it is `Ready`.
    fn take(&mut self) -> Result<ValueBuf>;

    fn bytes(&self) -> usize;
}

#[derive(PartialEq, Eq)]
enum Progress {
    Ready,
    /// It needs more rows.
    Hungry,
    Busy,
}

/// What one function needs of one document.
struct Row {
    /// The value of the one field that is sorted by, if that is needed.
    position: ValueBuf,
    value: ValueBuf,
    /// What the function orders or ranks by, if anything.
    key: Vec<u8>,
}

impl Row {
    fn bytes(&self) -> usize {
        2 * size_of::<Self>() + self.position.view().bytes.len() + self.value.view().bytes.len() + self.key.len()
    }
}

impl Windows {
    pub(super) fn parse(operand: Value, context: &Context) -> Result<Self> {
        const NAMES: &[(&str, i32)] = &[("partitionBy", OPTIONAL), ("sortBy", OPTIONAL), ("output", REQUIRED)];
        let given = arguments::read("$setWindowFields", NAMES, operand)?;
        let partition_by = given[0].present().map(Expression::parse).transpose()?;
        let sort = typed("sortBy", given[1], Kind::Document)?.document().filter(|sort| !sort.is_empty());
        let sort = sort.map(Sort::parse).transpose()?;
        check_distinct_names("$setWindowFields", typed("output", given[2], Kind::Document)?)?;
        let mut outputs = Vec::<(String, Function)>::new();
        for (path, spec) in given[2].fields() {
            path::check(path)?;
            work::charge(outputs.len() * (8 + path.len()));
            let conflicts = |(other, _): &(String, _)| path::is_within(path, other) || path::is_within(other, path);
            ensure!(
                !outputs.iter().any(conflicts),
                6307900,
                "$setWindowFields' output '{path}' conflicts with another"
            );
            outputs.push((path.to_owned(), Function::parse(spec, sort.as_ref(), context.is_trial)?));
        }
        let resources = context.environment.resources.clone();
        let sorter = (partition_by.is_some() || sort.is_some()).then(|| Sorter::new(None, &resources));
        Ok(Self {
            partition_by,
            sort,
            outputs,
            sorter,
            next: None,
            partition: None,
            has_holes: false,
            resources,
            memory: context.reserve(),
        })
    }

    /// The partition's key, the sort's, and the length of the first.
    fn key(&self, document: &RawDocument) -> Result<Vec<u8>> {
        let mut key = Vec::new();
        if let Some(partition_by) = &self.partition_by {
            let value = partition_by.evaluate(&Scope::new(document.into(), None))?;
            ensure!(!value.view().is_array(), TypeMismatch, "'partitionBy' cannot give an array, but gave {value}");
            key::append(value.view().or_null(), &mut key);
        }
        let length = key.len() as u32;
        key.extend(self.sort.as_ref().map(|sort| sort.key(document)).transpose()?.unwrap_or_default());
        key.extend(length.to_le_bytes());
        Ok(key)
    }

    fn pop_sorted(&mut self) -> Result<Option<Sorted>> {
        let Some((mut key, document)) = self.sorter.as_mut().map_or(Ok(None), Sorter::pop)? else { return Ok(None) };
        let (keys, length) = key.split_last_chunk().expect("each key ends with a length");
        let length = u32::from_le_bytes(*length) as usize;
        let sort_key = keys[length..].to_vec();
        key.truncate(length);
        Ok(Some(Sorted { partition_key: key, sort_key, document: RawDocumentBuf::from_bytes(document)? }))
    }

    fn step(&mut self, ended: bool) -> Result<Step> {
        if let Some(partition) = &mut self.partition {
            match partition.advance()? {
                Progress::Ready => return partition.finish_first(&self.outputs).map(Step::Document),
                Progress::Busy => return Ok(Step::Again),
                Progress::Hungry if partition.is_complete => self.partition = None,
                Progress::Hungry => {}
            }
        }
        if self.next.is_none() {
            self.next = self.pop_sorted()?;
        }
        let belongs = |next: &mut Sorted| self.partition.as_ref().is_none_or(|it| it.key == next.partition_key);
        match (self.next.take_if(belongs), &mut self.partition) {
            (Some(next), partition) => {
                let start = || Partition::new(next.partition_key.clone(), &self.outputs, &self.resources);
                partition.get_or_insert_with(start).push(next, &self.outputs, self.has_holes)?;
            }
            (None, Some(partition)) if ended => partition.is_complete = true,
            (None, _) => return Ok(Step::idle(ended)),
        }
        Ok(Step::Again)
    }
}

impl Partition {
    fn new(key: Vec<u8>, outputs: &[(String, Function)], resources: &Resources) -> Self {
        work::charge(outputs.len() * work::ENTRY_WORK);
        let waiting = if outputs.iter().any(|(_, function)| function.needs_whole_partition()) {
            Waiting::All(Box::new(Sorter::new(None, resources)))
        } else {
            Waiting::Few { documents: VecDeque::new(), bytes: 0 }
        };
        let columns = outputs.iter().map(|(_, function)| function.start()).collect();
        Self { key, columns, waiting, waiting_count: 0, is_complete: false }
    }

    fn push(
        &mut self,
        Sorted { sort_key, document, .. }: Sorted,
        outputs: &[(String, Function)],
        has_holes: bool,
    ) -> Result<()> {
        let input = visible(&document, has_holes);
        let (scope, mut bytes) = (Scope::new((&*input).into(), None), 0);
        for (column, (_, function)) in self.columns.iter_mut().zip(outputs) {
            let row = function.row(&scope, &sort_key)?;
            bytes += row.bytes();
            check_size(bytes)?;
            column.push(row)?;
        }
        self.waiting_count += 1;
        match &mut self.waiting {
            Waiting::All(sorter) => sorter.push(Vec::new(), document.as_bytes())?,
            Waiting::Few { documents, bytes } => {
                *bytes += document.as_bytes().len() + ENTRY_BYTES;
                documents.push_back(document);
            }
        }
        Ok(())
    }

    fn advance(&mut self) -> Result<Progress> {
        if let Waiting::All(sorter) = &mut self.waiting
            && !self.is_complete
            && sorter.spill()?
        {
            return Ok(Progress::Busy);
        }
        if self.waiting_count == 0 {
            return Ok(Progress::Hungry);
        }
        // All take their turn, so that none hoards rows that it could have summarised.
        let mut progress = Progress::Ready;
        for column in &mut self.columns {
            match column.advance(self.is_complete)? {
                Progress::Ready => {}
                Progress::Busy => return Ok(Progress::Busy),
                Progress::Hungry => progress = Progress::Hungry,
            }
        }
        Ok(progress)
    }

    fn finish_first(&mut self, outputs: &[(String, Function)]) -> Result<RawDocumentBuf> {
        self.waiting_count -= 1;
        let mut document = match &mut self.waiting {
            Waiting::All(sorter) => {
                sorter.pop()?.map(|(_, document)| RawDocumentBuf::from_bytes(document)).transpose()?
            }
            Waiting::Few { documents, bytes } => {
                documents.pop_front().inspect(|document| *bytes -= document.as_bytes().len() + ENTRY_BYTES)
            }
        }
        .expect("a document is waiting");
        for (column, (path, _)) in self.columns.iter_mut().zip(outputs) {
            document = with_field((&document).into(), path, column.take()?.view().or_null())?;
        }
        super::bounded(document)
    }

    fn bytes(&self) -> usize {
        let waiting = if let Waiting::Few { bytes, .. } = self.waiting { bytes } else { 0 };
        waiting + self.key.len() + self.columns.iter().map(|column| column.bytes()).sum::<usize>()
    }
}

/// As `$set` does it: a path that meets an array goes on in every item.
fn with_field(document: Value, path: &str, value: Value) -> Result<RawDocumentBuf> {
    fn within(old: Value, path: &str, value: Value) -> Result<ValueBuf> {
        if !old.is_array() {
            return Ok(Value::from(&with_field(old, path, value)?).into());
        }
        let mut items = ArrayWriter::new();
        for item in old.items() {
            items.push(within(item, path, value)?.view());
            check_size(items.size())?;
        }
        Ok(items.finish())
    }
    let (name, rest) = path::split(path);
    let inner = rest.map(|rest| within(document.get(name), rest, value)).transpose()?;
    let result = path::with(document, name, inner.as_ref().map_or(value, ValueBuf::view));
    check_size(result.as_bytes().len()).map(|()| result)
}

impl Stage for Windows {
    fn push(&mut self, document: RawDocumentBuf) -> Result<Option<RawDocumentBuf>> {
        let key = self.sorter.is_some().then(|| self.key(&visible(&document, self.has_holes))).transpose()?;
        match self.sorter.as_mut().zip(key) {
            Some((sorter, key)) => sorter.push(key, document.as_bytes())?,
            None => self.next = Some(Sorted { partition_key: Vec::new(), sort_key: Vec::new(), document }),
        }
        Ok(None)
    }

    fn pull(&mut self, ended: bool) -> Result<Step> {
        if let Some(sorter) = self.sorter.as_mut().filter(|_| !ended) {
            return Ok(if sorter.spill()? { Step::Again } else { Step::Hungry });
        }
        let step = work::bounded(|| self.step(ended))?;
        let next = self.next.as_ref().map_or(0, |next| next.document.as_bytes().len());
        self.memory.resize(next + self.partition.as_ref().map_or(0, Partition::bytes))?;
        Ok(step)
    }

    fn holes(&self) -> Option<Touched<'_>> {
        Some(Touched {
            fills: self.outputs.iter().map(|(path, _)| path::split(path).0).collect(),
            ..Touched::default()
        })
    }

    fn expect_holes(&mut self) {
        self.has_holes = true;
    }

    fn reads<'a>(&'a self, visit: &mut dyn FnMut(&'a str)) -> Reads {
        self.sort
            .iter()
            .flat_map(Sort::paths)
            .chain(self.outputs.iter().map(|(path, _)| &**path))
            .for_each(&mut *visit);
        let is_known = self.partition_by.iter().all(|partition_by| partition_by.paths(visit));
        Reads::AtLeast.if_known(is_known && self.outputs.iter().all(|(_, function)| function.paths(visit)))
    }
}
