//! A client's own write to a document of the catalog, as by `config.settings`.
//!
//! Invariant: it is one statement, under the client's ID if that may retry it, so the change and its receipt are one log entry.
//! No data group hears of it, so a status asks the catalog's too before it says "aborted".

use waybill_catalog::SystemCollection;
use waybill_protocol::{Change, GroupId, Statement};

use super::op::Applied;
use super::send::Round;
use crate::error::{Cause, unexpected_reply};
use crate::operation::Operation;

impl Operation {
    pub(crate) async fn write_catalog_once(
        &mut self,
        collection: SystemCollection,
        change: Change,
    ) -> Result<Applied, Cause> {
        self.read_only = false;
        self.worker.check_permit().await?;
        self.worker.learn_of_restores().await?;
        self.refuse_replay().await?;
        let (route, mut round) = (self.worker.routes().system(collection), Round::default());
        round.push(GroupId::CATALOG, Statement { number: self.statements, change, digest: None }, 0);
        self.statements += 1;
        let run = Box::pin(self.send_round(&route, round, self.retryable_id(), true)).await?.pop();
        Applied::from_result(run.and_then(|run| run.results?.pop()).ok_or_else(unexpected_reply)?)
    }
}
