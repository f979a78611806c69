//! Each session's highest number. So many are kept in memory, and the rest in a file.
//!
//! Invariant: the pages in the file are in order, and do not overlap. A session may be both in a page and in memory.

use std::collections::BTreeMap;
use std::io;
use std::ops::Bound;
use std::sync::Mutex;

use waybill_document::{Resources, ScratchFile};
use waybill_protocol::SessionId;

use crate::runtime::lock;

const SESSION_BYTES: usize = size_of::<SessionId>();
const ROW_BYTES: usize = SESSION_BYTES + size_of::<u64>();
const PAGE_ROWS: usize = 170;

pub(super) struct Highest {
    in_memory: BTreeMap<SessionId, u64>,
    in_memory_max: usize,
    resources: Resources,
    file: Option<Mutex<Box<dyn ScratchFile>>>,
    /// The last session of each page.
    page_ends: Vec<SessionId>,
}

impl Highest {
    pub(super) fn new(in_memory_max: usize, resources: Resources) -> Self {
        Self { in_memory: BTreeMap::new(), in_memory_max, resources, file: None, page_ends: Vec::new() }
    }

    /// Fails if the disk does, or if too many sessions come out of order. It is then of no more use.
    pub(super) fn note(&mut self, session: SessionId, number: u64) -> io::Result<()> {
        let known = self.in_memory.entry(session).or_default();
        *known = number.max(*known);
        if self.in_memory.len() > self.in_memory_max + PAGE_ROWS { self.write_page() } else { Ok(()) }
    }

    fn write_page(&mut self) -> io::Result<()> {
        let after = self.page_ends.last().map_or(Bound::Unbounded, Bound::Excluded);
        let rows: Vec<_> = self.in_memory.range((after, Bound::Unbounded)).take(PAGE_ROWS).collect();
        let end = *rows.get(PAGE_ROWS - 1).ok_or(io::ErrorKind::InvalidInput)?.0;
        let file = match &self.file {
            Some(file) => file,
            None => self.file.insert(Mutex::new(self.resources.scratch().ok_or(io::ErrorKind::Unsupported)?.create()?)),
        };
        let page = rows.iter().flat_map(|(session, number)| session.0.into_iter().chain(number.to_le_bytes()));
        lock(file).append(&Vec::from_iter(page))?;
        for session in Vec::from_iter(rows.into_iter().map(|(session, _)| *session)) {
            self.in_memory.remove(&session);
        }
        self.page_ends.push(end);
        Ok(())
    }

    /// Reads at most one page.
    pub(super) fn of(&self, session: SessionId) -> io::Result<Option<u64>> {
        let (in_memory, place) = (self.in_memory.get(&session), self.page_ends.partition_point(|&end| end < session));
        let Some(file) = self.file.as_ref().filter(|_| place < self.page_ends.len()) else {
            return Ok(in_memory.copied());
        };
        let mut page = [0; PAGE_ROWS * ROW_BYTES];
        lock(file).read_at((place * page.len()) as u64, &mut page)?;
        let row = page.as_chunks::<ROW_BYTES>().0.iter().find(|row| row[..SESSION_BYTES] == session.0);
        Ok(row.and_then(|row| row.last_chunk()).map(|number| u64::from_le_bytes(*number)).max(in_memory.copied()))
    }
}
