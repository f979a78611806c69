//! Saying which values of shard keys the balancer cannot divide.

use std::sync::mpsc::{Receiver, channel};
use std::time::{Duration, Instant};

use bson::{Bson, Document, doc};

/// `cluster status` must answer while the catalog does not.
const PATIENCE: Duration = Duration::from_millis(1500);

/// A `balancerStatus` that is on its way.
pub(super) struct Inquiry {
    answer: Receiver<anyhow::Result<Document>>,
    deadline: Instant,
}

impl Inquiry {
    pub(super) fn begin(ask: impl FnOnce(Document) -> anyhow::Result<Document> + Send + 'static) -> Self {
        let (sender, answer) = channel();
        let command = doc! { "balancerStatus": 1, "maxTimeMS": PATIENCE.as_millis() as i64 };
        std::thread::spawn(move || sender.send(ask(command)));
        Self { answer, deadline: Instant::now() + PATIENCE }
    }

    /// There are none unless it is answered in time.
    pub(super) fn lines(self) -> Vec<String> {
        let answer = self.answer.recv_timeout(self.deadline.saturating_duration_since(Instant::now()));
        answer.into_iter().flatten().flat_map(|status| lines(&status)).collect()
    }
}

/// One for each `jumbo` of a reply to `balancerStatus`.
pub(super) fn lines(status: &Document) -> Vec<String> {
    let jumbos = status.get_array("jumbo").into_iter().flatten().filter_map(Bson::as_document);
    jumbos.map(line).collect()
}

fn line(jumbo: &Document) -> String {
    let text = |name| jumbo.get_str(name).unwrap_or_default();
    let key = jumbo.get_document("key").map_or("one shard key".into(), |key| format!("the shard key {key}"));
    let line = format!("Jumbo: {key} of {} in {} {}. {}", text("ns"), text("shard"), text("problem"), text("advice"));
    // Names and keys are users' text, which must not drive the terminal.
    line.trim_end().replace(char::is_control, "?")
}
