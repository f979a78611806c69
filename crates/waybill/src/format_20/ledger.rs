//! What one stopped member of format 20 knows of transactions. The types of its rows are repeated here, since today's may change.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::path::Path;

use anyhow::{Context, ensure};
use bson::RawDocument;
use serde::{Deserialize, Serialize};
use waybill_protocol::{GroupId, MemberId, SessionId, Timestamp, decode};
use waybill_rocks::SetAside;
use waybill_storage::{Batch, Mutation, Scan, Store, Table, VersionKind, apply_delta, split_version};

use super::evidence::Evidence;
use super::{documents, log};

const BLOCK_NUMBERS: u64 = 512;
/// The catalog's collections of groups and of keys.
const GROUPS: [u8; 4] = 1_u32.to_be_bytes();
const KEYS: [u8; 4] = 7_u32.to_be_bytes();
/// Earlier blocks, orphans, prepare records, live sessions, the ceiling and idle sessions; then those collections.
const PREFIXES: [(Table, &[u8]); 8] = [
    (Table::Records, b"l"),
    (Table::Records, b"o"),
    (Table::Records, b"p"),
    (Table::Records, b"s"),
    (Table::Records, b"t"),
    (Table::Records, b"x"),
    (Table::Documents, &GROUPS),
    (Table::Documents, &KEYS),
];

#[derive(Serialize, Deserialize)]
pub(super) struct Ledger {
    pub cluster: String,
    pub group: GroupId,
    pub member: MemberId,
    /// By session and first number, a bit for each number that has committed.
    pub committed: BTreeMap<SessionId, BTreeMap<u64, Vec<u8>>>,
    pub used_at: BTreeMap<SessionId, Timestamp>,
    /// At or above every time at which the group had been read, as far as this member had heard.
    pub ceiling: Timestamp,
    pub evidence: Evidence,
    /// The rest are only the catalog's.
    pub groups: BTreeSet<GroupId>,
    pub removed: BTreeSet<GroupId>,
    pub secret: Vec<u8>,
}

/// The numbers that committed, and those that were refused.
type Block = (Vec<u8>, Vec<u8>);
/// Its highest number, with its block and receipts; three fields of no use here; and when it was last used.
type SessionRow = (u64, Block, Vec<(u32, Receipt)>, (u32, bool, u64), Timestamp);
/// Its ID, its attempt, its groups, its time, and 0 unless it has been decided.
type PrepareRow = ((SessionId, u64), (u64, u64), Vec<GroupId>, Timestamp, u32);

#[derive(Deserialize)]
#[expect(dead_code, reason = "it is read only to get past it")]
enum Receipt {
    Done(bool, bool, Option<Vec<u8>>, Option<Vec<u8>>),
    Failed(i32, String, Option<Vec<u8>>),
    SearchTooLong,
    Departed(Vec<u8>, Box<Receipt>),
    /// Only a transaction has this result, and it leaves no receipts.
    Locked,
    Next,
}

impl Ledger {
    pub(super) fn read(directory: &Path) -> anyhow::Result<Self> {
        ensure!(directory.join("store/format.20").exists(), "it is not the data directory of a node of format 20");
        let claim = File::open(directory)?;
        claim.try_lock_shared().context("the node is running; stop it first")?;
        let mut names =
            std::fs::read_dir(directory)?.flatten().filter_map(|entry| entry.file_name().into_string().ok());
        let cluster =
            names.find_map(|name| Some(name.strip_prefix("cluster.")?.to_owned())).context("it names no cluster")?;
        let store = SetAside::of_store(&directory.join("store"))?;
        let log::Tail { group, member, entries } = log::read(&directory.join("log"), store.given_up.end)?;
        let (committed, used_at, ceiling, evidence, groups, removed, secret) = Default::default();
        let mut ledger =
            Self { cluster, group, member, committed, used_at, ceiling, evidence, groups, removed, secret };
        documents::walk(&store, &entries, |collection, time, body| {
            ledger.evidence.note_document(collection, time, body)
        })?;
        let mut document = Vec::new();
        // Backwards, so that each delta follows the version that it changes.
        for (key, value) in rows(&store, &entries)?.into_iter().rev() {
            if !key.starts_with(&GROUPS) && !key.starts_with(&KEYS) {
                ledger.note(&key, &value)?;
                continue;
            }
            document = match split_version(&key).context("a document's key is damaged")?.2 {
                VersionKind::Whole => value,
                VersionKind::Delta => apply_delta(&document, &value).context("a document is damaged")?,
                VersionKind::Deleted => continue,
                VersionKind::Merged => anyhow::bail!("a document's key is damaged"),
            };
            ledger.note_document(&key, RawDocument::from_bytes(&document)?)?;
        }
        Ok(ledger)
    }

    fn note_document(&mut self, key: &[u8], document: &RawDocument) -> anyhow::Result<()> {
        if key.starts_with(&KEYS) {
            self.secret = document.get_binary("secret")?.bytes.into();
        } else {
            let group = GroupId(document.get_i64("_id")?.try_into()?);
            self.groups.insert(group);
            self.removed.extend((document.get_str("standing")? == "removed").then_some(group));
        }
        Ok(())
    }

    fn note(&mut self, key: &[u8], value: &[u8]) -> anyhow::Result<()> {
        let session = || key[1..].first_chunk().map(|id| SessionId(*id)).context("a session's key is damaged");
        match key[0] {
            b'l' => {
                let block = u64::from_be_bytes(*key.last_chunk().context("a block's key is damaged")?);
                self.note_block(session()?, block, decode(value)?);
            }
            b's' | b'x' => {
                let (highest, block, _, _, used_at): SessionRow = decode(value)?;
                self.note_block(session()?, highest / BLOCK_NUMBERS, block);
                let latest = self.used_at.entry(session()?).or_default();
                *latest = used_at.max(*latest);
            }
            b'o' => {
                let collection = key.last_chunk().context("a collection's key is damaged")?;
                self.evidence.note_orphans(u32::from_be_bytes(*collection), value);
            }
            b'p' => ensure!(
                decode::<PrepareRow>(value)?.4 != 0,
                "a transaction is still prepared; run the old cluster until none is, and take the backup again"
            ),
            _ => self.ceiling = decode(value)?,
        }
        Ok(())
    }

    /// A session's rows may hold copies of one block from different times, and a bit is never cleared.
    fn note_block(&mut self, session: SessionId, block: u64, (committed, _): Block) {
        if !committed.is_empty() {
            let bits = self.committed.entry(session).or_default().entry(block * BLOCK_NUMBERS).or_default();
            bits.resize(bits.len().max(committed.len()), 0);
            bits.iter_mut().zip(committed).for_each(|(byte, more)| *byte |= more);
        }
    }
}

/// Those under `PREFIXES`, which no two tables share, as they are after the entries.
fn rows(store: &dyn Store, entries: &[Vec<u8>]) -> anyhow::Result<BTreeMap<Vec<u8>, Vec<u8>>> {
    let mut rows = BTreeMap::new();
    for (table, start) in PREFIXES {
        let mut end = start.to_vec();
        end[start.len() - 1] += 1;
        let mut scan = store.scan(Scan { table, start, end: &end, reverse: false, one_document: false });
        while scan.advance()? {
            rows.insert(scan.key().to_vec(), scan.value().to_vec());
        }
    }
    let is_wanted = |table, key: &[u8]| PREFIXES.iter().any(|(of, prefix)| *of == table && key.starts_with(prefix));
    for mutation in entries.iter().flat_map(|entry| Batch::mutations(entry)) {
        match mutation? {
            Mutation::Put { table, key, value } if is_wanted(table, key) => _ = rows.insert(key.into(), value.into()),
            Mutation::Delete { table, key } if is_wanted(table, key) => _ = rows.remove(key),
            Mutation::DeleteRange { table, start, end } => {
                rows.retain(|key, _| !((start..end).contains(&&key[..]) && is_wanted(table, key)));
            }
            _ => {}
        }
    }
    Ok(rows)
}
