//! Looking for the objects that a restore to the latest time needs, a few after each segment, round and round.
//!
//! It finds what the store has lost. It does not read chunks, and so finds no damage in them.

use std::time::{Duration, Instant};

use anyhow::Result;

use super::chunks::Chunk;
use super::layout::Archive;

/// Of one turn. A store may charge for each request, and the next segment must not wait.
const LOOKS_MAX: usize = 64;
const TURN_MAX: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Patrol {
    next_segment: u64,
    /// Those of the segment before it that have yet to be looked for.
    chunks: Vec<Chunk>,
    base: u64,
    /// The last segment of this round. Later ones wait for the next, since they may come faster than it looks.
    end: Option<u64>,
}

impl Patrol {
    /// Fails with `Spoiled` if it finds that something from this base to the segment `last` has gone.
    pub(super) fn take_turn(&mut self, archive: &Archive, base: u64, last: u64) -> Result<()> {
        if base != self.base {
            *self = Self { next_segment: base, chunks: Vec::new(), base, end: None };
        }
        let last = last.min(*self.end.get_or_insert(last));
        archive.check_has_base(base)?;
        let (began, mut looks) = (Instant::now(), 0);
        while looks < LOOKS_MAX && began.elapsed() < TURN_MAX && !self.has_passed(last) {
            self.look(archive)?;
            looks += 1;
        }
        if self.has_passed(last) {
            (self.next_segment, self.end) = (base, None);
        }
        Ok(())
    }

    /// A chunk is passed only once it has been found, since the gap that its loss calls for may fail to be stored.
    fn look(&mut self, archive: &Archive) -> Result<()> {
        match self.chunks.last() {
            Some(chunk) => archive.check_has(&chunk.name).map(|()| _ = self.chunks.pop()),
            None => self.read_next(archive),
        }
    }

    fn has_passed(&self, last: u64) -> bool {
        self.chunks.is_empty() && self.next_segment > last
    }

    fn read_next(&mut self, archive: &Archive) -> Result<()> {
        let (number, segment) = (self.next_segment, archive.segment(self.next_segment)?);
        let documents = if number == self.base { archive.base(number)? } else { Vec::new() };
        self.chunks = segment.into_chunks();
        self.chunks.extend(documents.into_iter().map(|(_, chunk)| chunk));
        self.next_segment += 1;
        Ok(())
    }
}

#[test]
fn a_lost_chunk_is_missed_at_every_look() {
    let place = tempfile::tempdir().unwrap();
    let archive = Archive::open_or_create(place.path(), None, "cluster").unwrap();
    let lost = serde_json::json!({"name": "data/lost", "bytes": 0, "sha256": "", "buckets": {"start": 0, "end": 0}});
    let mut patrol = Patrol { chunks: vec![serde_json::from_value(lost).unwrap()], ..Patrol::default() };
    for _ in 0..2 {
        assert!(patrol.look(&archive).unwrap_err().to_string().contains("data/lost"));
    }
}
