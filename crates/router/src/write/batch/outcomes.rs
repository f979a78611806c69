//! A batch's account of its writes: which have an outcome, and which must be planned again. It sends nothing.

use smallvec::SmallVec;
use waybill_catalog::Route;
use waybill_document::{Code, trusted};
use waybill_protocol::StatementResult;

use super::{Batch, is_unsettled};
use crate::error::{Cause, unexpected_reply};
use crate::write::op::{Applied, WriteOp, WriteOutcome};
use crate::write::send::RunResult;

const MISSES_AT_ONCE: usize = 256;

impl Batch {
    /// For when its rounds have been cut short. Whatever was on its way is to be planned again.
    pub(super) fn stop(&mut self) {
        let mut has_outcome = vec![false; self.order.first_unsent()];
        self.outcomes.iter().for_each(|outcome| has_outcome[outcome.index] = true);
        (0..has_outcome.len()).filter(|&index| !has_outcome[index]).for_each(|index| self.order.recall(index));
        self.is_stopped = true;
    }

    /// A write whose range has moved may have met the `_id` of a later one, which should have been the one to fail.
    pub(super) fn check_duplicates(&self, route: &Route) -> Result<(), Cause> {
        let may_reach =
            |index: usize, group| match self.writes[index].sorted(route).as_ref().unwrap_or(&self.writes[index]) {
                WriteOp::Insert(document) => route.owner(trusted(document)) == Ok(group),
                WriteOp::Update { query, .. } | WriteOp::Delete { query, .. } => {
                    let bound = route.binding().bind(query);
                    route
                        .owners(trusted(&bound.as_ref().unwrap_or(query).filter))
                        .is_ok_and(|owners| owners.contains(&group))
                }
            };
        let is_duplicate = |it: &&WriteOutcome| it.result.as_ref().is_err_and(|cause| cause.code == Code::DuplicateKey);
        let mut duplicates = self.outcomes.iter().filter(is_duplicate).map(|outcome| outcome.index);
        if duplicates.any(|index| self.order.overtaken_in(index).any(|group| may_reach(index, group))) {
            return Err(Cause::new(Code::WriteConflict, "Write conflict: a range was moved during this batch"));
        }
        Ok(())
    }

    /// How many writes to a missing collection can be taken together, if `first` is the next.
    pub(super) fn run_from(&self, first: usize) -> usize {
        if first == self.order.first_unsent() { (self.writes.len() - first).min(MISSES_AT_ONCE) } else { 1 }
    }

    pub(super) fn take_run(&mut self, first: usize, results: Vec<StatementResult>) -> Result<(), Cause> {
        for (index, result) in (first..).zip(results) {
            if self.order.peek().is_some() {
                self.order.take(index);
                self.record(index, Applied::from_result(result))?;
            }
        }
        Ok(())
    }

    pub(super) fn absorb(&mut self, runs: SmallVec<[RunResult; 1]>) -> Result<(), Cause> {
        let mut last_run = SmallVec::<[_; 4]>::new();
        for run in runs {
            if run.results.as_ref().is_some_and(Vec::is_empty) {
                return Err(unexpected_reply());
            }
            let (mut results, mut last) = (run.results.unwrap_or_default().into_iter(), None);
            for number in run.numbers {
                let index = (number - self.first_number) as usize;
                match results.next() {
                    Some(result) if result != StatementResult::SearchTooLong => {
                        self.record(index, Applied::from_result(result))?;
                        last = Some((run.group, index));
                    }
                    unfinished => self.order.put_back(index, unfinished.is_some()),
                }
            }
            last_run.extend(last);
        }
        last_run.into_iter().for_each(|(group, index)| self.order.note_last_run(group, index));
        Ok(())
    }

    /// Fails if the error is the whole command's.
    pub(super) fn record(&mut self, index: usize, result: Result<Applied, Cause>) -> Result<(), Cause> {
        match result {
            Err(cause) if is_unsettled(cause.code) => return Err(cause),
            Err(_) => self.order.note_failure(index),
            Ok(_) => {}
        }
        self.outcomes.push(WriteOutcome {
            index,
            result: self.result_budget.admit(result)?,
            before_failing: Applied::default(),
        });
        Ok(())
    }
}
