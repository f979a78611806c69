//! What `mongodump --archive` writes: every collection's metadata, and then blocks of their documents, interleaved.
//!
//! ```text
//! magic, header, {db, collection, metadata}..., terminator
//! {db, collection, EOF: false}, documents..., terminator     any number of times
//! {db, collection, EOF: true, CRC}, terminator               once for each collection
//! ```
//!
//! Invariant: it ends without an error only if every collection that it lists has ended, with the right checksum.

use anyhow::{Context, Result, bail, ensure};
use bson::{RawDocument, RawDocumentBuf};
use crc::{CRC_64_XZ, Crc, Digest, Table};

use super::input::Bytes;
use crate::records::{Position, Record, check, cut_document};

const TERMINATOR: [u8; 4] = [0xff; 4];
static CHECKSUM: Crc<u64, Table<16>> = Crc::<u64, Table<16>>::new(&CRC_64_XZ);

pub(super) struct Archive {
    input: Bytes,
    offset: u64,
    members: Vec<Member>,
    /// The member whose block is being read.
    current: Option<usize>,
}

/// One collection. The oplog has no database.
pub(super) struct Member {
    pub(super) database: String,
    pub(super) name: String,
    /// As in a dump's `.metadata.json`.
    pub(super) metadata: String,
    documents: u64,
    /// Absent once it has ended.
    checksum: Option<Digest<'static, u64, Table<16>>>,
}

impl Archive {
    pub(super) fn open(mut input: Bytes) -> Result<Self> {
        input.read_exact(&mut [0; 4])?;
        let mut archive = Self { input, offset: 4, members: Vec::new(), current: None };
        archive.read_heading()?.context("it has no header")?;
        while let Some(entry) = archive.read_heading()? {
            let text = |field| entry.get_str(field).map(str::to_owned);
            let (database, name, metadata) = (text("db")?, text("collection")?, text("metadata")?);
            archive.members.push(Member { database, name, metadata, documents: 0, checksum: Some(CHECKSUM.digest()) });
        }
        Ok(archive)
    }

    pub(super) fn members(&self) -> &[Member] {
        &self.members
    }

    /// With the place of its member. Nothing can be read after an error.
    pub(super) fn read_record(&mut self) -> Result<Option<(usize, Record)>> {
        loop {
            let Some(place) = self.current else {
                if self.input.fill_buf()?.is_empty() {
                    let unended = self.members.iter().find(|it| it.checksum.is_some());
                    return unended
                        .map_or(Ok(None), |it| bail!("it is cut short, before the end of {}", it.namespace()));
                }
                let heading = self.read_heading()?.context("a block has no heading")?;
                self.begin_block(&heading)?;
                continue;
            };
            let offset = self.offset;
            let Some(bytes) = self.read_item()? else {
                self.current = None;
                continue;
            };
            let member = &mut self.members[place];
            member.checksum.as_mut().context("a collection has documents after its end")?.update(&bytes);
            member.documents += 1;
            return Ok(Some((place, (Position::document(member.documents, offset), check(bytes, true)))));
        }
    }

    pub(super) fn has_ended(&self, place: usize) -> bool {
        self.members[place].checksum.is_none()
    }

    fn begin_block(&mut self, heading: &RawDocument) -> Result<()> {
        let (database, name) = (heading.get_str("db")?, heading.get_str("collection")?);
        // A time series is listed under its own name, and its documents under that of its buckets.
        let names = [Some(name), name.strip_prefix("system.buckets.")].into_iter().flatten();
        let mut places =
            names.filter_map(|name| self.members.iter().position(|it| it.database == database && it.name == name));
        let place =
            places.next().with_context(|| format!("it has documents of {database}.{name}, but does not list it"))?;
        self.current = Some(place);
        if heading.get_bool("EOF")? {
            let found = self.members[place].checksum.take().map(|it| it.finalize().cast_signed());
            ensure!(found == Some(heading.get_i64("CRC")?), "the documents of {database}.{name} fail their checksum");
        }
        Ok(())
    }

    fn read_heading(&mut self) -> Result<Option<RawDocumentBuf>> {
        self.read_item()?.map(|bytes| check(bytes, false)).transpose()
    }

    /// A document, or none for a terminator.
    fn read_item(&mut self) -> Result<Option<Vec<u8>>> {
        let (mut length, place) = ([0; 4], self.offset);
        self.input.read_exact(&mut length).with_context(|| format!("it is cut short or damaged at byte {place}"))?;
        let item = (length != TERMINATOR).then(|| cut_document(&mut self.input, length));
        let item = item.transpose().with_context(|| format!("the document at byte {place}"))?;
        self.offset += item.as_ref().map_or(TERMINATOR.len(), Vec::len) as u64;
        Ok(item)
    }
}

impl Member {
    pub(super) fn namespace(&self) -> String {
        format!("{}.{}", self.database, self.name)
    }
}
