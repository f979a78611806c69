//! Changes to the catalog.
//!
//! Invariant: a router may die at any step. A change that involves groups is first written to the collection's entry as
//! an intent, every later step is safe to repeat, and whoever meets the intent finishes it. Once its intent is stored, a
//! command's answer comes from what the catalog says of that intent, and not from what now has the collection's name.

mod collections;
mod databases;
mod describe;
mod eviction;
mod forget;
mod groups;
mod indexes;
mod lost_ranges;
mod names;
mod provisional;
mod quota;
mod ranges;
mod rename;
mod tickets;
mod views;

pub use describe::{CollectionInfo, Contents, RangeInfo};
pub(crate) use describe::{doomed_by, in_use, within};
pub(crate) use forget::Forgetting;
pub use groups::GroupInfo;
pub use indexes::IndexesCreated;
pub use lost_ranges::Loss;
pub(crate) use provisional::IfProvisional;
pub(crate) use quota::Quotas;
pub use views::ViewChange;
pub(crate) use views::{Renewals, check_not_view};

use waybill_document::Code;

use crate::error::Cause;
use crate::operation::perform;
use crate::{Operation, Result, Worker};

impl Operation {
    /// The change carries on if the client leaves, so that others seldom have to finish it.
    pub(crate) async fn change<T: 'static>(
        &mut self,
        name: &str,
        change: impl AsyncFnOnce(&Worker, &str) -> Result<T, Cause> + 'static,
    ) -> Result<T> {
        self.read_only = false;
        let (worker, name) = (self.worker.clone(), name.to_owned());
        perform!(self, self.worker.uninterrupted(async move { change(&worker, &name).await }))
    }
}

/// For whatever stops a command after its intent is stored. That is no refusal, since any router may finish the change.
fn unfinished(cause: Cause) -> Cause {
    Cause::new(Code::HostUnreachable, format!("the change was begun, and may yet take effect: {}", cause.message))
}
