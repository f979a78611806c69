//! Sorting more than fits in memory: sorted runs go to one scratch file, and are merged as they are read back.
//!
//! No call does more than a little work, so the caller can give way to others between calls.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque},
    io,
    ops::Range,
};

use crate::{Error, Reservation, Resources, Result, ScratchFile, accumulator::ENTRY_BYTES, work};

/// Orders values by their keys' bytes, and equal keys by arrival. All are pushed before any is popped.
pub struct Sorter {
    /// Only the first so many will be popped.
    wanted: Option<u64>,
    seen: u64,
    /// The greatest is on top, for dropping it.
    gathered: BinaryHeap<Entry>,
    /// Beside those, if all are wanted: each that was greater than the last to be put here. A heap would only slow them.
    in_order: VecDeque<Entry>,
    /// Those that are on their way to the disk, or at the end to the caller.
    leaving: Leaving,
    is_popping: bool,
    file: Option<Box<dyn ScratchFile>>,
    unwritten: Vec<u8>,
    /// Where the run that is being written starts, and how far it has reached the file.
    writing: Range<u64>,
    runs: Vec<Run>,
    memory: Reservation,
}

#[derive(Default)]
struct Leaving {
    in_order: VecDeque<Entry>,
    others: BinaryHeap<Reverse<Entry>>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Entry {
    key: Vec<u8>,
    arrival: u64,
    value: Vec<u8>,
    /// The run whose next entry must take this one's place.
    run: Option<usize>,
}

struct Run {
    unread: Range<u64>,
    buffer: Vec<u8>,
    taken: usize,
}

const WRITE_BYTES: usize = 256 << 10;
const READ_BYTES: usize = 32 << 10;

impl Sorter {
    pub fn new(wanted: Option<u64>, resources: &Resources) -> Self {
        Self {
            wanted,
            seen: 0,
            gathered: BinaryHeap::new(),
            in_order: VecDeque::new(),
            leaving: Leaving::default(),
            is_popping: false,
            file: None,
            unwritten: Vec::new(),
            writing: 0..0,
            runs: Vec::new(),
            memory: resources.reserve(),
        }
    }

    /// Afterwards, call `spill` until it has nothing to do.
    pub fn push(&mut self, key: Vec<u8>, value: &[u8]) -> Result<()> {
        work::charge(ENTRY_BYTES + key.len() + value.len());
        if self.wanted == Some(self.gathered.len() as u64) {
            let Some(last) = self.gathered.peek().filter(|last| key < last.key) else { return Ok(()) };
            self.memory.grow(-last.size())?;
            self.gathered.pop();
        }
        self.seen += 1;
        let entry = Entry { key, arrival: self.seen, value: value.to_vec(), run: None };
        self.memory.grow(entry.size())?;
        if self.wanted.is_none() && self.in_order.back().is_none_or(|last| *last < entry) {
            self.in_order.push_back(entry);
        } else {
            self.gathered.push(entry);
        }
        Ok(())
    }

    /// Moves an entry to the disk if memory is short, and says whether it did.
    pub fn spill(&mut self) -> Result<bool> {
        if self.leaving.is_empty() && self.memory.must_spill() {
            self.start_leaving();
        }
        let Some(entry) = self.leaving.pop() else { return Ok(false) };
        self.memory.grow(-entry.size())?;
        self.write(&entry.key, entry.arrival, &entry.value)?;
        if self.leaving.is_empty() {
            self.end_run()?;
        }
        Ok(true)
    }

    /// The next key and its value.
    pub fn pop(&mut self) -> Result<Option<(Vec<u8>, Vec<u8>)>> {
        if !std::mem::replace(&mut self.is_popping, true) {
            self.start_leaving();
            self.memory.grow((self.runs.len() * READ_BYTES) as isize)?;
            (0..self.runs.len()).try_for_each(|run| self.read_next(run))?;
        }
        let Some(entry) = self.leaving.pop().filter(|_| self.wanted != Some(0)) else { return Ok(None) };
        self.wanted = self.wanted.map(|wanted| wanted - 1);
        work::charge(entry.size() as usize);
        self.memory.grow(-entry.size())?;
        entry.run.map(|run| self.read_next(run)).transpose()?;
        Ok(Some((entry.key, entry.value)))
    }

    pub fn is_exhausted(&self) -> bool {
        self.is_popping && (self.leaving.is_empty() || self.wanted == Some(0))
    }

    /// For a caller that has its values in order already: writes the next of a run.
    pub(crate) fn append(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        self.seen += 1;
        self.write(key, self.seen, value)
    }

    pub(crate) fn end_run(&mut self) -> Result<()> {
        self.flush()?;
        self.runs.push(Run { unread: self.writing.clone(), buffer: Vec::new(), taken: 0 });
        (self.writing.start, self.unwritten, self.leaving) = (self.writing.end, Vec::new(), Leaving::default());
        Ok(())
    }

    pub(crate) fn has_spilled(&self) -> bool {
        self.file.is_some()
    }

    /// What is in memory, in order, if only so many are wanted.
    pub(crate) fn take_values(&mut self) -> Result<impl Iterator<Item = Vec<u8>>> {
        self.memory.resize(0)?;
        Ok(std::mem::take(&mut self.gathered).into_sorted_vec().into_iter().map(|entry| entry.value))
    }

    fn start_leaving(&mut self) {
        let others = std::mem::take(&mut self.gathered).into_iter().map(Reverse).collect();
        self.leaving = Leaving { in_order: std::mem::take(&mut self.in_order), others };
    }

    fn write(&mut self, key: &[u8], arrival: u64, value: &[u8]) -> Result<()> {
        if self.file.is_none() {
            self.file = Some(self.memory.scratch()?.create().map_err(disk_error)?);
        }
        work::charge(ENTRY_BYTES + key.len() + value.len());
        self.unwritten.extend([key.len() as u64, value.len() as u64, arrival].map(u64::to_le_bytes).as_flattened());
        self.unwritten.extend_from_slice(key);
        self.unwritten.extend_from_slice(value);
        if self.unwritten.len() >= WRITE_BYTES { self.flush() } else { Ok(()) }
    }

    fn flush(&mut self) -> Result<()> {
        self.file.as_mut().map(|file| file.append(&self.unwritten)).transpose().map_err(disk_error)?;
        self.writing.end += self.unwritten.len() as u64;
        self.unwritten.clear();
        Ok(())
    }

    fn read_next(&mut self, place: usize) -> Result<()> {
        let (run, Some(file)) = (&mut self.runs[place], self.file.as_deref()) else { return Ok(()) };
        if run.unread.is_empty() && run.taken == run.buffer.len() {
            return Ok(());
        }
        let mut header = [[0; 8]; 3];
        run.read(file, header.as_flattened_mut()).map_err(disk_error)?;
        let [key_bytes, value_bytes, arrival] = header.map(u64::from_le_bytes);
        // Before allocating, so that even a damaged length can only fail the query.
        self.memory.grow((key_bytes as u32 as usize + value_bytes as u32 as usize + ENTRY_BYTES) as isize)?;
        let (mut key, mut value) = (vec![0; key_bytes as u32 as usize], vec![0; value_bytes as u32 as usize]);
        run.read(file, &mut key).and_then(|()| run.read(file, &mut value)).map_err(disk_error)?;
        self.leaving.others.push(Reverse(Entry { key, arrival, value, run: Some(place) }));
        Ok(())
    }
}

impl Leaving {
    fn is_empty(&self) -> bool {
        self.in_order.is_empty() && self.others.is_empty()
    }

    fn pop(&mut self) -> Option<Entry> {
        let least = self.in_order.pop_front_if(|first| self.others.peek().is_none_or(|other| *first < other.0));
        least.or_else(|| self.others.pop().map(|other| other.0))
    }
}

impl Entry {
    fn size(&self) -> isize {
        (self.key.len() + self.value.len() + ENTRY_BYTES) as isize
    }
}

impl Run {
    fn read(&mut self, file: &dyn ScratchFile, mut into: &mut [u8]) -> io::Result<()> {
        while !into.is_empty() {
            if self.taken == self.buffer.len() {
                if self.unread.is_empty() {
                    return Err(io::ErrorKind::UnexpectedEof.into());
                }
                self.buffer.resize((self.unread.end - self.unread.start).min(READ_BYTES as u64) as usize, 0);
                file.read_at(self.unread.start, &mut self.buffer)?;
                (self.unread.start, self.taken) = (self.unread.start + self.buffer.len() as u64, 0);
            }
            let (filled, rest) = into.split_at_mut(into.len().min(self.buffer.len() - self.taken));
            filled.copy_from_slice(&self.buffer[self.taken..][..filled.len()]);
            self.taken += filled.len();
            into = rest;
        }
        Ok(())
    }
}

fn disk_error(error: io::Error) -> Error {
    let code = match error.kind() {
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => crate::Code::OutOfDiskSpace,
        _ => crate::Code::OperationFailed,
    };
    Error::new(code, format!("a sort or a group could not use the router's disk: {error}"))
}
