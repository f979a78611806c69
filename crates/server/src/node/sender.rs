//! A thread that writes a busy node's sockets while the core gets on with the next requests.
//!
//! A write costs several microseconds whatever it holds, and a primary with many routers makes dozens in each turn.
//! Waking another thread costs about as much as one. So this is used only when there are many to make and more work is
//! waiting; a node with time to spare writes its sockets itself.

use std::sync::{Arc, Mutex};
use std::thread::Thread;

use super::event_loop::lock;
use crate::net::Links;

/// Fewer writes than this are not worth a wake-up.
pub(super) const WRITES_MIN: usize = 4;

pub(super) struct Sender(Thread);

impl Sender {
    pub(super) fn start(links: Arc<Mutex<Links>>) -> std::io::Result<Self> {
        let run = move || {
            crate::avoid_disk_interrupts();
            loop {
                std::thread::park();
                lock(&links).flush();
            }
        };
        Ok(Self(std::thread::Builder::new().name("sender".into()).spawn(run)?.thread().clone()))
    }

    /// The caller must look at the links again before it sleeps, since a write may fail.
    pub(super) fn flush(&self) {
        self.0.unpark();
    }
}
