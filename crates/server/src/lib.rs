//! Sockets, threads, files and signals around the cores. journal/decisions/threads.md explains the shape.
//!
//! Each core is owned by one thread with an event loop, which takes in all that is ready, runs the core once, and
//! then writes once to each socket. So batches grow with the load. Only a busy router's links wait for more; see `net::gathering`.

mod config;
mod control;
mod http;
mod interrupts;
mod log_file;
mod mailbox;
mod metrics;
mod net;
mod node;
mod private;
mod process;
mod recent_log;
mod reexec;
mod router;
mod secrets;
mod settings;
mod starter;

pub use config::{
    CLIENT_PORT, GroupName, HTTP_PORT, MARK_DIR, NODE_PORT, NodeArgs, RouterArgs, check_cluster, mark_file,
    sightings_file,
};
pub use http::{CLUSTER_HEADER, CONSENT_HEADER};
pub use interrupts::avoid_disk_interrupts;
pub use net::tls::client_config;
pub use node::{FoundingStatus, NodeIdentity, NodeState, NodeStatus, RUN_HEADER, check_restart, check_settled};
pub use private::close_to_others;
pub use router::RouterStatus;
pub use secrets::{ADMIN_PASSWORD_VARIABLE, SecretsDir, admin_password, write_whole};
pub use settings::{LogFormat, Setting, Settings};
pub use starter::{STARTER_VARIABLE, await_pid_file};
pub use waybill_node::DiskState;
