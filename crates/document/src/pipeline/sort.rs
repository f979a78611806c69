//! `$sort`, and `$sample`, which is a sort by a hash with a limit.

use bson::RawDocumentBuf;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    Context,
    chain::{Locality, Reads, Stage, Step},
    holes::{Touched, visible},
};
use crate::{
    Result, Sort, Sorter, path,
    value::{Value, ValueBuf, Writer},
};

pub(super) struct Sorting {
    order: Order,
    wanted: Option<u64>,
    sorter: Sorter,
    has_holes: bool,
}

enum Order {
    By(Sort),
    Random { seed: u64, seen: u64, share: f64 },
}

/// A page has about this many documents, so a group could leave none out for a longer limit.
const MERGEABLE_MAX: u64 = 1000;

impl Sorting {
    pub(super) fn parse(operand: Value, wanted: Option<u64>, context: &Context) -> Result<Self> {
        let sort = operand.document().ok_or_else(|| error!(15973, "the $sort key specification must be an object"))?;
        let sort = Sort::parse(sort)?;
        operand.fields().try_for_each(|(path, _)| path::check(path))?;
        ensure!(!operand.is_empty(), 15976, "$sort stage must have at least one sort key");
        Ok(Self::new(Order::By(sort), wanted, context))
    }

    pub(super) fn parse_sample(operand: Value, context: &Context) -> Result<Self> {
        ensure!(operand.is_document(), 28745, "the $sample stage specification must be an object");
        ensure!(operand.fields().all(|(name, _)| name == "size"), 28748, "unrecognized option to $sample");
        ensure!(!operand.is_empty(), 28749, "$sample stage must specify a size");
        let size =
            operand.item(0).number().ok_or_else(|| error!(28746, "size argument to $sample must be a number"))?;
        let size =
            size.saturated().try_into().map_err(|_| error!(28747, "size argument to $sample must not be negative"))?;
        let seed = context.next_seed();
        Ok(Self::new(Order::Random { seed, seen: 0, share: 1.0 }, Some(size), context))
    }

    fn new(order: Order, wanted: Option<u64>, context: &Context) -> Self {
        Self { order, wanted, sorter: Sorter::new(wanted, &context.environment.resources), has_holes: false }
    }
}

impl Stage for Sorting {
    fn push(&mut self, document: RawDocumentBuf) -> Result<Option<RawDocumentBuf>> {
        let key = match &mut self.order {
            Order::By(sort) => sort.key(&visible(&document, self.has_holes))?,
            Order::Random { seed, seen, .. } => {
                *seen += 1;
                xxh3_64_with_seed(&seen.to_le_bytes(), *seed).to_be_bytes().to_vec()
            }
        };
        self.sorter.push(key, document.as_bytes()).map(|()| None)
    }

    fn pull(&mut self, ended: bool) -> Result<Step> {
        if !ended {
            return Ok(if self.sorter.spill()? { Step::Again } else { Step::Hungry });
        }
        let Some((_, document)) = self.sorter.pop()? else { return Ok(Step::End) };
        Ok(Step::Document(RawDocumentBuf::from_bytes(document)?))
    }

    fn holes(&self) -> Option<Touched<'_>> {
        Some(Touched::default())
    }

    fn expect_holes(&mut self) {
        self.has_holes = true;
    }

    fn reads<'a>(&'a self, visit: &mut dyn FnMut(&'a str)) -> Reads {
        if let Order::By(sort) = &self.order {
            sort.paths().for_each(visit);
        }
        Reads::AtLeast
    }

    fn locality(&self) -> Locality {
        match self.wanted {
            Some(..=MERGEABLE_MAX) => Locality::Mergeable,
            _ => Locality::Router,
        }
    }

    fn reseed(&mut self, new: u64) {
        if let Order::Random { seed, .. } = &mut self.order {
            *seed = new;
        }
    }

    fn note_share(&mut self, new: f64) {
        if let Order::Random { share, .. } = &mut self.order {
            *share = new;
        }
    }

    /// A sample's documents go with their keys, which cannot be worked out again.
    fn take_partials(&mut self) -> Result<Vec<RawDocumentBuf>> {
        let Order::Random { share, .. } = self.order else {
            return self.sorter.take_values()?.map(|document| Ok(RawDocumentBuf::from_bytes(document)?)).collect();
        };
        let mut partials = Vec::new();
        while let Some((key, document)) = self.sorter.pop()? {
            // As if they had had the least keys of all, so that a larger group gives more of the sample.
            let key = key.first_chunk().map_or(0, |key| (u64::from_be_bytes(*key) as f64 * share) as u64).to_be_bytes();
            let mut partial = Writer::new();
            partial.field("key", ValueBuf::binary(&key).view());
            partial.field("document", crate::trusted(&document).into());
            partials.push(partial.finish());
        }
        Ok(partials)
    }

    fn merge(&mut self, partial: RawDocumentBuf) -> Result<()> {
        let parts = Value::from(&partial);
        match (&self.order, parts.item(0).binary(), parts.item(1).document()) {
            (Order::Random { .. }, Some((_, key)), Some(document)) => {
                self.sorter.push(key.to_vec(), document.as_bytes())
            }
            _ => self.push(partial).map(drop),
        }
    }
}
