//! The parts of a router's process that its commands reach.

use std::sync::Arc;

use waybill_wire::{AuditRecord, Process};

use super::audit::AuditLog;

pub(super) struct Surroundings {
    pub audit: Arc<AuditLog>,
}

impl Process for Surroundings {
    fn audit(&self, record: AuditRecord) {
        self.audit.record(record);
    }
}
