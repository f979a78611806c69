//! An archive's objects: their names, what they hold, and how they are compressed and encrypted.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write as _;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use bson::{Timestamp, Uuid};
use data_encoding::HEXLOWER;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::chunks::Chunk;
use super::cipher::Cipher;
use super::events::Copied;
use super::sharing::{Plan, Slot};
use super::store::Store;
use crate::backup::manifest::Balancer;

const HEADER: &str = "archive.json";
/// The header again, with a checksum, since no base could be read without one. Release 0.5.0 stored none.
const SPARE_HEADER: &str = "archive.json.zst";
const FORMAT: u32 = 1;
const SEGMENTS: &str = "segments";
const BASES: &str = "bases";
const BEGUN: &str = "begun";
const PARTS: &str = "parts";
const DATA: &str = "data";
const PLANS: &str = "plans";
const CLAIMS: &str = "claims";
const SHARES: &str = "shares";
const CLOSED: &str = "closed";

pub(in crate::backup) struct Archive {
    store: Store,
    header: Header,
    cipher: Option<Cipher>,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Header {
    format: u32,
    id: String,
    cluster: String,
    /// No bytes, encrypted. It tells a wrong key from damage.
    key_check: Option<String>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Segment {
    pub(super) number: u64,
    /// The number from which no change is missing. That segment has no events.
    pub(super) unbroken_from: u64,
    /// The name that resume tokens gave the history of changes, unless that was the cluster's own. A vouching changes it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) history: Option<String>,
    /// Differs for each run of the archiver.
    pub(super) writer: String,
    pub(super) time: Timestamp,
    /// The date on either side of picking `time`, which may be far ahead of it. Both the archiver's clock and a router's are between.
    pub(super) before_unix_ms: i64,
    pub(super) after_unix_ms: i64,
    /// All that are later than the previous segment's time, through `time`.
    pub(super) events: Vec<Chunk>,
    /// The feeds that have nothing later than `time`. Without it the events came from a change stream, and each bucket's are in order.
    /// An earlier release counts on that, and refuses a segment that has it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) ended_feeds: Option<Vec<String>>,
    /// What `listSnapshot` gave.
    pub(super) catalog: Vec<Chunk>,
    /// How the listing of possible outcomes differs from the previous one. With `ledgers`, only those that the catalog keeps as documents.
    pub(super) possible: Vec<Chunk>,
    /// Likewise, if it has no `ledgers`, and those that were certain were listed before `time` was picked. They always are for a base.
    pub(super) certain: Option<Vec<Chunk>>,
    /// Absent until the upgrade to format 32 is finalised. An earlier release refuses a segment that has it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) ledgers: Option<Ledgers>,
    /// Its listings are whole, and not differences. Some of their chunks may have lower numbers.
    pub(super) lists_afresh: bool,
    pub(super) balancer: Balancer,
}

/// The blocks of the groups' ledgers that have changed since the previous segment's bookmarks. A block only ever gains numbers.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Ledgers {
    pub(super) bookmarks: Bookmarks,
    /// These had committed before the segment's time was picked.
    pub(super) certain: Vec<Chunk>,
    /// So had these, which a whole listing found in the groups' packs. The next base copies these chunks, and lists only newer packs.
    pub(super) packed: Vec<Chunk>,
    /// Where that base's listing begins.
    pub(super) relistings: Bookmarks,
    pub(super) possible: Vec<Chunk>,
    /// Documents that hold for this segment alone: the transactions that were prepared, and how sessions were named.
    pub(super) passing: Vec<Chunk>,
    pub(super) harm: Harm,
    /// Since outcomes were last listed afresh, some have been listed while a loss was unrepaired.
    pub(super) is_understated: bool,
}

/// Where each group's listing goes on, in hexadecimal.
pub(super) type Bookmarks = BTreeMap<String, String>;

/// The cluster's losses. While one is unrepaired, no transaction from before it is certain.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Harm {
    pub(super) losses: u64,
    pub(super) is_unrepaired: bool,
}

/// Each chunk of documents, with its collection's id.
pub(super) type Base = Vec<(u64, Chunk)>;

/// An object that no later try would read.
#[derive(Debug, thiserror::Error)]
pub(super) enum Spoiled {
    #[error("{0} is missing")]
    Missing(String),
    #[error("{0} is damaged")]
    Damaged(String),
}

impl Segment {
    pub(super) fn into_chunks(self) -> Vec<Chunk> {
        let of_ledgers = self.ledgers.into_iter().flat_map(|it| [it.certain, it.packed, it.possible, it.passing]);
        [self.events, self.catalog, self.possible].into_iter().chain(self.certain).chain(of_ledgers).flatten().collect()
    }
}

impl Harm {
    /// Whether something that was certain at the `earlier` time may no longer be.
    pub(super) fn exceeds(self, earlier: Self) -> bool {
        self.losses != earlier.losses || self.is_unrepaired && !earlier.is_unrepaired
    }
}

impl Archive {
    pub(in crate::backup) fn is_in(directory: &Path) -> bool {
        [HEADER, SPARE_HEADER].iter().any(|name| directory.join(name).exists())
    }

    pub(in crate::backup) fn open(place: &Path, key_file: Option<&Path>) -> Result<Self> {
        Self::in_store(Store::open(place)?, key_file.map(Cipher::read).transpose()?)
    }

    pub(super) fn open_or_create(place: &Path, key_file: Option<&Path>, cluster: &str) -> Result<Self> {
        let (cipher, store) = (key_file.map(Cipher::read).transpose()?, Store::open_to_write(place)?);
        if store.is_empty()? {
            let check = cipher.as_ref().map(|cipher| cipher.encrypt(HEADER, Vec::new())).transpose()?;
            let key_check = check.map(|check| HEXLOWER.encode(&check));
            let header = Header { format: FORMAT, id: Uuid::new().to_string(), cluster: cluster.into(), key_check };
            store.create(HEADER, &serde_json::to_vec_pretty(&header)?)?;
        }
        let archive = Self::in_store(store, cipher)?;
        ensure!(archive.header.cluster == cluster, "it is another cluster's; a restored cluster needs a new archive");
        archive.check_refuses_overwrites()?;
        Ok(archive)
    }

    fn in_store(store: Store, cipher: Option<Cipher>) -> Result<Self> {
        let (plain, spare) = (store.get(HEADER)?, read_spare_header(&store)?);
        if spare.is_some() && spare != plain {
            eprintln!("warning: {HEADER} is missing or damaged, so {SPARE_HEADER} is read instead");
        }
        let text =
            spare.or(plain).with_context(|| format!("it has no {HEADER}, so `backup --follow` did not make it"))?;
        let header: Header = serde_json::from_slice(&text).with_context(|| format!("{HEADER} is damaged"))?;
        ensure!(header.format == FORMAT, "it has format {}, and this version of Waybill reads {FORMAT}", header.format);
        match (&header.key_check, &cipher) {
            (Some(_), None) => bail!("it is encrypted: give --key-file"),
            (None, Some(_)) => bail!("it is not encrypted, though --key-file was given"),
            (Some(check), Some(cipher)) => {
                _ = cipher
                    .decrypt(HEADER, HEXLOWER.decode(check.as_bytes())?)
                    .context("it was encrypted with another key")?
            }
            (None, None) => {}
        }
        Ok(Self { store, header, cipher })
    }

    /// Some stores that speak S3 ignore the condition, and two archivers would then overwrite each other's segments.
    fn check_refuses_overwrites(&self) -> Result<()> {
        let name = Self::new_chunk_name(0);
        let has_overwritten = self.store.create(&name, b"first")? && self.store.create(&name, b"second")?;
        // Its keys may be barred from deleting, on purpose.
        _ = self.store.delete(&[name]);
        ensure!(!has_overwritten, "its store ignores If-None-Match, which an archive needs");
        Ok(())
    }

    /// Writes either copy of the header that has gone. False if another archive's is in its place.
    pub(super) fn keep_header(&self) -> Result<bool> {
        let (plain, spare) = (self.store.get(HEADER)?, read_spare_header(&self.store)?);
        let is_own = |text: &Vec<u8>| serde_json::from_slice(text).is_ok_and(|found: Header| found == self.header);
        if !spare.as_ref().or(plain.as_ref()).is_none_or(is_own) {
            return Ok(false);
        }
        let text = serde_json::to_vec_pretty(&self.header)?;
        if plain.is_none() {
            eprintln!("warning: {HEADER} has gone from the store, and is written again");
            if !self.store.create(HEADER, &text)? {
                return Ok(false);
            }
        }
        if spare.is_none() {
            self.store.create(SPARE_HEADER, &compress(&text)?)?;
        }
        Ok(true)
    }

    pub(super) fn check_has(&self, name: &str) -> Result<()> {
        ensure!(self.store.has(name)?, Spoiled::Missing(name.to_owned()));
        Ok(())
    }

    pub(super) fn check_has_base(&self, number: u64) -> Result<()> {
        [BASES, SEGMENTS].into_iter().try_for_each(|folder| self.check_has(&name_in(folder, number)))
    }

    pub(super) fn cluster(&self) -> &str {
        &self.header.cluster
    }

    /// What resume tokens call the cluster's history until someone vouches for a disk: the end of the cluster's id.
    pub(super) fn first_history(&self) -> String {
        self.cluster().get(8..).unwrap_or_default().to_uppercase()
    }

    /// Its name as a consumer of the cluster's changes.
    pub(super) fn consumer(&self) -> String {
        format!("archive-{}", self.header.id)
    }

    fn new_chunk_name(number: u64) -> String {
        format!("{}-{}", name_in(DATA, number), Uuid::new())
    }

    /// False if something else has the name.
    pub(super) fn create(&self, name: &str, bytes: &[u8]) -> Result<bool> {
        self.store.create(name, &self.pack(name, bytes)?)
    }

    /// Gives its name.
    pub(super) fn create_chunk(&self, number: u64, bytes: &[u8]) -> Result<String> {
        let name = Self::new_chunk_name(number);
        ensure!(self.store.create_unique(&name, &self.pack(&name, bytes)?)?, "{name} exists already");
        Ok(name)
    }

    fn pack(&self, name: &str, bytes: &[u8]) -> Result<Vec<u8>> {
        let mut bytes = compress(bytes)?;
        if let Some(cipher) = &self.cipher {
            bytes = cipher.encrypt(&self.full_name(name), bytes)?;
        }
        Ok(bytes)
    }

    pub(super) fn read(&self, name: &str) -> Result<Vec<u8>> {
        let damaged = || Spoiled::Damaged(name.to_owned());
        let mut bytes = self.store.get(name)?.ok_or_else(|| Spoiled::Missing(name.to_owned()))?;
        if let Some(cipher) = &self.cipher {
            bytes = cipher.decrypt(&self.full_name(name), bytes).with_context(damaged)?;
        }
        zstd::decode_all(&bytes[..]).with_context(damaged)
    }

    fn full_name(&self, name: &str) -> String {
        format!("{}/{name}", self.header.id)
    }

    fn read_json<T: DeserializeOwned>(&self, name: &str) -> Result<T> {
        serde_json::from_slice(&self.read(name)?).with_context(|| Spoiled::Damaged(name.to_owned()))
    }

    pub(super) fn segment(&self, number: u64) -> Result<Segment> {
        let segment: Segment = self.read_json(&name_in(SEGMENTS, number))?;
        ensure!(segment.number == number, "segment {} is in the place of {number}", segment.number);
        Ok(segment)
    }

    /// Nothing if it is missing or damaged.
    pub(super) fn find_segment(&self, number: u64) -> Result<Option<Segment>> {
        unless_spoiled(self.segment(number))
    }

    pub(super) fn has_segment(&self, number: u64) -> Result<bool> {
        self.store.has(&name_in(SEGMENTS, number))
    }

    pub(super) fn base(&self, number: u64) -> Result<Base> {
        self.read_json(&name_in(BASES, number))
    }

    /// False if another has its number.
    pub(super) fn add_segment(&self, segment: &Segment) -> Result<bool> {
        self.create(&name_in(SEGMENTS, segment.number), &serde_json::to_vec(segment)?)
    }

    /// A restore had closed some name at this segment's time, or since the previous one's.
    pub(super) fn mark_closed(&self, number: u64) -> Result<()> {
        self.create(&name_in(CLOSED, number), &[]).map(drop)
    }

    /// False if another has the slot.
    pub(super) fn add_plan(&self, slot: Slot, plan: &Plan) -> Result<bool> {
        self.create(&plan_name(slot), &serde_json::to_vec(plan)?)
    }

    pub(super) fn find_plan(&self, slot: Slot) -> Result<Option<Plan>> {
        unless_spoiled(self.read_json(&plan_name(slot)))
    }

    /// False if another machine came first.
    pub(super) fn claim_share(&self, plan: &Plan, place: usize) -> Result<bool> {
        self.create(&share_name(CLAIMS, plan, place), &Uuid::new().bytes())
    }

    pub(super) fn add_share(&self, plan: &Plan, place: usize, copied: &Copied) -> Result<()> {
        self.create(&share_name(SHARES, plan, place), &serde_json::to_vec(copied)?).map(drop)
    }

    pub(super) fn find_share(&self, plan: &Plan, place: usize) -> Result<Option<Copied>> {
        unless_spoiled(self.read_json(&share_name(SHARES, plan, place)))
    }

    pub(super) fn begin_base(&self, number: u64) -> Result<()> {
        self.create(&name_in(BEGUN, number), &[]).map(drop)
    }

    pub(super) fn last_begun(&self) -> Result<Option<u64>> {
        Ok(self.numbers_in(BEGUN)?.pop())
    }

    /// The latest that was begun, unless it is complete.
    pub(super) fn unfinished_base(&self) -> Result<Option<u64>> {
        let (begun, complete) = (self.last_begun()?, self.base_numbers()?.pop());
        Ok(begun.filter(|_| begun > complete))
    }

    /// If another machine's copy came first, that one is as good.
    pub(super) fn add_part(&self, number: u64, group: &str, documents: &[(u64, Chunk)]) -> Result<()> {
        self.create(&part_name(number, group), &serde_json::to_vec(documents)?).map(drop)
    }

    pub(super) fn groups_copied(&self, number: u64) -> Result<BTreeSet<String>> {
        let prefix = part_name(number, "");
        Ok(self.store.list(PARTS)?.iter().filter_map(|name| name.strip_prefix(&prefix)).map(str::to_owned).collect())
    }

    pub(super) fn complete_base(&self, number: u64, groups: BTreeSet<&str>) -> Result<()> {
        let mut base = Base::new();
        for group in groups {
            base.append(&mut self.read_json(&part_name(number, group))?);
        }
        self.create(&name_in(BASES, number), &serde_json::to_vec(&base)?).map(drop)
    }

    pub(super) fn last_number(&self) -> Result<Option<u64>> {
        Ok(self.numbers_in(SEGMENTS)?.pop())
    }

    /// In rising order.
    pub(super) fn base_numbers(&self) -> Result<Vec<u64>> {
        self.numbers_in(BASES)
    }

    fn numbers_in(&self, folder: &str) -> Result<Vec<u64>> {
        let mut numbers = Vec::from_iter(self.store.list(folder)?.iter().filter_map(|name| number_of(name)));
        numbers.sort_unstable();
        Ok(numbers)
    }

    /// The first and the last segment of each stretch that can be restored, the oldest first.
    fn stretches(&self) -> Result<Vec<(Segment, Segment)>> {
        let (bases, numbers) = (self.base_numbers()?, self.numbers_in(SEGMENTS)?);
        let mut stretches = Vec::<(Segment, Segment)>::new();
        for base in bases {
            if stretches.last().is_none_or(|(_, end)| end.number < base)
                && let Some(first) = self.find_segment(base)?
            {
                // The store may have lost a segment, which the search would step over.
                let present = numbers.chunk_by(|a, b| a + 1 == *b).find(|run| run.contains(&base));
                let last = present.and_then(<[_]>::last).copied().unwrap_or(base);
                let end = self.last_where(&first, last, |it| it.unbroken_from <= base)?;
                stretches.push((first, end));
            }
        }
        Ok(stretches)
    }

    /// A binary search, for what holds of `first` and up to some segment, and of none after that.
    fn last_where(&self, first: &Segment, mut last: u64, holds: impl Fn(&Segment) -> bool) -> Result<Segment> {
        let mut found = first.clone();
        while found.number < last {
            let middle = (found.number + last).div_ceil(2);
            match self.find_segment(middle)?.filter(&holds) {
                Some(segment) => found = segment,
                None => last = middle - 1,
            }
        }
        Ok(found)
    }

    pub(in crate::backup) fn describe_times(&self) -> Result<String> {
        let stretches = self.stretches()?;
        ensure!(!stretches.is_empty(), "the archive can restore nothing until its first base is complete");
        let (mut text, closed) = ("The archive can restore any time".to_owned(), self.numbers_in(CLOSED)?);
        for (first, last) in stretches {
            let (from, to) = (show_second(first.after_unix_ms + 1000), show_second(last.before_unix_ms));
            let [start, end] = [first.time, last.time].map(|it| format!("{},{}", it.time, it.increment));
            write!(text, "\n  from {from} to {to} (cluster times {start} to {end})")?;
            let closed = Vec::from_iter(closed.iter().copied().filter(|it| (first.number..=last.number).contains(it)));
            for run in closed.chunk_by(|a, b| a + 1 == *b) {
                let before = self.segment(first.number.max(run[0].saturating_sub(1)))?;
                let after = self.segment(last.number.min(run[run.len() - 1] + 1))?;
                let (from, to) = (show_second(before.before_unix_ms), show_second(after.after_unix_ms));
                write!(
                    text,
                    "\n    but between {from} and {to} only with --collection: a restore had closed some names"
                )?;
            }
        }
        Ok(text)
    }

    /// Deletes what no restore to this time or a later one needs. The bases go first, so that none is left without its data.
    pub(super) fn prune(&self, unix_ms: i64) -> Result<()> {
        let (mut first_kept, mut first_chunk_kept) = (0, 0);
        // A base of release 0.5.0 lists the packs that earlier ones have stored.
        let (mut shared, mut is_needed) = (BTreeSet::new(), false);
        for number in self.base_numbers()? {
            let Some(mut segment) = self.find_segment(number)? else { continue };
            let packed = segment.ledgers.as_mut().map(|it| std::mem::take(&mut it.packed)).unwrap_or_default();
            is_needed |= segment.after_unix_ms >= unix_ms;
            if !is_needed {
                let listed = segment.into_chunks().into_iter().filter_map(|chunk| number_of(&chunk.name));
                (first_kept, first_chunk_kept, shared) = (number, listed.fold(number, u64::min), BTreeSet::new());
            }
            shared.extend(packed.into_iter().map(|chunk| chunk.name));
        }
        [BASES, BEGUN, PARTS, PLANS, CLAIMS, SHARES, CLOSED, SEGMENTS, DATA].into_iter().try_for_each(|folder| {
            let (mut names, first_kept) =
                (self.store.list(folder)?, if folder == DATA { first_chunk_kept } else { first_kept });
            names.retain(|name| number_of(name).is_some_and(|number| number < first_kept) && !shared.contains(name));
            self.store.delete(&names)
        })
    }
}

fn compress(bytes: &[u8]) -> Result<Vec<u8>> {
    let mut compressor = zstd::bulk::Compressor::new(1)?;
    compressor.include_checksum(true)?;
    Ok(compressor.compress(bytes)?)
}

/// Nothing if it is missing or damaged.
fn read_spare_header(store: &Store) -> Result<Option<Vec<u8>>> {
    Ok(store.get(SPARE_HEADER)?.and_then(|bytes| zstd::decode_all(&bytes[..]).ok()))
}

pub(super) fn show_second(unix_ms: i64) -> String {
    jiff::Timestamp::from_second(unix_ms.div_euclid(1000)).map(|it| it.to_string()).unwrap_or_default()
}

fn name_in(folder: &str, number: u64) -> String {
    format!("{folder}/{number:012}")
}

fn part_name(number: u64, group: &str) -> String {
    format!("{}-{group}", name_in(PARTS, number))
}

fn plan_name(Slot { number, attempt }: Slot) -> String {
    format!("{}-{attempt}", name_in(PLANS, number))
}

fn share_name(folder: &str, plan: &Plan, place: usize) -> String {
    format!("{}-{}-{}", name_in(folder, plan.span.number), plan.id, place + 1)
}

fn unless_spoiled<T>(read: Result<T>) -> Result<Option<T>> {
    match read {
        Err(error) if error.is::<Spoiled>() => Ok(None),
        read => read.map(Some),
    }
}

fn number_of(name: &str) -> Option<u64> {
    name.split(['/', '-']).nth(1)?.parse().ok()
}
