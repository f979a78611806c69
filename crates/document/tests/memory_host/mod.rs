//! Runs pipelines on documents in memory, as a router and its groups would.

use std::{
    collections::VecDeque,
    io,
    pin::pin,
    sync::Arc,
    task::{Context, Poll, Waker},
};

use bson::{RawArray, RawDocument, RawDocumentBuf};
use waybill_document::*;

/// Every collection has these documents. The meter stands in for a time limit.
struct MemoryHost<'a>(&'a [RawDocumentBuf], WorkMeter);

#[derive(Debug)]
struct MemoryFiles;

struct MemoryFile(Vec<u8>);

const PAGE_DOCUMENTS: usize = 4;

/// A sort or a group spills once it holds `stage_bytes_max`.
pub(crate) fn aggregate(
    stages: &RawArray,
    input: &[RawDocumentBuf],
    stage_bytes_max: usize,
) -> Result<Vec<RawDocumentBuf>> {
    let resources = Resources::new(1 << 30, stage_bytes_max, Some(Arc::new(MemoryFiles)));
    let environment = Environment { database: "d".into(), resources: resources.clone(), ..Environment::default() };
    let run = async {
        let (mut pipeline, mut results) = (Pipeline::parse(Some("d.c"), stages, environment)?, Vec::new());
        let mut host = MemoryHost(input, WorkMeter::start());
        while let Some(result) = pipeline.next(&mut host).await? {
            results.push(result);
        }
        Ok(results)
    };
    let Poll::Ready(results) = pin!(run).poll(&mut Context::from_waker(Waker::noop())) else { panic!("nothing waits") };
    assert_eq!(resources.used_bytes(), 0, "a pipeline gives back all of its memory");
    results
}

pub(crate) fn find(
    filter: &RawDocument,
    sort: Option<&RawDocument>,
    projection: Option<&RawDocument>,
    input: &[RawDocumentBuf],
) -> Result<Vec<RawDocumentBuf>> {
    let (filter, empty) = (Filter::parse(filter)?, RawDocumentBuf::new());
    let (sort, projection) = (Sort::parse(sort.unwrap_or(&empty))?, Projection::parse(projection.unwrap_or(&empty))?);
    let mut found = Vec::new();
    for document in input {
        if filter.matches(document)? {
            found.push((sort.key(document)?, projection.apply(document, &filter)?));
        }
    }
    found.sort_by(|a, b| a.0.cmp(&b.0));
    Ok(found.into_iter().map(|(_, document)| document).collect())
}

impl MemoryHost<'_> {
    /// The projection is applied, so that a field wrongly left out of it shows.
    fn run(&self, source: &Source) -> Result<VecDeque<Vec<u8>>> {
        let found = find(&source.filter, source.sort.as_deref(), source.projection.as_deref(), self.0)?;
        let Some(stages) = &source.partial else {
            let window = found.into_iter().skip(source.skip as usize).take(source.limit.unwrap_or(u64::MAX) as usize);
            return Ok(window.map(RawDocumentBuf::into_bytes).collect());
        };
        let mut outputs = VecDeque::new();
        for page in found.chunks(PAGE_DOCUMENTS) {
            let mut partial = Partial::parse(stages)?;
            page.iter().for_each(|document| partial.add(document.as_bytes().to_vec().into()));
            outputs.extend(partial.finish()?);
        }
        Ok(outputs)
    }
}

impl Host for MemoryHost<'_> {
    fn open<'a>(&'a mut self, _: &'a str, source: &'a Source) -> Task<'a, Feed> {
        Box::pin(async { Ok(Box::new(self.run(source)?) as Feed) })
    }

    fn next<'a>(&'a mut self, feed: &'a mut Feed) -> Task<'a, Option<Vec<u8>>> {
        Box::pin(async { Ok(feed.downcast_mut::<VecDeque<Vec<u8>>>().unwrap().pop_front()) })
    }

    fn pause(&mut self, _: usize) -> Option<Task<'_, ()>> {
        let expired = async { Err(Error::new(Code::MaxTimeMSExpired, "the pipeline has run for too long")) };
        (self.1.read() > 4 * WORK_MAX).then(|| Box::pin(expired) as Task<()>)
    }
}

impl Scratch for MemoryFiles {
    fn create(&self) -> io::Result<Box<dyn ScratchFile>> {
        Ok(Box::new(MemoryFile(Vec::new())))
    }

    fn new_share(&self) -> Arc<dyn Scratch> {
        Arc::new(Self)
    }
}

impl ScratchFile for MemoryFile {
    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        bytes.copy_from_slice(&self.0[offset as usize..][..bytes.len()]);
        Ok(())
    }
}
