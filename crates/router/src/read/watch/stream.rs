//! One change stream between two batches.
//!
//! Invariant: a stream that is opened at `token` gives exactly what this one has still to give.

use std::collections::VecDeque;

use bson::{RawDocumentBuf, cstr, rawdoc};
use waybill_document::field;
use waybill_protocol::{Document, Instant, TransactionId};

use super::lookup::LookedUp;
use super::output::Output;
use super::source::EventSource;
use crate::changes::{FullDocument, Part, Presentation, ResumeToken, Watched};
use crate::error::{Cause, is_transient};
use crate::operation::Operation;
use crate::read::shared;
use crate::runtime::Pacer;

/// Showing an event is not metered, as a pipeline's work is. So a stream gives way after this much of it.
const TURN_BYTES: usize = 512 << 10;

pub(in crate::read) struct ChangeStream {
    source: EventSource,
    presentation: Presentation,
    looked_up: LookedUp,
    output: Output,
    /// A transaction's latest result, until it is known whether the pipeline lets another through.
    held: Option<(TransactionId, ResumeToken, RawDocumentBuf)>,
    ready: VecDeque<(ResumeToken, RawDocumentBuf)>,
    token: ResumeToken,
    /// It was resumed inside a split event, whose rest has yet to be made.
    owes_fragments: bool,
    /// Of the `invalidate` that ends it, once `ready` has gone.
    end: Option<ResumeToken>,
    /// It comes after the results before it have been sent.
    failure: Option<Cause>,
    /// An empty batch waits until then.
    until: Instant,
    turn_bytes: usize,
}

impl ChangeStream {
    pub(super) fn new(watched: Watched, token: ResumeToken, presentation: Presentation, output: Output) -> Self {
        let (looked_up, held, ready, end, failure, until, turn_bytes) = Default::default();
        let uses_plain = output.filter().is_some() && presentation == Presentation::default();
        let source = EventSource::new(watched, token.position.time, uses_plain);
        let owes_fragments = token.is_inside_event();
        Self {
            owes_fragments,
            source,
            presentation,
            looked_up,
            output,
            held,
            ready,
            token,
            end,
            failure,
            until,
            turn_bytes,
        }
    }

    pub(in crate::read) fn wait_until(&mut self, until: Instant) {
        self.until = until;
    }

    pub(in crate::read) fn has_ended(&self) -> bool {
        self.end.is_some() && self.ready.is_empty() && self.failure.is_none()
    }

    pub(in crate::read) fn bytes(&self) -> usize {
        let results = self.ready.iter().map(|(_, result)| result).chain(self.held.iter().map(|(.., result)| result));
        let result_bytes: usize = results.map(|result| result.as_bytes().len()).sum();
        size_of::<Self>() + self.source.bytes() + self.looked_up.bytes() + result_bytes
    }

    /// It moves on even while there are no results, so that an idle stream's does not expire.
    pub(in crate::read) fn resume_token(&self) -> ResumeToken {
        if !self.ready.is_empty() || self.failure.is_some() {
            return self.token.clone();
        }
        let time = self.held.as_ref().map_or(self.source.time(), |(_, held, _)| held.position.time);
        self.end.clone().unwrap_or_else(|| ResumeToken::start_of(self.token.cluster, time).max(self.token.clone()))
    }

    /// Only a batch that `is_empty` waits, or fails.
    pub(in crate::read) async fn next(
        &mut self,
        operation: &Operation,
        pacer: &mut Pacer,
        is_empty: bool,
    ) -> Result<Option<Document>, Cause> {
        while self.ready.is_empty() && self.end.is_none() && self.failure.is_none() {
            match self.step(operation, is_empty).await {
                Ok(true) => {}
                Ok(false) => break,
                Err(cause) => self.failure = Some(cause),
            }
            if self.turn_bytes >= TURN_BYTES || pacer.is_due() {
                self.turn_bytes = 0;
                pacer.pause().await;
            }
        }
        let Some((token, result)) = self.ready.pop_front() else {
            return self.failure.clone().filter(|_| is_empty).map_or(Ok(None), Err);
        };
        self.token = token;
        operation.worker.count_event_sent();
        Ok(Some(shared(result)))
    }

    /// False if the batch should end here.
    async fn step(&mut self, operation: &Operation, may_wait: bool) -> Result<bool, Cause> {
        let (next, time) = (self.source.events.front(), self.source.time());
        let is_over = |(id, token, _): &mut (TransactionId, ResumeToken, _)| {
            time > token.position.time || next.is_some_and(|next| next.transaction != Some(*id))
        };
        if let Some((_, token, mut last)) = self.held.take_if(is_over) {
            last.append(cstr!("lastInTransaction"), true);
            return self.send(token, last).map(|()| true);
        }
        if next.is_none() {
            return Ok(may_wait && Box::pin(self.source.fill(&operation.worker, self.until)).await?);
        }
        let mut looked_up = None;
        if self.presentation.full_document == FullDocument::UpdateLookup {
            match Box::pin(self.looked_up.take(operation, &self.source.events)).await {
                Err(cause) if is_transient(cause.code) => return Ok(false),
                found => looked_up = found?,
            }
        }
        self.show_next(looked_up).map(|()| true)
    }

    fn show_next(&mut self, looked_up: Option<Document>) -> Result<(), Cause> {
        let event = self.source.events.pop_front().expect("the caller found one");
        self.turn_bytes += event.bytes();
        if let Some(filter) = self.output.filter().filter(|_| self.source.uses_plain)
            && event.plain(self.token.cluster).is_some_and(|plain| filter.matches(plain).is_ok_and(|it| !it))
        {
            return Ok(());
        }
        let token = ResumeToken::after(self.token.cluster, &event.position);
        let end = event.invalidates(&self.source.watched).then(|| token.with(Part::INVALIDATE));
        if *end.as_ref().unwrap_or(&token) <= self.token {
            return Ok(());
        }
        let Some(shown) = event.render(&token, self.presentation, looked_up.as_deref())? else { return Ok(()) };
        let invalidate = end.map(|end| (invalidate(&end, &shown), end));
        if let Some(result) = self.output.transform(&token, shown)? {
            if let Some((_, token, earlier)) = self.held.take() {
                self.send(token, earlier)?;
            }
            match event.transaction {
                Some(id) => self.held = Some((id, token, result)),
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
