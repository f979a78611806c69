//! Passing receipts on, when a write that one group ran would now be routed to another.
//!
//! Invariant: before a group serves keys that another served, it knows the other's live sessions that have
//! written under that name. So it answers a repeat of their latest writes, and refuses late copies of earlier ones.
//! It refuses an idle session's last write too, and copies of that session's others are stopped by their age.
//!
//! Those last writes only ever grow in number, so no move may have to carry them all. They are *published* in the
//! background: a group passes one on until every group bars it, and a group that joins is given all of an elder's.

use futures::TryStreamExt;
use futures::stream::try_unfold;
use waybill_catalog::Route;
use waybill_document::Code;
use waybill_protocol::{GroupId, NameHash, SessionCursor, SessionPage, Timestamp, TransactionId, request};

use super::{Chore, Redactor, Writes};
use crate::error::Cause;
use crate::operation::Operation;
use crate::routing::{Bookmark, PAGES_AT_ONCE};
use crate::runtime::{lock, try_join_all};

const PUBLICATIONS_PER_WINDOW: u32 = 8;

impl Writes {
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
        let times = try_join_all(donors.map(|&donor| self.pass_on_receipts_of(donor, name, to, None))).await?;
        Ok(times.into_iter().max().unwrap_or(Timestamp::ZERO))
    }

    pub(crate) async fn pass_on_receipts_of(
        &self,
        donor: GroupId,
        name: Option<NameHash>,
        to: &[GroupId],
        mut bookmark: Option<Bookmark<'_>>,
    ) -> Result<Timestamp, Cause> {
        let recipients: Vec<_> = to.iter().copied().filter(|&group| group != donor).collect();
        let mut first = Some(SessionCursor::FIRST).filter(|_| !recipients.is_empty());
        if let Some((bookmark, place)) = bookmark.as_mut().zip(first) {
            first = Some(Box::pin(bookmark.reach(place)).await);
        }
        let list = async |next: Option<SessionCursor>| {
            let Some(from) = next else { return Ok(None) };
            let page = self.call(donor, request::ListSessions { from, name }, None).await?;
            let next = page.next;
            Ok::<_, Cause>(Some((page, next)))
        };
        let redactor = Redactor::new(donor, Vec::new());
        let adopt = async |page: SessionPage| {
            if !page.sessions.is_empty() {
                redactor.catch_up(self, page.key_zones).await?;
                let adoption = |recipient| request::AdoptSessions(redactor.redact(page.sessions.clone(), recipient));
                self.call_each(&recipients, adoption).all().await?;
            }
            Ok((page.next, page.complete_from))
        };
        let at_once = if bookmark.is_some() { PAGES_AT_ONCE } else { 1 };
        let mut adopted = Box::pin(try_unfold(first, list).map_ok(adopt).try_buffered(at_once));
        let mut retries_after = Timestamp::ZERO;
        while let Some((next, complete_from)) = adopted.try_next().await? {
            retries_after = retries_after.max(complete_from);
            if let Some((bookmark, place)) = bookmark.as_mut().zip(next) {
                Box::pin(bookmark.reach(place)).await;
            }
        }
        Ok(retries_after)
    }

    /// For when nothing will say any longer which groups have served the name.
    pub(crate) async fn publish_receipts(&self, names: &[(&str, &[GroupId])]) -> Result<(), Cause> {
        self.tell_every_group(async |groups| {
            for (namespace, holders) in names {
                self.pass_on_receipts(Some(namespace), holders, groups).await?;
            }
            Ok(())
        })
        .await
    }

    pub(crate) fn publish_expired_if_due(&self) {
        let (now, period) = (self.now().instant, self.config().retry_window / PUBLICATIONS_PER_WINDOW);
        let mut due = lock(&self.process().publication_due);
        if now >= *due.get_or_insert(now + period) {
            *due = Some(now + period);
            self.start_chore(Chore::PublishExpired, async |worker| worker.publish_expired().await);
        }
    }

    async fn publish_expired(&self) -> Result<(), Cause> {
        for donor in self.listed_groups().await? {
            let publish = async |ids: Vec<TransactionId>| {
                self.bar_everywhere(&ids).await?;
                self.call(donor, request::NotePublished(ids), None).await.map(drop)
            };
            self.walk_expired(donor, true, publish, None).await?;
        }
        Ok(())
    }

    /// No group will run a write with one of these numbers, or with a lower one of its session.
    pub(super) async fn bar_everywhere(&self, ids: &[TransactionId]) -> Result<(), Cause> {
        let bar = async |groups: &[GroupId]| self.call_each(groups, |_| request::BarExpired(ids.to_vec())).all().await;
        self.tell_every_group(bar).await
    }

    /// For a group that is listed, and takes no data yet. A session passes from live to idle, so the live go first.
    pub(crate) async fn pass_on_all_sessions(&self, elder: GroupId, newcomer: GroupId) -> Result<(), Cause> {
        let task = (elder, [elder, newcomer].map(|group| self.group_incarnations().of(group)));
        let bookmark = |name| Some(Bookmark::new(self, newcomer, name, &task));
        self.pass_on_receipts_of(elder, None, &[newcomer], bookmark("live_sessions")).await?;
        let bar = async |ids| self.call(newcomer, request::BarExpired(ids), None).await.map(drop);
        self.walk_expired(elder, false, bar, bookmark("idle_sessions")).await
    }

    /// For a group whose disk is from before it was given them. Nothing may say any longer which groups were its donors.
    pub(crate) async fn pass_on_receipts_again(&self, namespace: &str, to: GroupId) -> Result<(), Cause> {
        let mut others = self.listed_groups().await?;
        others.retain(|&group| group != to);
        self.pass_on_receipts(Some(namespace), &others, &[to]).await?;
        let bar = async |ids| self.call(to, request::BarExpired(ids), None).await.map(drop);
        try_join_all(others.iter().map(|&other| self.walk_expired(other, false, &bar, None))).await.map(drop)
    }

    /// A group that is listed too late to be told will be given what its elder was told.
    async fn tell_every_group(&self, tell: impl AsyncFn(&[GroupId]) -> Result<(), Cause>) -> Result<(), Cause> {
        let mut told = Vec::new();
        loop {
            let mut groups = self.listed_groups().await?;
            groups.retain(|group| !told.contains(group));
            if groups.is_empty() {
                return Ok(());
            }
            tell(&groups).await?;
            told.extend(groups);
        }
    }

    pub(super) async fn listed_groups(&self) -> Result<Vec<GroupId>, Cause> {
        Ok(self.load_groups().await?.iter().map(|group| group.id).collect())
    }

    async fn walk_expired(
        &self,
        group: GroupId,
        only_unpublished: bool,
        visit: impl AsyncFn(Vec<TransactionId>) -> Result<(), Cause>,
        mut bookmark: Option<Bookmark<'_>>,
    ) -> Result<(), Cause> {
        let mut rest = Some(SessionCursor::FIRST.session);
        while let Some(from) = rest {
            let (ids, next) = self.call(group, request::ListExpired { from, only_unpublished }, None).await?;
            if !ids.is_empty() {
                visit(ids).await?;
            }
            rest = match bookmark.as_mut().zip(next) {
                Some((bookmark, place)) => Some(Box::pin(bookmark.reach(place)).await),
                None => next,
            };
        }
        Ok(())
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
