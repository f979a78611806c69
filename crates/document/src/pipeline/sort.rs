//! `$sort`, and `$sample`, which is a sort by a hash with a limit.

use std::collections::BinaryHeap;

use bson::RawDocumentBuf;

use super::{CONTINUE, Flow, Memory, Next, Reads, Stage};
use crate::{Result, Sort, accumulator::ENTRY_BYTES, path, value::Value};

pub(super) struct Sorter {
    /// None for a random order.
    sort: Option<Sort>,
    /// Only this many are held.
    wanted: Option<u64>,
    /// Each document after its key and its place in the input, which breaks ties.
    held: BinaryHeap<(Vec<u8>, u64, Vec<u8>)>,
    seen: u64,
    memory: Memory,
}

impl Sorter {
    pub(super) fn parse(operand: Value, wanted: Option<u64>) -> Result<Self> {
        let sort = operand.document().ok_or_else(|| error!(15973, "the $sort key specification must be an object"))?;
        let sort = Sort::parse(sort)?;
        operand.fields().try_for_each(|(path, _)| path::check(path))?;
        ensure!(!operand.is_empty(), 15976, "$sort stage must have at least one sort key");
        Ok(Self::new(Some(sort), wanted))
    }

    pub(super) fn parse_sample(operand: Value) -> Result<Self> {
        ensure!(operand.is_document(), 28745, "the $sample stage specification must be an object");
        ensure!(operand.fields().all(|(name, _)| name == "size"), 28748, "unrecognized option to $sample");
        ensure!(!operand.is_empty(), 28749, "$sample stage must specify a size");
        let size =
            operand.item(0).number().ok_or_else(|| error!(28746, "size argument to $sample must be a number"))?;
        let size =
            size.saturated().try_into().map_err(|_| error!(28747, "size argument to $sample must not be negative"))?;
        Ok(Self::new(None, Some(size)))
    }

    fn new(sort: Option<Sort>, wanted: Option<u64>) -> Self {
        Self { sort, wanted, held: BinaryHeap::new(), seen: 0, memory: Memory::default() }
    }
}

impl Stage for Sorter {
    fn push(&mut self, document: Value, next: &mut Next) -> Flow {
        self.seen += 1;
        let key = match &self.sort {
            Some(sort) => sort.key(crate::trusted(document.bytes))?,
            None => {
                let seed = next.now.timestamp_millis().cast_unsigned();
                xxhash_rust::xxh3::xxh3_64_with_seed(&self.seen.to_le_bytes(), seed).to_be_bytes().to_vec()
            }
        };
        let mut growth = (key.len() + document.bytes.len() + ENTRY_BYTES) as isize;
        if self.wanted == Some(self.held.len() as u64) {
            let Some((last_key, _, last)) = self.held.peek().filter(|(last_key, ..)| key < *last_key) else {
                return CONTINUE;
            };
            growth -= (last_key.len() + last.len() + ENTRY_BYTES) as isize;
            self.held.pop();
        }
        self.memory.grow("$sort", growth)?;
        self.held.push((key, self.seen, document.bytes.to_vec()));
        CONTINUE
    }

    fn finish(&mut self, next: &mut Next) -> Result<()> {
        let sorted = std::mem::take(&mut self.held).into_sorted_vec();
        next.push_all(sorted.into_iter().map(|(.., bytes)| Ok(RawDocumentBuf::from_bytes(bytes)?))).map(drop)
    }

    fn reads<'a>(&'a self, visit: &mut dyn FnMut(&'a str)) -> Reads {
        self.sort.iter().flat_map(Sort::paths).for_each(visit);
        Reads::AtLeast
    }
}
