//! Reading documents from a file, each with its position.

use std::fmt;
use std::io::{BufRead, Read};

use anyhow::{Result, anyhow, bail, ensure};
use bson::RawDocumentBuf;
use waybill_document::{DOCUMENT_BYTES_MAX, validate};

use crate::json;

/// A document's text can be several times its size.
const LINE_BYTES_MAX: u64 = 16 * DOCUMENT_BYTES_MAX as u64;
const ARCHIVE_MAGIC: u32 = 0x8199_e26d;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub(crate) enum Format {
    /// Documents back to back, as mongodump writes them
    Bson,
    /// One document on each line, in Extended JSON, as mongoexport writes them
    #[value(alias = "jsonl")]
    Json,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Position {
    format: Format,
    /// Of the line or the document, from 1.
    number: u64,
    /// From 0, after any decompression.
    offset: u64,
}

/// It goes on after a bad record, unless it cannot tell where the next begins.
pub(crate) struct Records<R> {
    input: R,
    next: Position,
    is_lost: bool,
    checks_storable: bool,
}

impl<R: BufRead> Records<R> {
    pub(crate) fn new(input: R, format: Format) -> Self {
        Self { input, next: Position { format, number: 1, offset: 0 }, is_lost: false, checks_storable: true }
    }

    /// Any well-formed document will do.
    pub(crate) fn storable_or_not(self) -> Self {
        Self { checks_storable: false, ..self }
    }

    pub(crate) fn offset(&self) -> u64 {
        self.next.offset
    }

    /// Empty at the end of the file.
    fn cut(&mut self) -> Result<Vec<u8>> {
        let (mut bytes, input) = (Vec::new(), &mut self.input);
        if self.next.format == Format::Json {
            input.take(LINE_BYTES_MAX).read_until(b'\n', &mut bytes)?;
            ensure!((bytes.len() as u64) < LINE_BYTES_MAX, "the line is too long");
        } else if input.take(4).read_to_end(&mut bytes)? > 0 {
            let Some(length) = bytes.first_chunk().copied().map(u32::from_le_bytes) else { bail!("it is cut short") };
            ensure!(length != ARCHIVE_MAGIC, "this is a mongodump archive; dump to a directory instead");
            ensure!((5..=DOCUMENT_BYTES_MAX + (16 << 10)).contains(&(length as usize)), "it claims {length} bytes");
            bytes.reserve(length as usize);
            input.take(u64::from(length) - 4).read_to_end(&mut bytes)?;
            ensure!(bytes.len() == length as usize, "it is cut short, at {} of {length} bytes", bytes.len());
        }
        Ok(bytes)
    }
}

impl<R: BufRead> Iterator for Records<R> {
    type Item = (Position, Result<RawDocumentBuf>);

    fn next(&mut self) -> Option<Self::Item> {
        while !self.is_lost {
            let position = self.next;
            let bytes = match self.cut() {
                Ok(bytes) if bytes.is_empty() => break,
                Ok(bytes) => bytes,
                Err(error) => {
                    self.is_lost = true;
                    return Some((position, Err(anyhow!("{error}; the rest of the file cannot be read"))));
                }
            };
            (self.next.number, self.next.offset) = (position.number + 1, position.offset + bytes.len() as u64);
            let bytes = match position.format {
                Format::Bson => Ok(bytes),
                Format::Json if bytes.trim_ascii().is_empty() => continue,
                Format::Json => json::read(bytes.trim_ascii_end()).map(RawDocumentBuf::into_bytes).map_err(in_line),
            };
            return Some((position, bytes.and_then(|bytes| check(bytes, self.checks_storable))));
        }
        None
    }
}

/// One that would spoil a whole command is stopped here, where its position is known.
fn check(bytes: Vec<u8>, checks_storable: bool) -> Result<RawDocumentBuf> {
    let document = validate(&bytes).map_err(|error| anyhow!(error.message))?;
    if checks_storable {
        waybill_document::storable(document, || bson::oid::ObjectId::from_bytes([0; 12]))
            .map_err(|it| anyhow!(it.message))?;
    }
    Ok(RawDocumentBuf::from_bytes(bytes)?)
}

/// The parser is given one line, and calls it the first.
fn in_line(error: anyhow::Error) -> anyhow::Error {
    anyhow!(error.to_string().replace("at line 1 column", "at column"))
}

impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let unit = if self.format == Format::Json { "line" } else { "document" };
        write!(f, "{unit} {} (byte {})", self.number, self.offset)
    }
}
