//! Inserts, updates and deletes, each of which is carried out exactly once.

use std::iter::Peekable;

use anyhow::{Context, Result, bail};
use bson::{RawArray, RawDocument, RawDocumentBuf, Timestamp, cstr, rawdoc};

use super::{Client, Patience, Refusal, code_of, may_pass};

const BATCH_BYTES: usize = 1 << 20;
const BATCH_DOCUMENTS: usize = 2000;

/// Documents to insert together.
#[derive(Default)]
pub(crate) struct Batch {
    pub(crate) documents: Vec<RawDocumentBuf>,
    bytes: usize,
}

#[derive(Clone, Copy)]
pub(crate) struct InsertMode {
    pub(crate) ordered: bool,
    pub(crate) validated: bool,
    /// Only for Waybill: documents with different shard keys may share an `_id`, and scopes may go deeper.
    pub(crate) restores: bool,
}

impl Client {
    /// Inserts each document exactly once, whatever fails meanwhile, and returns the places of those that were refused.
    pub(crate) fn insert(
        &mut self,
        names: (&str, &str),
        batch: &Batch,
        mode: InsertMode,
    ) -> Result<Vec<(usize, Refusal)>> {
        self.insert_sharing(names, batch, mode, None, None)
    }

    /// As a restore's `insert`, but the group refuses a prepared key or a collated `_id` that is taken, unless a holder has one of
    /// the `_id`s in `sharers`. With `unchanged_since`, so is an `_id` that has been inserted or deleted since then.
    pub(crate) fn insert_beside(
        &mut self,
        names: (&str, &str),
        batch: &Batch,
        mode: InsertMode,
        sharers: &RawArray,
        unchanged_since: Option<Timestamp>,
    ) -> Result<Vec<(usize, Refusal)>> {
        self.insert_sharing(names, batch, InsertMode { restores: true, ..mode }, Some(sharers), unchanged_since)
    }

    fn insert_sharing(
        &mut self,
        (database, collection): (&str, &str),
        batch: &Batch,
        InsertMode { ordered, validated, restores }: InsertMode,
        sharers: Option<&RawArray>,
        unchanged_since: Option<Timestamp>,
    ) -> Result<Vec<(usize, Refusal)>> {
        let mut command = rawdoc! {
            "insert": collection,
            "ordered": ordered,
            "bypassDocumentValidation": !validated,
        };
        if restores {
            command.append(cstr!("allowTwins"), true);
        }
        if let Some(sharers) = sharers {
            command.append(cstr!("sharesKeysWith"), sharers);
        }
        if let Some(time) = unchanged_since {
            command.append(cstr!("unchangedSince"), time);
        }
        // Only if need be, since older versions of MongoDB refuse it.
        if batch.documents.iter().any(|document| has_empty_timestamp(document)) {
            command.append(cstr!("bypassEmptyTsReplacement"), true);
        }
        if self.uses_transactions && !ordered {
            return self.commit_each(database, (&command, cstr!("documents")), &batch.documents);
        }
        self.write(database, command, &batch.documents)
    }

    /// Deletes one match of each filter, exactly once.
    pub(crate) fn delete_each(
        &mut self,
        (database, collection): (&str, &str),
        filters: Vec<RawDocumentBuf>,
    ) -> Result<()> {
        if filters.is_empty() {
            return Ok(());
        }
        let deletes = Vec::from_iter(filters.into_iter().map(|filter| rawdoc! {"q": filter, "limit": 1}));
        let command = rawdoc! {"delete": collection, "ordered": false};
        let mut refusals = self.write_each(database, (command, cstr!("deletes")), &deletes)?;
        refusals.pop().map_or(Ok(()), |(_, refusal)| Err(refusal.into()))
    }

    /// Carries out each `{q, u}` of the batch exactly once, with no validation.
    pub(crate) fn replace_each(
        &mut self,
        (database, collection): (&str, &str),
        batch: &Batch,
    ) -> Result<Vec<(usize, Refusal)>> {
        let command = rawdoc! {"update": collection, "ordered": false, "bypassDocumentValidation": true};
        self.write_each(database, (command, cstr!("updates")), &batch.documents)
    }

    /// `command` lacks the statements, which go in its field `name`.
    fn write_each(
        &mut self,
        database: &str,
        (mut command, name): (RawDocumentBuf, &bson::raw::CStr),
        statements: &[RawDocumentBuf],
    ) -> Result<Vec<(usize, Refusal)>> {
        if self.uses_transactions {
            return self.commit_each(database, (&command, name), statements);
        }
        command.append(name, bson::RawArrayBuf::from_iter(statements));
        self.write(database, command, &[])
    }

    /// Carries out one statement of the command `update`, exactly once.
    pub(crate) fn update(&mut self, (database, collection): (&str, &str), statement: RawDocumentBuf) -> Result<()> {
        let command = rawdoc! {"update": collection, "updates": [statement]};
        self.write(database, command, &[])?.pop().map_or(Ok(()), |(_, refusal)| Err(refusal.into()))
    }

    fn write(
        &mut self,
        database: &str,
        mut command: RawDocumentBuf,
        documents: &[RawDocumentBuf],
    ) -> Result<Vec<(usize, Refusal)>> {
        self.writes += 1;
        command.append(cstr!("writeConcern"), rawdoc! {"w": "majority"});
        let is_retryable = self.has_retryable_writes()?;
        if is_retryable {
            command.append(cstr!("txnNumber"), self.writes);
        }
        let mut patience = Patience::default();
        loop {
            let refusals =
                self.run_with_permit(database, &command, documents).and_then(|reply| Refusal::of_documents(&reply));
            let failure = match &refusals {
                Ok(refusals) => refusals.iter().map(|(_, it)| Some(it.code)).find(|&code| may_pass(code)),
                Err(error) => Some(code_of(error)),
            };
            match failure {
                Some(_) if !is_retryable => {
                    bail!("a write was cut short, and a server that stands alone cannot tell a repeat of it")
                }
                Some(code) if patience.waits_out(code) => self.renew_permit()?,
                _ => return refusals,
            }
        }
    }
}

/// Inserts the documents at these places, and gives the places of those that were refused.
pub(crate) fn insert_some(
    documents: &[RawDocumentBuf],
    places: &[usize],
    insert: impl FnOnce(&Batch) -> Result<Vec<(usize, Refusal)>>,
) -> Result<Vec<(usize, Refusal)>> {
    let mut some = Batch::default();
    places.iter().for_each(|&place| some.push(documents[place].clone()));
    insert(&some)?
        .into_iter()
        .map(|(at, refusal)| Ok((*places.get(at).context("a malformed reply")?, refusal)))
        .collect()
}

impl Batch {
    pub(crate) fn has_room_for(&self, document: &RawDocument) -> bool {
        self.documents.is_empty()
            || self.documents.len() < BATCH_DOCUMENTS && self.bytes + document.as_bytes().len() <= BATCH_BYTES
    }

    /// The next batch of these, unless none are left.
    pub(crate) fn take_from(documents: &mut Peekable<impl Iterator<Item = RawDocumentBuf>>) -> Option<Self> {
        let mut batch = Self::default();
        while let Some(document) = documents.next_if(|document| batch.has_room_for(document)) {
            batch.push(document);
        }
        (!batch.documents.is_empty()).then_some(batch)
    }

    pub(crate) fn push(&mut self, document: RawDocumentBuf) {
        self.bytes += document.as_bytes().len();
        self.documents.push(document);
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.bytes as u64
    }
}

/// A server puts the time in its place, unless told not to.
fn has_empty_timestamp(document: &RawDocument) -> bool {
    document.iter().flatten().any(|(_, value)| value.as_timestamp() == Some(bson::Timestamp { time: 0, increment: 0 }))
}
