//! Asking a backup whether its primary still leads, which takes one round trip where the primary's own check takes two.

use futures::channel::oneshot;
use rustc_hash::FxHashMap;
use waybill_protocol::{Configuration, GroupId, RequestId};

use super::Runtime;
use super::links::NodeId;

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
    /// `None` if there is no link to a backup.
    pub(crate) fn ask_backup(&self, group: GroupId) -> Option<Question<'_>> {
        let mut questions = self.local().questions.borrow_mut();
        questions.last_id.0 += 1;
        let key = (self.local().links.borrow_mut().ask_backup(group, questions.last_id)?, questions.last_id);
        let (asker, answer) = oneshot::channel();
        questions.waiting.insert(key, asker);
        Some(Question { worker: self, key, answer })
    }
}

impl Question<'_> {
    pub(crate) async fn answer(&mut self) -> Option<Configuration> {
        (&mut self.answer).await.ok().flatten()
    }

    pub(crate) fn ask_another_next_time(&self) {
        self.worker.local().links.borrow_mut().pass_over(self.key.0);
    }
}

impl Drop for Question<'_> {
    fn drop(&mut self) {
        self.worker.local().questions.borrow_mut().waiting.remove(&self.key);
    }
}
