//! An index shard's answers to posts and lookups; see `global`.

use waybill_document::Code;
use waybill_protocol::{Entries, Lookup, Post, PostGains, Rivals, Rule};
use waybill_storage::Store;

use crate::base::halt::{Result, disk_full, fail};
use crate::data::Data;
use crate::data::global::index_shard::{self};
use crate::env::Env;
use crate::log::Log;

impl Data {
    pub(crate) fn post(&mut self, env: &mut Env, log: &mut Log, store: &dyn Store, post: &Post) -> Result<()> {
        let collection = self.collections.routed(log, post.collection)?;
        self.check_not_closed()?;
        if env.disk_full() {
            return Err(disk_full());
        }
        index_shard::post(log, store, &collection, &post.postings, self.newcomers.at(env.now().instant))?;
        let irregular = post.postings.iter().filter(|posting| posting.entry.is_none());
        for global in irregular.filter_map(|posting| collection.global_index_stored_as(posting.stored_as)) {
            self.traffic.note_irregular(&collection, global);
        }
        env.charge(post.postings.len());
        Ok(())
    }

    /// It reads all that it needs from `cached` before it writes.
    pub(crate) fn post_gains(
        &mut self,
        env: &mut Env,
        log: &mut Log,
        store: &dyn Store,
        cached: &dyn Store,
        post: &PostGains,
    ) -> Result<Rivals> {
        let collection = self.collections.routed(log, post.collection)?;
        let global = collection.global_index(post.generation);
        let global = global.ok_or_else(|| fail(Code::IndexNotFound, "there is no such global index"))?;
        let (mut shard_keys, mut postings) = (Vec::new(), Vec::new());
        for same_key in post.entries.chunk_by(|a, b| a.key == b.key) {
            for entry in same_key {
                let (rivals, is_posted) =
                    index_shard::rivals(log.view(cached), collection.id(), global.stored_as, entry)?;
                // Those of one request have one ticket, so each must check the others.
                shard_keys.push(rivals.filter(|_| same_key.len() == 1));
                postings.extend((!is_posted).then(|| global.posting_of(entry.clone())));
            }
        }
        self.post(env, log, store, &Post { collection: post.collection, postings })?;
        env.charge(post.entries.len());
        log.observe(post.floor);
        Ok(Rivals { ticket: log.tick(env), shard_keys })
    }

    pub(crate) fn look_up(
        &mut self,
        env: &Env,
        log: &mut Log,
        store: &dyn Store,
        lookup: &Lookup,
    ) -> Result<Option<Entries>> {
        let collection = self.collections.routed(log, lookup.collection)?;
        self.check_not_closed()?;
        let global = collection.global_index(lookup.generation);
        let global = global.ok_or_else(|| fail(Code::IndexNotFound, "there is no such global index"))?;
        let (floor, is_fresh) = (lookup.time.floor(), lookup.time.is_fresh());
        let time = if is_fresh { floor.max(env.now().wall).max(log.clock()) } else { floor };
        if Rule::LookupRaisesClock.holds() {
            log.read_at(env, time);
        }
        let entries = index_shard::look_up(
            log.view(store),
            global.stored_as,
            lookup,
            time,
            self.newcomers.at(env.now().instant),
        )?;
        self.traffic.note_lookup(&collection, global, lookup.spares, entries.is_none());
        Ok(entries)
    }
}
