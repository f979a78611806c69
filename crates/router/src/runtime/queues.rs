//! Letting a router's tasks, on whatever thread, do something one at a time for each database.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use super::{Runtime, lock};

const LOOK_AGAIN: Duration = Duration::from_millis(10);

/// The databases in which some task has its turn.
#[derive(Default)]
pub(crate) struct DatabaseQueues(Arc<Mutex<BTreeSet<String>>>);

/// It lasts until it is dropped.
pub(crate) struct DatabaseTurn(DatabaseQueues, String);

impl DatabaseQueues {
    pub(crate) async fn turn(&self, worker: &Runtime, database: &str) -> DatabaseTurn {
        while !lock(&self.0).insert(database.to_owned()) {
            worker.sleep(LOOK_AGAIN).await;
        }
        DatabaseTurn(Self(self.0.clone()), database.to_owned())
    }
}

impl Drop for DatabaseTurn {
    fn drop(&mut self) {
        lock(&self.0.0).remove(&self.1);
    }
}
