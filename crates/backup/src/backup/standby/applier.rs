//! Applying what the reader has read, in batches.
//!
//! Invariant: a batch ends between two of the source's times, so it divides no transaction, and the checkpoint moves in the same transaction.
//! A change of a definition cannot be part of one. It comes between two batches, and is made again if the follower dies before the second.
//! A replay is not trusted: a round that has listed the source's definitions compares the standby's with those before its last batch.

use std::collections::VecDeque;
use std::ops::Range;

use anyhow::{Result, ensure};
use bson::{DateTime, RawDocumentBuf, Timestamp, rawdoc};
use waybill_document::Code;

use super::comparison::conform;
use super::definitions::{Definitions, describe};
use super::events::{Author, Change, Event};
use super::follow::NeedsCopy;
use super::indexes::{await_builds, forget_built};
use super::outcomes::{Blocks, Journals, store_listed};
use super::reader::{Doubts, Round, Step, Stretch};
use super::records::{CHECKPOINT, Checkpoint, Position, Source, record};
use super::target::{Changes, Standby};
use super::users::apply_users;
use crate::backup::snapshot::{Listed, wall_clock};
use crate::client::code_of;
use crate::feed::time_before;

/// A group limits a transaction by the size of the documents that it changes, which an update's event does not show. So the limit on changes
/// follows what the groups take.
const BATCH_CHANGES_AT_FIRST: usize = 8192;
const BATCH_CHANGES_MAX: usize = 32_768;
const BATCH_BYTES_MAX: usize = 32 << 20;
/// The most that a journal has from the ledgers. It stays far below the size of a document.
const JOURNAL_BLOCKS_MAX: usize = 16_384;

pub(super) struct Applier<'a> {
    standby: &'a mut Standby,
    source: &'a Source,
    /// As the standby has it.
    checkpoint: Checkpoint,
    definitions: Definitions,
    journals: Journals,
    /// The next transaction journals these.
    unjournaled: Blocks,
    /// And it stores this record of those that are prepared.
    unstored_prepared: Option<RawDocumentBuf>,
    /// About when the source was at the time that is being applied, by the standby's clock.
    reached: DateTime,
    batch_changes: usize,
    changes_applied: u64,
}

/// Changes to documents with no change of a definition among them, as the standby takes them.
#[derive(Default)]
struct Run {
    documents: Vec<RawDocumentBuf>,
    /// For each change: how many documents it has, and what else it brings. One to a dropped collection has none.
    lengths: Vec<usize>,
    marks: Vec<Mark>,
}

struct Mark {
    time: Timestamp,
    date: DateTime,
    bytes: usize,
    author: Option<Author>,
}

/// What a transaction holds beside the checkpoint.
#[derive(Default)]
struct Contents<'a> {
    keep: Vec<RawDocumentBuf>,
    forget: Vec<String>,
    changes: Changes<'a>,
    /// They are certain once it commits.
    outcomes: Blocks,
}

impl<'a> Applier<'a> {
    pub(super) fn new(standby: &'a mut Standby, source: &'a Source, checkpoint: Checkpoint) -> Result<Self> {
        assert!(!checkpoint.is_installing, "changes would be applied to a copy that is not in place");
        let definitions = Definitions::load(&mut standby.client, &checkpoint.copy)?;
        let (journals, unjournaled) = (Journals::load(standby, &checkpoint.copy)?, Blocks::default());
        let (batch_changes, reached) = (BATCH_CHANGES_AT_FIRST, checkpoint.reached);
        Ok(Self {
            standby,
            source,
            checkpoint,
            definitions,
            journals,
            unjournaled,
            unstored_prepared: None,
            reached,
            batch_changes,
            changes_applied: 0,
        })
    }

    pub(super) fn checkpoint(&self) -> &Checkpoint {
        &self.checkpoint
    }

    pub(super) fn changes_applied(&self) -> u64 {
        self.changes_applied
    }

    pub(super) fn standby(&mut self) -> &mut Standby {
        self.standby
    }

    pub(super) fn apply(&mut self, step: Step) -> Result<()> {
        match step {
            Step::Outcomes(listed) => {
                let listed = Vec::from_iter(listed.iter().map(|it| &**it));
                store_listed(self.standby, &self.checkpoint.copy, &listed, false)
            }
            Step::Users(listed) => apply_users(self.standby, self.source, &listed),
            Step::Changes(stretch) => self.apply_stretch(stretch),
        }
    }

    /// For when the source is silent, and no batch comes to do it.
    pub(super) fn merge_outcomes(&mut self) -> Result<()> {
        self.journals.merge_all()
    }

    /// Records that the standby is about to be opened. `is_drained` says that the source has been stopped, and has nothing more.
    pub(super) fn seal(&mut self, is_drained: bool) -> Result<()> {
        let mut next = Checkpoint { promoted: true, is_drained, ..self.checkpoint.clone() };
        await_builds(&mut self.standby.client, &self.definitions, &mut next.building, None)?;
        next.sealed_at = Some(self.standby.client.cluster_time()?);
        self.journals.give_up_prepared();
        self.journals.merge_all()?;
        self.commit(next, Contents::default())
    }

    fn apply_stretch(&mut self, Stretch { mut events, through, round, doubts, mut end }: Stretch) -> Result<()> {
        if let Some(Doubts { committed, prepared }) = doubts {
            self.journal(committed)?;
            self.unstored_prepared = self.journals.replace_prepared(prepared);
        }
        let (collections, is_last) = (round.collections.as_deref(), end.is_some());
        let began = self.date_of(&round)?;
        // An event's date is by a clock that may have been wrong, so it only places the event within its round.
        let reached_at = |date: DateTime| match date.timestamp_millis().saturating_sub(round.date.timestamp_millis()) {
            offset @ ..=0 => began.saturating_add_millis(offset),
            _ => DateTime::MIN,
        };
        self.reached = self.reached.min(began);
        self.checkpoint.building =
            forget_built(&mut self.standby.client, &self.definitions, &self.checkpoint.building)?;
        let (mut last, mut certain) = (self.at(through).position, Blocks::default());
        // A long list of outcomes takes several transactions, which must follow the last batch.
        if let Some(end) = end.take_if(|end| end.certain.len() <= JOURNAL_BLOCKS_MAX) {
            (last, certain) = (end.position, end.certain);
        }
        loop {
            self.apply_definitions(&mut events, collections.unwrap_or_default())?;
            let next_definition = events.iter().find(|event| event.is_definition()).map(|event| event.time);
            let count = next_definition.map_or(events.len(), |time| events.partition_point(|event| event.time < time));
            let mut run = self.run_of(events.drain(..count))?;
            run.marks.iter_mut().for_each(|mark| mark.date = reached_at(mark.date));
            match next_definition {
                Some(time) => self.apply_run(&run, self.at(time_before(time)).position, None, Blocks::default())?,
                None => {
                    // No definition changes from here on, so the standby has the round's key zones before it shows its time.
                    collections.filter(|_| is_last).map_or(Ok(()), |collections| self.compare(collections))?;
                    break self.apply_run(&run, last, is_last.then_some(began), certain)?;
                }
            }
        }
        if let Some(end) = end {
            self.journal(end.certain)?;
            self.commit(Checkpoint { position: end.position, ..self.checkpoint.clone() }, Contents::default())?;
        }
        Ok(())
    }

    /// When it began, by the standby's clock.
    fn date_of(&mut self, round: &Round) -> Result<DateTime> {
        let now = wall_clock(&mut self.standby.client)?;
        Ok(now.saturating_add_millis(-i64::try_from(round.began.elapsed().as_millis())?))
    }

    /// With the source's at the end of a round whose changes of definitions have all been applied.
    fn compare(&mut self, wanted: &[Listed]) -> Result<()> {
        let mut next = self.checkpoint.clone();
        if conform(&mut self.standby.client, &self.definitions, wanted, &mut next)? {
            self.commit(next, Contents::default())?;
        }
        Ok(())
    }

    /// Those of the first event's time. A transaction that creates a collection has its writes at that time too, and they come afterwards.
    fn apply_definitions(&mut self, events: &mut VecDeque<Event>, later: &[Listed]) -> Result<()> {
        let Some(time) = events.front().map(|event| event.time) else { return Ok(()) };
        while let Some(place) = events.iter().take_while(|event| event.time == time).position(Event::is_definition) {
            let event = events.remove(place).expect("it was just found");
            let (Change::Definition(definition), defined) = (&event.change, Some(event.place_as_text())) else {
                unreachable!("it was found as a definition")
            };
            if defined <= self.checkpoint.defined {
                continue;
            }
            let before = Checkpoint { defining: Some(describe(definition)), ..self.at(time_before(time)) };
            self.commit(before, Contents::default())?;
            let mut next = Checkpoint { defined, ..self.checkpoint.clone() };
            let (keep, forget) =
                self.definitions.apply(&mut self.standby.client, event.collection, definition, later, &mut next)?;
            self.commit(next, Contents { keep, forget, ..Contents::default() })?;
        }
        Ok(())
    }

    fn run_of(&self, events: impl Iterator<Item = Event>) -> Result<Run> {
        let mut run = Run::default();
        for Event { time, date, bytes, collection, author, change, .. } in events {
            let Change::Document { op, key, body } = change else { unreachable!("a run ends before any definition") };
            let before = run.documents.len();
            match collection.and_then(|id| self.definitions.name_of(id)) {
                Some(namespace) => {
                    run.documents.push(rawdoc! {"ns": namespace, "op": op, "key": key});
                    run.documents.extend(body);
                }
                // A drop does not wait for the transactions that are prepared.
                None => ensure!(
                    collection.is_some_and(|id| self.checkpoint.dropped.contains(&id)),
                    NeedsCopy("the source has written to a collection that the standby has not heard of")
                ),
            }
            run.lengths.push(run.documents.len() - before);
            run.marks.push(Mark { time, date, bytes, author });
        }
        Ok(run)
    }

    /// Its last batch moves the checkpoint to `last`, and makes those outcomes certain. If it ends a round, it has `reached` its beginning.
    fn apply_run(&mut self, run: &Run, last: Position, reached: Option<DateTime>, certain: Blocks) -> Result<()> {
        let (mut start, mut first_document) = (0, 0);
        loop {
            let batch = run.batch_from(start, self.batch_changes);
            let (marks, lengths) = (&run.marks[batch.clone()], &run.lengths[batch.clone()]);
            let documents = &run.documents[first_document..][..lengths.iter().sum()];
            let mut outcomes = Blocks::default();
            marks.iter().filter_map(|mark| mark.author).for_each(|author| outcomes.add_author(author));
            let next = match run.marks.get(batch.end) {
                Some(later) => self.at(time_before(later.time)),
                None => {
                    outcomes.add_all(&certain);
                    Checkpoint { position: last.clone(), defining: None, ..self.checkpoint.clone() }
                }
            };
            let dates = marks.iter().map(|mark| mark.date).chain(reached.filter(|_| batch.end == run.marks.len()));
            let earlier = self.reached;
            self.reached = dates.fold(earlier, DateTime::max);
            let contents = Contents { changes: Changes { documents, lengths }, outcomes, ..Contents::default() };
            match self.commit(next, contents) {
                Err(error) if code_of(&error) == Some(Code::TransactionTooLarge.0) => {
                    let is_divisible = marks.first().map(|mark| mark.time) != marks.last().map(|mark| mark.time);
                    ensure!(
                        is_divisible,
                        NeedsCopy("one of the source's transactions is too large for the standby's groups")
                    );
                    (self.batch_changes, self.reached) = ((batch.len() / 2).max(1), earlier);
                    continue;
                }
                outcome => outcome?,
            }
            if batch.end < run.marks.len() {
                self.batch_changes = BATCH_CHANGES_MAX.min(self.batch_changes + 1 + self.batch_changes / 32);
            }
            (start, first_document) = (batch.end, first_document + documents.len());
            self.changes_applied += batch.len() as u64;
            if start == run.marks.len() {
                return Ok(());
            }
        }
    }

    /// They are journaled by the end of the next transaction.
    fn journal(&mut self, mut blocks: Blocks) -> Result<()> {
        while let Some(outcomes) = blocks.take_excess(JOURNAL_BLOCKS_MAX) {
            self.commit(self.checkpoint.clone(), Contents { outcomes, ..Contents::default() })?;
        }
        self.unjournaled.add_all(&blocks);
        Ok(())
    }

    /// The checkpoint at a time within a round, whose bookmarks and date are still those of the round before.
    fn at(&self, time: Timestamp) -> Checkpoint {
        assert!(time >= self.checkpoint.position.time, "the standby would go back to {time}");
        let mut next = Checkpoint { defining: None, ..self.checkpoint.clone() };
        next.position.time = time;
        next
    }

    fn commit(&mut self, mut next: Checkpoint, contents: Contents<'_>) -> Result<()> {
        let Contents { mut keep, mut forget, changes, mut outcomes } = contents;
        next.step = self.checkpoint.step + 1;
        next.reached = next.building.iter().map(|it| it.since).fold(self.reached, DateTime::min);
        outcomes.add_all(&self.unjournaled);
        keep.insert(0, record(CHECKPOINT, &next)?);
        keep.extend(self.journals.record(next.step, &outcomes));
        keep.extend(self.unstored_prepared.clone());
        forget.extend_from_slice(self.journals.merged()?);
        self.standby.commit(&keep, &forget, changes)?;
        self.journals.note_committed(next.step, &outcomes);
        (self.checkpoint, self.unjournaled, self.unstored_prepared) = (next, Blocks::default(), None);
        Ok(())
    }
}

impl Run {
    /// It has the changes of whole times: all of the first, and more while there is room.
    fn batch_from(&self, start: usize, changes_max: usize) -> Range<usize> {
        let (mut end, mut bytes) = (start, 0);
        for of_one_time in self.marks[start..].chunk_by(|one, other| one.time == other.time) {
            bytes += of_one_time.iter().map(|mark| mark.bytes).sum::<usize>();
            if end > start && (end - start + of_one_time.len() > changes_max || bytes > BATCH_BYTES_MAX) {
                break;
            }
            end += of_one_time.len();
        }
        start..end
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_batch_divides_the_changes_of_one_time() {
        let mark = |time| Mark { time: Timestamp { time, increment: 0 }, date: DateTime::MIN, bytes: 1, author: None };
        let run = Run { marks: [1, 1, 1, 2, 3, 3, 4].map(mark).into(), ..Run::default() };
        assert_eq!([1, 3, 4, 5, 6, 9].map(|limit| run.batch_from(0, limit).end), [3, 3, 4, 4, 6, 7]);
        assert_eq!([3, 4, 7].map(|start| run.batch_from(start, 1)), [3..4, 4..6, 7..7]);
    }
}
