//! Making the target's documents under some `_id`s the same as the source's, byte for byte.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::mpsc::{Sender, channel};

use anyhow::{Context, Result};
use bson::{RawArrayBuf, RawBsonRef, RawDocument, RawDocumentBuf, Timestamp, cstr, rawdoc};
use parking_lot::Mutex;
use waybill_client::Deployment;
use waybill_document::{IndexSpec, field};

use super::schema::is_lasting_refusal;
use super::state::Exact;
use super::survey::SCRATCH;
use crate::client::{Batch, Client, InsertMode, code_of};
use crate::definition::Definition;

/// Of one side's documents. More are taken in halves.
const BYTES_MAX: usize = 32 << 20;
/// Of a transaction's index entries. Transactions that together overfill MongoDB's cache get no error, but all stall.
const INDEXED_BYTES_MAX: usize = 512 << 10;
/// About what that cache spends on an entry, besides its key.
const ENTRY_BYTES: usize = 128;

/// A larger document might not fit in a command beside its filter.
const REPLACED_BYTES_MAX: usize = 15 << 20;

/// Threads that keep their connections from one batch to the next.
pub(super) struct Mirrors(Sender<(Job, Sender<Result<Unsettled>>)>);

pub(super) struct Job {
    pub(super) collection: Definition,
    /// Each is an `{_id}`.
    pub(super) ids: Vec<RawDocumentBuf>,
    /// The source is read no earlier than this.
    pub(super) after: Timestamp,
    pub(super) signed_time: Option<RawDocumentBuf>,
}

/// Each `{_id}` that still differs, and why.
type Unsettled = Vec<(RawDocumentBuf, String)>;

struct Replacement<'a> {
    /// It matches `old` alone.
    filter: RawDocumentBuf,
    old: &'a RawDocumentBuf,
    new: &'a RawDocumentBuf,
}

struct Mirror {
    source: Client,
    target: Client,
    allows_twins: bool,
    uses_transactions: bool,
}

impl Mirrors {
    /// If there are `sessions`, each thread writes in the transactions of one.
    pub(super) fn start(sides: [&Deployment; 2], threads: u16, sessions: &[Exact], allows_twins: bool) -> Self {
        let (sender, jobs) = channel::<(Job, Sender<_>)>();
        let jobs = Arc::new(Mutex::new(jobs));
        for number in 0..usize::from(threads) {
            let session = sessions.get(number).cloned();
            let (jobs, sides) = (jobs.clone(), sides.map(Deployment::clone));
            std::thread::spawn(move || -> Result<()> {
                let (source, mut target) = (Client::new(&sides[0], number)?, Client::new(&sides[1], number)?);
                // So the next run makes void whatever this thread leaves on its way.
                target.join_changes(SCRATCH)?;
                let uses_transactions = session.is_some();
                session.into_iter().for_each(|Exact(session)| target.write_in_transactions(session));
                let mut mirror = Mirror { source, target, allows_twins, uses_transactions };
                loop {
                    let (job, outcome) = jobs.lock().recv()?;
                    *mirror.source.signed_time() = job.signed_time;
                    _ = outcome.send(mirror.copy(&job.collection, &job.ids, job.after));
                }
            });
        }
        Self(sender)
    }

    /// It waits for all even if one fails, since what is left running would race with the next attempt.
    pub(super) fn run(&self, jobs: impl Iterator<Item = Job>) -> Result<Vec<(String, Unsettled)>> {
        let send = |job: Job| {
            let (namespace, (sender, outcome)) = (job.collection.namespace(), channel());
            _ = self.0.send((job, sender));
            (namespace, outcome)
        };
        let sent: Vec<_> = jobs.map(send).collect();
        let ended: Vec<_> = sent.into_iter().map(|(namespace, outcome)| (namespace, outcome.recv())).collect();
        let outcomes = ended.into_iter().map(|(namespace, outcome)| {
            let unsettled = outcome.context("no thread could be started")?;
            unsettled.with_context(|| format!("cannot copy {namespace}")).map(|it| (namespace, it))
        });
        outcomes.collect()
    }
}

impl Mirror {
    fn copy(&mut self, collection: &Definition, ids: &[RawDocumentBuf], after: Timestamp) -> Result<Unsettled> {
        let sides =
            (fetch(&mut self.source, collection, ids, Some(after))?, fetch(&mut self.target, collection, ids, None)?);
        let (Some(wanted), Some(mut held)) = sides else { return self.copy_in_halves(collection, ids, after) };
        let names = (collection.database.as_str(), collection.name.as_str());
        let indexes = collection.secondary_indexes().filter(|_| self.uses_transactions);
        let indexes = &Vec::from_iter(indexes.map(|it| IndexSpec::parse(&IndexSpec::without_unknown_options(it)).ok()));
        let replacements = replacements(collection, &lacking(&held, &wanted), &lacking(&wanted, &held))?;
        if !replacements.is_empty() {
            for some in parts(&replacements, |it| weigh(it.old, indexes) + weigh(it.new, indexes)) {
                self.replace(names, some)?;
            }
            let Some(replaced) = fetch(&mut self.target, collection, ids, None)? else {
                return self.copy_in_halves(collection, ids, after);
            };
            held = replaced;
        }

        // A replacement cannot give a document another shard key, nor two documents each other's unique keys.
        let (stale, missing) = (lacking(&held, &wanted), lacking(&wanted, &held));
        if stale.is_empty() && missing.is_empty() {
            return Ok(Vec::new());
        }
        for some in parts(&stale, |it| weigh(it, indexes)) {
            self.target.delete_each(names, some.iter().map(|it| exactly(collection, it)).collect::<Result<_>>()?)?;
        }
        let mut unsettled = Vec::new();
        for some in parts(&missing, |it| weigh(it, indexes)) {
            unsettled.extend(self.insert(names, some)?);
        }

        let held = fetch(&mut self.target, collection, ids, None)?.unwrap_or_default();
        for id in lacking(&held, &wanted).into_iter().chain(lacking(&wanted, &held)).map(|it| id_of(it)) {
            if unsettled.iter().all(|(known, _)| *known != id) {
                unsettled.push((id, "it does not read back as it was written".into()));
            }
        }
        Ok(unsettled)
    }

    fn copy_in_halves(
        &mut self,
        collection: &Definition,
        ids: &[RawDocumentBuf],
        after: Timestamp,
    ) -> Result<Unsettled> {
        let (first, second) = ids.split_at(ids.len() / 2);
        Ok([self.copy(collection, first, after)?, self.copy(collection, second, after)?].concat())
    }

    /// Whatever the target refuses or alters still differs afterwards, and is then deleted and inserted.
    fn replace(&mut self, names: (&str, &str), replacements: &[Replacement<'_>]) -> Result<()> {
        let mut statements =
            replacements.iter().map(|it| rawdoc! {"q": it.filter.clone(), "u": it.new.clone()}).peekable();
        while let Some(batch) = Batch::take_from(&mut statements) {
            match self.target.replace_each(names, &batch) {
                Err(error) if code_of(&error).is_none() || !is_lasting_refusal(&error) => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }

    fn insert(&mut self, names: (&str, &str), documents: &[&RawDocumentBuf]) -> Result<Unsettled> {
        let (mut refused, mut documents) = (Vec::new(), documents.iter().copied().cloned().peekable());
        while let Some(batch) = Batch::take_from(&mut documents) {
            let mode = InsertMode { ordered: false, validated: false, restores: self.allows_twins };
            let refusals = self.target.insert(names, &batch, mode)?;
            refused.extend(refusals.into_iter().map(|(place, why)| (id_of(&batch.documents[place]), why.to_string())));
        }
        Ok(refused)
    }
}

/// Pairs each `stale` document with the `missing` one that has its `_id` and shard key.
fn replacements<'a>(
    collection: &Definition,
    stale: &[&'a RawDocumentBuf],
    missing: &[&'a RawDocumentBuf],
) -> Result<Vec<Replacement<'a>>> {
    if collection.is_time_series() {
        return Ok(Vec::new());
    }
    let by_filter = stale.iter().map(|&old| Ok((exactly(collection, old)?.into_bytes(), old)));
    let (mut stale, mut pairs) = (by_filter.collect::<Result<BTreeMap<_, _>>>()?, Vec::new());
    for &new in missing {
        let filter = exactly(collection, new)?;
        let fits = filter.as_bytes().len() + new.as_bytes().len() <= REPLACED_BYTES_MAX;
        pairs.extend(stale.remove(filter.as_bytes()).filter(|_| fits).map(|old| Replacement { filter, old, new }));
    }
    Ok(pairs)
}

/// Each is one write, or weighs no more than `INDEXED_BYTES_MAX`.
fn parts<T>(writes: &[T], weigh: impl Fn(&T) -> usize) -> impl Iterator<Item = &[T]> {
    let mut bytes = writes.first().map_or(0, &weigh);
    writes.chunk_by(move |_, next| {
        let more = weigh(next);
        let has_room = bytes + more <= INDEXED_BYTES_MAX;
        bytes = if has_room { bytes + more } else { more };
        has_room
    })
}

/// An index is absent if it is of a kind that only MongoDB has.
fn weigh(document: &RawDocument, indexes: &[Option<IndexSpec>]) -> usize {
    indexes.iter().map(|it| indexed_bytes(it.as_ref(), document)).sum()
}

/// If its keys cannot be listed, any few bytes may make one.
fn indexed_bytes(index: Option<&IndexSpec>, document: &RawDocument) -> usize {
    match index.and_then(|index| index.keys(document).ok()) {
        Some(keys) => keys.bytes + keys.keys.len() * ENTRY_BYTES,
        None => document.as_bytes().len() / 8 * ENTRY_BYTES,
    }
}

/// `None` if there are several `ids`, and their documents are too large to hold.
fn fetch(
    client: &mut Client,
    collection: &Definition,
    ids: &[RawDocumentBuf],
    after: Option<Timestamp>,
) -> Result<Option<Vec<RawDocumentBuf>>> {
    let values: RawArrayBuf = ids.iter().filter_map(|id| field(id, "_id")).collect();
    if ids.len() > 1 && values.as_bytes().len() > BYTES_MAX / 8 {
        return Ok(None);
    }
    let mut command =
        rawdoc! {"find": collection.name.as_str(), "filter": {"_id": {"$in": values}}, "batchSize": i32::MAX};
    after.into_iter().for_each(|time| command.append(cstr!("readConcern"), read_concern(time)));
    let (mut cursor, mut found, mut bytes) = (client.open(&collection.database, &command)?, Vec::new(), 0);
    while let Some(batch) = cursor.next(client, &rawdoc! {})? {
        bytes += batch.iter().map(|document| document.as_bytes().len()).sum::<usize>();
        found.extend(batch.into_iter().map(ToOwned::to_owned));
        if bytes > BYTES_MAX && ids.len() > 1 {
            cursor.close(client);
            return Ok(None);
        }
    }
    Ok(Some(found))
}

/// What could roll back would have no event to undo it.
pub(super) fn read_concern(after: Timestamp) -> RawDocumentBuf {
    rawdoc! {"level": "majority", "afterClusterTime": after}
}

/// Those of `documents` that `others` lacks.
fn lacking<'a>(documents: &'a [RawDocumentBuf], others: &[RawDocumentBuf]) -> Vec<&'a RawDocumentBuf> {
    let others: BTreeSet<_> = others.iter().map(|it| it.as_bytes()).collect();
    documents.iter().filter(|it| !others.contains(it.as_bytes())).collect()
}

fn id_of(document: &RawDocument) -> RawDocumentBuf {
    field(document, "_id").map(|id| (cstr!("_id"), id)).into_iter().collect()
}

/// A filter that matches none of the document's twins.
fn exactly(collection: &Definition, document: &RawDocument) -> Result<RawDocumentBuf> {
    let key = collection.shard_key.iter().flat_map(|key| key.paths());
    let mut filter = RawDocumentBuf::new();
    for path in key.filter(|path| *path != "_id").chain(["_id"]) {
        let value = path.split('.').try_fold(RawBsonRef::Document(document), |it, name| field(it.as_document()?, name));
        let equal = RawDocumentBuf::from_iter([(cstr!("$eq"), value.unwrap_or(RawBsonRef::Null))]);
        filter.append(<&bson::raw::CStr>::try_from(path)?, equal);
    }
    Ok(filter)
}

#[test]
fn a_part_is_bounded_by_the_keys_that_its_documents_make() {
    let article = rawdoc! {"tags": RawArrayBuf::from_iter(0..100), "summary": "x".repeat(2000)};
    let sizes = |key: RawDocumentBuf| {
        let index = IndexSpec::parse(&rawdoc! {"key": key, "name": "index"}).unwrap();
        let indexes = [Some(index)];
        Vec::from_iter(parts(&[&article; 5], |it| weigh(it, &indexes)).map(<[_]>::len))
    };
    assert_eq!(sizes(rawdoc! {"tags": 1}), [5]);
    assert_eq!(sizes(rawdoc! {"tags": 1, "summary": 1}), [2, 2, 1]);
}
