//! The one time of a pipeline that reads several collections.
//!
//! Invariant: for each search that its results rest on, every group that may hold a match has answered a *probe* for those
//! matches since the command began, and at no later time than the pipeline's. A probe waits for prepared writes that overlap it,
//! so that time covers every acknowledged write.
//!
//! What a join will search for is not known beforehand, so each joined collection is probed whole. If that is slow, as when a
//! group elects, the pipeline meanwhile makes *trial runs*, which probe for just what they search. A run whose probes have not
//! raised the time is good. Its results are held back until it ends, since a later search could still show it to be stale.
//!
//! If there is no room for them, they are thrown away. If that run searched only in groups that have answered, another at the same
//! time hands its results out as they come. It is *confined* to those groups, since it may take its documents in another order.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, select, try_join_all};
use futures::stream::{FuturesUnordered, StreamExt};
use waybill_catalog::Route;
use waybill_document::{Code, Pipeline, Reservation, Sorter, trusted};
use waybill_protocol::{Document, GroupId, Query, Read, ReadTime, Timestamp, Yield};

use super::aggregate::{Reader, Start};
use crate::Operation;
use crate::error::{Cause, Fault, is_outage};

/// Trial runs double the work, which a cluster that is merely busy could do without.
const PATIENCE: Duration = Duration::from_millis(500);
const PATIENCE_IN_OUTAGE: Duration = Duration::from_millis(20);
const TRIAL_RUNS_MAX: usize = 16;
const SEARCH_OVERHEAD_BYTES: usize = 128;

struct Probe {
    route: Arc<Route>,
    group: GroupId,
    filter: Document,
}

/// What the probes have shown so far.
#[derive(Clone)]
pub(crate) struct Answers {
    time: Timestamp,
    /// By their places among the first probes.
    awaited: BTreeMap<usize, (Arc<Route>, GroupId)>,
}

/// What trial runs may search for without another probe.
pub(super) struct Coverage {
    answers: Rc<RefCell<Answers>>,
    probed: BTreeSet<(String, Document)>,
    memory: Reservation,
}

impl Operation {
    /// The `searches` must between them cover all that a pipeline from `parse` may read.
    pub(super) async fn start_fresh(
        &mut self,
        searches: &[(&str, Document)],
        parse: &dyn Fn() -> Result<Pipeline, Cause>,
        hint: &Option<Document>,
    ) -> Result<Start, Cause> {
        loop {
            let (floor, probes) = (self.worker.floor(), self.plan_probes(searches).await?);
            let awaited = probes.iter().map(|probe| (probe.route.clone(), probe.group)).enumerate().collect();
            let answers = Rc::new(RefCell::new(Answers { time: earliest(floor, &probes), awaited }));
            let coverage =
                Coverage { answers: answers.clone(), probed: BTreeSet::new(), memory: self.share().reserve() };
            let mut trying = self.part();
            let trials = pin!(trying.try_runs(coverage, parse, hint));
            let probing = pin!(self.ask_probes(floor, &probes, &answers));
            let probed = match select(probing, trials).await {
                Either::Left((Err(Fault::Failed(cause)), trials)) if is_outage(cause.code) => {
                    return trials.await.unwrap_or(Err(cause));
                }
                Either::Left((probed, _)) => probed,
                Either::Right((Some(finished), _)) => return finished,
                Either::Right((None, probing)) => probing.await,
            };
            if Fault::unless_moved(probed)?.is_some() {
                return Ok(Start::At(answers.borrow().time));
            }
        }
    }

    async fn time_after(&self, floor: Timestamp, probes: &[Probe]) -> Result<Timestamp, Fault> {
        let times = try_join_all(probes.iter().map(|probe| self.ask_probe(floor, probe))).await?;
        Ok(times.into_iter().fold(earliest(floor, probes), Timestamp::max))
    }

    /// An outage is reported only when the other groups have answered.
    async fn ask_probes(&self, floor: Timestamp, probes: &[Probe], answers: &RefCell<Answers>) -> Result<(), Fault> {
        let ask = async |(place, probe)| (place, self.ask_probe(floor, probe).await);
        let (mut asked, mut outcome) = (probes.iter().enumerate().map(ask).collect::<FuturesUnordered<_>>(), Ok(()));
        while let Some((place, answer)) = asked.next().await {
            match answer {
                Ok(time) => {
                    let mut answers = answers.borrow_mut();
                    answers.time = answers.time.max(time);
                    answers.awaited.remove(&place);
                }
                Err(Fault::Failed(cause)) if is_outage(cause.code) => outcome = Err(cause.into()),
                Err(fault) => return Err(fault),
            }
        }
        outcome
    }

    /// `None` if what it searches for keeps changing, or if it needs probes of its own and has no room to hold its results back.
    async fn try_runs(
        &mut self,
        mut coverage: Coverage,
        parse: &dyn Fn() -> Result<Pipeline, Cause>,
        hint: &Option<Document>,
    ) -> Option<Result<Start, Cause>> {
        let is_any_down = self.worker.0.links.borrow().any_troubled();
        self.worker.sleep(if is_any_down { PATIENCE_IN_OUTAGE } else { PATIENCE }).await;
        let mut has_room = true;
        for _ in 0..TRIAL_RUNS_MAX {
            let time = coverage.answers.borrow().time;
            let (_pin, pacer) = (self.worker.process().pins.pin(time), &mut self.worker.pacer());
            let (hint, covering) = (hint.clone(), Some(&mut coverage));
            let reader = Reader { operation: self, time: Some(time), hint, pacer, coverage: covering, confined: None };
            match async { run_to_end(parse()?, reader, has_room).await }.await {
                Err(cause) if is_short_of_room(cause.code) && has_room => has_room = false,
                Err(cause) if is_short_of_room(cause.code) => break,
                Err(cause) if is_outage(cause.code) => return Some(Err(cause)),
                // Even an error may have come of stale documents.
                _ if coverage.answers.borrow().time > time => {}
                Ok(_) if !has_room => return coverage.confined().map(|answers| Ok(Start::Confined(answers))),
                results => return Some(results.map(|results| Start::Finished(time, results))),
            }
        }
        None
    }

    async fn plan_probes(&mut self, searches: &[(&str, Document)]) -> Result<Vec<Probe>, Cause> {
        let mut probes = Vec::new();
        for (namespace, filter) in searches {
            if let Some(route) = self.route(namespace, false).await? {
                let mut groups = route.owners(trusted(filter))?;
                if groups.is_empty() {
                    groups.push(self.worker.any_that_answers(route.groups()).await);
                }
                probes.extend(groups.into_iter().map(|group| Probe {
                    route: route.clone(),
                    group,
                    filter: filter.clone(),
                }));
            }
        }
        Ok(probes)
    }

    /// A scan's own first pages would settle on a time that is fresh only for what they examined.
    async fn ask_probe(&self, floor: Timestamp, Probe { route, group, filter }: &Probe) -> Result<Timestamp, Fault> {
        let read = Read {
            collection: route.reference(*group),
            query: Query { filter: filter.clone(), sort: None, hint: None },
            time: ReadTime::Fresh { floor },
            transaction: None,
            yields: Yield::Count,
            limit: Some(1),
            trimmed_limit: None,
            page_documents_max: 1,
            resume: None,
        };
        Ok(self.ask_read(route, *group, read).await?.time)
    }
}

impl Coverage {
    /// Raises the time, if need be, to cover every acknowledged write that this search could find.
    pub(super) async fn extend_to(
        &mut self,
        operation: &mut Operation,
        namespace: &str,
        filter: &Document,
    ) -> Result<(), Cause> {
        let search = (namespace.to_owned(), filter.clone());
        if self.probed.contains(&search) || !self.answers.borrow().awaits(namespace, filter)? {
            return Ok(());
        }
        self.memory.grow((namespace.len() + filter.len() + SEARCH_OVERHEAD_BYTES) as isize)?;
        let time = loop {
            let floor = operation.worker.floor();
            let probes = operation.plan_probes(&[(namespace, filter.clone())]).await?;
            if let Some(time) = Fault::unless_moved(operation.time_after(floor, &probes).await)? {
                break time;
            }
        };
        let mut answers = self.answers.borrow_mut();
        answers.time = answers.time.max(time);
        self.probed.insert(search);
        Ok(())
    }

    /// The answers so far, if they alone cover all that has been searched for.
    fn confined(&self) -> Option<Box<Answers>> {
        let answers = self.answers.borrow();
        let is_covered =
            |(namespace, filter): &(String, Document)| matches!(answers.awaits(namespace, filter), Ok(false));
        self.probed.iter().all(is_covered).then(|| Box::new(answers.clone()))
    }
}

impl Answers {
    pub(super) fn time(&self) -> Timestamp {
        self.time
    }

    /// Fails unless the time covers every acknowledged write that this search could find.
    pub(super) fn check_covers(&self, namespace: &str, filter: &Document) -> Result<(), Cause> {
        if !self.awaits(namespace, filter)? {
            return Ok(());
        }
        let message =
            format!("the pipeline began without a group that was not answering, and now needs it for {namespace}");
        Err(Cause::new(Code::QueryPlanKilled, message))
    }

    /// By the route that the first probes went by: a group that has answered under it owned its keys then.
    fn awaits(&self, namespace: &str, filter: &Document) -> Result<bool, Cause> {
        for (route, group) in self.awaited.values().filter(|(route, _)| route.entry().namespace == namespace) {
            // If no key can match, some group must still have checked the route.
            let owners = route.owners(trusted(filter))?;
            if owners.is_empty() || owners.contains(group) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

async fn run_to_end(mut pipeline: Pipeline, mut reader: Reader<'_>, keeps: bool) -> Result<Box<Sorter>, Cause> {
    let mut results = Box::new(Sorter::new(None, &reader.operation.resources()));
    pipeline.open(&mut reader).await?;
    while let Some(document) = pipeline.next(&mut reader).await? {
        if !keeps {
            reader.pacer.pause_if_due().await;
            continue;
        }
        // Equal keys keep their order.
        results.push(Vec::new(), document.as_bytes())?;
        while results.spill()? {
            if reader.pacer.is_due() {
                reader.pacer.pause().await;
            }
        }
    }
    Ok(results)
}

fn earliest(floor: Timestamp, probes: &[Probe]) -> Timestamp {
    probes.iter().map(|probe| probe.route.entry().placed_at).fold(floor, Timestamp::max)
}

/// A run that hands its results out as they come might not be.
fn is_short_of_room(code: Code) -> bool {
    matches!(code, Code::ExceededMemoryLimit | Code::QueryExceededMemoryLimitNoDiskUseAllowed | Code::OutOfDiskSpace)
}
