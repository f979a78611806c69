//! The store, as a primary's workers read it.

use std::sync::{Arc, PoisonError, RwLock};

use waybill_storage::Store;

use crate::database::Database;
use crate::reader::Reader;
use crate::versions::Versions;

#[derive(Clone, Default)]
pub struct SharedStore(Arc<RwLock<Option<Arc<Database>>>>);

/// Dropping it waits for the reads that have begun. After that no `SharedStore` holds the database open.
pub(crate) struct Sharing(SharedStore);

impl SharedStore {
    /// Each read shows all that was applied before it began. There is no store once it has been closed or replaced.
    pub fn read<T>(&self, read: impl FnOnce(Option<&dyn Store>) -> T) -> T {
        let open = self.0.read().unwrap_or_else(PoisonError::into_inner);
        let Some(database) = &*open else { return read(None) };
        let versions = Versions::new(database.clone());
        read(Some(&Reader { versions: Some(&versions), ..database.reader() }))
    }
}

impl Sharing {
    pub(crate) fn new(database: Arc<Database>) -> Self {
        Self(SharedStore(Arc::new(RwLock::new(Some(database)))))
    }

    pub(crate) fn store(&self) -> SharedStore {
        self.0.clone()
    }
}

impl Drop for Sharing {
    fn drop(&mut self) {
        self.0.0.write().unwrap_or_else(PoisonError::into_inner).take();
    }
}
