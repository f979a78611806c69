//! Passing receipts on, when a write that one group ran would now be routed to another.
//!
//! Invariant: before a group serves keys that another served, it knows the other's live sessions that have
//! written under that name. So it answers a repeat of their latest writes, and refuses late copies of earlier ones.
//! It refuses an idle session's last write too, and copies of that session's others are stopped by their age.

use futures::future::try_join_all;
use waybill_catalog::Route;
use waybill_document::Code;
use waybill_protocol::{GroupId, NameHash, Reply, Request, SessionCursor, Timestamp};

use crate::error::{Cause, unexpected_reply};
use crate::{Operation, Worker};

impl Worker {
    /// Call it once `from` have stopped taking the writes in question, and before `to` start. It may be repeated. The
    /// result is the least that `CollectionEntry::retries_after` may then be. Without a `namespace`, it is for all.
    pub(crate) async fn pass_on_receipts(
        &self,
        namespace: Option<&str>,
        from: &[GroupId],
        to: &[GroupId],
    ) -> Result<Timestamp, Cause> {
        // A name that had no entry is given one that names the catalog's group, which has no clients' receipts.
        let (donors, name) = (from.iter().filter(|&&donor| donor != GroupId::CATALOG), namespace.map(NameHash::of));
        let times = try_join_all(donors.map(|&donor| self.pass_on_receipts_of(donor, name, to))).await?;
        Ok(times.into_iter().max().unwrap_or(Timestamp::ZERO))
    }

    async fn pass_on_receipts_of(
        &self,
        donor: GroupId,
        name: Option<NameHash>,
        to: &[GroupId],
    ) -> Result<Timestamp, Cause> {
        let recipients: Vec<_> = to.iter().copied().filter(|&group| group != donor).collect();
        let (mut next, mut retries_after) =
            (Some(SessionCursor::FIRST).filter(|_| !recipients.is_empty()), Timestamp::ZERO);
        while let Some(from) = next {
            let Reply::Sessions(page) = self.call(donor, Request::ListSessions { from, name }, None).await.reply()?
            else {
                return Err(unexpected_reply());
            };
            if !page.sessions.is_empty() {
                self.call_each(&recipients, |_| Request::AdoptSessions(page.sessions.clone())).all().await?;
            }
            (next, retries_after) = (page.next, retries_after.max(page.complete_from));
        }
        Ok(retries_after)
    }
}

impl Operation {
    /// A client that has merely been idle learns the time from this error, and its driver sends the write again.
    pub(super) fn check_receipts_reach(&self, route: &Route) -> Result<(), Cause> {
        if self.sent_after.is_some_and(|time| time < route.entry().retries_after) {
            let message = "this write carries a cluster time from long before its collection last moved: send it again";
            return Err(Cause::new(Code::HostUnreachable, message));
        }
        Ok(())
    }
}
