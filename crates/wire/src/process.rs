//! What commands need of the process around them, which has the files. A simulator has none.

use crate::audit::AuditRecord;

pub trait Process: Send + Sync {
    /// The record must outlive the process once this returns.
    fn audit(&self, record: AuditRecord);

    /// How many lines it has logged, and the last of them.
    fn recent_log(&self) -> (u64, Vec<String>);
}
