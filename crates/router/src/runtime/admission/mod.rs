//! Who waits in a router under load, and in what order. `Request::demand` says which requests may be made to wait.
//!
//! | Where | Who waits | Until |
//! |---|---|---|
//! | `starts` | A command that continues no transaction | Its thread's next turn has room |
//! | `transaction::retry_limiter` | The rerun of a transaction that was crowded out | It is at an end of its `Line`, and gets a pass |
//! | `windows` | A command's first request to a group, while it holds no lock | The group's primary has room, and its `Line` calls it |

mod line;
mod starts;
mod windows;

pub(crate) use self::line::Line;
pub use self::starts::Admission;
pub(super) use self::windows::Windows;
