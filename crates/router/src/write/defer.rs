//! Updates that the router answers by itself, from a transaction's copy of a document that it has locked.
//!
//! The result goes to the group with the transaction's next request, often its `Prepare`, so the update costs no round trip.
//! Invariant: the client is told what the group would have told it. An update that could fail, or that needs more than its
//! own document, is sent as usual.

use waybill_catalog::Route;
use waybill_document::{Filter, Update, WorkMeter, check_stored, trusted};
use waybill_protocol::{Document, Image, Locked, RouterMessage};

use super::op::{Applied, WriteOp};
use super::send::Round;
use crate::operation::Operation;

impl Operation {
    /// `round` has the command's earlier writes, which have not been sent yet.
    pub(super) fn defer(&mut self, route: &Route, round: &Round, write: &WriteOp) -> Option<Applied> {
        // A cursor's later pages would not show the write.
        let transaction = self.transaction().filter(|it| it.may_defer && it.cursors.is_empty())?;
        let mut copies = transaction.copies.usable(route, self.worker.now().instant).peekable();
        let (WriteOp::Update { query, update, multi: false, image, .. }, Some(_)) = (write, copies.peek()) else {
            return None;
        };
        if !query.takes_any_match() || write.bytes() > Locked::BYTES_MAX {
            return None;
        }
        // Any match would be a right answer, but applications expect the one that the group would have found first.
        if !route.names_one_document(trusted(&query.filter)) {
            return None;
        }
        // Only a group knows what `$text` and `$near` mean, and whether it has their index.
        let filter = Filter::parse(trusted(&query.filter)).ok().filter(Filter::is_plain)?;
        let (place, copy) = copies.find(|(_, copy)| filter.matches(trusted(&copy.body)) == Ok(true))?;
        if round.has(copy.group) {
            return None;
        }
        drop(copies);
        let old = copy.body.clone();
        // Only its group's clock gives a timestamp that is unique there, or a date that follows the document's last.
        let update =
            Update::of_query(trusted(update), trusted(&query.filter)).ok().filter(|update| !update.may_read_clock())?;
        let new = update.apply(trusted(&old), &filter, &self.time()).ok()?;
        let new = Document::from(new.into_bytes());
        if !transaction.copies.has_room_for(&new) || !self.is_sure_to_succeed(route, &old, &new)? {
            return None;
        }

        let (attempt, modified) = (transaction.attempt(), old != new || update.rewrites(trusted(&old)));
        let image = image.map(|image| if image == Image::Before { old } else { new.clone() });
        let copy = self.transaction_mut()?.copies.update(place, new, update.is_replacement());
        let (group, key) = (copy.group, copy.key.clone());
        self.worker.tell(group, RouterMessage::KeepLock { attempt, key });
        Some(Applied { matched: 1, modified: modified.into(), upserted_id: None, image })
    }

    fn is_sure_to_succeed(&self, route: &Route, old: &[u8], new: &[u8]) -> Option<bool> {
        let (old, new, constraints) = (trusted(old), trusted(new), route.constraints()?);
        // A group cannot give way among deferred writes, and may have to compile the filters of each one's indexes.
        if !constraints.has_cheap_indexes {
            return Some(false);
        }
        check_stored(new, route.shard_key()).ok()?;
        if let Some(key) = route.shard_key()
            && key.shard_key(old).ok()? != key.shard_key(new).ok()?
        {
            return Some(false);
        }
        let meter = WorkMeter::start();
        let is_too_costly = || meter.read() >= Route::FORESIGHT_WORK_MAX;
        for index in &constraints.indexes {
            let keys = index.keys(new).ok()?.keys;
            if (index.refuses_duplicates() || keys.len() > 1) && keys != index.keys(old).ok()?.keys || is_too_costly() {
                return Some(false);
            }
        }
        // The entries of a global index must be posted before the commit.
        if !route.postings(new, &meter).eq(route.postings(old, &meter)) || is_too_costly() {
            return Some(false);
        }
        let validator = constraints.validator.as_ref().filter(|it| it.binds(self.write_options.unvalidated));
        validator.map_or(Some(true), |validator| validator.at(self.time()).ok()?.allows(Some(old), new).ok())
    }
}
