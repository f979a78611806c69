//! A transaction's first pages, which come with locks if it will probably write their documents.
//!
//! That is so if reads of the same kind nearly always are followed by writes, or often are and a group says that the document is
//! contended. The transaction then queues before its client has seen a version, and its updates need no round trip.

use futures::future::join;
use waybill_catalog::Groups;
use waybill_document::{Code, trusted};
use waybill_protocol::{Document, Locked, Page, ReadTime, StatementResult, Timestamp, Yield};

use super::open::first_time;
use super::{Fetched, Pages, Scan};
use crate::error::{Cause, Fault, unexpected_reply};
use crate::operation::{Loan, Operation};
use crate::runtime::{in_box, try_join_all};
use crate::transaction::{Kind, Unwritten};
use crate::write::{Ahead, LockAnswer};

/// Each group that is asked for locks must later vote.
const GROUPS_MAX: usize = 4;
const ROUNDS_MAX: usize = 8;

/// One group's answer.
struct Grant {
    /// Absent if the documents must be read separately.
    locked: Option<Box<Locked>>,
    time: Timestamp,
}

impl Scan {
    pub(super) async fn first_pages_in_transaction(&mut self, operation: &mut Operation) -> Result<Pages, Fault> {
        let transaction = operation.transaction().ok_or_else(unexpected_reply)?;
        let (projection, may_lock) = (self.projection(), transaction.may_refresh());
        let traits = (self.route.entry().id, projection, transaction.has_written);
        let kind = operation.worker.lock_predictor().kind(transaction.id.session, &self.plan.query, traits);
        let is_expected = operation.worker.lock_predictor().expects_writes(kind, &self.plan.query);
        if !(may_lock && is_expected && projection.is_some()) {
            let pages = self.first_pages_and_answers(operation, first_time(operation)).await?;
            let is_contended = matches!(&pages[..], [only] if only.page.contended);
            if !(may_lock && is_contended && operation.worker.lock_predictor().may_write(kind)) {
                self.watch(operation, kind, Unwritten::Count(matched(&pages)));
                return Ok(pages);
            }
        }
        in_box(|| self.lock_and_read(operation, kind)).await
    }

    /// Empty if the read wants whole documents. Absent if the documents that come with locks would not answer it.
    fn projection(&self) -> Option<&[u8]> {
        let query = &self.plan.query;
        match &self.plan.yields {
            _ if self.route.binding().is_capped() => None,
            _ if !query.takes_any_match() || self.streams.len() > GROUPS_MAX => None,
            Yield::Documents => Some(&[]),
            Yield::Projected(projection) => Some(projection),
            _ => None,
        }
    }

    fn groups(&self) -> Groups {
        self.streams.iter().map(|stream| stream.group).collect()
    }

    fn groups_at(&self, grants: &[Grant], time: Timestamp) -> Groups {
        self.streams.iter().zip(grants).filter(|(_, grant)| grant.time == time).map(|(it, _)| it.group).collect()
    }

    fn watch(&self, operation: &mut Operation, kind: Kind, unwritten: Unwritten) -> Option<usize> {
        let now = operation.worker.now().instant;
        operation.transaction_mut()?.watched_reads.note_read(
            kind,
            self.route.entry().id,
            &self.plan.query,
            unwritten,
            now,
        )
    }

    async fn lock_and_read(&mut self, operation: &mut Operation, kind: Kind) -> Result<Pages, Fault> {
        let (groups, snapshot) = (self.groups(), operation.transaction().ok_or_else(unexpected_reply)?.snapshot);
        self.streams.iter_mut().for_each(|stream| stream.trimmed_limit = None);
        let (grants, checked_to) = self.lock(operation, snapshot, self.projection().is_some()).await?;

        // Others queue from the moment that a document is locked, so any further reads share a round trip with the check.
        let mut advanced = None;
        if let Some(to) = grants.iter().map(|grant| grant.time).max().filter(|&to| to > snapshot) {
            let vouching = self.groups_at(&grants, to);
            let check = async { if checked_to == to { Ok(()) } else { operation.check_refresh(to, &vouching).await } };
            match join(check, self.pages_at(operation, &grants, to)).await {
                (Ok(()), pages) => {
                    operation.move_snapshot(to);
                    advanced = Some((to, pages?));
                }
                // The client has been shown nothing, so the transaction goes on where it was. But it now holds a lock on a
                // document that has changed since its snapshot, which no pin would notice.
                (Err(cause), _) if cause.code == Code::WriteConflict => operation.fix_snapshot(),
                (Err(cause), _) => return Err(cause.into()),
            }
        }
        let (time, pages) = match advanced {
            Some(advanced) => advanced,
            None => (snapshot, self.pages_at(operation, &grants, snapshot).await?),
        };
        self.time = time;

        let (now, mut bodies, mut locks) = (operation.worker.now().instant, Vec::new(), Vec::new());
        let transaction = operation.transaction_mut().ok_or_else(unexpected_reply)?;
        for (grant, group) in grants.into_iter().zip(groups) {
            if let Some(locked) = grant.locked.filter(|_| grant.time == time) {
                bodies.extend(locked.documents.iter().map(|document| document.body.clone()));
                locks.extend(locked.documents.iter().map(|document| (group, document.key.clone())));
                transaction.copies.keep(self.route.reference(group), group, locked.documents, now);
            }
        }
        let unwritten = if bodies.is_empty() { Unwritten::Count(matched(&pages)) } else { Unwritten::Locked(bodies) };
        if let (Some(place), Some(transaction)) = (self.watch(operation, kind, unwritten), operation.transaction()) {
            operation.worker.release_if_unused(transaction, (kind, place), locks);
        }
        Ok(pages)
    }

    /// A group that gives notice, or answers at an earlier time than another, is asked again. If the transaction has had to
    /// give way there while it waited for the other, it queues again, since its client has seen nothing yet.
    /// Also returns a time to which the snapshot may move without a further check.
    async fn lock(
        &self,
        operation: &mut Operation,
        snapshot: Timestamp,
        uses_documents: bool,
    ) -> Result<(Vec<Grant>, Timestamp), Fault> {
        let (mut time, mut checked_to) = (snapshot, snapshot);
        let mut grants: Vec<_> = self.streams.iter().map(|_| Grant { locked: None, time }).collect();
        let (mut places, read) =
            (Vec::from_iter(0..grants.len()), (&self.plan.query, self.plan.limit.unwrap_or(u64::MAX)));
        for _ in 0..ROUNDS_MAX {
            let groups: Groups = places.iter().map(|&place| self.streams[place].group).collect();
            let ahead = (time > snapshot).then(|| Ahead { time, answered: self.groups_at(&grants, time) });
            let answers = operation.lock_before_reading(&self.route, &groups, read, ahead).await?;
            let mut noticed = None;
            for (&place, LockAnswer { result, refreshed_to, is_checked }) in places.iter().zip(answers) {
                let locked = match result {
                    Some(StatementResult::Locked(locked)) => Some(locked),
                    Some(StatementResult::Next) => {
                        noticed = Some(place);
                        None
                    }
                    _ => None,
                };
                let transaction = operation.transaction_mut().ok_or_else(unexpected_reply)?;
                transaction.has_queued |= locked.as_ref().is_some_and(|it| it.contended);
                checked_to = if is_checked { time } else { checked_to };
                grants[place] = Grant { locked: locked.filter(|_| uses_documents), time: refreshed_to.unwrap_or(time) };
            }
            time = grants.iter().map(|grant| grant.time).fold(time, Timestamp::max);
            if noticed.is_some() {
                time = time.max(operation.worker.tick());
            }
            let is_behind = |place: usize| grants[place].locked.is_some() && grants[place].time < time;
            places = (0..grants.len()).filter(|&place| noticed == Some(place) || is_behind(place)).collect();
            if places.is_empty() {
                break;
            }
        }
        Ok((grants, checked_to))
    }

    async fn pages_at(&self, operation: &Operation, grants: &[Grant], time: Timestamp) -> Result<Pages, Fault> {
        let pages = grants.iter().enumerate().map(|(place, grant)| async move {
            // A projection that fails here, or swells, is left to the group.
            match grant.locked.as_ref().filter(|_| grant.time == time).and_then(|it| self.page_of(it, time).ok()?) {
                Some(page) => Ok(page),
                None => self.read(operation, place, ReadTime::At(time)).await,
            }
        });
        Ok(try_join_all(pages).await?.into())
    }

    fn page_of(&self, locked: &Locked, time: Timestamp) -> Result<Option<Fetched>, Cause> {
        let mut documents: Vec<Document> = locked.documents.iter().map(|document| document.body.clone()).collect();
        if let Yield::Projected(projection) = &self.plan.yields {
            let (projection, filter) = self.plan.query.parsed_projection(projection)?;
            for document in &mut documents {
                let measured = filter.measured(trusted(document))?;
                *document =
                    projection.apply(measured.as_deref().unwrap_or(trusted(document)), &filter)?.into_bytes().into();
            }
        }
        let bytes = documents.iter().map(Document::len).sum();
        let page = Page {
            matched: documents.len() as u64,
            examined: documents.len() as u32,
            documents,
            pin: locked.pin.clone(),
            contended: locked.contended,
            ..Page::empty(time)
        };
        Ok((bytes <= Locked::BYTES_MAX).then(|| Fetched {
            page,
            bytes,
            loan: Loan::default(),
            is_current: locked.is_current,
        }))
    }
}

fn matched(pages: &Pages) -> u64 {
    pages
        .iter()
        .map(|fetched| if fetched.page.resume.is_some() { u64::MAX } else { fetched.page.matched })
        .fold(0, u64::saturating_add)
}
