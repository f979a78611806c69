//! Running a `Change::Replicate`, by which a standby follows its source.
//!
//! Invariant: the document becomes byte for byte what it became there, or the statement fails. No validator, cap or unique index is asked.

use bson::RawDocumentBuf;
use waybill_document::{Code, Version, trusted};
use waybill_protocol::{Document, Failure, Query, Replicated, Target, Write};

use super::insert::insert;
use super::rules::{Provenance, Validated, checked_edit};
use super::statement::{Located, locate, ready_search};
use crate::base::halt::{Halt, Result, fail};
use crate::data::Data;
use crate::data::edit::{Edit, key_of};
use crate::env::Env;
use crate::log::Log;
use crate::txn::Transactions;
use crate::txn::context::{Context, Executed, done};

/// When one statement must wait for the disk, the documents of this many more are fetched with its own.
const FETCHED_AHEAD: usize = 64;

pub(super) fn execute(
    env: &mut Env,
    log: &mut Log,
    data: &mut Data,
    txns: &mut Transactions,
    context: Context<'_>,
    replicated: &Replicated,
) -> Result<Executed> {
    let context = Context { validator: None, draft: None, ..context };
    let diverged = |what: &str| {
        let namespace = &context.collection.definition.namespace;
        fail(Code::StandbyDiverged, format!("a change to {namespace} does not fit the standby: {what}"))
    };
    let exactly = |env: &Env, body: Document| Validated::new(env, context, Provenance::Replicated, None, body);
    let only = match replicated {
        Replicated::Insert(document) => {
            let (first, new) = (key_of(context.collection, document)?, exactly(env, document.clone())?);
            let edit = insert(env, log, data, txns, context, &first, new).map_err(|halt| match halt {
                Halt::Fail(Failure::Error(error)) if error.code == Code::DuplicateKey => {
                    diverged("it has the document already")
                }
                halt => halt,
            })?;
            let unchanged = Some(first).filter(|first| *first != edit.key);
            return Ok(Executed { result: done(true, true, None), edit: Some(edit), unchanged });
        }
        Replicated::Replace { only, .. } | Replicated::Update { only, .. } | Replicated::Delete { only } => only,
    };
    let query = Query { filter: RawDocumentBuf::new().into_bytes().into(), sort: None, hint: None };
    let target = Target { query, only: Some(only.clone()) };
    let search = ready_search(env, log, data, txns, context, &target)?;
    let Located::Found(key, _) = locate(env, log, data, txns, context, &target, &search)? else {
        return Err(diverged("it lacks the document"));
    };
    let before = txns.claim(env, log, data, context, &key)?;
    let after = match replicated {
        Replicated::Insert(_) | Replicated::Delete { .. } => None,
        Replicated::Replace { document, .. } => Some(document.clone()),
        Replicated::Update { description, .. } => {
            // A search hides a capped document's position, which must stay.
            let own = txns.own_writes(context.attempt).and_then(|own| own.edits.get(&key));
            let old = own.map_or(&before.body, |edit| &edit.after).as_ref();
            let mut version = Version::of(trusted(old.ok_or_else(|| diverged("it lacks the document"))?));
            version.update(trusted(description))?;
            let new = version.document.into_bytes();
            if version.is_in_doubt || !waybill_document::is_well_formed(&new) {
                return Err(diverged("the document differs"));
            }
            Some(new.into())
        }
    };
    let (after, is_replacement) =
        (after.map(|body| exactly(env, body)).transpose()?, matches!(replicated, Replicated::Replace { .. }));
    let edit = checked_edit(env, log, data, txns, context, key, before, after)?;
    let edit = Edit { is_replacement: is_replacement && data.changes().is_recording(), ..edit };
    Ok(Executed { result: done(true, true, None), edit: Some(edit), unchanged: None })
}

/// For a request that has missed the cache at statement `place`. A batch has thousands of unrelated documents, which would otherwise be
/// read from the disk one at a time. The store notes each further miss, and they are all fetched together.
#[cold]
pub(super) fn look_ahead(log: &Log, data: &Data, context: Context<'_>, write: &Write, place: usize) {
    for statement in write.statements.iter().skip(place + 1).take(FETCHED_AHEAD) {
        let waybill_protocol::Change::Replicate(replicated) = &statement.change else { return };
        let (Replicated::Insert(named)
        | Replicated::Replace { only: named, .. }
        | Replicated::Update { only: named, .. }
        | Replicated::Delete { only: named }) = replicated;
        if let Ok(key) = key_of(context.collection, named) {
            _ = data.latest(log.view(context.store), &key);
        }
    }
}
