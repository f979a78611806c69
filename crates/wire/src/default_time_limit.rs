//! `defaultMaxTimeMS`: the time limit of a read that names none.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use waybill_catalog::Action;
use waybill_document::{field, trusted};

use crate::call::Call;
use crate::commands::Command;
use crate::frontend::Service;
use crate::labels::Purpose;

impl Service {
    /// Zero is for none.
    pub fn set_default_time_limit_ms(&self, millis: u64) {
        self.0.default_time_limit_ms.store(millis, Relaxed);
    }
}

impl Call<'_> {
    pub(crate) fn take_default_time_limit(&mut self, command: &Command) {
        let millis = self.connection.host.shared.default_time_limit_ms.load(Relaxed);
        if millis > 0 && !self.options.names_time_limit && self.only_reads(command) && !self.bypasses_default() {
            self.options.time_limit = Some(Duration::from_millis(millis));
        }
    }

    fn only_reads(&self, command: &Command) -> bool {
        let last_stage = || trusted(&self.message.body).get_array("pipeline").ok()?.into_iter().flatten().last();
        let writes = |stage| ["$out", "$merge"].iter().any(|name| field(stage, name).is_some());
        match command.name {
            "find" | "count" | "distinct" => true,
            // A stream waits for every group as it resumes, and its driver resumes only once.
            "aggregate" if Purpose::of(self.connection, self.message) == Purpose::Stream => false,
            "aggregate" => !last_stage().and_then(|stage| stage.as_document()).is_some_and(writes),
            _ => false,
        }
    }

    /// Without logins nobody does. In MongoDB everybody would, and the parameter would do nothing.
    fn bypasses_default(&self) -> bool {
        self.connection.enforces_access()
            && self.connection.ask_user(|user| user.may_on_cluster(Action::Other("bypassDefaultMaxTimeMS")))
    }
}
