//! What commands need of the process around them, which has the files. A simulator has none.

use crate::audit::AuditRecord;

pub trait Process: Send + Sync {
    /// The record must outlive the process once this returns.
    fn audit(&self, record: AuditRecord);
}
