//! The parts of a router's process that its commands reach.

use std::sync::Arc;

use waybill_wire::{AuditRecord, Process};

use super::audit::AuditLog;
use crate::recent_log::RecentLog;

pub(super) struct Surroundings {
    pub audit: Arc<AuditLog>,
}

impl Process for Surroundings {
    fn audit(&self, record: AuditRecord) {
        self.audit.record(record);
    }

    fn recent_log(&self) -> (u64, Vec<String>) {
        RecentLog::lines()
    }
}
