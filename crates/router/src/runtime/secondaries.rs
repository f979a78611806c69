//! Asking a secondary whether its primary still leads, which takes one round trip where the primary's own check takes two.

use std::pin::Pin;
use std::time::Duration;

use futures::channel::oneshot;
use rustc_hash::FxHashMap;
use waybill_protocol::{Configuration, GroupId, RequestId};

use super::Runtime;
use super::links::NodeId;

/// From the primary's reply. After it the primary must confirm itself.
const PATIENCE: Duration = Duration::from_millis(5);

/// Those that one worker's tasks are waiting on.
#[derive(Default)]
pub(super) struct Questions {
    last_id: RequestId,
    waiting: FxHashMap<(NodeId, RequestId), oneshot::Sender<Option<Configuration>>>,
}

/// It is sent once, and may never be answered.
pub(crate) struct Question<'w> {
    worker: &'w Runtime,
    key: (NodeId, RequestId),
    answer: oneshot::Receiver<Option<Configuration>>,
}

impl Questions {
    pub(super) fn handle_answer(&mut self, from: NodeId, id: RequestId, answer: Option<Configuration>) {
        if let Some(asker) = self.waiting.remove(&(from, id)) {
            _ = asker.send(answer);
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
        Some(Question { worker: self, key, answer })
    }
}

impl Question<'_> {
    /// Whether the secondary soon gives the configuration that the primary has. If not, another is asked next time.
    pub(crate) async fn confirms(&mut self, primarys: Option<Configuration>) -> bool {
        let answer = self.worker.until(self.worker.now().instant + PATIENCE, Pin::new(&mut self.answer)).await;
        let confirms = primarys.is_some() && answer == Some(Ok(primarys));
        if !confirms {
            self.worker.local().links.borrow_mut().pass_over(self.worker.now().instant, self.key.0);
        }
        confirms
    }
}

impl Drop for Question<'_> {
    fn drop(&mut self) {
        self.worker.local().questions.borrow_mut().waiting.remove(&self.key);
    }
}
