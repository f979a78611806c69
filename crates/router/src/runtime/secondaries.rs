//! Asking a secondary whether its primary still leads, which takes one round trip where the primary's own check takes two.
//!
//! A secondary answers from memory. If its machine has been put back to a snapshot, it may have forgotten a vote, and only its peers can
//! tell that, by its uptime. So its word counts only while it has *standing*.
//!
//! Invariant: a secondary gains standing only as the primary confirms its own lead, over links on which uptimes are checked. It keeps
//! that only by answering again soon on the same link, which no older snapshot of it could do.

use std::pin::Pin;
use std::time::Duration;

use futures::channel::oneshot;
use rustc_hash::FxHashMap;
use waybill_protocol::{Configuration, GroupId, Instant, RequestId, Rule};

use super::Runtime;
use super::links::NodeId;

/// From the primary's reply. After it the primary must confirm itself.
const PATIENCE: Duration = Duration::from_millis(5);
/// From the last question that was borne out. Members take longer than this to give up on a silent primary.
const STANDING_SPAN: Duration = Duration::from_millis(100);

/// Those that one worker's tasks are waiting on.
#[derive(Default)]
pub(super) struct Questions {
    last_id: RequestId,
    waiting: FxHashMap<(NodeId, RequestId), oneshot::Sender<Word>>,
    standings: FxHashMap<NodeId, Standing>,
}

#[derive(Clone, Copy, Default)]
struct Standing {
    /// The questions up to this one were put on an earlier link.
    relinked_after: RequestId,
    until: Instant,
}

/// A secondary's answer.
#[derive(Default)]
struct Word {
    configuration: Option<Configuration>,
    /// As it arrived. This router may have been paused since it asked, and the primary may take long to reply.
    had_standing: bool,
}

/// It is sent once, and may never be answered.
pub(crate) struct Question<'w> {
    worker: &'w Runtime,
    key: (NodeId, RequestId),
    asked_at: Instant,
    answer: oneshot::Receiver<Word>,
}

impl Questions {
    pub(super) fn handle_answer(
        &mut self,
        now: Instant,
        from: NodeId,
        id: RequestId,
        configuration: Option<Configuration>,
    ) {
        if let Some(asker) = self.waiting.remove(&(from, id)) {
            _ = asker.send(Word { configuration, had_standing: self.has_standing(from, now) });
        }
    }

    pub(super) fn handle_link(&mut self, node: NodeId) {
        self.standings.insert(node, Standing { relinked_after: self.last_id, ..Standing::default() });
    }

    fn has_standing(&self, secondary: NodeId, now: Instant) -> bool {
        // Standing would hide the lack of either rule from the scripts that show it.
        let is_sabotaged = !Rule::ConfirmPages.holds() || !Rule::ConfirmByPresentSecondary.holds();
        is_sabotaged || self.standings.get(&secondary).is_some_and(|standing| now < standing.until)
    }

    fn bear_out(&mut self, (secondary, id): (NodeId, RequestId), asked_at: Instant) {
        if let Some(standing) = self.standings.get_mut(&secondary).filter(|it| it.relinked_after.0 < id.0) {
            standing.until = standing.until.max(asked_at + STANDING_SPAN);
        }
    }
}

impl Runtime {
    /// As `ask_secondary`, unless the primary's own check would be the better bargain.
    pub(crate) fn ask_secondary_beside_read(&self, group: GroupId) -> Option<Question<'_>> {
        let is_worthwhile = self.local().links.borrow().should_confirm_read(self.now().instant, group);
        is_worthwhile.then(|| self.ask_secondary(group)).flatten()
    }

    /// `None` if there is no link to a secondary.
    pub(crate) fn ask_secondary(&self, group: GroupId) -> Option<Question<'_>> {
        let mut questions = self.local().questions.borrow_mut();
        questions.last_id.0 += 1;
        let key = (self.local().links.borrow_mut().ask_secondary(group, questions.last_id)?, questions.last_id);
        let (asker, answer) = oneshot::channel();
        questions.waiting.insert(key, asker);
        Some(Question { worker: self, key, asked_at: self.now().instant, answer })
    }
}

impl Question<'_> {
    /// If not, the primary must confirm itself. Then call `note_confirmed`.
    pub(crate) fn is_heeded(&self) -> bool {
        self.worker.local().questions.borrow().has_standing(self.key.0, self.worker.now().instant)
    }

    /// For a primary that has confirmed its own lead since this was asked. It does not wait for the secondary.
    pub(crate) fn note_confirmed(&mut self, primarys: Option<Configuration>) {
        let word = self.answer.try_recv().ok().flatten().unwrap_or_default();
        self.judge(word.configuration, primarys);
    }

    /// Whether the secondary soon gives the configuration that the primary has. If not, another is asked next time.
    pub(crate) async fn confirms(&mut self, primarys: Option<Configuration>) -> bool {
        let answer = self.worker.until(self.worker.now().instant + PATIENCE, Pin::new(&mut self.answer)).await;
        let word = answer.and_then(Result::ok).unwrap_or_default();
        self.judge(word.configuration.filter(|_| word.had_standing), primarys)
    }

    fn judge(&self, secondarys: Option<Configuration>, primarys: Option<Configuration>) -> bool {
        let agree = primarys.is_some() && secondarys == primarys;
        if agree {
            self.worker.local().questions.borrow_mut().bear_out(self.key, self.asked_at);
        } else {
            self.worker.local().links.borrow_mut().pass_over(self.worker.now().instant, self.key.0);
        }
        agree
    }
}

impl Drop for Question<'_> {
    fn drop(&mut self) {
        self.worker.local().questions.borrow_mut().waiting.remove(&self.key);
    }
}
