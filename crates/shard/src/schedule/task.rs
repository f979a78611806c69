//! A request, from its arrival to its reply.

use std::cell::{Cell, OnceCell};

use waybill_protocol::{
    Answering, Attempt, DefinitionRequest, Effort, Failure, Instant, LARGE_MESSAGE_BYTES, LinkId, NodeMessage, Read,
    ReadTime, Reply, Request, RequestId, Timestamp, check_size, encoded_size,
};
use waybill_storage::StoreError;

use crate::base::halt::{Halt, Result};
use crate::base::wait::{Need, Progress, Wait};
use crate::data::Data;
use crate::data::draft::Drafts;
use crate::env::Env;
use crate::env::activity::Requester;
use crate::ledger::Ledger;
use crate::log::Log;
use crate::log::safety::Safety;
use crate::schedule::Scheduler;
use crate::schedule::dating::DateCheck;
use crate::schedule::prefetch::Parks;
use crate::schedule::workers::Scanning;
use crate::txn::Transactions;
use crate::txn::rank::{is_all_increments, priority_batch, rank};

/// A request being served. It is large, and is moved at every step, so it stays in a box.
pub(crate) struct Task {
    pub(crate) link: LinkId,
    pub(crate) id: RequestId,
    pub(crate) request: Request,
    pub(crate) answering: Answering,
    request_bytes: OnceCell<usize>,
    pub(crate) arrived: Instant,
    /// It is new work, and has not yet had a turn at the thread.
    pub(super) is_new: bool,
    /// Its place in queues for locks.
    pub(crate) rank: Timestamp,
    /// The transaction that it was last seen waiting for, and since when.
    pub(crate) behind: Option<(Attempt, Instant)>,
    /// How many of its statements had run when its router was last told that it was getting on, and when that was.
    pub(crate) reported: (usize, Instant),
    /// See `plain_waits`.
    pub(super) is_wait_reported: Cell<bool>,
    pub(crate) progress: Progress,
    pub(crate) parks: Parks,
    pub(crate) drafts: Drafts,
    pub(crate) scanning: Scanning,
    date_check: DateCheck,
    /// For want of room on its link.
    dropped_pages: u8,
    effort: Effort,
    awaits_lock_since: Option<Instant>,
}

impl Task {
    /// As it was when it was first parked.
    pub(super) fn request_bytes(&self) -> usize {
        *self.request_bytes.get_or_init(|| encoded_size(&self.request))
    }

    fn note_run(&mut self, env: &mut Env, outcome: &Result<(Reply, Safety)>) {
        let now = env.now().instant;
        self.effort.add(env.take_effort());
        self.effort.lock_wait_micros += self.awaits_lock_since.take().map_or(0, |at| (now - at).as_micros() as u64);
        if let Err(Halt::Wait(Wait::ToRead(_) | Wait::ToWrite(_))) = outcome {
            self.effort.lock_waits += 1;
            self.awaits_lock_since = Some(now);
        }
    }
}

impl Scheduler {
    /// Gives a request its place in the queues for locks.
    pub(crate) fn new_task(
        &mut self,
        env: &Env,
        log: &Log,
        data: &Data,
        link: LinkId,
        id: RequestId,
        request: Request,
        drafts: Drafts,
    ) -> Box<Task> {
        let now = env.now();
        request.collection().into_iter().for_each(|collection| self.load.note(collection.id, &request));
        let time = log.clock().max(now.wall);
        let rank = rank(&request, time);
        let parse = |request: &Request| {
            show_activity(env, data, id, request);
            let belongs = is_all_increments(request);
            env.config().activity.end();
            belongs
        };
        let belongs = |request: &_| drafts.traits.map_or_else(|| parse(request), |it| it.is_all_increments);
        // With nobody to pass, it is not worth parsing.
        let priority_batch = (self.waiting.len() > 0).then(|| priority_batch(&request, rank, time, belongs));
        let is_dateless = drafts.traits.is_some_and(|it| !it.needs_date);
        let rank = priority_batch.flatten().unwrap_or(rank);
        let is_one_of_several = matches!(&request, Request::Read(Read { time: ReadTime::EarliestFresh { .. }, .. }));
        let arrival_time = is_one_of_several.then(|| log.acknowledged().bound());
        let (arrived, progress) = (now.instant, Progress { arrival_time, ..Progress::default() });
        Box::new(Task {
            link,
            id,
            is_new: request.demand().is_new(),
            request,
            answering: Answering::AtOnce,
            request_bytes: OnceCell::new(),
            rank,
            arrived,
            behind: None,
            reported: (0, arrived),
            is_wait_reported: Cell::new(false),
            progress,
            parks: Parks::default(),
            drafts,
            scanning: Scanning::No,
            date_check: if is_dateless { DateCheck::Done } else { DateCheck::NotBegun },
            dropped_pages: 0,
            effort: Effort::default(),
            awaits_lock_since: None,
        })
    }

    /// What the request must wait for before any of it runs.
    pub(crate) fn hold_back(&mut self, env: &Env, log: &mut Log, data: &Data, task: &mut Task) -> Option<Wait> {
        task.is_new = false;
        if matches!(task.request, Request::Read(_) | Request::Write(_))
            && !self.waiting.reply_buffers.may_run(task.link, task.arrived)
        {
            return Some(Wait::Link(Need::Run));
        }
        let wait = task.date_check.advance(&task.request, log, env.peer_clocks(), env.now().instant);
        wait.or_else(|| self.expiry.rest_before(&task.request, data.collections(), env.now().instant).map(Wait::Until))
            .or_else(|| self.waiting.workers.hold_back(env, task))
    }

    pub(crate) fn finish(
        &mut self,
        env: &mut Env,
        log: &mut Log,
        ledger: &Ledger,
        txns: &mut Transactions,
        mut task: Box<Task>,
        outcome: Result<(Reply, Safety)>,
    ) -> Result<(), StoreError> {
        task.note_run(env, &outcome);
        let (result, safety) = match outcome {
            Ok((reply, safety)) => (Ok(reply), safety),
            Err(Halt::Fail(failure @ (Failure::Overloaded | Failure::UnknownCollection))) => {
                (Err(failure), Safety::Now)
            }
            Err(Halt::Fail(failure)) => (Err(failure), Safety::Logged),
            Err(Halt::Store(error)) => return Err(error),
            // One that has waited already keeps its place, and so does one that has made writes of its own.
            Err(Halt::Wait(Wait::ToRead(_) | Wait::ToWrite(_)))
                if task.effort.lock_waits == 1
                    && task.progress.results.is_empty()
                    && !env.admission().admits_wait_for_lock(&task.request, self.pressure(log)) =>
            {
                env.counters_mut().overloaded += 1;
                (Err(Failure::Overloaded), Safety::Now)
            }
            Err(Halt::Wait(wait)) => {
                self.park(env, log, txns, task, wait);
                return Ok(());
            }
        };
        if task.answering == Answering::Never {
            return Ok(());
        }
        let gate = log.gate(safety).riding_if(task.answering == Answering::Riding);
        let bytes = encoded_size(&result);
        let result = check_size(bytes).map_err(Failure::Error).and(result);
        let is_page = matches!(result, Ok(Reply::Page(_)));
        if is_page && !self.waiting.reply_buffers.admit_page(task.link, task.arrived, bytes, task.dropped_pages) {
            (task.progress, task.parks, task.date_check) = Default::default();
            task.dropped_pages += 1;
            self.park(env, log, txns, task, Wait::Link(Need::LargePage));
            return Ok(());
        }
        self.waiting.reply_buffers.hold(task.link, task.id, bytes, is_page);
        // The time that a rider takes says nothing of any queue.
        if bytes < LARGE_MESSAGE_BYTES && task.answering == Answering::AtOnce {
            self.waiting.timings.note_finished(task.link, task.id, task.arrived, env.now().instant);
        }
        let Task { link, id, effort, request, drafts, .. } = *task;
        self.litter.discard(request, drafts);
        let reply = NodeMessage::Reply { id, clock: log.clock(), epoch: ledger.epoch().began(), result, effort };
        log.reply(link, reply, ledger.epoch().hold_back(gate));
        Ok(())
    }
}

/// Comes before any work on what a request holds, so that it can be named if that stops the primary.
pub(crate) fn show_activity(env: &Env, data: &Data, id: RequestId, request: &Request) {
    let collection = request.collection().and_then(|it| data.collections().known(it.id)).cloned();
    let requester = Some(Requester { id, term: env.term() });
    let (kind, requester) = match request {
        Request::Read(_) => ("a read", requester),
        Request::Write(_) => ("a write", requester),
        Request::Transfer(_) | Request::Records(_) => ("a step of a move", requester),
        Request::Definition(DefinitionRequest::Install(_)) => ("a definition", requester),
        // These settle transactions. A successor has no open one, so it repeats none of the work of preparing it.
        Request::Commit(_) => ("a vote or a decision", None),
        _ => ("a request", requester),
    };
    env.config().activity.begin(kind, collection, requester);
}
