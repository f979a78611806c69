//! What commands need of the process around them, which has the files. A simulator has none.

use crate::audit::AuditRecord;

pub trait Process: Send + Sync {
    /// The record must outlive the process once this returns.
    fn audit(&self, record: AuditRecord);

    /// How many lines it has logged, and the last of them.
    fn recent_log(&self) -> (u64, Vec<String>);

    /// The settings that can change while it runs, with the values that it started with.
    fn live_settings(&self) -> Vec<(&'static str, i64)>;

    /// Says why, if that setting cannot change while processes run, or not to this value.
    fn check_setting(&self, name: &str, value: Option<i64>) -> Result<(), String>;

    fn has_certificates(&self) -> bool;
}
