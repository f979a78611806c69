//! Retryable writes to a collection that does not exist.
//!
//! Invariant: a write that was told "no match" never takes effect. A late copy of it could find the collection made, in
//! any group, so every group is given its receipt first: the write is run there against a collection that is always
//! empty. If a copy has run already, its group answers from that receipt instead.

use std::ops::Range;

use bson::rawdoc;
use waybill_catalog::{Standing, SystemCollection};
use waybill_protocol::{Change, Query, Statement, StatementResult, Target};

use super::send::Round;
use crate::Operation;
use crate::error::{Cause, unexpected_reply};

impl Operation {
    /// Returns a result for each of these statements.
    pub(super) async fn record_misses(&mut self, numbers: Range<u32>) -> Result<Vec<StatementResult>, Cause> {
        let query = Query { filter: rawdoc! { "_id": 0 }.into_bytes().into(), sort: None, hint: None };
        let change = Change::Delete { target: Target { query, only: None }, image: false };
        let mut round = Round::default();
        for group in self.worker.load_groups().await?.iter().filter(|group| group.standing != Standing::Closing) {
            numbers.clone().for_each(|number| round.push(group.id, Statement { number, change: change.clone() }, 0));
        }
        let nothing = self.worker.process().routes.system(SystemCollection::Nothing);
        let mut results = vec![StatementResult::NO_MATCH; numbers.len()];
        for run in self.send_round(&nothing, round, self.retryable_id(), false).await? {
            for (result, answered) in results.iter_mut().zip(run.results.ok_or_else(unexpected_reply)?) {
                if answered != StatementResult::NO_MATCH
                    && !matches!(result, StatementResult::Done { .. } if *result != StatementResult::NO_MATCH)
                {
                    *result = answered;
                }
            }
        }
        Ok(results)
    }
}
