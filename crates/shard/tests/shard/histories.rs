//! Large commits, shared increments, index builds and failovers, interleaved by seeds. Each read is checked against the commits' times.

use std::time::Duration;

use bson::{RawDocumentBuf, rawdoc};
use waybill_document::{Filter, trusted};
use waybill_protocol::request;
use waybill_protocol::*;
use waybill_shard::ShardConfig;

use crate::prepared::TWO_GROUPS;
use crate::primary::*;

const DOCUMENTS: i32 = 10;
const COUNTERS: i32 = 3;

#[derive(Clone, Copy)]
enum Step {
    /// Also sets the mark, so that the order of increments shows.
    Add {
        id: i32,
        mark: i32,
    },
    Tag {
        id: i32,
        tag: i32,
    },
}

struct Reading {
    read: Read,
    asked: RequestId,
    found: Vec<Document>,
}

struct History {
    primary: Primary,
    random: u64,
    open: Vec<(Transaction, Vec<Step>)>,
    /// Each with its request, if that has been sent.
    decisions: Vec<(Request, Option<RequestId>)>,
    commits: Vec<((Timestamp, Attempt), Vec<Step>)>,
    readings: Vec<Reading>,
    finished: Vec<Reading>,
    paused: u64,
    gone_round: u64,
}

fn document(id: i32, count: i32, mark: i32, tag: i32) -> RawDocumentBuf {
    rawdoc! { "_id": id, "count": count, "mark": mark, "tag": tag, "text": "x".repeat(300) }
}

fn fields_of(document: &RawDocumentBuf) -> [i32; 4] {
    ["_id", "count", "mark", "tag"].map(|name| document.get_i32(name).unwrap())
}

impl History {
    fn new(seed: u64) -> Self {
        let (rows_per_turn, turn_wait_max) = ([2, 10, 1000][seed as usize % 3], Duration::from_millis(seed % 2 * 5));
        let mut primary = Primary::new(ShardConfig { rows_per_turn, turn_wait_max, ..ShardConfig::default() });
        (0..DOCUMENTS).for_each(|id| drop(primary.write(Change::Insert(bytes(document(id, 0, 0, 0))))));
        let (open, decisions, commits, readings, finished) = Default::default();
        Self { primary, random: seed, open, decisions, commits, readings, finished, paused: 0, gone_round: 0 }
    }

    fn below(&mut self, bound: i32) -> i32 {
        self.random = self.random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        (self.random >> 33) as i32 % bound
    }

    fn begin(&mut self) {
        let (mut transaction, mut steps) = (Transaction { may_share: true, ..self.primary.begin() }, Vec::new());
        for id in 0..DOCUMENTS {
            let (step, change) = match (self.below(12), self.below(3)) {
                (0..8, mark) if id < COUNTERS => {
                    (Step::Add { id, mark }, rawdoc! { "$inc": { "count": 1 }, "$set": { "mark": mark } })
                }
                (11, tag) => (Step::Tag { id, tag }, rawdoc! { "$set": { "tag": tag } }),
                _ => continue,
            };
            let asked = self.primary.send_in(&mut transaction, update(rawdoc! { "_id": id }, change), true);
            self.primary.pass(1);
            let Some(Ok(Reply::Written(written))) = self.primary.answer(asked) else {
                let attempt = transaction.participation.attempt;
                self.primary.send(request::Release { attempt, floor: Timestamp::ZERO });
                return;
            };
            transaction.snapshot = written.refreshed_to.unwrap_or(transaction.snapshot);
            steps.push(step);
        }
        self.open.push((transaction, steps));
    }

    fn prepare(&mut self) {
        let Some((transaction, steps)) = self.open.pop() else { return };
        let Vote::Prepared { participant_list: ParticipantList { attempt, .. }, time } =
            self.primary.prepare(&transaction, &TWO_GROUPS)
        else {
            return;
        };
        // The other group's clock is ahead, and gives several the same time.
        let later = Timestamp::from_unix(Duration::from_millis(time.to_unix().as_millis() as u64 / 32 * 32 + 32));
        let decision = [Decision::Abort, Decision::Commit(time), Decision::Commit(later), Decision::Commit(later)];
        let decision = decision[self.below(4) as usize];
        if let Decision::Commit(time) = decision {
            self.commits.push(((time, attempt), steps));
        }
        self.decisions.push((Request::from(request::Decide { attempt, decision }), None));
    }

    fn decide(&mut self, place: usize) {
        if let Some((decision, asked @ None)) = self.decisions.get_mut(place) {
            *asked = Some(self.primary.send(decision.clone()));
        }
    }

    fn read(&mut self) {
        let (value, count) = (self.below(3), self.below(self.commits.len() as i32 + 1));
        let filters = [
            rawdoc! {},
            rawdoc! { "_id": value },
            rawdoc! { "tag": value },
            rawdoc! { "tag": value, "count": { "$lte": count } },
            rawdoc! { "$nor": [{ "mark": value }, { "tag": 0 }] },
        ];
        let filter = filters[self.below(5) as usize].clone();
        let time = self.primary.now.wall.after(Duration::from_millis(self.below(3) as u64));
        let read = self.primary.read_request(query(filter), ReadTime::At(time), None);
        let asked = self.primary.send(Request::Read(read.clone()));
        self.readings.push(Reading { read, asked, found: Vec::new() });
    }

    fn take_answers(&mut self) {
        let primary = &mut self.primary;
        self.decisions.retain(|(_, asked)| asked.and_then(|asked| primary.answer(asked)).map(Result::unwrap).is_none());
        self.finished.extend(self.readings.extract_if(.., |reading| {
            match primary.answer(reading.asked) {
                None => return false,
                Some(Err(Failure::StaleRouting)) => reading.read.collection = primary.collection.reference(),
                Some(answer) => {
                    let Page { documents, resume, .. } = page(answer);
                    reading.found.extend(documents);
                    reading.read.resume = resume;
                    if reading.read.resume.is_none() {
                        return true;
                    }
                }
            }
            reading.asked = primary.send(Request::Read(reading.read.clone()));
            false
        }));
    }

    fn fail_over(&mut self) {
        let counters = self.primary.shard.status().counters;
        self.paused += counters.commits_paused;
        self.gone_round += counters.commits_around_increments;
        self.primary.fail_over();
        self.decisions.iter_mut().for_each(|(_, asked)| *asked = None);
        self.readings.iter_mut().for_each(|it| it.asked = self.primary.send(Request::Read(it.read.clone())));
    }

    fn run(&mut self) {
        for round in 0..150 {
            match self.below(16) {
                0..4 => self.begin(),
                4..8 => self.prepare(),
                8..11 => {
                    let place = self.below(self.decisions.len() as i32 + 1);
                    self.decide(place as usize);
                }
                11..14 => self.read(),
                14 => self.primary.pass(12),
                _ => self.fail_over(),
            }
            if round == 50 {
                self.primary.add_index(rawdoc! { "key": { "tag": 1 }, "name": "tag" });
            }
            self.take_answers();
        }
        (0..self.decisions.len()).for_each(|place| self.decide(place));
        self.read();
        for _ in 0..5000 {
            if !(self.decisions.is_empty() && self.readings.is_empty()) {
                self.primary.pass(1);
                self.take_answers();
            }
        }
        assert!(self.decisions.is_empty() && self.readings.is_empty());
        self.fail_over();
        assert_eq!(self.primary.shard.status().locks, 0);
    }

    fn documents_at(&self, time: Timestamp) -> Vec<RawDocumentBuf> {
        let mut fields = [(0, 0, 0); DOCUMENTS as usize];
        for step in self.commits.iter().filter(|((at, _), _)| *at <= time).flat_map(|(_, steps)| steps) {
            match *step {
                Step::Add { id, mark } => {
                    fields[id as usize] = (fields[id as usize].0 + 1, mark, fields[id as usize].2)
                }
                Step::Tag { id, tag } => fields[id as usize].2 = tag,
            }
        }
        (0..).zip(fields).map(|(id, (count, mark, tag))| document(id, count, mark, tag)).collect()
    }
}

#[test]
fn every_read_shows_just_the_commits_up_to_its_time() {
    let (mut paused, mut gone_round) = (0, 0);
    for seed in 0..300 {
        let mut history = History::new(seed);
        history.run();
        history.commits.sort_by_key(|(order, _)| *order);
        for Reading { read, found, .. } in &history.finished {
            let filter = Filter::parse(trusted(&read.query.filter)).unwrap();
            let mut expected = history.documents_at(read.time.floor());
            expected.retain(|document| filter.matches(document).unwrap());
            let mut found: Vec<_> = found.iter().map(|document| trusted(document).to_owned()).collect();
            found.sort_by_key(|document| document.get_i32("_id").unwrap());
            assert!(
                found == expected,
                "seed {seed}: {:?} gave {:?}, not {:?}",
                read.query,
                found.iter().map(fields_of).collect::<Vec<_>>(),
                expected.iter().map(fields_of).collect::<Vec<_>>()
            );
        }
        (paused, gone_round) = (paused + history.paused, gone_round + history.gone_round);
    }
    assert!(paused > 0 && gone_round > 0);
}
