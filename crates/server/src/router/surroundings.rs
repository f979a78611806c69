//! The parts of a router's process that its commands reach.

use std::sync::Arc;

use waybill_wire::{AuditRecord, Process};

use super::audit::AuditLog;
use crate::Settings;
use crate::control::Control;
use crate::recent_log::RecentLog;

pub(super) struct Surroundings {
    pub audit: Arc<AuditLog>,
    pub control: Arc<Control>,
}

impl Process for Surroundings {
    fn audit(&self, record: AuditRecord) {
        self.audit.record(record);
    }

    fn live_settings(&self) -> Vec<(&'static str, i64)> {
        self.control.started_with().live()
    }

    fn check_setting(&self, name: &str, value: Option<i64>) -> Result<(), String> {
        Settings::check_live(name, value).map_err(|error| error.to_string())
    }

    fn has_certificates(&self) -> bool {
        self.control.certificates().is_some()
    }

    fn recent_log(&self) -> (u64, Vec<String>) {
        RecentLog::lines()
    }
}
