//! The rules that every write must pass, whichever path it came by: a statement, its draft, a deferred write, a new shard key or a restore.
//!
//! Invariant: a document is stored only by an edit from `checked_edit`, which takes only what is `Validated`. Two things do without.
//! A move copies what another group has checked, and an increment is shared only if every outcome keeps the rules; see `txn::escrow`.

use waybill_document::{Cap, Code, Error, Origin, check_stored_as, trusted};
use waybill_protocol::{Change, Document, Timestamp};

use crate::base::halt::{Result, conflict, fail};
use crate::base::keys::{DocumentKey, EntryKey};
use crate::base::wait::LockKey;
use crate::data::Data;
use crate::data::documents::Version;
use crate::data::edit::Edit;
use crate::data::unique::other_holder;
use crate::env::Env;
use crate::env::budget::{KEYS_PER_ROW, rows_in};
use crate::log::Log;
use crate::txn::Transactions;
use crate::txn::context::{Context, update_context};

/// How many one statement may pass in checking its unique keys, which it cannot do in slices.
const DEAD_ENTRIES_MAX: usize = 150_000;

/// How a version of a document came to be.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Provenance {
    Written,
    /// An update has given it another shard key. It may meet its twins, and is otherwise held to every rule.
    Rekeyed,
    /// It was stored once, and may bring back whatever was let stand then.
    Restored,
    /// It is restored beside other writers, so it may share a key only with its twins, or where one of its sharers holds that.
    PutBack,
    /// Another cluster has held it to every rule. Its transaction may give two documents one unique key for a while, but never at its end.
    Replicated,
}

impl Provenance {
    pub(super) fn of(change: &Change, context: Context<'_>) -> Self {
        match (change, context.attempt) {
            (Change::InsertTwin(_), Some(_)) => Self::Rekeyed,
            (Change::InsertTwin(_), None) => Self::Restored,
            (Change::InsertBeside { .. } | Change::PutBack { .. }, _) => Self::PutBack,
            _ => Self::Written,
        }
    }

    fn origin(self) -> Origin {
        match self {
            Self::Written | Self::Rekeyed => Origin::Written,
            Self::Restored | Self::PutBack | Self::Replicated => Origin::Restored,
        }
    }
}

/// A new version that its collection's validator allows, as does a time series' demand for a date.
pub(super) struct Validated {
    body: Document,
    provenance: Provenance,
    /// The first places of the `_id`s that `Change::InsertBeside` names.
    pub(super) sharers: Vec<DocumentKey>,
}

impl Validated {
    pub(super) fn new(
        env: &Env,
        context: Context<'_>,
        provenance: Provenance,
        old: Option<&Document>,
        body: Document,
    ) -> Result<Self, Error> {
        let validator = context.validator.filter(|it| !(provenance.origin() == Origin::Restored && it.is_of_series()));
        let Some(validator) = validator else { return Ok(Self { body, provenance, sharers: Vec::new() }) };
        let validator = validator.at(update_context(env.date(), env.date()))?;
        if !validator.allows(old.map(|old| trusted(old)), trusted(&body))? {
            if !validator.only_warns() {
                let bare = || Error::new(Code::DocumentValidationFailure, "");
                return Err(if context.explains { validator.refusal(trusted(&body)) } else { bare() });
            }
            tracing::warn!(namespace = context.collection.definition.namespace, "a document would fail validation");
        }
        Ok(Self { body, provenance, sharers: Vec::new() })
    }

    pub(super) fn body(&self) -> &Document {
        &self.body
    }

    pub(super) fn may_be_twin(&self) -> bool {
        self.provenance != Provenance::Written
    }
}

/// Plans an edit, and checks it against all that must hold of a stored document.
pub(super) fn checked_edit(
    env: &mut Env,
    log: &mut Log,
    data: &mut Data,
    txns: &Transactions,
    context: Context<'_>,
    key: DocumentKey,
    before: Version,
    after: Option<Validated>,
) -> Result<Edit> {
    let provenance = after.as_ref().map_or(Provenance::Written, |after| after.provenance);
    let origin = provenance.origin();
    let (after, sharers) = after.map_or((None, Vec::new()), |after| (Some(after.body), after.sharers));
    let after = match after {
        after if provenance == Provenance::Replicated => after,
        Some(after) if context.collection.cap.is_some() => {
            Some(super::capped::positioned(env, log, data, txns, origin, context, &before, &after)?)
        }
        // A change stream would take the field for a position, and hide it.
        Some(after)
            if Cap::is_positioned(trusted(&after))
                && origin == Origin::Written
                && !before.body.as_ref().is_some_and(|body| Cap::is_positioned(trusted(body))) =>
        {
            return Err(Cap::clash().into());
        }
        after => after,
    };
    // A draft has passed the rules for what is written, which are stricter than those for what is restored.
    let edit = match context.draft.and_then(|draft| draft.take_edit(context.collection, &key, &before, after.as_ref()))
    {
        Some((edit, rows)) => {
            env.charge(rows);
            env.counters_mut().drafted_edits += 1;
            edit
        }
        None => {
            if let Some(after) = &after {
                check_stored_as(origin, trusted(after), context.collection.required_key())?;
            }
            data.plan_edit(env, log, context.collection, key, before, after)?
        }
    };
    for change in edit.entries.iter().filter(|change| change.unique) {
        txns.locks().check_free(LockKey::unique(&change.entry), context.attempt)?;
    }
    let Some(after) = edit.after.as_ref().filter(|_| provenance != Provenance::Replicated) else { return Ok(edit) };
    // A key that the transaction took from this document earlier, and now gives back, is no change to the stored
    // entries; but it may have given that key to another document in between.
    let earlier = txns.own_writes(context.attempt).and_then(|own| own.edits.get(&edit.key));
    let regained = earlier
        .iter()
        .flat_map(|earlier| &earlier.entries)
        .filter(|it| it.unique && !it.gained && edit.gains(&it.entry).is_none());
    let gained = edit.entries.iter().filter(|change| change.gained && change.unique).chain(regained);
    check_unique(env, log, data, txns, context, provenance, &sharers, after, gained.map(|change| &change.entry))?;
    Ok(edit)
}

/// Fails if another document's key keeps this one from having any of these entries. Their locks must be free.
pub(super) fn check_unique<'a>(
    env: &mut Env,
    log: &Log,
    data: &mut Data,
    txns: &Transactions,
    context: Context<'_>,
    provenance: Provenance,
    sharers: &[DocumentKey],
    document: &Document,
    entries: impl Iterator<Item = &'a EntryKey>,
) -> Result<()> {
    let (collection, view, own) = (context.collection, log.view(context.store), txns.own_writes(context.attempt));
    let mut dead_entries = 0;
    for entry in entries {
        // A restore may bring duplicates from before `prepareUnique`, and `_id`s that only a collation makes equal.
        let index = collection.index(entry.index());
        let Some(index) = index.filter(|it| provenance != Provenance::Restored || it.spec.is_unique()) else {
            continue;
        };
        if dead_entries > DEAD_ENTRIES_MAX {
            let message = "this document's unique keys have lately belonged to too many others: try again later";
            return Err(fail(Code::ExceededMemoryLimit, message));
        }
        let may_be_twin =
            matches!(provenance, Provenance::Rekeyed | Provenance::PutBack) && index.spec.is_collated_id();
        // While a sharer holds the key, no ordinary write can have taken it.
        if !sharers.is_empty() && !index.spec.is_unique() {
            let sharer = other_holder(view, entry, own, context.snapshot, |place| {
                Ok(sharers.iter().any(|it| it.shares_id_with(place))
                    && owned_at(env, log, data, context, place)?.is_some_and(|it| {
                        !may_be_twin || collection.shard_key_of(&it) == collection.shard_key_of(document)
                    }))
            })?;
            dead_entries += sharer.dead_entries_passed;
            env.charge(1 + sharer.dead_entries_passed / KEYS_PER_ROW);
            if sharer.document.is_some() {
                continue;
            }
        }
        let holder = other_holder(view, entry, own, context.snapshot, |place| {
            // `insert` has found those with the same bytes, and without reading them all.
            if may_be_twin && place.encoded_id() == entry.document().encoded_id() {
                return Ok(false);
            } else if may_be_twin {
                // Its shard key can change while this entry stays as it is.
                txns.locks().check_free(LockKey::Document(place.clone()), context.attempt)?;
            }
            let other = match own.and_then(|own| own.edits.get(place)) {
                Some(edit) => edit.after.clone(),
                None => owned_at(env, log, data, context, place)?,
            };
            Ok(other
                .is_some_and(|it| !may_be_twin || collection.shard_key_of(&it) == collection.shard_key_of(document)))
        })?;
        dead_entries += holder.dead_entries_passed;
        env.charge(1 + holder.dead_entries_passed / KEYS_PER_ROW);
        if holder.document.is_some() {
            let namespace = &collection.definition.namespace;
            return Err(index.spec.duplicate_key_error(namespace, trusted(document), Some(entry.key())).into());
        } else if holder.released_at > context.snapshot {
            return Err(conflict());
        }
    }
    Ok(())
}

/// The committed document in this place, unless it is an orphan. One that has changed or arrived since the snapshot is a conflict.
fn owned_at(
    env: &mut Env,
    log: &Log,
    data: &mut Data,
    context: Context<'_>,
    place: &DocumentKey,
) -> Result<Option<Document>> {
    let Version { body, time, .. } = data.latest(log.view(context.store), place)?;
    env.charge(rows_in(body.as_ref().map_or(0, Document::len)));
    match body.filter(|body| context.collection.shows(body, Timestamp::MAX)) {
        Some(body) if time > context.snapshot || context.has_moved(&body) => Err(conflict()),
        body => Ok(body),
    }
}
