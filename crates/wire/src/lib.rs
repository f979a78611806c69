//! MongoDB's wire protocol and commands, as a `mongos` speaks them, turned into calls on the router's core.
//!
//! A frame is opened and validated (`frame`), its generic fields are read (`options`), the table in `commands` picks
//! its handler, and the reply is written straight into the frame that goes out (`writer`, `reply`). This crate does no
//! I/O: a driver feeds it through a [`Frontend`].

mod access;
mod activity;
mod arguments;
mod audit;
mod call;
mod commands;
mod compression;
mod conflicts;
mod connection;
mod default_time_limit;
mod dispatch;
mod drivers;
mod fail_point;
mod finished;
mod frame;
mod frontend;
mod gate;
mod labels;
mod leaving;
mod local;
mod long_reply;
mod missing;
mod options;
mod outline;
mod pinned;
mod pools;
mod process;
mod queries;
mod refusal;
mod reply;
mod stable_api;
mod writer;

pub use access::LoginAttempt;
pub use audit::{AuditRecord, Category, Standing};
pub use connection::Detached;
pub use finished::{Finished, Outcome};
pub use frame::{MESSAGE_BYTES_MAX, Malformed, frame_length, unpacked_length};
pub use frontend::{ConnectionId, Effect, Frontend, Machine, Service, Unsent};
pub use leaving::Leaving;
pub use outline::Outline;
pub use process::Process;
pub use refusal::Refusal;
