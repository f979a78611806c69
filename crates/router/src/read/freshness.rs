//! The one time of a pipeline that reads several collections.
//!
//! Invariant: for each search that its results rest on, every group that may hold a match has answered a *probe* since the
//! command began, and at no later time than the pipeline's. A probe is a fresh read of no document. So it waits for no prepared
//! write, and yet its time covers every write that has been acknowledged. A search at that time waits for those that it meets.
//!
//! What a join will search for is not known beforehand, so every group of a joined collection is probed. If that is slow, as when
//! one elects, the pipeline meanwhile makes *trial runs*. Each is *confined* to the groups that had answered when it began, and is
//! given up if it needs another. So its results are held back until it ends.
//!
//! If there is no room for them, they are thrown away. If that run ends, and the groups that it did without have no primary,
//! another at the same time hands its results out as they come. It is confined too, since it may take its documents in another order.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bson::rawdoc;
use futures::future::{Either, select};
use futures::stream::{FuturesUnordered, StreamExt};
use waybill_catalog::Route;
use waybill_document::{Code, Pipeline, Sorter, trusted};
use waybill_protocol::{Document, GroupId, Query, Read, ReadTime, Timestamp, Yield};

use super::aggregate::{Reader, Start};
use super::results::shared;
use crate::error::{Cause, Fault, is_outage};
use crate::operation::Operation;

/// Trial runs double the work, which a cluster that is merely busy could do without.
const PATIENCE: Duration = Duration::from_millis(500);
const PATIENCE_IN_OUTAGE: Duration = Duration::from_millis(20);

#[derive(Clone)]
struct Probe {
    route: Arc<Route>,
    group: GroupId,
    is_answered: bool,
}

/// What the probes have shown so far.
#[derive(Clone)]
pub(crate) struct Answers {
    time: Timestamp,
    probes: Vec<Probe>,
    /// The rest have failed.
    are_final: bool,
}

/// The answers that one run goes by.
pub(crate) struct Confinement {
    answers: Answers,
    /// A search that they do not cover, once the run has been refused one.
    refused: Cell<Option<(String, Document)>>,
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
            let time = probes.iter().map(|probe| probe.route.entry().placed_at).fold(floor, Timestamp::max);
            let answers = RefCell::new(Answers { time, probes, are_final: false });
            let mut trying = self.part();
            let trials = pin!(trying.try_runs(&answers, parse, hint));
            let probing = pin!(self.ask_probes(floor, &answers));
            let probed = match select(probing, trials).await {
                Either::Left((Err(Fault::Failed(cause)), trials)) if is_outage(cause.code) => {
                    answers.borrow_mut().are_final = true;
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

    /// The route, once one of its groups has found it current. It is for a plan that no later request would check.
    pub(crate) async fn current_route(&mut self, namespace: &str) -> Result<Option<Arc<Route>>, Cause> {
        while let Some(route) = self.route(namespace, false).await? {
            let group = self.worker.any_that_answers(route.groups()).await;
            let probe = Probe { route, group, is_answered: false };
            // An answer under any later route, even one that places documents alike, would say nothing for this one.
            let needed = std::mem::replace(&mut self.needs_same_definition, true);
            let answer = self.ask_probe(self.worker.floor(), &probe).await;
            self.needs_same_definition = needed;
            if Fault::unless_moved(answer)?.is_some() {
                return Ok(Some(probe.route));
            }
        }
        Ok(None)
    }

    /// An outage is reported only when the other groups have answered.
    async fn ask_probes(&self, floor: Timestamp, answers: &RefCell<Answers>) -> Result<(), Fault> {
        let ask = async |(place, probe)| (place, self.ask_probe(floor, &probe).await);
        let mut asked: FuturesUnordered<_> = answers.borrow().probes.iter().cloned().enumerate().map(ask).collect();
        let mut outcome = Ok(());
        while let Some((place, answer)) = asked.next().await {
            match answer {
                Ok(time) => {
                    let mut answers = answers.borrow_mut();
                    answers.time = answers.time.max(time);
                    answers.probes[place].is_answered = true;
                }
                Err(Fault::Failed(cause)) if is_outage(cause.code) => outcome = Err(cause.into()),
                Err(fault) => return Err(fault),
            }
        }
        outcome
    }

    /// `None` if it needs answers that will not come, or has no room even without its results. But for one that finds no room,
    /// each run that is given up is followed by one with more answers, so there are no more of those than probes.
    async fn try_runs(
        &mut self,
        answers: &RefCell<Answers>,
        parse: &dyn Fn() -> Result<Pipeline, Cause>,
        hint: &Option<Document>,
    ) -> Option<Result<Start, Cause>> {
        let is_any_down = self.worker.any_troubled();
        self.worker.sleep(if is_any_down { PATIENCE_IN_OUTAGE } else { PATIENCE }).await;
        let mut has_room = true;
        loop {
            let confinement = Confinement { answers: answers.borrow().clone(), refused: Cell::default() };
            let time = confinement.time();
            let (_pin, pacer) = (self.worker.pins().pin(time), &mut self.worker.pacer());
            let (hint, confined) = (hint.clone(), Some(&confinement));
            let reader = Reader { operation: self, time: Some(time), hint, pacer, confined };
            let ran = async { run_to_end(parse()?, reader, has_room).await }.await;
            if let Some((namespace, filter)) = confinement.refused.take() {
                self.await_answers(answers, |now| now.covers(&namespace, &filter) != Ok(false)).await?;
                continue;
            }
            match ran {
                Err(cause) if is_short_of_room(cause.code) && has_room => has_room = false,
                Err(cause) if is_short_of_room(cause.code) => return None,
                // The last run can fail where waiting would not. That risk is not taken for a group that is only busy.
                Ok(_) if !has_room => {
                    let is_down = |group| self.worker.is_troubled(group);
                    let lacks_only_the_down = || confinement.answers.awaited().all(is_down);
                    let has_more = |now: &Answers| now.awaited().count() < confinement.answers.awaited().count();
                    self.await_answers(answers, |now| lacks_only_the_down() || has_more(now)).await?;
                    if lacks_only_the_down() {
                        return Some(Ok(Start::Confined(Box::new(confinement))));
                    }
                }
                results => return Some(results.map(|results| Start::Finished(time, results))),
            }
        }
    }

    async fn await_answers(&self, answers: &RefCell<Answers>, are_enough: impl Fn(&Answers) -> bool) -> Option<()> {
        while !are_enough(&answers.borrow()) {
            if answers.borrow().are_final {
                return None;
            }
            self.worker.sleep(PATIENCE_IN_OUTAGE).await;
        }
        Some(())
    }

    async fn plan_probes(&mut self, searches: &[(&str, Document)]) -> Result<Vec<Probe>, Cause> {
        let mut probes = Vec::new();
        for (namespace, filter) in searches {
            if let Some(route) = self.route(namespace, false).await? {
                let mut groups = route.owners(trusted(filter))?;
                if groups.is_empty() {
                    groups.push(self.worker.any_that_answers(route.groups()).await);
                }
                let probe = |group| Probe { route: route.clone(), group, is_answered: false };
                probes.extend(groups.into_iter().map(probe));
            }
        }
        Ok(probes)
    }

    /// It names the collection, so that the group checks the route.
    async fn ask_probe(&self, floor: Timestamp, Probe { route, group, .. }: &Probe) -> Result<Timestamp, Fault> {
        let nothing = Query { filter: shared(rawdoc! { "_id": { "$in": [] } }), sort: None, hint: None };
        let read = Read {
            yields: Yield::Count,
            limit: Some(1),
            page_documents_max: 1,
            ..Read::new(route.reference(*group), nothing, ReadTime::Fresh { floor })
        };
        Ok(self.ask_read(route, *group, read).await?.time)
    }
}

impl Confinement {
    pub(super) fn time(&self) -> Timestamp {
        self.answers.time
    }

    /// Fails unless the time covers every acknowledged write that this search could find.
    pub(super) fn admit(&self, namespace: &str, filter: &Document) -> Result<(), Cause> {
        if self.answers.covers(namespace, filter)? {
            return Ok(());
        }
        self.refused.set(Some((namespace.to_owned(), filter.clone())));
        let message =
            format!("the pipeline began without a group that was not answering, and now needs it for {namespace}");
        Err(Cause::new(Code::QueryPlanKilled, message))
    }
}

impl Answers {
    fn awaited(&self) -> impl Iterator<Item = GroupId> {
        self.probes.iter().filter(|probe| !probe.is_answered).map(|probe| probe.group)
    }

    /// By the route that the probes went by: a group that has answered under it owned its keys then.
    fn covers(&self, namespace: &str, filter: &Document) -> Result<bool, Cause> {
        let probes = || self.probes.iter().filter(|probe| probe.route.entry().namespace == namespace);
        for Probe { route, group, .. } in probes().filter(|probe| !probe.is_answered) {
            // If no key can match, some group must still have checked the route.
            let is_checked = || probes().any(|other| other.is_answered && Arc::ptr_eq(&other.route, route));
            let owners = route.owners(trusted(filter))?;
            if owners.contains(group) || owners.is_empty() && !is_checked() {
                return Ok(false);
            }
        }
        Ok(true)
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

/// A run that hands its results out as they come might not be.
fn is_short_of_room(code: Code) -> bool {
    matches!(code, Code::ExceededMemoryLimit | Code::QueryExceededMemoryLimitNoDiskUseAllowed | Code::OutOfDiskSpace)
}
