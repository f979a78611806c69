//! Going round a group that is silent, for work that any group could do.

use std::pin::pin;
use std::time::Duration;

use waybill_protocol::{GroupId, request};

use super::Routing;
use crate::error::{Cause, is_outage};

/// A busy primary is seldom silent for so long.
const PATIENCE: Duration = Duration::from_millis(250);
/// A transaction is seldom prepared for so long, unless one of its groups is electing.
const STRANDED_AFTER: Duration = Duration::from_secs(1);

impl Routing {
    /// Gives `work` up if it takes long, and one of the groups that it needs is silent.
    pub(crate) async fn unless_silent<T>(&self, groups: &[GroupId], work: impl Future<Output = T>) -> Option<T> {
        let mut work = pin!(work);
        loop {
            let output = self.until(self.now().instant + PATIENCE, work.as_mut()).await;
            if output.is_some() || groups.iter().any(|&group| self.is_silent(group)) {
                return output;
            }
        }
    }

    /// As `unless_silent`, for work that waits for prepared transactions, and so may need any group.
    pub(crate) async fn unless_stranded<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let mut work = pin!(work);
        loop {
            let output = self.until(self.now().instant + STRANDED_AFTER, work.as_mut()).await;
            if output.is_some() || self.any_troubled() {
                return output;
            }
        }
    }

    /// The first of them that has a primary, or else the first. There must be one.
    pub(crate) async fn first_to_answer(&self, groups: &[GroupId]) -> GroupId {
        for &group in groups.iter().filter(|_| groups.len() > 1) {
            if self.unless_silent(&[group], self.await_primaries(&[group])).await.is_some_and(|it| it.is_ok()) {
                return group;
            }
        }
        groups[0]
    }

    /// As `first_to_answer`, where the order does not matter.
    pub(crate) async fn any_that_answers(&self, groups: &[GroupId]) -> GroupId {
        let mut groups = groups.to_vec();
        groups.sort_by_key(|&group| self.is_silent(group));
        self.first_to_answer(&groups).await
    }

    /// Returns once each has shown that it has a primary, or has been removed.
    pub(crate) async fn await_primaries(&self, groups: &[GroupId]) -> Result<(), Cause> {
        self.find_voters(groups).await?;
        let answered = self.call_each(groups, |_| request::LastCollection).all().await;
        answered.or_else(|cause| if is_outage(cause.code) { Err(cause) } else { Ok(()) })
    }
}
