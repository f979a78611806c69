//! A store that lets the primary's thread go on in the middle of a worker's job.

use std::cell::RefCell;

use waybill_storage::{MemoryStore, Rows, Scan, Store, StoreError, Table};

use crate::primary::Primary;

/// The primary's store. Just after the first scan has been opened, the primary does something.
pub(crate) struct Overtaken<'a, F>(RefCell<&'a mut Primary>, RefCell<Option<F>>);

/// The rows as they were when the scan was opened, and how many it has come to.
struct Opened(Vec<(Vec<u8>, Vec<u8>)>, usize);

impl<F: FnOnce(&mut Primary)> Store for Overtaken<'_, F> {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        self.0.borrow().store.get(table, key)
    }

    fn scan<'a>(&'a self, scan: Scan<'_>) -> Box<dyn Rows + 'a> {
        let opened = Opened::of(&self.0.borrow().store, scan);
        self.1.take().into_iter().for_each(|meanwhile| meanwhile(&mut self.0.borrow_mut()));
        Box::new(opened)
    }
}

impl Opened {
    fn of(store: &MemoryStore, scan: Scan<'_>) -> Self {
        let mut rows = store.scan(scan);
        let next = || rows.advance().unwrap().then(|| (rows.key().to_vec(), rows.value().to_vec()));
        Self(std::iter::from_fn(next).collect(), 0)
    }
}

impl Rows for Opened {
    fn advance(&mut self) -> Result<bool, StoreError> {
        self.1 += 1;
        Ok(self.1 <= self.0.len())
    }

    fn key(&self) -> &[u8] {
        &self.0[self.1 - 1].0
    }

    fn value(&self) -> &[u8] {
        &self.0[self.1 - 1].1
    }
}

pub(crate) fn overtaken<F: FnOnce(&mut Primary)>(primary: &mut Primary, meanwhile: F) -> Overtaken<'_, F> {
    Overtaken(primary.into(), Some(meanwhile).into())
}
