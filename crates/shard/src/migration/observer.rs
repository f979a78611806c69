//! What a write means for the migrations that are under way.

use waybill_protocol::{CollectionId, Document, Rule};

use crate::base::keys::DocumentKey;
use crate::data::collections::CollectionState;
use crate::data::edit::key_of;
use crate::data::observer::Observer;
use crate::env::Env;
use crate::log::Log;
use crate::migration::Migrations;
use crate::migration::outbound::Outbound;

impl Observer for Migrations {
    fn note_version(
        &mut self,
        log: &mut Log,
        collection: &CollectionState,
        key: &DocumentKey,
        before: Option<&Document>,
        after: Option<&Document>,
    ) {
        if self.outbound_of(key.collection()).next().is_none() || !Rule::CatchUp.holds() {
            return;
        }
        for body in before.into_iter().chain(after) {
            let shard_key = collection.shard_key_of(body);
            let outbound = self.outbound_of(key.collection()).find(|it| it.keys().contains(&shard_key));
            if let Some(outbound) = outbound
                && let Ok(first) = key_of(collection, body)
            {
                outbound.note_change(log, (first, shard_key));
            }
        }
    }

    fn note_receipt(&mut self, collection: CollectionId) {
        require_latest_sessions(self.outbound_of(collection));
    }

    /// Its number follows them, in the migrations that have them to send.
    fn note_commit(&mut self) {
        self.outbound.values_mut().for_each(Outbound::note_writer);
    }

    /// A migration that is ending does not wait for refusals, since they need never stop coming.
    fn note_refusal(&mut self, env: &Env) {
        let now = env.now().instant;
        let copying = self.outbound.values_mut().filter(|it| it.pause.is_none_or(|(_, until)| until <= now));
        require_latest_sessions(copying);
    }

    /// A migration to this group may bring it a share of the keyless writes, which a migration from it then passes on.
    fn note_adoption(&mut self) {
        require_latest_sessions(self.outbound.values_mut());
    }
}

fn require_latest_sessions<'a>(migrations: impl Iterator<Item = &'a mut Outbound>) {
    migrations.filter_map(|outbound| outbound.carrier.as_mut()).for_each(|carrier| carrier.feeding.require_latest());
}
