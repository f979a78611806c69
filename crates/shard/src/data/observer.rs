//! How the parts beneath `migration` tell it what they have staged.

use waybill_protocol::{CollectionId, Document};

use crate::base::keys::DocumentKey;
use crate::data::collections::CollectionState;
use crate::env::Env;
use crate::log::Log;

/// It is called in place, so that whatever it logs shares an entry with the change that it hears of.
pub(crate) trait Observer {
    /// For every new version of a live collection's document.
    fn note_version(
        &mut self,
        log: &mut Log,
        collection: &CollectionState,
        key: &DocumentKey,
        before: Option<&Document>,
        after: Option<&Document>,
    );
    /// Whenever a write to the collection leaves a receipt.
    fn note_receipt(&mut self, collection: CollectionId);
    /// Once a transaction's edits are staged.
    fn note_commit(&mut self);
    /// A number has been refused.
    fn note_refusal(&mut self, env: &Env);
    /// A session has come from another group with something new.
    fn note_adoption(&mut self);
}
