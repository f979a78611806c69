//! A scan that leaps over the runs that are known, and notes those that it has to walk.
//!
//! The store steps over tombstones unseen, so a scan cannot wait until it finds itself in a run. It reads the range
//! in stretches, each of which ends where the next run begins.

use std::time::Duration;

use bytes::Bytes;
use waybill_protocol::Timestamp;
use waybill_storage::{Scan, StoreError, Table, VERSIONS_END, versions_end};

use crate::log::dead_runs::{Age, Run};
use crate::log::overlay::{EntryNumber, View};
use crate::log::staged::Sequence;
use crate::log::view_rows::{Values, ViewRows};

/// Walking fewer rows than this costs less than a seek.
const RUN_ROWS_MIN: u32 = 16;
/// Longer than most transactions.
const SETTLES_AFTER: Duration = Duration::from_secs(1);

/// The caller must `pass` each document or entry that `advance` brings it to.
pub(crate) struct LeapingRows<'a> {
    view: View<'a>,
    table: Table,
    values: Values,
    reverse: bool,
    time: Timestamp,
    began: Sequence,
    /// The far end of a run that is too recent for this scan, while it is crossing that.
    settled_until: Option<Vec<u8>>,
    run_rows_min: u32,
    /// What is left of the range, the present stretch included.
    start: Vec<u8>,
    end: Vec<u8>,
    stretch: Option<Stretch<'a>>,
    walked: Walked,
    leapt_dead_by: Timestamp,
}

struct Stretch<'a> {
    /// Absent if the scan already stands in the run.
    rows: Option<ViewRows<'a>>,
    tombstones_counted: u64,
    /// The run that ends it, with its start.
    run: Option<(Vec<u8>, Run)>,
}

/// What the scan has passed since its last live row.
struct Walked {
    from: Edge,
    last_dead: Option<Bytes>,
    rows: u64,
    leaps: u64,
    dead_by: Timestamp,
}

/// A place between keys, named in the direction of the scan.
enum Edge {
    At(Vec<u8>),
    Before(Bytes),
    After(Bytes),
}

impl Edge {
    fn into_key(self, reverse: bool) -> Vec<u8> {
        match (self, reverse) {
            (Self::At(key), _) => key,
            (Self::Before(key), false) | (Self::After(key), true) => key.to_vec(),
            (Self::Before(key), true) | (Self::After(key), false) => versions_end(&key),
        }
    }
}

impl Walked {
    fn from(from: Edge) -> Self {
        Self { from, last_dead: None, rows: 0, leaps: 0, dead_by: Timestamp::ZERO }
    }
}

impl<'a> LeapingRows<'a> {
    pub(crate) fn new(view: View<'a>, Scan { table, start, end, reverse, .. }: Scan<'_>, time: Timestamp) -> Self {
        Self {
            view,
            table,
            values: Values::All,
            reverse,
            time,
            began: view.staged().sequence(table),
            settled_until: None,
            run_rows_min: RUN_ROWS_MIN,
            start: start.to_vec(),
            end: end.to_vec(),
            stretch: None,
            walked: Walked::from(Edge::At(if reverse { end } else { start }.to_vec())),
            leapt_dead_by: Timestamp::ZERO,
        }
    }

    /// Says how many rows the caller will take at most. However short its pages, each must be able to note a run.
    pub(crate) fn set_rows_max(&mut self, rows_max: u32) {
        self.run_rows_min = (rows_max / 4).clamp(1, RUN_ROWS_MIN);
    }

    pub(crate) fn values(&self) -> Values {
        self.values
    }

    /// Before the first row.
    pub(crate) fn set_values(&mut self, values: Values) {
        self.values = values;
    }

    /// Goes back to the start of the document that it stands on, and from there on reads every value.
    pub(crate) fn read_all_from(&mut self, document: &Bytes) {
        self.values = Values::All;
        self.move_to(Edge::Before(document.clone()).into_key(self.reverse));
    }

    /// A time by which all that has been leapt over had died.
    pub(crate) fn leapt_dead_by(&self) -> Timestamp {
        self.leapt_dead_by
    }

    /// Moves to the next row. The caller may move on from there, within that row's document.
    pub(crate) fn advance(&mut self) -> Result<bool, StoreError> {
        while self.start < self.end {
            if self.stretch.is_none() {
                self.stretch = Some(self.open_stretch()?);
            }
            if let Some(Stretch { rows: Some(rows), tombstones_counted, .. }) = &mut self.stretch {
                let found = rows.advance()?;
                let passed = rows.tombstones_passed();
                self.walked.rows += passed - std::mem::replace(tombstones_counted, passed);
                if found {
                    return Ok(true);
                }
            }
            let Some((start, run)) = self.stretch.take().and_then(|stretch| stretch.run) else { break };
            self.walked.leaps += u64::from(start < run.end);
            self.move_to(if self.reverse { start } else { run.end });
            self.walked.dead_by = self.walked.dead_by.max(run.dead_by);
            self.leapt_dead_by = self.leapt_dead_by.max(run.dead_by);
        }
        let far_end = if self.reverse { &self.start } else { &self.end }.clone();
        self.move_to(far_end.clone());
        self.note_walked(Edge::At(far_end), Edge::At(Vec::new()));
        Ok(false)
    }

    /// Standing on the row that `advance` found.
    pub(crate) fn rows(&mut self) -> &mut ViewRows<'a> {
        self.stretch.as_mut().and_then(|stretch| stretch.rows.as_mut()).expect("`advance` found a row")
    }

    /// `died` is given if the newest row of this document or entry is its death: the time, and what reveals it.
    pub(crate) fn pass(&mut self, key: &Bytes, died: Option<(Timestamp, EntryNumber)>) {
        let cutoff = if self.age() == Age::Latest { self.time } else { self.time.before(SETTLES_AFTER) };
        match died {
            // Otherwise a leap would not know to wait for the row's entry.
            Some((since, EntryNumber::NONE)) if since <= cutoff => {
                self.walked.last_dead = Some(key.clone());
                self.walked.rows += 1;
                self.walked.dead_by = self.walked.dead_by.max(since);
            }
            // Most rows follow a live one, and must cost no allocation.
            _ if let Walked { from: Edge::At(from), rows: 0, leaps: 0, .. } = &mut self.walked => {
                from.clear();
                from.extend_from_slice(key);
                if !self.reverse {
                    from.extend_from_slice(&VERSIONS_END);
                }
            }
            _ => self.note_walked(Edge::Before(key.clone()), Edge::At(Edge::After(key.clone()).into_key(self.reverse))),
        }
    }

    /// Seeks past the rest of this document's versions.
    pub(crate) fn skip(&mut self, document: &Bytes) {
        self.move_to(Edge::After(document.clone()).into_key(self.reverse));
    }

    /// Goes on from a place ahead. What lies between is not known to be dead, so no run may span it.
    pub(crate) fn seek(&mut self, edge: &[u8]) {
        self.note_last_dead();
        self.walked = Walked::from(Edge::At(edge.to_vec()));
        let mut stretch = self.stretch.take().filter(|stretch| stretch.run.is_none());
        self.move_to(edge.to_vec());
        self.stretch = stretch.take_if(|stretch| stretch.rows.as_mut().is_some_and(|rows| rows.seek(edge)));
    }

    fn note_last_dead(&mut self) {
        if let Some(last) = self.walked.last_dead.take() {
            self.note_walked(Edge::After(last), Edge::At(Vec::new()));
        }
    }

    fn move_to(&mut self, key: Vec<u8>) {
        self.stretch = None;
        *(if self.reverse { &mut self.end } else { &mut self.start }) = key;
    }

    fn open_stretch(&mut self) -> Result<Stretch<'a>, StoreError> {
        let run = self.next_run()?;
        let (start, end) = match &run {
            Some((_, run)) if self.reverse => (&run.end, &self.end),
            Some((start, _)) => (&self.start, start),
            None => (&self.start, &self.end),
        };
        let rows = (start < end).then(|| self.view.scan_with(self.scan_of(start, end), self.values));
        Ok(Stretch { rows, tombstones_counted: 0, run })
    }

    /// An empty run stands for the place where the scan goes back to the latest runs.
    fn next_run(&mut self) -> Result<Option<(Vec<u8>, Run)>, StoreError> {
        let (view, reverse) = (self.view, self.reverse);
        let is_reached = |until: &Vec<u8>| if reverse { self.end <= *until } else { *until <= self.start };
        if self.settled_until.as_ref().is_some_and(is_reached) {
            self.use_settled_until(None);
        }
        loop {
            let (start, end) = match &self.settled_until {
                Some(until) if reverse => (until, &self.end),
                Some(until) => (&self.start, until),
                None => (&self.start, &self.end),
            };
            let first = view.staged().dead_runs(self.table, |runs| {
                let first = runs.0[self.age() as usize].first_within(start, end, reverse);
                first.map(|(start, run)| (start.clone(), run.clone()))
            });
            match first {
                Some((start, run)) if run.dead_by <= self.time && run.is_piece => self.review_piece(start, run)?,
                Some((start, run)) if run.dead_by <= self.time => return Ok(Some((start, run))),
                Some((start, run)) if self.settled_until.is_none() => {
                    let until = if reverse { start.max(self.start.clone()) } else { run.end.min(self.end.clone()) };
                    self.use_settled_until(Some(until));
                }
                _ => {
                    let empty = |at: Vec<u8>| (at.clone(), Run { end: at, dead_by: Timestamp::ZERO, is_piece: false });
                    return Ok(self.settled_until.clone().map(empty));
                }
            }
        }
    }

    /// Keeps what a write has left of a run, if it is still worth a seek.
    fn review_piece(&self, start: Vec<u8>, piece: Run) -> Result<(), StoreError> {
        let range = self.scan_of(&start, &piece.end);
        let is_long = self.view.stores_at_least(range, self.run_rows_min);
        self.view.staged().change_dead_runs(range, self.began, |runs, _| {
            let runs = &mut runs.0[self.age() as usize];
            // A write may have cut it again.
            if runs.by_start.get(&start) == Some(&piece) {
                runs.remove(&start);
                if matches!(is_long, Ok(true)) {
                    runs.insert(start.clone(), Run { is_piece: false, ..piece.clone() });
                }
            }
        });
        is_long.map(drop)
    }

    fn use_settled_until(&mut self, until: Option<Vec<u8>>) {
        let here = if self.reverse { &self.end } else { &self.start }.clone();
        self.note_walked(Edge::At(here.clone()), Edge::At(here));
        self.settled_until = until;
    }

    fn age(&self) -> Age {
        if self.settled_until.is_some() { Age::Settled } else { Age::Latest }
    }

    fn scan_of<'k>(&self, start: &'k [u8], end: &'k [u8]) -> Scan<'k> {
        Scan { table: self.table, start, end, reverse: self.reverse, one_document: false }
    }

    fn note_walked(&mut self, until: Edge, next_from: Edge) {
        let Walked { from, rows, leaps, dead_by, .. } = std::mem::replace(&mut self.walked, Walked::from(next_from));
        let extends_a_run = leaps > 0 && leaps + rows > 1;
        if extends_a_run || rows >= self.run_rows_min.into() {
            let (from, until) = (from.into_key(self.reverse), until.into_key(self.reverse));
            let (start, end) = if self.reverse { (until, from) } else { (from, until) };
            self.view.staged().change_dead_runs(self.scan_of(&start, &end), self.began, |runs, is_unchanged| {
                if is_unchanged {
                    runs.0[self.age() as usize].note(start.clone(), end.clone(), dead_by);
                }
            });
        }
    }
}

impl Drop for LeapingRows<'_> {
    /// The runs of one page and the next touch, and so become one.
    fn drop(&mut self) {
        self.note_last_dead();
    }
}
