//! Checking the router's clock before it gives a date that may be stored.
//!
//! Its machine may have been frozen with both of its clocks, and nothing on it would show that. So it asks a primary,
//! any that answers, and that asks a secondary, which is on another machine.

use std::pin::pin;
use std::time::Duration;

use waybill_protocol::{GroupId, Timestamp, corrected, request};

use super::Routing;
use crate::error::{Cause, unexpected_reply};
use crate::runtime::to_date;

/// How long one group has to answer before all are asked.
const FIRST_PATIENCE: Duration = Duration::from_millis(20);
/// How long a second opinion is waited for, when the first is that this router is slow.
const SECOND_PATIENCE: Duration = Duration::from_millis(250);
/// A machine with a slow clock stamps dates by the last that it heard from others, which is a heartbeat or two old.
const STAMP_LAG: Duration = Duration::from_secs(1);

impl Routing {
    /// While only one clock is wrong, it is no earlier than this call.
    pub(crate) async fn checked_date(&self) -> Result<bson::DateTime, Cause> {
        let theirs = self.ask_date().await?;
        Ok(to_date(corrected(self.stamp(), theirs)))
    }

    /// No answer is early, but one may be late. So the earlier of two is taken, unless the first agrees with this router.
    async fn ask_date(&self) -> Result<Timestamp, Cause> {
        let directory = &self.process().directory;
        let mut groups = directory.groups();
        groups.retain(|&group| group != GroupId::CATALOG && !directory.is_removed(group));
        groups.push(GroupId::CATALOG);
        let start = self.random() as usize % groups.len();
        groups.rotate_left(start);
        groups.sort_by_key(|&group| self.is_silent(group) || self.serving_term(group).is_none());

        let agrees = |date| corrected(self.stamp(), date) == self.stamp();
        let mut calls = self.call_each(&groups[..1], |_| request::Date);
        let prompt = self.until(self.now().instant + FIRST_PATIENCE, pin!(calls.next())).await;
        let mut first = prompt.flatten().map_or_else(|| Err(unexpected_reply()), |(_, answer)| answer);
        if !first.as_ref().is_ok_and(|&date| agrees(date)) {
            groups[1..].iter().for_each(|&group| calls.push(group, self.call(group, request::Date, None)));
        }
        while first.is_err()
            && let Some((_, answer)) = calls.next().await
        {
            first = answer;
        }
        let first = first?;
        if agrees(first) {
            return Ok(first);
        }
        let second = self.until(self.now().instant + SECOND_PATIENCE, pin!(calls.next())).await;
        Ok(second.flatten().and_then(|(_, answer)| answer.ok()).map_or(first, |second| second.min(first)))
    }

    /// A time that this router's wall clock has passed, and those of two of the catalog's members. Those are on
    /// different machines, so no one machine's fast clock deletes anything early.
    pub(crate) async fn agreed_time(&self) -> Result<Timestamp, Cause> {
        let theirs = self.call(GroupId::CATALOG, request::ReadWallClock, None).await?;
        Ok(theirs.min(self.now().wall).before(STAMP_LAG))
    }
}
