//! The outcomes of the source's transactions and retryable writes, which the standby keeps as a restore does a backup's.
//!
//! Invariant: all whose writes the standby holds is at least *possible*, so it is never called aborted or run again. Only what it is known
//! to hold is *certain*. Both are in a *journal* record by the end of the batch that makes them so.
//!
//! Thousands of sessions commit in each batch, and each has documents of its own among the restored outcomes. So the journals are merged into
//! those only every few seconds, and by a promotion before it opens the standby. A backup of the standby reads them too.
//!
//! What is merged stays for good. A transaction that is only prepared may yet abort, so those have a journal of their own, which each round
//! replaces: by then each has aborted, or is listed again. Only a promotion merges that one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use bson::spec::BinarySubtype;
use bson::{Binary, RawArrayBuf, RawDocument, RawDocumentBuf, Timestamp, cstr, rawdoc};
use waybill_document::field;
use waybill_protocol::{BLOCK_NUMBERS, Bitmap, Fates, Pack, SessionId, TransactionId, decode, encode};

use super::events::Author;
use super::records::of_copy;
use super::target::{Standby, list_records};
use crate::backup::archive::{Block, Numbers, session_prefix, start_of};
use crate::backup::outcomes::list_only;
use crate::client::{ADMIN, Batch, Client, Courier, documents};

const MERGE_EVERY: Duration = Duration::from_secs(4);
/// A promotion has at most about twice this many to merge.
const UNMERGED_BLOCKS_MAX: usize = 20_000;
const UNMERGED_JOURNALS_MAX: usize = 64;
const MERGED_AT_ONCE: usize = 2000;

/// By session, and the block's first number.
#[derive(Clone, Default)]
pub(super) struct Blocks(BTreeMap<(SessionId, u64), Block>);

/// The journals that the standby has, and the work of merging them.
pub(super) struct Journals {
    copy: String,
    serial: i64,
    courier: Arc<Courier>,
    unmerged: Blocks,
    unmerged_ids: Vec<String>,
    /// It gives the `_id`s of its journals.
    merging: Option<JoinHandle<Result<Vec<String>>>>,
    /// These may be deleted.
    merged_ids: Vec<String>,
    last_began: Instant,
    /// As the standby has them.
    prepared: Blocks,
}

/// A block's start; its certain transactions and writes; and those that are only possible.
type Encoded = (SessionId, u64, [Vec<u8>; 4]);

impl Blocks {
    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    /// For an event that the standby is about to hold.
    pub(super) fn add_author(&mut self, Author { id, is_transaction }: Author) {
        let committed = Bitmap::from_iter([id.number]);
        let written = if is_transaction { Bitmap::default() } else { committed };
        self.add_fates(start_of_block(id), &Fates { committed, written, ..Fates::default() }, true);
    }

    /// From a reply to `followOutcomes`.
    pub(super) fn add_listed(&mut self, reply: &RawDocument) -> Result<()> {
        for (name, is_certain) in [("certain", true), ("packed", true), ("possible", false)] {
            for listed in documents(reply, name)? {
                let pack =
                    Pack::from_bytes(listed.get_binary("pack")?.bytes).context("a malformed pack of outcomes")?;
                let (session, first) = start_of(listed)?;
                for (place, fates) in pack.blocks().filter(|(_, fates)| !fates.committed.is_empty()) {
                    self.add_fates((session, first.saturating_add(place * BLOCK_NUMBERS)), &fates, is_certain);
                }
            }
        }
        Ok(())
    }

    /// From such a reply at a snapshot.
    pub(super) fn add_prepared(&mut self, reply: &RawDocument) -> Result<()> {
        for prepared in documents(reply, "prepared")? {
            for block in documents(prepared, "blocks")? {
                let (session, number) = start_of(block)?;
                let fates = Fates { committed: Bitmap::from_iter([number]), ..Fates::default() };
                self.add_fates(start_of_block(TransactionId { session, number }), &fates, false);
            }
        }
        Ok(())
    }

    fn add_fates(&mut self, start: (SessionId, u64), fates: &Fates, is_certain: bool) {
        let block = self.0.entry(start).or_default();
        block.possible.add(fates);
        if is_certain {
            block.certain.add(fates);
        }
    }

    pub(super) fn add_all(&mut self, others: &Self) {
        for (start, other) in &others.0 {
            let block = self.0.entry(*start).or_default();
            (block.certain, block.possible) =
                (union(block.certain, other.certain), union(block.possible, other.possible));
        }
    }

    /// The same numbers, with none of them certain.
    pub(super) fn in_doubt(&self) -> Self {
        Self(self.0.iter().map(|(start, block)| (*start, Block { certain: Numbers::default(), ..*block })).collect())
    }

    /// Takes so many out, if there are more.
    pub(super) fn take_excess(&mut self, count: usize) -> Option<Self> {
        let first_left = *self.0.keys().nth(count)?;
        let left = self.0.split_off(&first_left);
        Some(Self(std::mem::replace(&mut self.0, left)))
    }

    pub(super) fn to_prepared_record(&self, copy: &str) -> RawDocumentBuf {
        self.to_record(prepared_id(copy))
    }

    fn to_record(&self, id: String) -> RawDocumentBuf {
        rawdoc! {"_id": id, "blocks": Binary { subtype: BinarySubtype::Generic, bytes: self.encode() }}
    }

    fn encode(&self) -> Vec<u8> {
        let encode_block = |(&(session, first), &Block { certain, possible }): (&(SessionId, u64), &Block)| {
            let doubts = [possible.transactions & !certain.transactions, possible.writes & !certain.writes];
            (session, first, [certain.transactions, certain.writes, doubts[0], doubts[1]].map(Bitmap::to_vec))
        };
        encode(&self.0.iter().map(encode_block).collect::<Vec<Encoded>>())
    }

    fn decode(bytes: &[u8]) -> Result<Self> {
        let decode_block = |(session, first, bitmaps): Encoded| {
            let [transactions, writes, doubted_transactions, doubted_writes] =
                bitmaps.map(|it| Bitmap::from_bytes(&it));
            let certain = Numbers { transactions, writes };
            let possible = union(certain, Numbers { transactions: doubted_transactions, writes: doubted_writes });
            ((session, first), Block { certain, possible })
        };
        let blocks: Vec<Encoded> =
            decode(bytes).map_err(|error| anyhow!("a journal of outcomes is malformed: {error}"))?;
        Ok(Self(blocks.into_iter().map(decode_block).collect()))
    }

    /// As `mergeStandbyOutcomes` takes them. A block keeps its `_id`s, so the standby has two documents for it at most.
    fn documents<'a>(&'a self, copy: &'a str) -> impl Iterator<Item = RawDocumentBuf> + 'a {
        self.0.iter().flat_map(move |(&(session, first), block)| {
            let certain = Some((true, block.certain)).filter(|_| block.certain != Numbers::default());
            let possible = Some((false, block.possible)).filter(|_| block.possible != block.certain);
            certain.into_iter().chain(possible).map(move |(is_certain, numbers)| {
                let (prefix, tag, kind) = (session_prefix(session), session.tag(), if is_certain { "c" } else { "p" });
                rawdoc! {
                    "_id": format!("{prefix}.{tag:x}-{first:x}-{kind}-{copy}"),
                    "certain": is_certain,
                    "backup": backup_name(copy),
                    "copy": copy,
                    "blocks": [numbers.to_document((session, first))],
                }
            })
        })
    }
}

impl Journals {
    pub(super) fn load(standby: &mut Standby, copy: &str) -> Result<Self> {
        let (mut unmerged, mut unmerged_ids, mut prepared) = (Blocks::default(), Vec::new(), Blocks::default());
        for journal in list_records(&mut standby.client, &of_copy(copy, "journal"))? {
            let (id, blocks) = (journal.get_str("_id")?, Blocks::decode(journal.get_binary("blocks")?.bytes)?);
            if id == prepared_id(copy) {
                prepared = blocks;
            } else {
                unmerged.add_all(&blocks);
                unmerged_ids.push(id.to_owned());
            }
        }
        let courier = Courier::start(standby.deployment.clone(), 1).into();
        let (copy, serial) = (copy.to_owned(), standby.serial);
        Ok(Self {
            copy,
            serial,
            courier,
            unmerged,
            unmerged_ids,
            merging: None,
            merged_ids: Vec::new(),
            last_began: Instant::now(),
            prepared,
        })
    }

    /// Nothing if there are no blocks.
    pub(super) fn record(&self, step: i64, blocks: &Blocks) -> Option<RawDocumentBuf> {
        (blocks.len() > 0).then(|| blocks.to_record(self.id_of(step)))
    }

    /// The record that the next transaction must store, with all else that the round has listed, unless the standby has it so.
    pub(super) fn replace_prepared(&mut self, prepared: Blocks) -> Option<RawDocumentBuf> {
        let earlier = std::mem::replace(&mut self.prepared, prepared);
        (earlier.len() + self.prepared.len() > 0).then(|| self.prepared.to_prepared_record(&self.copy))
    }

    /// For a promotion, after which nothing will settle them.
    pub(super) fn give_up_prepared(&mut self) {
        self.unmerged.add_all(&std::mem::take(&mut self.prepared));
        self.unmerged_ids.push(prepared_id(&self.copy));
    }

    /// For a transaction that has stored that record, and deleted those that were `merged`.
    pub(super) fn note_committed(&mut self, step: i64, blocks: &Blocks) {
        self.merged_ids.clear();
        if blocks.len() > 0 {
            self.unmerged.add_all(blocks);
            self.unmerged_ids.push(self.id_of(step));
        }
    }

    /// Begins a merge in the background if one is due, and gives the journals that may now be deleted. It waits if the merging has fallen behind.
    pub(super) fn merged(&mut self) -> Result<&[String]> {
        let is_overdue = self.unmerged.len() >= UNMERGED_BLOCKS_MAX || self.unmerged_ids.len() >= UNMERGED_JOURNALS_MAX;
        let has_ended = self.merging.as_ref().is_none_or(JoinHandle::is_finished);
        if has_ended || is_overdue {
            self.await_merge()?;
        }
        if self.merging.is_none() && (is_overdue || self.last_began.elapsed() >= MERGE_EVERY) {
            self.begin_merge();
        }
        Ok(&self.merged_ids)
    }

    pub(super) fn merge_all(&mut self) -> Result<()> {
        self.await_merge()?;
        self.begin_merge();
        self.await_merge()
    }

    fn begin_merge(&mut self) {
        let (blocks, ids) = (std::mem::take(&mut self.unmerged), std::mem::take(&mut self.unmerged_ids));
        let (courier, copy, serial) = (self.courier.clone(), self.copy.clone(), self.serial);
        self.last_began = Instant::now();
        self.merging = Some(thread::spawn(move || {
            for some in Vec::from_iter(blocks.documents(&copy)).chunks(MERGED_AT_ONCE) {
                courier.run(rawdoc! {"mergeStandbyOutcomes": RawArrayBuf::from_iter(some), "follower": serial})?;
            }
            Ok(ids)
        }));
    }

    fn await_merge(&mut self) -> Result<()> {
        let Some(merging) = self.merging.take() else { return Ok(()) };
        let ids = merging.join().unwrap_or_else(|_| Err(anyhow!("its thread panicked")));
        self.merged_ids.extend(ids.context("cannot store the source's outcomes")?);
        Ok(())
    }

    fn id_of(&self, step: i64) -> String {
        format!("{}{step:016x}", of_copy(&self.copy, "journal"))
    }
}

fn prepared_id(copy: &str) -> String {
    format!("{}prepared", of_copy(copy, "journal"))
}

/// Passes on, as a listing would, the outcomes that a standby had only in its journals at that time. Any other cluster has none.
pub(in crate::backup) fn list_journaled(
    client: &mut Client,
    time: Timestamp,
    mut visit: impl FnMut(&RawDocument) -> Result<()>,
) -> Result<()> {
    let mut blocks = Blocks::default();
    let is_listed = list_only(client, ("journals", Some(time)), None, |journals| {
        journals.iter().try_for_each(|it| Blocks::decode(it.get_binary("blocks")?.bytes).map(|it| blocks.add_all(&it)))
    })?;
    if !is_listed && let Some(status) = client.run_if_known(ADMIN, &rawdoc! {"standbyStatus": 1}).ok().flatten() {
        let is_standby = matches!(status.get_str("mode")?, "standby" | "promoting");
        ensure!(!is_standby, "a standby can be backed up only once its routers have been upgraded from 0.5.0");
    }
    // Their `_id`s must not be those of the merged ones, which they would replace.
    blocks.documents(&format!("{:x}{:08x}", time.time, time.increment)).try_for_each(|it| visit(&it))
}

/// As errors give it, and as `markErasedOutcomes` takes it.
pub(super) fn backup_name(copy: &str) -> String {
    format!("a standby's copy {copy}")
}

/// Stores documents that a listing of outcomes gave. If they `await_copy`, none is certain until that has been installed.
pub(super) fn store_listed(standby: &mut Standby, copy: &str, listed: &[&RawDocument], await_copy: bool) -> Result<()> {
    // A mark that the source has taken back stays, and only leaves some outcomes unknown.
    let present = listed.iter().filter(|outcome| field(outcome, "gone").is_none());
    // A command stores its documents in no order, so it must have only the latest of each.
    let latest = present.map(|it| Ok((it.get_str("_id")?, restate(it, copy, await_copy)?)));
    let mut restated = latest.collect::<Result<BTreeMap<_, _>>>()?.into_values().peekable();
    while let Some(batch) = Batch::take_from(&mut restated) {
        standby.client.change(ADMIN, &rawdoc! {"restoreOutcomes": RawArrayBuf::from_iter(&batch.documents)})?;
    }
    Ok(())
}

/// A session's outcomes belong to one copy. What is needed to read them is kept as it is.
fn restate(outcome: &RawDocument, copy: &str, awaits_copy: bool) -> Result<RawDocumentBuf> {
    if field(outcome, "blocks").is_none() {
        return Ok(outcome.to_owned());
    }
    let is_certain = outcome.get_bool("certain")?;
    let mut restated = rawdoc! {
        "_id": format!("{}-{copy}", outcome.get_str("_id")?),
        "certain": is_certain && !awaits_copy,
        "backup": backup_name(copy),
        "copy": copy,
    };
    if is_certain && awaits_copy {
        restated.append(cstr!("awaitsCopy"), true);
    }
    for (name, value) in outcome.iter().flatten() {
        if !matches!(name.as_str(), "_id" | "certain" | "backup" | "copy" | "awaitsCopy" | "spared") {
            restated.append(name, value);
        }
    }
    Ok(restated)
}

fn start_of_block(id: TransactionId) -> (SessionId, u64) {
    (id.session, id.number - id.number % BLOCK_NUMBERS)
}

fn union(one: Numbers, other: Numbers) -> Numbers {
    Numbers { transactions: one.transactions | other.transactions, writes: one.writes | other.writes }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_journal_keeps_what_is_certain_apart_from_what_is_possible() {
        let author = |number, is_transaction| Author {
            id: TransactionId { session: SessionId([7; 16]), number },
            is_transaction,
        };
        let (mut held, mut later) = (Blocks::default(), Blocks::default());
        [author(3, true), author(4, false), author(600, true)].into_iter().for_each(|it| held.add_author(it));
        later.add_author(author(601, true));
        held.add_all(&later.in_doubt());

        let read_back = Blocks::decode(&held.encode()).unwrap();
        let numbers = |it: Numbers| [it.transactions, it.writes].map(|bits| Vec::from_iter(bits.places()));
        let blocks =
            Vec::from_iter(read_back.0.iter().map(|(start, it)| (start.1, numbers(it.certain), numbers(it.possible))));
        assert_eq!(
            blocks,
            [(0, [vec![3], vec![4]], [vec![3], vec![4]]), (512, [vec![88], vec![]], [vec![88, 89], vec![]])]
        );
        assert_eq!(read_back.documents("copy").count(), 3);
    }
}
