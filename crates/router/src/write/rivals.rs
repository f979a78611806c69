//! Sorted writes that are after the same document take turns.
//!
//! The workers of a job queue all find the same first job. One takes it, and each of the others searches again, so
//! left alone `n` of them make `n` tries for each job, and an unlucky one may lose for ever. So a write that has lost
//! once joins a line on its router's thread, and only the first in each line tries.
//!
//! A line is only a courtesy. No answer depends on it, and nobody waits long for the write ahead.

use std::cell::RefCell;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::select;
use rustc_hash::FxHashMap;
use waybill_protocol::{CollectionId, Document};

use super::Writes;

/// A write that takes longer may be waiting for a lock or an election, which need not hold up those behind it.
const TURN_MAX: Duration = Duration::from_millis(100);

/// A collection and a sort. Not the filter, since each worker's may name the time of day.
pub(super) type Contest = (CollectionId, Document);

#[derive(Clone, Default)]
pub(crate) struct Rivals(Rc<RefCell<FxHashMap<Contest, Line>>>);

struct Line {
    length: usize,
    last: Ahead,
}

/// Tells of one write's turn. Each resolves when its sender is dropped.
struct Ahead {
    began: oneshot::Receiver<()>,
    ended: oneshot::Receiver<()>,
}

/// A place in a line, until it is dropped.
pub(super) struct Turn {
    rivals: Rivals,
    contest: Contest,
    _ending: oneshot::Sender<()>,
}

impl Rivals {
    pub(super) fn has_line(&self, contest: &Contest) -> bool {
        self.0.borrow().contains_key(contest)
    }

    pub(super) async fn wait_for_turn(&self, worker: &Writes, contest: &Contest) -> Turn {
        let ((_beginning, began), (_ending, ended)) = (oneshot::channel(), oneshot::channel());
        let line = self.0.borrow_mut().remove(contest);
        let length = line.as_ref().map_or(0, |line| line.length) + 1;
        self.0.borrow_mut().insert(contest.clone(), Line { length, last: Ahead { began, ended } });
        let turn = Turn { rivals: self.clone(), contest: contest.clone(), _ending };
        if let Some(Line { last: ahead, .. }) = line {
            ahead.began.await.ok();
            select(ahead.ended, pin!(worker.sleep(TURN_MAX))).await;
        }
        turn
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let mut lines = self.rivals.0.borrow_mut();
        match lines.get_mut(&self.contest) {
            Some(line) if line.length > 1 => line.length -= 1,
            _ => drop(lines.remove(&self.contest)),
        }
    }
}
