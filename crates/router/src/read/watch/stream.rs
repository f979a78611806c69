//! One change stream between two batches.
//!
//! Invariant: a stream that is opened at `token` gives exactly what this one has still to give.
//!
//! Invariant: its own copy of an event is made only once its batch has borrowed the memory. While it waits for that it holds no
//! event, since any can be had again.

use std::collections::VecDeque;
use std::pin::pin;
use std::time::Duration;

use bson::{RawDocumentBuf, cstr, rawdoc};
use waybill_document::{Code, DOCUMENT_BYTES_MAX, field};
use waybill_protocol::{Document, Instant, Position, TransactionId};

use super::ahead::ReadAhead;
use super::lookup::LookedUp;
use super::output::Output;
use super::source::{Bookmark, EventSource};
use crate::changes::{Event, FullDocument, Part, Presentation, ResumeToken, Watched};
use crate::error::{Cause, is_transient};
use crate::operation::{Loan, Operation};
use crate::read::results::loan_for;
use crate::read::shared;
use crate::runtime::Pacer;

/// Showing an event is not metered, as a pipeline's work is. So a stream gives way after this much of it.
const TURN_BYTES: usize = 512 << 10;
/// How long a stream may take to find an event again, once it has been lent the memory for it.
const RETURN_TIME_MAX: Duration = Duration::from_secs(2);
const CATALOG_PATIENCE: Duration = Duration::from_secs(2);

pub(in crate::read) struct ChangeStream {
    source: EventSource,
    presentation: Presentation,
    looked_up: LookedUp,
    /// It goes on from where `source` ends, which has no events meanwhile.
    ahead: Option<ReadAhead>,
    output: Output,
    held: Option<Held>,
    /// The event of a held result that was let go, and how far the pipeline had dropped all those after it.
    reached: Option<(Position, Bookmark)>,
    ready: VecDeque<(ResumeToken, RawDocumentBuf)>,
    token: ResumeToken,
    /// How many its router had heard of when the token was last found to be of the present history.
    vouchings: u64,
    /// It was resumed inside a split event, whose rest has yet to be made.
    owes_fragments: bool,
    /// Of the `invalidate` that ends it, once `ready` has gone.
    end: Option<ResumeToken>,
    /// It comes after the results before it have been sent.
    failure: Option<Cause>,
    /// An empty batch waits until then.
    until: Instant,
    turn_bytes: usize,
    /// The event that this batch has waited for memory for, and by when it must have come again.
    awaited: Option<(Position, Instant)>,
}

/// A transaction's latest result, until it is known whether the pipeline lets another through.
struct Held {
    transaction: TransactionId,
    bookmark: Bookmark,
    token: ResumeToken,
    result: RawDocumentBuf,
}

#[derive(PartialEq)]
enum Room {
    Made,
    /// After a wait, for which the stream was rewound.
    Awaited,
    /// The batch should end.
    Lacking,
}

impl ChangeStream {
    pub(super) fn new(
        watched: Watched,
        token: ResumeToken,
        vouchings: u64,
        presentation: Presentation,
        output: Output,
    ) -> Self {
        let (looked_up, held, ready, end, failure, until, turn_bytes) = Default::default();
        let uses_plain =
            output.filter().is_some() && Presentation { reader_tag: None, ..presentation } == Presentation::default();
        let source = EventSource::new(watched, token.position.time, uses_plain);
        let owes_fragments = token.is_inside_event();
        Self {
            owes_fragments,
            source,
            presentation,
            looked_up,
            ahead: None,
            output,
            held,
            reached: None,
            ready,
            token,
            vouchings,
            end,
            failure,
            until,
            turn_bytes,
            awaited: None,
        }
    }

    pub(in crate::read) fn wait_until(&mut self, until: Instant) {
        self.until = until;
    }

    pub(in crate::read) fn has_ended(&self) -> bool {
        self.end.is_some() && self.ready.is_empty() && self.failure.is_none()
    }

    pub(in crate::read) fn bytes(&self) -> usize {
        let ready_bytes: usize = self.ready.iter().map(|(_, result)| result.as_bytes().len()).sum();
        size_of::<Self>()
            + self.source.bytes()
            + self.looked_up.bytes()
            + self.output.bytes()
            + self.held_bytes()
            + ready_bytes
    }

    fn held_bytes(&self) -> usize {
        self.held.as_ref().map_or(0, |held| held.result.as_bytes().len())
    }

    /// Ends a batch.
    pub(in crate::read) fn put_aside(&mut self) {
        self.awaited = None;
        self.source.put_aside();
    }

    /// Comes after `put_aside`.
    pub(in crate::read) fn read_ahead(&mut self, operation: &Operation) {
        if self.ahead.is_none() && self.end.is_none() && self.failure.is_none() {
            // A filter may drop an update before it is looked up.
            let looks_up =
                self.presentation.full_document == FullDocument::UpdateLookup && self.output.filter().is_none();
            self.ahead = ReadAhead::start(operation, &mut self.source, &mut self.looked_up, looks_up);
        }
    }

    /// Lets go of all that it can make again. Gives the results that are ready, which then count as sent.
    pub(in crate::read) fn shed(&mut self) -> Vec<Document> {
        self.rewind();
        std::iter::from_fn(|| self.pop_ready()).collect()
    }

    fn rewind(&mut self) {
        let large = self.held.take_if(|held| !Loan::default().covers(held.result.as_bytes().len()));
        if let Some(held) = &large {
            self.reached = Some((held.token.position.clone(), self.source.bookmark()));
        }
        self.source.rewind(large.map(|held| held.bookmark));
        (self.looked_up, self.ahead) = Default::default();
    }

    fn pop_ready(&mut self) -> Option<Document> {
        let (token, result) = self.ready.pop_front()?;
        self.token = token;
        Some(shared(result))
    }

    /// It moves on even while there are no results, so that an idle stream's does not expire.
    pub(in crate::read) fn resume_token(&self) -> ResumeToken {
        if !self.ready.is_empty() || self.failure.is_some() {
            return self.token.clone();
        }
        let time = self.held.as_ref().map_or(self.source.time(), |held| held.token.position.time);
        self.end.clone().unwrap_or_else(|| ResumeToken::start_of(self.token.cluster, time).max(self.token.clone()))
    }

    /// For a batch that has `batch_bytes` so far. Only an empty one waits, or fails.
    pub(in crate::read) async fn next(
        &mut self,
        operation: &mut Operation,
        pacer: &mut Pacer,
        batch_bytes: usize,
    ) -> Result<Option<Document>, Cause> {
        while self.ready.is_empty() && self.end.is_none() && self.failure.is_none() {
            if self.turn_bytes >= TURN_BYTES || pacer.is_due() {
                // A pipeline may have made what is held far larger than its event.
                if self.make_room(operation, batch_bytes, 0).await == Room::Lacking {
                    break;
                }
                self.turn_bytes = 0;
                pacer.pause().await;
            }
            match self.step(operation, batch_bytes).await {
                Ok(true) => {}
                Ok(false) => break,
                Err(cause) => self.failure = Some(cause),
            }
        }
        let Some(result) = self.pop_ready() else {
            return self.failure.clone().filter(|_| batch_bytes == 0).map_or(Ok(None), Err);
        };
        operation.worker.count_event_sent();
        Ok(Some(result))
    }

    /// False if the batch should end here.
    async fn step(&mut self, operation: &mut Operation, batch_bytes: usize) -> Result<bool, Cause> {
        let vouchings = operation.worker.vouchings_heard();
        if vouchings != self.vouchings {
            return Ok(batch_bytes == 0 && Box::pin(self.check_history(operation, vouchings)).await?);
        }
        let (next, time) = (self.source.events.front(), self.source.time());
        let is_over = |held: &mut Held| {
            time > held.token.position.time || next.is_some_and(|next| next.transaction != Some(held.transaction))
        };
        if let Some(mut last) = self.held.take_if(is_over) {
            last.result.append(cstr!("lastInTransaction"), true);
            return self.send(last.token, last.result).map(|()| true);
        }
        let Some(next) = next else { return Ok(batch_bytes == 0 && Box::pin(self.fill(operation)).await?) };
        self.turn_bytes += next.bytes();
        if self.drops_plain(next) {
            self.source.events.pop_front();
            return Ok(true);
        }
        let mut bytes = next.bytes().max(next.plain_bytes_max());
        if self.presentation.full_document == FullDocument::UpdateLookup {
            let is_dropped = |event: &Event| {
                let render = || {
                    event.render(
                        &ResumeToken::after(self.token.cluster, &event.position),
                        self.presentation.lenient(),
                        None,
                    )
                };
                self.output.filter().is_some()
                    && event.updated().is_some()
                    && matches!(render(), Ok(Some(bare)) if self.output.drops_with_any_images(&bare))
            };
            let mut found_bytes = next.updated().map_or(Some(0), |_| self.looked_up.bytes_of(&next.position));
            if found_bytes.is_none() {
                if is_dropped(next) {
                    self.source.events.pop_front();
                    return Ok(true);
                }
                let fetch = self.looked_up.fetch(operation, &self.source.events, is_dropped);
                // While a group is away the batch ends here, and the next tries again.
                match Box::pin(operation.worker.unless_stranded(fetch)).await {
                    None => return Ok(false),
                    Some(Err(cause)) if is_transient(cause.code) => return Ok(false),
                    Some(fetched) => fetched?,
                }
                found_bytes = self.looked_up.bytes_of(&next.position);
            }
            let found_bytes = found_bytes.expect("it has been looked up");
            (bytes, self.turn_bytes) = (bytes + found_bytes, self.turn_bytes + found_bytes);
        }
        match self.make_room(operation, batch_bytes, bytes).await {
            Room::Made => self.show_next().map(|()| true),
            room => Ok(room == Room::Awaited),
        }
    }

    /// Whether the rendering that streams share is enough to show that its filter drops the event.
    fn drops_plain(&self, event: &Event) -> bool {
        let Some(filter) = self.output.filter().filter(|_| self.source.uses_plain) else { return false };
        event.plain(self.token.cluster).is_some_and(|plain| match event.shows_given_session(self.presentation) {
            true => filter.may_match(plain, &|path| path.split('.').next() == Some("lsid")) == Ok(false),
            false => filter.matches(plain) == Ok(false),
        })
    }

    /// False if the catalog cannot say yet.
    async fn check_history(&mut self, operation: &Operation, vouchings: u64) -> Result<bool, Cause> {
        let worker = &operation.worker;
        match worker.until(worker.now().instant + CATALOG_PATIENCE, pin!(worker.history_name())).await {
            Some(Ok(history)) => self.token.check_is_of(history)?,
            Some(Err(cause)) if !is_transient(cause.code) => return Err(cause),
            _ => return Ok(false),
        }
        self.vouchings = vouchings;
        Ok(true)
    }

    async fn fill(&mut self, operation: &mut Operation) -> Result<bool, Cause> {
        if self.awaited.is_none() && self.held.is_none() {
            // It may wait for long, and the pipeline has dropped whatever it borrowed for.
            operation.batch_loan = Loan::default();
        }
        if let Some(ahead) = self.ahead.take()
            && let Some(prefetched) = ahead.finish(operation).await
        {
            self.source.rejoin(prefetched.source, prefetched.memory);
            self.looked_up = prefetched.looked_up;
            return Ok(true);
        }
        let until = self.awaited.as_ref().map_or(self.until, |(_, until)| *until);
        self.source.fill(operation, until, self.awaited.is_some()).await
    }

    /// Has the batch borrow for what it has, what is held, and `more`.
    async fn make_room(&mut self, operation: &mut Operation, batch_bytes: usize, more: usize) -> Room {
        let bytes = batch_bytes + self.held_bytes() + more;
        if batch_bytes > 0 && bytes > DOCUMENT_BYTES_MAX {
            return Room::Lacking;
        } else if operation.batch_loan.covers(bytes) {
            return Room::Made;
        }
        let Some(borrower) = operation.borrower().cloned() else { return Room::Made };
        if borrower.grow_now(&mut operation.batch_loan, loan_for(bytes)) {
            return Room::Made;
        } else if batch_bytes > 0 {
            return Room::Lacking;
        }
        let next = self.source.events.front().map(|event| &event.position).filter(|_| more > 0);
        let awaited = next.or(self.held.as_ref().map(|held| &held.token.position)).cloned();
        self.rewind();
        Box::pin(borrower.grow(&mut operation.batch_loan, loan_for(bytes), &operation.worker)).await;
        self.awaited = awaited.map(|event| (event, operation.worker.now().instant + RETURN_TIME_MAX));
        Room::Awaited
    }

    fn show_next(&mut self) -> Result<(), Cause> {
        let event = self.source.events.pop_front().expect("the caller found one");
        let looked_up = self.looked_up.take(&event.position);
        self.awaited.take_if(|(awaited, _)| *awaited <= event.position);
        // Or each batch would begin a long transaction again, and none might reach its end.
        if let Some((_, reached)) = self.reached.take_if(|(held, _)| *held == event.position) {
            self.source.skip_to(reached);
            self.looked_up = LookedUp::default();
        }
        let token = ResumeToken::after(self.token.cluster, &event.position);
        let end = event.invalidates(&self.source.watched).then(|| token.with(Part::INVALIDATE));
        if *end.as_ref().unwrap_or(&token) <= self.token {
            return Ok(());
        }
        let render = |presentation| event.render(&token, presentation, looked_up.as_deref());
        let shown = match render(self.presentation) {
            Err(_) if render(self.presentation.lenient())?.is_some_and(|it| self.output.drops_with_any_images(&it)) => {
                None
            }
            shown => shown?,
        };
        let Some(shown) = shown else { return Ok(()) };
        let invalidate = end.map(|end| (invalidate(&end, &shown), end));
        if let Some(result) = self.output.transform(&token, shown)? {
            if let Some(earlier) = self.held.take() {
                self.send(earlier.token, earlier.result)?;
            }
            match event.transaction {
                Some(transaction) => {
                    self.held = Some(Held { transaction, bookmark: Bookmark::of(&event), token, result })
                }
                None => self.send(token, result)?,
            }
        } else if event.position == self.token.position && self.owes_fragments {
            return Err(made_differently());
        }
        if let Some((invalidate, end)) = invalidate {
            if let Some(result) = self.output.transform(&end, invalidate)? {
                self.send(end.clone(), result)?;
            }
            self.end = Some(end);
        }
        Ok(())
    }

    fn send(&mut self, token: ResumeToken, result: RawDocumentBuf) -> Result<(), Cause> {
        let fragments = self.output.split(token, result, self.presentation.is_for_backup)?;
        let is_last_sent =
            |(it, _): &(ResumeToken, _)| *it == self.token || ResumeToken { digest: None, ..it.clone() } == self.token;
        let sent = match std::mem::take(&mut self.owes_fragments) {
            true => 1 + fragments.iter().position(is_last_sent).ok_or_else(made_differently)?,
            false => 0,
        };
        self.ready.extend(fragments.into_iter().skip(sent).filter(|(token, _)| *token > self.token));
        Ok(())
    }
}

fn made_differently() -> Cause {
    let message = "this token is inside a split event, which its lookup or its pipeline now makes differently; \
                   discard its fragments, and resume after the event before it";
    Cause::new(Code::ChangeStreamFatalError, message)
}

fn invalidate(token: &ResumeToken, cause: &RawDocumentBuf) -> RawDocumentBuf {
    let mut event = rawdoc! { "_id": token.to_document(), "operationType": "invalidate" };
    for name in [cstr!("clusterTime"), cstr!("wallTime")] {
        field(cause, name.as_str()).into_iter().for_each(|value| event.append(name, value));
    }
    event
}
