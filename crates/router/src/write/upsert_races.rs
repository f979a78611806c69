//! How racing upserts that were searched for come to meet, so that only one inserts.
//!
//! Invariant: of two that give the same whole shard key or `_id`, by whatever collation applies, one waits for the other.
//!
//! Rivals that insert in one group meet there; see `Change::InsertUnmatched`. Those that give an `_id` also lock it in the other groups.
//! But under a collation they may spell the key differently, and so agree on neither a group nor a lock. They first lock a *turn*:
//! an `_id` that no document can have, made from the key as the collation sees it. With its turn, an upsert searches again at the present.
//!
//! Once a shard key has been refined, those that give the first key may insert in different groups, and so they do the same.

use std::sync::Arc;

use bson::spec::BinarySubtype;
use bson::{RawBinaryRef, RawBsonRef, rawdoc};
use waybill_catalog::Route;
use waybill_document::{Code, Collation, Filter, field, key, trusted};
use waybill_protocol::{Change, Document, GroupId, Statement, StatementResult};

use super::op::{WriteOp, id_of};
use super::send::Round;
use crate::error::{Cause, Fault, unexpected_reply};
use crate::operation::Operation;

impl Operation {
    /// Before an upsert inserts at `owner`, takes its locks in the groups that it searched. Returns the result of a group that refused.
    pub(super) async fn reserve(
        &mut self,
        route: &Arc<Route>,
        write: &WriteOp,
        filter: &Filter,
        document: &Document,
        owner: GroupId,
        searches_again: bool,
    ) -> Result<Option<StatementResult>, Fault> {
        let searched = route.targets_of(filter);
        let is_needed = searched[..] != [owner] || has_own_spellings(route, filter);
        let Some((first, rest)) = searched.split_first().filter(|_| is_needed) else { return Ok(None) };
        let id = filter.constrains_id().then(|| id_of(document)).transpose()?;
        let turns = turns(route, filter, id.as_ref(), searches_again)?;
        // Rivals queue at the first group, and so do not deadlock in the others.
        for groups in [std::slice::from_ref(first), rest] {
            let mut round = Round::default();
            for &group in groups {
                let names = turns.iter().chain(id.iter().filter(|_| group == *first || group != owner));
                for (number, name) in (0..).zip(names) {
                    round.push(
                        group,
                        Statement { number, change: Change::Reserve(name.clone()), digest: None },
                        name.len(),
                    );
                }
            }
            if round.is_empty() {
                break;
            }
            let runs = self.send_round(route, round, None, true).await?;
            let mut results = runs.iter().flat_map(|run| run.results.iter().flatten());
            if let Some(failed) = results.find(|result| matches!(result, StatementResult::Failed(_))) {
                return Ok(Some(failed.clone()));
            } else if runs.iter().any(|run| run.results.is_none()) {
                return Err(Fault::Moved);
            }
        }
        if !searches_again && !turns.is_empty() {
            Box::pin(self.check_no_rival_came_first(route, write)).await?;
        }
        Ok(None)
    }

    /// A turn is only locked, so a rival that has had it since the snapshot leaves no conflict behind. Both searches are
    /// outside the transaction, which may itself have deleted a match.
    async fn check_no_rival_came_first(&mut self, route: &Arc<Route>, write: &WriteOp) -> Result<(), Fault> {
        let snapshot = self.transaction().ok_or_else(unexpected_reply)?.snapshot;
        let now = self.reading_at(self.worker.tick().max(snapshot)).search(route, write).await?;
        if now.is_some() && now != self.reading_at(snapshot).search(route, write).await? {
            return Err(Cause::new(Code::WriteConflict, "another write has made a document with this _id").into());
        }
        Ok(())
    }
}

/// Whether an upsert needs its turn even if it has one group to go to. No transaction writes to a capped collection, so its group does alone.
pub(super) fn always_takes_turns(route: &Route, text: &Document) -> bool {
    Collation::of_filter(trusted(text)).is_some_and(|collation| !collation.is_simple())
        && !route.binding().is_capped()
        && Filter::parse(trusted(text)).is_ok_and(|filter| has_own_spellings(route, &filter))
}

/// Whether only the command's collation says which `_id`s are the one that it gives, so that no index makes rivals meet.
fn has_own_spellings(route: &Route, filter: &Filter) -> bool {
    !filter.collation().is_simple()
        && filter.collation() != route.binding().collation()
        && filter.given("_id").is_some()
}

/// Whether an upsert must search again once it has its locks: it gives a key, but a rival's document would be no duplicate.
pub(super) fn must_search_again(route: &Route, text: &Document) -> bool {
    let gives_key = |filter: Filter| {
        route.first_key().is_none_or(|key| key.paths().all(|path| filter.given(path).is_some()))
            || filter.given("_id").is_some() && filter.equality("_id").is_none()
    };
    !route.names_one_document(trusted(text)) && Filter::parse(trusted(text)).is_ok_and(gives_key)
}

fn turns(route: &Route, filter: &Filter, id: Option<&Document>, searches_again: bool) -> Result<Vec<Document>, Cause> {
    // Many documents share a shard key. Its turn serves only a second search, and only if no `_id` tells rivals from strangers.
    let pattern = route.first_key().filter(|_| searches_again && filter.given("_id").is_none());
    let shard_key: Option<Vec<_>> = pattern.and_then(|key| key.paths().map(|path| filter.given(path)).collect());
    let id = Vec::from_iter(id.and_then(|id| field(trusted(id), "_id")));
    let mut turns = Vec::from_iter(match shard_key {
        Some(values) if !route.earlier_keys().is_empty() => Some(turn_named(&encoded(filter.collation(), &values)?)),
        values => turn(filter.collation(), &values.unwrap_or_default())?,
    });
    for collation in [filter.collation(), route.binding().collation()] {
        turns.extend(turn(collation, &id)?);
    }
    turns.dedup();
    Ok(turns)
}

/// A key that has only one spelling needs none.
fn turn(collation: Collation, values: &[RawBsonRef]) -> Result<Option<Document>, Cause> {
    let key = encoded(collation, values)?;
    Ok((key != encoded(Collation::SIMPLE, values)?).then(|| turn_named(&key)))
}

fn encoded(collation: Collation, values: &[RawBsonRef]) -> Result<Vec<u8>, Cause> {
    let mut key = Vec::new();
    values.iter().try_for_each(|value| collation.encode(*value, &mut key)).map(|()| key)
}

/// As `{_id}`.
fn turn_named(bytes: &[u8]) -> Document {
    let hash = key::hash_scalar(RawBsonRef::Binary(RawBinaryRef { subtype: BinarySubtype::Generic, bytes }));
    rawdoc! { "_id": [hash] }.into_bytes().into()
}
