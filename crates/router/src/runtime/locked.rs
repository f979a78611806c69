//! State that the tasks of a work-stealing runtime share.

use std::ops::{Deref, DerefMut};
use std::sync::{Mutex, MutexGuard};
use std::task::Waker;

use waybill_protocol::Instant;

use super::lock;

#[derive(Default)]
pub struct Locked<T>(Mutex<T>);

impl<T> Locked<T> {
    pub fn new(value: T) -> Self {
        Self(Mutex::new(value))
    }

    pub fn borrow(&self) -> MutexGuard<'_, T> {
        lock(&self.0)
    }

    pub fn borrow_mut(&self) -> MutexGuard<'_, T> {
        lock(&self.0)
    }

    pub fn replace(&self, value: T) -> T {
        std::mem::replace(&mut lock(&self.0), value)
    }

    pub fn set(&self, value: T) {
        self.replace(value);
    }

    pub fn get(&self) -> T
    where
        T: Copy,
    {
        *lock(&self.0)
    }

    pub fn take(&self) -> T
    where
        T: Default,
    {
        self.replace(T::default())
    }
}

/// What a driver must attend to, at once or by a deadline.
pub(crate) trait Needy {
    fn need(&self) -> Option<Instant>;
}

/// Wakes the driver when a change needs it sooner than it means to come.
#[derive(Default)]
pub(crate) struct Watched<T>(Mutex<(T, Option<(Waker, Instant)>)>);

pub(crate) struct Guard<'a, T: Needy>(Option<MutexGuard<'a, (T, Option<(Waker, Instant)>)>>);

impl<T: Needy> Watched<T> {
    pub(crate) fn new(value: T) -> Self {
        Self(Mutex::new((value, None)))
    }

    pub(crate) fn borrow(&self) -> Guard<'_, T> {
        Guard(Some(lock(&self.0)))
    }

    pub(crate) fn borrow_mut(&self) -> Guard<'_, T> {
        self.borrow()
    }

    pub(crate) fn watch(&self, waker: &Waker, comes_at: Instant) {
        self.borrow().0.as_mut().expect("a guard is whole until dropped").1 = Some((waker.clone(), comes_at));
    }
}

impl<T: Needy> Deref for Guard<'_, T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0.as_ref().expect("a guard is whole until dropped").0
    }
}

impl<T: Needy> DerefMut for Guard<'_, T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.0.as_mut().expect("a guard is whole until dropped").0
    }
}

impl<T: Needy> Drop for Guard<'_, T> {
    fn drop(&mut self) {
        let Some(mut guard) = self.0.take() else { return };
        let (value, watcher) = &mut *guard;
        let due = watcher.take_if(|(_, comes_at)| value.need().is_some_and(|need| need < *comes_at));
        drop(guard);
        if let Some((waker, _)) = due {
            waker.wake();
        }
    }
}
