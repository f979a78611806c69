//! Simulated applications' side of a connection.

mod driver;
pub(crate) mod frame;
mod task;

pub(crate) use driver::{ADMIN, ClusterTime, DATABASE, Driver, LockPredictor, Reply, Transaction, ask_status};
pub(crate) use task::{Port, Task, Wait};
