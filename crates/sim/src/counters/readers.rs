//! Reads of the counters: fresh, at chosen times, and for transactions.

use std::ops::RangeInclusive;

use bson::{Document, doc};
use waybill_protocol::Timestamp;

use super::client::Client;
use super::model::{ANY_BALANCE, COUNTERS, Event, ReadTime, Row, Step, guarded, site_of};
use crate::client::DATABASE;
use crate::dice::millis;
use crate::violation::{Promise, Violation, violation};

pub(super) struct Find {
    filter: Document,
    /// The counters that it could match.
    among: RangeInclusive<i32>,
    guard: RangeInclusive<i64>,
    any_one: bool,
}

impl Find {
    pub(super) fn command(&self) -> Document {
        let filter = guarded(self.filter.clone(), &self.guard);
        doc! {"find": COUNTERS, "filter": filter, "limit": i32::from(self.any_one)}
    }
}

impl Client {
    pub(super) fn find_one(&mut self, counter: i32) -> Find {
        let any_one = self.driver.dice.chance(0.8);
        Find { filter: self.filter_on(counter), among: counter..=counter, guard: ANY_BALANCE, any_one }
    }

    pub(super) fn find_pair(&mut self) -> Find {
        let first = self.counter().min(self.cast.plan.counters - 2);
        let filter = doc! {"_id": {"$in": [first, first + 1]}, "site": {"$in": [site_of(first), site_of(first + 1)]}};
        Find { filter, among: first..=first + 1, guard: ANY_BALANCE, any_one: false }
    }

    fn find_all(&self) -> Find {
        Find { filter: doc! {}, among: 0..=self.cast.plan.counters - 1, guard: ANY_BALANCE, any_one: false }
    }

    pub(super) fn any_find(&mut self) -> Find {
        let (counter, least) = (self.counter(), self.driver.dice.within(0..10));
        match self.driver.dice.within(0..8) {
            0 => self.find_all(),
            1 => Find { guard: least..=least + 3, ..self.find_all() },
            2 => Find { guard: least..=i64::MAX, any_one: true, ..self.find_all() },
            3 => Find { guard: least..=i64::MAX, ..self.find_one(counter) },
            _ => self.find_one(counter),
        }
    }

    pub(super) async fn fresh_read(&mut self) -> Result<(), Violation> {
        let (number, find) = (self.begin(ReadTime::Fresh), self.any_find());
        let command = self.driver.causally(find.command());
        self.read(number, &find, command).await.map(drop)
    }

    /// At the time that the cluster picks, and again later; or at the session's last time, often a commit's.
    pub(super) async fn snapshot_read(&mut self) -> Result<(), Violation> {
        let known = self.driver.cluster_time.as_ref().map(|(time, _)| Timestamp::new(time.time, time.increment));
        let mut time = known.filter(|_| self.driver.dice.chance(0.5));
        for _ in 0..2 {
            let find = if self.driver.dice.chance(0.5) { self.find_all() } else { self.any_find() };
            time = self.read_at(time, &find).await?;
            let pause = self.driver.dice.span(millis(1)..=millis(100));
            self.driver.port.sleep(pause).await;
        }
        Ok(())
    }

    pub(super) async fn read_final_state(mut self) -> Result<(), Violation> {
        loop {
            let (number, find) = (self.begin(ReadTime::Fresh), self.find_all());
            if let Some((rows, _)) = self.read(number, &find, find.command()).await? {
                self.cast.record.borrow_mut().final_rows = rows;
                return Ok(());
            }
            self.driver.back_off().await;
        }
    }

    /// A time may be too old by now, and then shows nothing.
    pub(super) async fn read_around(mut self, times: Vec<Timestamp>) -> Result<(), Violation> {
        self.fresh_read().await?;
        for time in times.into_iter().flat_map(|time| [Timestamp(time.0 - 1), time]) {
            if self.driver.cluster_time.as_ref().is_some_and(|(known, _)| to_bson(time) <= *known) {
                self.read_at(Some(time), &self.find_all()).await?;
            }
        }
        Ok(())
    }

    /// Returns the time that it read at.
    async fn read_at(&mut self, time: Option<Timestamp>, find: &Find) -> Result<Option<Timestamp>, Violation> {
        let (number, mut command) = (self.begin(ReadTime::Any), find.command());
        let mut concern = doc! {"level": "snapshot"};
        concern.extend(time.map(|time| ("atClusterTime".to_owned(), to_bson(time).into())));
        command.insert("readConcern", concern);
        let Some((_, given)) = self.read(number, find, command).await? else { return Ok(time) };
        let time = time.or(given).ok_or_else(|| violation!(Promise::SaneReply, "a snapshot read gave no time"))?;
        self.operation(number).time = ReadTime::At(time);
        Ok(Some(time))
    }

    async fn read(&mut self, number: usize, find: &Find, command: Document) -> Result<Option<Found>, Violation> {
        let reply = self.driver.call(DATABASE, command).await?;
        reply.success().map(|body| self.note_found(number, find, body)).transpose()
    }

    pub(super) fn note_found(&mut self, number: usize, find: &Find, body: &Document) -> Result<Found, Violation> {
        let parse = || {
            let cursor = body.get_document("cursor").ok()?;
            let rows = cursor.get_array("firstBatch").ok()?.iter().map(|row| Row::parse(row.as_document()?));
            let time = cursor.get_timestamp("atClusterTime").ok().map(|at| Timestamp::new(at.time, at.increment));
            Some((rows.collect::<Option<Vec<_>>>()?, time, cursor.get_i64("id").ok()? == 0))
        };
        let (rows, time, ended) = parse().ok_or_else(|| violation!(Promise::SaneReply, "{body}"))?;
        let complete = ended && (!find.any_one || rows.is_empty());
        let absent = find.among.clone().filter(|counter| complete && rows.iter().all(|(id, _)| id != counter));
        let seen = rows.iter().map(|(counter, row)| (*counter, Some(row.clone()))).chain(absent.map(|it| (it, None)));
        let steps = seen.map(|(counter, row)| Step { counter, guard: find.guard.clone(), event: Event::Saw(row) });
        self.operation(number).steps.extend(steps);
        Ok((rows, time))
    }
}

/// The rows, and the time of a snapshot read.
type Found = (Vec<(i32, Row)>, Option<Timestamp>);

fn to_bson(time: Timestamp) -> bson::Timestamp {
    bson::Timestamp { time: time.seconds(), increment: time.increment() }
}
