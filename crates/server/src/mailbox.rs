//! How other threads reach one that sleeps in an event loop.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};

use mio::{Registry, Waker};

use crate::net::Source;

pub(crate) struct Mailbox<T> {
    sender: Sender<T>,
    waker: Arc<Waker>,
}

impl<T> Mailbox<T> {
    pub(crate) fn register(registry: &Registry) -> io::Result<(Self, Receiver<T>)> {
        let (sender, receiver) = mpsc::channel();
        Ok((Self { sender, waker: Arc::new(Waker::new(registry, Source::Waker.into())?) }, receiver))
    }

    /// Mail for a loop that has ended is dropped: the process is about to exit.
    pub(crate) fn post(&self, mail: T) {
        if self.sender.send(mail).is_ok() {
            self.wake();
        }
    }

    pub(crate) fn wake(&self) {
        self.waker.wake().expect("writing to an eventfd cannot fail");
    }
}

impl<T> Clone for Mailbox<T> {
    fn clone(&self) -> Self {
        Self { sender: self.sender.clone(), waker: self.waker.clone() }
    }
}
