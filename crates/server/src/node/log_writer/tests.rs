use bytes::Bytes;
use mio::{Events, Poll, Waker};
use tempfile::TempDir;
use waybill_protocol::{LogIndex, Term};
use waybill_storage::{Found, Log, LogConfig, LogPosition, Standing};

use super::*;
use crate::net::{self, Source};

struct Rig {
    directory: TempDir,
    poll: Poll,
    writer: LogWriter,
    log: Log<LogDirectory>,
    entries: Vec<Bytes>,
    direct_writes: usize,
}

fn open_log(path: &Path) -> (Log<LogDirectory>, Found) {
    let config = LogConfig { segment_bytes: 1 << 20, cache_bytes: 0, salt: 77 };
    Log::open(LogDirectory::open(path).unwrap(), config, LogPosition::default()).unwrap()
}

impl Rig {
    fn new(way: LogWrites) -> Self {
        let (directory, poll) = (tempfile::tempdir().unwrap(), Poll::new().unwrap());
        let waker = Waker::new(poll.registry(), Source::Waker.into()).unwrap();
        let writer = LogWriter::open(directory.path(), way, poll.registry(), move || waker.wake().unwrap()).unwrap();
        let (mut log, _) = open_log(directory.path());
        log.set_standing(Standing { term: Term(1), ..Standing::default() });
        Self { directory, poll, writer, log, entries: Vec::new(), direct_writes: 0 }
    }

    fn append(&mut self, length: usize) {
        let index = LogIndex(self.entries.len() as u64 + 1);
        let entry = Bytes::from_iter((0..length).map(|at| (at as u64 + index.0) as u8 | 1));
        self.log.append(LogPosition { term: Term(1), index }, entry.clone());
        self.writer.start(self.log.take_job().unwrap());
        self.direct_writes += usize::from(self.writer.ring.as_ref().is_some_and(Ring::is_busy));
        let deadline = Instant::now() + Duration::from_secs(120);
        loop {
            net::wait(&mut self.poll, &mut Events::with_capacity(4), &[Some(deadline)]);
            assert!(Instant::now() < deadline, "nothing woke the loop");
            if let Some(Ended { result, .. }) = self.writer.poll() {
                break result.unwrap();
            }
        }
        self.log.job_done();
        // Through the page cache, which the next direct write must not leave stale.
        assert!(self.log.read(index, index, 0).unwrap()[0] == entry, "entry {index}");
        self.entries.push(entry);
    }
}

#[test]
fn either_way_of_writing_leaves_a_log_that_opens_whole() {
    for way in [LogWrites::Direct, LogWrites::Buffered] {
        let mut rig = Rig::new(way);
        for round in 0..12 {
            // Within a page, of exactly one, across several, and too large to go directly.
            [10, 300, 4047, 1000 + round, 9000, 70_000, 20, 600_000, 30, 5000]
                .into_iter()
                .for_each(|it| rig.append(it));
            // So that old segments are written over.
            while rig.log.drop_segment(LogIndex(rig.entries.len().saturating_sub(30) as u64)) {}
        }
        rig.append(10);
        assert_eq!(rig.direct_writes > 60, rig.writer.ring.is_some());
        let (log, found) = open_log(rig.directory.path());
        assert_eq!(found, Found::Intact { torn_tail: false, damaged_prefix: false });
        let kept = &rig.entries[log.base().index.0 as usize..];
        assert!(kept.len() > 30 && log.readable_from(LogIndex(1)).map(|it| it.1).eq(kept.iter().cloned()), "{way:?}");
    }
}

#[test]
fn a_long_turn_is_not_taken_for_a_slow_disk() {
    const TURN: Duration = Duration::from_millis(300);
    for way in [LogWrites::Direct, LogWrites::Buffered] {
        let mut rig = Rig::new(way);
        rig.append(100);
        // A shared disk may really be slow for a while.
        let was_quick = (2..100).any(|index| {
            rig.log.append(LogPosition { term: Term(1), index: LogIndex(index) }, Bytes::from_static(b"entry"));
            rig.writer.start(rig.log.take_job().unwrap());
            let ended = loop {
                std::thread::sleep(TURN);
                rig.writer.note_end_of_turn();
                if let Some(ended) = rig.writer.poll() {
                    break ended;
                }
            };
            ended.result.unwrap();
            rig.log.job_done();
            ended.took_at_least < TURN / 2
        });
        assert!(was_quick, "{way:?}");
    }
}

#[test]
fn the_thread_takes_over_from_a_ring_that_is_refused_its_file() {
    let mut rig = Rig::new(LogWrites::Direct);
    rig.append(100);
    let file = std::fs::File::open(rig.directory.path().join("00000001.log")).unwrap();
    file.lock().unwrap();
    [100, 5000, 100].into_iter().for_each(|it| rig.append(it));
    assert!(rig.writer.ring.is_none());
    assert_eq!(open_log(rig.directory.path()).0.end().index, LogIndex(4));
}

#[test]
fn a_start_waits_while_a_direct_write_could_still_land() {
    let mut rig = Rig::new(LogWrites::Direct);
    [100, 100].into_iter().for_each(|it| rig.append(it));
    let files = LogDirectory::open(rig.directory.path()).unwrap();
    let start = std::thread::spawn(move || await_earlier_writes(&files));
    std::thread::sleep(Duration::from_millis(200));
    assert!(rig.writer.ring.is_none() || !start.is_finished());
    drop(rig.writer);
    start.join().unwrap().unwrap();
}
