//! Reading documents from a BSON file, each with its position.

use std::fmt;
use std::io::{BufRead, Read};

use anyhow::{Result, anyhow, bail, ensure};
use bson::RawDocumentBuf;
use waybill_document::{DOCUMENT_BYTES_MAX, validate};

pub(crate) const ARCHIVE_MAGIC: u32 = 0x8199_e26d;

pub(crate) type Record = (Position, Result<RawDocumentBuf>);

#[derive(Clone, Copy, Debug)]
pub(crate) struct Position {
    unit: &'static str,
    /// From 1.
    pub(crate) number: u64,
    /// From 0, after any decompression and decoding.
    pub(crate) offset: u64,
}

/// It goes on after a bad record, unless it cannot tell where the next begins.
pub(crate) struct Records<R> {
    input: R,
    next: Position,
    is_lost: bool,
    checks_storable: bool,
}

impl<R: BufRead> Records<R> {
    pub(crate) fn new(input: R) -> Self {
        Self { input, next: Position::document(1, 0), is_lost: false, checks_storable: true }
    }

    /// Any well-formed document will do.
    pub(crate) fn storable_or_not(self) -> Self {
        Self { checks_storable: false, ..self }
    }

    pub(crate) fn offset(&self) -> u64 {
        self.next.offset
    }

    fn cut(&mut self) -> Result<Option<Vec<u8>>> {
        let mut length = Vec::new();
        if self.input.by_ref().take(4).read_to_end(&mut length)? == 0 {
            return Ok(None);
        }
        let Some(&length) = length.first_chunk() else { bail!("it is cut short") };
        cut_document(&mut self.input, length).map(Some)
    }
}

impl<R: BufRead> Iterator for Records<R> {
    type Item = Record;

    fn next(&mut self) -> Option<Record> {
        if self.is_lost {
            return None;
        }
        let position = self.next;
        match self.cut().transpose()? {
            Ok(bytes) => {
                self.next = Position::document(position.number + 1, position.offset + bytes.len() as u64);
                Some((position, check(bytes, self.checks_storable)))
            }
            Err(error) => {
                self.is_lost = true;
                Some(unreadable_from(position, error))
            }
        }
    }
}

/// The whole of a document whose first four bytes have been read.
pub(crate) fn cut_document(input: &mut impl Read, first: [u8; 4]) -> Result<Vec<u8>> {
    let length = u32::from_le_bytes(first);
    ensure!(length != ARCHIVE_MAGIC, "this is a mongodump archive; import it by itself");
    ensure!((5..=DOCUMENT_BYTES_MAX + (16 << 10)).contains(&(length as usize)), "it claims {length} bytes");
    let mut bytes = Vec::with_capacity(length as usize);
    bytes.extend(first);
    input.take(u64::from(length) - 4).read_to_end(&mut bytes)?;
    ensure!(bytes.len() == length as usize, "it is cut short, at {} of {length} bytes", bytes.len());
    Ok(bytes)
}

/// A file's last record.
pub(crate) fn unreadable_from<T>(position: Position, error: anyhow::Error) -> (Position, Result<T>) {
    (position, Err(anyhow!("{error:#}; the rest of the file cannot be read")))
}

/// One that would spoil a whole command is stopped here, where its position is known.
pub(crate) fn check(bytes: Vec<u8>, checks_storable: bool) -> Result<RawDocumentBuf> {
    let document = validate(&bytes).map_err(|error| anyhow!(error.message))?;
    if checks_storable {
        waybill_document::storable(document, || bson::oid::ObjectId::from_bytes([0; 12]))
            .map_err(|it| anyhow!(it.message))?;
    }
    Ok(RawDocumentBuf::from_bytes(bytes)?)
}

impl Position {
    pub(crate) fn document(number: u64, offset: u64) -> Self {
        Self { unit: "document", number, offset }
    }

    pub(crate) fn line(number: u64, offset: u64) -> Self {
        Self { unit: "line", number, offset }
    }

    pub(crate) fn row(number: u64, offset: u64) -> Self {
        Self { unit: "row", number, offset }
    }
}

impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {} (byte {})", self.unit, self.number, self.offset)
    }
}
