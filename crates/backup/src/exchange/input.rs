//! Opening a file of any format that an import reads.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Cursor, Read};
use std::path::Path;

use anyhow::{Context, Result};
use encoding_rs::Encoding;
use flate2::bufread::MultiGzDecoder;
use waybill_document::DOCUMENT_BYTES_MAX;

use super::json_records::JsonRecords;
use super::layout::{Name, STANDARD_STREAM};
use super::table::{TableOptions, TableRecords};
use super::text::Text;
use crate::records::{ARCHIVE_MAGIC, Record, Records};

/// A document's text can be several times its size.
pub(super) const TEXT_BYTES_MAX: usize = 16 * DOCUMENT_BYTES_MAX;
/// With deflate's number.
const GZIP_MAGIC: [u8; 3] = [0x1f, 0x8b, 8];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub(super) enum Format {
    /// Documents back to back, as mongodump writes them
    Bson,
    /// Extended JSON: documents one after another, or an array of them
    #[value(alias = "jsonl")]
    Json,
    /// Comma-separated values
    Csv,
    /// Tab-separated values, which have no quoting
    Tsv,
}

#[derive(clap::Args)]
pub(super) struct TextOptions {
    /// Of JSON, CSV or TSV, such as windows-1252 [default: UTF-8, or as a byte order mark says]
    #[arg(long, value_parser = |label: &str| Encoding::for_label(label.as_bytes()).ok_or("no such encoding is known"))]
    encoding: Option<&'static Encoding>,
    #[command(flatten)]
    table: TableOptions,
}

/// A file's bytes, decompressed.
pub(super) struct Input {
    pub(super) bytes: Bytes,
    pub(super) is_archive: bool,
}

pub(super) type Bytes = Box<dyn BufRead + Send>;

impl Input {
    pub(super) fn open(path: &Path) -> Result<Self> {
        let open = || {
            let (mut first, mut bytes) = match path.to_str() {
                Some(STANDARD_STREAM) => peek(io::stdin())?,
                _ => peek(File::open(path)?)?,
            };
            let is_compressed = match (Name::of(path), &first[..]) {
                // A document of 559,903 bytes begins as gzip does, and goes on with its first field's type.
                (Some(Name { format: Some(Format::Bson), is_compressed, .. }), [_, _, _, 0, 1..=255]) => is_compressed,
                (Some(Name { is_compressed, .. }), []) => is_compressed,
                _ => first.starts_with(&GZIP_MAGIC),
            };
            if is_compressed {
                (first, bytes) = peek(MultiGzDecoder::new(bytes))?;
            }
            io::Result::Ok(Self { bytes, is_archive: first.starts_with(&ARCHIVE_MAGIC.to_le_bytes()) })
        };
        open().with_context(|| format!("cannot open {}", path.display()))
    }

    pub(super) fn records(
        self,
        format: Format,
        options: &TextOptions,
        replaces: bool,
    ) -> Result<Box<dyn Iterator<Item = Record> + '_>> {
        Ok(match format {
            Format::Bson => Box::new(Records::new(self.bytes)),
            Format::Json => Box::new(JsonRecords::new(self.text(options.encoding))),
            Format::Csv | Format::Tsv => {
                Box::new(TableRecords::new(self.text(options.encoding), format, &options.table, replaces)?)
            }
        })
    }

    pub(super) fn text(self, encoding: Option<&'static Encoding>) -> Text<Bytes> {
        Text::new(self.bytes, encoding.unwrap_or(encoding_rs::UTF_8))
    }
}

/// Its first five bytes, and all of it.
fn peek(mut input: impl Read + Send + 'static) -> io::Result<(Vec<u8>, Bytes)> {
    let mut first = Vec::new();
    input.by_ref().take(5).read_to_end(&mut first)?;
    Ok((first.clone(), Box::new(BufReader::with_capacity(1 << 16, Cursor::new(first).chain(input)))))
}
